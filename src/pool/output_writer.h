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
  OutputWriter(files::FileStore& store, Inputs& inputs, DbId db, Instant floor,
               files::ErrandRef errand)
      : store_(store), inputs_(inputs), db_(db), floor_(floor), errand_(std::move(errand)) {}

  // Queues the piece at once. The task only waits for it, and may outlive the writer.
  Task<Result<>> Write(table::Piece piece);
  // Waits until all that was queued is durable.
  Task<Result<std::vector<Output>>> Finish();
  // The first failure, after which nothing more is stored.
  [[nodiscard]] const Result<>& health() const { return health_; }

 private:
  Task<> TakeTurn(table::Piece piece, Promise<Result<>> written);
  Task<Result<>> Store(table::Piece piece);

  files::FileStore& store_;
  Inputs& inputs_;
  DbId db_;
  Instant floor_;
  files::ErrandRef errand_;

  Result<> health_;
  std::size_t queued_ = 0;
  Signal dequeued_;
  Semaphore turn_{1};
  std::unique_ptr<files::FileWriter> file_;
  RunningChecksum checksum_;  // Of the bytes of `file_` that the worker has seen.
  std::vector<Output> outputs_;
  Scope scope_;
};

}  // namespace neap::pool
