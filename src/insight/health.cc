#include "insight/health.h"

#include <algorithm>
#include <map>

#include "admin/new_children.h"
#include "admin/sight.h"
#include "admin/whole_view.h"
#include "base/units.h"
#include "catalog/partitions.h"
#include "insight/archive.h"
#include "purge/grace.h"

namespace neap::insight {
namespace {

using admin::DatabaseView;

bool HeldUp(const DatabaseView& view) {
  return view.engine()->held_up > schedule::Allowance(view.record.settings.interval);
}

// What keeps its overdue slices from being rewritten, however large the pool is. Empty if nothing.
std::string WhyStuck(const DatabaseView& view) {
  if (view.record.dropped) return "";
  const std::string name(catalog::WholeName(view.record.name));
  if (!view.serving()) return name + " does not serve";
  if (view.engine() == nullptr || !HeldUp(view)) return "";
  if (view.Damaged()) return name + " has a damaged file";
  return view.Unflushed() > 0s ? name + " is not flushing" : "";
}

// A database is listed once, for the first of its partitions to have that trouble.
void Note(std::vector<Trouble>& troubles, const DatabaseView& view, std::string why) {
  const std::string name(catalog::WholeName(view.record.name));
  if (view.record.partition && !troubles.empty() && troubles.back().name == name) return;
  troubles.push_back({name, admin::AboutPartition(view, std::move(why))});
}

void AddPurge(Health& health, const DatabaseView& view) {
  const Purge purge = PurgeOf(view);
  health.purge = std::max(health.purge, purge);
  const purge::Account account = view.Account();
  health.most_overdue = std::max(health.most_overdue, account.Overdue());
  if (account.InDoubt()) Note(health.in_doubt, view, view.WhyOverdue());
  if (purge == Purge::kLate) {
    if (health.late.empty()) health.hindrance = HindranceTo(view, health.pool);
    Note(health.late, view, view.WhyOverdue());
  }
  if (purge == Purge::kCatchingUp) Note(health.catching_up, view, view.WhyOverdue());

  const engine::EngineReport* engine = view.engine();
  if (engine != nullptr) health.due_bytes += engine->due_bytes;
  if (FreshCopy(view)) return;
  Backlog& backlog = health.backlog;
  const std::uint64_t overdue_bytes =
      engine == nullptr ? 0
                        : std::max(engine->catch_up_bytes, HeldUp(view) ? engine->due_bytes : 0);
  backlog.bytes += overdue_bytes;
  if (backlog.why_endless.empty() && (overdue_bytes > 0 || purge == Purge::kLate))
    backlog.why_endless = WhyStuck(view);
  if (engine != nullptr && engine->catch_up_bytes > 0)
    backlog.ends = std::max(backlog.ends, engine->catch_up_until);
}

void AddService(Health& health, const DatabaseView& view) {
  const catalog::Database& record = view.record;
  health.bytes += view.Bytes();
  health.unflushed_bytes += view.UnflushedBytes().value_or(0);
  if (view.engine() != nullptr && !view.engine()->why_slowed.empty()) {
    Note(health.slowed, view, view.engine()->why_slowed);
  }
  if (view.QuotaState() == DatabaseView::Quota::kRefusing) {
    Note(health.at_quota, view, "it has reached " + admin::ItsLimit(record));
  }
  if (view.Damaged()) {
    Note(health.damaged, view, "every replica that answers has a damaged file");
  }
  if (const Duration age = view.Unflushed(); age > 0s) {
    Note(health.unflushed, view,
         fmt::format("{} has a write from {} ago that is in no file yet", record.config.primary,
                     FormatDuration(age)));
  }
}

void AddDatabase(Health& health, const admin::Survey& survey, const admin::WholeView& whole) {
  for (const DatabaseView* view : whole.partitions) AddPurge(health, *view);
  if (whole.dropped()) return;
  for (const DatabaseView* view : whole.partitions) AddService(health, *view);
  ++health.databases;
  if (!std::ranges::all_of(whole.partitions, &DatabaseView::Measured)) ++health.unmeasured;
  const auto degraded = [](const DatabaseView* view) {
    return view->LiveCopies() < view->record.wanted.size();
  };
  // Nobody waits for a rewind's copy until the switch. From then on, it stands for the database.
  const catalog::Database* const original = OriginalOf(survey, whole.front().record);
  const bool heir =
      original != nullptr && original->archiving.replaced_by == whole.front().record.id;
  const bool spare = original != nullptr && !heir && whole.WhyIncomplete().empty() &&
                     std::ranges::all_of(whole.partitions, &DatabaseView::serving);
  if (!whole.serving() && !spare) {
    health.unavailable.push_back({heir ? original->name : whole.name(), whole.WhyNotServing()});
  } else if (std::ranges::any_of(WithSlots(whole), degraded)) {
    ++health.degraded;
  }
}

// It ends when the last slice has had its turn and the pool has got through them all.
void PredictEnd(Health& health) {
  Backlog& backlog = health.backlog;
  if (backlog.bytes == 0) return;
  if (std::string stopped = health.pool.WhyStopped(); !stopped.empty())
    backlog.why_endless = std::move(stopped);
  if (backlog.why_endless.empty() && health.fullness() >= 1) {
    backlog.why_endless = "the pool is too small for the fleet";
  }
  if (!backlog.why_endless.empty()) return backlog.ends.reset();

  Instant cleared = health.time;
  if (const std::optional<double> capacity = health.pool.capacity) {
    // The slices that are not in the backlog go on coming due meanwhile.
    const auto bytes = static_cast<double>(backlog.bytes);
    const double others = std::max(0.0, 1 - (bytes / static_cast<double>(health.bytes)));
    const Load& load = health.pool.load;
    cleared += Scale(1s, bytes / ((*capacity / load.crowding) - load.Total() +
                                  (load.work.periodic * (1 - others))));
  }
  backlog.ends = std::max(backlog.ends.value_or(cleared), cleared);
}

std::string WhyAtRisk(const Health& health) {
  if (!health.complete) return "some databases may be out of sight: " + health.blindness;
  if (health.databases == 0) return "";
  if (!health.unavailable.empty()) return "a database that doesn't serve can't rewrite";
  if (std::string stopped = health.pool.WhyStopped(); !stopped.empty()) return stopped;
  if (!health.damaged.empty()) return "a damaged file can't be rewritten";
  if (health.fullness() >= 1) return "the pool is too small for the fleet";
  if (health.purge != Purge::kAtRisk) return "";
  return health.hosts_down.empty() && !health.in_doubt.empty() ? health.in_doubt.front().why
                                                               : "a host that is away can't purge";
}

Duration UsualInterval(const admin::Survey& survey) {
  std::map<Duration, std::uint64_t> bytes = {{survey.settings.defaults.interval, 0}};
  for (const DatabaseView& view : survey.databases) {
    bytes[view.record.settings.interval] += view.Bytes() + 1;
  }
  return std::ranges::max_element(bytes, {}, [](const auto& entry) { return entry.second; })->first;
}

// A call's error begins with the node's name.
Trouble Silence(const NodeName& name, std::string_view error) {
  if (error.starts_with(name + ": ")) error.remove_prefix(name.size() + 2);
  return {name, std::string(error)};
}

}  // namespace

bool FreshCopy(const DatabaseView& view) {
  const purge::Account account = view.Account();
  const Instant from = purge::GraceFrom(view.record);
  return account.Reached() < from && account.now() < from + view.record.settings.interval;
}

Purge PurgeOf(const DatabaseView& view) {
  if (const purge::Account account = view.Account(); account.Overdue() == Duration::zero()) {
    const bool able =
        view.away.empty() && (view.serving() || view.record.dropped) && !view.Damaged();
    return able && !account.InDoubt() ? Purge::kKept : Purge::kAtRisk;
  }
  const bool to_plan = view.engine() != nullptr && !HeldUp(view) &&
                       (view.engine()->catch_up_bytes > 0 || view.engine()->catch_up_until);
  return to_plan && view.away.empty() ? Purge::kCatchingUp : Purge::kLate;
}

std::optional<double> Health::fullness() const {
  if (!measured() || pool.capacity.value_or(0) <= 0) return std::nullopt;
  return pool.load.Total() * pool.load.crowding / *pool.capacity;
}

std::vector<Finding> Ailments(const Health& health) {
  using enum Severity;
  std::vector<Finding> findings;
  for (const auto& [troubles, severity, topic, predicate] :
       {std::tuple(&health.unavailable, kProblem, "unavailable", "is not serving"),
        std::tuple(&health.slowed, kProblem, "stalled", "has its writes held back"),
        std::tuple(&health.unflushed, kProblem, "unflushed", "is not flushing"),
        std::tuple(&health.damaged, kProblem, "damaged", "may have keys that can't be read"),
        std::tuple(&health.late, kProblem, "late", "is late with its purge"),
        std::tuple(&health.at_quota, kWarning, "quota", "refuses to grow"),
        std::tuple(&health.in_doubt, kWarning, "unknown", "may be late with its purge"),
        std::tuple(&health.catching_up, kWarning, "catching_up",
                   "is catching up after an outage")}) {
    if (troubles->empty()) continue;
    const auto& [name, why] = troubles->front();
    findings.push_back({severity, topic, fmt::format("{} {}: {}.", name, predicate, why),
                        fmt::format("Run `neap why {}`.", name)});
    for (const Trouble& trouble : *troubles) findings.back().names.push_back(trouble.name);
    if (troubles == &health.late && health.hindrance) health.hindrance->Explain(findings.back());
  }
  return findings;
}

Health Assess(const admin::Survey& survey) {
  Health health{.time = survey.taken,
                .catalog_trouble = admin::CatalogTrouble(survey),
                .catalog_members = survey.catalog_members,
                .interval = UsualInterval(survey),
                .pool = AssessPool(survey),
                .hosts = survey.hosts.size()};
  for (const admin::HostView& host : survey.hosts) {
    if (!host.report)
      health.hosts_down.push_back(Silence(host.node.name, host.report.error().message));
  }
  health.blindness = admin::Blindness(survey);
  health.complete = health.blindness.empty();
  for (const admin::WholeView& whole : admin::Wholes(survey.databases))
    AddDatabase(health, survey, whole);
  PredictEnd(health);
  health.why_at_risk = WhyAtRisk(health);
  if (!health.why_at_risk.empty()) health.purge = std::max(health.purge, Purge::kAtRisk);
  return health;
}

}  // namespace neap::insight
