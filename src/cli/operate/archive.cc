// cli/operate/archive.cc: `neap archive set`, `show` and `restore`.
#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>

#include <algorithm>
#include <filesystem>

#include "admin/archiving.h"
#include "admin/site_restore.h"
#include "admin/storing.h"
#include "archive/cipher.h"
#include "archive/window.h"
#include "catalog/partitions.h"
#include "cli/commands.h"
#include "cli/operate/operating.h"
#include "cli/stores.h"
#include "insight/archive.h"
#include "os/files.h"

namespace neap::cli {
namespace {

namespace fs = std::filesystem;

struct SetOptions : OperatingOptions {
  std::optional<std::string> to;
  std::string endpoint;
  std::string key_file;
  admin::ArchiveChange change;

  [[nodiscard]] Result<> Check() const {
    if (to || change.keep || change.every || change.off) return {};
    return Fail(ErrorKind::kInvalid, "name something to set");
  }
};

struct RestoreOptions : OperatingOptions {
  std::vector<std::string> names;
  bool all = false;
  bool accept_loss = false;
  std::string from;
  std::string endpoint;
  std::string key_file;
  std::optional<std::string> id;

  [[nodiscard]] Result<> Check() const {
    if (all != names.empty())
      return Fail(ErrorKind::kInvalid, "name some databases, or else give --all");
    if (id && !archive::ParseNumber(*id))
      return Fail(ErrorKind::kInvalid, "'{}' is not an archive's id", *id);
    return {};
  }
};

Result<catalog::ArchiveStore> InBucket(const std::string& url, const std::string& endpoint) {
  catalog::ArchiveStore store{url, endpoint,
                              Variable({"AWS_REGION", "AWS_DEFAULT_REGION"}, "us-east-1")};
  if (store.endpoint.empty()) {
    store.endpoint = Variable({"AWS_ENDPOINT_URL_S3", "AWS_ENDPOINT_URL"},
                              fmt::format("https://s3.{}.amazonaws.com", store.region));
  }
  if (store.endpoint.ends_with('/')) store.endpoint.pop_back();
  if (!TakeCredentials(store) || (url + store.endpoint).find('@') != std::string::npos) {
    return Fail(ErrorKind::kInvalid,
                "give the bucket's credentials in AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, and "
                "nowhere else");
  }
  return store;
}

Result<catalog::ArchiveStore> InFolder(const std::string& folder, const std::string& endpoint) {
  if (!endpoint.empty()) return Fail(ErrorKind::kInvalid, "--endpoint is only for s3://");
  fs::path path = fs::absolute(folder).lexically_normal();
  if (!path.has_filename()) path = path.parent_path();
  return catalog::ArchiveStore{path};
}

Result<std::string> ReadKey(const std::string& file) {
  NEAP_LET(std::string digits, os::ReadFile(file));
  absl::StripAsciiWhitespace(&digits);
  if (digits.size() != 2 * archive::kKeyBytes ||
      !std::ranges::all_of(digits, absl::ascii_isxdigit)) {
    return Fail(ErrorKind::kInvalid, "{} is not a key file, which has {} hexadecimal digits", file,
                2 * archive::kKeyBytes);
  }
  return absl::HexStringToBytes(digits);
}

// Returns whether it was absent.
Result<bool> MakeKeyIfAbsent(const std::string& file) {
  if (std::error_code error; fs::symlink_status(file, error).type() != fs::file_type::not_found)
    return false;
  NEAP_TRY(os::WritePrivateFile(fs::absolute(file),
                                absl::BytesToHexString(archive::GenerateKey()) + "\n"));
  return true;
}

Outcome Describe(const catalog::Archive& archive, const catalog::ClusterSettings& settings) {
  const catalog::ArchiveStore& store = archive.store;
  const std::string id = fmt::format("{:016x}", archive.id);
  Outcome outcome{{{"on", !archive.state.off_since},
                   {"to", store.url},
                   {"endpoint", store.endpoint.empty() ? Json() : Json(store.endpoint)},
                   {"id", id},
                   {"temporary_credentials", !store.session_token.empty()},
                   {"keep_s", ToSeconds(archive.keep)},
                   {"every_s", ToSeconds(archive.every)},
                   {"off_since", TimeJson(archive.state.off_since)},
                   {"former", Json::array()}},
                  fmt::format("The archive is in {}/{}{}{}.\n", store.url, id,
                              store.endpoint.empty() ? "" : " at ", store.endpoint)};
  if (archive.state.off_since) {
    outcome.text += fmt::format("It is off, and what it has is erased at {}.\n",
                                FormatTime(*archive.state.off_since + archive.keep));
  } else {
    outcome.text += fmt::format("It gets each write within {}, and goes back {}.\n",
                                FormatDuration(archive.every), FormatDuration(archive.keep));
  }
  if (const std::optional<insight::Finding> expiring = insight::CheckCredentials(archive))
    outcome.text += fmt::format("{} {}\n", expiring->what, expiring->remedy);
  for (const catalog::FormerArchive& former : settings.former_archives) {
    outcome.json["former"].push_back({{"to", former.url}, {"left", TimeJson(former.left)}});
    outcome.text += fmt::format("Nothing erases the one in {}/{:016x}, which was left at {}.\n",
                                former.url, former.id, FormatTime(former.left));
  }
  return outcome;
}

Task<Result<Outcome>> Set(admin::Cluster& cluster, const SetOptions& options) {
  NEAP_CO_TRY(co_await admin::CheckSettingsNotLost(cluster));
  admin::ArchiveChange change = options.change;
  bool made_key = false;
  if (options.to) {
    change.store.emplace();
    NEAP_CO_TRY(admin::CheckChange(cluster, change));
    NEAP_CO_LET(change.store,
                (IsBucket(*options.to) ? InBucket : InFolder)(*options.to, options.endpoint));
    // The hosts may have it where this machine does not. They say so if they don't.
    if (!IsBucket(*options.to)) std::ignore = os::CreatePrivateFolder(change.store->url);
    NEAP_CO_LET(made_key, MakeKeyIfAbsent(options.key_file));
    NEAP_CO_LET(change.key, ReadKey(options.key_file));
  }
  Result<admin::ArchivePlan> plan = co_await admin::PlanArchive(cluster, std::move(change));
  if (std::error_code error; !plan && made_key) fs::remove(options.key_file, error);
  NEAP_CO_TRY(plan);
  NEAP_CO_LET(const auto settings, co_await admin::StoreArchive(cluster, *std::move(plan)));
  NEAP_CO_LET(const catalog::Archive archive, admin::RequireArchive(settings));
  Outcome outcome = Describe(archive, settings);
  if (options.to) {
    outcome.text += fmt::format(
        "Keep a copy of {} elsewhere. If the cluster is lost, nothing else can open the archive.\n",
        options.key_file);
  }
  co_return outcome;
}

// Makes each first partition's holding that of its whole database.
void AddUpPartitions(const std::vector<catalog::Database>& records, admin::Holdings& holdings) {
  for (const catalog::Database& record : records) {
    if (!record.partition) continue;
    const archive::Holding part = holdings[record.id];
    archive::Holding& whole = holdings[record.partition->first];
    if (record.partitioning) {
      whole.newest = part.marked;
      whole.oldest = part.first_marked;
      continue;
    }
    whole.snapshots += part.snapshots;
    whole.behind = whole.behind && part.behind ? std::max(whole.behind, part.behind) : std::nullopt;
    whole.unsure = whole.unsure || part.unsure;
    if (whole.trouble.empty()) whole.trouble = part.trouble;
  }
}

Task<Result<Outcome>> Show(admin::Cluster& cluster, const OperatingOptions& /*options*/) {
  const catalog::ClusterSettings settings = cluster.directory().settings();
  if (!settings.archive) {
    NEAP_CO_TRY(co_await admin::CheckSettingsNotLost(cluster));
    co_return Outcome{{{"on", false}, {"databases", Json::array()}},
                      "This cluster has no archive. `neap archive set --to` makes one.\n"};
  }
  const catalog::Archive& archive = *settings.archive;
  NEAP_CO_LET(auto records, co_await cluster.Persevere([&] { return cluster.catalog().List(); }));
  std::ranges::sort(records, {}, [](const auto& one) { return std::tie(one.name, one.created); });
  admin::Holdings holdings =
      co_await admin::AskArchive(cluster, archive, records, admin::Evidence::kPrimariesWord);
  AddUpPartitions(records, holdings);
  Outcome outcome = Describe(archive, settings);
  Json databases = Json::array();
  Table table({"NAME", "SNAPSHOTS", "OLDEST", "NEWEST", "BEHIND", "NOTE"});
  const auto text = [](std::optional<Instant> time) {
    return time ? archive::FormatMoment(*time) : "-";
  };
  for (const catalog::Database& record : records) {
    const archive::Holding& holding = holdings[record.id];
    if ((record.dropped && holding.empty()) || (record.partition && record.partition->number > 0))
      continue;
    const std::string left_out(archive::WhyLeftOut(archive, record));
    std::string note = left_out.empty() ? "" : "not archived, since " + left_out;
    if (left_out.empty() && !holding.behind) note = "no primary is archiving it";
    if (holding.unsure && holding.behind) note = "its primary has yet to learn what the store has";
    const std::optional<Duration> behind = holding.unsure ? std::nullopt : holding.behind;
    if (!holding.trouble.empty()) note += (note.empty() ? "" : "; ") + holding.trouble;
    databases.push_back({{"name", record.name},
                         {"archived", left_out.empty()},
                         {"dropped", record.dropped},
                         {"snapshots", holding.snapshots},
                         {"oldest", TimeJson(holding.oldest)},
                         {"newest", TimeJson(holding.newest)},
                         {"behind_s", behind ? Json(ToSeconds(*behind)) : Json()},
                         {"note", note}});
    table.Add({record.name, std::to_string(holding.snapshots), text(holding.oldest),
               text(holding.newest), behind ? FormatDuration(*behind) : "-", note});
  }
  outcome.json["databases"] = std::move(databases);
  outcome.text += "\n" + table.Text();
  co_return outcome;
}

Task<Result<Outcome>> Restore(admin::Cluster& cluster, const RestoreOptions& options) {
  NEAP_CO_TRY(co_await admin::CheckSettingsNotLost(cluster));
  admin::SiteRestore request{.names = options.names, .accept_loss = options.accept_loss};
  NEAP_CO_LET(request.store,
              (IsBucket(options.from) ? InBucket : InFolder)(options.from, options.endpoint));
  NEAP_CO_LET(request.key, ReadKey(options.key_file));
  if (!IsBucket(options.from)) request.place_of = PlaceOf;
  if (options.id) request.id = archive::ParseNumber(*options.id);
  const auto stores = RealStores(dynamic_cast<os::Runtime&>(cluster.runtime()));
  NEAP_CO_LET(const admin::SiteRestored site,
              co_await admin::RestoreSite(cluster, stores, std::move(request)));

  Json databases = Json::array();
  Table table({"NAME", "MOMENT", "OUTCOME"});
  std::vector<std::string> failed;
  for (const auto& [name, one] : site.databases) {
    std::string done = one.existed ? "already restored" : "restored";
    if (!one.caution.empty()) done += ", but " + one.caution;
    if (!one.moment) failed.push_back(fmt::format("{}: {}", name, one.moment.error().message));
    databases.push_back({{"name", name},
                         {"moment", one.moment ? TimeJson(*one.moment) : Json()},
                         {"existed", one.existed},
                         {"caution", one.caution.empty() ? Json() : Json(one.caution)},
                         {"error", one.moment ? Json() : Json(one.moment.error().message)}});
    table.Add({name, one.moment ? archive::FormatMoment(*one.moment) : "-",
               one.moment ? done : one.moment.error().message});
  }
  Outcome outcome{
      {{"from", site.place}, {"databases", std::move(databases)}, {"dropped", site.dropped}},
      table.Text()};
  if (!site.dropped.empty())
    outcome.text += fmt::format("These were dropped, and stay so: {}.\n", Join(site.dropped));
  outcome.text +=
      fmt::format("This cluster does not erase {}, and receipts name it.\n", site.place);
  if (!cluster.directory().settings().archive)
    outcome.text += "It has no archive of its own yet. `neap archive set --to` makes one.\n";
  if (!failed.empty()) {
    outcome.result = Fail(ErrorKind::kInvalid, "{} could not be restored, first of all {}",
                          Count(failed.size(), "database"), failed.front());
  } else if (!site.usage) {
    outcome.result =
        Fail(site.usage.error().kind, "the databases are restored, but not all of their usage: {}",
             site.usage.error().message);
  }
  co_return outcome;
}

}  // namespace

void AddArchiveCommands(CLI::App& neap) {
  CLI::App& group = AddGroup(neap, "archive", "Keep every database's recent past in a bucket");
  auto [set, options] = AddOperation(group, "set", "Turn the archive on or off, or change it", Set);
  // It lets an operator undo a tenant's mistake. It is off since it needs a store, and keeps
  // deleted data for longer. Turn it on for any data that can't be made again. See
  // journal/archive.md.
  CLI::Option* to = AddParsed(set, "--to", options.to, ParsePlace,
                              "A bucket, or a folder that all hosts can reach")
                        ->type_name("s3://BUCKET/FOLDER|DIR");
  set.add_option("--endpoint", options.endpoint, "The S3 server, if it is not Amazon's")
      ->type_name("URL")
      ->needs(to);
  to->needs(AddPath(set, "--key-file", options.key_file, "The key; it is made if there is none")
                ->type_name("FILE")
                ->needs(to));
  const catalog::Archive usual;
  AddDuration(set, "--keep", options.change.keep, "How far back a database can be restored")
      ->default_str(FormatDuration(usual.keep));
  AddDuration(set, "--every", options.change.every, "How soon a write is archived")
      ->default_str(FormatDuration(usual.every));
  set.add_flag("--off", options.change.off, "Archive no more, and erase it all after --keep")
      ->excludes(to);
  set.add_flag("--emptied", options.change.emptied,
               "Say that all of the archive's objects there were destroyed")
      ->needs(to);
  AddTimeoutFlag(set, options);

  AddOperation(group, "show", "List the moments that each database can be restored to", Show);

  auto [restore, site] =
      AddOperation(group, "restore", "Bring a lost cluster's databases into this one", Restore);
  restore.add_option("NAME", site.names, "Only these, even if they were dropped");
  restore.add_flag("--all", site.all, "All that were not dropped");
  AddParsed(restore, "--from", site.from, ParsePlace, "What the lost cluster had as --to")
      ->type_name("s3://BUCKET/FOLDER|DIR")
      ->required();
  restore.add_option("--endpoint", site.endpoint, "The S3 server, if it is not Amazon's")
      ->type_name("URL");
  AddPath(restore, "--key-file", site.key_file, "The archive's key")->type_name("FILE")->required();
  restore.add_option("--id", site.id, "Which archive, if the key opens several there")
      ->type_name("ID");
  restore.add_flag("--accept-loss", site.accept_loss,
                   "If a database's archive is damaged, restore its latest moment that is whole");
  AddTimeoutFlag(restore, site);
}

}  // namespace neap::cli
