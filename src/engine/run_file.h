// engine/run_file.h: one run of the manifest, opened when it is first read.
#pragma once

#include <memory>
#include <optional>
#include <span>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "base/task.h"
#include "engine/context.h"
#include "engine/manifest.h"
#include "files/file_store.h"
#include "pool/client.h"
#include "table/merging_cursor.h"
#include "table/run.h"

namespace neap::engine {

// Its file stays on disk while it lives, so a reader needs no lock against edits.
class RunFile {
 public:
  RunFile(const Context& context, const Run& record);

  [[nodiscard]] const Run& record() const { return record_; }
  [[nodiscard]] FileId id() const { return record_.file.id; }
  [[nodiscard]] std::uint64_t size_bytes() const { return record_.file.size_bytes; }
  [[nodiscard]] const files::FileRef& file() const { return file_; }

  [[nodiscard]] bool is_open() const { return reader_ != nullptr; }
  // The last try to open it met damage, so which keys it has is unknown.
  [[nodiscard]] bool unreadable() const { return unreadable_; }
  // A damaged file opens all the same, if its end is sound.
  Task<Result<>> Open();
  // These two need it open.
  [[nodiscard]] table::Run& reader() const { return *reader_; }
  [[nodiscard]] const table::Summary& summary() const { return reader_->summary(); }

  // The memory that its range deletes take. Zero until it is open.
  [[nodiscard]] std::size_t range_bytes() const { return range_bytes_; }

  // Missing, or known to be damaged.
  [[nodiscard]] bool damaged() const;
  // Waits a little if it is.
  Task<Result<>> AwaitRepair();
  // A salvage has put together what it could of the file, which may be null. It is then open or
  // unreadable, unless this fails.
  Task<Result<>> TakeMended(files::FileRef file);
  // After AwaitRepair.
  [[nodiscard]] pool::Input AsInput() const;

  bool merging = false;   // It is an input of a merge in the pool.
  bool reserved = false;  // Or of a rewrite. Such runs are their slice's oldest.
  bool wasteful =
      false;  // It is its slice's oldest, and mostly expired. A job should sift it alone.
  // How often a salvage has needed it. That ends any job that has it, which would fail in the end.
  std::uint16_t salvages = 0;
  bool left = false;  // It is no longer in the manifest.
  bool rewritten;     // A rewrite made it, so another would not split it further.
  // Nothing that was deleted, overwritten or expired before this is in it, and no write from before
  // this has yet to reach it or the runs below. It is stored only for a run that will expire.
  Instant clean_from;
  // It holds no write from before this. Before format 5, only the primary that made it knows.
  Instant oldest_write{};

 private:
  Task<Result<>> Read();

  bool unreadable_ = false;
  std::size_t range_bytes_ = 0;
  const Context& context_;
  Run record_;
  files::FileRef file_;
  std::shared_ptr<table::Run> reader_;
  table::Cache::Charge charge_;
};

using RunRef = std::shared_ptr<RunFile>;
// Newest first.
using Runs = std::vector<RunRef>;
using RunSpan = std::span<const RunRef>;

Task<Result<>> OpenAll(Runs runs);
// The same, except that it is no failure for a run to prove unreadable.
Task<Result<>> OpenAllReadable(Runs runs);
Task<Result<>> AwaitRepairs(Runs runs);
// What the newest of the runs that knows of the key says. They must outlive the task.
Task<Result<table::Found>> GetFrom(RunSpan runs, table::Probe probe);
// Scans the open runs from `start`, as further layers of a merge. `expected` is of them all.
void AddLayers(std::vector<table::MergingCursor::Layer>& layers, RunSpan runs,
               std::string_view start, table::Contents contents, Meter& meter = Meter::Unlimited(),
               table::Expected expected = {});
// These two are of those that are open.
[[nodiscard]] std::optional<std::string_view> LeastKey(RunSpan runs);
[[nodiscard]] std::string_view GreatestKey(RunSpan runs);
// The time that none of their values outlives, if that is known and near enough to be an Instant.
[[nodiscard]] std::optional<table::Expiry> GoneBy(RunSpan runs);
// These two are the least of theirs, or Instant::max() if there are none.
[[nodiscard]] Instant CleanFrom(RunSpan runs);
[[nodiscard]] Instant OldestWrite(RunSpan runs);
// Whether one has a range tombstone.
[[nodiscard]] bool DeleteRanges(RunSpan runs);
// Whether it has a tombstone of either kind, and so the name of a deleted key.
[[nodiscard]] bool NamesDeletedKeys(const RunFile& run);
[[nodiscard]] std::uint64_t SizeBytes(RunSpan runs);

}  // namespace neap::engine
