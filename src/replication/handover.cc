#include "replication/handover.h"

#include <algorithm>

#include "base/rare.h"
#include "replication/fitness.h"

namespace neap::replication {
namespace {

// Before a catch-up, a memtable is flushed if it is this much of a full one.
constexpr std::size_t kLightShare = 16;
constexpr Duration kLightenLimit = 1s;
constexpr Duration kLightenAgain = 10s;
constexpr Duration kCalledOff = 1min;  // A handover that has not asked again for this long.

// An heir may get hundreds of databases at once, so each must have less to replay.
constexpr std::size_t kLightShareForHeir = 64;
// The second takes what was written during the first, which may have queued behind many others.
constexpr int kFlushesForHeir = 2;
// The database serves meanwhile, so only a stop or a move is delayed.
constexpr Duration kFlushLimit = 10s;

// New jobs are held back meanwhile, so it is only a part of the lateness that is allowed. But it is
// always longer than a paced job takes.
Duration FinishLimit(Duration interval) {
  return std::clamp<Duration>(schedule::Allowance(interval) / 2, 100s, 15min);
}

}  // namespace

bool Handover::Lighten() {
  const std::size_t light_bytes = context_.engines.memory.limits().flush_bytes / kLightShare;
  if (engine_.memory_bytes() < light_bytes) return true;
  const Uptime now = context_.runtime.Now();
  if (!lightened_ || now - *lightened_ > kLightenAgain) {
    Rare<"replication: a primary flushed to lighten its log">();
    lightened_ = now;
    FlushSoon();
  }
  context_.files.errands().Hurry(store_.id(), files::Purpose::kFlush);
  return scope_.empty() || now - *lightened_ >= kLightenLimit;
}

bool Handover::FinishFlushes() {
  const Uptime now = context_.runtime.Now();
  if (now - std::exchange(asked_to_flush_, now) > kLightenAgain) flushing_.reset();
  const std::size_t full_bytes = context_.engines.memory.limits().flush_bytes;
  if (engine_.memory_bytes() < full_bytes / kLightShareForHeir) return true;
  if (!flushing_) {
    flushing_ = now;
    flushes_ = 0;
  }
  const bool hurts = Judge(context_.condition).hurts_writes;
  if (now - *flushing_ >= (hurts ? kLightenLimit : kFlushLimit)) return true;
  if (scope_.empty()) {
    if (flushes_ == kFlushesForHeir) return true;
    Rare<"replication: a handover waited for a flush">();
    ++flushes_;
    FlushSoon();
  }
  context_.files.errands().Hurry(store_.id(), files::Purpose::kFlush);
  context_.commons.handover_awaited_flush = now;
  return false;
}

bool Handover::FinishJobs(bool hindered) {
  const bool suffering = Judge(context_.condition).lead != MayLead::kYes || store_.stripped() ||
                         hindered || engine_.throttled();
  const Uptime now = context_.runtime.Now();
  if (now - std::exchange(asked_to_finish_, now) > kCalledOff) finishing_.reset();
  if (suffering || now - finishing_.value_or(now) >= FinishLimit(store_.record().settings.interval))
    return true;
  // An heir on another machine can't check this one's clock, but may vouch for it.
  clock_.Review();
  if (context_.engines.pool.WindDown(store_.id(), now - finishing_.value_or(now))) {
    finishing_.reset();
    return true;
  }
  Rare<"replication: a handover waited for a job">();
  finishing_ = finishing_.value_or(now);
  return false;
}

void Handover::FlushSoon() {
  if (!scope_.empty()) return;
  scope_.Spawn([](engine::Engine& engine) -> Task<> { (void)co_await engine.Flush(); }(engine_));
}

}  // namespace neap::replication
