#include <gmock/gmock.h>

#include "admin/waiting.h"

namespace neap::admin {
namespace {

using testing::HasSubstr;

constexpr Instant At(int seconds) { return Instant(std::chrono::seconds(seconds)); }

class DatabaseViewTest : public testing::Test {
 protected:
  DatabaseView view{
      .record = {.settings = {.interval = 100s},
                 .wanted = {"a", "b"},
                 .config = {1, "a", {"a", "b"}},
                 .holders = {{"a", At(10)}, {"b", At(20)}}},
      .in_catalog = true,
      .asked = At(1000),
      .replicas = {
          {"a", {.role = host::Role::kPrimary, .serving = true, .purged_through = At(950)}},
          {"b", {.purged_through = At(940)}}}};
};

TEST_F(DatabaseViewTest, TheLeastPurgedHolderCounts) {
  EXPECT_EQ(view.Account().Through(), At(940));
  EXPECT_EQ(view.Overdue(), 0s);
}

TEST_F(DatabaseViewTest, AnInSyncReplicaIsNoCopyUntilItHasCaughtUp) {
  using enum replication::Standing;
  view.replicas["a"].standing = kCurrent;
  for (const auto& [standing, copies] : {std::pair(kUnsound, 1), {kRestarted, 1}, {kCurrent, 2}}) {
    view.replicas["b"].standing = standing;
    EXPECT_EQ(view.LiveCopies(), copies);
  }
}

TEST_F(DatabaseViewTest, AHolderWithNoDataIsPurgedThroughNow) {
  view.replicas["a"].purged_through.reset();
  view.replicas.erase("b");
  EXPECT_EQ(view.Account().Through(), At(1000));
  EXPECT_EQ(view.WhyUnmeasured(), "");
}

// A snapshot with older data may be on its way to it.
TEST_F(DatabaseViewTest, ButAMemberThatAloneHasNoneProvesNothingUntilItIsCurrent) {
  view.replicas["b"].purged_through.reset();
  EXPECT_EQ(view.WhyUnmeasured(), "b has yet to get its first data");
  view.replicas["b"].standing = replication::Standing::kCurrent;
  EXPECT_EQ(view.WhyUnmeasured(), "");
  view.replicas.erase("b");
  EXPECT_EQ(view.WhyUnmeasured(), "b has yet to get its first data");
}

TEST_F(DatabaseViewTest, AFormerMemberThatIsAwayProvesNothingAndIsLateByItsRecordedTime) {
  view.record.holders.push_back({"c", At(500), At(500)});
  view.away = {"c"};
  EXPECT_EQ(view.Account().Through(), purge::kUnknown);
  EXPECT_EQ(view.Account().Reached(), At(500));
  EXPECT_EQ(view.Overdue(), 400s);
  EXPECT_THAT(view.WhyOverdue(), HasSubstr("c is away"));
}

TEST_F(DatabaseViewTest, ACopyStillOnItsWayClaimsNothingAndShowsProgress) {
  view.record.origin.emplace();
  view.record.config = {};
  view.replicas = {{"a", {.stored_files = 7}}};
  EXPECT_EQ(view.Account().Through(), purge::kUnknown);
  EXPECT_EQ(Outstanding(view), "files copied from its source: 7");
}

TEST_F(DatabaseViewTest, ItsSizeCountsUnflushedWritesOrIsUnknown) {
  view.replicas["a"].bytes = view.replicas["b"].bytes = 100;
  view.replicas["a"].engine = engine::EngineReport{.unflushed_bytes = 20};
  EXPECT_EQ(view.TotalBytes(), 120);
  view.replicas.erase("a");
  view.replicas["b"].standing = replication::Standing::kCurrent;
  EXPECT_EQ(view.TotalBytes(), 100);
  view.replicas["b"].oldest_unflushed = At(990);
  EXPECT_EQ(view.TotalBytes(), std::nullopt);
}

}  // namespace
}  // namespace neap::admin
