// An address that passes from one host to another.
#include <gmock/gmock.h>

#include "tests/admin/rig.h"

namespace neap::admin {
namespace {

TEST(ReusedAddress, TheDeadHostIsAwayAndIsReplaced) {
  Rig rig;
  rig.Must(rig.admin().catalog().UpdateSettings([](catalog::ClusterSettings& settings) {
    settings.replace_after = 30s;
    return Result<>();
  }));
  ASSERT_EQ(rig.Do(0, {"SET", "key", "secret"}), "OK");
  rig.machine(2).LosePower();
  rig.machine(4).Kill();
  host::Options options = rig.OptionsOf(4);
  options.self.peer = rig.OptionsOf(2).self.peer;
  rig.Start(4, options);
  rig.world().RunFor(5s);
  ASSERT_EQ(rig.Do(0, {"DEL", "key"}), "1");
  const Instant deleted = rig.world().WallTime();

  rig.world().RunFor(1min);
  const DatabaseView view = rig.Show("acme");
  EXPECT_THAT(view.away, testing::ElementsAre("host-2"));
  EXPECT_LT(view.PurgedThrough(), deleted);
  EXPECT_THAT(view.record.config.in_sync, testing::SizeIs(3));
  EXPECT_FALSE(IsMember(view.record, "host-2"));
}

}  // namespace
}  // namespace neap::admin
