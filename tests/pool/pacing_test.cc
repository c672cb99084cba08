// Jobs on a host whose tenants are active, so that it paces them.
#include <gmock/gmock.h>
#include <spdlog/spdlog.h>

#include "pool/client.h"
#include "pool/worker.h"
#include "tests/table/runs.h"

namespace neap::pool {
namespace {

constexpr Duration kWeek = std::chrono::days(7);

// A file on a disk that never answers.
struct StuckSource final : table::MemorySource {
  using MemorySource::MemorySource;
  std::optional<Bytes> ReadCached(std::uint64_t, std::size_t) override { return std::nullopt; }
  Task<Result<Bytes>> Read(std::uint64_t, std::size_t, io::Lane) override {
    for (Signal never;;) co_await never.Wait();
  }
};

class PacingTest : public testing::Test {
 protected:
  PacingTest() {
    spdlog::set_level(spdlog::level::off);
    EXPECT_TRUE(world_.Run(store_.Open()));
    sim::Machine& on = world_.AddMachine(addresses_.front());
    worker_ = &on.Start<Worker>(on.runtime(), on.network(), Worker::Options{on.name(), {32, 4}});
    on.Spawn([](Worker& worker) -> Task<> { EXPECT_TRUE(co_await worker.Run()); }(*worker_));
    tenant_.Spawn(KeepBusy());
    world_.RunFor(1ms);
  }

  Task<> KeepBusy() {
    while (true) {
      store_.errands().pace().OnTenant();
      co_await io::Sleep(host_.runtime(), 500ms);
    }
  }

  static Job JobOn(Input input) {
    return {.claim = {DbId{1}, schedule::Share::kRewrite, 0s, kWeek},
            .slices = {{std::move(input)}}};
  }

  // How long so many take together. All must succeed at their first try.
  Duration Time(const Job& job, std::size_t count) {
    const Duration began = world_.elapsed();
    std::vector<Task<Result<Outcome>>> jobs;
    jobs.reserve(count);
    while (jobs.size() < count) jobs.push_back(client_.Run(job));
    for (const Result<Outcome>& outcome : world_.Run(WhenAll(std::move(jobs)), 1h)) {
      EXPECT_TRUE(outcome && !outcome->refused) << (outcome ? "refused" : outcome.error().message);
    }
    return world_.elapsed() - began;
  }

  sim::World world_;
  sim::Machine& host_ = world_.AddMachine("host");
  // With such small pieces, one value is as much work as 128 MiB are.
  files::FileStore store_{host_.runtime(), host_.disk(), host_.network(), {.piece_bytes = 512}};
  Bytes run_ = table::Build({{{"key", {table::Noise(world_.random(), 512 * kKiB)}}}});
  std::vector<Address> addresses_ = {"worker"};
  Client client_{host_.runtime(), host_.network(), store_,
                 [this]() -> const std::vector<Address>& { return addresses_; }};
  Worker* worker_ = nullptr;
  Scope tenant_;
};

TEST_F(PacingTest, JobsMayTakeMinutesOverOneValue) {
  EXPECT_GT(Time(JobOn(table::AsInput(run_)), 28), 2min);
}

// A job is only a few calls, so each of them waits for well over a minute.
TEST_F(PacingTest, AndOverOneCallOfTheirWorker) {
  const Bytes run = table::Build({{{"key", {table::Noise(world_.random(), 2 * kMiB)}}}});
  EXPECT_GT(Time(JobOn(table::AsInput(run)), 28), 8min);
}

TEST_F(PacingTest, ButOneThatGetsNowhereIsGivenUpAndFreesItsWorker) {
  const Duration began = world_.elapsed();
  const Job job = JobOn({std::make_shared<StuckSource>(run_), Checksum(run_.view())});
  EXPECT_EQ(world_.Run(client_.Run(job), 1h).error().kind, ErrorKind::kUnavailable);
  EXPECT_NEAR(ToSeconds(world_.elapsed() - began), 60, 3);
  world_.RunFor(1s);
  EXPECT_EQ(worker_->stats().running, 0);
}

TEST_F(PacingTest, AJobThatIsBehindIsNotPaced) {
  Job job = JobOn(table::AsInput(run_));
  job.behind = host_.runtime().Now();
  const Duration paced = Time(job, 4);
  job.behind = host_.runtime().Now() - kWeek / 100;
  EXPECT_LT(Time(job, 4), paced / 10);
}

}  // namespace
}  // namespace neap::pool
