#include "torture/watchers.h"

#include "base/rare.h"
#include "torture/invariants.h"

namespace neap::torture {
namespace {

constexpr Duration kPatience = 5s;

Task<Result<redis::Reply>> Accepted(Task<Result<redis::Reply>> call) {
  NEAP_CO_LET(redis::Reply reply, co_await call);
  if (reply.kind != redis::Reply::Kind::kError) co_return reply;
  co_return Fail(ErrorKind::kUnavailable, "{}", reply.text);
}

}  // namespace

Task<> Watchers::KeepWatching(Tenant tenant) {
  while (verdict_) {
    if (!co_await WatchOne(tenant)) co_await io::Sleep(runtime_, 200ms);
  }
}

// Each key is used once, since a write with an unknown outcome may land later.
Task<Result<>> Watchers::WatchOne(const Tenant& tenant) {
  Random& random = runtime_.random();
  const std::string key = fmt::format("!watched {}", ++keys_);
  const std::vector<Address> hosts = cluster_.ClientAddresses();
  redis::Client watcher(runtime_, cluster_.outside().network(), hosts[random.Below(hosts.size())]);
  redis::Client other(runtime_, cluster_.outside().network(), hosts[random.Below(hosts.size())]);
  for (redis::Client* client : {&watcher, &other}) {
    NEAP_CO_TRY(co_await client->LogIn(tenant.name, tenant.password, kPatience));
  }
  const std::optional<std::uint64_t> epoch = ServingEpoch(tenant.id);
  NEAP_CO_TRY(co_await Accepted(watcher.Call({"WATCH", key}, kPatience)));

  const bool written = random.Chance(0.5);
  if (written) NEAP_CO_TRY(co_await Accepted(other.Call({"SET", key, "v"}, kPatience)));
  NEAP_CO_TRY(co_await Accepted(random.Chance(0.5)
                                    ? other.Call({"DEL", key}, kPatience)
                                    : other.Call({"DELRANGE", key, key + "!"}, kPatience)));
  // Often long enough for a flush.
  co_await io::Sleep(runtime_, random.Between(0ms, cluster_.setup().cluster.defaults.interval / 3));

  NEAP_CO_TRY(co_await Accepted(watcher.Call({"MULTI"}, kPatience)));
  NEAP_CO_TRY(co_await Accepted(watcher.Call({"GET", key}, kPatience)));
  NEAP_CO_LET(const redis::Reply reply, co_await Accepted(watcher.Call({"EXEC"}, kPatience)));
  const bool committed = reply.kind == redis::Reply::Kind::kArray;
  const bool same_primary = epoch && epoch == ServingEpoch(tenant.id);
  if (committed && !same_primary) Rare<"torture: a WATCH outlived its primary">();
  if (written ? committed : !committed && same_primary) {
    verdict_ = Fail(ErrorKind::kDamaged, "EXEC {} though its watched key was {}written\n{} in {}",
                    committed ? "committed" : "aborted", written ? "" : "not ", key, tenant.name);
  }
  co_return {};
}

std::optional<std::uint64_t> Watchers::ServingEpoch(DbId database) const {
  for (Node* node : cluster_.hosts()) {
    const replication::Replica* const replica = node->Find(database);
    const auto* primary = replica != nullptr ? replica->primary() : nullptr;
    if (primary != nullptr && primary->leased() && !LeasesAreVoid(*node)) return primary->epoch();
  }
  return std::nullopt;
}

}  // namespace neap::torture
