#include "replication/context.h"

#include <algorithm>

#include "replication/replicas.h"
#include "replication/timing.h"

namespace neap::replication {

Commons::Commons(Replicas& replicas, Services given, std::function<bool()> muted)
    : services(std::move(given)),
      shards(replicas),
      started(services.runtime.Now()),
      links(services.self, services.runtime, services.network, services.directory, last_beat,
            std::move(muted)),
      dialer(services.runtime, services.network) {}

bool IsDisksFault(const Error& error) {
  return error.kind != ErrorKind::kInvalid && error.kind != ErrorKind::kTooNew;
}

Context::Context(Commons& all, Storage storage, log::Port& its_log, std::uint32_t number)
    : Services(all.services),
      Storage(std::move(storage)),
      commons(all),
      folder(number),
      log(its_log) {}

Duration Context::stalled_for() const {
  const auto [prompt, bulk] = files.errands().disk().OldestCalls();
  return std::max({log.stalled_for(), prompt, bulk >= kBulkStall ? bulk : Duration::zero()});
}

bool Context::stalled() const { return failure || stalled_for() >= kLogStall; }

Task<Result<catalog::Database>> Context::Swap(catalog::Database current, catalog::Database next,
                                              std::vector<io::Consensus::Item> conditions) {
  if (const Shards& shards = commons.shards; !shards.on_main()) {
    auto swap = [current = std::move(current), next = std::move(next),
                 conditions = std::move(conditions)](Replicas& main) mutable {
      return main.context().Swap(std::move(current), std::move(next), std::move(conditions));
    };
    co_return co_await shards.Ask(shards.main(), std::move(swap));
  }
  while (commons.comparing) co_await commons.compared.Wait();
  if (commons.wound_back.empty()) {
    NEAP_CO_LET(auto swapped,
                co_await catalog.Swap(current, std::move(next), std::move(conditions)));
    if (swapped.record.version >= current.version) co_return std::move(swapped.record);
    commons.SetWoundBack(current.id, true);
  }
  co_return Fail(ErrorKind::kUnavailable,
                 "the catalog is older than the replicas on {}, as if restored from a snapshot; "
                 "empty it and run `neap catalog rebuild`",
                 self);
}

}  // namespace neap::replication
