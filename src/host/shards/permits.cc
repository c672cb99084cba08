#include "host/shards/permits.h"

#include <algorithm>

#include "host/shards/shard_set.h"

namespace neap::host {
namespace {

constexpr Duration kReviewPause = 250ms;
// One that is idle keeps this much of an equal part, to begin with until the next review.
constexpr std::size_t kKeptShare = 4;

std::vector<Semaphore*> SemaphoresOf(Shard& shard) {
  replication::Commons& commons = shard.replicas().context().commons;
  archive::Writers& archive = shard.archivist().shared();
  return {&commons.elections,
          &commons.idle_elections,
          &commons.changes,
          &commons.long_replays,
          &commons.handover_flushes,
          &archive.uplink.parts,
          &archive.uplink.segments,
          &archive.scrubs.paced,
          &archive.scrubs.hurried,
          &archive.snapshots,
          &archive.sweeps};
}

}  // namespace

std::vector<std::size_t> DividePermits(std::size_t total, const std::vector<bool>& busy) {
  const std::size_t count = busy.size();
  const std::size_t kept = std::max<std::size_t>(total / count / kKeptShare, 1);
  const auto busy_count = static_cast<std::size_t>(std::ranges::count(busy, true));
  std::size_t takers = busy_count > 0 ? busy_count : count;
  std::size_t left = total - std::min(total, kept * count);
  std::vector<std::size_t> parts(count, kept);
  for (std::size_t shard = 0; shard < count && takers > 0; ++shard) {
    if (busy_count > 0 && !busy[shard]) continue;
    const std::size_t more = left / takers--;
    parts[shard] += more;
    left -= more;
  }
  return parts;
}

Task<> KeepPermitsDivided(ShardSet& shards) {
  const std::vector<Semaphore*> totals = SemaphoresOf(shards.main());
  const std::size_t count = shards.main().replicas().shards().count();
  // By semaphore, and then by shard.
  std::vector busy(totals.size(), std::vector<bool>(count));
  for (;; co_await io::Sleep(shards.main().replicas().context().runtime, kReviewPause)) {
    std::vector<std::vector<std::size_t>> parts;
    parts.reserve(totals.size());
    for (std::size_t i = 0; i < totals.size(); ++i)
      parts.push_back(DividePermits(totals[i]->permits(), busy[i]));
    const auto exchange = [parts](Shard& shard) {
      std::vector<bool> in_use;
      for (Semaphore* const semaphore : SemaphoresOf(shard)) {
        semaphore->SetPermits(parts[in_use.size()][shard.replicas().shards().own()]);
        in_use.push_back(!semaphore->idle());
      }
      return in_use;
    };
    const std::vector<std::vector<bool>> answers = co_await shards.AskAll(exchange);
    for (std::size_t shard = 0; shard < count; ++shard) {
      for (std::size_t i = 0; i < totals.size(); ++i) busy[i][shard] = answers[shard][i];
    }
  }
}

}  // namespace neap::host
