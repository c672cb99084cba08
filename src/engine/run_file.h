// engine/run_file.h: one run of the manifest, opened when it is first read.
#pragma once

#include <memory>
#include <span>
#include <vector>

#include "base/result.h"
#include "base/task.h"
#include "engine/context.h"
#include "engine/manifest.h"
#include "files/file_store.h"
#include "pool/client.h"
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
  Task<Result<>> Open();
  // These two need it open.
  [[nodiscard]] table::Run& reader() const { return *reader_; }
  [[nodiscard]] const table::Summary& summary() const { return reader_->summary(); }

  // Returns at once unless the file is missing or known to be damaged. Then it waits a little.
  Task<Result<>> AwaitRepair();
  // After AwaitRepair.
  [[nodiscard]] pool::Input AsInput() const;

  bool merging = false;    // It is an input of a merge in the pool.
  bool rewritten = false;  // A rewrite made it, so another would not split it further.

 private:
  const Context& context_;
  Run record_;
  files::FileRef file_;
  std::shared_ptr<table::Run> reader_;
};

// Newest first.
using Runs = std::vector<std::shared_ptr<RunFile>>;
using RunSpan = std::span<const std::shared_ptr<RunFile>>;

Task<Result<>> OpenAll(Runs runs);
Task<Result<>> AwaitRepairs(Runs runs);
// What the newest of the open runs that knows of the key says. They must outlive the task.
Task<Result<table::Found>> GetFrom(RunSpan runs, table::Probe probe);
[[nodiscard]] std::uint64_t SizeBytes(RunSpan runs);

}  // namespace neap::engine
