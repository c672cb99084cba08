#include "admin/erasing.h"

#include <algorithm>

#include "admin/archiving.h"
#include "admin/clocks.h"
#include "admin/missed_orders.h"
#include "admin/proof.h"
#include "admin/sight.h"
#include "admin/storing.h"
#include "admin/unread.h"
#include "admin/waiting.h"
#include "admin/whole_view.h"
#include "catalog/replacing.h"
#include "clock/own_clock.h"
#include "control/partition_keeper.h"
#include "control/replacement.h"
#include "purge/holders.h"
#include "purge/kept_by_import.h"

namespace neap::admin {
namespace {

using catalog::Database;

Task<Result<DatabaseView>> CheckErased(Cluster& cluster, DbId id) {
  NEAP_CO_LET(DatabaseView view, co_await ViewNow(cluster, id));
  for (const catalog::Holder& holder : view.record.holders) {
    if (view.Unseen(holder.host)) continue;
    const auto replica = view.replicas.find(holder.host);
    if (replica != view.replicas.end() && replica->second.record &&
        !replica->second.record->dropped)
      co_return NotYet("it is recorded, but {} has yet to hear of it from etcd", holder.host);
    co_return NotYet("{} is erasing it{}", holder.host, BytesToGo(view));
  }
  co_return view;
}

Task<Result<DatabaseView>> CheckDropped(Cluster& cluster, DbId id) {
  NEAP_CO_LET(DatabaseView view, co_await CheckErased(cluster, id));
  NEAP_CO_TRY(CheckStored(view, view.record.version));
  co_return view;
}

bool HasSlicesToRewrite(const DatabaseView& view, Instant target) {
  return view.engine() != nullptr &&
         std::ranges::any_of(view.engine()->families, [&](const engine::FamilyReport& family) {
           return family.purged_through && *family.purged_through < target;
         });
}

// No time decides for a dropped database: it has no members whose clocks could outvote this one.
bool Purged(const DatabaseView& view, Instant target) {
  if (view.record.dropped) return view.record.holders.empty();
  return view.Account().Behind(target).empty() && view.WhyUnmeasured().empty();
}

Failure NotYetErased(const DatabaseView& view, std::string_view subject) {
  const std::string why = view.WhyNotPurged(Instant::max());
  return NotYet("{} was dropped, and is not yet erased{}{}{}", subject, why.empty() ? "" : ": ",
                why, BytesToGo(view));
}

// What a request has to reach, by the database's time.
struct Target {
  // Until the request is dated, it is whatever the record says.
  void Follow(const DatabaseView& view) {
    if (dated) return;
    time = std::max(time, view.record.settings.purge_before);
    dated = view.record.undated_purges == 0;
  }

  Instant time{};
  bool dated = false;   // A primary gave it. Otherwise it is what the clocks said.
  bool marked = false;  // The record asks the primary to date it.
  // The latest that the database's time may have been when the purge began, if a primary has said.
  std::optional<Instant> latest;
  Duration lag{};  // As in ReplicaReport.
};

Task<Result<Target>> ChooseTarget(Cluster& cluster, DbId id);

Task<Result<DatabaseView>> CheckPurged(Cluster& cluster, DbId id, Target& wanted,
                                       std::string& stage) {
  NEAP_CO_LET(DatabaseView view, co_await ViewNow(cluster, id));
  wanted.Follow(view);
  // The record may have an earlier request's time, by a clock that was fast.
  if (wanted.dated && wanted.marked && !view.record.dropped && !Purged(view, wanted.time)) {
    if (const Result<Target> latest = co_await ChooseTarget(cluster, id); latest && latest->dated) {
      wanted.time = std::min(wanted.time, latest->time);
      wanted.marked = false;
    }
  }
  const Instant target = wanted.time;
  if (Purged(view, target)) {
    view = co_await Prove(cluster, std::move(view));
    if (Purged(view, target)) co_return view;
  }
  if (view.record.dropped) {
    stage = fmt::format("{} holders{}", view.record.holders.size(), BytesToGo(view));
    co_return NotYetErased(view, view.record.name);
  }
  const std::size_t places = view.Account().Behind(target).size();
  // A retry that fails at another worker is no progress.
  stage = fmt::format("{} {}{}", places,
                      HasSlicesToRewrite(view, target) ? view.engine()->due_slices : 0,
                      BytesToGo(view));
  co_return NotYet("{}: {}{}", view.record.name,
                   places > 0 ? view.WhyNotPurged(target) : view.WhyUnmeasured(), BytesToGo(view));
}

Task<Result<>> CheckNamesakeErased(Cluster& cluster, DbId id) {
  NEAP_CO_LET(const DatabaseView view, co_await ViewNow(cluster, id));
  if (view.record.holders.empty()) co_return {};
  co_return NotYetErased(view, "an earlier database named " + view.record.name);
}

// A moment that is after all that the database has done so far. If it were behind the database's
// time, a purge would leave recent deletions. If ahead, it would keep every slice due. So the
// primary knows best, whatever the clocks say.
Task<Result<Target>> ChooseTarget(Cluster& cluster, DbId id) {
  NEAP_CO_LET(const Database record, co_await cluster.catalog().Get(id));
  // All of it goes, whatever its age.
  if (record.dropped) co_return Target{cluster.runtime().WallTime(), true};
  const auto reports =
      co_await cluster.Call(record.config.primary, host::DescribeReplicas{{record.id}});
  if (reports && !reports->empty()) {
    const host::ReplicaReport& report = reports->front();
    if (report.database_time && report.last.epoch >= record.config.epoch) {
      // After a pause, what it has heard of the other clocks may be too early, and outvote its own.
      const Instant time_of_day = report.setback.TimeOfDay(*report.database_time);
      const Duration outvoted = report.wall_time.value_or(time_of_day) - time_of_day;
      co_return Target{.time = *report.database_time + clock::kInstant,
                       .dated = true,
                       .lag = std::max(report.lag, outvoted > clock::kSlack ? outvoted : 0us)};
    }
  }
  // The primary's clock may be this far ahead of the others, and still be right.
  co_await io::Sleep(cluster.runtime(), clock::kTolerance + 1ms);
  NEAP_CO_LET(const Instant time, co_await CommonTime(cluster, Members(record)));
  co_return Target{time};
}

// While clocks differ the database goes by the earliest, so that no key ends too soon. A purge
// must take what had expired by the latest, so it waits until that time has come or the doubt is
// over. One clock may be a year fast, so it does not wait long.
Task<Result<Target>> AwaitTarget(Cluster& cluster, DbId id, Uptime began) {
  constexpr Duration kLongestDoubt = clock::kDoubt + 1s;
  constexpr Duration kLookPause = 100ms;
  for (io::Runtime& runtime = cluster.runtime();; co_await io::Sleep(runtime, kLookPause)) {
    const Duration waited = runtime.Now() - began;
    NEAP_CO_LET(Target target,
                co_await cluster.Persevere([&] { return ChooseTarget(cluster, id); }));
    if (target.dated && target.lag <= waited) target.latest = target.time + target.lag - waited;
    if (!target.dated || target.latest || waited >= kLongestDoubt) co_return target;
  }
}

// What a command asks of every partition.
struct Wish {
  bool archive = false;
  // This request's number among the database's, if it has partitions. Once the first has stored it,
  // the controller asks any other that lacks it. See catalog::Partition.
  std::uint64_t number = 0;
};

// Stores a request to purge what has been deleted so far.
Task<Result<Database>> Request(Cluster& cluster, DbId id, Target& target, Wish wish) {
  target.marked = !target.dated;
  co_return co_await cluster.Update(id, [&](Database& record) -> Result<> {
    if (wish.archive && record.dropped) record.archiving.erase_before = Instant::max();
    if (record.dropped) return {};
    // A request that was held up on its way must not undo a later one.
    record.settings.purge_before = std::max(record.settings.purge_before, target.time);
    if (target.marked) ++record.undated_purges;
    if (cluster.runtime().format() < Format::kV7) return {};
    if (Instant& wanted = record.archiving.erase_wanted; wish.archive)
      wanted = std::max(wanted, target.marked ? catalog::Archiving::kUndated : target.time);
    if (auto& own = record.partition) {
      own->purges = std::max(own->purges, wish.number);
      if (wish.archive) own->archive_purges = std::max(own->archive_purges, wish.number);
    }
    return {};
  });
}

Task<Result<DatabaseView>> AwaitPurged(Cluster& cluster, DbId id, Target& target) {
  std::string stage;
  const auto check = [&] { return CheckPurged(cluster, id, target, stage); };
  co_return co_await cluster.Persevere(check, [&] { return stage; });
}

struct Requested {
  Uptime began;
  Target target;
  Database stored;
};

// For one partition. It looks nowhere else.
Task<Result<Purge>> FollowRequest(Cluster& cluster, Requested request, Wish wish, bool wait) {
  Purge purge;
  Target& target = request.target;
  Instant first = target.time;
  if (wait) {
    const DbId id = request.stored.id;
    NEAP_CO_LET(purge.view, co_await AwaitPurged(cluster, id, target));
    // It went ahead without knowing how late it was, which the primary may know by now.
    if (!target.latest && !purge.view.record.dropped) {
      NEAP_CO_LET(Target again, co_await AwaitTarget(cluster, id, request.began));
      if (again.latest > target.time) {
        first = std::max(first, *again.latest);
        NEAP_CO_TRY(co_await Request(cluster, id, target = again, wish));
        NEAP_CO_LET(purge.view, co_await AwaitPurged(cluster, id, target));
      }
    }
    purge.reached = true;
  } else {
    purge.view = co_await View(cluster, request.stored);
    target.Follow(purge.view);
    if (!request.stored.dropped && !CheckStored(purge.view, request.stored.version))
      NEAP_CO_TRY(co_await AwaitStored(cluster, std::move(request.stored)));
    purge.reached = Purged(purge.view, target.time);
    purge.view = co_await Prove(cluster, std::move(purge.view));
    purge.reached = purge.reached && Purged(purge.view, target.time);
  }
  purge.target = target.time;
  const purge::Account account = purge.view.Account();
  const Instant start = account.now() - (cluster.runtime().Now() - request.began);
  purge.requested = account.TooLate(first) ? std::min(start, first) : first;
  co_return purge;
}

// A child that appears meanwhile may have begun from its parent's files before they were purged.
Task<Result<std::vector<Purge>>> PurgeEach(Cluster& cluster, Partitions found, Wish wish,
                                           bool wait) {
  std::map<DbId, Requested> requests;
  const Uptime began = cluster.runtime().Now();
  for (const Database& one : found) {
    if (found.front().partitioning) wish.number = std::max(wish.number, one.partition->purges + 1);
  }
  const auto ask = [&](std::size_t i) -> Task<Result<>> {
    if (requests.contains(found[i].id)) co_return {};
    Requested& request = requests[found[i].id] = {began};
    NEAP_CO_LET(request.target, co_await AwaitTarget(cluster, found[i].id, request.began));
    NEAP_CO_LET(request.stored, co_await Request(cluster, found[i].id, request.target, wish));
    co_return {};
  };
  NEAP_CO_TRY(co_await ask(0));
  for (;;) {
    // All are asked before any is waited for.
    NEAP_CO_TRY(co_await ForEachPartition(found.size(), ask));
    if (!std::ranges::all_of(found, &Database::dropped)) NEAP_CO_TRY(CheckComplete(found));
    std::vector<Purge> each(found.size());
    WholeView whole;
    NEAP_CO_TRY(co_await ForEachPartition(found.size(), [&](std::size_t i) -> Task<Result<>> {
      NEAP_CO_LET(each[i], co_await FollowRequest(cluster, requests.at(found[i].id), wish, wait));
      co_return {};
    }));
    for (const Purge& one : each) whole.partitions.push_back(&one.view);
    if (!whole.partitioned() || PartitionNumber(found.front()) > 0) co_return each;

    NEAP_CO_LET(Partitions now, co_await Spread(cluster, whole.front().record));
    if (now.size() == found.size() && !whole.SplitSince()) co_return each;
    if (now.size() == found.size()) {
      co_return Fail(ErrorKind::kInvalid,
                     "'{}' is incomplete: a partition that was split off it can't be found. Bring "
                     "back every host, and run `neap catalog rebuild`",
                     whole.name());
    }
    found = std::move(now);
  }
}

Task<Result<std::vector<Database>>> ListAll(Cluster& cluster) {
  co_return co_await cluster.Persevere([&] { return cluster.catalog().List(); });
}

Task<Result<>> AwaitNamesakes(Cluster& cluster, const std::string& name) {
  NEAP_CO_LET(const std::vector<Database> all, co_await ListAll(cluster));
  for (const Database& other : all) {
    if (!other.dropped || catalog::WholeName(other.name) != name) continue;
    NEAP_CO_TRY(co_await cluster.Persevere([&] { return CheckNamesakeErased(cluster, other.id); }));
  }
  co_return {};
}

Task<Result<>> DropReplacement(Cluster& cluster, const Database& dropped) {
  NEAP_CO_LET(const std::optional<Database> copy, co_await cluster.Persevere([&] {
    return control::DropReplacement(cluster.runtime(), cluster.catalog(), dropped);
  }));
  if (copy) NEAP_CO_TRY(co_await DropPartitions(cluster, Partitions(1, *copy)));
  co_return {};
}

Task<Result<Database>> RecordDrop(Cluster& cluster, DbId id, InArchive archive) {
  const Ending ending = co_await Ending::Prepare(cluster, archive);
  co_return co_await cluster.Update(id, [&](Database& record) -> Result<> {
    ending.Apply(record);
    return {};
  });
}

Task<Result<bool>> WasRewoundSince(Cluster& cluster, const Database& found) {
  if (found.dropped || PartitionNumber(found) > 0) co_return false;
  NEAP_CO_LET(const Database now,
              co_await cluster.Persevere([&] { return cluster.catalog().Get(found.id); }));
  co_return now.archiving.replaced_by.has_value();
}

Task<Result<>> FillElsewhere(Cluster& cluster, Purge& purge) {
  NEAP_CO_LET(purge.elsewhere, co_await LookElsewhere(cluster, purge.Records()));
  if (purge.began_in_import) purge.elsewhere.Add({.unknown = {std::string(purge::kKeptByImport)}});
  co_return {};
}

}  // namespace

WholeView Purge::Whole() const {
  WholeView whole{{&view}};
  for (const auto& [its_target, other] : others) whole.partitions.push_back(&other);
  return whole;
}

Partitions Purge::Records() const {
  Partitions records{view.record};
  for (const auto& [its_target, other] : others) records.push_back(other.record);
  return records;
}

Task<Result<DatabaseView>> DropDatabase(Cluster& cluster, DbId id, InArchive archive) {
  NEAP_CO_LET(const Database dropped, co_await RecordDrop(cluster, id, archive));
  if (cluster.directory().settings().archive && PartitionNumber(dropped) == 0)
    NEAP_CO_TRY(co_await DropReplacement(cluster, dropped));
  NEAP_CO_LET(DatabaseView view,
              co_await cluster.Persevere([&] { return CheckDropped(cluster, id); }));
  NEAP_CO_TRY(co_await NoteIfMissed(cluster, view.record));
  co_return view;
}

Task<Result<std::vector<DatabaseView>>> DropPartitions(Cluster& cluster, Partitions partitions,
                                                       InArchive archive) {
  if (archive == InArchive::kErased) {
    // Before the swap that can be seen, after which nobody may run this again.
    const std::string name(catalog::WholeName(partitions.front().name));
    NEAP_CO_TRY(co_await AskToEraseDropped(cluster, name));
  } else if (!partitions.front().dropped) {
    co_await ArchiveLastWrites(cluster, partitions.front().id);
  }
  if (partitions.front().partitioning) {
    NEAP_CO_LET(Database first, co_await RecordDrop(cluster, partitions.front().id, archive));
    NEAP_CO_LET(partitions, co_await Spread(cluster, std::move(first)));
  }
  std::vector<DatabaseView> views(partitions.size());
  NEAP_CO_TRY(co_await ForEachPartition(views.size(), [&](std::size_t i) -> Task<Result<>> {
    NEAP_CO_LET(views[i], co_await DropDatabase(cluster, partitions[i].id, archive));
    co_return {};
  }));
  // It may have been given partitions since it was found, but gets none once it is dropped.
  if (views.front().record.partitioning && !partitions.front().partitioning)
    co_return co_await DropPartitions(cluster, Partitions(1, views.front().record), archive);
  co_return views;
}

Task<Result<DatabaseView>> AwaitErased(Cluster& cluster, DbId id) {
  co_return co_await cluster.Persevere([&] { return CheckErased(cluster, id); });
}

Task<Result<purge::Elsewhere>> LookElsewhere(Cluster& cluster, const Database& record) {
  return LookElsewhere(cluster, Partitions{record});
}

Task<Result<purge::Elsewhere>> LookElsewhere(Cluster& cluster, Partitions partitions) {
  NEAP_CO_LET(const Survey survey,
              co_await cluster.Persevere([&] { return SurveyCatalog(cluster); }));
  NEAP_CO_LET(purge::Kinship kinship,
              co_await cluster.Persevere([&] { return TraceKinship(cluster, survey); }));
  if (survey.hosts.empty()) co_await AskFormerHolders(cluster, partitions, kinship);
  co_await AddArchived(cluster, survey, kinship, &partitions.front());
  purge::Elsewhere elsewhere = kinship.Of(partitions.front(), SIZE_MAX);
  for (const Database& other : std::span(partitions).subspan(1))
    elsewhere.Add(kinship.Of(other, SIZE_MAX));
  co_return elsewhere;
}

Task<Result<Purge>> PurgeDatabase(Cluster& cluster, std::string name, bool wait,
                                  InArchive archive) {
  NEAP_CO_LET(Partitions found, co_await FindLatestPartitions(cluster, name));
  // Its drop may have been cut off.
  if (found.front().partitioning && found.front().dropped) {
    NEAP_CO_LET(found, co_await Spread(cluster, found.front()));
  }
  const bool importing = found.front().live_import.has_value();
  const Wish wish{archive == InArchive::kErased && cluster.directory().settings().archive};
  if (wish.archive) NEAP_CO_TRY(co_await AskToEraseDropped(cluster, found.front().name));
  Result<std::vector<Purge>> purged = co_await PurgeEach(cluster, found, wish, wait);
  // That a rewind has erased the original says nothing of its heir.
  const auto live = [](const Purge& one) { return !one.view.record.dropped; };
  if (purged ? !std::ranges::all_of(*purged, live) : purged.error().kind == ErrorKind::kInvalid) {
    NEAP_CO_LET(const bool rewound, co_await WasRewoundSince(cluster, found.front()));
    if (rewound) co_return co_await PurgeDatabase(cluster, std::move(name), wait, archive);
  }
  NEAP_CO_LET(std::vector<Purge> each, std::move(purged));
  Purge purge = std::move(each.front());
  purge.began_in_import = importing;
  for (Purge& other : std::span(each).subspan(1)) {
    purge.requested = std::min(purge.requested, other.requested);
    purge.reached = purge.reached && other.reached;
    purge.others.emplace_back(other.target, std::move(other.view));
  }
  NEAP_CO_TRY(co_await FillElsewhere(cluster, purge));
  if (wait && !purge.elsewhere.namesake_hosts.empty()) {
    NEAP_CO_TRY(co_await AwaitNamesakes(cluster, name));
    NEAP_CO_TRY(co_await FillElsewhere(cluster, purge));
  }
  // What a rewind had replaced may have kept it from being proved.
  if (wait && purge.view.proved == purge::kUnknown && !purge.view.record.predecessors.empty())
    purge.view = co_await Prove(cluster, co_await View(cluster, purge.view.record));
  co_return purge;
}

Task<Result<>> PurgeArchive(Cluster& cluster, Purge& purge) {
  const Database& record = purge.view.record;
  std::map<DbId, Instant> targets{{record.id, purge.target}};
  for (const auto& [target, other] : purge.others) targets[other.record.id] = target;
  const Partitions all = purge.Records();
  NEAP_CO_TRY(co_await ForEachPartition(all.size(), [&](std::size_t i) {
    return EraseFromArchive(cluster, all[i].id, targets[all[i].id]);
  }));
  NEAP_CO_LET(const bool rewound, co_await WasRewoundSince(cluster, record));
  if (rewound)
    co_return Fail(ErrorKind::kInvalid, "'{}' was rewound meanwhile. Run this again", record.name);
  NEAP_CO_TRY(co_await EraseDroppedFromArchive(cluster, record.name));
  NEAP_CO_TRY(co_await FillElsewhere(cluster, purge));
  std::erase_if(purge.elsewhere.archived, [&](const purge::Archived& archived) {
    return targets.contains(archived.id) && !record.dropped &&
           archived.bound.through >= targets[archived.id];
  });
  co_return {};
}

}  // namespace neap::admin
