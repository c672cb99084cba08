#include "engine/run_file.h"

#include <algorithm>
#include <utility>

#include "base/rare.h"
#include "base/sync.h"
#include "pool/stored_source.h"

namespace neap::engine {
namespace {

// Enough to fetch a small file from a peer, and less than stock clients wait for a reply.
constexpr Duration kRepairWait = 1500ms;

// A rewrite may have thousands of outputs.
constexpr std::size_t kOpenedAtOnce = 16;

// The run itself, and its share of its slice in the tree and on the agenda.
constexpr std::size_t kRecordBytes = kKiB;
constexpr std::size_t kReaderBytes = sizeof(table::Run) + sizeof(pool::StoredSource);

}  // namespace

RunFile::RunFile(const Context& context, const Run& record)
    : rewritten(record.uncut_at_bytes == context.settings.slice_bytes),
      clean_from(std::max(record.clean_from, record.oldest_write)),
      oldest_write(record.oldest_write),
      context_(context),
      record_(record),
      file_(context.shared.store.FindEvenIfDamaged(context.db, id())),
      charge_(context.shared.cache, kRecordBytes) {}

Task<Result<>> RunFile::Open() {
  if (reader_) co_return {};
  Result<> read = co_await Read();
  if (read || read.error().kind != ErrorKind::kDamaged) co_return read;
  read = co_await AwaitRepair();
  if (read) {
    read = co_await Read();
    if (read || read.error().kind != ErrorKind::kDamaged) co_return read;
  }
  unreadable_ = !reader_;
  co_return read;
}

Task<Result<>> RunFile::TakeMended(files::FileRef file) {
  if (file) file_ = std::move(file);
  const Result<> read = co_await Read();
  if (read || read.error().kind != ErrorKind::kDamaged) co_return read;
  unreadable_ = !reader_;
  co_return {};
}

Task<Result<>> RunFile::Read() {
  if (!file_) co_return Fail(ErrorKind::kDamaged, "a run file is missing");
  NEAP_CO_LET(auto opened, co_await table::Run::Open(AsInput().source, context_.shared.cache));
  // Another task may have opened it meanwhile, and be pointing into its summary.
  if (reader_) co_return {};
  reader_ = std::move(opened);
  range_bytes_ = summary().deleted.memory_bytes();
  charge_.Add(kReaderBytes + summary().first_key.size() + summary().last_key.size() + range_bytes_);
  unreadable_ = false;
  co_return {};
}

bool RunFile::damaged() const { return !context_.shared.store.Find(context_.db, id()); }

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
  std::erase_if(runs, [](const RunRef& run) { return run->is_open(); });
  if (runs.empty()) co_return {};
  co_return co_await ForEach(runs.size(), kOpenedAtOnce,
                             [&](std::size_t i) { return runs[i]->Open(); });
}

Task<Result<>> OpenAllReadable(Runs runs) {
  std::erase_if(runs, [](const RunRef& run) { return run->is_open() || run->unreadable(); });
  if (runs.empty()) co_return {};
  const auto open = [&](std::size_t i) -> Task<Result<>> {
    const Result<> opened = co_await runs[i]->Open();
    co_return runs[i]->unreadable() ? Result<>() : opened;
  };
  co_return co_await ForEach(runs.size(), kOpenedAtOnce, open);
}

Task<Result<>> AwaitRepairs(Runs runs) {
  for (const auto& run : runs) NEAP_CO_TRY(co_await run->AwaitRepair());
  co_return {};
}

Task<Result<table::Found>> GetFrom(RunSpan runs, table::Probe probe) {
  for (const auto& run : runs) {
    if (!run->is_open()) NEAP_CO_TRY(co_await run->Open());
    NEAP_CO_LET(table::Found found, co_await run->reader().Get(probe));
    if (found.kind != table::Found::Kind::kNothing) co_return found;
  }
  co_return table::Found{};
}

void AddLayers(std::vector<table::MergingCursor::Layer>& layers, RunSpan runs,
               std::string_view start, table::Contents contents, Meter& meter,
               table::Expected expected) {
  // Far more than one read takes in.
  const std::uint64_t wanted = std::min<std::uint64_t>(expected.entries, 1 << 16);
  std::uint64_t all = 1;
  for (const RunRef& run : runs) all += run->summary().counts.entries;
  for (const RunRef& run : runs) {
    expected.entries = wanted * run->summary().counts.entries / all;
    layers.push_back(
        {run->reader().Scan(start, contents, meter, expected), &run->summary().deleted});
  }
}

std::optional<std::string_view> LeastKey(RunSpan runs) {
  std::optional<std::string_view> least;
  for (const RunRef& run : runs) {
    if (!run->is_open() || run->record().counts.entries == 0) continue;
    if (!least || run->summary().first_key < *least) least = run->summary().first_key;
  }
  return least;
}

std::string_view GreatestKey(RunSpan runs) {
  std::string_view greatest;
  for (const RunRef& run : runs) {
    if (run->is_open()) greatest = std::max<std::string_view>(greatest, run->summary().last_key);
  }
  return greatest;
}

std::optional<table::Expiry> GoneBy(RunSpan runs) {
  constexpr std::chrono::years kFarthest{10'000};
  table::Expiry last{};
  for (const RunRef& run : runs) {
    if (!run->record().gone_by) return std::nullopt;
    last = std::max(last, *run->record().gone_by);
  }
  if (last.time_since_epoch() > kFarthest) return std::nullopt;
  return last;
}

Instant CleanFrom(RunSpan runs) {
  Instant least = Instant::max();
  for (const RunRef& run : runs) least = std::min(least, run->clean_from);
  return least;
}

Instant OldestWrite(RunSpan runs) {
  Instant least = Instant::max();
  for (const RunRef& run : runs) least = std::min(least, run->oldest_write);
  return least;
}

bool DeleteRanges(RunSpan runs) {
  return std::ranges::any_of(
      runs, [](const RunRef& run) { return run->record().counts.deleted_ranges > 0; });
}

bool NamesDeletedKeys(const RunFile& run) {
  return run.record().counts.tombstones > 0 || run.record().counts.deleted_ranges > 0;
}

std::uint64_t SizeBytes(RunSpan runs) {
  std::uint64_t bytes = 0;
  for (const auto& run : runs) bytes += run->size_bytes();
  return bytes;
}

}  // namespace neap::engine
