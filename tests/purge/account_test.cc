#include "purge/account.h"

#include <gmock/gmock.h>

#include "purge/elsewhere.h"
#include "purge/holders.h"

namespace neap::purge {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr Instant At(int seconds) { return Instant(std::chrono::seconds(seconds)); }

class AccountTest : public testing::Test {
 protected:
  [[nodiscard]] Account Now() const { return {record, said, asked}; }

  catalog::Database record{.created = At(10),
                           .settings = {.interval = 100s},
                           .config = {1, "a", {"a", "b", "c"}},
                           .holders = {{"a", At(10)}, {"b", At(10)}, {"c", At(10)}}};
  std::map<NodeName, Testimony> said = {
      {"a", {{{Place::kSlices, At(950)}}, At(1000)}},
      {"b", {{{Place::kSlices, At(950)}, {Place::kLog, At(940)}}, At(1000)}},
      {"c", {{}, At(1000)}}};
  Instant asked = At(1000);
};

TEST_F(AccountTest, TheLeastPlaceCountsAndIsNamed) {
  EXPECT_EQ(Now().Through(), At(940));
  EXPECT_EQ(Now().Through("c"), At(1000));
  ASSERT_EQ(Now().Behind(At(950)).size(), 1);
  EXPECT_EQ(Now().Behind(At(950))[0].place, Place::kLog);
  EXPECT_FALSE(Now().InDoubt());
}

TEST_F(AccountTest, TheArchivesFigureAllowsForALeapOfTheOnlyClock) {
  for (auto& [host, testimony] : said) testimony.leaps = {{At(100), 50s}};
  EXPECT_EQ(Now().Through(), At(890));
  EXPECT_EQ(Now().Through(Bound{Place::kArchive, At(500)}), At(450));
}

TEST_F(AccountTest, AHostThatFellSilentIsInDoubtUntilItsEvictionShowsItLate) {
  said.erase("c");
  EXPECT_EQ(Now().Through(), kUnknown);
  EXPECT_EQ(Now().Through("c"), kUnknown);
  EXPECT_EQ(Now().Through("a"), At(950));
  EXPECT_EQ(Now().Overdue(), 0s);
  EXPECT_TRUE(Now().InDoubt());

  const catalog::Database before = record;
  record.config.in_sync.pop_back();
  NoteDepartures(before, record, At(850));
  EXPECT_EQ(Now().Reached(), At(10));
  EXPECT_EQ(Now().Overdue(), 50s);
  EXPECT_FALSE(Now().InDoubt());
}

TEST_F(AccountTest, FilesOfUnknownAgeProveNothingAndAreNotLate) {
  said["c"].places = {{Place::kLooseFiles, kUnknown}};
  EXPECT_TRUE(Now().InDoubt());
  NoteReached(record, At(930));
  EXPECT_EQ(Now().Through(), kUnknown);
  EXPECT_EQ(Now().Reached(), At(930));
  EXPECT_FALSE(Now().InDoubt());
}

TEST_F(AccountTest, ADiskThatWentBackCountsForMoreThanTheCatalog) {
  NoteReached(record, At(940));
  said["c"].places = {{Place::kLog, At(500)}};
  EXPECT_EQ(Now().Through(), At(500));
}

TEST_F(AccountTest, TheLastProofStandsWhateverTheDisksDo) {
  EXPECT_EQ(Now().LastProved(), std::nullopt);
  record.last_proved = {At(960), At(940)};
  said["b"].places = {{Place::kLog, At(500)}};
  said.erase("c");
  EXPECT_EQ(Now().LastProved(), record.last_proved);
}

TEST_F(AccountTest, ButCountsForLessIfItsClockWasFast) {
  record.last_proved = {At(960), At(940)};
  said["a"].setback = {.until = At(970), .error = 30s};
  EXPECT_EQ(Now().LastProved(), catalog::PurgeProof(At(960), At(910)));
  record.last_proved = {At(2000), At(1990)};
  EXPECT_EQ(Now().LastProved(), std::nullopt);
}

TEST_F(AccountTest, NoOneClockDecidesHowFarAnEmptyDatabaseIsPurged) {
  said["a"].places = said["b"].places = {};
  asked = At(1003);
  EXPECT_EQ(Now().Through(), At(1000));
  asked = At(1000);
  for (const Instant wrong : {At(1), At(1003)}) {
    said["a"].clock = wrong;
    EXPECT_EQ(Now().Through(), At(1000));
  }
}

TEST_F(AccountTest, NoOneSlowClockHidesThatItIsLate) {
  said["a"].places = {{Place::kSlices, At(500)}};
  asked = At(1);
  EXPECT_EQ(Now().Overdue(), 400s);

  asked = At(1000);
  said = {{"a", {{{Place::kSlices, At(500)}}, At(1)}}};
  EXPECT_EQ(Now().Overdue(), 0s);
  EXPECT_TRUE(Now().InDoubt());
}

TEST_F(AccountTest, ACopyIsPurgedOnlyAsFarAsItsSourceWas) {
  record.created = At(999);
  said["a"].places = {{Place::kSlices, At(500)}};
  EXPECT_EQ(Now().Through(), At(500));
  EXPECT_EQ(Now().Overdue(), 0s);
}

TEST(Kinship, ATemplateNamesWhatWasMadeFromItButNotTheOtherWayRound) {
  const auto make = [](std::uint64_t id, std::string name, std::uint64_t seed) {
    return catalog::Database{.id = DbId{id},
                             .name = std::move(name),
                             .settings = {.identity = {.phase_seed = seed}},
                             .holders = {{"a"}}};
  };
  std::vector all = {make(1, "base", 1), make(2, "clone", 1), make(3, "one", 3), make(4, "two", 4),
                     make(5, "gone", 1)};
  all[2].templates = all[3].templates = {1};
  all[4].holders.clear();
  Kinship kinship;
  for (const catalog::Database& record : all) kinship.Add(record);
  EXPECT_THAT(kinship.Of(all[0]).copies, ElementsAre("clone", "one", "two"));
  EXPECT_THAT(kinship.Of(all[2]).copies, IsEmpty());
}

TEST(Kinship, ADroppedDatabaseNamesTheCopyThatHasTakenItsName) {
  const catalog::Database copy{.id = DbId{2}, .name = "acme", .holders = {{"a"}}};
  catalog::Database dropped{.id = DbId{1}, .name = "acme", .holders = {{"b"}}};
  dropped.dropped = true;
  Kinship kinship;
  kinship.Add(copy);
  kinship.Add(dropped);
  EXPECT_THAT(kinship.Of(dropped).copies, ElementsAre("acme"));
  EXPECT_THAT(kinship.Of(copy).copies, IsEmpty());
  EXPECT_THAT(kinship.Of(copy).namesake_hosts, ElementsAre("b"));
}

}  // namespace
}  // namespace neap::purge
