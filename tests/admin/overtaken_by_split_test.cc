// Commands that found "acme" an ordinary database, and go on or are repeated once it has been
// split.
#include "admin/loss_plan.h"
#include "admin/migration.h"
#include "admin/splitting.h"
#include "admin/survivor.h"
#include "admin/waiting.h"
#include "admin/whole_view.h"
#include "catalog/splits.h"
#include "tests/admin/lost_catalog.h"

namespace neap::admin {
namespace {

using catalog::Database;
using testing::HasSubstr;
using testing::IsEmpty;

class OvertakenBySplitTest : public LostCatalogTest {
 protected:
  void SetUp() override { rig.Fill(0, Rig::kKeys, "first"); }

  void Split() { rig.Must(ChangePartitions(Operator(), "acme", {.count = 3})); }

  // As a `db clone` that stops once it has recorded the copy.
  DbId BeginClone(const Database& source) {
    const Database draft{.name = "copy",
                         .settings = source.settings,
                         .passwords = source.passwords,
                         .origin = catalog::Origin{source.id}};
    return rig.Must(BeginCopy(Operator(), draft, static_cast<std::uint64_t>(source.id))).record.id;
  }
};

TEST_F(OvertakenBySplitTest, ADropErasesEveryPartitionBeforeItReturns) {
  const Partitions found = rig.Must(FindLatestPartitions(Operator(), "acme"));
  Split();
  const std::vector<DatabaseView> views = rig.Must(DropPartitions(Operator(), found));
  EXPECT_EQ(views.size(), 3);
  for (const DatabaseView& view : views) EXPECT_THAT(view.record.holders, IsEmpty());
}

// The controller may hear of it between the end of one split and the beginning of the next.
TEST_F(OvertakenBySplitTest, ADropMayComeAtAnyMomentOfASeriesOfSplits) {
  for (Duration delay = 0ms; delay < 100ms; delay += 1ms) {
    const std::string name = fmt::format("db{}", delay / 1ms);
    ASSERT_EQ(Create({.names = {name}}), "");
    const DbId id = rig.Must(rig.admin().Find(name)).id;
    const Database first = rig.Must(rig.admin().Update(id, [](Database& record) {
      MakeOnlyPartition(record);
      if (record.partitioning) record.partitioning->wanted = 16;
      return Result<>();
    }));
    world.RunFor(delay);
    for (const DatabaseView& view : rig.Must(DropPartitions(rig.admin(), {first})))
      EXPECT_THAT(view.record.holders, IsEmpty());
  }
}

TEST_F(OvertakenBySplitTest, ACloneThatGotNoDataBeginsAnew) {
  const Database source = rig.Record();
  Split();
  const DbId begun = BeginClone(source);
  EXPECT_THAT(Refusal(AwaitServing(Operator(), begun)), HasSubstr("has been split since"));
  ASSERT_FALSE(rig.Must(CloneDatabase(Operator(), "acme", "copy")).existed);
  rig.Use("copy");
  rig.ExpectFilled(0, Rig::kKeys, "first");
}

TEST_F(OvertakenBySplitTest, ACloneThatGotItsDataIsKept) {
  const DbId begun = BeginClone(rig.Record());
  rig.Must(AwaitServing(Operator(), begun));
  Split();
  const Created repeat = rig.Must(CloneDatabase(Operator(), "acme", "copy"));
  EXPECT_TRUE(repeat.existed);
  EXPECT_EQ(repeat.record.id, begun);
  rig.Use("copy");
  rig.ExpectFilled(0, Rig::kKeys, "first");
}

// Bug 16.125. The second half of the slots has {a}, and the first has {b}.
class MissedSplitTest : public OvertakenBySplitTest {
 protected:
  void SplitWithoutHost2(std::uint32_t count) {
    ASSERT_EQ(rig.Do(0, {"MSET", "{a}", "kept", "{b}", "kept"}), "OK");
    Kill({2});
    world.RunFor(5s);
    rig.Must(ChangePartitions(Operator(), "acme", {.count = count}));
  }

  void LoseHost2AfterTheFirstCession(Duration delay = 0ms) {
    ASSERT_EQ(rig.Do(0, {"MSET", "{a}", "kept", "{b}", "kept"}), "OK");
    rig.Must(rig.admin().Update(Rig::kDb, [](Database& record) {
      MakeOnlyPartition(record);
      if (record.partitioning) record.partitioning->wanted = 4;
      return Result<>();
    }));
    ASSERT_TRUE(world.RunUntil(
        [&] { return rig.replica(0).store().history().manifest().cession.has_value(); }));
    world.RunFor(delay);
    Kill({2});
    world.RunFor(20s);
  }

  void MoveToSafety(std::uint32_t number) {
    rig.Must(Operator().Update(catalog::PartitionId(Rig::kDb, number), [](Database& record) {
      record.wanted = {"host-3", "host-4"};
      return Result<>();
    }));
    world.RunFor(30s);
  }

  Database Grandchild() {
    Partitions all = rig.Must(FindPartitions(Operator(), "acme"));
    std::erase_if(all,
                  [](const Database& one) { return ParentOf(one).value_or(Rig::kDb) == Rig::kDb; });
    return all.at(0);
  }

  void LeaveOnlyHost2() {
    Kill({0, 1});
    Start({2});
  }

  LossPlan Plan() { return rig.Must(PlanLoss(Operator(), "acme", std::nullopt)); }

  void Accept(const LossPlan& plan) {
    rig.Must(ReopenSplits(Operator(), plan));
    for (const auto& [view, survivor] : plan.leads)
      rig.Must(AcceptLoss(Operator(), view, survivor));
    world.Run(AwaitSplits(Operator(), plan));
    world.RunFor(30s);
  }

  void ExpectEveryKey(std::string_view a = "kept") {
    EXPECT_EQ(rig.Do(2, {"GET", "{b}"}), "kept");
    EXPECT_EQ(rig.Do(2, {"GET", "{a}"}), a);
    EXPECT_EQ(rig.Do(2, {"DBSIZE"}), std::to_string(Rig::kKeys + 2));
    rig.ExpectFilled(2, Rig::kKeys, "first");
    std::size_t slots = 0;
    for (const Database& record : rig.Must(FindPartitions(Operator(), "acme"))) {
      EXPECT_FALSE(IsSplittingOff(record));
      slots += record.settings.first_slots.value_or(SlotSet{}).Count();
    }
    EXPECT_EQ(slots, kHashSlots);
  }
};

TEST_F(MissedSplitTest, TheFollowerStandsInForBothHalves) {
  SplitWithoutHost2(2);
  ASSERT_EQ(rig.Do(0, {"SET", "{a}", "given-up"}), "OK");
  LeaveOnlyHost2();
  Accept(rig.Must(PlanLoss(Operator(), "acme", "host-2")));
  ExpectEveryKey();

  Start({0, 1});
  world.RunFor(30s);
  ExpectEveryKey();
  ASSERT_EQ(rig.Do(0, {"FLUSHALL"}), "OK");
  rig.Must(PurgeDatabase(Operator(), "acme", /*wait=*/true));
  EXPECT_THAT(rig.Search("given-up"), IsEmpty());
  EXPECT_THAT(rig.Search("kept"), IsEmpty());
}

TEST_F(MissedSplitTest, TheHostsThatMayStillServeEitherHalfAreNamed) {
  SplitWithoutHost2(2);
  LeaveOnlyHost2();
  LossPlan plan = Plan();
  EXPECT_EQ(NameSome(MayBeServing(Operator(), plan)), "host-0, host-1");
  plan.leads.clear();
  EXPECT_EQ(NameSome(MayBeServing(Operator(), plan)), "host-0, host-1");
}

TEST_F(MissedSplitTest, ARebuildDoesNotPutBackTheHalfThatWasGivenUp) {
  SplitWithoutHost2(2);
  LeaveOnlyHost2();
  Accept(Plan());
  for (const Database& record : rig.Must(FindPartitions(Operator(), "acme"))) {
    rig.Must(Operator().Update(record.id, [](Database& moved) {
      moved.wanted = {"host-2", "host-3"};
      return Result<>();
    }));
  }
  world.RunFor(30s);
  Kill({2, 3});
  LoseTheCatalog();
  Start({0, 1});
  EXPECT_THAT(
      Rebuild(/*accept_loss=*/true).frozen,
      testing::Contains(testing::Field(
          &Rebuilt::Frozen::why, HasSubstr("partition 1: the hosts that have it were overruled"))));
  EXPECT_NE(rig.Do(0, {"SET", "{a}", "doomed"}), "OK");
}

TEST_F(MissedSplitTest, AndForTheirChildren) {
  SplitWithoutHost2(8);
  LeaveOnlyHost2();
  Accept(Plan());
  ExpectEveryKey();
}

TEST_F(MissedSplitTest, ButNotForOneThatHasMovedToSafety) {
  SplitWithoutHost2(4);
  MoveToSafety(1);
  LeaveOnlyHost2();
  const LossPlan plan = Plan();
  ASSERT_EQ(plan.splits.size(), 2);
  for (const auto& [child, parent] : plan.splits) EXPECT_EQ(parent.id, Rig::kDb);
  Accept(plan);
  ExpectEveryKey();
}

TEST_F(MissedSplitTest, NeitherHalfIsAcceptedWithoutTheOther) {
  SplitWithoutHost2(2);
  LeaveOnlyHost2();
  for (const std::uint32_t number : {0U, 1U}) {
    EXPECT_THAT(Refusal(PlanLoss(Operator(), catalog::PartitionName("acme", number), "host-2")),
                HasSubstr("`neap db accept-loss acme`"));
  }
}

TEST_F(MissedSplitTest, NothingIsReopenedIfAHostHasReturnedSinceTheQuestion) {
  SplitWithoutHost2(2);
  ASSERT_EQ(rig.Do(0, {"SET", "{a}", "later"}), "OK");
  LeaveOnlyHost2();
  const LossPlan plan = Plan();
  Start({0});
  EXPECT_THAT(Refusal(ReopenSplits(Operator(), plan)), HasSubstr("no longer as they were shown"));
  Start({1});
  ExpectEveryKey("later");
}

TEST_F(MissedSplitTest, ACommandThatIsCutOffCanBeRepeated) {
  SplitWithoutHost2(4);
  LeaveOnlyHost2();
  rig.Must(ReopenSplits(Operator(), Plan()));
  world.RunFor(10s);
  Accept(Plan());
  ExpectEveryKey();
}

TEST_F(MissedSplitTest, AndLosesNothingIfTheOthersHaveReturnedByThen) {
  SplitWithoutHost2(4);
  ASSERT_EQ(rig.Do(0, {"SET", "{a}", "later"}), "OK");
  LeaveOnlyHost2();
  rig.Must(ReopenSplits(Operator(), Plan()));
  Start({0, 1});
  world.RunFor(30s);
  Accept(Plan());
  ExpectEveryKey("later");
}

TEST_F(MissedSplitTest, ACessionServesAChildThatNowNeedsOnlyPartOfIt) {
  LoseHost2AfterTheFirstCession();
  MoveToSafety(PartitionNumber(Grandchild()));
  LeaveOnlyHost2();
  Accept(Plan());
  ExpectEveryKey();
}

TEST_F(MissedSplitTest, KeysThatACessionCannotGiveMustBeGivenUpByName) {
  LoseHost2AfterTheFirstCession();
  MoveToSafety(1);
  LeaveOnlyHost2();
  const std::string name = Grandchild().name;
  EXPECT_THAT(Refusal(PlanLoss(Operator(), "acme", "host-2")), HasSubstr("accept-loss " + name));
  Accept(rig.Must(PlanLoss(Operator(), name, "host-2")));
  Accept(Plan());
  EXPECT_EQ(rig.Do(2, {"GET", "{b}"}), "kept");
}

class LeftDuringSplitTest : public MissedSplitTest, public testing::WithParamInterface<int> {};

TEST_P(LeftDuringSplitTest, TheFollowerStandsInForEveryPartition) {
  LoseHost2AfterTheFirstCession(GetParam() * 1ms);
  LeaveOnlyHost2();
  Accept(rig.Must(PlanLoss(Operator(), "acme", "host-2")));
  ExpectEveryKey();
}

INSTANTIATE_TEST_SUITE_P(Milliseconds, LeftDuringSplitTest, testing::Range(0, 80, 5));

}  // namespace
}  // namespace neap::admin
