#include "admin/salvage.h"

#include <algorithm>
#include <map>

#include "admin/partitions.h"
#include "admin/verify.h"
#include "admin/waiting.h"
#include "base/units.h"
#include "host/copies/shared_files.h"
#include "host/custody/files_folder.h"
#include "purge/former_folders.h"

namespace neap::admin {
namespace {

constexpr Duration kFailoverLimit = 5s;
constexpr Duration kLookPause = 200ms;
constexpr std::size_t kMostFailovers = 10;

Failure MayHaveSoundCopy(const NodeName& host) {
  return Fail(ErrorKind::kUnavailable,
              "{} did not answer, and may have a sound copy. Bring it back, or remove it with "
              "`neap host remove`",
              host);
}

Result<> CheckNoFolderReplaced(const Verification& verification) {
  for (const auto& [host, verified] : verification.replicas) {
    for (const std::string& problem : verified.problems) {
      if (problem.starts_with(host::kNotItsFiles))
        return Fail(ErrorKind::kUnavailable, "{}: {}", host, problem);
    }
  }
  return {};
}

Task<Result<catalog::Database>> ReadLive(Cluster& cluster, DbId id) {
  NEAP_CO_LET(catalog::Database record,
              co_await cluster.Persevere([&] { return cluster.catalog().Get(id); }));
  NEAP_CO_TRY(StillThere(record));
  co_return record;
}

Task<bool> HasNewPrimary(Cluster& cluster, const catalog::Database& seen) {
  const Uptime deadline = cluster.runtime().Now() + kFailoverLimit;
  while (cluster.runtime().Now() < deadline) {
    co_await io::Sleep(cluster.runtime(), kLookPause);
    const auto record = co_await ReadLive(cluster, seen.id);
    if (!record) break;
    if (record->config.epoch != seen.config.epoch) co_return true;
  }
  co_return false;
}

Task<Result<std::vector<FileId>>> LostFilesOf(Cluster& cluster, const catalog::Database& record) {
  const std::vector<NodeName> members = Members(record);
  const Verification verification = co_await VerifyReplicas(cluster, record.id, members);
  std::map<FileId, std::size_t> damaged_copies;
  for (const NodeName& host : members) {
    const auto verified = verification.replicas.find(host);
    if (verified == verification.replicas.end()) co_return MayHaveSoundCopy(host);
    for (const FileId file : verified->second.damaged_files) ++damaged_copies[file];
  }
  std::vector<FileId> lost;
  for (const auto& [file, copies] : damaged_copies) {
    if (copies == members.size()) lost.push_back(file);
  }
  if (lost.empty()) co_return lost;
  NEAP_CO_TRY(CheckNoFolderReplaced(verification));
  // A former member may have the files too.
  const DatabaseView view = co_await View(cluster, record);
  std::vector<NodeName> former;
  for (const catalog::Holder& holder : record.holders) {
    if (IsMember(record, holder.host)) continue;
    if (view.Unseen(holder.host)) co_return MayHaveSoundCopy(holder.host);
    if (view.replicas.contains(holder.host)) former.push_back(holder.host);
  }
  const Verification of_former = co_await VerifyReplicas(cluster, record.id, former);
  for (const NodeName& host : former) {
    if (!of_former.replicas.contains(host)) co_return MayHaveSoundCopy(host);
  }
  NEAP_CO_TRY(CheckNoFolderReplaced(of_former));
  // So may a disk that is not mounted. A host that was removed has been given up.
  for (const catalog::Holder& entry : view.record.removed) {
    const auto folder = purge::FormerFolder::Of(entry);
    if (!folder || cluster.directory().Removed(folder->host)) continue;
    co_return Fail(ErrorKind::kUnavailable,
                   "{0} no longer finds its data folder {1}, which may have a sound copy. Start it "
                   "on that folder or, if that is gone, with `--give-up-folder {1}`",
                   folder->host, ToString(folder->id));
  }
  co_return lost;
}

// It passes over the files of other partitions.
Task<Result<>> SalvagePartition(Cluster& cluster, DbId id, const std::vector<FileId>& files,
                                SalvageReport& total) {
  for (std::size_t failovers = 0;;) {
    NEAP_CO_LET(const catalog::Database record, co_await ReadLive(cluster, id));
    const NodeName& primary = record.config.primary;
    Result<engine::Salvaged> one = co_await WhileAlive(
        cluster, primary, cluster.Call(primary, host::Salvage{record.id, files}, kLongCall));
    if (one) {
      total.files += one->files;
      total.lost_bytes += one->lost_bytes;
      if (one->files == 0) co_return {};
      cluster.Report(fmt::format("salvaged {} of {} files", total.files, files.size()));
      continue;
    }
    const ErrorKind kind = one.error().kind;
    const bool may_pass = kind == ErrorKind::kUnavailable || kind == ErrorKind::kUnknown;
    total.uncounted = total.uncounted || (may_pass && total.files < files.size());
    if (may_pass && ++failovers <= kMostFailovers && co_await HasNewPrimary(cluster, record))
      continue;
    if (total.files > 0) {
      one.error().message += fmt::format(". The keys in {} of its data were given up before that",
                                         FormatSize(total.lost_bytes));
    }
    if (total.uncounted)
      one.error().message += ". Keys may have been given up that are not counted";
    co_return Failure(std::move(one.error()));
  }
}

}  // namespace

Task<Result<std::vector<FileId>>> FindLostFiles(Cluster& cluster, std::string name) {
  NEAP_CO_LET(const Partitions partitions, co_await FindPartitions(cluster, std::move(name)));
  std::vector<FileId> all;
  NEAP_CO_TRY(co_await ForEachPartition(partitions.size(), [&](std::size_t i) -> Task<Result<>> {
    NEAP_CO_LET(const std::vector<FileId> lost, co_await LostFilesOf(cluster, partitions[i]));
    all.insert(all.end(), lost.begin(), lost.end());
    co_return {};
  }));
  co_return all;
}

Task<Result<SalvageReport>> SalvageFiles(Cluster& cluster, std::string name,
                                         std::vector<FileId> files) {
  NEAP_CO_LET(const Partitions partitions, co_await FindPartitions(cluster, std::move(name)));
  // A partition that gives a file up takes its copies from those that share it.
  if (partitions.size() > 1 && !files.empty() && cluster.runtime().format() >= Format::kV7) {
    for (const catalog::Database& record : partitions) {
      const NodeName& primary = record.config.primary;
      NEAP_CO_TRY(co_await WhileAlive(
          cluster, primary, cluster.Call(primary, host::MendFiles{record.id, files}, kLongCall)));
    }
  }
  SalvageReport total;
  for (const catalog::Database& record : partitions) {
    NEAP_CO_TRY(co_await SalvagePartition(cluster, record.id, files, total));
  }
  co_return total;
}

}  // namespace neap::admin
