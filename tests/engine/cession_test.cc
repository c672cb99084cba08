// An engine that gives the upper half of its slots to a child.
#include <gmock/gmock.h>

#include "base/codec.h"
#include "engine/members.h"
#include "tests/engine/rig.h"

namespace neap::engine {
namespace {

constexpr Duration kN = 240s;
constexpr const char* kStaying = "{b}";
constexpr const char* kLeaving = "{a}";

class CessionTest : public testing::Test {
 protected:
  void Put(const std::string& key, const std::string& value, std::optional<Duration> life = {}) {
    EXPECT_TRUE(rig.Write(db, [&](Transaction& transaction) {
      std::optional<Expiry> expiry;
      if (life) expiry = std::chrono::floor<Expiry::duration>(transaction.now() + *life);
      transaction.Put(0, key, value, expiry);
    }));
    rig.Flush(db);
  }
  Result<Snapshot> Cede(const Cession& given) { return rig.world.Run(rig.engine(db).Cede(given)); }
  void LetGo() {
    db.settings.first_slots = SlotSet::EvenShare(0, 2);
    rig.engine(db).OnSettings();
    ASSERT_TRUE(rig.world.RunUntil([this] { return !db.manifest.cession; }));
  }
  bool OnDisk(std::string_view bytes) { return !rig.host().disk().Search(bytes).empty(); }

  Rig rig{{.memory = {.flush_bytes = 256 * kKiB}}};
  Stored& db = rig.Create(
      {.interval = kN, .compression = Compression::kNone, .first_slots = SlotSet::All()});
  const Cession cession{DbId{99}, SlotSet::EvenShare(1, 2)};
};

TEST_F(CessionTest, OnlyTheSameChildMayAskAgainAndOnlyUntilItIsSafe) {
  EXPECT_FALSE(Cede({cession.child, SlotSet::All()}));
  EXPECT_TRUE(Cede(cession));
  EXPECT_FALSE(Cede({DbId{98}, cession.slots}));
  rig.StopHost();
  rig.StartHost();
  EXPECT_TRUE(Cede(cession));
  LetGo();
  db.settings.first_slots = SlotSet::All();  // As in a record that a rebuild has put back.
  EXPECT_FALSE(Cede(cession));
}

TEST_F(CessionTest, NothingIsDroppedOrClaimedUntilTheChildIsSafe) {
  Put(kStaying, "the parent's");
  Put(kLeaving, "the child's");
  ASSERT_TRUE(Cede(cession));
  const Instant ceded = rig.world.WallTime();
  EXPECT_EQ(rig.Get(db, kLeaving).value(), std::nullopt);
  rig.world.RunFor(2 * kN);
  EXPECT_TRUE(OnDisk("the child's"));
  EXPECT_LE(PurgedThrough(db.manifest), ceded);

  LetGo();
  rig.world.RunFor(kN / 20);
  EXPECT_FALSE(OnDisk("the child's"));
  EXPECT_EQ(rig.Get(db, kStaying).value(), "the parent's");
}

// The last two runs are folded into one, all of whose values seem alive.
TEST_F(CessionTest, AnExpiringRunPurgesNoneOfTheChildsKeysAboveIt) {
  Put(kStaying, Noise(rig.world.random(), 100'000), kN / 20);
  Put(kLeaving, "the child's", kN / 2);
  ASSERT_TRUE(Cede(cession));
  const Instant ceded = rig.world.WallTime();
  LetGo();
  rig.world.RunFor(1s);
  Put(std::string(kStaying) + "more", "later", kN / 2);
  rig.world.RunFor(kN / 5);
  ASSERT_EQ(Files(db.manifest).size(), 1);
  ASSERT_TRUE(OnDisk("the child's"));
  EXPECT_LE(PurgedThrough(db.manifest), ceded);
}

TEST_F(CessionTest, ASearchForOrphansThatStraddlesItSparesNone) {
  EXPECT_TRUE(rig.Write(db, [](Transaction& transaction) {
    for (std::uint64_t id = 1; id <= 1000; ++id) {
      const std::string prefix = PrefixOf(CollectionId{id});
      transaction.Put(transaction.hidden_family(), prefix, Encode(Owner{0, kLeaving}), {});
      transaction.Put(transaction.hidden_family(), prefix + "i",
                      "an orphan" + std::string(1000, '.'), {});
    }
  }));
  rig.Flush(db);
  rig.StopHost();  // So the search has to wait for the disk.
  rig.StartHost();
  Scope ceding;
  ceding.Spawn([](Task<Result<Snapshot>> cede) -> Task<> {
    std::ignore = co_await cede;
  }(rig.engine(db).Cede(cession)));
  ASSERT_TRUE(rig.world.RunUntil(
      [this] { return !db.entries.empty() && db.entries.back().edit.value_or(Edit{}).cession; }));
  db.settings.purge_before = rig.world.WallTime();
  rig.engine(db).OnSettings();
  rig.world.RunFor(1s);
  LetGo();
  ASSERT_TRUE(rig.world.RunUntil([this] {
    return PurgedThrough(db.manifest).value_or(Instant::max()) >= db.settings.purge_before;
  }));
  EXPECT_EQ(Files(db.manifest).size(), 0);
}

// As after `db accept-loss` on a replica that was away during the split.
TEST_F(CessionTest, OneThatIsOnlyInTheRecordIsMadeUpFor) {
  for (const std::optional<SlotSet>& before : {std::optional<SlotSet>(), {SlotSet::All()}}) {
    Stored& behind =
        rig.Create({.interval = kN, .compression = Compression::kNone, .first_slots = before});
    for (const std::string suffix : {"flushed", "unflushed"}) {
      rig.Flush(behind);
      ASSERT_TRUE(rig.world.Run(rig.Put(behind, kLeaving + suffix, "the child's")));
      ASSERT_TRUE(rig.world.Run(rig.Put(behind, kStaying, suffix)));
    }
    rig.StopHost();
    behind.settings.first_slots = SlotSet::EvenShare(0, 2);
    behind.settings.purge_before = rig.world.WallTime();
    rig.StartHost();
    EXPECT_EQ(rig.Get(behind, std::string(kLeaving) + "unflushed").value(), std::nullopt);
    rig.world.RunFor(kN / 4);
    EXPECT_EQ(behind.manifest.slots, behind.settings.first_slots);
    EXPECT_FALSE(OnDisk("the child's"));
    EXPECT_EQ(rig.Get(behind, kStaying).value(), "unflushed");
  }
}

TEST_F(CessionTest, ATransactionThatStraddlesItIsRunAgain) {
  Put(kStaying, "the parent's");
  Put(kLeaving, "the child's");
  std::vector<std::uint64_t> counts;
  const auto body = [&](Transaction& transaction) -> Task<Result<>> {
    NEAP_CO_LET(const Tally tally, co_await transaction.Count(0, ""));
    counts.push_back(tally.keys);
    if (counts.size() == 1) NEAP_CO_TRY(co_await rig.engine(db).Cede(cession));
    co_return {};
  };
  EXPECT_TRUE(rig.world.Run(rig.Serve(db, {}, body)));
  EXPECT_THAT(counts, testing::ElementsAre(2, 1));
}

}  // namespace
}  // namespace neap::engine
