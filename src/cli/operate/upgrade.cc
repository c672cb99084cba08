// cli/operate/upgrade.cc: `neap upgrade`.
#include "admin/upgrade.h"

#include "admin/migration.h"
#include "base/version.h"
#include "cli/commands.h"
#include "cli/local/local_layout.h"
#include "cli/operate/all_stopped.h"
#include "cli/operate/old_expiries.h"
#include "cli/operate/operating.h"

namespace neap::cli {
namespace {

struct UpgradeOptions : OperatingOptions {
  bool finish = false;
  bool offline = false;
  bool all_stopped = false;
  std::optional<std::string> dir;
  OldExpiriesFlag old_expiries;
};

std::string DescribeWayBack(const admin::Upgrade& upgrade) {
  if (!upgrade.prepared.empty()) {
    return fmt::format(", but no node can go back: `neap upgrade --finish` has got as far as {}.\n",
                       Count(upgrade.prepared.size(), "host"));
  }
  if (upgrade.maybe_prepared.empty())
    return ", so a node can still go back to the earlier release.\n";
  return fmt::format(
      ", so a node can still go back to the earlier release, unless `neap upgrade --finish` was "
      "begun. "
      "That can't be told without {}.\n",
      Join(upgrade.maybe_prepared));
}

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
  outcome.text += DescribeWayBack(upgrade);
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

Outcome DescribeMigration(const admin::Migrated& migrated) {
  const bool finished = migrated.to == kNewestFormat;
  Outcome outcome{{{"format", NumberOf(migrated.to)},
                   {"newest_format", NumberOf(kNewestFormat)},
                   {"finished", finished},
                   {"migrated", migrated.needed}}};
  if (!migrated.needed) {
    outcome.text = fmt::format("The cluster is at format {} already, so nothing was changed.\n",
                               NumberOf(migrated.to));
  } else {
    outcome.text = fmt::format(
        "The cluster is now at format {}. Start its nodes on version {}. Each host raises its data "
        "folders as it starts.\n",
        NumberOf(migrated.to), Version());
    if (!finished) outcome.text += fmt::format("Once they run: {}.\n", migrated.obstacle);
  }
  if (!finished) {
    outcome.text +=
        fmt::format("Once every node runs version {}, run `neap upgrade --finish`.\n", Version());
  }
  return outcome;
}

// `stopped` are those that this machine shows to have stopped.
Result<> CheckStopped(std::vector<catalog::Node> silent,
                      const std::vector<ClusterFile::Node>& stopped, bool all_stopped) {
  std::erase_if(silent, [&](const catalog::Node& node) {
    return std::ranges::any_of(stopped, [&](const ClusterFile::Node& local) {
      return local.name == node.name && local.peer == node.peer;
    });
  });
  return ConfirmStopped(silent, all_stopped,
                        "After this there is no way back to an earlier release");
}

Result<Format> Migrate(const UpgradeOptions& options,
                       const std::vector<ClusterFile::Node>& stopped) {
  Format format{};
  const auto check = [&](const std::vector<catalog::Node>& silent) {
    return CheckStopped(silent, stopped, options.all_stopped);
  };
  NEAP_TRY(Operate(options, Needs::kNothing, [&](admin::Cluster& cluster) -> Task<Result<Outcome>> {
    NEAP_CO_LET(const admin::Migrated migrated,
                co_await admin::Migrate(cluster, check, AnswerWith(options.old_expiries)));
    format = migrated.to;
    co_return DescribeMigration(migrated);
  }));
  return format;
}

Result<> UpgradeOffline(UpgradeOptions options) {
  if (options.dir) {
    options.cluster_file = ClusterFilePath(*options.dir);
  } else if (const Result<ClusterFile> file = ReadClusterFile(options.cluster_file)) {
    // One that `neap up` wrote, unless it is a copy somewhere else.
    const std::filesystem::path dir = std::filesystem::absolute(options.cluster_file).parent_path();
    const auto is_local = [&](const ClusterFile::Node& node) {
      return !node.dir.empty() && std::filesystem::exists(dir / node.name);
    };
    if (std::ranges::any_of(file->nodes, is_local)) options.dir = dir;
  }
  if (options.dir) return MigrateLocalCluster(*options.dir, std::bind_front(Migrate, options));
  NEAP_TRY(Migrate(options, {}));
  return {};
}

Result<> Upgrade(const UpgradeOptions& options) {
  if (options.offline) return UpgradeOffline(options);
  const Needs needs = options.finish ? Needs::kCatalog : Needs::kEtcd;
  return Operate(options, needs, [&](admin::Cluster& cluster) -> Task<Result<Outcome>> {
    if (!options.finish) co_return Describe(co_await admin::InspectUpgrade(cluster));
    co_return (co_await admin::FinishUpgrade(cluster, AnswerWith(options.old_expiries)))
        .map(Describe);
  });
}

}  // namespace

void AddUpgradeCommand(CLI::App& neap) {
  auto [command, options] =
      AddCommand(neap, "upgrade",
                 "Show how far an upgrade is, finish it, or migrate a stopped cluster", Upgrade);
  AddOperatingFlags(command, options);
  // Brings in the fixes that need the newest format; there is no figure. It is off since it ends
  // the way back to the earlier release. Turn it on once every node runs this one, and you mean to
  // keep it. See journal/formats.md.
  CLI::Option* const finish = command.add_flag(
      "--finish", options.finish, "Move to the newest format. No node can go back afterwards");
  // Lets this version run a cluster of formats 1 to 4; there is no figure. It is off since it needs
  // an outage, and ends the way back. Turn it on when a node asks for it. See
  // journal/offline-migration.md.
  CLI::Option* const offline =
      command
          .add_flag("--offline", options.offline,
                    "Migrate a stopped cluster from formats 1 to 4, with no way back")
          ->excludes(finish);
  AddPath(command, "--dir", options.dir, "With --offline: the folder of a cluster from `neap up`")
      ->needs(offline);
  AddAllStoppedFlag(command, options.all_stopped)->needs(offline);
  AddOldExpiriesFlag(command, options.old_expiries);
  AddTimeoutFlag(command, options);
}

}  // namespace neap::cli
