#include "replication/neighbours.h"

#include <set>

namespace neap::replication {
namespace {

constexpr Duration kChoosePause = 5 * kTick;
constexpr std::size_t kMostDialled = 8;

bool MayAnswer(const Link& link, Uptime now) {
  return link.channel() != nullptr ||
         (!link.refused() && now - link.down_since() < kChoosePause / 2);
}

}  // namespace

Neighbours::Neighbours(const NodeName& self, io::Runtime& runtime,
                       const catalog::Directory& directory, Links& links)
    : self_(self), runtime_(runtime), directory_(directory), links_(links), timer_(runtime) {
  timer_.Set(kChoosePause, [this] { Choose(); });
}

// Each takes the hosts that follow it by name, so that none is everyone's neighbour.
void Neighbours::Choose() {
  timer_.Set(kChoosePause, [this] { Choose(); });
  chosen_.clear();
  const std::map<NodeName, catalog::Node>& nodes = directory_.nodes();
  auto next = nodes.find(self_);
  if (next == nodes.end()) return;
  std::set machines{MachineOf(next->second)};
  std::size_t sound = 0;
  for (std::size_t i = 1; i < nodes.size() && sound < 2 && chosen_.size() < kMostDialled; ++i) {
    if (++next == nodes.end()) next = nodes.begin();
    const auto& [name, node] = *next;
    if (node.role != catalog::Role::kHost || machines.contains(MachineOf(node))) continue;
    if (!MayAnswer(*chosen_.emplace_back(links_.To(name)), runtime_.Now())) continue;
    machines.insert(MachineOf(node));
    ++sound;
  }
}

}  // namespace neap::replication
