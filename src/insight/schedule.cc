#include "insight/schedule.h"

#include <algorithm>
#include <cmath>

#include "base/units.h"

namespace neap::insight {
namespace {

// The peak of n equal slices is about 1 + this / sqrt(n): 1.05 for 160,000, and 1.13 for 40,000.
constexpr double kLumpiness = 25;
// Smaller slices than this cost more in files and jobs than they gain.
constexpr std::uint64_t kSmallSlice = 128 * kMiB;

std::optional<Finding> CheckLumps(const admin::Survey& survey, double fullness) {
  double bytes = 0;
  double squares = 0;
  std::uint64_t largest = 0;
  for (const admin::DatabaseView& view : survey.databases) {
    if (view.engine() == nullptr) continue;
    for (const engine::FamilyReport& family : view.engine()->families) {
      // A slice that is larger than its size is soon split.
      const std::uint64_t each = std::min(family.bytes / std::max<std::uint64_t>(family.slices, 1),
                                          view.record.settings.slice_bytes);
      bytes += static_cast<double>(family.bytes);
      squares += static_cast<double>(family.bytes) * static_cast<double>(each);
      largest = std::max(largest, each);
    }
  }
  if (largest < 2 * kSmallSlice) return std::nullopt;
  const double slices = bytes * bytes / squares;
  const double peak =
      std::min<double>(1 + kLumpiness / std::sqrt(slices), schedule::kBinsPerInterval);
  if (fullness * peak <= 1) return std::nullopt;
  return Finding{
      Severity::kNote, "lumpy",
      fmt::format(
          "The fleet has too few slices to spread evenly: as good as {:.0f}. Demand may peak at "
          "{:.1f} times its average, which is more than the pool takes, so some rewrites will "
          "wait.",
          slices, peak),
      fmt::format(
          "If they are late, run `neap db set NAME --slice-size {}` for the largest tenants.",
          FormatSize(kSmallSlice))};
}

}  // namespace

std::optional<schedule::PoolClock> ClockOf(const catalog::ClusterSettings& settings) {
  if (!settings.office_hours) return std::nullopt;
  Result<schedule::PoolClock> clock = schedule::PoolClock::For(*settings.office_hours);
  return clock ? std::optional(*std::move(clock)) : std::nullopt;
}

std::vector<Finding> CheckSchedule(const admin::Survey& survey, double fullness) {
  if (fullness > 1) return {};  // That is the pool's size, and is reported as such.
  const std::optional<schedule::PoolClock> clock = ClockOf(survey.settings);
  // In the hours, what the workers can do says nothing of the rest of the day.
  if (clock && clock->Next(survey.taken).first <= survey.taken) return {};
  const std::optional<Finding> lumps = CheckLumps(survey, fullness);
  return lumps ? std::vector{*lumps} : std::vector<Finding>();
}

}  // namespace neap::insight
