#include "host/reports/missed_deadlines.h"

#include <algorithm>

#include "host/finding/common_time.h"
#include "host/reports/figures.h"
#include "purge/grace.h"

namespace neap::host {
namespace {

constexpr Duration kShortestRest = 1s;
constexpr Duration kLongestRest = 1min;

bool Missed(const schedule::Rewrite& state) {
  return schedule::Lateness(state) > schedule::Allowance(state.interval);
}

}  // namespace

Task<> RecordMissedDeadlines(replication::Replicas& replicas,
                             std::function<void(RecordedRewrite)> record_row) {
  io::Runtime& runtime = replicas.context().runtime;
  CommonTime time(replicas.context());
  for (;;) {
    const Uptime looked = runtime.Now();
    const Instant now = runtime.WallTime();
    Duration rest = kLongestRest;
    std::optional<RecordedRewrite> worst;
    co_await VisitReplicas(replicas, [&](const replication::Replica& replica) {
      const catalog::Database& record = replica.record();
      const Duration interval = record.settings.interval;
      rest = std::min<Duration>(rest, interval / (2 * Review::kSteps));
      const std::optional<Instant> through = replica.store().VouchedThrough();
      if (!through || *through == purge::kUnknown) return;
      const schedule::Rewrite state{.purged_through = std::max(*through, purge::GraceFrom(record)),
                                    .finished = now,
                                    .interval = interval};
      if (Missed(state) && (!worst || Lateness(state) > Lateness(worst->rewrite)))
        worst = {.db = record.name, .rewrite = state, .missed_deadline = true};
    });
    if (worst) {
      co_await time.Consult({});  // This host's clock may be the one that is wrong.
      worst->rewrite.finished = time.Now() - (runtime.Now() - looked);
      if (Missed(worst->rewrite)) record_row(*std::move(worst));
    }
    // A host that starts empty has yet to learn of any interval.
    co_await io::Sleep(runtime,
                       replicas.all().empty() ? kShortestRest : std::max(rest, kShortestRest));
  }
}

}  // namespace neap::host
