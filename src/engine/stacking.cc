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

// Writes go to another thread to be compressed, this many bytes at a time. Copying the smaller
// amount takes the loop about a quarter of a millisecond.
constexpr std::size_t kInPlaceBatchBytes = 2 * kMiB;
constexpr std::size_t kCopiedBatchBytes = 256 * kKiB;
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

// Turns encoded writes into the bytes of a run. One thread at a time may use it.
class Packer {
 public:
  Packer(const Context& context, const Runs& older)
      : writer_(context.settings.compression), reach_(older), now_(ToExpiry(context.Horizon())) {}

  void Add(std::span<const Excerpt::Item> items) {
    for (; !items.empty(); items = items.subspan(1)) {
      PrefetchAhead(items);
      const table::Entry entry = EntryOf(items.front().write);
      const bool gone = entry.GoneAt(now_);
      if (gone && !reach_.Has(entry.key)) continue;
      writer_.Add(gone ? table::Entry::Tombstone(entry.key) : entry);
      empty_ = false;
    }
  }

  void Finish(const table::RangeSet& deleted) {
    const table::RangeSet trimmed = reach_.Trim(deleted);
    empty_ = empty_ && trimmed.empty();
    if (!empty_) counts_ = writer_.Finish(trimmed);
  }

  // A run that holds nothing has no bytes.
  [[nodiscard]] std::string Take() { return empty_ ? "" : writer_.Take(); }
  [[nodiscard]] const table::Counts& counts() const { return counts_; }

 private:
  // A memtable's writes lie in the order of the log, so each would otherwise miss the CPU's cache.
  static void PrefetchAhead(std::span<const Excerpt::Item> items) {
    constexpr std::size_t kAhead = 8;
    constexpr std::size_t kCacheLineBytes = 64;
    if (items.size() <= kAhead) return;
    const std::string_view write = items[kAhead].write;
    __builtin_prefetch(&write.front());
    __builtin_prefetch(&write[std::min(write.size() - 1, kCacheLineBytes)]);
    __builtin_prefetch(&write.back());
  }

  table::Writer writer_;
  Reach reach_;
  Expiry now_;
  bool empty_ = true;
  table::Counts counts_;
};

// Hands batches to a Packer on another thread, and its bytes to a sink.
class Producer {
 public:
  Producer(const Context& context, const Runs& older, Sink sink)
      : runtime_(context.shared.runtime),
        packer_(std::make_shared<Packer>(context, older)),
        sink_(sink) {}

  Task<Result<table::Counts>> Produce(const Newer& newer) {
    table::RangeSet deleted = newer.excerpt.DeletedRanges();
    NEAP_CO_TRY(
        co_await (newer.runs.empty() ? PackInPlace(newer.excerpt) : PackMerged(newer, deleted)));
    for (const auto& run : newer.runs) deleted.Add(run->summary().deleted);
    NEAP_CO_TRY(co_await Pack(std::move(deleted)));
    co_return packer_->counts();
  }

 private:
  // The loop never touches the writes themselves.
  Task<Result<>> PackInPlace(const Excerpt& excerpt) {
    for (const Excerpt::Item& item : excerpt.items) {
      if (batch_bytes_ >= kInPlaceBatchBytes) NEAP_CO_TRY(co_await Pack(std::nullopt));
      if (batch_.items.empty()) batch_.owner = excerpt.owner;
      batch_.items.push_back(item);
      batch_bytes_ += item.write.size();
    }
    co_return {};
  }

  // Runs can only be read on the loop, so it copies their entries.
  Task<Result<>> PackMerged(const Newer& newer, const table::RangeSet& excerpt_deleted) {
    std::vector<table::MergingCursor::Layer> layers;
    layers.push_back({newer.excerpt.Scan(), &excerpt_deleted});
    for (const auto& run : newer.runs) {
      layers.push_back({run->reader().Scan(newer.bounds.start), &run->summary().deleted});
    }
    std::string copied;
    for (table::MergingCursor cursor(std::move(layers));; cursor.Next()) {
      if (cursor.blocked()) NEAP_CO_TRY(co_await cursor.Load());
      if (cursor.done() || !newer.bounds.EndsAfter(cursor.entry().key)) break;
      AppendWrite(copied, 0, cursor.entry());
      if (copied.size() < kCopiedBatchBytes) continue;
      SetBatch(std::exchange(copied, {}));
      NEAP_CO_TRY(co_await Pack(std::nullopt));
    }
    SetBatch(std::move(copied));
    co_return {};
  }

  void SetBatch(std::string writes) {
    batch_bytes_ = writes.size();
    const auto owner = std::make_shared<const std::string>(std::move(writes));
    batch_.owner = owner;
    for (std::string_view rest = *owner; !rest.empty();) {
      const char* const start = rest.data();
      std::ignore = TakeWrite(rest);
      batch_.items.push_back({{start, rest.data()}});
    }
  }

  // `deleted` ends the run.
  Task<Result<>> Pack(std::optional<table::RangeSet> deleted) {
    const bool trivial = std::exchange(batch_bytes_, 0) < kInlineBytes;
    auto work = [packer = packer_, batch = std::exchange(batch_, {}),
                 deleted = std::move(deleted)] {
      packer->Add(batch.items);
      if (deleted) packer->Finish(*deleted);
      return packer->Take();
    };
    std::string packed = trivial ? work() : co_await io::Offload(runtime_, std::move(work));
    if (packed.empty()) co_return {};
    co_return co_await sink_(Bytes(std::move(packed)));
  }

  io::Runtime& runtime_;
  std::shared_ptr<Packer> packer_;
  Sink sink_;
  Excerpt batch_;
  std::size_t batch_bytes_ = 0;
};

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
    NEAP_CO_LET(const files::WrittenFile written, co_await writer_->Finish());
    auto run = std::make_shared<RunFile>(context_, Run{written.info, counts});
    NEAP_CO_TRY(co_await run->Open());
    co_return run;
  }

 private:
  const Context& context_;
  Instant floor_;
  std::unique_ptr<files::FileWriter> writer_;
};

}  // namespace

Task<Result<Bytes>> EncodeRun(const Context& context, Newer newer, Runs older) {
  std::string run;
  const auto append = [&run](Bytes bytes) -> Task<Result<>> {
    run.append(bytes.view());
    co_return {};
  };
  Producer producer(context, older, append);
  NEAP_CO_TRY(co_await producer.Produce(newer));
  co_return Bytes(std::move(run));
}

Task<Result<Runs>> StackRun(const Context& context, Newer newer, Runs older, Instant floor) {
  RunOutput output(context, floor);
  const auto append = [&output](Bytes bytes) { return output.Append(std::move(bytes)); };
  Producer producer(context, older, append);
  NEAP_CO_LET(const table::Counts counts, co_await producer.Produce(newer));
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

Task<Result<>> RunSideBySide(std::span<Task<Result<>>> tasks) {
  constexpr std::size_t kAtOnce = 16;
  return ForEach(tasks.size(), kAtOnce, [tasks](std::size_t i) { return std::move(tasks[i]); });
}

}  // namespace neap::engine
