#include "log/log.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <vector>

#include "base/rare.h"
#include "files/common.h"

namespace neap::log {
namespace {

// Commits hardly feel one checkpoint at a time, but several at once double their p99. So a round
// writes only as many at once as it must, if each takes this long.
constexpr Duration kCheckpointTime = 1ms;
constexpr std::size_t kMostCheckpointsAtOnce = 8;

// For a round that somebody is waiting for.
constexpr Duration kHurriedRound = 1s;

// A round starts after this much of the time allowed, and has the rest to finish in.
constexpr double kShareBeforeRound = 0.75;

constexpr Duration kNoLimit = Duration::max();

Task<Result<>> WriteFile(io::Disk& disk, std::string path, Bytes bytes) {
  NEAP_CO_LET(const std::shared_ptr<io::File> file, co_await disk.Create(std::move(path)));
  files::Appender appender(file);
  NEAP_CO_TRY(co_await appender.Append(std::move(bytes)));
  co_return co_await appender.Finish();
}

// The new file is whole before it takes the name. The caller syncs the folder.
Task<Result<>> ReplaceFile(io::Disk& disk, std::string path, Bytes bytes) {
  const std::string part = path + std::string(files::kPartSuffix);
  Result<> done = co_await WriteFile(disk, part, std::move(bytes));
  if (done) done = co_await disk.Rename(part, path);
  // A full disk needs the room. If this fails too, the next attempt overwrites the file.
  if (!done) std::ignore = co_await disk.Remove(part);
  co_return done;
}

}  // namespace

Log::Log(io::Runtime& runtime, io::Disk& disk, Owner& owner, Options options)
    : runtime_(runtime),
      disk_(disk),
      owner_(owner),
      options_(options),
      segments_(runtime, disk),
      round_timer_(runtime) {}

Log::Database& Log::Track(DbId db) {
  return databases_.try_emplace(db, Database{.id = db}).first->second;
}

Lsn Log::Append(DbId db, std::string_view record, std::optional<Instant> data_from,
                Duration keep_at_most) {
  Database& database = Track(db);
  database.in_segments = files::Earlier(database.in_segments, data_from);
  // A record with no data matters too, if it is the flush that lets a checkpoint drop some.
  if (!database.OldestData()) keep_at_most = kNoLimit;
  database.last = segments_.Append({db, database.previous(), data_from, record}, keep_at_most);
  database.erased = false;
  database.changed = true;
  unannounced_.emplace_back(database.last, &database);

  KeepAtMost(runtime_.Now(), keep_at_most);
  if (segments_.unrolled_bytes() >= options_.max_bytes) WantRound();
  return database.last;
}

Task<> Log::WaitDurable(Lsn lsn) {
  while (durable() < lsn) co_await segments_.progress().Wait();
}

Task<> Log::Announce() {
  for (;;) {
    for (; !unannounced_.empty() && unannounced_.front().first <= durable();
         unannounced_.pop_front()) {
      Database& database = *unannounced_.front().second;
      if (database.erased || database.announced == durable()) continue;
      database.announced = durable();
      owner_.OnDurable(database.id);
    }
    if (const std::optional<Error>& failure = segments_.failure()) {
      owner_.OnFailure(*failure);
      co_return;
    }
    co_await segments_.progress().Wait();
  }
}

Task<Result<>> Log::Scour(DbId db) {
  if (const auto found = databases_.find(db); found != databases_.end()) {
    found->second.changed = true;
  } else if (!has_stray_bytes_) {
    co_return {};
  }
  co_return co_await WaitForRound();
}

Task<Result<>> Log::Erase(DbId db) {
  const auto found = databases_.find(db);
  if (found != databases_.end()) found->second.erased = true;
  if (found == databases_.end() || has_stray_bytes_ || !Forgettable(found->second)) {
    co_return co_await Scour(db);
  }
  Rare<"log: erased without a round">();
  forgetting_wanted_ = true;
  round_asked_.NotifyAll();
  while (databases_.contains(db) && databases_.at(db).erased) {
    co_await round_attempted_.Wait();
    NEAP_CO_TRY(round_outcome_);
  }
  co_return {};
}

std::optional<Instant> Log::Database::OldestData() const {
  return files::Earlier(in_segments, files::Earlier(in_checkpoint, in_retired));
}

std::optional<Instant> Log::OldestData(DbId db) const {
  if (has_stray_bytes_) return Instant{};
  const auto found = databases_.find(db);
  return found == databases_.end() ? std::nullopt : found->second.OldestData();
}

void Log::ShortenKeep(Duration keep_at_most) {
  if (data_since_) KeepAtMost(*data_since_, keep_at_most);
}

void Log::KeepAtMost(Uptime logged, Duration keep_at_most) {
  if (keep_at_most == kNoLimit) return;
  data_since_ = std::min(data_since_.value_or(logged), logged);
  const Uptime due = logged + Scale(keep_at_most, kShareBeforeRound);
  if (due >= round_due_) return;
  round_due_ = due;
  round_timer_.Set(std::max(due - runtime_.Now(), Duration::zero()),
                   [this, keep_at_most] { WantRound(Scale(keep_at_most, 1 - kShareBeforeRound)); });
}

void Log::WantRound(Duration time_allowed) {
  round_wanted_ = std::min(time_allowed, round_wanted_.value_or(kLongestRound));
  round_asked_.NotifyAll();
}

Task<Result<>> Log::WaitForRound() {
  WantRound(kHurriedRound);
  const std::uint64_t next = rounds_begun_ + 1;
  while (rounds_ended_ < next) {
    co_await round_attempted_.Wait();
    NEAP_CO_TRY(round_outcome_);
  }
  co_return {};
}

Task<> Log::RunRounds() {
  for (;;) {
    while (!round_wanted_ && !round_ && !forgetting_wanted_) co_await round_asked_.Wait();
    if (round_wanted_ || round_) {
      round_outcome_ = co_await AdvanceRound();
    } else {
      forgetting_wanted_ = false;
      const Semaphore::Permit permit = co_await using_files_.Acquire();
      round_outcome_ = co_await ForgetErased();
      if (!round_outcome_) forgetting_wanted_ = true;
    }
    round_attempted_.NotifyAll();
    if (!round_outcome_) {
      Rare<"log: round retried">();
      spdlog::warn("cannot free the log's old segments yet: {}", round_outcome_.error().message);
      co_await io::Sleep(runtime_, files::kDiskRetryDelay);
    }
  }
}

// Each step can be repeated, so a round that failed goes on from where it was.
Task<Result<>> Log::AdvanceRound() {
  if (!round_) NEAP_CO_TRY(co_await BeginRound());
  const SegmentWriter::Boundary boundary = round_.value();
  const Semaphore::Permit permit = co_await using_files_.Acquire();
  NEAP_CO_TRY(co_await WriteCheckpoints());
  NEAP_CO_TRY(co_await segments_.FreeBefore(boundary));
  freed_before_ = boundary.lsn;
  NEAP_CO_TRY(co_await ForgetErased());
  for (auto& [id, database] : databases_) database.in_retired.reset();
  has_stray_bytes_ = false;
  round_.reset();
  ++rounds_ended_;
  co_return {};
}

Task<Result<>> Log::BeginRound() {
  NEAP_CO_LET(round_, co_await segments_.Roll());
  ++rounds_begun_;
  const bool mending = std::exchange(mending_wanted_, false);
  round_allowed_ = std::exchange(round_wanted_, std::nullopt).value_or(kHurriedRound);
  round_timer_.Clear();
  round_due_ = Uptime::max();
  data_since_.reset();
  for (auto& [id, database] : databases_) {
    database.changed |= mending;
    database.owed = database.changed;
    database.in_retired = std::exchange(database.in_segments, std::nullopt);
  }
  // Not even a batch that the checkpoints cover may land in a segment after it is freed.
  co_await WaitDurable(round_->lsn - 1);
  co_return {};
}

Task<Result<>> Log::WriteCheckpoints() {
  std::vector<Database*> owed;
  for (auto& [id, database] : databases_) {
    if (database.owed) owed.push_back(&database);
  }
  const std::size_t needed = 1 + (owed.size() * kCheckpointTime / (round_allowed_ + 1us));
  NEAP_CO_TRY(co_await ForEach(
      owed.size(), std::min(needed, kMostCheckpointsAtOnce),
      [&](std::size_t i) { return WriteCheckpoint(*owed[i]); }, AfterFailure::kGoOn));
  co_return co_await disk_.SyncFolder(kCheckpointFolder);
}

Task<Result<>> Log::WriteCheckpoint(Database& database) {
  Summary summary = database.erased ? Summary{} : owner_.Summarize(database.id);
  Bytes file(EncodeCheckpoint({database.id, database.last, database.erased, summary.data_from,
                               Bytes(std::move(summary.record))}));
  database.changed = false;
  database.in_retired = files::Earlier(database.in_retired, database.in_checkpoint);
  database.in_checkpoint = summary.data_from;
  // A checkpoint that is ahead of the segments would look like a loss.
  const Lsn last = database.last;
  co_await WaitDurable(last);
  NEAP_CO_TRY(co_await ReplaceFile(disk_, CheckpointPath(database.id), std::move(file)));
  database.checkpointed = last;
  database.owed = false;
  co_return {};
}

// An erased database's checkpoint stays for as long as there are records for it to cancel.
bool Log::Forgettable(const Database& database) const {
  return database.erased && !database.changed && database.last < freed_before_;
}

Task<Result<>> Log::ForgetErased() {
  std::vector<DbId> erased;
  for (const auto& [id, database] : databases_) {
    if (Forgettable(database)) erased.push_back(id);
  }
  if (erased.empty()) co_return {};
  for (const DbId db : erased) {
    databases_.at(db).checkpointed.reset();
    NEAP_CO_TRY(co_await files::RemoveIfThere(disk_, CheckpointPath(db)));
  }
  NEAP_CO_TRY(co_await disk_.SyncFolder(kCheckpointFolder));
  for (const DbId db : erased) {
    if (Forgettable(databases_.at(db))) databases_.erase(db);
  }
  co_return {};
}

}  // namespace neap::log
