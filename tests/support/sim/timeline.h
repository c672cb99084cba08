// sim/timeline.h: true time, the events yet to happen, and the one source of chance.
#pragma once

#include <cstdint>
#include <functional>
#include <queue>
#include <vector>

#include "base/loop_id.h"
#include "base/random.h"
#include "base/time.h"

namespace neap::sim {

// How long something takes: usually between `least` and `most`, now and then up to `spike`.
struct Latency {
  Duration least{};
  Duration most{};
  double spike_chance = 0;
  Duration spike{};

  [[nodiscard]] Duration Draw(Random& random) const {
    return random.Between(least, random.Chance(spike_chance) ? spike : most);
  }
};

// From one loop to another. Now and then a thread has to wait for a core.
inline constexpr Latency kWakeLatency{2us, 60us, 0.01, 5ms};

class Timeline {
 public:
  using Callback = std::function<void()>;
  using EventId = std::uint64_t;

  // Whose events they are. Those that fall due while it is paused wait for Resume.
  struct Actor {
    LoopId loop;
    bool paused = false;
    std::vector<EventId> held;
  };

  explicit Timeline(std::uint64_t seed) : random_(seed) {}

  // Since the world began.
  [[nodiscard]] Duration now() const { return now_; }
  [[nodiscard]] Random& random() { return random_; }
  // Whose event is running, if anyone's.
  [[nodiscard]] const Actor* acting() const { return acting_; }
  [[nodiscard]] std::uint64_t events_run() const { return events_run_; }

  [[nodiscard]] std::uint32_t NewNode() { return ++nodes_; }

  // Events due at the same time run in the order that they were added.
  EventId After(Duration delay, Callback callback, Actor* actor = nullptr);
  // Likewise, but after a pause timers keep their order, and other events come in any.
  EventId SetTimer(Duration delay, Callback callback, Actor& actor);
  void Cancel(EventId event);
  void CancelAll(const std::function<bool(const Actor*)>& of);
  void Resume(Actor& actor);
  // For an actor that is paused, and whose clock has stood still for that long.
  void PutOffTimers(Actor& actor, Duration by);

  // Runs the next event, and then the tasks that it woke. If none is due by `limit`, it moves time
  // on to `limit` and returns false.
  bool Step(Duration limit);

 private:
  struct Slot {
    Callback callback;
    Actor* actor = nullptr;
    std::uint32_t generation = 0;
    bool timer = false;
    Duration time{};
    std::uint64_t order = 0;  // Of its entry in the queue. Any other entry is out of date.
  };
  struct Due {
    Duration time;
    std::uint64_t order;
    EventId event;

    bool operator>(const Due& other) const {
      return time != other.time ? time > other.time : order > other.order;
    }
  };

  void Enqueue(EventId event, Duration time);
  Slot* Find(EventId event);
  Callback Release(Slot& slot);

  Duration now_{};
  Random random_;
  const Actor* acting_ = nullptr;
  std::uint32_t nodes_ = 0;
  std::uint64_t events_added_ = 0;
  std::uint64_t events_run_ = 0;
  std::vector<Slot> slots_;
  std::vector<std::uint32_t> free_slots_;
  std::priority_queue<Due, std::vector<Due>, std::greater<>> queue_;
};

}  // namespace neap::sim
