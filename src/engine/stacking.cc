#include "engine/stacking.h"

#include <absl/functional/function_ref.h>

#include <algorithm>
#include <optional>
#include <span>
#include <string>
#include <utility>

#include "base/sync.h"
#include "engine/writes.h"
#include "table/merging_cursor.h"
#include "table/writer.h"

namespace neap::engine {
namespace {

// The loop gathers this much, in about a quarter of a millisecond, and another thread compresses
// it.
constexpr std::size_t kBatchBytes = 512 * kKiB;
constexpr std::size_t kBatchVisits = 8192;
// Less than this is quicker to compress than to hand over.
constexpr std::size_t kInlineBytes = 16 * kKiB;

using Sink = absl::FunctionRef<Task<Result<>>(Bytes)>;

// The keys that older runs may hold: from the first to the last of each.
class Reach {
 public:
  explicit Reach(const Runs& runs) {
    for (const auto& run : runs) {
      const table::Summary& summary = run->summary();
      if (summary.counts.entries > 0) keys_.Add({summary.first_key, summary.last_key + '\0'});
    }
  }

  [[nodiscard]] bool Has(std::string_view key) const { return keys_.Covers(key); }

  // An end that lies beyond the older keys is left open rather than cut to one of their names.
  [[nodiscard]] table::RangeSet Trim(const table::RangeSet& deleted) const {
    table::RangeSet trimmed;
    for (table::KeyRange range : deleted.ranges()) {
      const table::KeyRange* reached = keys_.From(range.start);
      if (reached == nullptr || !range.EndsAfter(reached->start)) continue;
      if (range.start <= keys_.ranges().front().start) range.start.clear();
      if (range.end && keys_.From(*range.end) == nullptr) range.end.reset();
      trimmed.Add(std::move(range));
    }
    return trimmed;
  }

 private:
  table::RangeSet keys_;
};

// Turns batches of entries into the bytes of a run.
class Packer {
 public:
  Packer(const Context& context, Sink sink)
      : runtime_(context.shared.runtime),
        writer_(std::make_shared<table::Writer>(context.settings.compression)),
        sink_(sink) {}

  // `deleted` ends the run.
  Task<Result<>> Pack(std::string batch, std::optional<table::RangeSet> deleted) {
    const bool trivial = deleted && batch.size() < kInlineBytes;
    auto work = [writer = writer_, batch = std::move(batch), deleted = std::move(deleted)] {
      for (std::string_view rest = batch; !rest.empty();) writer->Add(TakeWrite(rest).entry);
      const table::Counts counts = deleted ? writer->Finish(*deleted) : table::Counts{};
      return std::pair(writer->Take(), counts);
    };
    std::string packed;
    std::tie(packed, counts_) = trivial ? work() : co_await io::Offload(runtime_, std::move(work));
    if (packed.empty()) co_return {};
    co_return co_await sink_(Bytes(std::move(packed)));
  }

  [[nodiscard]] const table::Counts& counts() const { return counts_; }

 private:
  io::Runtime& runtime_;
  std::shared_ptr<table::Writer> writer_;
  Sink sink_;
  table::Counts counts_;
};

// The sink gets nothing if the run would be empty.
Task<Result<table::Counts>> Produce(const Context& context, const Newer& newer, const Runs& older,
                                    Sink sink) {
  const table::RangeSet excerpt_deleted = newer.excerpt.DeletedRanges();
  table::RangeSet deleted = excerpt_deleted;
  std::vector<table::MergingCursor::Layer> layers;
  layers.push_back({newer.excerpt.Scan(), &excerpt_deleted});
  for (const auto& run : newer.runs) {
    layers.push_back({run->reader().Scan(newer.bounds.start), &run->summary().deleted});
    deleted.Add(run->summary().deleted);
  }

  const Reach reach(older);
  const Expiry now = ToExpiry(context.Horizon());
  Packer packer(context, sink);
  std::string batch;
  bool has_entries = false;
  std::size_t visits = 0;
  for (table::MergingCursor cursor(std::move(layers));; cursor.Next()) {
    if (cursor.blocked()) NEAP_CO_TRY(co_await cursor.Load());
    if (cursor.done() || !newer.bounds.EndsAfter(cursor.entry().key)) break;
    const table::Entry& entry = cursor.entry();
    if (!entry.GoneAt(now)) {
      AppendWrite(batch, 0, entry);
    } else if (reach.Has(entry.key)) {
      AppendWrite(batch, 0, table::Entry::Tombstone(entry.key));
    }
    has_entries |= !batch.empty();
    if (++visits < kBatchVisits && batch.size() < kBatchBytes) continue;
    visits = 0;
    if (!has_entries) {
      co_await io::Yield(context.shared.runtime);
      continue;
    }
    NEAP_CO_TRY(co_await packer.Pack(std::exchange(batch, {}), std::nullopt));
    batch.reserve(kBatchBytes + kInlineBytes);
  }
  deleted = reach.Trim(deleted);
  if (has_entries || !deleted.empty()) {
    NEAP_CO_TRY(co_await packer.Pack(std::move(batch), std::move(deleted)));
  }
  co_return packer.counts();
}

// A run's file, created by its first bytes.
class RunOutput {
 public:
  RunOutput(const Context& context, Instant floor) : context_(context), floor_(floor) {}

  [[nodiscard]] bool empty() const { return !writer_; }

  Task<Result<>> Append(Bytes bytes) {
    if (!writer_) {
      NEAP_CO_LET(writer_, co_await context_.shared.store.Create(context_.db, floor_));
    }
    context_.shared.counters.flush_output_bytes += bytes.size();
    co_return co_await writer_->Append(std::move(bytes));
  }

  Task<Result<std::shared_ptr<RunFile>>> Finish(table::Counts counts) {
    NEAP_CO_LET(const storage::WrittenFile written, co_await writer_->Finish());
    auto run = std::make_shared<RunFile>(context_, Run{written.info, counts});
    NEAP_CO_TRY(co_await run->Open());
    co_return run;
  }

 private:
  const Context& context_;
  Instant floor_;
  std::unique_ptr<storage::FileWriter> writer_;
};

Task<Result<>> RunInTurn(std::span<Task<Result<>>>& waiting) {
  while (!waiting.empty()) {
    Task<Result<>> task = std::move(waiting.front());
    waiting = waiting.subspan(1);
    if (Result<> result = co_await task; !result) {
      waiting = {};
      co_return result;
    }
  }
  co_return {};
}

}  // namespace

Task<Result<Bytes>> EncodeRun(const Context& context, Newer newer, Runs older) {
  std::string run;
  const auto append = [&run](Bytes bytes) -> Task<Result<>> {
    run.append(bytes.view());
    co_return {};
  };
  NEAP_CO_TRY(co_await Produce(context, newer, older, append));
  co_return Bytes(std::move(run));
}

Task<Result<Runs>> StackRun(const Context& context, Newer newer, Runs older, Instant floor) {
  RunOutput output(context, floor);
  const auto append = [&output](Bytes bytes) { return output.Append(std::move(bytes)); };
  NEAP_CO_LET(const table::Counts counts, co_await Produce(context, newer, older, append));
  if (!output.empty()) {
    NEAP_CO_LET(auto run, co_await output.Finish(counts));
    older.insert(older.begin(), std::move(run));
  }
  co_return older;
}

Task<Result<std::shared_ptr<RunFile>>> StoreRun(const Context& context, Bytes run, Instant floor) {
  NEAP_CO_LET(
      const auto reader,
      co_await table::Run::Open(std::make_shared<table::MemorySource>(run), context.shared.cache));
  RunOutput output(context, floor);
  NEAP_CO_TRY(co_await output.Append(std::move(run)));
  co_return co_await output.Finish(reader->summary().counts);
}

void DropCovered(Runs& runs, const table::RangeSet& deleted, std::size_t kept) {
  if (deleted.empty()) return;
  for (std::size_t at = runs.size() - kept; at-- > 0;) {
    const table::Summary& summary = runs[at]->summary();
    const bool hides_older = !summary.deleted.empty() && at + 1 < runs.size();
    if (!hides_older &&
        (summary.counts.entries == 0 || deleted.Covers(summary.first_key, summary.last_key))) {
      runs.erase(runs.begin() + static_cast<std::ptrdiff_t>(at));
    }
  }
}

Task<Result<>> RunSideBySide(std::vector<Task<Result<>>> tasks) {
  constexpr std::size_t kAtOnce = 16;
  std::span<Task<Result<>>> waiting = tasks;
  std::vector<Task<Result<>>> turns;
  while (turns.size() < std::min(kAtOnce, tasks.size())) turns.push_back(RunInTurn(waiting));
  co_return co_await AllSucceed(std::move(turns));
}

}  // namespace neap::engine
