#include "admin/archive_proof.h"

#include "admin/archive_restore.h"
#include "admin/archiving.h"
#include "archive/window.h"
#include "catalog/partition_records.h"

namespace neap::admin {
namespace {

using catalog::Database;

// Enough for a failover. A store that is down must not hold up a drop.
constexpr Duration kShortPatience = 8s;
constexpr Duration kPause = 200ms;
constexpr int kMostMendings = 3;
// Writers never run out of new objects, so reading them can't count as progress for ever.
constexpr int kReadingsThatProgress = 8;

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
    NEAP_CO_LET(Database first, co_await cluster_.catalog().Get(first_.id));
    NEAP_CO_LET(Partitions all, co_await ReadPartitions(cluster_.catalog(), std::move(first)));
    NEAP_CO_TRY(co_await Scrub(cluster_, std::move(all), cluster_.patience()));
    read_back_.ForgetDamage();
    needs_mending_ = false;
  }
  NEAP_CO_LET(const Instant present, co_await ArchivePresent(cluster_, first_.id));
  ++readings_;
  const Result<archive::Routes> routes =
      co_await FindRoutes(vault_, first_.id, first_.name, present);
  Result<> whole = routes.map([](const archive::Routes&) {});
  if (routes && (routes->short_of_it || routes->moment != present))
    whole = Fail(ErrorKind::kDamaged, "the newest object is missing from {}", vault_.Url());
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

Task<std::string> WhyNotRestorable(Cluster& cluster, Partitions partitions) {
  const Database& first = partitions.front();
  if (!IsArchived(cluster, first) || first.archiving.replaces) co_return "";
  const Duration patience = ShortPatience(cluster);
  co_await ArchiveLastWrites(cluster, first.id);
  if (const auto scrubbed = co_await Scrub(cluster, partitions, patience); !scrubbed)
    co_return scrubbed.error().message;
  // The present may have been mended, or be waiting for the snapshot that an erasure leaves.
  for (const Uptime until = cluster.runtime().Now() + (patience / 2);;
       co_await io::Sleep(cluster.runtime(), kPause)) {
    const Result<Instant> present = co_await ArchivePresent(cluster, first.id);
    if (present) co_return "";
    if (cluster.runtime().Now() >= until) co_return present.error().message;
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
