// Queues whose producers and blocked workers never rest, where hosts are 3 ms apart.
#include <gmock/gmock.h>

#include <list>
#include <set>

#include "tests/host/tenant.h"

namespace neap::host {
namespace {

using Command = std::vector<std::string>;
using Kind = redis::Reply::Kind;

constexpr std::size_t kForwarder = 3;

class BusyQueue : public testing::Test {
 protected:
  BusyQueue() {
    for (std::size_t host = 0; host < 4; ++host) {
      Options options = cluster_.OptionsOf(host);
      options.memory_bytes = options.cache_bytes = 64 * kMiB;
      cluster_.machine(host).Kill();
      cluster_.machine(host).network().conditions().latency = {1400us, 1600us};
      cluster_.Start(host, options);
    }
    cluster_.Change([](catalog::Database& record) {
      record.settings.interval = 20min;
      record.settings.slice_bytes = 32 * kMiB;
    });
    EXPECT_TRUE(cluster_.Settle());
    world_.RunFor(10s);
  }

  Task<> Repeat(std::size_t host, std::function<Command()> command,
                std::function<void(const redis::Reply&)> on_reply) {
    redis::Client client(laptop_.runtime(), laptop_.network(), fmt::format("host-{}:1", host));
    NEAP_CHECK(co_await client.LogIn("acme", "secret", 15s));
    for (Command words; !(words = command()).empty();) {
      const Duration sent = world_.elapsed();
      client.Send(std::vector<std::string_view>(words.begin(), words.end()));
      const Result<redis::Reply> reply = co_await client.Receive(15s);
      NEAP_CHECK(reply);
      EXPECT_NE(reply->kind, Kind::kError) << reply->text;
      if (words.back() == "job") slowest_push_ = std::max(slowest_push_, world_.elapsed() - sent);
      on_reply(*reply);
    }
  }
  void StartWorkers(int count, const Command& pop, std::size_t host = kForwarder) {
    const auto on_reply = [this](const redis::Reply& reply) {
      taken_ += reply.kind != Kind::kNull;
    };
    while (count-- > 0) workers_.Spawn(Repeat(host, [pop] { return pop; }, on_reply));
    world_.RunFor(500ms);
  }
  void StartProducers(int count, const Command& push, std::size_t host = kForwarder) {
    producing_ = true;
    const auto next = [this, push] { return producing_ ? push : Command{}; };
    const auto on_reply = [this](const redis::Reply& reply) {
      ++pushed_;
      lengths_.insert(reply.integer);
    };
    while (count-- > 0) producers_.Spawn(Repeat(host, next, on_reply));
    world_.RunFor(500ms);
  }
  void StopProducers() {
    producing_ = false;
    ASSERT_TRUE(world_.RunUntil([&] { return producers_.empty(); }));
  }

  int PushedInASecond() {
    const int before = pushed_;
    world_.RunFor(1s);
    return pushed_ - before;
  }
  // Bug 25.30. The producers must go nearly as fast as they do where nobody is blocked.
  void ExpectFullSpeed(int producers, const Command& push, int workers, const Command& pop,
                       std::size_t workers_host = kForwarder) {
    Command elsewhere = push;
    elsewhere[1] = "elsewhere";
    StartProducers(producers, elsewhere);
    const int unhindered = PushedInASecond();
    StopProducers();
    pushed_ = 0;
    lengths_.clear();

    StartWorkers(workers, pop, workers_host);
    StartProducers(producers, push);
    EXPECT_GT(PushedInASecond(), 0.9 * unhindered);
    StopProducers();
    world_.RunFor(1s);
    EXPECT_EQ(taken_, pushed_);
  }

  const Command push_{"LPUSH", "q", "job"};
  const Command pop_{"BRPOP", "q", "0"};
  Cluster cluster_{4};
  sim::World& world_ = cluster_.world();
  sim::Machine& laptop_ = world_.AddMachine("laptop");
  bool producing_ = false;
  int pushed_ = 0;
  int taken_ = 0;
  std::set<std::int64_t> lengths_;  // That the pushes were told.
  Duration slowest_push_{};
  Scope workers_;
  Scope producers_;
};

TEST_F(BusyQueue, EachJobIsTakenBeforeTheNextIsPushedAndYetNoPushWaits) {
  ExpectFullSpeed(16, push_, 50, pop_);
  EXPECT_THAT(lengths_, testing::ElementsAre(1));
}

TEST_F(BusyQueue, SoItIsWithFarMoreWorkersThanAreNeeded) {
  ExpectFullSpeed(16, push_, 1000, pop_);
  EXPECT_THAT(lengths_, testing::ElementsAre(1));
}

TEST_F(BusyQueue, OrWithFewer) { ExpectFullSpeed(40, push_, 50, pop_); }

TEST_F(BusyQueue, OrWithWorkersAtThePrimaryThatMoveTheirJobs) {
  ExpectFullSpeed(16, push_, 50, {"BLMOVE", "q", "taken", "RIGHT", "LEFT", "0"}, 0);
}

TEST_F(BusyQueue, OrWithTheConsumersOfAStream) {
  ASSERT_EQ(cluster_.Do(0, {"XGROUP", "CREATE", "q", "g", "$", "MKSTREAM"}), "OK");
  ExpectFullSpeed(
      16, {"XADD", "q", "*", "is", "job"}, 500,
      {"XREADGROUP", "GROUP", "g", "c", "COUNT", "1", "BLOCK", "0", "STREAMS", "q", ">"});
}

// Its try is at the primary as it closes, and the push is sent just after its host has seen that.
TEST_F(BusyQueue, AWorkerThatHasJustClosedTakesNoJob) {
  Tenant producer(cluster_, laptop_, 0);
  StartWorkers(50, pop_);
  StartProducers(16, push_);
  for (const std::size_t host : {0, 1, 3}) {
    // Its own queue is not busy, but it stays for the sake of the other.
    std::optional<Tenant> worker(std::in_place, cluster_, laptop_, host);
    worker->Send({"BRPOP", "own", "q", "0"});
    world_.RunFor(12ms);
    worker.reset();
    world_.RunFor(1ms);
    EXPECT_EQ(producer.Do({"LPUSH", "own", "job"}), "1");
    world_.RunFor(1s);
    EXPECT_EQ(producer.Do({"RPOP", "own"}), "job") << host;
  }
  StopProducers();
  world_.RunFor(1s);
  EXPECT_EQ(taken_, pushed_);
}

TEST_F(BusyQueue, AWorkersTimeRunsOutThoughItsTryIsAtThePrimary) {
  StartWorkers(50, pop_);
  StartProducers(16, push_);
  Tenant worker(cluster_, laptop_, kForwarder);
  producing_ = false;
  worker.Send({"BRPOP", "q", "0.05"});
  EXPECT_EQ(worker.Receive(200ms), "(nil)");
}

// Bug 26.10. Nothing else renews its host's link, and a try whose fence closed would lose its
// place.
TEST_F(BusyQueue, AWorkerOfAnIdleHostIsServedFirstAllThroughItsStay) {
  Tenant producer(cluster_, laptop_, 0);
  Tenant worker(cluster_, laptop_, kForwarder);
  StartWorkers(20, pop_, 0);
  cluster_.machine(kForwarder).network().conditions().latency = {1ms, 30ms};
  for (Duration wait = 70ms; wait < 130ms; wait += 500us) {
    StartProducers(8, push_, 0);
    producing_ = false;
    worker.Send({"BRPOP", "own", "q", "1"});
    world_.RunFor(wait);
    producer.Send({"LPUSH", "own", "job"});
    producer.Send({"DEL", "own"});
    EXPECT_EQ(worker.Receive(), "[own job]") << ToSeconds(wait);
    EXPECT_EQ(producer.Receive(), "1");
    producer.Receive();
  }
}

// A try that is turned away comes back as a new one, so no turn must be kept for it.
TEST_F(BusyQueue, AMoveLosesNoJobAndLeavesNoPlaceBehind) {
  StartWorkers(50, pop_);
  StartProducers(16, push_);
  slowest_push_ = {};
  cluster_.Change([](catalog::Database& record) { std::swap(record.wanted[0], record.wanted[1]); });
  ASSERT_TRUE(cluster_.Settle());
  world_.RunFor(1s);
  StopProducers();
  world_.RunFor(1s);
  EXPECT_LT(slowest_push_, 400ms);
  EXPECT_EQ(taken_, pushed_);
}

}  // namespace
}  // namespace neap::host
