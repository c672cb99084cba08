// Hosts come back with the child of a split that a rebuild of the catalog did without.
#include "admin/splitting.h"
#include "admin/strays.h"
#include "admin/survivor.h"
#include "admin/whole_view.h"
#include "catalog/overruling.h"
#include "catalog/splits.h"
#include "tests/admin/lost_catalog.h"

namespace neap::admin {
namespace {

using catalog::Database;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::Not;

class AbandonedSplitTest : public LostCatalogTest {
 protected:
  void SetUp() override {
    rig.Must(ChangeDatabase(Operator(), "acme", {.settings = {.interval = 24h}}));
    rig.Fill(0, Rig::kKeys, "first");
    ASSERT_EQ(rig.Do(0, {"SET", "doomed", "a-secret"}), "OK");
    rig.Must(PurgeDatabase(Operator(), "acme", true));
  }

  void AskForSplit(std::uint32_t count) {
    rig.Change([count](Database& record) {
      MakeOnlyPartition(record);
      record.partitioning.value().wanted = count;
    });
  }

  // Only host-0 stores the child's record, and links the files.
  void AbandonUnborn(std::uint32_t count) {
    Kill({1, 2});
    AskForSplit(count);
    ASSERT_TRUE(world.RunUntil(
        [&] { return rig.replicas(0, child).context().files.CountSound(child) > 0; }));
    world.RunFor(1s);
    Kill({0});
    LoseTheCatalog();
    Start({1, 2});
    Rebuild(/*accept_loss=*/true);
    Start({0});
  }

  // The split ends, but the rebuild hears only from host-2, which knows nothing of it.
  void MissBorn() {
    Kill({2});
    world.RunFor(5s);
    AskForSplit(2);
    ASSERT_TRUE(world.RunUntil(
        [&] { return rig.replica(0).store().history().manifest().shared_through.has_value(); }));
    Kill({0, 1});
    LoseTheCatalog();
    Start({2});
    Rebuild(/*accept_loss=*/true);
  }

  void AbandonBorn() {
    MissBorn();
    const DatabaseView shown = rig.Show("acme");
    rig.Must(AcceptLoss(Operator(), shown, "host-2"));
    Start({0, 1});
    world.RunFor(30s);
  }

  // Only a rebuild that hears those hosts can tell that their child is void.
  void SplitOnceTheyAreHeard(std::uint32_t count) {
    ASSERT_THAT(Refusal(ChangePartitions(Operator(), "acme", {.count = count})),
                HasSubstr("did without"));
    EXPECT_THAT(Rebuild().frozen, IsEmpty());
    ASSERT_EQ(Refusal(ChangePartitions(Operator(), "acme", {.count = count})), "");
  }

  void ExpectAllThere(std::size_t partitions) {
    EXPECT_EQ(rig.Must(FindLatestPartitions(Operator(), "acme")).size(), partitions);
    rig.ExpectFilled(3, Rig::kKeys, "second");
    EXPECT_EQ(rig.Do(3, {"DBSIZE"}), std::to_string(Rig::kKeys + 1));
  }

  const DbId child = catalog::PartitionId(Rig::kDb, 1);
};

class SplitAgainTest : public AbandonedSplitTest,
                       public testing::WithParamInterface<std::pair<std::uint32_t, std::uint32_t>> {
};

// Bug 31.44.
TEST_P(SplitAgainTest, ItsNewChildIsNotTakenForTheOld) {
  const auto [before, after] = GetParam();
  AbandonUnborn(before);
  rig.Fill(3, Rig::kKeys, "second");
  SplitOnceTheyAreHeard(after);
  ExpectAllThere(after);
}

INSTANTIATE_TEST_SUITE_P(IntoAnotherNumber, SplitAgainTest,
                         testing::Values(std::pair(3, 2), std::pair(2, 3), std::pair(5, 3)));

// Bug 32.110.
TEST_F(AbandonedSplitTest, ANewChildIsNewerThanAnOldOneThatRebuildsHavePutBack) {
  LoseTheCatalog();
  Rebuild();
  world.RunFor(15s);
  Kill({1, 2});
  AskForSplit(2);
  ASSERT_TRUE(world.RunUntil([&] { return rig.replicas(0, child).Find(child) != nullptr; }));
  rig.Must(rig.admin().catalog().Update(child, [](Database& record) {
    record.version += 2 * catalog::kOverruling;  // As two that accept a loss would.
    return Result<>();
  }));
  world.RunFor(1s);
  Kill({0});
  LoseTheCatalog();
  Start({1, 2});
  Rebuild(/*accept_loss=*/true);
  Start({0});
  SplitOnceTheyAreHeard(2);
  EXPECT_FALSE(rig.Report(0).wound_back);
}

TEST_F(AbandonedSplitTest, ANewChildTakesNothingFromTheLogOfAnOldOne) {
  AbandonBorn();
  rig.Fill(3, Rig::kKeys, "second");
  SplitOnceTheyAreHeard(3);
  ExpectAllThere(3);
}

// Bug 31.120.
TEST_F(AbandonedSplitTest, AnotherRebuildKeepsWhatTheParentHasTakenSince) {
  AbandonBorn();
  rig.Fill(3, Rig::kKeys, "second");
  EXPECT_THAT(Rebuild().frozen, IsEmpty());
  ExpectAllThere(2);
}

// Bug 31.190.
TEST_F(AbandonedSplitTest, SoDoesOneAfterTheCatalogIsLostAgain) {
  AbandonBorn();
  rig.Fill(3, Rig::kKeys, "second");
  LoseTheCatalog();
  Rebuild();
  world.RunFor(30s);
  rig.ExpectFilled(3, Rig::kKeys, "second");
}

// Bugs 31.193 to 31.195.
TEST_F(AbandonedSplitTest, TheControllerOverrulesNoChildOfAHostThatIsUnheard) {
  MissBorn();
  AskForSplit(3);
  world.RunFor(5s);
  Start({0, 1});
  world.RunFor(30s);
  Rebuild();
  world.RunFor(30s);
  rig.ExpectFilled(3, Rig::kKeys, "first");
}

TEST_F(AbandonedSplitTest, EvenIfThatIsNotServing) {
  AbandonBorn();
  rig.Fill(3, Rig::kKeys, "second");
  // Every host of the child answers, and none of the parent's.
  rig.Change([](Database& record) { record.wanted = {"host-3", "host-4"}; });
  ASSERT_TRUE(world.RunUntil([&] { return !rig.replica(2).store().member(); }));
  Kill({3, 4});
  world.RunFor(5s);
  ASSERT_FALSE(rig.Show("acme").serving());
  const Rebuilt rebuilt = Rebuild();
  ASSERT_EQ(rebuilt.frozen.size(), 1);
  EXPECT_THAT(rebuilt.frozen.front().why, HasSubstr("its parent is not serving"));
}

TEST_F(AbandonedSplitTest, AChildThatAloneHasItsKeysIsPutBackAndNotReplaced) {
  MissBorn();
  Start({0, 1});
  EXPECT_THAT(Refusal(ChangePartitions(Operator(), "acme", {.count = 2})),
              HasSubstr("catalog rebuild"));
  EXPECT_THAT(Rebuild().frozen, IsEmpty());
  rig.ExpectFilled(3, Rig::kKeys, "first");
}

class CededTest : public SplitAgainTest {
 protected:
  // The parent has given up the slots, and only the hosts that the rebuild does without know that.
  void MissCeded(std::uint32_t count) {
    Kill({2});
    world.RunFor(5s);
    AskForSplit(count);
    ASSERT_TRUE(world.RunUntil(
        [&] { return rig.replica(0).store().history().manifest().cession.has_value(); }));
    world.consensus().SetDown(true);
    world.RunFor(2s);
    Kill({0, 1});
    world.consensus().Wipe();
    world.consensus().SetDown(false);
    Start({2});
    Rebuild(/*accept_loss=*/true);
  }
};

INSTANTIATE_TEST_SUITE_P(IntoAnotherNumber, CededTest,
                         testing::Values(std::pair(3, 2), std::pair(2, 3)));

// Bug 31.191.
TEST_P(CededTest, ItsChildIsPutBackThoughItNeverBegan) {
  const auto [before, after] = GetParam();
  MissCeded(before);
  Start({0, 1});
  SplitOnceTheyAreHeard(after);
  rig.ExpectFilled(3, Rig::kKeys, "first");
  rig.Fill(3, Rig::kKeys, "second");
  ExpectAllThere(after);
}

TEST_P(CededTest, AndIsNotSetAsideWhileItsParentIsNotServing) {
  MissCeded(GetParam().first);
  Start({0, 1});
  const Survey survey = world.Run(SurveyFleet(Operator()));
  Survey stopped = survey;
  for (DatabaseView& view : stopped.databases) {
    if (view.in_catalog) view.replicas.clear();
  }
  for (const Survey& each : {survey, stopped}) {
    ASSERT_EQ(each.databases.size(), 2);
    EXPECT_FALSE(Strays(each).SetAside(each.databases.back()));
  }
}

// Bug 31.43.
TEST_F(AbandonedSplitTest, NoPurgeIsClaimedUntilItsFilesAreGone) {
  AbandonUnborn(2);
  const Instant deleted = world.WallTime();
  ASSERT_EQ(rig.Do(3, {"DEL", "doomed"}), "1");
  world.RunFor(1s);
  EXPECT_LT(rig.Must(PurgeDatabase(Operator(), "acme", true)).Whole().PurgedThrough(), deleted);
  ASSERT_THAT(rig.Search("a-secret"), Not(IsEmpty()));
  const DatabaseView shown = rig.Show("acme");
  EXPECT_LT(shown.PurgedThrough(), deleted);
  EXPECT_THAT(shown.why_unknown, HasSubstr("host-0"));
  const Survey survey = world.Run(Prove(rig.admin(), world.Run(SurveyFleet(rig.admin()))));
  EXPECT_LT(survey.databases.front().PurgedThrough(), deleted);
  EXPECT_LT(rig.LastProved("acme"), deleted);
  for (const WholeView& whole : Wholes(survey.databases)) EXPECT_EQ(whole.WhyNotServing(), "");

  EXPECT_THAT(Rebuild().frozen, IsEmpty());
  EXPECT_GT(rig.Must(PurgeDatabase(Operator(), "acme", true)).Whole().PurgedThrough(), deleted);
  EXPECT_THAT(rig.Search("a-secret"), IsEmpty());
}

TEST_F(AbandonedSplitTest, ItIsDroppedWithItsDatabase) {
  AbandonBorn();
  rig.Must(DropPartitions(Operator(), {rig.Record()}));
  EXPECT_THAT(Rebuild().frozen, IsEmpty());
  EXPECT_THAT(rig.Search("a-secret"), IsEmpty());
}

}  // namespace
}  // namespace neap::admin
