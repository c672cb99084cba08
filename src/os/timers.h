// os/timers.h: the loop's pending callbacks. Nearly every timer is a timeout that gets cancelled,
// so setting and cancelling one allocates nothing and leaves nothing behind.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "io/runtime.h"

namespace neap::os {

class Timers {
 public:
  using Callback = io::Runtime::Callback;
  using Id = io::Runtime::TimerId;

  Id AddImmediate(Callback callback);
  Id AddLast(Callback callback);
  Id AddAt(Uptime deadline, Callback callback);
  void Cancel(Id id);

  [[nodiscard]] bool has_immediate() const { return !immediate_.empty() || !last_.empty(); }
  // Whether it is calling the last ones.
  [[nodiscard]] bool in_last() const { return in_last_; }
  [[nodiscard]] std::optional<Uptime> next_deadline() const;

  // Calls those due by `now`, earliest first.
  void RunDue(Uptime now);
  // Calls the immediate ones in order, then the last ones, and then the last ones that those have
  // added. Any others that are added meanwhile wait for the next call.
  void RunImmediate();

 private:
  static constexpr std::uint32_t kNotInHeap = ~std::uint32_t{0};

  // An Id is a slot's generation and index, so a stale one never matches a reused slot.
  struct Slot {
    Callback callback;
    std::uint32_t generation = 0;
    std::uint32_t position = kNotInHeap;
  };
  struct Entry {
    Uptime deadline;
    Id id;
  };

  Id Allocate(Callback callback);
  Callback Release(Id id);
  void Fire(Id id);
  void Settle(std::size_t position, Entry entry);
  void Place(std::size_t position, Entry entry);

  std::vector<Slot> slots_;
  std::vector<std::uint32_t> free_;
  std::vector<Entry> heap_;
  std::vector<Id> immediate_;
  std::vector<Id> last_;
  std::vector<Id> firing_;
  bool in_last_ = false;
};

}  // namespace neap::os
