#include "insight/why.h"

#include <fmt/format.h>

#include <algorithm>

#include "admin/only_copies.h"
#include "admin/whole_view.h"
#include "base/units.h"
#include "catalog/partitions.h"
#include "insight/doctor.h"
#include "insight/shortages.h"

namespace neap::insight {
namespace {

using admin::DatabaseView;
using Findings = std::vector<Finding>;

std::string BringBack(const DatabaseView& view) {
  return fmt::format("Bring back {}", fmt::join(view.away, " and "));
}

constexpr const char* kNoWorkers = "No worker is up. Start them.";

std::string ServiceRemedy(const DatabaseView& view) {
  const catalog::Database& record = view.record;
  const bool can_fail_over = view.LiveCopies() >= catalog::kLeastReplicas;
  if (!can_fail_over && !view.away.empty()) return BringBack(view) + ".";
  if (record.wanted.size() == 1) return "Add a host, or make room on one. It is then copied there.";
  if (record.origin == catalog::Origin{} && record.config.in_sync.empty())
    return "If its `neap db restore` was cut off, run that again.";
  return "A failover takes seconds, and needs etcd. If this lasts, run `neap doctor`.";
}

std::string SwitchRemedy(const admin::Survey& survey) {
  std::vector<NodeName> silent;
  for (const admin::HostView& host : survey.hosts) {
    if (!host.report) silent.push_back(host.node.name);
  }
  if (silent.empty()) return "A rewind's switch takes seconds. If this lasts, run `neap doctor`.";
  return fmt::format(
      "After the switch, it waits for a host of the original to let go. Bring back {}, or run "
      "`neap host remove` for any that can't return.",
      fmt::join(silent, " and "));
}

void ExplainSwitch(const DatabaseView& view, const admin::Survey& survey, Findings& findings) {
  if (!view.record.archiving.replaces || view.record.dropped || !view.serving()) return;
  std::erase_if(findings, [](const Finding& finding) {
    return finding.topic == "ok" || finding.topic == "degraded";
  });
  findings.push_back(
      {Severity::kProblem, "unavailable",
       "It is not serving: a rewind's copy takes no login until it has the database's name.",
       SwitchRemedy(survey)});
}

void ExplainService(const DatabaseView& view, Findings& findings) {
  const catalog::Database& record = view.record;
  if (record.dropped) {
    findings.push_back({Severity::kNote, "dropped", "It was dropped, and is not yet erased."});
  } else if (!view.serving()) {
    findings.push_back({Severity::kProblem, "unavailable",
                        fmt::format("It is not serving: {}.", view.WhyNotServing()),
                        ServiceRemedy(view)});
  } else if (view.LiveCopies() < record.wanted.size()) {
    findings.push_back(
        {Severity::kWarning, "degraded",
         fmt::format("It serves with {} of {} copies in sync.", view.LiveCopies(),
                     record.wanted.size()),
         view.away.empty()
             ? "Nothing: a replica is catching up."
             : BringBack(view) + ", or wait for the copy to be rebuilt on another host."});
  }
}

void ExplainDamage(const DatabaseView& view, Findings& findings) {
  if (!view.Damaged()) return;
  findings.push_back(
      {Severity::kProblem, "damaged",
       "Every replica that answers has a damaged file. If it is the same one, its keys cannot be "
       "read and its slice cannot be purged.",
       fmt::format(
           "{}Run `neap db salvage {}`, which checks, and asks before it gives anything up.",
           view.away.empty() ? "" : BringBack(view) + ". ", view.record.name)});
}

std::string QuotaRemedy(const DatabaseView& view, const PoolHealth& pool) {
  const engine::EngineReport& engine = *view.engine();
  if (engine.dead_bytes < view.Bytes() / 20 ||
      view.Bytes() >= view.record.settings.max_bytes + engine.dead_bytes) {
    return fmt::format(
        "Delete a twentieth of its data or more, or run `neap db set {} --max-bytes`.",
        catalog::WholeName(view.record.name));
  }
  if (pool.up == 0) return kNoWorkers;
  return fmt::format("Wait: about {} of it is dead, and the pool reclaims that unasked.",
                     FormatSize(engine.dead_bytes));
}

void ExplainWrites(const DatabaseView& view, const PoolHealth& pool, Findings& findings) {
  if (view.engine() == nullptr) return;
  if (const std::string& why = view.engine()->why_slowed; !why.empty()) {
    findings.push_back(
        {Severity::kProblem, "stalled", fmt::format("Its writes are held back: {}.", why),
         pool.up == 0 ? kNoWorkers : "Run `neap doctor`, which checks the pool and the disks."});
  }
  if (view.QuotaState() != DatabaseView::Quota::kBelow) {
    const bool refuses = view.QuotaState() == DatabaseView::Quota::kRefusing;
    findings.push_back(
        {Severity::kWarning, "quota",
         fmt::format("It has reached {}, and {} to grow.", admin::ItsLimit(view.record),
                     refuses ? "refuses" : "may soon refuse"),
         QuotaRemedy(view, pool)});
  }
}

void ExplainFlushes(const DatabaseView& view, Findings& findings) {
  if (view.Unflushed() == Duration::zero()) return;
  findings.push_back({Severity::kProblem, "unflushed",
                      fmt::format("It is not flushing: a write from {} ago is in no file yet.",
                                  FormatDuration(view.Unflushed())),
                      "A flush needs room on the disk of every replica. Run `neap doctor`."});
}

std::string LateRemedy(const DatabaseView& view, const PoolHealth& pool) {
  const engine::EngineReport* engine = view.engine();
  const bool due = engine != nullptr && engine->due_slices > 0;
  if (due && pool.paused) return "Run `neap pool resume`.";
  if (due && pool.up == 0) return kNoWorkers;
  // Before blaming a pool that runs: some slice is often due, and no rewrite reaches such a host.
  if (admin::NeedsHostsThatAreAway(view))
    return BringBack(view) + ". Keep the disks: they may have the only copies.";
  if (!view.away.empty())
    return BringBack(view) + ", or run `neap host remove`, which says whether to keep the disk.";
  if (const std::optional<Hindrance> hindrance = HindranceTo(view, pool)) return hindrance->cure;
  return view.serving() ? "Old files go within moments. If this lasts, run `neap doctor`."
                        : "It catches up once it serves.";
}

void ExplainPurge(const DatabaseView& view, const PoolHealth& pool, Findings& findings) {
  const engine::EngineReport* engine = view.engine();
  const purge::Account account = view.Account();
  if (PurgeOf(view) == Purge::kLate) {
    findings.push_back({Severity::kProblem, "late",
                        fmt::format("Its purge is {} late: {}.", FormatDuration(view.Overdue()),
                                    view.WhyOverdue()),
                        LateRemedy(view, pool)});
    if (const auto hindrance = HindranceTo(view, pool)) hindrance->Explain(findings.back());
  } else if (account.InDoubt()) {
    findings.push_back({Severity::kWarning, "unknown",
                        fmt::format("How far it is purged is unknown: {}.", view.WhyOverdue()),
                        LateRemedy(view, pool)});
  } else if (const Instant asked = view.record.settings.purge_before;
             !account.Behind(asked).empty()) {
    findings.push_back(
        {Severity::kNote, "purging",
         fmt::format("A purge was asked for, and is not done yet: {}.", view.WhyNotPurged(asked)),
         view.away.empty() ? "" : LateRemedy(view, pool)});
  }
  if (view.record.dropped) return;
  if (const std::string stopped = pool.WhyStopped(); !stopped.empty()) {
    findings.push_back({Severity::kWarning, "waiting",
                        fmt::format("It can't be rewritten: {}.", stopped),
                        pool.up == 0 ? "Start workers." : "Run `neap pool resume`."});
  } else if (engine != nullptr && !engine->why_waiting.empty()) {
    findings.push_back({Severity::kNote, "waiting",
                        fmt::format("A rewrite is waiting: {}.", engine->why_waiting)});
  }
  if (engine == nullptr || FreshCopy(view)) return;
  const Duration wait = engine->catch_up_until.value_or(view.asked) - view.asked;
  if (wait <= 0s && PurgeOf(view) != Purge::kCatchingUp) return;
  findings.push_back({Severity::kWarning, "catching_up",
                      fmt::format("It is catching up after an outage. {} is overdue, and the last "
                                  "of it has its turn {}.",
                                  FormatSize(engine->catch_up_bytes),
                                  wait > 0s ? "in " + FormatDuration(wait) : "now"),
                      fmt::format("Nothing: the wait keeps the fleet from flooding the pool. If it "
                                  "can't wait, run `neap db purge {}`.",
                                  view.record.name)});
}

std::string WhyThen(const engine::FamilyReport& family, const engine::Settings& settings,
                    const PoolHealth& pool) {
  if (!family.next_rewrite || !family.next_deadline) return "it has no files yet";
  if (*family.next_rewrite == settings.purge_before) return "an operator asked for a purge";
  const Duration early = *family.next_deadline - *family.next_rewrite;
  if (early < 0s) return "its turn in the catch-up";
  if (early < settings.interval / schedule::kBinsPerInterval) return "its deadline";
  return fmt::format("{} before its deadline, to move toward its phase{}", FormatDuration(early),
                     pool.office_hours ? " and allow for office hours" : "");
}

}  // namespace

Explanation Explain(const DatabaseView& view, const PoolHealth& pool) {
  Explanation explanation;
  Findings& findings = explanation.findings;
  ExplainService(view, findings);
  ExplainDamage(view, findings);
  ExplainWrites(view, pool, findings);
  ExplainFlushes(view, findings);
  ExplainPurge(view, pool, findings);
  if (findings.empty()) {
    findings.push_back(
        {Severity::kNote, "ok", "It serves with every copy in sync, and its purge is on time."});
  }
  std::ranges::sort(findings, Precedes);
  if (view.engine() == nullptr) return explanation;
  for (const engine::FamilyReport& family : view.engine()->families) {
    explanation.rewrites.push_back({family, WhyThen(family, view.record.settings, pool)});
  }
  return explanation;
}

Explanation Explain(const DatabaseView& view, const admin::Survey& survey) {
  Explanation explanation = Explain(view, AssessPool(survey));
  Findings& findings = explanation.findings;
  ExplainSwitch(view, survey, findings);
  for (Finding& shortage : FindShortages(survey.hosts, catalog::WholeName(view.record.name))) {
    std::erase_if(findings, [](const Finding& finding) { return finding.topic == "ok"; });
    findings.push_back(std::move(shortage));
  }
  std::ranges::sort(findings, Precedes);
  if (!view.Ailing()) return explanation;
  admin::Survey near{.taken = survey.taken,
                     .catalog = survey.catalog,
                     .settings = survey.settings,
                     .workers = survey.workers,
                     .databases = {view}};
  std::ranges::copy_if(survey.hosts, std::back_inserter(near.hosts),
                       [&](const auto& host) { return Holds(view.record, host.node.name); });
  for (Finding& fault : FindFaults(near, Assess(near))) {
    if (fault.severity == Severity::kProblem) findings.push_back(std::move(fault));
  }
  return explanation;
}

}  // namespace neap::insight
