// An old password's overlap, begun on a machine whose clock is wrong.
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

}  // namespace
}  // namespace neap::admin
