#include "cli/serve/site.h"

#include <set>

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

Result<> Site::Write(const ClusterFile& cluster) const {
  const auto write = [&](const fs::path& folder,
                         const std::vector<std::string>& names) -> Result<> {
    const fs::path credentials = folder / kCredentialsFolder;
    if (!fs::exists(credentials / os::kCertificateFile)) {
      NEAP_TRY(os::IssueCredentials(authority(), credentials, names));
    }
    return WriteClusterFile(folder / cluster_file().filename(), cluster);
  };
  std::set<std::string> machines;
  for (const ClusterFile::Node& node : cluster.nodes) machines.insert(MachineOf(node));
  for (const std::string& machine : machines) NEAP_TRY(write(FolderOf(machine), {machine}));
  return write(dir_, {});
}

}  // namespace neap::cli
