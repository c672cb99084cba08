#include "pool/output_writer.h"

#include <utility>

#include "base/rare.h"
#include "io/crunch.h"
#include "pool/protocol.h"

namespace neap::pool {

OutputWriter::OutputWriter(io::Runtime& runtime, files::FileStore& store, Inputs& inputs,
                           const Job& job, files::ErrandRef errand, Address worker)
    : runtime_(runtime),
      store_(store),
      inputs_(inputs),
      db_(job.claim.tenant),
      floor_(job.floor),
      errand_(std::move(errand)),
      worker_(std::move(worker)) {}

Task<Result<table::SymbolSet>> OutputWriter::Write(table::Piece piece) {
  const Promise<Result<table::SymbolSet>> written;
  if (queued_ < kWritesAhead) {
    ++queued_;
    scope_.Spawn(TakeTurn(std::move(piece), written));
  } else {
    health_ = Fail(ErrorKind::kUnavailable, "a worker sent output faster than it may");
    written.Set(Failure(health_.error()));
  }
  return written.Get();
}

Task<> OutputWriter::TakeTurn(table::Piece piece, Promise<Result<table::SymbolSet>> written) {
  const Semaphore::Permit permit = co_await turn_.Acquire();
  Result<table::SymbolSet> found = co_await Store(std::move(piece));
  if (!found) health_ = Failure(found.error());
  --queued_;
  dequeued_.NotifyAll();
  written.Set(std::move(found));
}

Task<Result<table::SymbolSet>> OutputWriter::Store(table::Piece piece) {
  NEAP_CO_TRY(health_);
  if (!file_) NEAP_CO_TRY(co_await BeginFile());
  const std::optional<table::Piece::End> end = piece.end;
  NEAP_CO_LET(table::Assembled made, co_await Assemble(std::move(piece)));
  NEAP_CO_TRY(co_await file_->Append(std::move(made.bytes)));
  if (end) NEAP_CO_TRY(co_await EndFile(*end));
  co_return std::move(made.found);
}

Task<Result<>> OutputWriter::BeginFile() {
  // Tenants' reads find the new files as warm as they found the old.
  if (!lane_) lane_ = inputs_.Cold() ? io::Lane::kCold : io::Lane::kBulk;
  NEAP_CO_LET(file_, co_await store_.Create(db_, floor_, errand_, *lane_));
  if (auto ids = inputs_.ids()) {
    recipe_ = store_.recipes().Begin(db_, file_->info().id, *std::move(ids));
  }
  co_return {};
}

// Nothing reaches the file unchecked, so the other replicas need only make the same bytes.
Task<Result<table::Assembled>> OutputWriter::Assemble(table::Piece piece) {
  const files::Patch patch = piece.patch;
  NEAP_CO_LET(std::vector<Bytes> excerpts, co_await inputs_.Recall(patch));
  Result<table::Assembled> made = co_await io::Crunch(
      runtime_, patch.size_bytes,
      [offset = file_->info().size_bytes, piece = std::move(piece),
       excerpts = std::move(excerpts)] { return table::Assemble(piece, excerpts, offset); });
  if (made) {
    if (recipe_ && !made->bytes.empty()) recipe_->Add(patch, made->checksum);
    co_return made;
  }
  if (made.error().kind == ErrorKind::kDamaged) co_await inputs_.Inspect(patch);
  if (inputs_.error()) co_return Failure(*inputs_.error());
  Rare<"pool: a wrong patch was refused">();
  got_wrong_patch_ = true;
  co_return Fail(ErrorKind::kUnavailable, "worker {} sent a patch that makes the wrong bytes",
                 worker_);
}

Task<Result<>> OutputWriter::EndFile(table::Piece::End end) {
  NEAP_CO_LET(files::WrittenFile written, co_await file_->Finish());
  file_.reset();
  outputs_.push_back({std::move(written.file), written.info, end.counts, std::move(recipe_)});
  co_return {};
}

Task<Result<std::vector<Output>>> OutputWriter::Finish() {
  while (queued_ > 0) co_await dequeued_.Wait();
  NEAP_CO_TRY(health_);
  if (file_) co_return Fail(ErrorKind::kUnavailable, "a worker left an output unfinished");
  co_return std::move(outputs_);
}

}  // namespace neap::pool
