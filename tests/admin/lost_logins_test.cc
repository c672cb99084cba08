// Bug 20.22: how logins are judged while the catalog is empty, or only partly rebuilt.
#include "admin/settings.h"
#include "redis/client.h"
#include "tests/admin/lost_catalog.h"

namespace neap::admin {
namespace {

// Hosts 3 and 4 have no replica.
class LostLoginsTest : public LostCatalogTest {
 protected:
  std::string LogIn(std::size_t host, const std::string& name, const std::string& password) {
    redis::Client client(laptop.runtime(), laptop.network(), rig.machine(host).name() + ":1");
    const auto reply = world.Run(client.Call({"AUTH", name, password}, 15s));
    return reply ? reply->text.substr(0, reply->text.find(' ')) : "closed";
  }

  sim::Machine& laptop = world.AddMachine("laptop");
};

TEST_F(LostLoginsTest, AHostWithoutReplicasFindsTheDatabase) {
  LoseTheCatalog();
  EXPECT_EQ(LogIn(4, "acme", "secret"), "OK");
  EXPECT_EQ(LogIn(3, "acme", "guess"), "WRONGPASS");
  EXPECT_EQ(LogIn(3, "nobody", "secret"), "TRYAGAIN");
  Rebuild();
  EXPECT_EQ(LogIn(3, "nobody", "secret"), "WRONGPASS");
}

TEST_F(LostLoginsTest, NoRightPasswordIsCalledWrongWhicheverHostsHaveRestarted) {
  Kill({0, 1, 2, 3, 4});
  LoseTheCatalog();
  rig.machine(4).disk().Restore({});
  for (const std::size_t host : {4, 3, 2, 1, 0}) {
    Start({host});
    for (std::size_t door = host; door < Rig::kHosts; ++door)
      EXPECT_EQ(LogIn(door, "acme", "secret"), "TRYAGAIN") << door << " after " << host;
  }
  // The catalog now lists every host, so nothing that host 4 has shows the loss.
  Kill({0, 1, 2, 4});
  Start({4});
  EXPECT_EQ(LogIn(4, "acme", "secret"), "TRYAGAIN");
}

TEST_F(LostLoginsTest, ADatabaseThatARebuildLeftFrozenIsFound) {
  rig.Must(rig.admin().catalog().Create({.id = DbId{2},
                                         .name = "bolt",
                                         .settings = rig.Record().settings,
                                         .wanted = {"host-3", "host-4"}}));
  world.RunFor(10s);
  LoseTheCatalog();
  Kill({2});
  ASSERT_EQ(Rebuild().frozen.size(), 1);
  EXPECT_EQ(LogIn(3, "acme", "secret"), "OK");
  EXPECT_EQ(LogIn(3, "only-on-host-2", "secret"), "TRYAGAIN");
}

TEST_F(LostLoginsTest, AndOneThatIsFrozenThoughEveryHostWasHeard) {
  LoseTheCatalog();
  Kill({2});
  rig.machine(2).disk().Restore({});
  Start({2});
  ASSERT_EQ(Rebuild().frozen.size(), 1);
  EXPECT_EQ(LogIn(3, "nobody", "secret"), "WRONGPASS");
  EXPECT_EQ(LogIn(3, "acme", "secret"), "OK");
}

TEST_F(LostLoginsTest, APasswordThatWasReplacedStaysSo) {
  ASSERT_EQ(LogIn(4, "acme", "secret"), "OK");
  world.RunFor(1s);
  rig.Must(ChangeDatabase(rig.admin(), "acme",
                          {.password = MakePassword("new", world.random()).value().hash}));
  rig.Change([](catalog::Database& record) { record.wanted = {"host-1", "host-2", "host-3"}; });
  ASSERT_TRUE(rig.Settle());
  world.RunFor(10s);
  LoseTheCatalog();
  EXPECT_EQ(LogIn(4, "acme", "secret"), "WRONGPASS");
  EXPECT_EQ(LogIn(4, "acme", "new"), "OK");
}

TEST_F(LostLoginsTest, ADropThatARebuiltCatalogHasForgottenStillEndsItsPassword) {
  ASSERT_EQ(LogIn(4, "acme", "secret"), "OK");
  world.RunFor(1s);
  rig.Must(DropDatabase(rig.admin(), Rig::kDb));
  LoseTheCatalog();
  Rebuild();
  EXPECT_EQ(LogIn(4, "acme", "secret"), "WRONGPASS");
}

TEST_F(LostLoginsTest, AnEmptyCatalogIsBelievedIfNoHostHasAnything) {
  rig.Must(DropDatabase(rig.admin(), Rig::kDb));
  LoseTheCatalog();
  EXPECT_EQ(LogIn(4, "acme", "secret"), "WRONGPASS");
}

}  // namespace
}  // namespace neap::admin
