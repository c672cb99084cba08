// A slice whose file can't be opened has a guessed bound, which moves when the file is repaired.
#include <gmock/gmock.h>

#include "tests/engine/rig.h"

namespace neap::engine {
namespace {

std::string Key(std::uint64_t number) { return fmt::format("key{:06}", number); }

class BlindSlice : public testing::TestWithParam<std::uint64_t> {};

// The end of the second slice's file was damaged, so its bound is guessed, and the keys just before
// it count as its own. The file has been repaired, and a read opens it while a join is working out
// its slices' bounds. The join then takes those keys in with neither slice, but is taken to have.
TEST_P(BlindSlice, AJoinKeepsAWriteBesideOneThatIsOpenedMeanwhile) {
  Rig rig({.seed = GetParam()});
  Stored& db =
      rig.Create({.interval = 24h, .slice_bytes = 64 * kKiB, .compression = Compression::kNone});
  ASSERT_TRUE(rig.Write(db, [&](Transaction& transaction) {
    for (std::uint64_t key = 0; key < 720; ++key) {
      transaction.Put(0, Key(key), Noise(rig.world.random(), 200), {});
    }
  }));
  rig.Flush(db);
  rig.world.RunFor(5s);
  const std::vector<Slice>& slices = db.manifest.families[0].slices;
  ASSERT_EQ(slices.size(), 3);
  const std::uint64_t first_keys = slices[0].runs.back().counts.entries;
  const FileInfo file = slices[1].runs.back().file;
  const std::string path = rig.PathOf(file.id);

  // After an outage all three are due, and with a larger limit they will be joined.
  sim::Disk& disk = rig.host().disk();
  rig.StopHost();
  rig.world.RunFor(db.settings.interval);
  db.settings.slice_bytes = kMiB;
  disk.FlipBit(path, file.size_bytes - 1);
  disk.conditions().cache_hit_chance = 0;
  rig.StartHost();
  ASSERT_TRUE(rig.Get(db, Key(0)));
  disk.FlipBit(path, file.size_bytes - 1);
  ASSERT_TRUE(rig.world.Run(rig.shared().store.Fetch(db.id, file, {}, {})));

  const Instant join = rig.engine(db).Report().families[0].next_rewrite.value();
  ASSERT_GT(join, rig.world.WallTime() + 1s);
  rig.world.RunFor(join - rig.world.WallTime() - 1s);
  const std::string between = Key(first_keys - 1) + "-and-a-half";
  ASSERT_TRUE(rig.world.Run(rig.Put(db, between, "saved")));

  // The join's first read, of the third slice's file, is slow. A tenant's reads are not.
  const sim::Latency usual = std::exchange(disk.conditions().latency, {100ms, 100ms});
  const std::size_t open_files = disk.open_files();
  ASSERT_TRUE(rig.world.RunUntil([&] { return disk.open_files() > open_files; }));
  rig.world.RunFor(1ms);
  disk.conditions().latency = usual;
  ASSERT_TRUE(rig.Get(db, Key(first_keys)));

  rig.world.RunFor(1min);
  ASSERT_EQ(slices.size(), 1);
  rig.Flush(db);
  EXPECT_EQ(rig.Get(db, between).value(), "saved");
}

// The other way round, and with no join. Three rewrites are readied together: first the blind
// slice's, by its guessed bound, and last the one before it, by the real bound. Both slices take in
// the keys between the two. A delete then reaches only one of them.
TEST_P(BlindSlice, ADeletedKeyStaysDeletedBesideOneThatIsOpenedMeanwhile) {
  Rig rig({.seed = GetParam()});
  Stored& db =
      rig.Create({.interval = 8760h, .slice_bytes = 64 * kKiB, .compression = Compression::kNone});
  ASSERT_TRUE(rig.Write(db, [&](Transaction& transaction) {
    for (std::uint64_t key = 0; key < 4000; ++key) {
      transaction.Put(0, Key(key), Noise(rig.world.random(), 200), {});
    }
  }));
  rig.Flush(db);
  rig.world.RunFor(5s);
  std::vector<Slice>& slices = db.manifest.families[0].slices;
  ASSERT_GT(slices.size(), 10);
  const std::uint64_t first_keys = slices[0].runs.back().counts.entries;
  const std::uint64_t second_keys = slices[1].runs.back().counts.entries;
  const FileInfo file = slices[1].runs.back().file;
  const std::string path = rig.PathOf(file.id);

  // They were last purged in this order, and so will come due in it.
  const std::array<std::size_t, 3> order{1, slices.size() - 1, 0};
  sim::Disk& disk = rig.host().disk();
  rig.StopHost();
  for (Duration ago = 3s; const std::size_t slice : order) {
    slices[slice].state.purged_through -= std::exchange(ago, ago - 1s);
  }
  disk.FlipBit(path, file.size_bytes - 1);
  disk.conditions().cache_hit_chance = 0;
  rig.StartHost();
  ASSERT_TRUE(rig.Get(db, Key(0)));
  ASSERT_TRUE(rig.Get(db, Key(first_keys + second_keys)));
  disk.FlipBit(path, file.size_bytes - 1);
  ASSERT_TRUE(rig.world.Run(rig.shared().store.Fetch(db.id, file, {}, {})));

  // They wait behind a flush that is slow to commit.
  ASSERT_TRUE(rig.world.Run(rig.Put(db, Key(0), "to be flushed")));
  Semaphore::Permit hold = rig.world.Run(rig.copy(db).HoldEdits());
  rig.host().Spawn([](Engine& engine) -> Task<> { (void)co_await engine.Flush(); }(rig.engine(db)));
  rig.world.RunFor(100ms);
  const std::string between = Key(first_keys - 1) + "-and-a-half";
  ASSERT_TRUE(rig.world.Run(rig.Put(db, between, "a secret value")));
  for (const std::size_t slice : order) {
    db.settings.purge_before = slices[slice].state.purged_through + 1ms;
    rig.engine(db).OnSettings();
    rig.world.RunFor(100ms);
  }

  // The read of the last slice's file is slow. A tenant's reads are not.
  const sim::Latency usual = std::exchange(disk.conditions().latency, {100ms, 100ms});
  const std::size_t open_files = disk.open_files();
  hold = {};
  ASSERT_TRUE(rig.world.RunUntil([&] { return disk.open_files() > open_files; }));
  rig.world.RunFor(1ms);
  disk.conditions().latency = usual;
  ASSERT_TRUE(rig.Get(db, Key(first_keys)));
  rig.world.RunFor(1min);

  ASSERT_TRUE(rig.Write(db, [&](Transaction& transaction) { transaction.Delete(0, between); }));
  rig.world.RunFor(1s);
  db.settings.purge_before = rig.world.WallTime();
  rig.engine(db).OnSettings();
  rig.world.RunFor(1min);
  ASSERT_GE(PurgedThrough(db.manifest), db.settings.purge_before);
  EXPECT_EQ(rig.Get(db, between).value(), std::nullopt);
  EXPECT_THAT(disk.Search("a secret value"), testing::IsEmpty());
}

INSTANTIATE_TEST_SUITE_P(Seeds, BlindSlice, testing::Range<std::uint64_t>(1, 6));

// Files are damaged, and repaired late, amid writes, reads, joins and a slow disk.
class RepairedAtRandom : public testing::TestWithParam<std::uint64_t> {
 protected:
  static constexpr std::uint64_t kKeys = 1500;

  void Write(std::uint64_t most_keys) {
    std::map<std::string, std::string> next;
    const auto write = [&](Transaction& transaction) {
      next = model_;
      if (random_.Chance(range_chance_)) {
        const std::uint64_t first = random_.Below(kKeys);
        const std::uint64_t end = first + random_.Below(random_.Chance(0.3) ? 400 : 30);
        transaction.DeleteRange(0, {Key(first), Key(end)});
        next.erase(next.lower_bound(Key(first)), next.lower_bound(Key(end)));
      }
      for (auto left = 1 + random_.Below(most_keys); left > 0; --left) {
        const std::string key = Key(random_.Below(kKeys));
        if (random_.Chance(delete_chance_)) {
          transaction.Delete(0, key);
          next.erase(key);
        } else {
          transaction.Put(0, key, next[key] = Noise(random_, 150), {});
        }
      }
    };
    if (rig_.Write(db_, write)) model_ = std::move(next);
  }

  // It is what opens a repaired file.
  Task<> Read(Duration pause) {
    for (;;) {
      co_await io::Sleep(rig_.host().runtime(), random_.Between(0us, pause));
      const std::string key = Key(random_.Below(kKeys));
      std::ignore = co_await rig_.Serve(db_, {}, [&](Transaction& transaction) -> Task<Result<>> {
        NEAP_CO_TRY(co_await transaction.Get(0, key));
        co_return {};
      });
    }
  }

  Task<> Repair(std::string path, FileInfo file) {
    co_await io::Sleep(rig_.host().runtime(), random_.Between(1s, 10s));
    sim::Disk& disk = rig_.host().disk();
    if (std::ranges::count(disk.Paths(), path) > 0) disk.FlipBit(path, file.size_bytes - 1);
    files::FileStore& store = rig_.shared().store;
    if (store.FindEvenIfDamaged(db_.id, file.id)) {
      std::ignore = co_await store.Fetch(db_.id, file, {}, {});
    }
    damaged_.erase(path);
  }

  void RestartWithDamage() {
    rig_.world.RunFor(random_.Between(0s, 5s));
    rig_.StopHost();
    rig_.world.RunFor(random_.Between(0s, 20s));
    db_.settings.slice_bytes = std::array{8, 8, 32, 256}[random_.Below(4)] * kKiB;
    const std::vector<FileInfo> files = Files(db_.manifest);
    for (auto left = 1 + random_.Below(4); left > 0 && !files.empty(); --left) {
      const FileInfo file = files[random_.Below(files.size())];
      damaged_[rig_.PathOf(file.id)] = file;
    }
    sim::Disk& disk = rig_.host().disk();
    for (const auto& [path, file] : damaged_) disk.FlipBit(path, file.size_bytes - 1);
    disk.conditions().latency = {20us, random_.Chance(0.5) ? 300ms : 5ms};
    disk.conditions().cache_hit_chance = random_.Chance(0.5) ? 0 : 0.7;
    rig_.StartHost();
    for (const auto& [path, file] : damaged_) rig_.host().Spawn(Repair(path, file));
    for (auto left = random_.Below(4); left > 0; --left) {
      rig_.host().Spawn(Read(random_.Chance(0.5) ? 100ms : 5s));
    }
  }

  Rig rig_{{.seed = GetParam(), .memory = {.flush_bytes = (GetParam() % 2 ? 16 : 1024) * kKiB}}};
  Random& random_ = rig_.world.random();
  Stored& db_ = rig_.Create({.interval = GetParam() % 3 == 0 ? 120s : 30s,
                             .slice_bytes = 8 * kKiB,
                             .compression = Compression::kNone});
  double range_chance_ = std::array{0.15, 0.03, 0.0}[random_.Below(3)];
  double delete_chance_ = random_.Chance(0.5) ? 0.9 : 0.7;
  std::map<std::string, std::string> model_;
  std::map<std::string, FileInfo> damaged_;
};

TEST_P(RepairedAtRandom, NoWriteIsLostAndNoDeletedKeyReturns) {
  for (int i = 0; i < 20; ++i) Write(200);
  rig_.Flush(db_);
  for (int round = 0; round < 12; ++round) {
    RestartWithDamage();
    const Instant end = rig_.world.WallTime() + random_.Between(3s, 14s);
    while (!damaged_.empty() || rig_.world.WallTime() < end) {
      Write(random_.Chance(0.1) ? 200 : 20);
      if (random_.Chance(0.04)) {
        db_.settings.purge_before = rig_.world.WallTime();
        rig_.engine(db_).OnSettings();
      }
      rig_.world.RunFor(random_.Between(0s, 500ms));
    }
    rig_.host().disk().conditions().latency = {20us, 200us};
    rig_.world.RunFor(5s);
    for (std::uint64_t key = 0; key < kKeys; ++key) {
      const auto value = model_.find(Key(key));
      ASSERT_TRUE(rig_.Get(db_, Key(key)).value() ==
                  (value == model_.end() ? std::nullopt : std::optional(value->second)))
          << "round " << round << ", key " << key;
    }
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, RepairedAtRandom, testing::Range<std::uint64_t>(1, 13));

}  // namespace
}  // namespace neap::engine
