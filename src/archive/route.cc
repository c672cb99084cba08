#include "archive/route.h"

#include <algorithm>
#include <ranges>

#include "archive/chain.h"
#include "base/units.h"
#include "catalog/partitions.h"

namespace neap::archive {
namespace {

// By this much a mark may be later than `every`, before the time without one counts as a gap.
constexpr Duration kMarkSlack = 200ms;

// That says nothing of what it holds.
bool StoreFailed(const Error& error) {
  return error.kind != ErrorKind::kDamaged && error.kind != ErrorKind::kNotFound;
}

// One folder's listing.
class Finder {
 public:
  Finder(const Vault& vault, DbId db, std::string_view name, Contents contents,
         const Snapshots& unusable)
      : vault_(vault), db_(db), name_(name), contents_(std::move(contents)), unusable_(unusable) {}

  // The log may lead on past a damaged snapshot, as it does past one that is missing.
  Task<Result<Routes>> To(Instant at) {
    const Result<Routes> direct = co_await FromLastSnapshot(at);
    if (direct || !damaged_) co_return direct;
    const Instant end = std::min(at, NewestMoment(contents_));
    while (damaged_) {
      std::erase(contents_.snapshots, *damaged_);
      Result<Routes> longer = co_await FromLastSnapshot(at);
      if (longer ? longer->moment >= end : StoreFailed(longer.error())) co_return longer;
    }
    co_return direct;
  }

  Task<Result<Routes>> FromLastSnapshot(Instant at) {
    damaged_.reset();
    const SnapshotName* const base = Last([at](auto& one) { return one.moment <= at; });
    if (base == nullptr && contents_.snapshots.empty())
      co_return Fail(ErrorKind::kNotFound, "the archive has no snapshot of '{}'", name_);
    if (base == nullptr) {
      co_return Fail(ErrorKind::kNotFound,
                     "the archive has no snapshot of '{}' at or before {}. Its oldest is of {}",
                     name_, FormatTime(at), FormatMoment(contents_.snapshots.front().moment));
    }
    std::vector<SegmentName> log;
    if (base->moment < at) log = LogAfter(contents_, *base);
    const auto past = std::ranges::find_if(log, [at](auto& one) { return one.moment >= at; });
    const bool reached = base->moment == at || past != log.end();
    if (past != log.end()) log.erase(past + 1, log.end());
    const Instant end = log.empty() ? base->moment : log.back().moment;
    if (!reached) NEAP_CO_TRY(co_await CheckNothingMissing(*base, log));
    if (!reached && base != &contents_.snapshots.back()) {
      co_return Fail(ErrorKind::kNotFound,
                     "the archive's log of '{}' has a gap at {}. The nearest moments are {} and {}",
                     name_, FormatTime(at), FormatMoment(end), FormatMoment(base[1].moment));
    }
    NEAP_CO_LET(Route route, co_await Describe(*base, std::move(log)));
    route.until = at;
    Routes routes{reached ? at : end, {}, route.record, false, !reached};
    routes.partitions.push_back(std::move(route));
    co_return routes;
  }

  Task<Result<Route>> To(replication::Position to) {
    const Result<Route> direct = co_await FromLastSnapshot(to);
    while (damaged_) {
      std::erase(contents_.snapshots, *damaged_);
      Result<Route> longer = co_await FromLastSnapshot(to);
      if (longer || StoreFailed(longer.error())) co_return longer;
    }
    co_return direct;
  }

  Task<Result<Route>> FromLastSnapshot(replication::Position to) {
    damaged_.reset();
    const SnapshotName* const base = Last([to](auto& one) { return one.stamp.position <= to; });
    std::vector<SegmentName> log;
    if (base != nullptr && base->stamp.position < to) log = LogAfter(contents_, *base);
    const auto past = std::ranges::find_if(log, [to](auto& one) { return one.end >= to; });
    if (base == nullptr || (base->stamp.position < to && past == log.end())) {
      if (base != nullptr) NEAP_CO_TRY(co_await CheckNothingMissing(*base, log));
      co_return Fail(ErrorKind::kDamaged, "the {} of a partition of '{}' is missing from {}",
                     base == nullptr ? "snapshot" : "log", name_, vault_.UrlOf(db_));
    }
    if (past != log.end()) log.erase(past + 1, log.end());
    NEAP_CO_LET(Route route, co_await Describe(*base, std::move(log)));
    route.through = to;
    co_return route;
  }

  // Whether it has, or may have, a write after that position and before that time.
  [[nodiscard]] bool MayHaveChanged(replication::Position from, Instant by) const {
    for (const SnapshotName* base = Last([from](auto& one) { return one.stamp.position <= from; });
         base != nullptr && base != &contents_.snapshots.back() && base->moment < by; ++base) {
      const std::vector<SegmentName> log = LogAfter(contents_, *base);
      if (log.empty() || (log.back().end != base[1].stamp.position && log.back().moment < by))
        return true;
    }
    return std::ranges::any_of(contents_.segments, [&](const SegmentName& one) {
      return one.stamp.position >= from && one.stamp.floor < by;
    });
  }

  // Of any snapshot or segment.
  [[nodiscard]] std::optional<Instant> MomentBefore(Instant time) const {
    std::optional<Instant> latest;
    const auto consider = [&](const auto& one) {
      if (one.moment < time) latest = std::max(latest, {one.moment});
    };
    std::ranges::for_each(contents_.snapshots, consider);
    std::ranges::for_each(contents_.segments, consider);
    return latest;
  }

 private:
  template <class Fits>
  [[nodiscard]] const SnapshotName* Last(Fits fits) const {
    for (const SnapshotName& one : std::views::reverse(contents_.snapshots)) {
      if (fits(one)) return &one;
    }
    return nullptr;
  }

  // Each object names the one before it, which was stored first.
  Task<Result<>> CheckNothingMissing(const SnapshotName& base,
                                     const std::vector<SegmentName>& log) {
    const replication::Position end = log.empty() ? base.stamp.position : log.back().end;
    const auto later = [end](const auto& one) { return one.stamp.position > end; };
    const auto segment = std::ranges::find_if(contents_.segments, later);
    const auto snapshot = std::ranges::find_if(contents_.snapshots, later);
    std::string previous;
    if (segment != contents_.segments.end() &&
        (snapshot == contents_.snapshots.end() ||
         segment->stamp.position < snapshot->stamp.position)) {
      NEAP_CO_LET(const Segment next, co_await vault_.GetSegment(db_, *segment));
      previous = next.previous;
    } else if (snapshot != contents_.snapshots.end()) {
      NEAP_CO_LET(const Snapshot next, co_await vault_.GetSnapshot(db_, *snapshot));
      previous = next.previous;
    }
    if (!previous.empty()) NEAP_CO_TRY(co_await vault_.Get(db_, previous));
    co_return {};
  }

  Task<Result<Route>> Describe(SnapshotName base, std::vector<SegmentName> log) {
    Route route{.db = db_, .begins = base.moment, .log = std::move(log)};
    route.passed_over = damage_;
    Result<Snapshot> snapshot =
        Fail(ErrorKind::kDamaged, "a file of {} is missing or damaged", ToString(base));
    if (!unusable_.contains({db_, base.moment})) snapshot = co_await vault_.GetSnapshot(db_, base);
    if (!snapshot && snapshot.error().kind == ErrorKind::kDamaged) {
      damaged_ = base;
      damage_ = snapshot.error().message;
    }
    NEAP_CO_LET(route.snapshot, std::move(snapshot));
    route.record = route.snapshot.record;
    route.slots = CountSlots(route.snapshot.image.manifest, route.record);
    if (route.log.empty()) co_return route;
    NEAP_CO_LET(Segment last, co_await vault_.GetSegment(db_, route.log.back()));
    route.slots = CountSlots(last.times.manifest, last.record);
    route.record = std::move(last.record);
    co_return route;
  }

  const Vault& vault_;
  DbId db_;
  std::string_view name_;
  Contents contents_;
  const Snapshots& unusable_;
  std::optional<SnapshotName> damaged_;  // The one that the last try failed at.
  std::string damage_;
};

// A mark stands for any time up to `every` after it, whatever was written.
Instant LeastFor(const Vault& vault, std::optional<Instant> at) {
  return at ? *at - vault.settings().every - kMarkSlack : Instant{};
}

Failure GapInMarks(std::string_view name, Instant at, MarkName last) {
  return Fail(ErrorKind::kNotFound,
              "the archive's marks of '{}' have a gap at {}. The last before it is of {}", name,
              FormatTime(at), FormatMoment(last.moment));
}

// A copy takes its slots from its snapshot, and no log takes any away. So the log can't stand in
// for the snapshot that follows a split.
Result<> CheckNoneCrossesASplit(const Vault& vault, std::string_view name, const Routes& routes) {
  std::size_t total = 0;
  const Route* crossing = &routes.partitions.front();
  for (const Route& route : routes.partitions) {
    const std::size_t slots = CountSlots(route.snapshot.image.manifest, route.snapshot.record);
    total += slots;
    if (slots != route.slots) crossing = &route;
  }
  if (total == kHashSlots) return {};
  if (!crossing->passed_over.empty()) return Fail(ErrorKind::kDamaged, "{}", crossing->passed_over);
  return Fail(ErrorKind::kDamaged, "the snapshot that follows a split of '{}' is missing from {}",
              name, vault.UrlOf(crossing->db));
}

Task<Result<Routes>> FindMarked(const Vault& vault, DbId db, std::string_view name, MarkName chosen,
                                const MarkName* next, std::optional<Instant> at,
                                const Snapshots& unusable) {
  NEAP_CO_LET(const Mark mark, co_await vault.GetMark(db, chosen));
  const Instant least = LeastFor(vault, at);
  // Nothing dates what a new partition wrote before its first snapshot.
  if (next != nullptr && least > chosen.moment) {
    NEAP_CO_LET(const Mark later, co_await vault.GetMark(db, *next));
    if (!std::ranges::all_of(later.partitions, [&](const Mark::Partition& one) {
          return mark.PositionOf(one.id).has_value();
        }))
      co_return GapInMarks(name, at.value_or(least), chosen);
  }
  Routes routes{chosen.moment, std::vector<Route>(mark.partitions.size()), mark.record, true};
  const auto find = [&](std::size_t i) -> Task<Result<>> {
    const auto [id, position] = mark.partitions[i];
    NEAP_CO_LET(Contents contents, co_await vault.List(id));
    Finder finder(vault, id, name, std::move(contents), unusable);
    bool stale = least > chosen.moment && finder.MayHaveChanged(position, least);
    if (!stale) {
      NEAP_CO_LET(routes.partitions[i], co_await finder.To(position));
    }
    // The last segment may go on past the mark.
    if (const auto& log = routes.partitions[i].log; least > chosen.moment && !log.empty()) {
      NEAP_CO_LET(const Segment last, co_await vault.GetSegment(id, log.back()));
      stale = std::ranges::any_of(last.writes, [&, marked = position](const auto& write) {
        return replication::Position{write.entry.epoch, write.index} > marked &&
               last.TimeOf(write) < least;
      });
    }
    if (!stale) co_return {};
    co_return GapInMarks(name, at.value_or(least), chosen);
  };
  NEAP_CO_TRY(co_await ForEach(mark.partitions.size(), catalog::kPartitionsAtOnce, find));
  NEAP_CO_TRY(CheckNoneCrossesASplit(vault, name, routes));
  co_return routes;
}

}  // namespace

Task<Result<Routes>> FindRoutes(const Vault& vault, DbId db, std::string name,
                                std::optional<Instant> at, Snapshots unusable) {
  NEAP_CO_LET(const Contents marks, co_await vault.ListMarks(db));
  for (const MarkName& mark : std::views::reverse(marks.marks)) {
    if (mark.moment > at.value_or(Instant::max())) continue;
    const MarkName* const next = mark == marks.marks.back() ? nullptr : &mark + 1;
    NEAP_CO_LET(Routes routes, co_await FindMarked(vault, db, name, mark, next, at, unusable));
    routes.short_of_it = at > mark.moment && next == nullptr;
    co_return routes;
  }
  NEAP_CO_LET(Contents contents, co_await vault.List(db));
  Finder finder(vault, db, name, std::move(contents), unusable);
  // From a split until the first mark, this folder has only a part of the database.
  for (std::optional time = at.value_or(Instant::max()); time;) {
    NEAP_CO_LET(Routes routes, co_await finder.To(*time));
    routes.short_of_it = routes.short_of_it && at;
    if (routes.partitions.front().slots == kHashSlots) co_return routes;
    time = at ? std::nullopt : finder.MomentBefore(routes.moment);
  }
  co_return Fail(
      ErrorKind::kNotFound, "the archive has no mark of the partitions of '{}'{}{}", name,
      at ? " at or before " + FormatTime(*at) : "",
      marks.marks.empty() ? "" : ". Its oldest is of " + FormatMoment(marks.marks.front().moment));
}

}  // namespace neap::archive
