// What a tenant is told of its own connections.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include <deque>
#include <map>

#include "redis/client.h"
#include "redis/limits.h"
#include "tests/host/cluster.h"

namespace neap::host {
namespace {

using testing::AllOf;
using testing::EndsWith;
using testing::HasSubstr;
using testing::Not;

// Host 0 leads, 1 and 2 back it, and 3 only forwards.
class Connections : public testing::Test {
 protected:
  static constexpr std::size_t kHosts = 4;

  Connections() {
    for (std::size_t host = 0; host < kHosts; ++host) Connect(host, "acme");
  }
  void Connect(std::size_t host, const std::string& database) {
    redis::Client& client = clients_.emplace_back(laptop_.runtime(), laptop_.network(),
                                                  cluster_.machine(host).name() + ":1");
    EXPECT_TRUE(world_.Run(client.LogIn(database, "secret", 5s)));
    EXPECT_TRUE(
        world_.Run(client.Call({"CLIENT", "SETNAME", fmt::format("{}-{}", database, host)}, 5s)));
  }
  std::string List() { return world_.Run(clients_[0].Call({"CLIENT", "LIST"}, 9s)).value().text; }

  Cluster cluster_{kHosts};
  sim::World& world_ = cluster_.world();
  sim::Machine& laptop_ = world_.AddMachine("laptop");
  std::deque<redis::Client> clients_;
};

TEST_F(Connections, AreListedFromEveryHostAndNoOtherTenantsAre) {
  const catalog::Database acme = cluster_.Record();
  catalog::Catalog catalog(laptop_.runtime(), laptop_.consensus());
  ASSERT_TRUE(world_.Run(catalog.Create({.id = DbId{77},
                                         .name = "other",
                                         .settings = acme.settings,
                                         .passwords = acme.passwords,
                                         .wanted = acme.wanted})));
  world_.RunFor(2s);
  for (const std::size_t host : {0, 3}) Connect(host, "other");
  const std::string list = List();
  EXPECT_EQ(std::ranges::count(list, '\n'), kHosts);
  EXPECT_THAT(list, AllOf(HasSubstr("name=acme-0"), HasSubstr("name=acme-1"),
                          HasSubstr("name=acme-2"), HasSubstr("name=acme-3")));
  clients_.clear();
  Connect(1, "acme");
  world_.RunFor(1s);
  EXPECT_EQ(std::ranges::count(List(), '\n'), 1);
}

TEST_F(Connections, AreSaidToBeIncompleteWhileAHostIsPausedOrRefusesOnlyItsPeers) {
  cluster_.machine(3).network().conditions().refusing = true;
  EXPECT_THAT(List(), AllOf(HasSubstr("name=acme-2"), EndsWith(" incomplete=1\n")));
  cluster_.machine(3).network().conditions().refusing = false;
  cluster_.machine(3).runtime().Pause();
  EXPECT_THAT(List(), AllOf(HasSubstr("name=acme-2"), EndsWith(" incomplete=1\n")));
  cluster_.machine(3).runtime().Resume();
  EXPECT_THAT(List(), AllOf(HasSubstr("name=acme-3"), Not(HasSubstr("incomplete"))));
}

TEST_F(Connections, ShouldNotBeAskedOfAHostThatHasNone) {
  clients_.pop_back();
  world_.RunFor(10s);
  cluster_.machine(3).runtime().Pause();
  const std::string list = List();
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(list, Not(HasSubstr("incomplete"))) << "bug 12.13",
                          "bug 12.13");
}

// Its machine refuses connections at every port, and so may the firewall of a host that runs.
TEST_F(Connections, EndWithTheirHostsProcessThoughNoOtherHostCanBeSure) {
  cluster_.machine(3).Kill();
  EXPECT_THAT(List(), AllOf(HasSubstr("name=acme-2"), Not(HasSubstr("name=acme-3")),
                            EndsWith(" incomplete=1\n")));
  cluster_.Start(3);
  world_.RunFor(5s);
  EXPECT_THAT(List(), AllOf(HasSubstr("name=acme-2"), Not(HasSubstr("name=acme-3")),
                            Not(HasSubstr("incomplete"))));
}

TEST_F(Connections, AreChosenByTypeOrById) {
  const auto list = [this](std::string_view by, std::string_view which) {
    return world_.Run(clients_[0].Call({"CLIENT", "LIST", by, which}, 9s)).value().text;
  };
  ASSERT_TRUE(world_.Run(clients_[2].Call({"SUBSCRIBE", "news"}, 5s)));
  EXPECT_THAT(list("TYPE", "PubSub"), testing::MatchesRegex("[^\n]* name=acme-2 [^\n]*\n"));
  EXPECT_EQ(std::ranges::count(list("type", "normal"), '\n'), kHosts - 1);
  EXPECT_THAT(list("TYPE", "normal"), Not(HasSubstr("name=acme-2")));
  for (const char* type : {"master", "replica", "slave"}) EXPECT_EQ(list("TYPE", type), "");
  const std::int64_t id = world_.Run(clients_[0].Call({"CLIENT", "ID"}, 5s)).value().integer;
  EXPECT_THAT(list("ID", std::to_string(id)), HasSubstr("name=acme-0"));
  EXPECT_EQ(list("ID", "99999"), "");
  EXPECT_EQ(list("TYPE", "odd"), "ERR Unknown client type 'odd'");
  EXPECT_EQ(list("ID", "odd"), "ERR Invalid client ID");
  EXPECT_EQ(list("AGE", "1"), "ERR syntax error");
  cluster_.machine(3).runtime().Pause();
  EXPECT_THAT(list("TYPE", "pubsub"), AllOf(HasSubstr("name=acme-2"), EndsWith(" incomplete=1\n")));
}

TEST_F(Connections, OfACrowdThatAllAskAreListedAFewAtATime) {
  constexpr std::size_t kCrowd = 600;
  while (clients_.size() < kCrowd) Connect(0, "acme");
  // So replies that left together arrive together.
  for (sim::Machine* machine : {&laptop_, &cluster_.machine(0)}) {
    machine->network().conditions().latency = {100us, 100us};
  }
  cluster_.machine(3).network().conditions().latency = {20ms, 20ms};
  std::map<Instant, std::size_t> bytes_at;
  std::size_t whole = 0;
  const auto ask = [&](std::size_t i) -> Task<Result<>> {
    const std::array<std::string_view, 2> command{"CLIENT", "LIST"};
    clients_[i].Send(command);
    NEAP_CO_LET(const redis::Reply list, co_await clients_[i].Receive(9s));
    bytes_at[world_.WallTime()] += list.text.size();
    if (std::ranges::count(list.text, '\n') == kCrowd && !list.text.ends_with("incomplete=1\n"))
      ++whole;
    co_return {};
  };
  ASSERT_TRUE(world_.Run(ForEach(kCrowd, kCrowd, ask)));
  EXPECT_EQ(whole, kCrowd);
  for (const auto& [time, bytes] : bytes_at) EXPECT_LT(bytes, 3 * kMiB);
}

TEST_F(Connections, AreNotTakenFromAListThatWasBegunBeforeTheQuestion) {
  cluster_.machine(3).runtime().Pause();
  Connect(0, "acme");
  clients_.back().Send({"CLIENT", "LIST"});
  world_.RunFor(100ms);
  ASSERT_TRUE(world_.Run(clients_[1].Call({"CLIENT", "SETNAME", "renamed"}, 5s)));
  EXPECT_THAT(List(), HasSubstr("name=renamed"));
}

// As when a tenant's workers all start together.
TEST_F(Connections, ManyListingsAtOnceAllGetAListWhileAHostIsSilent) {
  cluster_.machine(3).runtime().Pause();
  std::vector<Task<Result<redis::Reply>>> listings;
  while (listings.size() < 10) {
    Connect(0, "acme");
    listings.push_back(clients_.back().Call({"CLIENT", "LIST"}, 9s));
  }
  for (const Result<redis::Reply>& list : world_.Run(WhenAll(std::move(listings))))
    EXPECT_THAT(list.value().text, AllOf(HasSubstr("name=acme-0"), EndsWith(" incomplete=1\n")));
}

TEST_F(Connections, FailTheirHealthChecksOnceTheDatabaseIsDropped) {
  cluster_.Change([](catalog::Database& record) { record.dropped = true; });
  world_.RunFor(redis::kRevocationTime);
  for (redis::Client& client : clients_) {
    EXPECT_EQ(world_.Run(client.Call({"PING"}, 5s)).value().text, "ERR the database was dropped");
  }
}

}  // namespace
}  // namespace neap::host
