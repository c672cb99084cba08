// cli/local/demo_cluster.h: the demo's cluster, worked through the commands that an operator would
// type.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "cli/cluster_file.h"
#include "io/runtime.h"
#include "os/process.h"
#include "schedule/measures.h"

namespace neap::cli {

class DemoCluster {
 public:
  // It keeps everything in `scratch`.
  DemoCluster(io::Runtime& runtime, std::filesystem::path scratch)
      : runtime_(runtime), scratch_(std::move(scratch)) {}

  // Holds every node's folder.
  [[nodiscard]] std::filesystem::path folder() const { return scratch_ / "cluster"; }

  // Starts whichever nodes are not running.
  Task<Result<ClusterFile>> Up(std::vector<std::string> flags);
  // Also after a call that was cancelled.
  Task<Result<>> Down();
  // As `neap ARGUMENTS --cluster FILE`.
  Task<Result<>> Operate(std::vector<std::string> arguments);
  // Returns how many processes there were.
  Task<Result<std::size_t>> KillAll();
  Task<Result<std::vector<schedule::Rewrite>>> Rewrites();

 private:
  [[nodiscard]] std::filesystem::path cluster_file() const { return folder() / "cluster.json"; }
  Task<Result<>> Run(std::vector<std::string> arguments);
  Task<> WaitForExit(os::Process process);

  io::Runtime& runtime_;
  std::filesystem::path scratch_;
  os::Process command_;  // The latest.
};

}  // namespace neap::cli
