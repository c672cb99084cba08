#include "tenancy/account.h"

#include <gmock/gmock.h>

#include "sim/world.h"
#include "tenancy/tab.h"

namespace neap::tenancy {
namespace {

using testing::HasSubstr;

class Accounts : public testing::Test {
 protected:
  Claim Take(const std::string& tenant, Use use, std::size_t bytes) {
    Claim claim(use, shares_.Of(tenant)->account);
    EXPECT_TRUE(claim.TryResize(std::min(bytes, claim.most_bytes())));
    return claim;
  }

  sim::World world_{1};
  io::Runtime& runtime_ = world_.AddMachine("host").runtime();
  Shares shares_{runtime_, 512 * kMiB};
};

TEST_F(Accounts, EachUseLeavesRoomForTheNextAndEachTenantForTheOthers) {
  const Claim requests = Take("acme", Use::kRequests, SIZE_MAX);
  const Claim replies = Take("acme", Use::kReplies, SIZE_MAX);
  const Claim work = Take("acme", Use::kWork, SIZE_MAX);
  EXPECT_EQ(requests.bytes(), 128 * kMiB);
  EXPECT_EQ(replies.bytes(), 64 * kMiB);
  EXPECT_EQ(work.bytes(), 64 * kMiB);
  EXPECT_EQ(Take("other", Use::kWork, SIZE_MAX).bytes(), 128 * kMiB);
  EXPECT_EQ(shares_.held_bytes(), 256 * kMiB);
}

TEST_F(Accounts, ARefusalSaysWhoseDoingItIs) {
  std::vector<Claim> hoards;
  hoards.reserve(30);
  for (int i = 0; i < 30; ++i) hoards.push_back(Take(std::to_string(i), Use::kWork, SIZE_MAX));
  Claim more(Use::kReplies, shares_.Of("0")->account);
  EXPECT_THAT(world_.Run(more.AwaitResize(kMiB)).error().message, HasSubstr("this database has"));

  Claim modest(Use::kReplies, shares_.Of("quiet")->account);
  EXPECT_TRUE(modest.TryResize(kMiB));
  EXPECT_THAT(world_.Run(modest.AwaitResize(16 * kMiB)).error().message,
              HasSubstr("other databases have"));
  ASSERT_EQ(shares_.Shortages().size(), 2);
  EXPECT_EQ(shares_.Shortages()[1].tenant, "quiet");
  EXPECT_EQ(shares_.Shortages()[1].want, Want::kHostsMemory);
  world_.RunFor(kShortageMemory + 1s);
  EXPECT_TRUE(shares_.Shortages().empty());
}

TEST_F(Accounts, LargeClaimsWaitInOrderAndSmallOnesPassThem) {
  Claim held = Take("acme", Use::kRequests, 127 * kMiB);
  Claim large(Use::kRequests, shares_.Of("acme")->account);
  const Promise<Result<>> granted;
  Scope scope;
  scope.Spawn(Fulfil(large.AwaitResize(16 * kMiB), granted));
  world_.RunFor(1s);
  Claim later(Use::kRequests, shares_.Of("acme")->account);
  EXPECT_FALSE(later.TryResize(kMiB / 2));
  EXPECT_TRUE(later.TryResize(kKiB));
  held.Resize(0);
  EXPECT_TRUE(world_.Run(granted.Get()));
}

TEST_F(Accounts, ACrowdIsRefusedThreeSecondsAfterItsShareIsFull) {
  constexpr int kCrowd = 4000;
  const Claim held = Take("acme", Use::kRequests, SIZE_MAX);
  int refused = 0;
  const auto ask = [&]() -> Task<> {
    Claim claim(Use::kRequests, shares_.Of("acme")->account);
    refused += co_await claim.AwaitResize(60 * kKiB) ? 0 : 1;
  };
  Scope scope;
  for (int i = 0; i < kCrowd; ++i) scope.Spawn(ask());
  world_.RunFor(2900ms);
  EXPECT_EQ(refused, 0);
  world_.RunFor(200ms);
  EXPECT_EQ(refused, kCrowd);
}

TEST_F(Accounts, ATransactionThatCouldNeverFitIsNotToldToTryAgain) {
  Tab tab(shares_.Of("acme"));
  EXPECT_FALSE(tab.Take(300 * kMiB));
  EXPECT_FALSE(world_.Run(tab.AwaitMemory()));
  EXPECT_TRUE(tab.outgrown());  // The router makes the refusal final by this.
}

TEST_F(Accounts, ATransactionThatStarvesHoldsNothingWhileItWaitsForMore) {
  Claim others = Take("acme", Use::kWork, 250 * kMiB);
  Tab tab(shares_.Of("acme"));
  EXPECT_TRUE(tab.Take(4 * kMiB));
  EXPECT_FALSE(tab.Take(4 * kMiB));
  EXPECT_FALSE(tab.Take(1));
  const Promise<Result<>> granted;
  Scope scope;
  scope.Spawn(Fulfil(tab.AwaitMemory(), granted));
  world_.RunFor(1s);
  EXPECT_EQ(shares_.held_bytes(), others.bytes());

  others.Resize(230 * kMiB);
  ASSERT_TRUE(world_.Run(granted.Get()));
  others.Resize(256 * kMiB);
  tab.Begin();
  EXPECT_TRUE(tab.Take(8 * kMiB));
}

}  // namespace
}  // namespace neap::tenancy
