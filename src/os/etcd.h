// os/etcd.h: etcd as an io::Consensus.
//
// Calls made at the same time travel together: each Swap becomes a transaction nested in a larger
// one, so a failover of thousands of databases costs etcd a few dozen log entries.
#pragma once

#include <deque>
#include <string>
#include <vector>

#include "io/consensus.h"
#include "os/etcd_gateway.h"

namespace neap::os {

// How often etcd should be set to report on an idle watch. One that stays silent for much longer is
// moved to another member.
inline constexpr std::chrono::seconds kWatchProgressInterval = 5s;

// The most that etcd advises. Before 3.6 a member doesn't say what it was given.
inline constexpr std::uint64_t kEtcdQuotaBytes = 8 * kGiB;

struct EtcdPosition;
struct EtcdRoster;

class Etcd final : public io::Consensus {
 public:
  Etcd(io::Runtime& runtime, Network& network, std::vector<Endpoint> endpoints);

  Task<Result<Value>> Get(std::string key) override;
  Task<Result<Listing>> List(std::string prefix) override;
  Task<Result<std::string>> FirstKey(std::string prefix) override;
  Task<Result<Swapped>> SwapIf(std::vector<Item> conditions, Item guard,
                               std::vector<Item> changes) override;
  Task<Error> Watch(std::string prefix, Moment after,
                    std::function<void(const Item&)> changed) override;

  void CheckWatches() override { gateway_.CheckStreams(); }
  [[nodiscard]] std::vector<std::string> Addresses() const override;
  Task<std::vector<Member>> Members() override;
  Task<std::vector<MemberClock>> ReadClocks(Duration limit) override;
  [[nodiscard]] bool frozen() const override { return gateway_.frozen(); }

  // The first of the certificates that members have shown this node.
  [[nodiscard]] std::optional<Instant> CertificateEnds() const;

  // The members as they are now. It takes a quorum.
  Task<Result<EtcdRoster>> ReadRoster();
  // Has a quorum commit an entry that changes nothing. It works under any alarm.
  Task<Result<>> CommitNothing();
  // AskAcknowledged in etcd_roster.h, of whichever of the roster's members leads now.
  Task<Result<std::optional<EtcdPosition>>> ReadAcknowledged(EtcdRoster roster,
                                                             std::uint64_t member);

  // These name a member by its peer address, and are safe to repeat. They refuse a change after
  // which the members that run would be no majority.
  Task<Result<>> RemoveMember(Address peer);
  // Removes any that has this name, and is not at `peer`.
  Task<Result<>> RemoveNamesake(std::string name, Address peer);
  // Lets it join with an empty folder, under an id that has never served.
  Task<Result<>> AdmitMember(Address peer);

 private:
  using Json = EtcdGateway::Json;

  // A Get or a Swap, as one operation of a transaction.
  struct Operation {
    Json request;
    std::vector<std::string> keys;        // That no other operation in the transaction may touch.
    std::vector<std::string> conditions;  // Keys that no earlier one there may touch.
    std::size_t width = 0;                // Of its own longest list of operations.
    std::size_t size_bytes = 0;
    bool only_deletes = false;
    Uptime queued{};
    Promise<Result<Json>> reply;
  };

  struct Queue {
    bool writes = false;
    std::deque<Operation> waiting;
    std::size_t senders = 0;
  };

  Task<Result<Json>> Submit(Queue& queue, Operation operation);
  Task<> SendWhileWaiting(Queue& queue);
  std::vector<Operation> TakeBatch(Queue& queue);
  Task<> StoreCommit();
  Task<Result<>> CheckMajority(EtcdRoster after);
  Task<Result<>> Remove(EtcdRoster roster, std::uint64_t id);

  io::Runtime& runtime_;
  Network& network_;
  EtcdGateway gateway_;
  // Apart, since etcd answers a transaction that only reads without logging it.
  Queue reads_{.writes = false};
  Queue writes_{.writes = true};
  Scope scope_;
};

}  // namespace neap::os
