#include "base/task.h"

#include <array>
#include <new>

#include "base/check.h"

namespace neap {
namespace {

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
    return std::exchange(tops_[lines], tops_[lines]->below);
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

  static constexpr std::size_t kLineBytes = 64;
  static std::size_t Lines(std::size_t size) { return (size + kLineBytes - 1) / kLineBytes; }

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
  };

  promise_type* promise;
};

Root Run(Task<> task) { co_await task; }

}  // namespace

// NOLINTNEXTLINE(*-new-delete-overloads)
void* internal::Frame::operator new(std::size_t size) { return spare_frames.Take(size); }

void internal::Frame::operator delete(void* frame, std::size_t size) {
  spare_frames.Give(frame, size);
}

void Signal::Waiter::await_suspend(std::coroutine_handle<> suspended) {
  handle = suspended;
  task = running;
  signal.waiters_.push_back(*this);
}

void Signal::NotifyAll() { ready.waiters_.splice(ready.waiters_.end(), waiters_); }

void Scope::Spawn(Task<> task) {
  Root::promise_type& root = *Run(std::move(task)).promise;
  root.start.handle = root.handle;
  root.start.task = &root;
  tasks_.push_back(root);
  ready.waiters_.push_back(root.start);
}

void Scope::Cancel() {
  while (!tasks_.empty()) {
    internal::Spawned& task = tasks_.back();
    NEAP_CHECK(&task != running);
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
    waiter.handle.resume();
    running = nullptr;
  }
}

}  // namespace neap
