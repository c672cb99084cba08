#include "insight/doctor.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <map>
#include <set>

#include "admin/live_import.h"
#include "admin/only_copies.h"
#include "admin/upgrade.h"
#include "base/units.h"
#include "catalog/partitions.h"
#include "clock/reading.h"
#include "host/descriptors.h"
#include "host/health/probation.h"
#include "insight/archive.h"
#include "insight/catalog_store.h"
#include "insight/credentials.h"
#include "insight/schedule.h"
#include "insight/shortages.h"
#include "insight/suspects.h"
#include "purge/former_folders.h"
#include "replication/timing.h"

namespace neap::insight {
namespace {

using admin::DatabaseView;
using admin::HostView;
using admin::Survey;
using Findings = std::vector<Finding>;

constexpr Duration kSlowSync = 50ms;
constexpr double kLowDiskShare = 0.1;
constexpr std::size_t kLeastHerd = 5;

std::string NameOf(const DatabaseView& view) {
  return std::string(catalog::WholeName(view.record.name));
}

void CheckReach(const Survey& survey, const Health& health, Findings& findings) {
  if (!health.catalog_trouble.empty()) {
    findings.push_back({Severity::kProblem, "catalog",
                        fmt::format("Catalog: {}.", health.catalog_trouble),
                        "See NeapCatalogUnreachable in the runbook."});
  }
  Suspects silent;
  for (const auto& [name, why] : health.hosts_down) {
    silent.Add(name, 1, Severity::kProblem, fmt::format("{} was not checked: {}.", name, why));
  }
  for (const admin::WorkerView& worker : survey.workers) {
    if (worker.stats) continue;
    silent.Add(worker.node.name, 0, Severity::kWarning,
               fmt::format("{} does not answer.", worker.node.name));
  }
  const std::string needy = admin::OnlyCopyOn(survey);
  silent.Report(
      findings, "down",
      needy.empty()
          ? "Start it or, if it is gone for good, run `neap host remove`."
          : fmt::format(
                "Start it. Keep the disks of silent hosts: they may have the only copies of {}.",
                needy));
}

void CheckNetwork(const Survey& survey, Findings& findings) {
  Suspects cut;
  Suspects blind;
  for (const auto& [node, report, exchange, reach] : survey.hosts) {
    if (!reach.silent_peers.empty()) {
      cut.Add(node.name, static_cast<double>(reach.silent_peers.size()), Severity::kProblem,
              fmt::format("{} gets no answer from {}, though this machine does.", node.name,
                          fmt::join(reach.silent_peers, " or ")));
    }
    if (reach.catalog_silent && survey.catalog) {
      blind.Add(node.name, 0, Severity::kProblem,
                fmt::format("{} gets no answer from etcd, though this machine does.", node.name));
    }
  }
  cut.Report(findings, "network", "Mend the network between them.");
  blind.Report(findings, "catalog",
               "Mend its way to etcd. Until then it can't lead anew, and hears of no change.");
}

// A clock is judged against the median, since this machine's may be the wrong one.
void CheckClocks(const Survey& survey, Findings& findings) {
  struct Clock {
    std::string name;
    Duration offset;
    Duration doubt;  // It was read at some moment in the round trip.
    bool host;
  };
  std::vector<Clock> clocks = {{"this machine", {}, {}, false}};
  std::map<std::string, Clock> machines;
  const auto add = [&](const catalog::Node& node, Instant read, admin::Exchange exchange) {
    const Duration half = (exchange.answered - exchange.asked) / 2;
    clocks.push_back(
        {node.name, read - (exchange.asked + half), half, node.role == catalog::Role::kHost});
    machines.emplace(MachineOf(node), clocks.back());
  };
  for (const auto& [node, report, exchange, reach] : survey.hosts) {
    if (report) add(node, report->wall_time, exchange);
  }
  for (const auto& [node, stats, exchange] : survey.workers) {
    if (stats) add(node, stats->wall_time, exchange);
  }
  std::ranges::sort(clocks, {}, &Clock::offset);
  // A machine has one vote, however many nodes it runs.
  std::vector<Clock> voters = machines.size() > 2 ? std::vector<Clock>() : clocks;
  if (voters.empty()) {
    for (const auto& [machine, clock] : machines) voters.push_back(clock);
    std::ranges::sort(voters, {}, &Clock::offset);
  }
  const Clock& median = voters[voters.size() / 2];
  Suspects wrong;
  for (const Clock& clock : clocks) {
    const Duration skew = clock.offset - median.offset;
    const Duration sure = abs(skew) - clock.doubt - median.doubt;
    if (sure < clock::kSlack / 2) continue;
    wrong.Add(clock.name, ToSeconds(abs(skew)),
              clock.host && sure > clock::kSlack ? Severity::kProblem : Severity::kWarning,
              fmt::format("The clock of {} is {} {} the others.", clock.name,
                          FormatDuration(abs(skew)), skew > 0s ? "ahead of" : "behind"));
  }
  wrong.Report(findings, "clock",
               "Fix its time service. One wrong clock harms no data, but two that agree can expire "
               "keys early.");
}

void CheckSecondClock(const Survey& survey, const Health& health, Findings& findings) {
  if (survey.on_one_machine || health.serving() == 0) return;
  std::map<std::string, std::vector<NodeName>> machines;
  for (const HostView& host : survey.hosts) {
    if (host.report) machines[MachineOf(host.node)].push_back(host.node.name);
  }
  if (machines.size() != 1) return;
  const auto& [machine, hosts] = *machines.begin();
  findings.push_back({Severity::kProblem, "machines",
                      fmt::format("Only hosts on {} answer, so commands that need the time get "
                                  "TRYAGAIN: it takes a second machine's clock.",
                                  machine),
                      "Start a host on another machine.", hosts});
}

void CheckSyncs(const Survey& survey, Findings& findings) {
  Suspects slow;
  for (const auto& [node, report, exchange, reach] : survey.hosts) {
    if (!report) continue;
    if (const Duration stall = report->log_stalled_for; stall > replication::kLogStall) {
      slow.Add(node.name, ToSeconds(stall), Severity::kProblem,
               fmt::format("{} has waited {} for an fsync or a read.", node.name,
                           FormatDuration(stall)));
    } else if (const Duration recent = report->syncs.recent; recent > kSlowSync) {
      slow.Add(node.name, ToSeconds(recent), Severity::kWarning,
               fmt::format("Recent fsyncs on {} took {} each.", node.name, FormatDuration(recent)));
    }
  }
  slow.Report(
      findings, "fsync",
      "Every write waits for its slowest replica. Check the disk, or run `neap host drain`.");
}

void CheckFitness(const Survey& survey, Findings& findings) {
  Suspects failing;
  Suspects clogged;
  Suspects dying;
  Suspects slow;
  for (const HostView& host : survey.hosts) {
    if (!host.report) continue;
    const NodeName& name = host.node.name;
    if (const std::string& error = host.report->disk_trouble; !error.empty()) {
      failing.Add(name, 0, Severity::kProblem,
                  fmt::format("The disk of {} keeps failing: {}.", name, error));
    } else if (const std::string& why = host.report->log_trouble; !why.empty()) {
      clogged.Add(
          name, 0, Severity::kProblem,
          fmt::format("{} can't free its log, so deleted data stays there: {}.", name, why));
    }
    if (const std::string& cause = host.report->slowness; !cause.empty()) {
      slow.Add(name, 0, Severity::kProblem,
               fmt::format("{} is much slower than its peers: {}.{}", name, cause,
                           host.report->condition.slow
                               ? ""
                               : " Writes still wait for it, since a tenth of the hosts have "
                                 "stepped aside already, or etcd is out of its reach."));
    }
    if (const std::uint64_t deaths = host.report->deaths; deaths >= host::Probation::kLeastDeaths) {
      dying.Add(
          name, static_cast<double>(deaths), Severity::kWarning,
          fmt::format("{} has died {} times in a row, each soon after it started.", name, deaths));
    }
  }
  failing.Report(
      findings, "disk errors",
      "Others lead its databases, and spare hosts take over its copies. Mend or replace the disk.");
  clogged.Report(findings, "log", "Make some room on its disk, or mend it.");
  slow.Report(findings, "slow host",
              "Once it has stepped aside, its databases are a copy short. Mend it, or it will be "
              "replaced.");
  dying.Report(findings, "deaths",
               "See its log, and the kernel's. If it can't be cured, run `neap host drain`.");
}

void CheckFolders(const Survey& survey, Findings& findings) {
  Suspects failed;
  for (const HostView& host : survey.hosts) {
    if (!host.report || host.report->folders.size() < 2) continue;
    const NodeName& name = host.node.name;
    const std::vector<std::string>& missing = host.report->missing_folders;
    std::vector<std::string> failures;
    for (const host::FolderReport& folder : host.report->folders) {
      if (folder.failure.empty()) continue;
      failures.push_back(fmt::format("{}{}: {}", folder.path,
                                     folder.id.empty() ? "" : " (id " + folder.id + ")",
                                     folder.failure));
    }
    if (!missing.empty())
      failures.push_back(fmt::format("it can't find id {}", fmt::join(missing, " or ")));
    if (!failures.empty()) {
      failed.Add(
          name, 0, Severity::kProblem,
          fmt::format("{} is doing without its data folder {}.", name, fmt::join(failures, "; ")));
    }
  }
  failed.Report(
      findings, "folder",
      "Its databases can't be shown to be purged. Mend or mount the disk, and restart the "
      "host. If the disk has been wiped or destroyed, restart it with `--give-up-folder "
      "ID`.");
}

bool MayHaveHeldAny(const Survey& survey, const purge::Unread& unread) {
  return std::ranges::any_of(
      survey.databases, [&](const DatabaseView& view) { return unread.Concerns(view.record); });
}

void CheckRemovedHosts(const Survey& survey, Findings& findings) {
  std::set<NodeName> hosts;
  for (const DatabaseView& view : survey.databases) {
    for (const catalog::Holder& entry : view.record.removed) {
      if (!purge::FormerFolder::Of(entry)) hosts.insert(entry.host);
    }
  }
  for (const purge::Unread& unread : survey.unread) {
    if (unread.why == purge::Unread::Why::kRemoved &&
        (survey.marks.unheard.contains(unread.host) || MayHaveHeldAny(survey, unread)))
      hosts.insert(unread.host);
  }
  Suspects removed;
  for (const NodeName& host : hosts) {
    removed.Add(
        host, 0, Severity::kWarning,
        fmt::format("{} was removed with its disks unread, so no purge reaches what lies there.",
                    host));
  }
  removed.Report(findings, "removed host",
                 "Wipe or destroy its disks, and run `neap host remove HOST --wiped`. Until then, "
                 "how far its databases are purged is unknown.");
}

void CheckFormerFolders(const Survey& survey, Findings& findings) {
  std::map<purge::FormerFolder, std::size_t> databases;
  for (const DatabaseView& view : survey.databases) {
    for (const catalog::Holder& entry : view.record.removed) {
      if (const auto folder = purge::FormerFolder::Of(entry)) ++databases[*folder];
    }
  }
  for (const purge::Unread& unread : survey.unread) {
    if (unread.why == purge::Unread::Why::kLeft && MayHaveHeldAny(survey, unread))
      databases.try_emplace({unread.host, unread.folder});
  }
  Suspects former;
  for (const auto& [folder, count] : databases) {
    former.Add(
        folder.Name(), static_cast<double>(count), Severity::kWarning,
        fmt::format("{} no longer finds its data folder {}, so no purge reaches what lies there.",
                    folder.host, ToString(folder.id)));
  }
  former.Report(findings, "former folder",
                "If that is a mistake, stop the host, mount or name the folder, and start it. If "
                "the folder has been wiped or destroyed, restart it with `--give-up-folder ID`. "
                "If the host has moved to a copy of its folder, this is the original.");
}

void CheckRoom(const Survey& survey, Findings& findings) {
  Suspects disks;
  Suspects names;
  Suspects files;
  Suspects caches;
  for (const auto& [node, report, exchange, reach] : survey.hosts) {
    if (!report) continue;
    const auto [free, total, free_inodes, inodes] = report->disk;
    const bool full = report->condition.disk_low;
    const bool no_inodes = report->disk.short_of_inodes(full);
    if (no_inodes ||
        static_cast<double>(free_inodes) < kLowDiskShare * static_cast<double>(inodes)) {
      names.Add(node.name, -static_cast<double>(free_inodes),
                no_inodes ? Severity::kProblem : Severity::kWarning,
                fmt::format("{} has {} inodes free of {}{}.", node.name, free_inodes, inodes,
                            no_inodes ? ", so its databases refuse to grow" : ""));
    }
    if ((full && !no_inodes) ||
        static_cast<double>(free) < kLowDiskShare * static_cast<double>(total)) {
      disks.Add(node.name, -static_cast<double>(free),
                full ? Severity::kProblem : Severity::kWarning,
                fmt::format("{} has {} free of {}{}.", node.name, FormatSize(free),
                            FormatSize(total), full ? ", so its databases refuse to grow" : ""));
    }
    if (const std::uint64_t wanted = report->wanted_cache_bytes; wanted > 0) {
      caches.Add(node.name, static_cast<double>(wanted), Severity::kWarning,
                 fmt::format("{} needs a cache of {} to hold the indexes of its files. With less, "
                             "a lookup may read the disk two or three times.",
                             node.name, FormatSize(wanted)));
    }
    const std::uint64_t connections = report->tenants.connections;
    const std::optional<std::uint64_t> limit = report->open_file_limit;
    if (limit && *limit < host::kDescriptorsOfItsOwn + (2 * connections)) {
      files.Add(node.name, -static_cast<double>(*limit), Severity::kWarning,
                fmt::format("{} may open only {} files, and has {} tenant connections.", node.name,
                            *limit, connections));
    }
  }
  disks.Report(findings, "disk",
               "Free some space, add hosts, or run `neap db move` on a large database.");
  names.Report(findings, "inodes",
               "Remove other programs' files from that file system, or raise `--slice-size`.");
  caches.Report(findings, "cache", "Raise `cache` in its configuration, or add memory or hosts.");
  files.Report(
      findings, "files",
      "Raise its hard limit (LimitNOFILE under systemd) to 65536 or more, and restart it.");
}

void CheckPool(const Health& health, Findings& findings) {
  const PoolHealth& pool = health.pool;
  if (pool.up == 0) {
    findings.push_back({Severity::kProblem, "pool",
                        "No worker is up, so nothing is merged or rewritten.", "Start workers."});
  } else if (pool.paused) {
    findings.push_back({Severity::kWarning, "paused", "The pool is paused, so nothing is purged.",
                        "Run `neap pool resume`."});
  }
}

// `place` names something that fails as one, or is empty if a host's is not known.
void CheckSpread(const Survey& survey, std::string_view kind,
                 const std::function<std::string(const catalog::Node&)>& place,
                 Findings& findings) {
  std::map<NodeName, std::string> places;
  for (const HostView& host : survey.hosts) places[host.node.name] = place(host.node);
  Suspects together;
  for (const DatabaseView& view : survey.databases) {
    if (view.record.dropped) continue;
    std::map<std::string, std::size_t> copies;
    for (const NodeName& host : view.record.wanted) ++copies[places[host]];
    for (const auto& [where, count] : copies) {
      if (where.empty() || count < 2) continue;
      together.Add(NameOf(view), static_cast<double>(count), Severity::kWarning,
                   fmt::format("{} has {} of its {} copies in one {}, {}.", NameOf(view), count,
                               view.record.wanted.size(), kind, where));
      break;
    }
  }
  together.Report(findings, "placement",
                  "One failure can stop it. Add hosts elsewhere, and replicas will move to them.");
}

void CheckPlacement(const Survey& survey, Findings& findings) {
  CheckSpread(survey, "machine", catalog::MachineOf, findings);
  // `neap init` makes each machine a zone, and that has just been checked.
  CheckSpread(
      survey, "zone",
      [](const catalog::Node& node) { return node.zone == MachineOf(node) ? "" : node.zone; },
      findings);
  Suspects few;
  for (const DatabaseView& view : survey.databases) {
    if (view.record.dropped || view.record.wanted.size() != 2) continue;
    few.Add(NameOf(view), 0, Severity::kWarning,
            fmt::format("{} has two copies, so losing a host stops it.", NameOf(view)));
  }
  few.Report(findings, "copies",
             "Run `neap db set NAME --replicas 3`, and for new databases `neap cluster set "
             "--replicas 3`.");
}

void CheckImports(const Survey& survey, Findings& findings) {
  Suspects stopped;
  Suspects behind;
  for (const DatabaseView& view : survey.databases) {
    const std::optional<catalog::LiveImport>& live = view.record.live_import;
    if (!live || live->trouble.empty()) continue;
    (live->stopped ? stopped : behind)
        .Add(view.record.name, 0, live->stopped ? Severity::kProblem : Severity::kWarning,
             fmt::format("{} {}.", view.record.name, admin::DescribeImport(*live)));
  }
  stopped.Report(findings, "import",
                 "Drop it and import again, or run `neap db import NAME --finish --accept-loss`.");
  behind.Report(findings, "import", "Mend that before the source's backlog runs out.");
}

void CheckVersions(const Survey& survey, Findings& findings) {
  std::map<std::string, std::vector<NodeName>> nodes;
  for (const auto& [node, report, exchange, reach] : survey.hosts) {
    if (report) nodes[report->version].push_back(node.name);
  }
  for (const auto& [node, stats, exchange] : survey.workers) {
    if (stats) nodes[stats->version].push_back(node.name);
  }
  if (nodes.size() < 2) return;
  const auto usual =
      std::ranges::max_element(nodes, {}, [](const auto& entry) { return entry.second.size(); });
  Suspects odd;
  for (const auto& [version, names] : nodes) {
    if (version == usual->first) continue;
    for (const NodeName& name : names) {
      odd.Add(name, 0, Severity::kWarning,
              fmt::format("{} runs version {}, and most run {}.", name, version, usual->first));
    }
  }
  odd.Report(findings, "versions", "Finish the upgrade, one node at a time.");
}

void CheckUpgrade(const Survey& survey, Findings& findings) {
  Suspects behind;
  for (const HostView& host : survey.hosts) {
    if (!host.report || host.report->format >= survey.format) continue;
    behind.Add(host.node.name, 0, Severity::kWarning,
               fmt::format("{} still writes format {}, and the cluster is at {}.", host.node.name,
                           NumberOf(host.report->format), NumberOf(survey.format)));
  }
  behind.Report(findings, "format",
                "It must reach the catalog, and store the rise in its data folder. See its log.");

  const admin::Upgrade upgrade = admin::UpgradeOf(survey);
  if (upgrade.finished() || !survey.catalog) return;
  Suspects unfinished;
  unfinished.Add("the cluster", 0, Severity::kWarning,
                 fmt::format("The upgrade is not finished, so the cluster still writes format {} "
                             "and lacks the fixes that need format {}.",
                             NumberOf(upgrade.format), NumberOf(kNewestFormat)));
  unfinished.Report(findings, "upgrade",
                    upgrade.stragglers.empty()
                        ? "Every node is ready: run `neap upgrade --finish`."
                        : "`neap upgrade` lists the nodes that it waits for.");
}

// Each family's first slice steers to the same phase in every clone, and no scheduler may part
// them.
void CheckHerds(const Survey& survey, const Health& health, Findings& findings) {
  std::map<std::pair<std::uint64_t, Duration>, std::vector<const DatabaseView*>> kin;
  for (const DatabaseView& view : survey.databases) {
    const engine::Settings& settings = view.record.settings;
    if (view.engine() != nullptr && settings.identity.band == 0)
      kin[{settings.identity.phase_seed, settings.interval}].push_back(&view);
  }
  const double ideal_bin = static_cast<double>(health.bytes) / schedule::kBinsPerInterval;
  Suspects herded;
  for (const auto& [key, clones] : kin) {
    if (clones.size() < kLeastHerd) continue;
    std::map<std::string, std::uint64_t> first_slices;
    std::uint64_t spike = 0;
    for (const DatabaseView* clone : clones) {
      for (const engine::FamilyReport& family : clone->engine()->families) {
        if (family.slices > 0)
          spike = std::max(spike, first_slices[family.name] += family.bytes / family.slices);
      }
    }
    if (static_cast<double>(spike) <= ideal_bin) continue;
    const DatabaseView* const oldest =
        std::ranges::min(clones, {}, [](const DatabaseView* view) { return view->record.created; });
    const std::string what = fmt::format(
        "{} and {} clones of it rewrite {} at the same moment: {:.1f} times the fleet's even share "
        "for a hundredth of an interval.",
        NameOf(*oldest), clones.size() - 1, FormatSize(spike),
        static_cast<double>(spike) / ideal_bin);
    for (const DatabaseView* clone : clones)
      herded.Add(NameOf(*clone), static_cast<double>(spike), Severity::kWarning, what);
  }
  herded.Report(findings, "herd",
                "Clones keep their source's phases. Make such copies with `neap db create NAME "
                "--from SOURCE`.");
}

}  // namespace

std::vector<Finding> FindFaults(const Survey& survey, const Health& health) {
  Findings findings;
  CheckReach(survey, health, findings);
  CheckClocks(survey, findings);
  CheckSecondClock(survey, health, findings);
  CheckSyncs(survey, findings);
  CheckFitness(survey, findings);
  CheckFolders(survey, findings);
  CheckRoom(survey, findings);
  std::ranges::move(FindShortages(survey.hosts), std::back_inserter(findings));
  CheckPool(health, findings);
  CheckNetwork(survey, findings);
  std::ranges::sort(findings, Precedes);
  return findings;
}

std::vector<Finding> Diagnose(const Survey& survey, const Health& health) {
  Findings findings = FindFaults(survey, health);
  std::ranges::copy(Ailments(health), std::back_inserter(findings));
  std::ranges::copy(CheckPoolSize(survey, health.pool), std::back_inserter(findings));
  std::ranges::move(CheckCredentials(survey), std::back_inserter(findings));
  std::ranges::move(CheckCatalogStore(survey), std::back_inserter(findings));
  std::ranges::move(CheckArchive(survey), std::back_inserter(findings));
  CheckPlacement(survey, findings);
  CheckImports(survey, findings);
  CheckVersions(survey, findings);
  CheckUpgrade(survey, findings);
  CheckFormerFolders(survey, findings);
  CheckRemovedHosts(survey, findings);
  CheckHerds(survey, health, findings);
  std::ranges::move(CheckSchedule(survey, health.fullness().value_or(0)),
                    std::back_inserter(findings));
  std::ranges::sort(findings, Precedes);
  return findings;
}

}  // namespace neap::insight
