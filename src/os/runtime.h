// os/runtime.h: the real event loop. Each turn handles the descriptors that are ready, then
// finished background work, timers that are due, the callbacks that have no delay, and last
// those that send batches off.
#pragma once

#include <sys/epoll.h>

#include <array>
#include <atomic>
#include <cstdint>
#include <functional>
#include <list>
#include <mutex>
#include <optional>
#include <span>
#include <vector>

#include "base/histogram.h"
#include "base/loop_id.h"
#include "io/runtime.h"
#include "os/descriptor.h"
#include "os/door.h"
#include "os/polling.h"
#include "os/thread_pool.h"
#include "os/timers.h"

namespace neap::os {

class Ring;
class Runtime;

// The cores that this process may use.
[[nodiscard]] std::size_t CoreCount();

// Calls back when a descriptor is ready. A turn of the loop takes only so many, and the rest wait
// in line. It must be destroyed before the descriptor is closed.
class Watch : public internal::Linked {
 public:
  using Callback = std::function<void(std::uint32_t events)>;

  Watch(Runtime& runtime, int descriptor, Callback callback)
      : runtime_(runtime), descriptor_(descriptor), callback_(std::move(callback)) {}
  Watch(const Watch&) = delete;
  Watch& operator=(const Watch&) = delete;
  ~Watch() { Want(0); }

  // EPOLLIN, EPOLLOUT, both or neither.
  void Want(std::uint32_t events);
  // It then waits in no line, which a tenant can make dozens of turns long. That is for what a
  // host's health is judged by. Each costs a little in every full turn, so they must be few.
  void MarkUrgent();

 private:
  friend class Runtime;

  Runtime& runtime_;
  int descriptor_;
  std::uint32_t wanted_ = 0;
  Uptime joined_line_{};  // At the earliest.
  Callback callback_;
};

class Runtime final : public io::Runtime {
 public:
  struct Descriptors {
    static Result<Descriptors> Open();

    Descriptor epoll;
    Descriptor alarm;
    Descriptor doorbell;
  };

  // A system call that wakes another thread or process. That can take longer than the whole of a
  // turn, so a loop with doors makes it once they are open again. It must call nobody back, and
  // change nothing that a visitor reads.
  class Wakeup : public internal::Linked {
   public:
    virtual void Make() = 0;

   protected:
    ~Wakeup() = default;
  };

  Runtime();
  // For another thread to run. With `main`, it shares that one's threads for computing.
  explicit Runtime(Descriptors descriptors, Runtime* main = nullptr);
  ~Runtime() override;

  // Runs the loop until `task` ends.
  void Run(Task<> task);
  template <class T>
  T Run(Task<T> task) {
    std::optional<T> result;
    Run([](Task<T> inner, std::optional<T>& out) -> Task<> { out.emplace(co_await inner); }(
                                                     std::move(task), result));
    return std::move(*result);  // NOLINT(bugprone-unchecked-optional-access)
  }

  [[nodiscard]] Uptime Now() const override;
  [[nodiscard]] Instant WallTime() const override;
  [[nodiscard]] Duration Unadjusted() const override;
  [[nodiscard]] Duration Worked() const override;
  [[nodiscard]] Random& random() override { return random_; }
  TimerId Schedule(Duration delay, Callback callback) override;
  TimerId ScheduleLast(Callback callback) override;
  void Cancel(TimerId timer) override;
  void Compute(Callback work, Callback done) override;
  void TimeLap(Duration rest, Duration work, std::function<void(Duration)> done) override;

  // Threads for one kind of blocking work. They last as long as the runtime.
  ThreadPool& AddPool(std::string name, std::size_t max_threads,
                      Urgency urgency = Urgency::kPrompt);

  // A further loop. It lasts as long as this one, whose threads may have answers for it until then.
  Runtime& AddLoop(Descriptors descriptors);
  // For the thread that runs such a loop. What it gives to any pool is then answered on that loop.
  void TakeThisThread();
  // The calling thread's further loop, or else this one.
  [[nodiscard]] Runtime& OfCaller();

  // From now on it polls while it is busy, as do its annexes and the threads that commit for it.
  void AllowPolling() { may_poll_ = true; }
  [[nodiscard]] bool may_poll() const { return may_poll_; }
  [[nodiscard]] Polling* polling() { return may_poll_ ? &polling_ : nullptr; }

  // It is opened when it is first needed. Null while the kernel refuses one.
  [[nodiscard]] Ring* ring();

  // From each wake-up until the loop next asks for events.
  [[nodiscard]] const Histogram& turn_times() const { return turn_times_; }
  // The longest that this turn's descriptors may have waited in line.
  [[nodiscard]] Duration line() const { return line_; }

  // Other threads may use only these three. Post has the loop call `callback`, and is the other two
  // together.
  void Post(Callback callback);
  void Enqueue(Callback callback);
  void Wake();

  // Whether the turn is in its last part, and has doors to open.
  [[nodiscard]] bool about_to_open() const { return timers_.in_last() && !doors_.empty(); }
  void AfterTurn(Wakeup& wakeup) {
    if (!wakeup.is_linked()) wakeups_.push_back(wakeup);
  }

  // It is open only while the loop waits for events.
  void AddDoor(Door& door) { doors_.push_back(&door); }
  void RemoveDoor(Door& door) { std::erase(doors_, &door); }

 private:
  friend class Watch;

  void Turn();
  void MeasureLine(int count, Uptime now);
  void Handle(int count);
  int ReadUrgentEvents();
  void MakeWakeups();
  int AwaitEvents();
  int ReadEvents(int timeout_ms);
  int Idle();
  void ArmAlarm();
  void RunPosted();

  LoopId id_;
  Random random_;
  Descriptor epoll_;
  Descriptor alarm_;
  Descriptor doorbell_;
  Uptime alarm_at_ = Uptime::max();
  std::array<epoll_event, 256> events_{};
  std::span<epoll_event> unhandled_;
  internal::LinkedList<Watch> urgent_;
  std::optional<Uptime> line_since_;  // All that are still in line joined it later.
  Duration line_{};
  std::list<ThreadPool> pools_;
  std::list<Runtime> loops_;
  Timers timers_;
  Histogram turn_times_;
  std::vector<Door*> doors_;
  std::unique_ptr<Ring> ring_;
  Uptime open_ring_after_ = Uptime::min();
  internal::LinkedList<Wakeup> wakeups_;

  std::atomic<bool> may_poll_ = false;
  Polling polling_;

  std::mutex mutex_;
  std::vector<Callback> posted_;
  // Each side sets its own before it reads the other's, so the loop never sleeps through a post.
  std::atomic<bool> has_posted_ = false;
  std::atomic<bool> asleep_ = false;

  ThreadPool& compute_;
  ThreadPool& laps_{AddPool("laps", 1)};
};

}  // namespace neap::os
