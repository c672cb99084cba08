// What becomes of open connections when their password is changed.
#include <gtest/gtest.h>

#include <deque>

#include "catalog/password.h"
#include "redis/client.h"
#include "redis/limits.h"
#include "tests/host/cluster.h"

namespace neap::host {
namespace {

// Host 0 leads, 1 and 2 back it, and 3 only forwards.
class ChangedPassword : public testing::Test {
 protected:
  static constexpr std::size_t kHosts = 4;

  redis::Client& Connect(std::size_t host, const std::string& password) {
    redis::Client& client = clients_.emplace_back(laptop_.runtime(), laptop_.network(),
                                                  cluster_.machine(host).name() + ":1");
    EXPECT_TRUE(world_.Run(client.LogIn("acme", password, 5s)));
    return client;
  }
  void Change(Duration overlap) {
    const catalog::PasswordHash next = catalog::HashPassword("new", 1, world_.random());
    cluster_.Change([&](catalog::Database& record) {
      catalog::ChangePassword(record.passwords, next, world_.WallTime(), overlap);
    });
  }
  bool Writes(redis::Client& client) {
    const auto reply = world_.Run(client.Call({"SET", "k", "v"}, 5s));
    return reply && reply->text == "OK";
  }

  Cluster cluster_{kHosts};
  sim::World& world_ = cluster_.world();
  sim::Machine& laptop_ = world_.AddMachine("laptop");
  std::deque<redis::Client> clients_;
};

TEST_F(ChangedPassword, EndsIdleConnectionsToEveryHost) {
  for (std::size_t host = 0; host < kHosts; ++host) Connect(host, "secret");
  // These two hear of it only from the primary.
  for (const std::size_t host : {2, 3}) {
    cluster_.machine(host).consensus().conditions().reachable = false;
  }
  Change(0s);
  redis::Client& fresh = Connect(1, "new");
  world_.RunFor(redis::kRevocationTime);
  for (std::size_t host = 0; host < kHosts; ++host) EXPECT_TRUE(clients_[host].closed()) << host;
  EXPECT_TRUE(Writes(fresh));
}

TEST_F(ChangedPassword, LetsThemWorkUntilTheOverlapEnds) {
  for (std::size_t host = 0; host < kHosts; ++host) Connect(host, "secret");
  Change(1min);
  world_.RunFor(55s);
  for (redis::Client& client : clients_) EXPECT_TRUE(Writes(client));
  world_.RunFor(5s + redis::kPatrolPause);
  for (const redis::Client& client : clients_) EXPECT_TRUE(client.closed());
}

TEST_F(ChangedPassword, IsEnforcedByThePrimaryWhileTheForwardingHostHasYetToHear) {
  redis::Client& client = Connect(3, "secret");
  ASSERT_TRUE(Writes(client));
  Change(0s);
  world_.RunFor(200ms);
  ASSERT_FALSE(client.closed());
  EXPECT_FALSE(Writes(client));
}

TEST_F(ChangedPassword, WorksAtOnceEvenIfThePrimaryHasYetToHear) {
  cluster_.machine(0).consensus().conditions().reachable = false;
  Change(0s);
  EXPECT_TRUE(Writes(Connect(3, "new")));
}

// Bug 30.170.
TEST_F(ChangedPassword, EndsThemThoughTheRecordKeepsChanging) {
  for (std::size_t host = 0; host < kHosts; ++host) Connect(host, "secret");
  Change(3s);
  for (const Duration end = world_.elapsed() + 3s + redis::kRevocationTime;
       world_.elapsed() < end;) {
    cluster_.Change([](catalog::Database& record) { record.settings.max_bytes += kGiB; });
    // Each command brings its host's copy of the record up to date.
    for (redis::Client& client : clients_) client.Send({"GET", "k"});
    world_.RunFor(20ms);
  }
  for (std::size_t host = 0; host < kHosts; ++host) EXPECT_TRUE(clients_[host].closed()) << host;
}

// Bug 30.178. Host 3 can hear of the change only from the primary.
class ChangedUnderSubscribers : public ChangedPassword {
 protected:
  ChangedUnderSubscribers() {
    Change(1h);
    for (const char* password : {"secret", "new"})
      EXPECT_TRUE(world_.Run(Connect(3, password).Call({"SUBSCRIBE", "news"}, 5s)));
    cluster_.machine(3).consensus().conditions().reachable = false;
  }

  void EndTheOld() {
    cluster_.Change([this](catalog::Database& record) {
      for (catalog::PasswordHash& password : record.passwords) {
        if (password.until) password.until = world_.WallTime();
      }
    });
  }
  void Publish() { EXPECT_TRUE(world_.Run(Connect(0, "new").Call({"PUBLISH", "news", "x"}, 5s))); }
  void ExpectOnlyTheNewHears() {
    EXPECT_FALSE(world_.Run(clients_[0].Receive(10s)));
    EXPECT_TRUE(world_.Run(clients_[1].Receive(10s)));
  }
};

TEST_F(ChangedUnderSubscribers, AFarHostClosesItsConnectionsInTime) {
  redis::Client& idle = Connect(3, "secret");
  cluster_.machine(3).network().conditions().latency = {600ms, 600ms};
  world_.RunFor(10s);
  EndTheOld();
  world_.RunFor(redis::kRevocationTime);
  EXPECT_TRUE(idle.closed());
  Publish();
  ExpectOnlyTheNewHears();
}

TEST_F(ChangedUnderSubscribers, AHostThatWasFrozenPassesNothingOnUntilItHasAsked) {
  cluster_.machine(3).runtime().Pause();
  EndTheOld();
  world_.RunFor(redis::kRevocationTime);
  Publish();
  cluster_.machine(3).runtime().Resume();
  ExpectOnlyTheNewHears();
}

// Bug 20.20. The host whose clocks stand still, whether its wall clock does too, and whether the
// only other clock that is left is host 1's.
class Standstill : public ChangedPassword,
                   public testing::WithParamInterface<std::tuple<std::size_t, bool, bool>> {};

INSTANTIATE_TEST_SUITE_P(EachKind, Standstill,
                         testing::Combine(testing::Values(0, 2), testing::Bool(), testing::Bool()));

TEST_P(Standstill, NeitherLengthensNorShortensAnOverlap) {
  const auto [host, wall_too, others_down] = GetParam();
  redis::Client& client = Connect(host, "secret");
  Change(1min);
  world_.RunFor(5s);
  for (const std::size_t other : {0, 2, 3}) {
    if (others_down && other != host) cluster_.machine(other).LosePower();
  }
  world_.RunFor(15s);
  cluster_.machine(host).runtime().PauseWithClocks(wall_too);
  world_.RunFor(20s);
  cluster_.machine(host).runtime().Resume();
  world_.RunFor(17s);
  EXPECT_TRUE(Writes(client));
  world_.RunFor(3s + redis::kRevocationTime);
  EXPECT_TRUE(client.closed());
  redis::Client late(laptop_.runtime(), laptop_.network(), cluster_.machine(host).name() + ":1");
  EXPECT_FALSE(world_.Run(late.LogIn("acme", "secret", 5s)));
}

// The host whose clock leaps, and by how many hours.
class Leap : public ChangedPassword,
             public testing::WithParamInterface<std::tuple<std::size_t, int>> {};

INSTANTIATE_TEST_SUITE_P(EachKind, Leap,
                         testing::Combine(testing::Values(0, 1), testing::Values(-1, 1)));

TEST_P(Leap, OfOneOfTheLastTwoClocksDoesNeither) {
  const auto [host, hours] = GetParam();
  for (const std::size_t door : {0, 1}) Connect(door, "secret");
  Change(1min);
  world_.RunFor(5s);
  for (const std::size_t other : {2, 3}) cluster_.machine(other).LosePower();
  world_.RunFor(5s);
  cluster_.machine(host).runtime().SetClockError(hours * 1h);
  world_.RunFor(47s);
  for (redis::Client& client : clients_) EXPECT_TRUE(Writes(client));
  world_.RunFor(3s + redis::kRevocationTime);
  for (const redis::Client& client : clients_) EXPECT_TRUE(client.closed());
}

class ChangedUnheard : public ChangedPassword {
 protected:
  static constexpr std::size_t kFollower = 2;

  ChangedUnheard() { cluster_.machine(kFollower).consensus().conditions().reachable = false; }

  ErrorKind Refusal(const std::string& password) {
    redis::Client client(laptop_.runtime(), laptop_.network(), "host-2:1");
    const Result<> in = world_.Run(client.LogIn("acme", password, 5s));
    return in ? ErrorKind::kSystem : in.error().kind;
  }
};

TEST_F(ChangedUnheard, AFollowerWithoutTheCatalogGoesByItsPrimary) {
  Change(0s);
  world_.RunFor(6s);
  EXPECT_EQ(Refusal("secret"), ErrorKind::kInvalid);
  EXPECT_TRUE(Writes(Connect(kFollower, "new")));
}

TEST_F(ChangedUnheard, OneThatIsCutOffDoesNotCallTheNewPasswordWrong) {
  cluster_.CutOff(kFollower);
  Change(0s);
  world_.RunFor(6s);
  EXPECT_EQ(Refusal("new"), ErrorKind::kUnavailable);
}

TEST_F(ChangedUnheard, TheOldPasswordCannotSubscribe) {
  redis::Client& client = Connect(kFollower, "secret");
  Change(0s);
  world_.RunFor(100ms);
  EXPECT_EQ(world_.Run(client.Call({"PSUBSCRIBE", "*"}, 5s)).value().kind,
            redis::Reply::Kind::kError);
}

}  // namespace
}  // namespace neap::host
