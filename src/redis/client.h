// redis/client.h: a pipelining RESP2 client, for tests, load generators and the demo.
#pragma once

#include <cstdint>
#include <deque>
#include <initializer_list>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "io/network.h"
#include "io/runtime.h"

namespace neap::redis {

struct Reply {
  enum class Kind : std::uint8_t { kNull, kStatus, kError, kInteger, kBulk, kArray };

  // Whether this is the error for a write that may have been done. After any other, it was not.
  [[nodiscard]] bool outcome_unknown() const;

  Kind kind = Kind::kNull;
  std::string text;  // Of a status, error or bulk string.
  std::int64_t integer = 0;
  std::vector<Reply> items;
};

// One connection. It never reconnects or resends. Any task may send, but only one may receive.
class Client final : io::Stream::Receiver {
 public:
  Client(io::Runtime& runtime, io::Network& network, const Address& address);

  // Commands sent in one turn of the loop leave together. Does nothing once closed.
  void Send(std::span<const std::string_view> command);
  void Send(std::initializer_list<std::string_view> command) {
    Send(std::span(command.begin(), command.size()));
  }

  // The next reply, which may be an error from the server. Fails with kUnknown, and closes the
  // connection, if that breaks or `limit` passes first.
  Task<Result<Reply>> Receive(Duration limit);

  // Sends at once, so the arguments need not outlive the call.
  Task<Result<Reply>> Call(std::initializer_list<std::string_view> command, Duration limit) {
    Send(command);
    return Receive(limit);
  }

  // AUTH. A wrong name or password is kInvalid; anything else that goes wrong is kUnavailable.
  Task<Result<>> LogIn(std::string database, std::string password, Duration limit);

  [[nodiscard]] bool closed() const { return stream_ == nullptr; }

 private:
  void Flush();
  void OnData(std::string_view bytes) override;
  void OnClosed(const Error& why) override;
  Result<bool> ParseItem(std::string_view& input);
  void Finish(Reply reply);

  io::Runtime& runtime_;
  std::unique_ptr<io::Stream> stream_;
  std::string why_closed_;

  std::string out_;
  io::Timer flush_;

  std::string in_;
  std::vector<Reply> open_arrays_;  // Outermost first. Each has its full length in `integer`.
  std::deque<Reply> replies_;
  Signal changed_;
};

}  // namespace neap::redis
