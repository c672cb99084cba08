#include "tenancy/turns.h"

#include <algorithm>
#include <utility>

namespace neap::tenancy {
namespace {

// A write that arrived during a slice is run, then logged, then sent to the followers.
constexpr int kTurnsBetweenSlices = 3;

// So however many neighbours write, a tenant with a line has a quarter of the time.
constexpr int kRestPerWork = 3;
// The process may have been held up by something else.
constexpr Duration kLongestRest = 5ms;

// Only small requests earn any, and it must cover their tenants' large values too.
constexpr std::size_t kSlackPerWork = 8;
// After a rest. A greedy tenant earns none, or two floods would lengthen each other's slices.
constexpr Duration kGreedy = 20ms;

// A tenant counts as active for this long after a request.
constexpr Duration kActive = 1s;

}  // namespace

bool Turns::Line::Admit() {
  Enter();
  return !resting_ && queue_.idle();
}

Task<> Turns::Line::Wait() {
  const Semaphore::Permit first = co_await queue_.Acquire();
  while (resting_) co_await rested_.Wait();
  Enter();
}

void Turns::Line::Enter() {
  if (!turns_.next_turn_.pending()) {
    turns_.turn_began_ = turns_.runtime_.Now();
    turns_.next_turn_.Set(Duration::zero(), [&turns = turns_] { ++turns.turn_; });
  }
  if (of_ == Of::kTenant) {
    const Line* const last = std::exchange(turns_.last_, this);
    // One that has never had a turn may have the address of one that has gone.
    const bool another = last != this || turn_ == 0;
    if (last != nullptr && another) turns_.shared_until_ = turns_.turn_began_ + kActive;
  }
  if (std::exchange(turn_, turns_.turn_) != turns_.turn_ && !resting_) spent_ = 0;
}

void Turns::Line::Charge(std::size_t cost) {
  spent_ += cost;
  charged_ += cost;
  const bool shares = turns_.shared() || of_ == Of::kGuests;
  if (resting_) return;
  if (turns_.shared() && of_ == Of::kTenant) TradeSlack(cost);
  if (spent_ < (shares ? kSharedSlice : kLoneSlice)) return;
  resting_ = true;
  scope_.Spawn(Rest());
}

void Turns::Line::TradeSlack(std::size_t cost) {
  std::size_t& slack = turns_.slack_;
  const bool greedy = turns_.turn_began_ < greedy_until_;
  if (!greedy) claim_ = std::min(claim_ + (turns_.earned_ - earned_before_), kMostSlack);
  if (spent_ >= kSharedSlice) {
    const std::size_t taken = std::min({slack, claim_, spent_ - kSharedSlice + 1});
    slack -= taken;
    claim_ -= taken;
    spent_ -= taken;
  } else if (!greedy) {
    turns_.earned_ += kSlackPerWork * cost;
    slack = std::min(slack + (kSlackPerWork * cost), kMostSlack);
  }
  earned_before_ = turns_.earned_;
}

Task<> Turns::Line::Rest() {
  io::Runtime& runtime = turns_.runtime_;
  const Uptime began = runtime.Now();
  const auto fair_rest = [this] {
    return kRestPerWork * std::chrono::ceil<Duration>(std::chrono::nanoseconds(spent_));
  };
  co_await io::Yield(runtime);
  if (turns_.shared()) {
    for (int turn = 1; turn < kTurnsBetweenSlices; ++turn) co_await io::Yield(runtime);
    const Uptime deadline = runtime.Now() + std::min(fair_rest(), kLongestRest);
    while (turns_.rights_of_way_ > rights_of_way_ && runtime.Now() < deadline) {
      co_await io::WaitAtMost(runtime, deadline - runtime.Now(), turns_.way_cleared_);
    }
  }
  claim_ = std::max(runtime.Now() - began - fair_rest(), Duration::zero()) / 1ns / 2;
  spent_ = 0;
  resting_ = false;
  greedy_until_ = runtime.Now() + kGreedy;
  rested_.NotifyAll();
}

Turns::RightOfWay::RightOfWay(Line& line) : line_(line) {
  ++line_.rights_of_way_;
  ++line_.turns_.rights_of_way_;
}

Turns::RightOfWay::~RightOfWay() {
  --line_.turns_.rights_of_way_;
  if (--line_.rights_of_way_ == 0) line_.turns_.way_cleared_.NotifyAll();
}

bool Pace::Exceeds(std::size_t most) {
  if (turn_ == line_->turns().turn()) return stretch_ >= most && line_->resting();
  if (!line_->Admit()) return true;
  turn_ = line_->turns().turn();
  stretch_ = 0;
  clocked_ = {};
  return false;
}

Task<> Pace::Rest() {
  co_await line_->Wait();
  turn_ = line_->turns().turn();
  stretch_ = 0;
  clocked_ = {};
}

Duration Turns::WorkedBy(Uptime now) {
  if (now - worked_at_ > kWorkedLag) {
    worked_at_ = now;
    worked_ = runtime_.Worked();
  }
  return worked_;
}

void Pace::Spend(std::size_t cost) {
  // A usual pipeline never pays for a look at the clock.
  constexpr std::size_t kCostPerLook = 32 * kOperationCost;
  Charge(cost);
  if (spent_ - spent_when_clocked_ >= kCostPerLook) ReadClock();
}

Task<> Pace::Breathe(std::size_t cost) {
  Spend(cost);
  if (!Exceeds(Turns::kSharedSlice)) co_return;
  co_await Rest();
  StartClock();
}

void Pace::StartClock() {
  Turns& turns = line_->turns();
  clocked_ = turns.runtime().Now();
  worked_ = turns.WorkedBy(clocked_);
  spent_when_clocked_ = spent_;
}

void Pace::ReadClock() {
  const Uptime before = clocked_;
  const Duration worked_before = worked_;
  const std::size_t estimated = spent_ - spent_when_clocked_;
  StartClock();
  if (before == Uptime{} || turn_ != line_->turns().turn()) return;
  Duration passed = clocked_ - before;
  // The host may have been held up, which is not the tenant's doing.
  if (passed > Turns::kWorkedLag) passed = std::min(passed, worked_ - worked_before);
  const std::size_t took = passed / 1ns;
  if (took > estimated) Charge(took - estimated);
  spent_when_clocked_ = spent_;
}

void Pace::Charge(std::size_t cost) {
  spent_ += cost;
  stretch_ += cost;
  line_->Charge(cost);
}

}  // namespace neap::tenancy
