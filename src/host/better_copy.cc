#include "host/better_copy.h"

#include <algorithm>

#include "base/rare.h"
#include "control/messages.h"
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

Task<bool> AskIfBetter(replication::Context& context, NodeName host,
                       const replication::Stake& stake) {
  const DescribeReplicas request{{stake.record.id}, true};
  const auto copies = co_await context.Call(host, request, replication::kSilence);
  co_return copies && !copies->empty() &&
      IsBetter(host, copies->front(), stake.record.version, stake.last);
}

// A connection to a machine that has lost power shows that only once something is sent over it.
Task<Result<Verified>> FailOnceSilent(replication::Context& context, NodeName host) {
  while (true) {
    co_await io::Sleep(context.runtime, replication::kSilence);
    NEAP_CO_TRY(co_await context.Call(host, control::Ping{}, replication::kCatchUp));
  }
}

}  // namespace

Task<bool> HasBetterCopy(replication::Context& context, NodeName host, replication::Stake stake) {
  if (!co_await AskIfBetter(context, host, stake)) co_return false;
  if (stake.files.empty()) co_return true;
  // It knows only of the damage that it has met. To have fetched a file proves no more: that checks
  // the bytes that came, not those that the disk has kept.
  Rare<"host: a leaving replica had a member check its files">();
  const Verify request{stake.record.id, std::move(stake.files)};
  const Result<Verified> verified = co_await WhenEither(
      context.Call(host, request, stake.reading_limit), FailOnceSilent(context, host));
  co_return verified && verified->problems.empty() && co_await AskIfBetter(context, host, stake);
}

}  // namespace neap::host
