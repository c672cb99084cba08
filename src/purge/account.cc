#include "purge/account.h"

#include <algorithm>

#include "purge/grace.h"
#include "schedule/measures.h"

namespace neap::purge {
namespace {

// Clocks that differ by this much are not both right.
constexpr Duration kSurely = 1s;

// The operator's and the hosts', earliest first.
std::vector<Instant> Clocks(const std::map<NodeName, Testimony>& testimonies, Instant asked) {
  std::vector<Instant> clocks = {asked};
  for (const auto& [host, testimony] : testimonies) {
    if (testimony.clock) clocks.push_back(*testimony.clock);
  }
  std::ranges::sort(clocks);
  return clocks;
}

// Only a holder that is in the boot in which the times were noted can show that their clock has not
// been set back since.
bool Unchecked(const std::map<NodeName, Testimony>& testimonies, bool one_clock) {
  for (const auto& [host, testimony] : testimonies) {
    const bool speaks = testimony.database_time || (testimony.clock && !testimony.places.empty());
    if (speaks && !testimony.unchecked) return false;
    one_clock = one_clock || testimony.unchecked;
  }
  return one_clock;
}

}  // namespace

Account::Account(const catalog::Database& record, const std::map<NodeName, Testimony>& testimonies,
                 Instant asked, bool on_one_machine)
    : last_proved_(record.last_proved),
      created_(GraceFrom(record)),
      interval_(record.settings.interval) {
  if (record.undated_purges > 0) undated_ = record.settings.purge_before;
  // A holder that has nothing is purged through now, so one fast clock must not decide when that
  // is. Nor may one slow clock hide that a purge is late. Of two, either may be the wrong one.
  const std::vector<Instant> clocks = Clocks(testimonies, asked);
  const std::size_t outvoted = clocks.size() > 2 ? 1 : 0;
  now_ = std::min(asked, clocks[outvoted]);
  at_latest_ = clocks.rbegin()[static_cast<std::ptrdiff_t>(outvoted)];
  at_least_ = outvoted > 0 ? at_latest_ : now_;
  if (clocks.size() > 1) horizon_ = clocks.back() + kSurely;
  if (created_ > horizon_) created_ = kUnknown;
  unchecked_ = Unchecked(testimonies, on_one_machine);
  Instant doubted{};
  // Two of those may be one machine's, and outvote the right one. The primary has allowed for that.
  for (const auto& [host, testimony] : testimonies) {
    setback_ = std::max(setback_, testimony.setback);
    if (!testimony.leaps.empty()) leaps_.push_back(testimony.leaps);
    // The step counts unless some other clock is nearer to the old reading than to the new.
    if (const auto old = testimony.unstepped;
        old && testimony.clock && *old - clocks.back() > clocks.back() - *testimony.clock) {
      doubted = std::max(doubted, *old + testimony.setback.offset);
    }
    if (!testimony.database_time) continue;
    const Instant time = *testimony.database_time - testimony.setback.offset;
    if (now_ > time + kSurely) now_ = time;
    if (at_least_ > time + kSurely) at_least_ = time;
    if (at_latest_ < time - kSurely && time <= horizon_) at_latest_ = time;
  }
  if (doubted > Instant{}) setback_ = setback_.With(clock::Setback::Unmeasured(doubted));

  // A copy that has yet to get its first data will get its source's old deletions too.
  const bool unseeded = record.origin && record.config.in_sync.empty() && !record.dropped;
  for (const auto& [host, noted, at_most] : record.holders) {
    const Instant recorded = ByDatabaseTime(noted);
    const auto testimony = testimonies.find(host);
    const bool silent = testimony == testimonies.end();
    if (silent ||
        std::ranges::count(testimony->second.places, Place::kFailedFolder, &Bound::place) > 0) {
      lines_.push_back({host, silent ? Place::kDisk : Place::kFailedFolder, true, recorded,
                        at_most ? std::optional(std::max(*at_most, recorded)) : std::nullopt});
    } else if (unseeded) {
      lines_.push_back({.host = host, .through = recorded});
    } else {
      for (const auto& [place, through] : testimony->second.places) {
        lines_.push_back(through == kUnknown ? Line{host, place, false, recorded}
                                             : Line{host, place, false, through, through, true});
      }
    }
  }
}

Instant Account::Proved(const Line& line) const {
  return unchecked_ || Ahead(line.through) ? kUnknown : setback_.Discount(line.through);
}

Instant Account::ByDatabaseTime(Instant noted) const {
  return noted > setback_.until ? noted + setback_.offset : noted;
}

Instant Account::LessLeaps(Instant through) const {
  Instant least = through;
  for (const auto& leaps : leaps_) {
    // Of hosts that know of the same steps, one that was stopped then has dated them too early.
    Instant best = Instant::min();
    for (const auto& others : leaps_) {
      if (clock::SameSteps(leaps, others)) best = std::max(best, clock::Discount(others, through));
    }
    least = std::min(least, best);
  }
  return least;
}

bool Account::AnyAhead() const {
  return std::ranges::any_of(lines_, [this](const Line& line) { return Ahead(line.through); });
}

bool Account::AnyDiscounted() const {
  return std::ranges::any_of(lines_, [this](const Line& line) {
    return !Ahead(line.through) && Proved(line) < setback_.TimeOfDay(line.through);
  });
}

std::vector<Line> Account::Unmeasured() const {
  std::vector<Line> lines = lines_;
  std::erase_if(lines, [](const Line& line) { return line.measured; });
  return lines;
}

Instant Account::Through() const { return Unmeasured().empty() ? Reached() : kUnknown; }

Instant Account::Through(const NodeName& host) const {
  return std::ranges::count(Unmeasured(), host, &Line::host) == 0 ? Reached(host) : kUnknown;
}

std::optional<catalog::PurgeProof> Account::LastProved() const {
  if (!last_proved_) return std::nullopt;
  const Instant through =
      LessLeaps(Proved({.through = ByDatabaseTime(last_proved_->purged_through)}));
  if (through <= kUnknown) return std::nullopt;
  return catalog::PurgeProof{last_proved_->at, through};
}

Instant Account::Reached() const {
  Instant least = now_;
  for (const Line& line : lines_) least = std::min(least, Proved(line));
  return LessLeaps(least);
}

Instant Account::Reached(const NodeName& host) const {
  Instant least = now_;
  for (const Line& line : lines_) {
    if (line.host == host) least = std::min(least, Proved(line));
  }
  return LessLeaps(least);
}

Instant Account::Through(Bound apart) const {
  return std::min(Through(), LessLeaps(Proved({.place = apart.place, .through = apart.through})));
}

std::vector<Line> Account::Behind(Instant target) const {
  std::vector<Line> behind = lines_;
  if (target == undated_) return behind;
  std::erase_if(behind, [&](const Line& line) {
    return (Ahead(line.through) && !Ahead(target) ? kUnknown : line.through) >= target;
  });
  return behind;
}

Duration Account::Overdue() const {
  Instant least = at_least_;
  for (const Line& line : lines_) {
    if (line.at_most) least = std::min(least, setback_.TimeOfDay(*line.at_most));
  }
  return Lateness(least, at_least_);
}

bool Account::InDoubt() const {
  return Overdue() == Duration::zero() && std::ranges::any_of(lines_, [this](const Line& line) {
           return Proved(line) == kUnknown || Lateness(Proved(line), at_latest_) > 0s;
         });
}

Duration Account::Lateness(Instant through, Instant time) const {
  const Duration lateness = time - std::max(through, created_) - interval_;
  return lateness > schedule::Allowance(interval_) ? lateness : Duration::zero();
}

}  // namespace neap::purge
