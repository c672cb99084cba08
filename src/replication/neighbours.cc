#include "replication/neighbours.h"

#include <algorithm>
#include <set>

namespace neap::replication {
namespace {

constexpr Duration kChoosePause = 5 * kTick;
constexpr Duration kPatience = 3s;
static_assert(kPatience < kRequestLimit);
constexpr std::size_t kMostDialled = 8;

bool IsUp(const std::shared_ptr<Link>& link) { return link->channel() != nullptr; }

bool MayAnswer(const Link& link, Uptime now, Duration patience) {
  return !link.refused() && now - link.down_since() < patience;
}

// A host that is failing or slow also says that it is leaving.
bool SaidItWouldStop(const Link& link) {
  const Condition& last = link.condition(0);
  return last.leaving && !last.failing && !last.slow;
}

bool HasWorkersOnly(const catalog::Node& self, const std::map<NodeName, catalog::Node>& nodes) {
  bool elsewhere = false;
  for (const auto& [name, node] : nodes) {
    if (node.role == catalog::Role::kHost && name != self.name) return false;
    elsewhere = elsewhere || MachineOf(node) != MachineOf(self);
  }
  return elsewhere;
}

}  // namespace

Neighbours::Neighbours(const NodeName& self, io::Runtime& runtime,
                       const catalog::Directory& directory, Links& links)
    : self_(self), runtime_(runtime), directory_(directory), links_(links), timer_(runtime) {
  timer_.Set(kChoosePause, [this] { Choose(); });
}

bool Neighbours::Awaited(const Arbiter& arbiter) const {
  if (std::ranges::any_of(chosen_, IsUp)) return false;
  // One that refuses may be restarting.
  return std::ranges::any_of(chosen_, [&](const std::shared_ptr<Link>& link) {
    return runtime_.Now() - link->down_since() < kPatience &&
           (!SaidItWouldStop(*link) || arbiter.OwnMayBeFast());
  });
}

Duration Neighbours::LastLead(const Arbiter& arbiter) const {
  if (std::ranges::any_of(chosen_, IsUp)) return {};
  Uptime last = Uptime::min();
  for (const std::shared_ptr<Link>& link : chosen_) {
    if (link->answered_beat() > 0) last = std::max(last, link->last_pong());
  }
  const clock::Moment now{runtime_.Now(), runtime_.WallTime()};
  std::optional<Duration> least;
  for (const std::shared_ptr<Link>& link : chosen_) {
    if (link->answered_beat() == 0 || last - link->last_pong() >= kTicksPerPing * kTick) continue;
    clock::Sample sample = link->sample();
    sample.clock = arbiter.Correct(*link, sample.clock);
    const Duration lead = Lead(sample, now);
    least = std::min(least.value_or(lead), lead);
  }
  return least.value_or(Duration::zero());
}

Task<> Neighbours::Await(Arbiter& arbiter) {
  if (chosen_.empty()) Choose();
  const auto may_answer = [this](const std::shared_ptr<Link>& link) {
    return MayAnswer(*link, runtime_.Now(), kPatience);
  };
  while (std::ranges::none_of(chosen_, IsUp) && std::ranges::any_of(chosen_, may_answer)) {
    co_await io::Sleep(runtime_, kLeasePause);
  }
  if (workers_only_ || (!chosen_.empty() && std::ranges::none_of(chosen_, IsUp))) {
    co_await arbiter.AwaitFirstHearing();
  }
}

// Each takes the hosts that follow it by name, so that none is everyone's neighbour.
void Neighbours::Choose() {
  timer_.Set(kChoosePause, [this] { Choose(); });
  chosen_.clear();
  const std::map<NodeName, catalog::Node>& nodes = directory_.nodes();
  auto next = nodes.find(self_);
  if (next == nodes.end()) return;
  workers_only_ = HasWorkersOnly(next->second, nodes);
  std::set machines{MachineOf(next->second)};
  std::size_t sound = 0;
  for (std::size_t i = 1; i < nodes.size() && sound < 2 && chosen_.size() < kMostDialled; ++i) {
    if (++next == nodes.end()) next = nodes.begin();
    const auto& [name, node] = *next;
    if (node.role != catalog::Role::kHost || machines.contains(MachineOf(node))) continue;
    const std::shared_ptr<Link>& link = chosen_.emplace_back(links_.To(name));
    if (!IsUp(link) && !MayAnswer(*link, runtime_.Now(), kChoosePause / 2)) continue;
    machines.insert(MachineOf(node));
    ++sound;
  }
}

}  // namespace neap::replication
