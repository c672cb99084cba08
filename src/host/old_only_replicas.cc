#include "host/old_only_replicas.h"

#include <spdlog/spdlog.h>

#include "catalog/layout.h"
#include "io/patience.h"

namespace neap::host {
namespace {

struct LogEnd {
  DbId db{};
  replication::Position committed;
};

bool FallsShort(const replication::Replica& replica, const LogEnd& end) {
  const replication::Store& store = replica.store();
  return replica.context().opened && !replica.context().failure &&
         store.standing() != replication::Standing::kUnsound &&
         store.history().last() < end.committed;
}

Task<Result<>> TryToDisqualify(replication::Replicas& replicas, Promise<bool> opened) {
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
    replication::Replica* const replica = replicas.Find(end.db);
    if (replica == nullptr || !FallsShort(*replica, end)) continue;
    spdlog::warn(
        "{}: this copy of its only replica lacks writes that were acknowledged. Start the host on "
        "its newer folder, or if that is gone, run `neap db accept-loss`",
        record->name);
    replica->store().Disqualify();
  }
  co_return {};
}

}  // namespace

Task<> DisqualifyOldOnlyReplicas(replication::Replicas& replicas, Promise<bool> opened) {
  io::Patience patience(replicas.context().runtime, 100ms, 2s);
  while (!co_await TryToDisqualify(replicas, opened)) co_await patience.Pause();
}

}  // namespace neap::host
