#include "cli/serve/host_metrics.h"

#include "cli/serve/metrics.h"
#include "cli/serve/spending_metrics.h"
#include "insight/schedule.h"

namespace neap::cli {
namespace {

void AddState(Metrics& metrics, const host::HostReport& report) {
  metrics.Gauge("info", "The host's version.", 1, {{"version", report.version}});
  metrics.Gauge("time_seconds", "Its clock.", ToUnixSeconds(report.wall_time));
  metrics.Gauge("uptime_seconds", "How long it has run.", ToSeconds(report.uptime));
  metrics.Gauge("open_file_limit", "Its limit on files and connections.",
                report.open_file_limit.value_or(0));
  metrics.Gauge("catalog_wound_back", "1 if the catalog is older than its replicas.",
                report.wound_back);
  metrics.Gauge("catalog_frozen", "1 if etcd was replaced, and has yet to be rebuilt.",
                report.frozen);
  metrics.Gauge("stray_replicas", "Its replicas of databases that the catalog lacks.",
                report.strays);
  metrics.Times("fsync_duration", "Commits of its log.", report.syncs.all);
  metrics.Gauge("replicas", "Replicas that it holds.", report.replicas);
  metrics.Gauge("primaries", "Databases that it leads.", report.primaries);
  metrics.Gauge("disk_free_bytes", "Free space on its disk.", report.disk.free_bytes);
  metrics.Gauge("disk_size_bytes", "The size of its disk.", report.disk.total_bytes);
  metrics.Gauge("disk_free_inodes", "Files that its disk can still take.", report.disk.free_inodes);
  metrics.Gauge("disk_inodes", "Files that its disk can hold, or 0.", report.disk.total_inodes);
  const bool no_inodes = report.disk.short_of_inodes(report.condition.disk_low);
  for (const auto& [lacks, full] : {std::pair("space", report.condition.disk_low && !no_inodes),
                                    std::pair("inodes", no_inodes)}) {
    metrics.Gauge("disk_full", "1 if its databases refuse to grow.", full, {{"lacks", lacks}});
  }
  metrics.Gauge("slow", "1 if it has stepped aside for being slow.", !report.slowness.empty());
  const auto failed = [](const host::FolderReport& folder) { return !folder.failure.empty(); };
  metrics.Gauge("disk_failing", "1 if a disk of its keeps failing, or it is doing without one.",
                !report.disk_trouble.empty() || std::ranges::any_of(report.folders, failed));
  for (const host::FolderReport& folder : report.folders) {
    metrics.Gauge("folder_replicas", "Replicas in each data folder.", folder.replicas,
                  {{"folder", folder.path}, {"in_use", folder.in_use ? "true" : "false"}});
  }
  metrics.Gauge("unreachable_databases",
                "On the controller, those none of whose in-sync replicas answer.",
                report.unreachable_databases);
  metrics.Gauge("log_stall_seconds", "The age of the oldest pending sync of its log.",
                ToSeconds(report.log_stalled_for));
  metrics.Gauge("log_memory_bytes", "Log entries kept in memory.", report.log_memory_bytes);
  metrics.Gauge("cache_bytes", "Blocks and rows in its cache.", report.cache_bytes);
}

void AddCensus(Metrics& metrics, const host::Census& census) {
  metrics.Gauge("waiting_replicas", "Replicas that neither serve nor back a primary.",
                census.waiting_replicas);
  metrics.Gauge("degraded_databases", "Those that it leads with a copy too few.", census.degraded);
  metrics.Gauge("slowed_databases", "Those whose writes are held back.", census.slowed);
  metrics.Gauge("late_databases", "Those with a rewrite that is later than promised.", census.late);
  metrics.Gauge("led_bytes", "One copy of the databases that it leads.", census.bytes);
  metrics.Gauge("due_bytes", "Slices whose rewrite is due and not finished.", census.due_bytes);
  metrics.Gauge("catch_up_bytes", "Slices that are overdue since an outage.",
                census.catch_up_bytes);
  metrics.Gauge("purge_age_ratio", "The age of its least purged slice, in intervals.",
                census.oldest_purge);
}

void AddArchive(Metrics& metrics, const archive::Lag& lag) {
  metrics.Gauge("archive_behind_databases", "Those with a change that should be archived by now.",
                lag.behind);
  metrics.Gauge("archive_lag_seconds", "The age of the oldest change that is not archived.",
                ToSeconds(lag.oldest_change));
  metrics.Gauge("archive_late_databases", "Those whose deleted data is late to leave the archive.",
                lag.late);
  metrics.Gauge("archive_failing", "1 if its work on the archive is failing.",
                !lag.trouble.empty());
  metrics.Count("archived_bytes", "Files that it uploaded to the archive.", lag.uploaded_bytes);
  metrics.Count("archive_requests", "Calls to the archive's store.", lag.requests);
}

void AddDesks(Metrics& metrics, const redis::DeskCounters& desks) {
  metrics.Gauge("desks", "Threads that serve tenants beside its loop.", desks.open);
  metrics.Gauge("desk_connections", "Connections that those have.", desks.connections);
  metrics.Count("desk_commands", "Reads that those have answered themselves.", desks.commands);
}

void AddPool(Metrics& metrics, const host::HostReport& report,
             const catalog::ClusterSettings& settings) {
  const std::optional<schedule::PoolClock> clock = insight::ClockOf(settings);
  metrics.Gauge("pool_crowding_ratio", "The pool's load outside office hours, over its average.",
                clock ? clock->full_speed() : 1);
  metrics.Gauge("rewrite_load_bytes_per_second",
                "The bytes of each database that it leads, over its interval.",
                report.nominal_bytes_per_s);
  AddSpending(metrics, report.spending);
}

void AddTenants(Metrics& metrics, const redis::Counters& counters) {
  metrics.Gauge("connections", "Tenants' open connections.", counters.connections);
  metrics.Gauge("buffered_bytes", "Unfinished requests and unread replies.",
                counters.buffered_bytes);
  for (const auto& [kind, times] :
       {std::pair("read", &counters.read_times), std::pair("write", &counters.write_times)}) {
    metrics.Times("request_duration", "Batches of commands.", *times, {{"kind", kind}});
  }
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
  metrics.Count("wasted_bytes",
                "Each periodic rewrite's input, times the share of an interval that it came early.",
                counters.wasted_bytes);
  metrics.Count("refused_jobs", "Jobs that the pool refused.", counters.jobs_refused);
  metrics.Count("failed_jobs", "Jobs that failed.", counters.jobs_failed);
}

// Anyone may read metrics, and a database's name is its tenant's login. So they go by ids.
void AddBusiest(Metrics& metrics, const host::UsageRecorder::Busiest& busiest) {
  const auto rate = [&](std::uint64_t count) {
    return static_cast<double>(count) / ToSeconds(busiest.period);
  };
  for (const auto& [id, name, usage] : busiest.rows) {
    const std::string label = fmt::format("{:016x}", static_cast<std::uint64_t>(id));
    metrics.Gauge("busiest_requests_per_second", "Of the tenants that sent it the most lately.",
                  rate(usage.requests), {{"id", label}});
    metrics.Gauge("busiest_bytes_per_second", "What the same tenants sent and were sent.",
                  rate(usage.received_bytes + usage.sent_bytes), {{"id", label}});
  }
}

void AddReplication(Metrics& metrics, const replication::Counters& counters) {
  metrics.Count("elections", "Databases that it took over.", counters.elections);
  metrics.Count("handovers", "Databases that it handed over.", counters.handovers);
  metrics.Count("evictions", "Followers that it dropped from in-sync sets.", counters.evictions);
  metrics.Count("admissions", "Followers that it added to in-sync sets.", counters.admissions);
  metrics.Count("malformed_messages", "Messages from replicas that broke the protocol.",
                counters.malformed_messages);
  metrics.Count("snapshots_sent", "Followers that it caught up by files.", counters.snapshots_sent);
  metrics.Count("repaired_files", "Damaged or missing files fetched again.",
                counters.files_repaired);
}

}  // namespace

std::string HostMetrics(const host::HostReport& report, const host::Census& census,
                        const redis::DeskCounters& desks,
                        const host::UsageRecorder::Busiest& busiest,
                        const catalog::ClusterSettings& settings, bool catalog_reachable,
                        std::span<const io::Consensus::Member> etcd,
                        const os::Network::Dials& dials) {
  Metrics metrics("neap_host_");
  AddState(metrics, report);
  metrics.Gauge("catalog_reachable", "1 if etcd answers it.", catalog_reachable);
  metrics.Gauge("etcd_members", "The members of etcd, if it is the controller.", etcd.size());
  metrics.Gauge("etcd_members_down", "Those that do not answer it.",
                std::ranges::count(etcd, false, &io::Consensus::Member::up));
  metrics.Count("etcd_dials", "Connections that it began to etcd.", dials.to_servers);
  metrics.Count("peer_dials", "Connections that it began to hosts and workers.", dials.to_nodes);
  AddCensus(metrics, census);
  AddArchive(metrics, report.archive);
  AddDesks(metrics, desks);
  AddPool(metrics, report, settings);
  AddTenants(metrics, report.tenants);
  AddBusiest(metrics, busiest);
  AddEngines(metrics, report.engines);
  AddReplication(metrics, report.replication);
  return metrics.Text();
}

}  // namespace neap::cli
