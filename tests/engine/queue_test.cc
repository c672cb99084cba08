// The way to a queue's head does not grow with the jobs that went before.
#include <gtest/gtest.h>

#include "engine/members.h"
#include "tests/engine/rig.h"

namespace neap::engine {
namespace {

std::string Job(std::uint64_t number) { return fmt::format("job{:08}", number); }

class QueueTest : public testing::Test {
 protected:
  struct Head {
    std::string key;
    std::uint64_t dead_keys = 0;
  };

  void Put(std::uint64_t first, std::uint64_t end, std::optional<Expiry> expiry = {}) {
    ASSERT_TRUE(rig_.Write(db_, [&](Transaction& transaction) {
      for (std::uint64_t job = first; job < end; ++job) transaction.Put(0, Job(job), "v", expiry);
    }));
  }
  void Delete(std::uint64_t first, std::uint64_t end) {
    ASSERT_TRUE(rig_.Write(db_, [&](Transaction& transaction) {
      for (std::uint64_t job = first; job < end; ++job) transaction.Delete(0, Job(job));
    }));
  }
  // `before` runs in the same transaction, which then fails, so that it logs nothing.
  Head Peek(const std::function<void(Transaction&)>& before = [](Transaction&) {}) {
    Head head;
    const auto body = [&](Transaction& transaction) -> Task<Result<>> {
      before(transaction);
      for (std::optional<std::string> next = ""; next && head.key.empty();) {
        NEAP_CO_LET(const Page page, co_await transaction.Scan(0, {*next}, 1, Contents::kKeys));
        if (!page.items.empty()) head.key = page.items[0].key.view();
        head.dead_keys += page.dead_keys;
        next = page.next;
      }
      co_return Fail(ErrorKind::kInvalid, "only looking");
    };
    EXPECT_FALSE(rig_.world.Run(rig_.Serve(db_, {.writes = true}, body)));
    return head;
  }

  Rig rig_{{}};
  Stored& db_ = rig_.Create({});
};

TEST_F(QueueTest, DeadKeysArePassedOnceWhereverTheyLie) {
  Put(0, 30'000);
  rig_.Flush(db_);
  Delete(0, 10'000);
  rig_.Flush(db_);
  Delete(10'000, 20'000);
  EXPECT_EQ(Peek().dead_keys, 20'000);
  rig_.Flush(db_);
  for (std::uint64_t job = 20'000; job < 20'100; ++job) {
    const Head head = Peek();
    ASSERT_EQ(head.key, Job(job));
    ASSERT_LE(head.dead_keys, 16);
    Delete(job, job + 1);
  }
}

TEST_F(QueueTest, SoAreExpiredKeys) {
  Put(0, 1000, std::chrono::ceil<Expiry::duration>(rig_.world.WallTime() + 1s));
  Put(1000, 1001);
  rig_.world.RunFor(2s);
  EXPECT_EQ(Peek().dead_keys, 1000);
  EXPECT_EQ(Peek().dead_keys, 0);
}

TEST_F(QueueTest, ALookAtAFewMembersCostsLittleHoweverManyOthersWerePopped) {
  struct Tally : Meter {
    void Spend(std::size_t more) override { cost += more; }
    std::size_t cost = 0;
  };
  const std::string prefix = PrefixOf(CollectionId{1});
  const auto cost_of_look = [&] {
    const auto body = [&](Transaction& own) -> Task<Result<>> {
      NEAP_CO_LET(const Page page,
                  co_await own.Scan(own.hidden_family(), {prefix}, 17, Contents::kKeys));
      EXPECT_EQ(page.items.size(), 17);
      co_return {};
    };
    Tally tally;
    EXPECT_TRUE(rig_.world.Run(rig_.Serve(db_, {.meter = &tally}, body)));
    return tally.cost;
  };
  ASSERT_TRUE(rig_.Write(db_, [&](Transaction& own) {
    for (int i = 0; i < 20'000; ++i) own.Put(own.hidden_family(), prefix + Job(i), "v", {});
  }));
  rig_.Flush(db_);
  const std::size_t before = cost_of_look();
  ASSERT_TRUE(rig_.Write(db_, [&](Transaction& own) {
    for (int i = 0; i < 20'000; i += 2) own.Delete(own.hidden_family(), prefix + Job(i));
  }));
  cost_of_look();  // It puts the deletes in order, once.
  EXPECT_LT(cost_of_look(), 3 * before);
}

TEST_F(QueueTest, AJobThatIsPutBackIsFound) {
  Put(0, 1001);
  Delete(0, 1000);
  EXPECT_EQ(Peek().key, Job(1000));
  EXPECT_EQ(Peek([](Transaction& own) { own.Put(0, Job(7), "v", {}); }).key, Job(7));
  Put(500, 501);
  EXPECT_EQ(Peek().key, Job(500));
  Delete(500, 501);
  EXPECT_EQ(Peek().key, Job(1000));
}

TEST_F(QueueTest, DeletesThatAreNeverLoggedLeaveNoGap) {
  Put(0, 100);
  const auto clear = [](Transaction& own) {
    for (std::uint64_t job = 0; job < 99; ++job) own.Delete(0, Job(job));
  };
  EXPECT_EQ(Peek(clear).key, Job(99));
  EXPECT_EQ(Peek().key, Job(0));
}

}  // namespace
}  // namespace neap::engine
