// host/reports/rewrite_log.h: the record of the periodic rewrites that this host has led, and of
// the deadlines that its replicas have missed, for operators (docs/formats/rewrites.md). Nothing
// depends on it, so a failing disk only costs it some rows.
#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <vector>

#include "host/api.h"
#include "io/disk.h"
#include "io/runtime.h"

namespace neap::host {

class RewriteLog {
 public:
  struct Limits {
    std::uint64_t file_bytes = kMiB;
    std::size_t files = 256;  // Room for three million rewrites.
  };

  RewriteLog(io::Runtime& runtime, io::Disk& disk, Limits limits)
      : runtime_(runtime), disk_(disk), limits_(limits) {}

  // Call it once the data folder may be changed.
  void Start() { scope_.Spawn(SettleFolder()); }

  // It is written within moments, and so survives kill -9. A power loss may take the last few.
  void Add(RecordedRewrite row);

  enum class Rows : std::uint8_t { kRewrites, kAll };
  // Includes all that was added before the call.
  Task<Result<RewritePage>> Read(ListRewrites request, Rows rows = Rows::kRewrites);
  // Looks at its folder afresh, for when files have vanished from it.
  Task<> Reopen();

 private:
  Task<> WriteSoon();
  Task<> SettleFolder();
  Task<Result<>> Write();
  Task<Result<>> Open();
  Task<Result<>> StartFile();
  Task<Result<std::vector<RecordedRewrite>>> ReadFile(std::uint64_t number);

  io::Runtime& runtime_;
  io::Disk& disk_;
  Limits limits_;
  std::vector<RecordedRewrite> unwritten_;
  Semaphore lock_{1};  // For all that follows.
  bool opened_ = false;
  bool settling_ = false;
  std::map<std::uint64_t, std::uint64_t> sizes_;  // Of the files, by number.
  std::shared_ptr<io::File> last_;                // Null until this process has started one.
  Uptime synced_{};
  Scope scope_;
};

}  // namespace neap::host
