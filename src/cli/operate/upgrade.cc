// cli/operate/upgrade.cc: `neap upgrade`.
#include "admin/upgrade.h"
#include "base/version.h"
#include "cli/commands.h"
#include "cli/operate/operating.h"

namespace neap::cli {
namespace {

struct UpgradeOptions : OperatingOptions {
  bool finish = false;
};

Outcome Describe(const admin::Upgrade& upgrade) {
  Outcome outcome{{{"format", NumberOf(upgrade.format)},
                   {"newest_format", NumberOf(kNewestFormat)},
                   {"finished", upgrade.finished()},
                   {"waiting_for", Json::array()}},
                  fmt::format("The cluster writes format {}", NumberOf(upgrade.format))};
  if (upgrade.finished()) {
    outcome.text += ", the newest. There is nothing left to upgrade.\n";
    return outcome;
  }
  outcome.text += ", so a node can still go back to the earlier release.\n";
  if (upgrade.stragglers.empty()) {
    outcome.text += fmt::format(
        "Every node is ready. `neap upgrade --finish` moves to format {}, with no way back.\n",
        NumberOf(kNewestFormat));
    return outcome;
  }
  Table table({"NODE", "VERSION"});
  for (const auto& [name, version] : upgrade.stragglers) {
    table.Add({name, version.empty() ? "unknown: it does not answer" : version});
    outcome.json["waiting_for"].push_back(
        {{"name", name}, {"version", version.empty() ? Json() : Json(version)}});
  }
  outcome.text += fmt::format("Start these on version {}, one at a time, or remove them:\n\n{}",
                              Version(), table.Text());
  return outcome;
}

Task<Result<Outcome>> Upgrade(admin::Cluster& cluster, const UpgradeOptions& options) {
  if (options.finish) co_return (co_await admin::FinishUpgrade(cluster)).map(Describe);
  co_return Describe(admin::UpgradeOf(co_await admin::SurveyNodes(cluster)));
}

}  // namespace

void AddUpgradeCommand(CLI::App& neap) {
  auto [command, options] =
      AddOperation(neap, "upgrade", "Show how far a rolling upgrade is, or finish it", Upgrade);
  // Brings in the fixes that need the newest format; there is no figure. It is off since it ends
  // the way back to the earlier release. Turn it on once every node runs this one, and you mean to
  // keep it. See journal/formats.md.
  command.add_flag("--finish", options.finish,
                   "Move to the newest format. No node can go back afterwards");
  AddTimeoutFlag(command, options);
}

}  // namespace neap::cli
