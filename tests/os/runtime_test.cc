#include "os/runtime.h"

#include <poll.h>
#include <sched.h>
#include <sys/eventfd.h>

#include <atomic>
#include <csignal>
#include <map>
#include <set>
#include <thread>

#include "os/clocks.h"
#include "os/process.h"
#include "os/signals.h"
#include "tests/os/fixture.h"

namespace neap::os {
namespace {

using testing::ElementsAre;

TEST(Timers, MatchAnOrderedMapUnderRandomUse) {
  Timers timers;
  Random random(1);
  std::map<Uptime, Timers::Id> model;
  std::vector<Timers::Id> stale;
  std::vector<Uptime> fired;
  for (Uptime now{}; now < Uptime(100s); now += 10ms) {
    for (int i = 0; i < 3; ++i) {
      const Uptime at = now + random.Between(1us, 5s);
      if (!model.contains(at)) model[at] = timers.AddAt(at, [&, at] { fired.push_back(at); });
    }
    const auto doomed = std::next(model.begin(), random.Below(model.size()));
    timers.Cancel(stale.emplace_back(doomed->second));
    model.erase(doomed);
    timers.Cancel(stale[random.Below(stale.size())]);

    std::vector<Uptime> due;
    for (; !model.empty() && model.begin()->first <= now; model.erase(model.begin())) {
      due.push_back(model.begin()->first);
      stale.push_back(model.begin()->second);
    }
    timers.RunDue(now);
    ASSERT_EQ(std::exchange(fired, {}), due);
  }
}

TEST(Runtime, RunsCallbacksWithoutDelayAfterTheEventsThatAreReady) {
  Runtime runtime;
  std::vector<std::string> order;
  const Descriptor ready(eventfd(1, 0));
  Watch watch(runtime, ready.get(), [&](std::uint32_t) { order.emplace_back("event"); });
  watch.Want(EPOLLIN);
  runtime.Schedule(0s, [&] {
    order.emplace_back("first");
    runtime.Schedule(0s, [&] { order.emplace_back("next turn"); });
  });
  runtime.Cancel(runtime.Schedule(0s, [&] { order.emplace_back("cancelled"); }));
  runtime.Schedule(0s, [&] { order.emplace_back("second"); });
  runtime.Run(io::Yield(runtime));
  runtime.Run(io::Yield(runtime));
  EXPECT_THAT(order, ElementsAre("event", "first", "second", "event", "next turn"));
}

TEST(Runtime, WakesForATimerSetBeforeOrAfterTheAlarm) {
  Runtime runtime;
  runtime.Schedule(Duration::max(), [] { FAIL(); });
  runtime.Schedule(1h, [] { FAIL(); });
  const auto early = runtime.Schedule(20ms, [] {});
  runtime.Run(io::Offload(runtime, [] { return 0; }));
  runtime.Cancel(early);
  const Uptime before = runtime.Now();
  runtime.Run(io::Sleep(runtime, 40ms));
  EXPECT_GE(runtime.Now() - before, 40ms);
}

TEST(Runtime, AWatchDestroyedInTheSameTurnIsNotCalled) {
  Runtime runtime;
  const std::array ready{Descriptor(eventfd(1, 0)), Descriptor(eventfd(1, 0))};
  std::array<std::unique_ptr<Watch>, 2> watches;
  int calls = 0;
  for (const int i : {0, 1}) {
    watches[i] = std::make_unique<Watch>(runtime, ready[i].get(), [&, i](std::uint32_t) {
      ++calls;
      watches[1 - i].reset();
    });
    watches[i]->Want(EPOLLIN);
  }
  runtime.Run(io::Yield(runtime));
  EXPECT_EQ(calls, 1);
}

TEST(Runtime, ABatchBegunAtTheEndOfATurnLeavesBeforeTheNextEvents) {
  Runtime runtime;
  std::string trace;
  const Descriptor ready(eventfd(1, 0));
  Watch watch(runtime, ready.get(), [&](std::uint32_t) { trace += "event "; });
  watch.Want(EPOLLIN);
  runtime.ScheduleLast([&] { trace += "last "; });
  runtime.Schedule({}, [&] {
    trace += "soon ";
    runtime.Schedule({}, [&] { trace += "next"; });
    runtime.ScheduleLast([&] { trace += "batch "; });
  });
  runtime.Run(io::Yield(runtime));
  runtime.Run(io::Yield(runtime));
  EXPECT_EQ(trace, "event soon last batch event next");
}

TEST(ThreadPool, WorkInSequenceNeedsOneThreadAndIsDestroyedOnTheLoop) {
  Runtime runtime;
  ThreadPool& pool = runtime.AddPool("test", 8);
  std::set<std::thread::id> workers;
  std::set<std::thread::id> destroyers;
  for (int i = 0; i < 200; ++i) {
    std::shared_ptr<void> witness(nullptr,
                                  [&](void*) { destroyers.insert(std::this_thread::get_id()); });
    workers.insert(runtime.Run(
        pool.Await([witness = std::move(witness)] { return std::this_thread::get_id(); })));
  }
  EXPECT_EQ(workers.size(), 1);
  EXPECT_FALSE(workers.contains(std::this_thread::get_id()));
  EXPECT_THAT(destroyers, ElementsAre(std::this_thread::get_id()));
}

// A signal's handler keeps an idle thread from running, as a busy core would.
TEST(ThreadPool, SubmittingDoesNotWaitForAThreadThatCannotRun) {
  static std::atomic<bool> held;
  static std::atomic<bool> released;
  released = false;
  const auto before = std::signal(SIGUSR1, [](int /*signal*/) {
    held = true;
    for (int ms = 0; ms < 20'000 && !released; ++ms) poll(nullptr, 0, 1);
    held = false;
  });
  {
    Runtime runtime;
    ThreadPool& pool = runtime.AddPool("test", 8);
    const pthread_t thread = runtime.Run(pool.Await([] {
      sigset_t none;
      sigemptyset(&none);
      pthread_sigmask(SIG_SETMASK, &none, nullptr);
      return pthread_self();
    }));
    std::this_thread::sleep_for(50ms);  // If it is not yet asleep, the test is only weaker.
    pthread_kill(thread, SIGUSR1);
    while (!held) std::this_thread::yield();

    pool.Submit([] {}, [] {});  // This one is meant for that thread.
    for (int i = 0; i < 20; ++i) {
      pool.Submit([] {}, [] {});
      std::this_thread::sleep_for(1ms);
    }
    EXPECT_TRUE(held);
    released = true;
  }
  std::ignore = std::signal(SIGUSR1, before);
}

TEST(StopSignals, ReportTheSignal) {
  Runtime runtime;
  StopSignals signals(runtime);
  ASSERT_EQ(raise(SIGTERM), 0);
  EXPECT_EQ(runtime.Run(signals.Wait()), SIGTERM);
}

using ProcessTest = OsTest;

TEST_F(ProcessTest, APidThatWasReusedIsLeftAlone) {
  Runtime runtime;
  const Process process = Must(Spawn({"/bin/sleep", "60"}, folder() / "log"));
  const Process earlier{process.pid, "another boot/1"};
  EXPECT_FALSE(earlier.Running());
  earlier.Send(SIGKILL);
  runtime.Run(io::Sleep(runtime, 20ms));
  EXPECT_TRUE(process.Running());
  process.Send(SIGKILL);
  RunUntil(runtime, [&] { return !process.Running(); });
  EXPECT_THAT(Spawn({"/no/such"}, folder() / "log"), FailsWith(ErrorKind::kNotFound, "/no/such"));
}

TEST(Runtime, ALapLosesNothingToTheLoopsOwnWork) {
  Runtime runtime;
  const Promise<Duration> lost;
  runtime.TimeLap(1ms, 1ms, [lost](Duration taken) { lost.Set(taken); });
  const Uptime began = runtime.Now();
  while (runtime.Now() - began < 2s) {
  }
  EXPECT_LT(runtime.Run(lost.Get()), 1s);
}

// Bug 29.62: on a crowded machine a flood made its host seem slower than the idle ones beside it.
TEST_F(ProcessTest, ALapLosesOnlyItsOwnPartOfWhatOtherProgramsTake) {
  cpu_set_t all;
  ASSERT_EQ(sched_getaffinity(0, sizeof(all), &all), 0);
  cpu_set_t one{};
  CPU_SET(sched_getcpu(), &one);
  ASSERT_EQ(sched_setaffinity(0, sizeof(one), &one), 0);
  const Process other =
      Must(Spawn({"/bin/sh", "-c", "ulimit -t 10; while :; do :; done"}, folder() / "log"));
  std::array<std::jthread, 5> own;
  for (std::jthread& thread : own) {
    thread = std::jthread([](const std::stop_token& stop) {
      while (!stop.stop_requested()) {
      }
    });
  }

  Runtime runtime;
  const auto not_running = [] {
    return ReadClock(CLOCK_BOOTTIME) - ReadClock(CLOCK_PROCESS_CPUTIME_ID);
  };
  const Duration before = not_running();
  const Promise<Duration> lost;
  runtime.TimeLap(1ms, 200ms, [lost](Duration taken) { lost.Set(taken); });
  const Duration lap_lost = runtime.Run(lost.Get());
  const Duration all_lost = not_running() - before;
  other.Send(SIGKILL);
  sched_setaffinity(0, sizeof(all), &all);
  // It is one of six threads.
  EXPECT_GT(lap_lost, all_lost / 20);
  EXPECT_LT(lap_lost, all_lost / 2);
}

}  // namespace
}  // namespace neap::os
