// What an operator has changed or copied, as tenants then see it.
#include <gmock/gmock.h>

#include <list>

#include "tests/admin/rig.h"
#include "tests/host/tenant.h"

namespace neap::admin {
namespace {

using host::Tenant;
using ::testing::HasSubstr;

class InForce : public ::testing::Test {
 protected:
  Result<catalog::Database> Set(DatabaseChange change) {
    return rig_.world().Run(ChangeDatabase(rig_.admin(), "acme", std::move(change)));
  }

  Rig rig_;
  sim::Machine& laptop_ = rig_.world().AddMachine("laptop");
};

TEST_F(InForce, AChangeThatThePrimaryHasNotHeardOfFailsAndNamesIt) {
  rig_.Reconnect({.patience = 10s});
  rig_.machine(0).consensus().conditions().reachable = false;
  const Result<catalog::Database> changed = Set({.max_ttl = 100s});
  ASSERT_FALSE(changed);
  EXPECT_THAT(changed.error().message, HasSubstr("its primary, host-0, has yet to hear"));

  rig_.machine(0).consensus().conditions().reachable = true;
  ASSERT_TRUE(Set({.max_ttl = 100s}));
  ASSERT_EQ(rig_.Do(0, {"SET", "k", "v"}), "OK");
  EXPECT_EQ(rig_.Do(0, {"TTL", "k"}), "100");
}

TEST_F(InForce, AChangeWaitsForAFailoverButNotForAFollower) {
  rig_.machine(0).runtime().Pause();
  ASSERT_TRUE(Set({.max_ttl = 100s}));
  ASSERT_EQ(rig_.Do(1, {"SET", "k", "v"}), "OK");
  EXPECT_EQ(rig_.Do(1, {"TTL", "k"}), "100");
}

TEST_F(InForce, ANewFamilyServesOpenConnectionsAtOnceAndCanBeScanned) {
  std::list<Tenant> pool;
  for (std::size_t host = 0; host < Rig::kHosts; ++host) pool.emplace_back(rig_, laptop_, host);
  ASSERT_TRUE(Set({.add_families = {"events"}}));
  for (Tenant& client : pool) {
    EXPECT_EQ(client.Do({"SELECT", "1"}), "OK");
    EXPECT_EQ(client.Do({"SELECT", "2"}), "-ERR DB index is out of range");
  }
  Tenant& client = pool.back();
  ASSERT_EQ(client.Do({"MSET", "a", "1", "b", "1", "c", "1"}), "OK");
  const std::string page = client.Do({"SCAN", "0", "COUNT", "2"});
  ASSERT_THAT(page, ::testing::EndsWith(" [a b]]"));
  EXPECT_EQ(client.Do({"SCAN", page.substr(1, page.find(' ') - 1)}), "[0 [c]]");
}

TEST_F(InForce, ACopyHasNoneOfItsSourcesSubscribers) {
  Tenant subscriber(rig_, laptop_, 1);
  ASSERT_EQ(subscriber.Do({"SUBSCRIBE", "session:4711"}), "[subscribe session:4711 1]");
  ASSERT_EQ(subscriber.Do({"PSUBSCRIBE", "s*"}), "[psubscribe s* 2]");
  rig_.Must(CloneDatabase(rig_.admin(), "acme", "copy"));
  Tenant client(rig_, laptop_, 1, "copy");
  EXPECT_EQ(client.Do({"PUBSUB", "CHANNELS"}), "[]");
  EXPECT_EQ(client.Do({"PUBSUB", "NUMPAT"}), "0");
  EXPECT_EQ(client.Do({"PUBLISH", "session:4711", "hello"}), "0");
  EXPECT_EQ(Tenant(rig_, laptop_, 1).Do({"PUBSUB", "CHANNELS"}), "[session:4711]");
}

}  // namespace
}  // namespace neap::admin
