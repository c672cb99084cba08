// os/thread_pool.h: threads for blocking work. One starts only when all the others are busy, so an
// idle process has none.
#pragma once

#include <condition_variable>
#include <cstddef>
#include <deque>
#include <functional>
#include <mutex>
#include <string>
#include <thread>
#include <vector>

namespace neap::os {

class Runtime;

class ThreadPool {
 public:
  using Callback = std::function<void()>;

  ThreadPool(Runtime& runtime, std::string name, std::size_t max_threads);
  // Waits for the work that has started, and drops the rest.
  ~ThreadPool();

  // Runs `work` on one of the threads, then `done` on the loop. Both are destroyed on the loop.
  void Submit(Callback work, Callback done);

 private:
  struct Job {
    Callback work;
    Callback done;
  };

  void Serve();

  Runtime& runtime_;
  const std::string name_;
  const std::size_t max_threads_;
  std::vector<std::thread> threads_;
  std::size_t unfinished_ = 0;

  std::mutex mutex_;
  std::condition_variable changed_;
  std::deque<Job> jobs_;
  bool stopping_ = false;
};

}  // namespace neap::os
