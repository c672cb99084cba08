#include "base/units.h"
#include "catalog/layout.h"
#include "tests/admin/rig.h"

namespace neap::admin {
namespace {

TEST(Restore, AnUploadThatHangsDoesNotHoldUpADrop) {
  Rig rig;
  sim::World& world = rig.world();
  rig.Fill(0, Rig::kKeys, "first");
  rig.Must(BackUp(rig.admin(), "acme", rig.desk().disk()));
  rig.desk().Spawn([](auto restore) -> Task<> {
    (void)co_await restore;
  }(Restore(rig.admin(), "back", rig.desk().disk(), std::nullopt)));
  const std::string key = catalog::layout::NameKey("back");
  ASSERT_TRUE(world.RunUntil([&] { return world.consensus().Get(key).has_value(); }));
  rig.desk().disk().Stall(1min);
  world.RunFor(1s);

  const Duration asked = world.elapsed();
  const DbId id = rig.Must(rig.admin().Find("back")).id;
  EXPECT_TRUE(rig.Must(DropDatabase(rig.admin(), id)).record.holders.empty());
  EXPECT_LT(world.elapsed() - asked, 2s);
}

TEST(Restore, CountsTheBytesThatItHasSent) {
  Rig rig;
  rig.Fill(0, Rig::kKeys, "first");
  const std::string size =
      FormatSize(rig.Must(BackUp(rig.admin(), "acme", rig.desk().disk())).bytes);
  std::string last;
  rig.Reconnect({.progress = [&](std::string_view said) {
    if (said.starts_with("sent ")) last = said;
  }});
  rig.Must(Restore(rig.admin(), "back", rig.desk().disk(), std::nullopt));
  EXPECT_EQ(last, fmt::format("sent {} of {}", size, size));
}

}  // namespace
}  // namespace neap::admin
