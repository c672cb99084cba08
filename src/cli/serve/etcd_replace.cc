// cli/serve/etcd_replace.cc: `neap etcd replace`, which gives a member of etcd another machine.
#include <algorithm>
#include <functional>

#include "cli/commands.h"
#include "cli/output.h"
#include "cli/serve/etcd_left.h"
#include "cli/serve/layout.h"
#include "cli/serve/site.h"
#include "os/address.h"
#include "os/environment.h"
#include "os/etcd.h"
#include "os/files.h"

namespace neap::cli {
namespace {

namespace fs = std::filesystem;

// etcd refuses to change its members until they have been connected for five seconds.
constexpr Duration kPatience = 15s;
constexpr Duration kRetryPause = 500ms;

struct ReplaceOptions {
  std::string dir;
  NodeName member;
  std::string machine;
  int port = kFirstPort;
  bool majority_lost = false;
  bool json = false;
};

Task<Result<>> Dismiss(io::Runtime& runtime, std::function<Task<Result<>>()> remove) {
  for (const Uptime end = runtime.Now() + kPatience;; co_await io::Sleep(runtime, kRetryPause)) {
    Result<> removed = co_await remove();
    if (removed) co_return {};
    if (runtime.Now() >= end) {
      co_return Fail(removed.error().kind,
                     "etcd did not let the member go: {}. If it can't have a quorum without "
                     "members that are gone for good, add --majority-lost",
                     removed.error().message);
    }
  }
}

// An etcd that works would go on counting the old member, and never let the new one in.
Task<Result<>> CheckLost(os::Environment& environment) {
  if (!co_await environment.consensus().Get("/")) co_return {};
  co_return Fail(ErrorKind::kInvalid, "etcd has a majority, so leave out --majority-lost");
}

std::string Advice(const ReplaceOptions& options, const Site& site) {
  if (options.majority_lost) {
    return "Once each member that is gone has a machine, copy each machine's folder to /etc/neap "
           "there.\n"
           "If most members still have their data:\n"
           "1. Start the moved members, and restart the others. Those then make a quorum.\n"
           "2. Run this again without --majority-lost, and restart the other nodes.\n"
           "If not:\n"
           "1. Stop the members that are left, and empty their data folders.\n"
           "2. Start every member, restart the other nodes, and run `neap catalog rebuild`.\n";
  }
  return fmt::format(
      "1. See that the old machine never starts {1} again.\n"
      "2. Copy every other machine's folder to it again. A member reads there which machines "
      "have been left.\n"
      "3. Copy {0} to /etc/neap there, and start {1} with an empty data folder. It joins by "
      "itself.\n"
      "4. A node uses the new member once it has restarted, so restart them one at a time before "
      "you replace another member.\n",
      site.FolderOf(options.machine).native(), options.member);
}

Result<> Replace(const ReplaceOptions& options) {
  const Site site(options.dir);
  NEAP_LET(ClusterFile cluster, site.Read());
  const auto member = std::ranges::find(cluster.nodes, options.member, &ClusterFile::Node::name);
  if (member == cluster.nodes.end() || member->role != kEtcd) {
    return Fail(ErrorKind::kNotFound, "etcd has no member named '{}'", options.member);
  }
  if (CountNodes(cluster, kEtcd) < 3) {
    return Fail(ErrorKind::kInvalid, "with fewer than three members, etcd can't spare one");
  }
  NEAP_TRY(CheckMachine(options.machine));
  NEAP_LET(const ClusterFile before, ReadClusterFile(site.cluster_file()));
  NEAP_LET(const auto environment, os::Environment::Open(before.access));
  os::Runtime& runtime = environment->runtime();
  if (MachineOf(*member) != options.machine) {
    const Address old_peer = member->peer;
    const fs::path old_file = site.ConfigFile(*member);
    NEAP_TRY(MoveNode(cluster, *member, options.machine, options.port));
    const auto remove = [&] { return environment->etcd().RemoveMember(old_peer); };
    NEAP_TRY(
        runtime.Run(options.majority_lost ? CheckLost(*environment) : Dismiss(runtime, remove)));

    // Until the site's own cluster file is written, a repeat does all of this again.
    NodeConfig moved = ConfigFor(cluster, *member, "");
    NEAP_LET(moved.token, ReadSetting(old_file, "token"));
    NEAP_LET(moved.dir, ReadSetting(old_file, "dir"));
    NEAP_LET(std::vector<Address> left, ReadLeftPeers(old_file));
    std::erase(left, member->peer);
    if (std::ranges::count(left, old_peer) == 0) left.push_back(old_peer);
    NEAP_TRY(os::CreatePrivateFolder(site.FolderOf(options.machine)));
    NEAP_TRY(WriteNodeConfig(site.ConfigFile(*member), moved));
    for (const ClusterFile::Node& node : cluster.nodes) {
      NEAP_TRY(RenewEtcdSettings(site.ConfigFile(node), ConfigFor(cluster, node, "")));
      if (node.role == kEtcd) NEAP_TRY(WriteLeftPeers(site.ConfigFile(node), left));
    }
    NEAP_TRY(site.Write(cluster));
    fs::remove(old_file);
  } else if (!options.majority_lost) {
    // A run with --majority-lost may have moved it in the files alone.
    NEAP_TRY(runtime.Run(Dismiss(
        runtime, [&] { return environment->etcd().RemoveNamesake(member->name, member->peer); })));
  }
  const std::string advice = Advice(options, site);
  PrintResult(options.json,
              {{"member", options.member}, {"machine", options.machine}, {"advice", advice}},
              fmt::format("{} now belongs on {}.\n{}", options.member, options.machine, advice));
  return {};
}

}  // namespace

void AddEtcdCommands(CLI::App& neap) {
  CLI::App& etcd = AddGroup(neap, "etcd", "Look after the members of etcd");
  auto [command, options] = AddCommand(etcd, "replace", "Give a member another machine", Replace);
  command.add_option("MEMBER", options.member, "Such as etcd-1")->required();
  command.add_option("--to", options.machine, "Its host name or IP address")
      ->type_name("MACHINE")
      ->required();
  AddPath(command, "--dir", options.dir, "The folder that `neap init` made")->required();
  AddCount(command, "--port", options.port, 1, UINT16_MAX,
           "The first port on that machine (default: 7400)");
  // Lets members be replaced when etcd has no quorum; there is no figure. It is off since it
  // changes only the files, and etcd may then have to begin empty. Turn it on when etcd needs
  // members that can never return.
  // See journal/bugs/5.12-majority-of-etcd-lost.md.
  command.add_flag("--majority-lost", options.majority_lost,
                   "etcd has no quorum, and waits for members that are gone for good");
  AddJsonFlag(command, options.json);
}

}  // namespace neap::cli
