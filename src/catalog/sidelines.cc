#include "catalog/sidelines.h"

#include <algorithm>
#include <vector>

#include "catalog/layout.h"

namespace neap::catalog {
namespace {

struct Place {
  NodeName host;
  Instant renewed{};

  static constexpr std::size_t kFieldsInV6 = 2;

  bool resting = false;
};

constexpr Duration kRenewal = Sidelines::kTerm / 3;

}  // namespace

bool Sidelines::IsMinority(const std::string& zone, const Zones& zones) {
  const std::size_t hosts = std::ranges::count(zones, zone, &Zones::value_type::second);
  return !zone.empty() && 2 * hosts < zones.size();
}

std::size_t Sidelines::PlacesNeeded(const std::vector<NodeName>& aside, const Zones& zones) {
  std::map<std::string, std::size_t> aside_in;
  for (const NodeName& host : aside) {
    const auto found = zones.find(host);
    if (found != zones.end()) ++aside_in[found->second];
  }
  std::size_t sharing = 1;
  for (const auto& [zone, count] : aside_in) {
    if (IsMinority(zone, zones)) sharing = std::max(sharing, count);
  }
  return aside.size() + 1 - sharing;
}

Task<Result<bool>> Sidelines::Take(std::size_t places, Zones zones, bool resting) {
  const bool says_resting = resting && runtime_.format() >= Format::kV7;
  NEAP_CO_LET(io::Consensus::Value stored, co_await consensus_.Get(layout::kSidelines));
  while (true) {
    std::vector<Place> taken;
    if (stored) {
      NEAP_CO_LET(taken, layout::FromValue<std::vector<Place>>(layout::kSidelines, *stored));
    }
    // A time far ahead is a wrong clock's, and must not hold a place for good.
    const Instant now = runtime_.WallTime();
    const bool renewed = std::ranges::any_of(taken, [&](const Place& place) {
      return place.host == host_ && place.resting == says_resting &&
             std::chrono::abs(now - place.renewed) < kRenewal;
    });
    const std::size_t freed = std::erase_if(taken, [&](const Place& place) {
      return place.host == host_ || std::chrono::abs(now - place.renewed) > kTerm;
    });
    const auto fits = [&](bool beside_resting) {
      std::vector<NodeName> aside{host_};
      for (const Place& place : taken) {
        if (beside_resting || !place.resting) aside.push_back(place.host);
      }
      return PlacesNeeded(aside, zones) <= places;
    };
    const bool room = fits(/*beside_resting=*/resting);
    if (room ? renewed : freed == 0) co_return room;
    if (room) taken.push_back({host_, now, says_resting});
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
