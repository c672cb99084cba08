// os/thread_pool.h: threads for blocking work. One starts only when all the others are busy, so an
// idle process has none.
#pragma once

#include <chrono>
#include <cstddef>
#include <cstdint>
#include <deque>
#include <functional>
#include <memory>
#include <mutex>
#include <string>
#include <thread>
#include <vector>

#include "base/sync.h"
#include "base/time.h"

namespace neap::os {

class Runtime;

// Names the calling thread, and leaves signals to the main loop.
void BeginThread(const std::string& name);

// A thread that wakes for background work does not interrupt the one that is running on its core,
// which is often the loop that woke it. It gets the same share of the core in the long run.
// Every write waits for the critical kind.
enum class Urgency : std::uint8_t { kCritical, kPrompt, kBackground };

class ThreadPool {
 public:
  using Callback = std::function<void()>;

  ThreadPool(Runtime& runtime, std::string name, std::size_t max_threads, Urgency urgency);
  ~ThreadPool();

  // Waits for the work that has started. The rest is dropped, as is any submitted later.
  void Stop();

  // Runs `work` on one of the threads, then `done` on the loop. Both are destroyed on the loop.
  // Any thread may call this. The loop is Runtime::OfCaller.
  void Submit(Callback work, Callback done);

  // Returns `work()`. The work outlives a cancelled caller, so it must own all that it touches.
  template <class Work, class T = std::invoke_result_t<Work&>>
  Task<T> Await(Work work) {
    auto state = std::make_shared<std::pair<Work, std::optional<T>>>(std::move(work), std::nullopt);
    const Promise<T> outcome;
    Submit([state] { state->second.emplace(state->first()); },
           [state, outcome] { outcome.Set(std::move(*state->second)); });
    co_return co_await outcome.Get();
  }

  // How long the work that started first, and has yet to end, has been running.
  [[nodiscard]] Duration OldestWork() const;

 private:
  struct Job {
    Callback work;
    Callback done;
    Runtime* loop = nullptr;
  };

  class Bell;

  void Serve(Bell& bell);

  Runtime& runtime_;
  const std::string name_;
  const std::size_t max_threads_;
  const Urgency urgency_;
  std::vector<std::thread> threads_;

  mutable std::mutex mutex_;
  std::vector<std::unique_ptr<Bell>> bells_;  // One for each thread.
  // The last is called first: it may still be polling, and its cache is warm.
  std::vector<Bell*> idle_;
  std::deque<Job> jobs_;
  std::vector<std::chrono::steady_clock::time_point> busy_since_;  // The earliest first.
  bool stopping_ = false;
};

}  // namespace neap::os
