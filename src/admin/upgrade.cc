#include "admin/upgrade.h"

#include <fmt/format.h>

#include "admin/storing.h"
#include "admin/waiting.h"
#include "base/version.h"
#include "catalog/forerunners.h"
#include "catalog/machines.h"

namespace neap::admin {
namespace {

constexpr std::size_t kStragglersNamed = 5;
constexpr std::size_t kWaitsAtOnce = 32;

// The catalog must have every database that the operator is to be asked about.
Result<> CheckNoStrays(const Survey& survey) {
  for (const HostView& host : survey.hosts) {
    if (!host.report || host.report->strays == 0) continue;
    return Fail(ErrorKind::kInvalid,
                "{} has databases that the catalog does not know. Run `neap catalog rebuild` first",
                host.node.name);
  }
  return {};
}

Task<Result<>> PrepareHosts(Cluster& cluster) {
  const std::vector<NodeName> hosts = cluster.Names(catalog::Role::kHost);
  const auto answers = co_await cluster.CallAll(hosts, host::PrepareForFormat{kNewestFormat});
  for (std::size_t i = 0; i < hosts.size(); ++i) {
    if (answers[i]) continue;
    co_return NotYet("{} is not ready for the new format: {}", hosts[i],
                     answers[i].error().message);
  }
  co_return {};
}

Task<Result<>> PutInForce(Cluster& cluster, std::vector<ExpiryAnswers> answers) {
  NEAP_CO_LET(const auto records, co_await StoreAnswers(cluster, std::move(answers)));
  co_return co_await ForEach(records.size(), kWaitsAtOnce, [&](std::size_t i) -> Task<Result<>> {
    Result<> heard = co_await AwaitHeard(cluster, records[i]);
    if (heard) heard = co_await AwaitStored(cluster, records[i]);
    const bool dropped = !heard && heard.error().kind == ErrorKind::kNotFound;
    co_return dropped ? Result<>() : heard;
  });
}

Task<Result<>> CheckHostsRose(Cluster& cluster) {
  const Survey survey = co_await SurveyNodes(cluster);
  for (const HostView& host : survey.hosts) {
    if (host.report && host.report->format < kNewestFormat) {
      co_return NotYet("{} has yet to hear of the new format", host.node.name);
    }
  }
  co_return {};
}

}  // namespace

Upgrade UpgradeOf(const Survey& survey) {
  Upgrade upgrade{survey.format};
  if (upgrade.finished()) return upgrade;
  const auto consider = [&](const catalog::Node& node, const auto& report) {
    if (report && NewestFormatOf(report->version) == kNewestFormat) return;
    upgrade.stragglers.push_back({node.name, report ? report->version : ""});
  };
  for (const HostView& host : survey.hosts) consider(host.node, host.report);
  for (const WorkerView& worker : survey.workers) consider(worker.node, worker.stats);
  return upgrade;
}

Task<Upgrade> InspectUpgrade(Cluster& cluster) {
  const Survey survey = co_await SurveyNodes(cluster);
  Upgrade upgrade = UpgradeOf(survey);
  if (upgrade.finished()) co_return upgrade;
  std::vector<NodeName> hosts;
  for (const HostView& host : survey.hosts) {
    if (!host.report) {
      upgrade.maybe_prepared.push_back(host.node.name);
    } else if (NewestFormatOf(host.report->version) == kNewestFormat) {
      hosts.push_back(host.node.name);
    }
  }
  const auto formats = co_await cluster.CallAll(hosts, host::DescribePreparation{});
  for (std::size_t i = 0; i < hosts.size(); ++i) {
    if (!formats[i]) upgrade.maybe_prepared.push_back(hosts[i]);
    if (formats[i] && *formats[i] > upgrade.format) upgrade.prepared.push_back(hosts[i]);
  }
  co_return upgrade;
}

std::string DescribeStragglers(const Upgrade& upgrade) {
  std::vector<std::string> parts;
  for (const auto& [name, version] : upgrade.stragglers) {
    if (parts.size() == kStragglersNamed) {
      parts.push_back(fmt::format("and {} more", upgrade.stragglers.size() - parts.size()));
      break;
    }
    parts.push_back(version.empty() ? name + " does not answer"
                                    : fmt::format("{} runs {}", name, version));
  }
  return fmt::format("{}", fmt::join(parts, ", "));
}

Task<Result<Upgrade>> FinishUpgrade(Cluster& cluster, AskAboutExpiries ask) {
  const Survey survey = co_await SurveyNodes(cluster);
  NEAP_CO_TRY(survey.catalog);
  if (!cluster.directory_complete()) {
    co_return Fail(ErrorKind::kInvalid,
                   "the catalog does not know every node, so some may be old. Start those that "
                   "have never run, or run `neap catalog rebuild` if it was lost");
  }
  const Upgrade upgrade = UpgradeOf(survey);
  if (!upgrade.stragglers.empty()) {
    co_return Fail(ErrorKind::kInvalid,
                   "the upgrade can't be finished: {}. Start each on version {}, or remove it",
                   DescribeStragglers(upgrade), Version());
  }
  if (!upgrade.finished()) {
    NEAP_CO_TRY(CheckNoStrays(survey));
    NEAP_CO_TRY(catalog::CheckNotMixed(cluster.nodes(), cluster.catalog().consensus().Addresses()));
    NEAP_CO_LET(auto answers, co_await AskAboutDatabases(cluster, upgrade.format, std::move(ask)));
    // From here on no host can go back, so the records may have fields of the new format.
    NEAP_CO_TRY(co_await cluster.Persevere([&] { return PrepareHosts(cluster); }));
    NEAP_CO_TRY(co_await PutInForce(cluster, std::move(answers)));
    // One may have been cloned or restored meanwhile.
    NEAP_CO_TRY(co_await AskAboutDatabases(cluster, upgrade.format, CheckAnswered));
  } else {
    NEAP_CO_TRY(co_await CheckSameAnswers(cluster, std::move(ask)));
  }
  NEAP_CO_TRY(
      co_await cluster.Persevere([&] { return cluster.catalog().RaiseFormat(kNewestFormat); }));
  NEAP_CO_TRY(co_await cluster.Persevere([&] { return CheckHostsRose(cluster); }));
  NEAP_CO_TRY(co_await cluster.Persevere([&] { return ListOldForerunners(cluster.catalog()); }));
  co_return Upgrade{kNewestFormat};
}

Result<> RequireFormat(Cluster& cluster, Format format, std::string_view what) {
  if (cluster.runtime().format() >= format) return {};
  return Fail(ErrorKind::kInvalid, "{} needs format {}. Run `neap upgrade --finish` first", what,
              NumberOf(format));
}

}  // namespace neap::admin
