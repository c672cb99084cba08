// host/health/checkup.h: finds out when a data folder can't do its job, and mends what it can.
//
// If files vanish, the log is written anew from memory and the rest are fetched from peers. If the
// disk keeps failing, the host gives up its databases to others until it works again.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "host/custody/folder.h"
#include "host/reports/rewrite_log.h"
#include "io/disk.h"
#include "replication/replicas.h"

namespace neap::host {

class Checkup {
 public:
  Checkup(io::Disk& disk, Folder& folder, RewriteLog& rewrites, replication::Replicas& replicas,
          replication::Context& context)
      : disk_(disk), folder_(folder), rewrites_(rewrites), replicas_(replicas), context_(context) {}

  // Once the replicas are open. It returns if the folder is given up.
  Task<> Run();
  // For a folder that was given up: returns once it has worked again for a while, during all of
  // which some database could not do without its replica there. A `stranger` works, but is not the
  // folder that the host had, so only another in its place will do.
  Task<> AwaitMended(bool stranger);

  // Run does this each second.
  Task<> LookForReplacedFiles();
  // See files_folder.h.
  [[nodiscard]] bool files_replaced() const { return files_replaced_; }

  // The latest error, while the disk counts as failing. Otherwise empty.
  [[nodiscard]] std::string trouble() const { return context_.condition.failing ? error_ : ""; }
  // Fails with kSystem once the disk has failed for so long that other hosts should take its
  // copies.
  [[nodiscard]] Result<> CheckWorthKeeping() const;

 private:
  Task<Result<>> Examine();
  Task<bool> Suspicious();
  Task<Result<>> Probe(std::string folder);
  Task<bool> WouldOpen(bool stranger, bool thorough);
  Task<Result<>> ReadAll(std::string folder);
  void Judge(const Result<>& examined);

  Task<Result<>> Refurnish();
  // `work` takes a shard, and its Context for this folder.
  template <class Work>
  auto OnEachShard(Work work) const;

  io::Disk& disk_;
  Folder& folder_;
  RewriteLog& rewrites_;
  replication::Replicas& replicas_;
  replication::Context& context_;

  bool vanished_ = false;      // Some files have, and Refurnish has yet to succeed.
  bool probe_failed_ = false;  // And may have left its file behind.
  bool files_replaced_ = false;
  std::uint64_t mishaps_ = 0;
  std::optional<Uptime> failing_since_;
  Uptime failed_last_{};
  std::string error_;
};

}  // namespace neap::host
