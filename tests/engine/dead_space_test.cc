// Space comes back with no operator, however the data died, and a quota holds meanwhile.
#include <gmock/gmock.h>

#include "tests/engine/rig.h"

namespace neap::engine {
namespace {

constexpr std::uint64_t kKeys = 4000;
constexpr std::size_t kValueBytes = 1000;
constexpr std::uint64_t kLoadedBytes = kKeys * kValueBytes;

std::string Key(std::uint64_t number) { return fmt::format("key{:06}", number); }

class DeadSpaceTest : public testing::Test {
 protected:
  using Action = std::function<void(Transaction&, const std::string& key)>;

  // For nineteen keys in twenty, or for all. Small transactions, as from a client.
  void ForKeys(bool all, const Action& action) {
    for (std::uint64_t first = 0; first < kKeys; first += 100) {
      ASSERT_TRUE(rig_.Write(db_, [&](Transaction& transaction) {
        for (std::uint64_t key = first; key < first + 100; ++key) {
          if (all || key % 20 != 0) action(transaction, Key(key));
        }
      }));
    }
  }
  Action Putting(std::size_t bytes, std::optional<Duration> life = {}) {
    return [this, bytes, life](Transaction& transaction, const std::string& key) {
      std::optional<Expiry> expiry;
      if (life) expiry = std::chrono::ceil<Expiry::duration>(transaction.now() + *life);
      transaction.Put(0, key, Noise(rig_.world.random(), bytes), expiry);
    };
  }
  void Load(std::optional<Duration> life = {}) {
    ForKeys(true, Putting(kValueBytes, life));
    rig_.Flush(db_);
    rig_.world.RunFor(20s);
    rig_.shared().counters = {};
  }
  void SetQuota(std::uint64_t bytes) {
    db_.settings.max_bytes = bytes;
    rig_.engine(db_).OnSettings();
  }
  [[nodiscard]] std::uint64_t FileBytes() const {
    std::uint64_t bytes = 0;
    for (const FileInfo& file : Files(db_.manifest)) bytes += file.size_bytes;
    return bytes;
  }
  void ExpectReclaimed(std::uint64_t live_bytes) {
    rig_.world.RunFor(30s);
    EXPECT_LT(FileBytes(), 2 * live_bytes);
    for (std::uint64_t key = 0; key < kKeys; key += 20)
      ASSERT_TRUE(rig_.Get(db_, Key(key)).value());
  }

  Rig rig_{{.memory = {.flush_bytes = kMiB}}};
  Stored& db_ = rig_.Create({.slice_bytes = 512 * kKiB});
};

TEST_F(DeadSpaceTest, AfterDeletesThatAreStillUnflushed) {
  Load();
  ForKeys(false, [](Transaction& t, const std::string& key) { t.Delete(0, key); });
  ExpectReclaimed(kLoadedBytes / 20);
}

TEST_F(DeadSpaceTest, AfterRangeDeletes) {
  Load();
  ForKeys(false,
          [](Transaction& t, const std::string& key) { t.DeleteRange(0, {key, key + "+"}); });
  ExpectReclaimed(kLoadedBytes / 20);
}

TEST_F(DeadSpaceTest, AfterOverwrites) {
  Load();
  for (int round = 0; round < 2; ++round) ForKeys(true, Putting(kValueBytes));
  ExpectReclaimed(kLoadedBytes);
}

TEST_F(DeadSpaceTest, AfterExpiryInAnIdleDatabaseWithANewPrimary) {
  Load(1h);
  for (std::uint64_t key = 0; key < kKeys; key += 20) {
    ASSERT_TRUE(rig_.Write(db_, [&](Transaction& t) { Putting(kValueBytes)(t, Key(key)); }));
  }
  rig_.StopHost();
  rig_.StartHost();
  rig_.world.RunFor(59min);
  EXPECT_GT(FileBytes(), kLoadedBytes);
  rig_.world.RunFor(1min);
  ExpectReclaimed(kLoadedBytes / 20);
}

TEST_F(DeadSpaceTest, RunsThatHaveWhollyExpiredNeedNoPool) {
  Load(1min);
  rig_.StopPool();
  rig_.world.RunFor(1min);
  EXPECT_EQ(FileBytes(), 0);
}

TEST_F(DeadSpaceTest, AStreamThatIsFlushedAsOftenAsItExpiresNeedsNoPoolUntilItStops) {
  for (std::uint64_t second = 0; second < 300; ++second) {
    ASSERT_TRUE(rig_.Write(db_, [&](Transaction& t) {
      for (std::uint64_t series = 0; series < 15; ++series)
        Putting(kValueBytes, 60s)(t, Key((series * 1000) + second));
    }));
    if (second % 60 == 59) rig_.Flush(db_);
    rig_.world.RunFor(1s);
    ASSERT_LT(FileBytes(), 2 * 60 * 15 * kValueBytes);
  }
  EXPECT_EQ(rig_.shared().counters.merge_input_bytes, 0);
  rig_.world.RunFor(45s);
  EXPECT_LT(FileBytes(), 2 * 15 * 15 * kValueBytes);
}

TEST_F(DeadSpaceTest, ASeriesWhoseFilesExpireWithinTheIntervalIsNotRewrittenEarly) {
  constexpr Duration kInterval = 200s;
  Stored& series = rig_.Create({.interval = kInterval, .slice_bytes = 64 * kKiB});
  for (std::uint64_t second = 0; second < 3 * 200; ++second) {
    if (second == 2 * 200) rig_.rewrites.clear();
    ASSERT_TRUE(rig_.Write(series, [&](Transaction& transaction) {
      for (std::uint64_t key = 20 * second; key < 20 * (second + 1); ++key)
        Putting(kValueBytes, kInterval * 3 / 10)(transaction, Key(key));
    }));
    rig_.Flush(series);
    rig_.world.RunFor(1s);
  }
  ASSERT_GT(series.manifest.families[0].slices.size(), 10);
  schedule::Totals totals;
  for (const schedule::Rewrite& rewrite : rig_.rewrites) totals.Add(rewrite);
  EXPECT_LT(totals.wasted_bytes,
            0.02 * static_cast<double>(SizeBytes(series.manifest.families[0])));
}

TEST_F(DeadSpaceTest, NorIsOneBesideAKeyThatLasts) {
  constexpr Duration kInterval = 200s;
  Stored& series = rig_.Create({.interval = kInterval, .slice_bytes = 64 * kKiB});
  for (std::uint64_t second = 0; second < std::uint64_t{3} * 200; ++second) {
    if (second == std::uint64_t{2} * 200) rig_.rewrites.clear();
    ASSERT_TRUE(rig_.Write(series, [&](Transaction& transaction) {
      for (std::uint64_t key = 20 * second; key < 20 * (second + 1); ++key)
        Putting(kValueBytes, kInterval * 3 / 10)(transaction, Key(key));
      Putting(10)(transaction, "last");
    }));
    rig_.Flush(series);
    rig_.world.RunFor(1s);
  }
  ASSERT_GT(series.manifest.families[0].slices.size(), 10);
  schedule::Totals totals;
  for (const schedule::Rewrite& rewrite : rig_.rewrites) totals.Add(rewrite);
  EXPECT_LT(totals.wasted_bytes,
            0.02 * static_cast<double>(SizeBytes(series.manifest.families[0])));
}

// In microseconds this expiry overflows, which the sanitizers catch.
TEST_F(DeadSpaceTest, AnExpiryTooFarOffForAnInstantIsNotTakenForANearOne) {
  constexpr Duration kInterval = 200s;
  Stored& lasting = rig_.Create({.interval = kInterval, .slice_bytes = 64 * kKiB});
  ASSERT_TRUE(rig_.Write(lasting, [&](Transaction& transaction) {
    const Expiry far{Expiry::duration(std::int64_t{1} << 61)};
    for (std::uint64_t key = 0; key < 2000; ++key)
      transaction.Put(0, Key(key), std::to_string(key * 0x9e3779b97f4a7c15) + Key(key), far);
  }));
  rig_.Flush(lasting);
  rig_.world.RunFor(2 * kInterval);
  EXPECT_GT(SizeBytes(lasting.manifest.families[0]), 2000 * 8);
  EXPECT_FALSE(rig_.rewrites.empty());
}

TEST_F(DeadSpaceTest, AnExpiredRunStaysWhileItHidesOlderValues) {
  Load();
  rig_.StopPool();
  Load(1min);
  rig_.world.RunFor(2min);
  for (std::uint64_t key = 0; key < kKeys; ++key) ASSERT_FALSE(rig_.Get(db_, Key(key)).value());
}

TEST_F(DeadSpaceTest, AQueueLeavesNoTombstonesBetweenStoredKeys) {
  Load();
  for (const bool deleting : {false, true}) {
    ASSERT_TRUE(rig_.Write(db_, [&](Transaction& t) {
      for (int job = 0; job < 1000; ++job) {
        const std::string key = fmt::format("{}-job{}", Key(10), job);
        deleting ? t.Delete(0, key) : t.Put(0, key, "v", {});
      }
      if (deleting) t.Delete(0, Key(11));
    }));
  }
  rig_.Flush(db_);
  EXPECT_EQ(db_.manifest.families[0].slices[0].runs[0].counts.tombstones, 1);
  EXPECT_FALSE(rig_.Get(db_, Key(11)).value());
}

TEST_F(DeadSpaceTest, AJobWhoseDataIsClearedEndsAtOnceAndLetsGoOfItsFiles) {
  Load();
  rig_.StopPool();
  rig_.StartWorker(0).SetRate(10 * kKiB);
  db_.settings.purge_before = rig_.world.WallTime();
  rig_.engine(db_).OnSettings();
  rig_.world.RunFor(3s);
  ASSERT_GT(rig_.engine(db_).Report().rewrites_running, 0);
  ASSERT_TRUE(rig_.Write(db_, [](Transaction& t) { t.DeleteRange(0, {}); }));
  rig_.world.RunFor(2s);
  EXPECT_EQ(rig_.engine(db_).Report().rewrites_running, 0);
  EXPECT_THAT(rig_.host().disk().Paths(), testing::IsEmpty());
}

TEST_F(DeadSpaceTest, AfterAFewLargeValuesAmongManySmallAreDeleted) {
  ForKeys(true, Putting(10));
  for (const bool deleting : {false, true}) {
    for (std::uint64_t key = 1; key < kKeys; key += 200) {
      ASSERT_TRUE(rig_.Write(db_, [&](Transaction& t) {
        deleting ? t.Delete(0, Key(key)) : Putting(100 * kKiB)(t, Key(key));
      }));
    }
    rig_.Flush(db_);
  }
  ExpectReclaimed(100 * kKiB);
}

TEST_F(DeadSpaceTest, ALittleDeadDataStartsNoJobAndLeavesNoTimer) {
  Load();
  for (std::uint64_t key = 0; key < kKeys; key += 10) {
    ASSERT_TRUE(rig_.Write(db_, [&](Transaction& t) { t.Delete(0, Key(key)); }));
  }
  rig_.world.RunFor(1min);
  EXPECT_NEAR(rig_.engine(db_).Report().dead_bytes, kLoadedBytes * 0.1, kLoadedBytes * 0.1);
  rig_.StopPool();
  rig_.world.RunFor(1min);
  const std::uint64_t events = rig_.world.timeline().events_run();
  rig_.world.RunFor(1h);
  EXPECT_LT(rig_.world.timeline().events_run() - events, 10);
  EXPECT_EQ(rig_.shared().counters.merges, 0);
}

TEST_F(DeadSpaceTest, AtItsQuotaADatabaseResumesOnceALittleIsDeleted) {
  Load();
  SetQuota(FileBytes() * 19 / 20);
  rig_.world.RunFor(30s);
  EXPECT_FALSE(rig_.world.Run(rig_.Put(db_, "new", "v")));
  EXPECT_EQ(rig_.shared().counters.merges, 0);
  for (std::uint64_t key = 0; key < kKeys; key += 8) {
    ASSERT_TRUE(rig_.Write(db_, [&](Transaction& t) { t.Delete(0, Key(key)); }));
  }
  rig_.world.RunFor(10s);
  EXPECT_TRUE(rig_.world.Run(rig_.Put(db_, "new", "v")));
}

TEST_F(DeadSpaceTest, StoringValuesAgainCannotGoFarPastTheQuota) {
  Load();
  SetQuota(FileBytes());
  rig_.StopPool();
  Result<> stored;
  std::uint64_t key = 0;
  for (; stored && key < kKeys; ++key) {
    stored = rig_.Write(db_, [&](Transaction& t) { Putting(kValueBytes, 1h)(t, Key(key)); });
  }
  ASSERT_FALSE(stored);
  EXPECT_THAT(stored.error().message, testing::HasSubstr("its limit"));
  EXPECT_THAT(key, testing::AllOf(testing::Gt(kKeys / 8), testing::Lt(kKeys / 3)));
  EXPECT_TRUE(rig_.Write(db_, [](Transaction& t) { t.Delete(0, Key(0)); }));
}

TEST_F(DeadSpaceTest, AtTheQuotaOnlyRangesThatDeleteSomethingAreLogged) {
  Load();
  SetQuota(FileBytes() / 2);
  const LogIndex before = db_.last.index;
  for (std::uint64_t key = 0; key < 100; ++key) {
    ASSERT_TRUE(rig_.Write(db_, [&](Transaction& t) {
      t.DeleteRange(0, {Key(key) + std::string(kKiB, 'a'), Key(key) + std::string(kKiB, 'b')});
    }));
  }
  EXPECT_EQ(db_.last.index, before);
  ASSERT_TRUE(rig_.Write(db_, [](Transaction& t) { t.DeleteRange(0, {Key(5), Key(7)}); }));
  EXPECT_FALSE(rig_.Get(db_, Key(6)).value());
  EXPECT_TRUE(rig_.Get(db_, Key(7)).value());
}

}  // namespace
}  // namespace neap::engine
