// Restores of moments between snapshots.
#include "admin/salvage.h"
#include "tests/archive/rig.h"

namespace neap::archive {
namespace {

using testing::HasSubstr;
using testing::IsEmpty;

struct ArchivedLog : testing::Test, Rig {
  ArchivedLog() {
    RewriteSeldom();
    NEAP_CHECK(TurnOn());
    Must(admin::SetArchive(admin(), {.keep = 24h, .every = 20s}));
    world().RunFor(3s);
  }

  // Returns a time between this write and the next.
  Instant Write(std::vector<std::string> command) {
    EXPECT_FALSE(Do(3, std::move(command)).starts_with("-"));
    const Instant after = world().WallTime() + 20ms;
    world().RunFor(40ms);
    return after;
  }
  std::string Ask(std::optional<Instant> at, std::vector<std::string> command) {
    const Result<admin::Restored> restored = Restore(at);
    if (!restored) return restored.error().message;
    EXPECT_EQ(restored->moment, at.value_or(restored->moment));
    Use(restored->copy.record.name);
    std::string reply = Do(3, std::move(command));
    Use("acme");
    return reply;
  }
};

TEST_F(ArchivedLog, LeadsToEachWriteThoughItHasYetToBeShipped) {
  Write({"SET", "k", std::string(1000, '.')});
  std::vector<Instant> times;
  for (const char* letter : {"a", "b", "c"}) times.push_back(Write({"APPEND", "k", letter}));
  const Instant emptied = Write({"FLUSHALL"});
  EXPECT_EQ(Ask(times[0], {"GETRANGE", "k", "999", "-1"}), ".a");
  EXPECT_EQ(Ask(times[2], {"GETRANGE", "k", "999", "-1"}), ".abc");
  EXPECT_EQ(Ask(emptied, {"DBSIZE"}), "0");
}

// Bug 27.125. The log does not have what a salvage gives up.
TEST_F(ArchivedLog, DoesNotLeadAcrossASalvage) {
  Must(admin::SetArchive(admin(), {.every = 10min}));
  Must(admin::ChangeDatabase(admin(), "acme", {{.compression = Compression::kNone}}));
  Fill(3, kKeys, std::string(300, 'v'));
  Must(admin::PurgeDatabase(admin(), "acme", true));
  while (Objects("file").empty()) world().RunFor(1s);
  world().RunFor(2s);
  for (std::size_t host = 0; host < kHosts; ++host) {
    for (const std::string& path : machine(host).disk().Paths()) {
      if (path.starts_with("files/")) machine(host).disk().FlipBit(path, 100);
    }
  }
  const Instant before = Write({"SET", "kept", "earlier"});
  Must(admin::SalvageFiles(admin(), "acme", Must(admin::FindLostFiles(admin(), "acme"))));
  const std::string left = Do(3, {"DBSIZE"});
  ASSERT_NE(left, std::to_string(kKeys + 1));
  world().RunFor(3s);
  EXPECT_EQ(Ask(Write({"APPEND", "kept", "later"}), {"DBSIZE"}), left);
  EXPECT_EQ(Ask(before, {"DBSIZE"}), std::to_string(kKeys + 1));
}

// Bug 27.83. A step of a salvage is slow, and its command dies before the next.
struct SlowSalvage : ArchivedLog {
  void SetUp() override {
    Must(admin::SetArchive(admin(), {.every = 2s}));
    Must(admin::ChangeDatabase(admin(), "acme", {{.compression = Compression::kNone}}));
    Fill(3, kKeys, std::string(300, 'v'));
    Must(admin::PurgeDatabase(admin(), "acme", true));
    world().RunFor(10s);
    for (std::size_t host = 0; host < kHosts; ++host) {
      for (const std::string& path : machine(host).disk().Paths()) {
        if (path.starts_with("files/")) machine(host).disk().FlipBit(path, 100);
      }
    }
    const host::Salvage step{Record().id, Must(admin::FindLostFiles(admin(), "acme"))};
    SetLatency({200ms, 300ms});
    ASSERT_EQ(Must(admin().Call(Record().config.primary, step, 10min)).files, 1);
    SetLatency(sim::Disk::Conditions().latency);
  }
  void SetLatency(sim::Latency latency) {
    for (std::size_t host = 0; host < kHosts; ++host)
      machine(host).disk().conditions().latency = latency;
  }
  void ExpectNoRestoreUndoesIt(Instant at) {
    world().RunFor(30s);
    ASSERT_EQ(Do(3, {"EXISTS", "key-0"}), "0");
    EXPECT_THAT(Ask(at, {"EXISTS", "key-0"}), testing::AnyOf("0", HasSubstr("gap")));
    EXPECT_EQ(Ask(Write({"SET", "last", "1"}), {"EXISTS", "key-0", "later", "last"}), "2");
  }
};

TEST_F(SlowSalvage, IsNotUndoneByASnapshotFromItsMidst) {
  ExpectNoRestoreUndoesIt(Write({"SET", "later", "1"}));
}

// The step has logged two entries, and each successor could ship up to one more.
TEST_F(SlowSalvage, NorByNewPrimariesThatGoOnWithTheLog) {
  const Instant after = Write({"SET", "later", "1"});
  const auto objects = [this] { return Objects("log").size() + Objects("snapshot").size(); };
  const std::size_t before = objects();
  const std::size_t first = Record().config.primary.back() - '0';
  machine(first).Kill();
  ASSERT_TRUE(world().RunUntil([&] { return objects() > before; }));
  Restart(first);
  machine(Record().config.primary.back() - '0').Kill();
  ExpectNoRestoreUndoesIt(after);
}

TEST_F(ArchivedLog, NeedsNoFlush) {
  for (int i = 0; i < 5; ++i, world().RunFor(20s)) Write({"INCR", "k"});
  EXPECT_THAT(Objects("file"), IsEmpty());
  EXPECT_EQ(Objects("snapshot").size(), 1);
  world().RunFor(3min);
  const std::uint64_t requests = bucket.requests;
  world().RunFor(10min);
  EXPECT_EQ(bucket.requests, requests);
  EXPECT_EQ(Ask(std::nullopt, {"GET", "k"}), "5");
}

TEST_F(ArchivedLog, HasNoGapAfterAMoveAKillOrALossOfPower) {
  Write({"INCR", "k"});
  world().RunFor(2s);
  const Instant second = Write({"INCR", "k"});
  Must(admin::MoveDatabase(admin(), "acme", "host-1"));
  world().RunFor(3s);
  bucket.down = true;
  const Instant third = Write({"INCR", "k"});
  Write({"FLUSHALL"});
  world().RunFor(2s);
  machine(1).Kill();
  bucket.down = false;
  world().RunFor(30s);
  const Instant fourth = Write({"INCRBY", "k", "4"});
  Write({"INCR", "k"});
  for (std::size_t host = 0; host < kHosts; ++host) machine(host).LosePower();
  for (std::size_t host = 0; host < kHosts; ++host) Restart(host);
  world().RunFor(30s);
  EXPECT_EQ(Ask(second, {"GET", "k"}), "2");
  EXPECT_EQ(Ask(third, {"GET", "k"}), "3");
  EXPECT_EQ(Ask(fourth, {"GET", "k"}), "4");
}

TEST_F(ArchivedLog, HasNoGapIfAKilledPrimaryIsSoonToLeadAgain) {
  Write({"INCR", "k"});
  world().RunFor(2s);
  bucket.down = true;
  const Instant second = Write({"INCR", "k"});
  machine(0).Kill();
  Write({"INCR", "k"});
  Must(replica(replica(1).primary() != nullptr ? 1 : 2).primary()->engine()->Flush());
  Restart(0);
  world().timeline().After(3s, [this] { bucket.down = false; });
  Must(admin::MoveDatabase(admin(), "acme", "host-0"));
  world().RunFor(1min);
  EXPECT_EQ(Ask(second, {"GET", "k"}), "2");
}

TEST_F(ArchivedLog, ThatADeadStoreHasMissedIsAGapThatIsRefused) {
  const Instant before = Write({"SET", "k", "before"});
  world().RunFor(2s);
  bucket.down = true;
  const Instant missed = Write({"SET", "k", "missed"});
  for (int i = 0; i < 64; ++i) Write({"SET", "large", std::string(kMiB, 'x')});
  world().RunFor(2s);
  EXPECT_LT(replica(0).store().recent().memory_bytes(), 32 * kMiB);
  bucket.down = false;
  world().RunFor(1min);
  const Instant after = Write({"SET", "k", "after"});
  EXPECT_THAT(WhyNotRestored(missed), HasSubstr("has a gap"));
  EXPECT_EQ(Ask(before, {"GET", "k"}), "before");
  EXPECT_EQ(Ask(after, {"GET", "k"}), "after");
}

// Bug 30.92. Each second brings about as much log as a host may keep once it is flushed.
TEST_F(ArchivedLog, HasNoGapUnderASteadyLoad) {
  Must(admin::SetArchive(admin(), {.every = 1min}));
  world().RunFor(2s);
  const std::string value(kMiB, 'x');
  for (int i = 0; i < 200; ++i, world().RunFor(20ms))
    ASSERT_EQ(Do(0, {"SET", fmt::format("large-{}", i % 4), value}), "OK");
  const Instant last = Write({"SET", "k", "last"});
  EXPECT_EQ(Ask(last, {"GET", "k"}), "last");
  // Only a gap would have brought another so soon.
  EXPECT_LE(Objects("snapshot").size(), 1);
}

TEST_F(ArchivedLog, ThatIsLongerThanAMemtableKeepsItsPatches) {
  Must(admin::SetArchive(admin(), {.every = 1h}));
  Write({"SET", "k", std::string(1000, '.')});
  Instant last;
  for (int i = 0; i < 40; ++i) {
    Write({"SET", fmt::format("large-{}", i), std::string(kMiB, 'x')});
    last = Write({"APPEND", "k", "+"});
    world().RunFor(300ms);
  }
  EXPECT_EQ(Objects("snapshot").size(), 1);
  EXPECT_EQ(Ask(last, {"EVAL", "return redis.call('STRLEN', 'k') + redis.call('STRLEN', 'large-7')",
                       "0"}),
            std::to_string(1040 + kMiB));
}

TEST_F(ArchivedLog, KeepsWhatALaterWriteSavedFromExpiring) {
  Write({"HSET", "saved", "field", std::string(100 * kKiB, 'x')});
  Write({"EXPIRE", "saved", "5"});
  Write({"SET", "brief", "x", "EX", "5"});
  const Instant at = Write({"PERSIST", "saved"});
  world().RunFor(1min);
  EXPECT_EQ(Ask(at, {"HSTRLEN", "saved", "field"}), "102400");
  EXPECT_EQ(Ask(at, {"GET", "brief"}), "(nil)");
}

TEST_F(ArchivedLog, WithASegmentMissingOrDamagedNamesItAndCreatesNothing) {
  for (int i = 0; i < 3; ++i, world().RunFor(20s)) Write({"INCR", "k"});
  std::vector<std::string> segments = Objects("log");
  ASSERT_EQ(segments.size(), 3);
  std::ranges::sort(segments, {},
                    [](const std::string& name) { return name.substr(name.rfind('-')); });
  const auto sound = bucket.objects;
  for (const std::string& name : segments) {
    bucket.objects[name] = Bytes(std::string(100, 'x'));
    EXPECT_THAT(WhyNotRestored(), HasSubstr(name + " is damaged"));
    bucket.objects.erase(name);
    // Bug 25.15: no later object names the last.
    EXPECT_THAT(WhyNotRestored(),
                HasSubstr((name == segments.back() ? "the newest object" : name) + " is missing"));
    bucket.objects = sound;
  }
}

// Bug 25.15.
TEST_F(ArchivedLog, OfADroppedDatabaseNamesANewestSegmentThatIsMissing) {
  const Instant first = Write({"INCR", "k"});
  Must(admin::ArchivePresent(admin(), kDb));
  const std::vector<std::string> earlier = Objects("log");
  Write({"INCR", "k"});
  Must(admin::DropPartitions(admin(), {Record()}));
  world().RunFor(1min);
  for (const std::string& name : Objects("log")) {
    if (std::ranges::count(earlier, name) == 0) bucket.objects.erase(name);
  }
  EXPECT_THAT(WhyNotRestored(), HasSubstr("is missing"));
  EXPECT_EQ(Ask(first, {"GET", "k"}), "1");
}

TEST_F(ArchivedLog, NorIsASnapshotThatEndedAGapMissedInSilence) {
  Write({"INCR", "k"});
  Must(admin::ChangeDatabase(admin(), "acme", {.archived = false}));
  world().RunFor(5s);
  const std::vector<std::string> earlier = Objects("snapshot");
  Write({"INCR", "k"});
  Must(admin::PurgeDatabase(admin(), "acme", true));
  Must(admin::ChangeDatabase(admin(), "acme", {.archived = true}));
  world().RunFor(1min);
  Must(admin::DropPartitions(admin(), {Record()}));
  for (const std::string& name : Objects("snapshot")) {
    if (std::ranges::count(earlier, name) == 0) bucket.objects.erase(name);
  }
  EXPECT_THAT(WhyNotRestored(), HasSubstr("is missing"));
}

TEST_F(ArchivedLog, IsNotPassedOffForALaterTime) {
  Write({"INCR", "k"});
  world().RunFor(2s);
  bucket.full = true;
  EXPECT_THAT(WhyNotRestored(Write({"INCR", "k"})), HasSubstr("only up to"));
}

TEST_F(ArchivedLog, HasTheLastWriteBeforeADrop) {
  Write({"INCR", "k"});
  world().RunFor(2s);
  Write({"INCR", "k"});
  Must(admin::DropPartitions(admin(), {Record()}));
  EXPECT_EQ(Ask(std::nullopt, {"GET", "k"}), "2");
  EXPECT_TRUE(Restore(world().WallTime()));
}

// Bug 16.151.
TEST_F(ArchivedLog, ThatLacksTheLastWriteBeforeADropDoesNotStandForALaterTime) {
  bucket.down = true;
  Write({"INCR", "k"});
  Must(admin::DropPartitions(admin(), {Record()}));
  bucket.down = false;
  EXPECT_THAT(WhyNotRestored(world().WallTime()), HasSubstr("only up to"));
}

TEST(ErasedLog, LeavesThoughNoFileEverHadItsValue) {
  Rig rig;
  ASSERT_TRUE(rig.TurnOn());
  rig.world().RunFor(3s);
  rig.Do(0, {"SET", "k", "never in a file"});
  rig.Do(0, {"FLUSHALL"});
  rig.world().RunFor(3s);
  EXPECT_TRUE(rig.Archived("never in a file"));
  EXPECT_THAT(rig.Unreached(), HasSubstr("has acme"));
  rig.world().RunFor(Rig::kPurgeBound + Rig::kKeep - 3s);
  EXPECT_FALSE(rig.Archived("never in a file"));
}

}  // namespace
}  // namespace neap::archive
