#include "replication/arrears.h"

#include <gtest/gtest.h>

namespace neap::replication {
namespace {

constexpr Uptime kStart = Uptime{} + 1h;

TEST(Arrears, OneHiccupIsForgottenWithTheNextPromptEntry) {
  Arrears arrears;
  arrears.Note(kStart, 0, 1);
  EXPECT_FALSE(arrears.Late(kStart + 900ms));
  arrears.Note(kStart + 2s, 1, 2);
  EXPECT_TRUE(arrears.Late(kStart + 2s));
  EXPECT_FALSE(arrears.LateForLong(kStart + 2s));
  arrears.Note(kStart + 2001ms, 2, 2);
  EXPECT_FALSE(arrears.Late(kStart + 2001ms));
}

TEST(Arrears, LateEntriesAddUpThoughEachWaitsForTheLast) {
  Arrears arrears;
  for (LogIndex entry = 1; entry <= 3; ++entry) {
    const Uptime sent = kStart + (static_cast<int>(entry) * 1200ms);
    arrears.Note(sent, entry - 1, entry);
    arrears.Note(sent + 1100ms, entry, entry);
    EXPECT_EQ(arrears.LateForLong(sent + 1100ms), entry == 3);
  }
}

TEST(Arrears, AnIdleDatabaseTakesItsFollowerBack) {
  Arrears arrears;
  arrears.Note(kStart, 0, 1);
  EXPECT_TRUE(arrears.LateForLong(kStart + 5s));
  arrears.Note(kStart + 5s, 1, 1);
  EXPECT_FALSE(arrears.Late(kStart + 7s));
}

}  // namespace
}  // namespace neap::replication
