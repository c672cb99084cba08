// table/cache.h: one budget for the decoded index pages, blocks and rows of a host's runs.
//
// There is no table to search. Whoever can name a page has a Slot for it, and the cache only
// decides which slots to empty. A run's pages therefore leave memory along with the run.
#pragma once

#include <cstddef>
#include <cstdint>
#include <deque>
#include <memory>
#include <optional>
#include <type_traits>

#include "base/task.h"
#include "io/runtime.h"
#include "table/rows.h"

namespace neap::table {

// Used only on the loop. It must outlive the runs and cursors that use it.
class Cache {
 public:
  // For an index page; or for a block, or else some of its Rows.
  class Slot : public internal::Linked {
   public:
    Slot() = default;
    Slot(const Slot&) = delete;
    Slot& operator=(const Slot&) = delete;
    ~Slot();

    // The page that it holds, if that is a Page. Unlike Get, this does not keep it cached longer.
    template <class Page>
    [[nodiscard]] std::shared_ptr<const Page> Peek() const {
      if (holds_rows_ != std::is_same_v<Page, Rows>) return nullptr;
      return std::static_pointer_cast<const Page>(page_);
    }
    // The same, for a glance. It holds no reference, since threads would contend for the count.
    template <class Page>
    [[nodiscard]] std::shared_ptr<const Page> Borrow() const {
      if (holds_rows_ != std::is_same_v<Page, Rows>) return nullptr;
      return {std::shared_ptr<void>(), static_cast<const Page*>(page_.get())};
    }
    void MarkUsed() const { table::MarkUsed(used_); }

   private:
    friend class Cache;
    void Clear();

    Cache* cache_ = nullptr;
    std::shared_ptr<const void> page_;
    std::uint32_t size_bytes_ = 0;
    mutable bool used_ = false;  // Since the clock hand last passed.
    bool holds_rows_ = false;
  };

  // Memory that grows with the number of files and cannot be evicted. The pages make room for it,
  // down to an eighth of the budget.
  class Charge {
   public:
    Charge(Cache& cache, std::size_t bytes) : cache_(cache) { Add(bytes); }
    Charge(const Charge&) = delete;
    Charge& operator=(const Charge&) = delete;
    ~Charge() { cache_.SetCharged(cache_.charged_bytes_ - bytes_); }

    void Add(std::size_t bytes) {
      bytes_ += bytes;
      cache_.SetCharged(cache_.charged_bytes_ + bytes);
    }

   private:
    Cache& cache_;
    std::size_t bytes_ = 0;
  };

  explicit Cache(std::size_t budget_bytes) : budget_bytes_(budget_bytes) {}
  // This one frees a dead run's pages a few at a time, since all of them can take tens of ms.
  Cache(std::size_t budget_bytes, io::Runtime& runtime)
      : budget_bytes_(budget_bytes), runtime_(&runtime), freeing_(runtime) {}
  Cache(const Cache&) = delete;
  Cache& operator=(const Cache&) = delete;
  ~Cache();

  // The Page that was put in `slot`, or null.
  template <class Page>
  [[nodiscard]] std::shared_ptr<const Page> Get(Slot& slot) {
    slot.used_ = true;
    return slot.Peek<Page>();
  }
  // Replaces what `slot` holds. It may evict any page, so the caller must hold the one that owns
  // `slot`.
  template <class Page>
  void Put(Slot& slot, const std::shared_ptr<const Page>& page) {
    Put(slot, page, page->memory_bytes(), std::is_same_v<Page, Rows>);
  }

  [[nodiscard]] bool has_room() const { return size_bytes_ < budget_bytes_ / 8 * 7; }
  // Whether a lookup that missed should cache the whole block, rather than add a row to `slot`.
  [[nodiscard]] bool WantsWholeBlock(const Slot& slot) const;
  void PutRow(Slot& slot, const Probe& probe, const Found& found);

  [[nodiscard]] std::size_t size_bytes() const { return size_bytes_; }
  // For its runs' work that would hold up the loop. May be null.
  [[nodiscard]] io::Runtime* runtime() const { return runtime_; }

 private:
  struct Dead {
    std::shared_ptr<const void> page;
    std::size_t size_bytes = 0;
  };

  void Put(Slot& slot, std::shared_ptr<const void> page, std::size_t size_bytes, bool is_rows);
  void Fill(Slot& slot, std::shared_ptr<const void> page, std::size_t size_bytes);
  void SetCharged(std::size_t bytes);
  void AdvanceHand();
  void FreeSoon();
  void FreeOneDead();

  std::size_t budget_bytes_;  // For pages.
  std::size_t whole_budget_bytes_ = budget_bytes_;
  std::size_t charged_bytes_ = 0;
  std::size_t size_bytes_ = 0;
  std::uint64_t misses_ = 0;
  internal::LinkedList<Slot> clock_;
  std::deque<Dead> dead_;  // They count until they are freed, and are the first to be evicted.
  io::Runtime* runtime_ = nullptr;
  std::optional<io::Timer> freeing_;
};

}  // namespace neap::table
