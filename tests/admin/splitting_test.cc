// Splitting the rig's ordinary database, "acme", while it serves.
#include "admin/splitting.h"

#include "admin/verify.h"
#include "admin/waiting.h"
#include "admin/whole_view.h"
#include "catalog/layout.h"
#include "catalog/splits.h"
#include "control/messages.h"
#include "tests/admin/lost_catalog.h"

namespace neap::admin {
namespace {

using catalog::Database;
using testing::Each;
using testing::Field;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::Not;

constexpr std::size_t kKeys = Rig::kKeys;
// After one split, the parent has the first and the child the second.
constexpr const char* kStaying = "{b}";
constexpr const char* kLeaving = "{a}";

class SplittingTest : public LostCatalogTest {
 protected:
  void SetUp() override {
    ASSERT_LT(SlotOf(kStaying), kHashSlots / 2);
    ASSERT_GE(SlotOf(kLeaving), kHashSlots / 2);
    rig.Fill(0, kKeys, "first");
  }

  void Set(const SettingsChange& settings) {
    rig.Must(ChangeDatabase(Operator(), "acme", {.settings = settings}));
  }
  Partitions Split(std::uint32_t count) {
    return rig.Must(ChangePartitions(Operator(), "acme", {.count = count}));
  }
  // As a command that is killed at once.
  void AskForSplit() {
    rig.Change([](Database& record) {
      MakeOnlyPartition(record);
      record.partitioning.value().wanted = 2;
    });
  }
  Purge PurgeNow() { return rig.Must(PurgeDatabase(Operator(), "acme", true)); }
  Partitions Records() { return rig.Must(FindLatestPartitions(Operator(), "acme")); }
  WholeView Show() {
    views_ = rig.Must(SurveyPartitions(Operator(), "acme"));
    return Wholes(views_).front();
  }

  Database Stored(DbId id) {
    const auto value = world.consensus().Get(catalog::layout::DatabaseKey(id));
    return value ? catalog::layout::FromValue<Database>("", *value).value() : Database{};
  }
  const engine::Manifest& ParentsManifest() { return rig.replica(0).store().history().manifest(); }

  void PutLargeHash(const std::string& key, const std::string& value) {
    ASSERT_EQ(rig.Do(0, {"HSET", key, "field", value, "filler", std::string(4000, '.')}), "2");
  }
  void ExpectAllThere(std::size_t more_keys = 0) {
    rig.ExpectFilled(3, kKeys, "first");
    EXPECT_EQ(rig.Do(3, {"DBSIZE"}), std::to_string(kKeys + more_keys));
  }

  const DbId child = catalog::PartitionId(Rig::kDb, 1);

 private:
  std::vector<DatabaseView> views_;
};

// Bug 27.123.
TEST_F(SplittingTest, TheLastProofOutlastsASplitWhileAHostIsAway) {
  const Instant proved = PurgeNow().view.PurgedThrough();
  ASSERT_GT(proved, purge::kUnknown);
  Kill({2});
  Split(2);
  EXPECT_EQ(Show().LastProved().value_or(catalog::PurgeProof{}).purged_through, proved);
}

TEST_F(SplittingTest, AnOrdinaryDatabaseBecomesEvenPartitions) {
  Set({.interval = 24h});
  PurgeNow();  // Each slice is then one run, which a count would take from its summary.
  const std::uint64_t bytes = Show().TotalBytes().value();
  std::set<std::uint64_t> phases;
  for (const Database& record : Split(16)) {
    EXPECT_EQ(record.settings.first_slots.value().Count(), kHashSlots / 16);
    phases.insert(record.settings.identity.phase_seed);
  }
  EXPECT_EQ(phases.size(), 16);
  ExpectAllThere();
  EXPECT_NEAR(Show().TotalBytes().value(), bytes, bytes / 50.0);
  EXPECT_THAT(rig.Must(VerifyDatabase(Operator(), "acme")).problems, IsEmpty());
}

TEST_F(SplittingTest, WhatCannotBeDoneChangesNothing) {
  const auto refusal = [this](PartitionsChange change) {
    return Refusal(ChangePartitions(Operator(), "acme", change));
  };
  EXPECT_THAT(refusal({.count = 1025}), HasSubstr("from 1 to 1024"));
  EXPECT_THAT(refusal({.count = 0}), HasSubstr("from 1 to 1024"));
  EXPECT_THAT(refusal({.partition_bytes = kGiB}), HasSubstr("has no partitions"));
  const auto leave_free = [this](std::uint64_t bytes) {
    for (std::size_t host = 0; host < Rig::kHosts; ++host) {
      sim::Disk& disk = rig.machine(host).disk();
      disk.conditions().capacity_bytes = disk.UsedBytes() + bytes;
    }
    world.RunFor(10s);
  };
  leave_free(10 * kKiB);
  EXPECT_THAT(refusal({.count = 2}), HasSubstr("no room"));
  EXPECT_FALSE(rig.Record().partition);

  leave_free(100 * std::uint64_t{kGiB});
  Split(3);
  EXPECT_THAT(refusal({.count = 2}), HasSubstr("can't be joined"));
  EXPECT_EQ(Split(3).size(), 3);
}

// Bug 25.34.
TEST_F(SplittingTest, ADiskThatIsNearlyFullHasRoomForASmallOne) {
  for (std::size_t host = 0; host < Rig::kHosts; ++host) {
    sim::Disk::Conditions& disk = rig.machine(host).disk().conditions();
    disk.strangers_bytes = disk.capacity_bytes / 100 * 97;
  }
  world.RunFor(30s);
  ASSERT_TRUE(rig.Must(Operator().Call("host-0", control::GetUsage{})).nearly_full);
  EXPECT_EQ(Split(2).size(), 2);
  ExpectAllThere();
}

TEST_F(SplittingTest, ItCopiesNothingAndRewritesNothing) {
  Set({.interval = 24h, .slice_bytes = kMiB});
  for (int i = 0; i < 150; ++i)
    ASSERT_EQ(rig.Do(0, {"SET", fmt::format("large-{}", i), std::string(100'000, 'x')}), "OK");
  PurgeNow();
  world.RunFor(1min);
  // A file that has several names is found once.
  const auto count_files = [this] { return rig.Search(std::string(100, 'x')).size(); };
  const std::size_t files = count_files();
  const engine::Counters before = rig.Report(0).engines;
  Split(4);
  EXPECT_EQ(count_files(), files);
  world.RunFor(1min);
  EXPECT_EQ(rig.Report(0).engines.merges, before.merges);
  EXPECT_LE(rig.Report(0).engines.rewrites, before.rewrites + 1);
}

TEST_F(SplittingTest, AWriterPausesBrieflyAndNeverFails) {
  Set({.interval = 7 * 24h, .slice_bytes = kGiB});  // A flush may then take seconds.
  Duration longest{};
  int count = 0;
  const auto write = [&]() -> Task<> {
    while (!HasFailure()) {
      const Duration began = world.elapsed();
      std::vector<std::string> command = {"INCR", kLeaving};
      const std::string reply = co_await rig.Send(4, std::move(command));
      EXPECT_EQ(reply, std::to_string(++count));
      longest = std::max(longest, world.elapsed() - began);
    }
  };
  const auto flood = [&]() -> Task<> {
    for (int i = 0; !HasFailure(); ++i) {
      std::vector<std::string> command = {"SET", std::to_string(i), std::string(200'000, 'x')};
      const std::string reply = co_await rig.Send(0, std::move(command));
      EXPECT_EQ(reply, "OK");
    }
  };
  Scope writing;
  writing.Spawn(write());
  writing.Spawn(flood());
  world.RunFor(2s);
  Split(4);
  const int by_then = count;
  world.RunFor(300ms);
  EXPECT_GT(count, by_then);
  EXPECT_LT(longest, 300ms);
}

TEST_F(SplittingTest, WhatOneHalfDeletesHoldsBackTheFigureOfTheOther) {
  Set({.interval = 24h});
  for (const std::string tag : {kStaying, kLeaving}) {
    ASSERT_EQ(rig.Do(0, {"SET", tag + "string", "a-secret-string"}), "OK");
    PutLargeHash(tag + "hash", "a-secret-member");
    PutLargeHash(tag + "kept", "a-kept-member");
  }
  Split(2);
  const Instant deleted = world.WallTime();
  for (const std::string tag : {kStaying, kLeaving})
    ASSERT_EQ(rig.Do(0, {"DEL", tag + "string", tag + "hash"}), "2");
  world.RunFor(1s);
  EXPECT_LE(Show().PurgedThrough(), deleted);
  EXPECT_THAT(rig.Search("a-secret-"), Not(IsEmpty()));

  EXPECT_GT(PurgeNow().Whole().PurgedThrough(), deleted);
  EXPECT_THAT(rig.Search("a-secret-"), IsEmpty());
  world.RunFor(1min);  // For any move to end.
  EXPECT_EQ(rig.Search(fmt::format("first-{:0200}", 7)).size(), 3);
  EXPECT_EQ(rig.Search("a-kept-member").size(), 2 * 3);
  for (const std::string tag : {kStaying, kLeaving})
    EXPECT_EQ(rig.Do(0, {"HGET", tag + "kept", "field"}), "a-kept-member");
  ExpectAllThere(2);
}

TEST_F(SplittingTest, NoPurgeIsLateWhereverInTheIntervalItComes) {
  world.RunFor(3 * Rig::kInterval);
  for (std::uint32_t count = 2; count < 8; ++count) {
    ASSERT_EQ(rig.Do(0, {"SET", kLeaving, "a-secret"}), "OK");
    Split(count);
    ASSERT_EQ(rig.Do(0, {"DEL", kLeaving}), "1");
    for (const Instant end = world.WallTime() + Rig::kPurgeBound; world.WallTime() < end;) {
      world.RunFor(500ms);
      for (const DatabaseView* view : Show().partitions) ASSERT_EQ(view->Overdue(), 0s);
    }
    EXPECT_THAT(rig.Search("a-secret"), IsEmpty());
    world.RunFor(2s);
  }
}

TEST_F(SplittingTest, AViewFromBeforeASplitClaimsNothingOfTheWhole) {
  const Database first = Split(1).front();
  Split(2);
  DatabaseView view = world.Run(View(Operator(), first));
  view.record = first;
  EXPECT_EQ(WholeView{{&view}}.PurgedThrough(), purge::kUnknown);
}

TEST_F(SplittingTest, AQuotaCountsEachByteOnce) {
  Set({.interval = 24h});
  PurgeNow();
  const std::uint64_t limit = Show().TotalBytes().value() * 3 / 2;
  Set({.max_bytes = limit, .max_operations_per_s = 80'000});
  std::uint64_t shares = 0;
  for (const Database& record : Split(4)) {
    shares += record.settings.max_bytes;
    EXPECT_EQ(record.settings.max_operations_per_s, 20'000);
  }
  EXPECT_NEAR(shares, limit, limit / 50.0);
  for (const char* key : {kStaying, kLeaving}) EXPECT_EQ(rig.Do(0, {"SET", key, "more"}), "OK");
}

TEST_F(SplittingTest, ItSplitsByItselfUntilEachPartitionIsSmallEnough) {
  rig.Must(
      ChangePartitions(Operator(), "acme", {.automatic = true, .partition_bytes = 100 * kKiB}));
  world.RunFor(30s);
  EXPECT_EQ(Records().size(), 1);
  rig.Fill(0, 7 * kKeys, "first");
  world.RunFor(2min);
  EXPECT_EQ(Records().size(), 4);
  ExpectAllThere(6 * kKeys);
}

TEST_F(SplittingTest, AFollowerThatWasAwayCatchesUpWithBoth) {
  Kill({2});
  world.RunFor(5s);
  Split(2);
  Start({2});
  world.RunFor(40s);
  for (const DatabaseView* view : Show().partitions) EXPECT_EQ(view->LiveCopies(), 3);
  Kill({0});
  ExpectAllThere();
}

TEST_F(SplittingTest, AParentKeepsTheKeysForAsLongAsItsChildCannotBegin) {
  PutLargeHash(kLeaving, "a-member");
  AskForSplit();
  ASSERT_TRUE(world.RunUntil([&] { return ParentsManifest().cession.has_value(); }));
  world.consensus().SetDown(true);
  world.RunFor(3 * Rig::kInterval);
  EXPECT_EQ(rig.Do(0, {"SET", kStaying, "it serves"}), "OK");
  rig.RestartEverything();  // The child forgets the snapshot that it had.
  world.consensus().SetDown(false);
  world.RunFor(20s);
  ExpectAllThere(2);
  EXPECT_EQ(rig.Do(0, {"HGET", kLeaving, "field"}), "a-member");
}

// Bug 29.180.
TEST_F(SplittingTest, AChildWhoseFirstFilesVanishAsksItsParentAgain) {
  PutLargeHash(kLeaving, "a-member");
  AskForSplit();
  ASSERT_TRUE(world.RunUntil([&] { return ParentsManifest().cession.has_value(); }));
  world.consensus().SetDown(true);
  world.RunFor(3 * Rig::kInterval);  // Only the child's snapshot still has the files of then.
  rig.machine(0).disk().RemoveAll("files");
  world.consensus().SetDown(false);
  world.RunFor(20s);
  ASSERT_TRUE(HasBegun(Stored(child)));
  ExpectAllThere(1);
  EXPECT_EQ(rig.Do(0, {"HGET", kLeaving, "field"}), "a-member");
  const Instant now = world.WallTime();
  EXPECT_GT(PurgeNow().Whole().PurgedThrough(), now);
}

TEST_F(SplittingTest, AFirstThatIsPutBackAsAnOrdinaryDatabaseFindsItsChildren) {
  Split(3);
  Kill({0, 1, 2, 3, 4});
  rig.Change([](Database& record) {
    record.partition.reset();
    record.partitioning.reset();
    record.settings.first_slots.reset();
  });
  Start({0, 1, 2, 3, 4});
  world.RunFor(10s);
  EXPECT_EQ(Records().size(), 3);
  ExpectAllThere();
}

TEST_F(SplittingTest, ACloneThatBeganBeforeTheSplitIsNeverAHalf) {
  Database copy{.id = DbId{77},
                .name = "copy",
                .created = world.WallTime(),
                .settings = rig.Record().settings,
                .origin = catalog::Origin{Rig::kDb},
                .wanted = rig.Record().wanted};
  Split(2);
  rig.Must(Operator().catalog().Create(copy));
  EXPECT_THAT(Refusal(AwaitServing(Operator(), copy.id)), HasSubstr("has been split since"));
}

enum class Step : std::uint8_t { kRecorded, kLinked, kCeded, kElected, kBegun, kNarrowed, kEnded };
enum class Mishap : std::uint8_t {
  kPrimaryDies,
  kFollowerDies,
  kPowerIsLost,
  kDiskIsEmptied,
  kCatalogIsLost,
  kParentIsMoved,
  kCloned,
  kPurged,
  kDropped
};

class InterruptedSplitTest : public SplittingTest,
                             public testing::WithParamInterface<std::tuple<int, int>> {
 protected:
  bool Reached(Step step) {
    switch (step) {
      case Step::kRecorded:
        return Stored(child).version > 0;
      case Step::kLinked:
        return rig.replicas(0, child).context().files.CountSound(child) > 0;
      case Step::kCeded:
        return ParentsManifest().cession.has_value();
      case Step::kElected:
        return Stored(child).config.epoch > 0;
      case Step::kBegun:
        return HasBegun(Stored(child));
      case Step::kNarrowed:
        return Stored(Rig::kDb).settings.first_slots != SlotSet::All();
      case Step::kEnded:
        break;
    }
    return ParentsManifest().shared_through.has_value();
  }

  void Suffer(Mishap mishap) {
    switch (mishap) {
      case Mishap::kPrimaryDies:
        return Kill({0});
      case Mishap::kFollowerDies:
        return Kill({1});
      case Mishap::kPowerIsLost:
        return rig.RestartEverything();
      case Mishap::kDiskIsEmptied:
        Kill({0});
        rig.machine(0).disk().Restore({});
        return Start({0});
      case Mishap::kCatalogIsLost:
        LoseTheCatalog();
        EXPECT_THAT(Rebuild().frozen, IsEmpty());
        return;
      case Mishap::kParentIsMoved:
        return rig.Change([](Database& record) { record.wanted = {"host-3", "host-4", "host-2"}; });
      case Mishap::kCloned:
        rig.Must(CloneDatabase(Operator(), "acme", "copy"));
        return rig.Use("copy");
      case Mishap::kPurged:
        PurgeNow();
        EXPECT_THAT(rig.Search("a-secret"), IsEmpty());
        return;
      case Mishap::kDropped:
        rig.Must(DropPartitions(rig.admin(), {Stored(Rig::kDb)}));
    }
  }
};

TEST_P(InterruptedSplitTest, ItEndsWithEveryKeyInOnePlace) {
  const auto step = static_cast<Step>(std::get<0>(GetParam()));
  const auto mishap = static_cast<Mishap>(std::get<1>(GetParam()));
  ASSERT_EQ(rig.Do(0, {"SET", "doomed", "a-secret"}), "OK");
  world.RunFor(Rig::kInterval / 4);
  ASSERT_EQ(rig.Do(0, {"DEL", "doomed"}), "1");
  PutLargeHash(kLeaving, "unflushed");
  AskForSplit();
  ASSERT_TRUE(world.RunUntil([&] { return Reached(step); }));
  Suffer(mishap);
  world.RunFor(Rig::kPurgeBound + 10s);
  if (mishap == Mishap::kDropped) {
    EXPECT_THAT(Records(), Each(Field(&Database::holders, IsEmpty())));
    EXPECT_THAT(rig.Search("first-"), IsEmpty());
    return;
  }
  const Partitions records = Records();
  ASSERT_EQ(records.size(), 2);
  EXPECT_FALSE(IsSplittingOff(records.back()));
  ExpectAllThere(1);
  EXPECT_EQ(rig.Do(3, {"HGET", kLeaving, "field"}), "unflushed");
  EXPECT_EQ(rig.Do(3, {"HSET", kLeaving, "another", "field"}), "1");
}

INSTANTIATE_TEST_SUITE_P(AtEachStep, InterruptedSplitTest,
                         testing::Combine(testing::Range(0, static_cast<int>(Step::kEnded) + 1),
                                          testing::Range(0,
                                                         static_cast<int>(Mishap::kDropped) + 1)));

}  // namespace
}  // namespace neap::admin
