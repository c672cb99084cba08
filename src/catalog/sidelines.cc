#include "catalog/sidelines.h"

#include <vector>

#include "catalog/layout.h"

namespace neap::catalog {
namespace {

struct Place {
  NodeName host;
  Instant renewed{};
};

}  // namespace

Task<Result<bool>> Sidelines::Take(std::size_t places) {
  NEAP_CO_LET(io::Consensus::Value stored, co_await consensus_.Get(layout::kSidelines));
  while (true) {
    std::vector<Place> taken;
    if (stored) {
      NEAP_CO_LET(taken, layout::FromValue<std::vector<Place>>(layout::kSidelines, *stored));
    }
    // A time far ahead is a wrong clock's, and must not hold a place for good.
    const Instant now = runtime_.WallTime();
    const std::size_t freed = std::erase_if(taken, [&](const Place& place) {
      return place.host == host_ || std::chrono::abs(now - place.renewed) > kTerm;
    });
    const bool room = taken.size() < places;
    if (!room && freed == 0) co_return false;
    if (room) taken.push_back({host_, now});
    std::vector<io::Consensus::Item> change{{layout::kSidelines, layout::ToValue(taken)}};
    NEAP_CO_LET(auto swapped,
                co_await consensus_.Swap({layout::kSidelines, stored}, std::move(change)));
    if (swapped.applied) co_return room;
    stored = std::move(swapped.found);
  }
}

Task<Result<>> Sidelines::Leave() {
  NEAP_CO_TRY(co_await Take(0));
  co_return {};
}

}  // namespace neap::catalog
