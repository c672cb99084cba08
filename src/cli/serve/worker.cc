// cli/serve/worker.cc: a worker as a member of a cluster.
#include <spdlog/spdlog.h>

#include "catalog/catalog.h"
#include "catalog/directory.h"
#include "catalog/old_format.h"
#include "catalog/registration.h"
#include "cli/serve/metrics.h"
#include "cli/serve/service.h"
#include "cli/serve/spending_metrics.h"
#include "os/limits.h"
#include "pool/worker.h"

namespace neap::cli {
namespace {

constexpr Duration kDrainLimit = 10s;

pool::Worker::Options OptionsFor(os::Network& network, const NodeConfig& config) {
  // Merges and rewrites each have a slot of their own only if there are two.
  const std::size_t slots = config.slots.value_or(std::max<std::size_t>(os::CoreCount(), 2));
  pool::Worker::Options options{
      .address = config.peer, .memory_bytes = config.memory_bytes.value_or(os::MemoryBytes() / 2)};
  options.credentials = [&network] { return network.keyring().Report(); };
  options.limits.slots = slots;
  options.limits.queue = std::max(options.limits.queue, slots);
  return options;
}

std::string FormatMetrics(const pool::WorkerStats& stats) {
  Metrics metrics("neap_worker_");
  metrics.Gauge("info", "The worker's version.", 1, {{"version", stats.version}});
  metrics.Gauge("time_seconds", "Its clock.", ToUnixSeconds(stats.wall_time));
  if (stats.capacity_bytes_per_s) {
    metrics.Gauge("capacity_bytes_per_second", "The input that it could take with every slot busy.",
                  *stats.capacity_bytes_per_s);
  }
  metrics.Times("job_duration", "From taking a slot to finishing.", stats.job_times);
  metrics.Gauge("slots", "Jobs that can run at once.", stats.slots);
  metrics.Gauge("running_jobs", "Jobs that are running.", stats.running);
  metrics.Gauge("slots_in_use", "Fewer than those, if hosts are pacing them.",
                stats.slots_in_use.value_or(0));
  metrics.Gauge("queued_jobs", "Jobs admitted and waiting for a slot.", stats.queued);
  metrics.Gauge("rate_limit_bytes", "The cap on input in a second, or 0.", stats.rate_bytes_per_s);
  for (const auto& [kind, jobs, bytes] :
       {std::tuple("merge", stats.merges_finished, stats.merge_input_bytes),
        std::tuple("rewrite", stats.rewrites_finished, stats.rewrite_input_bytes)}) {
    metrics.Count("finished_jobs", "Jobs finished.", jobs, {{"kind", kind}});
    metrics.Count("input_bytes", "Bytes of files taken in.", bytes, {{"kind", kind}});
  }
  metrics.Count("output_bytes", "Bytes of files sent back.", stats.output_bytes);
  metrics.Count("refused_jobs", "Jobs refused for want of room.", stats.jobs_refused);
  metrics.Count("failed_jobs", "Jobs that failed or were abandoned.", stats.jobs_failed);
  if (stats.spending) AddSpending(metrics, *stats.spending);
  return metrics.Text();
}

class WorkerService final : public Service {
 public:
  WorkerService(os::Environment& environment, const NodeConfig& config)
      : runtime_(environment.runtime()),
        self_{.name = config.name,
              .role = catalog::Role::kWorker,
              .zone = config.zone,
              .peer = config.peer,
              .http = config.http},
        catalog_(runtime_, environment.consensus()),
        directory_(runtime_, environment.consensus(), config.name),
        worker_(runtime_, environment.network(), OptionsFor(environment.network(), config)) {}

  // It takes jobs at once, even with etcd down: hosts may know it from before.
  Task<Result<>> Run() override {
    scope_.Spawn(FollowRate());
    return WhenEither(worker_.Run(), Join());
  }

  Task<> HandOver() override {
    leaving_ = true;
    if (registration_) co_await registration_->Withdraw();
    co_await worker_.Drain(kDrainLimit);
  }

  [[nodiscard]] bool ready() override { return registration_ && registration_->done(); }
  Task<std::string> ReportMetrics() override { co_return FormatMetrics(worker_.stats()); }

 private:
  Task<Result<>> Join() {
    NEAP_CO_TRY(co_await catalog::AwaitNotOld(runtime_, catalog_.consensus()));
    if (!leaving_) registration_.emplace(runtime_, catalog_, directory_, self_);
    co_return co_await directory_.Outgrown();
  }

  Task<> FollowRate() {
    while (true) {
      if (directory_.ready()) worker_.SetRate(directory_.settings().worker_bytes_per_s);
      co_await directory_.changed().Wait();
    }
  }

  io::Runtime& runtime_;
  const catalog::Node self_;
  catalog::Catalog catalog_;
  catalog::Directory directory_;
  pool::Worker worker_;
  std::optional<catalog::Registration> registration_;
  bool leaving_ = false;
  Scope scope_;
};

}  // namespace

Result<std::unique_ptr<Service>> MakeWorker(os::Environment& environment,
                                            const NodeConfig& config) {
  return std::make_unique<WorkerService>(environment, config);
}

}  // namespace neap::cli
