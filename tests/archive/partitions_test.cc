// A database with partitions in the archive.
#include "admin/rewinding.h"
#include "admin/splitting.h"
#include "tests/archive/rig.h"

namespace neap::archive {
namespace {

using testing::Each;
using testing::HasSubstr;
using testing::IsEmpty;

constexpr std::uint32_t kPartitions = 3;

struct ArchivedPartitions : testing::Test, Rig {
  ArchivedPartitions() {
    NEAP_CHECK(TurnOn());
    std::vector<admin::Created> created;
    Must(admin::CreateDatabases(
        admin(),
        {.names = {"big"},
         .password = "secret",
         .settings = {.interval = kInterval, .compression = Compression::kNone},
         .partitions = kPartitions},
        created));
    world().RunFor(3s);
    SetAll("first value");
    world().RunFor(2 * kEvery);
    first = world().WallTime();
  }

  // On a key of each partition.
  std::vector<std::string> DoAll(const std::string& name, std::vector<std::string> command) {
    std::vector<std::string> replies;
    for (std::uint32_t number = 0; number < kPartitions; ++number) {
      int key = 0;
      while (!SlotSet::EvenShare(number, kPartitions).Contains(SlotOf(std::to_string(key)))) ++key;
      command[1] = std::to_string(key);
      Use(name);
      replies.push_back(Do(3, command));
    }
    return replies;
  }
  void SetAll(const std::string& value) {
    EXPECT_THAT(DoAll("big", {"SET", "", value}), Each("OK"));
  }
  std::vector<std::string> Restored(std::optional<Instant> at) {
    const std::string name = fmt::format("back{}", ++copies);
    const auto restored =
        world().Run(admin::RestoreFromArchive(admin(), StoresOf(desk()), {name, "big", at}));
    if (!restored) return {restored.error().message};
    std::vector<std::string> values = DoAll(name, {"GET", ""});
    Must(admin::DropPartitions(admin(), {restored->copy.record}));
    Must(admin::EraseDroppedFromArchive(admin(), name));
    return values;
  }

  Instant first;
  int copies = 0;
};

TEST_F(ArchivedPartitions, AreRestoredAndRewoundToTheirLastMark) {
  SetAll("second value");
  world().RunFor(kEvery + 500ms);
  EXPECT_THAT(Restored(first), Each("first value"));
  EXPECT_THAT(Restored(std::nullopt), Each("second value"));
  SetAll("third value");
  const auto rewind = [&](Instant to) {
    return Must(admin::Rewind(admin(), StoresOf(desk()), "big", to,
                              [](std::string_view) { return Result<>(); }));
  };
  const Instant undo_to = rewind(first).undo_to;
  EXPECT_THAT(DoAll("big", {"GET", ""}), Each("first value"));
  rewind(undo_to);
  EXPECT_THAT(DoAll("big", {"GET", ""}), Each("third value"));
}

TEST_F(ArchivedPartitions, LoseOverwrittenValuesByTheDeadline) {
  SetAll("second value");
  world().RunFor(kPurgeBound + kKeep + kKeep / 20);
  EXPECT_FALSE(Archived("first value"));
  EXPECT_THAT(Restored(std::nullopt), Each("second value"));
  EXPECT_EQ(TotalLag().behind + TotalLag().late, 0);
}

TEST_F(ArchivedPartitions, AreErasedOnRequest) {
  Must(admin::SetArchive(admin(), {.keep = 100h, .every = 1h}));
  SetAll("second value");
  admin::Purge purge = Must(admin::PurgeDatabase(admin(), "big", true));
  EXPECT_EQ(purge.elsewhere.archived.size(), kPartitions);
  Must(admin::PurgeArchive(admin(), purge));
  EXPECT_FALSE(Archived("first value"));
  EXPECT_THAT(purge.elsewhere.Clauses(), IsEmpty());
  EXPECT_THAT(Restored(first), Each(HasSubstr("at or before")));
  EXPECT_THAT(Restored(std::nullopt), Each("second value"));

  Must(admin::DropPartitions(admin(), purge.Records()));
  Must(admin::EraseDroppedFromArchive(admin(), "big"));
  world().RunFor(3min);
  const auto is_sheet = [](auto& one) { return one.first.find("/usage/") != std::string::npos; };
  std::erase_if(bucket.objects, is_sheet);
  EXPECT_EQ(bucket.objects.size(), Objects().size() + 1);
}

// Bug 25.10.
TEST_F(ArchivedPartitions, KeepTheirCleanMarksIfTheyAreDroppedBeforeAnErasureHasEnded) {
  Must(admin::SetArchive(admin(), {.keep = 100h}));
  const auto unerased = bucket.objects;
  SetAll("second value");
  admin::Purge purge = Must(admin::PurgeDatabase(admin(), "big", true));
  Must(admin::PurgeArchive(admin(), purge));
  Must(admin::DropPartitions(admin(), purge.Records()));
  bucket.objects.insert(unerased.begin(), unerased.end());
  Must(admin::LookElsewhere(admin(), Must(admin::FindLatestPartitions(admin(), "big"))));
  EXPECT_FALSE(Archived("first value"));
  EXPECT_THAT(Restored(std::nullopt), Each("second value"));
}

TEST_F(ArchivedPartitions, AreMarkedInASlowStore) {
  conditions.latency = {1s, 1100ms};
  ASSERT_TRUE(TurnOn("s3://slow"));
  Must(admin::ChangeDatabase(admin(), "big", {{.interval = 1000h}}));
  conditions = {};
  for (int i = 0; i < 100; ++i, world().RunFor(1s)) SetAll("second value");
  EXPECT_THAT(Restored(std::nullopt), Each("second value"));
}

TEST_F(ArchivedPartitions, KeepTheirLastMarkWholeAndRefuseTheTimeWithoutOne) {
  const DbId id = Must(admin::FindPartitions(admin(), "big")).back().id;
  Must(admin().Update(id, [](catalog::Database& record) {
    record.archiving.state.off_since = Instant::max();  // It stands for one that is down.
    return Result<>();
  }));
  world().RunFor(1s);
  SetAll("second value");
  world().RunFor(kPurgeBound + 2 * kKeep);
  EXPECT_GT(TotalLag().behind, 0);
  EXPECT_GT(TotalLag().late, 0);
  EXPECT_THAT(Restored(world().WallTime() - 10s), Each(HasSubstr("a gap")));
  EXPECT_THAT(Restored(std::nullopt), Each("first value"));
}

// Whether a partition sweeps before or after the next mark depends on when the request comes.
TEST_F(ArchivedPartitions, AreErasedAsSoonAsTheyHaveALaterMark) {
  Must(admin::SetArchive(admin(), {.keep = 100h, .every = 1h}));
  Must(admin::ChangeAllDatabases(admin(), {{.interval = 1000h}}));
  for (int round = 0; round < 4; ++round) {
    SetAll(std::to_string(round));
    admin::Purge purge = Must(admin::PurgeDatabase(admin(), "big", true));
    world().RunFor(round * 330ms);
    const Instant began = world().WallTime();
    Must(admin::PurgeArchive(admin(), purge));
    EXPECT_LT(ToSeconds(world().WallTime() - began), 5);
  }
}

// Bug 16.152. One segment has the writes on both sides of the mark that waits for the store.
TEST_F(ArchivedPartitions, RefuseATimeWhenTheStoreWasDown) {
  bucket.full = true;
  for (int i = 0; i < 20; ++i, world().RunFor(500ms)) SetAll(std::to_string(i));
  const Instant during = world().WallTime() - 1s;
  bucket.full = false;
  world().RunFor(5s);
  EXPECT_THAT(Restored(during), Each(HasSubstr("a gap")));
}

// Bug 25.14. Only the new partition is written to.
TEST_F(ArchivedPartitions, RefuseATimeAfterASplitThatTheStoreMissed) {
  Must(admin::SetArchive(admin(), {.keep = 1h}));
  Must(admin::ChangeAllDatabases(admin(), {{.interval = 1000h}}));
  world().RunFor(3 * kEvery);
  bucket.down = true;
  Must(admin::ChangePartitions(admin(), "big", {.count = kPartitions + 1}));
  const SlotSet slots =
      Must(admin::FindPartitions(admin(), "big")).back().settings.first_slots.value_or(SlotSet{});
  int key = 0;
  while (!slots.Contains(SlotOf(std::to_string(key)))) ++key;
  ASSERT_EQ(Do(3, {"SET", std::to_string(key), "confirmed"}), "OK");
  world().RunFor(3 * kEvery);
  const Instant during = world().WallTime();
  bucket.down = false;
  world().RunFor(10s);
  EXPECT_THAT(Restored(during), Each(HasSubstr("a gap")));
  EXPECT_THAT(Restored(first), Each("first value"));
}

TEST_F(ArchivedPartitions, SendNothingWhileIdle) {
  Must(admin::ChangeAllDatabases(admin(), {{.interval = 1000h}}));
  world().RunFor(4min);
  const std::uint64_t requests = bucket.requests;
  world().RunFor(2min);
  EXPECT_EQ(bucket.requests, requests);
}

TEST_F(ArchivedPartitions, AreLeftOutTogether) {
  Must(admin::ChangeDatabase(admin(), "big", {.archived = false}));
  world().RunFor(kKeep + 5s);
  EXPECT_FALSE(Archived("first value"));
  Must(admin::ChangeDatabase(admin(), "big", {.archived = true}));
  world().RunFor(3 * kEvery);
  EXPECT_THAT(Restored(std::nullopt), Each("first value"));
}

// Bug 25.24.
TEST(ArchivedSplit, LeavesTheOldestMomentAsItWas) {
  Rig rig;
  ASSERT_TRUE(rig.TurnOn());
  const catalog::Archive archive =
      rig.Must(admin::SetArchive(rig.admin(), {.keep = 1h})).archive.value_or(catalog::Archive{});
  const auto ask = [&] {
    return rig.world().Run(admin::AskArchive(rig.admin(), archive, {1, rig.Record()},
                                             admin::Evidence::kPrimariesWord))[Rig::kDb];
  };
  rig.FillAndArchive("first");
  const std::optional<Instant> oldest = ask().oldest;
  rig.Must(admin::ChangePartitions(rig.admin(), "acme", {.count = 2}));
  rig.FillAndArchive("second");
  EXPECT_EQ(ask().first_marked, oldest);
  EXPECT_TRUE(rig.Restore(oldest));
}

TEST(ArchivedSplit, IsNeverRestoredInPart) {
  Rig rig;
  ASSERT_TRUE(rig.TurnOn());
  rig.Must(admin::SetArchive(rig.admin(), {.keep = 1h}));
  const Instant whole = rig.FillAndArchive("first");
  const Instant began = rig.world().WallTime();
  rig.Must(admin::ChangePartitions(rig.admin(), "acme", {.count = 2}));
  rig.Fill(3, Rig::kKeys, "first");
  rig.world().RunFor(15s);
  const Instant halves = rig.FillAndArchive("second");
  rig.Must(admin::ChangePartitions(rig.admin(), "acme", {.count = 3}));
  const Instant thirds = rig.FillAndArchive("third");

  rig.ExpectRestores(whole, "first");
  rig.ExpectRestores(halves, "second");
  rig.ExpectRestores(thirds, "third");
  // As if the site had been lost before the first mark.
  rig.bucket.full = true;
  std::erase_if(rig.bucket.objects,
                [](auto& one) { return one.first.find("/mark-") != std::string::npos; });
  EXPECT_THAT(rig.WhyNotRestored(began + 10s), HasSubstr("no mark"));
  EXPECT_THAT(rig.WhyNotRestored(), HasSubstr("the newest object is missing"));
  rig.Must(admin::SetArchive(rig.admin(), {.off = true}));  // So no primary knows better.
  EXPECT_THAT(rig.WhyNotRestored(), HasSubstr("is missing"));
  std::erase_if(rig.bucket.objects, [](auto& one) { return one.first.ends_with("/newest-mark"); });
  rig.ExpectRestores(std::nullopt, "first");
}

}  // namespace
}  // namespace neap::archive
