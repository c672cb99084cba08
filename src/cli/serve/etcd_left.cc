#include "cli/serve/etcd_left.h"

#include <absl/strings/str_split.h>
#include <fmt/ranges.h>

#include <algorithm>

#include "os/files.h"

namespace neap::cli {
namespace {

std::filesystem::path FileBeside(std::filesystem::path config_file) {
  return config_file.replace_filename("etcd-left");
}

}  // namespace

Result<std::vector<Address>> ReadLeftPeers(const std::filesystem::path& config_file) {
  if (!std::filesystem::exists(FileBeside(config_file))) return {};
  NEAP_LET(const std::string text, os::ReadFile(FileBeside(config_file)));
  return std::vector<Address>(absl::StrSplit(text, absl::ByAnyChar(" \t\r\n"), absl::SkipEmpty()));
}

Result<> WriteLeftPeers(const std::filesystem::path& config_file,
                        const std::vector<Address>& left) {
  return os::WritePrivateFile(FileBeside(config_file), fmt::format("{}\n", fmt::join(left, "\n")));
}

bool MayHaveLeft(const Address& peer, const NodeName& teller,
                 const std::map<NodeName, Address>& peers) {
  return std::ranges::none_of(
      peers, [&](const auto& member) { return member.second == peer && member.first != teller; });
}

}  // namespace neap::cli
