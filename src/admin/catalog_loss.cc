#include "admin/catalog_loss.h"

#include <fmt/format.h>

#include <algorithm>

#include "catalog/layout.h"

namespace neap::admin {
namespace {

using catalog::Wholeness;

constexpr const char* kRemedy = "Run `neap catalog rebuild`";
constexpr const char* kInDoubt =
    "is empty, and no host answers that can say whether it was lost. Start the hosts and, if it "
    "was, run `neap catalog rebuild`";

// Empty if they have nothing that a blank catalog lacks.
Task<Result<std::string>> WhatHostsHave(Cluster& cluster, const Survey& survey,
                                        const Recalled& recalled) {
  for (const HostView& host : survey.hosts) {
    if (host.report && host.report->replicas > 0) co_return "databases that the hosts have";
  }
  if (recalled.settings != catalog::ClusterSettings{}) co_return "the cluster's settings";
  for (const NodeName& name : recalled.forgotten) {
    // It may only have registered since the directory was read.
    NEAP_CO_LET(const auto node,
                co_await cluster.catalog().consensus().Get(catalog::layout::NodeKey(name)));
    if (!node) co_return "nodes that the hosts remember";
  }
  co_return "";
}

// A host on a new disk has nothing either, and the databases may be on silent hosts that the
// catalog never knew. Those have yet to start, unless more disks were lost than a database can
// survive.
bool EnoughAnswer(Cluster& cluster, const Survey& survey) {
  std::size_t answers = 0;
  bool any_unknown = false;
  for (const HostView& host : survey.hosts) {
    answers += host.report ? 1 : 0;
    any_unknown |= !host.report && !cluster.directory().Knows(host.node.name);
  }
  return !any_unknown || answers >= survey.settings.ReplicasOfNew();
}

}  // namespace

Task<Result<std::string>> FindLoss(Cluster& cluster, const Survey& survey,
                                   const Recalled& recalled) {
  NEAP_CO_LET(const std::string lacking, co_await WhatHostsHave(cluster, survey, recalled));
  // After the hosts, who may have told of what a new catalog has only just been given.
  NEAP_CO_LET(const Wholeness wholeness,
              co_await catalog::ReadWholeness(cluster.catalog().consensus()));
  if (wholeness == Wholeness::kRebuilding)
    co_return fmt::format("was lost, and its rebuild was cut off or is running. {}", kRemedy);
  if (wholeness != Wholeness::kBlank) co_return "";
  if (!lacking.empty()) co_return fmt::format("was lost: it lacks {}. {}", lacking, kRemedy);
  co_return EnoughAnswer(cluster, survey) ? "" : kInDoubt;
}

Task<Result<>> CheckNotLost(Cluster& cluster) {
  co_return co_await cluster.Persevere([&]() -> Task<Result<>> {
    NEAP_CO_LET(const Wholeness wholeness,
                co_await catalog::ReadWholeness(cluster.catalog().consensus()));
    if (!MayBeLost(wholeness)) co_return {};
    const Survey survey = co_await SurveyNodes(cluster);
    NEAP_CO_TRY(survey.catalog);
    if (survey.loss.empty()) co_return {};
    co_return Fail(ErrorKind::kInvalid, "the catalog {} first", survey.loss);
  });
}

bool SurelyLost(const Survey& survey) { return !survey.loss.empty() && survey.loss != kInDoubt; }

Result<> CheckSettingsKnown(const Survey& survey) {
  NEAP_TRY(CheckAnyAnswer(survey));
  if (survey.settings_known && survey.loss != kInDoubt) return {};
  return Fail(ErrorKind::kUnavailable, "no host tells of the cluster's settings, and {}",
              survey.catalog ? "the catalog " + survey.loss : survey.catalog.error().message);
}

}  // namespace neap::admin
