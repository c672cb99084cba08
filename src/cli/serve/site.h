// cli/serve/site.h: the folder that `neap init` makes, with a subfolder for each machine.
#pragma once

#include <filesystem>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "base/time.h"
#include "cli/cluster_file.h"

namespace neap::cli {

inline constexpr Duration kCertificateLifetime = std::chrono::days(730);

class Site {
 public:
  explicit Site(std::filesystem::path dir) : dir_(std::move(dir)) {}

  [[nodiscard]] const std::filesystem::path& dir() const { return dir_; }
  [[nodiscard]] std::filesystem::path authority() const { return dir_ / "authority"; }
  [[nodiscard]] std::filesystem::path cluster_file() const { return dir_ / "cluster.json"; }
  [[nodiscard]] std::filesystem::path FolderOf(const std::string& machine) const {
    return dir_ / "machines" / machine;
  }
  [[nodiscard]] std::filesystem::path ConfigFile(const ClusterFile::Node& node) const;

  // Its cluster file, as it is to be written again.
  Result<ClusterFile> Read() const;
  // Gives the cluster file to each machine and to the operator, and credentials to any that has
  // none, or had no node until now.
  Result<> Write(const ClusterFile& cluster) const;
  // Gives them all new credentials, and likewise the `others`, which nodes have moved to.
  Result<> Reissue(const ClusterFile& cluster, const std::set<std::string>& others,
                   const std::filesystem::path& issuer, Duration lifetime) const;

 private:
  // Each machine's folder and the operator's, with the names that its certificate bears.
  [[nodiscard]] std::map<std::filesystem::path, std::vector<std::string>> Members(
      const ClusterFile& cluster) const;

  std::filesystem::path dir_;
};

}  // namespace neap::cli
