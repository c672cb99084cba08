#include "host/routing/couriers.h"

#include "base/rare.h"
#include "catalog/partitions.h"
#include "host/routing/partition_routes.h"
#include "io/patience.h"
#include "redis/pubsub/inbox.h"
#include "redis/pubsub/outbox.h"

namespace neap::host {

using redis::pubsub::Parcel;

void Couriers::Wake(DbId id) {
  if (woken_.insert_or_assign(id, true).second) scope_.Spawn(Empty(id));
}

// Each try reads the outbox afresh, so that no message is sent long after it has expired.
Task<> Couriers::Empty(DbId id) {
  io::Runtime& runtime = replicas_.context().runtime;
  co_await io::Yield(runtime);
  std::optional<io::Patience> patience;
  for (Parcel accepted; replication::Primary* const primary = replicas_.PrimaryOf(id);) {
    if (catalog::WholeId(replicas_.Find(id)->record()) == id) break;
    woken_[id] = false;
    Parcel next;
    const auto exchange = [&](engine::Transaction& transaction) -> Task<Result<>> {
      NEAP_CO_TRY(co_await RemoveFromOutbox(transaction, accepted));
      NEAP_CO_LET(next, co_await redis::pubsub::ReadOutbox(transaction));
      co_return {};
    };
    const Result<replication::Served> served =
        co_await primary->Serve({.writes = !accepted.letters.empty(), .upkeep = true}, exchange);
    if (served == replication::Served::kDone) {
      accepted = {};
      if (next.letters.empty() && !woken_[id]) break;
      if (next.letters.empty()) continue;
      next.letters.resize((co_await Send(id, next)).value_or(0));
      accepted = std::move(next);
      if (!accepted.letters.empty()) {
        patience.reset();
        continue;
      }
      Rare<"host: an outbox waits for the first partition">();
    }
    if (!patience) patience.emplace(runtime, 1ms, 200ms);
    co_await patience->Pause();
  }
  woken_.erase(id);
}

Task<Result<std::size_t>> Couriers::Send(DbId id, const Parcel& parcel) {
  if (replicas_.PrimaryOf(id) == nullptr) co_return 0;
  const catalog::Database& record = replicas_.Find(id)->record();
  const DbId first = catalog::WholeId(record);
  // A copy of a database has its outboxes, but not its subscribers.
  if (parcel.db != catalog::PartitionId(first, parcel.partition)) co_return parcel.letters.size();
  if (parcel.db != id) Rare<"host: a child sends on its parent's messages">();
  NEAP_CO_LET(const std::shared_ptr<Route> route,
              co_await FindFirst(id, first, std::string(catalog::WholeName(record.name))));
  const redis::Batch batch = redis::pubsub::BatchToAccept(parcel);
  std::string out;
  NEAP_CO_TRY(co_await run_(route, batch, out));
  co_return std::min(redis::pubsub::CountAccepted(out), parcel.letters.size());
}

// It keeps the route, so that messages need the catalog no more than an open connection does.
Task<Result<std::shared_ptr<Route>>> Couriers::FindFirst(DbId id, DbId first, std::string name) {
  if (const auto known = firsts_.find(id); known != firsts_.end()) co_return known->second;
  NEAP_CO_LET(const std::shared_ptr<Route> route,
              co_await FindPartition(locator_, std::move(name), first));
  std::erase_if(firsts_,
                [this](const auto& each) { return replicas_.PrimaryOf(each.first) == nullptr; });
  co_return firsts_[id] = route;
}

}  // namespace neap::host
