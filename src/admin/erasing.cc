#include "admin/erasing.h"

#include <algorithm>

#include "admin/clocks.h"
#include "admin/missed_orders.h"
#include "admin/proof.h"
#include "admin/sight.h"
#include "admin/storing.h"
#include "admin/unread.h"
#include "admin/waiting.h"
#include "catalog/password.h"
#include "purge/holders.h"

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
      co_return Target{*report.database_time + clock::kInstant, true};
    }
  }
  // The primary's clock may be this far ahead of the others, and still be right.
  co_await io::Sleep(cluster.runtime(), clock::kTolerance + 1ms);
  NEAP_CO_LET(const Instant time, co_await CommonTime(cluster, Members(record)));
  co_return Target{time};
}

// Stores a request to purge what has been deleted so far, and sets `target` for it.
Task<Result<Database>> Request(Cluster& cluster, DbId id, Target& target) {
  NEAP_CO_LET(target, co_await cluster.Persevere([&] { return ChooseTarget(cluster, id); }));
  target.marked = !target.dated;
  co_return co_await cluster.Update(id, [&](Database& record) -> Result<> {
    if (record.dropped) return {};
    // A request that was held up on its way must not undo a later one.
    record.settings.purge_before = std::max(record.settings.purge_before, target.time);
    if (target.marked) ++record.undated_purges;
    return {};
  });
}

Task<Result<DatabaseView>> AwaitPurged(Cluster& cluster, DbId id, Target& target) {
  std::string stage;
  const auto check = [&] { return CheckPurged(cluster, id, target, stage); };
  co_return co_await cluster.Persevere(check, [&] { return stage; });
}

Task<Result<std::vector<Database>>> ListAll(Cluster& cluster) {
  co_return co_await cluster.Persevere([&] { return cluster.catalog().List(); });
}

Task<Result<>> AwaitNamesakes(Cluster& cluster, const std::string& name) {
  NEAP_CO_LET(const std::vector<Database> all, co_await ListAll(cluster));
  for (const Database& other : all) {
    if (!other.dropped || other.name != name) continue;
    NEAP_CO_TRY(co_await cluster.Persevere([&] { return CheckNamesakeErased(cluster, other.id); }));
  }
  co_return {};
}

}  // namespace

Task<Result<DatabaseView>> DropDatabase(Cluster& cluster, DbId id) {
  NEAP_CO_TRY(co_await cluster.Update(id, [&](Database& record) -> Result<> {
    const Database before = record;
    record.dropped = true;
    catalog::EndPasswords(record.passwords);
    purge::NoteDepartures(before, record, cluster.runtime().WallTime());
    return {};
  }));
  NEAP_CO_LET(DatabaseView view,
              co_await cluster.Persevere([&] { return CheckDropped(cluster, id); }));
  NEAP_CO_TRY(co_await NoteIfMissed(cluster, view.record));
  co_return view;
}

Task<Result<DatabaseView>> AwaitErased(Cluster& cluster, DbId id) {
  co_return co_await cluster.Persevere([&] { return CheckErased(cluster, id); });
}

Task<Result<purge::Elsewhere>> LookElsewhere(Cluster& cluster, const Database& record) {
  NEAP_CO_LET(const Survey survey,
              co_await cluster.Persevere([&] { return SurveyCatalog(cluster); }));
  NEAP_CO_LET(purge::Kinship kinship,
              co_await cluster.Persevere([&] { return TraceKinship(cluster, survey); }));
  if (survey.hosts.empty()) co_await AskFormerHolders(cluster, record, kinship);
  co_return kinship.Of(record, SIZE_MAX);
}

Task<Result<Purge>> PurgeDatabase(Cluster& cluster, std::string name, bool wait) {
  NEAP_CO_LET(const Database found, co_await cluster.FindLatest(std::move(name)));
  Purge purge;
  const Uptime began = cluster.runtime().Now();
  Target target;
  NEAP_CO_LET(Database stored, co_await Request(cluster, found.id, target));
  const Instant first = target.time;
  if (wait) {
    NEAP_CO_LET(purge.view, co_await AwaitPurged(cluster, found.id, target));
    purge.reached = true;
  } else {
    purge.view = co_await View(cluster, stored);
    target.Follow(purge.view);
    if (!stored.dropped && !CheckStored(purge.view, stored.version))
      NEAP_CO_TRY(co_await AwaitStored(cluster, std::move(stored)));
    purge.reached = Purged(purge.view, target.time);
    purge.view = co_await Prove(cluster, std::move(purge.view));
    purge.reached = purge.reached && Purged(purge.view, target.time);
  }
  purge.target = target.time;
  const purge::Account account = purge.view.Account();
  const Instant start = account.now() - (cluster.runtime().Now() - began);
  purge.requested = account.TooLate(first) ? std::min(start, first) : first;
  NEAP_CO_LET(purge.elsewhere, co_await LookElsewhere(cluster, purge.view.record));
  if (wait && !purge.elsewhere.namesake_hosts.empty()) {
    NEAP_CO_TRY(co_await AwaitNamesakes(cluster, found.name));
    NEAP_CO_LET(purge.elsewhere, co_await LookElsewhere(cluster, purge.view.record));
  }
  co_return purge;
}

}  // namespace neap::admin
