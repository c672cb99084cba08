#include "table/run.h"

#include <algorithm>
#include <functional>
#include <string>
#include <utility>

#include "io/crunch.h"
#include "table/block.h"
#include "table/filter.h"
#include "table/index.h"
#include "table/keys.h"
#include "table/large_block.h"
#include "table/pick.h"

namespace neap::table {
namespace {

// A scan caches this many blocks. A longer one would only push out pages that are used again.
constexpr std::size_t kCachedScanBlocks = 4;
// A block with fewer is hardly larger than a row, so it is always cached whole.
constexpr std::size_t kManyEntries = 3;

// The index page whose keys span `key`, or null.
const Child* Spanning(const Index& root, std::string_view key) {
  const Child& section = root.From(key);
  return Before(key, section.first_key) ? nullptr : &section;
}

// The block that may have the key, or null.
const Child* Candidate(const Index& index, const Probe& probe) {
  const Child& block = index.From(probe.key);
  return MayContain(block.filter, probe.hash) ? &block : nullptr;
}

}  // namespace

Task<Result<std::shared_ptr<Run>>> Run::Open(std::shared_ptr<Source> source, Cache& cache) {
  NEAP_CO_LET(Outline outline, co_await ReadOutline(*source, cache.runtime()));
  co_return std::make_shared<Run>(std::move(source), cache, std::move(outline));
}

Run::Run(std::shared_ptr<Source> source, Cache& cache, Outline outline)
    : source_(std::move(source)), cache_(cache), outline_(std::move(outline)) {}

Run::~Run() {
  RangeSet& deleted = outline_.summary.deleted;
  const std::size_t bytes = deleted.memory_bytes();
  if (cache_.runtime() != nullptr) io::Discard(*cache_.runtime(), bytes, std::move(deleted));
}

std::optional<Found> Run::Follow(const Probe& probe, auto index_at, auto search) const {
  if (!Spans(probe.key)) return Missing(probe.key);
  const Ref<Index> root = index_at(root_line_, root_slot_);
  if (!root) return std::nullopt;
  const Child* section = Spanning(*root, probe.key);
  if (section == nullptr) return Missing(probe.key);
  const Ref<Index> index = index_at(*section, root->slot(*section));
  if (!index) return std::nullopt;
  const Child* line = Candidate(*index, probe);
  if (line == nullptr) return Missing(probe.key);
  return search(*line, index->slot(*line));
}

std::optional<Found> Run::GetCached(const Probe& probe) {
  const auto search = [&](const Child& line, Cache::Slot& slot) -> std::optional<Found> {
    if (std::optional<Found> found = Recall(line, slot, probe)) return found;
    if (line.extent.size_bytes > kMostDecodedOnLoopBytes) return std::nullopt;
    const auto stored = source_->ReadCached(line.extent.offset, line.extent.size_bytes);
    if (!stored || LargeValueBytes(line, *stored, outline_.style) > 0) return std::nullopt;
    Result<Found> found = Learn(line, slot, *stored, probe);
    return found ? std::optional(std::move(*found)) : std::nullopt;
  };
  return Follow(probe, std::bind_front(&Run::IndexCached, this), search);
}

std::optional<Found> Run::Glance(const Probe& probe, GlanceDepth depth) const {
  const auto index_at = [](const Child& /*line*/, const Cache::Slot& slot) {
    slot.MarkUsed();
    return slot.Borrow<Index>();
  };
  const auto search = [&](const Child& line, const Cache::Slot& slot) -> std::optional<Found> {
    if (const Ref<Rows> rows = slot.Borrow<Rows>()) {
      if (std::optional<Found> found = Rows::Find(rows, probe)) return found;
    } else if (Ref<Block> block = slot.Borrow<Block>()) {
      if (line.entries < kManyEntries) slot.MarkUsed();
      return Search(std::move(block), probe.key);
    }
    if (depth == GlanceDepth::kCache || cache_.has_room() || line.entries < kManyEntries) {
      return std::nullopt;
    }
    probe.meter->Spend(kBlockBytes);
    const auto stored = source_->Glance(line.extent.offset, line.extent.size_bytes);
    if (!stored) return std::nullopt;
    Result<Found> found = PickFrom(line, *stored, probe.key);
    return found ? std::optional(std::move(*found)) : std::nullopt;
  };
  return Follow(probe, index_at, search);
}

Task<Result<Found>> Run::Get(Probe probe) {
  if (!Spans(probe.key)) co_return Missing(probe.key);
  NEAP_CO_LET(const Ref<Index> root, co_await LoadPage<Index>(root_line_, root_slot_));
  const Child* section = Spanning(*root, probe.key);
  if (section == nullptr) co_return Missing(probe.key);
  NEAP_CO_LET(const Ref<Index> index, co_await LoadPage<Index>(*section, root->slot(*section)));
  const Child* line = Candidate(*index, probe);
  if (line == nullptr) co_return Missing(probe.key);
  Cache::Slot& slot = index->slot(*line);
  if (std::optional<Found> found = Recall(*line, slot, probe)) co_return std::move(*found);
  Meter::Loan loan(*probe.meter);
  NEAP_CO_TRY(loan.Resize(line->extent.size_bytes));
  NEAP_CO_LET(const Bytes stored, co_await ReadExactly(*source_, line->extent.offset,
                                                       line->extent.size_bytes, io::Lane::kRead));
  if (probe.meter->MustRest()) co_await probe.meter->Rest();
  // Another reader may have missed at the same time.
  if (std::optional<Found> found = Recall(*line, slot, probe)) co_return std::move(*found);
  const std::size_t large_bytes = LargeValueBytes(*line, stored, outline_.style);
  if (large_bytes == 0) co_return Reported(*source_, Learn(*line, slot, stored, probe));

  NEAP_CO_TRY(loan.Resize(stored.size() + large_bytes));
  NEAP_CO_LET(Ref<Block> block, Reported(*source_, co_await DecodeLarge(cache_.runtime(), *line,
                                                                        stored, outline_.style)));
  cache_.Put(slot, block);
  co_return Search(std::move(block), probe.key);
}

Task<Result<std::uint64_t>> Run::LargestSectionBytes() {
  if (!outline_.has_entries()) co_return 0;
  NEAP_CO_LET(const Ref<Index> root, co_await LoadPage<Index>(root_line_, root_slot_));
  std::uint64_t largest = 0;
  for (std::uint64_t start = 0; const Child& section : root->children()) {
    largest = std::max(largest, section.extent.end() - std::exchange(start, section.extent.end()));
  }
  co_return largest;
}

Task<Result<std::optional<BlockSpan>>> Run::BlockAt(std::uint64_t offset) {
  if (!outline_.has_entries() || offset >= outline_.root.offset) co_return std::nullopt;
  const auto line_in = [offset](const Index& page) -> const Child& {
    const std::span<const Child> lines = page.children();
    return *std::partition_point(lines.begin(), lines.end() - 1,
                                 [&](const Child& line) { return line.extent.end() <= offset; });
  };
  NEAP_CO_LET(const Ref<Index> root, co_await LoadPage<Index>(root_line_, root_slot_));
  const Child& section = line_in(*root);
  const Result<Ref<Index>> index = co_await LoadPage<Index>(section, root->slot(section));
  if (!index && index.error().kind != ErrorKind::kDamaged) co_return Failure(index.error());
  const Child& line = index ? line_in(**index) : section;
  const bool last = !index || (*index)->After(line) == nullptr;
  co_return BlockSpan{std::string(line.first_key), std::string(line.last_key), line.entries,
                      std::max((last ? section : line).extent.end(), offset + 1)};
}

Task<Result<std::optional<std::uint64_t>>> Run::OffsetOf(std::string key) {
  if (!outline_.has_entries() || key > summary().last_key) co_return std::nullopt;
  const auto line_in = [&key](const Index& page) -> const Child& {
    return *std::ranges::lower_bound(page.children(), key, {}, &Child::last_key);
  };
  NEAP_CO_LET(const Ref<Index> root, co_await LoadPage<Index>(root_line_, root_slot_));
  const Child& section = line_in(*root);
  NEAP_CO_LET(const Ref<Index> index, co_await LoadPage<Index>(section, root->slot(section)));
  co_return line_in(*index).extent.offset;
}

std::optional<Found> Run::Recall(const Child& line, Cache::Slot& slot, const Probe& probe) {
  if (const Ref<Rows> rows = slot.Peek<Rows>()) return Rows::Find(rows, probe);
  // One hot key must not hold a block of cold ones in the cache. It will come back as a row.
  Ref<Block> block = line.entries < kManyEntries ? cache_.Get<Block>(slot) : slot.Peek<Block>();
  if (!block) return std::nullopt;
  return Search(std::move(block), probe.key);
}

Result<Found> Run::Learn(const Child& line, Cache::Slot& slot, const Bytes& stored,
                         const Probe& probe) {
  if (line.entries < kManyEntries || cache_.WantsWholeBlock(slot)) {
    NEAP_LET(Ref<Block> block, Admit<Block>(line, slot, stored));
    return Search(std::move(block), probe.key);
  }
  NEAP_LET(Found found, PickFrom(line, stored, probe.key));
  cache_.PutRow(slot, probe, found);
  return found;
}

Result<Found> Run::PickFrom(const Child& line, const Bytes& stored, std::string_view key) const {
  NEAP_LET(Found found, Pick(line, stored, outline_.style, key));
  return found.kind == Found::Kind::kNothing ? Missing(key) : std::move(found);
}

bool Run::Spans(std::string_view key) const {
  return outline_.has_entries() && !Before(key, summary().first_key) &&
         !Before(summary().last_key, key);
}

Found Run::Missing(std::string_view key) const {
  return {summary().deleted.Covers(key) ? Found::Kind::kDeleted : Found::Kind::kNothing};
}

Found Run::Search(Ref<Block> block, std::string_view key) const {
  block->Prefetch();
  // The block's last key is not before `key`.
  const Entry entry = block->entry(block->From(key));
  if (entry.key != key) return Missing(key);
  if (entry.tombstone) return {Found::Kind::kDeleted};
  return {Found::Kind::kValue, Bytes(std::move(block), entry.value), entry.expiry, entry.typed,
          entry.expiry_owner};
}

Run::Ref<Index> Run::IndexCached(const Child& line, Cache::Slot& slot) {
  if (Ref<Index> page = cache_.Get<Index>(slot)) return page;
  const auto stored = source_->ReadCached(line.extent.offset, line.extent.size_bytes);
  return stored ? Admit<Index>(line, slot, *stored).value_or(nullptr) : nullptr;
}

template <class Page>
Task<Result<Run::Ref<Page>>> Run::LoadPage(const Child& line, Cache::Slot& slot) {
  if (Ref<Page> page = cache_.Get<Page>(slot)) co_return page;
  NEAP_CO_LET(const Bytes stored, co_await ReadExactly(*source_, line.extent.offset,
                                                       line.extent.size_bytes, io::Lane::kRead));
  // Another reader may have missed at the same time, and be filling the page's own slots.
  if (Ref<Page> page = cache_.Get<Page>(slot)) co_return page;
  co_return Reported(*source_, Admit<Page>(line, slot, stored));
}

template <class Page>
Result<Run::Ref<Page>> Run::Admit(const Child& line, Cache::Slot& slot, const Bytes& stored) {
  Ref<Page> page;
  if constexpr (std::is_same_v<Page, Block>) {
    NEAP_LET(page, Block::Decode(line, stored, outline_.style));
  } else {
    NEAP_LET(page, Index::Decode(line, stored));
  }
  cache_.Put(slot, page);
  return page;
}

class Run::Scanner final : public Cursor {
 public:
  Scanner(std::shared_ptr<Run> run, std::string_view start, Contents contents, Meter& meter)
      : run_(std::move(run)), contents_(contents), meter_(meter) {
    Seek(start);
  }

  void Next() override {
    if (block_ && at_ + 1 < block_->size()) {
      entry_ = block_->entry(++at_);
    } else {
      Seek(std::string(entry_.key) + '\0');
    }
  }

  void SkipTo(std::string_view target) override {
    if (!block_) return Seek(target);
    at_ = block_->From(target);
    if (at_ < block_->size()) {
      entry_ = block_->entry(at_);
    } else {
      Seek(target);
    }
  }

  Task<Result<>> Load() override {
    // A merge may load any number of blocks, all hidden by newer runs, on its way to one entry.
    if (meter_.MustRest()) co_await meter_.Rest();
    if (!index_ || Before(index_->children().back().last_key, target_)) {
      NEAP_CO_LET(const Ref<Index> root,
                  co_await run_->LoadPage<Index>(run_->root_line_, run_->root_slot_));
      const Child& section = Descend(*root);
      NEAP_CO_LET(index_, co_await run_->LoadPage<Index>(section, root->slot(section)));
    }
    const Child& line = Descend(*index_);
    // A large value has a block to itself, whose line says all the rest.
    if (contents_ == Contents::kKeys && line.entries == 1) {
      meter_.Spend(line.first_key.size());
      block_ = nullptr;
      entry_ = {line.first_key, {}, line.first_expiry, line.tombstones > 0};
      state_ = State::kReady;
      co_return {};
    }
    block_ = nullptr;
    if (line.extent.offset >= ahead_offset_ + ahead_.size()) ahead_ = {};
    if (may_put_off_ && line.entries == 1 && state_ != State::kFetching) {
      entry_ = {line.first_key};
      state_ = State::kPutOff;
      co_return loan_.Resize(ahead_.size());
    }
    NEAP_CO_TRY(loan_.Resize(std::max<std::size_t>(ahead_.size(), line.extent.size_bytes)));
    if (++blocks_ <= kCachedScanBlocks && line.entries > 1) {
      NEAP_CO_LET(block_, co_await run_->LoadPage<Block>(line, index_->slot(line)));
    } else if (block_ = run_->cache_.Get<Block>(index_->slot(line)); !block_) {
      NEAP_CO_LET(const Bytes stored, co_await ReadAhead(line.extent));
      if (meter_.MustRest()) co_await meter_.Rest();
      const auto decode = contents_ == Contents::kKeys ? Block::DecodeKeys : Block::Decode;
      const Style& style = run_->style();
      const std::size_t large_bytes = LargeValueBytes(line, stored, style);
      NEAP_CO_TRY(loan_.Resize(ahead_.size() + large_bytes));
      NEAP_CO_LET(block_, Reported(*run_->source_,
                                   large_bytes == 0 ? decode(line, stored, style)
                                                    : co_await DecodeLarge(run_->cache_.runtime(),
                                                                           line, stored, style)));
      // The caller copies the value next, and many such reads may end in one turn.
      if (large_bytes > 0 && meter_.MustRest()) co_await meter_.Rest();
    }
    meter_.Spend(block_->memory_bytes());
    NEAP_CO_TRY(loan_.Resize(ahead_.size() + block_->memory_bytes()));
    state_ = State::kReady;
    SkipTo(target_);
    co_return {};
  }

 private:
  void Seek(std::string_view target) {
    target_ = target;
    const bool more = run_->outline_.has_entries() && !Before(run_->summary().last_key, target_);
    state_ = more ? State::kBlocked : State::kDone;
    if (more) return;
    block_ = nullptr;
    ahead_ = {};
    std::ignore = loan_.Resize(0);
  }

  // The page does not end before the target.
  [[nodiscard]] const Child& Descend(const Index& page) const {
    return page.From(std::max<std::string_view>(target_, page.children().front().first_key));
  }

  // Reads about as much again as the scan has read so far, within the section.
  Task<Result<Bytes>> ReadAhead(const Extent& extent) {
    if (!extent.Inside(ahead_offset_, ahead_offset_ + ahead_.size())) {
      const std::uint64_t left = index_->children().back().extent.end() - extent.offset;
      const std::size_t size = std::min<std::uint64_t>(left, blocks_ * extent.size_bytes);
      ahead_ = {};
      NEAP_CO_TRY(loan_.Resize(size));
      NEAP_CO_LET(ahead_,
                  co_await ReadExactly(*run_->source_, extent.offset, size, io::Lane::kRead));
      ahead_offset_ = extent.offset;
    }
    co_return ahead_.Share(ahead_.view().substr(extent.offset - ahead_offset_, extent.size_bytes));
  }

  std::shared_ptr<Run> run_;
  Contents contents_;
  Meter& meter_;
  Meter::Loan loan_{meter_};  // For the block, and what has been read ahead.
  std::string target_;        // While blocked.
  Ref<Index> index_;
  Ref<Block> block_;
  std::size_t at_ = 0;

  std::size_t blocks_ = 0;
  Bytes ahead_;
  std::uint64_t ahead_offset_ = 0;
};

std::unique_ptr<Cursor> Run::Scan(std::string_view start, Contents contents, Meter& meter) {
  return std::make_unique<Scanner>(shared_from_this(), start, contents, meter);
}

}  // namespace neap::table
