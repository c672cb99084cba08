// The part of Run that goes through its entries in order.
#include <algorithm>
#include <string>
#include <utility>

#include "table/block.h"
#include "table/index.h"
#include "table/keys.h"
#include "table/large_block.h"
#include "table/run.h"

namespace neap::table {
namespace {

// A scan caches blocks until they take this much. A longer one would only push out pages that are
// used again.
constexpr std::size_t kCachedScanBytes = 4 * kBlockBytes;
// The most that it reads on its caller's word alone.
constexpr std::size_t kExpectedBytes = 128 * kKiB;

}  // namespace

class Run::Scanner final : public Cursor {
 public:
  Scanner(std::shared_ptr<Run> run, std::string_view start, Contents contents, Meter& meter,
          Expected expected)
      : run_(std::move(run)), contents_(contents), expected_(expected), meter_(meter) {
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
    // The block that may have the target may also end before it.
    while (blocked()) {
      // A merge may load any number of blocks, all hidden by newer runs, on its way to one entry.
      if (meter_.MustRest()) co_await meter_.Rest();
      if (!map_ || Before(section_->last_key, target_)) NEAP_CO_TRY(co_await EnterSection());
      number_ = std::max(passed_, map_->Nearest(target_));
      block_ = nullptr;
      if (map_->extent(number_).offset >= ahead_offset_ + ahead_.size()) ahead_ = {};
      if (map_->entries(number_) == 1 && DoWithoutValue()) {
        NEAP_CO_TRY(loan_.Resize(ahead_.size()));
        continue;
      }
      if (Cache::Slot* slot = map_->blocks().Find(number_)) block_ = run_->cache_.Get<Block>(*slot);
      if (!block_) {
        NEAP_CO_LET(block_, co_await ReadBlock());
      }
      loaded_bytes_ += block_->memory_bytes();
      stored_bytes_ += map_->extent(number_).size_bytes;
      meter_.Spend(block_->memory_bytes());
      NEAP_CO_TRY(loan_.Resize(ahead_.size() + block_->memory_bytes()));
      state_ = State::kReady;
      SkipTo(target_);
      expected_.entries -= std::min(expected_.entries, map_->entries(number_) - at_);
    }
    co_return {};
  }

 private:
  // The present block, if any, ends before the target.
  void Seek(std::string_view target) {
    target_ = target;
    passed_ = number_ + 1;
    const bool more = run_->outline_.has_entries() && !Before(run_->summary().last_key, target_);
    state_ = more ? State::kBlocked : State::kDone;
    if (more) return;
    block_ = nullptr;
    ahead_ = {};
    std::ignore = loan_.Resize(0);
  }

  Task<Result<>> EnterSection() {
    MarkUsed(run_->in_demand_);
    NEAP_CO_LET(root_, co_await run_->LoadRoot());
    section_ = &root_->From(std::max<std::string_view>(target_, run_->summary().first_key));
    map_ = run_->cache_.Get<BlockMap>(root_->slot(*section_));
    passed_ = 0;
    if (map_) co_return {};
    NEAP_CO_LET(const Bytes stored, co_await run_->Read(section_->extent));
    NEAP_CO_LET(const Pages pages,
                Reported(*run_->source_, run_->AdmitSection(*root_, *section_, stored, nullptr)));
    map_ = pages.map;
    co_return {};
  }

  // A large value has a block to itself, of which the map says all the rest.
  bool DoWithoutValue() {
    const Entry entry = map_->OnlyEntry(number_, only_key_);
    if (Before(entry.key, target_)) {
      passed_ = number_ + 1;
    } else if (contents_ == Contents::kKeys) {
      // But not whether it is typed, which a count must know of a small head that expires.
      constexpr std::size_t kTinyBlockBytes = 128;
      if (entry.expiry && map_->extent(number_).size_bytes < entry.key.size() + kTinyBlockBytes)
        return false;
      meter_.Spend(entry.key.size());
      entry_ = entry;
      state_ = State::kReady;
    } else if (may_put_off_ && state_ != State::kFetching) {
      entry_ = {entry.key};
      state_ = State::kPutOff;
    } else {
      return false;
    }
    return true;
  }

  Task<Result<Ref<Block>>> ReadBlock() {
    const Child line = map_->line(number_);
    if (!line.extent.Inside(ahead_offset_, ahead_offset_ + ahead_.size())) {
      const Extent extent = Ahead();
      ahead_ = {};
      NEAP_CO_TRY(loan_.Resize(extent.size_bytes));
      NEAP_CO_LET(ahead_, co_await run_->Read(extent));
      ahead_offset_ = extent.offset;
      meter_.Spend(extent.size_bytes - line.extent.size_bytes);  // It may skip those.
      if (meter_.MustRest()) co_await meter_.Rest();
    }
    const Bytes stored = ahead_.Share(
        ahead_.view().substr(line.extent.offset - ahead_offset_, line.extent.size_bytes));
    const Style& style = run_->style();
    const bool cached = loaded_bytes_ < kCachedScanBytes && line.entries > 1;
    const std::size_t large_bytes = LargeValueBytes(line, stored, style);
    NEAP_CO_TRY(loan_.Resize(ahead_.size() + large_bytes));
    const auto decode = contents_ == Contents::kKeys && !cached ? Block::DecodeKeys : Block::Decode;
    Result<Ref<Block>> decoded =
        large_bytes == 0 ? decode(line, stored, style)
                         : co_await DecodeLarge(run_->cache_.runtime(), line, stored, style);
    NEAP_CO_LET(const Ref<Block> block,
                Reported(*run_->source_, InPlace({*section_, *map_, number_}, std::move(decoded))));
    if (cached) run_->cache_.Put(map_->blocks(), number_, block);
    // The caller copies the value next, and many such reads may end in one turn.
    if (large_bytes > 0 && meter_.MustRest()) co_await meter_.Rest();
    co_return block;
  }

  // The present block and some after it, within the section: those that the caller expects to need,
  // or about as much again as the scan has been through.
  [[nodiscard]] Extent Ahead() const {
    const std::size_t last = expected_.end ? map_->Nearest(*expected_.end) : map_->size() - 1;
    Extent all = map_->extent(number_);
    std::size_t entries = (map_->entries(number_) + 1) / 2;
    for (std::size_t next = number_ + 1; next <= last; entries += map_->entries(next++)) {
      if (contents_ == Contents::kKeys && map_->entries(next) == 1) break;
      const std::size_t size = map_->extent(next).end() - all.offset;
      if (size > std::max(stored_bytes_, entries < expected_.entries ? kExpectedBytes : 0)) break;
      all.size_bytes = size;
    }
    return all;
  }

  std::shared_ptr<Run> run_;
  Contents contents_;
  Expected expected_;
  Meter& meter_;
  Meter::Loan loan_{meter_};  // For the block, and what has been read ahead.
  std::string target_;        // While blocked.

  Ref<Index> root_;
  const Child* section_ = nullptr;
  Ref<BlockMap> map_;
  std::size_t passed_ = 0;  // So many of its blocks are known to end before the target.
  std::size_t number_ = 0;
  Ref<Block> block_;
  std::size_t at_ = 0;
  std::string only_key_;

  // Of the blocks so far: in memory, and in the file.
  std::size_t loaded_bytes_ = 0;
  std::size_t stored_bytes_ = 0;
  Bytes ahead_;
  std::uint64_t ahead_offset_ = 0;
};

std::unique_ptr<Cursor> Run::Scan(std::string_view start, Contents contents, Meter& meter,
                                  Expected expected) {
  return std::make_unique<Scanner>(shared_from_this(), start, contents, meter, expected);
}

}  // namespace neap::table
