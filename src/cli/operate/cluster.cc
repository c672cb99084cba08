// cli/operate/cluster.cc: `neap cluster`, for cluster-wide settings, and `neap catalog rebuild`.
#include <fmt/format.h>

#include "admin/catalog_loss.h"
#include "admin/office_hours.h"
#include "admin/recovery.h"
#include "admin/strays.h"
#include "cli/commands.h"
#include "cli/operate/all_stopped.h"
#include "cli/operate/operating.h"
#include "cli/operate/pool_load.h"

namespace neap::cli {
namespace {

using catalog::ClusterSettings;

Outcome Describe(const ClusterSettings& settings) {
  const engine::Settings& defaults = settings.defaults;
  Outcome outcome{{{"replace_after_s", ToSeconds(settings.replace_after)},
                   {"replicas", settings.ReplicasOfNew()},
                   {"interval_s", ToSeconds(defaults.interval)},
                   {"slice_bytes", defaults.slice_bytes},
                   {"compression", FormatCompression(defaults.compression)},
                   {"max_bytes", defaults.max_bytes},
                   {"max_ops", defaults.max_operations_per_s}}};
  Table table({"replace after", FormatDuration(settings.replace_after)});
  table.Add({"replicas", std::to_string(settings.ReplicasOfNew())});
  AddSettingsRows(table, defaults);
  outcome.text = table.Text();
  return outcome;
}

Task<Result<Outcome>> Show(admin::Cluster& cluster, const OperatingOptions& /*options*/) {
  if (co_await cluster.Connect() && (co_await cluster.catalog().HasSettings()).value_or(false))
    co_return Describe(cluster.directory().settings());
  const admin::Survey survey = co_await admin::SurveyNodes(cluster);
  NEAP_CO_TRY(admin::CheckSettingsKnown(survey));
  co_return Describe(survey.settings);
}

struct SetOptions : OperatingOptions {
  std::optional<Duration> replace_after;
  std::optional<std::uint32_t> replicas;
  admin::SettingsChange defaults;
  bool yes = false;

  [[nodiscard]] Result<> Check() const {
    NEAP_TRY(admin::CheckReplicas(replicas));
    return admin::CheckChange(defaults);
  }
};

Task<Result<Outcome>> Set(admin::Cluster& cluster, const SetOptions& options) {
  const auto change = [&](ClusterSettings& settings) -> Result<> {
    settings.replace_after = options.replace_after.value_or(settings.replace_after);
    settings.replicas = options.replicas.value_or(settings.replicas);
    NEAP_TRY(Apply(options.defaults, settings.defaults));
    return admin::CheckInterval(settings.office_hours, settings.defaults.interval,
                                "a new database");
  };
  NEAP_CO_LET(const std::string cost,
              co_await WeighChange(cluster, std::nullopt, options.defaults, options.yes));
  NEAP_CO_LET(Outcome outcome, (co_await ChangeSettings(cluster, change)).map(Describe));
  if (!cost.empty())
    outcome.text += "\nExisting databases keep their own settings. If all had these:\n" + cost;
  co_return outcome;
}

struct RebuildOptions : OperatingOptions {
  bool accept_loss = false;
  std::vector<std::string> revive;
  bool yes = false;
  bool all_stopped = false;
};

Task<Result<admin::Consent>> AskConsent(admin::Cluster& cluster, const RebuildOptions& options) {
  admin::Consent consent{options.revive};
  if (!options.accept_loss) co_return consent;
  NEAP_CO_LET(consent.shown, co_await admin::ListLosses(cluster, consent));
  std::string action = "rebuild the catalog without waiting for any host";
  if (!consent.shown->empty()) {
    action += fmt::format(
        ":\n  {}\nWrites that only those hosts have may be lost. So may a new password, a change "
        "of settings or a drop that only they have heard of",
        fmt::join(*consent.shown, "\n  "));
  }
  NEAP_CO_TRY(Confirm(action, options.yes));
  consent.check_stopped = [&options](const std::vector<catalog::Node>& silent) {
    return ConfirmStopped(silent, options.all_stopped, kOverruledServeOn);
  };
  co_return consent;
}

std::string Advice(const admin::Rebuilt::Frozen& frozen) {
  using enum admin::Rebuilt::Frozen::Remedy;
  if (frozen.remedy == kAcceptLoss) return "";
  if (frozen.remedy == kWait) {
    return fmt::format(
        ". Bring back the hosts that are away. If none can return, `--accept-loss --revive {}` "
        "puts it back as it is",
        frozen.name);
  }
  return fmt::format("{}. If it is not wanted, `neap db drop {} --set-aside` erases it",
                     frozen.remedy == kDrop ? "" : ". " + admin::MayBeLive(frozen.name),
                     frozen.name);
}

Task<Result<Outcome>> Rebuild(admin::Cluster& cluster, const RebuildOptions& options) {
  NEAP_CO_LET(admin::Consent consent, co_await AskConsent(cluster, options));
  NEAP_CO_LET(const admin::Rebuilt rebuilt,
              co_await admin::RebuildCatalog(cluster, options.accept_loss, std::move(consent)));
  Outcome outcome{{{"nodes", rebuilt.nodes},
                   {"databases", rebuilt.databases},
                   {"present", rebuilt.present},
                   {"frozen", Json::array()},
                   {"unheard", rebuilt.unheard}},
                  fmt::format("Put back {} and {}. The catalog already had {}.\n",
                              Count(rebuilt.databases, "database"), Count(rebuilt.nodes, "node"),
                              Count(rebuilt.present, "database"))};
  bool waits = false;
  for (const admin::Rebuilt::Frozen& frozen : rebuilt.frozen) {
    outcome.json["frozen"].push_back({{"name", frozen.name}, {"why", frozen.why}});
    outcome.text += fmt::format("{} stays frozen: {}{}\n", frozen.name, frozen.why, Advice(frozen));
    waits |= frozen.remedy == admin::Rebuilt::Frozen::Remedy::kAcceptLoss;
  }
  if (!rebuilt.unheard.empty()) {
    outcome.text += fmt::format(
        "There may be more on {}. No database can be created until this is run again, with them "
        "back or with --accept-loss.\n",
        Join(rebuilt.unheard));
  }
  if (!rebuilt.without_directory.empty()) {
    outcome.text += fmt::format(
        "The file `directory`, in the first data folder, is damaged or can't be read on {}.\n",
        Join(rebuilt.without_directory));
  }
  if (!rebuilt.frozen.empty()) {
    outcome.result =
        Fail(ErrorKind::kUnavailable, "left out {}{}", Count(rebuilt.frozen.size(), "database"),
             waits ? ". Bring the hosts back and run this again, or add --accept-loss" : "");
  }
  co_return outcome;
}

}  // namespace

void AddClusterCommands(CLI::App& neap) {
  CLI::App& cluster =
      AddGroup(neap, "cluster", "The replacement delay, and defaults for new databases");
  AddOperation(cluster, "show", "Show the cluster-wide settings", Show, Needs::kNothing);
  auto set = AddOperation(cluster, "set", "Change them; existing databases keep their own", Set);
  AddDuration(set.command, "--replace-after", set.options.replace_after,
              "How long a host may be away and keep its replicas");
  set.command.add_option("--replicas", set.options.replicas, "Copies of each new database")
      ->type_name("N");
  AddSettingsFlags(set.command, set.options.defaults);
  AddYesFlag(set.command, set.options.yes);
  AddTimeoutFlag(set.command, set.options);

  CLI::App& catalog = AddGroup(neap, "catalog", "Recover from the loss of etcd's data");
  auto rebuild =
      AddOperation(catalog, "rebuild", "Fill an empty catalog from the hosts' own records", Rebuild,
                   Needs::kEtcd);
  // These bring back databases that would stay frozen; there is no figure. They are off since a
  // silent replica may have later writes, and --revive may undo a drop. Turn on --accept-loss when
  // the missing replicas are gone for good, and --revive for a database that you know was neither
  // dropped nor moved. See journal/bugs/1.8-undone-changes.md.
  CLI::Option* accept_loss =
      rebuild.command.add_flag("--accept-loss", rebuild.options.accept_loss,
                               "Include databases whose in-sync replicas have not all answered");
  AddList(rebuild.command, "--revive", rebuild.options.revive,
          "Include these too, though they may have been dropped or have moved")
      ->type_name("NAME,...")
      ->needs(accept_loss);
  AddAllStoppedFlag(rebuild.command, rebuild.options.all_stopped)->needs(accept_loss);
  AddYesFlag(rebuild.command, rebuild.options.yes);
  AddTimeoutFlag(rebuild.command, rebuild.options);
}

}  // namespace neap::cli
