#include "catalog/common_drag.h"

#include <algorithm>
#include <map>

#include "catalog/layout.h"

namespace neap::catalog {
namespace {

// Fewer may each have had a fault of its own.
constexpr std::size_t kLeastCrowd = 8;
// A report is stored if it exceeds the one that it replaces by this factor.
constexpr double kLeastRise = 1.25;

std::size_t CrowdOf(const Sidelines::Zones& zones) {
  return std::max(Sidelines::PlacesFor(zones.size()) + 1, kLeastCrowd);
}

// A time far ahead is a wrong clock's, and fades likewise.
Duration Faded(const CommonDrag::Report& report, Instant now) {
  const double age =
      ToSeconds(std::chrono::abs(now - report.made)) / ToSeconds(CommonDrag::kMemory);
  return Scale(report.drag, std::max(1 - age, 0.0));
}

std::string ZoneOf(const NodeName& host, const Sidelines::Zones& zones) {
  const auto found = zones.find(host);
  return found == zones.end() ? "" : found->second;
}

// The worst first.
std::vector<CommonDrag::Report> Ranked(std::vector<CommonDrag::Report> reports, Instant now) {
  std::ranges::sort(reports, std::greater(),
                    [now](const CommonDrag::Report& one) { return Faded(one, now); });
  return reports;
}

}  // namespace

Duration CommonDrag::Of(const std::vector<Report>& reports, const Sidelines::Zones& zones,
                        Instant now) {
  std::vector<Report> ranked = Ranked(reports, now);
  const std::size_t crowd = CrowdOf(zones);
  if (ranked.size() < crowd) return {};
  std::map<std::string, std::size_t> among_worst;
  for (std::size_t rank = 0; rank < crowd; ++rank) ++among_worst[ZoneOf(ranked[rank].host, zones)];
  const auto most = std::ranges::max_element(among_worst, {}, [](auto& in) { return in.second; });
  if (4 * most->second >= 3 * crowd && Sidelines::IsMinority(most->first, zones))
    std::erase_if(ranked,
                  [&](const Report& one) { return ZoneOf(one.host, zones) == most->first; });
  return ranked.size() < crowd ? 0us : Faded(ranked[crowd - 1], now);
}

// It keeps a crowd from each zone and two in all, so that one is left without any one zone.
bool CommonDrag::Add(Report report, std::vector<Report>& reports, const Sidelines::Zones& zones) {
  const Instant now = report.made;
  const std::size_t crowd = CrowdOf(zones);
  reports = Ranked(std::move(reports), now);
  std::erase_if(reports, [now](const Report& one) { return Faded(one, now) <= 0us; });
  const auto beside = [&, zone = ZoneOf(report.host, zones)](const Report& one) {
    return ZoneOf(one.host, zones) == zone;
  };
  auto replaced = std::ranges::find(reports, report.host, &Report::host);
  if (replaced == reports.end()) {
    if (std::cmp_greater_equal(std::ranges::count_if(reports, beside), crowd)) {
      replaced = std::prev(std::find_if(reports.rbegin(), reports.rend(), beside).base());
    } else if (reports.size() >= 2 * crowd) {
      replaced = std::prev(reports.end());
    }
  }
  const Duration before = replaced == reports.end() ? 0us : Faded(*replaced, now);
  if (report.drag <= Scale(before, kLeastRise)) return false;
  if (replaced != reports.end()) reports.erase(replaced);
  reports.push_back(std::move(report));
  return true;
}

Task<Result<Duration>> CommonDrag::Exchange(Duration drag, Sidelines::Zones zones) {
  if (zones.size() < CrowdOf(zones) || runtime_.format() < Format::kV7) co_return 0us;
  NEAP_CO_LET(const io::Consensus::Value stored, co_await consensus_.Get(layout::kDrags));
  std::vector<Report> reports;
  if (stored) {
    NEAP_CO_LET(reports, layout::FromValue<std::vector<Report>>(layout::kDrags, *stored));
  }
  // One try. Hundreds may report at the same moment, and each will again while it is slow.
  if (Add({host_, drag, runtime_.WallTime()}, reports, zones)) {
    std::vector<io::Consensus::Item> change{{layout::kDrags, layout::ToValue(reports)}};
    NEAP_CO_TRY(co_await consensus_.Swap({layout::kDrags, stored}, std::move(change)));
  }
  co_return Of(reports, zones, runtime_.WallTime());
}

}  // namespace neap::catalog
