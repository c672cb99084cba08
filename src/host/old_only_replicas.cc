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

Task<bool> FallsShort(replication::Replicas& replicas, LogEnd end, bool folder_missing) {
  const auto look = [end](replication::Replicas& shard) -> std::optional<bool> {
    const replication::Replica* const replica = shard.Find(end.db);
    if (replica == nullptr) return std::nullopt;
    return CountsAsSound(*replica) && replica->store().history().last() < end.committed;
  };
  const replication::Shards& shards = replicas.shards();
  if (const std::optional<bool> found = co_await shards.Ask(shards.Of(end.db), look))
    co_return *found;
  co_return !folder_missing &&
      std::ranges::all_of(replicas.contexts(), [&](replication::Context& folder) {
        return folder.opened && !folder.failure && !folder.log.set_aside().MayHold(end.db);
      });
}

// Only the logs that were written last are noted, and they stand for all. The one that showed it
// goes last, so that it shows it again after a crash.
Task<> DisqualifyAll(replication::Replicas& replicas, DbId last) {
  const auto disqualify = [last](bool others) {
    return [last, others](replication::Replicas& shard) -> Task<> {
      for (const auto& [id, replica] : shard.all()) {
        if ((id != last) == others && CountsAsSound(*replica)) replica->store().Disqualify();
      }
      // Its records then reach the log before its answer does.
      if (shard.shards().several()) co_await io::Yield(shard.context().runtime);
    };
  };
  co_await replicas.shards().AskAll(disqualify(true));
  co_await replicas.shards().AskAll(disqualify(false));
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
    if (!co_await FallsShort(replicas, end, folder_missing)) continue;
    spdlog::warn(
        "this data folder is an old copy: it lacks writes that '{}' acknowledged. Its databases "
        "with one replica will wait. Start the host on its newer folder, or if that is gone, run "
        "`neap db accept-loss` for each",
        record->name);
    co_await DisqualifyAll(replicas, end.db);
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
