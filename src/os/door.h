// os/door.h: lets one other thread read a loop's state between the loop's turns.
//
// It is a readers' lock with a word for each reader, so that readers share no cache line. Neither
// side can starve the other: whoever waits is next.
#pragma once

#include <atomic>
#include <cstdint>

namespace neap::os {

class Polling;

// It begins shut. Each side must wait for the other to wake, so they had better poll if they may.
class alignas(64) Door {
 public:
  // For the loop. Shutting has two steps, so that the visitors of many doors leave together.
  void BeginToShut();
  void FinishShutting(Polling* polling = nullptr);
  void Open();
  // While it is shut. Nobody gets in again.
  void Seal();

  // For the visitor. Enter waits for the door to open, and returns false if it has been sealed.
  [[nodiscard]] bool Enter(Polling* polling = nullptr);
  void Leave();
  [[nodiscard]] bool awaited() const { return state_.load(std::memory_order_relaxed) == kAwaited; }

 private:
  enum State : std::uint32_t {  // NOLINT(performance-enum-size): the kernel waits on 32 bits
    kOpen,
    kShut,
    kKnocked,  // Shut, with the visitor waiting outside.
    kVisited,
    kAwaited,  // Visited, with the loop waiting.
    kSealed,
  };

  bool Change(State from, State to) { return state_.compare_exchange_strong(from, to); }
  void WaitWhile(State state, Polling* polling);
  void Wake();

  std::atomic<State> state_ = kShut;
  std::atomic<std::uint32_t> sleepers_ = 0;
};

}  // namespace neap::os
