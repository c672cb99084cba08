// Requests that reach a host in one turn, or in one pipeline, share nothing that clients can see.
#include <gmock/gmock.h>

#include <list>

#include "tests/host/tenant.h"

namespace neap::host {
namespace {

using ::testing::Each;
using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::StartsWith;
using ::testing::UnorderedElementsAre;

using Command = std::vector<std::string>;

// The parameter is the clients' host: the primary, or one that forwards.
class Together : public ::testing::TestWithParam<std::size_t> {
 protected:
  Tenant& Connect() { return clients_.emplace_back(cluster_, laptop_, GetParam()); }

  // Each goes on a connection of its own, and they reach the host in one turn, in this order.
  std::vector<Tenant*> SendTogether(const std::vector<Command>& commands) {
    std::vector<Tenant*> senders(commands.size());
    for (Tenant*& sender : senders) sender = &Connect();
    cluster_.machine(GetParam()).runtime().Pause();
    for (std::size_t i = 0; i < commands.size(); ++i) Post(*senders[i], commands[i]);
    cluster_.machine(GetParam()).runtime().Resume();
    return senders;
  }
  static std::vector<std::string> Replies(const std::vector<Tenant*>& senders) {
    std::vector<std::string> replies;
    replies.reserve(senders.size());
    for (Tenant* const sender : senders) replies.push_back(sender->Receive());
    return replies;
  }
  std::vector<std::string> AtOnce(const std::vector<Command>& commands) {
    return Replies(SendTogether(commands));
  }
  std::vector<std::string> Pipeline(const std::vector<Command>& commands) {
    Tenant& client = Connect();
    for (const Command& command : commands) client.Send(command);
    return Replies(std::vector(commands.size(), &client));
  }
  void Post(Tenant& client, const Command& command) {
    client.Send(command);
    world_.RunFor(1ms);
  }
  LogIndex LastEntry() { return cluster_.replica(0).store().history().last().index; }

  void SetUp() override {
    laptop_.network().conditions().split_chance = 0;
    world_.RunFor(5s);
    ASSERT_TRUE(cluster_.Settle());
    ASSERT_EQ(Connect().Do({"GET", "absent"}), "(nil)");
  }

  Cluster cluster_{4};
  sim::World& world_ = cluster_.world();
  sim::Machine& laptop_ = world_.AddMachine("laptop");
  std::list<Tenant> clients_;
};

INSTANTIATE_TEST_SUITE_P(Hosts, Together, ::testing::Values(0, 3));

TEST_P(Together, TheWritesOfOneTurnSeeEachOther) {
  EXPECT_THAT(AtOnce(std::vector(4, Command{"INCR", "n"})),
              UnorderedElementsAre("1", "2", "3", "4"));
}

TEST_P(Together, EachTakesEffectOnceWhateverTheOthersNeed) {
  const std::string large(200'000, 'x');
  ASSERT_EQ(cluster_.Do(0, {"SET", "large", large}), "OK");
  const std::string slow = "redis.call('INCR', 'n') for i = 1, 3e6 do end return 7";
  const std::string wordy = "redis.call('INCR', 'n') return redis.call('GET', 'large')";
  EXPECT_THAT(AtOnce({{"SET", "a", "1"},
                      {"LPUSH", "large", "x"},
                      {"EVAL", wordy, "0"},
                      {"EVAL", slow, "0"},
                      {"SET", "b", "2"}}),
              ElementsAre("OK", StartsWith("-WRONGTYPE"), large, "7", "OK"));
  EXPECT_EQ(Connect().Do({"MGET", "a", "b", "n"}), "[1 2 2]");
}

TEST_P(Together, AQuotaRefusesOnlyThoseThatStoreMore) {
  cluster_.Fill(0, 100, "bulk");
  world_.RunFor(10s);
  cluster_.Change([](catalog::Database& record) { record.settings.max_bytes = kKiB; });
  world_.RunFor(1s);
  EXPECT_THAT(AtOnce({{"DEL", "key-0"}, {"SET", "new", std::string(4000, 'x')}, {"DEL", "key-1"}}),
              ElementsAre("1", StartsWith("-"), "1"));
}

TEST_P(Together, ABlockedClientIsServedBetweenAPushAndAnothersPop) {
  Tenant& worker = Connect();
  Post(worker, {"BLPOP", "jobs", "0"});
  world_.RunFor(100ms);
  EXPECT_THAT(AtOnce({{"LPUSH", "jobs", "job"}, {"LPOP", "jobs"}}), ElementsAre("1", "(nil)"));
  EXPECT_EQ(worker.Receive(), "[jobs job]");
}

TEST_P(Together, NoneRemovesWhatAnotherHasJustPutForABlockedClient) {
  // A turn's connections are read in any order.
  for (int i = 0; i < 8; ++i) {
    const std::string list = fmt::format("list-{}", i);
    const std::string stream = fmt::format("stream-{}", i);
    Tenant& worker = Connect();
    Tenant& reader = Connect();
    Post(worker, {"BLPOP", list, "5"});
    Post(reader, {"XREAD", "BLOCK", "5000", "STREAMS", stream, "$"});
    world_.RunFor(100ms);
    EXPECT_THAT(AtOnce({{"LPUSH", list, "job"}, {"LPOP", list}}), ElementsAre("1", "(nil)"));
    AtOnce({{"XADD", stream, "1-1", "f", "v"}, {"XTRIM", stream, "MAXLEN", "0"}});
    EXPECT_EQ(worker.Receive(), fmt::format("[{} job]", list));
    EXPECT_EQ(reader.Receive(), fmt::format("[[{} [[1-1 [f v]]]]]", stream));
  }
}

TEST_P(Together, ASlowOneIsNotRunLongAfterItsClientHasGone) {
  Tenant& again = Connect();
  const std::string slow = "for i = 1, 3e6 do end redis.call('SET', 'k', 'old')";
  SendTogether({{"SET", "a", "1"}, {"SET", "b", "1"}, {"EVAL", slow, "0"}});
  cluster_.machine(1).runtime().Pause();
  world_.RunFor(600ms);
  clients_.pop_back();
  Post(again, {"SET", "k", "new"});
  world_.RunFor(20ms);
  cluster_.machine(1).runtime().Resume();
  EXPECT_EQ(again.Receive(), "OK");
  world_.RunFor(5s);
  EXPECT_EQ(again.Do({"GET", "k"}), "new");
}

TEST_P(Together, NoneIsSentAgainIfItsOutcomeIsUnknown) {
  const std::vector<Tenant*> senders = SendTogether(std::vector(3, Command{"INCR", "n"}));
  for (const std::size_t host : {1, 2}) cluster_.machine(host).runtime().Pause();
  EXPECT_THAT(Replies(senders), Each(HasSubstr("may or may not take effect")));
  for (const std::size_t host : {1, 2}) cluster_.machine(host).runtime().Resume();
  ASSERT_TRUE(cluster_.Settle());
  EXPECT_THAT(cluster_.Do(0, {"GET", "n"}), ::testing::AnyOf("(nil)", "3"));
}

TEST_P(Together, TransactionsAndGroupReadsShareTheirPipelinesEntry) {
  ASSERT_EQ(cluster_.Do(0, {"XGROUP", "CREATE", "s", "g", "$", "MKSTREAM"}), "OK");
  const LogIndex before = LastEntry();
  EXPECT_THAT(Pipeline({{"XADD", "s", "1-1", "f", "v"},
                        {"MULTI"},
                        {"INCR", "n"},
                        {"INCR", "s"},
                        {"EXEC"},
                        {"XREADGROUP", "GROUP", "g", "c", "STREAMS", "s", ">"},
                        {"MULTI"},
                        {"EXEC"},
                        {"INCR", "n"}}),
              ElementsAre("1-1", "OK", "QUEUED", "QUEUED", StartsWith("[1 -WRONGTYPE"),
                          "[[s [[1-1 [f v]]]]]", "OK", "[]", "2"));
  EXPECT_EQ(LastEntry(), before + 1);
}

TEST_P(Together, ATransactionInAPipelineStillFailsWholeAndAlone) {
  EXPECT_THAT(
      Pipeline({{"INCR", "n"},
                {"MULTI"},
                {"INCR", "n"},
                {"PUBLISH", std::string(1100, 'c'), "x"},
                {"EXEC"},
                {"MULTI"},
                {"INCR", "n"},
                {"NONSENSE"},
                {"EXEC"},
                {"INCR", "n"}}),
      ElementsAre("1", "OK", "QUEUED", "QUEUED", HasSubstr("transaction changed nothing"), "OK",
                  "QUEUED", StartsWith("-ERR unknown"), StartsWith("-EXECABORT"), "2"));
}

TEST_P(Together, OneWhoseReplyNeedsMoreRoomTakesEffectOnce) {
  const std::string large(200'000, 'x');
  ASSERT_EQ(cluster_.Do(0, {"SET", "large", large}), "OK");
  EXPECT_THAT(
      Pipeline({{"INCR", "n"}, {"MULTI"}, {"INCR", "n"}, {"GET", "large"}, {"EXEC"}, {"GET", "n"}}),
      ElementsAre("1", "OK", "QUEUED", "QUEUED", "[2 " + large + "]", "2"));
}

}  // namespace
}  // namespace neap::host
