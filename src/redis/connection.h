// redis/connection.h: moves one client's requests and replies, in bounded memory and short turns.
#pragma once

#include <functional>
#include <memory>

#include "io/network.h"
#include "redis/parser.h"
#include "redis/session.h"

namespace neap::redis {

class Connection final : io::Stream::Receiver {
 public:
  // `finished` must destroy the connection, but not before it has returned.
  Connection(Commons& commons, ConnectionId id, std::unique_ptr<io::Stream> stream,
             std::function<void()> finished);

  // Has it look at Commons::draining.
  void Wake() { session_.wake.NotifyAll(); }
  [[nodiscard]] bool revoked() const { return session_.tenant && session_.tenant->revoked(); }

 private:
  // Since it last let other connections in.
  struct Turn {
    std::size_t commands = 0;
    std::optional<Uptime> ends;  // Only commands that are not batched look at the clock.
  };

  void OnData(std::string_view bytes) override;
  void OnDrained() override { Wake(); }
  void OnClosed(const Error& why) override;

  Task<> Serve();
  Task<> Answer(RequestParser::Status status);
  Task<> AwaitInput();
  Task<> EndTurn();
  Task<> AwaitReader(std::size_t max_unsent_bytes);
  void Flush();
  void SetPaused(bool paused);
  void TimeLogin();

  [[nodiscard]] bool turn_over();
  [[nodiscard]] std::size_t max_unsent_bytes() const;

  Commons& commons_;
  std::function<void()> finished_;
  RequestParser parser_;
  Session session_;
  std::unique_ptr<io::Stream> stream_;

  bool paused_ = false;
  bool input_ended_ = false;
  bool abandoned_ = false;  // It stopped reading, so nothing more is done for it.
  Turn turn_;
  std::size_t largest_write_bytes_ = 0;  // Since the stream last had nothing to send.
  io::Timer login_deadline_;
  Scope scope_;
};

}  // namespace neap::redis
