#include "host/better_copy.h"

#include <algorithm>

#include "base/rare.h"
#include "host/api.h"
#include "replication/timing.h"

namespace neap::host {
namespace {

using replication::Standing;

// Its own record must count it in, or it may be about to erase itself too. And a rebuild from an
// earlier record would take the empty place of the one that left for a drop.
bool IsBetter(const NodeName& host, const ReplicaReport& copy, std::uint64_t version,
              replication::Position last) {
  return copy.record && copy.HasStored(version) &&
         std::ranges::count(copy.record->config.in_sync, host) > 0 && !copy.InFailedFolder() &&
         copy.missing_files == 0 &&
         (copy.standing == Standing::kCurrent ||
          (copy.standing == Standing::kRestarted && copy.last >= last));
}

// Absent unless it is better.
Task<std::optional<ReplicaReport>> AskIfBetter(replication::Context& context, NodeName host,
                                               const catalog::Database& record,
                                               replication::Position last) {
  const DescribeReplicas request{{record.id}, true};
  auto copies = co_await context.Call(host, request, replication::kSilence);
  if (!copies || copies->empty() || !IsBetter(host, copies->front(), record.version, last))
    co_return std::nullopt;
  co_return std::move(copies->front());
}

}  // namespace

Task<bool> HasBetterCopy(replication::Context& context, catalog::Database record,
                         replication::Position last, std::optional<Instant> away_since) {
  for (const NodeName& host : record.config.in_sync) {
    if (host == context.self) continue;
    std::optional<ReplicaReport> copy = co_await AskIfBetter(context, host, record, last);
    // It knows of no damage that it has not met since it started. But files that were all written
    // since this replica went away can't be mended from here.
    if (copy && away_since && copy->purged_through.value_or(Instant::max()) <= *away_since) {
      Rare<"host: a returning replica had a member check its files">();
      const Duration limit =
          (2 * files::Unhurried(record.settings.interval).copy) + replication::kSilence;
      std::ignore = co_await context.Call(host, Verify{record.id}, limit);
      copy = co_await AskIfBetter(context, host, record, last);
    }
    if (copy) co_return true;
  }
  co_return false;
}

}  // namespace neap::host
