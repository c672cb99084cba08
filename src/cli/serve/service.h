// cli/serve/service.h: what `neap serve` runs.
#pragma once

#include <filesystem>
#include <memory>
#include <string>

#include "cli/serve/node_config.h"
#include "os/environment.h"

namespace neap::cli {

class Service {
 public:
  virtual ~Service() = default;

  // Returns only on a fatal error, or to be started again.
  virtual Task<Result<>> Run() = 0;
  [[nodiscard]] virtual bool wants_restart() const { return false; }
  // Waits until Run has done all that can go wrong on this machine alone.
  virtual Task<> Started() { co_return; }
  // Passes its work to other nodes, in a bounded time.
  virtual Task<> HandOver() = 0;
  // It is about to stop as it was asked to, with or without a handover.
  virtual Task<> Stop() { co_return; }

  [[nodiscard]] virtual bool ready() = 0;
  // In Prometheus's text format.
  virtual Task<std::string> ReportMetrics() = 0;
};

Result<std::unique_ptr<Service>> MakeHost(os::Environment& environment, const NodeConfig& config);
Result<std::unique_ptr<Service>> MakeWorker(os::Environment& environment, const NodeConfig& config);

// Replaces this process with etcd.
Result<> RunEtcd(const NodeConfig& config);
Result<std::filesystem::path> FindEtcd();
[[nodiscard]] bool HasEtcdData(const std::filesystem::path& dir);

}  // namespace neap::cli
