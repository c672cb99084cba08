// pool/output_writer.h: stores a job's output on the host as it arrives.
#pragma once

#include <cstddef>
#include <memory>
#include <optional>
#include <vector>

#include "base/sync.h"
#include "files/file_store.h"
#include "pool/inputs.h"
#include "pool/job.h"

namespace neap::pool {

// Destroying it removes whatever Finish has not returned.
class OutputWriter {
 public:
  OutputWriter(io::Runtime& runtime, files::FileStore& store, Inputs& inputs, const Job& job,
               files::ErrandRef errand, Address worker);

  // Queues the piece at once. The task only waits for it, and may outlive the writer. It returns
  // those of the symbols sought that the piece uses.
  Task<Result<table::SymbolSet>> Write(table::Piece piece);
  // Waits until all that was queued is durable.
  Task<Result<std::vector<Output>>> Finish();
  // The first failure, after which nothing more is stored.
  [[nodiscard]] const Result<>& health() const { return health_; }
  // Whether that was a patch that makes the wrong bytes of sound inputs.
  [[nodiscard]] bool got_wrong_patch() const { return got_wrong_patch_; }

 private:
  Task<> TakeTurn(table::Piece piece, Promise<Result<table::SymbolSet>> written);
  Task<Result<table::SymbolSet>> Store(table::Piece piece);
  Task<Result<>> BeginFile();
  Task<Result<table::Assembled>> Assemble(table::Piece piece);
  Task<Result<>> EndFile(table::Piece::End end);

  io::Runtime& runtime_;
  files::FileStore& store_;
  Inputs& inputs_;
  DbId db_;
  Instant floor_;
  files::ErrandRef errand_;
  Address worker_;

  Result<> health_;
  bool got_wrong_patch_ = false;
  std::size_t queued_ = 0;
  Signal dequeued_;
  Semaphore turn_{1};
  std::optional<io::Lane> lane_;
  std::unique_ptr<files::FileWriter> file_;
  std::shared_ptr<files::Recipe> recipe_;  // Of `file_`. May be null.
  std::vector<Output> outputs_;
  Scope scope_;
};

}  // namespace neap::pool
