// os/http_socket.h: HTTP/1.1 messages over a stream, for one task at a time. Beast parses and
// prints them.
#pragma once

#include <boost/beast/http/parser.hpp>
#include <boost/beast/http/string_body.hpp>
#include <boost/beast/http/write.hpp>
#include <memory>
#include <optional>
#include <sstream>
#include <string>

#include "base/task.h"
#include "io/network.h"

namespace neap::os {

namespace http = boost::beast::http;

class HttpSocket final : private io::Stream::Receiver {
 public:
  explicit HttpSocket(std::unique_ptr<io::Stream> stream) : stream_(std::move(stream)) {
    stream_->Start(*this);
  }

  template <bool IsRequest>
  void Send(const http::message<IsRequest, http::string_body>& message) {
    std::ostringstream text;
    text << message;
    stream_->Write(Bytes(std::move(text).str()));
  }

  Task<> Drained() {
    while (stream_->unsent_bytes() > 0 && !closed_) co_await changed_.Wait();
  }

  // Gives the parser more of its message, waiting for it if need be.
  template <bool IsRequest>
  Task<Result<>> ReadSome(http::parser<IsRequest, http::string_body>& parser) {
    while (true) {
      boost::system::error_code error = http::error::need_more;
      if (!received_.empty()) {
        parser.eager(true);
        const std::size_t used = parser.put(boost::asio::buffer(received_, kPieceBytes), error);
        received_.erase(0, used);
        if (used > 0 && error == http::error::need_more) co_return {};
        if (error == http::error::need_more && received_.size() >= kPieceBytes) {
          error = http::error::header_limit;
        }
      }
      if (!error) co_return {};
      if (error != http::error::need_more) {
        co_return Fail(ErrorKind::kInvalid, "malformed HTTP: {}", error.message());
      }
      if (closed_) co_return Failure(*closed_);
      stream_->PauseReceiving(false);
      co_await changed_.Wait();
    }
  }

  template <bool IsRequest>
  Task<Result<>> Read(http::parser<IsRequest, http::string_body>& parser) {
    while (!parser.is_done()) NEAP_CO_TRY(co_await ReadSome(parser));
    co_return {};
  }

  [[nodiscard]] bool closed() const { return closed_.has_value(); }

 private:
  static constexpr std::size_t kReadAheadBytes = 64 * kKiB;
  // The most that the parser is shown at once. It has no limit of its own for a chunk's header or
  // for the trailers, and throws if a field is twice this long.
  static constexpr std::size_t kPieceBytes = 32 * kKiB;

  void OnData(std::string_view bytes) override {
    received_ += bytes;
    if (received_.size() > kReadAheadBytes) stream_->PauseReceiving(true);
    changed_.NotifyAll();
  }

  void OnDrained() override { changed_.NotifyAll(); }

  void OnClosed(const Error& why) override {
    closed_ = why;
    changed_.NotifyAll();
  }

  std::string received_;
  std::optional<Error> closed_;
  Signal changed_;
  std::unique_ptr<io::Stream> stream_;
};

}  // namespace neap::os
