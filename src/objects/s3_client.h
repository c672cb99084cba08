// objects/s3_client.h: signed HTTP requests to one bucket, made by libcurl on threads of its own.
#pragma once

#include <memory>
#include <string>

#include "base/bytes.h"
#include "os/runtime.h"

namespace neap::objects {

// Nothing is looked up elsewhere: not in files, the environment or a cloud's metadata service.
struct S3Access {
  std::string endpoint;  // "https://s3.eu-west-1.amazonaws.com"
  std::string region;
  std::string key_id;
  std::string secret_key;
  std::string session_token;   // Only for temporary credentials.
  std::string authority_file;  // Of the certificates to trust, if not the system's.
};

class S3Client {
 public:
  struct Request {
    std::string method;
    // After the endpoint, and in the form that is signed: escaped, with the query sorted, and with
    // an equals sign after each of its names. Debian 12's libcurl does none of that.
    std::string target;
    Bytes body;
    std::string condition;  // A whole header. Such a request is sent at most once.
  };
  struct Response {
    long status = 0;
    std::string body;
    std::string tag;     // Its ETag.
    std::string region;  // The bucket's, if the store says.
  };

  S3Client(os::Runtime& runtime, S3Access access);

  // Fails only if no whole response came. Cancelling it ends the request within about a second.
  Task<Result<Response>> Send(Request request);

 private:
  class Connections;

  os::ThreadPool& threads_;
  std::shared_ptr<Connections> connections_;  // A request's thread may outlast this.
};

}  // namespace neap::objects
