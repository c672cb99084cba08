// catalog/directory.h: a watched copy of all nodes and of the cluster-wide settings.
//
// It keeps answering while the store is down. If the catalog is lost it keeps what it knew, so
// that replicas still find each other, and so that the catalog can be rebuilt from it.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <set>
#include <vector>

#include "catalog/records.h"
#include "io/consensus.h"
#include "io/runtime.h"

namespace neap::catalog {

// The directory's edition, and then these keys of it, which may be newer than the listing's
// revision.
Task<Result<io::Consensus::Listing>> ListSome(io::Consensus& consensus,
                                              std::vector<std::string> keys);

// Pointers and references that it returns last until the caller next waits.
class Directory {
 public:
  // Each may be left out.
  struct Hooks {
    // In place of raising the runtime's format, for a node that must first store the rise.
    std::function<void(Format)> raise;
    // In place of listing every key.
    std::function<Task<Result<io::Consensus::Listing>>()> list;
    std::function<void(const io::Consensus::Item&)> changed;
  };

  // Starts following the store, and raises the runtime's format whenever the cluster's rises.
  Directory(io::Runtime& runtime, io::Consensus& consensus, Hooks hooks = {});
  // One that lists no node but `self`, for a worker, which dials none.
  Directory(io::Runtime& runtime, io::Consensus& consensus, const NodeName& self);

  // Until the store has been read once, it is empty and has the default settings.
  [[nodiscard]] bool ready() const { return listings_ > 0; }
  Task<> WaitReady();
  // It lists the store again whenever its watch is lost.
  [[nodiscard]] std::uint64_t listings() const { return listings_; }

  // Notified after every change.
  [[nodiscard]] Signal& changed() { return changed_; }

  [[nodiscard]] const Node* Find(const NodeName& name) const;
  [[nodiscard]] const std::map<NodeName, Node>& nodes() const { return nodes_; }
  // Whether the node is there, or was until an operator removed it.
  [[nodiscard]] bool Knows(const NodeName& name) const {
    return nodes_.contains(name) || removed_.contains(name);
  }
  [[nodiscard]] bool Removed(const NodeName& name) const {
    return Knows(name) && !nodes_.contains(name);
  }
  // Whether the whole cluster is: see machines.h. There is then no second clock to prefer, so each
  // host's counts.
  [[nodiscard]] bool on_one_machine() const;
  // The peer addresses of the workers, but for those that have stopped.
  [[nodiscard]] const std::vector<Address>& workers() const;
  [[nodiscard]] const ClusterSettings& settings() const { return settings_; }
  [[nodiscard]] Format format() const { return format_; }
  // Fails once the cluster is at a format that this program can't read. A node must then stop.
  Task<Result<>> Outgrown();
  // When the pool last stopped being paused.
  [[nodiscard]] Instant pool_resumed() const { return pool_resumed_; }
  // The host that does placement and repair. Empty if there is none.
  [[nodiscard]] const NodeName& controller() const { return controller_; }

 private:
  void OnChanged(const io::Consensus::Item& item);
  Result<> Store(const std::string& key, const std::string& value);

  io::Runtime& runtime_;
  const io::Consensus& consensus_;
  Hooks hooks_;
  std::uint64_t listings_ = 0;
  std::map<NodeName, Node> nodes_;
  std::set<NodeName> removed_;
  mutable std::optional<std::vector<Address>> workers_;  // Derived when first asked for.
  ClusterSettings settings_;
  Format format_ = Format::kV1;
  Instant pool_resumed_;
  NodeName controller_;

  Signal changed_;
  Scope scope_;
};

}  // namespace neap::catalog
