// Replies that rest on what a client's host, or a script, takes for granted.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "tests/host/tenant.h"

namespace neap::host {
namespace {

TEST(Wait, CountsNoBackupThatTheWriteWentWithout) {
  for (const std::size_t host : {0, 1, 3}) {
    Cluster cluster(4);
    Tenant client(cluster, cluster.world().AddMachine("laptop"), host);
    ASSERT_EQ(client.Do({"SET", "k", "old"}), "OK");
    ASSERT_EQ(client.Do({"WAIT", "2", "100"}), "2");
    cluster.machine(2).Kill();
    for (int round = 0; round < 20; ++round) {
      ASSERT_EQ(client.Do({"SET", "k", "new"}), "OK");
      EXPECT_EQ(client.Do({"WAIT", "2", "100"}), "1") << "host " << host;
    }
  }
}

TEST(OffsetOutOfRange, AScriptCanCatchItUnlessRedisWouldHaveWritten) {
  Cluster cluster;
  const auto run = [&cluster](std::string_view words) {
    return cluster.Do(0, {"EVAL", fmt::format("return redis.pcall({}).err", words), "0"});
  };
  for (const char* words :
       {"'GETBIT', 'b', '4294967296'", "'GETBIT', 'b', '1000000000'",
        "'BITFIELD', 'b', 'GET', 'u8', '1000000000'", "'SETBIT', 'b', '4294967296', 1",
        "'SETRANGE', 'b', '536870912', 'x'"}) {
    EXPECT_THAT(run(words), testing::StartsWith("ERR ")) << words;
  }
  for (const char* words :
       {"'SETBIT', 'b', '4294967295', 1", "'SETRANGE', 'b', '536870911', 'x'"}) {
    EXPECT_THAT(run(words), testing::StartsWith("-ERR ")) << words;
  }
}

}  // namespace
}  // namespace neap::host
