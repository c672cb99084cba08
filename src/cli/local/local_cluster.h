// cli/local/local_cluster.h: a whole cluster on this machine, each node a process of its own.
//
//   D/cluster.json   D/credentials/   D/config/NAME.toml   D/logs/NAME.log   D/NAME/
#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>
#include <optional>

#include "admin/settings.h"
#include "base/time.h"
#include "cli/cluster_file.h"

namespace neap::cli {

// What is absent has its default in a new cluster, and stays as it is in one that exists.
struct LocalClusterOptions {
  std::filesystem::path dir;

  std::optional<std::size_t> hosts;
  std::optional<std::size_t> workers;
  std::optional<std::size_t> etcd_members;
  std::optional<int> port;
  bool tls = false;

  // For the nodes being added.
  std::optional<std::size_t> zones;
  std::optional<std::uint64_t> memory_bytes;
  std::optional<std::uint64_t> cache_bytes;
  std::optional<std::size_t> slots;

  // catalog::ClusterSettings.
  admin::SettingsChange defaults;
  std::optional<std::uint64_t> worker_bytes_per_s;
  std::optional<std::uint32_t> replicas;
  std::optional<Duration> replace_after;
};

// Creates the cluster or adds to it, starts the nodes that aren't running, and returns once they
// serve. If it fails or is interrupted, it stops those that it started. The calling program must be
// `neap`, which is what they run.
Result<ClusterFile> StartLocalCluster(LocalClusterOptions options);

// Returns how many nodes it stopped, once they are gone. Their data stays.
Result<std::size_t> StopLocalCluster(const std::filesystem::path& dir);

// Calls `migrate` while the cluster's etcd runs, and stops the members that it started for that.
// It is given the hosts and workers that are known to have stopped, and returns the new format.
Result<> MigrateLocalCluster(
    const std::filesystem::path& dir,
    const std::function<Result<Format>(const std::vector<ClusterFile::Node>& stopped)>& migrate);

[[nodiscard]] bool IsRunning(const ClusterFile::Node& node);
// The end of a node's log, which says why it exited.
[[nodiscard]] std::string DescribeExit(const ClusterFile::Node& node);

}  // namespace neap::cli
