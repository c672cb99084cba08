#include "admin/verify.h"

#include "admin/partitions.h"
#include "admin/waiting.h"

namespace neap::admin {
namespace {

// Replicas that have committed as far as each other must have the same files.
void Compare(Verification& verification) {
  std::map<LogIndex, NodeName> first_at;
  for (const auto& [host, verified] : verification.replicas) {
    const NodeName& other = first_at.try_emplace(verified.committed, host).first->second;
    if (verified.manifest_checksum != verification.replicas.at(other).manifest_checksum) {
      verification.problems.push_back(fmt::format(
          "{} and {} have different files as of log entry {}", other, host, verified.committed));
    }
  }
}

Task<> ShowProgress(Cluster& cluster, NodeName host) {
  for (std::optional<std::uint64_t> first, last;;) {
    if (const auto report = co_await cluster.Call(host, host::DescribeHost{})) {
      const std::uint64_t read = report->verified_bytes.value_or(0);
      first = first.value_or(read);
      if (std::exchange(last, read).value_or(read) != read) {
        cluster.Report(fmt::format("{} has read {}", host, FormatSize(read - *first)));
      }
    }
    co_await io::Sleep(cluster.runtime(), 500ms);
  }
}

void Add(Verification& whole, const Verification& one, std::uint32_t number) {
  for (const std::string& problem : one.problems) {
    whole.problems.push_back(fmt::format("partition {}: {}", number, problem));
  }
  for (const auto& [host, verified] : one.replicas) {
    host::Verified& sum = whole.replicas[host];
    sum.files += verified.files;
    sum.bytes += verified.bytes;
    std::ranges::copy(verified.problems, std::back_inserter(sum.problems));
    std::ranges::copy(verified.damaged_files, std::back_inserter(sum.damaged_files));
  }
}

using Readings = std::map<NodeName, Result<host::Verified>>;

Task<Readings> Read(Cluster& cluster, DbId id, std::vector<NodeName> hosts) {
  std::vector<Task<Result<host::Verified>>> calls;
  calls.reserve(hosts.size());
  for (const NodeName& host : hosts)
    calls.push_back(WhileAlive(cluster, host, cluster.Call(host, host::Verify{id}, kLongCall)));
  Scope progress;
  for (const NodeName& host : hosts) progress.Spawn(ShowProgress(cluster, host));
  auto replies = co_await WhenAll(std::move(calls));
  Readings readings;
  for (std::size_t i = 0; i < hosts.size(); ++i) readings.emplace(hosts[i], std::move(replies[i]));
  co_return readings;
}

Verification Judge(const Readings& readings) {
  Verification verification;
  for (const auto& [host, reading] : readings) {
    if (!reading) {
      verification.problems.push_back(reading.error().message);
      continue;
    }
    for (const std::string& problem : reading->problems)
      verification.problems.push_back(fmt::format("{}: {}", host, problem));
    verification.replicas[host] = *reading;
  }
  Compare(verification);
  return verification;
}

bool IsSurplus(const catalog::Database& record, const NodeName& host) {
  const std::vector<NodeName>& in_sync = record.config.in_sync;
  return in_sync.size() >= record.wanted.size() && std::ranges::count(in_sync, host) == 0;
}

}  // namespace

Task<Verification> VerifyReplicas(Cluster& cluster, DbId id, std::vector<NodeName> hosts) {
  co_return Judge(co_await Read(cluster, id, std::move(hosts)));
}

// One that joins during the reading is read next.
Task<Result<Verification>> VerifyPartition(Cluster& cluster, catalog::Database record) {
  if (record.origin && record.config.in_sync.empty())
    co_return Fail(ErrorKind::kUnavailable, "'{}' is a copy that has yet to get its data",
                   record.name);
  for (Readings readings;;) {
    std::erase_if(readings, [&](const auto& reading) { return IsSurplus(record, reading.first); });
    std::vector<NodeName> unread = Members(record);
    std::erase_if(unread, [&](const NodeName& host) {
      return readings.contains(host) || IsSurplus(record, host);
    });
    if (unread.empty()) co_return Judge(readings);
    readings.merge(co_await Read(cluster, record.id, std::move(unread)));
    // Without the catalog, all that was read counts.
    Result<catalog::Database> now =
        co_await io::WithTimeout(cluster.runtime(), kQuickCall, cluster.catalog().Get(record.id));
    if (now) record = *std::move(now);
    NEAP_CO_TRY(StillThere(record));
  }
}

Task<Result<Verification>> VerifyDatabase(Cluster& cluster, std::string name) {
  NEAP_CO_LET(const Partitions partitions, co_await FindPartitions(cluster, name));
  if (!partitions.front().partition || catalog::NumberInName(name))
    co_return co_await VerifyPartition(cluster, partitions.front());
  Verification whole;
  if (const Result<> complete = CheckComplete(partitions); !complete)
    whole.problems.push_back(complete.error().message);
  NEAP_CO_TRY(co_await ForEachPartition(partitions.size(), [&](std::size_t i) -> Task<Result<>> {
    // One that is being split off has nothing to read yet, which is no reason to skip the others.
    const Result<Verification> one = co_await VerifyPartition(cluster, partitions[i]);
    if (!one && one.error().kind != ErrorKind::kUnavailable) co_return Failure(one.error());
    Add(whole, one ? *one : Verification{.problems = {one.error().message}},
        PartitionNumber(partitions[i]));
    co_return {};
  }));
  co_return whole;
}

}  // namespace neap::admin
