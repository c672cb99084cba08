// A name passes to a new database only once the one that was dropped can no longer serve.
#include <gmock/gmock.h>

#include "tests/admin/lost_catalog.h"

namespace neap::admin {
namespace {

using testing::HasSubstr;

class Namesake : public testing::Test {
 protected:
  Namesake() {
    rig.Fill(0, 5, "old");
    rig.Must(BackUp(rig.admin(), "acme", rig.desk().disk()));
    rig.Must(CloneDatabase(rig.admin(), "acme", "twin"));
    rig.Reconnect({.patience = 5s});
  }

  void SetReachable(std::size_t host, bool reachable) {
    rig.machine(host).consensus().conditions().reachable = reachable;
  }
  // Empty if it succeeds.
  template <class T>
  std::string Refusal(Task<Result<T>> operation) {
    const Result<T> outcome = rig.world().Run(std::move(operation));
    return outcome ? "" : outcome.error().message;
  }
  std::string Create() {
    std::vector<Created> created;
    return Refusal(CreateDatabases(rig.admin(), {.names = {"acme"}}, created));
  }

  Rig rig;
};

TEST_F(Namesake, IsRefusedWhileTheOldHostsServeOnUnaware) {
  for (const std::size_t host : {0, 1, 2}) SetReachable(host, false);
  EXPECT_THAT(Refusal(DropDatabase(rig.admin(), Rig::kDb)), HasSubstr("has yet to hear"));
  ASSERT_EQ(rig.Do(0, {"SET", "k", "v"}), "OK");
  ASSERT_THAT(Create(), HasSubstr("may still be serving"));
  ASSERT_THAT(Refusal(CloneDatabase(rig.admin(), "twin", "acme")), HasSubstr("may still be"));
  ASSERT_THAT(Refusal(Restore(rig.admin(), "acme", rig.desk().disk(), {})),
              HasSubstr("may still be"));

  for (const std::size_t host : {0, 1, 2}) SetReachable(host, true);
  rig.world().RunFor(10s);
  EXPECT_EQ(Create(), "");
}

TEST_F(Namesake, NeedsOnlyOneOfThemToHaveHeardAndTheLeaseToBeOver) {
  for (const std::size_t host : {0, 1}) SetReachable(host, false);
  rig.Change([](catalog::Database& record) { record.dropped = true; });
  rig.machine(0).runtime().Pause();
  rig.Reconnect({.patience = 1min});
  (void)Create();
  ASSERT_NE(rig.Must(rig.admin().Find("acme")).id, Rig::kDb);
  rig.machine(0).runtime().Resume();
  EXPECT_THAT(rig.Do(0, {"GET", "key-0"}), testing::Not(HasSubstr("old")));
}

TEST_F(Namesake, OrAllOfThemToHaveBeenRemoved) {
  rig.Must(DropDatabase(rig.admin(), rig.Show("twin").record.id));
  rig.Must(rig.admin().catalog().UpdateSettings([](catalog::ClusterSettings& settings) {
    settings.replicas = 2;
    return Result<>();
  }));
  for (const std::size_t host : {0, 1, 2}) rig.machine(host).LosePower();
  ASSERT_NE(Refusal(DropDatabase(rig.admin(), Rig::kDb)), "");
  for (const char* host : {"host-0", "host-1", "host-2"}) {
    rig.Reconnect({.patience = 20s});
    ASSERT_THAT(Create(), HasSubstr("neap host remove"));
    rig.Must(RemoveNode(rig.admin(), host));
  }
  EXPECT_EQ(Create(), "");
}

using NamesakeAfterARebuild = LostCatalogTest;

// Only a replica that is out of sync has heard of the drop, and the rebuild has it from that one.
TEST_F(NamesakeAfterARebuild, IsStillRefusedWhileTheOldHostsServeOnUnaware) {
  rig.Fill(0, 5, "old");
  for (const std::size_t host : {0, 1}) sim::World::Cut(rig.machine(host), rig.machine(2));
  ASSERT_TRUE(world.RunUntil([&] { return rig.InSync().size() == 2; }, 1min));
  ASSERT_THAT(rig.InSync(), testing::UnorderedElementsAre("host-0", "host-1"));
  for (const std::size_t host : {0, 1})
    rig.machine(host).consensus().conditions().reachable = false;
  rig.machine(2).disk().conditions().name_error_chance = 1;
  rig.Change([](catalog::Database& record) { record.dropped = true; });
  world.RunFor(1s);
  LoseTheCatalog();
  Rebuild();
  ASSERT_TRUE(rig.Record().dropped);
  ASSERT_EQ(rig.Do(0, {"SET", "k", "v"}), "OK");
  EXPECT_THAT(Create({.names = {"acme"}}), HasSubstr("may still be serving"));

  rig.machine(2).disk().conditions().name_error_chance = 0;
  for (const std::size_t host : {0, 1}) rig.machine(host).consensus().conditions().reachable = true;
  world.Heal();
  world.RunFor(1min);
  EXPECT_EQ(Create({.names = {"acme"}}), "");
}

}  // namespace
}  // namespace neap::admin
