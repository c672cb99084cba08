#include "schedule/admission.h"

#include <gmock/gmock.h>

#include <set>

#include "base/random.h"

namespace neap::schedule {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr Uptime kNow{1h};
constexpr std::uint64_t kBytes = 1000;

Claim Rewrite(Duration due_in) { return {DbId{1}, Share::kRewrite, due_in, 100s}; }
Claim Merge(std::uint64_t tenant) { return {DbId{tenant}, Share::kMerge, 0s, 100s}; }

std::vector<Ticket> StartAll(Admission& admission) {
  std::vector<Ticket> started;
  while (const auto ticket = admission.Start(kNow)) started.push_back(*ticket);
  return started;
}

// Offers a job for which there is room, and returns those that start.
std::vector<Ticket> Admit(Admission& admission, Ticket ticket, const Claim& claim,
                          std::uint64_t bytes = kBytes) {
  EXPECT_EQ(admission.Offer(ticket, claim, bytes, kNow), std::nullopt);
  return StartAll(admission);
}

TEST(Admission, RewritesGoByDeadlineAndTheLeastUrgentIsRefused) {
  Admission admission({.slots = 1, .queue = 2});
  EXPECT_THAT(Admit(admission, 1, Rewrite(50s)), ElementsAre(1));
  EXPECT_THAT(Admit(admission, 2, Rewrite(30s)), IsEmpty());
  EXPECT_THAT(Admit(admission, 3, Rewrite(20s)), IsEmpty());
  EXPECT_EQ(admission.Offer(4, Rewrite(30s), kBytes, kNow), 4);
  EXPECT_EQ(admission.Offer(5, Rewrite(0s), kBytes, kNow + 10s), 2);
  admission.Remove(1);
  EXPECT_THAT(StartAll(admission), ElementsAre(5));
}

TEST(Admission, ATenantWithAShortIntervalDoesNotWaitOutTheLatenessOfALongOne) {
  Admission admission({.slots = 1, .queue = 2});
  EXPECT_THAT(Admit(admission, 1, Rewrite(0s)), ElementsAre(1));
  EXPECT_THAT(Admit(admission, 2, Rewrite(-3s)), IsEmpty());
  EXPECT_THAT(Admit(admission, 3, {DbId{2}, Share::kRewrite, 0s, 10s}), IsEmpty());
  admission.Remove(1);
  EXPECT_THAT(StartAll(admission), ElementsAre(3));
}

TEST(Admission, NeitherShareCanTakeEverySlot) {
  for (const auto& [flood, other] :
       {std::pair(Rewrite(-1s), Merge(2)), std::pair(Merge(2), Rewrite(1s))}) {
    Admission admission({.slots = 2, .queue = 2});
    for (Ticket ticket = 1; ticket <= 4; ++ticket) Admit(admission, ticket, flood);
    EXPECT_EQ(admission.running(), 2);
    EXPECT_THAT(Admit(admission, 9, other), ElementsAre(9));
  }
}

TEST(Admission, AQuietTenantsMergeOvertakesThoseOfAFloodingOne) {
  Admission admission({.slots = 2, .queue = 2});
  for (Ticket ticket = 1; ticket <= 4; ++ticket) Admit(admission, ticket, Merge(1));
  EXPECT_THAT(admission.Offer(9, Merge(2), kBytes, kNow + 1s), testing::AnyOf(3, 4));
  admission.Remove(1);
  EXPECT_THAT(StartAll(admission), ElementsAre(9));
}

TEST(Admission, ASmallJobRunsBesideLargeOnesAndDoesNotStarveThem) {
  Admission admission({.slots = 1});
  EXPECT_THAT(Admit(admission, 1, Rewrite(-9s), 100 * kBytes), ElementsAre(1));
  EXPECT_THAT(Admit(admission, 2, Rewrite(-8s), 100 * kBytes), IsEmpty());
  EXPECT_THAT(Admit(admission, 3, Rewrite(9s)), ElementsAre(3));
  EXPECT_THAT(Admit(admission, 4, Rewrite(9s)), IsEmpty());
  admission.Remove(1);
  EXPECT_THAT(StartAll(admission), ElementsAre(2));
}

TEST(Admission, JobsThatWaitForTheirHostsShareASlot) {
  Admission admission({.slots = 1});
  Ticket ticket = 1;
  for (; !Admit(admission, ticket, Rewrite(0s)).empty(); ++ticket)
    admission.SetEffort(ticket, 0.03);
  EXPECT_EQ(admission.running(), 17);
  EXPECT_LT(admission.load(kNow).busy, 0.05);
}

TEST(Admission, ErasuresGoFirstButLeaveLateRewritesFourFifths) {
  for (const auto& [due_in, expected] : {std::pair(50s, 100), std::pair(-50s, 20)}) {
    Admission admission({.slots = 1});
    Claim erasure = Rewrite(0s);
    erasure.erasure = true;
    // Odd tickets are erasures. One of each kind is always waiting.
    Admit(admission, 0, Rewrite(due_in));
    Admit(admission, 2, Rewrite(due_in));
    Admit(admission, 1, erasure);
    int erasures = 0;
    for (Ticket running = 0, round = 2; round < 102; ++round) {
      admission.Remove(running);
      running = StartAll(admission).at(0);
      erasures += static_cast<int>(running % 2);
      Admit(admission, 2 * round + running % 2, running % 2 == 1 ? erasure : Rewrite(due_in));
    }
    EXPECT_EQ(erasures, expected);
  }
}

TEST(Admission, AJobWithAnotherWorkerToTryTakesOnlyAFreeSlot) {
  Admission admission({.slots = 1});
  Claim choosy = Rewrite(0s);
  choosy.may_wait = false;
  EXPECT_THAT(Admit(admission, 1, choosy), ElementsAre(1));
  EXPECT_EQ(admission.Offer(2, choosy, kBytes, kNow), 2);
}

TEST(Admission, TheLoadRemembersAFlood) {
  Admission admission({.slots = 1});
  Admit(admission, 1, Rewrite(-4s));
  EXPECT_EQ(admission.load(kNow), Load{});
  Admit(admission, 2, Rewrite(-6s));
  EXPECT_EQ(admission.load(kNow + 9s).since_flood, 9s);
  EXPECT_GT(admission.load(kNow).busy, 0);
}

TEST(Admission, EveryJobIsRefusedOrRunOnceWithinTheLimits) {
  for (std::uint64_t seed = 0; seed < 300; ++seed) {
    Random random(seed);
    const Admission::Limits limits{1 + random.Below(5), 1 + random.Below(4)};
    Admission admission(limits);
    std::set<Ticket> queued;
    std::set<Ticket> running;
    for (Ticket ticket = 0; ticket < 200 || !running.empty(); ++ticket) {
      if (ticket < 200 && (running.empty() || random.Chance(0.6))) {
        Claim claim =
            random.Chance(0.5) ? Merge(random.Below(3)) : Rewrite(random.Between(-9s, 9s));
        claim.may_wait = random.Chance(0.7);
        queued.insert(ticket);
        if (const auto refused = admission.Offer(ticket, claim, kBytes, kNow)) {
          ASSERT_EQ(queued.erase(*refused), 1);
        }
      } else {
        admission.Remove(running.extract(running.begin()).value());
      }
      for (const Ticket started : StartAll(admission)) {
        ASSERT_TRUE(running.insert(queued.extract(started)).inserted);
      }
      ASSERT_EQ(admission.queued(), queued.size());
      ASSERT_LE(running.size(), limits.slots + 1);
      ASSERT_LE(queued.size(), 2 * limits.queue);
    }
    EXPECT_THAT(queued, IsEmpty());
  }
}

}  // namespace
}  // namespace neap::schedule
