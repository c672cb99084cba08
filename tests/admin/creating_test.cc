#include <gmock/gmock.h>

#include "catalog/layout.h"
#include "tests/admin/rig.h"

namespace neap::admin {
namespace {

using testing::StartsWith;

class CreatingTest : public testing::Test {
 protected:
  CreatingTest() { rig.Fill(0, 20, "first"); }

  void Create(std::vector<std::string> names) {
    std::vector<Created> created;
    rig.Must(CreateDatabases(rig.admin(), {.names = std::move(names)}, created));
  }

  Task<Result<Created>> RestoreAs(std::string name, std::optional<std::string> password = {}) {
    return Restore(rig.admin(), std::move(name), rig.desk().disk(), std::move(password));
  }

  void ExpectTaken(Task<Result<Created>> copying) {
    const Result<Created> copy = rig.world().Run(std::move(copying));
    ASSERT_FALSE(copy);
    EXPECT_THAT(copy.error().message, StartsWith("there is already a database"));
  }

  Rig rig;
};

TEST_F(CreatingTest, RepeatingAFinishedCloneChangesNothing) {
  const Created first = rig.Must(CloneDatabase(rig.admin(), "acme", "copy"));
  rig.Fill(0, 20, "second");
  const Created again = rig.Must(CloneDatabase(rig.admin(), "acme", "copy"));
  EXPECT_FALSE(first.existed);
  EXPECT_TRUE(again.existed);
  EXPECT_EQ(again.record.id, first.record.id);
  rig.Use("copy");
  rig.ExpectFilled(0, 20, "first");
}

TEST_F(CreatingTest, ACloneIsRefusedTheNameOfAnyOtherDatabase) {
  Create({"unrelated"});
  rig.Must(CloneDatabase(rig.admin(), "acme", "copy"));
  rig.Must(CloneDatabase(rig.admin(), "acme", "sibling"));
  ExpectTaken(CloneDatabase(rig.admin(), "acme", "unrelated"));
  ExpectTaken(CloneDatabase(rig.admin(), "acme", "acme"));
  ExpectTaken(CloneDatabase(rig.admin(), "copy", "acme"));
  ExpectTaken(CloneDatabase(rig.admin(), "sibling", "copy"));
}

TEST_F(CreatingTest, OnlyTheSameRestoreMayBeRepeated) {
  rig.Must(BackUp(rig.admin(), "acme", rig.desk().disk()));
  EXPECT_FALSE(rig.Must(RestoreAs("back", "chosen")).existed);
  EXPECT_TRUE(rig.Must(RestoreAs("back", "chosen")).existed);
  ExpectTaken(RestoreAs("back", "another"));
  ExpectTaken(RestoreAs("acme"));
  ExpectTaken(CloneDatabase(rig.admin(), "acme", "back"));

  rig.Fill(0, 20, "second");
  rig.Must(BackUp(rig.admin(), "acme", rig.desk().disk()));
  ExpectTaken(RestoreAs("back", "chosen"));
}

TEST_F(CreatingTest, OneAtATimeTheyAreSpreadEvenly) {
  for (int i = 1; i < 10; ++i) Create({fmt::format("tenant-{}", i)});
  for (const NodeName& host : rig.admin().Names(catalog::Role::kHost)) {
    const catalog::Load load = rig.Must(rig.admin().Call(host, host::DescribeLoad{})).load;
    EXPECT_NEAR(load.replicas, 6, 1) << host;
    EXPECT_NEAR(load.primaries, 2, 1) << host;
  }
}

TEST_F(CreatingTest, AHostsCountFollowsMovesDropsAndRestarts) {
  Create({"a", "b", "c", "d"});
  rig.Must(CloneDatabase(rig.admin(), "acme", "copy"));
  rig.Must(MoveDatabase(rig.admin(), "acme", "host-4"));
  rig.RestartEverything();
  rig.Must(DropDatabase(rig.admin(), rig.Show("copy").record.id));
  rig.Must(MoveDatabase(rig.admin(), "a", "host-1"));
  rig.worker().Kill();
  rig.world().RunFor(5s);
  rig.Reconnect();  // The calls below are not retried, and some connections predate the restart.

  const std::vector<catalog::Database> records = rig.Must(rig.admin().catalog().List());
  for (const NodeName& host : rig.admin().Names(catalog::Role::kHost)) {
    catalog::Load expected;
    for (const catalog::Database& record : records) expected.Add(record, host);
    for (const auto& replica : rig.Must(rig.admin().Call(host, host::DescribeReplicas{}))) {
      expected.bytes += replica.bytes;
    }
    host::LoadReport report = rig.Must(rig.admin().Call(host, host::DescribeLoad{}));
    for (catalog::Load* load : {&expected, &report.load}) {
      std::ranges::sort(load->peers, {}, &catalog::Load::Peer::host);
    }
    EXPECT_EQ(Encode(report.load), Encode(expected)) << host;
    EXPECT_TRUE(report.strays.empty()) << host;
  }
}

TEST_F(CreatingTest, ReadsNoOtherDatabasesRecord) {
  const std::string key = catalog::layout::DatabaseKey(DbId{7});
  ASSERT_TRUE(rig.Must(rig.desk().consensus().Swap({key, {}}, {{key, "unreadable"}})).applied);
  Create({"new"});
  rig.Must(CloneDatabase(rig.admin(), "acme", "copy"));
}

}  // namespace
}  // namespace neap::admin
