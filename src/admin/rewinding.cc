#include "admin/rewinding.h"

#include "admin/admitter.h"
#include "admin/archive_proof.h"
#include "admin/archiving.h"
#include "admin/barrier.h"
#include "admin/creating_partitions.h"
#include "admin/erasing.h"
#include "admin/inheritance.h"
#include "admin/storing.h"
#include "admin/waiting.h"
#include "archive/window.h"
#include "catalog/forerunners.h"
#include "catalog/replacing.h"
#include "control/partition_keeper.h"

namespace neap::admin {
namespace {

using catalog::Database;

// Writes are held from the last that is archived until the drop, so that none is in neither place.
// The records stop new writes, on any primary and for any time. The hold is for those under way.
constexpr Duration kHold = archive::HoldWrites::kLongest;
constexpr Duration kStoringPause = 5ms;

bool IsStoppedBy(const Database& record, std::uint64_t caller) {
  return std::ranges::count(record.archiving.stopped_by, caller) > 0;
}

std::optional<Instant> UndonePurge(const DatabaseView& original, std::optional<Instant> moment) {
  const Instant asked = original.Account().TimeOfDay(original.record.settings.purge_before);
  // One from before its creation was inherited, and may stand for a deadline and no request.
  return asked > std::max(moment.value_or(Instant{}), original.record.created)
             ? std::optional(asked)
             : std::nullopt;
}

// From the drop on.
Task<Result<Rewound>> Finish(Cluster& cluster, DbId id) {
  catalog::Catalog& catalog = cluster.catalog();
  NEAP_CO_LET(const Database original, co_await cluster.Persevere([&] { return catalog.Get(id); }));
  NEAP_CO_TRY(co_await AwaitNameIsSilent(cluster, original.name));
  NEAP_CO_LET(Database copy, co_await cluster.Persevere([&] { return PassNameOn(catalog, id); }));
  NEAP_CO_TRY(co_await AwaitPartitions(cluster, copy));
  std::ignore = co_await ArchivePresent(cluster, copy.id);  // Under its new name.
  const Instant undo_to = original.archiving.state.off_since.value_or(copy.created) - 1us;
  co_return Rewound{.record = std::move(copy), .undo_to = undo_to};
}

Task<Result<Rewound>> FinishEarlierRun(Cluster& cluster, Database original) {
  NEAP_CO_LET(Rewound rewound, co_await Finish(cluster, original.id));
  NEAP_CO_LET(rewound.moment, co_await RestoredMoment(cluster, rewound.record.id, original.id));
  for (const DbId earlier : original.predecessors) {
    if (rewound.moment) break;
    NEAP_CO_LET(rewound.moment, co_await RestoredMoment(cluster, rewound.record.id, earlier));
  }
  rewound.undone_purge = UndonePurge(co_await View(cluster, original), rewound.moment);
  rewound.by_earlier_run = true;
  co_return rewound;
}

class Rewinding {
 public:
  Rewinding(Cluster& cluster, archive::Vault vault, Database original)
      : cluster_(cluster), vault_(std::move(vault)), original_(std::move(original)) {}

  Task<Result<Rewound>> Run(Instant to, const AskOperator& ask) {
    NEAP_CO_LET(archive::Routes routes, co_await Plan(to));
    const Instant moment = routes.moment;
    std::optional<Instant> purge;
    for (const Database& bearer : bearers_)
      purge = std::max(purge, UndonePurge(co_await View(cluster_, bearer), moment));
    NEAP_CO_TRY(ask(fmt::format("rewind '{}' to {}, which undoes every write and deletion since{}",
                                original_.name, archive::FormatMoment(moment),
                                purge ? ", and the purge of " + FormatTime(*purge) : "")));

    NEAP_CO_TRY(co_await cluster_.Persevere([&] { return DropOtherCopy(routes); }));
    RestoreTarget target{catalog::NameOfReplacement(original_.id), {}, original_};
    target.model->archiving = {.replaces = original_.id};
    NEAP_CO_LET(const Restored restored,
                co_await RestoreMoment(cluster_, vault_, std::move(routes), target));
    const DbId copy = restored.copy.record.id;
    // Or else the loss of the site would now be the loss of the database.
    Result<> decided = (co_await cluster_.Persevere([&] {
                         return ArchivePresent(cluster_, copy, cluster_.patience() / 2);
                       })).map([](Instant) {});
    if (decided) decided = co_await cluster_.Persevere([&] { return Decide(copy); });
    const bool refused = !decided && decided.error().kind == ErrorKind::kInvalid;
    if (refused && co_await cluster_.Persevere([&] { return DropCopy(copy); }))
      co_return Failure(decided.error());
    if (!decided) {
      co_return Fail(decided.error().kind, "the copy '{}' has yet to replace '{}': {}", target.name,
                     original_.name, decided.error().message);
    }
    NEAP_CO_LET(Rewound rewound, co_await Finish(cluster_, original_.id));
    rewound.moment = moment;
    rewound.undone_purge = purge;
    co_return rewound;
  }

 private:
  Task<Result<archive::Routes>> Plan(Instant to) {
    const std::string_view left_out = archive::WhyLeftOut(vault_.settings(), original_);
    Result<Instant> present = Fail(ErrorKind::kInvalid, "{}", left_out);
    if (left_out.empty()) {
      present = co_await cluster_.Persevere(
          [&] { return ArchivePresent(cluster_, original_.id, cluster_.patience() / 2); });
    }
    if (!present) {
      co_return Fail(present.error().kind,
                     "'{}' was not rewound, since its present can't be archived: {}",
                     original_.name, present.error().message);
    }
    NEAP_CO_LET(bearers_, co_await BearersSince(cluster_, original_, to));
    for (std::size_t i = 1; i < bearers_.size(); ++i) {
      if (bearers_[i].archiving.replaced_by == bearers_[i - 1].id) continue;
      co_return Fail(
          ErrorKind::kInvalid,
          "'{}' was created after {}. For an earlier database of that name, use `neap db "
          "restore --from-archive`",
          original_.name, FormatTime(to));
    }
    co_return co_await FindMoment(cluster_, vault_, bearers_.back(), to);
  }

  // One that an earlier run left, unless it is just what this one wants.
  Task<Result<>> DropOtherCopy(const archive::Routes& wanted) {
    const Result<Database> copy =
        co_await cluster_.catalog().Find(catalog::NameOfReplacement(original_.id));
    if (!copy && copy.error().kind == ErrorKind::kNotFound) co_return {};
    NEAP_CO_TRY(copy);
    if (copy->archiving.replaces != original_.id) co_return Taken(copy->name);
    NEAP_CO_LET(const auto moment, co_await RestoredMoment(cluster_, copy->id, wanted.record.id));
    if (moment == wanted.moment && HasInherited(*copy, original_)) co_return {};
    co_return co_await DropCopy(copy->id);
  }

  Task<Result<>> DropCopy(DbId id) {
    NEAP_CO_LET(const Database copy, co_await cluster_.catalog().Get(id));
    Database dropped = copy;
    control::MarkDropped(dropped, cluster_.runtime().WallTime());
    NEAP_CO_TRY(co_await SwapWhile(cluster_.catalog(), copy, dropped, original_.id, StillThere));
    NEAP_CO_TRY(co_await DropPartitions(cluster_, Partitions(1, dropped)));
    co_return {};
  }

  // One try at dropping the original in favour of the copy.
  Task<Result<>> Decide(DbId copy) {
    NEAP_CO_LET(Database first, co_await cluster_.catalog().Get(original_.id));
    if (first.archiving.replaced_by == copy) co_return {};
    NEAP_CO_TRY(StillThere(first));
    // This leaves little to upload and to read back while writers wait.
    NEAP_CO_TRY(co_await undo_.Try());
    NEAP_CO_LET(forerunners_, co_await ReadForerunners(cluster_.catalog(), first));
    NEAP_CO_LET(const Partitions all, co_await Spread(cluster_, std::move(first)));
    NEAP_CO_TRY(CheckNoErasureWaits(all));
    const std::uint64_t caller = cluster_.runtime().random().Next();
    Result<> decided =
        co_await io::WithTimeout(cluster_.runtime(), kHold * 4 / 5, HoldAndDrop(all, caller, copy));
    if (decided) co_return decided;
    // If this fails, the primaries end their stops themselves.
    NEAP_CO_TRY(co_await ForEachPartition(all.size(), [&](std::size_t i) -> Task<Result<>> {
      NEAP_CO_LET(const bool resumed, co_await cluster_.Persevere([&] {
        return ResumeWrites(cluster_.catalog(), all[i], caller);
      }));
      if (!resumed) co_return {};
      std::ignore =
          co_await cluster_.Call(all[i].config.primary, archive::ReleaseWrites{all[i].id, caller});
      co_return {};
    }));
    co_return decided;
  }

  Task<Result<>> StopWrites(Database& partition, std::uint64_t caller) {
    const auto stop = [caller](Database& record) -> Result<> {
      if (!IsStoppedBy(record, caller)) record.archiving.stopped_by.push_back(caller);
      return StillThere(record);
    };
    NEAP_CO_LET(partition, co_await cluster_.catalog().Update(partition.id, stop));
    co_return {};
  }

  Task<Result<>> HoldAndDrop(Partitions all, std::uint64_t caller, DbId copy) {
    NEAP_CO_TRY(co_await StopWrites(all.front(), caller));  // Its stop is also the first to end.
    NEAP_CO_TRY(co_await ForEachPartition(all.size(), [&](std::size_t i) -> Task<Result<>> {
      if (i > 0) NEAP_CO_TRY(co_await StopWrites(all[i], caller));
      const archive::HoldWrites hold{all[i].id, caller, kHold, all[i].version};
      NEAP_CO_TRY(co_await cluster_.Call(all[i].config.primary, hold));
      co_return {};
    }));
    const Uptime stopped = cluster_.runtime().Now();
    NEAP_CO_LET(const Instant present, co_await undo_.Try());
    NEAP_CO_LET(const Partitions now, co_await control::AlignPartitions(
                                          cluster_.runtime(), cluster_.catalog(), original_.id));
    const auto epoch = [](const Database& one) { return one.config.epoch; };
    if (!std::ranges::equal(now, all, {}, epoch, epoch))
      co_return NotYet("a primary of {} has changed", original_.name);
    if (!std::ranges::all_of(now, [=](const Database& one) { return IsStoppedBy(one, caller); }))
      co_return NotYet("{} has gone on taking writes", original_.name);
    NEAP_CO_TRY(CheckNoErasureWaits(now));
    const Database& first = now.front();
    NEAP_CO_TRY(StillThere(first));
    const auto check = [&](const Database& replacement) -> Result<> {
      NEAP_TRY(StillThere(replacement));
      if (HasInherited(replacement, first) && first.archiving.state == original_.archiving.state &&
          first.archiving.erase_before == original_.archiving.erase_before &&
          first.settings.purge_before == original_.settings.purge_before)
        return {};
      return Fail(ErrorKind::kInvalid, "'{}' was changed or purged as it was rewound. {}",
                  first.name, kSafeToRepeat);
    };
    Database dropped = first;
    control::MarkDropped(dropped, cluster_.runtime().WallTime());
    dropped.archiving.state.off_since = std::max(present, first.created) + 1us;
    dropped.archiving.replaced_by = copy;
    if (cluster_.runtime().format() < Format::kV7)
      co_return co_await SwapWhile(cluster_.catalog(), first, std::move(dropped), copy, check);
    NEAP_CO_TRY(co_await AwaitStopStored(all.front()));
    NEAP_CO_TRY(co_await StoreClaim(copy, dropped, check));
    dropped.archiving.kept_from = present + (cluster_.runtime().Now() - stopped);
    co_return co_await SwapForClaimant(cluster_.catalog(), first, std::move(dropped), copy, check);
  }

  // A rebuild that lets the original go on tells by the stop that it may be undoing the swap.
  Task<Result<>> AwaitStopStored(Database stopped) {
    for (;; co_await io::Sleep(cluster_.runtime(), kStoringPause)) {
      NEAP_CO_LET(const auto reports,
                  co_await cluster_.Call(stopped.config.primary,
                                         host::DescribeReplicas{{stopped.id}, true}));
      if (!reports.empty() && reports.front().HasStored(stopped.version)) co_return {};
    }
  }

  // The original's hosts forget it as soon as they hear of its drop, so the copy's must know first.
  Task<Result<>> StoreClaim(DbId copy, const Database& dropped,
                            std::function<Result<>(const Database&)> check) {
    const auto claim = [&](Database& record) {
      ClaimName(record, dropped, forerunners_);
      return check(record);
    };
    NEAP_CO_LET(Database claimant, co_await cluster_.catalog().Update(copy, claim));
    co_return co_await AwaitStored(cluster_, std::move(claimant));
  }

  Cluster& cluster_;
  archive::Vault vault_;
  Database original_;
  ProofOfPresent undo_{cluster_, vault_, original_};
  std::vector<Database> bearers_;      // It, and those that it has replaced since the moment.
  std::vector<Database> forerunners_;  // All that it has replaced.
};

}  // namespace

Task<Result<Rewound>> Rewind(Cluster& cluster, archive::OpenStore open_store, std::string name,
                             Instant to, AskOperator ask) {
  const Result<Database> last =
      co_await cluster.Persevere([&] { return cluster.catalog().FindLatest(name); });
  if (last && last->archiving.replaced_by) co_return co_await FinishEarlierRun(cluster, *last);
  NEAP_CO_LET(Database original, co_await cluster.FindLatest(std::move(name)));
  NEAP_CO_TRY(StillThere(original));
  if (original.origin || original.live_import || original.archiving.replaces ||
      PartitionNumber(original) > 0) {
    co_return Fail(ErrorKind::kInvalid, "'{}' is one partition, or an unfinished copy or import",
                   original.name);
  }
  NEAP_CO_LET(archive::Vault vault, co_await OpenOwnArchive(cluster, std::move(open_store)));
  Rewinding rewinding(cluster, std::move(vault), std::move(original));
  co_return co_await rewinding.Run(to, ask);
}

}  // namespace neap::admin
