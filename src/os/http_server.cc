#include "os/http_server.h"

#include <absl/strings/str_split.h>

#include <algorithm>
#include <charconv>

#include "os/http_socket.h"

namespace neap::os {
namespace {

constexpr std::size_t kMaxConnections = 64;
constexpr std::size_t kMaxBodyBytes = 8 * kKiB;
constexpr Duration kIdleLimit = 120s;

std::string Unescape(std::string_view text) {
  std::string plain;
  for (std::size_t i = 0; i < text.size(); ++i) {
    unsigned char byte = text[i] == '+' ? ' ' : text[i];
    if (byte == '%' && i + 2 < text.size() &&
        std::from_chars(&text[i + 1], &text[i + 2] + 1, byte, 16).ptr > &text[i + 2]) {
      i += 2;
    }
    plain.push_back(static_cast<char>(byte));
  }
  return plain;
}

HttpRequest Describe(const http::request<http::string_body>& message) {
  using Pair = std::pair<std::string, std::string>;
  const std::string target(message.target());
  const auto [path, query] = Pair(absl::StrSplit(target, absl::MaxSplits('?', 1)));
  HttpRequest request{.path = path};
  for (const absl::string_view part : absl::StrSplit(query, '&', absl::SkipEmpty())) {
    const auto [name, value] = Pair(absl::StrSplit(part, absl::MaxSplits('=', 1)));
    request.query[Unescape(name)] = Unescape(value);
  }
  return request;
}

http::response<http::string_body> Compose(HttpResponse response, bool keep_alive) {
  http::response<http::string_body> message;
  message.result(response.status);
  message.set(http::field::content_type, response.content_type);
  message.set("X-Content-Type-Options", "nosniff");
  for (const auto& [name, value] : response.headers) message.set(name, value);
  message.keep_alive(keep_alive);
  message.body() = std::move(response.body);
  message.content_length(message.body().size());
  return message;
}

// Waits for the last reply to leave, so that a client who never reads can't pile them up.
Task<Result<>> ReadRequest(HttpSocket& socket, http::request_parser<http::string_body>& parser) {
  co_await socket.Drained();
  co_return co_await socket.Read(parser);
}

}  // namespace

Result<> HttpServer::Listen(io::Network& network, const Address& address) {
  const auto accept = std::bind_front(&HttpServer::Admit, this);
  NEAP_LET(listener_, network.Listen(address, io::Audience::kTenants, accept));
  return {};
}

// Anyone may connect, so the connection that has been idle longest makes way for a new one.
void HttpServer::Admit(std::unique_ptr<io::Stream> stream) {
  clients_.remove_if([](const Client& client) { return client.scope.empty(); });
  if (clients_.size() == kMaxConnections) {
    const auto idle = std::ranges::find(clients_, false, &Client::answering);
    if (idle == clients_.end()) return;
    clients_.erase(idle);
  }
  const auto client = clients_.emplace(clients_.end());
  client->scope.Spawn(Serve(client, std::move(stream)));
}

// One request is begun in each turn of the loop, over all connections.
Task<> HttpServer::AwaitTurn() {
  const Semaphore::Permit first = co_await line_.Acquire();
  co_await io::Yield(runtime_);
}

Task<> HttpServer::Serve(std::list<Client>::iterator client, std::unique_ptr<io::Stream> stream) {
  HttpSocket socket(std::move(stream));
  for (bool keep_alive = true; keep_alive;) {
    http::request_parser<http::string_body> parser;
    parser.body_limit(kMaxBodyBytes);
    const Result<> read =
        co_await io::WithTimeout(runtime_, kIdleLimit, ReadRequest(socket, parser));
    if (!read) {
      if (read.error().kind == ErrorKind::kInvalid) {
        socket.Send(Compose({.status = 400, .body = read.error().message + "\n"}, false));
      }
      break;
    }

    co_await AwaitTurn();
    client->answering = true;
    const http::verb method = parser.get().method();
    HttpResponse response{.status = 405, .headers = {{"Allow", "GET, HEAD"}}};
    if (method == http::verb::get || method == http::verb::head) {
      response = co_await handler_(Describe(parser.get()));
    }
    client->answering = false;
    clients_.splice(clients_.end(), clients_, client);
    keep_alive = parser.keep_alive();
    auto message = Compose(std::move(response), keep_alive);
    if (method == http::verb::head) message.body().clear();
    socket.Send(message);
  }
}

}  // namespace neap::os
