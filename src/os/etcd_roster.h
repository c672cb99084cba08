// os/etcd_roster.h: which etcd a member belongs to, and under which id, as far as that can be told
// without a quorum.
#pragma once

#include <cstdint>
#include <filesystem>
#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <string>
#include <vector>

#include "os/network.h"

namespace neap::os {

struct EtcdIdentity {
  std::uint64_t cluster = 0;
  std::uint64_t member = 0;  // One that has been removed is never used again.
};

struct EtcdRoster {
  struct Member {
    std::uint64_t id = 0;
    std::string name;
    Address peer;
    Address client;  // One that was added has none until it serves.

    [[nodiscard]] bool started() const { return !client.empty(); }
  };

  [[nodiscard]] const Member* Find(const Address& peer) const;
  [[nodiscard]] bool Lists(const EtcdIdentity& identity) const;

  std::uint64_t cluster = 0;
  std::vector<Member> members;
};

// From the gateway's list of members.
Result<EtcdRoster> ParseRoster(const nlohmann::json& reply);

// What the member at that peer address believes. It may be behind, and at first lists nobody.
Task<Result<EtcdRoster>> AskRoster(io::Runtime& runtime, Network& network, Address peer,
                                   Duration limit);

// The ids that the member at `peer` has in an etcd that `peers` begin with that token.
[[nodiscard]] EtcdIdentity FirstIdentity(const std::vector<Address>& peers, const Address& peer,
                                         const std::string& token);

// The ids at the head of a member's log, unless they can't be read.
[[nodiscard]] std::optional<EtcdIdentity> ReadIdentity(const std::filesystem::path& log_folder);

}  // namespace neap::os
