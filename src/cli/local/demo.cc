// neap demo: a small fleet on real processes, through a power loss.
#include <csignal>
#include <iostream>

#include "catalog/password.h"
#include "cli/commands.h"
#include "cli/local/demo_chart.h"
#include "cli/local/demo_cluster.h"
#include "cli/output.h"
#include "load/driver.h"
#include "load/search.h"
#include "os/limits.h"
#include "os/network.h"
#include "os/signals.h"
#include "os/temporary_folder.h"

namespace neap::cli {
namespace {

constexpr Duration kInterval = 15s;
constexpr load::Shape kFleet = {
    .tenants = 200, .families = 3, .bytes = 60 * kMiB, .value_bytes = 1000};
constexpr std::uint64_t kDeleteEvery = 20;
constexpr load::Traffic kTraffic = {.duration = 3s, .rate = 1000};

// After an interval ends, for the rewrites that were asked for in it to finish.
constexpr Duration kGrace = 2s;

struct DemoOptions {
  std::uint16_t port = 7600;
  std::size_t intervals = 8;
};

class Demo {
 public:
  Demo(os::Runtime& runtime, DemoCluster& cluster, const DemoOptions& options)
      : runtime_(runtime), cluster_(cluster), options_(options) {}

  Task<Result<>> Run() {
    NEAP_CO_TRY(co_await Start());
    NEAP_CO_TRY(co_await Load());
    NEAP_CO_TRY(co_await Delete());
    NEAP_CO_TRY(co_await LosePower());
    NEAP_CO_TRY(co_await WatchThePool());
    NEAP_CO_TRY(co_await ReadBack());
    co_return co_await SearchTheDisks();
  }

 private:
  Task<Result<>> Start() {
    Say("1. Starting etcd, 3 hosts and 2 workers. Every file is to be rewritten each N = {}.\n",
        FormatDuration(kInterval));
    NEAP_CO_LET(const ClusterFile file,
                co_await cluster_.Up({"--port", std::to_string(options_.port), "--hosts", "3",
                                      "--workers", "2", "--interval", FormatDuration(kInterval),
                                      "--slice-size", "64KiB"}));
    load::Target target{.password = catalog::GeneratePassword(), .sentinel = true};
    for (const ClusterFile::Node& node : file.nodes) {
      if (node.role == "host") target.addresses.push_back(node.client);
    }
    std::vector<std::string> create = {"db", "create", "--families", "a,b,c",
                                       "--password=" + target.password};
    for (std::size_t i = 0; i < kFleet.tenants; ++i) create.push_back(load::TenantName(i));
    NEAP_CO_TRY(co_await cluster_.Operate(std::move(create)));

    NEAP_CO_LET(network_, os::Network::Open(runtime_, file.access));
    clients_.emplace(runtime_, *network_, std::move(target), kFleet, load::Stripes(kFleet));
    co_return co_await clients_->Connect();
  }

  Task<Result<>> Load() {
    Say("2. Loading {} tenants of skewed sizes, {} column families each, over the Redis "
        "protocol.\n",
        kFleet.tenants, kFleet.families);
    const Uptime start = runtime_.Now();
    NEAP_CO_LET(const load::Tally tally, co_await Drive(clients_->Fill(), "keys written"));
    Say("   {} keys and {} in {}, each synced on three hosts before its answer.\n",
        tally.writes.count(), FormatSize(tally.writes.count() * kFleet.value_bytes),
        FormatDuration(runtime_.Now() - start));
    co_await Wait(runtime_.Now() + (kInterval / 2), "letting it reach the files");
    co_return {};
  }

  Task<Result<>> Delete() {
    Say("3. Deleting one key in {}.\n", kDeleteEvery);
    deleted_ = clients_->Markers(kDeleteEvery);
    NEAP_CO_LET(const load::Findings before, co_await Search());
    Say("   First, a search of the nodes' disks finds {} of those {} values.\n", before.markers,
        deleted_.size());
    if (before.markers == 0) co_return Fail(ErrorKind::kInvalid, "so the search proves nothing");
    NEAP_CO_TRY(co_await Drive(clients_->Delete(kDeleteEvery), "keys deleted"));
    co_return {};
  }

  Task<Result<>> LosePower() {
    Say("4. Killing every process with SIGKILL, in the middle of reads and writes.\n");
    Scope traffic;
    const Promise<bool> ended;
    traffic.Spawn(RunTraffic(ended));
    co_await io::Sleep(runtime_, kTraffic.duration - 200ms);
    NEAP_CO_LET(const std::size_t killed, co_await cluster_.KillAll());
    const Uptime overdue = runtime_.Now() + kInterval;
    co_await ended.Get();
    NEAP_CO_LET(const load::Tally tally, TakeTally());
    Say("   {} processes died, after {} more writes were acknowledged.\n", killed,
        tally.writes.count());
    NEAP_CO_LET(const load::Findings left, co_await Search());
    Say("   {} of the deleted values are still on disk, awaiting a rewrite.\n", left.markers);
    co_await Wait(overdue, "staying down until every deadline has passed");
    co_return {};
  }

  Task<> RunTraffic(Promise<bool> ended) {
    co_await clients_->Run(kTraffic);
    ended.Set(true);
  }

  Task<Result<>> WatchThePool() {
    Say("5. Restarting with every file overdue. Each engine steers alone; this is the pool's "
        "demand.\n");
    const Uptime restart = runtime_.Now();
    const DemoChart chart(runtime_.WallTime(), kInterval);
    NEAP_CO_TRY(co_await cluster_.Up({}));
    Say("{}", chart.Heading());
    for (std::size_t i = 0; i < options_.intervals; ++i) {
      co_await Wait(restart + ((i + 1) * kInterval) + kGrace,
                    fmt::format("interval {} of {}", i + 1, options_.intervals));
      NEAP_CO_LET(std::vector<schedule::Rewrite> rewrites, co_await cluster_.Rewrites());
      Say("{}", chart.Row(i, std::move(rewrites)));
    }
    Say("\n   Waste is how early the rewrites came, as a share of N. Latest is the worst delay "
        "past a\n"
        "   deadline, or past the restart. A fleet this small stays lumpy: see 'neap simulate'.\n");
    co_return {};
  }

  Task<Result<>> ReadBack() {
    Say("6. Reading back every key.\n");
    NEAP_CO_LET(const load::Tally tally, co_await Drive(clients_->ReadBack(), "keys read"));
    Say("   {} answers, {} wrong: every acknowledged write and delete is there.\n",
        tally.reads.count(), tally.wrong);
    co_return {};
  }

  Task<Result<>> SearchTheDisks() {
    Say("7. Searching every byte on every node's disk for the deleted values.\n");
    NEAP_CO_LET(const load::Findings after, co_await Search());
    Say("   {} of {} found, in {} files and {}.\n", after.markers, deleted_.size(),
        after.files_searched, FormatSize(after.bytes_searched));
    if (after.markers > 0) co_return Fail(ErrorKind::kDamaged, "deleted values were not purged");
    co_return {};
  }

  Task<Result<load::Findings>> Search() {
    return io::Offload(runtime_, [folder = cluster_.folder(), markers = deleted_] {
      return load::Search(folder, markers);
    });
  }

  Task<Result<load::Tally>> Drive(Task<Result<>> work, std::string what) {
    Scope counter;
    counter.Spawn(ShowCount(std::move(what)));
    NEAP_CO_TRY(co_await work);
    co_return TakeTally();
  }

  Result<load::Tally> TakeTally() {
    load::Tally tally = clients_->TakeTally();
    if (tally.wrong == 0) return tally;
    return Fail(ErrorKind::kDamaged, "{} wrong answers; the first was for {}", tally.wrong,
                tally.first_wrong);
  }

  Task<> ShowCount(std::string what) {
    for (;;) {
      co_await io::Sleep(runtime_, 250ms);
      progress_.Show(fmt::format("   {} {}", clients_->tally().succeeded(), what));
    }
  }

  Task<> Wait(Uptime until, std::string why) {
    for (Duration left; (left = until - runtime_.Now()) > 0s;) {
      progress_.Show(fmt::format("   {}: {:.0f}s to go", why, ToSeconds(left)));
      co_await io::Sleep(runtime_, std::min<Duration>(left, isatty(STDERR_FILENO) != 0 ? 1s : 10s));
    }
  }

  template <class... Args>
  void Say(fmt::format_string<Args...> format, Args&&... args) {
    progress_.Clear();
    std::cout << fmt::format(format, std::forward<Args>(args)...) << std::flush;
  }

  os::Runtime& runtime_;
  DemoCluster& cluster_;
  const DemoOptions& options_;
  ProgressLine progress_;
  std::unique_ptr<os::Network> network_;
  std::optional<load::Driver> clients_;
  std::vector<load::Marker> deleted_;
};

Task<Result<>> FailOnceStopped(os::StopSignals& signals) {
  co_await signals.Wait();
  co_return Fail(ErrorKind::kUnavailable, "interrupted");
}

Result<> RunDemo(const DemoOptions& options) {
  // A reader that goes away, as `head` does, must not leave the cluster running.
  (void)std::signal(SIGPIPE, SIG_IGN);
  NEAP_LET(const os::TemporaryFolder scratch, os::TemporaryFolder::Create("neap-demo"));
  os::RaiseOpenFileLimit();
  os::Runtime runtime;
  os::StopSignals signals(runtime);
  DemoCluster cluster(runtime, scratch.path());
  const Result<> shown =
      runtime.Run(WhenEither(Demo(runtime, cluster, options).Run(), FailOnceStopped(signals)));
  const Result<> stopped = runtime.Run(cluster.Down());
  return shown ? stopped : shown;
}

}  // namespace

void AddDemoCommand(CLI::App& neap) {
  auto [command, options] = AddCommand(
      neap, "demo", "Take a small fleet through a power loss, in three minutes", RunDemo);
  command.add_option("--port", options.port, "The first of the ports to use")
      ->capture_default_str();
  command.add_option("--intervals", options.intervals, "How many to watch after the restart")
      ->check(CLI::Range(2, 12))
      ->capture_default_str();
}

}  // namespace neap::cli
