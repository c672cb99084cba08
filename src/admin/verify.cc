#include "admin/verify.h"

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

}  // namespace

Task<Result<Verification>> VerifyDatabase(Cluster& cluster, std::string name) {
  NEAP_CO_LET(const catalog::Database record, co_await cluster.Find(std::move(name)));
  const std::vector<NodeName> members = Members(record);
  std::vector<Task<Result<host::Verified>>> calls;
  calls.reserve(members.size());
  for (const NodeName& host : members) {
    calls.push_back(
        WhileAlive(cluster, host, cluster.Call(host, host::Verify{record.id}, kLongCall)));
  }
  Scope progress;
  for (const NodeName& host : members) progress.Spawn(ShowProgress(cluster, host));
  auto replies = co_await WhenAll(std::move(calls));

  Verification verification;
  for (std::size_t i = 0; i < members.size(); ++i) {
    if (!replies[i]) {
      verification.problems.push_back(replies[i].error().message);
      continue;
    }
    for (const std::string& problem : replies[i]->problems) {
      verification.problems.push_back(fmt::format("{}: {}", members[i], problem));
    }
    verification.replicas[members[i]] = std::move(*replies[i]);
  }
  Compare(verification);
  co_return verification;
}

}  // namespace neap::admin
