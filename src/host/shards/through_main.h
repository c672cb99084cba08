// host/shards/through_main.h: etcd and the object stores as a shard sees them. The main loop makes
// each call, so a host has no more connections or threads for having shards.
#pragma once

#include "archive/vault.h"
#include "io/call.h"
#include "io/consensus.h"

namespace neap::host {

class ConsensusThroughMain final : public io::Consensus {
 public:
  // Only the main loop uses `store`.
  ConsensusThroughMain(io::Loop& here, io::Consensus& store, std::vector<std::string> addresses)
      : here_(here), store_(store), addresses_(std::move(addresses)) {}

  void set_addresses(std::vector<std::string> addresses) { addresses_ = std::move(addresses); }
  // Each answer brings that up to date too.
  void set_frozen(bool frozen) { frozen_ = frozen; }

  Task<Result<Value>> Get(std::string key) override;
  Task<Result<Listing>> List(std::string prefix) override;
  Task<Result<std::string>> FirstKey(std::string prefix) override;
  Task<Result<Swapped>> SwapIf(std::vector<Item> conditions, Item guard,
                               std::vector<Item> changes) override;
  // No shard may. The main loop watches, and deals out what it hears.
  Task<Error> Watch(std::string prefix, Moment after,
                    std::function<void(const Item&)> changed) override;
  void CheckWatches() override;
  [[nodiscard]] bool frozen() const override { return frozen_; }
  [[nodiscard]] std::vector<std::string> Addresses() const override { return addresses_; }
  Task<std::vector<Member>> Members() override;
  Task<std::vector<MemberClock>> ReadClocks(Duration limit) override;

 private:
  template <class T, class... Args>
  Task<T> Pass(Task<T> (io::Consensus::*method)(Args...), std::type_identity_t<Args>... args);

  io::Loop& here_;
  io::Consensus& store_;
  std::vector<std::string> addresses_;
  bool frozen_ = false;
};

// Only the main loop uses `open`, which it calls for each use of a store. An error in opening one
// is then that use's.
[[nodiscard]] archive::OpenStore StoresThroughMain(io::Loop& here, const archive::OpenStore& open);

// Gives the same store whenever it is asked for the same place.
[[nodiscard]] archive::OpenStore OpeningOnce(archive::OpenStore open);

}  // namespace neap::host
