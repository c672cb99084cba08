// cli/serve/layout.h: names, ports and settings for a cluster's nodes, as `up` and `init` assign
// them.
#pragma once

#include <filesystem>
#include <string>
#include <string_view>
#include <vector>

#include "cli/cluster_file.h"
#include "cli/serve/node_config.h"

namespace neap::cli {

inline constexpr int kFirstPort = 7400;
inline constexpr const char* kCredentialsFolder = "credentials";

// Makes a new cluster's authority, unless an attempt that was cut off has. That comes first, so
// whatever else lies at its path or at the `others` is a stranger's, and this then fails.
Result<> BeginCluster(const std::filesystem::path& authority,
                      std::vector<std::filesystem::path> others);

// That it is a host name or an IP address, at which others can reach it.
Result<> CheckMachine(const std::string& machine);
[[nodiscard]] std::string MachineOf(const ClusterFile::Node& node);
[[nodiscard]] std::size_t CountNodes(const ClusterFile& cluster, std::string_view role);

// Makes the n-th node of `role` lie on the n-th of `machines`. Nodes that exist stay as they are.
// New ones take the next ports on their machine, from `first_port` up.
Result<> AddNodes(ClusterFile& cluster, const std::string& role,
                  const std::vector<std::string>& machines, int first_port);

// Gives one of the cluster's nodes the next ports on `machine`.
Result<> MoveNode(ClusterFile& cluster, ClusterFile::Node& node, const std::string& machine,
                  int first_port);

// All but its folders and its share of the machine. `etcd_token` is one from NewEtcdToken.
[[nodiscard]] NodeConfig ConfigFor(const ClusterFile& cluster, const ClusterFile::Node& node,
                                   const std::string& etcd_token);

// A new etcd derives its cluster id from some of these: see etcd_entry.h.
[[nodiscard]] std::string NewEtcdToken();

}  // namespace neap::cli
