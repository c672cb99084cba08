// Many hosts offer jobs to many workers, some of which come, go, freeze or crawl.
#include <gmock/gmock.h>
#include <spdlog/spdlog.h>

#include "pool/client.h"
#include "pool/worker.h"
#include "schedule/measures.h"
#include "tests/table/runs.h"

namespace neap::pool {
namespace {

// A host that paces its jobs.
struct PacedSource final : table::MemorySource {
  PacedSource(io::Runtime& given, const Bytes& bytes) : MemorySource(bytes), runtime(given) {}
  std::optional<Bytes> ReadCached(std::uint64_t, std::size_t) override { return std::nullopt; }
  Task<Result<Bytes>> Read(std::uint64_t offset, std::size_t size, io::Lane) override {
    co_await io::Sleep(runtime, 20s);
    co_return *MemorySource::ReadCached(offset, size);
  }

  io::Runtime& runtime;
};

class PlacementTest : public testing::Test {
 protected:
  static constexpr std::size_t kHosts = 10;
  static constexpr Duration kJobTime = 5s;  // With a worker to itself.

  struct Host {
    Host(sim::Machine& on, const std::vector<Address>& workers)
        : runtime(on.runtime()),
          store(runtime, on.disk(), on.network(), {}),
          client(runtime, on.network(), store, [&]() -> const auto& { return workers; }) {}

    io::Runtime& runtime;
    files::FileStore store;
    Client client;
  };

  PlacementTest() {
    spdlog::set_level(spdlog::level::off);
    for (std::size_t i = 0; i < kHosts; ++i) {
      Host& host = hosts_.emplace_back(world_.AddMachine(fmt::format("host-{}", i)), addresses_);
      EXPECT_TRUE(world_.Run(host.store.Open()));
    }
  }

  Bytes MakeRun(std::size_t bytes) {
    return table::Build({{{"key", {table::Noise(world_.random(), bytes)}}}});
  }

  void AddWorkers(std::size_t count, std::size_t slots = 2) {
    for (; count > 0; --count) {
      addresses_.push_back(fmt::format("worker-{}", machines_.size()));
      sim::Machine& on = *machines_.emplace_back(&world_.AddMachine(addresses_.back()));
      workers_.push_back(&on.Start<Worker>(on.runtime(), on.network(),
                                           Worker::Options{on.name(), {slots, 4}, rate_}));
      on.Spawn(
          [](Worker& worker) -> Task<> { EXPECT_TRUE(co_await worker.Run()); }(*workers_.back()));
    }
    world_.RunFor(1ms);
  }

  // Asks until it is done.
  Task<> Do(Host& host, Input input, Purpose purpose = Purpose::kPeriodic) {
    const Duration asked = world_.elapsed();
    const bool roomy = HalfAreIdle();
    while (true) {
      const Result<Outcome> outcome = co_await host.client.Run(
          {.claim = {DbId{1}, schedule::Share::kRewrite, asked - world_.elapsed(), 200s},
           .slices = {{input}},
           .reason = {purpose}});
      if (outcome && !outcome->refused) {
        outcome->tab->Keep();
        break;
      }
      ++failed_asks_;
      co_await io::Sleep(host.runtime, world_.random().Between(200ms, 2s));
    }
    times_.push_back(world_.elapsed() - asked);
    if (roomy) prompt_.push_back(times_.back() < kJobTime + 1s);
  }

  [[nodiscard]] bool HalfAreIdle() const {
    const auto idle = [](const Worker* one) {
      return one->stats().running == 0 && !one->stats().draining;
    };
    return 2 * std::ranges::count_if(workers_, idle) >= std::ssize(addresses_);
  }
  void ExpectPromptStarts() {
    EXPECT_GT(prompt_.size(), 300);
    EXPECT_LE(100 * std::ranges::count(prompt_, false), prompt_.size());
  }

  // Jobs come at random, enough to keep this many workers busy.
  void Load(double workers, Duration length) {
    const Duration end = world_.elapsed() + length;
    while (world_.elapsed() < end) {
      world_.RunFor(Scale(kJobTime, -std::log(1 - world_.random().Fraction()) / workers));
      scope_.Spawn(Do(hosts_[world_.random().Below(kHosts)], table::AsInput(run_)));
    }
  }
  void Finish() {
    ASSERT_TRUE(world_.RunUntil([&] { return scope_.empty(); }));
  }

  Duration Percentile(double share) {
    std::ranges::sort(times_);
    return times_[static_cast<std::size_t>(share * static_cast<double>(times_.size() - 1))];
  }
  Work Booked() {
    Work work;
    for (const Host& host : hosts_) work.Add(host.client.spending().bytes);
    return work;
  }

  sim::World world_;
  Bytes run_ = MakeRun(20 * kKiB);
  std::uint64_t rate_ = run_.size() / (kJobTime / 1s);
  std::vector<Address> addresses_;
  std::vector<sim::Machine*> machines_;
  std::vector<Worker*> workers_;
  std::deque<Host> hosts_;
  std::vector<Duration> times_;
  std::vector<bool>
      prompt_;  // For each job that was asked for while half of the workers were idle.
  int failed_asks_ = 0;
  Scope scope_;
};

TEST_F(PlacementTest, WithHalfOfTheSlotsFreeJobsStartAtOnce) {
  AddWorkers(30, 1);
  Load(15, 10min);
  Finish();
  ExpectPromptStarts();
  EXPECT_EQ(failed_asks_, 0);
}

TEST_F(PlacementTest, AndJustAfterWorkersAreAddedOrStop) {
  AddWorkers(10, 1);
  for (std::size_t round = 0, oldest = 0; round < 10; ++round) {
    Load(5, 20s);
    AddWorkers(20, 1);
    Load(15, 20s);
    Load(5, 10s);
    for (const std::size_t end = oldest + 20; oldest < end; ++oldest) {
      machines_[oldest]->Spawn(workers_[oldest]->Drain(10s));
    }
    addresses_.erase(addresses_.begin(), addresses_.begin() + 20);
  }
  Finish();
  ExpectPromptStarts();
}

TEST_F(PlacementTest, QueuedJobsMoveToWorkersThatAreAdded) {
  AddWorkers(2, 1);
  for (Host& host : hosts_) scope_.Spawn(Do(host, table::AsInput(run_)));
  world_.RunFor(1s);
  AddWorkers(18, 1);
  Finish();
  EXPECT_LT(Percentile(1), 2 * kJobTime);
}

TEST_F(PlacementTest, TwoWorkersAreFoundAmongThirty) {
  AddWorkers(30);
  for (std::size_t i = 2; i < 30; ++i) machines_[i]->Kill();
  workers_.resize(2);
  Load(0.3, 5min);
  Finish();
  EXPECT_EQ(failed_asks_, 0);
  EXPECT_LT(Percentile(0.5), kJobTime + 1s);
}

TEST_F(PlacementTest, ATenthOfTheWorkersCrawlFreezeOrAreGone) {
  AddWorkers(60);
  Load(30, 20s);
  for (const std::size_t i : {0, 1}) workers_[i]->SetRate(rate_ / 100);
  for (const std::size_t i : {2, 3}) machines_[i]->runtime().Pause();
  for (const std::size_t i : {58, 59}) machines_[i]->LosePower();
  workers_.resize(58);
  Load(30, 5min);
  Finish();
  EXPECT_LT(Percentile(1), 4 * kJobTime);
  EXPECT_LT(Booked().thrown_away, 0.02 * Booked().periodic);
}

TEST_F(PlacementTest, AJobLeavesTheOnlyWorkerThatHasToldItsSpeed) {
  rate_ /= 10;
  AddWorkers(1);
  for (int i = 0; i < 3; ++i) world_.Run(Do(hosts_[0], table::AsInput(MakeRun(100))));
  scope_.Spawn(Do(hosts_[0], table::AsInput(run_)));
  world_.RunFor(1s);
  rate_ = 0;
  AddWorkers(1);
  Finish();
  EXPECT_LT(ToSeconds(times_.back()), 10);
}

TEST_F(PlacementTest, AFullPoolGetsNoHerdOfOffersAndDoesNothingTwice) {
  AddWorkers(10);
  Load(12, 5min);
  Finish();
  std::uint64_t counted = 0;
  for (const Worker* worker : workers_) counted += worker->stats().rewrite_input_bytes;
  EXPECT_LT(Booked().thrown_away, 0.01 * Booked().periodic);
  EXPECT_NEAR(Booked().Total() / static_cast<double>(counted), 1, 0.01);
}

TEST_F(PlacementTest, ASmallPurgeWaitsForNoLargeJob) {
  AddWorkers(1);
  for (int i = 0; i < 100; ++i) scope_.Spawn(Do(hosts_[0], table::AsInput(run_)));
  world_.RunFor(1min);
  const Duration asked = world_.elapsed();
  world_.Run(Do(hosts_[0], table::AsInput(MakeRun(100)), Purpose::kErasure));
  EXPECT_LT(world_.elapsed() - asked, 1s);
  world_.Run(Do(hosts_[0], table::AsInput(run_), Purpose::kErasure));
  EXPECT_LT(world_.elapsed() - asked, 5 * kJobTime);
}

TEST_F(PlacementTest, JobsThatTheirHostsPaceShareSlotsAndAreNotMoved) {
  rate_ = 0;
  AddWorkers(2, 1);
  const Bytes large = MakeRun(300 * kKiB);
  for (Host& host : hosts_) {
    scope_.Spawn(
        Do(host, {std::make_shared<PacedSource>(host.runtime, large), Checksum(large.view())}));
    world_.RunFor(1s);
  }
  world_.RunFor(3s);
  EXPECT_EQ(workers_[0]->stats().running + workers_[1]->stats().running, kHosts);
  EXPECT_LT(workers_[0]->stats().slots_in_use, 0.1);
  Finish();
  EXPECT_EQ(workers_[0]->stats().jobs_failed + workers_[1]->stats().jobs_failed, 0);
}

TEST_F(PlacementTest, AShortIntervalWaitsForNoPacedJobsOfALongOne) {
  rate_ = 0;
  AddWorkers(2, 64);
  Host& host = hosts_.front();
  const Bytes large = MakeRun(300 * kKiB);
  for (int job = 0; job < 100; ++job) {
    scope_.Spawn(
        Do(host, {std::make_shared<PacedSource>(host.runtime, large), Checksum(large.view())}));
  }
  world_.RunFor(1s);
  const Duration asked = world_.elapsed();
  EXPECT_TRUE(world_.Run(host.client.Run({.claim = {DbId{2}, schedule::Share::kRewrite, 0s, 4s},
                                          .slices = {{table::AsInput(large)}}})));
  EXPECT_LT(world_.elapsed() - asked, 1s);
}

TEST_F(PlacementTest, AHostsJobsGoByDeadlineWhateverTheirDatabases) {
  AddWorkers(16);
  Host& host = hosts_.front();
  for (int job = 0; job < 200; ++job) scope_.Spawn(Do(host, table::AsInput(run_)));
  world_.RunFor(1s);
  const Duration asked = world_.elapsed();
  EXPECT_TRUE(world_.Run(host.client.Run({.claim = {DbId{2}, schedule::Share::kRewrite, -9s, 200s},
                                          .slices = {{table::AsInput(run_)}}})));
  EXPECT_LT(world_.elapsed() - asked, 5 * kJobTime);
}

TEST_F(PlacementTest, AHandoverHoldsBackNoOtherDatabaseAndNoJobThatADeadlineWaitsFor) {
  AddWorkers(4);
  Host& host = hosts_.front();
  const Bytes large = MakeRun(30 * run_.size());
  scope_.Spawn(Do(host, table::AsInput(large)));
  world_.RunFor(1s);
  scope_.Spawn([](Host& on) -> Task<> {
    while (!on.client.WindDown(DbId{1}, 1min)) co_await io::Sleep(on.runtime, 100ms);
  }(host));
  for (int job = 0; job < 40; ++job)
    scope_.Spawn(Do(host, table::AsInput(run_), Purpose::kErasure));
  world_.RunFor(1s);
  for (const DbId db : {DbId{2}, DbId{1}}) {
    const Duration asked = world_.elapsed();
    EXPECT_TRUE(world_.Run(host.client.Run({.claim = {db, schedule::Share::kRewrite, 0s, 200s},
                                            .slices = {{table::AsInput(run_)}},
                                            .reason = {Purpose::kErasure},
                                            .behind = host.runtime.Now()})));
    EXPECT_LT(world_.elapsed() - asked, (db == DbId{1} ? 4 : 2) * kJobTime);
  }
}

TEST_F(PlacementTest, TheLedgerDoesNotTakeACatchUpForMoreLoad) {
  constexpr Duration kInterval = 100s;
  Ledger ledger(hosts_.front().runtime);
  const auto rewrite = [&](Duration age) {
    Ledger::Tab tab(ledger, DbId{1}, {Purpose::kPeriodic, age}, kInterval);
    tab.Reach(1000);
    tab.Keep();
  };
  // One in each second, but for a pause that is then made up oldest first.
  for (int second = 0; second < 300; ++second) {
    if (second < 100 || second >= 130) rewrite(kInterval);
    if (second >= 130 && second < 160) rewrite(kInterval + 30s);
    world_.RunFor(1s);
    ASSERT_LE(ledger.Report().bytes_per_s.periodic, 1020) << second;
  }
}

TEST_F(PlacementTest, TheLedgerShowsEachKindOverItsWindow) {
  Ledger ledger(hosts_[0].runtime);
  world_.RunFor(3h);
  const auto book = [&](Purpose purpose, bool kept) {
    Ledger::Tab tab(ledger, DbId{1}, {purpose, 5h}, 10h);
    tab.Reach(36'000);
    if (kept) tab.Keep();
  };
  book(Purpose::kPeriodic, true);
  book(Purpose::kPeriodic, false);
  book(Purpose::kSplit, true);
  Spending spending = ledger.Report();
  EXPECT_DOUBLE_EQ(spending.bytes_per_s.periodic, 1);
  EXPECT_DOUBLE_EQ(spending.bytes_per_s.splits, 10);
  EXPECT_DOUBLE_EQ(spending.bytes_per_s.thrown_away, 10);
  EXPECT_DOUBLE_EQ(spending.spared_bytes_per_s, 0.5);
  world_.RunFor(2h);
  spending = ledger.Report();
  EXPECT_DOUBLE_EQ(spending.bytes_per_s.Total(), 1);
  EXPECT_DOUBLE_EQ(spending.bytes.Total(), 3 * 36'000);
}

}  // namespace
}  // namespace neap::pool
