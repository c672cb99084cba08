// Bugs 30.24 and 30.126: what a block or a script publishes outside the first partition.
#include "admin/splitting.h"
#include "base/rare.h"
#include "tests/admin/routed.h"

namespace neap::admin {
namespace {

using testing::ElementsAre;
using testing::StartsWith;

constexpr const char* kCount =
    "local n = redis.call('INCR', KEYS[1]) redis.call('PUBLISH', 'news', n) return n";

std::string News(const auto& text) { return fmt::format("[message news {}]", text); }

class PartitionMessagesTest : public RoutedTest {
 protected:
  void SetUp() override {
    CreateRequest request = Big();
    request.settings.interval = Rig::kInterval;
    ASSERT_EQ(Create(request), "");
    while (LeaderOf(source) == LeaderOf(0)) --source;
    key = KeyIn(source);
    subscriber.emplace(rig, app, LeaderOf(0), "big");
    ASSERT_EQ(subscriber->Do({"SUBSCRIBE", "news"}), "[subscribe news 1]");
  }

  // The first partition takes no write while it lives.
  Semaphore::Permit StallFirst() {
    const DbId first = Records()[0].id;
    return world.Run(rig.replicas(LeaderOf(0), first).PrimaryOf(first)->engine()->HoldWrites());
  }

  std::string CountAndPublish(host::Tenant& tenant, const std::string& text) const {
    return Pipe(tenant, {{"MULTI"}, {"INCR", key}, {"PUBLISH", "news", text}, {"EXEC"}}).back();
  }

  // Clients on all hosts run kCount at once, for so long. Returns how often.
  int CountEverywhere(Duration length, const std::string& counter) {
    std::deque<host::Tenant> tenants;
    for (std::size_t host = 0; host < Rig::kHosts; ++host)
      tenants.emplace_back(rig, app, host, "big");
    int count = 0;
    for (const Duration end = world.elapsed() + length; world.elapsed() < end;) {
      for (host::Tenant& tenant : tenants) tenant.Send({"EVAL", kCount, "1", counter});
      for (host::Tenant& tenant : tenants) count += tenant.Receive().starts_with('-') ? 0 : 1;
    }
    return count;
  }

  std::uint32_t source = kPartitions - 1;  // Another host leads it than the first.
  std::string key;
  std::optional<host::Tenant> subscriber;
};

TEST_F(PartitionMessagesTest, TheyComeInTheOrderOfTheirCommits) {
  const int count = CountEverywhere(1s, key);
  ASSERT_GT(count, 100);
  for (int number = 1; number <= count; ++number) ASSERT_EQ(subscriber->Receive(), News(number));
  EXPECT_EQ(subscriber->Receive(1s), "(silence)");
}

TEST_F(PartitionMessagesTest, ThoseOfAChildComeAfterItsParents) {
  const std::vector<SlotSet> before = Records()[0].partitioning.value().slots;
  rig.Must(ChangePartitions(Operator(), "big", {.count = kPartitions + 1}));
  // Whichever is split next, its last slot leaves.
  Words keys;
  for (int i = 0; keys.size() < kPartitions - 1; ++i) {
    const HashSlot slot = SlotOf(std::to_string(i));
    const SlotSet& share = before[keys.size() + 1];
    if (share.Contains(slot) && !share.Contains(slot + 100)) keys.push_back(std::to_string(i));
  }
  std::deque<host::Tenant> publishers;
  const auto publish = [&](int round) {
    for (const std::string& each : keys) {
      host::Tenant& publisher = publishers.emplace_back(rig, app, round, "big");
      publisher.Send({"EVAL", "redis.call('PUBLISH', 'news', ARGV[1])", "1", each,
                      fmt::format("{}:{}", each, round)});
      world.RunFor(100ms);
    }
  };
  const std::uint64_t inherited = rare_count<"host: a child sends on its parent's messages">;
  Semaphore::Permit stall = StallFirst();
  publish(1);
  rig.desk().Spawn([](auto split) -> Task<> {
    std::ignore = co_await std::move(split);
  }(ChangePartitions(Operator(), "big", {.count = kPartitions + 3})));
  world.RunFor(8s);
  publish(2);
  stall.reset();
  std::map<std::string, std::string> rounds;
  for (std::size_t i = 0; i < 2 * keys.size(); ++i) {
    const std::string text = Items(subscriber->Receive()).back();
    rounds[text.substr(0, text.find(':'))] += text.back();
  }
  for (const std::string& each : keys) EXPECT_EQ(rounds[each], "12") << each;
  EXPECT_EQ(subscriber->Receive(5s), "(silence)");
  EXPECT_GT(rare_count<"host: a child sends on its parent's messages">, inherited);
}

class PartitionMessagesInACrashTest : public PartitionMessagesTest,
                                      public testing::WithParamInterface<int> {};

TEST_P(PartitionMessagesInACrashTest, OneIsHeardOnceIfItCommitsAsItsPrimaryAndItsClientsHostDie) {
  const std::size_t doomed = LeaderOf(source);
  host::Tenant tenant = Connect(doomed);
  tenant.Send({"EVAL", kCount, "1", key});
  world.RunFor(GetParam() * 500us);
  rig.machine(doomed).Kill();
  world.RunFor(3s);
  host::Tenant reader = Connect(LeaderOf(0));
  if (reader.Do({"INCRBY", key, "0"}) != "0") EXPECT_EQ(subscriber->Receive(), News(1));
  EXPECT_EQ(subscriber->Receive(1s), "(silence)");
}

INSTANTIATE_TEST_SUITE_P(AtEachStep, PartitionMessagesInACrashTest, testing::Range(0, 16));

TEST_F(PartitionMessagesTest, AClientGetsItsJobThoughItsMessageHasToWait) {
  host::Tenant tenant = Connect(LeaderOf(source));
  ASSERT_EQ(tenant.Do({"RPUSH", key, "first", "second"}), "2");
  Semaphore::Permit stall = StallFirst();
  EXPECT_THAT(
      Pipe(tenant, {{"LPOP", key}, {"MULTI"}, {"LPOP", key}, {"PUBLISH", "news", "1"}, {"EXEC"}}),
      ElementsAre("first", "OK", "QUEUED", "QUEUED", "[second 0]"));
  EXPECT_EQ(tenant.Do({"INCR", KeyIn(source == 1 ? 2 : 1)}), "1");
  EXPECT_THAT(tenant.Do({"PUBLISH", "news", "refused"}), StartsWith("-TRYAGAIN"));
  stall.reset();
  EXPECT_EQ(tenant.Do({"PUBLISH", "news", "2"}), "1");
  EXPECT_EQ(subscriber->Receive(), News(1));
  EXPECT_EQ(subscriber->Receive(), News(2));
}

TEST_F(PartitionMessagesTest, SubscribersAreClosedIfOneHasExpiredUnsent) {
  const auto stop_source = [&, id = Records()[source].id](std::vector<std::uint64_t> rewinds) {
    rig.Must(Operator().catalog().Update(id, [rewinds](catalog::Database& record) {
      record.archiving.stopped_by = rewinds;
      return Result<>();
    }));
  };
  host::Tenant tenant = Connect(LeaderOf(source));
  Semaphore::Permit stall = StallFirst();
  host::Tenant other = Connect(0);
  tenant.Send({"EVAL", kCount, "1", key});
  world.RunFor(100ms);
  other.Send({"EVAL", "redis.call('PUBLISH', 'news', ARGV[1])", "1", key, "never heard"});
  world.RunFor(100ms);
  // It can't delete the first from its outbox, and so does not go on to the second.
  stop_source({1});
  world.RunFor(100ms);
  stall.reset();
  ASSERT_EQ(tenant.Receive(), "1");
  ASSERT_EQ(subscriber->Receive(), News(1));
  // A host ends a stop that lasts.
  for (std::uint64_t rewind = 2; rewind * 1s < 1min + Rig::kPurgeBound + 5s; ++rewind) {
    stop_source({rewind});
    world.RunFor(1s);
  }
  EXPECT_THAT(rig.Search("never heard"), testing::IsEmpty());
  ASSERT_EQ(subscriber->Do({"PING"}), "[pong ]");
  stop_source({});
  EXPECT_EQ(subscriber->Receive(), "(closed)");

  host::Tenant later = Connect(0);
  ASSERT_EQ(later.Do({"SUBSCRIBE", "news"}), "[subscribe news 1]");
  EXPECT_THAT(CountAndPublish(tenant, "heard"), StartsWith("[2 "));
  EXPECT_EQ(later.Receive(), News("heard"));
}

TEST_F(PartitionMessagesTest, OneThatNobodyWantedIsPurgedAsIfItHadBeenDeleted) {
  host::Tenant tenant = Connect(0);
  ASSERT_EQ(
      Pipe(tenant, {{"MULTI"}, {"INCR", key}, {"PUBLISH", "other", "a secret"}, {"EXEC"}}).back(),
      "[1 0]");
  world.RunFor(Rig::kPurgeBound + 1s);
  EXPECT_THAT(rig.Search("a secret"), testing::IsEmpty());
}

}  // namespace
}  // namespace neap::admin
