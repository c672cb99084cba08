// os/http_server.h: a small HTTP/1.1 server on the loop, for metrics and the dashboard.
// It takes GET and HEAD requests.
#pragma once

#include <cstdint>
#include <functional>
#include <list>
#include <map>
#include <memory>
#include <string>

#include "base/sync.h"
#include "io/network.h"
#include "io/runtime.h"

namespace neap::os {

struct HttpRequest {
  std::string path;                          // "/metrics"
  std::map<std::string, std::string> query;  // Decoded.
};

struct HttpResponse {
  unsigned status = 200;
  std::string content_type = "text/plain; charset=utf-8";
  std::string body;
  std::map<std::string, std::string> headers;
};

// Destroying it cancels the requests being answered.
class HttpServer {
 public:
  using Handler = std::function<Task<HttpResponse>(HttpRequest)>;

  HttpServer(io::Runtime& runtime, Handler handler)
      : runtime_(runtime), handler_(std::move(handler)) {}

  // Anyone may connect, so a handler that needs credentials checks them itself.
  Result<> Listen(io::Network& network, const Address& address);

 private:
  struct Client {
    bool answering = false;
    Scope scope;
  };

  void Admit(std::unique_ptr<io::Stream> stream);
  Task<> AwaitTurn();
  Task<> Serve(std::list<Client>::iterator client, std::unique_ptr<io::Stream> stream);

  io::Runtime& runtime_;
  Handler handler_;
  Semaphore line_{1};
  std::list<Client> clients_;  // The one that was last heard from is last.
  std::unique_ptr<io::Listener> listener_;
};

}  // namespace neap::os
