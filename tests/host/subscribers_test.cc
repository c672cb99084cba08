// A subscriber hears just the messages that it was counted for, or else its connection is closed.
#include <gmock/gmock.h>

#include <list>

#include "tests/host/every_clock.h"
#include "tests/host/tenant.h"

namespace neap::host {
namespace {

using ::testing::HasSubstr;
using ::testing::StartsWith;

class Subscribers : public ::testing::Test {
 protected:
  static constexpr std::size_t kForwarder = 3;

  Tenant& Connect(std::size_t host = kForwarder) {
    return clients_.emplace_back(cluster_, laptop_, host);
  }
  Tenant& Subscribe(const std::string& channel) {
    Tenant& client = Connect();
    EXPECT_EQ(client.Do({"SUBSCRIBE", channel}), "[subscribe " + channel + " 1]");
    return client;
  }
  std::string Publish(const std::string& channel, const std::string& text) {
    return cluster_.Do(0, {"PUBLISH", channel, text});
  }
  // The forwarder then hears of messages well after their publishers have been answered.
  void SlowTheForwarder() {
    cluster_.machine(kForwarder).network().conditions().latency = {20ms, 30ms};
  }

  void LeapAndPublish() {
    SetEveryClocksError(cluster_, 4, 10min);
    world_.RunFor(3s);  // Until the step is believed.
    ASSERT_EQ(Publish("news", "missed"), "0");
    SetEveryClocksError(cluster_, 4, 0s);
  }

  Cluster cluster_{4};
  sim::World& world_ = cluster_.world();
  sim::Machine& laptop_ = world_.AddMachine("laptop");
  std::list<Tenant> clients_;
};

// A transaction that is run again holds writers off, and meanwhile every wait ends at once.
TEST_F(Subscribers, TheirHostDoesNotSpinWhileWritersAreHeldOff) {
  ASSERT_EQ(Connect(0).Do({"SUBSCRIBE", "news"}), "[subscribe news 1]");
  int runs = 0;
  const auto body = [&](engine::Transaction& transaction) -> Task<Result<>> {
    NEAP_CO_TRY(co_await transaction.Get(0, "k"));
    co_await io::Sleep(cluster_.machine(0).runtime(), ++runs == 1 ? 100ms : 3s);
    transaction.Put(0, {.key = "k", .value = "late"});
    co_return {};
  };
  Scope slow;
  slow.Spawn([](auto serve) -> Task<> {
    (void)co_await serve;
  }(cluster_.replica(0).primary()->Serve({.writes = true}, body)));
  ASSERT_EQ(cluster_.Do(0, {"SET", "k", "v"}), "OK");
  const std::uint64_t most_events = world_.timeline().events_run() + 100'000;
  (void)world_.RunUntil(
      [&] { return slow.empty() || world_.timeline().events_run() > most_events; });
  EXPECT_EQ(runs, 2);
  EXPECT_TRUE(slow.empty());
}

TEST_F(Subscribers, OneWhoseHostWasFrozenMissesNothingOrIsClosed) {
  for (const Duration frozen : {25s, 35s, 70s}) {
    SCOPED_TRACE(ToSeconds(frozen));
    Tenant& subscriber = Subscribe("news");
    cluster_.machine(kForwarder).runtime().Pause();
    ASSERT_NE(Publish("news", "first"), "0");
    world_.RunFor(frozen);
    Publish("news", "second");
    cluster_.machine(kForwarder).runtime().Resume();
    EXPECT_EQ(subscriber.Receive(), frozen < 30s ? "[message news first]" : "(closed)");
  }
}

TEST_F(Subscribers, SoDoesOneWhoseHostsClocksStoodStill) {
  for (const Duration frozen : {10s, 35s, 70s}) {
    SCOPED_TRACE(ToSeconds(frozen));
    Tenant& subscriber = Subscribe("news");
    world_.RunFor(1s);
    cluster_.machine(kForwarder).runtime().PauseWithClocks();
    world_.RunFor(frozen == 70s ? 65s : 5s);
    Publish("news", "first");
    world_.RunFor(frozen == 70s ? 5s : frozen);
    cluster_.machine(kForwarder).runtime().Resume();
    EXPECT_EQ(subscriber.Receive(30s), frozen < 30s ? "[message news first]" : "(closed)");
  }
}

TEST_F(Subscribers, OneIsClosedIfALeapOfTheOnlyClockHasEndedItsSubscription) {
  for (std::size_t host = 1; host <= kForwarder; ++host) {
    cluster_.machine(host).Kill();
    Options options = cluster_.OptionsOf(host);
    options.self.peer = fmt::format("host-0:{}", 10 + host);  // One machine, so none outvotes it.
    cluster_.Start(host, options);
    world_.RunFor(20s);
  }
  world_.consensus().SetOwnClock(false);
  cluster_.MoveWorker("host-0:9");
  world_.RunFor(1s);
  Tenant& subscriber = Subscribe("news");
  world_.RunFor(1s);
  LeapAndPublish();
  EXPECT_EQ(subscriber.Receive(30s), "(closed)");
  Tenant& again = Subscribe("news");
  world_.RunFor(2min);
  ASSERT_EQ(Publish("news", "heard"), "1");
  EXPECT_EQ(again.Receive(), "[message news heard]");
}

// The fault comes as soon as the subscription is stored, before its host has heard so.
class NewSubscribers : public Subscribers, public ::testing::WithParamInterface<Format> {
 protected:
  Tenant& BeginToSubscribe() {
    cluster_.machine(kForwarder).runtime().set_format(GetParam());
    Tenant& subscriber = Connect();
    SlowTheForwarder();
    subscriber.Send({"SUBSCRIBE", "news"});
    const std::uint64_t& logged = cluster_.replicas(0).context().engines.counters.logged_bytes;
    EXPECT_TRUE(world_.RunUntil([&logged, before = logged] { return logged > before; }));
    return subscriber;
  }
  static std::string HeardAfterConfirmation(Tenant& subscriber) {
    const std::string first = subscriber.Receive(30s);
    return first == "[subscribe news 1]" ? subscriber.Receive(30s) : first;
  }
};

INSTANTIATE_TEST_SUITE_P(Formats, NewSubscribers,
                         ::testing::Values(kOldestLiveFormat, kNewestFormat));

TEST_P(NewSubscribers, OneIsClosedIfItsHostsClocksStoodStillForAMessagesLife) {
  Tenant& subscriber = BeginToSubscribe();
  cluster_.machine(kForwarder).runtime().PauseWithClocks();
  ASSERT_EQ(Publish("news", "missed"), "1");
  world_.RunFor(35s);
  cluster_.machine(kForwarder).runtime().Resume();
  EXPECT_EQ(HeardAfterConfirmation(subscriber), "(closed)");
}

TEST_P(NewSubscribers, OneIsClosedIfTheOnlyClockLeapt) {
  Tenant& subscriber = BeginToSubscribe();
  cluster_.machine(kForwarder).runtime().Pause();  // So that it has yet to confirm.
  LeapAndPublish();
  cluster_.machine(kForwarder).runtime().Resume();
  EXPECT_EQ(HeardAfterConfirmation(subscriber), "(closed)");
}

TEST_P(NewSubscribers, OneStaysIfNothingGoesWrong) {
  Tenant& subscriber = BeginToSubscribe();
  world_.RunFor(2min);
  ASSERT_EQ(Publish("news", "heard"), "1");
  EXPECT_EQ(HeardAfterConfirmation(subscriber), "[message news heard]");
}

TEST_F(Subscribers, AnOutageOfHalfAMinuteCostsNothingAndALongOneIsNotHidden) {
  Tenant& subscriber = Subscribe("news");
  for (const Duration outage : {29s, 70s}) {
    for (const std::size_t host : {0, 1, 2}) cluster_.machine(host).runtime().Pause();
    world_.RunFor(outage);
    for (const std::size_t host : {0, 1, 2}) cluster_.machine(host).runtime().Resume();
    EXPECT_THAT(Publish("news", "back"), ::testing::AnyOf("0", "1"));
    EXPECT_EQ(subscriber.Receive(), outage < 30s ? "[message news back]" : "(closed)");
  }
}

// A library that reconnects subscribes again by itself, but only once.
TEST_F(Subscribers, OneThatComesDuringAnOutageGetsNoAnswerUntilItCanHear) {
  Tenant& subscriber = Connect();
  ASSERT_EQ(subscriber.Do({"GET", "absent"}), "(nil)");
  for (const std::size_t host : {0, 1, 2}) cluster_.machine(host).runtime().Pause();
  subscriber.Send({"PING"});
  subscriber.Send({"SUBSCRIBE", "news"});
  EXPECT_EQ(subscriber.Receive(), "PONG");
  world_.RunFor(2min);
  for (const std::size_t host : {0, 1, 2}) cluster_.machine(host).runtime().Resume();
  ASSERT_EQ(subscriber.Receive(), "[subscribe news 1]");
  EXPECT_EQ(Publish("news", "hello"), "1");
  EXPECT_EQ(subscriber.Receive(), "[message news hello]");
}

TEST_F(Subscribers, OneWaitsForThePatternsOfItsHostsLastStartToLapse) {
  std::vector<std::string> patterns{"PSUBSCRIBE"};
  for (int i = 0; i < 600; ++i) patterns.push_back(fmt::format("room{}:*", i));
  ASSERT_THAT(Connect().Do(patterns), StartsWith("[psubscribe"));
  cluster_.machine(kForwarder).Kill();
  cluster_.Start(kForwarder);
  world_.RunFor(5s);
  Tenant& again = Connect();
  again.Send(patterns);
  EXPECT_THAT(again.Receive(70s), StartsWith("[psubscribe"));
}

TEST_F(Subscribers, OneThatNeverFitsBesideAnotherHostsIsToldSoInTheEnd) {
  std::vector<std::string> patterns{"PSUBSCRIBE"};
  for (int i = 0; i < 600; ++i) patterns.push_back(fmt::format("room{}:*", i));
  ASSERT_THAT(Connect(0).Do(patterns), StartsWith("[psubscribe"));
  Tenant& refused = Connect();
  refused.Send(patterns);
  EXPECT_THAT(refused.Receive(125s), HasSubstr("1024 patterns, counted once for each host"));
  EXPECT_EQ(refused.Do({"GET", "absent"}), "(nil)");
}

TEST_F(Subscribers, OneIsClosedIfItsSubscriptionCannotBeRenewed) {
  Tenant& subscriber = Subscribe("news");
  cluster_.Fill(0, 100, "bulk");
  world_.RunFor(10s);
  cluster_.Change([](catalog::Database& record) { record.settings.max_bytes = kKiB; });
  // A long name uses up what a database may still write past its quota.
  std::string name(60'000, '\0');
  for (char& byte : name) byte = static_cast<char>(world_.random().Next());
  world_.RunFor(1s);
  ASSERT_EQ(cluster_.Do(0, {"RENAME", "key-0", name}), "OK");
  EXPECT_EQ(subscriber.Receive(59s), "(closed)");

  // When it comes back, it waits for room.
  Tenant& again = Connect();
  again.Send({"SUBSCRIBE", "news"});
  world_.RunFor(20s);
  cluster_.Change([](catalog::Database& record) { record.settings.max_bytes = 0; });
  EXPECT_EQ(again.Receive(), "[subscribe news 1]");
}

TEST_F(Subscribers, OneIsClosedWhenItsDatabaseIsDropped) {
  Tenant& subscriber = Subscribe("news");
  cluster_.Change([](catalog::Database& record) { record.dropped = true; });
  EXPECT_EQ(subscriber.Receive(), "(closed)");
}

TEST_F(Subscribers, APatternThatCouldNeverMatchIsRefused) {
  EXPECT_THAT(Connect().Do({"PSUBSCRIBE", "*" + std::string(300, 'a')}), StartsWith("-ERR"));
}

TEST_F(Subscribers, EachHearsJustWhatWasPublishedBetweenItsConfirmations) {
  Subscribe("news");
  Tenant& later = Connect();
  Tenant& publisher = Connect(0);
  SlowTheForwarder();
  for (const char* farewell : {"UNSUBSCRIBE", "RESET"}) {
    for (int i = 0; i < 5; ++i) ASSERT_EQ(publisher.Do({"PUBLISH", "news", "old"}), "1");
    ASSERT_EQ(later.Do({"SUBSCRIBE", "news"}), "[subscribe news 1]");
    for (int i = 0; i < 5; ++i) ASSERT_EQ(publisher.Do({"PUBLISH", "news", "new"}), "2");
    later.Send({farewell});
    for (int i = 0; i < 5; ++i) ASSERT_EQ(later.Receive(), "[message news new]");
    EXPECT_THAT(later.Receive(), ::testing::AnyOf("[unsubscribe news 0]", "RESET"));
  }
}

// With subscriptions coming and going under a stream of messages, the counts say who must hear
// each.
TEST_F(Subscribers, EachMessageIsHeardAsOftenAsPublishSaid) {
  std::vector<Tenant*> subscribers{&Connect(), &Connect(), &Connect(), &Connect(1)};
  Tenant& publisher = Connect(0);
  SlowTheForwarder();
  constexpr int kMessages = 600;
  const std::vector<std::vector<std::string>> changes{
      {"SUBSCRIBE", "news"}, {"PSUBSCRIBE", "n*"}, {"UNSUBSCRIBE"}, {"PUNSUBSCRIBE"}};
  std::map<int, int> unheard;
  for (int number = 0; number < kMessages; ++number) {
    if (number % 10 == 0) {
      subscribers[world_.random().Below(4)]->Send(changes[world_.random().Below(4)]);
    }
    unheard[number] = std::stoi(publisher.Do({"PUBLISH", "news", std::to_string(number)}));
    world_.RunFor(5ms);
  }
  for (Tenant* subscriber : subscribers) {
    for (const char* command : {"UNSUBSCRIBE", "PUNSUBSCRIBE", "PING"}) subscriber->Send({command});
    int last = 0;
    for (std::string reply; (reply = subscriber->Receive()) != "PONG";) {
      ASSERT_THAT(reply, StartsWith("["));
      if (reply.find("message") == std::string::npos) continue;
      const int number = std::stoi(reply.substr(reply.rfind(' ')));
      EXPECT_GE(number, std::exchange(last, number));
      --unheard[number];
    }
  }
  EXPECT_THAT(unheard, ::testing::Each(::testing::Pair(::testing::_, 0)));
}

TEST_F(Subscribers, ARefusedOneLeavesNoMessageInPlaceOfAReplyAndHarmsNoOther) {
  std::vector<std::string> patterns{"PSUBSCRIBE"};
  for (int i = 0; i < 1024; ++i) patterns.push_back(fmt::format("room{}:*", i));
  ASSERT_THAT(Connect().Do(patterns), StartsWith("[psubscribe"));
  Tenant& refused = Connect();
  Tenant& other = Connect();
  Tenant& publisher = Connect(0);
  SlowTheForwarder();
  for (int i = 0; i < 100; ++i, world_.RunFor(5ms)) {
    publisher.Do({"PUBLISH", "room0:a", "hello"});
    if (i != 50) continue;
    refused.Send({"PSUBSCRIBE", "room0:*", "one-too-many:*"});
    other.Send({"SUBSCRIBE", "news"});
  }
  EXPECT_THAT(refused.Receive(), HasSubstr("1024 patterns"));
  EXPECT_EQ(refused.Do({"GET", "absent"}), "(nil)");
  EXPECT_EQ(other.Receive(), "[subscribe news 1]");
}

TEST_F(Subscribers, AQuietChannelKeepsUpBesideABusyOne) {
  ASSERT_EQ(Connect(0).Do({"SUBSCRIBE", "busy"}), "[subscribe busy 1]");
  Tenant& quiet = Subscribe("quiet");
  Tenant& publisher = Connect(0);
  cluster_.machine(kForwarder).network().conditions().latency = {100ms, 100ms};
  constexpr int kMessages = 10'000;
  for (int i = 0; i < kMessages; ++i) publisher.Send({"PUBLISH", "busy", "x"});
  for (int i = 0; i < kMessages; ++i) ASSERT_EQ(publisher.Receive(), "1");
  ASSERT_EQ(Publish("quiet", "hello"), "1");
  EXPECT_EQ(quiet.Receive(1s), "[message quiet hello]");
}

TEST_F(Subscribers, ManyPatternsAreWrittenAFewTimesAndNotOnceForEach) {
  std::vector<std::string> patterns{"PSUBSCRIBE"};
  for (int i = 0; i < 200; ++i) patterns.push_back(fmt::format("{:01000}*", i));
  const std::uint64_t& logged = cluster_.replicas(0).context().engines.counters.logged_bytes;
  const std::uint64_t before = logged;
  ASSERT_THAT(Connect().Do(patterns), StartsWith("[psubscribe"));
  EXPECT_LT(logged - before, kMiB);
}

}  // namespace
}  // namespace neap::host
