// catalog/drains.cc: taking hosts out of service one at a time, so that each drain sees the others.
#include <algorithm>

#include "catalog/catalog.h"
#include "catalog/layout.h"

namespace neap::catalog {
namespace {

// A swap has one guard, and a node's own key must guard the change to its record. So a drain is
// first granted here, where all drains meet, and leaves here once its node's record says so.
struct Grants {
  std::uint64_t version = 0;  // So that a grant which has come and gone still fails a swap.
  std::vector<NodeName> hosts;
};

Task<Result<>> EditGrants(io::Consensus& consensus,
                          std::function<Task<Result<>>(std::vector<NodeName>&)> change) {
  NEAP_CO_LET(auto value, co_await consensus.Get(layout::kDrains));
  while (true) {
    Grants grants;
    if (value) {
      NEAP_CO_LET(grants, layout::FromValue<Grants>(layout::kDrains, *value));
    }
    NEAP_CO_TRY(co_await change(grants.hosts));
    ++grants.version;
    std::vector<io::Consensus::Item> writes{{layout::kDrains, layout::ToValue(grants)}};
    NEAP_CO_LET(auto swapped, co_await consensus.Swap({layout::kDrains, value}, std::move(writes)));
    if (swapped.applied) co_return {};
    value = std::move(swapped.found);
  }
}

Task<Result<>> Withdraw(io::Consensus& consensus, NodeName name) {
  co_return co_await EditGrants(consensus, [&](std::vector<NodeName>& hosts) -> Task<Result<>> {
    std::erase(hosts, name);
    co_return {};
  });
}

}  // namespace

Task<Result<>> Catalog::BeginDrain(NodeName name, DrainCheck check) {
  NEAP_CO_TRY(
      co_await EditGrants(consensus_, [&](std::vector<NodeName>& granted) -> Task<Result<>> {
        NEAP_CO_LET(const auto listing, co_await consensus_.List(layout::kNodes));
        std::vector<Node> hosts;
        for (const auto& [key, value] : listing.items) {
          NEAP_CO_LET(auto node, layout::FromValue<std::optional<Node>>(key, value.value_or("")));
          if (!node || node->role != Role::kHost) continue;
          node->draining |= std::ranges::count(granted, node->name) > 0;
          hosts.push_back(std::move(*node));
        }
        if (std::ranges::count(granted, name) == 0) granted.push_back(name);
        co_return co_await check(std::move(hosts));
      }));
  NEAP_CO_TRY(co_await SetDraining(name, true));
  co_return co_await Withdraw(consensus_, name);
}

Task<Result<>> Catalog::EndDrain(NodeName name) {
  NEAP_CO_TRY(co_await SetDraining(name, false));
  co_return co_await Withdraw(consensus_, name);
}

}  // namespace neap::catalog
