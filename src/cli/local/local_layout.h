// cli/local/local_layout.h: the files of a cluster on this machine.
#pragma once

#include "cli/local/local_cluster.h"

namespace neap::cli {

[[nodiscard]] std::filesystem::path ClusterFilePath(const std::filesystem::path& dir);
[[nodiscard]] std::filesystem::path ConfigPath(const ClusterFile::Node& node);
[[nodiscard]] std::filesystem::path LogPath(const ClusterFile::Node& node);

// Fails if the folder is a copy, and the processes that it lists are its original's.
Result<ClusterFile> ReadLocalCluster(const std::filesystem::path& dir);

// The cluster in `options.dir`, which must be absolute, with the nodes that the options add.
// It writes nothing.
Result<ClusterFile> PlanLocalCluster(const LocalClusterOptions& options);

// Writes whatever is missing of the cluster's credentials, folders and config files.
Result<> WriteLocalFiles(const ClusterFile& cluster, const LocalClusterOptions& options);

// Writes down the nodes' processes, and that they run from this very folder.
Result<> NoteStarted(const ClusterFile& cluster, const std::filesystem::path& dir);

}  // namespace neap::cli
