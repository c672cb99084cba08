#include "catalog/wholeness.h"

#include "catalog/catalog.h"
#include "catalog/layout.h"

namespace neap::catalog {
namespace {

// Empty if the catalog is blank.
Task<Result<std::string>> FindProof(io::Consensus& consensus, std::string last) {
  for (const std::string& key :
       {last, std::string(layout::kSettings), std::string(io::kRebuiltKey)}) {
    if (key.empty()) continue;
    NEAP_CO_LET(const auto value, co_await consensus.Get(key));
    if (value) co_return key;
  }
  co_return co_await consensus.FirstKey(layout::kDatabases);
}

}  // namespace

Task<Result<Wholeness>> ReadWholeness(io::Consensus& consensus) {
  std::string proof;
  co_return co_await ReadWholeness(consensus, proof);
}

Task<Result<Wholeness>> ReadWholeness(io::Consensus& consensus, std::string& proof) {
  NEAP_CO_LET(proof, co_await FindProof(consensus, proof));
  const Wholeness unless_reserved = proof.empty() ? Wholeness::kBlank : Wholeness::kWhole;
  const std::string every_name = std::string(layout::kReserved) + kEveryName;
  NEAP_CO_LET(const auto reserved, co_await consensus.Get(every_name));
  if (!reserved) co_return unless_reserved;
  NEAP_CO_LET(const auto rebuilt, co_await consensus.Get(io::kRebuiltKey));
  co_return rebuilt ? Wholeness::kPartial : Wholeness::kRebuilding;
}

}  // namespace neap::catalog
