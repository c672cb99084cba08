// Random runs of the ways out, past what is promised: several disks are lost, and the catalog with
// them, while hosts and folders are away. What is still on some disk must outlast all that Neap
// does by itself, and any override that did not cover it.
#include <fmt/format.h>

#include <cstdlib>

#include "admin/set_aside.h"
#include "admin/sight.h"
#include "admin/survivor.h"
#include "tests/admin/lost_catalog.h"

namespace neap::admin {
namespace {

using testing::HasSubstr;

// Writes are numbered from 1, and each has a key of its own.
class WaysOut : public LostCatalogTest, public testing::WithParamInterface<std::uint64_t> {
 protected:
  static constexpr std::size_t kHosts = Rig::kHosts;
  static constexpr int kSteps = 40;

  WaysOut() : LostCatalogTest(GetParam()) {
    for (std::size_t host = 0; host < kHosts; ++host) Restart(host, false);
    world.RunFor(15s);
    rig.Must(Operator().catalog().UpdateSettings([](catalog::ClusterSettings& settings) {
      settings.replace_after = 20s;
      return Result<>();
    }));
  }

  static NodeName Name(std::size_t host) { return fmt::format("host-{}", host); }
  static std::size_t Number(const NodeName& host) { return host.back() - '0'; }
  static std::string Value(int write) { return fmt::format("write-{}-end", write); }
  // The last two have a second folder.
  static std::size_t Disks(std::size_t host) { return host > 2 ? 2 : 1; }

  template <class... Args>
  void Note(fmt::format_string<Args...> format, Args&&... args) {
    story += fmt::format(format, std::forward<Args>(args)...) + "\n";
  }

  // Disk 2 stays empty, as does a folder on which nothing is mounted.
  void Restart(std::size_t host, bool unmounted) {
    std::vector<std::size_t> disks = {0, 1};
    disks.resize(Disks(host));
    if (unmounted) disks[random.Below(2)] = 2;
    rig.machine(host).LosePower();
    rig.Start(host, rig.OptionsOf(host), disks);
  }

  // A host may have erased its replica, rightly, since it was last written to.
  void TakeStock() {
    for (std::size_t host = 0; host < kHosts; ++host) {
      bool found = false;
      for (std::size_t disk = 0; disk < Disks(host); ++disk)
        found |= !rig.machine(host).disk(disk).Search(Value(has[host])).empty();
      if (!found) has[host] = 0;
    }
  }

  void Settle(int most) {
    kept = std::min(kept, most);
    for (int& last : has) last = std::min(last, kept);
  }

  void Write() {
    for (std::size_t host = 0; host < kHosts; ++host) {
      if (!rig.machine(host).running()) continue;
      const replication::Primary* const primary = rig.replicas(host).PrimaryOf(Rig::kDb);
      if (primary == nullptr || !primary->serving()) continue;
      if (rig.Do(host, {"SET", Value(kept + 1), Value(kept + 1)}) != "OK") return;
      ++kept;
      const std::vector<NodeName> in_sync = rig.replica(host).record().config.in_sync;
      for (const NodeName& member : in_sync) has[Number(member)] = kept;
      return Note("write {} is on {}", kept, fmt::join(in_sync, ", "));
    }
  }

  void Empty(std::size_t host) {
    TakeStock();
    const bool last = has[host] > 0 && std::ranges::count(has, 0) + 1 == std::ssize(has);
    if (Disks(host) > 1 || last) return;
    Note("{} is emptied", Name(host));
    rig.machine(host).LosePower();
    rig.machine(host).disk().Restore({});
    Restart(host, false);
    has[host] = 0;
    Settle(std::ranges::max(has));
    emptied = true;
  }

  // Chance alone seldom gets this far.
  void LeaveOneStaleCopy(std::size_t stale) {
    TakeStock();
    if (has[stale] == 0) return;
    Note("{} dies", Name(stale));
    rig.machine(stale).LosePower();
    world.RunFor(3s);
    Write();
    for (std::size_t host = 0; host < kHosts; ++host) {
      if (host == stale || has[host] == 0) continue;
      Note("{} dies", Name(host));
      rig.machine(host).LosePower();
      if (random.Chance(0.6)) Empty(host);
    }
    Note("{} starts", Name(stale));
    Restart(stale, false);
  }

  void RebuildWith(bool accept_loss) {
    TakeStock();
    const Survey before = world.Run(SurveyFleet(Operator()));
    const Result<Rebuilt> rebuilt = world.Run(RebuildCatalog(Operator(), accept_loss));
    Note("a rebuild{} puts back {}", accept_loss ? " that accepts loss" : "",
         rebuilt ? rebuilt->databases : 0);
    if (!accept_loss || !rebuilt || rebuilt->databases == 0) return;
    int heard = 0;
    for (const HostView& host : before.hosts) {
      if (host.heard()) heard = std::max(heard, has[Number(host.node.name)]);
    }
    Settle(heard);
  }

  // With `hindered`, the survivor can't hear of it until the command has failed or been killed.
  void AcceptLossIfStuck(bool hindered) {
    const Result<DatabaseView> shown = world.Run(SurveyDatabase(Operator(), "acme"));
    if (!shown || !shown->in_catalog) return;
    const Result<NodeName> survivor = ChooseSurvivor(*shown, std::nullopt);
    if (!survivor) return;
    TakeStock();
    const std::string loss = DescribeLoss(*shown, *survivor);
    Note("accept-loss{}:\n{}", hindered ? ", which fails" : "", loss);
    const std::size_t host = Number(*survivor);
    for (const auto& [other, replica] : shown->replicas) {
      if (!shown->Unseen(other) && replica.last > shown->replicas.at(*survivor).last) {
        EXPECT_THAT(loss, HasSubstr("ERASED")) << story;
      }
    }
    if (!hindered) {
      (void)world.Run(AcceptLoss(rig.admin(), *shown, *survivor));
      return Settle(has[host]);
    }
    rig.machine(host).consensus().conditions().reachable = false;
    rig.desk().Spawn([](admin::Cluster& cluster, DatabaseView view, NodeName on) -> Task<> {
      (void)co_await AcceptLoss(cluster, std::move(view), std::move(on));
    }(rig.admin(), *shown, *survivor));
    world.RunFor(random.Between(1s, 20s));
    rig.desk().Kill();
    world.RunFor(10s);
    rig.machine(host).consensus().conditions().reachable = true;
  }

  void CheckReports() {
    const Survey survey = world.Run(SurveyFleet(Operator()));
    if (survey.databases.empty() && kept > 0 && CheckAnyAnswer(survey)) {
      EXPECT_NE(Blindness(survey), "") << story;
    }
    if (!emptied) EXPECT_NE(Refusal(FindSetAside(Operator(), "acme")), "") << story;
  }

  void Step() {
    const std::size_t host = random.Below(kHosts);
    const std::uint64_t roll = random.Below(20);
    if (roll < 4) {
      Note("{} dies", Name(host));
      rig.machine(host).LosePower();
    } else if (roll < 9) {
      const bool unmounted = Disks(host) > 1 && random.Chance(0.4);
      Note("{} starts{}", Name(host), unmounted ? " with a disk not mounted" : "");
      Restart(host, unmounted);
    } else if (roll < 10) {
      Empty(host);
    } else if (roll < 11) {
      LeaveOneStaleCopy(host);
    } else if (roll < 12) {
      Note("the catalog is lost");
      LoseTheCatalog();
    } else if (roll < 15) {
      RebuildWith(random.Chance(0.3));
    } else if (roll < 17) {
      AcceptLossIfStuck(random.Chance(0.5));
    } else if (roll < 19) {
      Note("move to {}: {}", Name(host), Refusal(MoveDatabase(Operator(), "acme", Name(host))));
    } else {
      Note("drain of {}: {}", Name(host), Refusal(Drain(Operator(), Name(host))));
      (void)Refusal(Undrain(Operator(), Name(host)));
    }
  }

  // With everything back, an operator does as the messages say, and picks the best replica.
  void Recover() {
    for (std::size_t host = 0; host < kHosts; ++host) Restart(host, false);
    world.RunFor(20s);
    if (CatalogTrouble(world.Run(SurveyFleet(Operator()))).starts_with("older")) LoseTheCatalog();
    if (!Rebuild().frozen.empty()) {
      EXPECT_TRUE(emptied) << story;
      Rebuild(true, {.revive = {"acme"}});
    }
    world.RunFor(1min);
    const DatabaseView view = rig.Show("acme");
    if (view.primary() != nullptr) return;
    TakeStock();
    const NodeName fullest = Name(std::ranges::max_element(has) - has.begin());
    const NodeName survivor = ChooseSurvivor(view, std::nullopt).value_or(fullest);
    Note("at last:\n{}", DescribeLoss(view, survivor));
    EXPECT_EQ(Refusal(AcceptLoss(Operator(), view, survivor)), "") << story;
    world.RunFor(1min);
  }

  Random& random = world.random();
  std::array<int, kHosts> has{};  // The last write that each host is known to have.
  int kept = 0;                   // Those up to this one must not be lost.
  bool emptied = false;
  std::string story;
};

TEST_P(WaysOut, LoseNothingThatWasNotGivenUp) {
  for (int step = 0; step < kSteps && !HasFailure(); ++step) {
    Write();
    Step();
    world.RunFor(random.Between(3s, random.Chance(0.2) ? 40s : 6s));
    CheckReports();
  }
  if (kept == 0) return;
  Recover();
  for (int write = 1; write <= kept; ++write)
    ASSERT_EQ(rig.Do(0, {"GET", Value(write)}), Value(write)) << story;
}

std::uint64_t CountSeeds() {
  const char* const given = std::getenv("NEAP_SEEDS");  // NOLINT(concurrency-mt-unsafe)
  return given != nullptr ? std::stoull(given) : 30;
}

INSTANTIATE_TEST_SUITE_P(Seeds, WaysOut, testing::Range<std::uint64_t>(0, CountSeeds()));

}  // namespace
}  // namespace neap::admin
