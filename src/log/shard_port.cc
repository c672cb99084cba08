#include "log/shard_port.h"

#include <algorithm>

#include "base/check.h"
#include "io/call.h"
#include "log/hub.h"

namespace neap::log {

void ShardPort::Connect(io::Loop& loop, Hub& hub) {
  loop_ = &loop;
  hub_ = &hub;
}

// ---- Records

Lsn ShardPort::Append(DbId db, std::string_view record, std::optional<Instant> data_from,
                      Duration keep_at_most, bool may_compress) {
  const Record plain{.bytes = record};
  const Record packed = may_compress ? Pack(plain, packed_) : plain;
  loop_->Post(
      loop_->loops().main(),
      [hub = hub_, db, data_from, keep_at_most, bytes = std::string(packed.bytes),
       unpacked_bytes = packed.unpacked_bytes, unflushed = owner_.UnflushedBytes(db)] {
        hub->Append(
            {.db = db, .data_from = data_from, .bytes = bytes, .unpacked_bytes = unpacked_bytes},
            keep_at_most, unflushed);
      });
  pending_.push_back({db, data_from, loop_->runtime().Now()});
  NoteData(db, data_from);
  erasing_.erase(db);
  return last();
}

void ShardPort::OnProgress(Lsn durable, Uptime let_go) {
  NEAP_CHECK(durable_ <= durable && durable <= last());
  let_go_ = let_go;
  std::vector<DbId> passed;
  for (; durable_ < durable; ++durable_, pending_.pop_front())
    passed.push_back(pending_.front().db);
  std::ranges::sort(passed);
  passed.erase(std::ranges::unique(passed).begin(), passed.end());
  progress_.NotifyAll();
  for (const DbId db : passed) {
    if (!erasing_.contains(db)) owner_.OnDurable(db);
  }
}

Task<> ShardPort::WaitDurable(Lsn lsn) {
  while (durable_ < lsn) co_await progress_.Wait();
}

Duration ShardPort::stalled_for() const {
  if (pending_.empty()) return {};
  const Uptime since = std::max(pending_.front().since, let_go_);
  return std::max(loop_->runtime().Now() - since, Duration::zero());
}

Task<ShardPort::Summarized> ShardPort::Summarize(DbId db) {
  if (erasing_.contains(db)) co_return {.last = last()};
  Summary summary = co_await owner_.Summarize(db);
  NoteData(db, summary.data_from);
  co_return {std::move(summary), last()};
}

void ShardPort::OnReplay(DbId db, Bytes record) {
  replayed_.insert(db);
  if (replay_) replay_ = owner_.Replay(db, std::move(record));
}

Result<ShardPort::Unflushed> ShardPort::EndReplay() {
  NEAP_TRY(replay_);
  Unflushed unflushed;
  for (const DbId db : std::exchange(replayed_, {}))
    unflushed.emplace_back(db, owner_.UnflushedBytes(db));
  return unflushed;
}

// ---- The age of data

void ShardPort::NoteData(DbId db, std::optional<Instant> data_from) {
  if (!data_from) return;
  Instant& oldest = oldest_.try_emplace(db, *data_from).first->second;
  oldest = std::min(oldest, *data_from);
}

void ShardPort::OnAges(const Ages& ages) {
  for (const auto& [db, oldest] : ages.oldest) {
    oldest_.erase(db);
    NoteData(db, oldest);
  }
  // The main loop had yet to see these.
  for (std::size_t i = ages.taken - durable_; i < pending_.size(); ++i)
    NoteData(pending_[i].db, pending_[i].data_from);
}

std::optional<Instant> ShardPort::OldestKnownData(DbId db) const {
  const auto found = oldest_.find(db);
  return found == oldest_.end() ? std::nullopt : std::optional(found->second);
}

// ---- Calls

// What the work has changed arrives ahead of its answer.
template <class Work>
Task<Result<>> ShardPort::AskLog(Work work) {
  return io::Call(*loop_, loop_->loops().main(), [hub = hub_, work]() -> Task<Result<>> {
    const Result<> done = co_await work(*hub);
    hub->Publish();
    co_return done;
  });
}

Task<Result<>> ShardPort::Scour(DbId db) {
  return AskLog([db](Hub& hub) { return hub.log_.Scour(db); });
}

Task<Result<>> ShardPort::Erase(DbId db) {
  const Lsn at = erasing_[db] = last();
  const Result<> erased = co_await AskLog([db](Hub& hub) {
    hub.unflushed_.erase(db);
    return hub.log_.Erase(db);
  });
  if (const auto found = erasing_.find(db);
      erased && found != erasing_.end() && found->second == at)
    erasing_.erase(found);
  co_return erased;
}

Task<Result<>> ShardPort::VerifyCheckpoint(DbId db) {
  return AskLog([db](Hub& hub) { return hub.log_.VerifyCheckpoint(db); });
}

Task<Result<>> ShardPort::VerifySegments() {
  return AskLog([](Hub& hub) { return hub.log_.VerifySegments(); });
}

Task<Result<>> ShardPort::RaiseFormat(Format format) {
  return AskLog([format](Hub& hub) { return hub.log_.RaiseFormat(format); });
}

void ShardPort::ShortenKeep(Duration keep_at_most) {
  loop_->Post(loop_->loops().main(),
              [hub = hub_, keep_at_most] { hub->log_.ShortenKeep(keep_at_most); });
}

Log& ShardPort::whole() { CheckFailed("to be on the main loop", __FILE__, __LINE__); }

}  // namespace neap::log
