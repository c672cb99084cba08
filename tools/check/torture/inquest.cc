#include "torture/inquest.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/rare.h"
#include "insight/doctor.h"
#include "insight/why.h"
#include "torture/culprits.h"

namespace neap::torture {
namespace {

using insight::Finding;
using Findings = std::vector<Finding>;

// For every probe to have learnt that it is to hurry.
constexpr Duration kLead = 1s;
// A symptom counts once it has gone this far past what is promised.
constexpr Duration kGrace = 3s;
constexpr Duration kNoWritesFor = 10s;

// For each symptom: what it is called, and the topics that tell of it.
struct Telling {
  std::string_view symptom;
  std::set<std::string> topics;
};
const std::array<Telling, 3> kTellings = {{
    {"takes no writes", {"unavailable", "stalled"}},
    {"does not flush", {"unavailable", "stalled", "unflushed"}},
    {"does not purge", {"late", "unknown", "catching_up"}},
}};

std::string Text(const Findings& findings) {
  std::string text;
  for (const Finding& finding : findings)
    text += fmt::format("\n{}: {}", finding.topic, finding.what);
  return text;
}

}  // namespace

struct Inquest::Reports {
  admin::Survey survey;
  insight::Health health;
  Findings doctor;
  std::map<DbId, Findings> why;
};

Inquest::Inquest(Cluster& cluster, const Markers& markers)
    : cluster_(cluster), markers_(markers), runtime_(cluster.outside().runtime()) {}

Duration Inquest::incubation() const {
  const Duration interval = cluster_.setup().cluster.defaults.interval;
  return interval + schedule::Allowance(interval) + 2 * kGrace - kLead;
}

Inquest::Symptoms Inquest::Examine(const Tenant& tenant) const {
  Symptoms symptoms;
  if (runtime_.Now() - writes_.Last(tenant) > kNoWritesFor) symptoms.insert(Symptom::kNoWrites);

  const Duration interval = cluster_.setup().cluster.defaults.interval;
  const Instant now = cluster_.world().WallTime();
  const Instant deadline = now - interval - schedule::Allowance(interval) - kGrace;
  if (!markers_.CheckClaim({.id = tenant.id}, deadline, "")) symptoms.insert(Symptom::kNoPurge);

  const auto stuck = [&](const NodeName& name) {
    const replication::Replica* replica = cluster_.Host(name).Find(tenant.id);
    return replica != nullptr &&
           replica->store().OldestUnflushed().value_or(now) < now - interval - 2 * kGrace;
  };
  const Result<catalog::Database> record = cluster_.Record(tenant.id);
  if (record && stuck(record->config.primary)) symptoms.insert(Symptom::kNoFlushes);
  return symptoms;
}

Task<Inquest::Reports> Inquest::Ask(admin::Cluster& session) {
  Reports reports{.survey = co_await admin::SurveyFleet(session)};
  reports.health = insight::Assess(reports.survey);
  reports.doctor = insight::Diagnose(reports.survey, reports.health);
  for (const Tenant& tenant : cluster_.tenants()) {
    if (const auto around = co_await admin::SurveyAround(session, tenant.name)) {
      reports.why[tenant.id] = insight::Explain(around->databases.front(), *around).findings;
    }
  }
  co_return reports;
}

Result<> Inquest::Judge(const Tenant& tenant, Symptom symptom, const Reports& reports) const {
  const Telling& telling = kTellings.at(static_cast<std::size_t>(symptom));
  const auto silent = [&](std::string_view command, std::string_view about, const Findings& said) {
    return Fail(ErrorKind::kDamaged, "a database {}, and {} does not say {}\n{}{}", telling.symptom,
                command, about, tenant.name, Text(said));
  };
  const Culprits culprits(cluster_);
  const auto check_cause = [&](std::string_view command, const Findings& said) -> Result<> {
    const auto names = [&](const Finding& finding) {
      // A pool that crawls is cause enough, and any other fault may be harmless.
      if (symptom == Symptom::kNoPurge && culprits.SlowPoolNamedBy(finding)) return true;
      // The cause of a catch-up is an outage that is over, whatever else is wrong by now.
      return culprits.NamedBy(finding) ||
             (symptom == Symptom::kNoPurge && finding.topic == "catching_up" &&
              (finding.names.empty() || std::ranges::count(finding.names, tenant.name) > 0));
    };
    if (!culprits.evident() || std::ranges::any_of(said, names)) return {};
    return silent(command, "why", said);
  };

  // With neither the catalog nor its hosts in sight, all that can be said is that some are missing.
  const bool in_sight = std::ranges::any_of(
      reports.survey.databases, [&](const auto& view) { return view.record.id == tenant.id; });
  if (!in_sight && reports.health.complete) return silent("status", "that it is missing", {});
  const auto tells = [&](const Finding& finding) {
    return telling.topics.contains(finding.topic) &&
           (finding.names.empty() || std::ranges::count(finding.names, tenant.name) > 0);
  };
  // These are the lists that `status` prints.
  const Findings status = insight::Ailments(reports.health);
  if (in_sight && std::ranges::none_of(status, tells)) return silent("status", "so", status);
  if (in_sight && std::ranges::none_of(reports.doctor, tells)) {
    return silent("doctor", "so", reports.doctor);
  }
  NEAP_TRY(check_cause("doctor", reports.doctor));
  // Otherwise it failed, saying that it could reach nothing.
  if (const auto why = reports.why.find(tenant.id); why != reports.why.end()) {
    if (std::ranges::none_of(why->second, tells)) return silent("why", "so", why->second);
    NEAP_TRY(check_cause("why", why->second));
  }
  Rare<"torture: a failing database was reported">();
  return {};
}

Task<Result<>> Inquest::Hold() {
  // A database may come back a moment before the reports are asked for, and then they are right.
  writes_.Hurry();
  co_await io::Sleep(runtime_, kLead);
  spdlog::info("OPERATOR status, doctor and why");
  std::map<DbId, Symptoms> before;
  for (const Tenant& tenant : cluster_.tenants()) before[tenant.id] = Examine(tenant);

  admin::Cluster::Options options;
  for (const auto& nodes : {cluster_.hosts(), cluster_.workers()}) {
    for (const Node* node : nodes) options.seeds.push_back(node->record);
  }
  sim::Machine& desk = cluster_.outside();
  admin::Cluster session(runtime_, desk.network(), desk.consensus(), std::move(options));
  const Reports reports = co_await Ask(session);

  const Culprits culprits(cluster_);
  for (const Finding& finding : reports.doctor) {
    if (!culprits.WrongedBy(finding)) continue;
    co_return Fail(ErrorKind::kDamaged, "doctor blames what is sound: {}{}", finding.topic,
                   Text({finding}));
  }
  for (const Tenant& tenant : cluster_.tenants()) {
    for (const Symptom symptom : Examine(tenant)) {
      if (before[tenant.id].contains(symptom)) NEAP_CO_TRY(Judge(tenant, symptom, reports));
    }
  }
  co_return {};
}

}  // namespace neap::torture
