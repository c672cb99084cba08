#include "base/task.h"

#include <algorithm>
#include <array>
#include <new>

#include "base/check.h"
#include "base/loop_id.h"
#include "base/prefetch.h"

namespace neap {
namespace {

std::size_t Lines(std::size_t size) { return (size + kCacheLineBytes - 1) / kCacheLineBytes; }

// Frames that have ended, in a stack for each size.
class SpareFrames {
 public:
  constexpr SpareFrames() = default;
  SpareFrames(const SpareFrames&) = delete;
  SpareFrames& operator=(const SpareFrames&) = delete;
  ~SpareFrames() {
    room_bytes_ = 0;
    for (Spare*& top : tops_) {
      while (top != nullptr) ::operator delete(std::exchange(top, top->below));
    }
  }

  void* Take(std::size_t size) {
    const std::size_t lines = Lines(size);
    if (lines >= tops_.size() || tops_[lines] == nullptr)
      return ::operator new(lines * kCacheLineBytes);
    room_bytes_ += lines * kCacheLineBytes;
    Spare* const taken = std::exchange(tops_[lines], tops_[lines]->below);
    // Requests begin in bursts, and the next one's frames have lain here since the last burst.
    const Spare* const next = tops_[lines];
    if (std::exchange(fetched_[lines], next) != next && next != nullptr) Prefetch(next, size);
    return taken;
  }

  void Give(void* frame, std::size_t size) {
    const std::size_t lines = Lines(size);
    if (lines >= tops_.size() || lines * kCacheLineBytes > room_bytes_)
      return ::operator delete(frame);
    room_bytes_ -= lines * kCacheLineBytes;
    tops_[lines] = new (frame) Spare{tops_[lines]};
  }

 private:
  struct Spare {
    Spare* below;
  };

  std::array<Spare*, 64> tops_{};
  std::array<const Spare*, 64> fetched_{};  // The last of each size to be prefetched.
  // Enough for the requests of one busy turn. Reuse would hide a late use from the sanitizer.
  std::size_t room_bytes_ = __has_feature(address_sanitizer) ? 0 : std::size_t{2} << 20;
};

// The memory that a task will need when it wakes: its frames, outermost first. It is only a guess,
// since one task may make a frame that another runs and frees.
class WorkingSet {
 public:
  WorkingSet() = default;
  WorkingSet(const WorkingSet&) = delete;
  WorkingSet& operator=(const WorkingSet&) = delete;
  ~WorkingSet() {
    if (current == this) current = nullptr;
  }

  static inline thread_local WorkingSet* current = nullptr;  // The running task's.

  void Add(const void* start, std::size_t size) {
    if (count_ == starts_.size()) return;
    starts_[count_] = start;
    lines_[count_++] = std::min(Lines(size), kMostLines);
  }

  // With all that were added after it.
  void Remove(const void* start) {
    for (std::uint8_t i = count_; i-- > 0;) {
      if (starts_[i] != start) continue;
      count_ = i;
      return;
    }
  }

  void Prefetch() const {
    for (std::size_t i = 0; i < count_; ++i)
      neap::Prefetch(starts_[i], lines_[i] * kCacheLineBytes);
  }

 private:
  static constexpr std::size_t kMostBlocks = 15;
  static constexpr std::size_t kMostLines = 40;

  std::uint8_t count_ = 0;
  std::array<std::uint8_t, kMostBlocks> lines_{};
  std::array<const void*, kMostBlocks> starts_{};
};

thread_local SpareFrames spare_frames;
thread_local Signal ready;
thread_local internal::Spawned* running = nullptr;

// The outermost frame of a spawned task. It frees itself when the task ends.
struct Root {
  struct promise_type : internal::Frame, internal::Spawned {
    Root get_return_object() {
      handle = std::coroutine_handle<promise_type>::from_promise(*this);
      return {this};
    }
    std::suspend_always initial_suspend() { return {}; }
    std::suspend_never final_suspend() noexcept { return {}; }
    void return_void() {}
    void unhandled_exception() { std::terminate(); }

    Signal::Waiter start{ready};
    LoopId loop = CurrentLoop();
    WorkingSet working_set;
  };

  promise_type* promise;
};

Root Run(Task<> task) { co_await task; }

Root::promise_type* RootOf(internal::Spawned* task) {
  return static_cast<Root::promise_type*>(task);  // NOLINT(*-downcast): nothing else is spawned
}

// A task that RunAtOnce runs outside any other belongs to no loop.
LoopId LoopOf(internal::Spawned* task) { return task == nullptr ? LoopId{} : RootOf(task)->loop; }

// Each step reads only what an earlier call has fetched.
void PrefetchAhead(const internal::LinkedList<Signal::Waiter>& waiters) {
  constexpr std::size_t kUsualFrameBytes = 640;
  auto next = waiters.begin();
  if (next == waiters.end()) return;
  if (next->task != nullptr) RootOf(next->task)->working_set.Prefetch();
  if (++next == waiters.end()) return;
  Prefetch(next->handle.address(), kUsualFrameBytes);
  if (next->task != nullptr) Prefetch(next->task, sizeof(Root::promise_type));
  if (++next != waiters.end()) Prefetch(&*next, sizeof(*next) + kCacheLineBytes);
}

}  // namespace

// NOLINTNEXTLINE(*-new-delete-overloads)
void* internal::Frame::operator new(std::size_t size) {
  void* const frame = spare_frames.Take(size);
  PrefetchOnWaking(frame, size);
  return frame;
}

void internal::Frame::operator delete(void* frame, std::size_t size) {
  if (WorkingSet::current != nullptr) WorkingSet::current->Remove(frame);
  spare_frames.Give(frame, size);
}

void PrefetchOnWaking(const void* start, std::size_t size) {
  if (WorkingSet::current != nullptr) WorkingSet::current->Add(start, size);
}

void Signal::Waiter::await_suspend(std::coroutine_handle<> suspended) {
  handle = suspended;
  task = running;
  if (!signal.waiters_.empty()) CheckOnLoop(LoopOf(signal.waiters_.front().task));
  signal.waiters_.push_back(*this);
}

void Signal::NotifyAll() {
  if (waiters_.empty()) return;
  CheckOnLoop(LoopOf(waiters_.front().task));
  ready.waiters_.splice(ready.waiters_.end(), waiters_);
}

void Scope::Spawn(Task<> task) {
  Root::promise_type& root = *Run(std::move(task)).promise;
  root.start.handle = root.handle;
  root.start.task = &root;
  if (!tasks_.empty()) CheckOnLoop(LoopOf(&tasks_.back()));
  tasks_.push_back(root);
  ready.waiters_.push_back(root.start);
}

void Scope::Cancel() {
  while (!tasks_.empty()) {
    internal::Spawned& task = tasks_.back();
    NEAP_CHECK(&task != running);
    CheckOnLoop(LoopOf(&task));
    tasks_.pop_back();
    task.handle.destroy();
  }
}

void RunReady() {
  if (running != nullptr) return;
  while (!ready.waiters_.empty()) {
    const Signal::Waiter& waiter = ready.waiters_.front();
    ready.waiters_.pop_front();
    PrefetchAhead(ready.waiters_);
    running = waiter.task;
    WorkingSet::current = running != nullptr ? &RootOf(running)->working_set : nullptr;
    const OnLoop on(LoopOf(running));
    waiter.handle.resume();
    running = nullptr;
    WorkingSet::current = nullptr;
  }
}

}  // namespace neap
