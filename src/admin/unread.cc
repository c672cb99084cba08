#include "admin/unread.h"

#include <algorithm>
#include <set>

#include "admin/abandoned_splits.h"
#include "catalog/layout.h"
#include "catalog/partitions.h"

namespace neap::admin {
namespace {

using catalog::FolderHistory;
using catalog::KnownFolder;
using enum purge::Unread::Why;

void AddIfUnread(purge::Kinship& kinship, const NodeName& host,
                 const Result<host::HostReport>& report) {
  if (!report || report->has_unread_folder) kinship.Add({host, report ? kUnreadable : kSilent});
  if (report && report->files_replaced) kinship.Add({host, kFilesReplaced});
}

// One that takes part is a new member, which the record was read too soon to list.
void AddIfUncounted(purge::Kinship& kinship, const catalog::Database& record, const NodeName& host,
                    const host::ReplicaReport& replica) {
  if (replica.purged_through && replica.role == host::Role::kNone && !replica.InFailedFolder() &&
      !Holds(record, host)) {
    kinship.AddUncounted(record.id, host);
  }
}

// It has links to its parent's files, or keys from those.
void AddStrayChild(purge::Kinship& kinship, const DatabaseView& stray) {
  if (PartitionNumber(stray.record) == 0) return;
  for (const auto& [host, replica] : stray.replicas) {
    if (replica.purged_through) kinship.AddUncounted(WholeId(stray.record), host);
  }
}

bool InUse(const KnownFolder& folder) { return folder.state == KnownFolder::State::kInUse; }

// For a host that has no history, as if it last ran version 0.3.
Task<Result<std::vector<catalog::FolderId>>> LastUsedFolders(Cluster& cluster, NodeName host) {
  NEAP_CO_LET(const auto known, co_await catalog::ReadFolders(cluster.catalog().consensus(), host));
  co_return known ? known->used : std::vector<catalog::FolderId>(1, catalog::kFurtherFolders);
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

Task<Result<std::vector<purge::Unread>>> ReadUnread(Cluster& cluster, const catalog::Marks& marks) {
  NEAP_CO_LET(const auto histories,
              co_await catalog::ListFolderHistories(cluster.catalog().consensus()));
  const catalog::Directory& directory = cluster.directory();
  std::set<purge::Unread> unread;
  for (const auto& [host, history] : histories) {
    for (purge::Unread& folders : purge::UnreadOf(host, history, directory.Find(host) != nullptr))
      unread.insert(std::move(folders));
  }
  if (marks.rebuilt) {
    for (const auto& [name, node] : directory.nodes()) {
      if (node.role == catalog::Role::kHost && !histories.contains(name))
        unread.insert({name, kUntold});
    }
  }
  // A rebuild did without these, and their histories were lost with the catalog.
  for (const NodeName& host : marks.unheard) {
    if (directory.Find(host) == nullptr)
      unread.insert({host, directory.Removed(host) ? kRemoved : kSilent});
  }
  co_return std::vector(unread.begin(), unread.end());
}

void AddUnread(const Cluster& cluster, const Survey& survey, purge::Kinship& kinship) {
  for (const HostView& host : survey.hosts) {
    // A whole catalog lacks only those that have never run.
    if (survey.catalog && !cluster.directory().Knows(host.node.name)) continue;
    AddIfUnread(kinship, host.node.name, host.report);
  }
  for (const DatabaseView& view : survey.databases) {
    for (const auto& [host, replica] : view.replicas)
      AddIfUncounted(kinship, view.record, host, replica);
    if (survey.catalog && !view.in_catalog) AddStrayChild(kinship, view);
  }
  for (const purge::Unread& unread : survey.unread) kinship.Add(unread);
}

Task<> AskFormerHolders(Cluster& cluster, std::span<const catalog::Database> partitions,
                        purge::Kinship& kinship) {
  const std::vector<NodeName> hosts = cluster.Names(catalog::Role::kHost);
  (void)co_await ForEach(hosts.size(), kCallsAtOnce, [&](std::size_t i) -> Task<Result<>> {
    host::DescribeReplicas question;
    bool holds = false;
    std::map<DbId, const catalog::Database*> records;
    for (const catalog::Database& record : partitions) {
      if (Holds(record, hosts[i])) {
        holds = true;
        continue;
      }
      if (!cluster.directory().Knows(hosts[i]) || !kinship.MayHaveHeld(record, hosts[i])) continue;
      question.ids.push_back(record.id);
      records[record.id] = &record;
    }
    if (records.empty() && !holds) co_return {};
    Result<host::HostReport> report = co_await cluster.Call(hosts[i], host::DescribeHost{});
    if (report && !question.ids.empty()) {
      auto replicas = co_await cluster.Call(hosts[i], std::move(question));
      if (!replicas) report = Failure(replicas.error());
      for (const auto& replica : std::move(replicas).value_or(host::DescribeReplicas::Reply{})) {
        if (records.contains(replica.id))
          AddIfUncounted(kinship, *records[replica.id], hosts[i], replica);
      }
    }
    for (const catalog::Database& record : partitions) {
      if (!report) break;
      const Result<bool> stray = co_await HasStrayChild(cluster, hosts[i], record);
      if (stray.value_or(true)) kinship.AddUncounted(record.id, hosts[i]);
    }
    AddIfUnread(kinship, hosts[i], report);
    co_return {};
  });
}

Task<Result<std::vector<KnownFolder>>> NoteRemoval(Cluster& cluster, NodeName host) {
  std::vector<KnownFolder> clean;
  // An earlier run of the command has got past this.
  if (cluster.directory().Removed(host)) co_return clean;
  const Result<host::HostReport> report = co_await cluster.Call(host, host::DescribeHost{});
  const bool read = report && !report->has_unread_folder;
  NEAP_CO_LET(const auto last_used, co_await LastUsedFolders(cluster, host));
  NEAP_CO_TRY(co_await EditHistory(cluster, host, [&](FolderHistory& history) {
    history.removed_unread = !read;
    if (read) std::ranges::copy_if(history.folders, std::back_inserter(clean), InUse);
    if (read || std::ranges::any_of(history.folders, InUse)) return;
    // Its next start clears `removed_unread`, and only these then show what it has not found.
    for (const catalog::FolderId id : last_used) history.folders.push_back({id});
  }));
  if (read) NEAP_CO_TRY(co_await cluster.catalog().SetUnheard(host, false));
  co_return clean;
}

Task<Result<bool>> LeavesUnread(Cluster& cluster, NodeName host) {
  NEAP_CO_LET(const auto history,
              co_await catalog::ReadFolderHistory(cluster.catalog().consensus(), host));
  if (history) co_return !purge::UnreadOf(host, *history, /*listed=*/false).empty();
  NEAP_CO_LET(const catalog::Marks marks, co_await cluster.catalog().ReadMarks());
  co_return marks.unheard.contains(host);
}

Task<Result<>> RecallUnreadRemoval(Cluster& cluster, NodeName host) {
  return EditHistory(cluster, std::move(host), [](FolderHistory& history) {
    // If it rejoins, nothing shows that it has brought all of the folders that it had.
    if (history.folders.empty()) history.folders.push_back({catalog::kFurtherFolders});
    history.removed_unread = true;
  });
}

Task<Result<>> ForgetClean(Cluster& cluster, NodeName host, std::vector<KnownFolder> clean) {
  if (clean.empty()) co_return {};
  const std::string key = catalog::layout::NodeKey(host);
  NEAP_CO_LET(const auto stored, co_await cluster.catalog().consensus().Get(key));
  if (!stored) co_return {};
  NEAP_CO_LET(const auto node,
              catalog::layout::FromValue<std::optional<catalog::Node>>(key, *stored));
  if (node && !node->removed) co_return {};  // It has rejoined.
  co_return co_await EditHistory(cluster, host, [&](FolderHistory& history) {
    for (const KnownFolder& folder : clean) std::erase(history.folders, folder);
  });
}

Task<Result<>> ForgetFolders(Cluster& cluster, NodeName host) {
  NEAP_CO_TRY(co_await cluster.catalog().SetUnheard(host, false));
  co_return co_await EditHistory(cluster, std::move(host),
                                 [](FolderHistory& history) { history = {}; });
}

}  // namespace neap::admin
