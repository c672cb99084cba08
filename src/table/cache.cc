#include "table/cache.h"

#include <algorithm>
#include <utility>

#include "table/format.h"

namespace neap::table {
namespace {

// Two misses in one block count as close if the misses between them, as whole blocks, would have
// filled less than this part of the cache.
constexpr std::size_t kCloseShare = 16;

// A few files are part of what any host needs, and must not starve a very small cache.
constexpr std::size_t kUnchargedBytes = 128 * kKiB;

// The allocator gives memory back to the kernel as fast as it is freed, which is what takes time.
constexpr Duration kFreeEvery = 2ms;
constexpr std::size_t kFreedAtOnceBytes = 128 * kKiB;
constexpr std::size_t kMostFreedAtOnce = 64;
// Of the hands' steps, so many go to blocks and rows for each that goes to index pages.
constexpr std::uint64_t kStepsPerIndexStep = 16;
// A file is at least about this many times larger than its root and block maps.
constexpr std::uint64_t kFileBytesPerIndexByte = 125;

constexpr std::size_t MostForIndexes(std::size_t budget_bytes) { return budget_bytes / 8 * 7; }

}  // namespace

Cache::Slot::~Slot() {
  if (page_ && cache_->freeing_) {
    if (holds_index_) cache_->index_bytes_ -= size_bytes_;
    cache_->dead_.push_back({page_, std::exchange(size_bytes_, 0)});
    cache_->FreeSoon();
  }
  Clear();
}

Cache::~Cache() {
  freeing_.reset();
  while (!dead_.empty()) FreeOneDead();
}

void Cache::FreeSoon() {
  if (dead_.empty() || freeing_->pending()) return;
  freeing_->Set(kFreeEvery, [this] {
    const std::size_t before = size_bytes_;
    for (std::size_t i = 0; i < kMostFreedAtOnce && !dead_.empty(); ++i) {
      if (before - size_bytes_ < kFreedAtOnceBytes) FreeOneDead();
    }
    FreeSoon();
  });
}

void Cache::FreeOneDead() {
  const Dead dead = std::move(dead_.back());  // Its own slots may add more.
  dead_.pop_back();
  size_bytes_ -= dead.size_bytes;
}

void Cache::Slot::Clear() {
  if (!page_) return;
  unlink();
  if (holds_index_) cache_->index_bytes_ -= size_bytes_;
  cache_->size_bytes_ -= std::exchange(size_bytes_, 0);
  page_.reset();  // This clears the page's own slots.
}

Cache::Slot& Cache::Slots::Make(std::size_t at) {
  if (Slot* const slot = Find(at)) return *slot;
  present_ |= std::uint64_t{1} << at;
  Slot& slot = **slots_.insert(slots_.begin() + Rank(at), std::make_unique<Slot>());
  slot.owner_ = this;
  slot.number_ = static_cast<std::uint8_t>(at);
  return slot;
}

void Cache::Slots::Erase(const Slot& slot) {
  present_ &= ~(std::uint64_t{1} << slot.number_);
  slots_.erase(slots_.begin() + Rank(slot.number_));
  if (slots_.size() <= slots_.capacity() / 4) slots_.shrink_to_fit();
}

std::uint64_t Cache::wanted_bytes() const {
  const std::uint64_t needed = open_bytes_ / kFileBytesPerIndexByte;
  return needed <= MostForIndexes(budget_bytes_) ? 0 : charged_bytes_ + (needed * 4 / 3);
}

bool Cache::WantsWholeBlock(const Slot* slot) const {
  if (has_room()) return true;
  const Rows::Ref rows = slot != nullptr ? slot->Peek<Rows>() : nullptr;
  if (!rows) return false;
  // Close misses mean that its keys are read together, as in order.
  return rows->memory_bytes() >= kBlockBytes ||
         misses_ - rows->last_miss() < budget_bytes_ / kCloseShare / kBlockBytes;
}

void Cache::PutRow(Slots& slots, std::size_t at, const Probe& probe, const Found& found) {
  const Slot* const slot = slots.Find(at);
  const Rows::Ref rows = slot != nullptr ? slot->Peek<Rows>() : nullptr;
  Put(slots, at, Rows::With(rows, probe, found, misses_ + 1));
}

void Cache::Put(Slot& slot, std::shared_ptr<const void> page, std::size_t size_bytes,
                bool is_rows) {
  // Rows keep their place on the clock, or those of a block that is often missed would never age.
  if (!is_rows) slot.Clear();
  while (size_bytes_ - slot.size_bytes_ + size_bytes > budget_bytes_) EvictSome(slot);
  slot.holds_index_ = slot.owner_ == nullptr;
  if (!slot.is_linked()) (slot.holds_index_ ? index_clock_ : clock_).push_back(slot);
  slot.cache_ = this;
  slot.used_ = false;
  slot.holds_rows_ = is_rows;
  Fill(slot, std::move(page), size_bytes);
}

void Cache::Fill(Slot& slot, std::shared_ptr<const void> page, std::size_t size_bytes) {
  if (slot.holds_index_) index_bytes_ += size_bytes - slot.size_bytes_;
  size_bytes_ += size_bytes - std::exchange(slot.size_bytes_, size_bytes);
  slot.page_ = std::move(page);
}

// Pages are evicted when the next is put.
void Cache::SetCharged(std::size_t bytes) {
  charged_bytes_ = bytes;
  bytes -= std::min(bytes, kUnchargedBytes);
  budget_bytes_ = whole_budget_bytes_ - std::min(bytes, whole_budget_bytes_ / 8 * 7);
}

void Cache::SetBudget(std::size_t budget_bytes) {
  whole_budget_bytes_ = budget_bytes;
  SetCharged(charged_bytes_);
  for (const Slot none; size_bytes_ > budget_bytes_;) EvictSome(none);
}

void Cache::EvictSome(const Slot& filling) {
  if (!dead_.empty()) return FreeOneDead();
  const bool due =
      index_bytes_ > MostForIndexes(budget_bytes_) || ++steps_ % kStepsPerIndexStep == 0;
  AdvanceHand(clock_.empty() || (due && !index_clock_.empty()) ? index_clock_ : clock_, filling);
}

// Drops what has not been used since the hand last passed.
void Cache::AdvanceHand(internal::LinkedList<Slot>& clock, const Slot& filling) {
  Slot& slot = clock.front();
  clock.splice(clock.end(), clock, clock.begin());
  if (!slot.holds_rows_) {
    if (std::exchange(slot.used_, false)) return;
  } else if (const Rows::Ref rows = Rows::StillUsed(slot.Peek<Rows>())) {
    return Fill(slot, rows, rows->memory_bytes() + kSlotBytes);
  }
  slot.Clear();
  if (slot.owner_ != nullptr && &slot != &filling) slot.owner_->Erase(slot);
}

}  // namespace neap::table
