#include "redis/lendable.h"

#include "base/rare.h"
#include "redis/desks.h"

namespace neap::redis {

Lendable::Lendable(Desks& desks, std::unique_ptr<io::Stream> stream,
                   std::function<void()> on_answered)
    : desks_(desks), on_answered_(std::move(on_answered)), stream_(std::move(stream)) {}

Lendable::~Lendable() {
  if (at_desk()) desks_.Tell(*this, Close{id_});
  if (!stream_) desks_.EndLoan(*this);
}

bool Lendable::Offer(DbId db, std::uint64_t commands) {
  db_ = db;
  desks_.Count(*this, commands);
  if (input_bytes_ >= kDeskInputBytes || output_bytes_ > kDeskOutputBytes) return false;
  if (!stream_) return !recalled_;
  return commands > 0 && stream_->unsent_bytes() == 0 && desks_.WouldTake(db);
}

void Lendable::Await(bool may_be_lent, std::optional<Pass> pass) {
  input_bytes_ = output_bytes_ = 0;
  if (!may_be_lent) return Recall();
  if (stream_) {
    stream_->Detach();
    heard_bytes_ = 0;
    desks_.BeginLoan(*this);
    desks_.Tell(*this, Lend{id_, std::move(stream_)});
  }
  desks_.Tell(*this, Invite{id_, heard_bytes_, pass});
}

void Lendable::Recall() {
  if (!at_desk()) return;
  recalled_ = true;
  desks_.Tell(*this, redis::Recall{id_});
}

void Lendable::OnReturn(Return& note) {
  Rare<"redis: a connection came back from a desk">();
  desks_.EndLoan(*this);
  recalled_ = false;
  stream_ = std::move(note.stream);
  stream_->PauseReceiving(paused_);
  if (!note.closed) stream_->Start(*this);
  for (Bytes& bytes : std::exchange(held_, {})) stream_->Write(std::move(bytes));
  held_bytes_ = 0;

  if (stream_->unsent_bytes() == 0) OnDrained();
  if (!note.input.empty()) {
    read_at_ = note.read_at;
    OnData(note.input);
  }
  if (note.closed) OnClosed(*note.closed);
}

void Lendable::Start(Receiver& receiver) {
  receiver_ = &receiver;
  stream_->Start(*this);
}

void Lendable::PauseReceiving(bool paused) {
  paused_ = paused;
  if (stream_) stream_->PauseReceiving(paused);
}

void Lendable::OnInput(const Input& note) {
  heard_bytes_ += note.bytes.size();
  read_at_ = note.read_at;
  OnData(note.bytes);
}

void Lendable::OnData(std::string_view bytes) {
  input_bytes_ += bytes.size();
  receiver_->OnData(bytes);
}

void Lendable::Write(Bytes bytes) {
  output_bytes_ += bytes.size();
  if (stream_) return stream_->Write(std::move(bytes));
  if (output_bytes_ > kDeskOutputBytes) Recall();
  if (at_desk()) return desks_.Tell(*this, Output{id_, std::string(bytes.view())});
  held_bytes_ += held_.emplace_back(std::move(bytes)).size();
}

std::size_t Lendable::unsent_bytes() const {
  return stream_ ? stream_->unsent_bytes() : held_bytes_;
}

// While it is away, nobody here knows that all has been taken.
std::size_t Lendable::untaken_bytes() const {
  return stream_ ? stream_->untaken_bytes() : held_bytes_ + 1;
}

Uptime Lendable::CameAt(Uptime read_at, Uptime now) const {
  const auto* const dated = dynamic_cast<const io::Dated*>(&anywhere_);
  return dated != nullptr ? dated->CameAt(read_at, now) : read_at;
}

// If it is away, what is held goes when this is destroyed, and a desk keeps nothing large.
void Lendable::Abort() {
  if (stream_) stream_->Abort();
}

}  // namespace neap::redis
