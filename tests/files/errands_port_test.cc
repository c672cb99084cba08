// Shards that share a data folder. See journal/loops.md.
#include <gmock/gmock.h>

#include "files/file_store.h"
#include "io/call.h"
#include "sim/world.h"

namespace neap::files {
namespace {

constexpr std::array kDbs = {DbId{1}, DbId{UINT64_MAX - 1}};

struct Process {
  explicit Process(sim::Machine& machine)
      : loops(*machine.network().OpenLoops(2)),
        main(machine.runtime(), machine.disk(), machine.network(), {}) {
    main.errands().space().Watch({}, [] {});
    for (std::uint32_t i = 0; i < 2; ++i) {
      const OnLoop on(machine.runtime().id(i + 1));
      io::Loop& loop = loops->at(i);
      FileStore& store =
          shards.emplace_back(loop.runtime(), machine.disk(), loop.network(), FileStore::Options{});
      store.errands().Join(loop, main.errands());
      std::ignore = store.Adopt({}, {i, 2});
    }
  }
  Process(const Process&) = delete;
  Process& operator=(const Process&) = delete;
  ~Process() {
    loops->Stop();
    const OnLoop outside({});
    shards.clear();
  }

  std::unique_ptr<io::Loops> loops;
  FileStore main;
  std::deque<FileStore> shards;
};

struct SharedFolder : testing::Test {
  SharedFolder() {
    disk.conditions().capacity_bytes = 64 * kMiB;
    process = &machine.Start<Process>(machine);
    EXPECT_TRUE(world.Run(process->main.List()));
    world.RunFor(2s);
  }

  [[nodiscard]] Errands& errands(std::size_t shard) const {
    return process->shards[shard].errands();
  }
  ErrandRef Reserved(std::size_t shard, std::uint64_t bytes) {
    ErrandRef errand = errands(shard).Begin({.write_bytes = bytes});
    return world.Run(errand->Reserve()) ? errand : nullptr;
  }

  sim::World world;
  sim::Machine& machine = world.AddMachine("host");
  sim::Disk& disk = machine.disk();
  Process* process = nullptr;
};

TEST_F(SharedFolder, TheSameRoomIsNotGivenToTwoShards) {
  const std::array both = {errands(0).Begin({.write_bytes = 40 * kMiB}),
                           errands(1).Begin({.write_bytes = 40 * kMiB})};
  std::vector<Task<Result<>>> asks;
  asks.reserve(both.size());
  for (const ErrandRef& errand : both) asks.push_back(errand->Reserve());
  const std::vector<Result<>> answers = world.Run(WhenAll(std::move(asks)));
  EXPECT_NE(answers[0].has_value(), answers[1].has_value());
  world.RunFor(10ms);
  EXPECT_EQ(errands(0).space().refusals(), 1);
}

TEST_F(SharedFolder, RoomComesBackWhenItsErrandEndsOrItsAskerWasCancelled) {
  EXPECT_TRUE(Reserved(0, 40 * kMiB));
  EXPECT_TRUE(Reserved(1, 40 * kMiB));
  const ErrandRef errand = errands(0).Begin({.write_bytes = 40 * kMiB});
  Scope scope;
  scope.Spawn(Fulfil(errand->Reserve(), {}));
  world.RunFor(1us);
  machine.runtime().Work(1s, 1);  // It does not hear of the grant in time.
  world.RunFor(500ms);
  scope.Cancel();
  EXPECT_TRUE(Reserved(1, 40 * kMiB));
}

TEST_F(SharedFolder, OneShardsWritesMakeTheDiskLowForAll) {
  const auto file = world.Run(errands(0).disk().Create("large")).value();
  ASSERT_TRUE(world.Run(file->Write(0, Bytes(std::string(60 * kMiB, 'x')), io::Lane::kBulk)));
  ASSERT_TRUE(world.Run(file->Write(60 * kMiB, Bytes("more"), io::Lane::kBulk)));
  EXPECT_FALSE(Reserved(1, 10 * kMiB));
  world.RunFor(1100ms);
  EXPECT_TRUE(errands(1).space().low());
  EXPECT_EQ(errands(1).space().spare_bytes(), 0);
}

TEST_F(SharedFolder, OneShardsTenantsPaceTheWorkOfAllAsOne) {
  const auto time_turns = [&](std::size_t shards) {
    errands(0).pace().OnTenant();
    world.RunFor(20ms);
    const Duration began = world.elapsed();
    EXPECT_TRUE(errands(1).pace().tenants_active());
    EXPECT_TRUE(world.Run(ForEach(100, shards, [&](std::size_t i) -> Task<Result<>> {
      co_await errands(i % shards).pace().Turn(5ms, Uptime::max());
      co_return {};
    })));
    return ToSeconds(world.elapsed() - began);
  };
  EXPECT_NEAR(time_turns(1), 0.5, 0.05);
  EXPECT_NEAR(time_turns(2), 0.5, 0.05);
  world.RunFor(2s);
  EXPECT_FALSE(errands(1).pace().tenants_active());
}

TEST_F(SharedFolder, ChangesOfAllShardsGoInSingleFile) {
  disk.conditions().latency = {10ms, 10ms};
  errands(0).pace().OnTenant();
  world.RunFor(20ms);
  const Duration began = world.elapsed();
  EXPECT_TRUE(world.Run(ForEach(10, 10, [&](std::size_t i) -> Task<Result<>> {
    NEAP_CO_TRY(co_await errands(i % 2).disk().Create(std::to_string(i)));
    co_return {};
  })));
  EXPECT_GE(world.elapsed() - began, 100ms);
}

TEST_F(SharedFolder, AFileIsInUseUntilTheMainLoopSaysThatItsWriteHasEnded) {
  auto file = world.Run(errands(0).disk().Create("file")).value();
  const std::weak_ptr<io::File> in_use = file;
  errands(0).pace().OnTenant();
  disk.Stall(1s);
  Scope scope;
  scope.Spawn(Fulfil(file->Write(0, Bytes("a secret"), io::Lane::kBulk), {}));
  world.RunFor(100ms);
  scope.Cancel();
  file.reset();
  ASSERT_TRUE(world.RunUntil([&] { return in_use.expired(); }));
  EXPECT_EQ(disk.Contents("file"), "a secret");
}

TEST_F(SharedFolder, AShardNeitherTouchesNorSpeaksForAnothersFiles) {
  FileStore& own = process->shards[0];
  const Result<Bytes> served = world.Run(own.ServeChunk({.db = kDbs[1], .size_bytes = 1}));
  EXPECT_EQ(served.error().kind, ErrorKind::kUnavailable);
  EXPECT_EQ(world.Run(own.ServeChunk({.db = kDbs[0], .size_bytes = 1})).error().kind,
            ErrorKind::kNotFound);
  EXPECT_DEATH(std::ignore = own.Adopt({{.db = kDbs[1]}}, {0, 2}), "Owns");
  EXPECT_DEATH(std::ignore = own.Floor(kDbs[1]), "Owns");
}

}  // namespace
}  // namespace neap::files
