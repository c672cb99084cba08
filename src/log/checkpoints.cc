#include "log/checkpoints.h"

#include <algorithm>
#include <vector>

#include "files/common.h"

namespace neap::log {
namespace {

// Commits hardly feel one checkpoint at a time, but several at once double their p99. So only as
// many go at once as must, if each takes this long.
constexpr Duration kCheckpointTime = 1ms;
constexpr Duration kLongestInSingleFile = 5s;
constexpr std::size_t kMostAtOnce = 8;

// Its block, and the file system's own.
constexpr std::uint64_t kFileCostBytes = 16 * kKiB;

bool Forgettable(const Database& database) {
  return database.erased && database.stretches().empty();
}

}  // namespace

std::uint64_t Checkpoints::CostBytes(const Database& database) const {
  return kFileCostBytes + (database.erased ? 0 : context_.owner.UnflushedBytes(database.id));
}

Task<Result<>> Checkpoints::Write(std::function<bool(const Database&)> chosen, Duration within) {
  const Uptime due = context_.runtime.Now() + within;
  const Semaphore::Permit permit = co_await context_.files.Acquire();
  std::vector<Database*> owed;
  std::size_t heavy = 0;
  files::Terms terms{.purpose = files::Purpose::kLog,
                     .within = std::max(due - context_.runtime.Now(), Duration::zero())};
  for (auto& [id, database] : context_.databases) {
    if (!database.owed() || !chosen(database)) continue;
    owed.push_back(&database);
    if (database.erased) continue;
    terms.write_bytes += context_.owner.UnflushedBytes(id);
    heavy += context_.owner.UnflushedBytes(id) > kLightBytes ? 1 : 0;
  }
  if (owed.empty()) co_return {};
  // Large copies must leave the log's margin to its commits.
  if (terms.write_bytes > kLightBytes * owed.size()) terms.purpose = files::Purpose::kFlush;
  const files::ErrandRef errand = context_.errands.Begin(terms);
  errand_ = errand;

  std::vector<Database*> renamed;
  const auto write = [&](std::size_t i) -> Task<Result<>> {
    NEAP_CO_TRY(co_await Write(*owed[i], errand));
    renamed.push_back(owed[i]);
    co_return {};
  };
  // A heavy one grows while it waits, and the errand spaces out their pieces in any case.
  const std::size_t needed =
      std::max<std::size_t>(heavy, 1) +
      (owed.size() * kCheckpointTime / (std::min(within, kLongestInSingleFile) + 1us));
  const Result<> written =
      co_await ForEach(owed.size(), std::min(needed, kMostAtOnce), write, AfterFailure::kGoOn);
  NEAP_CO_TRY(co_await context_.disk.SyncFolder(kCheckpointFolder));
  for (Database* database : renamed) {
    database->OnSaved();
    context_.owner.OnOldestData(database->id);
  }
  co_return written;
}

void Checkpoints::Hurry() {
  if (const files::ErrandRef errand = errand_.lock()) errand->Hurry();
}

Task<Result<>> Checkpoints::Write(Database& database, const files::ErrandRef& errand) {
  Summary summary;
  if (!database.erased) summary = co_await context_.owner.Summarize(database.id);
  // Nothing may be awaited from there to `last`, or the checkpoint would claim later records.
  if (database.erased) summary = {[] { return std::string(); }};
  const bool light = database.erased || context_.owner.UnflushedBytes(database.id) <= kLightBytes;
  const Lsn last = database.last;
  database.OnSummarized(summary.data_from);
  auto encode = [format = context_.runtime.format(),
                 checkpoint = Checkpoint{database.id, last, database.erased, summary.data_from},
                 body = std::move(summary.encode)]() mutable {
    return Bytes(EncodeCheckpoint(format, checkpoint, std::exchange(body, nullptr)()));
  };
  Bytes file = light ? encode() : co_await io::Offload(context_.runtime, std::move(encode));
  // A checkpoint that is ahead of the segments would look like a loss.
  co_await context_.WaitDurable(last);

  const std::string path = CheckpointPath(database.id);
  const std::string part = path + std::string(files::kPartSuffix);
  Result<> done = co_await WriteFile(part, file, errand);
  if (!light) context_.runtime.Compute([large = std::move(file)]() mutable { large = {}; }, [] {});
  if (done) {
    const bool was_large = std::exchange(database.checkpoint_is_large, !light);
    done =
        co_await (was_large ? context_.errands.shredder().Replace(part, path, errand->time_left())
                            : context_.disk.Rename(part, path));
  }
  // A full disk needs the room. If this fails too, the next attempt overwrites the file.
  if (!done) std::ignore = co_await context_.disk.Remove(part);
  NEAP_CO_TRY(done);
  database.checkpointed = last;
  co_return {};
}

Task<Result<>> Checkpoints::WriteFile(std::string path, Bytes bytes, files::ErrandRef errand) {
  NEAP_CO_LET(std::shared_ptr<io::File> file, co_await context_.disk.Create(std::move(path)));
  files::Appender appender(std::move(file), io::Lane::kCold);
  while (appender.size_bytes() < bytes.size()) {
    const Bytes piece =
        bytes.Share(bytes.view().substr(appender.size_bytes(), errand->piece_bytes()));
    NEAP_CO_TRY(co_await errand->TurnToWrite(piece.size()));
    NEAP_CO_TRY(co_await appender.Append(piece));
  }
  co_return co_await appender.Finish();
}

Task<Result<>> Checkpoints::ForgetErased() {
  const Semaphore::Permit permit = co_await context_.files.Acquire();
  std::vector<Database*> erased;
  for (auto& [id, database] : context_.databases) {
    if (Forgettable(database)) erased.push_back(&database);
  }
  if (erased.empty()) co_return {};
  for (Database* database : erased) {
    database->checkpointed.reset();
    const std::string path = CheckpointPath(database->id);
    NEAP_CO_TRY(
        co_await files::RemoveIfThere(context_.disk, path + std::string(files::kPartSuffix)));
    NEAP_CO_TRY(co_await files::RemoveIfThere(context_.disk, path));
  }
  NEAP_CO_TRY(co_await context_.disk.SyncFolder(kCheckpointFolder));
  for (Database* database : erased) {
    database->OnCheckpointRemoved();
    context_.owner.OnOldestData(database->id);
    if (Forgettable(*database)) context_.databases.erase(DbId(database->id));
  }
  co_return {};
}

}  // namespace neap::log
