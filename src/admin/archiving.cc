#include "admin/archiving.h"

#include <algorithm>

#include "admin/clocks.h"
#include "admin/storing.h"
#include "admin/upgrade.h"
#include "archive/window.h"
#include "catalog/partitions.h"
#include "schedule/measures.h"

namespace neap::admin {
namespace {

using archive::Holding;
using catalog::Archive;
using catalog::ClusterSettings;
using catalog::Database;

constexpr Duration kShortestKeep = 10s;
constexpr Duration kLongestKeep = std::chrono::days(3650);
constexpr Duration kShortestEvery = 1s;
constexpr Duration kLongestEvery = 24h;
constexpr Duration kStoreCall = 15s;
constexpr std::size_t kRecordsPerCall = 256;

Result<> CheckRange(std::string_view flag, std::optional<Duration> value, Duration least,
                    Duration most) {
  if (!value || (*value >= least && *value <= most)) return {};
  return Fail(ErrorKind::kInvalid, "{} must be from {} to {}, not {}", flag, FormatDuration(least),
              FormatDuration(most), FormatDuration(*value));
}

// Returns the hosts that answered, and adds what they said.
Task<std::vector<NodeName>> AskPrimaries(Cluster& cluster, Holdings& said) {
  const std::vector<NodeName> hosts = cluster.Names(catalog::Role::kHost);
  const auto replies = co_await cluster.CallAll(hosts, archive::DescribeArchived{});
  std::vector<NodeName> answering;
  for (std::size_t i = 0; i < hosts.size(); ++i) {
    if (!replies[i]) continue;
    answering.push_back(hosts[i]);
    for (const Holding& holding : *replies[i]) {
      // A deposed primary may speak too.
      Holding& best = said.try_emplace(holding.id, holding).first->second;
      if (holding.newest > best.newest) best = holding;
    }
  }
  co_return answering;
}

Task<Result<>> TryStore(Cluster& cluster, const Archive& archive, bool put_label) {
  Holdings unused;
  const std::vector<NodeName> hosts = co_await AskPrimaries(cluster, unused);
  if (hosts.empty()) co_return NotYet("no host answers, so none can try the store");
  NEAP_CO_TRY(
      co_await cluster.Call(hosts.front(), archive::TryArchive{archive, put_label, true}, 1min));
  for (const auto& reply :
       co_await cluster.CallAll(hosts, archive::TryArchive{archive}, kStoreCall)) {
    NEAP_CO_TRY(reply);
  }
  co_return {};
}

// The databases that have objects there, and that the catalog lacks, as only a rebuilt one can.
Task<Result<std::vector<DbId>>> ListStrays(Cluster& cluster, Archive archive) {
  NEAP_CO_LET(const bool rebuilt, co_await cluster.catalog().WasRebuilt());
  if (!rebuilt) co_return std::vector<DbId>();
  Holdings unused;
  const std::vector<NodeName> hosts = co_await AskPrimaries(cluster, unused);
  if (hosts.empty()) co_return NotYet("no host answers");
  const NodeName& host = hosts[cluster.runtime().random().Below(hosts.size())];
  archive::FindStrays request{std::move(archive)};
  NEAP_CO_LET(const std::vector<Database> records, co_await cluster.catalog().List());
  std::ranges::transform(records, std::back_inserter(request.known), &Database::id);
  co_return co_await cluster.Call(host, request, kStoreCall);
}

// Empty if there is surely none.
Task<std::string> DescribeStrays(Cluster& cluster, const Archive& archive) {
  constexpr std::size_t kMostNamed = 8;
  const Result<std::vector<DbId>> strays = co_await ListStrays(cluster, archive);
  if (strays && strays->empty()) co_return "";
  std::string clause = fmt::format("the archive at {} may have a database that the catalog lacks",
                                   archive.store.url);
  for (std::size_t i = 0; strays && i < std::min(strays->size(), kMostNamed); ++i) {
    clause += fmt::format("{} {:016x}/{:016x}", i == 0 ? ", in" : ",", archive.id,
                          static_cast<std::uint64_t>((*strays)[i]));
  }
  co_return clause;
}

Task<bool> HasEnded(Cluster& cluster, const Archive& archive) {
  if (!archive.state.off_since) co_return false;
  auto records = co_await cluster.catalog().List();
  if (!records || !(co_await DescribeStrays(cluster, archive)).empty()) co_return false;
  const Holdings holdings =
      co_await AskArchive(cluster, archive, *std::move(records), Evidence::kListing);
  co_return std::ranges::all_of(holdings, [](const auto& entry) { return entry.second.empty(); });
}

// Turns the archive on at that place. Where the cluster has had one, it goes on with that.
Task<Result<>> PointAt(Cluster& cluster, ClusterSettings& settings, catalog::ArchiveStore store,
                       std::string key, bool emptied, Instant now) {
  const auto is_there = [&](const auto& place) {
    return place.url == store.url && place.endpoint == store.endpoint;
  };
  Archive next = settings.archive.value_or(Archive{});
  const bool stays = settings.archive && is_there(next.store);
  if (stays && key != next.key) {
    co_return Fail(ErrorKind::kInvalid, "that is not the key of the archive at {}", store.url);
  }
  bool is_new = false;
  if (!stays) {
    std::vector<catalog::FormerArchive>& former = settings.former_archives;
    if (settings.archive && !co_await HasEnded(cluster, next))
      former.push_back({next.id, next.store.url, next.store.endpoint, now});
    const auto earlier = std::ranges::find_if(former, is_there);
    is_new = earlier == former.end();
    next.id = is_new ? cluster.runtime().random().Next() : earlier->id;
    std::erase_if(former, is_there);
  }
  // A new series has every primary begin again from what the store lists.
  if (!stays || emptied || next.state.off_since) next.state = {.resumed = next.state.resumed + 1};
  next.store = std::move(store);
  next.key = std::move(key);
  // A new label would let an empty mount point pass for an archive that has been erased.
  Result<> tried = co_await TryStore(cluster, next, is_new || emptied);
  if (!tried && tried.error().kind == ErrorKind::kDamaged && !is_new && !emptied)
    tried.error().message += ". If all of its objects were destroyed, add --emptied";
  NEAP_CO_TRY(tried);
  settings.archive = std::move(next);
  co_return {};
}

// A primary also answers for what it is uploading.
void AddListing(Holding& holding, Holding listed, bool is_archived) {
  // Replicas may keep writes for the archive that have left their disks.
  if (is_archived && !holding.behind && listed.newest)
    listed.purged_through = std::min(listed.purged_through, *listed.newest);
  if (holding.behind) {
    listed.behind = holding.behind;
    listed.unsure = holding.unsure;
    listed.purged_through = std::min(listed.purged_through, holding.purged_through);
    if (listed.trouble.empty()) listed.trouble = holding.trouble;
  }
  holding = std::move(listed);
}

purge::Archived Describe(const Archive& archive, const DatabaseView& view, const Holding& holding) {
  const Database& record = view.record;
  const purge::Account account = view.Account();
  const archive::Terms terms = archive::TermsOf(archive, record);
  purge::Archived archived{record.id, record.name, archive.store.url};
  archived.bound.through = holding.purged_through;
  archived.through = account.Through(archived.bound);
  archived.trouble = holding.trouble;
  if (terms.ended || !record.dropped) {
    // Objects only come due then. Sweeps are spaced out, wait for uploads, and take time.
    const Instant due = terms.ended.value_or(account.now() + archive.every) + archive.keep;
    archived.until = due + schedule::Allowance(archive.keep);
  }
  if (holding.purged_through != purge::kUnknown) {
    archived.late_by =
        Lateness(account.TimeOfDay(holding.purged_through), record, terms, account.now());
  }
  return archived;
}

bool MayShareData(const Database& one, const Database& other) {
  const std::uint64_t seed = one.settings.identity.phase_seed;
  return catalog::WholeName(other.name) == catalog::WholeName(one.name) ||
         other.settings.identity.phase_seed == seed ||
         std::ranges::count(other.templates, seed) > 0;
}

struct Watch {
  Uptime asked;       // When it last asked for a mark, or began.
  std::string stage;  // An error names a new object at each try, so that is no progress.
};

Task<Result<>> CheckErased(Cluster& cluster, DbId id, Instant before, Watch& watch) {
  NEAP_CO_LET(const Archive archive, RequireArchive(cluster.directory().settings()));
  NEAP_CO_LET(const Database record, co_await cluster.catalog().Get(id));
  Holdings holdings = co_await AskArchive(cluster, archive, {1, record}, Evidence::kListing);
  const Holding& holding = holdings[id];
  if (holding.purged_through >= before && (!record.dropped || holding.empty())) co_return {};
  if (holding.trouble.empty()) watch.stage = std::to_string(holding.objects);
  // Its old snapshots stay until there is a later mark. While it has only one, a mark frees nothing
  // and is asked for seldom: in case its primary, which must sweep too, has not heard of the last.
  constexpr Duration kReminderPause = 5s;
  if (record.partition && !record.dropped &&
      (holding.snapshots > 1 || cluster.runtime().Now() - watch.asked >= kReminderPause)) {
    watch.asked = cluster.runtime().Now();
    std::ignore = co_await ArchivePresent(cluster, WholeId(record));
  }
  co_return NotYet("{} has yet to be erased from the archive: {}", record.name,
                   holding.trouble.empty()
                       ? fmt::format("a new snapshot must first be uploaded, and it has {} objects",
                                     holding.objects)
                       : holding.trouble);
}

Task<Result<>> AwaitGone(Cluster& cluster, DbId id, Instant before) {
  Watch watch{cluster.runtime().Now()};
  co_return co_await cluster.Persevere([&] { return CheckErased(cluster, id, before, watch); },
                                       [&] { return watch.stage; });
}

}  // namespace

Result<Archive> RequireArchive(const ClusterSettings& settings) {
  if (settings.archive) return *settings.archive;
  return Fail(ErrorKind::kInvalid,
              "this cluster has no archive. `neap archive set --to` makes one");
}

Result<> CheckChange(Cluster& cluster, const ArchiveChange& change) {
  NEAP_TRY(RequireFormat(cluster, Format::kV6, "the archive"));
  if (!change.store) NEAP_TRY(RequireArchive(cluster.directory().settings()));
  NEAP_TRY(CheckRange("--keep", change.keep, kShortestKeep, kLongestKeep));
  return CheckRange("--every", change.every, kShortestEvery, kLongestEvery);
}

Task<Result<ArchivePlan>> PlanArchive(Cluster& cluster, ArchiveChange change) {
  NEAP_CO_TRY(CheckChange(cluster, change));
  NEAP_CO_LET(const Instant now, co_await cluster.Persevere([&] { return CommonTime(cluster); }));
  ArchivePlan plan{cluster.directory().settings(), cluster.directory().settings()};
  if (change.store)
    NEAP_CO_TRY(
        co_await PointAt(cluster, plan.after, *change.store, change.key, change.emptied, now));
  NEAP_CO_LET(Archive next, RequireArchive(plan.after));
  next.keep = change.keep.value_or(next.keep);
  next.every = change.every.value_or(next.every);
  if (change.off && !next.state.off_since) next.state.off_since = now;
  plan.after.archive = std::move(next);
  co_return plan;
}

Task<Result<ClusterSettings>> StoreArchive(Cluster& cluster, ArchivePlan plan) {
  const auto apply = [&](ClusterSettings& settings) -> Result<> {
    if (settings.archive != plan.before.archive && settings.archive != plan.after.archive)
      return Fail(ErrorKind::kInvalid, "the archive was changed meanwhile. Run this again");
    settings.archive = plan.after.archive;
    settings.former_archives = plan.after.former_archives;
    return {};
  };
  co_return co_await StoreSettings(cluster,
                                   [&] { return cluster.catalog().UpdateSettings(apply); });
}

Task<Result<ClusterSettings>> SetArchive(Cluster& cluster, ArchiveChange change) {
  NEAP_CO_LET(ArchivePlan plan, co_await PlanArchive(cluster, std::move(change)));
  co_return co_await StoreArchive(cluster, std::move(plan));
}

Task<Holdings> AskArchive(Cluster& cluster, Archive archive, std::vector<Database> records,
                          Evidence evidence) {
  Holdings said;
  const std::vector<NodeName> hosts = co_await AskPrimaries(cluster, said);
  Holdings holdings;
  std::vector<archive::SweepArchive> calls;
  for (Database& record : records) {
    const bool spoken_for = said.contains(record.id);
    holdings[record.id] =
        spoken_for ? said[record.id] : Holding{.id = record.id, .trouble = "no host answers"};
    if (hosts.empty() || (spoken_for && evidence == Evidence::kPrimariesWord)) continue;
    if (calls.empty() || calls.back().records.size() == kRecordsPerCall) calls.push_back({archive});
    calls.back().records.push_back(std::move(record));
  }
  // At random, or one host that can't reach the store would fail every try.
  const std::size_t first = cluster.runtime().random().Below(hosts.size());
  std::ignore = co_await ForEach(calls.size(), hosts.size(), [&](std::size_t i) -> Task<Result<>> {
    const auto listed =
        co_await cluster.Call(hosts[(first + i) % hosts.size()], calls[i], kStoreCall);
    for (std::size_t at = 0; at < calls[i].records.size(); ++at) {
      Holding& holding = holdings[calls[i].records[at].id];
      if (listed && at < listed->size()) {
        AddListing(holding, (*listed)[at],
                   archive::WhyLeftOut(archive, calls[i].records[at]).empty());
      } else {
        holding.purged_through = purge::kUnknown;
        holding.trouble = listed ? "it was left out of an answer" : listed.error().message;
      }
    }
    co_return {};
  });
  co_return holdings;
}

std::vector<Database> AllRecords(const Survey& survey) {
  std::vector<Database> records = survey.erased;
  for (const DatabaseView& view : survey.databases) records.push_back(view.record);
  return records;
}

Task<> AddArchived(Cluster& cluster, const Survey& survey, purge::Kinship& kinship,
                   const Database* only) {
  const ClusterSettings settings =
      survey.hosts.empty() ? cluster.directory().settings() : survey.settings;
  // Even a database that is newer may have been made from one that is there.
  for (const catalog::FormerArchive& former : settings.former_archives) {
    kinship.AddUnknownOfAll(fmt::format("nothing has erased the archive at {} since {}", former.url,
                                        FormatTime(former.left)));
  }
  if (!settings.archive) co_return;
  const Archive& archive = *settings.archive;
  if (survey.marks.rebuilt) {
    if (std::string strays = co_await DescribeStrays(cluster, archive); !strays.empty())
      kinship.AddUnknownOfAll(std::move(strays));
  }
  std::vector<Database> records = AllRecords(survey);
  // Kin that live are named anyway.
  std::set<DbId> kin;
  for (const Database& other : records) {
    if (only != nullptr && other.dropped && MayShareData(*only, other)) kin.insert(WholeId(other));
  }
  std::erase_if(records, [&](const Database& other) {
    return only != nullptr && WholeId(other) != WholeId(*only) && !kin.contains(WholeId(other));
  });
  Holdings holdings = co_await AskArchive(
      cluster, archive, records, only != nullptr ? Evidence::kListing : Evidence::kPrimariesWord);
  std::map<DbId, const DatabaseView*> views;
  for (const DatabaseView& view : survey.databases) views[view.record.id] = &view;
  for (Database& record : records) {
    const Holding& holding = holdings[record.id];
    if (holding.purged_through == Instant::max()) continue;
    if (!survey.hosts.empty() && views.contains(record.id)) {
      kinship.Add(Describe(archive, *views[record.id], holding));
    } else {
      kinship.Add(Describe(archive, co_await View(cluster, std::move(record)), holding));
    }
  }
}

Task<Result<>> EraseFromArchive(Cluster& cluster, DbId id, Instant before) {
  if (!cluster.directory().settings().archive) co_return {};
  NEAP_CO_TRY(co_await cluster.Update(id, [&](Database& record) -> Result<> {
    if (record.dropped) before = Instant::max();
    record.archiving.erase_before = std::max(record.archiving.erase_before, before);
    return {};
  }));
  co_return co_await AwaitGone(cluster, id, before);
}

Task<Result<>> EraseDroppedFromArchive(Cluster& cluster, std::string name) {
  NEAP_CO_LET(const std::vector<DbId> ids, co_await AskToEraseDropped(cluster, std::move(name)));
  co_return co_await ForEach(ids.size(), catalog::kPartitionsAtOnce, [&](std::size_t i) {
    return AwaitGone(cluster, ids[i], Instant::max());
  });
}

Task<Result<std::vector<DbId>>> AskToEraseDropped(Cluster& cluster, std::string name) {
  std::vector<DbId> ids;
  if (!cluster.directory().settings().archive) co_return ids;
  NEAP_CO_LET(auto records, co_await cluster.Persevere([&] { return cluster.catalog().List(); }));
  std::set<DbId> named;
  for (const Database& one : records) {
    if (catalog::WholeName(one.name) == name) named.insert(one.id);
  }
  std::erase_if(records, [&](const Database& one) {
    return !one.dropped ||
           !(named.contains(one.id) || named.contains(one.archiving.replaces.value_or(one.id)));
  });
  const auto erase = [](Database& record) -> Result<> {
    record.archiving.erase_before = Instant::max();
    return {};
  };
  // A first partition's wish stands for the others'.
  std::ranges::sort(records, {}, catalog::PartitionNumber);
  NEAP_CO_TRY(co_await ForEach(records.size(), catalog::kPartitionsAtOnce,
                               [&](std::size_t i) -> Task<Result<>> {
                                 if (records[i].archiving.erase_before != Instant::max())
                                   NEAP_CO_TRY(co_await cluster.Update(records[i].id, erase));
                                 co_return {};
                               }));
  std::ranges::transform(records, std::back_inserter(ids), &Database::id);
  co_return ids;
}

Task<Result<Instant>> ArchivePresent(Cluster& cluster, DbId first, Duration longer) {
  NEAP_CO_LET(const Database record, co_await cluster.catalog().Get(first));
  if (record.dropped) co_return Fail(ErrorKind::kNotFound, "'{}' has been dropped", record.name);
  if (cluster.runtime().format() < Format::kV7) longer = {};
  co_return co_await cluster.Call(record.config.primary, archive::CatchUp{first, {}, longer},
                                  archive::CatchUp::kLongest + longer + kQuickCall);
}

Task<> ArchiveLastWrites(Cluster& cluster, DbId first) {
  if (!cluster.directory().settings().archive) co_return;
  std::ignore =
      co_await io::WithTimeout(cluster.runtime(), kQuickCall, ArchivePresent(cluster, first));
}

}  // namespace neap::admin
