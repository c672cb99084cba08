#include "base/task.h"

#include "base/check.h"

namespace neap {
namespace {

thread_local Signal ready;
thread_local internal::Spawned* running = nullptr;

// The outermost frame of a spawned task. It frees itself when the task ends.
struct Root {
  struct promise_type : internal::Spawned {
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
