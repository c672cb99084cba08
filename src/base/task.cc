#include "base/task.h"

#include <array>
#include <new>

#include "base/check.h"
#include "base/loop_id.h"

namespace neap {
namespace {

constexpr std::size_t kLineBytes = 64;

std::size_t Lines(std::size_t size) { return (size + kLineBytes - 1) / kLineBytes; }

// The memory need not be there any longer.
void Prefetch(const void* start, std::size_t lines) {
  for (std::size_t line = 0; line < lines; ++line)
    __builtin_prefetch(static_cast<const char*>(start) + (line * kLineBytes), 0, 2);
}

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
    if (lines >= tops_.size() || tops_[lines] == nullptr) return ::operator new(lines * kLineBytes);
    room_bytes_ += lines * kLineBytes;
    Spare* const taken = std::exchange(tops_[lines], tops_[lines]->below);
    // Requests begin in bursts, and the next one's frames have lain here since the last burst.
    if (tops_[lines] != nullptr) Prefetch(tops_[lines], lines);
    return taken;
  }

  void Give(void* frame, std::size_t size) {
    const std::size_t lines = Lines(size);
    if (lines >= tops_.size() || lines * kLineBytes > room_bytes_) return ::operator delete(frame);
    room_bytes_ -= lines * kLineBytes;
    tops_[lines] = new (frame) Spare{tops_[lines]};
  }

 private:
  struct Spare {
    Spare* below;
  };

  std::array<Spare*, 64> tops_{};
  // Enough for the requests of one busy turn. Reuse would hide a late use from the sanitizer.
  std::size_t room_bytes_ = __has_feature(address_sanitizer) ? 0 : std::size_t{2} << 20;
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
  };

  promise_type* promise;
};

Root Run(Task<> task) { co_await task; }

// A task that RunAtOnce runs outside any other belongs to no loop.
LoopId LoopOf(const internal::Spawned* task) {
  // NOLINTNEXTLINE(*-static-cast-downcast): nothing else is spawned
  return task == nullptr ? LoopId{} : static_cast<const Root::promise_type*>(task)->loop;
}

}  // namespace

// NOLINTNEXTLINE(*-new-delete-overloads)
void* internal::Frame::operator new(std::size_t size) { return spare_frames.Take(size); }

void internal::Frame::operator delete(void* frame, std::size_t size) {
  spare_frames.Give(frame, size);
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
    running = waiter.task;
    const OnLoop on(LoopOf(running));
    waiter.handle.resume();
    running = nullptr;
  }
}

}  // namespace neap
