// A name is used again while a host of the dropped database has yet to hear of its drop.
#include <gmock/gmock.h>

#include "tests/admin/rig.h"

namespace neap::admin {
namespace {

class MissedDrop : public testing::Test {
 protected:
  MissedDrop() {
    // The dropped record has then had more changes than its successor.
    for (int i = 0; i < 12; ++i) {
      rig_.Change([](catalog::Database& record) { record.settings.interval += 1h; });
    }
    EXPECT_EQ(rig_.Do(0, {"SET", "k", "old"}), "OK");
    rig_.Reconnect({.patience = 10s});
  }

  void Freeze(std::size_t host) {
    rig_.machine(host).consensus().conditions().reachable = false;
    rig_.machine(host).runtime().Pause();
  }
  bool Drop() { return world_.Run(DropDatabase(rig_.admin(), Rig::kDb)).has_value(); }
  // Host 0 misses the drop, and wakes once the catalog is down. Hosts 1 to 3 get the new database.
  void ReplaceBehindItsPrimarysBack() {
    const catalog::Database old = rig_.Record();
    Freeze(0);
    for (const std::size_t peer : {1, 2}) sim::World::Cut(rig_.machine(0), rig_.machine(peer));
    ASSERT_TRUE(Drop());
    ASSERT_TRUE(
        world_.Run(rig_.admin().catalog().Create({.id = DbId{2},
                                                  .name = old.name,
                                                  .created = world_.WallTime(),
                                                  .settings = old.settings,
                                                  .passwords = old.passwords,
                                                  .wanted = {"host-1", "host-2", "host-3"}})));
    world_.RunFor(5s);
    ASSERT_EQ(rig_.Do(1, {"SET", "k", "new"}), "OK");
    world_.consensus().SetDown(true);
    rig_.machine(0).runtime().Resume();
    world_.RunFor(3s);
    ASSERT_FALSE(rig_.replica(0).record().dropped);
  }

  Rig rig_;
  sim::World& world_ = rig_.world();
};

TEST_F(MissedDrop, AFirstLoginWithoutTheCatalogFindsTheLaterOne) {
  ReplaceBehindItsPrimarysBack();
  EXPECT_EQ(rig_.Do(4, {"GET", "k"}), "new");
}

TEST_F(MissedDrop, AHostThatKnewTheDroppedOneTurnsToTheLaterOne) {
  ASSERT_EQ(rig_.Do(4, {"GET", "k"}), "old");
  ReplaceBehindItsPrimarysBack();
  EXPECT_NE(rig_.Do(4, {"GET", "k"}), "old");
  world_.RunFor(3s);
  EXPECT_EQ(rig_.Do(4, {"GET", "k"}), "new");
}

TEST_F(MissedDrop, SoDoesTheHostThatMissedTheDrop) {
  ReplaceBehindItsPrimarysBack();
  // The others then have no replica from which it could hear of the drop.
  world_.Heal();
  EXPECT_NE(rig_.Do(0, {"GET", "k"}), "old");
  world_.RunFor(3s);
  EXPECT_EQ(rig_.Do(0, {"GET", "k"}), "new");
}

}  // namespace
}  // namespace neap::admin
