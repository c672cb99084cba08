// A command that is held up, while another changes what it had read.
#include "admin/sight.h"
#include "admin/verify.h"
#include "catalog/layout.h"
#include "catalog/password.h"
#include "host/copies/images.h"
#include "tests/admin/lost_catalog.h"

namespace neap::admin {
namespace {

using testing::Contains;
using testing::HasSubstr;
using testing::Not;

class CrossingTest : public LostCatalogTest {
 protected:
  CrossingTest() { rig.Fill(0, 20, "first"); }

  template <class T>
  void Begin(Task<Result<T>> command) {
    refusal.reset();
    rig.desk().Spawn([](auto task, std::optional<std::string>& said) -> Task<> {
      const Result<T> outcome = co_await task;
      said = outcome ? "" : outcome.error().message;
    }(std::move(command), refusal));
  }
  std::string Finish() {
    EXPECT_TRUE(world.RunUntil([&] { return refusal.has_value(); }));
    return refusal.value_or("it has not ended");
  }
  void FailNewFiles(double chance) {
    for (std::size_t host = 0; host < Rig::kHosts; ++host) {
      rig.machine(host).disk().conditions().failing_paths = "files/";
      rig.machine(host).disk().conditions().write_error_chance = chance;
    }
  }
  Task<Result<>> Clone() {
    NEAP_CO_LET(Created copy, co_await CloneDatabase(rig.admin(), "acme", "copy"));
    created.push_back(std::move(copy));
    co_return {};
  }
  void HoldUpAClone() {
    Begin(Clone());
    const std::string key = catalog::layout::NameKey("copy");
    ASSERT_TRUE(world.RunUntil([&] { return world.consensus().Get(key).has_value(); }));
    FailNewFiles(1);
  }
  engine::Retention RetentionOfCopy() {
    const engine::Settings settings = rig.Show("copy").record.settings;
    return settings.RetentionOf(settings.families.front());
  }

  std::optional<std::string> refusal;
  std::vector<Created> created;
};

TEST_F(CrossingTest, ACloneHasTheTtlsOfItsOwnMoment) {
  rig.Change([](catalog::Database& record) { record.settings.retention = {{.default_ttl = 2s}}; });
  HoldUpAClone();
  rig.Change([](catalog::Database& record) { record.settings.retention = {{.max_ttl = 1h}}; });
  FailNewFiles(0);
  ASSERT_EQ(Finish(), "");
  EXPECT_EQ(RetentionOfCopy(), engine::Retention{.max_ttl = 1h});
}

TEST_F(CrossingTest, ThoseDoNotUndoATtlThatTheCloneItselfWasGiven) {
  HoldUpAClone();
  rig.desk().LosePower();
  rig.Reconnect();
  Begin(ChangeDatabase(rig.admin(), "copy", {.max_ttl = 1h}));
  world.RunFor(2s);
  FailNewFiles(0);
  ASSERT_EQ(Finish(), "");
  world.RunFor(30s);
  EXPECT_EQ(RetentionOfCopy().max_ttl, 1h);
}

// Bug 21.92.
TEST_F(CrossingTest, NorOneFromAnEarlierReleaseWhichDoesNotWait) {
  HoldUpAClone();
  Kill({0, 1, 2, 3, 4});
  catalog::Catalog& catalog = rig.admin().catalog();
  const DbId id = rig.Must(catalog.Find("copy")).id;
  const catalog::Database copy = rig.Must(catalog.Update(id, [](catalog::Database& record) {
    record.settings.retention = {{.max_ttl = 1h}};
    return Result<>();
  }));
  EXPECT_EQ(Refusal(host::MatchSource(catalog, copy, Rig::kDb)), "");
  EXPECT_EQ(rig.Must(catalog.Get(id)).settings.retention, copy.settings.retention);
}

// Bug 21.53.
TEST_F(CrossingTest, ACloneFollowsEachChangeOfItsSourcesTtls) {
  HoldUpAClone();
  Kill({0, 1, 2, 3, 4});
  catalog::Catalog& catalog = rig.admin().catalog();
  for (const Duration ttl : {1h, 2h, 0h}) {
    rig.Must(catalog.Update(Rig::kDb, [ttl](catalog::Database& record) {
      record.settings.retention = {{.max_ttl = ttl}};
      return Result<>();
    }));
    const catalog::Database copy = rig.Must(catalog.Find("copy"));
    EXPECT_THAT(Refusal(host::MatchSource(catalog, copy, Rig::kDb)), HasSubstr("has changed"));
    EXPECT_EQ(rig.Must(catalog.Get(copy.id)).settings.RetentionOf("default").max_ttl, ttl);
  }
}

// Bug 22.115.
TEST_F(CrossingTest, AnOldPasswordEndsThoughNoHostReachesEtcd) {
  for (std::size_t host = 0; host < Rig::kHosts; ++host)
    rig.machine(host).consensus().conditions().reachable = false;
  const Password password = MakePassword({}, world.random()).value();
  ASSERT_EQ(Refusal(ChangeDatabase(rig.admin(), "acme", {.password = password.hash})), "");
  EXPECT_THAT(rig.replica(0).record().passwords, testing::ElementsAre(password.hash));
}

// Bug 22.111.
TEST_F(CrossingTest, ACloneThatIsGivenAPasswordIsNotTakenForAnEarlierOne) {
  HoldUpAClone();
  world.RunFor(1s);
  rig.desk().runtime().Pause();
  FailNewFiles(0);
  sim::Machine& other = world.AddMachine("other desk");
  auto& cluster = other.Start<admin::Cluster>(other.runtime(), other.network(), other.consensus(),
                                              admin::Cluster::Options{});
  rig.Must(cluster.Connect());
  const Password password = MakePassword({}, world.random()).value();
  rig.Must(ChangeDatabase(cluster, "copy", {.password = password.hash}));
  rig.desk().runtime().Resume();
  ASSERT_EQ(Finish(), "");
  EXPECT_TRUE(created.at(0).overtaken);
  EXPECT_EQ(catalog::LatestPassword(created.at(0).record.passwords), password.hash);
}

// Bug 22.112.
TEST_F(CrossingTest, AReplicaThatIsStillBeingMovedInIsNoProblem) {
  rig.Must(rig.admin().Call("host-0", host::Scour{Rig::kDb}, 1min));
  rig.machine(3).disk().conditions().failing_paths = "files/";
  rig.machine(3).disk().conditions().write_error_chance = 1;
  rig.Change([](catalog::Database& record) { record.wanted = {"host-0", "host-1", "host-3"}; });
  world.RunFor(1s);
  EXPECT_THAT(rig.Must(VerifyDatabase(rig.admin(), "acme")).problems, testing::IsEmpty());
  Kill({2});
  ASSERT_EQ(rig.Do(0, {"SET", "k", "v"}), "OK");
  EXPECT_THAT(rig.Must(VerifyDatabase(rig.admin(), "acme")).problems,
              Contains(HasSubstr("host-3")));
}

TEST_F(CrossingTest, ADropDuringAVerifyIsNotCalledDamage) {
  Kill({2});
  Begin(VerifyDatabase(rig.admin(), "acme"));
  world.RunFor(100ms);
  rig.Change([](catalog::Database& record) { record.dropped = true; });
  EXPECT_THAT(Finish(), HasSubstr("dropped"));
}

// Bug 21.91.
TEST_F(CrossingTest, AChangeOfTtlsDoesNotWaitForACloneWhoseSourceIsDropped) {
  HoldUpAClone();
  rig.desk().LosePower();
  rig.Reconnect();
  Begin(ChangeDatabase(rig.admin(), "copy", {.max_ttl = 2h}));
  world.RunFor(2s);
  ASSERT_FALSE(refusal);
  rig.Must(DropDatabase(rig.admin(), Rig::kDb));
  FailNewFiles(0);
  EXPECT_EQ(Finish(), "");
  EXPECT_THAT(rig.Must(ChangeAllDatabases(rig.admin(), {.max_ttl = 1h})).failed,
              testing::IsEmpty());
  world.RunFor(30s);
  EXPECT_EQ(RetentionOfCopy().max_ttl, 1h);
}

TEST_F(CrossingTest, ADatabaseThatIsCreatedDuringASurveyIsNotCalledLost) {
  std::optional<Survey> survey;
  sim::Machine& other = world.AddMachine("other desk");
  auto& slow = other.Start<admin::Cluster>(other.runtime(), other.network(), other.consensus(),
                                           admin::Cluster::Options{});
  // It is paused after each of its calls to the catalog in turn.
  for (std::uint64_t calls = 1;; ++calls) {
    const std::uint64_t until = other.consensus().calls() + calls;
    survey.reset();
    other.Spawn(
        [](auto task, auto& into) -> Task<> { into = co_await task; }(SurveyFleet(slow), survey));
    ASSERT_TRUE(world.RunUntil([&] { return survey || other.consensus().calls() >= until; }));
    if (survey) break;
    other.runtime().Pause();
    world.RunFor(10ms);
    ASSERT_EQ(Create({.names = {fmt::format("new-{}", calls)}}), "");
    other.runtime().Resume();
    ASSERT_TRUE(world.RunUntil([&] { return survey.has_value(); }));
    EXPECT_EQ(CatalogTrouble(survey.value()), "") << calls;
  }
}

TEST_F(CrossingTest, AMoveDoesNotLandOnAHostThatWasDrainedWhileItWaited) {
  Kill({4});
  Begin(MoveDatabase(rig.admin(), "acme", "host-4"));
  world.RunFor(1s);
  rig.Must(rig.admin().catalog().SetDraining("host-4", true));
  rig.Start(4);
  EXPECT_THAT(Finish(), HasSubstr("host-4 is drained"));
}

TEST_F(CrossingTest, NorDoesANewDatabase) {
  for (const std::size_t host : {0, 1, 2})
    rig.machine(host).consensus().conditions().reachable = false;
  Begin(DropDatabase(rig.admin(), Rig::kDb));
  world.RunFor(1s);
  rig.desk().LosePower();
  rig.Reconnect();
  Begin(CreateDatabases(rig.admin(), {.names = {"acme"}}, created));
  world.RunFor(2s);
  ASSERT_TRUE(created.empty());
  rig.Must(rig.admin().catalog().SetDraining("host-4", true));
  for (const std::size_t host : {0, 1, 2})
    rig.machine(host).consensus().conditions().reachable = true;
  ASSERT_TRUE(world.RunUntil([&] { return !created.empty(); }));
  EXPECT_THAT(created.front().record.wanted, Not(Contains("host-4")));
  EXPECT_EQ(Finish(), "");
}

TEST_F(CrossingTest, IfNotExistsSkipsANameThatIsTakenMeanwhile) {
  for (int round = 0; round < 10; ++round) {
    const CreateRequest request{.names = {fmt::format("new-{}", round)}, .if_not_exists = true};
    std::vector<Created> second;
    created.clear();
    Begin(CreateDatabases(rig.admin(), request, created));
    const std::string second_refusal = Refusal(CreateDatabases(rig.admin(), request, second));
    ASSERT_EQ(Finish() + second_refusal, "");
    EXPECT_NE(created[0].existed, second[0].existed);
    for (const Created& one : {created[0], second[0]})
      EXPECT_EQ(one.existed, one.generated_password.empty());
  }
}

}  // namespace
}  // namespace neap::admin
