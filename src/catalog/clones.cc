// catalog/clones.cc: which databases share their phases, without a listing of them all.
#include <algorithm>

#include "catalog/catalog.h"
#include "catalog/layout.h"

namespace neap::catalog {
namespace {

// A drop doesn't come here. Each count checks this many instead, which soon finds all that are
// gone.
constexpr std::size_t kCheckedAtOnce = 16;

std::string Prefix(std::uint64_t phase_seed) {
  return fmt::format("{}{:016x}/", layout::kClones, phase_seed);
}

}  // namespace

Task<Result<>> Catalog::NoteClone(std::uint64_t phase_seed, DbId clone) {
  io::Consensus::Item absent{
      fmt::format("{}{:016x}", Prefix(phase_seed), static_cast<std::uint64_t>(clone)), {}};
  std::vector<io::Consensus::Item> writes{{absent.key, std::string(layout::kMagicAndVersion)}};
  NEAP_CO_TRY(co_await consensus_.Swap(std::move(absent), std::move(writes)));
  co_return {};
}

Task<Result<std::size_t>> Catalog::CountClones(std::uint64_t phase_seed) {
  NEAP_CO_LET(const auto listing, co_await consensus_.List(Prefix(phase_seed)));
  std::size_t count = listing.items.size();
  const std::size_t first = runtime_.random().Below(count + 1);
  for (std::size_t i = 0; i < std::min(listing.items.size(), kCheckedAtOnce); ++i) {
    const io::Consensus::Item& item = listing.items[(first + i) % listing.items.size()];
    const Result<Database> record = co_await Get(layout::IdInKey(item.key).value_or(DbId{}));
    if (!record || !record->dropped) continue;
    std::vector<io::Consensus::Item> writes{{item.key, {}}};
    NEAP_CO_TRY(co_await consensus_.Swap(item, std::move(writes)));
    --count;
  }
  co_return count;
}

}  // namespace neap::catalog
