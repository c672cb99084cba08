#include "sim/timeline.h"

#include <algorithm>
#include <utility>

#include "base/task.h"

namespace neap::sim {

Timeline::EventId Timeline::After(Duration delay, Callback callback, Actor* actor) {
  if (free_slots_.empty()) {
    free_slots_.push_back(static_cast<std::uint32_t>(slots_.size()));
    slots_.emplace_back();
  }
  const std::uint32_t index = free_slots_.back();
  free_slots_.pop_back();
  Slot& slot = slots_[index];
  slot.callback = std::move(callback);
  slot.actor = actor;
  slot.timer = false;
  const EventId event = EventId{slot.generation} << 32 | index;
  Enqueue(event, now_ + std::clamp(delay, 0us, Duration::max() - now_));
  return event;
}

void Timeline::Enqueue(EventId event, Duration time) {
  Slot& slot = *Find(event);
  slot.time = time;
  slot.order = ++events_added_;
  queue_.push({time, slot.order, event});
}

Timeline::EventId Timeline::SetTimer(Duration delay, Callback callback, Actor& actor) {
  const EventId event = After(delay, std::move(callback), &actor);
  Find(event)->timer = true;
  return event;
}

Timeline::Slot* Timeline::Find(EventId event) {
  Slot& slot = slots_[static_cast<std::uint32_t>(event)];
  return slot.generation == event >> 32 ? &slot : nullptr;
}

// The caller destroys the callback, whose captures may add and cancel events as they go.
Timeline::Callback Timeline::Release(Slot& slot) {
  ++slot.generation;
  free_slots_.push_back(static_cast<std::uint32_t>(&slot - slots_.data()));
  return std::exchange(slot.callback, nullptr);
}

void Timeline::Cancel(EventId event) {
  if (Slot* slot = Find(event)) Release(*slot);
}

void Timeline::CancelAll(const std::function<bool(const Actor*)>& of) {
  std::vector<Callback> cancelled;
  do {
    cancelled.clear();
    for (Slot& slot : slots_) {
      if (slot.callback && of(slot.actor)) cancelled.push_back(Release(slot));
    }
  } while (!cancelled.empty());
}

void Timeline::Resume(Actor& actor) {
  constexpr Duration kWaking = 100us;
  const Duration timers = random_.Between(0us, kWaking);
  actor.paused = false;
  for (const EventId event : std::exchange(actor.held, {})) {
    const Slot* slot = Find(event);
    if (slot == nullptr) continue;
    const Duration delay = slot->timer ? timers : random_.Between(0us, kWaking);
    Enqueue(event, now_ + delay);
  }
}

void Timeline::PutOffTimers(Actor& actor, Duration by) {
  std::vector<Due> timers;
  for (const Slot& slot : slots_) {
    if (!slot.callback || !slot.timer || slot.actor != &actor) continue;
    const auto index = static_cast<std::uint32_t>(&slot - slots_.data());
    timers.push_back({slot.time, slot.order, EventId{slot.generation} << 32 | index});
  }
  std::ranges::sort(timers, [](const Due& one, const Due& other) { return other > one; });
  for (const Due& timer : timers) {
    Enqueue(timer.event, std::max(now_, timer.time + std::min(by, Duration::max() - timer.time)));
  }
  std::erase_if(actor.held, [this](EventId event) {
    const Slot* slot = Find(event);
    return slot != nullptr && slot->timer;
  });
}

bool Timeline::Step(Duration limit) {
  while (!queue_.empty() && queue_.top().time <= limit) {
    const Due due = queue_.top();
    queue_.pop();
    Slot* slot = Find(due.event);
    if (slot == nullptr || slot->order != due.order) continue;
    if (slot->actor != nullptr && slot->actor->paused) {
      slot->actor->held.push_back(due.event);
      continue;
    }
    now_ = due.time;
    ++events_run_;
    acting_ = slot->actor;
    const OnLoop on(acting_ != nullptr ? acting_->loop : LoopId{});
    std::invoke(Release(*slot));
    RunReady();
    acting_ = nullptr;
    return true;
  }
  now_ = std::max(now_, limit);
  return false;
}

}  // namespace neap::sim
