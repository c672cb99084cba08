#include "insight/credentials.h"

#include <fmt/format.h>

#include "base/units.h"
#include "insight/suspects.h"

namespace neap::insight {
namespace {

constexpr Duration kWarnWithin = std::chrono::days(30);
constexpr Duration kUrgentWithin = std::chrono::days(7);

}  // namespace

std::vector<Finding> CheckCredentials(const admin::Survey& survey) {
  Suspects ending;
  Suspects unusable;
  const auto check = [&](const NodeName& name, const io::CredentialsReport& report) {
    if (!report.trouble.empty()) {
      unusable.Add(
          name, 0, Severity::kProblem,
          fmt::format("{} can't use its credentials' files, and would not start again: {}.", name,
                      report.trouble));
    }
    if (!report.ends || *report.ends - survey.taken > kWarnWithin) return;
    const Duration left = *report.ends - survey.taken;
    ending.Add(name, -ToSeconds(left),
               left > kUrgentWithin ? Severity::kWarning : Severity::kProblem,
               fmt::format("A certificate of {} {} at {}.", name, left > 0s ? "ends" : "ended",
                           FormatTime(*report.ends)));
  };
  for (const admin::HostView& host : survey.hosts) {
    if (host.report) check(host.node.name, host.report->credentials);
  }
  for (const admin::WorkerView& worker : survey.workers) {
    if (worker.stats) check(worker.node.name, worker.stats->credentials);
  }
  std::vector<Finding> findings;
  ending.Report(findings, "certificates",
                "Run `neap credentials renew`, or replace the certificate for tenants.");
  ending = {};
  for (const io::Consensus::Member& member : survey.catalog_members) {
    check("etcd's member at " + member.address, {member.certificate_ends});
  }
  ending.Report(findings, "certificates",
                "Run `neap credentials renew`, and copy it the new files.");
  ending = {};
  check("this operator", {survey.own_certificate_ends});
  ending.Report(findings, "certificates",
                "Run `neap credentials renew`, and copy the new files here.");
  unusable.Report(findings, "credentials", "Copy the whole of its credentials folder again.");
  return findings;
}

}  // namespace neap::insight
