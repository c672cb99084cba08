#include "files/space.h"

#include <algorithm>

#include "base/check.h"
#include "base/rare.h"
#include "base/units.h"
#include "files/errands_port.h"

namespace neap::files {
namespace {

// A share of the disk, up to a limit.
struct Margin {
  [[nodiscard]] std::uint64_t Of(const io::DiskSpace& disk) const {
    return std::min(disk.total_bytes / share, most_bytes);
  }

  std::uint64_t share;
  std::uint64_t most_bytes;
};

constexpr Margin kLogMargin{32, 64 * kMiB};
// Other hosts' primaries hear that this one is full only with their next heartbeat.
constexpr Margin kStoppingMargin{16, 256 * kMiB};
// What the smaller databases may still add once the largest has been stopped.
constexpr Margin kNeighboursMargin{32, kGiB};
// Every primary that uses this host hears of each change to the ceiling, so it falls in steps.
constexpr std::uint64_t kCeilingSteps = 8;

// Other programs may fill the disk or free it, so even a host that writes nothing must look.
constexpr Duration kMeasureEvery = 1s;
// Its own writes make it look again once they have used this share of what was to spare.
constexpr std::uint64_t kMeasureAfterShare = 4;
constexpr std::uint64_t kLeastMeasureAfterShare = 16;  // Of the log's margin.

// Two hosts can each hold the room that the other's job needs, so no wait is for ever.
constexpr Duration kRoomPatience = 5s;
constexpr Duration kRoomPause = 50ms;

constexpr std::uint64_t Less(std::uint64_t bytes, std::uint64_t taken) {
  return bytes - std::min(bytes, taken);
}

}  // namespace

void Space::Share::Set(std::uint64_t bytes) {
  if (bytes != bytes_ && ledger_->port != nullptr) ledger_->port->OnSpaceUsed();
  (*ledger_).*sum_ += bytes - bytes_;
  if (std::exchange(bytes_, bytes) > 0 && bytes == 0) ledger_->changed.NotifyAll();
}

void Space::Watch(Needs needs, std::function<void()> changed) {
  NEAP_CHECK(ledger_->port == nullptr);
  needs_ = std::move(needs);
  changed_ = std::move(changed);
  scope_.Spawn(KeepMeasuring());
}

std::uint64_t Space::NeighboursBytes() const {
  return needs_.databases() > 1 ? kNeighboursMargin.Of(measured_) : 0;
}

std::uint64_t Space::KeptFrom(Purpose purpose) const {
  std::uint64_t kept = 0;
  if (purpose > Purpose::kLog) kept += kLogMargin.Of(measured_);
  if (purpose > Purpose::kFlush) kept += needs_.unflushed_bytes();
  if (purpose > Purpose::kJob) {
    // Every unflushed write may be about to join the largest slice.
    kept += needs_.largest_slice_bytes() + needs_.unflushed_bytes() + kStoppingMargin.Of(measured_);
    kept += NeighboursBytes();
  }
  return kept;
}

std::uint64_t Space::FreeBytes() const {
  return Less(measured_.free_bytes, written_bytes_ - written_when_measured_);
}

std::uint64_t Space::RoomFor(Purpose purpose) const {
  return Less(FreeBytes(), ledger_->reserved_bytes + KeptFrom(purpose));
}

std::uint64_t Space::spare_bytes() const {
  if (ledger_->port != nullptr) return followed_.spare_bytes;
  return Less(measured_.free_bytes + passing_when_measured_, reserve_bytes());
}

Task<Result<>> Space::Reserve(Share& reservation, Purpose purpose, std::uint64_t bytes) {
  ErrandsPort* const port = ledger_->port;
  NEAP_CO_TRY(co_await (port != nullptr ? port->AwaitRoom(reservation.bytes_, purpose, bytes)
                                        : AwaitRoom(reservation.bytes_, purpose, bytes)));
  reservation.Set(reservation.bytes() + bytes);
  co_return {};
}

Task<Result<>> Space::AwaitRoom(const std::uint64_t& held_bytes, Purpose purpose,
                                std::uint64_t bytes) {
  const Uptime deadline = runtime_.Now() + kRoomPatience;
  const auto room_alone = [&] {
    return Less(FreeBytes() + ledger_->passing_bytes, held_bytes + KeptFrom(purpose));
  };
  // A job that takes this room may get tenants refused.
  const auto tenants_bytes = [&] {
    return purpose == Purpose::kJob ? kStoppingMargin.Of(measured_) + NeighboursBytes() : 0;
  };
  const auto yields_to_tenants = [&] {
    const std::uint64_t room = RoomFor(purpose);
    const std::uint64_t ample = bytes + tenants_bytes();
    if (room >= ample || room_alone() < ample || spare_bytes() == 0) return false;
    if (ledger_->reserved_bytes > held_bytes) return true;
    // Passing bytes may stay for long, or be the job's own. So it waits for those only a while, and
    // not again for each piece that it writes.
    const bool turns_low = !low_ && room <= bytes + kLogMargin.Of(measured_);
    return (room >= tenants_bytes() || turns_low) && runtime_.Now() < deadline;
  };
  if (RoomFor(purpose) < bytes + tenants_bytes()) co_await Measure();
  // A disk that can't be measured is left to refuse what it can't take.
  while (measured_at_ && (RoomFor(purpose) < bytes || yields_to_tenants())) {
    const std::uint64_t at_best = room_alone();
    if (at_best < bytes) {
      ++refusals_;
      Rare<"files: no room">();
      co_return Fail(ErrorKind::kSystem, "the disk has no room for {}: {} is free, and {} is kept",
                     FormatSize(bytes), FormatSize(FreeBytes()), FormatSize(KeptFrom(purpose)));
    }
    if (runtime_.Now() >= deadline) {
      ++refusals_;
      co_return Fail(ErrorKind::kUnavailable, "other work is using the disk's last {}",
                     FormatSize(at_best));
    }
    Rare<"files: waited for room">();
    co_await io::WaitAtMost(runtime_, kRoomPause, ledger_->changed);
    co_await Measure();
  }
  co_return {};
}

void Space::OnWrite(std::uint64_t bytes) {
  written_bytes_ += bytes;
  if (ledger_->port != nullptr) return ledger_->port->OnSpaceUsed();
  if (written_bytes_ > measure_after_bytes_) measure_wanted_.NotifyAll();
}

// `room_bytes` is what is left of the neighbours' margin.
std::uint64_t Space::CeilingFor(std::uint64_t room_bytes) const {
  const std::uint64_t margin = NeighboursBytes();
  if (measured_.free_bytes <= kLogMargin.Of(measured_) || measured_.short_of_inodes(low_)) return 0;
  const std::uint64_t step = needs_.largest_database_bytes() / kCeilingSteps;
  const std::uint64_t steps = room_bytes * kCeilingSteps / (margin + 1);
  // A flood can take all of the margin before it is stopped. But databases this small could
  // together fill only a quarter of it, so they go on regardless.
  const std::uint64_t small = margin / 4 / std::max<std::uint64_t>(needs_.databases(), 1);
  return std::min(std::max(steps * step, small), (kCeilingSteps - 1) * step);
}

Task<> Space::Measure() {
  const std::uint64_t written_bytes = written_bytes_;
  const std::uint64_t passing_bytes = ledger_->passing_bytes;
  const Result<io::DiskSpace> space = co_await disk_.Space();
  if (!space) co_return;
  measured_ = *space;
  measured_at_ = runtime_.Now();
  written_when_measured_ = written_bytes;
  passing_when_measured_ = std::max(passing_bytes, ledger_->passing_bytes);
  const std::uint64_t neighbours_bytes = NeighboursBytes();
  const std::uint64_t kept_from_all = reserve_bytes() - neighbours_bytes;
  // Passing bytes may be slow to go, and reserved and unflushed ones are still to come. The log
  // must not run out meanwhile.
  const std::uint64_t coming_bytes = ledger_->reserved_bytes + needs_.unflushed_bytes();
  const std::uint64_t room =
      std::min(Less(measured_.free_bytes + passing_when_measured_, kept_from_all),
               Less(measured_.free_bytes, coming_bytes + (2 * kLogMargin.Of(measured_))));
  const std::uint64_t spare = Less(room, neighbours_bytes);
  measure_after_bytes_ =
      written_bytes +
      std::max(spare / kMeasureAfterShare, kLogMargin.Of(measured_) / kLeastMeasureAfterShare);
  // A moment's room, as between two files, is no recovery, and would hide the trouble from reports.
  const std::uint64_t too_little = low_ ? kLogMargin.Of(measured_) : 0;
  // Work under way stops tenants only while it leaves the log too little.
  const bool low = spare_bytes() <= too_little || room == 0 || measured_.short_of_inodes(low_);
  const bool spent =
      measured_.free_bytes + passing_when_measured_ + (kStoppingMargin.Of(measured_) / 2) <=
          kept_from_all ||
      measured_.free_bytes <= 2 * kLogMargin.Of(measured_) || measured_.short_of_inodes(low_);
  const std::uint64_t ceiling_bytes = low ? CeilingFor(room - spare) : 0;
  const bool changed = low != low_ || spent != spent_ || ceiling_bytes != ceiling_bytes_;
  low_ = low;
  spent_ = spent;
  ceiling_bytes_ = ceiling_bytes;
  remeasured_.NotifyAll();
  if (changed) changed_();
}

Space::State Space::state() const {
  return {measured_, low_, spent_, ceiling_bytes_, spare_bytes(), reserve_bytes(), refusals_};
}

void Space::Follow(const State& state) {
  followed_ = state;
  measured_ = state.measured;
  low_ = state.low;
  spent_ = state.spent;
  ceiling_bytes_ = state.ceiling_bytes;
  refusals_ = state.refusals;
}

Task<> Space::KeepMeasuring() {
  for (;;) {
    co_await Measure();
    co_await io::WaitAtMost(runtime_, kMeasureEvery, measure_wanted_);
  }
}

}  // namespace neap::files
