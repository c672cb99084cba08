#include "host/custody/ballast.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <bit>

#include "base/rare.h"
#include "base/units.h"
#include "files/common.h"

namespace neap::host {
namespace {

constexpr Duration kReviewEvery = 1s;
constexpr Duration kLayingTime = 1min;

// Twice the log's margin, which leaves as much again for flushes. The host's own work never takes
// the free space this low.
std::uint64_t MostBytes(const io::DiskSpace& disk) {
  return std::min<std::uint64_t>(disk.total_bytes / 16, 128 * kMiB);
}

std::uint64_t StartBytes(const io::DiskSpace& disk) {
  return std::min<std::uint64_t>(disk.total_bytes / 64, 128 * kKiB);
}

bool Exhausted(const io::DiskSpace& disk) {
  return disk.free_bytes < MostBytes(disk) || (disk.total_inodes > 0 && disk.free_inodes == 0);
}

}  // namespace

Task<> Ballast::MakeRoomToStart() {
  const Result<io::DiskSpace> space = co_await errands_.disk().Space();
  const Result<std::vector<io::FolderEntry>> entries = co_await errands_.disk().List("");
  if (!space || !entries) co_return;
  for (Weight* weight : {&for_start_, &for_work_}) {
    const auto found = std::ranges::find(*entries, weight->path, &io::FolderEntry::name);
    if (found != entries->end()) weight->size_bytes = found->size_bytes;
    if (Exhausted(*space)) co_await Drop(*weight);
  }
}

Task<> Ballast::Keep(std::function<std::uint64_t()> held_bytes) {
  const files::Space& space = errands_.space();
  for (;;) {
    co_await io::WaitAtMost(runtime_, kReviewEvery, review_);
    const io::DiskSpace disk = space.measured();
    const std::uint64_t wanted_bytes = std::min({MostBytes(disk), std::bit_floor(2 * held_bytes()),
                                                 (for_work_.size_bytes + space.spare_bytes()) / 2});
    if (Exhausted(disk)) co_await Drop(for_work_);
    if (for_start_.size_bytes == 0 && disk.free_bytes > 4 * StartBytes(disk)) {
      std::ignore = co_await Lay(for_start_, StartBytes(disk), files::Purpose::kLog);
    } else if (for_work_.size_bytes + StartBytes(disk) < wanted_bytes && !space.low()) {
      std::ignore = co_await Lay(for_work_, wanted_bytes, files::Purpose::kCopy);
    }
  }
}

Task<> Ballast::Drop(Weight& weight) {
  if (weight.size_bytes == 0) co_return;
  if (!co_await files::RemoveIfThere(errands_.disk(), weight.path)) co_return;
  Rare<"host: ballast dropped">();
  spdlog::warn("something else has filled the disk; freed {} that was held for this",
               FormatSize(std::exchange(weight.size_bytes, 0)));
  // A file system may not lend out the blocks until their going is durable.
  std::ignore = co_await errands_.disk().SyncFolder("");
}

// It grows the file, so that nothing large is ever freed beside commits.
Task<Result<>> Ballast::Lay(Weight& weight, std::uint64_t size_bytes, files::Purpose purpose) {
  io::Disk& disk = errands_.disk();
  const files::ErrandRef errand = errands_.Begin(
      {.purpose = purpose, .within = kLayingTime, .write_bytes = size_bytes - weight.size_bytes});
  const Result<std::shared_ptr<io::File>> file =
      co_await (weight.size_bytes == 0 ? disk.Create(weight.path) : disk.Edit(weight.path));
  if (!file && file.error().kind == ErrorKind::kNotFound) weight.size_bytes = 0;
  NEAP_CO_TRY(file);
  // Zeros would take no room on a file system that compresses.
  std::string noise(files::kPieceBytes, '\0');
  std::ranges::generate(noise, [random = Random(size_bytes)]() mutable { return random.Next(); });
  const Bytes piece(std::move(noise));
  while (weight.size_bytes < size_bytes) {
    const Bytes next = piece.Share(piece.view().substr(0, size_bytes - weight.size_bytes));
    NEAP_CO_TRY(co_await errand->TurnToWrite(next.size()));
    NEAP_CO_TRY(co_await (*file)->Write(weight.size_bytes, next, io::Lane::kCold));
    weight.size_bytes += next.size();
  }
  NEAP_CO_TRY(co_await (*file)->WriteAndSync(weight.size_bytes, {}, io::Lane::kBulk));
  co_return co_await disk.SyncFolder("");
}

}  // namespace neap::host
