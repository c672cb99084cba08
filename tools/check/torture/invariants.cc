#include "torture/invariants.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "base/checksum.h"
#include "files/common.h"

namespace neap::torture {
namespace {

template <class... Args>
Failure Broken(fmt::format_string<Args...> format, Args&&... args) {
  return Fail(ErrorKind::kDamaged, format, std::forward<Args>(args)...);
}

Result<> CheckSettled(const Cluster& cluster, const catalog::Database& record) {
  const catalog::Config& config = record.config;
  for (const NodeName& name : catalog::Members(record)) {
    const replication::Replica* replica = cluster.Host(name).Find(record.id);
    if (replica == nullptr) return Broken("a member has no replica\n{}", name);
    if (const std::string why = replica->Obstacle(); !why.empty())
      return Broken("{}\non {}", why, name);
    if (!replica->store().sound() || replica->store().holdings().missing_files() > 0) {
      return Broken("a member has not caught up\n{}", name);
    }
  }
  if (!record.dropped && !catalog::Settled(record)) {
    return Broken("the configuration is not the wanted one\n{} leads {}, but {} are wanted",
                  config.primary, fmt::join(config.in_sync, ", "), fmt::join(record.wanted, ", "));
  }
  if (record.holders.size() > catalog::Members(record).size()) {
    return Broken("a former member is still a holder");
  }
  return {};
}

Result<> CheckFiles(const Node& host, const replication::Context& folder) {
  std::map<std::string, FileInfo> live;
  std::set<std::string> checkpoints;
  for (const auto& [id, replica] : host.ReplicasIn(folder)) {
    if (!replica->store().member()) continue;
    checkpoints.insert("checkpoints/" + files::NameOf<1>({static_cast<std::uint64_t>(id)}));
    for (const FileInfo& file : engine::Files(replica->store().history().manifest())) {
      live["files/" + files::NameOf<2>({static_cast<std::uint64_t>(id),
                                        static_cast<std::uint64_t>(file.id)})] = file;
    }
  }
  const sim::Disk& disk = host.machine.disk(folder.folder);
  std::uint64_t named_bytes = 0;
  for (const std::string& path : disk.Paths()) {
    named_bytes += disk.Contents(path).size();
    if (const auto file = live.extract(path)) {
      if (Checksum(disk.Contents(path)) == file.mapped().checksum) continue;
      return Broken("a file is still damaged\n{} on {}", path, host.name());
    }
    const bool orphan = path.starts_with("checkpoints/") && !checkpoints.contains(path);
    if (orphan || path.starts_with("files/") || path.ends_with(files::kPartSuffix)) {
      return Broken("a file was leaked\n{} on {}", path, host.name());
    }
  }
  if (!live.empty()) return Broken("a file is missing\n{} on {}", live.begin()->first, host.name());
  if (disk.UsedBytes() > named_bytes) {
    return Broken("a removed file takes space\non {}, among {}", host.name(),
                  fmt::join(disk.Search(""), ", "));
  }
  return {};
}

}  // namespace

Result<> Agreement::Check(const Cluster& cluster) {
  for (const Node* host : cluster.hosts()) {
    if (host->host == nullptr) continue;
    for (replication::Replicas& shard : host->shards()) {
      if (shard.context().counters.malformed_messages == 0) continue;
      return Broken("a replica broke the protocol\n{} refused its message", host->name());
    }
    for (const auto& [id, replica] : host->replicas()) {
      const replication::Store& store = replica->store();
      if (!store.sound() || IsFalseStart(*host, store)) continue;
      NEAP_TRY(Check(*host, store));
    }
  }
  return {};
}

// Until its first commit, a copy of another database may be started again from a later one. The
// replica that began it before keeps what it began with, until the primary reaches it.
bool Agreement::IsFalseStart(const Node& host, const replication::Store& store) {
  const catalog::Config& config = store.record().config;
  if (config.in_sync.empty()) return true;
  std::uint64_t& first = first_epochs_.try_emplace(store.id(), config.epoch).first->second;
  first = std::min(first, config.epoch);
  if (std::ranges::count(config.in_sync, host.name()) > 0) return false;
  const replication::History& history = store.history();
  return history.committed() == history.base() && history.last().epoch < first;
}

Result<> Agreement::Check(const Node& host, const replication::Store& store) {
  const replication::History& history = store.history();
  const LogIndex last = history.committed();
  const LogIndex compared = std::exchange(compared_through_[{store.id(), host.name()}], last);
  if (compared == last) return {};
  const auto differs = [&](std::string_view what, LogIndex index) {
    return Broken("replicas disagree on {}\n{} of {}, on {}", what, index, store.record().name,
                  host.name());
  };
  for (LogIndex index = std::max(compared, history.base()) + 1; index <= last; ++index) {
    const replication::Entry& entry = history.at(index);
    const replication::Entry& first =
        entries_.try_emplace({store.id(), index}, entry).first->second;
    if (first.epoch != entry.epoch || first.time != entry.time || first.body != entry.body) {
      return differs("an entry", index);
    }
  }
  const engine::Manifest& manifest = history.manifest();
  if (manifests_.try_emplace({store.id(), last}, manifest).first->second != manifest) {
    return differs("a manifest", last);
  }
  return {};
}

bool LeasesAreVoid(const Node& host) {
  const sim::Runtime& runtime = host.machine.runtime();
  const std::optional<Uptime> still = runtime.stood_still_at();
  return still && runtime.Now() < *still + replication::kLease;
}

Result<> CheckLeases(const Cluster& cluster) {
  std::multimap<DbId, replication::Primary*> primaries;
  for (const Node* host : cluster.hosts()) {
    if (host->host == nullptr || LeasesAreVoid(*host)) continue;
    for (const auto& [id, replica] : host->replicas()) {
      if (replica->primary() != nullptr) primaries.emplace(id, replica->primary());
    }
  }
  for (const auto& [id, earlier] : primaries) {
    for (auto [other, end] = primaries.equal_range(id); other != end; ++other) {
      replication::Primary& later = *other->second;
      if (&later != earlier && earlier->epoch() <= later.epoch() && earlier->leased() &&
          later.engine() != nullptr) {
        return Broken("two primaries serve at once\nin epochs {} and {}", earlier->epoch(),
                      later.epoch());
      }
    }
  }
  return {};
}

Result<> CheckGivenUp(const Cluster& cluster) {
  for (const Node* host : cluster.hosts()) {
    if (host->host == nullptr || !host->host->replicas().all_opened()) continue;
    for (const replication::Context& folder : host->host->replicas().contexts()) {
      if (folder.failure || !host->GaveUp(host->machine.disk(folder.folder))) continue;
      return Broken("a host uses a folder that was given up\n{} of {}", folder.path, host->name());
    }
  }
  return {};
}

Result<> CheckSettled(const Cluster& cluster) {
  for (const catalog::Database& record : cluster.Records()) {
    if (const Result<> settled = CheckSettled(cluster, record); !settled) {
      return Broken("{}, for {}", settled.error().message, record.name);
    }
  }
  return {};
}

Result<> CheckFiles(const Cluster& cluster) {
  for (const Node* host : cluster.hosts()) {
    if (host->destroyed) continue;
    if (host->host == nullptr) return Broken("a host is down\n{}", host->name());
    for (const replication::Context& folder : host->host->replicas().contexts()) {
      NEAP_TRY(CheckFiles(*host, folder));
    }
  }
  return {};
}

}  // namespace neap::torture
