// Bugs 30.25 and 30.32: the clients that wait at a key keep their places as that goes to a child.
#include "admin/splitting.h"
#include "tests/admin/routed.h"

namespace neap::admin {
namespace {

using testing::ElementsAre;

class BlockedThroughSplitsTest : public RoutedTest {
 protected:
  void SetUp() override {
    ASSERT_EQ(Create({.names = {"big"}, .password = "secret", .partitions = 1}), "");
    const catalog::Database parent = Records()[0];
    while (std::ranges::count(catalog::Members(parent), far, NumberOf) > 0) ++far;
    near = NumberOf(parent.config.primary);
    parent_id = parent.id;
    rig.machine(far).network().conditions().latency = {20ms, 20ms};
    producer.emplace(rig, app, near, "big");
  }

  void Block(std::size_t host) {
    workers.emplace_back(rig, app, host, "big").Send({"BLPOP", key, "0"});
    world.RunFor(400ms);
  }

  // Returns as the parent gives the key up, so that what is sent next is among the child's first.
  void BeginSplit() {
    SplitUntil(
        [](const replication::History& parent) { return parent.manifest().cession.has_value(); });
  }

  void SplitUntil(const std::function<bool(const replication::History&)>& reached) {
    rig.desk().Spawn([](auto split) -> Task<> {
      std::ignore = co_await std::move(split);
    }(ChangePartitions(Operator(), "big", {.count = 2})));
    const replication::Store& parent = rig.replicas(near, parent_id).Find(parent_id)->store();
    ASSERT_TRUE(world.RunUntil([&] { return reached(parent.history()); }));
  }

  NodeName Follower() {
    const catalog::Config config = Records()[0].config;
    return config.in_sync[config.in_sync[0] == config.primary ? 1 : 0];
  }

  [[nodiscard]] std::string Popped(const std::string& job) const {
    return fmt::format("[{} {}]", key, job);
  }

  const std::string key = KeyIn(kPartitions - 1);
  std::size_t far = 0;  // It is the last to find the child.
  std::size_t near = 0;
  DbId parent_id{};
  std::optional<host::Tenant> producer;
  std::deque<host::Tenant> workers;
};

TEST_F(BlockedThroughSplitsTest, TheyAreServedBeforeTheNextCommand) {
  Block(far);
  BeginSplit();
  EXPECT_THAT(Pipe(*producer, {{"RPUSH", key, "job"}, {"DEL", key}}), ElementsAre("1", "0"));
  EXPECT_EQ(workers[0].Receive(), Popped("job"));
}

TEST_F(BlockedThroughSplitsTest, TheyAreServedInTheOrderThatTheyBeganToWait) {
  for (const std::size_t host : {far, near, far, near}) Block(host);
  BeginSplit();
  for (int job = 0; job < 4; ++job) producer->Send({"RPUSH", key, std::to_string(job)});
  for (int job = 0; job < 4; ++job) EXPECT_EQ(workers[job].Receive(), Popped(std::to_string(job)));
}

TEST_F(BlockedThroughSplitsTest, AShortLivedPushThatAnotherTookFailsNone) {
  for (const std::size_t host : {near, near, far}) Block(host);
  ASSERT_EQ(Pipe(*producer, {{"MULTI"}, {"RPUSH", key, "1"}, {"PEXPIRE", key, "50"}, {"EXEC"}})[3],
            "[1 1]");
  ASSERT_EQ(workers[0].Receive(), Popped("1"));
  BeginSplit();
  world.RunFor(2s);
  ASSERT_EQ(producer->Do({"RPUSH", key, "2", "3"}), "2");
  EXPECT_EQ(workers[1].Receive(), Popped("2"));
  EXPECT_EQ(workers[2].Receive(), Popped("3"));
}

TEST_F(BlockedThroughSplitsTest, OneGetsWhatItWasOwedThoughThatHasExpired) {
  Block(far);
  // The last flush then comes after the expiry, and drops it.
  for (const NodeName& host : catalog::Members(Records()[0])) {
    if (NumberOf(host) != near)
      rig.machine(NumberOf(host)).network().conditions().latency = {3ms, 3ms};
  }
  SplitUntil([&](const replication::History& parent) {
    return parent.last().index > parent.committed() && parent.at(parent.last().index).is_edit &&
           EditOf(parent.at(parent.last().index)).cession;
  });
  // It comes between that edit and its commit.
  EXPECT_EQ(Pipe(*producer, {{"MULTI"}, {"RPUSH", key, "1"}, {"PEXPIRE", key, "1"}, {"EXEC"}})[3],
            "[1 1]");
  EXPECT_EQ(workers[0].Receive(), Popped("1"));
}

// Bug 31.100. A split is followed by moves.
TEST_F(BlockedThroughSplitsTest, AShortLivedPushThatAnotherTookFailsNoneInAMove) {
  for (const std::size_t host : {near, near, far}) Block(host);
  ASSERT_EQ(Pipe(*producer, {{"MULTI"}, {"RPUSH", key, "1"}, {"PEXPIRE", key, "50"}, {"EXEC"}})[3],
            "[1 1]");
  ASSERT_EQ(workers[0].Receive(), Popped("1"));
  rig.Must(MoveDatabase(Operator(), "big:0", Follower()));
  world.RunFor(2s);
  ASSERT_EQ(producer->Do({"RPUSH", key, "2", "3"}), "2");
  EXPECT_EQ(workers[1].Receive(), Popped("2"));
  EXPECT_EQ(workers[2].Receive(), Popped("3"));
}

// It has not been told who waits, and so must suppose that anyone does.
TEST_F(BlockedThroughSplitsTest, TheyAreServedFirstIfTheParentsPrimaryDiesMeanwhile) {
  Block(far);
  host::Tenant other = Connect(NumberOf(Follower()));
  BeginSplit();
  rig.machine(near).Kill();
  EXPECT_THAT(Pipe(other, {{"RPUSH", key, "job"}, {"DEL", key}}), ElementsAre("1", "0"));
  EXPECT_EQ(workers[0].Receive(), Popped("job"));
}

}  // namespace
}  // namespace neap::admin
