// An old password's overlap, begun on a machine whose clock is wrong, or ended on one.
#include <gtest/gtest.h>

#include "admin/settings.h"
#include "tests/admin/rig.h"

namespace neap::admin {
namespace {

TEST(Overlap, LastsAsLongAsAskedWhateverTheOperatorsClockSays) {
  for (const Duration error : {Duration(-1h), Duration(1h)}) {
    Rig rig;
    rig.desk().runtime().SetClockError(error);
    const DatabaseChange change{.password = MakePassword("new", rig.world().random()).value().hash,
                                .overlap = 30s};
    rig.Must(ChangeDatabase(rig.admin(), "acme", change));
    rig.world().RunFor(20s);
    EXPECT_EQ(rig.Do(0, {"SET", "k", "v"}), "OK");
    rig.world().RunFor(15s);
    EXPECT_NE(rig.Do(0, {"SET", "k", "v"}), "OK");
  }
}

TEST(Overlap, AndWhateverTheClockOfADatabasesPrimarySays) {
  for (const Duration error : {Duration(-1h), Duration(1h)}) {
    Rig rig;
    rig.Change([](catalog::Database& record) {
      record.wanted = {"host-0", "host-1"};
      record.pinned = true;
    });
    ASSERT_TRUE(rig.Settle());
    rig.world().RunFor(30s);
    rig.machine(0).runtime().SetClockError(error);
    const DatabaseChange change{.password = MakePassword("new", rig.world().random()).value().hash,
                                .overlap = 30s};
    rig.Must(ChangeDatabase(rig.admin(), "acme", change));
    rig.world().RunFor(20s);
    EXPECT_EQ(rig.Do(3, {"SET", "k", "v"}), "OK");
    rig.world().RunFor(15s);
    for (const std::size_t host : {0, 3}) EXPECT_NE(rig.Do(host, {"SET", "k", "v"}), "OK");
  }
}

}  // namespace
}  // namespace neap::admin
