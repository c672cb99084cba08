#include "engine/run_builder.h"

#include <algorithm>
#include <span>
#include <utility>

#include "base/rare.h"
#include "engine/writes.h"
#include "table/styling.h"
#include "table/writer.h"

namespace neap::engine {
namespace {

// Writes go to another thread to be compressed, this many bytes at a time. Copying the smaller
// amount takes the loop about a quarter of a millisecond.
constexpr std::size_t kInPlaceBatchBytes = 2 * kMiB;
constexpr std::size_t kCopiedBatchBytes = 256 * kKiB;
constexpr std::size_t kCopiedBatchBytesInFlood = kMiB;
// Less than this is quicker to compress than to hand over.
constexpr std::size_t kInlineBytes = 16 * kKiB;

// A memtable's writes lie in the order of the log, so each would otherwise miss the CPU's cache.
void PrefetchAhead(std::span<const Excerpt::Item> items) {
  constexpr std::size_t kAhead = 8;
  constexpr std::size_t kCacheLineBytes = 64;
  if (items.size() <= kAhead) return;
  const std::string_view write = items[kAhead].write;
  __builtin_prefetch(&write.front());
  __builtin_prefetch(&write[std::min(write.size() - 1, kCacheLineBytes)]);
  __builtin_prefetch(&write.back());
}

}  // namespace

Reach::Reach(RunSpan runs) {
  for (const RunRef& run : runs) {
    if (!run->is_open()) {
      keys_.Add(table::KeyRange{});
    } else if (const table::Summary& summary = run->summary(); summary.counts.entries > 0) {
      keys_.Add({summary.first_key, summary.last_key + '\0'});
    }
  }
}

Reach Reach::Everything() {
  Reach reach({});
  reach.keys_.Add(table::KeyRange{});
  return reach;
}

table::RangeSet Reach::Trim(const table::RangeSet& deleted) const {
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

// Turns encoded writes into the bytes of a run. One thread at a time may use it.
class RunBuilder::Packer {
 public:
  Packer(const Context& context, Reach older)
      : format_(context.shared.runtime.format()),
        writer_(context.settings.compression, table::kBlockBytes, format_),
        reach_(std::move(older)),
        now_(ToExpiry(context.Horizon())) {}

  void Use(table::Style style) {
    writer_ = table::Writer(std::move(style), table::kBlockBytes, format_);
  }

  void Add(std::span<const Excerpt::Item> items) {
    for (; !items.empty(); items = items.subspan(1)) {
      PrefetchAhead(items);
      Add(EntryOf(items.front().write));
    }
  }

  void Add(const table::Entry& entry) {
    const bool gone = entry.GoneAt(now_);
    if (gone && !reach_.Has(entry.key)) return;
    if (!gone) gone_by_ = std::max(gone_by_, entry.expiry.value_or(Expiry::max()));
    writer_.Add(gone ? table::Entry::Tombstone(entry.key) : entry);
    empty_ = false;
  }

  void Finish(const table::RangeSet& deleted) {
    const table::RangeSet trimmed = reach_.Trim(deleted);
    empty_ = empty_ && trimmed.empty();
    if (!empty_) counts_ = writer_.Finish(trimmed);
  }

  // A run that holds nothing has no bytes.
  [[nodiscard]] Bytes Take() { return empty_ ? Bytes() : writer_.Take(); }
  [[nodiscard]] const table::Counts& counts() const { return counts_; }
  [[nodiscard]] Expiry gone_by() const { return gone_by_; }

 private:
  Format format_;
  table::Writer writer_;
  Reach reach_;
  Expiry now_;
  Expiry gone_by_{};
  bool empty_ = true;
  table::Counts counts_;
};

RunBuilder::RunBuilder(const Context& context, Reach older, Instant floor)
    : context_(context),
      floor_(floor),
      packer_(std::make_shared<Packer>(context, std::move(older))) {}

RunBuilder::~RunBuilder() = default;

Task<> RunBuilder::ChooseSymbols(const Excerpt& excerpt, RunSpan older) {
  io::Runtime& runtime = context_.shared.runtime;
  if (!older.empty() && !older.back()->is_open()) co_return;
  std::optional<table::Style> below;
  if (!older.empty()) below = older.back()->reader().style();
  const table::FlushStyling styling(context_.settings.compression, context_.settings.slice_bytes,
                                    std::move(below));
  if (!styling.least_bytes() || !excerpt.Holds(*styling.least_bytes())) co_return;

  auto sample = styling.TakeSample(
      excerpt.items.size(), [&](std::size_t at) { return EntryOf(excerpt.items[at].write); });
  std::optional<table::Style> style = co_await io::Offload(
      runtime, [styling, sample = std::move(sample)] { return styling.Choose(sample); });
  if (!style) co_return;
  Rare<"engine: a flush was spelt in symbols">();
  packer_->Use(*std::move(style));
}

void RunBuilder::Add(const table::Entry& entry) { AppendWrite(copied_, 0, entry); }

Task<> RunBuilder::AddGradually(const table::Entry& entry) {
  const Breather yield = [this](std::size_t) { return io::Yield(context_.shared.runtime); };
  co_await AppendWriteGradually(copied_, 0, entry, {&entry.value, 1}, yield);
}

// Each batch takes a few turns of the loop, in each of which a flood adds megabytes.
bool RunBuilder::full() const {
  const bool flooded = context_.flood_cut_bytes < UINT64_MAX;
  return copied_.size() >= (flooded ? kCopiedBatchBytesInFlood : kCopiedBatchBytes);
}

Task<Result<>> RunBuilder::AddAll(const Excerpt& excerpt) {
  for (const Excerpt::Item& item : excerpt.items) {
    if (batch_bytes_ >= kInPlaceBatchBytes) NEAP_CO_TRY(co_await Spill());
    if (batch_.items.empty()) batch_.owner = excerpt.owner;
    batch_.items.push_back(item);
    batch_bytes_ += item.write.size();
  }
  co_return {};
}

Task<Result<RunRef>> RunBuilder::Finish(table::RangeSet deleted) {
  NEAP_CO_TRY(co_await Pack(std::move(deleted)));
  if (!file_) co_return nullptr;
  NEAP_CO_LET(const files::WrittenFile written, co_await file_->Finish());
  Run record{written.info, packer_->counts()};
  if (packer_->gone_by() < Expiry::max()) record.gone_by = packer_->gone_by();
  auto run = std::make_shared<RunFile>(context_, record);
  NEAP_CO_TRY(co_await run->Open());
  co_return run;
}

Task<Result<>> RunBuilder::Pack(std::optional<table::RangeSet> deleted) {
  const bool trivial =
      std::exchange(batch_bytes_, 0) + copied_.size() + (deleted ? deleted->memory_bytes() : 0) <
      kInlineBytes;
  auto work = [packer = packer_, batch = std::exchange(batch_, {}),
               copied = std::exchange(copied_, {}), deleted = std::move(deleted)]() mutable {
    packer->Add(batch.items);
    for (std::string_view rest = copied; !rest.empty();) packer->Add(TakeWrite(rest).entry);
    if (deleted) packer->Finish(std::exchange(*deleted, {}));
    return packer->Take();
  };
  Shared& shared = context_.shared;
  Bytes packed = trivial ? work() : co_await io::Offload(shared.runtime, std::move(work));
  if (packed.empty()) co_return {};
  if (!file_) {
    const files::ErrandRef errand = shared.store.errands().Begin(
        {.within = files::Unhurried(context_.settings.interval).flush, .db = context_.db});
    if (context_.manifest.cession) errand->Hurry();  // The ceded slots wait for this flush.
    NEAP_CO_LET(file_, co_await shared.store.Create(context_.db, floor_, errand));
  }
  shared.counters.flush_output_bytes += packed.size();
  co_return co_await file_->Append(std::move(packed));
}

}  // namespace neap::engine
