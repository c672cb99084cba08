#include "admin/archive_proof.h"

#include <algorithm>

#include "admin/archive_restore.h"
#include "admin/archiving.h"
#include "admin/ending.h"
#include "admin/upgrade.h"
#include "admin/waiting.h"
#include "archive/window.h"
#include "catalog/partition_records.h"
#include "catalog/replacing.h"

namespace neap::admin {
namespace {

using catalog::Database;

// Enough for a failover. A store that is down must not hold up a drop.
constexpr Duration kShortPatience = 8s;
// After that, primaries end a stop of their writes.
constexpr Duration kHeldTry = archive::HoldWrites::kLongest * 4 / 5;
constexpr Duration kPause = 200ms;
constexpr int kMostMendings = 3;
// Writers never run out of new objects, so reading them can't count as progress for ever.
constexpr int kReadingsThatProgress = 8;

bool IsStoppedBy(const Database& record, std::uint64_t caller) {
  return std::ranges::count(record.archiving.stopped_by, caller) > 0;
}

bool IsArchived(const Cluster& cluster, const Database& record) {
  const auto& archive = cluster.directory().settings().archive;
  return archive && archive::WhyLeftOut(*archive, record).empty() && !NeverServed(record);
}

// Returns what its primary found lost, and has mended.
Task<Result<std::string>> ScrubPartition(Cluster& cluster, Database record, Duration patience) {
  archive::Scrub request{record.id};
  std::string loss;
  std::uint64_t progress = 0;
  for (Uptime news = cluster.runtime().Now();;) {
    const auto reply = co_await cluster.Call(record.config.primary, request,
                                             archive::Scrub::kLongest + kQuickCall);
    if (reply) {
      if (!reply->loss.empty()) loss = reply->loss;
      if (reply->whole) co_return loss;
      if (reply->flaws >= kMostMendings) {
        co_return Fail(ErrorKind::kInvalid, "{}: the store keeps losing or damaging what it gets",
                       record.name);
      }
      if (std::exchange(progress, reply->progress) < reply->progress && request.epoch != 0) {
        news = cluster.runtime().Now();
        cluster.Report(fmt::format("reading {} back from the archive", record.name));
      }
      request = {record.id, reply->epoch, reply->asked};
    }
    if (cluster.runtime().Now() - news >= patience) {
      if (!reply) co_return NotYet("{}: {}", record.name, reply.error().message);
      co_return NotYet("{}: {}", record.name,
                       reply->trouble.empty() ? "the store is slow" : reply->trouble);
    }
    if (reply) continue;
    co_await io::Sleep(cluster.runtime(), kPause);
    record = (co_await cluster.catalog().Get(record.id)).value_or(record);
  }
}

// Hosts can be asked only from format 7.
Task<Result<std::vector<std::string>>> Scrub(Cluster& cluster, Partitions partitions,
                                             Duration patience) {
  std::vector<std::string> losses;
  if (cluster.runtime().format() < Format::kV7) co_return losses;
  NEAP_CO_TRY(co_await ForEachPartition(partitions.size(), [&](std::size_t i) -> Task<Result<>> {
    if (!IsArchived(cluster, partitions[i])) co_return {};
    NEAP_CO_LET(const std::string loss, co_await ScrubPartition(cluster, partitions[i], patience));
    if (!loss.empty()) losses.push_back(fmt::format("{}: {}", partitions[i].name, loss));
    co_return {};
  }));
  co_return losses;
}

Task<Result<Partitions>> ReadAll(Cluster& cluster, DbId first) {
  NEAP_CO_LET(Database record, co_await cluster.catalog().Get(first));
  co_return co_await ReadPartitions(cluster.catalog(), std::move(record));
}

// As at a rewind's switch, the records stop new writes, on any primary and for any time. The first
// partition's stop is the first to end, so the drop need only find that in place.
Task<Result<>> StopAndDrop(Cluster& cluster, Partitions all, std::uint64_t caller) {
  const DbId first = all.front().id;
  const auto stop = [&](std::size_t i) -> Task<Result<>> {
    const auto add = [caller](Database& record) -> Result<> {
      if (!IsStoppedBy(record, caller)) record.archiving.stopped_by.push_back(caller);
      return StillThere(record);
    };
    NEAP_CO_LET(all[i], co_await cluster.catalog().Update(all[i].id, add));
    const archive::HoldWrites hold{all[i].id, caller, archive::HoldWrites::kLongest,
                                   all[i].version};
    NEAP_CO_TRY(co_await cluster.Call(all[i].config.primary, hold));
    co_return {};
  };
  NEAP_CO_TRY(co_await stop(0));
  NEAP_CO_TRY(
      co_await ForEachPartition(all.size() - 1, [&](std::size_t i) { return stop(i + 1); }));
  const Ending ending = co_await Ending::Prepare(cluster);
  NEAP_CO_TRY(co_await ArchivePresent(cluster, first, kHeldTry));
  NEAP_CO_LET(const Partitions later, co_await ReadAll(cluster, first));
  const auto epoch = [](const Database& one) { return one.config.epoch; };
  if (!std::ranges::equal(later, all, {}, epoch, epoch))
    co_return NotYet("a primary of {} has changed", all.front().name);
  NEAP_CO_TRY(CheckNoErasureWaits(later));
  NEAP_CO_TRY(co_await cluster.catalog().Update(first, [&](Database& record) -> Result<> {
    if (record.dropped) return {};
    if (!IsStoppedBy(record, caller)) return NotYet("{} has gone on taking writes", record.name);
    ending.Apply(record);
    return {};
  }));
  co_return {};
}

Task<Result<>> TryToDrop(Cluster& cluster, DbId first, Duration patience) {
  NEAP_CO_LET(Partitions all, co_await cluster.Persevere([&] { return ReadAll(cluster, first); }));
  if (all.front().dropped) co_return {};
  NEAP_CO_TRY(CheckNoErasureWaits(all));
  // No writer waits for a store that is down, nor for the snapshot that an erasure leaves.
  NEAP_CO_TRY(co_await ArchivePresent(cluster, first, patience));
  const std::uint64_t caller = cluster.runtime().random().Next();
  const Result<> dropped =
      co_await io::WithTimeout(cluster.runtime(), kHeldTry, StopAndDrop(cluster, all, caller));
  if (dropped) co_return dropped;
  bool resumed = false;
  // If this fails, the primaries end their stops themselves.
  NEAP_CO_TRY(co_await ForEachPartition(all.size(), [&](std::size_t i) -> Task<Result<>> {
    NEAP_CO_LET(resumed, co_await cluster.Persevere(
                             [&] { return ResumeWrites(cluster.catalog(), all[i], caller); }));
    if (!resumed) co_return {};
    std::ignore =
        co_await cluster.Call(all[i].config.primary, archive::ReleaseWrites{all[i].id, caller});
    co_return {};
  }));
  co_return resumed ? dropped : Result<>();
}

Duration ShortPatience(const Cluster& cluster) {
  return std::min(kShortPatience, cluster.patience());
}

}  // namespace

ProofOfPresent::ProofOfPresent(Cluster& cluster, const archive::Vault& vault, Database first)
    : cluster_(cluster), vault_(vault), first_(std::move(first)), read_back_(vault, [this] {
        if (readings_ <= kReadingsThatProgress)
          cluster_.Report(fmt::format("read back {} objects of the present", ++objects_));
      }) {}

Task<Result<Instant>> ProofOfPresent::Try() {
  if (needs_mending_) {
    NEAP_CO_LET(Partitions all, co_await ReadAll(cluster_, first_.id));
    NEAP_CO_TRY(co_await Scrub(cluster_, std::move(all), cluster_.patience()));
    read_back_.ForgetDamage();
    needs_mending_ = false;
  }
  NEAP_CO_LET(const Instant present,
              co_await ArchivePresent(cluster_, first_.id, cluster_.patience() / 2));
  ++readings_;
  const Result<archive::Routes> routes =
      co_await FindRoutes(vault_, first_.id, first_.name, present);
  Result<> whole = routes.map([](const archive::Routes&) {});
  if (routes && (routes->short_of_it || routes->moment != present))
    whole = Fail(ErrorKind::kDamaged, "the newest object is missing from {}", vault_.Url());
  // The earlier snapshot of such a route leaves the window sooner than the present does.
  for (std::size_t i = 0; whole && i < routes->partitions.size(); ++i) {
    if (const std::string& damage = routes->partitions[i].passed_over; !damage.empty())
      whole = Fail(ErrorKind::kDamaged, "{}", damage);
  }
  if (whole) whole = co_await read_back_.Check(*routes);
  if (whole) co_return present;
  const Error& error = whole.error();
  if (error.kind != ErrorKind::kDamaged && error.kind != ErrorKind::kNotFound)
    co_return Failure(error);
  needs_mending_ = true;
  if (++damaged_readings_ <= kMostMendings)
    co_return NotYet("its present must be uploaded again: {}", error.message);
  co_return Fail(ErrorKind::kInvalid, "'{}' was not rewound, since that could not be undone: {}",
                 first_.name, error.message);
}

Result<> CheckNoErasureWaits(std::span<const Database> partitions) {
  const Database& first = partitions.front();
  for (const Database& one : partitions) {
    const bool unasked = first.partition && one.partition &&
                         one.partition->archive_purges < first.partition->archive_purges;
    if (!one.dropped && (unasked || one.archiving.awaits_purge()))
      return NotYet("a `db purge --archive` of {} has yet to finish", first.name);
  }
  return {};
}

Result<> CheckHostsCanReadBack(Cluster& cluster, const Database& record) {
  if (!IsArchived(cluster, record)) return {};
  return RequireFormat(cluster, Format::kV7, "reading the archive back");
}

Task<Result<>> DropOnceArchived(Cluster& cluster, Partitions partitions) {
  const Database& first = partitions.front();
  if (!IsArchived(cluster, first) || first.archiving.replaces) co_return {};
  const Duration patience = ShortPatience(cluster);
  co_await ArchiveLastWrites(cluster, first.id);
  NEAP_CO_TRY(co_await Scrub(cluster, partitions, patience));
  const Uptime until = cluster.runtime().Now() + patience;
  for (bool again = false;; again = true, co_await io::Sleep(cluster.runtime(), kPause)) {
    const Result<> dropped = co_await TryToDrop(cluster, first.id, patience);
    // A failover, or a stall of etcd, may take all of the first try.
    if (dropped || (again && cluster.runtime().Now() >= until)) co_return dropped;
  }
}

Task<Result<std::vector<std::string>>> VerifyArchived(Cluster& cluster, std::string name) {
  if (!cluster.directory().settings().archive) co_return std::vector<std::string>();
  NEAP_CO_LET(Partitions partitions, co_await FindPartitions(cluster, std::move(name)));
  const auto losses = co_await Scrub(cluster, std::move(partitions), ShortPatience(cluster));
  if (losses) co_return losses;
  co_return std::vector{"the archive could not be read back: " + losses.error().message};
}

}  // namespace neap::admin
