// What the engine can tell WATCH, across flushes and new primaries.
#include <gtest/gtest.h>

#include "tests/engine/rig.h"

namespace neap::engine {
namespace {

class WatchTest : public testing::Test {
 protected:
  void Write(const std::function<void(Transaction&)>& write) {
    ASSERT_TRUE(rig_.Write(db_, write));
  }
  void Put(const std::string& key) { ASSERT_TRUE(rig_.world.Run(rig_.Put(db_, key, "v"))); }
  void PutAndDelete(const std::string& key) {
    Put(key);
    Write([&](Transaction& transaction) { transaction.Delete(0, key); });
  }
  void Clear() {
    Write([](Transaction& transaction) { transaction.DeleteRange(0, {}); });
  }
  void Watch(const std::string& key) {
    Write([&](Transaction& transaction) { marks_[key] = transaction.Watch(0, key); });
  }
  std::optional<bool> Written(const std::string& key) {
    std::optional<bool> written;
    Write([&](Transaction& t) { written = t.WrittenSince(0, key, marks_.at(key)); });
    return written;
  }
  void Flush() { rig_.Flush(db_); }
  void FailOver() {
    rig_.StopHost();
    rig_.StartHost();
  }

 private:
  Rig rig_{{}};
  Stored& db_ = rig_.Create({});
  std::map<std::string, Mark> marks_;
};

TEST_F(WatchTest, AFlushForgetsNothing) {
  Put("quiet");
  Watch("quiet");
  Watch("busy");
  PutAndDelete("busy");
  Flush();
  EXPECT_EQ(Written("quiet"), false);
  EXPECT_EQ(Written("busy"), true);
}

TEST_F(WatchTest, ARangeDeleteIsNoWriteAndHidesNone) {
  Watch("absent");
  Watch("brief");
  Put("brief");
  Clear();
  EXPECT_EQ(Written("absent"), false);
  EXPECT_EQ(Written("brief"), true);
}

TEST_F(WatchTest, ANewPrimaryKnowsWhatItsLogHolds) {
  Put("quiet");
  Flush();
  Watch("quiet");
  Watch("busy");
  PutAndDelete("busy");
  FailOver();
  EXPECT_EQ(Written("quiet"), false);
  EXPECT_EQ(Written("busy"), true);
  Flush();
  EXPECT_EQ(Written("busy"), std::nullopt);
}

TEST_F(WatchTest, ANewPrimaryDoesNotGuessAboutAClearedFamily) {
  Watch("brief");
  Put("brief");
  Clear();
  Clear();
  FailOver();
  EXPECT_EQ(Written("brief"), std::nullopt);
}

TEST_F(WatchTest, WatchingAgainKeepsTheOlderWatchRight) {
  Watch("busy");
  PutAndDelete("busy");
  Flush();
  FailOver();
  Write([](Transaction& transaction) { transaction.Watch(0, "busy"); });
  EXPECT_EQ(Written("busy"), std::nullopt);
}

TEST_F(WatchTest, OnlyTheOldestOfVeryManyAreForgotten) {
  Watch("first");
  Write([](Transaction& transaction) {
    for (int i = 0; i < 60'000; ++i) transaction.Watch(0, std::to_string(i));
  });
  Watch("last");
  Put("other");
  Flush();
  EXPECT_EQ(Written("first"), std::nullopt);
  EXPECT_EQ(Written("last"), false);
}

}  // namespace
}  // namespace neap::engine
