// A client such as ioredis sends a script's text once, and then names it in MULTI by its SHA.
#include "redis/sent_scripts.h"

#include <gmock/gmock.h>

#include "tests/host/tenant.h"

namespace neap::host {
namespace {

using testing::HasSubstr;
using testing::StartsWith;

constexpr const char* kText = "return redis.call('INCR', 'flows')";
constexpr const char* kSha = "d15bbdf1b4cee00f8ca23ec8b2b1ec3bf0d4a554";

class SentScripts : public testing::Test {
 protected:
  static std::string CallTwiceInBlock(Tenant& client) {
    client.Do({"MULTI"});
    client.Do({"EVALSHA", kSha, "0"});
    client.Do({"EVALSHA", kSha, "0"});
    return client.Do({"EXEC"});
  }
  void SetQuota(std::uint64_t bytes) {
    cluster_.Change([bytes](catalog::Database& record) { record.settings.max_bytes = bytes; });
    world_.RunFor(2 * Cluster::kInterval);
  }
  void SendAtTheQuota() {
    ASSERT_EQ(client_.Do({"SET", "ballast", "b"}), "OK");
    SetQuota(1);
    client_.Do({"MULTI"});
    client_.Do({"EVAL", kText, "0"});
    ASSERT_THAT(client_.Do({"EXEC"}), HasSubstr("its limit"));
    SetQuota(0);
  }
  // Each is different, and none compiles.
  void SendOthers(std::size_t count, std::size_t bytes) {
    for (std::size_t i = 0; i < count; ++i) {
      client_.Do({"EVAL", std::to_string(i) + std::string(bytes, ' '), "0"});
    }
  }

  Cluster cluster_{4};
  sim::World& world_ = cluster_.world();
  sim::Machine& laptop_ = world_.AddMachine("laptop");
  Tenant client_{cluster_, laptop_, 3};
};

TEST_F(SentScripts, StayKnownAfterARefusal) {
  SendAtTheQuota();
  Tenant stranger(cluster_, laptop_, 3);
  EXPECT_THAT(CallTwiceInBlock(stranger), StartsWith("-NOSCRIPT"));
  EXPECT_EQ(CallTwiceInBlock(client_), "[1 2]");
}

TEST_F(SentScripts, StayKnownAfterAQuietDay) {
  ASSERT_EQ(client_.Do({"EVAL", kText, "0"}), "1");
  ASSERT_EQ(CallTwiceInBlock(client_), "[2 3]");
  for (std::size_t host = 0; host < 4; ++host) cluster_.machine(host).runtime().SetClockError(25h);
  world_.RunFor(1min);
  ASSERT_EQ(client_.Do({"SCRIPT", "EXISTS", kSha}), "[0]");
  EXPECT_EQ(CallTwiceInBlock(client_), "[4 5]");
}

TEST_F(SentScripts, StayKnownAmongMoreThanAreListed) {
  SendAtTheQuota();
  SendOthers(redis::SentScripts::kMostListed + 1, 0);
  EXPECT_EQ(CallTwiceInBlock(client_), "[1 2]");
}

TEST_F(SentScripts, OneThatWasCrowdedOutEndsTheConnectionBeforeItsBlockRuns) {
  SendAtTheQuota();
  SendOthers(redis::ScriptTexts::kMaxBytes / kKiB, kKiB);
  client_.Do({"MULTI"});
  client_.Do({"SET", "half", "done"});
  EXPECT_THAT(client_.Do({"EVALSHA", kSha, "0"}), StartsWith("-NOSCRIPT"));
  EXPECT_EQ(client_.Do({"EXEC"}), "(closed)");
  EXPECT_EQ(cluster_.Do(0, {"GET", "half"}), "(nil)");
}

TEST_F(SentScripts, ButNotIfTheDatabaseHasIt) {
  ASSERT_EQ(client_.Do({"EVAL", kText, "0"}), "1");
  SendOthers(redis::ScriptTexts::kMaxBytes / kKiB, kKiB);
  EXPECT_EQ(CallTwiceInBlock(client_), "[2 3]");
}

TEST_F(SentScripts, NorIfItsBlockLoadsIt) {
  SendOthers(redis::SentScripts::kMostListed + 1, 0);
  client_.Do({"MULTI"});
  client_.Do({"SCRIPT", "LOAD", kText});
  client_.Do({"EVALSHA", kSha, "0"});
  EXPECT_EQ(client_.Do({"EXEC"}), fmt::format("[{} 1]", kSha));
}

// Bug 30.29.
TEST_F(SentScripts, ABlockWhoseScriptHasGoneByItsEndChangesNothing) {
  ASSERT_EQ(client_.Do({"SCRIPT", "LOAD", kText}), kSha);
  client_.Do({"MULTI"});
  client_.Do({"SET", "half", "done"});
  ASSERT_EQ(client_.Do({"EVALSHA", kSha, "0"}), "QUEUED");
  ASSERT_EQ(cluster_.Do(0, {"SCRIPT", "FLUSH"}), "OK");
  EXPECT_THAT(client_.Do({"EXEC"}), StartsWith("-NOSCRIPT"));
  EXPECT_EQ(client_.Do({"PING"}), "(closed)");
  EXPECT_EQ(cluster_.Do(0, {"GET", "half"}), "(nil)");
}

TEST_F(SentScripts, AreForgottenByAFlush) {
  ASSERT_EQ(client_.Do({"EVAL", kText, "0"}), "1");
  ASSERT_EQ(cluster_.Do(3, {"SCRIPT", "FLUSH"}), "OK");
  EXPECT_THAT(CallTwiceInBlock(client_), StartsWith("-NOSCRIPT"));
}

}  // namespace
}  // namespace neap::host
