#include "host/better_copy.h"

#include <algorithm>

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

}  // namespace

Task<bool> HasBetterCopy(replication::Context& context, catalog::Database record,
                         replication::Position last) {
  for (const NodeName& host : record.config.in_sync) {
    if (host == context.self) continue;
    const DescribeReplicas request{{record.id}, true};
    const auto copies = co_await context.Call(host, request, replication::kSilence);
    if (copies && !copies->empty() && IsBetter(host, copies->front(), record.version, last))
      co_return true;
  }
  co_return false;
}

}  // namespace neap::host
