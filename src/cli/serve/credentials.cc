// cli/serve/credentials.cc: `neap credentials`, which replaces them while the cluster runs.
#include <fmt/format.h>

#include <array>
#include <functional>

#include "admin/catalog_loss.h"
#include "admin/survey.h"
#include "catalog/directory.h"
#include "cli/commands.h"
#include "cli/operate/operating.h"
#include "cli/serve/layout.h"
#include "cli/serve/site.h"
#include "os/address.h"
#include "os/credentials.h"
#include "os/environment.h"
#include "os/rotation.h"
#include "os/temporary_folder.h"

namespace neap::cli {
namespace {

namespace fs = std::filesystem;

constexpr Duration kCatalogLimit = 5s;
constexpr Duration kTrialLifetime = 24h;  // The machines' clocks may be wrong.

struct CredentialsOptions {
  std::string dir;
  Duration lifetime = kCertificateLifetime;
  bool json = false;
};

Task<std::vector<std::string>> FindDeaf(admin::Cluster& cluster) {
  const admin::Survey survey = co_await admin::SurveyNodesDirectly(cluster);
  if (!survey.catalog) co_return {"etcd"};
  const Result<bool> rebuilt = co_await cluster.catalog().WasRebuilt();
  if (!rebuilt) co_return {"etcd"};
  std::vector<std::string> deaf;
  for (const io::Consensus::Member& member : survey.catalog_members) {
    if (!member.up) deaf.push_back("etcd at " + member.address);
  }
  const auto note = [&](const catalog::Node& node, const auto& report) {
    // Only a catalog that was never lost shows that a node which it lacks has never run.
    const bool may_run = cluster.directory().Knows(node.name) || *rebuilt || !survey.loss.empty();
    if (may_run && (!report || !report->credentials.ends)) deaf.push_back(node.name);
  };
  for (const admin::HostView& host : survey.hosts) note(host.node, host.report);
  for (const admin::WorkerView& worker : survey.workers) note(worker.node, worker.stats);
  co_return deaf;
}

// A node that has the last step's files talks to one that has the next's, and no other does.
Task<Result<>> CheckAllAccept(admin::Cluster& cluster) {
  const std::vector<std::string> deaf = co_await FindDeaf(cluster);
  if (deaf.empty()) co_return {};
  co_return Fail(ErrorKind::kUnavailable,
                 "the next step would cut off {}. Each must be running this version, with the "
                 "files of the last step, and etcd must have restarted since it got them",
                 fmt::join(deaf, ", "));
}

// The machines that nodes serve at by the catalog's account, and that the site does not list.
Task<Result<std::set<std::string>>> FindOtherMachines(admin::Cluster& cluster,
                                                      const ClusterFile& file) {
  NEAP_CO_TRY(co_await cluster.Connect());
  NEAP_CO_TRY(co_await admin::CheckNotLost(cluster));
  std::set<std::string> machines;
  for (const auto& [name, node] : cluster.directory().nodes()) {
    const auto address = os::SplitAddress(node.client.empty() ? node.peer : node.client);
    if (address && CheckMachine(address->host)) machines.insert(address->host);
  }
  for (const ClusterFile::Node& node : file.nodes) machines.erase(MachineOf(node));
  co_return machines;
}

// Asks the cluster with credentials that `authority` has just issued. The operator's own may have
// ended, or be half written by a run that was killed. This run may be killed too, so they lie in
// the authority's folder, which has the secret anyway, and the next run removes them.
template <class T>
Result<T> AskUnder(const fs::path& authority, const ClusterFile& file,
                   const std::function<Task<Result<T>>(admin::Cluster&)>& ask) {
  const os::TemporaryFolder trial = os::TemporaryFolder::At(authority / "trial");
  os::Access access = file.access;
  access.credentials = trial.path();
  NEAP_TRY(os::IssueCredentials(authority, access.credentials, {}, kTrialLifetime));
  NEAP_LET(const auto environment, os::Environment::Open(access));
  admin::Cluster cluster(environment->runtime(), environment->network(), environment->consensus(),
                         {.seeds = Seeds(file), .patience = kCatalogLimit});
  return environment->runtime().Run(ask(cluster));
}

Result<std::set<std::string>> FindOtherMachines(const fs::path& authority,
                                                const ClusterFile& file) {
  return AskUnder<std::set<std::string>>(
      authority, file, [&](admin::Cluster& cluster) { return FindOtherMachines(cluster, file); });
}

std::string CopyAdvice(const Site& site) {
  return fmt::format(
      "Copy {}/credentials to /etc/neap on each machine, at any pace. Nodes take them up within "
      "seconds.\n",
      site.FolderOf("MACHINE").native());
}

Result<> Renew(const CredentialsOptions& options) {
  const Site site(options.dir);
  NEAP_LET(const ClusterFile cluster, site.Read());
  // It must work without the catalog, whose own certificates may have ended.
  const Result<std::set<std::string>> others = FindOtherMachines(site.authority(), cluster);
  NEAP_TRY(site.Reissue(cluster, others.value_or(std::set<std::string>()), site.authority(),
                        options.lifetime));
  std::string advice = CopyAdvice(site);
  if (!others) {
    advice += fmt::format(
        "A machine that a node has moved to may have been left out, since only the catalog lists "
        "those: {}. Run this again once the catalog serves.\n",
        others.error().message);
  }
  PrintResult(options.json,
              {{"valid_for_s", ToSeconds(options.lifetime)},
               {"complete", others.has_value()},
               {"advice", advice}},
              fmt::format("{} has a new certificate, for {}.\n{}",
                          others ? "Every machine" : "Each machine in cluster.json",
                          FormatDuration(options.lifetime), advice));
  return {};
}

Result<> Rotate(const CredentialsOptions& options) {
  // What the step does, and what to do after copying the files.
  constexpr std::array<std::pair<const char*, const char*>, 3> kSteps = {
      {{"a new authority and secret are accepted beside the old",
        "give tenants the new ca.pem, which holds both; restart etcd's members one at a time; and "
        "run this again"},
       {"the new authority and secret are in use, and the old still accepted", "run this again"},
       {"the old authority and secret are no longer accepted. Keep the old ca.pem with any "
        "receipts",
        "restart etcd's members one at a time"}}};
  const Site site(options.dir);
  const fs::path next = site.dir() / "next-authority";
  NEAP_LET(const ClusterFile cluster, site.Read());
  NEAP_LET(const os::Rotation step, os::RotationOf(site.authority()));
  NEAP_TRY(os::PrepareNextStep(site.authority(), next));
  NEAP_TRY(AskUnder<void>(next, cluster, CheckAllAccept));
  NEAP_LET(const std::set<std::string> others, FindOtherMachines(next, cluster));
  NEAP_TRY(site.Reissue(cluster, others, next, options.lifetime));
  NEAP_TRY(os::TakeNextStep(site.authority(), next));
  const auto done = static_cast<std::size_t>(step);
  const auto [effect, then] = kSteps.at(done);
  const std::string advice = fmt::format("{}Then {}.\n", CopyAdvice(site), then);
  PrintResult(options.json, {{"step", done + 1}, {"steps", kSteps.size()}, {"advice", advice}},
              fmt::format("Step {} of {}: {}.\n{}", done + 1, kSteps.size(), effect, advice));
  return {};
}

}  // namespace

void AddCredentialsCommands(CLI::App& neap) {
  CLI::App& group = AddGroup(neap, "credentials", "Replace credentials, with no outage");
  for (const auto& [name, summary, run] :
       {std::tuple("renew", "Give every machine a new certificate", &Renew),
        std::tuple("rotate", "Take the next of three steps to a new authority and secret",
                   &Rotate)}) {
    auto [command, options] = AddCommand(group, name, summary, run);
    AddPath(command, "--dir", options.dir, "The folder that `neap init` made")->required();
    AddDuration(command, "--valid-for", options.lifetime, "How long the certificates last")
        ->default_str(FormatDuration(kCertificateLifetime));
    AddJsonFlag(command, options.json);
  }
}

}  // namespace neap::cli
