// One log on the main loop, and shards that reach it through ports. See journal/loops.md.
#include "log/shard_port.h"

#include <gmock/gmock.h>

#include "base/codec.h"
#include "base/stretch.h"
#include "io/call.h"
#include "log/hub.h"
#include "sim/world.h"

namespace neap::log {
namespace {

using Records = std::vector<std::string>;

constexpr std::uint32_t kShards = 3;
constexpr DbId DbOf(std::uint32_t shard, std::uint64_t number = 0) {
  return DbId{static_cast<std::uint64_t>(Stretch{shard, kShards}.first()) + 1 + number};
}

// Its state is each database's list of records.
struct Shard final : Owner {
  Lsn Append(DbId db, const std::string& text, Instant now) {
    records[db].push_back(text);
    return port.Append(db, Encode(Records{text}), now, 24h, true);
  }

  Result<> Replay(DbId db, Bytes record) override {
    const Records more = Decode<Records>(record).value();
    for (const std::string& text : more) {
      if (text == "too new") return Fail(ErrorKind::kTooNew, "{}", text);
      records[db].push_back(text);
    }
    return {};
  }
  void OnLost(std::optional<DbId> /*db*/) override { heard.emplace_back("lost"); }
  Task<Summary> Summarize(DbId db) override {
    heard.emplace_back("summarize");
    co_return {[encoded = Encode(records[db])] { return encoded; }, summary_from};
  }
  [[nodiscard]] std::uint64_t UnflushedBytes(DbId /*db*/) const override { return 0; }
  void WantFlush(DbId /*db*/) override {}
  void OnDurable(DbId /*db*/) override { heard.emplace_back("durable"); }
  void OnFailure(const Error& /*error*/) override { ADD_FAILURE(); }

  ShardPort port{*this};
  std::map<DbId, Records> records;
  std::optional<Instant> summary_from;
  std::vector<std::string> heard;
};

struct Process {
  explicit Process(sim::Machine& machine)
      : loops(*machine.network().OpenLoops(kShards)),
        errands(machine.runtime(), machine.disk()),
        hub(loops->main(), log, [](const Error&) {}),
        log(machine.runtime(), errands, hub, {}) {
    std::vector<Hub::Shard> ends;
    for (std::uint32_t i = 0; i < kShards; ++i) {
      shards.at(i).port.Connect(loops->at(i), hub);
      ends.push_back({&loops->at(i), &shards.at(i).port});
    }
    hub.Connect(ends);
  }
  Process(const Process&) = delete;
  Process& operator=(const Process&) = delete;
  ~Process() { loops->Stop(); }

  std::unique_ptr<io::Loops> loops;
  std::array<Shard, kShards> shards;
  files::Errands errands;
  Hub hub;
  Log log;
};

struct Rig {
  explicit Rig(std::uint64_t seed = 1) : world(seed) { EXPECT_TRUE(Reboot()); }

  Result<> Reboot() {
    machine.LosePower();
    process = &machine.Start<Process>(machine);
    NEAP_TRY(world.Run(process->log.Open()));
    process->hub.Start();
    world.RunFor(10ms);
    return {};
  }
  [[nodiscard]] Shard& shard(std::uint32_t index) const { return process->shards.at(index); }
  [[nodiscard]] ShardPort& port(std::uint32_t index) const { return shard(index).port; }
  void Commit(std::uint32_t index, const std::string& text) {
    world.Run(port(index).WaitDurable(shard(index).Append(DbOf(index), text, world.WallTime())));
  }

  sim::World world;
  sim::Machine& machine = world.AddMachine("host");
  Process* process = nullptr;
};

TEST(ShardPort, CheckpointsThatAreTakenAmidRecordsLoseAndRepeatNone) {
  for (std::uint64_t seed = 1; seed <= 30; ++seed) {
    Rig rig(seed);
    Random& random = rig.world.random();
    std::map<DbId, std::size_t> acknowledged;
    const auto write = [&](std::uint32_t index, DbId db) -> Task<> {
      for (Shard& shard = rig.shard(index);;) {
        Lsn last = 0;
        for (std::size_t left = 1 + random.Below(20); left > 0; --left) {
          const std::string text = fmt::format("{:<600}", shard.records[db].size());
          last = shard.Append(db, text, rig.world.WallTime());
          co_await io::Sleep(rig.process->loops->at(index).runtime(), random.Between(0us, 40us));
        }
        co_await shard.port.WaitDurable(last);
        acknowledged[db] = shard.records[db].size();
      }
    };
    const auto scour = [&](std::uint32_t index) -> Task<> {
      for (;;) EXPECT_TRUE(co_await rig.port(index).Scour(DbOf(index, random.Below(2))));
    };
    for (int start = 0; start < 3; ++start) {
      for (std::uint32_t i = 0; i < kShards; ++i) {
        const OnLoop on(rig.machine.runtime().id(i + 1));
        Scope& guests = rig.process->loops->at(i).guests();
        guests.Spawn(write(i, DbOf(i, 0)));
        guests.Spawn(write(i, DbOf(i, 1)));
        guests.Spawn(scour(i));
      }
      for (int i = 0; i < 5; ++i, rig.world.RunFor(random.Between(1ms, 15ms)))
        rig.machine.runtime().Work(random.Between(0ms, 3ms), random.Below(kShards + 1));
      ASSERT_TRUE(rig.Reboot());
      for (const auto& [db, count] : acknowledged) {
        const Records& records = rig.shard(ShardOf(db, kShards)).records[db];
        ASSERT_GE(records.size(), count) << "seed " << seed;
        for (std::size_t i = 0; i < records.size(); ++i) ASSERT_EQ(std::stoul(records[i]), i);
      }
    }
    EXPECT_EQ(acknowledged.size(), 2 * kShards);
  }
}

TEST(ShardPort, EveryShardHearsOfALossBeforeItIsAskedForASummary) {
  Rig rig;
  for (int round = 0; round < 3; ++round) {
    for (std::uint32_t i = 0; i < kShards; ++i)
      rig.Commit(i, fmt::format("record {}-{}", round, i));
  }
  rig.machine.LosePower();
  const std::string path = rig.machine.disk().Search("record 1-0").at(0);
  const std::string& bytes = rig.machine.disk().Contents(path);
  for (std::size_t at = bytes.find("record 0-2"), end = bytes.find("record 1-1"); at < end; ++at)
    rig.machine.disk().FlipBit(path, at);

  rig.process = &rig.machine.Start<Process>(rig.machine);
  rig.machine.runtime().Work(1s, 3);
  ASSERT_TRUE(rig.world.Run(rig.process->log.Open()));
  for (const Shard& shard : rig.process->shards) {
    EXPECT_EQ(shard.heard.front(), "lost");
    EXPECT_EQ(shard.heard.back(), "summarize");
  }
}

TEST(ShardPort, ARecordThatAShardRefusesFailsTheOpeningAndNothingIsChanged) {
  Rig rig;
  rig.Commit(0, "plain");
  rig.Commit(2, "too new");
  rig.machine.LosePower();
  const auto before = rig.machine.disk().TakeImage().files;
  EXPECT_EQ(rig.Reboot().error().kind, ErrorKind::kTooNew);
  EXPECT_TRUE(rig.machine.disk().TakeImage().files == before);
}

TEST(ShardPort, TheOldestDataIsNeverLaterThanWhatIsOnDiskOrOnItsWay) {
  for (std::uint64_t seed = 1; seed <= 200; ++seed) {
    Rig rig(seed);
    const DbId db = DbOf(1);
    rig.Commit(1, "first");
    Scope scope;
    scope.Spawn(Fulfil(rig.port(1).Scour(db), {}));
    // The log's word that nothing is left crosses a record that it has yet to see.
    ASSERT_TRUE(rig.world.RunUntil([&] { return !rig.process->log.OldestData(db); }));
    const Instant queued = rig.world.WallTime();
    rig.shard(1).Append(db, "second", queued);
    EXPECT_FALSE(rig.world.RunUntil(
        [&] { return rig.port(1).OldestData(db).value_or(Instant::max()) > queued; }, 1s));
    EXPECT_EQ(rig.port(1).OldestData(db), queued);

    // So does a summary that has older writes than any record.
    rig.shard(1).summary_from = queued - 1h;
    rig.shard(1).heard.clear();
    scope.Spawn(Fulfil(rig.port(1).Scour(db), {}));
    ASSERT_TRUE(rig.world.RunUntil([&] { return !rig.shard(1).heard.empty(); }));
    EXPECT_FALSE(rig.world.RunUntil([&] { return rig.port(1).OldestData(db) != queued - 1h; }, 1s));
    ASSERT_TRUE(rig.Reboot());
    EXPECT_EQ(rig.port(1).OldestData(db), queued - 1h);
  }
}

TEST(ShardPort, WordOfWhatIsGoneDoesNotUndoASummaryThatTheLogHasYetToSee) {
  Rig rig;
  rig.Commit(0, "first");
  const Instant older = rig.world.WallTime() - 1h;
  rig.shard(0).summary_from = older;
  rig.machine.runtime().Work(1s, 1);
  Scope scope;
  scope.Spawn(Fulfil(rig.process->log.Mend(), {}));
  rig.world.RunFor(500ms);  // The request waits for the shard.
  static_cast<Owner&>(rig.process->hub).OnOldestData(DbOf(0));
  ASSERT_TRUE(rig.world.RunUntil([&] { return rig.port(0).OldestData(DbOf(0)) == older; }, 1s));
  rig.machine.runtime().Work(1s);
  EXPECT_FALSE(rig.world.RunUntil([&] { return rig.port(0).OldestData(DbOf(0)) != older; }, 2s));
}

TEST(ShardPort, AnErasureGoesBehindTheRecordsThatAreQueued) {
  Rig rig;
  rig.Commit(0, "a secret");
  rig.shard(0).heard.clear();
  rig.machine.runtime().Work(1s);
  rig.shard(0).Append(DbOf(0), "another secret", rig.world.WallTime());
  ASSERT_TRUE(rig.world.Run(rig.port(0).Erase(DbOf(0))));
  EXPECT_EQ(rig.port(0).OldestData(DbOf(0)), std::nullopt);
  rig.world.RunFor(1s);
  EXPECT_THAT(rig.machine.disk().Search("secret"), testing::IsEmpty());
  EXPECT_THAT(rig.shard(0).heard, testing::IsEmpty());

  rig.Commit(0, "anew");
  ASSERT_TRUE(rig.Reboot());
  EXPECT_EQ(rig.shard(0).records[DbOf(0)], Records{"anew"});
}

TEST(ShardPort, AShardIsNotAskedForTheSummaryOfWhatItHasBegunToErase) {
  for (std::uint64_t seed = 1; seed <= 100; ++seed) {
    Rig rig(seed);
    rig.Commit(0, "a secret");
    Scope scope;
    scope.Spawn(Fulfil(rig.process->log.Mend(), {}));
    rig.machine.runtime().Work(1s, 1);
    rig.world.RunFor(500ms);  // The request waits for the shard.
    rig.shard(0).heard.clear();
    ASSERT_TRUE(rig.world.Run(rig.port(0).Erase(DbOf(0))));
    EXPECT_THAT(rig.shard(0).heard, testing::IsEmpty());
    EXPECT_THAT(rig.machine.disk().Search("secret"), testing::IsEmpty());
  }
}

TEST(ShardPort, AMainLoopThatIsStuckLooksLikeAStalledLogAndAStuckShardHoldsUpNoOther) {
  Rig rig;
  rig.machine.runtime().Work(5s);
  const Lsn lsn = rig.shard(0).Append(DbOf(0), "one", rig.world.WallTime());
  rig.world.RunFor(4s);
  EXPECT_EQ(rig.port(0).stalled_for(), 4s);
  rig.world.Run(rig.port(0).WaitDurable(lsn));
  EXPECT_EQ(rig.port(0).stalled_for(), 0s);

  rig.machine.runtime().Work(1h, 1);
  const Duration began = rig.world.elapsed();
  rig.Commit(1, "two");
  EXPECT_LT(rig.world.elapsed() - began, 20ms);
}

TEST(ShardPort, AllShardsShareOneSync) {
  Rig rig;
  rig.machine.disk().conditions().sync_latency = {20ms, 20ms};
  const std::uint64_t before = rig.machine.disk().file_syncs();
  for (int i = 0; i < 90; ++i, rig.world.RunFor(100us))
    rig.shard(i % kShards).Append(DbOf(i % kShards), "x", rig.world.WallTime());
  for (std::uint32_t i = 0; i < kShards; ++i) rig.world.Run(rig.port(i).WaitDurable(30));
  EXPECT_EQ(rig.machine.disk().file_syncs() - before, 2);
}

}  // namespace
}  // namespace neap::log
