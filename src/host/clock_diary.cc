#include "host/clock_diary.h"

#include <algorithm>

#include "base/checksum.h"
#include "base/codec.h"
#include "files/common.h"

namespace neap::host {
namespace {

constexpr Duration kLookEvery = 500ms;
// After a power loss, a step is missed that is less than this and the time that the host was down.
constexpr Duration kStoreEvery = 1min;
constexpr Duration kRetry = 5s;
// A disk that has stalled must not keep the host from starting or stopping.
constexpr Duration kDiskLimit = 500ms;

struct Sealed {
  std::uint64_t checksum = 0;
  ClockMark mark;
};

Task<Result<ClockMark>> Read(io::Disk& disk) {
  std::vector<std::string> paths{kClockPath};
  NEAP_CO_LET(const std::string file,
              std::move((co_await disk.ReadFiles(std::move(paths))).front()));
  const std::string rest = file.substr(std::min(file.size(), kClockSignature.size()));
  NEAP_CO_LET(const auto sealed, Decode<Sealed>(Bytes(rest)));
  if (Checksum(Encode(sealed.mark)) != sealed.checksum) {
    co_return Fail(ErrorKind::kDamaged, "the note of the clock is damaged");
  }
  co_return sealed.mark;
}

}  // namespace

bool HasOneClock(const replication::Replica& replica) {
  return replica.record().wanted.size() == 1 ||
         catalog::OnOneMachine(replica.context().directory.nodes());
}

Task<> ClockDiary::Begin(io::Disk& disk) {
  disk_ = &disk;
  if (const auto mark = co_await io::WithTimeout(runtime_, replication::kLogStall, Read(disk))) {
    // After a reboot, nothing tells how much time has passed.
    const Duration passed = IsOfThisBoot(*mark) ? runtime_.Now() - mark->uptime : Duration::zero();
    for (const auto& [id, replica] : replicas_.all()) {
      replica->store().followed_clock().Follow(mark->time + passed);
    }
  }
  scope_.Spawn(Watch());
  scope_.Spawn(Keep());  // Apart, since the disk may stall.
}

Task<> ClockDiary::End() {
  scope_.Cancel();
  if (disk_ == nullptr) co_return;
  Look();
  std::ignore = co_await io::WithTimeout(runtime_, kDiskLimit, Store());
}

Task<> ClockDiary::Watch() {
  while (true) {
    co_await io::Sleep(runtime_, kLookEvery);
    Look();
  }
}

void ClockDiary::Look() {
  const catalog::Directory& directory = replicas_.context().directory;
  if (!directory.ready()) return;
  const bool one_machine = catalog::OnOneMachine(directory.nodes());
  boot_time_.reset();
  for (const auto& [id, replica] : replicas_.all()) {
    replication::FollowedClock& clock = replica->store().followed_clock();
    if (!replica->store().member() || !(one_machine || replica->record().wanted.size() == 1)) {
      clock.Forget();
      continue;
    }
    replication::Primary* const primary = replica->primary();
    const bool serving = primary != nullptr && primary->serving();
    if (clock.Tick(serving || replica->backup() != nullptr) && serving) primary->LookAtClock();
    boot_time_ = std::max(boot_time_, clock.boot_time());
    // An idle lone replica may follow the clock at any moment, and the file must not come after.
    if (replica->record().wanted.size() == 1) {
      const Instant own = runtime_.WallTime() - runtime_.Now().time_since_epoch();
      boot_time_ = std::max(boot_time_.value_or(own), own);
    }
  }
}

Task<> ClockDiary::Keep() {
  Instant stored{};
  for (Uptime due{};; co_await io::Sleep(runtime_, kLookEvery)) {
    if (!boot_time_) continue;
    const Instant latest = *boot_time_;
    if (runtime_.Now() < due && abs(latest - stored) <= replication::kClockTolerance) continue;
    stored = latest;
    const bool done = (co_await Store()).has_value();
    due = runtime_.Now() + (done ? kStoreEvery : kRetry);
  }
}

Task<Result<>> ClockDiary::Store() {
  if (!boot_time_) co_return {};
  const ClockMark mark = Mark(*boot_time_);
  const Bytes file(std::string(kClockSignature) + Encode(Sealed{Checksum(Encode(mark)), mark}));
  co_return co_await files::ReplaceFile(*disk_, kClockPath, file, io::Lane::kBulk);
}

ClockMark ClockDiary::Mark(Instant boot_time) const {
  const Uptime now = runtime_.Now();
  return {kernel_, now, boot_time + now.time_since_epoch()};
}

void ClockDiary::Stamp(Image& image, const replication::Replica& replica) const {
  image.manifest.schedule.setback = replica.store().setback();  // It may have yet to be stored.
  if (!HasOneClock(replica)) return;
  const Instant own = runtime_.WallTime() - runtime_.Now().time_since_epoch();
  image.clock = Mark(replica.store().followed_clock().boot_time().value_or(own));
}

void ClockDiary::Vet(Image& image) const {
  if (!image.clock) return;
  const Instant unstepped = image.clock->time + (runtime_.Now() - image.clock->uptime);
  if (IsOfThisBoot(image) && unstepped <= runtime_.WallTime() + replication::kLeastStep) return;
  schedule::Setback& setback = image.manifest.schedule.setback;
  setback = setback.With({image.time, image.time.time_since_epoch()});
}

}  // namespace neap::host
