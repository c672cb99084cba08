// Clients that were blocked at the last primary keep their places at the next, and nobody waits for
// clients that were not.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <list>

#include "tests/host/tenant.h"

namespace neap::host {
namespace {

using Command = std::vector<std::string>;

constexpr std::array kFormats{kOldestLiveFormat, kNewestFormat};

// Host 3 has no replica, and is further away than the others.
struct Story {
  explicit Story(Format format = Format::kV5, std::size_t hosts = 4)
      : cluster(hosts, 1, format < Format::kV6 ? 1 : Cluster::DefaultShards()) {
    for (std::size_t host = 0; host < hosts; ++host)
      cluster.machine(host).runtime().set_format(format);
    cluster.machine(0).network().ResetConnections();  // Its backups attach again, in that format.
    world.RunFor(3s);
    cluster.machine(3).network().conditions().latency = {10ms, 10ms};
  }

  Tenant& Connect(std::size_t host) { return clients.emplace_back(cluster, laptop, host); }
  Tenant& Block(std::size_t host) {
    Tenant& waiter = Connect(host);
    waiter.Send({"BLPOP", "q", "5"});
    world.RunFor(200ms);
    return waiter;
  }
  void Kill() { cluster.machine(0).Kill(); }
  void RestartReplicas() {
    for (const std::size_t host : {0, 1, 2}) cluster.machine(host).Kill();
    for (const std::size_t host : {1, 2}) cluster.Start(host);
    world.RunFor(200ms);
  }
  void Move() {
    cluster.Change(
        [](catalog::Database& record) { std::swap(record.wanted[0], record.wanted[1]); });
  }
  // Until the next primary has just begun to serve.
  void AwaitSuccessor() {
    const auto serves = [this](std::size_t host) {
      const replication::Primary* const primary = cluster.replica(host).primary();
      return primary != nullptr && primary->serving();
    };
    for (int i = 0; i < 10'000 && !serves(1) && !serves(2); ++i) world.RunFor(1ms);
    ASSERT_TRUE(serves(1) || serves(2));
  }
  Duration TimeTwice(const Command& command) {
    const Duration began = world.elapsed();
    for (int i = 0; i < 2; ++i) EXPECT_FALSE(client.Do(command).starts_with('-'));
    return world.elapsed() - began;
  }

  Cluster cluster;
  sim::World& world = cluster.world();
  sim::Machine& laptop = world.AddMachine("laptop");
  std::list<Tenant> clients;
  Tenant& client = Connect(1);
};

TEST(ReturningWaiters, NoCommandPassesThemAtANewPrimary) {
  for (const Format format : kFormats) {
    for (const Command& next : {Command{"DEL", "q"}, Command{"LPOP", "q"}, Command{"FLUSHDB"}}) {
      Story story(format);
      Tenant& waiter = story.Block(3);
      story.Kill();
      story.world.RunFor(5ms);
      story.client.Send({"RPUSH", "q", "job"});
      story.client.Send(next);
      ASSERT_EQ(story.client.Receive(), "1");
      EXPECT_EQ(waiter.Receive(), "[q job]") << next.front();
    }
  }
}

TEST(ReturningWaiters, NorAtOneThatHasRestartedAndWasNotToldOfThem) {
  for (const Command& next : {Command{"DEL", "q"}, Command{"LPOP", "q"}, Command{"FLUSHDB"}}) {
    Story story;
    Tenant& waiter = story.Block(3);
    story.cluster.machine(3).runtime().Pause();
    story.RestartReplicas();
    story.AwaitSuccessor();
    Tenant& client = story.Connect(1);
    ASSERT_EQ(client.Do({"RPUSH", "q", "job"}), "1");
    client.Send(next);
    story.world.RunFor(50ms);
    story.cluster.machine(3).runtime().Resume();
    EXPECT_EQ(waiter.Receive(), "[q job]") << next.front();
  }
}

// Bug 31.1.
TEST(ReturningWaiters, ANullCoversAWholeTimeoutThoughTheFirstTryWasHeldUp) {
  Story story(kNewestFormat);
  Tenant& waiter = story.Connect(3);
  ASSERT_EQ(waiter.Do({"EXISTS", "s"}), "0");
  story.cluster.machine(3).network().Cut(story.cluster.machine(0).network());
  waiter.Send({"XREAD", "BLOCK", "1000", "STREAMS", "s", "$"});
  story.world.RunFor(250ms);
  ASSERT_EQ(story.client.Do({"XADD", "s", "1-1", "f", "v"}), "1-1");
  const Duration added = story.world.elapsed();
  story.world.RunFor(150ms);
  story.cluster.machine(3).network().HealAll();
  ASSERT_EQ(waiter.Receive(), "(nil)");
  EXPECT_GE(story.world.elapsed() - added, 1s);
}

TEST(ReturningWaiters, NorAfterAMove) {
  for (const Format format : kFormats) {
    for (const std::size_t host : {0, 2, 3}) {
      Story story(format);
      Tenant& waiter = story.Block(host);
      story.Move();
      story.AwaitSuccessor();
      ASSERT_EQ(story.client.Do({"RPUSH", "q", "job"}), "1");
      EXPECT_EQ(story.client.Do({"DEL", "q"}), "0");
      EXPECT_EQ(waiter.Receive(), "[q job]") << host;
    }
  }
}

TEST(ReturningWaiters, APushThatIsReplayedKeepsTheirTurn) {
  Story story;
  Tenant& waiter = story.Block(3);
  story.cluster.machine(0).network().Cut(story.cluster.machine(3).network());
  story.world.RunFor(1500ms);
  ASSERT_EQ(story.client.Do({"RPUSH", "q", "job"}), "1");
  story.RestartReplicas();  // So the next primary knows of the push only from its log.
  EXPECT_EQ(story.Connect(1).Do({"DEL", "q"}), "0");
  EXPECT_EQ(waiter.Receive(), "[q job]");
}

TEST(ReturningWaiters, SoDoesOneThatWasFlushed) {
  Story story;
  Tenant& waiter = story.Block(3);
  story.cluster.machine(3).runtime().Pause();
  ASSERT_EQ(story.client.Do({"RPUSH", "q", "job"}), "1");
  const auto flush = [](engine::Engine& engine) { return engine.Flush(); };
  ASSERT_TRUE(story.world.Run(story.cluster.replica(0).primary()->Use(flush)));
  story.world.RunFor(10ms);
  story.Kill();
  story.AwaitSuccessor();
  story.cluster.machine(3).runtime().Resume();
  EXPECT_EQ(story.client.Do({"DEL", "q"}), "0");
  EXPECT_EQ(waiter.Receive(), "[q job]");
}

TEST(ReturningWaiters, TheyAreServedInTheOrderThatTheyBeganToWait) {
  for (const auto change : {&Story::Kill, &Story::Move}) {
    Story story;
    Tenant& far = story.Block(3);
    Tenant& near = story.Block(1);
    (story.*change)();
    story.AwaitSuccessor();
    ASSERT_EQ(story.client.Do({"RPUSH", "q", "a", "b"}), "2");
    EXPECT_EQ(far.Receive(), "[q a]");
    EXPECT_EQ(near.Receive(), "[q b]");
  }
}

TEST(ReturningWaiters, NobodyWaitsAtKeysWhereNobodyWasBlocked) {
  for (const auto change : {&Story::Kill, &Story::Move}) {
    Story story;
    story.Block(3);
    story.TimeTwice({"HINCRBY", "h", "f", "1"});
    (story.*change)();
    story.AwaitSuccessor();
    EXPECT_LT(story.TimeTwice({"HINCRBY", "h", "f", "1"}), 100ms);
  }
}

TEST(ReturningWaiters, NorForClientsThatHaveLeftOrDiedWithThePrimary) {
  Story story;
  story.Block(0);
  story.Block(3);
  story.clients.pop_back();
  story.world.RunFor(100ms);
  story.Kill();
  story.AwaitSuccessor();
  EXPECT_LT(story.TimeTwice({"RPUSH", "q", "job"}), 100ms);
}

TEST(ReturningWaiters, AMoveIsBrief) {
  Story story;
  story.Move();
  story.AwaitSuccessor();
  EXPECT_LT(story.TimeTwice({"HINCRBY", "h", "f", "1"}), 200ms);
}

// What the first of two waiters gets of `a` and `b`, if it is the later to come back.
std::string ShareOfFirst(void (Story::*change)()) {
  Story story(Format::kV5, 5);
  Tenant& first = story.Block(3);
  story.Block(4);
  story.cluster.machine(3).runtime().Pause();
  (story.*change)();
  story.AwaitSuccessor();
  EXPECT_EQ(story.Connect(1).Do({"RPUSH", "q", "a", "b"}), "2");
  story.world.RunFor(200ms);
  story.cluster.machine(3).runtime().Resume();
  return first.Receive();
}

TEST(ReturningWaiters, TheyKeepTheirOrderAtAPrimaryThatWasNotToldOfThem) {
  ASSERT_EQ(ShareOfFirst(&Story::Kill), "[q a]");
  const std::string share = ShareOfFirst(&Story::RestartReplicas);
  ASSERT_TRUE(share.starts_with("[q ")) << share;
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(share, "[q a]") << "bug 22.1", "bug 22.1");
}

TEST(ReturningWaiters, NobodyWaitsAtSuchAPrimaryIfNobodyWasBlocked) {
  Story story;
  story.RestartReplicas();
  story.AwaitSuccessor();
  Tenant& client = story.Connect(1);
  const Duration began = story.world.elapsed();
  for (const char* sum : {"1", "2"}) ASSERT_EQ(client.Do({"HINCRBY", "h", "f", "1"}), sum);
  const Duration took = story.world.elapsed() - began;
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(took, 100ms) << "bug 22.170", "bug 22.170");
}

// Over all the moments at which the reader's host may stop hearing the primary, which then dies.
int ReadersGivenALaterEntry(Format format) {
  int readers = 0;
  for (Duration delay = 0ms; delay < 40ms; delay += 2ms) {
    Story story(format);
    Tenant& reader = story.Connect(3);
    reader.Send({"XREAD", "BLOCK", "5000", "STREAMS", "s", "$"});
    story.world.RunFor(200ms);
    for (const char* id : {"1-1", "2-1"}) story.client.Send({"XADD", "s", id, "f", "v"});
    story.world.RunFor(delay);
    story.cluster.machine(0).network().Cut(story.cluster.machine(3).network());
    story.world.RunFor(30ms);
    story.cluster.machine(0).LosePower();
    if (reader.Receive() != "[[s [[1-1 [f v]]]]]") ++readers;
  }
  return readers;
}

TEST(ReturningWaiters, AReaderWhoseReplyWasLostIsGivenTheSameAgain) {
  EXPECT_EQ(ReadersGivenALaterEntry(Format::kV6), 0);
  const int readers = ReadersGivenALaterEntry(Format::kV5);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(readers, 0) << "bug 26.140", "bug 26.140");
}

}  // namespace
}  // namespace neap::host
