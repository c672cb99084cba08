// A backup's files are lent to it only until they are due to be purged.
#include <gmock/gmock.h>

#include "tests/admin/rig.h"

namespace neap::admin {
namespace {

class SlowBackup : public testing::Test {
 protected:
  SlowBackup() {
    rig_.Change([](catalog::Database& record) {
      record.settings.slice_bytes = 4 * kKiB;
      record.settings.compression = Compression::kNone;
    });
    rig_.Fill(0, kKeys, tag_);
    EXPECT_EQ(rig_.Do(0, {"SET", "secret", "the secret value"}), "OK");
    rig_.world().RunFor(3 * Rig::kInterval);
  }

  // Each file takes the folder a few operations.
  void Begin(Duration latency) {
    rig_.desk().disk().conditions().latency = {latency, latency};
    rig_.desk().Spawn([](auto backup, std::optional<bool>& done) -> Task<> {
      done = (co_await backup).has_value();
    }(BackUp(rig_.admin(), "acme", rig_.desk().disk()), done_));
    ASSERT_TRUE(rig_.world().RunUntil([&] { return rig_.desk().disk().Paths().size() > 4; }));
  }
  void ExpectFinishes(Duration within) {
    rig_.world().RunFor(within);
    ASSERT_EQ(done_, true);
    rig_.desk().disk().conditions().latency = {20us, 200us};
    rig_.Must(Restore(rig_.admin(), "back", rig_.desk().disk(), {}));
    rig_.Use("back");
    rig_.ExpectFilled(0, kKeys, tag_);
  }

  static constexpr std::size_t kKeys = 1000;
  std::string tag_ = std::string(400, 'v');
  Rig rig_;
  std::optional<bool> done_;
};

TEST_F(SlowBackup, MakesNoPurgeLate) {
  Begin(1s);
  ASSERT_EQ(rig_.Do(0, {"DEL", "secret"}), "1");
  rig_.world().RunFor(Rig::kPurgeBound);
  ASSERT_FALSE(done_.has_value());
  EXPECT_THAT(rig_.Search("the secret value"), testing::IsEmpty());
  rig_.desk().disk().conditions().latency = {20us, 200us};
  ExpectFinishes(Rig::kInterval);
}

TEST_F(SlowBackup, FinishesIfItTakesMostOfAnInterval) {
  Begin(300ms);
  rig_.world().RunFor(Rig::kInterval / 2);
  ASSERT_FALSE(done_.has_value());
  ExpectFinishes(3 * Rig::kInterval);
}

}  // namespace
}  // namespace neap::admin
