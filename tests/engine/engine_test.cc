// What transcripts cannot show: overlapping work, faults, limits and the schedule.
#include <gmock/gmock.h>

#include "base/rare.h"
#include "rpc/server.h"
#include "tests/engine/rig.h"

namespace neap::engine {
namespace {

using testing::HasSubstr;
using testing::IsEmpty;

std::string Key(std::uint64_t number) { return fmt::format("key{:06}", number); }

// Flushed values of 100 bytes.
void Load(Rig& rig, const Stored& db, std::uint64_t keys) {
  ASSERT_TRUE(rig.Write(db, [&](Transaction& transaction) {
    for (std::uint64_t i = 0; i < keys; ++i) {
      transaction.Put(0, Key(i), Noise(rig.world.random(), 100), {});
    }
  }));
  rig.Flush(db);
  do {
    rig.world.RunFor(1s);
  } while (rig.engine(db).Report().merges_running > 0);
}

void PutExpiring(Rig& rig, const Stored& db, const std::string& key, Duration life) {
  ASSERT_TRUE(rig.Write(db, [&](Transaction& transaction) {
    transaction.Put(0, key, "v", std::chrono::ceil<Expiry::duration>(transaction.now() + life));
  }));
}

Task<> Succeed(Task<Result<>> task) { EXPECT_TRUE(co_await task); }

const std::vector<Slice>& Slices(const Stored& db) { return db.manifest.families.at(0).slices; }

// Writes values to random keys for as long as the host runs.
struct Writer {
  Task<> Run(Rig& rig, const Stored& db) {
    Random& random = rig.world.random();
    for (;; co_await io::Sleep(rig.host().runtime(), pause)) {
      const Result<> put =
          co_await rig.Put(db, Key(random.Below(keys)), Noise(random, value_bytes));
      if (put) {
        ++written;
      } else {
        errors.push_back(put.error());
      }
    }
  }

  Duration pause{};
  std::size_t value_bytes = 1000;
  std::uint64_t keys = 1000;
  std::uint64_t written = 0;
  std::vector<Error> errors;
};

TEST(EngineTest, AReadWaitsOnlyForWhatItObserved) {
  Rig rig({});
  Stored& db = rig.Create({});
  ASSERT_TRUE(rig.world.Run(rig.Put(db, "old", "1")));
  const auto run = [&](std::string key, bool write) {
    const auto body = [&](Transaction& transaction) -> Task<Result<>> {
      if (write) transaction.Put(0, key, "2", {});
      NEAP_CO_TRY(co_await transaction.Get(0, key));
      co_return {};
    };
    return rig.world.Run(rig.engine(db).Transact({.writes = write}, body)).value();
  };
  EXPECT_EQ(run("new", true), 2);
  EXPECT_EQ(db.committed, 1);
  EXPECT_EQ(run("new", false), 2);
  EXPECT_EQ(run("old", false), 1);
  EXPECT_EQ(run("absent", false), 0);
}

TEST(EngineTest, AKeySeenExpiredStaysSoWhenTheClockGoesBack) {
  Rig rig({});
  Stored& db = rig.Create({});
  PutExpiring(rig, db, "k", 1s);
  rig.world.RunFor(2s);
  EXPECT_EQ(rig.Get(db, "k").value(), std::nullopt);
  EXPECT_EQ(rig.Get(db, "k").value(), std::nullopt);
  EXPECT_EQ(db.last.index, 2);  // The time was logged, once.
  rig.StopHost();
  rig.host().runtime().SetClockError(-1h);
  rig.StartHost();
  EXPECT_EQ(rig.Get(db, "k").value(), std::nullopt);
}

TEST(EngineTest, ASlowTransactionOnAHotKeyRunsAtMostTwice) {
  Writer hot{.keys = 1};
  Rig rig({});
  Stored& db = rig.Create({});
  rig.host().Spawn(hot.Run(rig, db));
  int runs = 0;
  const auto body = [&](Transaction& transaction) -> Task<Result<>> {
    ++runs;
    NEAP_CO_TRY(co_await transaction.Get(0, Key(0)));
    co_await io::Sleep(rig.host().runtime(), 100ms);
    transaction.Put(0, Key(0), "slow", {});
    co_return {};
  };
  EXPECT_TRUE(rig.world.Run(rig.Serve(db, {.writes = true}, body)));
  EXPECT_EQ(runs, 2);
  const std::uint64_t before = hot.written;
  rig.world.RunFor(100ms);
  EXPECT_GT(hot.written, before);
}

// It reads "a", takes a second over it, and reads "b". Meanwhile keys are set, and each is flushed.
class ReadAcrossFlushes : public testing::Test {
 protected:
  std::string Read(const std::vector<std::string>& written) {
    for (const char* key : {"a", "b"}) EXPECT_TRUE(rig.world.Run(rig.Put(db, key, "old")));
    std::string found;
    const auto body = [&](Transaction& transaction) -> Task<Result<>> {
      ++runs;
      NEAP_CO_LET(const auto first, co_await transaction.Get(0, "a"));
      if (tells_time) std::ignore = transaction.now();
      co_await io::Sleep(rig.host().runtime(), 1s);
      NEAP_CO_LET(const auto second, co_await transaction.Get(0, "b"));
      found = fmt::format("{} {}", first->bytes.view(), second->bytes.view());
      co_return {};
    };
    rig.host().Spawn(Succeed(rig.Serve(db, {}, body)));
    rig.world.RunFor(10ms);
    for (const std::string& key : written) {
      EXPECT_TRUE(rig.world.Run(rig.Put(db, key, "new")));
      rig.Flush(db);
    }
    EXPECT_EQ(found, "");
    rig.world.RunFor(3s);
    return found;
  }

  Rig rig{{}};
  Stored& db = rig.Create({});
  int runs = 0;
  bool tells_time = false;
};

TEST_F(ReadAcrossFlushes, OfOtherKeysIsNotRunAgainWhileWritersWait) {
  EXPECT_EQ(Read({"c", "d"}), "old old");
  EXPECT_EQ(runs, 1);
}

TEST_F(ReadAcrossFlushes, MaySeeAKeyThatItHadYetToRead) {
  EXPECT_EQ(Read({"b", "c"}), "old new");
  EXPECT_EQ(runs, 1);
}

TEST_F(ReadAcrossFlushes, ButNotBesideAnOlderValueOfAnother) {
  EXPECT_EQ(Read({"a", "b"}), "new new");
}

TEST_F(ReadAcrossFlushes, NorAtATimeBeforeItWasWritten) {
  tells_time = true;
  EXPECT_EQ(Read({"b", "c"}), "old new");
  EXPECT_EQ(runs, 2);
}

// How often a slow read of `count` keys runs, if a range is deleted meanwhile.
int RunsBesideRangeDelete(std::uint64_t count, const KeyRange& range, bool flushed) {
  Rig rig({});
  Stored& db = rig.Create({});
  int runs = 0;
  const auto body = [&](Transaction& transaction) -> Task<Result<>> {
    ++runs;
    for (std::uint64_t i = 0; i < count; ++i) NEAP_CO_TRY(co_await transaction.Get(0, Key(i)));
    co_await io::Sleep(rig.host().runtime(), 1s);
    co_return {};
  };
  rig.host().Spawn(Succeed(rig.Serve(db, {}, body)));
  rig.world.RunFor(100ms);
  EXPECT_TRUE(rig.Write(db, [&](Transaction& transaction) { transaction.DeleteRange(0, range); }));
  if (flushed) rig.Flush(db);
  rig.world.RunFor(3s);
  return runs;
}

TEST(EngineTest, ASlowReadIsRunAgainOnlyForARangeThatHadOneOfItsKeys) {
  for (const bool flushed : {false, true}) {
    EXPECT_EQ(RunsBesideRangeDelete(150, {Key(7) + "/", Key(8)}, flushed), 1);
    EXPECT_EQ(RunsBesideRangeDelete(150, {Key(150), {}}, flushed), 1);
    for (const std::uint64_t key : {0, 7, 149}) {
      EXPECT_EQ(RunsBesideRangeDelete(150, {Key(key), Key(key + 1)}, flushed), 2);
    }
    EXPECT_EQ(RunsBesideRangeDelete(150, {}, flushed), 2);
    EXPECT_EQ(RunsBesideRangeDelete(5000, {Key(4999), {}}, flushed), 2);  // Too many to remember.
  }
}

// It reads a key that is about to expire, takes its time, and stores the value for good.
Task<Result<>> PersistSlowly(Rig& rig, Transaction& transaction, Duration delay) {
  NEAP_CO_LET(const std::optional<Value> value, co_await transaction.Get(0, "k"));
  co_await io::Sleep(rig.host().runtime(), delay);
  if (value) transaction.Put(0, "k", value->bytes.view(), {});
  co_return {};
}

TEST(EngineTest, ASlowTransactionDoesNotReviveAKeyThatWasSeenExpired) {
  Rig rig({});
  Stored& db = rig.Create({});
  PutExpiring(rig, db, "k", 1s);
  const auto body = [&](Transaction& transaction) { return PersistSlowly(rig, transaction, 3s); };
  rig.host().Spawn(Succeed(rig.Serve(db, {.writes = true}, body)));
  rig.world.RunFor(2s);
  EXPECT_EQ(rig.Get(db, "k").value(), std::nullopt);
  rig.world.RunFor(10s);
  EXPECT_EQ(rig.Get(db, "k").value(), std::nullopt);
}

TEST(EngineTest, NothingExpiresUnderATransactionThatHoldsOffWriters) {
  Rig rig({});
  Stored& db = rig.Create({});
  PutExpiring(rig, db, "k", 4s);
  const auto body = [&](Transaction& transaction) { return PersistSlowly(rig, transaction, 3s); };
  rig.host().Spawn(Succeed(rig.Serve(db, {.writes = true}, body)));
  rig.world.RunFor(1s);
  PutExpiring(rig, db, "k", 3s);
  // Its second attempt lasts from 3 s to 6 s. Neither a flush nor a read may get ahead of it.
  rig.world.RunFor(4s);
  rig.Flush(db);
  EXPECT_EQ(rig.Get(db, "k").value(), "v");
}

TEST(EngineTest, AReadOfADamagedFileWaitsForTheRepair) {
  Rig rig({});
  Stored& db = rig.Create({.compression = Compression::kNone});
  Load(rig, db, 1000);
  const std::optional<std::string> value = rig.Get(db, Key(500)).value();
  const FileInfo file = Files(db.manifest).at(0);

  sim::Machine& peer = rig.world.AddMachine("peer");
  peer.disk().Restore(rig.host().disk().TakeImage());
  auto& store = peer.Start<files::FileStore>(peer.runtime(), peer.disk(), peer.network(),
                                             files::FileStore::Options{});
  const auto held = rig.world.Run(store.Open());
  auto& handlers = peer.Start<rpc::Handlers>();
  store.Serve(handlers);
  ASSERT_TRUE(peer.Start<rpc::Server>(peer.runtime(), handlers).Listen(peer.network(), "peer"));

  rig.StopHost();
  const std::string path = rig.PathOf(file.id);
  rig.host().disk().FlipBit(path, rig.host().disk().Contents(path).find(value.value()));
  rig.StartHost();
  std::vector<FileId> reported;
  rig.shared().store.OnDamage([&](DbId, FileId id) { reported.push_back(id); });
  const auto unrepaired = rig.Get(db, Key(500));
  ASSERT_FALSE(unrepaired);
  EXPECT_THAT(unrepaired.error().message, HasSubstr("damaged"));
  EXPECT_THAT(reported, testing::Contains(file.id));

  // Writes and their flushes go on meanwhile.
  ASSERT_TRUE(rig.world.Run(rig.Put(db, "other", "1")));
  rig.Flush(db);

  rig.host().Spawn([](Rig& host, DbId id, FileInfo info) -> Task<> {
    co_await io::Sleep(host.host().runtime(), 200ms);
    EXPECT_TRUE(co_await host.shared().store.Fetch(id, info, {"peer"}, {}));
  }(rig, db.id, file));
  EXPECT_EQ(rig.Get(db, Key(500)).value(), value);
}

TEST(EngineTest, ASnapshotIsOneMomentAndKeepsItsFiles) {
  Rig rig({});
  Stored& db = rig.Create({.interval = 10s});
  ASSERT_TRUE(rig.world.Run(rig.Put(db, "k", "v")));
  std::optional<Snapshot> snapshot = rig.world.Run(rig.engine(db).TakeSnapshot()).value();
  EXPECT_EQ(snapshot->manifest.flushed_index, 1);
  rig.world.RunFor(11s);
  EXPECT_NE(Files(db.manifest), Files(snapshot->manifest));
  EXPECT_EQ(rig.host().disk().Paths().size(), 2);
  snapshot.reset();
  rig.world.RunFor(1s);
  EXPECT_EQ(rig.host().disk().Paths().size(), 1);
}

TEST(EngineTest, ARangeDeletedDuringAJoinSparesTheOtherSlice) {
  Rig rig({});
  Stored& db = rig.Create({.interval = 100s, .slice_bytes = 64 * kKiB});
  Load(rig, db, 2000);
  ASSERT_GE(Slices(db).size(), 3);
  db.settings.slice_bytes = kMiB;
  rig.engine(db).OnSettings();
  rig.StopPool();
  rig.StartWorker(0).SetRate(20 * kKiB);

  // Each time a rewrite begins, delete around one bound: open-ended on both its sides.
  const std::uint64_t bound = Slices(db)[0].runs[0].counts.entries;
  const std::uint64_t abandoned = RarePaths().at("engine: range delete during a join");
  while (Slices(db).size() > 1) {
    ASSERT_TRUE(rig.world.RunUntil([&] { return rig.engine(db).Report().rewrites_running > 0; }));
    rig.world.RunFor(100ms);
    if (RarePaths().at("engine: range delete during a join") == abandoned) {
      ASSERT_TRUE(rig.Write(db, [&](Transaction& transaction) {
        transaction.DeleteRange(0, {Key(bound - 1), Key(bound + 1)});
      }));
      rig.Flush(db);
    }
    ASSERT_TRUE(rig.world.RunUntil([&] { return rig.engine(db).Report().rewrites_running == 0; }));
  }
  EXPECT_GT(RarePaths().at("engine: range delete during a join"), abandoned);
  for (std::uint64_t key = 0; key < 2000; ++key) {
    ASSERT_EQ(rig.Get(db, Key(key)).value().has_value(), key != bound - 1 && key != bound) << key;
  }
}

TEST(EngineTest, AJobIsGivenUpIfARangeDeleteTakesItsInputs) {
  Rig rig({});
  Stored& db = rig.Create({.interval = 100s, .slice_bytes = 64 * kKiB});
  Load(rig, db, 2000);
  for (const std::size_t worker : {0, 1}) rig.StartWorker(worker, kKiB);
  ASSERT_TRUE(rig.world.RunUntil([&] { return rig.engine(db).Report().rewrites_running > 0; }));
  const std::uint64_t given_up = RarePaths().at("engine: job given up");
  ASSERT_TRUE(rig.Write(db, [](Transaction& transaction) { transaction.DeleteRange(0, {}); }));
  rig.Flush(db);
  rig.world.RunFor(1s);
  EXPECT_GT(RarePaths().at("engine: job given up"), given_up);
  rig.world.RunFor(200s);
  EXPECT_EQ(rig.Get(db, Key(0)).value(), std::nullopt);
}

TEST(EngineTest, WhatIsWrittenDuringASplitIsCutAheadOfItsEdit) {
  constexpr std::uint64_t kKeys = 2000;
  Rig rig({});
  Stored& db = rig.Create({.slice_bytes = kMiB});
  Load(rig, db, kKeys);
  for (const std::size_t worker : {0, 1}) rig.StartWorker(worker, 20 * kKiB);
  db.settings.slice_bytes = 64 * kKiB;
  rig.engine(db).OnSettings();
  rig.world.RunFor(1s);
  ASSERT_EQ(Slices(db).size(), 1);

  const auto value = [](std::uint64_t key) { return fmt::format("{:0100}", key); };
  const auto deleted = [](std::uint64_t key) { return key >= 500 && key < 1500; };
  ASSERT_TRUE(rig.Write(db, [&](Transaction& transaction) {
    for (std::uint64_t key = 0; key < kKeys; key += 2) {
      transaction.Put(0, Key(key), value(key) + Noise(rig.world.random(), 100), {});
    }
    transaction.DeleteRange(0, {Key(500), Key(1500)});
  }));
  rig.Flush(db);
  const std::uint64_t cuts = RarePaths().at("engine: cut runs ahead of a rewrite's edit");
  ASSERT_TRUE(rig.world.RunUntil([&] { return Slices(db).size() > 1; }));
  EXPECT_GT(RarePaths().at("engine: cut runs ahead of a rewrite's edit"), cuts);

  rig.StopHost();
  rig.StartHost();
  for (std::uint64_t key = 0; key < kKeys; ++key) {
    const std::optional<std::string> found = rig.Get(db, Key(key)).value();
    ASSERT_EQ(found.has_value(), !deleted(key)) << key;
    if (found) ASSERT_EQ(found->starts_with(value(key)), key % 2 == 0) << key;
  }
}

TEST(EngineTest, ARunThatHasExpiredLeavesWithNoJob) {
  Rig rig({.memory = {.flush_bytes = 64 * kKiB}});
  Stored& db = rig.Create({});
  rig.StopPool();
  ASSERT_TRUE(rig.Write(db, [&](Transaction& transaction) {
    for (std::uint64_t key = 0; key < 200; ++key) {
      transaction.Put(0, Key(key), Noise(rig.world.random(), 1000),
                      std::chrono::floor<Expiry::duration>(transaction.now() + 30s));
    }
  }));
  rig.Flush(db);
  ASSERT_TRUE(rig.world.Run(rig.Put(db, Key(7), "lasting")));
  rig.Flush(db);
  ASSERT_EQ(Files(db.manifest).size(), 2);
  const std::uint64_t drops = RarePaths().at("engine: expired runs were dropped");
  rig.world.RunFor(31s);
  EXPECT_GT(RarePaths().at("engine: expired runs were dropped"), drops);
  EXPECT_EQ(Files(db.manifest).size(), 1);
  EXPECT_EQ(rig.Get(db, Key(7)).value(), "lasting");
  EXPECT_EQ(rig.Get(db, Key(8)).value(), std::nullopt);
}

TEST(EngineTest, AJoinIsGivenUpIfAFlushBeginsASliceInItsMidst) {
  Rig rig({});
  Stored& db = rig.Create({.interval = 100s, .slice_bytes = 64 * kKiB});
  Load(rig, db, 2000);
  const std::size_t slices = Slices(db).size();
  const std::string value(2 * kKiB, 'v');
  std::vector<std::string> between;
  for (std::uint64_t end = 0; const Slice& slice : Slices(db)) {
    end += slice.runs[0].counts.entries;
    between.push_back(Key(end - 1) + "+");
  }

  // Once they are all overdue, a flush and then a join wait for the manifest.
  rig.shared().pool_paused = true;
  rig.world.RunFor(100s);
  Semaphore::Permit lock = rig.world.Run(rig.copy(db).HoldEdits());
  ASSERT_TRUE(rig.Write(db, [&](Transaction& transaction) {
    for (const std::string& key : between) transaction.Put(0, key, value, std::nullopt);
  }));
  rig.host().Spawn(Succeed(rig.engine(db).Flush()));
  rig.world.RunFor(10ms);
  db.settings.slice_bytes = kMiB;
  rig.shared().pool_paused = false;
  rig.engine(db).OnSettings();
  ASSERT_TRUE(rig.world.RunUntil([&] { return rig.engine(db).Report().rewrites_running > 0; }));
  db.settings.slice_bytes = 64 * kKiB;
  const std::uint64_t given_up = RarePaths().at("engine: slice begun during a join");
  lock.reset();
  ASSERT_TRUE(rig.world.RunUntil([&] { return Slices(db).size() > slices; }));
  rig.world.RunFor(100s);

  EXPECT_GT(RarePaths().at("engine: slice begun during a join"), given_up);
  for (const std::string& key : between) ASSERT_EQ(rig.Get(db, key).value(), value);
  for (std::uint64_t key = 0; key < 2000; ++key) ASSERT_TRUE(rig.Get(db, Key(key)).value()) << key;
}

TEST(EngineTest, TheQuotaRefusesGrowthButNotDeletes) {
  Rig rig({});
  Stored& db = rig.Create({.max_bytes = 100 * kKiB});
  Result<> put;
  std::uint64_t keys = 0;
  while (put && keys < 1000)
    put = rig.world.Run(rig.Put(db, Key(keys++), Noise(rig.world.random(), kKiB)));
  ASSERT_FALSE(put);
  EXPECT_EQ(put.error().kind, ErrorKind::kInvalid);
  EXPECT_THAT(keys, testing::AllOf(testing::Ge(95), testing::Le(120)));
  EXPECT_TRUE(rig.Write(db, [](Transaction& transaction) { transaction.DeleteRange(0, {}); }));
  rig.world.RunFor(1s);
  EXPECT_TRUE(rig.world.Run(rig.Put(db, "k", "v")));
}

TEST(PressureTest, WithThePoolGoneOnlyAHardWriterIsSlowedAndThenRefused) {
  Writer hard;
  Writer quiet{.pause = 50ms, .value_bytes = 100};
  Rig rig({.memory = {.flush_bytes = 128 * kKiB}});
  const Settings settings{.interval = 5s, .slice_bytes = 256 * kKiB};
  Stored& db = rig.Create(settings);
  rig.host().Spawn(quiet.Run(rig, rig.Create(settings)));
  rig.StopPool();
  rig.host().Spawn(hard.Run(rig, db));

  std::vector<std::uint64_t> rates;
  while (hard.errors.empty() && rates.size() < 100) {
    rig.world.RunFor(3s);
    rates.push_back(std::exchange(hard.written, 0));
  }
  ASSERT_GE(rates.size(), 5);
  EXPECT_LT(rates[rates.size() / 2], rates[0] / 4);
  EXPECT_GT(rates[rates.size() / 2], 0);
  ASSERT_FALSE(hard.errors.empty());
  EXPECT_EQ(hard.errors[0].kind, ErrorKind::kUnavailable);
  EXPECT_THAT(hard.errors[0].message, HasSubstr("compaction pool"));
  EXPECT_THAT(rig.engine(db).Report().why_slowed, HasSubstr("compaction pool"));
  EXPECT_TRUE(rig.Get(db, Key(0)));

  rig.world.RunFor(60s);
  EXPECT_THAT(quiet.errors, IsEmpty());
  rig.StartPool();
  rig.world.RunFor(5s);
  hard.errors.clear();
  hard.written = 0;
  rig.world.RunFor(3s);
  EXPECT_THAT(hard.errors, IsEmpty());
  EXPECT_GT(hard.written, rates[0] / 2);
}

// No second has under half of the median's writes.
void ExpectAnEvenPace(Rig& rig, Writer& writer, std::size_t seconds) {
  std::vector<std::uint64_t> counts;
  writer.errors.clear();
  for (writer.written = 0; counts.size() < seconds;) {
    rig.world.RunFor(1s);
    counts.push_back(std::exchange(writer.written, 0));
  }
  std::ranges::sort(counts);
  EXPECT_GT(counts.front(), counts[counts.size() / 2] / 2) << testing::PrintToString(counts);
  EXPECT_THAT(writer.errors, IsEmpty());
}

TEST(PressureTest, AWriterThatOutrunsTheDiskGoesAtAnEvenPace) {
  Writer hard{.value_bytes = 16 * kKiB, .keys = 1'000'000};
  Rig rig({.memory = {.flush_bytes = 6 * kMiB}});
  Stored& db = rig.Create({});
  rig.host().disk().conditions().latency = {400ms, 450ms};
  rig.host().Spawn(hard.Run(rig, db));
  rig.world.RunFor(20s);
  ExpectAnEvenPace(rig, hard, 40);
}

TEST(PressureTest, ASplitDoesNotHoldUpFlushesWhileItCutsWhatCameMeanwhile) {
  Writer hard{.pause = 10ms, .keys = 50000};
  Rig rig({.memory = {.flush_bytes = 64 * kKiB}});
  Stored& db = rig.Create({.slice_bytes = kMiB});
  Load(rig, db, 5000);
  rig.copy(db).next_shipping_time = 2min;
  db.settings.slice_bytes = 256 * kKiB;
  rig.engine(db).OnSettings();
  rig.host().disk().conditions().latency = {40ms, 50ms};
  rig.host().disk().conditions().cache_hit_chance = 0;
  rig.host().Spawn(hard.Run(rig, db));
  ExpectAnEvenPace(rig, hard, 150);
  EXPECT_GT(Slices(db).size(), 1);
  for (std::uint64_t key = 0; key < 5000; ++key) ASSERT_TRUE(rig.Get(db, Key(key)).value()) << key;
}

TEST(PressureTest, TheCacheMakesRoomForWhatManyFilesNeed) {
  Rig rig({.cache_bytes = kMiB});
  Stored& db = rig.Create({.slice_bytes = 8 * kKiB});
  Load(rig, db, 20000);
  for (std::uint64_t key = 0; key < 20000; key += 5) ASSERT_TRUE(rig.Get(db, Key(key)).value());
  EXPECT_GT(rig.shared().cache.size_bytes(), kMiB / 4);
  EXPECT_LT(rig.shared().cache.size_bytes(), kMiB - (Files(db.manifest).size() * kKiB / 2));
}

// Bug 30.90. None of them holds more than the others.
TEST(PressureTest, ManyDatabasesTogetherKeepToTheHostsLimit) {
  constexpr std::size_t kHostBytes = 8 * kMiB;
  for (const std::size_t value_bytes : {8 * kKiB, kMiB}) {
    std::vector<Writer> hard(48, {.pause = 1ms, .value_bytes = value_bytes});
    Writer quiet{.pause = 50ms, .value_bytes = 10};
    Rig rig({.memory = {.host_bytes = kHostBytes, .flush_bytes = kHostBytes / 4}});
    std::vector<Stored*> databases;
    while (databases.size() <= hard.size()) databases.push_back(&rig.Create({}));
    rig.host().disk().conditions().capacity_bytes = 0;
    for (std::size_t i = 0; i < hard.size(); ++i) rig.host().Spawn(hard[i].Run(rig, *databases[i]));
    rig.host().Spawn(quiet.Run(rig, *databases.back()));
    rig.world.RunFor(10s);
    EXPECT_LT(rig.shared().memory.bytes(), kHostBytes * 7 / 4) << value_bytes;
    EXPECT_THAT(quiet.errors, IsEmpty());

    rig.host().disk().conditions() = {};
    const std::uint64_t written = hard.back().written;
    EXPECT_TRUE(rig.world.RunUntil([&] { return hard.back().written > written; }));
  }
}

TEST(PressureTest, MemoryStaysBoundedWhileFlushesFail) {
  Writer hard;
  Writer quiet{.pause = 50ms, .value_bytes = 10};
  Rig rig({.memory = {.host_bytes = 256 * kKiB}});
  Stored& db = rig.Create({});
  rig.host().disk().conditions().capacity_bytes = 0;
  rig.host().Spawn(hard.Run(rig, db));
  rig.host().Spawn(quiet.Run(rig, rig.Create({})));
  rig.world.RunFor(10s);
  EXPECT_LT(rig.shared().memory.bytes(), 512 * kKiB);
  EXPECT_THAT(quiet.errors, IsEmpty());
  ASSERT_FALSE(hard.errors.empty());
  EXPECT_THAT(hard.errors[0].message, HasSubstr("waiting to be flushed"));

  rig.host().disk().conditions() = {};
  rig.world.RunFor(5s);
  EXPECT_TRUE(rig.world.Run(rig.Put(db, "k", "v")));
}

TEST(PressureTest, MergesDoNotWaitBehindASlowRewriteOfTheirSlice) {
  Writer hard{.keys = 100};
  Rig rig({.memory = {.flush_bytes = 64 * kKiB}, .workers = 2});
  Stored& db = rig.Create({.interval = 2h, .slice_bytes = kMiB});
  Load(rig, db, 5000);

  // The rewrite can only go to a slow worker, and is in too little hurry to leave it.
  rig.StopPool();
  rig.StartWorker(0).SetRate(25 * kKiB);
  ASSERT_TRUE(rig.world.RunUntil([&] { return rig.engine(db).Report().rewrites_running > 0; }, 3h));
  rig.world.RunFor(3s);
  rig.StartWorker(1);
  rig.host().Spawn(hard.Run(rig, db));
  rig.world.RunFor(10s);
  EXPECT_THAT(rig.rewrites, IsEmpty());
  EXPECT_GT(rig.shared().counters.merges, 0);
  EXPECT_THAT(hard.errors, IsEmpty());
  EXPECT_TRUE(rig.world.RunUntil([&] { return !rig.rewrites.empty(); }, 5min));
}

TEST(ScheduleTest, AHotDatabaseKeepsItsDeadlinesWithoutAFlushForEachRewrite) {
  Writer writer{.pause = 20ms, .value_bytes = 100, .keys = 20000};
  Rig rig({.workers = 4});
  Stored& db = rig.Create({.interval = 20s, .slice_bytes = 16 * kKiB});
  Load(rig, db, writer.keys);
  ASSERT_GT(Slices(db).size(), 100);
  rig.host().Spawn(writer.Run(rig, db));
  rig.world.RunFor(8 * db.settings.interval);
  rig.rewrites.clear();
  rig.shared().counters = {};
  rig.world.RunFor(2 * db.settings.interval);

  ASSERT_GE(rig.rewrites.size(), 2 * Slices(db).size() - 10);
  double waste = 0;
  for (const schedule::Rewrite& rewrite : rig.rewrites) {
    EXPECT_LT(schedule::Lateness(rewrite), db.settings.interval / 20);
    waste += schedule::Waste(rewrite) / static_cast<double>(rig.rewrites.size());
  }
  EXPECT_LT(waste, 0.02);
  EXPECT_LE(rig.shared().counters.flushes, 2 * 10);
}

TEST(ScheduleTest, OneLongFlushAfterAnotherDoesNotStarveRewrites) {
  Writer writer{.value_bytes = 100, .keys = 30000};
  Rig rig({.memory = {.flush_bytes = 256 * kKiB}, .workers = 4, .worker_limits = {32, 32}});
  Stored& db = rig.Create({.interval = 5s, .slice_bytes = 4 * kKiB});
  Load(rig, db, writer.keys);
  ASSERT_GT(Slices(db).size(), 500);
  rig.world.RunFor(3 * db.settings.interval);
  rig.host().disk().conditions().sync_latency = {10ms, 12ms};
  rig.host().Spawn(writer.Run(rig, db));
  for (int look = 0; look < 20; ++look) {
    rig.world.RunFor(1s);
    ASSERT_LT(rig.engine(db).Report().lateness, 3s);
  }
}

TEST(ScheduleTest, AnErasureRewritesEverySliceOnceAndResultsShareCommits) {
  Rig rig({.workers = 4});
  Stored& db = rig.Create({.slice_bytes = 16 * kKiB});
  Load(rig, db, 20000);
  const std::size_t slices = Slices(db).size();
  db.settings.purge_before = rig.world.WallTime();
  rig.engine(db).OnSettings();

  // The first jobs all finish while a flush is waiting to commit.
  ASSERT_TRUE(rig.world.RunUntil([&] { return rig.engine(db).Report().rewrites_running > 0; }));
  Semaphore::Permit lock = rig.world.Run(rig.copy(db).HoldEdits());
  rig.copy(db).Append({});
  rig.host().Spawn(Succeed(rig.engine(db).Flush()));
  rig.world.RunFor(1s);
  const std::uint64_t edits = db.manifest.edits;
  lock.reset();
  ASSERT_TRUE(rig.world.RunUntil([&] { return rig.shared().counters.rewrites > 0; }));
  EXPECT_EQ(rig.shared().counters.rewrites, 8);
  EXPECT_EQ(db.manifest.edits, edits + 2);

  rig.world.RunFor(10s);
  EXPECT_GE(PurgedThrough(db.manifest), db.settings.purge_before);
  EXPECT_EQ(rig.shared().counters.rewrites, slices);
  EXPECT_THAT(rig.rewrites, IsEmpty());  // They were not periodic.
}

TEST(ScheduleTest, RestartingAgainAndAgainDoesNotPutOffTheCatchUp) {
  Rig rig({});
  Stored& db = rig.Create({.interval = 100s, .slice_bytes = 16 * kKiB});
  Load(rig, db, 5000);
  rig.StopHost();
  rig.world.RunFor(300s);
  const Instant returned = rig.world.WallTime();
  rig.StartHost();
  EXPECT_GT(Slices(db).size(), 20);
  rig.world.RunFor(10s);
  EXPECT_LT(rig.rewrites.size(), Slices(db).size() / 2);
  while (rig.world.WallTime() < returned + 60s) {
    rig.StopHost();
    rig.StartHost();
    rig.world.RunFor(2s);
  }
  EXPECT_GE(PurgedThrough(db.manifest), returned);
}

TEST(ScheduleTest, ReportsWhyARewriteIsLate) {
  Rig rig({});
  Stored& db = rig.Create({.families = {"a", "unused"}, .interval = 100s});
  Load(rig, db, 100);
  rig.StopPool();
  rig.world.RunFor(120s);
  const EngineReport report = rig.engine(db).Report();
  EXPECT_EQ(report.due_slices, 1);
  EXPECT_GE(report.lateness, 20s);
  EXPECT_THAT(report.why_waiting, HasSubstr("worker"));
  EXPECT_EQ(report.families[0].bytes, SizeBytes(Slices(db)[0]));
  EXPECT_EQ(report.families[1].next_rewrite, std::nullopt);

  rig.StartPool();
  rig.world.RunFor(5s);
  ASSERT_EQ(rig.rewrites.size(), 1);
  EXPECT_GT(rig.rewrites[0].refusals, 0);
  EXPECT_LE(rig.rewrites[0].asked, rig.rewrites[0].purged_through + 100s);
  EXPECT_EQ(rig.rewrites[0].started, PurgedThrough(db.manifest));
  EXPECT_EQ(rig.engine(db).Report().why_waiting, "");
}

}  // namespace
}  // namespace neap::engine
