// What a rewind has replaced: at the switch, and after the loss of the catalog.

#include <deque>

#include "admin/recovery.h"
#include "admin/rewinding.h"
#include "admin/splitting.h"
#include "admin/upgrade.h"
#include "admin/whole_view.h"
#include "control/partition_keeper.h"
#include "insight/archive.h"
#include "insight/health.h"
#include "insight/why.h"
#include "redis/client.h"
#include "tests/archive/rig.h"

namespace neap::archive {
namespace {

using catalog::Database;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::Not;

constexpr const char* kCopy = "rewind-0000000000000001";
constexpr const char* kSecret = "a value that must be erased";

struct Scene : Rig {
  explicit Scene(std::uint32_t partitions) {
    NEAP_CHECK(TurnOn());
    Must(admin::SetArchive(admin(), {.keep = 1h}));
    Must(admin::ChangeDatabase(admin(), "acme", {{.compression = Compression::kNone}}));
    if (partitions > 1) Must(admin::ChangePartitions(admin(), "acme", {.count = partitions}));
    first = FillAndArchive("first");
    Fill(3, kKeys, "second");
  }
  Task<Result<admin::Rewound>> To(Instant time) {
    return admin::Rewind(admin(), StoresOf(desk()), "acme", time,
                         [](std::string_view) { return Result<>(); });
  }
  void CutOffOnce(const std::function<bool()>& condition) {
    desk().Spawn([](auto task) -> Task<> { std::ignore = co_await task; }(To(first)));
    ASSERT_TRUE(world().RunUntil(condition));
    desk().LosePower();
    Reconnect();
  }
  void CutOffAtTheSwitch() {
    CutOffOnce([&] { return Record().dropped; });
  }
  void LoseTheCatalog() {
    world().consensus().Wipe();
    world().RunFor(5s);
    Reconnect();
  }
  void Rebuild(bool accept_loss = false) { Must(admin::RebuildCatalog(admin(), accept_loss)); }
  Database Find(std::string name) { return Must(admin().catalog().Find(std::move(name))); }
  std::set<std::string> LiveNames() {
    std::set<std::string> names;
    for (const Database& record : Must(admin().catalog().List())) {
      if (!record.dropped) names.emplace(catalog::WholeName(record.name));
    }
    return names;
  }
  static std::size_t NumberOf(const NodeName& host) {
    return std::stoul(host.substr(host.find('-') + 1));
  }
  // Returns those hosts, which are down from just before the swap.
  std::vector<std::size_t> CutOffAtTheSwitchWithout(const std::vector<NodeName>& names) {
    std::vector<std::size_t> hosts;
    std::ranges::transform(names, std::back_inserter(hosts), NumberOf);
    CutOffOnce([&] {
      if (AnyHostHasTheClaim()) {
        for (const std::size_t host : hosts)
          machine(host).consensus().conditions().watch_lag = {1s, 1001ms};
      }
      return Record().dropped;
    });
    for (const std::size_t host : hosts) machine(host).LosePower();
    return hosts;
  }
  void RestartAll(const std::vector<std::size_t>& hosts) {
    for (const std::size_t host : hosts) {
      machine(host).consensus().conditions().watch_lag = {1ms, 2ms};
      Restart(host);
    }
    world().RunFor(5s);
  }
  std::vector<std::string> FrozenByARebuild(bool accept_loss = false) {
    std::vector<std::string> names;
    for (const auto& frozen : Must(admin::RebuildCatalog(admin(), accept_loss)).frozen)
      names.push_back(frozen.name);
    return names;
  }
  void ReviveTheCopy() {
    EXPECT_THAT(Must(admin::ListLosses(admin(), {.revive = {kCopy}})),
                ElementsAre(HasSubstr("counts as done")));
    Must(admin::RebuildCatalog(admin(), /*accept_loss=*/true, {.revive = {kCopy}}));
    world().RunFor(20s);
  }
  std::size_t HolderOf(std::string_view key) {
    NodeName name;
    for (const Database& one : Must(admin::FindPartitions(admin(), "acme"))) {
      if (one.settings.first_slots.value_or(SlotSet::All()).Contains(SlotOf(key)))
        name = one.wanted.back();
    }
    return NumberOf(name);
  }
  bool AnyHostHasTheClaim() {
    for (std::size_t host = 0; host < kHosts; ++host) {
      for (const auto& [id, replica] : replicas(host).all()) {
        if (replica->record().archiving.claim) return true;
      }
    }
    return false;
  }
  // Leaves the record as a rewind under format 6 does.
  void ForgetForerunners() {
    Must(admin().Update(Find("acme").id, [](Database& record) {
      catalog::Archiving& own = record.archiving;
      own = {own.state, own.erase_before};
      return Result<>();
    }));
    world().RunFor(2s);
  }
  void ExpectNoAdviceToDrop() {
    const admin::Survey survey = world().Run(SurveyFleet(admin()));
    for (const insight::Finding& finding : insight::CheckArchive(survey))
      EXPECT_THAT(finding.remedy, Not(HasSubstr("db drop")));
  }
  // A host misses the rewind and the rebuild, and comes back with the original.
  void ExpectNoProofBesideTheOriginal(bool listed) {
    ASSERT_EQ(Do(3, {"SET", "secret", kSecret}), "OK");
    const Instant moment = FillAndArchive("third");
    const std::size_t away = HolderOf("secret");
    machine(away).LosePower();
    world().RunFor(5s);
    Must(To(moment));
    if (!listed) ForgetForerunners();
    world().RunFor(5s);
    LoseTheCatalog();
    Rebuild(/*accept_loss=*/true);
    world().RunFor(5s);
    ASSERT_EQ(Do((away + 1) % kHosts, {"DEL", "secret"}), "1");
    deleted = world().WallTime();
    world().RunFor(2 * kPurgeBound);
    ASSERT_THAT(Search(kSecret), Not(IsEmpty()));
    Restart(away);
    for (int i = 0; i < 100; ++i, world().RunFor(i < 50 ? 10ms : 500ms)) {
      Instant claim = Show("acme").PurgedThrough();
      for (const auto& view :
           world().Run(Prove(admin(), world().Run(SurveyFleet(admin())))).databases) {
        if (view.record.name == "acme" && view.in_catalog && !view.record.dropped)
          claim = std::max(claim, view.PurgedThrough());
      }
      if (claim > deleted) ASSERT_THAT(Search(kSecret), IsEmpty());
    }
  }
  void ExpectToKeepItsBackupsFolder(bool listed) {
    sim::Machine& vault = world().AddMachine("vault");
    Must(admin::BackUp(admin(), "acme", vault.disk()));
    Must(To(first));
    if (!listed) ForgetForerunners();
    world().RunFor(10s);
    LoseTheCatalog();
    Rebuild();
    Must(admin::BackUp(admin(), "acme", vault.disk()));
  }

  Instant first;
  Instant deleted;
};

struct Replaced : testing::TestWithParam<std::uint32_t>, Scene {
  Replaced() : Scene(GetParam()) {}
};

INSTANTIATE_TEST_SUITE_P(Partitions, Replaced, testing::Values(1, 3),
                         testing::PrintToStringParamName());

// Bug 30.121.
TEST_P(Replaced, ComesBackByItsUndoAfterAnyNumberOfRebuilds) {
  const Instant to_second = Must(To(first)).undo_to;
  Fill(3, kKeys, "third");
  const Instant to_third = Must(To(first)).undo_to;
  for (const auto& [time, tag] : {std::pair(to_second, "second"), std::pair(to_third, "third")}) {
    world().RunFor(10s);
    LoseTheCatalog();
    Rebuild();
    Must(To(time));
    ExpectFilled(3, kKeys, tag);
  }
}

TEST_P(Replaced, SoDoesOneFromBeforeTheUpgrade) {
  const Instant to_second = Must(To(first)).undo_to;
  ForgetForerunners();
  Must(admin::FinishUpgrade(admin()));
  world().RunFor(10s);
  LoseTheCatalog();
  Rebuild();
  Must(To(to_second));
  ExpectFilled(3, kKeys, "second");
}

TEST_P(Replaced, LeavesTheArchiveByAPurgeOfItsNameAfterARebuild) {
  Must(To(first));
  world().RunFor(10s);
  LoseTheCatalog();
  Rebuild();
  ASSERT_TRUE(Archived("second"));
  admin::Purge purge = Must(admin::PurgeDatabase(admin(), "acme", true));
  Must(admin::PurgeArchive(admin(), purge));
  EXPECT_FALSE(Archived("second"));
}

// Bug 30.44.
TEST_P(Replaced, PassesItsNameOnThoughTheCatalogIsLostAtTheSwitch) {
  CutOffAtTheSwitch();
  const Instant undo_to = Record().archiving.state.off_since.value_or(Instant{}) - 1us;
  ASSERT_TRUE(world().RunUntil([&] { return Record().holders.size() < 3; }));
  LoseTheCatalog();
  ExpectNoAdviceToDrop();
  Rebuild();
  ExpectNoAdviceToDrop();
  EXPECT_THAT(Do(3, {"PING"}), Not(HasSubstr("WRONGPASS")));
  world().RunFor(10s);
  ExpectFilled(3, kKeys, "first");
  EXPECT_THAT(LiveNames(), ElementsAre("acme"));
  Must(To(undo_to));
  ExpectFilled(3, kKeys, "second");
}

// Of the three hosts of its first partition, each may or may not hear of the drop. The other two
// both do, or neither.
TEST(ReplacedAtALoss, KeepsItsNameOrPassesItOnWhicheverHostsHaveHeard) {
  std::set<bool> outcomes;
  for (unsigned round = 0; round < 32; ++round) {
    SCOPED_TRACE(round);
    Scene scene(round < 16 ? 1 : 3);
    const auto deaf = [=](std::size_t host) {
      return (round >> std::min<std::size_t>(host, 3) & 1) != 0;
    };
    scene.CutOffOnce([&] {
      for (std::size_t host = 0; host < Rig::kHosts; ++host) {
        if (deaf(host) && scene.AnyHostHasTheClaim())
          scene.machine(host).consensus().conditions().watch_lag = {1s, 1001ms};
      }
      return scene.Record().dropped;
    });
    const bool copy_is_deaf = std::ranges::all_of(scene.Find(kCopy).wanted, deaf, Scene::NumberOf);
    scene.LoseTheCatalog();
    if (!scene.FrozenByARebuild().empty()) {
      EXPECT_TRUE(copy_is_deaf);
      scene.ReviveTheCopy();
    }
    scene.world().RunFor(30s);
    const bool kept = scene.Find("acme").id == Rig::kDb;
    outcomes.insert(kept);
    scene.ExpectFilled(3, Rig::kKeys, kept ? "second" : "first");
    scene.Fill(3, Rig::kKeys, "third");
    if (kept) EXPECT_FALSE(scene.Find(kCopy).archiving.claim);
  }
  EXPECT_EQ(outcomes.size(), 2);
}

TEST_P(Replaced, StaysIfItsRewindIsCutOffBetweenTheClaimAndTheSwap) {
  CutOffOnce([&] { return AnyHostHasTheClaim(); });
  ASSERT_FALSE(Record().dropped);
  world().RunFor(30s);
  EXPECT_FALSE(Find(kCopy).archiving.claim);
  EXPECT_THAT(insight::Assess(world().Run(SurveyFleet(admin()))).unavailable, IsEmpty());
  Fill(3, kKeys, "third");
  LoseTheCatalog();
  Rebuild();
  world().RunFor(10s);
  ExpectFilled(3, kKeys, "third");
}

// Bug 31.153.
TEST(ReplacedAtALoss, IsNotTakenForReplacedBecauseItWasDropped) {
  Scene scene(1);
  scene.CutOffOnce([&] { return scene.AnyHostHasTheClaim(); });
  ASSERT_FALSE(scene.Record().dropped);
  std::vector<std::size_t> away;
  std::ranges::transform(scene.Find(kCopy).wanted, std::back_inserter(away), Scene::NumberOf);
  for (const std::size_t host : away) scene.machine(host).LosePower();
  scene.world().RunFor(30s);
  EXPECT_FALSE(scene.world().Run(admin::DropDatabase(scene.admin(), Rig::kDb)));
  scene.LoseTheCatalog();
  scene.RestartAll(away);
  for (const bool accept_loss : {false, true}) {
    EXPECT_THAT(scene.FrozenByARebuild(accept_loss), testing::Contains(kCopy));
    scene.world().RunFor(20s);
    EXPECT_THAT(scene.LiveNames(), IsEmpty());
    EXPECT_NE(scene.Do(3, {"PING"}), "PONG");
  }
}

// Bug 31.222.
TEST(ReplacedAtALoss, NorIfARebuildLetItGoOnAndItWasDroppedThen) {
  Scene scene(1);
  const auto own = scene.CutOffAtTheSwitchWithout(scene.Record().wanted);
  scene.world().RunFor(5s);
  std::vector<std::size_t> others;
  for (std::size_t host = 0; host < Rig::kHosts; ++host) {
    if (std::ranges::count(own, host) == 0) others.push_back(host);
  }
  for (const std::size_t host : others) scene.machine(host).LosePower();
  scene.LoseTheCatalog();
  scene.RestartAll(own);
  scene.Rebuild();
  scene.world().RunFor(30s);
  ASSERT_EQ(scene.Find("acme").id, Rig::kDb);
  scene.Fill(0, Rig::kKeys, "third");
  scene.Must(admin::DropDatabase(scene.admin(), Rig::kDb));
  scene.LoseTheCatalog();
  scene.RestartAll(others);
  for (const bool accept_loss : {false, true}) {
    scene.Rebuild(accept_loss);
    scene.world().RunFor(20s);
    EXPECT_THAT(scene.LiveNames(), Not(testing::Contains("acme")));
    EXPECT_NE(scene.Do(0, {"PING"}), "PONG");
  }
}

// Bug 31.150.
TEST(ReplacedAtALoss, PassesItsNameOnThoughOnlyItsFirstPartitionIsLeft) {
  Scene scene(3);
  const auto away = scene.CutOffAtTheSwitchWithout(scene.Record().wanted);
  scene.Must(control::AlignPartitions(scene.admin().runtime(), scene.admin().catalog(), Rig::kDb));
  scene.world().RunFor(8s);
  scene.LoseTheCatalog();
  scene.RestartAll(away);
  EXPECT_THAT(scene.FrozenByARebuild(), IsEmpty());
  scene.world().RunFor(20s);
  EXPECT_THAT(scene.LiveNames(), ElementsAre("acme"));
  scene.ExpectFilled(3, Rig::kKeys, "first");
}

// It is as if the hosts of neither first partition had heard of the swap.
TEST(ReplacedAtALoss, IsKeptBesideItsCopyIfNothingShowsWhyAPartitionHasGone) {
  for (const bool revives_copy : {true, false}) {
    Scene scene(3);
    scene.CutOffOnce([&] { return scene.AnyHostHasTheClaim(); });
    scene.Must(scene.admin().Update(catalog::PartitionId(Rig::kDb, 1), [&](Database& record) {
      control::MarkDropped(record, scene.world().WallTime());
      return Result<>();
    }));
    scene.world().RunFor(2s);
    scene.LoseTheCatalog();
    EXPECT_THAT(scene.FrozenByARebuild(), ElementsAre("acme", kCopy));
    scene.ExpectNoAdviceToDrop();
    if (revives_copy) {
      scene.ReviveTheCopy();
      EXPECT_THAT(scene.LiveNames(), ElementsAre("acme"));
      scene.ExpectFilled(3, Rig::kKeys, "first");
    } else {
      scene.Must(admin::RebuildCatalog(scene.admin(), /*accept_loss=*/true, {.revive = {"acme"}}));
      scene.Rebuild();
      scene.ExpectNoAdviceToDrop();
    }
  }
}

// Bug 31.151.
TEST(ReplacedAtTheSwitch, IsNotSaidToServeWhileLoginsWait) {
  Scene scene(1);
  const auto away = scene.CutOffAtTheSwitchWithout(scene.Record().wanted);
  scene.world().RunFor(30s);
  const admin::Survey around = scene.Must(admin::SurveyAround(scene.admin(), "acme"));
  ASSERT_TRUE(around.databases.front().serving());
  EXPECT_FALSE(admin::Wholes(around.databases).front().serving());
  const auto findings = insight::Explain(around.databases.front(), around).findings;
  const auto why = std::ranges::find(findings, "unavailable", &insight::Finding::topic);
  ASSERT_NE(why, findings.end());
  EXPECT_THAT(why->remedy, HasSubstr(scene.Record().wanted.front()));
  const auto assess = [&] {
    return insight::Assess(scene.world().Run(SurveyFleet(scene.admin())));
  };
  EXPECT_THAT(assess().unavailable, ElementsAre(testing::Field(&insight::Trouble::name, "acme")));
  scene.RestartAll(away);
  scene.world().RunFor(20s);
  EXPECT_THAT(assess().unavailable, IsEmpty());
}

// Bug 30.171.
TEST_P(Replaced, IsErasedFromAHostThatMissedTheRebuildToo) {
  ExpectNoProofBesideTheOriginal(/*listed=*/true);
  EXPECT_THAT(Search(kSecret), IsEmpty());
  EXPECT_GT(Must(admin::PurgeDatabase(admin(), "acme", true)).view.PurgedThrough(), deleted);
}

TEST_P(Replaced, AndPreventsAProofIfNoRecordListsIt) {
  ExpectNoProofBesideTheOriginal(/*listed=*/false);
}

// Bug 30.52.
TEST_P(Replaced, LeavesItsBackupsFolderToItsHeirAfterARebuild) {
  ExpectToKeepItsBackupsFolder(/*listed=*/true);
}

TEST_P(Replaced, EvenIfNoRecordListsIt) { ExpectToKeepItsBackupsFolder(/*listed=*/false); }

// Bug 30.48.
TEST_P(Replaced, LeavesAPurgeAtTheSwitchToItsHeir) {
  RewriteSeldom();
  Do(0, {"SET", "secret", kSecret});
  Must(admin::PurgeDatabase(admin(), "acme", true));
  Do(0, {"DEL", "secret"});
  first = FillAndArchive("third");
  CutOffAtTheSwitch();
  const admin::Purge purge = Must(admin::PurgeDatabase(admin(), "acme", true));
  EXPECT_FALSE(purge.view.record.dropped);
  EXPECT_THAT(Search(kSecret), IsEmpty());
}

TEST_P(Replaced, AndAPurgeThatWasWaiting) {
  Must(admin().catalog().SetPoolPaused(true));
  machine(2).LosePower();
  world().RunFor(5s);
  sim::Machine& other = world().AddMachine("other desk");
  auto& colleague = other.Start<admin::Cluster>(other.runtime(), other.network(), other.consensus(),
                                                admin::Cluster::Options{.patience = 10min});
  Must(colleague.Connect(10s));
  const Promise<Result<admin::Purge>> purged;
  other.Spawn(Fulfil(admin::PurgeDatabase(colleague, "acme", true), purged));
  world().RunFor(5s);
  const DbId heir = Must(To(first)).record.id;
  Restart(2);
  Must(admin().catalog().SetPoolPaused(false));
  EXPECT_EQ(Must(purged.Get()).view.record.id, heir);
}

// Bug 31.70. `db drop` asks nothing if it finds only tombstones.
TEST_P(Replaced, IsNotWhatItsNameStandsForAtTheSwitch) {
  CutOffAtTheSwitch();
  EXPECT_FALSE(Must(admin::SurveyDatabase(admin(), "acme")).record.dropped);
  EXPECT_FALSE(Must(admin::FindLatestPartitions(admin(), "acme")).front().dropped);
}

// Bug 30.46.
TEST_P(Replaced, MakesNoRightPasswordWrong) {
  CutOffAtTheSwitch();
  world().RunFor(50ms);
  std::vector<Task<std::string>> logins;
  logins.reserve(kHosts);
  for (std::size_t host = 0; host < kHosts; ++host) logins.push_back(Send(host, {"PING"}));
  for (const std::string& reply : world().Run(WhenAll(std::move(logins))))
    EXPECT_THAT(reply, Not(HasSubstr("WRONGPASS")));
}

TEST_P(Replaced, UnlessItsCopyIsDroppedToo) {
  CutOffAtTheSwitch();
  Must(admin::DropDatabase(admin(), kDb));
  world().RunFor(10s);
  for (std::size_t host = 0; host < kHosts; ++host)
    EXPECT_THAT(Do(host, {"PING"}), HasSubstr("WRONGPASS"));
}

// Bug 30.154.
TEST_P(Replaced, ClosesItsConnectionsWithoutAnError) {
  sim::Machine& tenant = world().AddMachine("tenant");
  std::vector<std::string> errors;
  std::size_t closed = 0;
  const auto use = [&](std::size_t host, std::vector<std::string_view> command) -> Task<> {
    redis::Client client(tenant.runtime(), tenant.network(), OptionsOf(host).self.client);
    EXPECT_TRUE(co_await client.LogIn("acme", "secret", 5s));
    for (;; co_await io::Sleep(tenant.runtime(), 20ms)) {
      client.Send(command);
      const auto reply = co_await client.Receive(1min);
      if (!reply) break;
      if (reply->kind == redis::Reply::Kind::kError) errors.push_back(reply->text);
    }
    ++closed;
  };
  const std::vector<std::vector<std::string_view>> commands = {
      {"PING"}, {"GET", "{a}"}, {"SET", "{b}", "1"}, {"BRPOP", "{a}jobs", "1"}, {"DBSIZE"}};
  for (std::size_t host = 0; host < kHosts; ++host) {
    for (const auto& command : commands) tenant.Spawn(use(host, command));
  }
  Must(To(first));
  world().RunFor(10s);
  EXPECT_EQ(closed, kHosts * commands.size());
  EXPECT_THAT(errors, IsEmpty());
  tenant.LosePower();
}

// Bug 30.158.
TEST_P(Replaced, DoesNotSayThatItsHeirIsLeftOutOfTheArchive) {
  Must(To(first));
  EXPECT_THAT(world().Run(To(first - 30min)).error().message, Not(HasSubstr("not archived")));
}

// Bug 30.51.
TEST_P(Replaced, LeavesAChangeOfAllDatabasesToItsHeir) {
  sim::Machine& other = world().AddMachine("other desk");
  auto& colleague = other.Start<admin::Cluster>(other.runtime(), other.network(), other.consensus(),
                                                admin::Cluster::Options{.patience = 10min});
  Must(colleague.Connect(10s));
  // It has listed the databases by the time that it asks this host how full it is.
  machine(4).LosePower();
  const Promise<Result<admin::ChangedAll>> changed;
  other.Spawn(
      Fulfil(admin::ChangeAllDatabases(colleague, {.settings = {.interval = 48h}, .replicas = 3}),
             changed));
  world().RunFor(150ms);
  other.runtime().Pause();
  Restart(4);
  ASSERT_NE(Record().settings.interval, 48h);
  Must(To(first));
  other.runtime().Resume();
  EXPECT_THAT(Must(changed.Get()).failed, IsEmpty());
  EXPECT_EQ(Find("acme").settings.interval, 48h);
}

// Bug 30.175.
TEST_P(Replaced, HasACopyThatTakesNoLoginBeforeTheSwitch) {
  CutOffOnce([&] { return !Record().archiving.stopped_by.empty(); });
  Use(kCopy);
  for (std::size_t host = 0; host < kHosts; ++host)
    EXPECT_THAT(Do(host, {"GET", "key-0"}), HasSubstr("WRONGPASS"));
}

}  // namespace
}  // namespace neap::archive
