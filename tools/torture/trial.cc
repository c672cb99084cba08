#include "torture/trial.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "audit/checker.h"
#include "audit/workload.h"
#include "base/rare.h"
#include "torture/invariants.h"
#include "torture/markers.h"
#include "torture/nemesis.h"
#include "torture/tracer.h"

namespace neap::torture {
namespace {

constexpr Duration kCheckGap = 250ms;
// Once the faults stop. Serving takes at most the wait of a replica that reaches nobody and a few
// timeouts; settling may also take the longest probation.
constexpr Duration kServeWithin = 20s;
constexpr Duration kSettleWithin = 60s;

audit::Workload::Options LoadOn(const Cluster& cluster) {
  const Setup& setup = cluster.setup();
  return {.hosts = cluster.ClientAddresses(),
          .tenants = {cluster.tenants().begin(), cluster.tenants().end()},
          .clients = setup.clients,
          .keys = setup.keys,
          .value_bytes = setup.value_bytes,
          .think = setup.think,
          .patience = 5s};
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
        nemesis_(cluster_) {}

  Result<Totals> Run() {
    spdlog::info("{}", setup_.Describe());
    Result<> lived = Storm().and_then([&] { return Recover(); }).and_then([&] { return Rest(); });
    if (!lived) TraceReplicas();
    // A wrong answer matters more than whatever else went wrong.
    NEAP_TRY(audit::Check(workload_.history()));
    NEAP_TRY(std::move(lived));
    const auto count = [&](audit::Outcome outcome) { return Count(workload_.history(), outcome); };
    return Totals{world_.elapsed(),
                  world_.timeline().events_run(),
                  nemesis_.faults(),
                  count(audit::Outcome::kOk),
                  count(audit::Outcome::kRefused),
                  count(audit::Outcome::kUnknown),
                  markers_.purged()};
  }

 private:
  Result<> Storm() {
    workload_.Start();
    for (const Tenant& tenant : cluster_.tenants()) markers_.Start(tenant);
    while (world_.elapsed() < setup_.storm) {
      NEAP_TRY(Watch(world_.random().Between(0s, 2 * setup_.fault_gap)));
      nemesis_.Strike();
    }
    NEAP_TRY(Watch(world_.random().Between(0s, 2s)));
    nemesis_.Relent();
    return {};
  }

  Result<> Recover() {
    spdlog::info("the faults have stopped");
    NEAP_TRY(Watch(1s));
    workload_.Stop();
    std::optional<Result<>> read_back;
    Scope reading;
    reading.Spawn([](Task<Result<>> task, std::optional<Result<>>& out) -> Task<> {
      out = co_await task;
    }(workload_.ReadBack(kServeWithin), read_back));
    while (!read_back) {
      NEAP_TRY(Watch(kCheckGap));
      AcceptLossIfStuck();
    }
    NEAP_TRY(std::move(*read_back));
    return Eventually(kSettleWithin, [this] { return CheckSettled(cluster_); });
  }

  // Nothing more is sent, so the purge has to happen unprompted.
  Result<> Rest() {
    spdlog::info("the cluster has settled");
    markers_.Stop();
    const Duration interval = setup_.cluster.defaults.interval;
    const Duration lateness = Scale(interval, 0.6) + 1s;
    const Instant rested = world_.WallTime();
    NEAP_TRY(Watch(lateness));
    for (Instant due{}; due < rested + 1s;) {
      NEAP_TRY(Watch(1s));
      due = world_.WallTime() - interval - lateness;
      NEAP_TRY(markers_.CheckGone(due));
    }
    NEAP_TRY(Eventually(interval, [this] { return CheckFiles(cluster_); }));
    return world_.Run(workload_.ReadBack(kServeWithin));
  }

  // With only two replicas in sync, and one of those damaged, the other must not lead alone after a
  // restart. An operator who knows which is which loses nothing by the override.
  void AcceptLossIfStuck() {
    const Node* const victim = nemesis_.victim();
    for (const catalog::Database& record : cluster_.Records()) {
      std::vector<NodeName> others = record.config.in_sync;
      if (victim == nullptr || std::erase(others, victim->name()) == 0 || others.size() != 1)
        continue;
      if (record.accept_loss_on ||
          StandingOf(*victim, record.id) != replication::Standing::kUnsound ||
          StandingOf(cluster_.Host(others[0]), record.id) != replication::Standing::kRestarted) {
        continue;
      }
      spdlog::warn("an operator accepts loss for {} on {}", record.name, others[0]);
      catalog::Database next = record;
      next.accept_loss_on = others[0];
      (void)world_.Run(cluster_.catalog().Swap(record, next));
    }
  }

  static std::optional<replication::Standing> StandingOf(const Node& node, DbId id) {
    const replication::Replica* replica =
        node.host == nullptr ? nullptr : node.host->replicas().Find(id);
    if (replica == nullptr || !replica->confirmed()) return std::nullopt;
    return replica->store().standing();
  }

  // Runs the world, and checks what must hold at every moment.
  Result<> Watch(Duration duration) {
    for (; duration > 0s; duration -= kCheckGap) {
      world_.RunFor(std::min(duration, kCheckGap));
      NEAP_TRY(agreement_.Check(cluster_));
      NEAP_TRY(markers_.CheckClaims());
    }
    return {};
  }

  Result<> Eventually(Duration limit, const std::function<Result<>()>& check) {
    for (; limit > 0s && !check(); limit -= kCheckGap) NEAP_TRY(Watch(kCheckGap));
    return check();
  }

  void TraceReplicas() {
    for (const catalog::Database& record : cluster_.Records()) {
      spdlog::info("{} ({:016x}): epoch {} led by {}; in sync {}; wanted {}", record.name,
                   static_cast<std::uint64_t>(record.id), record.config.epoch,
                   record.config.primary, fmt::join(record.config.in_sync, " "),
                   fmt::join(record.wanted, " "));
      for (const Node* host : cluster_.hosts()) {
        const auto* replica =
            host->host == nullptr ? nullptr : host->host->replicas().Find(record.id);
        if (replica == nullptr) continue;
        const replication::Store& store = replica->store();
        const replication::History& history = store.history();
        spdlog::info(
            "  {}: {} in epoch {}, standing {}, log {}..{}..{} of epoch {}, {} files missing, "
            "purged through {:.3f}. {}",
            host->name(),
            replica->primary() != nullptr  ? "primary"
            : replica->backup() != nullptr ? "backup"
                                           : "no role",
            store.record().config.epoch, static_cast<int>(store.standing()), history.base(),
            history.committed(), history.last().index, history.last().epoch,
            store.holdings().missing_files(),
            ToSeconds(store.PurgedThrough().value_or(sim::kGenesis) - sim::kGenesis),
            replica->Obstacle());
      }
    }
  }

  sim::World world_;
  Tracer tracer_;
  Cluster cluster_;
  const Setup& setup_;
  audit::Workload workload_;
  Markers markers_;
  Agreement agreement_;
  Nemesis nemesis_;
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
