// redis/connection.h: moves one client's requests and replies, in bounded memory and short turns.
#pragma once

#include <functional>
#include <list>
#include <memory>

#include "io/network.h"
#include "redis/parser.h"
#include "redis/session.h"

namespace neap::redis {

class Connection final : io::Stream::Receiver, Session::Pipe {
 public:
  // `finished` must destroy the connection, but not before it has returned.
  Connection(Commons& commons, ConnectionId id, std::unique_ptr<io::Stream> stream,
             std::function<void()> finished);
  ~Connection();

  // What was received before it had the stream, and how long that may have lain unread.
  void TakeFirstInput(std::string_view bytes, Duration held_up) {
    OnData(bytes);
    attendance_.OnHeldUp(held_up);
  }
  // Has it look at Commons::draining.
  void Wake() { session_.wake.NotifyAll(); }
  // It is about to be destroyed. A primary that has one of its writes is told.
  void OnClosing() { attendance_.OnClosed(); }
  // Asked once in each kPatrolPause. Whether it must be destroyed, whatever it is doing.
  [[nodiscard]] bool Unwanted();

 private:
  [[nodiscard]] std::size_t appetite_bytes() const override;
  void OnData(std::string_view bytes) override;
  void OnDrained() override { Wake(); }
  void OnClosed(const Error& why) override;

  [[nodiscard]] std::size_t input_bytes() const override { return parser_.unparsed_bytes(); }
  [[nodiscard]] std::size_t written_bytes() const override { return written_.memory_bytes; }
  Task<bool> AwaitReader(std::size_t max_unsent_bytes) override;
  Task<> AwaitHangUp() override;
  void CutOff() override;
  [[nodiscard]] Attendance& attendance() override { return attendance_; }

  Task<> Serve();
  Task<> Answer(RequestParser::Status status);
  Task<> AwaitInput();
  void OfferToDesks();
  void OnAnsweredAtDesk();
  Task<bool> MakeRoomForRequest();
  void EndSending(bool whole);
  Task<> EndTurn();
  void ReviewBacklog();
  void ReadOnIfRoom();
  // Answers the request that has just been parsed, unless it is one that must run.
  bool RefuseAsLate(bool batchable);
  void Flush();
  void SetPaused(bool paused);
  void TimeLogin();

  [[nodiscard]] bool batch_is_full();
  [[nodiscard]] bool ReadsFarAhead();
  [[nodiscard]] std::size_t InputCost(std::size_t usual) const;
  [[nodiscard]] std::size_t request_bytes() const;
  // Whether its tenant has room for all that one read could bring.
  [[nodiscard]] bool roomy() const;
  [[nodiscard]] std::size_t max_unsent_bytes() const;

  Commons& commons_;
  std::function<void()> finished_;
  RequestParser parser_;
  Session session_;
  std::unique_ptr<Lendable> stream_;
  Attendance attendance_;
  tenancy::Backlog backlog_{commons_.arrears};
  std::uint64_t commands_ = 0;  // Since it last awaited input.

  bool awaiting_input_ = false;
  bool paused_ = false;
  bool input_ended_ = false;
  bool abandoned_ = false;  // It stopped reading, so nothing more is done for it.
  bool seen_broken_ = false;
  // The writes that are not all sent. Each one's buffer stays in memory whole until it is.
  struct Written {
    std::size_t size_bytes = 0;
    std::size_t memory_bytes = 0;
  };
  std::list<Written> writes_;
  Written written_;              // Their sum.
  std::size_t spent_bytes_ = 0;  // The part of their memory that had nothing to send at Flush.
  // For the request that is arriving.
  bool awaited_intake_ = false;
  bool making_room_ = false;  // Its claim covers bytes that have yet to come.
  io::Timer sending_deadline_;
  io::Timer login_deadline_;
  io::Timer next_read_{commons_.runtime};
  Scope scope_;
};

}  // namespace neap::redis
