#include "cli/serve/site.h"

#include "cli/serve/layout.h"
#include "os/credentials.h"

namespace neap::cli {

namespace fs = std::filesystem;

fs::path Site::ConfigFile(const ClusterFile::Node& node) const {
  return FolderOf(MachineOf(node)) / (node.name + ".toml");
}

Result<ClusterFile> Site::Read() const {
  NEAP_LET(ClusterFile cluster, ReadClusterFile(cluster_file()));
  cluster.access.credentials = kCredentialsFolder;
  return cluster;
}

std::map<fs::path, std::vector<std::string>> Site::Members(const ClusterFile& cluster) const {
  std::map<fs::path, std::vector<std::string>> members = {{dir_, {}}};
  for (const ClusterFile::Node& node : cluster.nodes) {
    members[FolderOf(MachineOf(node))] = {MachineOf(node)};
  }
  return members;
}

// The site's own cluster file comes last, so a command that was cut off finds its work still to do.
Result<> Site::Write(const ClusterFile& cluster) const {
  // A machine that had no node has missed any renewal or rotation.
  NEAP_LET(const ClusterFile before, fs::exists(cluster_file()) ? Read() : cluster);
  const auto current = Members(before);
  for (const auto& [folder, names] : Members(cluster)) {
    const fs::path credentials = folder / kCredentialsFolder;
    if (!current.contains(folder) || !fs::exists(credentials / os::kCertificateFile)) {
      NEAP_TRY(os::IssueCredentials(authority(), credentials, names, kCertificateLifetime));
    }
    if (folder != dir_) NEAP_TRY(WriteClusterFile(folder / cluster_file().filename(), cluster));
  }
  return WriteClusterFile(cluster_file(), cluster);
}

Result<> Site::Reissue(const ClusterFile& cluster, const std::set<std::string>& others,
                       const fs::path& issuer, Duration lifetime) const {
  auto members = Members(cluster);
  for (const std::string& machine : others) members[FolderOf(machine)] = {machine};
  for (const auto& [folder, names] : members) {
    NEAP_TRY(os::IssueCredentials(issuer, folder / kCredentialsFolder, names, lifetime));
  }
  return {};
}

}  // namespace neap::cli
