#include "host/log_ends.h"

#include <algorithm>
#include <map>
#include <ranges>

#include "catalog/layout.h"
#include "host/figures.h"

namespace neap::host {
namespace {

constexpr std::size_t kMostNoted = 8;
constexpr Duration kLeastGap = 200ms;
// So that a fleet makes no more than 100 such writes a second.
constexpr Duration kGapPerNode = 10ms;
constexpr Duration kGapUntilTheFirst = 1s;

// Those of the only replicas that were written last. A copy can do without later upkeep.
Task<LogEnds> LatestLogEnds(replication::Replicas& replicas) {
  std::multimap<Instant, LogEnd> latest;
  co_await VisitReplicas(replicas, [&](const replication::Replica& replica) {
    if (replica.primary() == nullptr || replica.record().config.in_sync.size() != 1) return;
    const replication::History& history = replica.store().history();
    const std::uint64_t epoch = history.last().epoch;
    if (history.last_write().epoch == epoch) {
      latest.emplace(history.last_write_time() - replica.store().setback().offset,
                     LogEnd{replica.record().id, history.last_write()});
    } else if (history.committed() == history.last().index) {
      // Its last write was in some earlier epoch.
      latest.emplace(Instant::min(), LogEnd{replica.record().id, {.epoch = epoch}});
    }
    if (latest.size() > kMostNoted) latest.erase(latest.begin());
  });
  const auto ends = latest | std::views::values;
  co_return LogEnds(ends.begin(), ends.end());
}

}  // namespace

Task<Result<LogEnds>> ReadLogEnds(io::Consensus& consensus, NodeName host) {
  const std::string key = catalog::layout::kLogEnds + host;
  NEAP_CO_LET(const auto value, co_await consensus.Get(key));
  if (!value) co_return LogEnds{};
  co_return catalog::layout::FromValue<LogEnds>(key, *value);
}

Task<Result<>> NoteLogEnds(replication::Replicas& replicas, LogEnds& noted) {
  namespace layout = catalog::layout;
  const replication::Context& context = replicas.context();
  const std::optional<catalog::Start> start = context.incarnation.own();
  if (!start || context.incarnation.over() || context.runtime.format() < Format::kV5) co_return {};
  LogEnds ends = co_await LatestLogEnds(replicas);
  if (ends.empty() || ends == noted) co_return {};
  io::Consensus::Item guard{layout::kStarts + context.self, layout::ToValue(*start)};
  std::vector<io::Consensus::Item> writes{{layout::kLogEnds + context.self, layout::ToValue(ends)}};
  NEAP_CO_LET(const auto swapped,
              co_await context.catalog.consensus().Swap(std::move(guard), std::move(writes)));
  if (swapped.applied) noted = std::move(ends);
  co_return {};
}

Task<> KeepLogEndsNoted(replication::Replicas& replicas) {
  const replication::Context& context = replicas.context();
  for (LogEnds noted;;) {
    const Duration share = kGapPerNode * std::ssize(context.directory.nodes());
    co_await io::Sleep(context.runtime,
                       std::max(noted.empty() ? kGapUntilTheFirst : kLeastGap, share));
    std::ignore = co_await NoteLogEnds(replicas, noted);
  }
}

}  // namespace neap::host
