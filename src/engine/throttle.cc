#include "engine/throttle.h"

#include <algorithm>
#include <cmath>

#include "base/rare.h"
#include "engine/merge_policy.h"

namespace neap::engine {
namespace {

// A slice may have the policy's runs in a rewrite, and as many again above them, with the pool
// well. Folds keep a quiet tenant far below that with no pool at all.
constexpr double kSlowAtRuns = 2.5 * kMostRuns;
constexpr double kRefuseAtRuns = 4 * kMostRuns;

// The rate allowed, in flushes a second, as the pressure goes from 0 to 1.
constexpr double kFastest = 4;
constexpr double kSlowest = 1.0 / 8;

// Stock clients give up after two seconds or more.
constexpr Duration kLongestWait = 1500ms;
constexpr Duration kLongestTurn = 1s;
constexpr Duration kPoll = 20ms;
// Writers may run this far ahead, so that small writes do not each need a timer.
constexpr Duration kSlack = 1ms;

}  // namespace

double Throttle::PilePressure() const {
  return (static_cast<double>(agenda_.tallest_pile()) - kSlowAtRuns) /
         (kRefuseAtRuns - kSlowAtRuns);
}

double Throttle::Pressure() const {
  return std::max(flusher_.account().pressure(), PilePressure());
}

Task<Result<>> Throttle::Wait() {
  io::Runtime& runtime = context_.shared.runtime;
  ++context_.shared.counters.writes_slowed;
  const Uptime deadline = runtime.Now() + kLongestWait;
  const Semaphore::Permit first_in_line = co_await line_.Acquire();
  while (engaged()) {
    files::Errands& errands = context_.shared.store.errands();
    errands.Hurry(context_.db, files::Purpose::kFlush);
    if (PilePressure() > 0) errands.Hurry(context_.db, files::Purpose::kJob);
    const Uptime now = runtime.Now();
    const Duration wait = Pressure() < 1 ? next_turn_ - now : kPoll;
    if (wait <= kSlack) break;
    if (now >= deadline) {
      Rare<"engine: write refused">();
      ++context_.shared.counters.writes_refused;
      co_return Fail(ErrorKind::kUnavailable, "writes are held back: {}", Cause());
    }
    co_await io::Sleep(runtime, std::min(wait, kPoll));
  }
  co_return {};
}

void Throttle::Charge(std::size_t bytes) {
  const double pressure = std::min(Pressure(), 1.0);
  if (pressure <= 0) return;
  const double bytes_per_s = static_cast<double>(context_.shared.memory.limits().flush_bytes) *
                             kFastest * std::pow(kSlowest / kFastest, pressure);
  next_turn_ = std::max(next_turn_, context_.shared.runtime.Now()) +
               std::min(Scale(1s, static_cast<double>(bytes) / bytes_per_s), kLongestTurn);
}

std::string Throttle::Cause() const {
  const bool piled = PilePressure() >= flusher_.account().pressure();
  const std::string& failure = piled ? agenda_.merge_failure() : flusher_.failure();
  const std::string cause =
      piled
          ? fmt::format("{} runs in one slice are waiting for the compaction pool to merge them",
                        agenda_.tallest_pile())
          : fmt::format("{} bytes in memory are waiting to be flushed", flusher_.account().bytes());
  return failure.empty() ? cause : fmt::format("{} ({})", cause, failure);
}

}  // namespace neap::engine
