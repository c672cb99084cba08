// Commands that come near the limits of one transaction, or pass them.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "tests/host/tenant.h"

namespace neap::host {
namespace {

using Command = std::vector<std::string>;
using ::testing::HasSubstr;
using ::testing::StartsWith;

class LargeCommands : public ::testing::Test {
 protected:
  std::string Transact(const std::vector<Command>& commands) {
    client_.Do({"MULTI"});
    for (const Command& command : commands) client_.Do(command);
    return client_.Do({"EXEC"});
  }

  Cluster cluster_;
  sim::Machine& laptop_ = cluster_.world().AddMachine("laptop");
  Tenant client_{cluster_, laptop_, 0};
};

TEST_F(LargeCommands, ABitmapCountsOnceInATransaction) {
  ASSERT_EQ(client_.Do({"SETBIT", "seen", "79999999", "1"}), "0");
  std::vector<Command> block;
  for (int i = 1; i <= 7; ++i) block.push_back({"SETBIT", "seen", std::to_string(i << 23), "1"});
  block.push_back({"BITCOUNT", "seen"});
  EXPECT_EQ(Transact(block), "[0 0 0 0 0 0 0 8]");
  EXPECT_EQ(client_.Do({"BITCOUNT", "seen"}), "8");
}

TEST_F(LargeCommands, AndOnceInAScript) {
  const std::string script = "for i = 1, 8 do redis.call('SETBIT', 'seen', i, 1) end";
  EXPECT_EQ(Transact({{"SETBIT", "seen", "79999999", "1"}, {"EVAL", script, "0"}}), "[0 (nil)]");
  EXPECT_EQ(client_.Do({"BITCOUNT", "seen"}), "9");
}

TEST_F(LargeCommands, SevenBitmapsAreStillTooMuch) {
  std::vector<Command> block;
  for (int i = 1; i <= 7; ++i) block.push_back({"SETBIT", std::to_string(i), "79999999", "1"});
  EXPECT_THAT(Transact(block), HasSubstr("writes too much"));
  EXPECT_EQ(client_.Do({"DBSIZE"}), "0");
}

TEST_F(LargeCommands, OneThatCanNeverFitIsNotToldToTryAgainAndFailsAlone) {
  for (std::size_t host = 0; host < 3; ++host) {
    Options options = cluster_.OptionsOf(host);
    options.request_bytes = 32 * kMiB;
    cluster_.machine(host).Kill();
    cluster_.Start(host, options);
  }
  cluster_.world().RunFor(10s);
  Tenant client(cluster_, laptop_, 1);
  client.Send({"SET", "before", "1"});
  client.Send({"EVAL", "for i = 1, 50 do redis.call('SETBIT', i, 8000000, 1) end", "0"});
  client.Send({"SET", "after", "1"});
  EXPECT_EQ(client.Receive(), "OK");
  EXPECT_THAT(client.Receive(), StartsWith("-ERR it needs more than"));
  EXPECT_EQ(client.Receive(), "OK");
  EXPECT_EQ(client.Do({"DBSIZE"}), "2");
}

}  // namespace
}  // namespace neap::host
