#include "host/health/cpu_meter.h"

#include <limits>
#include <numeric>

#include "host/reports/traffic.h"

namespace neap::host {
namespace {

using control::CpuWindow;

// A read and a write of the client's socket, which its tenant's line is not charged.
constexpr std::uint64_t kBatchCostNs = 4000;
// See CpuWindow::Add.
constexpr double kMostScale = 8;
// A quieter host doesn't go through its tenants.
constexpr double kLeastCores = 0.1;

// The host may only forward most of a tenant's requests. So no more of the tenant's work counts as
// a partition's than this many times what the partition's primary did.
constexpr double kWorkPerPrimaryWork = 4;

struct TenantsWork {
  std::uint64_t loop_ns = 0;
  std::uint64_t desks_ns = 0;
};
using Work = absl::flat_hash_map<DbId, TenantsWork>;

std::uint64_t WorkNs(const tenancy::Share& share) {
  const auto count = [](const Histogram& times) {
    return std::reduce(times.counts.begin(), times.counts.end());
  };
  return share.line.charged() +
         kBatchCostNs * (count(share.traffic.read_times) + count(share.traffic.write_times));
}

// By the id of their first.
std::map<DbId, std::vector<DbId>> PartitionsLed(const replication::Replicas& replicas) {
  std::map<DbId, std::vector<DbId>> led;
  for (const auto& [id, replica] : replicas.all()) {
    if (replica->primary() == nullptr) continue;
    if (const auto& partition = replica->record().partition) led[partition->first].push_back(id);
  }
  return led;
}

// Since `work` was noted, which it is anew.
Task<std::vector<control::DatabaseCpu>> Estimate(replication::Replicas& replicas,
                                                 const tenancy::Shares& shares, Work& work,
                                                 Duration passed) {
  io::Runtime& runtime = replicas.context().runtime;
  const auto led_here = PartitionsLed(replicas);
  const Work before = std::exchange(work, {});
  std::vector<control::DatabaseCpu> estimates;
  const auto add = [&](DbId id, double ns) {
    if (ns > 0) estimates.push_back({id, ns / 1e9 / ToSeconds(passed)});
  };
  co_await VisitShares(runtime, shares, [&](const std::string&, DbId id, tenancy::Share& share) {
    const TenantsWork now = work[id] = {WorkNs(share), share.traffic.work_ns};
    auto partitions = std::exchange(share.partitions_work_ns, {});
    const auto then = before.find(id);
    if (then == before.end() || now.loop_ns <= then->second.loop_ns) return;
    const auto all = static_cast<double>(now.loop_ns - then->second.loop_ns);
    // Desks don't say which partition they read.
    if (const auto ids = led_here.find(id);
        ids != led_here.end() && now.desks_ns > then->second.desks_ns) {
      for (const DbId partition : ids->second)
        partitions[partition] += (now.desks_ns - then->second.desks_ns) / ids->second.size();
    }
    double led = 0;
    for (const auto& [partition, ns] : partitions) led += static_cast<double>(ns);
    if (led == 0) return add(id, all);
    const double scale = std::min(all / led, kWorkPerPrimaryWork);
    for (const auto& [partition, ns] : partitions) add(partition, scale * static_cast<double>(ns));
    add(DbId{}, all - scale * led);
  });
  // Their sum must not depend on the order of a hash table.
  std::ranges::sort(estimates, {}, [](const auto& each) { return std::pair(each.id, each.cores); });
  co_return estimates;
}

Task<> TellController(replication::Context& context) {
  std::ignore = co_await context.Call(context.directory.controller(),
                                      control::HostIsHot{context.self}, CpuWindow::kSample);
}

Task<Result<control::CpuUse>> Ready(control::CpuUse use) { co_return use; }

}  // namespace

Task<> MeterCpu(replication::Replicas& replicas, const tenancy::Shares& shares,
                rpc::Handlers& handlers, bool restless) {
  io::Runtime& runtime = replicas.context().runtime;
  const auto window = std::make_shared<CpuWindow>();
  handlers.On<control::GetCpuUse>([window, &replicas](rpc::Channel&, control::GetCpuUse) {
    return Ready(window->Summarize([&](DbId id) { return replicas.PrimaryOf(id) != nullptr; }));
  });
  Work work;
  Scope telling;
  while (true) {
    const Uptime began = runtime.Now();
    const Duration worked = runtime.Worked();
    co_await io::Sleep(runtime, CpuWindow::kSample);
    const Duration passed = runtime.Now() - began;
    const double cores = ToSeconds(runtime.Worked() - worked) / ToSeconds(passed);
    std::vector<control::DatabaseCpu> estimates;
    if (cores >= kLeastCores) {
      estimates = co_await Estimate(replicas, shares, work, passed);
    } else {
      work.clear();
    }
    window->Add(cores, estimates, restless ? std::numeric_limits<double>::max() : kMostScale);
    if (window->hot() && runtime.format() >= Format::kV6 && telling.empty())
      telling.Spawn(TellController(replicas.context()));
  }
}

}  // namespace neap::host
