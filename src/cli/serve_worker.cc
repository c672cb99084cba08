// cli/serve_worker.cc: a worker as a member of a cluster.
#include <prometheus/counter.h>
#include <prometheus/gauge.h>
#include <prometheus/registry.h>
#include <prometheus/text_serializer.h>
#include <spdlog/spdlog.h>

#include "catalog/catalog.h"
#include "catalog/directory.h"
#include "cli/service.h"
#include "pool/worker.h"

namespace neap::cli {
namespace {

constexpr Duration kDrainLimit = 10s;

pool::Worker::Options OptionsFor(const NodeConfig& config) {
  // Merges and rewrites each have a slot of their own only if there are two.
  const std::size_t slots = config.slots.value_or(std::max<std::size_t>(os::CoreCount(), 2));
  pool::Worker::Options options{.address = config.peer};
  options.limits.slots = slots;
  options.limits.queue = std::max(options.limits.queue, slots);
  return options;
}

std::string FormatMetrics(const pool::WorkerStats& stats) {
  prometheus::Registry registry;
  const auto gauge = [&](const std::string& name, const char* help, double value) {
    prometheus::BuildGauge()
        .Name("neap_worker_" + name)
        .Help(help)
        .Register(registry)
        .Add({}, value);
  };
  const auto count = [&](const std::string& name, const char* help,
                         const prometheus::Labels& labels, double value) {
    auto& family =
        prometheus::BuildCounter().Name("neap_worker_" + name).Help(help).Register(registry);
    family.Add(labels).Increment(value);
  };
  gauge("slots", "Jobs that can run at once.", stats.slots);
  gauge("running_jobs", "Jobs that are running.", stats.running);
  gauge("queued_jobs", "Jobs admitted and waiting for a slot.", stats.queued);
  gauge("rate_limit_bytes", "The cap on input in a second, or 0 for none.", stats.rate_bytes_per_s);
  for (const auto& [kind, jobs, bytes] :
       {std::tuple("merge", stats.merges_finished, stats.merge_input_bytes),
        std::tuple("rewrite", stats.rewrites_finished, stats.rewrite_input_bytes)}) {
    count("finished_jobs_total", "Jobs finished.", {{"kind", kind}}, jobs);
    count("input_bytes_total", "Bytes of files taken in.", {{"kind", kind}}, bytes);
  }
  count("output_bytes_total", "Bytes of files sent back.", {}, stats.output_bytes);
  count("refused_jobs_total", "Jobs refused for want of room.", {}, stats.jobs_refused);
  count("failed_jobs_total", "Jobs that failed or were abandoned.", {}, stats.jobs_failed);
  return prometheus::TextSerializer().Serialize(registry.Collect());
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
        directory_(runtime_, environment.consensus()),
        worker_(runtime_, environment.network(), OptionsFor(config)) {}

  // It takes jobs at once, even with etcd down: hosts may know it from before.
  Task<Result<>> Run() override {
    scope_.Spawn(FollowRate());
    scope_.Spawn(Register());
    return worker_.Run();
  }

  Task<> HandOver() override { return worker_.Drain(kDrainLimit); }

  [[nodiscard]] bool ready() const override {
    return directory_.Find(self_.name) != nullptr && registered_;
  }

  Task<std::string> Metrics() override { co_return FormatMetrics(worker_.stats()); }

 private:
  Task<> FollowRate() {
    while (true) {
      worker_.SetRate(directory_.settings().worker_bytes_per_s);
      co_await directory_.changed().Wait();
    }
  }

  Task<> Register() {
    for (bool warned = false; !registered_; warned = true) {
      const Result<> registered = co_await catalog_.Register(self_);
      registered_ = registered.has_value();
      if (registered_) break;
      if (!warned) spdlog::warn("cannot register yet: {}", registered.error().message);
      co_await io::Sleep(runtime_, runtime_.random().Between(200ms, 1s));
    }
  }

  io::Runtime& runtime_;
  const catalog::Node self_;
  catalog::Catalog catalog_;
  catalog::Directory directory_;
  pool::Worker worker_;
  bool registered_ = false;
  Scope scope_;
};

}  // namespace

Result<std::unique_ptr<Service>> MakeWorker(os::Environment& environment,
                                            const NodeConfig& config) {
  return std::make_unique<WorkerService>(environment, config);
}

}  // namespace neap::cli
