// base/sync.h: ways for the tasks of one thread to wait for each other.
#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <type_traits>
#include <utility>
#include <vector>

#include "base/result.h"
#include "base/task.h"
#include "base/time.h"

namespace neap {

// One value, from a callback to one task. Copies share it, so either side may be gone first.
template <class T>
class Promise {
 public:
  // Only the first value counts.
  void Set(T value) const {
    if (state_->value) return;
    state_->value.emplace(std::move(value));
    state_->set.NotifyAll();
  }

  Task<T> Get() const { return Await(state_); }

 private:
  struct State {
    std::optional<T> value;
    Signal set;
  };

  static Task<T> Await(std::shared_ptr<State> state) {
    while (!state->value) co_await state->set.Wait();
    co_return std::move(*state->value);
  }

  std::shared_ptr<State> state_ = std::make_shared<State>();
};

template <class T>
Task<> Fulfil(Task<T> task, Promise<T> promise) {
  promise.Set(co_await task);
}

// Returns the result of whichever finishes first, and cancels the other.
template <class T>
Task<T> WhenEither(Task<T> one, Task<T> other) {
  const Promise<T> outcome;
  Scope scope;
  scope.Spawn(Fulfil(std::move(one), outcome));
  scope.Spawn(Fulfil(std::move(other), outcome));
  co_return co_await outcome.Get();
}

// Lets a number of tasks in at once, first come first served. It must outlive its permits.
class Semaphore {
  struct Release {
    void operator()(Semaphore* semaphore) const;
  };

 public:
  using Permit = std::unique_ptr<Semaphore, Release>;

  explicit Semaphore(std::size_t permits) : permits_(permits) {}

  Task<Permit> Acquire() { return Acquire(Uptime::max()); }
  // Goes ahead of the tasks that are due later.
  Task<Permit> Acquire(Uptime due);
  // Permits that are held stay good.
  void SetPermits(std::size_t permits);
  [[nodiscard]] std::size_t permits() const { return permits_; }
  [[nodiscard]] bool idle() const { return held_ == 0 && queue_.empty(); }

 private:
  struct Turn;
  struct Queued : internal::Linked {
    Uptime due;
    Signal called;
  };

  void CallNext();

  std::size_t permits_;
  std::size_t held_ = 0;
  internal::LinkedList<Queued> queue_;
};

// Runs the tasks side by side and returns their results in order.
template <class T>
Task<std::vector<T>> WhenAll(std::vector<Task<T>> tasks) {
  std::vector<Promise<T>> promises(tasks.size());
  Scope scope;
  for (std::size_t i = 0; i < tasks.size(); ++i) {
    scope.Spawn(Fulfil(std::move(tasks[i]), promises[i]));
  }
  std::vector<T> results;
  results.reserve(promises.size());
  for (const auto& promise : promises) results.push_back(co_await promise.Get());
  co_return results;
}

// Runs the tasks side by side, waits for all of them, and returns the first error, if any.
Task<Result<>> AllSucceed(std::vector<Task<Result<>>> tasks);

enum class AfterFailure : std::uint8_t { kStartNoMore, kGoOn };

// Runs `step(0)` to `step(count - 1)`, `width` at a time, and returns the first error, if any.
Task<Result<>> ForEach(std::size_t count, std::size_t width,
                       std::function<Task<Result<>>(std::size_t)> step,
                       AfterFailure after_failure = AfterFailure::kStartNoMore);

}  // namespace neap
