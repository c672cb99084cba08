#include <gmock/gmock.h>
#include <spdlog/spdlog.h>

#include "io/loop.h"
#include "pool/client.h"
#include "pool/stored_source.h"
#include "pool/worker.h"
#include "rpc/dialer.h"
#include "tests/table/runs.h"

namespace neap::pool {
namespace {

using table::Cells;
using table::Model;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::SizeIs;

constexpr DbId kDb{7};

// A job that runs beside the test.
struct Running {
  static Task<> Into(Running& running, Client& client, Job job) {
    running.outcome = co_await client.Run(std::move(job));
  }

  std::optional<Result<Outcome>> outcome;
  Scope scope;
};

// Two runs on the host's disk, and a rewrite of them.
struct Slice {
  std::vector<files::WrittenFile> files;
  Job job;
  std::uint64_t input_bytes = 0;
  Cells live;
};

class PoolTest : public testing::Test {
 protected:
  PoolTest() {
    spdlog::set_level(spdlog::level::off);
    EXPECT_TRUE(world_.Run(store_.Open()));
    store_.OnDamage([this](DbId, FileId file) { damaged_.push_back(file); });
  }

  sim::Machine& AddMachine() {
    addresses_.push_back(fmt::format("worker-{}", addresses_.size()));
    return world_.AddMachine(addresses_.back());
  }

  // With one slot, and one place in its queue.
  Worker& StartWorker(sim::Machine& machine, std::uint64_t rate = 0) {
    auto& worker = machine.Start<Worker>(machine.runtime(), machine.network(),
                                         Worker::Options{machine.name(), {1, 1}, rate});
    machine.Spawn([](Worker& serving) -> Task<> { EXPECT_TRUE(co_await serving.Run()); }(worker));
    world_.RunFor(1ms);
    return worker;
  }

  Model Incompressible(std::uint64_t keys) {
    Model model;
    for (std::uint64_t i = 0; i < keys; ++i)
      model.cells[table::Key(i)] = {table::Noise(random_, 90)};
    return model;
  }

  // About 100 bytes for each key.
  Slice MakeSlice(std::uint64_t keys) {
    std::vector<Model> models(2);
    for (std::uint64_t i = 0; i < keys; ++i) {
      models[1].cells[table::Key(i)] = {table::Noise(random_, 90)};
      if (random_.Chance(0.05)) models[0].cells[table::Key(i)] = table::kTombstone;
    }
    Slice slice{.job = {{kDb, schedule::Share::kRewrite}, {table::Plan::Kind::kRewrite}, {{}}},
                .live = table::Live(table::Merged(models))};
    for (const Model& model : models) {
      const auto writer = world_.Run(store_.Create(kDb, {})).value();
      EXPECT_TRUE(world_.Run(writer->Append(table::Build(model))));
      const auto& [file, info] = slice.files.emplace_back(world_.Run(writer->Finish()).value());
      slice.job.slices[0].push_back(
          {std::make_shared<StoredSource>(store_, kDb, file, info), info.checksum});
      slice.input_bytes += info.size_bytes;
    }
    return slice;
  }

  std::unique_ptr<Running> Start(const Job& job) {
    auto running = std::make_unique<Running>();
    running->scope.Spawn(Running::Into(*running, client_, job));
    return running;
  }
  Result<Outcome> Wait(Running& running, Duration limit = 1min) {
    EXPECT_TRUE(world_.RunUntil([&] { return running.outcome.has_value(); }, limit));
    return std::exchange(running.outcome, {}).value();
  }
  Result<Outcome> Do(const Job& job) { return Wait(*Start(job)); }

  Cells Contents(const Result<Outcome>& outcome) {
    Cells cells;
    for (const Output& output : outcome.value().outputs) {
      auto source = std::make_shared<StoredSource>(store_, kDb, output.file, output.info);
      Cells part = world_.Run(table::ReadModel(source)).value().cells;
      EXPECT_EQ(part.size(), output.counts.entries);
      cells.merge(part);
    }
    return cells;
  }

  std::vector<std::string> SettledPaths() {
    world_.RunFor(10s);
    return host_.disk().Paths();
  }

  sim::World world_;
  Random random_{1};
  sim::Machine& host_ = world_.AddMachine("host");
  files::FileStore store_{host_.runtime(), host_.disk(), host_.network(), {}};
  std::vector<Address> addresses_;
  Client client_{host_.runtime(), host_.network(), store_,
                 [this]() -> const std::vector<Address>& { return addresses_; }};
  std::vector<FileId> damaged_;
};

struct CountingNetwork final : io::Network {
  explicit CountingNetwork(io::Network& wrapped) : inner(wrapped) {}
  Result<std::unique_ptr<io::Listener>> Listen(const Address& address, io::Audience audience,
                                               Accept accept) override {
    return inner.Listen(address, audience, std::move(accept));
  }
  std::unique_ptr<io::Stream> Dial(const Address& address, io::Audience audience) override {
    ++dials;
    return inner.Dial(address, audience);
  }
  Result<std::unique_ptr<io::Loops>> OpenLoops(std::size_t count) override {
    return inner.OpenLoops(count);
  }
  void Adopt(io::Stream& stream) override { inner.Adopt(stream); }

  io::Network& inner;
  int dials = 0;
};

TEST_F(PoolTest, AStreamOfJobsInALargePoolMakesFewConnections) {
  for (int i = 0; i < 100; ++i) StartWorker(AddMachine());
  CountingNetwork network(host_.network());
  Client client(host_.runtime(), network, store_, [this]() -> const auto& { return addresses_; });
  const Slice slice = MakeSlice(10);
  const Duration start = world_.elapsed();
  for (int i = 0; i < 300; ++i) ASSERT_FALSE(world_.Run(client.Run(slice.job)).value().refused);
  EXPECT_LE(network.dials, 10 + (world_.elapsed() - start) / 1s);
}

TEST_F(PoolTest, DoesSmallAndLargeJobsAndCountsThem) {
  StartWorker(AddMachine());
  WorkerStats expected;
  for (const std::uint64_t keys : {1, 1000, 60'000}) {
    Slice slice = MakeSlice(keys);
    slice.job.plan.slice_bytes = 2 * kMiB;
    const Result<Outcome> outcome = Do(slice.job);
    EXPECT_EQ(Contents(outcome), slice.live);
    EXPECT_THAT(outcome->outputs, SizeIs(keys > 1000 ? 3 : 1));
    expected.rewrite_input_bytes += slice.input_bytes;
    for (const Output& output : outcome->outputs) expected.output_bytes += output.info.size_bytes;
  }
  rpc::Dialer dialer(host_.runtime(), host_.network());
  const WorkerStats stats = world_.Run(dialer.Call(addresses_[0], GetStats{}, 1s)).value();
  EXPECT_EQ(stats.rewrites_finished, 3);
  EXPECT_EQ(stats.rewrite_input_bytes, expected.rewrite_input_bytes);
  EXPECT_EQ(stats.output_bytes, expected.output_bytes);
  EXPECT_EQ(stats.running + stats.jobs_failed + stats.merge_input_bytes, 0);
}

// The runs cover different parts of the keys, so that some sections are untouched and some not.
TEST_F(PoolTest, MergesAndRewritesOfSkimmedRunsMatchTheModel) {
  StartWorker(AddMachine());
  for (std::uint64_t seed = 0; seed < 60; ++seed) {
    SCOPED_TRACE(seed);
    Random random(seed);
    std::vector<Model> models(1 + random.Below(4));
    Job job{.claim = {kDb}, .plan = {table::Plan::Kind::kRewrite, table::kNow}, .slices = {{}}};
    job.plan.slice_bytes = 8 * kMiB >> random.Below(9);
    for (Model& model : models) {
      model = table::RandomModel(random, 20'000);
      if (random.Chance(0.7)) model.cells = table::Live(model.cells);
      if (&model == &models.back()) model.cells["z"] = {table::Noise(random, 300 * kKiB)};
      job.slices[0].push_back(table::AsInput(
          table::Build(model, Compression::kLz4, kKiB << random.Below(3),
                       seed % 2 == 0 ? table::Layout::kPacked : table::Layout::kLoose)));
    }
    Cells merged = table::Merged(models);
    ASSERT_TRUE(Contents(Do(job)) == table::Live(merged));

    job.plan.kind = table::Plan::Kind::kMerge;
    for (auto& [key, cell] : merged) {
      if (table::Gone(cell)) cell = table::kTombstone;
    }
    ASSERT_TRUE(Contents(Do(job)) == merged);
  }
}

TEST_F(PoolTest, ASectionIsTouchedAtItsVeryEdges) {
  StartWorker(AddMachine());
  const Model old = Incompressible(8000);
  const std::string first = old.cells.begin()->first;
  const std::string last = old.cells.rbegin()->first;
  const auto rewrite = [&](const Model& newer, const Model& older) {
    const Job job{{kDb},
                  {table::Plan::Kind::kRewrite, table::kNow},
                  {{table::AsInput(table::Build(newer)), table::AsInput(table::Build(older))}}};
    EXPECT_TRUE(Contents(Do(job)) == table::Live(table::Merged({newer, older})));
  };
  for (const std::string& key : {first, last}) {
    rewrite({{{key, table::kTombstone}}}, old);
    for (const table::KeyRange& range :
         {table::KeyRange{key, key + '\0'}, {"", key}, {key + '\0'}}) {
      Model newer;
      newer.deleted.Add(range);
      rewrite(newer, old);
    }
    Model expiring = old;
    expiring.cells[key].expiry = table::kNow;
    rewrite({}, expiring);
  }
}

TEST_F(PoolTest, AnUntouchedRunStaysOnItsHostWhichChecksAndCopiesIt) {
  const Worker& worker = StartWorker(AddMachine());
  const Bytes file = table::Build(
      Incompressible(30'000),
      table::Writer(table::Style{Compression::kLz4}, table::kBlockBytes, kNewestFormat));
  const auto rewrite = [&](const Input& input) {
    return Do({{kDb, schedule::Share::kRewrite}, {table::Plan::Kind::kRewrite}, {{input}}});
  };
  const auto expect_damaged = [&](const Input& input) {
    EXPECT_EQ(rewrite(input).error().kind, ErrorKind::kDamaged);
    EXPECT_TRUE(dynamic_cast<table::TestSource&>(*input.source).damaged);
  };
  EXPECT_EQ(rewrite(table::AsInput(file)).value().outputs.at(0).info.checksum,
            Checksum(file.view()));
  EXPECT_EQ(worker.stats().rewrite_input_bytes, file.size());

  Input other = table::AsInput(file);
  ++other.checksum;
  expect_damaged(other);
  // The checksum on record is that of the damaged bytes, so only the block's own can tell.
  std::string flipped(file.view());
  flipped[file.size() - (40 * kKiB)] ^= 1;
  expect_damaged(table::AsInput(Bytes(flipped)));
  EXPECT_THAT(SettledPaths(), IsEmpty());
}

// It is sound only the first time that it is read.
struct FickleSource final : table::MemorySource {
  using MemorySource::MemorySource;
  std::optional<Bytes> ReadCached(std::uint64_t offset, std::size_t size) override {
    return ++reads == 1 ? MemorySource::ReadCached(offset, size) : Bytes(std::string(size, 'x'));
  }

  int reads = 0;
};

TEST_F(PoolTest, AnInputThatChangesBeforeItIsPatchedFailsTheJob) {
  StartWorker(AddMachine());
  const Bytes file = table::Build({{{"key", {table::Noise(random_, 9000)}}}});
  const Input input{std::make_shared<FickleSource>(file), Checksum(file.view())};
  const std::uint64_t refusals = rare_count<"pool: a wrong patch was refused">;
  // The second attempt, for whole files, finds what is to blame.
  EXPECT_EQ(Do({.claim = {kDb}, .slices = {{input}}}).error().kind, ErrorKind::kDamaged);
  EXPECT_EQ(rare_count<"pool: a wrong patch was refused">, refusals + 1);
  EXPECT_THAT(SettledPaths(), IsEmpty());
}

TEST_F(PoolTest, CarriesTheLargestValuesFromMemory) {
  StartWorker(AddMachine());
  Model model;
  model.cells["large"] = {table::Noise(random_, table::kMaxValueBytes)};
  const Job job{.claim = {kDb}, .slices = {{table::AsInput(table::Build(model))}}};
  EXPECT_TRUE(Contents(Do(job)) == model.cells);
}

TEST_F(PoolTest, ALaterJobUsesTheSameConnection) {
  sim::Machine& machine = AddMachine();
  StartWorker(machine);
  const Slice slice = MakeSlice(100);
  host_.network().conditions().latency = {100ms, 100ms};
  const auto time_job = [&] {
    const Duration start = world_.elapsed();
    EXPECT_EQ(Contents(Do(slice.job)), slice.live);
    return world_.elapsed() - start;
  };
  const Duration first = time_job();
  EXPECT_LT(time_job(), first - 50ms);

  machine.Kill();
  StartWorker(machine);
  EXPECT_EQ(Contents(Do(slice.job)), slice.live);
}

TEST_F(PoolTest, AFullWorkerQueuesOneJobAndRefusesTheNext) {
  const Worker& worker = StartWorker(AddMachine(), 10'000);
  const Slice slice = MakeSlice(2000);
  const auto first = Start(slice.job);
  world_.RunFor(1s);
  const auto second = Start(slice.job);
  world_.RunFor(10s);
  const Outcome third = Do(slice.job).value();
  EXPECT_TRUE(third.refused);
  EXPECT_GT(third.load.busy, 0);
  EXPECT_EQ(worker.stats().running, 1);
  EXPECT_EQ(worker.stats().queued, 1);
  EXPECT_EQ(worker.stats().jobs_refused, 1);

  EXPECT_EQ(Contents(Wait(*first)), slice.live);
  EXPECT_EQ(Contents(Wait(*second)), slice.live);
}

TEST_F(PoolTest, TriesAnotherWorkerWhenOneIsGoneOrSilent) {
  const Slice slice = MakeSlice(100);
  EXPECT_EQ(Do(slice.job).error().kind, ErrorKind::kUnavailable);
  sim::Machine& bad = AddMachine();
  EXPECT_EQ(Do(slice.job).error().kind, ErrorKind::kUnavailable);

  StartWorker(AddMachine());
  for (int i = 0; i < 8; ++i) EXPECT_EQ(Contents(Do(slice.job)), slice.live);
  StartWorker(bad);
  bad.runtime().Pause();
  for (int i = 0; i < 8; ++i) EXPECT_EQ(Contents(Wait(*Start(slice.job), 3s)), slice.live);
}

TEST_F(PoolTest, KeepsToARateThatChanges) {
  Worker& worker = StartWorker(AddMachine(), 100'000);
  const Slice slice = MakeSlice(30'000);
  const Duration start = world_.elapsed();
  const auto running = Start(slice.job);
  world_.RunFor(10s);
  worker.SetRate(1'000'000);
  EXPECT_EQ(Contents(Wait(*running)), slice.live);
  const double expected_s = 10 + (static_cast<double>(slice.input_bytes - 1'000'000) / 1e6);
  EXPECT_NEAR(ToSeconds(world_.elapsed() - start), expected_s, 0.2);

  worker.SetRate(1);
  const auto crawling = Start(slice.job);
  world_.RunFor(10min);
  worker.SetRate(0);
  EXPECT_EQ(Contents(Wait(*crawling, 1s)), slice.live);
}

TEST_F(PoolTest, GoesByTheCapInAnOfferUntilItIsGivenARate) {
  Worker& worker = StartWorker(AddMachine());
  const Slice slice = MakeSlice(30'000);
  client_.set_cap(100'000);
  const Duration start = world_.elapsed();
  EXPECT_EQ(Contents(Do(slice.job)), slice.live);
  EXPECT_NEAR(ToSeconds(world_.elapsed() - start), static_cast<double>(slice.input_bytes) / 1e5, 1);

  worker.SetRate(0);
  EXPECT_EQ(Contents(Wait(*Start(slice.job), 1s)), slice.live);
}

TEST_F(PoolTest, ADrainFinishesRunningJobsAndRefusesTheRest) {
  sim::Machine& machine = AddMachine();
  Worker& worker = StartWorker(machine, 100'000);
  const Slice slice = MakeSlice(5000);
  const auto running = Start(slice.job);
  world_.RunFor(1s);
  const auto queued = Start(slice.job);
  world_.RunFor(1s);
  world_.Run(worker.Drain(1min));
  EXPECT_TRUE(Do(slice.job).value().refused);
  EXPECT_TRUE(Wait(*queued).value().refused);
  EXPECT_EQ(Contents(Wait(*running)), slice.live);
}

TEST_F(PoolTest, ADrainReturnsJobsThatTakeTooLong) {
  Worker& worker = StartWorker(AddMachine(), 1000);
  const auto running = Start(MakeSlice(5000).job);
  world_.RunFor(1s);
  world_.Run(worker.Drain(2s));
  EXPECT_EQ(Wait(*running, 100ms).error().kind, ErrorKind::kUnavailable);
}

TEST_F(PoolTest, ADamagedInputIsReported) {
  StartWorker(AddMachine());
  for (const std::uint64_t keys : {500, 30'000}) {
    const Slice slice = MakeSlice(keys);
    const std::vector<std::string> paths = SettledPaths();
    const FileInfo& info = slice.files[1].info;
    for (const std::string& path : paths) {
      if (host_.disk().Contents(path).size() != info.size_bytes) continue;
      host_.disk().FlipBit(path, info.size_bytes * 3 / 4);
    }
    damaged_.clear();
    EXPECT_EQ(Do(slice.job).error().kind, ErrorKind::kDamaged);
    EXPECT_EQ(SettledPaths(), paths);
    EXPECT_THAT(damaged_, ElementsAre(info.id));
  }
}

TEST_F(PoolTest, AFullDiskFailsTheJobWithItsOwnError) {
  const Worker& worker = StartWorker(AddMachine());
  for (const std::uint64_t keys : {500, 100'000}) {
    host_.disk().conditions() = {};
    const Slice slice = MakeSlice(keys);
    const std::vector<std::string> paths = SettledPaths();
    host_.disk().conditions().capacity_bytes = host_.disk().UsedBytes() + 1000;
    EXPECT_EQ(Do(slice.job).error().kind, ErrorKind::kSystem);
    EXPECT_EQ(SettledPaths(), paths);
  }
  EXPECT_EQ(worker.stats().running, 0);
  EXPECT_THAT(damaged_, IsEmpty());
}

enum class Fault : std::uint8_t { kCancel, kKill, kLosePower, kPause, kCutIn, kCutOut, kReset };

class PoolFaultTest : public PoolTest, public testing::WithParamInterface<Fault> {
 protected:
  void Strike(sim::Machine& worker, std::unique_ptr<Running>& running) {
    switch (GetParam()) {
      case Fault::kCancel:
        return running.reset();
      case Fault::kKill:
        return worker.Kill();
      case Fault::kLosePower:
        return worker.LosePower();
      case Fault::kPause:
        return worker.runtime().Pause();
      case Fault::kCutIn:
        return host_.network().Cut(worker.network());
      case Fault::kCutOut:
        return worker.network().Cut(host_.network());
      case Fault::kReset:
        return worker.network().ResetConnections();
    }
  }
};

TEST_P(PoolFaultTest, AJobStruckAtAnyMomentEndsAndLeavesNothing) {
  sim::Machine& machine = AddMachine();
  const Worker* worker = &StartWorker(machine);
  Slice slice = MakeSlice(25'000);
  slice.job.plan.slice_bytes = 400 * kKiB;
  const std::vector<std::string> paths = SettledPaths();
  const Duration start = world_.elapsed();
  ASSERT_TRUE(Do(slice.job));
  const Duration length = world_.elapsed() - start;

  constexpr int kMoments = 40;
  int cut_short = 0;
  for (int moment = 0; moment < kMoments; ++moment) {
    SCOPED_TRACE(moment);
    auto running = Start(slice.job);
    world_.RunFor(length * moment * moment / kMoments / kMoments);
    Strike(machine, running);
    const Result<Outcome> failed = Fail(ErrorKind::kUnavailable, "cancelled");
    if (const Result<Outcome> outcome = running ? Wait(*running, 15s) : failed) {
      ASSERT_EQ(Contents(outcome), slice.live);
    } else {
      ASSERT_EQ(outcome.error().kind, ErrorKind::kUnavailable);
      ++cut_short;
    }
    if (GetParam() == Fault::kPause) machine.runtime().Resume();
    if (!machine.running()) worker = &StartWorker(machine);
    ASSERT_EQ(SettledPaths(), paths);
    ASSERT_EQ(worker->stats().running + worker->stats().queued, 0);
    world_.Heal();
    world_.RunFor(1min);
  }
  EXPECT_GT(cut_short, kMoments / 4);
  EXPECT_THAT(damaged_, IsEmpty());
  EXPECT_EQ(Contents(Do(slice.job)), slice.live);
}

INSTANTIATE_TEST_SUITE_P(Faults, PoolFaultTest,
                         testing::Values(Fault::kCancel, Fault::kKill, Fault::kLosePower,
                                         Fault::kPause, Fault::kCutIn, Fault::kCutOut,
                                         Fault::kReset));

}  // namespace
}  // namespace neap::pool
