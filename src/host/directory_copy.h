// host/directory_copy.h: the directory as this host last knew it, kept on its disk.
//
// Every host needs every node's address. If each listed them as it started, a fleet's restart would
// cost etcd the square of its size. So a host lists them only if the directory's edition has
// changed.
#pragma once

#include <map>
#include <set>
#include <string>

#include "base/ids.h"
#include "io/consensus.h"
#include "io/disk.h"
#include "io/runtime.h"

namespace neap::host {

class DirectoryCopy {
 public:
  DirectoryCopy(io::Runtime& runtime, io::Disk& disk, io::Consensus& consensus)
      : runtime_(runtime), disk_(disk), consensus_(consensus) {}

  // For catalog::Directory::Hooks. They change nothing on the disk.
  Task<Result<io::Consensus::Listing>> List();
  void OnChanged(const io::Consensus::Item& item);

  // Whether the node was draining when the catalog was last found lost. It may have registered
  // again since, knowing nothing of that.
  [[nodiscard]] bool WasDraining(const NodeName& node) const { return drains_.contains(node); }

  // Stores it at once after an operator's change, and a moment after any other. It never returns.
  Task<> Keep();
  // Waits until operators' changes are stored, unless the disk is in trouble.
  Task<> Saved();

 private:
  Task<> Load();

  io::Runtime& runtime_;
  io::Disk& disk_;
  io::Consensus& consensus_;
  bool loaded_ = false;
  std::map<std::string, std::string> values_;
  std::set<NodeName> drains_;
  bool unsaved_ = false;
  std::uint64_t orders_ = 0;  // The changes that only an operator could make again.
  std::uint64_t saved_orders_ = 0;
  Signal changed_;
  Signal saved_;
};

}  // namespace neap::host
