#include "torture/heat.h"

#include <algorithm>

namespace neap::torture {
namespace {

constexpr double kHotShare = 0.4;  // Of the trials.

}  // namespace

void Heat::Start() {
  if (runtime_.random().Chance(kHotShare)) scope_.Spawn(Wander());
}

void Heat::Stop() {
  scope_.Cancel();
  for (Node* host : cluster_.hosts()) host->machine.runtime().SetLoad(0);
}

Task<> Heat::Wander() {
  for (Random& random = runtime_.random();;) {
    std::map<NodeName, std::size_t> led;
    for (const catalog::Database& record : cluster_.Records()) ++led[record.config.primary];
    const Node* const busiest =
        std::ranges::max(cluster_.hosts(), {}, [&](Node* host) { return led[host->name()]; });
    for (Node* host : cluster_.hosts())
      host->machine.runtime().SetLoad(host == busiest || random.Chance(0.3) ? 0.95 : 0);
    co_await io::Sleep(runtime_, random.Between(12s, 30s));
  }
}

}  // namespace neap::torture
