// A new database is placed on a host that answers the operator, but can't or may not lead it.
#include <gmock/gmock.h>

#include "tests/admin/rig.h"

namespace neap::admin {
namespace {

class AFirstHost : public testing::Test {
 protected:
  AFirstHost() {
    rig.Fill(0, Rig::kKeys, "first");
    rig.Must(BackUp(rig.admin(), "acme", rig.desk().disk()));
  }

  Result<Restored> RestoreAs(std::string name) {
    return rig.world().Run(Restore(rig.admin(), std::move(name), rig.desk().disk(), std::nullopt));
  }

  Task<> CutOffOnceChosenFor(std::string name) {
    Result<catalog::Database> copy = co_await rig.admin().catalog().Find(name);
    while (!copy) copy = co_await rig.admin().catalog().Find(name);
    co_await io::Sleep(rig.desk().runtime(), delay);
    rig.CutOff(copy->wanted.front().back() - '0');
  }

  void ExpectARestoreToGoOn() {
    rig.desk().disk().conditions().latency = {100ms, 200ms};
    rig.desk().Spawn(CutOffOnceChosenFor("back"));
    const Result<Restored> restored = RestoreAs("back");
    ASSERT_TRUE(restored) << restored.error().message;
    rig.Use("back");
    EXPECT_EQ(rig.Do(restored->copy.record.config.primary.back() - '0', {"DBSIZE"}),
              std::to_string(Rig::kKeys));
  }

  Rig rig;
  Duration delay{};
};

TEST_F(AFirstHost, ThatIsCutOffHoldsUpNoRestore) { ExpectARestoreToGoOn(); }

TEST_F(AFirstHost, NorIfItHasBegunToTakeTheData) {
  delay = 100ms;
  ExpectARestoreToGoOn();
}

TEST_F(AFirstHost, OnProbationHoldsUpAMoveButNoCreation) {
  for (int deaths = 0; deaths < 8; ++deaths, rig.world().RunFor(1s)) {
    for (const std::size_t host : {3, 4}) {
      rig.machine(host).Kill();
      rig.Start(host);
    }
  }
  rig.Reconnect({.patience = 10s});
  std::vector<Created> created;
  rig.Must(CreateDatabases(rig.admin(), {.names = {"back"}}, created));
  rig.world().RunFor(1s);  // It has stepped aside by the time that the command looks.
  created.clear();
  const Result<> made = rig.world().Run(
      CreateDatabases(rig.admin(), {.names = {"back"}, .if_not_exists = true}, created));
  ASSERT_TRUE(made) << made.error().message;
  const catalog::Database& copy = created.front().record;
  EXPECT_NE(copy.config.primary, copy.wanted.front());
  EXPECT_EQ(copy.config.in_sync.size(), 3);
  const auto moved = rig.world().Run(MoveDatabase(rig.admin(), "back", copy.wanted.front()));
  ASSERT_FALSE(moved);
  EXPECT_THAT(moved.error().message, testing::HasSubstr("must stay up"));
}

}  // namespace
}  // namespace neap::admin
