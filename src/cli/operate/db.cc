// cli/operate/db.cc: the `neap db` commands that create, change and erase databases.
#include <unistd.h>

#include "admin/archive_proof.h"
#include "admin/archiving.h"
#include "admin/creating.h"
#include "admin/erasing.h"
#include "admin/loss_plan.h"
#include "admin/placing.h"
#include "admin/proof.h"
#include "admin/salvage.h"
#include "admin/set_aside.h"
#include "admin/strays.h"
#include "admin/survivor.h"
#include "admin/unseen_service.h"
#include "admin/verify.h"
#include "cli/commands.h"
#include "cli/operate/all_stopped.h"
#include "cli/operate/insight_output.h"
#include "cli/operate/operating.h"
#include "cli/operate/partition_flags.h"
#include "cli/operate/pool_load.h"
#include "cli/operate/receipt.h"

namespace neap::cli {
namespace {

struct NamedOptions : OperatingOptions {
  std::string name;
};

// A command that takes one database's name, and waits for the cluster.
template <class Options>
Declared<Options> AddNamed(CLI::App& db, const std::string& name, const std::string& summary,
                           Task<Result<Outcome>> (*run)(admin::Cluster&, const Options&)) {
  Declared<Options> declared = AddOperation(db, name, summary, run);
  declared.command.add_option("NAME", declared.options.name, "The database")->required();
  AddTimeoutFlag(declared.command, declared.options);
  return declared;
}

struct CreateOptions : OperatingOptions {
  admin::CreateRequest request;
  admin::PartitionsChange partitions;

  [[nodiscard]] Result<> Check() const {
    NEAP_TRY(CheckFlags(partitions));
    return admin::CheckRequest(request);
  }
};

Task<Result<Outcome>> Create(admin::Cluster& cluster, const CreateOptions& options) {
  admin::CreateRequest request = options.request;
  request.automatic = options.partitions.automatic.value_or(false);
  request.partitions = request.automatic ? 1 : options.partitions.count;
  request.partition_bytes = options.partitions.partition_bytes;
  std::vector<admin::Created> created;
  const Result<> result = co_await admin::CreateDatabases(cluster, request, created);
  if (created.empty()) NEAP_CO_TRY(result);
  std::ranges::sort(created, {},
                    [](const admin::Created& one) -> auto& { return one.record.name; });

  Json json = Json::array();
  Table table({"NAME", "PRIMARY", "CLIENT ADDRESS", "PASSWORD"});
  for (const auto& [record, generated, existed, resumed, overtaken] : created) {
    const NodeName& primary =
        record.config.primary.empty() ? record.wanted.front() : record.config.primary;
    const Address client = cluster.FindHost(primary).value_or(catalog::Node{}).client;
    json.push_back({{"name", record.name},
                    {"password", generated.empty() ? Json() : Json(generated)},
                    {"existed", existed},
                    {"primary", primary},
                    {"client", client},
                    {"replicas", record.wanted}});
    const char* otherwise = existed ? "(it existed already)" : "(as given)";
    table.Add({record.name, primary, client, generated.empty() ? otherwise : generated});
  }
  co_return Outcome{std::move(json), table.Text(), result};
}

void AddCreate(CLI::App& db) {
  auto [command, options] =
      AddOperation(db, "create", "Create databases, and wait until they serve", Create);
  admin::CreateRequest& request = options.request;
  command.add_option("NAME", request.names, "One name or thousands")->required();
  CLI::Option* families =
      AddList(command, "--families", request.families, "Column families, in SELECT's order")
          ->allow_extra_args(false)
          ->type_name("A,B,C")
          ->default_str("default");
  command
      .add_option("--from", request.from,
                  "Start with this database's data, but phases of their own")
      ->type_name("TEMPLATE")
      ->excludes(families);
  command.add_option("--password", request.password,
                     "Otherwise each gets a generated one, shown once");
  AddSettingsFlags(command, request.settings);
  command.add_flag("--if-not-exists", request.if_not_exists, "Skip names that are taken");
  AddPartitionFlags(command, options.partitions);
  AddTimeoutFlag(command, options);
}

struct SetOptions : NamedOptions {
  admin::DatabaseChange change;
  admin::PartitionsChange partitions;
  std::optional<std::string> password;
  bool generate_password = false;
  bool all = false;
  bool yes = false;

  [[nodiscard]] Result<> Check() const {
    if (!all && name.empty()) return Fail(ErrorKind::kInvalid, "name a database, or give --all");
    NEAP_TRY(admin::CheckChange(change));
    if (password || generate_password) return admin::CheckPassword(password);
    if (change.overlap > 0s)
      return Fail(ErrorKind::kInvalid, "--overlap needs --password or --generate-password");
    if (change.settings != admin::SettingsChange{} || change.replicas || change.unpin ||
        !change.add_families.empty() || change.default_ttl || change.max_ttl ||
        change.archived.has_value() || partitions != admin::PartitionsChange{})
      return {};
    return Fail(ErrorKind::kInvalid, "name something to set");
  }
};

// What the operator should know of a change that has been made.
std::string Remark(const admin::DatabaseChange& change) {
  if (std::max(change.default_ttl, change.max_ttl) <= 0s) return "";
  return "TTLs apply to keys as they are written. Those that are stored keep their expiry.\n";
}

Task<Result<Outcome>> SetAll(admin::Cluster& cluster, const SetOptions& options) {
  const admin::DatabaseChange& change = options.change;
  NEAP_CO_TRY(admin::CheckChange(cluster, change));
  NEAP_CO_LET(const std::string cost,
              co_await WeighChange(cluster, std::nullopt, change.settings, options.yes));
  NEAP_CO_LET(const admin::ChangedAll all, co_await admin::ChangeAllDatabases(cluster, change));
  Outcome outcome{
      {{"changed", all.changed}, {"lacking", all.lacking}, {"failed", Json::object()}},
      fmt::format("Changed {}.\n{}{}", Count(all.changed, "database"), cost, Remark(change))};
  if (!all.lacking.empty()) {
    outcome.text +=
        fmt::format("Left out {}, for want of that column family.\n", SomeOf(all.lacking));
  }
  for (const auto& [name, error] : all.failed) {
    outcome.json["failed"][name] = error.message;
    outcome.text += fmt::format("{}: {}\n", name, error.message);
  }
  if (!all.failed.empty()) {
    outcome.result = Fail(ErrorKind::kUnavailable, "{} failed. It is safe to run this again",
                          Count(all.failed.size(), "database"));
  }
  co_return outcome;
}

Task<Result<Outcome>> Set(admin::Cluster& cluster, const SetOptions& options) {
  admin::DatabaseChange change = options.change;
  admin::Password password;
  const bool splits = options.partitions != admin::PartitionsChange{};
  if (options.password || options.generate_password) {
    NEAP_CO_LET(password, admin::MakePassword(options.password, cluster.runtime().random()));
    change.password = password.hash;
  }
  if (options.all) co_return co_await SetAll(cluster, options);
  NEAP_CO_LET(const std::string cost,
              co_await WeighChange(cluster, options.name, change.settings, options.yes));
  // It comes first, since it may take long, and a generated password is shown only at the end.
  if (splits) {
    NEAP_CO_TRY(admin::CheckChange(cluster, change));
    NEAP_CO_TRY(co_await AgreeToSplit(cluster, options.name, options.partitions, options.yes));
    NEAP_CO_TRY(co_await admin::ChangePartitions(cluster, options.name, options.partitions));
  }
  NEAP_CO_LET(auto record, co_await admin::ChangeDatabase(cluster, options.name, change));
  std::string done = fmt::format("Changed {}.", options.name);
  if (change.replicas) done += fmt::format(" Its replicas are on {}.", Join(record.wanted));
  NEAP_CO_LET(Outcome outcome, co_await Done(cluster, std::move(record), std::move(done)));
  outcome.text += cost + Remark(change);
  if (options.generate_password) {
    outcome.json["password"] = password.generated;
    outcome.text += fmt::format("Its password is now {}\n", password.generated);
  }
  co_return outcome;
}

void AddSet(CLI::App& db) {
  auto [command, options] =
      AddNamed(db, "set", "Change a database's settings or password while it runs", Set);
  AddSettingsFlags(command, options.change.settings);
  command.add_option("--replicas", options.change.replicas, "How many copies it has")
      ->type_name("N");
  CLI::Option* password = command.add_option("--password", options.password, "A new password");
  CLI::Option* generate =
      command
          .add_flag("--generate-password", options.generate_password, "A new, generated password")
          ->excludes(password);
  AddPartitionFlags(command, options.partitions);
  command.add_flag("--all", options.all, "Every database, instead of one")
      ->excludes(command.get_option("NAME")->required(false), password, generate, "--partitions",
                 "--partition-size");
  AddList(command, "--add-family", options.change.add_families,
          "New column families, after the others")
      ->allow_extra_args(false)
      ->type_name("A,B");
  // These bound how long data is kept without the tenant's help; the gain was not measured. They
  // are off since they erase keys that the tenant wrote to last. Turn them on for a family with a
  // retention policy. See journal/bugs/2.4-family-ttl-from-the-last-write.md, and
  // journal/pool-load.md for what a short retention costs the pool.
  AddDuration(command, "--default-ttl", options.change.default_ttl,
              "For keys that are written without a TTL; 0 for none");
  AddDuration(command, "--max-ttl", options.change.max_ttl,
              "A key that is written lives no longer; 0 for no limit");
  command
      .add_option("--family", options.change.family,
                  "The one that those TTLs are for; otherwise all")
      ->type_name("NAME");
  AddDuration(command, "--overlap", options.change.overlap,
              "How long the old password keeps working")
      ->default_str("0s");
  command.add_flag_function(
      "--archive,!--no-archive",
      [change = &options.change](std::int64_t count) { change->archived = count > 0; },
      "Put it back in the cluster's archive, or leave it out");
  command.add_flag("--unpin", options.change.unpin, "Let balancing undo an earlier `db move`");
  AddYesFlag(command, options.yes);
}

struct MoveOptions : NamedOptions {
  NodeName host;
};

Task<Result<Outcome>> Move(admin::Cluster& cluster, const MoveOptions& options) {
  NEAP_CO_LET(auto record, co_await admin::MoveDatabase(cluster, options.name, options.host));
  co_return co_await Done(cluster, record,
                          fmt::format("{} is the primary of {}, whose replicas are on {}.",
                                      options.host, options.name, Join(record.wanted)));
}

struct ErasingOptions : NamedOptions {
  bool yes = false;
  bool archive = false;
  ReceiptFile receipt;

  [[nodiscard]] admin::InArchive in_archive() const {
    return archive ? admin::InArchive::kErased : admin::InArchive::kKept;
  }
};

// Version 0.6 did not ask, so a script that has no terminal needs no --yes.
Result<> AgreeToEraseArchive(admin::Cluster& cluster, const ErasingOptions& options) {
  if (!options.archive || !cluster.directory().settings().archive || isatty(STDIN_FILENO) == 0)
    return {};
  return Confirm(
      fmt::format(
          "erase every earlier moment of '{}' from the archive, so that none can be restored",
          options.name),
      options.yes);
}

struct PurgeOptions : ErasingOptions {
  bool wait = false;
};

Task<Result<Outcome>> Purge(admin::Cluster& cluster, const PurgeOptions& options) {
  NEAP_CO_TRY(CheckCanWrite(options.receipt));
  NEAP_CO_TRY(AgreeToEraseArchive(cluster, options));
  NEAP_CO_LET(admin::Purge purge,
              co_await admin::PurgeDatabase(cluster, options.name,
                                            options.wait || options.receipt || options.archive,
                                            options.in_archive()));
  if (options.archive) NEAP_CO_TRY(co_await admin::PurgeArchive(cluster, purge));
  const std::string time = FormatTime(purge.requested);
  std::string text =
      purge.done()
          ? fmt::format("Whatever {} deleted before {} has left {}.\n", options.name, time,
                        purge.elsewhere.empty() ? "every copy" : "its replicas")
          : fmt::format("Purging {} of what it deleted before {}. `neap purges` shows how far.\n",
                        options.name, time);
  if (!purge.elsewhere.empty()) text += "That data may still lie elsewhere:\n";
  for (const std::string& clause : purge.elsewhere.Clauses()) text += "  " + clause + "\n";
  text += purge.elsewhere.OperatorsWord();
  Result<> signing = co_await WritePurgeReceipt(cluster, options, options.receipt, purge);
  co_return Outcome{WithPurged({{"name", options.name},
                                {"requested", TimeJson(purge.requested)},
                                {"done", purge.done()},
                                {"elsewhere", ElsewhereJson(purge.elsewhere)}},
                               purge.Whole()),
                    std::move(text), std::move(signing)};
}

struct DropOptions : ErasingOptions {
  bool set_aside = false;
};

// A drop that is recorded, and done by the hosts that answer.
struct Dropped {
  std::string text;
  admin::Partitions before;
  std::vector<admin::DatabaseView> views;
  std::string unsaved;  // Why it may not be undone.
};

Task<Result<Dropped>> DropSetAside(admin::Cluster& cluster, const DropOptions& options) {
  NEAP_CO_LET(const auto found, co_await admin::FindSetAside(cluster, options.name));
  std::vector<NodeName> hosts;
  for (const admin::DatabaseView& view : found) {
    for (const auto& [host, replica] : view.replicas) AddOnce(hosts, host);
  }
  const bool proved = std::ranges::all_of(found, [](auto& view) { return view.record.dropped; });
  NEAP_CO_TRY(Confirm(
      fmt::format(
          "erase the database '{}' that is set aside on {}{}{}", options.name, Join(hosts),
          options.archive ? ", and from the archive" : "",
          proved ? "" : ". Nothing proves that it was dropped. " + admin::MayBeLive(options.name)),
      options.yes));
  Dropped dropped{
      fmt::format("Dropped the {} that was set aside on {}.\n", options.name, Join(hosts))};
  for (const admin::DatabaseView& view : found) {
    dropped.before.push_back(view.record);
    NEAP_CO_LET(dropped.views.emplace_back(),
                co_await admin::DropSetAside(cluster, view.record, options.in_archive()));
  }
  co_return dropped;
}

Task<Result<Dropped>> DropListed(admin::Cluster& cluster, const DropOptions& options,
                                 admin::Partitions records) {
  const bool already = std::ranges::all_of(records, &catalog::Database::dropped);
  NEAP_CO_TRY(
      already ? AgreeToEraseArchive(cluster, options)
              : Confirm(fmt::format("drop database '{}' and erase all of its data{}", options.name,
                                    options.archive ? ", in the archive too" : ""),
                        options.yes));
  Dropped dropped{fmt::format("{} {}.\n", already ? "Already dropped" : "Dropped", options.name),
                  records};
  const auto ask_unless = [&](const Result<>& saved) -> Result<> {
    if (saved) return {};
    dropped.unsaved = "the archive may lack some or all of it, and then it can't be restored: " +
                      saved.error().message;
    return Confirm(fmt::format("drop '{}', though {}", options.name, dropped.unsaved), options.yes);
  };
  if (!options.archive) {
    NEAP_CO_TRY(ask_unless(admin::CheckHostsCanReadBack(cluster, records.front())));
    NEAP_CO_TRY(ask_unless(co_await admin::DropOnceArchived(cluster, records)));
  }
  NEAP_CO_LET(dropped.views,
              co_await admin::DropPartitions(cluster, std::move(records), options.in_archive()));
  co_return dropped;
}

Task<Result<Outcome>> Drop(admin::Cluster& cluster, const DropOptions& options) {
  NEAP_CO_TRY(CheckCanWrite(options.receipt));
  const Result<admin::Partitions> latest =
      co_await admin::FindLatestPartitions(cluster, options.name);
  const bool set_aside = options.set_aside || (!options.receipt && !latest &&
                                               latest.error().kind == ErrorKind::kNotFound);
  if (!set_aside) NEAP_CO_TRY(latest);
  NEAP_CO_LET(Dropped dropped, co_await (set_aside ? DropSetAside(cluster, options)
                                                   : DropListed(cluster, options, *latest)));
  auto& [text, records, views, unsaved] = dropped;
  if (options.archive)
    NEAP_CO_TRY(co_await admin::EraseDroppedFromArchive(
        cluster, std::string(catalog::WholeName(options.name))));
  if (!unsaved.empty()) text += fmt::format("But {}.\n", unsaved);
  std::vector<NodeName> left;
  std::vector<NodeName> away;
  admin::Partitions after;
  for (const admin::DatabaseView& view : views) {
    after.push_back(view.record);
    for (const catalog::Holder& holder : view.record.holders) AddOnce(left, holder.host);
    for (const NodeName& host : view.away) AddOnce(away, host);
  }
  for (const NodeName& host : left) {
    if (std::ranges::count(away, host) > 0) continue;
    text += fmt::format(
        "Its data stays in a folder that {} can't use, until that works again or "
        "is given up.\n",
        host);
  }
  if (!away.empty())
    text += fmt::format("Its data stays on {} until that returns or is removed.\n", Join(away));
  NEAP_CO_LET(const purge::Elsewhere elsewhere,
              co_await admin::LookElsewhere(cluster, std::move(after)));
  if (!elsewhere.empty()) text += "Its data may still lie elsewhere:\n";
  for (const std::string& clause : elsewhere.Clauses()) text += "  " + clause + "\n";
  text += elsewhere.OperatorsWord();
  Result<> signing =
      co_await WriteDropReceipt(cluster, options, options.receipt, records, views, elsewhere);
  co_return Outcome{{{"name", options.name},
                     {"still_held_by", left},
                     {"elsewhere", ElsewhereJson(elsewhere)},
                     {"caution", unsaved.empty() ? Json() : Json(unsaved)}},
                    text,
                    std::move(signing)};
}

Task<Result<Outcome>> Verify(admin::Cluster& cluster, const NamedOptions& options) {
  NEAP_CO_LET(const auto verification, co_await admin::VerifyDatabase(cluster, options.name));
  NEAP_CO_LET(auto problems, co_await admin::VerifyArchived(cluster, options.name));
  problems.insert(problems.begin(), verification.problems.begin(), verification.problems.end());
  Outcome outcome{{{"name", options.name},
                   {"ok", problems.empty()},
                   {"problems", problems},
                   {"replicas", Json::array()}}};
  Table table({"HOST", "FILES", "BYTES", "DAMAGED"});
  for (const auto& [host, verified] : verification.replicas) {
    outcome.json["replicas"].push_back({{"host", host},
                                        {"files", verified.files},
                                        {"bytes", verified.bytes},
                                        {"damaged", verified.problems.size()}});
    table.Add({host, std::to_string(verified.files), FormatSize(verified.bytes),
               std::to_string(verified.problems.size())});
  }
  outcome.text = table.Text();
  for (const std::string& problem : problems) outcome.text += problem + "\n";
  Result<> read;
  if (cluster.directory().settings().archive) {
    NEAP_CO_LET(const auto partitions, co_await admin::FindPartitions(cluster, options.name));
    read = admin::CheckHostsCanReadBack(cluster, partitions.front());
  }
  outcome.json["caution"] = read ? Json() : Json(read.error().message);
  if (!read)
    outcome.text += fmt::format("The archive was not checked: {}.\n", read.error().message);
  if (!problems.empty()) {
    outcome.result = Fail(
        ErrorKind::kDamaged,
        "'{}' has {}. Anything damaged is being replaced, so verify again once every host answers",
        options.name, Count(problems.size(), "problem"));
  }
  co_return outcome;
}

struct SalvageOptions : NamedOptions {
  bool yes = false;
};

Task<Result<Outcome>> Salvage(admin::Cluster& cluster, const SalvageOptions& options) {
  NEAP_CO_LET(const std::vector<FileId> lost, co_await admin::FindLostFiles(cluster, options.name));
  admin::SalvageReport salvaged;
  std::string text =
      fmt::format("Every file of {} has a sound copy, so this run gave up none.\n", options.name);
  if (!lost.empty()) {
    NEAP_CO_TRY(Confirm(
        fmt::format("give up {} of '{}' that no replica has a sound copy of. Each part that any "
                    "replica has is kept. The keys that still cannot be read will be deleted for "
                    "good, and if a file's index is lost, that may be a whole column family",
                    Count(lost.size(), "file"), options.name),
        options.yes));
    NEAP_CO_LET(salvaged, co_await admin::SalvageFiles(cluster, options.name, lost));
    text =
        salvaged.files == 0
            ? fmt::format("Every file of {} has been mended. No key was given up.\n", options.name)
            : fmt::format("Replaced {} of {}. The keys in {} of its data are gone.\n",
                          Count(salvaged.files, "file"), options.name,
                          FormatSize(salvaged.lost_bytes));
    if (salvaged.uncounted) {
      if (salvaged.files == 0) text = fmt::format("Every file of {} can be read.\n", options.name);
      text += "Its primary changed meanwhile, so keys may be gone that are not counted.\n";
    }
  } else {
    // An earlier run may have been cut off before its last step.
    if (const auto ended = co_await admin::SalvageFiles(cluster, options.name, {}); !ended) {
      co_return Fail(
          ended.error().kind,
          "every file of '{}' has a sound copy, but its collections were not checked: {}",
          options.name, ended.error().message);
    }
  }
  co_return Outcome{{{"name", options.name},
                     {"files", salvaged.files},
                     {"lost_bytes", salvaged.lost_bytes},
                     {"uncounted", salvaged.uncounted}},
                    text};
}

struct AcceptLossOptions : NamedOptions {
  std::optional<NodeName> host;
  bool yes = false;
  bool all_stopped = false;
};

Task<Result<Outcome>> AcceptLoss(admin::Cluster& cluster, const AcceptLossOptions& options) {
  NEAP_CO_LET(const admin::LossPlan plan,
              co_await admin::PlanLoss(cluster, options.name, options.host));
  const auto name_of = [](const catalog::Database& record) {
    return record.partition
               ? catalog::PartitionName(catalog::WholeName(record.name), record.partition->number)
               : record.name;
  };
  std::string question;
  for (const auto& [before, survivor] : plan.leads) {
    question += fmt::format("let {} lead '{}' with whatever it has:\n{}", survivor,
                            name_of(before.record), admin::DescribeLoss(before, survivor));
  }
  for (const auto& [child, parent] : plan.splits) {
    question +=
        fmt::format("split '{}' off '{}' again, which has an older copy of its keys:\n{}",
                    name_of(child.record), name_of(parent), admin::DescribeReplacement(child));
  }
  NEAP_CO_TRY(Confirm(question + "Acknowledged writes that it lacks will be lost for good, even if "
                                 "the other replicas return",
                      options.yes));
  NEAP_CO_TRY(
      ConfirmStopped(admin::MayBeServing(cluster, plan), options.all_stopped, kOverruledServeOn));
  NEAP_CO_TRY(co_await admin::ReopenSplits(cluster, plan));
  admin::DatabaseView view;
  std::string text;
  for (std::size_t i = 0; i < plan.leads.size(); ++i) {
    const auto& [before, survivor] = plan.leads[i];
    Result<admin::DatabaseView> led = co_await admin::AcceptLoss(cluster, before, survivor);
    if (!led && i > 0)
      led.error().message +=
          fmt::format(". The loss in {} was accepted before that", Count(i, "other partition"));
    NEAP_CO_LET(view, std::move(led));
    text += fmt::format("{} leads {}. Acknowledged writes may have been lost.\n{}",
                        view.record.config.primary, name_of(view.record),
                        admin::DescribeLoss(before, survivor));
    if (!view.serving()) text += fmt::format("It does not serve yet: {}.\n", view.WhyNotServing());
  }
  for (const admin::DatabaseView& child : co_await admin::AwaitSplits(cluster, plan)) {
    text += fmt::format("{} is split off again. Acknowledged writes may have been lost.\n",
                        name_of(child.record));
    if (!child.serving())
      text += fmt::format("It does not serve yet: {}.\n", child.WhyNotServing());
  }
  if (!view.record.partition) {
    view = co_await admin::Prove(cluster, std::move(view));
    co_return Outcome{DatabaseJson(view), text};
  }
  NEAP_CO_LET(Outcome whole, co_await Done(cluster, view.record, ""));
  co_return Outcome{std::move(whole.json), text};
}

}  // namespace

void AddDbCommands(CLI::App& neap) {
  CLI::App& db = AddGroup(neap, "db", "Create, inspect, copy, move and erase databases");
  AddCreate(db);
  AddDbViewCommands(db);
  AddSet(db);
  AddDbCopyCommands(db);
  AddDbRewindCommand(db);
  AddDbTransferCommands(db);

  auto move =
      AddNamed(db, "move", "Make a host the primary, copying the data there if need be", Move);
  move.command.add_option("--to", move.options.host, "The host")->required()->type_name("HOST");

  AddNamed(db, "verify", "Read and check every file and log of every replica", Verify);

  auto purge = AddNamed(db, "purge", "Rewrite now, for an erasure request", Purge);
  // Gives proof that the purge is done; there is no figure. It is off since the cluster purges
  // whether or not the command stays. Turn it on before you tell anyone that data is erased. See
  // journal/purge-account.md.
  purge.command.add_flag("--wait", purge.options.wait,
                         "Return when deleted data has left every disk, logs included");
  // This flag and the drop's erase data up to `--keep` sooner. They are off since nothing from
  // before can then be restored. Turn them on for an erasure that can't wait. See
  // journal/archive.md.
  purge.command.add_flag("--archive", purge.options.archive,
                         "Wait, and erase it from the archive too, with all earlier moments");
  AddReceiptFlag(purge.command, purge.options.receipt);
  AddYesFlag(purge.command, purge.options.yes);

  auto drop = AddNamed(db, "drop", "Erase a database", Drop);
  // Erases replicas that no purge reaches; there is no figure. It is off since a plain drop means
  // the database that has the name now. Turn it on when `neap purges` names such a leftover. See
  // journal/bugs/1.9-frozen-is-not-absent.md.
  drop.command.add_flag("--set-aside", drop.options.set_aside,
                        "Erase only an earlier database of this name, which the catalog lacks");
  drop.command.add_flag("--archive", drop.options.archive, "Erase it from the archive too")
      ->excludes("--set-aside");
  AddReceiptFlag(drop.command, drop.options.receipt)->excludes("--set-aside");
  AddYesFlag(drop.command, drop.options.yes);

  auto salvage = AddNamed(db, "salvage",
                          "Give up the keys in files that are damaged on every replica", Salvage);
  AddYesFlag(salvage.command, salvage.options.yes);

  auto loss = AddNamed(db, "accept-loss",
                       "Bring back a database from a replica that may lack writes", AcceptLoss);
  loss.command
      .add_option("--on", loss.options.host, "The replica to keep; by default, the most recent")
      ->type_name("HOST");
  AddYesFlag(loss.command, loss.options.yes);
  AddAllStoppedFlag(loss.command, loss.options.all_stopped);
}

}  // namespace neap::cli
