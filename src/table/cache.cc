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

}  // namespace

Cache::Slot::~Slot() {
  if (page_ && cache_->freeing_) {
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
  cache_->size_bytes_ -= std::exchange(size_bytes_, 0);
  page_.reset();  // This clears the page's own slots.
}

bool Cache::WantsWholeBlock(const Slot& slot) const {
  if (has_room()) return true;
  const Rows::Ref rows = slot.Peek<Rows>();
  if (!rows) return false;
  // Close misses mean that its keys are read together, as in order.
  return rows->memory_bytes() >= kBlockBytes ||
         misses_ - rows->last_miss() < budget_bytes_ / kCloseShare / kBlockBytes;
}

void Cache::PutRow(Slot& slot, const Probe& probe, const Found& found) {
  Put(slot, Rows::With(slot.Peek<Rows>(), probe, found, misses_ + 1));
}

void Cache::Put(Slot& slot, std::shared_ptr<const void> page, std::size_t size_bytes,
                bool is_rows) {
  ++misses_;
  if (size_bytes > budget_bytes_) return;
  // Rows keep their place on the clock, or those of a block that is often missed would never age.
  if (!is_rows) slot.Clear();
  while (size_bytes_ - slot.size_bytes_ + size_bytes > budget_bytes_) {
    dead_.empty() ? AdvanceHand() : FreeOneDead();
  }
  if (!slot.is_linked()) clock_.push_back(slot);
  slot.cache_ = this;
  slot.used_ = false;
  slot.holds_rows_ = is_rows;
  Fill(slot, std::move(page), size_bytes);
}

void Cache::Fill(Slot& slot, std::shared_ptr<const void> page, std::size_t size_bytes) {
  size_bytes_ += size_bytes - std::exchange(slot.size_bytes_, size_bytes);
  slot.page_ = std::move(page);
}

// Pages are evicted when the next is put.
void Cache::SetCharged(std::size_t bytes) {
  charged_bytes_ = bytes;
  bytes -= std::min(bytes, kUnchargedBytes);
  budget_bytes_ = whole_budget_bytes_ - std::min(bytes, whole_budget_bytes_ / 8 * 7);
}

// Drops what has not been used since the hand last passed.
void Cache::AdvanceHand() {
  Slot& slot = clock_.front();
  clock_.splice(clock_.end(), clock_, clock_.begin());
  if (!slot.holds_rows_) {
    if (!std::exchange(slot.used_, false)) slot.Clear();
  } else if (const Rows::Ref rows = Rows::StillUsed(slot.Peek<Rows>())) {
    Fill(slot, rows, rows->memory_bytes());
  } else {
    slot.Clear();
  }
}

}  // namespace neap::table
