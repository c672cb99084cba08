#include "purge/account.h"

#include <algorithm>

#include "schedule/measures.h"

namespace neap::purge {
namespace {

// A holder that has nothing is purged through now, so one fast clock must not decide when that is.
Instant Present(const std::map<NodeName, Testimony>& testimonies, Instant asked) {
  std::vector<Instant> clocks = {asked};
  for (const auto& [host, testimony] : testimonies) {
    if (testimony.clock) clocks.push_back(*testimony.clock);
  }
  std::ranges::sort(clocks);
  return std::min(asked, clocks[clocks.size() > 2 ? 1 : 0]);
}

}  // namespace

Account::Account(const catalog::Database& record, const std::map<NodeName, Testimony>& testimonies,
                 Instant asked)
    : now_(Present(testimonies, asked)),
      created_(record.created),
      interval_(record.settings.interval) {
  // A copy that has yet to get its first data will get its source's old deletions too.
  const bool unseeded = record.origin && record.config.in_sync.empty() && !record.dropped;
  for (const auto& [host, recorded, at_most] : record.holders) {
    const auto testimony = testimonies.find(host);
    if (testimony == testimonies.end()) {
      lines_.push_back({host, Place::kDisk, true, recorded,
                        at_most ? std::optional(std::max(*at_most, recorded)) : std::nullopt});
    } else if (unseeded) {
      lines_.push_back({.host = host, .through = recorded});
    } else {
      // What the host has measured counts even if it is behind the catalog's figure: its disk may
      // have gone back.
      for (const auto& [place, through] : testimony->second.places) {
        lines_.push_back(through == kUnknown ? Line{host, place, false, recorded}
                                             : Line{host, place, false, through, through});
      }
    }
  }
}

Instant Account::Through() const {
  Instant least = now_;
  for (const Line& line : lines_) least = std::min(least, line.through);
  return least;
}

Instant Account::Through(const NodeName& host) const {
  Instant least = now_;
  for (const Line& line : lines_) {
    if (line.host == host) least = std::min(least, line.through);
  }
  return least;
}

std::vector<Line> Account::Behind(Instant target) const {
  std::vector<Line> behind = lines_;
  std::erase_if(behind, [target](const Line& line) { return line.through >= target; });
  return behind;
}

Duration Account::Overdue() const {
  Instant least = now_;
  for (const Line& line : lines_) least = std::min(least, line.at_most.value_or(least));
  return Lateness(least);
}

bool Account::InDoubt() const {
  return Overdue() == Duration::zero() && (Through() == kUnknown || Lateness(Through()) > 0s);
}

// A copy brings its source's old deletions, and has an interval of its own to purge them in.
Duration Account::Lateness(Instant through) const {
  const Duration lateness = now_ - std::max(through, created_) - interval_;
  return lateness > schedule::Allowance(interval_) ? lateness : Duration::zero();
}

}  // namespace neap::purge
