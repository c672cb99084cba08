#include "os/handshakes.h"

#include "os/thread_pool.h"

namespace neap::os {
namespace {

// So that the threads have work while the loop is busy with a turn.
constexpr std::size_t kStepsPerThread = 4;
// Far less than any client's timeout.
constexpr Duration kLongestFairWait = 200ms;

Handshakes::Outcome Unwrap(Guard& guard, std::string_view wire) {
  Handshakes::Outcome outcome;
  std::string scratch(wire.size() + Guard::kScratchMargin, '\0');
  outcome.plain = guard.Unwrap(wire, scratch, outcome.reply).map([](std::string_view plain) {
    return std::string(plain);
  });
  return outcome;
}

}  // namespace

Handshakes::Handshakes(Runtime& runtime, std::size_t threads)
    : runtime_(runtime),
      thread_count_(threads),
      threads_(runtime.AddPool("handshake", thread_count_, Urgency::kBackground)) {}

void Handshakes::Add(const std::shared_ptr<Step>& step) {
  (step->first ? fresh_ : begun_).push_back({step, runtime_.Now()});
  if (working_ == thread_count_ * kStepsPerThread) return;
  ++working_;
  scope_.Spawn(Work());
}

std::weak_ptr<Handshakes::Step> Handshakes::TakeNext() {
  for (std::deque<Waiting>* const queue : {&begun_, &fresh_}) {
    while (!queue->empty() && queue->front().step.expired()) queue->pop_front();
    while (!queue->empty() && queue->back().step.expired()) queue->pop_back();
    if (queue->empty()) continue;
    const bool crowded =
        queue == &fresh_ && runtime_.Now() - queue->front().since > kLongestFairWait;
    std::weak_ptr<Step> next = (crowded ? queue->back() : queue->front()).step;
    crowded ? queue->pop_back() : queue->pop_front();
    return next;
  }
  return {};
}

Task<> Handshakes::Work() {
  for (std::weak_ptr<Step> next = TakeNext(); !next.expired(); next = TakeNext()) {
    auto unwrap = [guard = next.lock()->guard, wire = std::move(next.lock()->wire)] {
      return Unwrap(*guard, wire);
    };
    Outcome outcome = co_await threads_.Await(std::move(unwrap));
    if (const std::shared_ptr<Step> step = next.lock()) step->done(std::move(outcome));
  }
  --working_;
}

}  // namespace neap::os
