#include "os/thread_pool.h"

#include <pthread.h>

#include <algorithm>
#include <csignal>

#include "os/runtime.h"

namespace neap::os {

void BeginThread(const std::string& name) {
  sigset_t all;
  sigfillset(&all);
  pthread_sigmask(SIG_BLOCK, &all, nullptr);
  pthread_setname_np(pthread_self(), name.c_str());
}

ThreadPool::ThreadPool(Runtime& runtime, std::string name, std::size_t max_threads, Urgency urgency)
    : runtime_(runtime), name_(std::move(name)), max_threads_(max_threads), urgency_(urgency) {}

void ThreadPool::Stop() {
  std::deque<Job> dropped;
  {
    const std::lock_guard lock(mutex_);
    stopping_ = true;
    dropped.swap(jobs_);
  }
  changed_.notify_all();
  for (std::thread& thread : std::exchange(threads_, {})) thread.join();
}

void ThreadPool::Submit(Callback work, Callback done) {
  std::unique_lock lock(mutex_);
  if (stopping_) return;
  jobs_.push_back({std::move(work), std::move(done), &runtime_.OfCaller()});
  has_jobs_ = true;
  const std::size_t wanted = std::min(busy_since_.size() + jobs_.size(), max_threads_);
  if (threads_.size() < wanted) threads_.emplace_back([this] { Serve(); });
  lock.unlock();
  changed_.notify_one();
}

Duration ThreadPool::OldestWork() const {
  const std::lock_guard lock(mutex_);
  if (busy_since_.empty()) return {};
  return std::chrono::duration_cast<Duration>(std::chrono::steady_clock::now() -
                                              busy_since_.front());
}

void ThreadPool::Serve() {
  BeginThread(name_);
  const sched_param none{};
  if (urgency_ == Urgency::kBackground) pthread_setschedparam(pthread_self(), SCHED_BATCH, &none);

  const bool critical = urgency_ == Urgency::kCritical;
  for (Polling polling;;) {
    const bool in_vain =
        critical && runtime_.may_poll() && !polling.Until([this] { return has_jobs_.load(); });
    std::unique_lock lock(mutex_);
    changed_.wait(lock, [this] { return stopping_ || !jobs_.empty(); });
    if (stopping_) return;
    Job job = std::move(jobs_.front());
    jobs_.pop_front();
    has_jobs_ = !jobs_.empty();
    const auto began = busy_since_.emplace_back(std::chrono::steady_clock::now());
    lock.unlock();

    if (in_vain) polling.OnWoken();
    job.work();

    // Idle before the loop hears of it, or a job that follows this one would start a new thread.
    lock.lock();
    busy_since_.erase(std::ranges::find(busy_since_, began));
    lock.unlock();
    Runtime& loop = *job.loop;
    loop.Post([job = std::move(job)] { job.done(); });
  }
}

}  // namespace neap::os
