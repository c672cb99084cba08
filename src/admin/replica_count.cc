#include "admin/replica_count.h"

#include <algorithm>

#include "admin/waiting.h"
#include "control/placement.h"

namespace neap::admin {
namespace {

Task<Result<catalog::Database>> CheckHasReplicas(Cluster& cluster, DbId id, std::size_t replicas) {
  NEAP_CO_LET(DatabaseView view, co_await ViewNow(cluster, id));
  const catalog::Database& record = view.record;
  NEAP_CO_TRY(StillThere(record));
  if (record.wanted.size() != replicas) {
    co_return Fail(ErrorKind::kInvalid, "'{}' has since been set to {} replicas", record.name,
                   record.wanted.size());
  }
  if (std::ranges::is_permutation(record.config.in_sync, record.wanted) &&
      view.LiveCopies() == replicas && view.serving()) {
    co_return std::move(view.record);
  }
  const auto away =
      std::ranges::find_if(record.wanted, [&](auto& one) { return view.Unseen(one); });
  const std::string why = away == record.wanted.end()
                              ? Outstanding(view)
                              : fmt::format("{} does not answer, or its folder has failed", *away);
  co_return NotYet("'{}' is to have {} replicas: {}", record.name, replicas,
                   why.empty() ? "a replica is catching up or leaving" : why);
}

}  // namespace

Task<> ReplicaCounter::ConsultHosts() {
  const std::vector<NodeName> hosts = cluster_.Names(catalog::Role::kHost);
  const auto reports = co_await cluster_.CallAll(hosts, host::DescribeLoad{});
  for (std::size_t i = 0; i < hosts.size(); ++i) {
    map_.SetUp(hosts[i], reports[i].has_value());
    if (reports[i]) map_.SetLoad(hosts[i], reports[i]->load, reports[i]->nearly_full);
  }
}

Result<> ReplicaCounter::Set(catalog::Database& record, std::size_t replicas) {
  map_.SetNodes(cluster_.directory().nodes());  // Some may have been drained meanwhile.
  map_.Set(record);
  const std::optional<control::HostList> hosts = control::PlaceCopies(map_, record.id, replicas);
  if (!hosts) {
    return Fail(ErrorKind::kInvalid,
                "'{}' can't have {} replicas: too few other hosts are up and not drained",
                record.name, replicas);
  }
  map_.SetWanted(record.id, *hosts);
  record.wanted = map_.Names(*hosts);
  return {};
}

Task<Result<catalog::Database>> AwaitReplicas(Cluster& cluster, DbId id, std::size_t replicas) {
  co_return co_await cluster.Persevere([&] { return CheckHasReplicas(cluster, id, replicas); });
}

}  // namespace neap::admin
