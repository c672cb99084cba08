#include "torture/trial.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>
#include <optional>

#include "audit/checker.h"
#include "audit/workload.h"
#include "torture/archives.h"
#include "torture/bystanders.h"
#include "torture/crowd.h"
#include "torture/expiring_fields.h"
#include "torture/heat.h"
#include "torture/inquest.h"
#include "torture/invariants.h"
#include "torture/lifetimes.h"
#include "torture/markers.h"
#include "torture/nemesis.h"
#include "torture/newcomer.h"
#include "torture/operator.h"
#include "torture/partitioned.h"
#include "torture/rivals.h"
#include "torture/siege.h"
#include "torture/splits.h"
#include "torture/tracer.h"
#include "torture/upgrader.h"
#include "torture/watchers.h"

namespace neap::torture {
namespace {

constexpr Duration kCheckGap = 250ms;
// Once the faults stop. Serving takes at most the wait of a replica that reaches nobody and a few
// timeouts; settling may also take the longest probation.
constexpr Duration kServeWithin = 20s;
constexpr Duration kSettleWithin = 60s;
// Of the interval, to work off the rewrites that are overdue.
constexpr double kCatchUpShare = 0.6;
// So one trial in ten has both.
constexpr double kSiegeShare = 0.6;
constexpr double kInquestShare = 0.5;
constexpr Duration kInquestLimit = 10min;
constexpr double kSlowBackupShare = 0.05;  // Of the sieges.
constexpr std::size_t kRequestsInSiege = 1000;
constexpr std::size_t kChasersInSiege = 4;

audit::Workload::Options LoadOn(const Cluster& cluster) {
  const Setup& setup = cluster.setup();
  return {.hosts = cluster.ClientAddresses(),
          .tenants = {cluster.tenants().begin(), cluster.tenants().end()},
          .clients = setup.clients,
          .chasers = setup.chasers,
          .keys = setup.keys,
          .value_bytes = setup.value_bytes,
          .think = setup.think};
}

class Trial {
 public:
  Trial(std::uint64_t seed, Trace trace)
      : world_(seed),
        tracer_(world_, trace == Trace::kOn),
        cluster_(world_, Setup::Draw(world_.random())),
        setup_(cluster_.setup()),
        workload_(cluster_.outside().runtime(), cluster_.outside().network(), LoadOn(cluster_)),
        markers_(cluster_),
        operator_(cluster_, workload_, markers_),
        upgrader_(cluster_),
        nemesis_(cluster_) {}

  Result<Totals> Run() {
    spdlog::info("{}", setup_.Describe());
    Result<> lived = Storm().and_then([&] { return Recover(); }).and_then([&] { return Rest(); });
    if (lived) lived = Relapse();
    if (!lived) TraceReplicas(cluster_);
    // A wrong answer matters more than whatever else went wrong.
    NEAP_TRY(audit::Check(workload_.history()));
    NEAP_TRY(audit::Check(splits_.history()));
    NEAP_TRY(std::move(lived));
    const auto count = [&](audit::Outcome outcome) { return Count(workload_.history(), outcome); };
    return Totals{world_.elapsed(),
                  world_.timeline().events_run(),
                  nemesis_.faults(),
                  count(audit::Outcome::kOk),
                  count(audit::Outcome::kRefused),
                  count(audit::Outcome::kUnknown) + count(audit::Outcome::kLapsed),
                  markers_.purged()};
  }

 private:
  Result<> Storm() {
    cluster_.SetTended(setup_.tended);
    workload_.Start();
    operator_.Start();
    rivals_.Start();
    lifetimes_.Start();
    expiring_fields_.Start();
    bystanders_.Start();
    newcomer_.Start();
    heat_.Start();
    crowd_.Start();
    partitioned_.Start();
    splits_.Start();
    archives_.Start();
    PlantMarkers();
    for (const Tenant& tenant : cluster_.tenants()) watchers_.Start(tenant);
    while (world_.elapsed() < setup_.storm) {
      NEAP_TRY(Watch(world_.random().Between(0s, 2 * setup_.fault_gap)));
      splits_.BeginOne();
      nemesis_.Strike();
    }
    NEAP_TRY(Watch(world_.random().Between(0s, 2s)));
    return Watch(nemesis_.Relent());
  }

  Result<> Recover() {
    spdlog::info("the faults have stopped");
    calm_ = true;
    heat_.Stop();
    crowd_.Stop();
    cluster_.SetTended(false);
    NEAP_TRY(Watch(1s));
    workload_.Stop();
    lifetimes_.Stop();
    expiring_fields_.Stop();
    bystanders_.Stop();
    newcomer_.Stop();
    partitioned_.Stop();
    splits_.Stop();
    operator_.Stop();
    rivals_.Stop();
    archives_.Stop();
    // Only what takes an operator may wait for one. Three replicas can spare a host.
    const bool unaided =
        !cluster_.catalog_lost && std::ranges::none_of(cluster_.hosts(), &Node::NeedsOperator) &&
        ((setup_.cluster.replicas >= 3 && !operator_.may_have_left_two_replicas()) ||
         std::ranges::none_of(cluster_.hosts(), &Node::destroyed));
    if (unaided) NEAP_TRY(Serves());
    cluster_.SetTended(true);
    std::vector<Task<Result<>>> tasks;
    if (!std::exchange(tidied_, true)) tasks.push_back(TidyUp());
    if (!unaided) tasks.push_back(workload_.ReadBack(kSettleWithin));
    NEAP_TRY(Await(AllSucceed(std::move(tasks))));
    NEAP_TRY(Eventually(kSettleWithin, [this] { return CheckSettled(cluster_); }));
    for (Node* host : cluster_.hosts()) host->unlabelled.clear();
    NEAP_TRY(Await(splits_.CheckFinished()));
    NEAP_TRY(Await(archives_.TidyUp()));
    NEAP_TRY(Await(partitioned_.TidyUp()));
    NEAP_TRY(Await(newcomer_.TidyUp()));
    return Await(bystanders_.TidyUp());
  }

  // A quota or a paused pool may rightly refuse writes.
  Result<> Serves() {
    const Duration deadline = world_.elapsed() + kServeWithin;
    NEAP_TRY(Await(workload_.ReadBack(kServeWithin)));
    const Probes writes(cluster_, Probes::Kind::kWrite);
    return Eventually(std::max(deadline - world_.elapsed(), kCheckGap), [&]() -> Result<> {
      for (const Tenant& tenant : cluster_.tenants()) {
        NEAP_LET(const catalog::Database record, cluster_.Record(tenant.id));
        if (writes.Last(tenant) > writes.began() || record.settings.max_bytes > 0 ||
            operator_.may_have_paused_pool())
          continue;
        return Fail(ErrorKind::kUnavailable, "a database takes no writes with no operator\n{}",
                    tenant.name);
      }
      return {};
    });
  }

  Task<Result<>> TidyUp() {
    co_await rivals_.TidyUp();
    co_return co_await operator_.TidyUp();
  }

  // Nothing more is sent, so the purge has to happen unprompted.
  Result<> Rest() {
    spdlog::info("the cluster has settled");
    markers_.Stop();
    watchers_.Stop();
    const Duration interval = setup_.cluster.defaults.interval;
    const Duration lateness = interval / 20 + 1s;
    const Instant rested = world_.WallTime();
    NEAP_TRY(Watch(Scale(interval, kCatchUpShare) + 1s));
    for (Instant due{}; due < rested + 1s;) {
      NEAP_TRY(Watch(1s));
      due = world_.WallTime() - interval - lateness;
      NEAP_TRY(markers_.CheckGone(due));
    }
    NEAP_TRY(Await(splits_.Drop()));
    NEAP_TRY(Await(archives_.Conclude()));
    // With many slices, some job's files are on their way in or out at every moment.
    NEAP_TRY(Await(operator_.SetPoolPaused(true)));
    NEAP_TRY(Eventually(interval - kCheckGap, [this] { return CheckFiles(cluster_); }));
    return Await(workload_.ReadBack(kServeWithin));
  }

  Result<> Relapse() {
    const double lot = world_.random().Fraction();
    const bool siege = lot >= 1 - kSiegeShare && setup_.cluster.replicas >= 3;
    const bool inquest = lot < kInquestShare;
    if (siege) NEAP_TRY(LaySiege().and_then([&] { return Recover(); }));
    if (siege && inquest) NEAP_TRY(Rest());
    return inquest ? HoldInquest() : Result<>();
  }

  // The pool works for an interval, and the operator leaves.
  Result<> Resume(bool with_markers) {
    NEAP_TRY(Await(operator_.SetPoolPaused(false)));
    if (with_markers) PlantMarkers();
    NEAP_TRY(Watch(setup_.cluster.defaults.interval));
    calm_ = false;
    cluster_.SetTended(false);
    return {};
  }

  // One or two last faults, which stay until operators have asked what is wrong.
  Result<> HoldInquest() {
    NEAP_TRY(Resume(false));
    Inquest inquest(cluster_, markers_);
    PlantMarkers();
    NEAP_TRY(Watch(1s));
    nemesis_.Persist(kInquestLimit);
    for (std::uint64_t faults = 1 + world_.random().Below(2); faults > 0; --faults)
      nemesis_.Strike();
    NEAP_TRY(Watch(inquest.incubation()));
    return Await(inquest.Hold());
  }

  // One fault that stays, while tenants write, or only read, or send nothing.
  Result<> LaySiege() {
    NEAP_TRY(Resume(true));
    Random& random = world_.random();
    constexpr std::array<std::optional<Probes::Kind>, 4> kLoads = {
        std::nullopt, Probes::Kind::kRead, Probes::Kind::kWrite, Probes::Kind::kWrite};
    const std::optional<Probes::Kind> load = kLoads[random.Below(kLoads.size())];
    spdlog::info("a siege begins, with {}", !load                         ? "no load"
                                            : load == Probes::Kind::kRead ? "reads"
                                                                          : "writes");
    if (load == Probes::Kind::kWrite) {
      workload_.SetPace(2 * Siege::kLength * setup_.clients / kRequestsInSiege, kChasersInSiege);
      workload_.Start();
      lifetimes_.Start();
    } else {
      markers_.Stop();
    }
    NEAP_TRY(Watch(random.Between(0s, 3s)));
    nemesis_.Persist(Siege::kLength + Siege::kLongestOutage);
    Plight plight;
    if (random.Chance(kSlowBackupShare)) {
      operator_.BackUpSlowly();
    } else {
      plight = nemesis_.Afflict();
    }
    siege_.emplace(cluster_, markers_, plight, load);
    NEAP_TRY(Watch(Siege::kLength));
    NEAP_TRY(siege_->Close());
    NEAP_TRY(Eventually(Siege::kLongestOutage, [this] { return siege_->CheckWrites(); }));
    siege_.reset();
    markers_.Stop();
    return Watch(nemesis_.Relent());
  }

  void PlantMarkers() {
    for (const Tenant& tenant : cluster_.tenants()) markers_.Start(tenant);
  }

  Result<> Await(Task<Result<>> task) {
    std::optional<Result<>> result;
    Scope scope;
    scope.Spawn([](Task<Result<>> inner, std::optional<Result<>>& out) -> Task<> {
      out = co_await inner;
    }(std::move(task), result));
    while (!result) NEAP_TRY(Watch(kCheckGap));
    return *result;
  }

  // Runs the world, and checks what must hold at every moment.
  Result<> Watch(Duration duration) {
    for (; duration > 0s; duration -= kCheckGap) {
      world_.RunFor(std::min(duration, kCheckGap));
      NEAP_TRY(agreement_.Check(cluster_));
      NEAP_TRY(CheckLeases(cluster_));
      NEAP_TRY(CheckGivenUp(cluster_));
      NEAP_TRY(markers_.CheckHostsClaims());
      NEAP_TRY(operator_.verdict());
      NEAP_TRY(rivals_.Check());
      NEAP_TRY(upgrader_.Check());
      NEAP_TRY(watchers_.verdict());
      NEAP_TRY(lifetimes_.verdict());
      NEAP_TRY(expiring_fields_.verdict());
      NEAP_TRY(bystanders_.verdict());
      NEAP_TRY(newcomer_.verdict());
      NEAP_TRY(crowd_.verdict());
      NEAP_TRY(partitioned_.verdict());
      NEAP_TRY(splits_.verdict());
      NEAP_TRY(archives_.verdict());
      if (siege_) NEAP_TRY(siege_->Check());
      if (calm_ && nemesis_.victim() != nullptr) operator_.AcceptLossIfStuck(*nemesis_.victim());
    }
    return {};
  }

  Result<> Eventually(Duration limit, const std::function<Result<>()>& check) {
    for (; limit > 0s && !check(); limit -= kCheckGap) NEAP_TRY(Watch(kCheckGap));
    return check();
  }

  sim::World world_;
  Tracer tracer_;
  Cluster cluster_;
  const Setup& setup_;
  audit::Workload workload_;
  Markers markers_;
  Lifetimes lifetimes_{cluster_};
  ExpiringFields expiring_fields_{cluster_};
  Bystanders bystanders_{cluster_};
  Heat heat_{cluster_};
  Crowd crowd_{cluster_};
  Operator operator_;
  Newcomer newcomer_{cluster_, operator_};
  Rivals rivals_{cluster_, markers_};
  Partitioned partitioned_{cluster_, operator_, markers_};
  Splits splits_{cluster_, operator_, markers_};
  Archives archives_{cluster_, workload_, markers_, operator_};
  Upgrader upgrader_;
  Watchers watchers_{cluster_};
  Agreement agreement_;
  bool calm_ = false;
  bool tidied_ = false;  // After the storm. Later faults leave nothing for an operator to undo.
  Nemesis nemesis_;
  std::optional<Siege> siege_;
};

}  // namespace

void Totals::Add(const Totals& more) {
  simulated += more.simulated;
  events += more.events;
  faults += more.faults;
  operations_ok += more.operations_ok;
  operations_refused += more.operations_refused;
  operations_unknown += more.operations_unknown;
  markers_purged += more.markers_purged;
}

std::string Totals::Describe() const {
  return fmt::format(
      "{:.0f} s simulated, {} events, {} faults; operations: {} ok, {} refused, {} unknown; {} "
      "markers purged in time",
      ToSeconds(simulated), events, faults, operations_ok, operations_refused, operations_unknown,
      markers_purged);
}

Result<Totals> RunTrial(std::uint64_t seed, Trace trace) { return Trial(seed, trace).Run(); }

}  // namespace neap::torture
