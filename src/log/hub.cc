#include "log/hub.h"

#include "base/check.h"
#include "base/stretch.h"
#include "io/call.h"

namespace neap::log {
namespace {

// Only reports and verdicts on the disk's health go by the times of commits.
constexpr Duration kSyncTimesDelay = 100ms;

}  // namespace

void Hub::Connect(const std::vector<Shard>& shards) {
  for (const Shard& shard : shards) spokes_.push_back({shard});
}

void Hub::Start() {
  Publish();
  scope_.Spawn(TellProgress());
}

std::size_t Hub::IndexOf(DbId db) const { return ShardOf(db, spokes_.size()); }

template <class Action>
void Hub::Tell(const Spoke& spoke, Action action) {
  main_.Post(*spoke.loop,
             [port = spoke.port, action = std::move(action)]() mutable { action(*port); });
}

// ---- Opening

Result<> Hub::Replay(DbId db, Bytes record) {
  Tell(spokes_[IndexOf(db)], [db, record = std::move(record)](ShardPort& port) mutable {
    port.OnReplay(db, std::move(record));
  });
  return {};
}

Task<Result<>> Hub::AwaitReplay() {
  std::vector<Task<Result<ShardPort::Unflushed>>> calls;
  calls.reserve(spokes_.size());
  for (const Spoke& spoke : spokes_)
    calls.push_back(
        io::Call(main_, *spoke.loop, [port = spoke.port] { return port->EndReplay(); }));
  for (const auto& answer : co_await WhenAll(std::move(calls))) {
    NEAP_CO_TRY(answer);
    for (const auto& [db, bytes] : *answer) unflushed_[db] = bytes;
  }
  co_return {};
}

// It goes down the same queues as the requests for summaries that follow.
void Hub::OnLost(std::optional<DbId> db) {
  for (std::size_t i = 0; i < spokes_.size(); ++i) {
    if (!db || i == IndexOf(*db))
      Tell(spokes_[i], [db](ShardPort& port) { port.owner_.OnLost(db); });
  }
}

// ---- Records

void Hub::Append(const Record& record, Duration keep_at_most, std::uint64_t unflushed_bytes) {
  unflushed_[record.db] = unflushed_bytes;
  spokes_[IndexOf(record.db)].pending.push_back(log_.AppendPacked(record, keep_at_most));
}

Task<> Hub::TellProgress() {
  for (Uptime let_go;; co_await log_.progress().Wait()) {
    const bool held = std::exchange(let_go, log_.let_go()) != log_.let_go();
    for (Spoke& spoke : spokes_) {
      const Lsn told = spoke.durable;
      for (; !spoke.pending.empty() && spoke.pending.front() <= log_.durable(); ++spoke.durable)
        spoke.pending.pop_front();
      if (spoke.durable == told && !held) continue;
      Tell(spoke, [durable = spoke.durable, let_go](ShardPort& port) {
        port.OnProgress(durable, let_go);
      });
    }
    if (!publishing_.pending()) PublishWithin(kSyncTimesDelay);
  }
}

// The answer comes in its place among the shard's records, and the log goes on before the next.
Task<Summary> Hub::Summarize(DbId db) {
  const Spoke& spoke = spokes_[IndexOf(db)];
  summarizing_.insert(db);
  ShardPort::Summarized answer = co_await io::Call(
      main_, *spoke.loop, [port = spoke.port, db] { return port->Summarize(db); });
  summarizing_.erase(db);
  if (aged_.contains(db)) PublishWithin({});
  NEAP_CHECK(answer.last == spoke.taken());
  co_return std::move(answer.summary).value_or(Summary{});
}

std::uint64_t Hub::UnflushedBytes(DbId db) const {
  const auto found = unflushed_.find(db);
  return found == unflushed_.end() ? 0 : found->second;
}

void Hub::WantFlush(DbId db) {
  Tell(spokes_[IndexOf(db)], [db](ShardPort& port) {
    if (!port.erasing_.contains(db)) port.owner_.WantFlush(db);
  });
}

// ---- What ports keep copies of

void Hub::OnOldestData(std::optional<DbId> db) {
  if (db) aged_.insert(*db);
  PublishWithin({});
}

void Hub::PublishWithin(Duration delay) {
  publishing_.Set(delay, [this] { Publish(); });
}

void Hub::Publish() {
  publishing_.Clear();
  std::vector<ShardPort::Ages> ages(spokes_.size());
  std::erase_if(aged_, [&](DbId db) {
    // Its port may already count a summary that the log does not.
    if (summarizing_.contains(db)) return false;
    ages[IndexOf(db)].oldest.emplace_back(db, log_.OldestKnownData(db));
    return true;
  });
  const SetAsideContents& set_aside = log_.set_aside();
  const ShardPort::Status status{log_.sync_times(), log_.raised_format(), set_aside,
                                 log_.has_stray_bytes()};
  for (std::size_t i = 0; i < spokes_.size(); ++i) {
    ages[i].taken = spokes_[i].taken();
    Tell(spokes_[i], [status = status, own = std::move(ages[i])](ShardPort& port) mutable {
      port.status_ = std::move(status);
      port.OnAges(own);
    });
  }
}

}  // namespace neap::log
