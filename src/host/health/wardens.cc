#include "host/health/wardens.h"

#include <algorithm>

#include "base/rare.h"
#include "base/units.h"

namespace neap::host {
namespace {

// A disk that is stuck for so long is taken to stay so.
constexpr Duration kHopelessStall = 20s;
constexpr Duration kShedAnotherAfter = 10s;

Task<Result<>> MakeRoom(RoomKeeper& room) {
  co_await room.MakeRoomToStart();
  co_return {};
}

// One at a time, since each that leaves may make room enough. But the largest may fit nowhere else,
// and one that has left may never be erased. So ever more go while the folder refuses writes.
void ShedLargest(RoomKeeper::Use& use, Duration low_for) {
  std::vector<control::ReplicaUsage>& replicas = use.replicas;
  const auto leaving = [&](const control::ReplicaUsage& replica) {
    return use.leaving.contains(replica.id);
  };
  std::int64_t count =
      (low_for / kShedAnotherAfter) + (std::ranges::none_of(replicas, leaving) ? 1 : 0);
  std::ranges::sort(replicas, std::greater(), [](const control::ReplicaUsage& replica) {
    return std::pair(replica.bytes, replica.id);
  });
  for (control::ReplicaUsage& replica : replicas) {
    if (leaving(replica) || count-- <= 0) continue;
    Rare<"host: one of its folders shed a replica">();
    replica.lacks_room = true;
  }
}

}  // namespace

Wardens::Wardens(Volumes& volumes, RewriteLog& rewrites, replication::Replicas& replicas,
                 const Gait& gait)
    : volumes_(volumes), replicas_(replicas), gait_(gait) {
  for (replication::Context& context : replicas.contexts()) {
    wardens_.emplace_back(volumes.of(context), rewrites, replicas, context);
  }
}

Task<> Wardens::MakeRoomToStart() {
  std::vector<Task<Result<>>> each;
  for (Warden& warden : wardens_) {
    if (warden.context.failure) continue;
    scope_.Spawn(warden.checkup.LookForReplacedFiles());
    if (wardens_.size() == 1) co_return co_await warden.room.MakeRoomToStart();
    // One that hangs is given up when it is opened.
    each.push_back(io::WithTimeout(warden.context.runtime, kHopelessStall, MakeRoom(warden.room)));
  }
  std::ignore = co_await WhenAll(std::move(each));
}

void Wardens::Start() {
  for (Warden& warden : wardens_) {
    if (!warden.context.failure) warden.room.Start();
    scope_.Spawn(Watch(warden));
  }
}

Task<> Wardens::Watch(Warden& warden) {
  co_await warden.checkup.Run();
  co_await warden.checkup.AwaitMended(volumes_.of(warden.context).stranger);
  mended_.Set(warden.context.path);
}

bool Wardens::NearlyFull() const {
  return !replicas_.all_opened() || std::ranges::all_of(wardens_, [](const Warden& warden) {
    return warden.context.failure || !warden.context.takes_replicas || warden.room.NearlyFull();
  });
}

Task<control::Usage> Wardens::Usage() const {
  if (wardens_.size() == 1) {
    const Warden& only = wardens_.front();
    RoomKeeper::Use use = co_await only.room.Survey();
    control::Usage usage{only.room.NearlyFull(), std::move(use.replicas)};
    const files::Space& space = only.context.files.errands().space();
    if (space.measured().total_bytes > 0)
      usage.capacity_bytes = use.bytes - use.absent_bytes + space.spare_bytes();
    co_return usage;
  }
  control::Usage usage{.nearly_full = replicas_.all_opened() && NearlyFull()};
  std::uint64_t bytes = 0;
  std::uint64_t spare_bytes = 0;
  for (const Warden& warden : wardens_) {
    RoomKeeper::Use use = co_await warden.room.Survey();
    if (!CheckWorthKeeping(warden)) {
      for (control::ReplicaUsage& replica : use.replicas) replica.lacks_room = true;
    } else if (warden.room.NearlyFull() && !usage.nearly_full) {
      ShedLargest(use, warden.room.LowFor());
    } else if (warden.context.takes_replicas) {
      // A replica lies in one folder.
      spare_bytes = std::max(spare_bytes, warden.context.files.errands().space().spare_bytes());
    }
    bytes += use.bytes;
    std::ranges::move(use.replicas, std::back_inserter(usage.replicas));
  }
  usage.capacity_bytes = replicas_.all_opened() ? bytes + spare_bytes : 0;
  co_return usage;
}

Result<> Wardens::CheckWorthKeeping(const Warden& warden) const {
  const replication::Context& context = warden.context;
  if (context.failure) return Fail(ErrorKind::kSystem, "{}", context.failure->message);
  if (context.stalled_for() >= kHopelessStall) {
    return Fail(ErrorKind::kSystem, "its disk is stalled");
  }
  NEAP_TRY(warden.checkup.CheckWorthKeeping());
  return context.condition.slow ? gait_.CheckWorthKeeping() : Result<>();
}

Result<> Wardens::CheckWorthKeeping() const {
  Result<> worth;
  for (const Warden& warden : wardens_) {
    const Result<> own = CheckWorthKeeping(warden);
    if (own) return {};
    if (worth) worth = own;
  }
  return worth;
}

FolderReport Wardens::Describe(const Warden& warden) const {
  const replication::Context& context = warden.context;
  FolderReport report{.path = context.path,
                      .in_use = context.takes_replicas,
                      .disk = context.files.errands().space().measured(),
                      .failure = context.failure ? context.failure->message : ""};
  if (const std::optional<FolderId> id = volumes_.of(context).folder.id())
    report.id = ToString(*id);
  return report;
}

void Wardens::Describe(HostReport& report) const {
  const auto spare = [](const Warden& warden) {
    const files::Space& space = warden.context.files.errands().space();
    return std::tuple(warden.context.failure.has_value(), !space.low(), space.spare_bytes());
  };
  const replication::Context& fullest = std::ranges::min_element(wardens_, {}, spare)->context;
  report.disk = fullest.files.errands().space().measured();
  report.condition = fullest.condition;
  // A log that is set aside may be from before some database left, and have been unreadable.
  report.has_unread_folder =
      !replicas_.all_known() || std::ranges::any_of(wardens_, [](const Warden& warden) {
        return warden.context.log.set_aside().any();
      });
  report.files_replaced = std::ranges::any_of(
      wardens_, [](const Warden& warden) { return warden.checkup.files_replaced(); });
  for (const FolderId id : volumes_.missing()) report.missing_folders.push_back(ToString(id));

  for (const Warden& warden : wardens_) {
    const replication::Context& context = warden.context;
    report.folders.push_back(Describe(warden));
    if (context.failure) continue;
    const std::string where = wardens_.size() > 1 ? context.path + ": " : "";
    if (const std::string error = warden.checkup.trouble(); !error.empty()) {
      report.disk_trouble = where + error;
    }
    if (const Result<> freeing = context.log.whole().freeing(); !freeing) {
      report.log_trouble = where + freeing.error().message;
    }
    report.condition.failing |= context.condition.failing;
    report.condition.slow |= context.condition.slow;
    report.log_stalled_for = std::max(report.log_stalled_for, context.stalled_for());
    report.log_memory_bytes += context.memory_bytes;
    const log::SyncTimes& syncs = context.log.sync_times();
    report.syncs.recent = std::max(report.syncs.recent, syncs.recent);
    report.syncs.all.sum += syncs.all.sum;
    std::ranges::transform(report.syncs.all.counts, syncs.all.counts,
                           report.syncs.all.counts.begin(), std::plus());
  }
}

}  // namespace neap::host
