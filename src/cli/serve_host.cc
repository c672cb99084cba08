// cli/serve_host.cc: a host on a real disk, and its metrics.
#include "cli/metrics.h"
#include "cli/service.h"
#include "host/host.h"
#include "os/disk.h"
#include "os/process.h"

namespace neap::cli {
namespace {

void AddState(Metrics& metrics, const host::HostReport& report) {
  metrics.Gauge("info", "The host's version.", 1, {{"version", report.version}});
  metrics.Gauge("replicas", "Replicas that it holds.", report.replicas);
  metrics.Gauge("primaries", "Databases that it leads.", report.primaries);
  metrics.Gauge("disk_free_bytes", "Free space on its disk.", report.disk.free_bytes);
  metrics.Gauge("disk_size_bytes", "The size of its disk.", report.disk.total_bytes);
  metrics.Gauge("log_stall_seconds", "The age of the oldest pending sync of its log.",
                ToSeconds(report.log_stalled_for));
  metrics.Gauge("log_memory_bytes", "Log entries kept in memory.", report.log_memory_bytes);
  metrics.Gauge("cache_bytes", "Blocks in its cache.", report.cache_bytes);
}

void AddTenants(Metrics& metrics, const redis::Counters& counters) {
  metrics.Gauge("connections", "Tenants' open connections.", counters.connections);
  metrics.Gauge("buffered_bytes", "Unfinished requests and unread replies.",
                counters.buffered_bytes);
  metrics.Count("commands", "Tenants' commands.", counters.commands);
  metrics.Count("refused_batches", "Batches of commands that were not done.",
                counters.refused_batches);
  metrics.Count("unknown_batches", "Batches of writes with an unknown outcome.",
                counters.unknown_batches);
  metrics.Count("failed_logins", "Wrong database names or passwords.", counters.failed_logins);
  metrics.Count("limit_refusals", "Requests and connections past a limit.",
                counters.limit_refusals);
}

void AddEngines(Metrics& metrics, const engine::Counters& counters) {
  metrics.Count("logged_bytes", "Writes logged as a primary.", counters.logged_bytes);
  metrics.Count("slowed_writes", "Writes that were held back.", counters.writes_slowed);
  metrics.Count("refused_writes", "Writes that were refused.", counters.writes_refused);
  metrics.Count("flushes", "Flushes.", counters.flushes);
  metrics.Count("failed_flushes", "Flushes that failed.", counters.flush_failures);
  metrics.Count("flushed_bytes", "Files written by flushes.", counters.flush_output_bytes);
  for (const auto& [kind, jobs, input, output] :
       {std::tuple("merge", counters.merges, counters.merge_input_bytes,
                   counters.merge_output_bytes),
        std::tuple("rewrite", counters.rewrites, counters.rewrite_input_bytes,
                   counters.rewrite_output_bytes)}) {
    metrics.Count("finished_jobs", "Jobs that the pool finished for it.", jobs, {{"kind", kind}});
    metrics.Count("job_input_bytes", "Files that went into them.", input, {{"kind", kind}});
    metrics.Count("job_output_bytes", "Files that came out of them.", output, {{"kind", kind}});
  }
  metrics.Count("refused_jobs", "Jobs that the pool refused.", counters.jobs_refused);
  metrics.Count("failed_jobs", "Jobs that failed.", counters.jobs_failed);
}

void AddReplication(Metrics& metrics, const replication::Counters& counters) {
  metrics.Count("elections", "Databases that it took over.", counters.elections);
  metrics.Count("handovers", "Databases that it handed over.", counters.handovers);
  metrics.Count("evictions", "Backups that it dropped from in-sync sets.", counters.evictions);
  metrics.Count("admissions", "Backups that it added to in-sync sets.", counters.admissions);
  metrics.Count("snapshots_sent", "Backups that it caught up by files.", counters.snapshots_sent);
  metrics.Count("repaired_files", "Damaged or missing files fetched again.",
                counters.files_repaired);
}

host::Options OptionsFor(const NodeConfig& config) {
  return {.self = {.name = config.name,
                   .zone = config.zone,
                   .peer = config.peer,
                   .client = config.client,
                   .http = config.http},
          .memory_bytes = config.memory_bytes.value_or(DefaultMemoryBytes(os::MemoryBytes())),
          .cache_bytes = config.cache_bytes.value_or(DefaultCacheBytes(os::MemoryBytes()))};
}

class HostService final : public Service {
 public:
  HostService(os::Environment& environment, std::unique_ptr<io::Disk> disk,
              const NodeConfig& config)
      : disk_(std::move(disk)),
        host_(environment.runtime(), *disk_, environment.network(), environment.consensus(),
              OptionsFor(config)) {}

  Task<Result<>> Run() override { return host_.Run(); }
  Task<> HandOver() override { return host_.HandOver(); }

  [[nodiscard]] bool ready() override {
    const replication::Context& context = host_.replicas().context();
    return host_.replicas().listed() && context.directory.Find(context.self) != nullptr &&
           !context.condition.leaving;
  }

  [[nodiscard]] std::string ReportMetrics() override {
    const host::HostReport report = host_.Report();
    Metrics metrics("neap_host_");
    AddState(metrics, report);
    AddTenants(metrics, report.tenants);
    AddEngines(metrics, report.engines);
    AddReplication(metrics, report.replication);
    return metrics.Text();
  }

 private:
  std::unique_ptr<io::Disk> disk_;
  host::Host host_;
};

}  // namespace

Result<std::unique_ptr<Service>> MakeHost(os::Environment& environment, const NodeConfig& config) {
  NEAP_LET(auto disk, os::OpenDisk(environment.runtime(), config.dir));
  return std::make_unique<HostService>(environment, std::move(disk), config);
}

}  // namespace neap::cli
