#include "host/health/aside.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/rare.h"
#include "host/health/drag.h"
#include "replication/timing.h"

namespace neap::host {
namespace {

// It must walk well for this long to come back, and twice as long after each further bout.
constexpr Duration kFirstProbation = 5s;
// While databases are a copy short for it. One that has been replaced may have to wait for as long
// as a host may be away.
constexpr Duration kLongestProbation = 45s;
constexpr Duration kForgiveness = 10min;
// Lost packets show only now and then, so a shorter gap does not end a bout.
constexpr Duration kBoutGap = 10s;
// A relapse this soon triples it. A host that goes on so would be aside for good, and its databases
// should not wait for the proof. So each counts as this long aside: by default, the third has it
// replaced.
constexpr Duration kQuickRelapse = 1min;
constexpr Duration kRelapseCost = 200s;

// A drag is remembered for one or two of these.
constexpr Duration kPeriod = 15s;
constexpr int kTimesTheCommonDrag = 3;
// By then it is not merely among the first to have met what the whole fleet does.
constexpr Duration kEstablished = 1min;
// A fault that is no worse than the fleet's noise shows by lasting. One host in so many may go.
constexpr Duration kLasting = catalog::CommonDrag::kMemory;
constexpr std::size_t kHostsPerLasting = 200;

constexpr Duration kAskForPlace = 2s;
constexpr Duration kCheckPlace = 5s;
constexpr Duration kCheckCommonDrag = 20s;

}  // namespace

void Aside::OnLimp(Duration drag) {
  const Uptime now = Now();
  const bool cleared = DragLately() > 0us && ClearsBar();
  if (!slow_ || now - limped_last_ >= kBoutGap) {
    bout_began_ = now;
    bout_charged_ = false;
  }
  if (now - period_began_ >= kPeriod) {
    worst_before_ = now - period_began_ < 2 * kPeriod ? worst_ : 0us;
    worst_ = {};
    period_began_ = now;
  }
  worst_ = std::max(worst_, drag);
  last_drag_ = drag;
  limped_last_ = now;
  if (!std::exchange(slow_, true) || (!cleared && ClearsBar())) news_.NotifyAll();
  if (keeping_place_.empty()) keeping_place_.Spawn(KeepPlace());
  Update();
}

void Aside::OnWell(bool has_replicas) {
  const Duration earned = bout_charged_ ? probation_ : kFirstProbation;
  if (Now() - limped_last_ >= (has_replicas ? std::min(earned, kLongestProbation) : earned)) {
    if (stands_out()) spdlog::info("this host is as fast as its peers again");
    slow_ = placed_ = false;
    worst_ = worst_before_ = {};
    news_.NotifyAll();
  }
  Update();
}

Duration Aside::DragLately() const {
  const Duration passed = Now() - period_began_;
  if (passed >= 2 * kPeriod) return {};
  return passed >= kPeriod ? worst_ : std::max(worst_, worst_before_);
}

Duration Aside::bar() const {
  const bool fresh = Now() - common_heard_ < catalog::CommonDrag::kMemory;
  return std::max(fresh ? kTimesTheCommonDrag * common_ : 0us, kLeastDrag);
}

bool Aside::ClearsBar() const { return bar() == kLeastDrag || DragLately() >= bar(); }

std::size_t Aside::PlacesOpenToIt(std::size_t hosts) const {
  const bool established =
      aside_ && limped_last_ - std::max(aside_since_, bout_began_) >= kEstablished;
  const bool limping = Now() - limped_last_ < kBoutGap;
  if (ClearsBar() || (limping && established)) return catalog::Sidelines::PlacesFor(hosts);
  return limping && limped_last_ - bout_began_ >= kLasting ? hosts / kHostsPerLasting : 0;
}

// Without the catalog it stays where it is, as its databases must too.
Task<> Aside::KeepPlace() {
  bool may_have_place = false;
  while (slow_ || may_have_place) {
    if (!slow_) {
      may_have_place = false;
      std::ignore = co_await sidelines_.Leave();
      continue;
    }
    catalog::Sidelines::Zones zones;
    for (const auto& [name, node] : context_.directory.nodes()) {
      if (node.role == catalog::Role::kHost) zones[name] = node.zone;
    }
    if (const Result<Duration> common = co_await drags_.Exchange(DragLately(), zones)) {
      common_ = *common;
      common_heard_ = Now();
    }
    const std::size_t places = PlacesOpenToIt(zones.size());
    if (places < catalog::Sidelines::PlacesFor(zones.size())) {
      Rare<"host: much of the fleet was as slow">();
      zones.clear();  // So that a zone's hosts don't share one of the few.
    }
    Result<bool> placed = false;
    if (places > 0 || may_have_place)
      placed = co_await sidelines_.Take(places, std::move(zones), DragLately() == 0us);
    may_have_place = placed != false;
    if (!slow_) continue;
    placed_ = placed.value_or(placed_);
    Update();
    if (placed == false && places > 0) Rare<"host: too many had stepped aside">();
    const Duration pause = placed == true ? kCheckPlace
                           : stands_out() ? kAskForPlace
                                          : kCheckCommonDrag;
    co_await io::WaitAtMost(context_.runtime, pause, news_);
  }
}

void Aside::Update() {
  // A host that is as bad as silent is evicted however many others have been.
  const bool aside = slow_ && (placed_ || DragLately() >= replication::kSilence);
  const bool changed = std::exchange(aside_, aside) != aside;
  if (changed && aside) {
    Rare<"host: it stepped aside for being slow">();
    aside_since_ = Now();
  }
  if (changed && !aside) time_lost_ += Now() - aside_since_;
  if (aside && !std::exchange(bout_charged_, true)) ChargeBout();
  if (aside) charged_last_ = limped_last_;
  if (changed) changed_();
}

void Aside::ChargeBout() {
  const Duration walked = bout_began_ - charged_last_;
  if (walked > kForgiveness) probation_ = time_lost_ = {};
  const bool quick = probation_ > 0us && walked < kQuickRelapse;
  if (quick) time_lost_ += kRelapseCost;
  const Duration longest = std::max(context_.directory.settings().replace_after, kLongestProbation);
  probation_ = std::clamp((quick ? 3 : 2) * probation_, kFirstProbation, longest);
}

bool Aside::hopeless() const {
  return aside_ && time_lost_ + Beyond(limped_last_ - aside_since_, 0us) >=
                       context_.directory.settings().replace_after;
}

}  // namespace neap::host
