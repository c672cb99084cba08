// cli/operate/hosts.cc: `neap host`.
#include "admin/only_copies.h"
#include "admin/placing.h"
#include "admin/survey.h"
#include "admin/waiting.h"
#include "cli/commands.h"
#include "cli/operate/operating.h"

namespace neap::cli {
namespace {

struct Load {
  std::size_t replicas = 0;
  std::size_t primaries = 0;
  std::uint64_t bytes = 0;
  std::size_t unerased = 0;  // Databases that it has left, or that were dropped.
};

std::map<NodeName, Load> Loads(const admin::Survey& survey) {
  std::map<NodeName, Load> loads;
  for (const admin::DatabaseView& view : survey.databases) {
    const std::vector<NodeName> members = Members(view.record);
    for (const catalog::Holder& holder : view.record.holders) {
      Load& load = loads[holder.host];
      if (std::ranges::count(members, holder.host) == 0) {
        ++load.unerased;
        continue;
      }
      ++load.replicas;
      load.bytes += view.TotalBytes().value_or(view.Bytes());
      if (holder.host == view.record.config.primary) ++load.primaries;
    }
  }
  return loads;
}

std::string State(const admin::HostView& host, const Load& load) {
  if (!host.report) return "down";
  if (host.node.draining) return load.replicas + load.unerased == 0 ? "drained" : "draining";
  return "up";
}

Task<Result<Outcome>> List(admin::Cluster& cluster, const OperatingOptions& /*options*/) {
  const admin::Survey survey = co_await admin::SurveyFleet(cluster);
  NEAP_CO_TRY(admin::CheckAnyAnswer(survey));
  std::map<NodeName, Load> loads = Loads(survey);
  Json json = Json::array();
  Table table(
      {"NAME", "STATE", "ZONE", "CLIENT ADDRESS", "REPLICAS", "PRIMARIES", "BYTES", "DISK FREE"});
  for (const admin::HostView& host : survey.hosts) {
    const catalog::Node& node = host.node;
    const Load& load = loads[node.name];
    json.push_back({{"name", node.name},
                    {"state", State(host, load)},
                    {"draining", node.draining},
                    {"zone", node.zone},
                    {"client", node.client},
                    {"http", node.http},
                    {"replicas", load.replicas},
                    {"primaries", load.primaries},
                    {"bytes", load.bytes},
                    {"unerased", load.unerased},
                    {"disk_free_bytes", host.report ? Json(host.report->disk.free_bytes) : Json()},
                    {"version", host.report ? Json(host.report->version) : Json()}});
    table.Add({node.name, State(host, load), node.zone.empty() ? "-" : node.zone, node.client,
               std::to_string(load.replicas), std::to_string(load.primaries),
               FormatSize(load.bytes),
               host.report ? FormatSize(host.report->disk.free_bytes) : "-"});
  }
  co_return Outcome{std::move(json), table.Text()};
}

struct HostOptions : OperatingOptions {
  NodeName name;
  std::string zone;  // Instead of a name.
  bool yes = false;
  bool wiped = false;

  [[nodiscard]] Result<> Check() const {
    if (!name.empty() || !zone.empty()) return {};
    return Fail(ErrorKind::kInvalid, "name a host, or give --zone");
  }
};

Outcome Now(const NodeName& name, const std::string& state, std::string_view advice) {
  return {{{"name", name}, {"state", state}}, fmt::format("{} is {}. {}\n", name, state, advice)};
}

Result<std::vector<NodeName>> Chosen(admin::Cluster& cluster, const HostOptions& options) {
  if (!options.zone.empty()) return admin::HostsInZone(cluster, options.zone);
  return std::vector{options.name};
}

// As a clause for Confirm. Empty if the other zones are enough.
Task<Result<std::string>> Squeeze(admin::Cluster& cluster, std::vector<NodeName> hosts) {
  NEAP_CO_LET(const std::size_t squeezed, co_await admin::CountSqueezed(cluster, hosts));
  if (squeezed == 0) co_return "";
  co_return fmt::format("put two copies of {} in one zone, since too few zones are left",
                        Count(squeezed, "database"));
}

// Empty if the drained host is known to have nothing left.
std::string_view WhyNotErased(const Result<host::HostReport>& report, bool still_a_holder) {
  if (!report) return "does not answer";
  const auto works = [](const host::FolderReport& folder) { return folder.failure.empty(); };
  if (report->has_unread_folder || !std::ranges::all_of(report->folders, works))
    return "has a folder that it can't use";
  return still_a_holder ? "has only just come back" : "";
}

Task<Result<Outcome>> Drain(admin::Cluster& cluster, const HostOptions& options) {
  NEAP_CO_LET(const std::vector<NodeName> hosts, Chosen(cluster, options));
  NEAP_CO_LET(const std::string squeeze, co_await Squeeze(cluster, hosts));
  if (!squeeze.empty()) NEAP_CO_TRY(Confirm(squeeze, options.yes));
  NEAP_CO_TRY(co_await admin::DrainAll(cluster, hosts));
  Outcome outcome = Now(options.name + options.zone, "drained",
                        "It takes no replicas until `neap host undrain`.");
  outcome.json["not_erased"] = Json::array();
  const auto reports = co_await cluster.CallAll(hosts, host::DescribeHost{});
  for (std::size_t i = 0; i < hosts.size(); ++i) {
    NEAP_CO_LET(const auto held,
                co_await cluster.Persevere([&] { return cluster.catalog().ListHeldBy(hosts[i]); }));
    const std::string_view why = WhyNotErased(reports[i], !held.empty());
    if (why.empty()) continue;
    outcome.json["not_erased"].push_back(hosts[i]);
    outcome.text += fmt::format("{} {}. What lies there is not erased.\n", hosts[i], why);
  }
  // Hosts that are full or down can bring that about too.
  NEAP_CO_LET(const std::size_t doubled, co_await admin::CountDoubled(cluster));
  outcome.json["two_copies_in_one_zone"] = doubled;
  if (doubled > 0) {
    outcome.text += fmt::format("One zone has two copies of {}: see `neap doctor`.\n",
                                Count(doubled, "database"));
  }
  co_return outcome;
}

Task<Result<Outcome>> Undrain(admin::Cluster& cluster, const HostOptions& options) {
  NEAP_CO_LET(const std::vector<NodeName> hosts, Chosen(cluster, options));
  for (const NodeName& host : hosts) NEAP_CO_TRY(co_await admin::Undrain(cluster, host));
  co_return Now(options.name + options.zone, "open", "It will be given its share of replicas.");
}

Task<Result<Outcome>> Remove(admin::Cluster& cluster, const HostOptions& options) {
  const NodeName& name = options.name;
  std::string action = fmt::format("take {} out of the cluster", name);
  if (cluster.FindHost(name) && co_await admin::Answers(cluster, name)) {
    action = fmt::format("drain {} and take it out of the cluster", name);
  } else if (options.wiped) {
    action += ", on your word that its disk has been wiped or destroyed";
  } else if (cluster.FindHost(name)) {
    const admin::Survey survey = co_await admin::SurveyFleet(cluster);
    const std::string needy = admin::OnlyCopyOn(survey, name);
    action += " while it is down. ";
    action += needy.empty()
                  ? "Purges will not wait for it, so you must wipe or destroy its disk"
                  : fmt::format("Keep its disk: it may have the only copy of '{}'", needy);
  }
  if (cluster.FindHost(name)) {
    NEAP_CO_LET(const std::string squeeze, co_await Squeeze(cluster, {name}));
    if (!squeeze.empty()) action += ". That will " + squeeze;
  }
  NEAP_CO_TRY(co_await admin::CheckRemovable(cluster, name));
  NEAP_CO_TRY(Confirm(action, options.yes));
  NEAP_CO_TRY(co_await admin::RemoveNode(cluster, name, admin::Wiped{options.wiped}));
  co_return Now(name, "removed", "Stop its process: if `neap serve` runs it again, it rejoins.");
}

Declared<HostOptions> AddForHost(CLI::App& group, const std::string& name,
                                 const std::string& summary,
                                 Task<Result<Outcome>> (*run)(admin::Cluster&,
                                                              const HostOptions&)) {
  auto [command, options] = AddOperation(group, name, summary, run);
  command.add_option("HOST", options.name, "The host's name")->required();
  AddTimeoutFlag(command, options);
  AddYesFlag(command, options.yes);
  return {command, options};
}

}  // namespace

void AddHostCommands(CLI::App& neap) {
  CLI::App& host = AddGroup(neap, "host", "List, drain and remove hosts");
  AddOperation(host, "list", "List the hosts and their load", List, Needs::kNothing);
  for (auto [command, options] :
       {AddForHost(host, "drain", "Move every replica off a host, and keep new ones away", Drain),
        AddForHost(host, "undrain", "Let a drained host take replicas again", Undrain)}) {
    command.add_option("--zone", options.zone, "All of this zone's hosts")
        ->type_name("ZONE")
        ->excludes(command.get_option("HOST")->required(false));
  }
  auto remove = AddForHost(
      host, "remove", "Drain a host and take it out of the cluster; or take out a worker", Remove);
  // Lets purges stop naming the host; there is no figure. It is off since the cluster can't see
  // that disk, and would claim too much if it still has data. Turn it on once the disk has been
  // wiped or destroyed. See journal/purge-account.md.
  remove.command.add_flag(
      "--wiped", remove.options.wiped,
      "Its disk has been wiped or destroyed, so `neap purges` need not name it");
}

}  // namespace neap::cli
