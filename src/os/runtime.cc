#include "os/runtime.h"

#include <poll.h>
#include <sched.h>
#include <sys/eventfd.h>
#include <sys/random.h>
#include <sys/timerfd.h>

#include "base/check.h"
#include "os/cgroup.h"
#include "os/clocks.h"
#include "os/ring.h"

namespace neap::os {
namespace {

thread_local Runtime* further_loop = nullptr;  // NOLINT(*-avoid-non-const-global-variables)

LoopId NewLoopId() {
  static std::atomic<std::uint32_t> last = 0;
  return {.node = 1, .number = ++last};
}

Duration RunLap(Duration due, Duration work) {
  std::this_thread::sleep_for(due - ReadClock(CLOCK_BOOTTIME));
  const Duration woke = ReadClock(CLOCK_BOOTTIME);
  if (work == Duration::zero()) return woke - due;
  const Duration used_before = ReadClock(CLOCK_PROCESS_CPUTIME_ID);
  const Duration done_at = ReadClock(CLOCK_THREAD_CPUTIME_ID) + work;
  while (ReadClock(CLOCK_THREAD_CPUTIME_ID) < done_at) {
  }
  const Duration used = ReadClock(CLOCK_PROCESS_CPUTIME_ID) - used_before;
  const Duration lost = std::max(ReadClock(CLOCK_BOOTTIME) - woke - used, Duration::zero());
  // Where cores are shared out by process, it has also waited on behalf of the other threads.
  return woke - due + Scale(lost, ToSeconds(work) / ToSeconds(std::max(used, work)));
}

std::uint64_t Seed() {
  std::uint64_t seed = 0;
  NEAP_CHECK(getrandom(&seed, sizeof(seed), 0) == sizeof(seed));
  return seed;
}

}  // namespace

std::size_t CoreCount() {
  cpu_set_t allowed;
  NEAP_CHECK(sched_getaffinity(0, sizeof(allowed), &allowed) == 0);
  static const std::uint64_t quota = ReadCgroupLimits().cores;
  return std::min<std::uint64_t>(CPU_COUNT(&allowed), quota);
}

Result<Runtime::Descriptors> Runtime::Descriptors::Open() {
  Descriptors opened{Descriptor(epoll_create1(EPOLL_CLOEXEC)),
                     Descriptor(timerfd_create(CLOCK_BOOTTIME, TFD_CLOEXEC)),
                     Descriptor(eventfd(0, EFD_CLOEXEC))};
  if (opened.epoll && opened.alarm && opened.doorbell) return opened;
  return Refused("start", "an event loop");
}

Runtime::Runtime() : Runtime(Descriptors::Open().value_or(Descriptors{})) { id_.number = 0; }

Runtime::Runtime(Descriptors descriptors, Runtime* main)
    : id_(NewLoopId()),
      random_(Seed()),
      epoll_(std::move(descriptors.epoll)),
      alarm_(std::move(descriptors.alarm)),
      doorbell_(std::move(descriptors.doorbell)),
      compute_(main != nullptr ? main->compute_
                               : AddPool("compute", CoreCount(), Urgency::kBackground)) {
  // These two only end the wait. Being edge-triggered, they never need to be read.
  for (const int descriptor : {alarm_.get(), doorbell_.get()}) {
    epoll_event event{.events = EPOLLIN | EPOLLET, .data = {.ptr = nullptr}};
    NEAP_CHECK(epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, descriptor, &event) == 0);
  }
}

Runtime::~Runtime() {
  for (ThreadPool& pool : pools_) pool.Stop();
  loops_.clear();
  ring_.reset();
}

Runtime& Runtime::AddLoop(Descriptors descriptors) {
  Runtime& added = loops_.emplace_back(std::move(descriptors), this);
  added.set_format(format());
  if (may_poll_) added.AllowPolling();
  return added;
}

void Runtime::TakeThisThread() { further_loop = this; }

Runtime& Runtime::OfCaller() { return further_loop != nullptr ? *further_loop : *this; }

Ring* Runtime::ring() {
  if (!ring_ && Now() >= open_ring_after_) {
    ring_ = Ring::Open(*this);
    open_ring_after_ = Now() + 1min;  // The process may only be out of descriptors.
  }
  return ring_ && !ring_->refused() ? ring_.get() : nullptr;
}

void Runtime::Run(Task<> task) {
  const OnLoop on(id_);
  Scope scope;
  scope.Spawn(std::move(task));
  RunReady();
  while (!scope.empty()) Turn();
  MakeWakeups();
}

Uptime Runtime::Now() const { return Uptime(ReadClock(CLOCK_BOOTTIME)); }

Instant Runtime::WallTime() const { return Instant(ReadClock(CLOCK_REALTIME)); }

Duration Runtime::Unadjusted() const {
  const Duration suspended = ReadClock(CLOCK_BOOTTIME) - ReadClock(CLOCK_MONOTONIC);
  return ReadClock(CLOCK_MONOTONIC_RAW) + suspended;
}

Duration Runtime::Worked() const { return ReadClock(CLOCK_THREAD_CPUTIME_ID) - polling_.spent(); }

Runtime::TimerId Runtime::Schedule(Duration delay, Callback callback) {
  CheckOnLoop(id_);
  if (delay <= Duration::zero()) return timers_.AddImmediate(std::move(callback));
  const Uptime now = Now();
  return timers_.AddAt(now + std::min(delay, Uptime::max() - now), std::move(callback));
}

Runtime::TimerId Runtime::ScheduleLast(Callback callback) {
  CheckOnLoop(id_);
  return timers_.AddLast(std::move(callback));
}

void Runtime::Cancel(TimerId timer) {
  CheckOnLoop(id_);
  timers_.Cancel(timer);
}

void Runtime::Compute(Callback work, Callback done) {
  compute_.Submit(std::move(work), std::move(done));
}

void Runtime::TimeLap(Duration rest, Duration work, std::function<void(Duration)> done) {
  const auto lost = std::make_shared<Duration>();
  laps_.Submit([lost, due = Now() + rest, work] { *lost = RunLap(due.time_since_epoch(), work); },
               [lost, done = std::move(done)] { done(*lost); });
}

ThreadPool& Runtime::AddPool(std::string name, std::size_t max_threads, Urgency urgency) {
  return pools_.emplace_back(*this, std::move(name), max_threads, urgency);
}

void Runtime::Post(Callback callback) {
  Enqueue(std::move(callback));
  Wake();
}

void Runtime::Enqueue(Callback callback) {
  const std::lock_guard lock(mutex_);
  posted_.push_back(std::move(callback));
  has_posted_ = true;
}

void Runtime::Wake() {
  if (has_posted_ && asleep_ && asleep_.exchange(false)) eventfd_write(doorbell_.get(), 1);
}

void Runtime::MakeWakeups() {
  while (!wakeups_.empty()) {
    Wakeup& wakeup = wakeups_.front();
    wakeups_.pop_front();
    wakeup.Make();
  }
}

int Runtime::AwaitEvents() {
  for (Door* door : doors_) door->Open();
  MakeWakeups();
  const int count = timers_.has_immediate() || has_posted_ ? ReadEvents(0) : Idle();
  for (Door* door : doors_) door->BeginToShut();
  for (Door* door : doors_) door->FinishShutting(polling());
  return count;
}

int Runtime::ReadEvents(int timeout_ms) {
  const int count = epoll_wait(epoll_.get(), events_.data(), events_.size(), timeout_ms);
  NEAP_CHECK(count >= 0 || errno == EINTR);
  return count;
}

int Runtime::Idle() {
  const bool may_poll = may_poll_;
  const Uptime due = timers_.next_deadline().value_or(Uptime::max());
  int count = 0;
  const auto ready = [&] {
    const bool called = has_posted_ || Now() >= due;
    count = ReadEvents(0);
    return called || count != 0;
  };
  if (may_poll && polling_.Until(ready)) return count;

  ArmAlarm();
  asleep_ = true;
  count = ReadEvents(has_posted_ ? 0 : -1);
  asleep_ = false;
  if (may_poll) polling_.OnWoken();
  return count;
}

void Runtime::Turn() {
  const int count = AwaitEvents();
  // Woken from SIGSTOP. What arrived meanwhile must be seen before any timeout is.
  if (count < 0) return;

  const Uptime began = Now();
  MeasureLine(count, began);
  Handle(count);
  if (std::cmp_equal(count, events_.size())) Handle(ReadUrgentEvents());
  // Only now, so that these requests are all run and then all answered. Waking a thread costs more
  // than a GET, and this way a client with many connections is woken once for several replies.
  RunReady();
  RunPosted();

  const Uptime now = Now();
  if (alarm_at_ <= now) alarm_at_ = Uptime::max();
  timers_.RunDue(now);
  timers_.RunImmediate();
  turn_times_.Add(Now() - began);
}

// One that is served goes to the back. So when it comes up again, those behind it joined later.
void Runtime::MeasureLine(int count, Uptime now) {
  Uptime since = std::exchange(line_since_, std::nullopt).value_or(now);
  line_ = now - since;
  if (std::cmp_less(count, events_.size())) return;
  for (const epoll_event& event : events_) {
    auto* const watch = static_cast<Watch*>(event.data.ptr);
    if (watch != nullptr) since = std::max(since, std::exchange(watch->joined_line_, now));
  }
  line_since_ = since;
}

void Runtime::Handle(int count) {
  for (unhandled_ = std::span(events_).first(count); !unhandled_.empty();) {
    const epoll_event event = unhandled_.front();
    unhandled_ = unhandled_.subspan(1);
    if (event.data.ptr == nullptr) continue;
    static_cast<Watch*>(event.data.ptr)->callback_(event.events);
  }
}

// They keep their places in epoll's line too, so none is starved if more are ready than fit.
int Runtime::ReadUrgentEvents() {
  static_assert(POLLIN == EPOLLIN && POLLOUT == EPOLLOUT && POLLERR == EPOLLERR &&
                POLLHUP == EPOLLHUP && POLLRDHUP == EPOLLRDHUP);
  std::vector<pollfd> asked;
  for (const Watch& watch : urgent_) {
    asked.push_back({.fd = watch.wanted_ == 0 ? -1 : watch.descriptor_,
                     .events = static_cast<std::int16_t>(watch.wanted_)});
  }
  if (asked.empty() || poll(asked.data(), asked.size(), 0) <= 0) return 0;
  std::size_t count = 0;
  auto answer = asked.begin();
  for (Watch& watch : urgent_) {
    const auto events = static_cast<std::uint16_t>(answer++->revents);
    if (events == 0 || count == events_.size()) continue;
    events_.at(count++) = {.events = events, .data = {.ptr = &watch}};
  }
  return static_cast<int>(count);
}

// The alarm only ever moves earlier. Waking once for a timer that was cancelled costs less than a
// system call for each cancellation.
void Runtime::ArmAlarm() {
  const Uptime deadline = timers_.next_deadline().value_or(Uptime::max());
  if (deadline >= alarm_at_) return;
  alarm_at_ = deadline;
  // Relative, because libfaketime shifts absolute alarms with the wall clock. Zero would disarm it.
  const Duration wait = std::max(deadline - Now(), Duration(1));
  const itimerspec setting{.it_value = {.tv_sec = wait / 1s, .tv_nsec = (wait % 1s) / 1ns}};
  NEAP_CHECK(timerfd_settime(alarm_.get(), 0, &setting, nullptr) == 0);
}

void Runtime::RunPosted() {
  if (!has_posted_) return;
  std::unique_lock lock(mutex_);
  has_posted_ = false;
  std::vector<Callback> callbacks = std::exchange(posted_, {});
  lock.unlock();
  for (Callback& callback : callbacks) {
    std::exchange(callback, nullptr)();
    RunReady();
  }
}

void Watch::MarkUrgent() {
  if (!is_linked()) runtime_.urgent_.push_back(*this);
}

void Watch::Want(std::uint32_t events) {
  if (events == wanted_) return;
  int change = wanted_ == 0 ? EPOLL_CTL_ADD : EPOLL_CTL_MOD;
  if (events == 0) {
    change = EPOLL_CTL_DEL;
    for (epoll_event& event : runtime_.unhandled_) {
      if (event.data.ptr == this) event.data.ptr = nullptr;
    }
  }
  epoll_event event{.events = events, .data = {.ptr = this}};
  NEAP_CHECK(epoll_ctl(runtime_.epoll_.get(), change, descriptor_, &event) == 0);
  wanted_ = events;
}

}  // namespace neap::os
