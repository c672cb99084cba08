#include "log/scouring.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/check.h"
#include "base/rare.h"
#include "files/common.h"
#include "log/wiping.h"

namespace neap::log {
namespace {

// Freeing this many bytes costs the disk as much as writing one.
constexpr std::uint64_t kFreedPerWritten = 4;

// Whether any has records in a segment from `first` up to `end`.
bool AnyIn(const std::vector<Database*>& databases, std::uint64_t first, std::uint64_t end) {
  return std::ranges::any_of(databases, [=](const Database* database) {
    return std::ranges::any_of(database->stretches(), [=](const Database::Stretch& stretch) {
      return stretch.segment >= first && stretch.segment < end;
    });
  });
}

std::vector<Extent> ExtentsIn(const std::vector<Database*>& databases, std::uint64_t segment) {
  std::vector<Extent> extents;
  for (const Database* database : databases) {
    const auto& stretches = database->stretches();
    const auto found = std::ranges::find(stretches, segment, &Database::Stretch::segment);
    if (found == stretches.end()) continue;
    extents.insert(extents.end(), found->extents.begin(), found->extents.end());
  }
  if (databases.size() > 1) std::ranges::sort(extents, {}, &Extent::offset);
  return extents;
}

}  // namespace

void Scouring::Want(DbId db) {
  if (Database* const database = context_.Find(db)) database->Touch();
  wanted_.insert(db);
  asked_.NotifyAll();
}

Task<> Scouring::Run() {
  for (;;) {
    while (wanted_.empty()) co_await asked_.Wait();
    std::set<DbId> ids = std::exchange(wanted_, {});
    attempts_.Begin();
    Result<> done = co_await Scour(ids);
    if (done) done = co_await checkpoints_.ForgetErased();
    attempts_.End(done);
    if (done) continue;
    Rare<"log: scour retried">();
    spdlog::warn("cannot rid the log of old records yet: {}", done.error().message);
    wanted_.merge(ids);
    co_await io::Sleep(context_.runtime, files::kDiskRetryDelay);
  }
}

Task<Result<>> Scouring::Scour(const std::set<DbId>& ids) {
  Databases databases;  // Only this task forgets any.
  for (const DbId id : ids) {
    if (Database* const database = context_.Find(id)) databases.push_back(database);
  }
  if (!WorthWiping(databases)) co_return co_await rounds_.Await();

  // Syncing the segment that takes commits would hold them up.
  SegmentWriter& segments = context_.segments;
  if (AnyIn(databases, segments.current(), UINT64_MAX)) NEAP_CO_TRY(co_await segments.Roll());
  const std::uint64_t boundary = segments.current();
  for (Database* database : databases) {
    if (!database->erased || !database->stretches().empty()) database->Owe();
  }
  co_await context_.WaitDurable(segments.last());
  NEAP_CO_TRY(co_await checkpoints_.Write(
      [&](const Database& database) { return ids.contains(database.id); }, kUnhurried));
  if (!AnyIn(databases, 0, boundary)) co_return {};
  NEAP_CO_TRY(co_await WipeBefore(databases, boundary));
  co_return co_await NoteWiped(databases, boundary);
}

bool Scouring::WorthWiping(const Databases& databases) const {
  // A round needs no segment to be read, or even to be there.
  if (context_.has_stray_bytes || !attempts_.outcome()) return false;
  std::uint64_t wiping_bytes = 0;
  for (const Database* database : databases) {
    for (const Database::Stretch& stretch : database->stretches()) {
      if (stretch.extents.empty()) return false;
      wiping_bytes += stretch.wiping_bytes;
    }
    if (database->changed()) wiping_bytes += checkpoints_.CostBytes(*database);
  }
  return wiping_bytes <= rounds_.CopyingBytes() + (context_.segments.weight() / kFreedPerWritten);
}

Task<Result<>> Scouring::WipeBefore(const Databases& databases, std::uint64_t boundary) {
  Rare<"log: records wiped">();
  files::Terms terms{.purpose = files::Purpose::kLog, .within = kUnhurried};
  std::set<std::uint64_t> numbers;
  for (const Database* database : databases) {
    for (const Database::Stretch& stretch : database->stretches()) {
      if (stretch.segment >= boundary) break;
      NEAP_CHECK(database->checkpointed.has_value());
      numbers.insert(stretch.segment);
      terms.write_bytes += stretch.wiping_bytes;
    }
  }
  const files::ErrandRef errand = context_.errands.Begin(terms);
  const Span& span = context_.segments.span();
  std::uint64_t skipped_before = 0;
  for (const std::uint64_t number : numbers) {
    const Semaphore::Permit permit = co_await context_.files.Acquire();
    if (number < span.first_segment) {
      skipped_before = number + 1;
    } else {
      NEAP_CO_TRY(co_await Wipe(context_.disk, number, ExtentsIn(databases, number), errand));
    }
  }
  // A round is freeing those.
  if (AnyIn(databases, 0, skipped_before)) co_return co_await rounds_.AwaitCurrent();
  co_return {};
}

// Without the note, a start could not tell zeros that are durable from those that are only cached,
// nor an erased database's from damage.
Task<Result<>> Scouring::NoteWiped(const Databases& databases, std::uint64_t before) {
  for (const Database* database : databases) {
    context_.segments.Append({.db = database->id, .wiped_before = before}, kNoLimit);
  }
  co_await context_.WaitDurable(context_.segments.last());
  for (Database* database : databases) {
    database->ForgetBefore(before);
    context_.owner.OnOldestData(database->id);
  }
  rounds_.OnGrowth();
  co_return {};
}

}  // namespace neap::log
