// redis/lendable.h: a tenant's stream, which works the same whether it is here or lent to a desk.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "io/dated.h"
#include "redis/notes.h"

namespace neap::redis {

class Desks;

// While it is lent, kDeskInputBytes may arrive though it is paused.
class Lendable final : public io::Stream, public io::Dated, io::Stream::Receiver {
 public:
  // `on_answered` is told now and then that a desk has been answering reads.
  Lendable(Desks& desks, std::unique_ptr<io::Stream> stream, std::function<void()> on_answered);
  Lendable(const Lendable&) = delete;
  Lendable& operator=(const Lendable&) = delete;
  ~Lendable() override;

  // Call Await whenever all input has been dealt with, and every reply written. First call Offer,
  // with the commands since the last time: if that returns true, a desk would take the connection,
  // so claim kDeskOutputBytes for it. `pass` is for a session that is between commands.
  [[nodiscard]] bool Offer(DbId db, std::uint64_t commands);
  void Await(bool may_be_lent, std::optional<Pass> pass);

  void Start(Receiver& receiver) override;
  void PauseReceiving(bool paused) override;
  void Write(Bytes bytes) override;
  [[nodiscard]] std::size_t unsent_bytes() const override;
  [[nodiscard]] std::size_t untaken_bytes() const override;
  [[nodiscard]] bool broken() const override { return stream_ && stream_->broken(); }
  [[nodiscard]] bool hung_up() const override { return anywhere_.hung_up(); }
  [[nodiscard]] Uptime CameAt(Uptime read_at, Uptime now) const override;
  void Abort() override;

  [[nodiscard]] bool lent() const { return !stream_; }
  // Whether its desk has been stuck since this was last asked, so that its input may be old.
  [[nodiscard]] bool TakeHeldUp() { return std::exchange(held_up_, false); }
  // During Receiver::OnData: when a desk read those bytes, if one did.
  [[nodiscard]] std::optional<Uptime> TakeReadAt() { return std::exchange(read_at_, {}); }

 private:
  friend class Desks;

  [[nodiscard]] std::size_t appetite_bytes() const override { return receiver_->appetite_bytes(); }
  std::span<char> Room() override { return receiver_->Room(); }
  void OnData(std::string_view bytes) override;
  void OnDrained() override { receiver_->OnDrained(); }
  void OnClosed(const Error& why) override { receiver_->OnClosed(why); }

  [[nodiscard]] bool at_desk() const { return !stream_ && !recalled_; }
  void OnInput(const Input& note);
  void Recall();
  void OnReturn(Return& note);

  Desks& desks_;
  std::function<void()> on_answered_;
  std::unique_ptr<io::Stream> stream_;     // Null while it is away.
  const io::Stream& anywhere_ = *stream_;  // A desk destroys it only after this has gone.
  Receiver* receiver_ = nullptr;
  bool paused_ = false;
  // Since the last Await.
  std::size_t input_bytes_ = 0;
  std::size_t output_bytes_ = 0;

  // For Desks.
  DbId db_{};
  std::uint64_t active_in_ = 0;  // The last period in which it had commands.

  // While it is away.
  LoanId id_ = 0;
  std::size_t desk_ = 0;
  std::uint64_t heard_bytes_ = 0;
  bool recalled_ = false;
  bool held_up_ = false;
  std::optional<Uptime> read_at_;
  std::vector<Bytes> held_;  // Written since it was recalled.
  std::size_t held_bytes_ = 0;
};

}  // namespace neap::redis
