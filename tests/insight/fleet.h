// A survey of a fleet in which all is well, for tests to spoil.
#pragma once

#include "admin/survey.h"

namespace neap::insight {

inline constexpr Instant kNow = Instant{} + std::chrono::days(20000);
inline constexpr Duration kWeek = std::chrono::days(7);
inline constexpr std::uint64_t kDatabaseBytes = 80 * kGiB;

inline admin::DatabaseView WellDatabase(std::size_t number, const std::vector<NodeName>& hosts) {
  const std::string name = fmt::format("tenant-{}", number);
  admin::DatabaseView view{
      .record = {.name = name,
                 .settings = {.identity = schedule::IdentityOf(name), .interval = kWeek},
                 .wanted = hosts,
                 .config = {1, hosts[0], hosts}},
      .in_catalog = true,
      .asked = kNow};
  for (const NodeName& host : hosts) {
    view.record.holders.push_back({host, kNow - 24h});
    view.replicas[host] = {
        .role = host::Role::kFollower, .bytes = kDatabaseBytes, .purged_through = kNow - 24h};
  }
  host::ReplicaReport& primary = view.replicas[hosts[0]];
  primary.role = host::Role::kPrimary;
  primary.serving = true;
  primary.engine = engine::EngineReport{
      .families = {{.name = "default", .bytes = kDatabaseBytes, .slices = 80}}};
  return view;
}

// Its pool can do twice the average load.
inline admin::Survey WellFleet(std::size_t hosts, std::size_t workers, std::size_t databases) {
  admin::Survey survey{.taken = kNow};
  const admin::Exchange exchange{kNow - 1ms, kNow + 1ms};
  for (std::size_t i = 0; i < hosts; ++i) {
    survey.hosts.push_back(
        {{.name = fmt::format("host-{}", i), .peer = fmt::format("machine-{}:1", i)},
         host::HostReport{
             .version = "1.0", .wall_time = kNow, .disk = {kGiB, kGiB}, .format = kNewestFormat},
         exchange});
  }
  const double capacity = 2.0 * databases * kDatabaseBytes / ToSeconds(kWeek) / workers;
  for (std::size_t i = 0; i < workers; ++i) {
    survey.workers.push_back(
        {{.name = fmt::format("worker-{}", i), .role = catalog::Role::kWorker},
         pool::WorkerStats{
             .slots = 4, .capacity_bytes_per_s = capacity, .version = "1.0", .wall_time = kNow},
         exchange});
  }
  const auto host = [&](std::size_t i) { return survey.hosts[i % hosts].node.name; };
  for (std::size_t i = 0; i < databases; ++i) {
    survey.databases.push_back(WellDatabase(i, {host(i), host(i + 1), host(i + 2)}));
  }
  return survey;
}

inline engine::EngineReport& EngineOf(admin::DatabaseView& view) {
  return *view.replicas[view.record.config.primary].engine;
}

// Every slice is a day past its deadline.
inline void MakeOverdue(admin::DatabaseView& view) {
  for (catalog::Holder& holder : view.record.holders) {
    view.replicas[holder.host].purged_through = holder.purged_through = kNow - kWeek - 24h;
  }
}

}  // namespace neap::insight
