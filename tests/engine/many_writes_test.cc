// A transaction with very many writes is taken in over several turns of the loop, and is still
// atomic.
#include <gtest/gtest.h>

#include "engine/writes.h"
#include "tests/engine/rig.h"

namespace neap::engine {
namespace {

constexpr std::size_t kKeys = 4 * kWritesAtOnce;

std::string KeyOf(std::size_t number) { return fmt::format("{:06}", number); }

class ManyWrites : public testing::Test {
 protected:
  Task<> PutAll(std::string value) {
    EXPECT_TRUE(
        co_await rig_.Serve(db_, {.writes = true}, [&](Transaction& transaction) -> Task<Result<>> {
          for (std::size_t key = 0; key < kKeys; ++key)
            transaction.Put(0, KeyOf(key), value, std::nullopt);
          co_return {};
        }));
  }
  // Reads the first and the last key, with a rest between. It fails if they differ.
  Task<> ReadEnds(int turns) {
    const Result<> read =
        co_await rig_.Serve(db_, {}, [&](Transaction& transaction) -> Task<Result<>> {
          co_await Turns(turns);
          NEAP_CO_LET(const auto first, co_await transaction.Get(0, KeyOf(0)));
          NEAP_CO_LET(const Page last, co_await transaction.Scan(0, {KeyOf(kKeys - 1)}, 1,
                                                                 Contents::kKeysAndValues));
          const std::string_view other = last.items.empty() ? "" : last.items[0].value.view();
          if ((first ? first->bytes.view() : "") == other) co_return {};
          co_return Fail(ErrorKind::kInvalid, "it saw half");
        });
    EXPECT_TRUE(read) << turns << ": " << read.error().message;
  }
  Task<> Turns(int count) {
    for (; count > 0; --count) co_await io::Yield(rig_.host().runtime());
  }
  Task<> After(int turns, Task<> task) {
    co_await Turns(turns);
    co_await task;
  }
  void RunTogether(std::vector<Task<>> tasks) {
    Scope scope;
    for (Task<>& task : tasks) scope.Spawn(std::move(task));
    rig_.world.RunFor(10s);
    EXPECT_TRUE(scope.empty());
  }

  Rig rig_{{}};
  Stored& db_ = rig_.Create({});
};

TEST_F(ManyWrites, AreTakenInAFewAtATime) {
  std::size_t most_bytes = 0;
  const auto watch = [&]() -> Task<> {
    for (std::size_t turn = 0, before = 0; turn < 100; ++turn) {
      const std::size_t now = rig_.engine(db_).memory_bytes();
      most_bytes = std::max(most_bytes, now - std::min(now, std::exchange(before, now)));
      co_await Turns(1);
    }
  };
  std::vector<Task<>> tasks;
  tasks.push_back(watch());
  tasks.push_back(PutAll("v"));
  RunTogether(std::move(tasks));
  EXPECT_GT(most_bytes, 0);
  EXPECT_LT(most_bytes, rig_.engine(db_).memory_bytes() / 4);
}

TEST_F(ManyWrites, AreSeenWholeByReadersThatBeganBeforeOrMeanwhile) {
  for (const char* value : {"first", "second"}) {
    std::vector<Task<>> tasks;
    for (int turns = 0; turns < 50; turns += 3) {
      tasks.push_back(ReadEnds(turns));
      tasks.push_back(After(turns, ReadEnds(0)));
    }
    tasks.push_back(After(2, PutAll(value)));
    RunTogether(std::move(tasks));
    EXPECT_EQ(rig_.Get(db_, KeyOf(kKeys - 1)).value(), value);
  }
}

TEST_F(ManyWrites, ComeBeforeALaterWriteAndAreFlushedWhole) {
  const auto put = [&]() -> Task<> {
    EXPECT_TRUE(co_await rig_.Put(db_, KeyOf(kKeys - 1), "later"));
  };
  const auto flush = [&]() -> Task<> { EXPECT_TRUE(co_await rig_.engine(db_).Flush()); };
  std::vector<Task<>> tasks;
  tasks.push_back(PutAll("v"));
  tasks.push_back(After(3, flush()));
  tasks.push_back(After(5, put()));
  RunTogether(std::move(tasks));
  rig_.StopHost();
  rig_.StartHost();
  EXPECT_EQ(rig_.Get(db_, KeyOf(kKeys - 2)).value(), "v");
  EXPECT_EQ(rig_.Get(db_, KeyOf(kKeys - 1)).value(), "later");
}

// They are indexed once more, in the memtable that was to be flushed.
TEST_F(ManyWrites, ThatCameDuringAFailedFlushAreTakenInAFewAtATimeToo) {
  ASSERT_TRUE(rig_.world.Run(rig_.Put(db_, KeyOf(0), "old")));
  Semaphore::Permit hold = rig_.world.Run(rig_.copy(db_).HoldEdits());
  Scope scope;
  std::optional<Result<>> flushed;
  const auto flush = [&]() -> Task<> { flushed = co_await rig_.engine(db_).Flush(); };
  scope.Spawn(flush());
  rig_.world.RunFor(1s);
  rig_.world.Run(PutAll("new"));
  rig_.world.RunFor(1s);

  // The flush fails as it hands this task the permit.
  std::size_t turns = 0;
  const auto watch = [&]() -> Task<> {
    const Semaphore::Permit again = co_await rig_.copy(db_).HoldEdits();
    rig_.copy(db_).commit_failure_chance = 0;
    scope.Spawn(ReadEnds(3));
    scope.Spawn(After(5, [](Task<Result<>> put) -> Task<> {
      EXPECT_TRUE(co_await put);
    }(rig_.Put(db_, KeyOf(1), "newer"))));
    for (; !flushed.has_value(); ++turns) co_await Turns(1);
  };
  scope.Spawn(watch());
  rig_.copy(db_).commit_failure_chance = 1;
  hold = {};
  rig_.world.RunFor(10s);
  EXPECT_TRUE(scope.empty());
  EXPECT_FALSE(flushed.value());
  EXPECT_GE(turns, 2 * kKeys / kWritesAtOnce);

  rig_.Flush(db_);
  EXPECT_EQ(rig_.Get(db_, KeyOf(0)).value(), "new");
  EXPECT_EQ(rig_.Get(db_, KeyOf(1)).value(), "newer");
  EXPECT_EQ(rig_.Get(db_, KeyOf(kKeys - 1)).value(), "new");
}

}  // namespace
}  // namespace neap::engine
