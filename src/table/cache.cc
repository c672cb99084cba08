#include "table/cache.h"

#include <utility>

namespace neap::table {

void Cache::Slot::Clear() {
  if (!page_) return;
  unlink();
  cache_->size_bytes_ -= size_bytes_;
  page_.reset();  // This clears the page's own slots.
}

void Cache::Put(Slot& slot, std::shared_ptr<const void> page, std::size_t size_bytes) {
  // Two readers may have missed the same page.
  if (slot.page_ || size_bytes > budget_bytes_) return;
  while (size_bytes_ + size_bytes > budget_bytes_) {
    Slot& oldest = clock_.front();
    if (std::exchange(oldest.used_, false)) {
      clock_.splice(clock_.end(), clock_, clock_.begin());
    } else {
      oldest.Clear();
    }
  }
  slot.cache_ = this;
  slot.page_ = std::move(page);
  slot.size_bytes_ = static_cast<std::uint32_t>(size_bytes);
  size_bytes_ += slot.size_bytes_;
  clock_.push_back(slot);
}

}  // namespace neap::table
