#include "control/relief.h"

#include <algorithm>

namespace neap::control {
namespace {

// Smaller differences are noise, and a smaller database is not worth a copy.
constexpr double kMarginCores = 0.1;
// A hot host gives work away down to the first. Counts give a host work only up to the second, so
// they don't hand it back.
constexpr double kRelievedCores = kHotCores - 1.5 * kMarginCores;
constexpr double kQuietCores = kHotCores / 2;
// Such a host's tenants would use more if they could, and nothing shows how much.
constexpr double kSaturatedCores = 0.85;
// A split can't be undone.
constexpr Duration kSplitAfter = 20s;

class Planner {
 public:
  Planner(const FleetMap& map, HostIndex hot, const CpuUse& use, HostCores targets)
      : map_(map), use_(use), targets_(std::move(targets)) {
    for (auto target = targets_.begin(); target != targets_.end();) {
      const FleetMap::Host& host = map.hosts()[target->first];
      const bool fit = target->first != hot && host.up && host.open && !host.nearly_full;
      target = fit && target->second < kHotCores ? std::next(target) : targets_.erase(target);
    }
    for (const DatabaseCpu& each : use.busiest) {
      const auto found = map.databases().find(each.id);
      if (found == map.databases().end() || found->second.wanted.front() != hot) {
        leaving_cores_ += each.cores;
      } else if (map.AtRest(found->second)) {
        staying_.push_back(each);
      }
    }
  }

  Relief Plan() && {
    if (use_.hot_for == Duration::zero() || left_cores() < kHotCores) return {};
    const double leaving_before = leaving_cores_;
    const std::optional<DbId> split = ChooseSplit();
    std::vector<DatabaseCpu> without_heir;
    for (const DatabaseCpu& each : staying_) {
      if (!HandOver(each)) without_heir.push_back(each);
    }
    for (const DatabaseCpu& each : without_heir) Copy(each);
    if (leaving_cores_ - leaving_before < kMarginCores) return {.split = split};
    return {.moves = std::move(moves_)};
  }

 private:
  [[nodiscard]] double left_cores() const { return use_.steady_cores - leaving_cores_; }
  [[nodiscard]] bool saturated() const { return use_.steady_cores >= kSaturatedCores; }

  // One that is alone would only take its heat along.
  [[nodiscard]] bool MayLeave(const DatabaseCpu& database) const {
    return !map_.databases().at(database.id).pinned &&
           use_.tenants_cores - leaving_cores_ - database.cores >= kMarginCores;
  }

  [[nodiscard]] HostCores TargetsFor(const DatabaseCpu& database) const {
    HostCores fitting;
    for (const auto& [host, cores] : targets_) {
      const auto goes_there = [&](const Relief::Move& move) { return move.wanted.front() == host; };
      // Those that stay would take up the room, so each large one gets a host to itself.
      const bool refills =
          saturated() && database.cores >= kMarginCores && std::ranges::none_of(moves_, goes_there);
      if (!refills && left_cores() <= kRelievedCores) continue;
      if (cores + database.cores + kMarginCores <= (refills ? use_.steady_cores : left_cores()))
        fitting[host] = cores;
    }
    return fitting;
  }

  bool HandOver(const DatabaseCpu& database) {
    return MayLeave(database) &&
           Take(database, PlaceLedByFollower(map_, database.id, TargetsFor(database)));
  }

  // The heat must have lasted as long as the copy will take.
  void Copy(const DatabaseCpu& database) {
    if (!MayLeave(database) || database.cores < kMarginCores) return;
    if (!saturated() && left_cores() < kHotCores) return;
    if (use_.hot_for < TimeToCopy(map_.databases().at(database.id).bytes)) return;
    Take(database, PlaceLedByNewcomer(map_, database.id, TargetsFor(database)));
  }

  bool Take(const DatabaseCpu& database, std::optional<HostList> wanted) {
    if (!wanted) return false;
    targets_.at(wanted->front()) += database.cores;
    leaving_cores_ += database.cores;
    moves_.push_back({database.id, *std::move(wanted), database.cores});
    return true;
  }

  // Only while some host that leads none of the tenant's partitions has room for a half. That also
  // bounds the splits that one hot key can cause.
  [[nodiscard]] std::optional<DbId> ChooseSplit() const {
    if (staying_.empty() || use_.hot_for < kSplitAfter) return std::nullopt;
    const auto [id, cores] = staying_.front();
    const std::optional<DbId> whole = map_.databases().at(id).whole;
    if (cores < kSplitCores || !whole || !map_.SplitsByItself(*whole)) return std::nullopt;
    const bool room = std::ranges::any_of(targets_, [&](const auto& target) {
      return map_.hosts()[target.first].SiblingsOf(whole).primaries == 0 &&
             target.second + cores / 2 + kMarginCores <= left_cores();
    });
    return room ? std::optional(id) : std::nullopt;
  }

  const FleetMap& map_;
  const CpuUse& use_;
  HostCores targets_;
  std::vector<DatabaseCpu> staying_;
  double leaving_cores_ = 0;
  std::vector<Relief::Move> moves_;
};

}  // namespace

Relief PlanRelief(const FleetMap& map, HostIndex hot, const CpuUse& use, HostCores targets) {
  return Planner(map, hot, use, std::move(targets)).Plan();
}

bool LoadAllowsMove(double cores, double from, double to) {
  return cores == 0 || to + cores <= std::max(from - kMarginCores, kQuietCores);
}

}  // namespace neap::control
