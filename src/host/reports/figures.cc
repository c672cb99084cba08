#include "host/reports/figures.h"

#include <algorithm>

#include "host/office.h"
#include "host/reports/sums.h"

namespace neap::host {
namespace {

using replication::Replica;
using schedule::kBinsPerInterval;

constexpr std::size_t kReplicasAtOnce = 128;

const engine::Engine* EngineOf(const Replica& replica) {
  return replica.primary() != nullptr ? replica.primary()->engine() : nullptr;
}

void Count(Census& census, const Replica& replica, Instant now) {
  if (replica.store().member() && !replica.Obstacle().empty()) ++census.waiting_replicas;
  if (EngineOf(replica) == nullptr) return;
  const engine::EngineReport report = EngineOf(replica)->Report();
  const catalog::Database& record = replica.record();
  const Duration interval = record.settings.interval;
  if (record.config.in_sync.size() < record.wanted.size()) ++census.degraded;
  if (!report.why_slowed.empty()) ++census.slowed;
  if (report.held_up > schedule::Allowance(interval)) ++census.late;
  census.bytes += report.unflushed_bytes;
  census.due_bytes += report.due_bytes;
  census.catch_up_bytes += report.catch_up_bytes;
  for (const engine::FamilyReport& family : report.families) {
    census.bytes += family.bytes;
    const Duration age =
        now - replica.store().setback().TimeOfDay(family.purged_through.value_or(now));
    census.oldest_purge = std::max(census.oldest_purge, ToSeconds(age) / ToSeconds(interval));
  }
}

Result<> Check(const Window& window) {
  constexpr Duration kCentury = std::chrono::years(100);
  const bool sane = window.interval >= 1s && window.interval <= kCentury &&
                    window.start > Instant{} - 10 * kCentury &&
                    window.start < Instant{} + 10 * kCentury;
  if (sane) return {};
  return Fail(ErrorKind::kInvalid, "the start or the interval is out of range");
}

void AddAtPhase(std::vector<double>& bins, double phase, std::uint64_t bytes) {
  bins[static_cast<std::size_t>(phase * kBinsPerInterval) % kBinsPerInterval] +=
      static_cast<double>(bytes);
}

}  // namespace

Task<> VisitReplicas(replication::Replicas& replicas, std::function<void(const Replica&)> visit) {
  std::size_t visited = 0;
  for (const DbId id : replicas.ids()) {
    if (const Replica* const replica = replicas.Find(id)) visit(*replica);
    if (++visited % kReplicasAtOnce == 0) co_await io::Yield(replicas.context().runtime);
  }
}

static Task<Census> CountShard(replication::Replicas& replicas) {
  Census census;
  const Instant now = replicas.context().runtime.WallTime();
  co_await VisitReplicas(replicas, [&](const Replica& replica) { Count(census, replica, now); });
  co_return census;
}

Task<Census> TakeCensus(replication::Replicas& replicas) {
  Census all;
  for (const Census& some : co_await replicas.shards().AskAll(CountShard)) {
    const double oldest = std::max(all.oldest_purge, some.oldest_purge);
    AddTo(all, some);
    all.oldest_purge = oldest;
  }
  co_return all;
}

Task<Result<Outlook>> LookAhead(replication::Replicas& replicas, Forecast request) {
  const Window& window = request.window;
  NEAP_CO_TRY(Check(window));
  const Duration bin = window.interval / kBinsPerInterval;
  schedule::Measures measures({window.start, window.interval, 1},
                              static_cast<double>(window.worker_bytes_per_s));
  Outlook outlook{.triggers = std::vector<double>(kBinsPerInterval),
                  .phases = std::vector<double>(kBinsPerInterval)};
  double steady_bytes = 0;  // In each bin, from databases that come round more often than that.
  co_await VisitReplicas(replicas, [&](const Replica& replica) {
    if (EngineOf(replica) == nullptr) return;
    const Duration interval = replica.record().settings.interval;
    if (interval < bin) {
      steady_bytes +=
          static_cast<double>(FileBytes(replica)) * ToSeconds(bin) / ToSeconds(interval);
      return;
    }
    for (const engine::Upcoming& slice : EngineOf(replica)->Forecast(window.interval)) {
      for (const Instant ask : slice.asks)
        measures.AddDemand(std::max(ask, window.start), slice.bytes);
      const Duration place = slice.asks.front().time_since_epoch() % interval;
      AddAtPhase(outlook.triggers, ToSeconds(place) / ToSeconds(interval), slice.bytes);
      AddAtPhase(outlook.phases, slice.phase, slice.bytes);
    }
  });
  outlook.demand = measures.demand();
  for (double& bytes : outlook.demand) bytes += steady_bytes;
  co_return outlook;
}

Task<Result<std::vector<ListedFamily>>> ListFamilies(replication::Replicas& replicas) {
  std::vector<ListedFamily> listed;
  co_await VisitReplicas(replicas, [&](const Replica& replica) {
    if (EngineOf(replica) == nullptr) return;
    const catalog::Database& record = replica.record();
    for (FamilyIndex index = 0;
         const auto& family : replica.store().history().manifest().families) {
      listed.push_back({record.id, std::string(record.settings.FamilyName(index++))});
      for (const engine::Slice& slice : family.slices)
        listed.back().slices.push_back({slice.state, engine::SizeBytes(slice)});
    }
  });
  co_return listed;
}

Task<Result<Review>> LookBack(RewriteLog& log, ReviewRewrites request) {
  const Window& window = request.window;
  NEAP_CO_TRY(Check(window));
  schedule::Measures measures({window.start, window.interval, Review::kIntervals},
                              static_cast<double>(window.worker_bytes_per_s));
  Review review{.steps = std::vector<schedule::Totals>(Review::kIntervals * Review::kSteps)};
  review.overdue.resize(review.steps.size());
  for (std::optional<std::uint64_t> next = 0; next;) {
    NEAP_CO_LET(const RewritePage page, co_await log.Read({.page = *next}, RewriteLog::Rows::kAll));
    next = page.next;
    for (const auto& [db, family, rewrite, missed_deadline] : page.rows) {
      measures.AddDemand(rewrite.asked, rewrite.bytes);
      if (rewrite.finished < window.start) continue;
      const std::size_t step =
          (rewrite.finished - window.start) / (window.interval / Review::kSteps);
      if (step >= review.steps.size()) continue;
      if (missed_deadline) {
        review.overdue[step] = std::max(review.overdue[step], schedule::Lateness(rewrite));
      } else {
        review.steps[step].Add(rewrite);
      }
    }
  }
  review.demand = measures.demand();
  co_return review;
}

}  // namespace neap::host
