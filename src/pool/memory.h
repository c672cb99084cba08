// pool/memory.h: keeps a worker's jobs within one budget.
//
// A job learns what it needs only as it reads: a file may have huge values, or a mass of range
// deletes. So each waits, before such a read, until the others have left room for it. The oldest
// job never waits, or jobs that all hold some could wait for each other, and one that needs more
// than the whole budget would never purge its slice.
#pragma once

#include <cstddef>

#include "base/ids.h"
#include "base/rare.h"
#include "base/task.h"

namespace neap::pool {

// It must outlive its holdings.
class Memory {
 public:
  // One job's.
  class Holding : public internal::Linked {
   public:
    explicit Holding(Memory& memory) : memory_(memory) { memory_.holdings_.push_back(*this); }
    Holding(const Holding&) = delete;
    Holding& operator=(const Holding&) = delete;
    ~Holding() {
      memory_.held_bytes_ -= bytes_;
      memory_.freed_.NotifyAll();
    }

    Task<> Grow(std::size_t bytes) {
      while (bytes_ + bytes > kSmallJobBytes && this != &memory_.holdings_.front() &&
             memory_.held_bytes_ + bytes > memory_.budget_bytes_) {
        Rare<"pool: a job waits for memory">();
        co_await memory_.freed_.Wait();
      }
      bytes_ += bytes;
      memory_.held_bytes_ += bytes;
    }

   private:
    // The merges that writers are waiting for are mostly this small, and never wait either.
    static constexpr std::size_t kSmallJobBytes = 16 * kMiB;

    Memory& memory_;
    std::size_t bytes_ = 0;
  };

  explicit Memory(std::size_t budget_bytes) : budget_bytes_(budget_bytes) {}

  [[nodiscard]] std::size_t held_bytes() const { return held_bytes_; }

 private:
  std::size_t budget_bytes_;
  std::size_t held_bytes_ = 0;
  internal::LinkedList<Holding> holdings_;  // Oldest first.
  Signal freed_;
};

}  // namespace neap::pool
