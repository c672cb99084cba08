#include "files/shredder.h"

#include <algorithm>
#include <limits>

#include "base/rare.h"
#include "files/common.h"

namespace neap::files {
namespace {

constexpr std::uint64_t kPiecesPerCut = 4;
// Cuts that have no time to wait between them are larger, or a backlog would never clear.
constexpr Duration kLeastGap = 1ms;
constexpr std::int64_t kMostCutsAtOnce = 32;
// Each file takes a sync of its own, so on a slow disk the queue could grow for ever.
constexpr Duration kMostLateness = 1s;

}  // namespace

bool Shredder::Worthwhile(std::uint64_t size_bytes) const {
  return pace_.tenants_active() && size_bytes > kPiecesPerCut * pace_.piece_bytes();
}

Task<Result<>> Shredder::Remove(std::string path, std::uint64_t size_bytes, Duration within,
                                DbId db) {
  return Add({db, runtime_.Now() + within, size_bytes, std::move(path)});
}

Task<Result<>> Shredder::Replace(std::string from, std::string to, Duration within, DbId db) {
  Doomed old{db, runtime_.Now() + within};
  if (pace_.tenants_active()) old.file = (co_await disk_.Edit(to)).value_or(nullptr);
  NEAP_CO_TRY(co_await disk_.Rename(std::move(from), to));
  NEAP_CO_TRY(co_await SyncFolderOf(std::move(to)));
  if (!old.file) co_return {};
  old.size_bytes = co_await old.file->Cut(kPiecesPerCut * pace_.piece_bytes());
  if (old.size_bytes == 0) co_return {};
  co_return co_await Add(std::move(old));
}

Task<Result<>> Shredder::Add(Doomed doomed) {
  if (queue_.empty()) scope_.Spawn(Run());
  const auto later = std::ranges::upper_bound(queue_, doomed.due, {}, &Doomed::due);
  return queue_.insert(later, std::move(doomed))->gone.Get();
}

void Shredder::Hasten(DbId db, Duration within) {
  for (Doomed& doomed : queue_) {
    if (doomed.db == db) doomed.due = std::min(doomed.due, runtime_.Now() + within);
  }
  queue_.sort([](const Doomed& a, const Doomed& b) { return a.due < b.due; });
}

std::uint64_t Shredder::BytesToGo(DbId db) const {
  std::uint64_t bytes = 0;
  for (const std::list<Doomed>* files : {&queue_, &rushed_}) {
    for (const Doomed& doomed : *files) bytes += doomed.db == db ? doomed.size_bytes : 0;
  }
  return bytes;
}

Task<> Shredder::Run() {
  while (!queue_.empty()) {
    const auto first = queue_.begin();
    if (runtime_.Now() - first->due > kMostLateness) {
      rushed_.splice(rushed_.end(), queue_, first);
      scope_.Spawn(Rush(first));
      continue;
    }
    const Result<> stepped = co_await Step(*first);
    if (stepped && (first->file || !first->path.empty())) continue;
    first->gone.Set(stepped);
    queue_.erase(first);
  }
}

Task<> Shredder::Rush(std::list<Doomed>::iterator doomed) {
  Rare<"files: a late file was freed whole">();
  Result<> removed;
  if (!doomed->path.empty()) removed = co_await Unlink(*doomed);
  if (doomed->file) co_await doomed->file->Cut(UINT64_MAX);
  doomed->gone.Set(removed);
  rushed_.erase(doomed);
}

Task<Result<>> Shredder::Unlink(Doomed& doomed) {
  NEAP_CO_TRY(co_await RemoveIfThere(disk_, doomed.path));
  co_return co_await SyncFolderOf(std::exchange(doomed.path, {}));
}

Task<Result<>> Shredder::Step(Doomed& doomed) {
  if (!doomed.path.empty()) {
    // If it can't be opened it goes all at once, which only costs time.
    if (pace_.tenants_active()) doomed.file = (co_await disk_.Edit(doomed.path)).value_or(nullptr);
    co_return co_await Unlink(doomed);
  }
  std::uint64_t bytes = kPiecesPerCut * pace_.TurnBytes(Priority::kRoutine);
  const Duration base_time = pace_.BaseTime(Work::kFree, bytes);
  const Duration gap = space_.low() ? Duration::zero() : LongestGap(base_time);
  co_await pace_.Turn(base_time, last_cut_ + gap);
  last_cut_ = runtime_.Now();
  bytes *= std::clamp<std::int64_t>(kLeastGap / (gap + 1us), 1, kMostCutsAtOnce);
  doomed.size_bytes = co_await doomed.file->Cut(pace_.tenants_active() ? bytes : UINT64_MAX);
  if (doomed.size_bytes == 0) {
    doomed.file.reset();
  } else {
    Rare<"files: a removed file was cut">();
  }
  co_return {};
}

// The longest time between cuts that has every file gone when it is due.
Duration Shredder::LongestGap(Duration base_time) const {
  const Uptime now = runtime_.Now();
  double slowest = std::numeric_limits<double>::max();
  Duration work = base_time;
  for (const Doomed& doomed : queue_) {
    work += pace_.BaseTime(Work::kFree, doomed.size_bytes);
    slowest = std::min(slowest, ToSeconds(doomed.due - now) / ToSeconds(work));
  }
  return Scale(base_time, std::max(slowest, 0.0));
}

Task<Result<>> Shredder::SyncFolderOf(std::string path) {
  return disk_.SyncFolder(path.substr(0, path.rfind('/')));
}

}  // namespace neap::files
