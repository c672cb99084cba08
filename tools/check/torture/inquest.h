// tools/check/torture/inquest.h: checks that operators are told the truth about a lasting fault.
//
// It finds out for itself whether each database takes writes, flushes and purges, and what is wrong
// with each machine. Then `status`, `why` and `doctor` must each report a database that is failing,
// must name something that really is wrong, and must blame nothing that is sound.
#pragma once

#include <map>
#include <set>
#include <string>

#include "admin/cluster.h"
#include "insight/finding.h"
#include "torture/markers.h"

namespace neap::torture {

class Inquest {
 public:
  // Starts writing to each database through each host.
  Inquest(Cluster& cluster, const Markers& markers);

  // How long a fault must have lasted for every symptom to show.
  [[nodiscard]] Duration incubation() const;
  // A database that has lost data may wait for an operator with no machine at fault.
  Task<Result<>> Hold(bool data_was_lost);

 private:
  enum class Symptom : std::uint8_t { kNoWrites, kNoFlushes, kNoPurge };
  using Symptoms = std::set<Symptom>;
  struct Reports;

  Task<> Probe(Tenant tenant, Address host);
  Task<Result<>> UnlessItServes(Tenant tenant, Result<> verdict);
  [[nodiscard]] Symptoms Examine(const Tenant& tenant) const;
  Task<Reports> Ask(admin::Cluster& session);
  [[nodiscard]] Result<> Judge(const Tenant& tenant, Symptom symptom, const Reports& reports,
                               bool needs_cause) const;

  Cluster& cluster_;
  const Markers& markers_;
  io::Runtime& runtime_;
  std::map<DbId, Uptime> last_write_;
  Scope probes_;
};

}  // namespace neap::torture
