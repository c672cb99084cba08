// engine/memory_budget.h: the unflushed writes of all of a host's engines, under one limit.
#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>

#include "base/ids.h"
#include "base/task.h"

namespace neap::engine {

// How much of a limit on memory some databases hold between them.
struct Fullness {
  std::uint64_t bytes = 0;
  std::uint64_t limit_bytes = 0;
  std::uint64_t holders = 0;

  // On one that would hold that many with its next write. It is slowed above 0, and waits from 1.
  [[nodiscard]] double PressureOn(std::uint64_t held_bytes) const;
};

// It must outlive its accounts.
class MemoryBudget {
 public:
  struct Limits {
    // At half of this the largest memtables are flushed. Past it, their writers are slowed.
    std::size_t host_bytes = 512 * kMiB;
    // One database is flushed at this size, which bounds what a new primary has to replay.
    std::size_t flush_bytes = 64 * kMiB;
  };

  // One engine's share.
  class Account : public internal::Linked {
   public:
    // `flush` is called when the budget wants this engine's memory back.
    Account(MemoryBudget& budget, std::function<void()> flush);
    Account(const Account&) = delete;
    Account& operator=(const Account&) = delete;
    ~Account() { Set(0, 0); }

    // The sizes of the memtable that takes writes, and of the one being flushed.
    void Set(std::size_t active_bytes, std::size_t frozen_bytes);

    [[nodiscard]] std::size_t bytes() const { return bytes_; }
    // On a write of that size. Writers are slowed above 0, and refused from 1.
    [[nodiscard]] double pressure(std::size_t more_bytes = 0) const;
    // Asks for a flush, unless all that it holds is on its way out.
    void Relieve();

   private:
    friend class MemoryBudget;
    void Evict();

    MemoryBudget& budget_;
    std::function<void()> flush_;
    std::size_t bytes_ = 0;
    std::size_t staying_bytes_ = 0;  // Those that no flush has been asked for.
    bool evicted_ = false;
  };

  explicit MemoryBudget(Limits limits) : limits_(limits) {}

  // It counts from the next write on.
  void set_host_bytes(std::size_t bytes) { limits_.host_bytes = bytes; }

  [[nodiscard]] const Limits& limits() const { return limits_; }
  [[nodiscard]] std::size_t bytes() const { return bytes_; }

 private:
  Limits limits_;
  std::size_t bytes_ = 0;
  std::size_t staying_bytes_ = 0;
  std::size_t holders_ = 0;
  internal::LinkedList<Account> accounts_;  // Those that hold anything.
};

}  // namespace neap::engine
