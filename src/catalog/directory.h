// catalog/directory.h: a watched copy of all nodes and of the cluster-wide settings.
//
// It keeps answering while the store is down. If the catalog is lost it keeps what it knew, so
// that replicas still find each other, and so that the catalog can be rebuilt from it.
#pragma once

#include <functional>
#include <map>
#include <memory>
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

  struct Contents {
    std::uint64_t listings = 0;
    std::map<NodeName, Node> nodes;
    std::set<NodeName> removed;
    ClusterSettings settings;
    Format format = Format::kV1;
    Instant pool_resumed;
    NodeName controller;
  };
  using Copy = std::shared_ptr<const Contents>;

  // Starts following the store, and raises the runtime's format whenever the cluster's rises.
  Directory(io::Runtime& runtime, io::Consensus& consensus, Hooks hooks = {});
  // One that lists no node but `self`, for a worker, which dials none.
  Directory(io::Runtime& runtime, io::Consensus& consensus, const NodeName& self);
  // One for another loop of the node. It watches nothing, and changes only by Replace.
  Directory(io::Runtime& runtime, const io::Consensus& consensus, Copy copy)
      : runtime_(runtime), consensus_(consensus), seen_(std::move(copy)) {}

  // Any number of loops may share it.
  [[nodiscard]] Copy MakeCopy() const { return std::make_shared<Contents>(*seen_); }
  void Replace(Copy copy);

  // Until the store has been read once, it is empty and has the default settings.
  [[nodiscard]] bool ready() const { return seen_->listings > 0; }
  Task<> WaitReady();
  // It lists the store again whenever its watch is lost.
  [[nodiscard]] std::uint64_t listings() const { return seen_->listings; }

  // Notified after every change.
  [[nodiscard]] Signal& changed() { return changed_; }

  [[nodiscard]] const Node* Find(const NodeName& name) const;
  [[nodiscard]] const std::map<NodeName, Node>& nodes() const { return seen_->nodes; }
  // Whether the node is there, or was until an operator removed it.
  [[nodiscard]] bool Knows(const NodeName& name) const {
    return seen_->nodes.contains(name) || seen_->removed.contains(name);
  }
  [[nodiscard]] bool Removed(const NodeName& name) const {
    return Knows(name) && !seen_->nodes.contains(name);
  }
  // Whether the whole cluster is: see machines.h. There is then no second clock to prefer, so each
  // host's counts.
  [[nodiscard]] bool on_one_machine() const;
  // The peer addresses of the workers, but for those that have stopped.
  [[nodiscard]] const std::vector<Address>& workers() const;
  [[nodiscard]] const ClusterSettings& settings() const { return seen_->settings; }
  [[nodiscard]] Format format() const { return seen_->format; }
  // Fails once the cluster is at a format that this program can't read. A node must then stop.
  Task<Result<>> Outgrown();
  // When the pool last stopped being paused.
  [[nodiscard]] Instant pool_resumed() const { return seen_->pool_resumed; }
  // The host that does placement and repair. Empty if there is none.
  [[nodiscard]] const NodeName& controller() const { return seen_->controller; }

 private:
  void OnChanged(const io::Consensus::Item& item);
  Result<> Store(const std::string& key, const std::string& value);

  io::Runtime& runtime_;
  const io::Consensus& consensus_;
  Hooks hooks_;
  std::shared_ptr<Contents> own_;  // Null in one that watches nothing.
  Copy seen_ = own_;
  mutable std::optional<std::vector<Address>> workers_;  // Derived when first asked for.

  Signal changed_;
  Scope scope_;
};

}  // namespace neap::catalog
