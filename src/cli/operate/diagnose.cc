// cli/operate/diagnose.cc: `neap why` and `neap doctor`, which say what is wrong and what to do.
#include <fmt/format.h>

#include <algorithm>
#include <span>

#include "admin/partitions.h"
#include "admin/proof.h"
#include "cli/commands.h"
#include "cli/operate/insight_output.h"
#include "insight/doctor.h"
#include "insight/splits.h"
#include "insight/why.h"

namespace neap::cli {
namespace {

using insight::Finding;
using insight::Severity;

std::string Name(Severity severity) {
  constexpr std::array kNames = {"note", "warning", "problem"};
  return kNames.at(static_cast<std::size_t>(severity));
}

struct WhyOptions : OperatingOptions {
  std::string name;
};

Task<Result<Outcome>> Why(admin::Cluster& cluster, const WhyOptions& options) {
  NEAP_CO_LET(admin::Survey survey, co_await admin::SurveyAround(cluster, options.name));
  survey.databases = co_await admin::Prove(cluster, std::move(survey.databases));
  co_return WhyOf(options.name, survey.databases, survey);
}

Task<Result<Outcome>> Doctor(admin::Cluster& cluster, const OperatingOptions& /*options*/) {
  const admin::Survey survey = co_await admin::SurveyFleet(cluster);
  NEAP_CO_TRY(admin::CheckAnyAnswer(survey));
  const insight::Health health = insight::Assess(survey);
  const std::vector<Finding> findings = insight::Diagnose(survey, health);
  const std::size_t hosts = health.hosts - health.hosts_down.size();
  const std::size_t problems = std::ranges::count(findings, Severity::kProblem, &Finding::severity);

  Outcome outcome{
      {{"time", TimeJson(survey.taken)},
       {"checked",
        {{"hosts", hosts}, {"workers", health.pool.up}, {"databases", health.databases}}},
       {"findings", FindingsJson(findings)}},
      FindingsText(findings)};
  outcome.text += fmt::format("{}Checked {}, {} and {}: {}, {}.\n", findings.empty() ? "" : "\n",
                              Count(hosts, "host"), Count(health.pool.up, "worker"),
                              Count(health.databases, "database"), Count(problems, "problem"),
                              Count(findings.size() - problems, "warning"));
  if (!health.pool.capacity)
    outcome.text +=
        "The pool's size was not checked: it has no cap, and has done too little to measure.\n";
  if (problems > 0)
    outcome.result = Fail(ErrorKind::kUnavailable, "found {}", Count(problems, "problem"));
  co_return outcome;
}

}  // namespace

std::string SomeOf(const std::vector<std::string>& names) {
  constexpr std::size_t kMostNamed = 3;
  const std::span named(names.data(), std::min(names.size(), kMostNamed));
  const std::size_t rest = names.size() - named.size();
  return fmt::format("{}{}", fmt::join(named, ", "),
                     rest > 0 ? fmt::format(" and {} more", rest) : "");
}

Json FindingsJson(const std::vector<Finding>& findings) {
  Json json = Json::array();
  for (const auto& [severity, topic, what, remedy, names] : findings) {
    json.push_back({{"severity", Name(severity)},
                    {"topic", topic},
                    {"what", what},
                    {"remedy", remedy},
                    {"names", names}});
  }
  return json;
}

std::string FindingsText(const std::vector<Finding>& findings) {
  Table table;
  for (const auto& [severity, topic, what, remedy, names] : findings) {
    table.Add({Name(severity), what});
    if (names.size() > 1)
      table.Add({"", fmt::format("Likewise {}.", SomeOf({names.begin() + 1, names.end()}))});
    if (!remedy.empty()) table.Add({"", "-> " + remedy});
  }
  return table.Text();
}

namespace {

Outcome WhyOfOne(const admin::DatabaseView& view, const admin::Survey& survey) {
  const insight::Explanation explanation = insight::Explain(view, survey);
  const Duration interval = view.record.settings.interval;
  const std::string unknown = WhyUnknown(view);
  Outcome outcome{WithPurged({{"name", view.record.name},
                              {"time", TimeJson(view.asked)},
                              {"primary", view.record.config.primary},
                              {"interval_s", ToSeconds(interval)},
                              {"findings", FindingsJson(explanation.findings)},
                              {"families", Json::array()}},
                             view),
                  fmt::format("{}\n{} is rewritten every {}, and purged through {}{}{}.\n",
                              FindingsText(explanation.findings), view.record.name,
                              FormatDuration(interval), PurgedText(view).append(ClockRemark(view)),
                              unknown.empty() ? "" : ": ", unknown)};
  Table table({"FAMILY", "SLICES", "NEXT REWRITE", "WHY THEN"});
  for (const auto& [family, why] : explanation.rewrites) {
    table.Add({family.name, std::to_string(family.slices),
               TimeText(family.next_rewrite, view.asked), why});
    outcome.json["families"].push_back({{"name", family.name},
                                        {"bytes", family.bytes},
                                        {"slices", family.slices},
                                        {"phase", family.phase},
                                        {"next_rewrite", TimeJson(family.next_rewrite)},
                                        {"deadline", TimeJson(family.next_deadline)},
                                        {"why", why}});
  }
  if (!explanation.rewrites.empty()) outcome.text += "\n" + table.Text();
  return outcome;
}

// A finding that several partitions share is told once, of the first.
std::vector<Finding> FindingsOf(const admin::WholeView& whole, const admin::Survey& survey) {
  std::vector<Finding> all = insight::ExplainSplits(whole);
  std::ranges::move(insight::FindHotSlots(whole, survey.hot_partitions), std::back_inserter(all));
  if (const std::string why = whole.WhyIncomplete(); !why.empty()) {
    all.push_back({Severity::kProblem, "incomplete", fmt::format("It is incomplete: {}.", why)});
  }
  for (const admin::DatabaseView* view : whole.partitions) {
    const std::string name = catalog::PartitionName(whole.name(), PartitionNumber(view->record));
    insight::Explanation explained = insight::Explain(*view, survey);
    for (Finding& finding : explained.findings) {
      if (finding.topic == "ok") continue;
      const auto alike = std::ranges::find_if(all, [&](const Finding& other) {
        return other.topic == finding.topic && other.severity == finding.severity &&
               other.names.back() != name;
      });
      if (alike != all.end()) {
        alike->names.push_back(name);
        continue;
      }
      finding.what = fmt::format("{}: {}", name, finding.what);
      finding.names = {name};
      all.push_back(std::move(finding));
    }
  }
  if (all.empty()) return insight::Explain(whole.front(), survey).findings;
  std::ranges::sort(all, insight::Precedes);
  return all;
}

}  // namespace

Outcome WhyOf(const std::string& name, std::span<const admin::DatabaseView> views,
              const admin::Survey& survey) {
  if (!views.front().record.partition || catalog::NumberInName(name))
    return WhyOfOne(views.front(), survey);
  const admin::WholeView whole = Wholes(views).front();
  const std::vector<Finding> findings = FindingsOf(whole, survey);
  const Duration interval = whole.front().record.settings.interval;
  const std::string why = whole.WhyUnknown();
  return {WithPurged({{"name", name},
                      {"time", TimeJson(whole.front().asked)},
                      {"primary", Json()},
                      {"interval_s", ToSeconds(interval)},
                      {"findings", FindingsJson(findings)},
                      {"families", Json::array()}},
                     whole),
          fmt::format("{}\n{} is rewritten every {}, and purged through {}{}{}{}.\nEach of its "
                      "partitions has a schedule of its own: see `neap why {}`.\n",
                      FindingsText(findings), name, FormatDuration(interval), PurgedText(whole),
                      ClockRemark(whole.front()), why.empty() ? "" : ": ", why,
                      catalog::PartitionName(name, PartitionNumber(whole.LeastPurged().record)))};
}

void AddDiagnoseCommands(CLI::App& neap) {
  auto [why, options] = AddOperation(
      neap, "why", "Explain a database's next rewrite, or its trouble", Why, Needs::kNothing);
  why.add_option("name", options.name, "The database")->required();
  AddOperation(neap, "doctor", "Check clocks, disks, limits, the pool, placement and versions",
               Doctor, Needs::kNothing);
}

}  // namespace neap::cli
