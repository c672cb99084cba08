#include "insight/catalog_store.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/units.h"

namespace neap::insight {
namespace {

constexpr double kNearlyFullShare = 0.8;

}  // namespace

std::vector<Finding> CheckCatalogStore(const admin::Survey& survey) {
  std::vector<Finding> findings;
  // With no quorum every member complains, and the catalog's own finding says more.
  if (!survey.catalog) return findings;
  const auto& members = survey.catalog_members;
  const auto up = std::ranges::count_if(members, [](const auto& one) { return one.up; });
  const bool can_spare_one = 2 * (up - 1) > std::ssize(members);
  for (const io::Consensus::Member& member : members) {
    const auto add = [&](Severity severity, const std::string& what, std::string remedy) {
      findings.push_back({severity,
                          "etcd",
                          fmt::format("etcd's member at {} {}.", member.address, what),
                          std::move(remedy),
                          {member.address}});
    };
    if (!member.up) {
      add(can_spare_one ? Severity::kWarning : Severity::kProblem,
          fmt::format("does not answer{}",
                      can_spare_one ? "" : ", and with one more lost nothing can fail over"),
          "Start it or, if its machine is gone, run `neap etcd replace`.");
    } else if (!member.alarms.empty()) {
      add(Severity::kProblem, fmt::format("reports: {}", fmt::join(member.alarms, "; ")),
          "See \"Mend etcd\" in the runbook.");
    } else if (static_cast<double>(member.file_bytes) >
               kNearlyFullShare * static_cast<double>(member.quota_bytes)) {
      add(Severity::kWarning,
          fmt::format("has used {} of its quota of {}", FormatSize(member.file_bytes),
                      FormatSize(member.quota_bytes)),
          "See \"Mend etcd\" in the runbook.");
    }
  }
  const auto is_elsewhere = [&](const admin::HostView& host) {
    return catalog::MachineOf(host.node) != catalog::MachineOf({.peer = members.front().address});
  };
  if (members.size() == 1 && std::ranges::any_of(survey.hosts, is_elsewhere)) {
    findings.push_back({Severity::kProblem,
                        "etcd",
                        "etcd has one member, though the cluster is on several machines. If its "
                        "folder went back, acknowledged writes could be lost.",
                        "Run `neap init` again, with five or three machines in --etcd.",
                        {members.front().address}});
  }
  return findings;
}

}  // namespace neap::insight
