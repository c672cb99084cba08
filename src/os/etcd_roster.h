// os/etcd_roster.h: which etcd a member belongs to, and under which id, as far as that can be told
// without a quorum.
#pragma once

#include <cstdint>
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

struct EtcdPosition {
  std::uint64_t term = 0;
  std::uint64_t index = 0;
};

// A member, as Raft counts it.
struct EtcdSeat {
  std::uint64_t id = 0;
  Address peer;

  auto operator<=>(const EtcdSeat&) const = default;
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
  [[nodiscard]] std::vector<EtcdSeat> Seats() const;

  std::uint64_t cluster = 0;
  std::vector<Member> members;
};

// A peer writes it as a number, and the gateway as a string. Zero if it is neither.
[[nodiscard]] std::uint64_t IdOf(const nlohmann::json& field);

// The first in a list of URLs, without its scheme.
[[nodiscard]] Address AddressOf(const nlohmann::json& urls);

// From the gateway's list of members.
Result<EtcdRoster> ParseRoster(const nlohmann::json& reply);

// What the member at that peer address believes. It may be behind, and at first lists nobody.
Task<Result<EtcdRoster>> AskRoster(io::Runtime& runtime, Network& network, Address peer,
                                   Duration limit);

// Asks the leader, at its client address, for its term and for the last entry that `member` has
// acknowledged to it in that term. Nothing if this version of etcd does not tell.
Task<Result<std::optional<EtcdPosition>>> AskAcknowledged(io::Runtime& runtime, Network& network,
                                                          Address leader, std::uint64_t member,
                                                          Duration limit);

// At least the term that a running member is in, with or without a quorum. `asker` must be stopped,
// since this may listen in its name. It can take an election's timeout, or two.
Task<Result<std::uint64_t>> AskTerm(io::Runtime& runtime, Network& network,
                                    EtcdRoster::Member member, EtcdIdentity asker, Duration limit);

// The ids that the member at `peer` has in an etcd that `peers` begin with that token.
[[nodiscard]] EtcdIdentity FirstIdentity(const std::vector<Address>& peers, const Address& peer,
                                         const std::string& token);

}  // namespace neap::os
