#include "cli/operate/operating.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <array>
#include <climits>
#include <filesystem>

#include "admin/catalog_loss.h"
#include "admin/sight.h"
#include "admin/storing.h"
#include "catalog/partitions.h"
#include "cli/cluster_file.h"
#include "os/environment.h"

namespace neap::cli {
namespace {

// Long enough for etcd to elect a leader.
constexpr Duration kEtcdGrace = 4s;

Task<Result<Outcome>> Run(admin::Cluster& cluster, Needs needs, const Operation& operation) {
  if (needs != Needs::kNothing)
    NEAP_CO_TRY(co_await cluster.Connect(std::min(kEtcdGrace, cluster.patience())));
  if (needs == Needs::kCatalog) NEAP_CO_TRY(co_await admin::CheckNotLost(cluster));
  Result<Outcome> outcome = co_await operation(cluster);
  // One that can do without the catalog only reads, and would report nonsense.
  NEAP_CO_TRY(cluster.live());
  co_return outcome;
}

}  // namespace

std::vector<catalog::Node> Seeds(const ClusterFile& file) {
  std::vector<catalog::Node> seeds;
  for (const ClusterFile::Node& node : file.nodes) {
    if (node.role == "etcd") continue;
    seeds.push_back({.name = node.name,
                     .role = node.role == "host" ? catalog::Role::kHost : catalog::Role::kWorker,
                     .peer = node.peer,
                     .client = node.client,
                     .http = node.http});
  }
  return seeds;
}

Result<> Operate(const OperatingOptions& options, Needs needs, const Operation& operation) {
  if (options.cluster_file.empty())
    throw CLI::ValidationError("name the cluster's cluster.json with --cluster or NEAP_CLUSTER");
  spdlog::set_level(spdlog::level::off);
  NEAP_LET(const ClusterFile file, ReadClusterFile(options.cluster_file));
  NEAP_LET(const auto environment, os::Environment::Open(file.access));
  ProgressLine progress;
  admin::Cluster cluster(environment->runtime(), environment->network(), environment->consensus(),
                         {.seeds = Seeds(file),
                          .patience = options.patience,
                          .progress = [&](std::string_view text) { progress.Show(text); },
                          .certificate_ends = environment->network().keyring().Report().ends});
  Scope following;  // A command may run for as long as a node.
  following.Spawn(environment->network().keyring().Follow(environment->runtime()));
  NEAP_LET(const Outcome outcome, environment->runtime().Run(Run(cluster, needs, operation)));
  progress.Clear();
  PrintResult(options.json, outcome.json, outcome.text);
  return outcome.result;
}

void AddOperatingFlags(CLI::App& command, OperatingOptions& options) {
  AddPath(command, "--cluster", options.cluster_file, "The cluster's cluster.json")
      ->envname("NEAP_CLUSTER")
      ->type_name("FILE");
  AddJsonFlag(command, options.json);
}

void AddTimeoutFlag(CLI::App& command, OperatingOptions& options) {
  AddDuration(command, "--timeout", options.patience,
              "Stop waiting after this long with no progress")
      ->default_str(FormatDuration(options.patience));
}

void AddYesFlag(CLI::App& command, bool& yes) {
  command.add_flag("-y,--yes", yes, "Don't ask first");
}

void AddSettingsFlags(CLI::App& command, admin::SettingsChange& change) {
  AddDuration(command, "--interval", change.interval, "How often every file is rewritten");
  AddSize(command, "--slice-size", change.slice_bytes, "The size at which a slice splits");
  AddCompression(command, change.compression);
  // Keeps one tenant from filling a disk that others share; the gain was not measured. It is off
  // since no size suits every tenant, and writes past it are refused. Turn it on where tenants are
  // sold a size. See "At the quota" in journal/dead-space.md.
  AddSize(command, "--max-bytes", change.max_bytes, "A limit on stored bytes; 0 for none");
  // Spares a flooding tenant's neighbours: at 2,000, their write p99 beside APPENDs to 15 MB was 53
  // times its usual value, against 135, and beside small SETs no better. It is off since it slows
  // the tenant even on an idle host. Turn it on for one that hurts others. See
  // journal/sharing-a-host.md.
  command
      .add_option("--max-ops", change.max_operations_per_s,
                  "A limit on operations a second; 0 for none")
      ->check(CLI::Range(0, 1'000'000'000).description(""));
}

Task<Result<catalog::ClusterSettings>> ChangeSettings(
    admin::Cluster& cluster, catalog::Catalog::Change<catalog::ClusterSettings> change) {
  co_return co_await admin::StoreSettings(cluster,
                                          [&] { return cluster.catalog().UpdateSettings(change); });
}

Result<> WarnIfPartial(const admin::Survey& survey) {
  const std::string blindness = admin::Blindness(survey);
  if (blindness.empty()) return {};
  if (survey.databases.empty()) {
    return Fail(ErrorKind::kUnavailable, "no database is in sight, but {}", blindness);
  }
  fmt::print(stderr, "This list may be incomplete: {}.\n", blindness);
  return {};
}

void AddSettingsRows(Table& table, const engine::Settings& settings) {
  const std::uint64_t max_ops = settings.max_operations_per_s;
  table.Add({"interval", FormatDuration(settings.interval)});
  table.Add({"slice size", FormatSize(settings.slice_bytes)});
  table.Add({"compression", std::string(FormatCompression(settings.compression))});
  table.Add({"max bytes", settings.max_bytes == 0 ? "none" : FormatSize(settings.max_bytes)});
  table.Add({"max ops", max_ops == 0 ? "none" : fmt::format("{}/s", max_ops)});
}

Json TimeJson(std::optional<Instant> time) { return time ? Json(ToUnixSeconds(*time)) : Json(); }

std::string TimeText(std::optional<Instant> time, Instant now) {
  if (!time) return "-";
  if (*time == Instant{}) return "unknown";
  const auto gap = std::chrono::round<std::chrono::seconds>(*time - now);
  return gap > 0s ? fmt::format("{} (in {})", FormatTime(*time), FormatDuration(gap))
                  : fmt::format("{} ({} ago)", FormatTime(*time), FormatDuration(-gap));
}

Json FigureJson(Instant purged_through) {
  return purged_through > purge::kUnknown ? TimeJson(purged_through) : Json();
}

static std::string PurgedText(Instant through, const std::optional<catalog::PurgeProof>& last,
                              Instant now) {
  std::string figure = TimeText(through, now);
  if (through != purge::kUnknown || !last) return figure;
  return fmt::format("{} (at {} it was {})", figure, FormatTime(last->at),
                     FormatTime(last->purged_through));
}

static Json WithPurged(Json object, Instant through, const std::string& why_unknown, bool one_clock,
                       const std::optional<catalog::PurgeProof>& last) {
  object["purged_through"] = FigureJson(through);
  object["why_unknown"] = why_unknown.empty() ? Json() : Json(why_unknown);
  object["one_clock"] = one_clock;
  object["last_proved"] =
      last ? Json{{"at", TimeJson(last->at)}, {"purged_through", TimeJson(last->purged_through)}}
           : Json();
  return object;
}

std::string WhyUnknown(const admin::DatabaseView& view) {
  if (!view.record.partition) return view.why_unknown;
  return fmt::format("other partitions' files may hold its keys, so see `neap db show {}`",
                     catalog::WholeName(view.record.name));
}

std::string PurgedText(const admin::DatabaseView& view) {
  if (view.record.partition) return PurgedText(purge::kUnknown, std::nullopt, view.asked);
  return PurgedText(view.PurgedThrough(), view.Account().LastProved(), view.asked);
}

std::string PurgedText(const admin::WholeView& whole) {
  return PurgedText(whole.PurgedThrough(), whole.LastProved(), whole.front().asked);
}

std::string_view ClockRemark(const admin::DatabaseView& view) {
  return view.on_one_machine ? " by this machine's clock" : "";
}

Json WithPurged(Json object, const admin::DatabaseView& view) {
  if (view.record.partition)
    return WithPurged(std::move(object), purge::kUnknown, WhyUnknown(view), view.on_one_machine,
                      {});
  return WithPurged(std::move(object), view.PurgedThrough(), view.why_unknown, view.on_one_machine,
                    view.Account().LastProved());
}

Json WithPurged(Json object, const admin::WholeView& whole) {
  return WithPurged(std::move(object), whole.PurgedThrough(), whole.WhyUnknown(),
                    whole.front().on_one_machine, whole.LastProved());
}

void AddOnce(std::vector<std::string>& words, std::string word) {
  if (std::ranges::count(words, word) == 0) words.push_back(std::move(word));
}

static Json ArchivedJson(const purge::Archived& archived) {
  const bool known = archived.bound.through != purge::kUnknown;
  return {
      {"database", archived.database},
      {"place", archived.url},
      {"purged_through", archived.through != purge::kUnknown ? TimeJson(archived.through) : Json()},
      {"until", known ? TimeJson(archived.until) : Json()},
      {"late_by_s", known ? Json(ToSeconds(archived.late_by)) : Json()},
      {"trouble", archived.trouble}};
}

Json ElsewhereJson(const purge::Elsewhere& elsewhere) {
  Json backups = Json::array();
  for (const catalog::Backup& backup : elsewhere.backups) {
    backups.push_back(
        {{"database", backup.database}, {"place", backup.place}, {"time", TimeJson(backup.begun)}});
  }
  Json folders = Json::array();
  for (const auto& [host, id] : elsewhere.former_folders) {
    folders.push_back({{"host", host}, {"id", ToString(id)}});
  }
  Json unread = Json::array();
  for (const purge::Unread& folders_of_host : elsewhere.unread) {
    unread.push_back({{"host", folders_of_host.host}, {"why", folders_of_host.Clause()}});
  }
  Json archived = Json::array();
  std::ranges::transform(elsewhere.archived, std::back_inserter(archived), ArchivedJson);
  return {
      {"archived", std::move(archived)},      {"destroyed_backups", elsewhere.destroyed_backups},
      {"unread", std::move(unread)},          {"more_unread", elsewhere.more_unread},
      {"copies", elsewhere.copies},           {"backups", std::move(backups)},
      {"more_copies", elsewhere.more_copies}, {"removed_hosts", elsewhere.removed_hosts},
      {"former_folders", std::move(folders)}, {"namesake_hosts", elsewhere.namesake_hosts},
      {"strays", elsewhere.strays},           {"unknown", elsewhere.unknown}};
}

std::string PlaceOf(const std::string& path) {
  std::array<char, HOST_NAME_MAX + 1> machine{};
  gethostname(machine.data(), machine.size() - 1);
  return fmt::format("{:?} on {}", std::filesystem::weakly_canonical(path).native(),
                     machine.data());
}

std::string Join(const std::vector<std::string>& words) {
  return words.empty() ? "-" : fmt::format("{}", fmt::join(words, ","));
}

}  // namespace neap::cli
