// host/finding/directory_copy.h: the directory as this host last knew it, kept on its disk.
//
// Every host needs every node's address. If each listed them as it started, a fleet's restart would
// cost etcd the square of its size. So a host lists them only if the directory's edition has
// changed. It is also what a lost catalog's directory is rebuilt from.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>

#include "base/ids.h"
#include "host/api.h"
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

  // The latest versions that it has seen, even where the catalog has since shown earlier ones.
  [[nodiscard]] ClusterReport Recall() const;
  [[nodiscard]] std::optional<catalog::Node> Recall(const NodeName& node) const;

  // Fails while the stored copy is unread, and may have what the catalog has lost.
  [[nodiscard]] Result<> CheckRead() const { return read_; }

  // Stores it at once after an operator's change, and a moment after any other. It never returns.
  Task<> Keep();
  // Waits until operators' changes are stored, unless the disk is in trouble.
  Task<> Saved();

 private:
  Task<> Load();
  Task<> Reread();
  void Merge(const std::string& stored_key, const std::string& value);
  void KeepIfOverruled(const std::string& key, const std::string& before, const std::string& after);
  [[nodiscard]] std::string Latest(const std::string& key) const;

  io::Runtime& runtime_;
  io::Disk& disk_;
  io::Consensus& consensus_;
  bool loaded_ = false;
  Result<> read_ = Fail(ErrorKind::kUnavailable, "it has yet to read its copy of the directory");
  Promise<bool> tried_;
  std::map<std::string, std::string> values_;
  // Draining when the catalog was last found lost, by an entry that has no version to show it.
  std::set<NodeName> drains_;
  bool unsaved_ = false;
  std::uint64_t orders_ = 0;  // The changes that only an operator could make again.
  std::uint64_t saved_orders_ = 0;
  Signal changed_;
  Signal saved_;
};

}  // namespace neap::host
