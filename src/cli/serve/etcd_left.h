// cli/serve/etcd_left.h: the peer addresses that etcd's members have left, by `neap etcd replace`.
//
// A member's log may still list one, and nobody is to wait for it. They are in a file beside each
// member's config, and not in it, so that version 0.6 can still read that.
#pragma once

#include <filesystem>
#include <map>
#include <vector>

#include "base/ids.h"
#include "base/result.h"

namespace neap::cli {

Result<std::vector<Address>> ReadLeftPeers(const std::filesystem::path& config_file);
Result<> WriteLeftPeers(const std::filesystem::path& config_file, const std::vector<Address>& left);

// Whether to believe the member `teller`, which says that `peer` has been left. `peers` is this
// member's config. It may be older than the teller's, or have given the address to another since.
[[nodiscard]] bool MayHaveLeft(const Address& peer, const NodeName& teller,
                               const std::map<NodeName, Address>& peers);

}  // namespace neap::cli
