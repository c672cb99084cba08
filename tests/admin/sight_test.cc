// "Every copy", "none" and "complete" are said only when the cluster can know.
#include "admin/sight.h"

#include "admin/upgrade.h"
#include "tests/admin/lost_catalog.h"

namespace neap::admin {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

class SightTest : public LostCatalogTest {
 protected:
  std::string Blind() { return Blindness(world.Run(SurveyFleet(Operator()))); }
  std::string Trouble() { return CatalogTrouble(world.Run(SurveyFleet(Operator()))); }
  purge::Elsewhere Elsewhere(const std::string& name) {
    return rig.Must(PurgeDatabase(Operator(), name, false)).elsewhere;
  }
  // Hosts 3 and 4 have the only copies of it.
  void CreateLoner() {
    const catalog::Database model = rig.Record();
    rig.Must(rig.admin().catalog().Create({.id = DbId{2},
                                           .name = "loner",
                                           .settings = model.settings,
                                           .wanted = {"host-3", "host-4"}}));
    world.RunFor(10s);
  }

  sim::Disk& folder = rig.desk().disk();
};

TEST_F(SightTest, AWholeCatalogHidesNothingWhoeverIsSilent) {
  Kill({0, 1, 2});
  EXPECT_EQ(Blind(), "");
  EXPECT_EQ(Trouble(), "");
}

// Seed 415141: a database has fewer copies than the settings say, and its hosts are down.
TEST_F(SightTest, AnEmptiedCatalogIsNotTakenForANewOne) {
  CreateLoner();
  rig.Must(DropDatabase(rig.admin(), Rig::kDb));
  Kill({0, 1, 2, 3, 4});
  LoseTheCatalog();
  Start({0, 1, 2});
  EXPECT_THAT(Blind(), HasSubstr("host-3"));
  EXPECT_THAT(Trouble(), HasSubstr("neap catalog rebuild"));
  EXPECT_THAT(Create({.names = {"loner"}}), HasSubstr("neap catalog rebuild"));
  EXPECT_THAT(Rebuild().unheard, ElementsAre("host-3", "host-4"));
  EXPECT_THAT(Create({.names = {"loner"}}), HasSubstr("neap catalog rebuild"));
}

TEST_F(SightTest, ARebuildThatMissedAHostLeavesDoubtUntilThatIsHeard) {
  CreateLoner();
  Kill({3, 4});
  LoseTheCatalog();
  Rebuild();
  EXPECT_THAT(Trouble(), HasSubstr("did not hear from every host"));
  EXPECT_THAT(Blind(),
              HasSubstr("on host-3, host-4 that the catalog has lacked since the rebuild at"));
  EXPECT_THAT(Refusal(SurveyDatabase(Operator(), "loner")), HasSubstr("host-3"));
  Rebuild(true);
  EXPECT_THAT(Blind(), HasSubstr("host-3"));
  Start({3, 4});
  Rebuild();
  Kill({3, 4});
  EXPECT_EQ(Blind() + Trouble(), "");
}

TEST_F(SightTest, GivingUpAFrozenNameLeavesDoubtAboutItsHost) {
  Kill({0, 1, 2});
  for (const std::size_t host : {0, 1}) rig.machine(host).disk().Restore({});
  LoseTheCatalog();
  Start({0, 1, 2});
  ASSERT_EQ(Rebuild().frozen.size(), 1);
  Kill({2});
  Rebuild(true);
  EXPECT_THAT(Blind(), HasSubstr("host-2"));
}

// Only a real etcd freezes a host.
TEST_F(SightTest, AFrozenHostIsNamedThoughTheCatalogLacksNothing) {
  Survey survey = world.Run(SurveyFleet(Operator()));
  survey.hosts[1].report->frozen = true;
  EXPECT_THAT(CatalogTrouble(survey), HasSubstr("nothing fails over on host-1"));
}

TEST_F(SightTest, ARebuildIsNotCalledDoneBeforeItsMark) {
  LoseTheCatalog();
  admin::Cluster& cluster = Operator();
  rig.desk().Spawn(
      [](admin::Cluster& on) -> Task<> { (void)co_await RebuildCatalog(on, false); }(cluster));
  const auto reserved = [&] { return world.consensus().Get("neap/reserved/*").has_value(); };
  ASSERT_TRUE(world.RunUntil(reserved));
  ASSERT_TRUE(world.RunUntil([&] { return !reserved(); }));
  EXPECT_TRUE(world.consensus().Get(io::kRebuiltKey));
}

TEST_F(SightTest, APurgeAdmitsThatARebuildForgotBackups) {
  EXPECT_THAT(Elsewhere("acme").Clauses(), IsEmpty());
  LoseTheCatalog();
  Rebuild();
  EXPECT_THAT(Elsewhere("acme").unknown,
              ElementsAre(HasSubstr("before the catalog was rebuilt at")));
  rig.Must(CloneDatabase(Operator(), "acme", "twin"));
  EXPECT_THAT(Elsewhere("twin").unknown, ElementsAre(HasSubstr("rebuilt")));
  ASSERT_EQ(Create({.names = {"fresh"}}), "");
  EXPECT_THAT(Elsewhere("fresh").Clauses(), IsEmpty());
}

TEST_F(SightTest, AndWhatWasRestoredFromThose) {
  ASSERT_EQ(Create({.names = {"staging"}, .from = "acme"}), "");
  rig.Must(BackUp(Operator(), "staging", folder, "nightly"));
  rig.Must(DropDatabase(Operator(), rig.Show("staging").record.id));
  LoseTheCatalog();
  Rebuild();
  rig.Must(Restore(Operator(), "again", folder, std::nullopt, "nightly"));
  EXPECT_THAT(Elsewhere("acme").unknown,
              ElementsAre(HasSubstr("databases that share its data through such a backup")));
}

TEST_F(SightTest, AndSoDoesOneOfWhatIsRestoredFromADatabaseThatItForgot) {
  rig.Must(BackUp(Operator(), "acme", folder, "tuesday"));
  rig.Must(DropDatabase(Operator(), Rig::kDb));
  rig.Must(Restore(Operator(), "before", folder, std::nullopt, "tuesday"));
  EXPECT_THAT(Elsewhere("before").unknown, IsEmpty());
  rig.Must(DropDatabase(Operator(), rig.Show("before").record.id));
  LoseTheCatalog();
  Rebuild();
  rig.Must(Restore(Operator(), "acme", folder, std::nullopt, "tuesday"));
  rig.Must(CloneDatabase(Operator(), "acme", "twin"));
  for (const char* name : {"acme", "twin"}) {
    EXPECT_THAT(Elsewhere(name).unknown, ElementsAre(HasSubstr("other backups")));
    EXPECT_THAT(Elsewhere(name).backups, testing::SizeIs(1));
  }
}

TEST_F(SightTest, APurgeAdmitsWhatEarlierFormatsDidNotNote) {
  rig.Must(rig.admin().catalog().MarkUpgraded(world.WallTime()));
  EXPECT_THAT(Elsewhere("acme").unknown, ElementsAre(HasSubstr("before the upgrade at")));
  world.RunFor(1s);
  ASSERT_EQ(Create({.names = {"fresh"}}), "");
  EXPECT_THAT(Elsewhere("fresh").Clauses(), IsEmpty());
}

TEST_F(SightTest, AndThatFormatOneNotedNoTemplates) {
  std::vector<Created> created;
  rig.Must(CreateDatabases(rig.admin(), {.names = {"staging"}, .from = "acme"}, created));
  rig.Must(rig.admin().Update(created.at(0).record.id, [](catalog::Database& record) {
    record.templates.clear();
    return Result<>();
  }));
  rig.Must(rig.admin().catalog().MarkUpgraded(world.WallTime()));
  const auto admitted = ElementsAre(HasSubstr("`db create --from` before an upgrade from 0.1"));
  for (const char* name : {"acme", "staging"}) EXPECT_THAT(Elsewhere(name).unknown, admitted);
  LoseTheCatalog();
  Rebuild();
  for (const char* name : {"acme", "staging"}) EXPECT_THAT(Elsewhere(name).unknown, admitted);
}

TEST_F(SightTest, APurgeNamesWhatWasRestoredFromABackupOfItsCopy) {
  rig.Fill(0, 20, "secret");
  ASSERT_EQ(Create({.names = {"staging"}, .from = "acme"}), "");
  rig.Must(BackUp(Operator(), "staging", folder, "nightly"));
  rig.Must(DropDatabase(Operator(), rig.Show("staging").record.id));
  EXPECT_THAT(Elsewhere("acme").Clauses(), ElementsAre(HasSubstr("backed up to nightly")));
  rig.Must(Restore(Operator(), "again", folder, std::nullopt, "a copy of nightly"));
  EXPECT_THAT(Elsewhere("acme").copies, ElementsAre("again"));
  EXPECT_THAT(Elsewhere("again").Clauses(), Contains(HasSubstr("a copy of nightly")));
}

TEST_F(SightTest, APurgeNamesAReplicaThatIsSetAside) {
  Kill({2});
  rig.Must(DropDatabase(rig.admin(), Rig::kDb));
  ASSERT_EQ(Create({.names = {"acme"}}), "");
  world.RunFor(10s);
  LoseTheCatalog();
  Rebuild();
  EXPECT_THAT(Elsewhere("acme").unknown, Contains(HasSubstr("databases on host-2")));
  Start({2});
  EXPECT_THAT(Elsewhere("acme").strays, ElementsAre(HasSubstr("host-2")));
}

}  // namespace
}  // namespace neap::admin
