// table/cache.h: one budget for the decoded index pages, filters and blocks of a host's runs.
//
// There is no table to search. Whoever can name a page has a Slot for it, and the cache only
// decides which slots to empty. A run's pages therefore leave memory as soon as the run does.
#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>

#include "base/task.h"

namespace neap::table {

// Used only on the loop. It must outlive the runs and cursors that use it.
class Cache {
 public:
  class Slot : public internal::Linked {
   public:
    Slot() = default;
    Slot(const Slot&) = delete;
    Slot& operator=(const Slot&) = delete;
    ~Slot() { Clear(); }

   private:
    friend class Cache;
    void Clear();

    Cache* cache_ = nullptr;
    std::shared_ptr<const void> page_;
    std::uint32_t size_bytes_ = 0;
    bool used_ = false;  // Since the clock hand last passed.
  };

  explicit Cache(std::size_t budget_bytes) : budget_bytes_(budget_bytes) {}

  // The page that was put in `slot`, or null.
  template <class Page>
  [[nodiscard]] std::shared_ptr<const Page> Get(Slot& slot) {
    if (!slot.page_) return nullptr;
    slot.used_ = true;
    return std::static_pointer_cast<const Page>(slot.page_);
  }
  // It may evict any page, so the caller must hold the one that owns `slot`.
  void Put(Slot& slot, std::shared_ptr<const void> page, std::size_t size_bytes);

  [[nodiscard]] std::size_t size_bytes() const { return size_bytes_; }

 private:
  std::size_t budget_bytes_;
  std::size_t size_bytes_ = 0;
  internal::LinkedList<Slot> clock_;
};

}  // namespace neap::table
