#include "host/old_only_replicas.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "catalog/layout.h"
#include "io/patience.h"

namespace neap::host {
namespace {

struct LogEnd {
  DbId db{};
  replication::Position committed;
};

// A folder that has not been read to its end shows nothing, and one that is unsound has no more to
// lose.
bool CountsAsSound(const replication::Replica& replica) {
  return replica.context().opened && !replica.context().failure &&
         replica.store().standing() != replication::Standing::kUnsound;
}

bool FallsShort(replication::Replicas& replicas, const LogEnd& end, bool folder_missing) {
  if (const replication::Replica* const replica = replicas.Find(end.db)) {
    return CountsAsSound(*replica) && replica->store().history().last() < end.committed;
  }
  return !folder_missing &&
         std::ranges::all_of(replicas.contexts(), [&](replication::Context& folder) {
           return folder.opened && !folder.failure && !folder.log.set_aside().MayHold(end.db);
         });
}

// Only the logs that were written last are noted, and they stand for all. The one that showed it
// goes last, so that it shows it again after a crash.
void DisqualifyAll(replication::Replicas& replicas, DbId last) {
  std::vector<DbId> ids = replicas.ids();
  std::ranges::partition(ids, [last](DbId id) { return id != last; });
  for (const DbId id : ids) {
    replication::Replica& replica = *replicas.Find(id);
    if (CountsAsSound(replica)) replica.store().Disqualify();
  }
}

Task<Result<>> TryToDisqualify(replication::Replicas& replicas, Promise<bool> opened,
                               bool folder_missing) {
  const replication::Context& context = replicas.context();
  const std::string key = catalog::layout::kLogEnds + context.self;
  NEAP_CO_LET(const auto value, co_await context.catalog.consensus().Get(key));
  if (!value) co_return {};
  NEAP_CO_LET(const auto ends, catalog::layout::FromValue<std::vector<LogEnd>>(key, *value));
  for (const LogEnd& end : ends) {
    const Result<catalog::Database> record = co_await context.catalog.Get(end.db);
    if (!record && record.error().kind != ErrorKind::kNotFound) co_return Failure(record.error());
    if (!record || record->config.in_sync != std::vector{context.self}) continue;
    co_await opened.Get();
    if (!FallsShort(replicas, end, folder_missing)) continue;
    spdlog::warn(
        "this data folder is an old copy: it lacks writes that '{}' acknowledged. Its databases "
        "with one replica will wait. Start the host on its newer folder, or if that is gone, run "
        "`neap db accept-loss` for each",
        record->name);
    DisqualifyAll(replicas, end.db);
    break;
  }
  co_return {};
}

}  // namespace

Task<> DisqualifyOldOnlyReplicas(replication::Replicas& replicas, Promise<bool> opened,
                                 bool folder_missing) {
  io::Patience patience(replicas.context().runtime, 100ms, 2s);
  while (!co_await TryToDisqualify(replicas, opened, folder_missing)) co_await patience.Pause();
}

}  // namespace neap::host
