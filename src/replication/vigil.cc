#include "replication/vigil.h"

#include "base/rare.h"
#include "replication/timing.h"

namespace neap::replication {
namespace {

constexpr Duration kLookEvery = kSilence / 2;
// Service must go on without the catalog, and no request may fail for this wait.
constexpr Duration kLongestDoubt = 2s;
static_assert(kLongestDoubt < kRequestLimit);

}  // namespace

Vigil::Vigil(io::Runtime& runtime, catalog::Incarnation& incarnation)
    : runtime_(runtime), incarnation_(incarnation), ticked_(runtime.Now()) {
  scope_.Spawn(Keep());
}

// A request may be served before the first tick after a gap.
bool Vigil::in_doubt() const {
  const Uptime now = runtime_.Now();
  return incarnation_.over() || now - ticked_ >= kSilence || now < doubted_until_;
}

Task<> Vigil::Keep() {
  while (true) {
    co_await io::Sleep(runtime_, kLookEvery);
    const Uptime now = runtime_.Now();
    if (now - std::exchange(ticked_, now) < kSilence) continue;
    Rare<"replication: a host woke, and asked whether it had been replaced">();
    doubted_until_ = now + kLongestDoubt;
    asking_.Cancel();  // Its answer may be from before the gap.
    asking_.Spawn(Ask());
  }
}

Task<> Vigil::Ask() {
  while (!co_await incarnation_.Confirm() && runtime_.Now() < doubted_until_) {
    co_await io::Sleep(runtime_, kTick);
  }
  doubted_until_ = {};
}

}  // namespace neap::replication
