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
#include "torture/probes.h"

namespace neap::torture {

class Inquest {
 public:
  // Starts writing to each database through each host.
  Inquest(Cluster& cluster, const Markers& markers);

  // How long a fault must have lasted before Hold, for every symptom to show.
  [[nodiscard]] Duration incubation() const;
  Task<Result<>> Hold();

 private:
  enum class Symptom : std::uint8_t { kNoWrites, kNoFlushes, kNoPurge };
  using Symptoms = std::set<Symptom>;
  struct Reports;

  [[nodiscard]] Symptoms Examine(const Tenant& tenant) const;
  Task<Reports> Ask(admin::Cluster& session);
  [[nodiscard]] Result<> Judge(const Tenant& tenant, Symptom symptom, const Reports& reports) const;

  Cluster& cluster_;
  const Markers& markers_;
  io::Runtime& runtime_;
  Probes writes_{cluster_, Probes::Kind::kWrite};
};

}  // namespace neap::torture
