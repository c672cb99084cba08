// table/cache.h: one budget for the decoded index pages, blocks and rows of a host's runs.
//
// There is no table to search. Whoever can name a page has a Slot for it, and the cache only
// decides which slots to empty. A run's pages therefore leave memory along with the run.
//
// An index page serves hundreds of keys, and a row one. So index pages have a clock of their own,
// whose hand moves far more slowly until they fill most of the budget.
#pragma once

#include <bit>
#include <cstddef>
#include <cstdint>
#include <deque>
#include <memory>
#include <optional>
#include <type_traits>
#include <vector>

#include "base/task.h"
#include "io/runtime.h"
#include "table/rows.h"

namespace neap::table {

// Used only on the loop. It must outlive the runs and cursors that use it.
class Cache {
 public:
  class Slots;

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
    Slots* owner_ = nullptr;
    std::shared_ptr<const void> page_;
    std::uint32_t size_bytes_ = 0;
    mutable bool used_ = false;  // Since the clock hand last passed.
    bool holds_rows_ = false;
    bool holds_index_ = false;
    std::uint8_t number_ = 0;  // In its owner.
  };

  // For the blocks of a section. Few are cached, so only those have a slot.
  class Slots {
   public:
    static constexpr std::size_t kMost = 64;

    Slots() = default;
    Slots(const Slots&) = delete;
    Slots& operator=(const Slots&) = delete;

    // Null unless it holds a page.
    [[nodiscard]] Slot* Find(std::size_t at) const {
      return (present_ >> at) % 2 != 0 ? slots_[Rank(at)].get() : nullptr;
    }

   private:
    friend class Cache;

    [[nodiscard]] std::ptrdiff_t Rank(std::size_t at) const {
      return std::popcount(present_ & ((std::uint64_t{1} << at) - 1));
    }
    Slot& Make(std::size_t at);
    void Erase(const Slot& slot);

    std::uint64_t present_ = 0;
    std::vector<std::unique_ptr<Slot>> slots_;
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

  // It evicts at once what no longer fits.
  void SetBudget(std::size_t budget_bytes);

  // The Page that was put in `slot`, or null.
  template <class Page>
  [[nodiscard]] std::shared_ptr<const Page> Get(Slot& slot) {
    slot.used_ = true;
    return slot.Peek<Page>();
  }
  // These replace what the slot holds. They may evict any page, so the caller must hold the one
  // that owns the slot.
  template <class Page>
  void PutIndex(Slot& slot, const std::shared_ptr<const Page>& page) {
    if (page->memory_bytes() <= budget_bytes_) Put(slot, page, page->memory_bytes(), false);
  }
  template <class Page>
  void Put(Slots& slots, std::size_t at, const std::shared_ptr<const Page>& page) {
    ++misses_;
    const std::size_t size_bytes = page->memory_bytes() + kSlotBytes;
    if (size_bytes <= budget_bytes_)
      Put(slots.Make(at), page, size_bytes, std::is_same_v<Page, Rows>);
  }

  [[nodiscard]] bool has_room() const { return size_bytes_ < budget_bytes_ / 8 * 7; }
  // Whether a lookup that missed should cache the whole block, rather than add a row to `slot`,
  // which may be null.
  [[nodiscard]] bool WantsWholeBlock(const Slot* slot) const;
  void PutRow(Slots& slots, std::size_t at, const Probe& probe, const Found& found);

  // Runs say how large their files are.
  void OnOpened(std::uint64_t file_bytes) { open_bytes_ += file_bytes; }
  void OnClosed(std::uint64_t file_bytes) { open_bytes_ -= file_bytes; }
  // The budget that would hold the indexes of all open runs. Zero if this one does.
  [[nodiscard]] std::uint64_t wanted_bytes() const;

  [[nodiscard]] std::size_t size_bytes() const { return size_bytes_; }
  [[nodiscard]] std::size_t whole_budget_bytes() const { return whole_budget_bytes_; }
  [[nodiscard]] std::size_t charged_bytes() const { return charged_bytes_; }
  // For its runs' work that would hold up the loop. May be null.
  [[nodiscard]] io::Runtime* runtime() const { return runtime_; }

 private:
  static constexpr std::size_t kSlotBytes = sizeof(Slot) + (2 * sizeof(void*));

  struct Dead {
    std::shared_ptr<const void> page;
    std::size_t size_bytes = 0;
  };

  void Put(Slot& slot, std::shared_ptr<const void> page, std::size_t size_bytes, bool is_rows);
  void Fill(Slot& slot, std::shared_ptr<const void> page, std::size_t size_bytes);
  void SetCharged(std::size_t bytes);
  void EvictSome(const Slot& filling);
  void AdvanceHand(internal::LinkedList<Slot>& clock, const Slot& filling);
  void FreeSoon();
  void FreeOneDead();

  std::size_t budget_bytes_;  // For pages.
  std::size_t whole_budget_bytes_ = budget_bytes_;
  std::size_t charged_bytes_ = 0;
  std::size_t size_bytes_ = 0;
  std::uint64_t misses_ = 0;
  std::uint64_t open_bytes_ = 0;
  internal::LinkedList<Slot> clock_;  // Of blocks and rows.
  internal::LinkedList<Slot> index_clock_;
  std::size_t index_bytes_ = 0;
  std::uint64_t steps_ = 0;
  std::deque<Dead> dead_;  // They count until they are freed, and are the first to be evicted.
  io::Runtime* runtime_ = nullptr;
  std::optional<io::Timer> freeing_;
};

}  // namespace neap::table
