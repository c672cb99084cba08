#include "engine/throttle.h"

#include <algorithm>
#include <cmath>
#include <limits>

#include "base/rare.h"
#include "engine/merge_policy.h"

namespace neap::engine {
namespace {

// A slice may have the policy's runs in a rewrite, and as many again above them, with the pool
// well. Folds keep a quiet tenant far below that with no pool at all.
constexpr double kSlowAtRuns = 2.5 * kMostRuns;
constexpr std::size_t kSlowestAtRuns = 4 * kMostRuns;
// At the slowest rate, jobs that are only slow have six minutes more.
constexpr std::size_t kRefuseAtRuns = 8 * kMostRuns;

// The rate allowed, in flushes a second, as each pressure goes from 0 to 1.
constexpr double kFastest = 4;
constexpr double kSlowestForPool = 1.0 / 8;
constexpr double kSlowestForMemory = 1.0 / 64;

// Of backlog, in memtables. With back-to-back flushes, memory peaks at twice that.
constexpr double kSlowAtBacklog = 1;
constexpr double kSlowestAtBacklog = 1.5;

// Stock clients give up after two seconds or more.
constexpr Duration kLongestWait = 1500ms;
constexpr Duration kLongestTurn = 1s;
constexpr Duration kPoll = 20ms;
// Writers may run this far ahead, so that small writes do not each need a timer.
constexpr Duration kSlack = 1ms;
// They may make up for a pause of this long, or waiting for commits would keep them under the rate.
constexpr Duration kLongestPause = 20ms;

}  // namespace

double Throttle::PilePressure() const {
  return (static_cast<double>(agenda_.tallest_pile()) - kSlowAtRuns) /
         (kSlowestAtRuns - kSlowAtRuns);
}

double Throttle::RoomPressure(std::size_t bytes) const {
  return std::max(flusher_.account().pressure(bytes), context_.journal.CopiesPressure(bytes));
}

// Memory alone falls by a memtable at the end of each flush, so a writer that followed it would
// race and crawl by turns. The backlog holds it to the speed of the flushes.
double Throttle::MemoryPressure(std::size_t bytes) const {
  return std::max(RoomPressure(bytes),
                  (flusher_.Backlog() - kSlowAtBacklog) / (kSlowestAtBacklog - kSlowAtBacklog));
}

bool Throttle::Piled() const {
  const std::size_t most_runs = agenda_.merge_failure().empty() ? kRefuseAtRuns : kSlowestAtRuns;
  return agenda_.tallest_pile() >= most_runs;
}

Task<Result<>> Throttle::Wait(std::size_t bytes) {
  io::Runtime& runtime = context_.shared.runtime;
  ++context_.shared.counters.writes_slowed;
  const Uptime deadline = runtime.Now() + kLongestWait;
  const Semaphore::Permit first_in_line = co_await line_.Acquire();
  while (engaged() || LacksRoom(bytes)) {
    files::Errands& errands = context_.shared.store.errands();
    errands.Hurry(context_.db, files::Purpose::kFlush);
    if (PoolPressure() > 0) errands.Hurry(context_.db, files::Purpose::kJob);
    const Uptime now = runtime.Now();
    // Others may hold the rest for long, and then only a flush brings it back under its share.
    const bool lacks_room = LacksRoom(bytes);
    if (lacks_room) flusher_.account().Relieve();
    const Duration wait = lacks_room || Piled() ? kPoll : next_turn_ - now;
    if (wait <= kSlack) break;
    if (now >= deadline) {
      Rare<"engine: write refused">();
      ++context_.shared.counters.writes_refused;
      co_return Fail(ErrorKind::kUnavailable, "writes are held back: {}", Cause(bytes));
    }
    co_await io::Sleep(runtime, std::min(wait, kPoll));
  }
  co_return {};
}

void Throttle::Charge(std::size_t bytes) {
  if (!engaged()) return;
  const auto rate = [](double pressure, double slowest) {
    return kFastest * std::pow(slowest / kFastest, std::clamp(pressure, 0.0, 1.0));
  };
  const Uptime now = context_.shared.runtime.Now();
  const auto flush_bytes = static_cast<double>(context_.shared.memory.limits().flush_bytes);
  double bytes_per_s = std::numeric_limits<double>::infinity();
  if (MemoryPressure() > 0 || PilePressure() > 0) {
    bytes_per_s = flush_bytes * std::min(rate(MemoryPressure(), kSlowestForMemory),
                                         rate(PilePressure(), kSlowestForPool));
  }
  if (const ReclaimPace& pace = dead_space_.pace(); pace.Pressure() > 0) {
    Rare<"engine: overwrites were paced">();
    bytes_per_s = std::min(bytes_per_s, pace.BytesPerS(kSlowestForPool * flush_bytes, now));
  }
  next_turn_ = std::max(next_turn_, now - kLongestPause) +
               std::min(Scale(1s, static_cast<double>(bytes) / bytes_per_s), kLongestTurn);
}

std::string Throttle::Cause(std::size_t bytes) const {
  const bool by_pool = PoolPressure() >= MemoryPressure(bytes);
  const std::string& failure = by_pool ? agenda_.merge_failure() : flusher_.failure();
  std::string cause =
      fmt::format("{} bytes in memory are waiting to be flushed", flusher_.account().bytes());
  if (by_pool && PilePressure() > 0) {
    cause = fmt::format("{} runs in one slice are waiting for the compaction pool to merge them",
                        agenda_.tallest_pile());
  } else if (by_pool) {
    cause = fmt::format("{} dead bytes are waiting for the compaction pool to reclaim them",
                        dead_space_.dead_bytes());
  } else if (context_.journal.CopiesPressure(bytes) >= MemoryPressure(bytes)) {
    cause += ", and a host with a copy of them is short of memory";
  }
  return failure.empty() ? cause : fmt::format("{} ({})", cause, failure);
}

}  // namespace neap::engine
