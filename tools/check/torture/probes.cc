#include "torture/probes.h"

#include <algorithm>

#include "redis/client.h"

namespace neap::torture {
namespace {

constexpr Duration kGap = 1s;
constexpr Duration kHurriedGap = 10ms;
constexpr Duration kPatience = 5s;

}  // namespace

Probes::Probes(Cluster& cluster, Kind kind) : cluster_(cluster), kind_(kind) {
  for (const Tenant& tenant : cluster.tenants()) {
    for (const Node* host : cluster.hosts()) {
      last_[{tenant.id, host->name()}] = began_;
      scope_.Spawn(Run(tenant, *host));
    }
  }
}

Uptime Probes::Last(const Tenant& tenant) const {
  Uptime last = began_;
  for (const Node* host : cluster_.hosts()) last = std::max(last, Last(tenant, *host));
  return last;
}

// A scan has to read files. Writes go to the markers' family, which nothing else reads.
Task<> Probes::Run(Tenant tenant, const Node& host) {
  const auto gap = [&] {
    return hurried_ && runtime_.Now() - Last(tenant) > kPatience ? kHurriedGap : kGap;
  };
  for (std::uint64_t count = 0;; co_await io::Sleep(runtime_, gap())) {
    redis::Client client(runtime_, cluster_.outside().network(), host.record.client);
    if (!co_await client.LogIn(tenant.name, tenant.password, kPatience)) continue;
    Result<redis::Reply> reply;
    if (kind_ == Kind::kRead) {
      reply = co_await client.Call({"SCAN", "0"}, kPatience);
    } else {
      (void)co_await client.Call({"SELECT", std::to_string(tenant.families)}, kPatience);
      reply = co_await client.Call({"SET", fmt::format("{}-{}", host.name(), ++count), "up"},
                                   kPatience);
    }
    if (reply && reply->kind != redis::Reply::Kind::kError) {
      last_[{tenant.id, host.name()}] = runtime_.Now();
    }
  }
}

}  // namespace neap::torture
