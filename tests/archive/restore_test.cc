#include "tests/archive/rig.h"

namespace neap::archive {
namespace {

using testing::HasSubstr;

struct Archive : testing::Test, Rig {};

TEST_F(Archive, RestoresTheLastSnapshotAtOrBeforeATime) {
  const Instant before = world().WallTime();
  ASSERT_TRUE(TurnOn());
  const Instant first = FillAndArchive("first");
  const Instant second = FillAndArchive("second");
  FillAndArchive("third");
  ExpectRestores(first, "first");
  ExpectRestores(second, "second");
  ExpectRestores(std::nullopt, "third");
  EXPECT_THAT(WhyNotRestored(before), HasSubstr("at or before " + FormatTime(before)));
  EXPECT_THAT(WhyNotRestored(world().WallTime() + 1h), HasSubstr("in the future"));
  for (const auto& [name, bytes] : bucket.objects) {
    for (const char* clear : {"third", "key-", "acme"})
      EXPECT_EQ((name + std::string(bytes.view())).find(clear), std::string::npos);
  }
}

TEST_F(Archive, UploadsEachFileOnceAndThenSendsNothing) {
  RewriteSeldom();
  Fill(0, kKeys, "first");
  ASSERT_TRUE(TurnOn());
  world().RunFor(5s);
  const std::vector<std::string> objects = Objects();
  Must(admin::MoveDatabase(admin(), "acme", "host-1"));
  world().RunFor(3min);
  EXPECT_EQ(Objects(), objects);
  EXPECT_EQ(TotalLag().uploaded_bytes, Show("acme").Bytes());
  const std::uint64_t requests = bucket.requests;
  world().RunFor(10min);
  EXPECT_EQ(bucket.requests, requests);
  ExpectRestores(world().WallTime() - 10s, "first");
}

TEST_F(Archive, AFileOfSeveralPartsSurvivesTheDeathOfItsUploader) {
  RewriteSeldom();
  for (int i = 0; i < 10; ++i) Do(0, {"SET", fmt::format("large-{}", i), std::string(kMiB, 'x')});
  Fill(0, kKeys, "first");
  conditions.latency = {500ms, 600ms};
  ASSERT_TRUE(TurnOn());
  ASSERT_TRUE(world().RunUntil([&] { return !Objects("file").empty(); }));
  machine(0).Kill();
  world().RunFor(30s);
  EXPECT_EQ(Objects("file").size(), 3);
  ExpectRestores(std::nullopt, "first");
}

// Hundreds of parts may be waiting for one link, when many databases are restored at once.
TEST_F(Archive, ARestoreWaitsForASlowStore) {
  RewriteSeldom();
  Fill(0, kKeys, "first");
  ASSERT_TRUE(TurnOn());
  world().RunFor(2 * kEvery);
  conditions.latency = {40s, 50s};
  ExpectRestores(std::nullopt, "first");
}

// Bug 25.40.
TEST_F(Archive, AndForOneThatAsksItToSlowDown) {
  ASSERT_TRUE(TurnOn());
  FillAndArchive("first");
  RewriteSeldom();
  conditions.slow_down_chance = 0.7;
  ExpectRestores(std::nullopt, "first");
  conditions.slow_down_chance = 1;
  Reconnect({.patience = 10s});
  const Duration began = world().elapsed();
  EXPECT_FALSE(Restore());
  EXPECT_NEAR(ToSeconds(world().elapsed() - began), 11, 2);
}

TEST_F(Archive, ADamagedOrMissingObjectIsNamedAndCreatesNothing) {
  RewriteSeldom();
  Fill(0, kKeys, "first");
  ASSERT_TRUE(TurnOn());
  world().RunFor(3min);
  const auto sound = bucket.objects;
  for (const auto& [name, bytes] : sound) {
    // These hold nothing of the database.
    if (name.find("/usage/") != std::string::npos || name.find("/newest-") != std::string::npos)
      continue;
    bucket.objects.erase(name);
    EXPECT_THAT(WhyNotRestored(),
                HasSubstr(name.find("snapshot") != std::string::npos ? "no snapshot" : name));
    std::string flipped(bytes.view());
    flipped[flipped.size() / 2] ^= 1;
    bucket.objects[name] = Bytes(flipped);
    EXPECT_THAT(WhyNotRestored(), HasSubstr(name + " is damaged"));
    bucket.objects[name] = (name == sound.begin()->first ? *sound.rbegin() : *sound.begin()).second;
    EXPECT_THAT(WhyNotRestored(), HasSubstr(name + " is damaged"));
    bucket.objects = sound;
  }
}

TEST_F(Archive, ANoteOfTheNewestObjectMayBeDamagedOrMissing) {
  ASSERT_TRUE(TurnOn());
  RewriteSeldom();
  FillAndArchive("first");
  const std::vector<std::string> notes = Objects("newest-");
  ASSERT_EQ(notes.size(), 2);
  bucket.objects.erase(notes.front());
  bucket.objects[notes.back()] = Bytes(std::string(100, 'x'));
  ExpectRestores(std::nullopt, "first");
}

TEST_F(Archive, AnObjectThatGoesDuringARestoreLeavesNoDatabase) {
  ASSERT_TRUE(TurnOn());
  FillAndArchive("first");
  desk().Spawn([](Rig& rig) -> Task<> {
    while (!rig.world().consensus().Get("neap/name/copy1"))
      co_await io::Sleep(rig.desk().runtime(), 1ms);
    for (const std::string& name : rig.Objects("file")) rig.bucket.objects.erase(name);
  }(*this));
  EXPECT_THAT(WhyNotRestored(), HasSubstr("is missing"));
}

TEST_F(Archive, APrimaryUploadsAgainWhatTheStoreHasLost) {
  RewriteSeldom();
  ASSERT_TRUE(TurnOn());
  FillAndArchive("first");
  for (const std::string& name : Objects("file")) bucket.objects.erase(name);
  world().RunFor(3min);
  ExpectRestores(std::nullopt, "first");
}

// Bug 25.16. No sweep is due.
TEST_F(Archive, ASnapshotNamesNothingThatTheStoreHasLost) {
  RewriteSeldom();
  ASSERT_TRUE(TurnOn());
  Must(admin::SetArchive(admin(), {.keep = 100h}));
  Fill(3, kKeys, "first");
  Must(admin::PurgeDatabase(admin(), "acme", true));
  world().RunFor(5min);
  for (const std::string& name : Objects("file")) bucket.objects.erase(name);
  Do(3, {"SET", "later", "write"});
  Must(replica(0).primary()->engine()->Flush());
  world().RunFor(3 * kEvery);
  ExpectRestores(std::nullopt, "first");
}

// Bug 25.17. Each put of an object has other bytes.
TEST_F(Archive, GoesOnInABucketThatExpiresWhatIsOlderThanAnyData) {
  ASSERT_TRUE(TurnOn());
  constexpr Duration kAge = kPurgeBound + kKeep;
  std::map<std::string, Instant> stored;
  for (const Instant end = world().WallTime() + 3 * kAge; world().WallTime() < end;
       world().RunFor(1s)) {
    std::erase_if(bucket.objects, [&](const auto& one) {
      const std::string version = one.first + std::string(one.second.view());
      return world().WallTime() - stored.try_emplace(version, world().WallTime()).first->second >
             kAge;
    });
  }
  ExpectRestores(FillAndArchive("late"), "late");
}

TEST_F(Archive, ADeposedPrimaryDoesNotHarmItsSuccessor) {
  ASSERT_TRUE(TurnOn());
  FillAndArchive("first");
  CutOff(0);
  Must(admin().catalog().SetDraining("host-0", true));  // So that no copy is placed there.
  world().RunFor(5s);
  for (const char* tag : {"second", "third", "fourth"}) {
    const Instant at = FillAndArchive(tag);
    world().RunFor(kKeep - 5s);
    ExpectRestores(at, tag);
  }
}

TEST_F(Archive, AStoreThatCannotBeUsedIsRefused) {
  bucket.refuses_credentials = true;
  EXPECT_THAT(TurnOn().error().message, HasSubstr("refuses the credentials"));
  bucket = {.keeps_versions = true};
  EXPECT_THAT(TurnOn().error().message, HasSubstr("has versioning"));
  EXPECT_FALSE(admin().directory().settings().archive);
  bucket = {};
  ASSERT_TRUE(TurnOn());
  EXPECT_THAT(TurnOn("s3://bucket", std::string(kKeyBytes, 'x')).error().message,
              HasSubstr("not the key"));
}

// Bug 15.93.
TEST_F(Archive, ARestoreGoesOnPastAFirstHostThatIsCutOff) {
  ASSERT_TRUE(TurnOn());
  FillAndArchive("first");
  desk().Spawn([](Rig& rig) -> Task<> {
    Result<catalog::Database> copy;
    while (!(copy = co_await rig.admin().catalog().Find("copy1")))
      co_await io::Yield(rig.desk().runtime());
    rig.CutOff(copy->wanted.front().back() - '0');
  }(*this));
  conditions.latency = {100ms, 200ms};
  const Result<admin::Restored> restored = Restore();
  ASSERT_TRUE(restored) << restored.error().message;
  Use("copy1");
  ExpectFilled(restored->copy.record.config.primary.back() - '0', kKeys, "first");
}

TEST_F(Archive, ADatabaseThatIsPutBackBeginsAfresh) {
  RewriteSeldom();
  ASSERT_TRUE(TurnOn());
  FillAndArchive("first");
  Must(admin::ChangeDatabase(admin(), "acme", {.archived = false}));
  FillAndArchive("second");
  ExpectRestores(std::nullopt, "first");
  world().RunFor(kKeep);
  EXPECT_THAT(Objects(), testing::IsEmpty());
  EXPECT_EQ(Unreached(), "");
  Must(admin::ChangeDatabase(admin(), "acme", {.archived = true}));
  world().RunFor(2 * kEvery);
  ExpectRestores(std::nullopt, "second");
}

}  // namespace
}  // namespace neap::archive
