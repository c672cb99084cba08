#include "replication/election.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace neap::replication {
namespace {

using ::testing::ElementsAre;

const catalog::Database kRecord{
    .name = "acme", .wanted = {"a", "b", "c"}, .config = {4, "a", {"a", "b", "c"}}};

Vote Current(LogIndex last) { return {{}, Standing::kCurrent, {4, last}, false, true}; }
Vote Restarted(LogIndex last, std::uint64_t epoch = 4) {
  return {{}, Standing::kRestarted, {epoch, last}, false, true};
}
Vote Unsound() { return {.willing = true}; }

// Who would stand, this long after finding that nobody leads.
std::string Standers(const Votes& votes, Duration after,
                     const catalog::Database& record = kRecord) {
  std::string standers;
  for (const auto& [host, vote] : votes) {
    if (MayStand(record, votes, host, after)) standers += host;
  }
  return standers;
}

TEST(Election, TheMostWantedSurvivorStandsFirst) {
  const Votes votes = {{"b", Current(7)}, {"c", Current(9)}};
  EXPECT_EQ(Standers(votes, 0s), "b");
  EXPECT_EQ(Standers(votes, 1s), "bc");
  EXPECT_THAT(Elected(kRecord, votes, "b").config.in_sync, ElementsAre("b", "c"));
}

TEST(Election, AnEditWithoutItsFilesIsDroppedOnlyIfASecondWitnessNeverHeldIt) {
  const auto furnished = [](Vote vote, LogIndex index) {
    vote.furnished = index;
    vote.willing_with_less = true;
    vote.willing = index == vote.last.index;
    return vote;
  };
  const Vote lacking = furnished(Restarted(9), 8);
  EXPECT_EQ(Standers({{"a", lacking}, {"b", lacking}}, 5s), "ab");
  EXPECT_EQ(Standers({{"a", lacking}, {"b", furnished(Restarted(9), 9)}}, 5s), "b");
  EXPECT_EQ(Standers({{"a", lacking}, {"b", Restarted(9)}, {"c", furnished(Unsound(), 0)}}, 5s),
            "b");
}

TEST(Election, ADamagedCopyOfAnEditsFileCountsOnlyBesideAWitnessThatNeverHeldIt) {
  const auto vote = [](LogIndex furnished, LogIndex intact) {
    Vote cast = Restarted(9);
    cast.furnished = furnished;
    cast.intact = intact;
    return cast;
  };
  const auto uncommitted = [](const Votes& votes) {
    return UncommittedAfter(kRecord.config, votes, 8);
  };
  EXPECT_TRUE(uncommitted({{"a", vote(9, 8)}, {"b", vote(8, 8)}}));
  EXPECT_FALSE(uncommitted({{"a", vote(9, 8)}, {"b", vote(9, 8)}}));
  EXPECT_FALSE(uncommitted({{"a", vote(9, 9)}, {"b", vote(8, 8)}}));
  Vote emptied = Unsound();
  emptied.furnished = 0;
  EXPECT_FALSE(uncommitted({{"a", vote(9, 8)}, {"b", emptied}}));
}

TEST(Election, ALeaseIsKnownToBeOverOnlyIfEveryHolderHasAnsweredSoundly) {
  catalog::Database record = kRecord;
  record.holders = {{"a"}, {"b"}, {"c"}};
  Votes votes = {{"a", Restarted(7)}, {"b", Restarted(7)}};
  EXPECT_FALSE(AllFenced(record, votes));
  votes["c"] = Unsound();
  EXPECT_FALSE(AllFenced(record, votes));
  votes["c"] = Restarted(7);
  EXPECT_TRUE(AllFenced(record, votes));
  record.holders.push_back({"former-primary"});
  EXPECT_FALSE(AllFenced(record, votes));
}

TEST(Election, NobodyStandsWhileAnInSyncReplicaIsLed) {
  Votes votes = {{"b", Current(7)}, {"c", Current(7)}};
  votes["c"].led = true;
  EXPECT_EQ(Standers(votes, 1h), "");
}

TEST(Election, ASurvivorThatReachesNobodyWaitsToBeEvicted) {
  EXPECT_EQ(Standers({{"b", Current(7)}}, 9s), "");
  EXPECT_EQ(Standers({{"b", Current(7)}}, 10s), "b");
}

TEST(Election, OfTwoRestartedOnlyTheLaterLogLeadsAfterAWaitForTheThird) {
  const Votes votes = {{"a", Restarted(90, 3)}, {"c", Restarted(9)}};
  EXPECT_EQ(Standers(votes, 0s), "");
  EXPECT_EQ(Standers(votes, 1h), "c");
  EXPECT_THAT(Elected(kRecord, votes, "c").config.in_sync, ElementsAre("a", "b", "c"));
}

TEST(Election, OneRestartedReplicaIsNeverEnough) {
  EXPECT_EQ(Standers({{"a", Restarted(9)}}, 1h), "");
  EXPECT_EQ(Standers({{"a", Restarted(9)}, {"b", Unsound()}}, 1h), "");
  catalog::Database evicted = kRecord;
  evicted.config.in_sync = {"a", "c"};
  EXPECT_EQ(Standers({{"a", Restarted(9)}, {"b", Current(5)}}, 1h, evicted), "");
}

TEST(Election, AnOverrideCostsNothingIfItWasNotNeeded) {
  catalog::Database record = kRecord;
  record.accept_loss_on = "b";
  const Votes alone = {{"b", Restarted(5)}};
  EXPECT_EQ(Standers(alone, 0s, record), "b");
  EXPECT_THAT(Elected(record, alone, "b").config.in_sync, ElementsAre("b"));
  const Votes both = {{"b", Restarted(5)}, {"c", Restarted(5)}};
  EXPECT_THAT(Elected(record, both, "b").config.in_sync, ElementsAre("a", "b", "c"));
}

}  // namespace
}  // namespace neap::replication
