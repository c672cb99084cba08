#include "replication/context.h"

#include "replication/timing.h"

namespace neap::replication {

Context::Context(Services services, log::Log& shared_log)
    : Services(std::move(services)),
      log(shared_log),
      started(runtime.Now()),
      links(runtime, network, directory, [this] { return stalled(); }),
      dialer(runtime, network) {}

bool Context::stalled() const { return log.stalled_for() >= kLogStall; }

Task<Result<catalog::Database>> Context::Swap(catalog::Database current, catalog::Database next) {
  if (wound_back.empty()) {
    NEAP_CO_LET(auto swapped, co_await catalog.Swap(current, std::move(next)));
    if (swapped.record.version >= current.version) co_return std::move(swapped.record);
    wound_back.insert(current.id);
  }
  co_return Fail(ErrorKind::kUnavailable,
                 "the catalog is older than the replicas on {}, as if restored from a snapshot; "
                 "empty it and run `neap catalog rebuild`",
                 self);
}

}  // namespace neap::replication
