#include "os/thread_pool.h"

#include <pthread.h>
#include <semaphore.h>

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

// Wakes one thread, and never waits for it. glibc's condition variable does wait, until those that
// it woke earlier have run, and so would hold up a loop until a background thread got a core.
class ThreadPool::Bell {
 public:
  Bell() { sem_init(&rings_, 0, 0); }
  Bell(const Bell&) = delete;
  Bell& operator=(const Bell&) = delete;
  ~Bell() { sem_destroy(&rings_); }

  void Ring() { sem_post(&rings_); }
  void Await(bool may_poll) {
    if (may_poll && polling_.Until([this] { return sem_trywait(&rings_) == 0; })) return;
    while (sem_wait(&rings_) != 0) {
    }
    if (may_poll) polling_.OnWoken();
  }

 private:
  sem_t rings_{};
  Polling polling_;
};

ThreadPool::ThreadPool(Runtime& runtime, std::string name, std::size_t max_threads, Urgency urgency)
    : runtime_(runtime), name_(std::move(name)), max_threads_(max_threads), urgency_(urgency) {}

ThreadPool::~ThreadPool() { Stop(); }

void ThreadPool::Stop() {
  std::deque<Job> dropped;
  {
    const std::lock_guard lock(mutex_);
    stopping_ = true;
    dropped.swap(jobs_);
  }
  for (const std::unique_ptr<Bell>& bell : bells_) bell->Ring();
  for (std::thread& thread : std::exchange(threads_, {})) thread.join();
}

void ThreadPool::Submit(Callback work, Callback done) {
  std::unique_lock lock(mutex_);
  if (stopping_) return;
  jobs_.push_back({std::move(work), std::move(done), &runtime_.OfCaller()});
  if (!idle_.empty()) {
    Bell* const bell = idle_.back();
    idle_.pop_back();
    lock.unlock();
    return bell->Ring();
  }
  if (threads_.size() < std::min(busy_since_.size() + jobs_.size(), max_threads_)) {
    Bell* const bell = bells_.emplace_back(std::make_unique<Bell>()).get();
    threads_.emplace_back([this, bell] { Serve(*bell); });
  }
}

Duration ThreadPool::OldestWork() const {
  const std::lock_guard lock(mutex_);
  if (busy_since_.empty()) return {};
  return std::chrono::duration_cast<Duration>(std::chrono::steady_clock::now() -
                                              busy_since_.front());
}

void ThreadPool::Serve(Bell& bell) {
  BeginThread(name_);
  const sched_param none{};
  if (urgency_ == Urgency::kBackground) pthread_setschedparam(pthread_self(), SCHED_BATCH, &none);

  for (bool idle = false;;) {
    if (idle) bell.Await(urgency_ == Urgency::kCritical && runtime_.may_poll());
    std::unique_lock lock(mutex_);
    if (stopping_) return;
    const auto look_for_work = [&] {
      idle = jobs_.empty();
      if (idle) idle_.push_back(&bell);
    };
    look_for_work();
    if (idle) continue;
    Job job = std::move(jobs_.front());
    jobs_.pop_front();
    const auto began = busy_since_.emplace_back(std::chrono::steady_clock::now());
    lock.unlock();

    job.work();

    // Idle before the loop hears of it, or a job that follows this one would start a new thread.
    lock.lock();
    busy_since_.erase(std::ranges::find(busy_since_, began));
    look_for_work();
    lock.unlock();
    Runtime& loop = *job.loop;
    loop.Post([job = std::move(job)] { job.done(); });
  }
}

}  // namespace neap::os
