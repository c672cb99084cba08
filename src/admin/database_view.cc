#include "admin/database_view.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>

namespace neap::admin {
namespace {

bool Contains(const std::vector<NodeName>& hosts, const NodeName& host) {
  return std::ranges::find(hosts, host) != hosts.end();
}

purge::Testimony TestimonyOf(const host::ReplicaReport& report) {
  purge::Testimony testimony{report.places,  report.wall_time,      report.database_time,
                             report.setback, report.unstepped_time, report.unchecked,
                             report.leaps};
  // A report that lists no places counts as one.
  if (report.places.empty())
    purge::Add(testimony.places, purge::Place::kDisk, report.purged_through);
  return testimony;
}

// Its first data may be on its way, from a moment that the others have since purged.
bool AwaitsData(const DatabaseView& view, const NodeName& member) {
  const auto has_some = [](const auto& each) { return each.second.purged_through.has_value(); };
  if (Contains(view.away, member) || std::ranges::none_of(view.replicas, has_some)) return false;
  const auto replica = view.replicas.find(member);
  return replica == view.replicas.end() ||
         (!has_some(*replica) && (replica->second.standing != replication::Standing::kCurrent ||
                                  !Contains(view.record.config.in_sync, member)));
}

}  // namespace

bool DatabaseView::Unseen(const NodeName& host) const {
  const auto replica = replicas.find(host);
  return Contains(away, host) || (replica != replicas.end() && replica->second.InFailedFolder());
}

const host::ReplicaReport* DatabaseView::primary() const {
  const auto found = replicas.find(record.config.primary);
  return found != replicas.end() && found->second.role == host::Role::kPrimary ? &found->second
                                                                               : nullptr;
}

const engine::EngineReport* DatabaseView::engine() const {
  const host::ReplicaReport* leader = primary();
  return leader != nullptr && leader->engine.has_value() ? &*leader->engine : nullptr;
}

std::string DatabaseView::WhyNotServing() const {
  if (record.dropped) return "it was dropped";
  if (serving()) return "";
  if (primary() != nullptr) return primary()->obstacle;
  for (const NodeName& member : Members(record)) {
    const auto replica = replicas.find(member);
    if (replica != replicas.end() && !replica->second.obstacle.empty())
      return replica->second.obstacle;
  }
  if (away.empty()) return "it is choosing a primary";
  return fmt::format("no answer from {}", fmt::join(away, ", "));
}

std::size_t DatabaseView::LiveCopies() const {
  return std::ranges::count_if(record.config.in_sync, [&](const NodeName& host) {
    const auto replica = replicas.find(host);
    return replica != replicas.end() && replica->second.standing == replication::Standing::kCurrent;
  });
}

std::uint64_t DatabaseView::Bytes() const {
  if (primary() != nullptr) return primary()->bytes - primary()->foreign_bytes;
  std::uint64_t most = 0;
  for (const auto& [host, replica] : replicas)
    most = std::max(most, replica.bytes - replica.foreign_bytes);
  return most;
}

std::optional<std::uint64_t> DatabaseView::UnflushedBytes() const {
  if (engine() != nullptr) return engine()->unflushed_bytes;
  const auto has_some = [](const auto& each) { return each.second.oldest_unflushed.has_value(); };
  if (!Measured() || std::ranges::any_of(replicas, has_some)) return std::nullopt;
  return 0;
}

std::optional<std::uint64_t> DatabaseView::TotalBytes() const {
  const std::optional<std::uint64_t> unflushed = UnflushedBytes();
  if (!Measured() || !unflushed) return std::nullopt;
  return Bytes() + *unflushed;
}

// A flush is due within a quarter of the interval.
Duration DatabaseView::Unflushed() const {
  const host::ReplicaReport* leader = primary();
  if (!serving() || !leader->oldest_unflushed) return {};
  const Duration age = Account().now() - leader->setback.TimeOfDay(*leader->oldest_unflushed);
  const Duration interval = record.settings.interval;
  return age > interval / 4 + schedule::Allowance(interval) ? age : Duration::zero();
}

bool DatabaseView::Damaged() const {
  return serving() && std::ranges::all_of(replicas, [this](auto& each) {
           return each.second.missing_files > 0 || !IsMember(record, each.first);
         });
}

DatabaseView::Quota DatabaseView::QuotaState() const {
  if (record.settings.max_bytes == 0 || engine() == nullptr) return Quota::kBelow;
  const std::uint64_t limit = record.settings.max_bytes + engine()->exempt_bytes;
  std::uint64_t file_bytes = 0;
  for (const engine::FamilyReport& family : engine()->families) file_bytes += family.bytes;
  if (file_bytes >= limit) return Quota::kRefusing;
  return file_bytes + engine()->unflushed_bytes >= limit ? Quota::kNearlyRefusing : Quota::kBelow;
}

bool DatabaseView::Ailing() const {
  const purge::Account account = Account();
  if (account.Overdue() > 0s || account.InDoubt() ||
      !account.Behind(record.settings.purge_before).empty()) {
    return true;
  }
  return !record.dropped &&
         (!serving() || LiveCopies() < record.wanted.size() || Unflushed() > 0s || Damaged() ||
          (engine() != nullptr && !engine()->why_slowed.empty()));
}

bool DatabaseView::Measured() const {
  return record.config.in_sync.empty() ||
         std::ranges::any_of(record.config.in_sync,
                             [this](const NodeName& host) { return replicas.contains(host); });
}

purge::Account DatabaseView::Account() const {
  std::map<NodeName, purge::Testimony> testimonies;
  for (const catalog::Holder& holder : record.holders) {
    if (Contains(away, holder.host)) continue;
    const auto replica = replicas.find(holder.host);
    testimonies[holder.host] =
        replica == replicas.end() ? purge::Testimony{} : TestimonyOf(replica->second);
  }
  return {record, testimonies, asked, on_one_machine};
}

std::string DatabaseView::WhyNotPurged(Instant target) const {
  std::vector<std::string> lasting;  // Nothing that the database does will end these.
  std::map<purge::Place, std::vector<NodeName>> behind;
  for (const purge::Line& line : Account().Behind(target)) {
    if (line.place == purge::Place::kFailedFolder) {
      lasting.push_back(
          fmt::format("{} has a {}, which holds old data until it works again or is given up",
                      line.host, NameOf(line.place)));
    } else if (line.away) {
      lasting.push_back(
          fmt::format("{} is away, and holds old data until it returns or is removed", line.host));
    } else if (line.place == purge::Place::kSetAside) {
      lasting.push_back(fmt::format("{} keeps a {}", line.host, NameOf(line.place)));
    } else if (line.place == purge::Place::kLogSetAside) {
      lasting.push_back(fmt::format(
          "{} found its log incomplete, and keeps it until every replica in that folder has caught "
          "up, been dropped, or had its loss accepted, or until you delete log-set-aside and "
          "checkpoints-set-aside there, which may be such a replica's only copy",
          line.host));
    } else if (!Contains(behind[line.place], line.host)) {
      behind[line.place].push_back(line.host);
    }
  }
  std::vector<std::string> reasons;
  if (const engine::EngineReport* report = engine(); !behind.empty()) {
    if (report != nullptr && report->due_slices > 0) {
      reasons.push_back(fmt::format("slices to rewrite: {}", report->due_slices));
      if (!report->why_waiting.empty()) reasons.push_back(report->why_waiting);
    } else if (serving() && record.undated_purges > 0 && target == record.settings.purge_before) {
      reasons.emplace_back("its primary has yet to note the request's time in the catalog");
    } else if (serving() || record.dropped) {
      for (const auto& [place, hosts] : behind) {
        reasons.push_back(fmt::format("old data may still be in the {} of {}", NameOf(place),
                                      fmt::join(hosts, ", ")));
      }
    } else {
      reasons.push_back(WhyNotServing());
    }
  }
  if (Account().AnyAhead() && target < Instant::max()) {
    lasting.emplace_back("it has times that are ahead of every clock, and so prove nothing");
  }
  reasons.insert(reasons.end(), lasting.begin(), lasting.end());
  return fmt::format("{}", fmt::join(reasons, "; "));
}

std::string DatabaseView::WhyOverdue() const {
  const purge::Account account = Account();
  std::string why = WhyNotPurged(account.Due());
  if (!account.AnyDiscounted()) return why;
  return why + (why.empty() ? "" : "; ") +
         "its only clock was set back or can't be checked, as after a reboot, which puts the times "
         "of earlier rewrites in doubt until the next, or a `neap db purge`";
}

std::string DatabaseView::WhyUnmeasured() const {
  std::set<std::string> reasons;
  for (const purge::Line& line : Account().Unmeasured()) {
    reasons.insert(
        line.away && line.place == purge::Place::kDisk
            ? line.host + " is away"
            : fmt::format("{} can't tell what is in its {}", line.host, NameOf(line.place)));
  }
  for (const NodeName& member : Members(record)) {
    if (AwaitsData(*this, member)) reasons.insert(member + " has yet to get its first data");
  }
  return fmt::format("{}", fmt::join(reasons, "; "));
}

}  // namespace neap::admin
