// A large write is logged and sent in parts, and is still all or nothing.
#include <gmock/gmock.h>

#include "tests/host/cluster.h"

namespace neap::host {
namespace {

using replication::Part;

class LargeWrite : public testing::Test {
 protected:
  // Another database, on the same hosts, which has just been written to.
  void SetUp() override {
    catalog::Database quiet = cluster_.Record();
    quiet = {.id = DbId{2},
             .name = "quiet",
             .created = quiet.created,
             .settings = quiet.settings,
             .passwords = quiet.passwords,
             .wanted = quiet.wanted};
    catalog::Catalog catalog(cluster_.worker().runtime(), cluster_.worker().consensus());
    ASSERT_TRUE(cluster_.world().Run(catalog.Create(std::move(quiet))));
    cluster_.world().RunFor(10s);
    while (cluster_.replica(primary_).primary() == nullptr) ++primary_;
    EXPECT_EQ(cluster_.Do(0, {"SET", "k", "old"}), "OK");
    EXPECT_EQ(AsNeighbour({"SET", "k", "v"}), "OK");
  }

  std::string AsNeighbour(std::vector<std::string> command) {
    cluster_.Use("quiet");
    std::string reply = cluster_.Do(0, std::move(command));
    cluster_.Use("acme");
    return reply;
  }

  // Returns once some of its parts have committed.
  void BeginWrite() {
    scope_.Spawn(Fulfil(cluster_.Send(primary_, {"MSET", "k", value_, "other", "new"}), reply_));
    ASSERT_TRUE(cluster_.world().RunUntil([this] { return Midway(); }, 1s));
  }
  bool Midway() {
    const replication::History& history = cluster_.replica(follower()).store().history();
    return history.committed() > history.base() &&
           history.at(history.committed()).part == Part::kLeading;
  }

  bool Flushed() { return !cluster_.replica(follower()).store().OldestUnflushed(); }

  [[nodiscard]] std::size_t follower() const { return (primary_ + 1) % 3; }

  Cluster cluster_;
  std::size_t primary_ = 0;
  const std::string value_ = "a secret" + std::string(12 * kMiB, 'v');
  Promise<std::string> reply_;
  Scope scope_;
};

TEST_F(LargeWrite, ANeighbourCommitsBetweenItsParts) {
  BeginWrite();
  EXPECT_EQ(AsNeighbour({"SET", "k", "w"}), "OK");
  EXPECT_LT(cluster_.replica(follower()).store().history().memory_bytes(), value_.size() / 2);
  EXPECT_EQ(cluster_.world().Run(reply_.Get()), "OK");
}

// Bug 24.121. They would queue in its log, ahead of every other tenant's writes.
TEST_F(LargeWrite, PartsWaitForTheSlowestDisk) {
  for (const std::size_t slow : {primary_, follower()}) {
    EXPECT_EQ(AsNeighbour({"SET", "k", "w"}), "OK");
    reply_ = {};
    BeginWrite();
    cluster_.machine(slow).disk().Stall(600ms);
    cluster_.world().RunFor(500ms);
    const replication::Store& store = cluster_.replica(primary_).store();
    std::size_t waiting_bytes = 0;
    for (LogIndex index = store.history().committed(); index < store.persisted(); ++index) {
      waiting_bytes += store.history().at(index + 1).body.size();
    }
    EXPECT_LT(waiting_bytes, 3 * kMiB);
    EXPECT_EQ(cluster_.world().Run(reply_.Get()), "OK");
  }
}

TEST_F(LargeWrite, PartsGoOnWithoutABackupThatDies) {
  BeginWrite();
  cluster_.machine(follower()).Kill();
  EXPECT_EQ(cluster_.world().Run(reply_.Get()), "OK");
}

TEST_F(LargeWrite, TheNextPrimaryJoinsThem) {
  BeginWrite();
  EXPECT_EQ(cluster_.world().Run(reply_.Get()), "OK");
  cluster_.machine(primary_).Kill();
  cluster_.world().RunFor(5s);
  EXPECT_TRUE(cluster_.Do(follower(), {"GET", "k"}) == value_);
  EXPECT_EQ(cluster_.Do(follower(), {"GET", "other"}), "new");
}

TEST_F(LargeWrite, PartsThatWereLeftUnfinishedHaveNoEffectAndArePurged) {
  ASSERT_TRUE(cluster_.world().RunUntil([this] { return Flushed(); }, Cluster::kInterval));
  EXPECT_EQ(AsNeighbour({"SET", "k", "w"}), "OK");
  BeginWrite();
  cluster_.machine(primary_).Kill();
  EXPECT_THAT(cluster_.Search("a secret"), testing::Not(testing::IsEmpty()));
  cluster_.world().RunFor(5s);
  cluster_.Start(primary_);
  cluster_.world().RunFor(Cluster::kPurgeBound);
  EXPECT_THAT(cluster_.Search("a secret"), testing::IsEmpty());
  EXPECT_EQ(cluster_.Do(follower(), {"STRLEN", "k"}), "3");
  EXPECT_EQ(cluster_.Do(follower(), {"GET", "other"}), "(nil)");
}

}  // namespace
}  // namespace neap::host
