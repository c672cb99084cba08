// cli/cluster_file.h: cluster.json, through which commands find a cluster.
#pragma once

#include <cstdint>
#include <filesystem>
#include <string>
#include <vector>

#include "base/format.h"
#include "base/ids.h"
#include "base/result.h"
#include "os/access.h"

namespace neap::cli {

struct ClusterFile {
  struct Node {
    NodeName name;
    std::string role;  // "host", "worker" or "etcd".
    Address peer;
    Address client;  // Empty on a worker.
    Address http;    // Empty on etcd.
    // The rest is set only for a node that `neap up` runs.
    std::string dir;
    int pid = 0;
    std::string started;  // Tells the process from a later one with the same pid.
  };

  os::Access access;
  Format first_format = kNewestFormat;  // The cluster's, when it was set up or migrated.
  // Version 0.1 reads no format. But no release up to 0.4 reads a file with a null for a choice of
  // TLS that was not made, which is how this is stored.
  bool bars_earlier_releases = false;
  // As of set-up. The catalog knows better, but this list still works while etcd is down.
  std::vector<Node> nodes;
};

// A relative path to the credentials is taken from the file's own folder.
Result<ClusterFile> ReadClusterFile(const std::filesystem::path& path);
Result<> WriteClusterFile(const std::filesystem::path& path, const ClusterFile& cluster);

}  // namespace neap::cli
