#include "pool/output_writer.h"

#include <utility>

#include "pool/protocol.h"

namespace neap::pool {

Task<Result<>> OutputWriter::Write(table::Piece piece) {
  const Promise<Result<>> written;
  if (queued_ < kWritesAhead) {
    ++queued_;
    scope_.Spawn(TakeTurn(std::move(piece), written));
  } else {
    health_ = Fail(ErrorKind::kUnavailable, "a worker sent output faster than it may");
    written.Set(health_);
  }
  return written.Get();
}

Task<> OutputWriter::TakeTurn(table::Piece piece, Promise<Result<>> written) {
  const Semaphore::Permit permit = co_await turn_.Acquire();
  if (health_) {
    if (Result<> stored = co_await Store(std::move(piece)); !stored) health_ = std::move(stored);
  }
  --queued_;
  dequeued_.NotifyAll();
  written.Set(health_);
}

Task<Result<>> OutputWriter::Store(table::Piece piece) {
  if (!file_) {
    NEAP_CO_LET(file_, co_await store_.Create(db_, floor_, errand_));
  }
  if (auto* patch = std::get_if<table::Patch>(&piece.content)) {
    NEAP_CO_LET(piece.content, co_await inputs_.Apply(std::move(*patch)));
  } else {
    inputs_.Forget();
  }
  Bytes bytes = std::get<Bytes>(std::move(piece.content));
  checksum_.Add(bytes.view());
  if (!piece.holes.empty()) {
    NEAP_CO_LET(bytes, co_await inputs_.Fill(bytes, std::move(piece.holes)));
  }
  NEAP_CO_TRY(co_await file_->Append(std::move(bytes)));
  if (!piece.end) co_return {};

  NEAP_CO_LET(files::WrittenFile written, co_await file_->Finish());
  file_.reset();
  if (std::exchange(checksum_, {}).value() != piece.end->checksum) {
    co_return Fail(ErrorKind::kUnavailable, "a job's output was damaged on its way");
  }
  outputs_.push_back({std::move(written.file), written.info, piece.end->counts});
  co_return {};
}

Task<Result<std::vector<Output>>> OutputWriter::Finish() {
  while (queued_ > 0) co_await dequeued_.Wait();
  NEAP_CO_TRY(health_);
  if (file_) co_return Fail(ErrorKind::kUnavailable, "a worker left an output unfinished");
  co_return std::move(outputs_);
}

}  // namespace neap::pool
