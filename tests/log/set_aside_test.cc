// Ridding a log that was set aside of one database, at no cost to another.
#include <gmock/gmock.h>

#include "tests/log/logged_host.h"

namespace neap::log {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr DbId kWaiting{1};
constexpr DbId kLeaving{2};

// The two share every batch, and the files that are set aside are still the live ones.
void ShareAndSetAside(LoggedHost& host) {
  ASSERT_TRUE(host.Open());
  host.Commit(kLeaving, "secret in a checkpoint");
  ASSERT_TRUE(host.world.Run(host.log->Scour(kLeaving)));
  for (int i = 0; i < 3; ++i) {
    host.Append(kLeaving, "secret");
    host.Commit(kWaiting, std::string(30 * kKiB, 'x'));
  }
  for (int start = 0; start < 2; ++start)
    ASSERT_TRUE(host.world.Run(host.log->set_aside().AddAll()));
}

Task<Result<>> Rid(LoggedHost& host) {
  return host.log->set_aside().RidOf(host.machine.runtime(), {kLeaving});
}

// Leaves only what was set aside, under its old names.
void PutBack(LoggedHost& host) {
  constexpr std::string_view kSuffix = "-set-aside";
  host.machine.LosePower();
  sim::Disk::Image image = host.disk.TakeImage();
  for (const auto& [path, bytes] : std::exchange(image.files, {})) {
    const std::size_t at = path.find(kSuffix);
    if (at != std::string::npos) image.files[std::string(path).erase(at, kSuffix.size())] = bytes;
  }
  host.disk.Restore(image);
}

TEST(RiddingWhatIsSetAside, KeepsTheOthersWritesEvenInTheLastBatch) {
  LoggedHost host;
  ShareAndSetAside(host);
  const Records confirmed = host.records[kWaiting];
  ASSERT_TRUE(host.world.Run(Rid(host)));
  EXPECT_TRUE(host.log->set_aside().MayHold(kWaiting));
  EXPECT_FALSE(host.log->set_aside().MayHold(kLeaving));
  PutBack(host);
  EXPECT_THAT(host.disk.Search("secret"), IsEmpty());
  ASSERT_TRUE(host.Open());
  EXPECT_TRUE(host.records[kWaiting] == confirmed);
  EXPECT_THAT(host.lost, ElementsAre(kLeaving));
}

TEST(RiddingWhatIsSetAside, SurvivesAPowerLossAtEachStepAndLeavesTheLiveLogAlone) {
  bool finished = false;
  for (std::uint64_t steps = 0; !finished; ++steps) {
    for (const bool again : {false, true}) {
      SCOPED_TRACE(steps);
      LoggedHost host(steps + 1);
      ShareAndSetAside(host);
      const auto before = host.records;
      const auto run = [&]() -> Task<> { finished = (co_await Rid(host)).has_value(); };
      const auto last = host.disk.changes() + steps;
      finished = false;
      host.machine.Start<Scope>().Spawn(run());
      ASSERT_TRUE(host.world.RunUntil([&] { return finished || host.disk.changes() > last; }, 1s));
      ASSERT_TRUE(host.Reboot());
      ASSERT_TRUE(host.records == before);
      if (again) ASSERT_TRUE(host.world.Run(Rid(host)));
      PutBack(host);
      if (again) EXPECT_THAT(host.disk.Search("secret"), IsEmpty());
      ASSERT_TRUE(host.Open());
      EXPECT_TRUE(host.records[kWaiting] == before.at(kWaiting));
    }
  }
}

TEST(RiddingWhatIsSetAside, ClaimsNothingBesideADamagedBatchButWipesTheRest) {
  LoggedHost host;
  ASSERT_TRUE(host.Open());
  host.Commit(kWaiting, "damaged");
  host.Commit(kLeaving, "secret");
  const std::string& segment = host.disk.Contents(SegmentPath(1));
  host.disk.FlipBit(SegmentPath(1), segment.find("damaged") + std::string_view("damaged").size());
  ASSERT_TRUE(host.Reboot());
  ASSERT_TRUE(host.world.Run(Rid(host)));
  EXPECT_TRUE(host.log->set_aside().MayHold(kLeaving));
  PutBack(host);
  EXPECT_THAT(host.disk.Search("secret"), IsEmpty());
  EXPECT_THAT(host.disk.Search("damaged"), ElementsAre(SegmentPath(1)));
}

}  // namespace
}  // namespace neap::log
