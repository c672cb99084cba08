#include "replication/handover_flush.h"

#include "base/rare.h"

namespace neap::replication {
namespace {

// Of a full memtable. An heir may get hundreds of databases at once.
constexpr std::size_t kLightShare = 64;
// The second takes what was written during the first.
constexpr int kMostFlushes = 2;
constexpr Duration kLimitWhileSuffering = 1s;
// If the handover has not come about by then, the next try flushes anew.
constexpr Duration kAgainAfter = 2 * HandoverFlush::kLimit;
constexpr Duration kHurryEvery = 10ms;

}  // namespace

bool HandoverFlush::Finish(bool suffer) {
  if (Light()) return true;
  const Uptime now = context_.runtime.Now();
  if (scope_.empty() && (!began_ || now - *began_ > kAgainAfter)) {
    Rare<"replication: a handover waited for a flush">();
    began_ = now;
    scope_.Spawn(Run());
  }
  return scope_.empty() || (suffer && now - began_.value_or(now) >= kLimitWhileSuffering);
}

bool HandoverFlush::Light() const {
  return engine_.memory_bytes() < context_.engines.memory.limits().flush_bytes / kLightShare;
}

Task<> HandoverFlush::Run() {
  std::ignore = co_await io::WithTimeout(context_.runtime, kLimit, FlushInTurn());
  ended_();
}

Task<Result<>> HandoverFlush::FlushInTurn() {
  const Semaphore::Permit turn = co_await context_.commons.handover_flushes.Acquire();
  for (int flushes = 0; flushes < kMostFlushes && !Light(); ++flushes) {
    NEAP_CO_TRY(co_await WhenEither(engine_.Flush(), KeepHurrying()));
  }
  co_return {};
}

// A flush begins its errands one after another.
Task<Result<>> HandoverFlush::KeepHurrying() {
  for (;; co_await io::Sleep(context_.runtime, kHurryEvery)) {
    context_.files.errands().Hurry(db_, files::Purpose::kFlush);
  }
}

}  // namespace neap::replication
