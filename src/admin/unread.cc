#include "admin/unread.h"

#include <algorithm>

namespace neap::admin {
namespace {

using catalog::FolderHistory;
using enum purge::Unread::Why;

void AddIfUnread(purge::Kinship& kinship, const NodeName& host,
                 const Result<host::HostReport>& report) {
  if (!report || report->has_unread_folder) kinship.Add({host, report ? kUnreadable : kSilent});
}

// One that takes part is a new member, which the record was read too soon to list.
void AddIfUncounted(purge::Kinship& kinship, const catalog::Database& record, const NodeName& host,
                    const host::ReplicaReport& replica) {
  if (replica.purged_through && replica.role == host::Role::kNone && !replica.InFailedFolder() &&
      !Holds(record, host)) {
    kinship.AddUncounted(record.id, host);
  }
}

template <class Change>
Task<Result<>> EditHistory(Cluster& cluster, NodeName host, Change change) {
  io::Consensus& consensus = cluster.catalog().consensus();
  NEAP_CO_LET(const auto known, co_await catalog::ReadFolderHistory(consensus, host));
  FolderHistory next = known.value_or(FolderHistory{});
  change(next);
  if (next == known.value_or(FolderHistory{})) co_return {};
  co_return co_await catalog::ReplaceFolderHistory(consensus, host, known, std::move(next));
}

}  // namespace

Task<Result<>> AddUnread(Cluster& cluster, const Survey& survey, purge::Kinship& kinship) {
  for (const HostView& host : survey.hosts) {
    // A whole catalog lacks only those that have never run.
    if (survey.catalog && !cluster.directory().Knows(host.node.name)) continue;
    AddIfUnread(kinship, host.node.name, host.report);
  }
  for (const DatabaseView& view : survey.databases) {
    for (const auto& [host, replica] : view.replicas)
      AddIfUncounted(kinship, view.record, host, replica);
  }
  if (!survey.catalog) co_return {};
  NEAP_CO_LET(const auto histories,
              co_await catalog::ListFolderHistories(cluster.catalog().consensus()));
  for (const auto& [host, history] : histories) {
    const bool listed = cluster.directory().Find(host) != nullptr;
    for (purge::Unread& unread : purge::UnreadOf(host, history, listed))
      kinship.Add(std::move(unread));
  }
  co_return {};
}

Task<> AskFormerHolders(Cluster& cluster, const catalog::Database& record,
                        purge::Kinship& kinship) {
  std::vector<NodeName> hosts = cluster.Names(catalog::Role::kHost);
  std::erase_if(hosts, [&](const NodeName& host) {
    return !cluster.directory().Knows(host) || !kinship.MayHaveHeld(record, host);
  });
  (void)co_await ForEach(hosts.size(), kCallsAtOnce, [&](std::size_t i) -> Task<Result<>> {
    Result<host::HostReport> report = co_await cluster.Call(hosts[i], host::DescribeHost{});
    if (report) {
      const auto replicas = co_await cluster.Call(hosts[i], host::DescribeReplicas{{record.id}});
      if (!replicas) report = Failure(replicas.error());
      if (replicas && !replicas->empty())
        AddIfUncounted(kinship, record, hosts[i], replicas->front());
    }
    AddIfUnread(kinship, hosts[i], report);
    co_return {};
  });
}

Task<Result<>> NoteRemoval(Cluster& cluster, NodeName host) {
  // An earlier run of the command has got past this.
  if (cluster.directory().Removed(host)) co_return {};
  const Result<host::HostReport> report = co_await cluster.Call(host, host::DescribeHost{});
  const bool read = report && !report->has_unread_folder;
  co_return co_await EditHistory(cluster, host, [read](FolderHistory& history) {
    history.removed_unread = !read;
    std::erase_if(history.folders, [read](const catalog::KnownFolder& folder) {
      return read && folder.state == catalog::KnownFolder::State::kInUse;
    });
  });
}

Task<Result<>> ForgetFolders(Cluster& cluster, NodeName host) {
  return EditHistory(cluster, std::move(host), [](FolderHistory& history) { history = {}; });
}

}  // namespace neap::admin
