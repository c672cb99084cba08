#include "torture/rivals.h"

#include <algorithm>

#include "admin/creating.h"
#include "admin/erasing.h"
#include "admin/placing.h"
#include "base/rare.h"
#include "catalog/layout.h"

namespace neap::torture {
namespace {

constexpr double kStallChance = 0.25;
constexpr const char* kContested = "contested";
// A change that was cut off may still be on its way to the catalog for this long.
constexpr Duration kLateSwap = 10s;

std::optional<catalog::Node> Registered(Cluster& cluster, const NodeName& host) {
  const std::string key = catalog::layout::NodeKey(host);
  const io::Consensus::Value value = cluster.world().consensus().Get(key);
  if (!value) return std::nullopt;
  const auto node = catalog::layout::FromValue<std::optional<catalog::Node>>(key, *value).value();
  return node && node->removed ? std::nullopt : node;
}

Task<Result<>> Soon(io::Runtime& runtime, Task<Result<>> task) {
  co_await io::Sleep(runtime,
                     runtime.random().Between(0s, runtime.random().Chance(0.5) ? 5ms : 1s));
  co_return co_await task;
}

}  // namespace

Rivals::Rivals(Cluster& cluster, Markers& markers)
    : cluster_(cluster),
      markers_(markers),
      runtime_(cluster.outside().runtime()),
      desk_(cluster, kStallChance) {}

void Rivals::Start() {
  if (runtime_.random().Chance(cluster_.setup().chore_share / 2)) scope_.Spawn(Play());
}

Task<> Rivals::Play() {
  Random& random = runtime_.random();
  while (true) {
    co_await io::Sleep(runtime_, random.Between(0s, cluster_.setup().storm / 8));
    const Tenant& tenant = cluster_.tenants()[random.Below(cluster_.tenants().size())];
    Node& one = cluster_.AnyHost();
    const Node& other = cluster_.AnyHost();
    switch (random.Below(6)) {
      case 0:
        co_await Race(Purge(tenant), Purge(tenant));
        break;
      case 1:
        co_await Race(DrainAndUndrain(one.name()), DrainAndUndrain(other.name()));
        break;
      case 2:
        co_await Race(Create(), RemoveAndRejoin(one));
        break;
      case 3:
        co_await Race(Create(), Create());
        break;
      case 4:
        co_await Race(Drop(), Create());
        break;
      default:
        co_await Race(Drop(), PurgeNamesakes());
    }
  }
}

Task<> Rivals::Race(Task<Result<>> first, Task<Result<>> second) {
  std::vector<Task<Result<>>> both;
  both.push_back(std::move(first));
  both.push_back(Soon(runtime_, std::move(second)));
  (void)co_await WhenAll(std::move(both));
  Rare<"torture: two operators raced">();
}

Task<Result<>> Rivals::Purge(const Tenant& tenant) {
  const Instant asked = cluster_.world().WallTime();
  NEAP_CO_LET(const admin::Purge purge,
              co_await desk_.Run("db purge " + tenant.name, [&](Session& session) {
                return admin::PurgeDatabase(session, tenant.name, false);
              }));
  requested_[tenant.id] = std::max(requested_[tenant.id], purge.requested);
  if (verdict_ && purge.done()) {
    verdict_ = markers_.CheckClaim(purge.view.record, purge.requested,
                                   "db purge says that it is done", asked);
  }
  co_return {};
}

Task<Result<>> Rivals::DrainAndUndrain(NodeName host) {
  (void)co_await desk_.Run("host drain " + host,
                           [&](Session& session) { return admin::Drain(session, host); });
  co_return co_await desk_.Run("host undrain " + host,
                               [&](Session& session) { return admin::Undrain(session, host); });
}

Task<Result<>> Rivals::RemoveAndRejoin(Node& host) {
  if (host.destroyed || cluster_.catalog_lost) co_return {};
  host.removed = true;
  if (co_await desk_.Run("host remove " + host.name(), [&](Session& session) {
        return admin::RemoveNode(session, host.name());
      })) {
    Rare<"torture: a host was removed, to rejoin later">();
    co_await io::Sleep(runtime_, runtime_.random().Between(0s, 10s));
    Restart(host);
  }
  co_return {};
}

// One that is down will be started by whoever stopped it.
void Rivals::Restart(Node& host) {
  if (!host.enabled || host.destroyed) return;
  spdlog::info("OPERATOR restarts {}", host.name());
  cluster_.Stop(host, false);
  cluster_.Start(host);
}

Task<Result<>> Rivals::Create() {
  std::vector<admin::Created> created;
  co_return co_await desk_.Run("db create contested", [&](Session& session) {
    return admin::CreateDatabases(session, {.names = {kContested}}, created);
  });
}

Task<Result<>> Rivals::Drop() {
  co_return co_await desk_.Run("db drop contested", [](Session& session) -> Task<Result<>> {
    NEAP_CO_LET(const catalog::Database record, co_await session.Find(kContested));
    NEAP_CO_TRY(co_await admin::DropDatabase(session, record.id));
    co_return {};
  });
}

Task<Result<>> Rivals::PurgeNamesakes() {
  const int losses = cluster_.catalog_losses;
  const Instant asked = cluster_.world().WallTime();
  std::vector<catalog::Database> dropped = cluster_.Records();
  std::erase_if(dropped, [](const auto& one) { return one.name != kContested || !one.dropped; });
  NEAP_CO_TRY(co_await desk_.Run("db purge --wait contested", [](Session& session) {
    return admin::PurgeDatabase(session, kContested, true);
  }));
  for (const catalog::Database& namesake : dropped) {
    if (!verdict_ || losses != cluster_.catalog_losses) break;
    for (const catalog::Holder& holder : namesake.holders) {
      const Node& host = cluster_.Host(holder.host);
      const replication::Replica* replica = host.Find(namesake.id);
      // A copy of a host that has started in its place answers for it.
      if (host.removed || asked < host.excused_until || replica == nullptr ||
          !replica->store().PurgedThrough())
        continue;
      verdict_ =
          Fail(ErrorKind::kDamaged, "db purge --wait overlooked a namesake\non {}", holder.host);
    }
  }
  co_return {};
}

Result<> Rivals::Check() const {
  NEAP_TRY(verdict_);
  // A rebuild puts back only what the hosts had heard.
  if (cluster_.catalog_losses > 0 || scope_.empty()) return {};
  for (const auto& [id, requested] : requested_) {
    if (cluster_.Record(id)->settings.purge_before >= requested) continue;
    return Fail(ErrorKind::kDamaged, "a purge request was undone");
  }
  const auto open = std::ranges::count_if(cluster_.hosts(), [this](const Node* host) {
    const std::optional<catalog::Node> node = Registered(cluster_, host->name());
    return node && !node->draining;
  });
  if (std::cmp_less(open, cluster_.setup().cluster.replicas)) {
    return Fail(ErrorKind::kDamaged, "drains left too few hosts\n{} are open", open);
  }
  const auto live = std::ranges::count_if(cluster_.Records(), [](const catalog::Database& one) {
    return one.name == kContested && !one.dropped;
  });
  if (live > 1) return Fail(ErrorKind::kDamaged, "two databases have one name");
  return {};
}

Task<> Rivals::TidyUp() {
  if (std::ranges::none_of(cluster_.hosts(), &Node::removed)) co_return;
  for (const Duration wait : {Duration::zero(), kLateSwap}) {
    co_await io::Sleep(runtime_, wait);
    for (Node* host : cluster_.hosts()) {
      if (host->removed && !Registered(cluster_, host->name())) Restart(*host);
    }
  }
}

}  // namespace neap::torture
