#include "os/timers.h"

#include <utility>

#include "base/task.h"

namespace neap::os {
namespace {

std::uint32_t IndexOf(Timers::Id id) { return static_cast<std::uint32_t>(id); }
std::uint32_t GenerationOf(Timers::Id id) { return static_cast<std::uint64_t>(id) >> 32; }

}  // namespace

Timers::Id Timers::AddImmediate(Callback callback) {
  return immediate_.emplace_back(Allocate(std::move(callback)));
}

Timers::Id Timers::AddLast(Callback callback) {
  return last_.emplace_back(Allocate(std::move(callback)));
}

Timers::Id Timers::AddAt(Uptime deadline, Callback callback) {
  const Entry entry{deadline, Allocate(std::move(callback))};
  heap_.push_back(entry);
  Settle(heap_.size() - 1, entry);
  return entry.id;
}

void Timers::Cancel(Id id) { Release(id); }

std::optional<Uptime> Timers::next_deadline() const {
  return heap_.empty() ? std::nullopt : std::optional(heap_.front().deadline);
}

void Timers::RunDue(Uptime now) {
  while (!heap_.empty() && heap_.front().deadline <= now) Fire(heap_.front().id);
}

void Timers::RunImmediate() {
  for (std::vector<Id>* const list : {&immediate_, &last_, &last_}) {
    in_last_ = list == &last_;
    firing_.swap(*list);
    for (const Id id : firing_) Fire(id);
    firing_.clear();
  }
  in_last_ = false;
}

Timers::Id Timers::Allocate(Callback callback) {
  if (free_.empty()) {
    free_.push_back(slots_.size());
    slots_.emplace_back();
  }
  const std::uint32_t index = free_.back();
  free_.pop_back();
  slots_[index].callback = std::move(callback);
  return Id{(std::uint64_t{slots_[index].generation} << 32) | index};
}

// The callback is handed out, since destroying it may set or cancel other timers.
Timers::Callback Timers::Release(Id id) {
  Slot& slot = slots_[IndexOf(id)];
  if (slot.generation != GenerationOf(id)) return nullptr;
  ++slot.generation;
  free_.push_back(IndexOf(id));
  if (const std::size_t hole = std::exchange(slot.position, kNotInHeap); hole != kNotInHeap) {
    const Entry last = heap_.back();
    heap_.pop_back();
    if (hole < heap_.size()) Settle(hole, last);
  }
  return std::exchange(slot.callback, nullptr);
}

void Timers::Fire(Id id) {
  if (const Callback callback = Release(id)) callback();
  RunReady();
}

// Moves the hole at `position` up or down until `entry` belongs in it.
void Timers::Settle(std::size_t position, Entry entry) {
  while (position > 0 && entry.deadline < heap_[(position - 1) / 2].deadline) {
    Place(position, heap_[(position - 1) / 2]);
    position = (position - 1) / 2;
  }
  for (std::size_t child = 2 * position + 1; child < heap_.size(); child = 2 * position + 1) {
    if (child + 1 < heap_.size() && heap_[child + 1].deadline < heap_[child].deadline) ++child;
    if (entry.deadline <= heap_[child].deadline) break;
    Place(position, heap_[child]);
    position = child;
  }
  Place(position, entry);
}

void Timers::Place(std::size_t position, Entry entry) {
  heap_[position] = entry;
  slots_[IndexOf(entry.id)].position = position;
}

}  // namespace neap::os
