#include "control/lookout.h"

#include <algorithm>

#include "base/checksum.h"
#include "control/messages.h"

namespace neap::control {
namespace {

using Nodes = std::map<NodeName, catalog::Node>;

constexpr Duration kPingGap = 600ms;
constexpr Duration kSilenceLimit = 1s;
constexpr Duration kTipLimit = 2s;
constexpr std::size_t kLookoutsForEach = 2;
// A host that is cut off must not end up watching the whole fleet.
constexpr std::size_t kMostCharges = 24;
constexpr std::size_t kMostLookouts = 6;

// The `count` other nodes with the least `distance` from the hash of `from`, nearest first.
template <class Distance>
std::vector<NodeName> Nearest(const Nodes& nodes, const NodeName& from, std::size_t count,
                              Distance distance) {
  const std::uint64_t origin = Checksum(from);
  std::vector<std::pair<std::uint64_t, const NodeName*>> ring;
  for (const auto& [name, node] : nodes) {
    const std::optional<std::uint64_t> apart = distance(node, Checksum(name) - origin);
    if (apart && name != from) ring.emplace_back(*apart, &name);
  }
  const auto end = ring.begin() + static_cast<std::ptrdiff_t>(std::min(count, ring.size()));
  std::ranges::partial_sort(ring, end);
  std::vector<NodeName> nearest;
  for (auto next = ring.begin(); next != end; ++next) nearest.push_back(*next->second);
  return nearest;
}

}  // namespace

std::vector<NodeName> Lookouts(const Nodes& nodes, const NodeName& node) {
  return Nearest(nodes, node, kMostLookouts, [](const catalog::Node& other, std::uint64_t ahead) {
    return other.role == catalog::Role::kHost ? std::optional(0 - ahead) : std::nullopt;
  });
}

Lookout::Lookout(io::Runtime& runtime, rpc::Dialer& dialer, catalog::Directory& directory,
                 NodeName self)
    : runtime_(runtime), dialer_(dialer), directory_(directory), self_(std::move(self)) {
  scope_.Spawn(FollowRing());
}

bool Lookout::Silent(const NodeName& node) const {
  const auto charge = charges_.find(node);
  return charge != charges_.end() && charge->second.silent;
}

// While a fleet registers, the directory changes far more often than is worth following.
Task<> Lookout::FollowRing() {
  while (true) {
    following_ = Nearest(directory_.nodes(), self_, kMostCharges,
                         [](const catalog::Node&, std::uint64_t ahead) { return ahead; });
    Reassign();
    co_await directory_.changed().Wait();
    co_await io::Sleep(runtime_, kPingGap);
  }
}

// Never called from a charge's own task, which it may cancel.
void Lookout::Reassign() {
  auto end = following_.begin();
  for (std::size_t hosts = 0; end != following_.end() && hosts < kLookoutsForEach; ++end) {
    const catalog::Node* const node = directory_.Find(*end);
    if (node != nullptr && node->role == catalog::Role::kHost && !Silent(*end)) ++hosts;
    const auto [charge, is_new] = charges_.try_emplace(*end);
    if (is_new) charge->second.watching.Spawn(Watch(*end, charge->second));
  }
  std::erase_if(charges_, [&](const auto& charge) {
    return std::find(following_.begin(), end, charge.first) == end;
  });
}

Task<> Lookout::Watch(NodeName name, Charge& charge) {
  for (;; co_await io::Sleep(runtime_, kPingGap)) {
    const catalog::Node* const node = directory_.Find(name);
    if (node == nullptr) continue;
    const Result<rpc::Done> pong =
        co_await dialer_.Call(rpc::Peer{node->peer, name}, Ping{}, kSilenceLimit);
    // A worker takes no such message, and a host may say that it is unfit. Both are answers.
    const bool silent = !pong && (pong.error().kind == ErrorKind::kUnavailable ||
                                  pong.error().kind == ErrorKind::kUnknown);
    if (std::exchange(charge.silent, silent) != silent) scope_.Spawn(TipOff(name));
  }
}

// If this goes astray, the controller finds out on its own round.
Task<> Lookout::TipOff(NodeName host) {
  Reassign();
  const catalog::Node* const node = directory_.Find(host);
  const catalog::Node* const controller = directory_.Find(directory_.controller());
  if (node == nullptr || node->role != catalog::Role::kHost || controller == nullptr) co_return;
  (void)co_await dialer_.Call(rpc::Peer{controller->peer, controller->name}, Tip{std::move(host)},
                              kTipLimit);
}

}  // namespace neap::control
