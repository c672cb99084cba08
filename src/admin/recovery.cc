#include "admin/recovery.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "admin/abandoned_splits.h"
#include "admin/lost_folders.h"
#include "admin/lost_rewinds.h"
#include "admin/missed_orders.h"
#include "admin/sight.h"
#include "admin/strays.h"
#include "admin/unread.h"
#include "admin/unseen_service.h"
#include "catalog/overruling.h"
#include "catalog/partitions.h"

namespace neap::admin {
namespace {

using catalog::Database;
using catalog::kEveryName;
using enum Verdict::Kind;
using Remedy = Rebuilt::Frozen::Remedy;

constexpr std::size_t kAtOnce = 64;
constexpr int kTries = 3;
constexpr const char* kNameTaken = "another database has its name";

// Partitions that need the same remedy are told of once, with the reason of the first.
std::vector<Rebuilt::Frozen> ByWholeName(std::vector<Rebuilt::Frozen> records) {
  std::vector<Rebuilt::Frozen> wholes;
  std::set<std::pair<std::string, Remedy>> told;
  for (Rebuilt::Frozen& frozen : records) {
    const std::optional<std::uint32_t> number = catalog::NumberInName(frozen.name);
    frozen.name.resize(catalog::WholeName(frozen.name).size());
    if (!told.emplace(frozen.name, frozen.remedy).second && number) continue;
    if (number) frozen.why = fmt::format("partition {}: {}", *number, frozen.why);
    wholes.push_back(std::move(frozen));
  }
  return wholes;
}

// A database's name stands for all of its partitions.
bool Covers(const std::string& name, const Database& record) {
  return name == record.name || name == catalog::WholeName(record.name);
}

// The host is asked first, so a catalog that was never wound back is at least as new.
Task<Result<>> CheckNotOlderThan(Cluster& cluster, const HostView& host) {
  if (!host.report) co_return {};
  const NodeName& name = host.node.name;
  NEAP_CO_LET(const auto replicas,
              co_await cluster.Call(name, host::DescribeReplicas{.with_records = true},
                                    cluster.bulk_limit()));
  // An older record may not even name the host.
  auto listing =
      host.report->wound_back ? cluster.catalog().List() : cluster.catalog().ListHeldBy(name);
  NEAP_CO_LET(const auto records, co_await std::move(listing));
  std::map<DbId, std::uint64_t> versions;
  for (const host::ReplicaReport& replica : replicas) {
    if (replica.record) versions[replica.id] = replica.record->version;
  }
  for (const Database& record : records) {
    if (record.version >= versions[record.id]) continue;
    co_return Fail(
        ErrorKind::kInvalid,
        "the catalog's record of '{}' is older than {}'s, as after restoring etcd from a snapshot. "
        "Start etcd empty, and run this again",
        record.name, name);
  }
  co_return {};
}

// One wrong clock, even the operator's, must not decide. See clocks.h.
Instant TimeOf(const Survey& survey) {
  std::map<std::string, Instant> machines;
  std::vector<Instant> clocks = {survey.taken};
  for (const HostView& host : survey.hosts) {
    if (!host.report) continue;
    machines.emplace(MachineOf(host.node), host.report->wall_time);
    clocks.push_back(host.report->wall_time);
  }
  if (machines.size() > 1) {
    clocks.resize(machines.size() > 2 ? 0 : 1);
    for (const auto& [machine, clock] : machines) clocks.push_back(clock);
  }
  std::ranges::sort(clocks);
  return clocks[(clocks.size() - 1) / 2];
}

// One run of RebuildCatalog.
class Rebuild {
 public:
  Rebuild(Cluster& cluster, bool accept_loss, Consent consent)
      : cluster_(cluster), accept_loss_(accept_loss), consent_(std::move(consent)) {}

  // Changes nothing.
  Task<Result<>> Plan() {
    NEAP_CO_TRY(co_await AskHosts());
    RecallMissedOrders(recalled_.nodes, survey_);
    for (catalog::Node& node : recalled_.nodes) PlanRemoval(node);
    NEAP_CO_TRY(co_await ForEach(survey_.hosts.size(), kAtOnce, [&](std::size_t i) {
      return CheckNotOlderThan(cluster_, survey_.hosts[i]);
    }));
    if (std::ranges::none_of(survey_.hosts, [](auto& host) { return host.report.has_value(); })) {
      co_return Fail(ErrorKind::kUnavailable,
                     "no host answers, so there is nothing to rebuild from");
    }
    unheard_ = UnheardHosts(survey_);
    const catalog::Marks& marks = survey_.marks;
    partial_ = marks.reserved.contains(kEveryName) ||
               (!marks.rebuilt && (survey_.databases.empty() || !CatalogTrouble(survey_).empty()));
    if (partial_ && recalled_.heard.empty() && !accept_loss_) {
      co_return Fail(ErrorKind::kUnavailable,
                     "the cluster's settings are not known, so nothing was done: no host can read "
                     "the file `directory` in its first data folder. Mend that and run this again, "
                     "or do without them with --accept-loss");
    }
    const Strays strays(survey_, accept_loss_, consent_.revive);
    tombstones_ = LostTombstones(survey_, strays, TimeOf(survey_));
    if (accept_loss_) PlanUnprovedRewinds(strays);
    for (const std::string& name : consent_.revive) {
      const auto named = [&](const DatabaseView& view) { return Covers(name, view.record); };
      if (std::ranges::none_of(survey_.databases, named)) co_return NoSuchDatabase(survey_, name);
    }
    for (std::size_t next = 0; next < survey_.databases.size();) {
      const auto namesakes = strays.Named(survey_.databases[next].record.name);
      next += namesakes.size();
      PlanName(strays, namesakes);
    }
    if (accept_loss_ && !unheard_.empty() && (partial_ || !FrozenOutOfSight(survey_).empty())) {
      for (const NodeName& host : unheard_)
        losses_.push_back(fmt::format("any database that only {} knows of loses its name", host));
    }
    if (partial_) PlanWithoutDirectories();
    co_return {};
  }

  [[nodiscard]] const std::vector<std::string>& losses() const { return losses_; }

  [[nodiscard]] Result<> CheckNoneServes() const {
    if (losses_.empty()) return {};
    const std::vector<catalog::Node> hosts = MayBeServing(cluster_, survey_);
    return hosts.empty() ? Result<>() : consent_.check_stopped(hosts);
  }

  Task<Result<Rebuilt>> Run() {
    // The plan is for this catalog alone. In a later one it could undo a drop.
    NEAP_CO_LET(life_, co_await cluster_.Persevere([&] { return cluster_.catalog().Life(); }));
    NEAP_CO_TRY(co_await Plan());
    NEAP_CO_TRY(CheckShown());
    NEAP_CO_TRY(CheckNoneServes());
    // Until the end, lest a rebuild that is cut off leave the catalog looking whole.
    if (partial_) NEAP_CO_TRY(co_await SetReserved({kEveryName}, true));
    NEAP_CO_TRY(co_await PutBackDirectory());
    NEAP_CO_LET(displaced_, co_await FindDisplacedHosts(cluster_, survey_));
    NEAP_CO_TRY(co_await PutBackTombstones());
    NEAP_CO_TRY(
        co_await ForEach(lost_.size(), kAtOnce, [&](std::size_t i) { return PutBack(lost_[i]); }));
    NEAP_CO_TRY(co_await cluster_.Persevere([&] { return cluster_.catalog().CheckLife(life_); }));
    NEAP_CO_TRY(co_await ResumeRewinds(cluster_, survey_));
    NEAP_CO_TRY(co_await NoteLatecomers());
    NEAP_CO_TRY(co_await NoteUnheard());
    NEAP_CO_TRY(co_await RepeatSplits(cluster_, abandoned_));
    NEAP_CO_TRY(co_await SettleNames());
    NEAP_CO_TRY(co_await cluster_.Persevere([&] { return CheckThawed(); }));
    rebuilt_.databases = put_back_.size();
    rebuilt_.present = present_.size();
    rebuilt_.frozen = ByWholeName(std::move(rebuilt_.frozen));
    co_return std::move(rebuilt_);
  }

 private:
  struct Lost {
    const DatabaseView* view;
    Verdict::Kind kind;
  };

  // Hosts that come back between the two questions have answered only the second.
  Task<Result<>> AskHosts() {
    for (int tries = 1;; ++tries) {
      recalled_ = co_await RecallDirectory(cluster_, Ask::kAll);
      survey_ = co_await SurveyFleet(cluster_);
      if (!survey_.catalog || WithoutDirectory().empty() || tries == kTries)
        co_return survey_.catalog;
    }
  }

  [[nodiscard]] std::vector<NodeName> WithoutDirectory() const {
    std::vector<NodeName> hosts;
    for (const HostView& host : survey_.hosts) {
      if (host.heard() && !recalled_.heard.contains(host.node.name))
        hosts.push_back(host.node.name);
    }
    return hosts;
  }

  // Like a silent host, each may have the only copy of an operator's change.
  void PlanWithoutDirectories() {
    for (const NodeName& host : WithoutDirectory()) {
      if (accept_loss_) {
        losses_.push_back(
            fmt::format("any setting, drain or removal that only {} had stored is undone. If that "
                        "names an archive, nothing erases it any more",
                        host));
      } else {
        unheard_.push_back(host);
        rebuilt_.without_directory.push_back(host);
      }
    }
  }

  // The catalog may list a node that was removed, if an earlier rebuild missed that or the node has
  // rejoined. One that has replicas by now is only drained.
  void PlanRemoval(catalog::Node& node) {
    const catalog::Node* const listed = cluster_.directory().Find(node.name);
    if (!node.removed || listed == nullptr || listed->version >= node.version) return;
    const bool rejoined = recalled_.unaware.contains(node.name) ||
                          std::ranges::any_of(survey_.workers, [&](const WorkerView& worker) {
                            return worker.node.name == node.name && worker.stats;
                          });
    const bool needed = std::ranges::any_of(survey_.databases, [&](const DatabaseView& view) {
      return IsMember(view.record, node.name);
    });
    if (rejoined || needed) {
      node.removed = false;
      node.draining = !rejoined;
      ++node.version;
    } else {
      std::erase_if(survey_.hosts, [&](auto& host) { return host.node.name == node.name; });
    }
  }

  void PlanUnprovedRewinds(const Strays& strays) {
    const Strays cautious(survey_);
    for (const DatabaseView& view : survey_.databases) {
      const std::optional<catalog::NameClaim>& claim = view.record.archiving.claim;
      if (!claim || !strays.HasWonItsClaim(view.record) || cautious.HasWonItsClaim(view.record))
        continue;
      losses_.push_back(fmt::format(
          "{}: a rewind that was cut off at its switch counts as done, which undoes any later "
          "write, change of password or drop",
          claim->name));
    }
  }

  // The one with the best claim gets the name, if that can be told.
  void PlanName(const Strays& strays, std::span<const DatabaseView> namesakes) {
    std::vector<std::pair<const DatabaseView*, Verdict>> claimants;
    bool taken = false;
    for (const DatabaseView& view : namesakes) {
      if (view.in_catalog) {
        present_.insert(WholeId(view.record));
        taken |= !view.record.dropped;
      } else if (Verdict verdict = strays.Judge(view); verdict.kind == kDropped) {
        lost_.push_back({&view, kDropped});
      } else if (WasAbandoned(survey_, view.record) == Abandoned::kYes) {
        abandoned_.push_back(view.record);
      } else {
        claimants.emplace_back(&view, std::move(verdict));
      }
    }
    const auto claim = [](const auto& claimant) {
      return std::pair(claimant.second.kind, claimant.first->replicas.size());
    };
    std::ranges::sort(claimants, std::greater(), claim);
    const bool tied = claimants.size() > 1 && claim(claimants[0]) == claim(claimants[1]);
    for (auto& [view, verdict] : claimants) {
      const std::string& name = view->record.name;
      if (std::exchange(taken, true)) {
        rebuilt_.frozen.push_back({name, kNameTaken, Remedy::kDrop});
        continue;
      }
      if (tied && verdict.kind == kWhole) verdict = {kUnheard, kNameTaken};
      const auto revives = [&record = view->record](const std::string& given) {
        return Covers(given, record);
      };
      const bool covered =
          verdict.kind == kUnheard || std::ranges::any_of(consent_.revive, revives);
      if (verdict.kind == kWhole || (accept_loss_ && covered)) {
        lost_.push_back({view, verdict.kind});
        if (verdict.kind != kWhole) losses_.push_back(fmt::format("{}: {}", name, verdict.why));
      } else {
        const Remedy doubtful = unheard_.empty() ? Remedy::kReviveOrDrop : Remedy::kWait;
        rebuilt_.frozen.push_back(
            {name, verdict.why, verdict.kind == kUnheard ? Remedy::kAcceptLoss : doubtful});
      }
    }
  }

  [[nodiscard]] Result<> CheckShown() const {
    if (!consent_.shown) return {};
    const std::set<std::string> shown(consent_.shown->begin(), consent_.shown->end());
    for (const std::string& loss : losses_) {
      if (shown.contains(loss)) continue;
      return Fail(ErrorKind::kInvalid, "this is new since you were asked, so nothing was done: {}",
                  loss);
    }
    return {};
  }

  Task<Result<>> PutBackDirectory() {
    catalog::Catalog& catalog = cluster_.catalog();
    const catalog::Directory& directory = cluster_.directory();
    NEAP_CO_TRY(co_await cluster_.Persevere([&] { return catalog.RaiseFormat(recalled_.format); }));
    std::vector<catalog::Node> nodes;
    for (const catalog::Node& node : recalled_.nodes) {
      const bool known = directory.Knows(node.name);
      if (!known && !node.removed) ++rebuilt_.nodes;
      if (!known || node.version > 0) nodes.push_back(node);
      // The notes of missed orders are tombstones too, under names that no node can have.
      if (node.removed && !node.clean && node.role == catalog::Role::kHost &&
          !directory.Removed(node.name) && catalog::CheckName("host", node.name)) {
        NEAP_CO_TRY(
            co_await cluster_.Persevere([&] { return RecallUnreadRemoval(cluster_, node.name); }));
      }
      // It has registered again, and no version shows that it had missed its drain.
      const catalog::Node* const listed = directory.Find(node.name);
      if (!survey_.marks.rebuilt && partial_ && listed != nullptr && listed->version == 0 &&
          !listed->draining && node.version == 0 && node.draining && !node.removed &&
          node.role == catalog::Role::kHost) {
        NEAP_CO_TRY(
            co_await cluster_.Persevere([&] { return catalog.SetDraining(node.name, true); }));
      }
    }
    NEAP_CO_TRY(co_await ForEach(nodes.size(), kAtOnce, [&](std::size_t i) {
      return cluster_.Persevere([&, i] { return catalog.PutBack(nodes[i]); });
    }));
    co_return co_await cluster_.Persevere([&] { return catalog.PutBack(recalled_.settings); });
  }

  // Of those that no host has a record of.
  Task<Result<>> PutBackTombstones() {
    std::set<DbId> held;
    for (const DatabaseView& view : survey_.databases) held.insert(view.record.id);
    std::vector<const Database*> records;
    for (const auto& [id, record] : tombstones_) {
      if (!held.contains(id)) records.push_back(&record);
    }
    co_return co_await ForEach(records.size(), kAtOnce, [&](std::size_t i) -> Task<Result<>> {
      NEAP_CO_TRY(co_await cluster_.Persevere(
          [&] { return cluster_.catalog().Create(*records[i], life_); }));
      co_return {};
    });
  }

  Task<Result<>> PutBack(Lost lost) {
    Database record = lost.view->record;
    // One that is revived must get past the notes of what it has missed.
    if (lost.kind != kWhole) record.version = VersionPastNotes(survey_, record);
    record.version += catalog::kLeap;
    EndOverride(record);
    record.former_holders.reset();  // A later record, which was lost, may have had more.
    NoteLostFolders(record, *lost.view, displaced_, TimeOf(survey_));
    if (lost.kind != kWhole) Overrule(record, TimeOf(survey_));
    if (lost.kind == kDropped) {
      if (tombstones_.contains(record.id)) TakeEndFrom(tombstones_.at(record.id), record);
      record.dropped = true;
      record.passwords.clear();
      record.live_import.reset();
    } else if (lost.kind != kWhole) {
      record.config.primary.clear();
    }
    NEAP_CO_LET(const Database named,
                co_await PutBackAndNote(cluster_, survey_, *lost.view, record, life_));
    if (named.id == record.id) {
      present_.erase(WholeId(record));
      put_back_.insert(WholeId(record));
      cluster_.Report(fmt::format("put back {} databases", put_back_.size()));
    } else {
      rebuilt_.frozen.push_back({record.name, kNameTaken, Remedy::kDrop});
    }
    co_return {};
  }

  // A host that started during the rebuild may have looked for its records before they were back.
  Task<Result<>> NoteLatecomers() {
    NEAP_CO_LET(Displaced late, co_await FindDisplacedHosts(cluster_, survey_));
    std::erase_if(late, [this](const auto& host) { return displaced_.contains(host.first); });
    co_return co_await ForEach(lost_.size(), kAtOnce, [&](std::size_t i) -> Task<Result<>> {
      const DatabaseView& lost = *lost_[i].view;
      if (std::ranges::none_of(late, [&](auto& host) { return Holds(lost.record, host.first); }))
        co_return {};
      const Result<Database> noted =
          co_await cluster_.Update(lost.record.id, [&](Database& record) {
            NoteLostFolders(record, lost, late, TimeOf(survey_));
            return Result<>();
          });
      // Its name may have been taken.
      if (!noted && noted.error().kind != ErrorKind::kNotFound) co_return Failure(noted.error());
      co_return {};
    });
  }

  // Giving up names does not show that the silent hosts have nothing.
  Task<Result<>> NoteUnheard() {
    const bool gives_up = accept_loss_ && (partial_ || !survey_.marks.reserved.empty());
    for (const HostView& host : survey_.hosts) {
      const bool noted = survey_.marks.unheard.contains(host.node.name);
      if (host.heard() ? !noted : noted || !gives_up) continue;
      NEAP_CO_TRY(co_await cluster_.Persevere(
          [&] { return cluster_.catalog().SetUnheard(host.node.name, !host.heard()); }));
    }
    co_return {};
  }

  Task<Result<>> SetReserved(std::vector<std::string> names, bool reserved) {
    co_return co_await ForEach(names.size(), kAtOnce, [&](std::size_t i) {
      return cluster_.Persevere(
          [&, i] { return cluster_.catalog().SetReserved(names[i], reserved, life_); });
    });
  }

  // Reserves the names of the databases that are still out, leaves the mark, and releases the rest.
  // While a host is unheard, one that has not been seen this time may still be out.
  Task<Result<>> SettleNames() {
    NEAP_CO_LET(const std::set<std::string> before,
                co_await cluster_.Persevere([&] { return cluster_.catalog().ReservedNames(); }));
    std::set<std::string> kept;
    if (!unheard_.empty() && !accept_loss_) {
      kept = before;
      for (const DatabaseView& view : survey_.databases) {
        if (!view.record.dropped) kept.erase(view.record.name);
      }
      if (kept.contains(kEveryName)) rebuilt_.unheard = unheard_;
    }
    for (const Rebuilt::Frozen& frozen : rebuilt_.frozen) kept.insert(frozen.name);
    // The copy of a rewind stands for the name that it has claimed too.
    for (const DatabaseView& view : survey_.databases) {
      const std::optional<catalog::NameClaim>& claim = view.record.archiving.claim;
      if (claim && kept.contains(view.record.name)) kept.insert(claim->name);
    }

    std::vector<std::string> added;
    std::vector<std::string> released;
    std::ranges::set_difference(kept, before, std::back_inserter(added));
    std::ranges::set_difference(before, kept, std::back_inserter(released));
    NEAP_CO_TRY(co_await SetReserved(std::move(added), true));
    NEAP_CO_TRY(co_await cluster_.Persevere(
        [&] { return cluster_.catalog().MarkRebuilt(TimeOf(survey_)); }));
    co_return co_await SetReserved(std::move(released), false);
  }

  // A host that first saw the new etcd with this mark in it can't tell that from a snapshot's.
  Task<Result<>> CheckThawed() {
    std::vector<NodeName> hosts;
    for (const HostView& host : survey_.hosts) {
      if (host.report && !host.reach.catalog_silent) hosts.push_back(host.node.name);
    }
    for (const auto& report : co_await cluster_.CallAll(hosts, host::DescribeHost{})) {
      if (!report || !report->frozen) continue;
      NEAP_CO_TRY(co_await cluster_.catalog().MarkRebuilt(TimeOf(survey_)));
      co_return NotYet("{} has yet to see that the catalog is rebuilt", report->name);
    }
    co_return {};
  }

  Cluster& cluster_;
  const bool accept_loss_;
  const Consent consent_;
  Recalled recalled_;
  Survey survey_;
  std::vector<NodeName> unheard_;
  bool partial_ = false;  // It was lost, and no rebuild since has heard from every host.
  std::vector<Lost> lost_;
  std::vector<Database> abandoned_;
  std::map<DbId, Database> tombstones_;  // Of what rewinds have replaced.
  std::string life_;
  Displaced displaced_;
  std::vector<std::string> losses_;
  // Whole databases. One that had any partition put back does not count as present.
  std::set<DbId> put_back_;
  std::set<DbId> present_;
  Rebuilt rebuilt_;
};

}  // namespace

Task<Result<std::vector<std::string>>> ListLosses(Cluster& cluster, Consent consent) {
  Rebuild rebuild(cluster, true, std::move(consent));
  NEAP_CO_TRY(co_await rebuild.Plan());
  co_return rebuild.losses();
}

Task<Result<Rebuilt>> RebuildCatalog(Cluster& cluster, bool accept_loss, Consent consent) {
  Rebuild rebuild(cluster, accept_loss, std::move(consent));
  co_return co_await rebuild.Run();
}

}  // namespace neap::admin
