#include "redis/connection.h"

#include "base/rare.h"
#include "redis/limits.h"

namespace neap::redis {

using Status = RequestParser::Status;

Connection::Connection(Commons& commons, ConnectionId id, std::unique_ptr<io::Stream> stream,
                       std::function<void()> finished)
    : commons_(commons),
      finished_(std::move(finished)),
      session_(commons, id),
      stream_(std::move(stream)),
      login_deadline_(commons.runtime) {
  stream_->Start(*this);
  scope_.Spawn(Serve());
}

void Connection::OnData(std::string_view bytes) {
  parser_.Feed(bytes);
  if (parser_.fed_bytes() >= kGuaranteedBytes) SetPaused(true);
  Wake();
}

void Connection::OnClosed(const Error& /*why*/) {
  input_ended_ = true;
  Wake();
}

Task<> Connection::Serve() {
  while (!session_.quitting) {
    const Status status = parser_.Next(session_.tenant != nullptr);
    if (status == Status::kRequest) ++commons_.counters.commands;
    ++turn_.commands;
    const bool batched = status == Status::kRequest && session_.TryBatch(parser_.args());
    if (batched && !turn_over()) continue;

    while (session_.has_batch() && !abandoned_) {
      co_await session_.RunBatch();
      if (session_.has_batch()) co_await EndTurn();
    }
    if (!batched && !abandoned_) co_await Answer(status);
    if (turn_over()) co_await EndTurn();
  }
  if (!abandoned_) co_await AwaitReader(0);
  finished_();
}

Task<> Connection::Answer(Status status) {
  switch (status) {
    case Status::kRequest:
      if (!turn_.ends) turn_.ends = commons_.runtime.Now() + kTurnTime;
      co_await session_.Handle(parser_.args());
      if (commons_.runtime.Now() > turn_.ends) turn_.commands = kTurnCommands;
      break;
    case Status::kIncomplete:
      co_await AwaitInput();
      break;
    case Status::kRefused:
      ++commons_.counters.limit_refusals;
      session_.Reject(parser_.error());
      break;
    case Status::kBroken:
      session_.reply().Error(parser_.error());
      session_.quitting = true;
      break;
  }
}

Task<> Connection::AwaitInput() {
  if (parser_.fed_bytes() == 0 && parser_.held_bytes() > kGuaranteedBytes &&
      parser_.held_bytes() + session_.held_bytes() > session_.seat.allowance() &&
      parser_.Abandon()) {
    ++commons_.counters.limit_refusals;
    co_return session_.Reject(kOutOfBuffers);
  }
  for (;;) {
    Flush();
    if (stream_->unsent_bytes() > max_unsent_bytes()) co_await AwaitReader(max_unsent_bytes());
    if (parser_.fed_bytes() > 0 || abandoned_) co_return;
    if (input_ended_ || (commons_.draining && parser_.empty() && !session_.block)) {
      session_.quitting = true;
      co_return;
    }
    SetPaused(false);
    co_await session_.wake.Wait();
    turn_ = {};
  }
}

bool Connection::turn_over() {
  const std::size_t batched_bytes = session_.block ? 0 : session_.batch.size_bytes();
  return turn_.commands >= kTurnCommands ||
         std::max(batched_bytes, session_.out.text().size()) >= kTurnBytes;
}

Task<> Connection::EndTurn() {
  co_await AwaitReader(max_unsent_bytes());
  co_await io::Yield(commons_.runtime);
  turn_ = {};
}

// Generous, because many clients write a whole pipeline before they read any of its replies.
std::size_t Connection::max_unsent_bytes() const {
  return std::min(kMaxMessageBytes, session_.seat.allowance());
}

// Sends what there is, and returns once the client has taken enough of it, or has been abandoned.
Task<> Connection::AwaitReader(std::size_t max_unsent_bytes) {
  io::Runtime& runtime = commons_.runtime;
  std::size_t least = SIZE_MAX;
  Uptime deadline;
  for (Flush(); stream_->unsent_bytes() > max_unsent_bytes; Flush()) {
    if (stream_->unsent_bytes() < least) {
      least = stream_->unsent_bytes();
      deadline = runtime.Now() + kReadPatience;
    } else if (runtime.Now() >= deadline) {
      Rare<"redis: a client that stopped reading is disconnected">();
      ++commons_.counters.limit_refusals;
      abandoned_ = session_.quitting = true;
      co_return;
    }
    // A client that has stopped sending may still be reading, but its stream no longer calls back.
    const Duration pause = input_ended_ ? 5ms : deadline - runtime.Now();
    co_await io::WaitAtMost(runtime, pause, session_.wake);
    if (stream_->unsent_bytes() == 0) least = SIZE_MAX;
  }
}

void Connection::Flush() {
  std::string& out = session_.out.text();
  if (std::string& messages = session_.subscriptions.messages; !messages.empty()) {
    out.append(std::exchange(messages, {}));
  }
  // Behind a slow reader, small replies are joined rather than queued one by one.
  if (!out.empty() && (stream_->unsent_bytes() == 0 || out.size() >= kGuaranteedBytes / 4)) {
    largest_write_bytes_ = std::max(largest_write_bytes_, out.size());
    stream_->Write(session_.out.Share());
    session_.out.Reset();
  }
  // A write stays in memory whole until its last byte is sent.
  const std::size_t unsent = stream_->unsent_bytes();
  if (unsent == 0) largest_write_bytes_ = 0;
  session_.seat.Hold(parser_.held_bytes() + session_.held_bytes() + unsent + largest_write_bytes_);
  TimeLogin();
}

void Connection::SetPaused(bool paused) {
  if (std::exchange(paused_, paused) != paused) stream_->PauseReceiving(paused);
}

void Connection::TimeLogin() {
  if (session_.tenant) {
    login_deadline_.Clear();
  } else if (!login_deadline_.pending()) {
    login_deadline_.Set(kLoginTime, finished_);
  }
}

}  // namespace neap::redis
