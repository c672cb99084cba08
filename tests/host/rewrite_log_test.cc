#include "host/reports/rewrite_log.h"

#include <gmock/gmock.h>

#include <numeric>

#include "sim/world.h"

namespace neap::host {
namespace {

using testing::ElementsAre;

class RewriteLogTest : public testing::Test {
 protected:
  RewriteLogTest() { Start(); }

  void Start() {
    log_ = &machine_.Start<RewriteLog>(machine_.runtime(), machine_.disk(),
                                       RewriteLog::Limits{.file_bytes = 200, .files = 20});
    log_->Start();
  }

  // Rows are numbered by their `slice`, and come a second apart.
  void Add(std::size_t count, Duration interval, const std::string& db = "acme") {
    for (std::size_t i = 0; i < count; ++i) {
      log_->Add(
          {db, "a", {.slice = added_++, .finished = world_.WallTime(), .interval = interval}});
      world_.RunFor(1s);
    }
  }

  std::vector<std::uint32_t> Read(const std::string& db = "") {
    std::vector<std::uint32_t> numbers;
    for (std::optional<std::uint64_t> next = 0; next;) {
      const RewritePage page = world_.Run(log_->Read({db, *next})).value();
      for (const RecordedRewrite& row : page.rows) numbers.push_back(row.rewrite.slice);
      next = page.next;
    }
    return numbers;
  }

  [[nodiscard]] std::vector<std::uint32_t> Latest(std::size_t count) const {
    std::vector<std::uint32_t> numbers(count);
    std::iota(numbers.begin(), numbers.end(), added_ - count);
    return numbers;
  }

  sim::World world_;
  sim::Machine& machine_ = world_.AddMachine("host-0");
  RewriteLog* log_ = nullptr;
  std::uint32_t added_ = 0;
};

TEST_F(RewriteLogTest, SurvivesBeingKilled) {
  Add(20, 1h);
  machine_.Kill();
  Start();
  Add(2, 1h, "globex");
  EXPECT_EQ(Read(), Latest(22));
  EXPECT_THAT(Read("globex"), ElementsAre(20, 21));
}

TEST_F(RewriteLogTest, APowerLossTakesOnlyTheLastRows) {
  for (int loss = 0; loss < 10; ++loss) {
    Add(2, 1h);
    const std::vector<std::uint32_t> before = Read();
    for (int i = 0; i < 3; ++i) {
      log_->Add({"acme", "a", {.slice = added_++, .finished = world_.WallTime(), .interval = 1h}});
      world_.RunFor(30ms);
    }
    machine_.LosePower();
    Start();
    EXPECT_THAT(Read(), testing::IsSupersetOf(std::span(before).first(before.size() - 1)));
  }
}

TEST_F(RewriteLogTest, KeepsTwelveIntervalsAndLittleMore) {
  Add(200, 2s);
  const std::vector<std::uint32_t> kept = Read();
  EXPECT_EQ(kept, Latest(kept.size()));
  EXPECT_GE(kept.size(), 24);
  EXPECT_LT(kept.size(), 45);
}

TEST_F(RewriteLogTest, IsBounded) {
  Add(500, 1h);
  EXPECT_EQ(world_.Run(machine_.disk().List("rewrites"))->size(), 20);
  EXPECT_EQ(Read().back(), 499);
}

}  // namespace
}  // namespace neap::host
