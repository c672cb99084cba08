#include "engine/run_file.h"

#include <utility>

#include "base/rare.h"
#include "base/sync.h"
#include "pool/stored_source.h"

namespace neap::engine {
namespace {

// Enough to fetch a small file from a peer, and less than stock clients wait for a reply.
constexpr Duration kRepairWait = 1500ms;

}  // namespace

RunFile::RunFile(const Context& context, const Run& record)
    : context_(context), record_(record), file_(context.shared.store.Find(context.db, id())) {}

Task<Result<>> RunFile::Open() {
  for (bool retried = false; !reader_; retried = true) {
    NEAP_CO_TRY(co_await AwaitRepair());
    auto opened = co_await table::Run::Open(AsInput().source, context_.shared.cache);
    if (!opened && (retried || opened.error().kind != ErrorKind::kDamaged)) {
      co_return Failure(std::move(opened.error()));
    }
    // Another task may have opened it meanwhile, and be pointing into its summary.
    if (opened && !reader_) reader_ = std::move(*opened);
  }
  co_return {};
}

Task<Result<>> RunFile::AwaitRepair() {
  files::FileStore& store = context_.shared.store;
  if (files::FileRef sound = store.Find(context_.db, id())) {
    file_ = std::move(sound);
    co_return {};
  }
  Rare<"engine: waited for a damaged file">();
  auto repaired = co_await store.WaitRepaired(context_.db, id(), kRepairWait);
  if (!repaired) {
    co_return Fail(ErrorKind::kUnavailable,
                   "file {:016x} is damaged or missing, and no sound copy has been fetched yet",
                   static_cast<std::uint64_t>(id()));
  }
  file_ = std::move(*repaired);
  co_return {};
}

pool::Input RunFile::AsInput() const {
  return {
      std::make_shared<pool::StoredSource>(context_.shared.store, context_.db, file_, record_.file),
      record_.file.checksum};
}

Task<Result<>> OpenAll(Runs runs) {
  // A few at a time: a rewrite may have thousands of outputs.
  constexpr std::size_t kAtOnce = 16;
  std::vector<Task<Result<>>> opening;
  for (const auto& run : runs) {
    if (!run->is_open()) opening.push_back(run->Open());
    if (opening.size() == kAtOnce) NEAP_CO_TRY(co_await AllSucceed(std::exchange(opening, {})));
  }
  co_return co_await AllSucceed(std::move(opening));
}

Task<Result<>> AwaitRepairs(Runs runs) {
  for (const auto& run : runs) NEAP_CO_TRY(co_await run->AwaitRepair());
  co_return {};
}

Task<Result<table::Found>> GetFrom(RunSpan runs, table::Probe probe) {
  for (const auto& run : runs) {
    NEAP_CO_LET(table::Found found, co_await run->reader().Get(probe));
    if (found.kind != table::Found::Kind::kNothing) co_return found;
  }
  co_return table::Found{};
}

std::uint64_t SizeBytes(RunSpan runs) {
  std::uint64_t bytes = 0;
  for (const auto& run : runs) bytes += run->size_bytes();
  return bytes;
}

}  // namespace neap::engine
