#include "catalog/whereabouts.h"

#include "catalog/layout.h"
#include "catalog/wholeness.h"
#include "io/whereabouts.h"

namespace neap::catalog {

using Item = io::Consensus::Item;

// A write to an etcd from a snapshot could hide from others that its revision has gone back.
Task<Result<>> NoteWhereabouts(io::Consensus& consensus, Node self) {
  NEAP_CO_LET(const Wholeness wholeness, co_await ReadWholeness(consensus));
  if (wholeness == Wholeness::kWhole) co_return {};
  Item absent{io::kWhereaboutsPrefix + self.name, {}};
  std::vector<Item> writes{{absent.key, layout::ToValue(self)}};
  NEAP_CO_TRY(co_await consensus.Swap(std::move(absent), std::move(writes)));
  co_return {};
}

Task<Result<std::vector<Node>>> ListWhereabouts(io::Consensus& consensus) {
  NEAP_CO_LET(const auto listing, co_await consensus.List(io::kWhereaboutsPrefix));
  std::vector<Node> hosts;
  for (const auto& [key, value] : listing.items) {
    NEAP_CO_LET(hosts.emplace_back(), layout::FromValue<Node>(key, value.value_or("")));
  }
  co_return hosts;
}

}  // namespace neap::catalog
