// Commands say no more than they know, and end when their job is done.
#include "admin/verify.h"
#include "tests/admin/lost_catalog.h"

namespace neap::admin {
namespace {

using testing::AllOf;
using testing::HasSubstr;

class OutcomesTest : public LostCatalogTest {
 protected:
  OutcomesTest() {
    rig.Fill(0, 20, "first");
    rig.Must(BackUp(rig.admin(), "acme", folder));
  }

  io::Disk& folder = rig.desk().disk();
};

TEST_F(OutcomesTest, SilentHostsAreNotSaidToLackADatabase) {
  admin::Cluster& cluster = Operator();
  Kill({0, 1, 2});
  world.consensus().SetDown(true);
  EXPECT_THAT(Refusal(SurveyDatabase(cluster, "acme")),
              AllOf(HasSubstr("no host that answers"), HasSubstr("host-1")));
}

TEST_F(OutcomesTest, NewDatabasesDoNotWaitForAHostWhoseDiskKeepsFailing) {
  SetReplicas(Rig::kHosts);
  rig.machine(4).Spawn([](Rig& of) -> Task<> {
    while (true) {
      of.replicas(4).context().condition.failing = true;
      co_await io::Sleep(of.machine(4).runtime(), 1ms);
    }
  }(rig));
  CreateRequest request;
  for (int i = 0; i < 10; ++i) request.names.push_back(fmt::format("new-{}", i));
  EXPECT_EQ(Create(request), "");
  EXPECT_EQ(Refusal(CloneDatabase(Operator(), "acme", "clone")), "");
  EXPECT_EQ(Refusal(Restore(Operator(), "restored", folder, {})), "");
}

TEST_F(OutcomesTest, ARepeatedRestoreSaysThatTheCopyIsWholeWhateverItsPassword) {
  rig.Must(Restore(rig.admin(), "copy", folder, "first"));
  const auto second = MakePassword("second", world.random())->hash;
  rig.Must(ChangeDatabase(rig.admin(), "copy", {.password = second}));
  EXPECT_THAT(Refusal(Restore(rig.admin(), "copy", folder, "first")), HasSubstr("a whole copy"));
  EXPECT_EQ(rig.Show("copy").record.passwords, Passwords{second});
}

TEST_F(OutcomesTest, AnHeirWhoseOriginalARebuildForgotGetsItsFolderOnTheOperatorsWord) {
  ASSERT_EQ(Create({.names = {"other"}}), "");
  rig.Must(DropDatabase(rig.admin(), Rig::kDb));
  world.RunFor(10s);
  LoseTheCatalog();
  Rebuild();
  rig.Must(Restore(Operator(), "acme", folder, {}));
  rig.Must(Restore(Operator(), "copy", folder, {}));
  const auto agree = [](std::string_view) { return Result<>(); };
  EXPECT_THAT(Refusal(BackUp(Operator(), "copy", folder, "", agree)), HasSubstr("another"));
  EXPECT_THAT(Refusal(BackUp(Operator(), "acme", folder)), HasSubstr("rebuilt"));
  EXPECT_EQ(Refusal(BackUp(Operator(), "acme", folder, "", agree)), "");
  EXPECT_EQ(Refusal(BackUp(Operator(), "acme", folder)), "");
}

TEST_F(OutcomesTest, ARestoreWithNoDataDoesNotVerify) {
  const catalog::Database draft{
      .name = "copy", .settings = rig.Record().settings, .origin = catalog::Origin{}};
  rig.Must(BeginCopy(rig.admin(), draft, 1));
  world.RunFor(2s);
  EXPECT_THAT(Refusal(VerifyDatabase(rig.admin(), "copy")), HasSubstr("has yet to get its data"));
}

}  // namespace
}  // namespace neap::admin
