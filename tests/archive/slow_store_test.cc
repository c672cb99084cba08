// Uploads that a slow store lets other events overtake.
#include <gtest/gtest-spi.h>

#include "admin/archive_proof.h"
#include "admin/rewinding.h"
#include "tests/archive/rig.h"

namespace neap::archive {
namespace {

using testing::IsEmpty;

// The primary has a way of its own to the store.
struct SlowPrimary : testing::Test, Rig {
  SlowPrimary() {
    RewriteSeldom();
    machine(0).Kill();
    host::Options options = OptionsOf(0);
    options.open_store = [this](const catalog::ArchiveStore&) {
      const auto opened = std::make_shared<sim::ObjectStore>(machine(0).runtime(), bucket);
      store = opened.get();
      return opened;
    };
    options.memory_bytes = 64 * kMiB;
    Start(0, std::move(options));
    Must(admin::MoveDatabase(admin(), "acme", "host-0"));
    Must(admin::ChangeDatabase(admin(), "acme", {{.compression = Compression::kNone}}));
    Fill(0, kKeys, "first");
    NEAP_CHECK(TurnOn());
    Must(admin::SetArchive(admin(), {.keep = 100h}));
    world().RunFor(5min);
  }

  // While it uploads its next snapshot.
  void CutOffOnce(const std::function<bool()>& condition) {
    store->conditions().latency = {20s, 21s};
    Fill(0, kKeys, "second");
    Must(replica(0).primary()->engine()->Flush());
    ASSERT_TRUE(world().RunUntil(condition, 1h));
    CutOff(0);
    sim::World::Cut(machine(0), desk());
    world().RunFor(3s);
  }

  sim::ObjectStore* store = nullptr;
};

// Bug 31.21.
TEST_F(SlowPrimary, ThatIsDeposedUploadsNothingThatWasErased) {
  const auto of_file = [](const auto& put) {
    return put.first.find("/file-") != std::string::npos;
  };
  CutOffOnce([&] { return std::ranges::any_of(bucket.on_their_way, of_file); });
  Must(admin::DropDatabase(admin(), kDb));
  Must(admin::EraseDroppedFromArchive(admin(), "acme"));
  for (int i = 0; i < 300; ++i, world().RunFor(1s)) {
    ASSERT_THAT(Objects("file"), IsEmpty());
    ASSERT_THAT(Objects("snapshot"), IsEmpty());
  }
}

// Bug 31.25. Its successor goes on from an earlier snapshot, whose log that one would hide.
TEST_F(SlowPrimary, NorASnapshotThatItsSuccessorHasNotSeen) {
  const std::uint64_t epoch = Record().config.epoch;
  const auto of_that_epoch = [&] { return Objects(fmt::format("snapshot-{:x}-", epoch)).size(); };
  const std::size_t before = of_that_epoch();
  // Its log is then stored up to the snapshot.
  const auto of_log = [&] { return Objects("log").size(); };
  CutOffOnce([&, stored = of_log()] { return of_log() == stored + 2; });
  world().RunFor(10min);
  EXPECT_EQ(of_that_epoch(), before);
}

// Bug 31.22. The segment stops at its limit of size, so each try has the same name.
TEST_F(SlowPrimary, GoesOnPastASegmentWhoseAnswerWasLost) {
  bucket.down = true;
  for (int i = 0; i < 10; ++i) Do(0, {"SET", fmt::format("large-{}", i), std::string(kMiB, 'x')});
  const Instant written = world().WallTime();
  const std::size_t before = Objects("log").size();
  world().RunFor(1min);
  bucket.down = false;
  bucket.delays = "/log-";
  bucket.delay = 1ms;
  ASSERT_TRUE(world().RunUntil([&] { return Objects("log").size() > before; }));
  bucket.down = true;
  Must(admin::ChangeDatabase(admin(), "acme", {{.max_bytes = kGiB}}));
  world().RunFor(1min);
  bucket.down = false;
  world().RunFor(1min);
  ExpectRestores(written, "first");
}

// Bug 30.88. Each try at archiving the present takes longer than a primary usually waits for.
TEST_F(SlowPrimary, LetsARewindBeginAndGiveUp) {
  const Instant first = world().WallTime();
  store->conditions().latency = {1700ms, 1710ms};
  bool begun = false;
  const auto agree = [&](std::string_view) {
    begun = true;
    return Result<>();
  };
  const auto rewound =
      world().Run(admin::Rewind(admin(), StoresOf(desk()), "acme", first, agree), 1h);
  EXPECT_TRUE(begun);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(rewound) << "bug 31.61", "bug 31.61");
  ExpectFilled(0, kKeys, "first");
}

// Bug 31.165. Reading back must leave a slow store the time that it had.
TEST_F(SlowPrimary, IsRewoundThoughTheCommandIsSlowToo) {
  const Instant first = world().WallTime();
  store->conditions().latency = conditions.latency = {590ms, 600ms};
  Must(admin::Rewind(admin(), StoresOf(desk()), "acme", first,
                     [](std::string_view) { return Result<>(); }));
}

// Bug 31.20. Shipping takes longer than a primary usually waits for.
TEST_F(SlowPrimary, CanStillBeDroppedWhole) {
  store->conditions().latency = {740ms, 750ms};
  Fill(0, kKeys, "second");
  Must(admin::DropOnceArchived(admin(), {Record()}));
  Must(admin::DropDatabase(admin(), kDb));
  ExpectRestores(std::nullopt, "second");
}

// Bug 31.233. The store is slow for as long as the writers are stopped.
struct SlowEnd : SlowPrimary {
  SlowEnd() { Must(admin::SetArchive(admin(), {.keep = 10s})); }

  // Returns once the primary has heard of the drop.
  template <class T>
  void RunUntilDropped(Task<T> command) {
    desk().Spawn([](Task<T> task) -> Task<> { EXPECT_TRUE(co_await task); }(std::move(command)));
    ASSERT_TRUE(
        world().RunUntil([&] { return !replica(0).record().archiving.stopped_by.empty(); }));
    const Duration stopped = world().elapsed();
    const auto usual = std::exchange(store->conditions().latency, {500ms, 510ms});
    ASSERT_TRUE(world().RunUntil([&] {
      const auto& all = replicas(0).all();
      return !all.contains(kDb) || all.at(kDb)->record().dropped;
    }));
    store->conditions().latency = usual;
    ASSERT_GT(world().elapsed() - stopped, 4s);
  }
};

TEST_F(SlowEnd, ByADropHasItsWholeWindow) {
  RunUntilDropped(admin::DropOnceArchived(admin(), {Record()}));
  world().RunFor(8s);
  ExpectRestores(world().WallTime(), "first");
  world().RunFor(5s);
  EXPECT_THAT(Objects(), IsEmpty());
}

TEST_F(SlowEnd, ByARewindHasToo) {
  RunUntilDropped(admin::Rewind(admin(), StoresOf(desk()), "acme", world().WallTime() - 1s,
                                [](std::string_view) { return Result<>(); }));
  world().RunFor(9s);
  EXPECT_THAT(Objects("snapshot"), testing::Not(IsEmpty()));
}

// Bug 31.166.
TEST(StoreSlowerThanTheRewrites, HoldsUpNoDropForEver) {
  Rig rig;
  rig.Fill(0, 4000, std::string(1000, 'v'));
  rig.Must(admin::PurgeDatabase(rig.admin(), "acme", true));
  rig.conditions.latency = {290ms, 300ms};
  ASSERT_TRUE(rig.TurnOn());
  rig.world().RunFor(30s);
  const Duration began = rig.world().elapsed();
  EXPECT_FALSE(rig.world().Run(admin::DropOnceArchived(rig.admin(), {rig.Record()}), 20min));
  EXPECT_LT(rig.world().elapsed() - began, 10min);
}

// Bug 30.103. The empty folder beneath a mount takes whatever it is given.
TEST(ArchiveInAFolder, GetsNoDataOnceItIsUnmounted) {
  Rig rig;
  rig.RewriteSeldom();
  rig.Fill(0, Rig::kKeys, "first");
  ASSERT_TRUE(rig.TurnOn("/mount"));
  std::map<std::string, Bytes>& objects = rig.other_bucket.objects;
  const auto of_file = [](const auto& one) {
    return one.first.find("/file-") != std::string::npos;
  };
  ASSERT_TRUE(rig.world().RunUntil([&] { return std::ranges::any_of(objects, of_file); }));
  objects.clear();
  rig.world().RunFor(1min);
  for (const auto& object : objects)
    EXPECT_FALSE(of_file(object) && object.second.size() > io::ObjectStore::kReservationBytes);
}

}  // namespace
}  // namespace neap::archive
