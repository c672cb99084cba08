// Files are damaged on every replica, while hosts come and go. The replicas must get back in step.
#include <gmock/gmock.h>

#include <cstdlib>

#include "admin/salvage.h"
#include "admin/verify.h"
#include "tests/admin/rig.h"

namespace neap::admin {
namespace {

class Story {
 public:
  // If `beyond_mending`, the same bytes are wrong in every copy. Otherwise each has its own third.
  Story(std::uint64_t seed, bool beyond_mending) : rig_(seed), beyond_mending_(beyond_mending) {
    const Duration interval = random_.Chance(0.5) ? Duration(24h) : Rig::kInterval;
    rig_.Change([&](catalog::Database& record) { record.settings.interval = interval; });
    rig_.Fill(0, Rig::kKeys, "old");
    if (random_.Chance(0.4)) rig_.machine(2).Kill();
    rig_.Fill(0, Rig::kKeys, "new");
    rig_.Must(rig_.admin().Call("host-0", host::Scour{Rig::kDb}, 1min));
    world_.RunFor(1s);
    Damage();
    for (std::uint64_t events = random_.Below(5); events > 0; --events) Upset();
    for (std::size_t host = 0; host < Rig::kHosts; ++host) {
      if (!rig_.machine(host).running()) rig_.Start(host);
    }
    world_.RunFor(5s);
    rig_.Reconnect();
  }

  Rig& rig() { return rig_; }

  Result<> Salvage() {
    NEAP_LET(const std::vector<FileId> lost, world_.Run(FindLostFiles(rig_.admin(), "acme")));
    NEAP_TRY(world_.Run(SalvageFiles(rig_.admin(), "acme", lost)));
    return {};
  }

  void ExpectWhole() {
    ASSERT_TRUE(rig_.Settle());
    std::ignore = world_.Run(VerifyDatabase(rig_.admin(), "acme"));
    world_.RunFor(20s);
    EXPECT_THAT(rig_.Must(VerifyDatabase(rig_.admin(), "acme")).problems, testing::IsEmpty());
  }

 private:
  void Damage() {
    const double share = random_.Fraction();
    for (const std::string& path : rig_.machine(0).disk().Paths()) {
      if (!path.starts_with("files/") || !random_.Chance(share)) continue;
      const std::size_t third = (rig_.machine(0).disk().Contents(path).size() - 4) / 3;
      const std::size_t common = random_.Below(3 * third);
      for (std::size_t host = 0; host < 3; ++host) {
        sim::Disk& disk = rig_.machine(host).disk();
        if (std::ranges::count(disk.Paths(), path) == 0) continue;
        const std::size_t at = beyond_mending_ ? common : (host * third) + random_.Below(third);
        for (std::size_t i = 0; i < 4; ++i) disk.FlipBit(path, at + i, i);
      }
    }
  }

  void Upset() {
    const std::size_t host = random_.Below(3);
    const std::uint64_t event = random_.Below(5);
    if (event == 0) {
      rig_.RestartEverything();
    } else if (event == 1) {
      rig_.machine(host).LosePower();
    } else if (event == 2 && !rig_.machine(host).running()) {
      rig_.Start(host);
    } else if (event == 3) {
      rig_.Change([](catalog::Database& record) { record.wanted.back() = "host-3"; });
    } else {
      (void)rig_.Do(4, {"MGET", "key-0", "key-50", "key-100", "key-150"});
      (void)rig_.Do(4, {"SET", "other", "v"});
    }
    world_.RunFor(random_.Between(0s, 8s));
  }

  Rig rig_;
  bool beyond_mending_;
  sim::World& world_ = rig_.world();
  Random& random_ = world_.random();
};

std::uint64_t Seeds() {
  const char* const asked = std::getenv("NEAP_SEEDS");  // NOLINT(concurrency-mt-unsafe)
  return asked == nullptr ? 30 : std::stoull(asked);
}

TEST(DamageEverywhere, ThatCanBeMendedNeedsNoOperator) {
  for (std::uint64_t seed = 1; seed <= Seeds(); ++seed) {
    SCOPED_TRACE(seed);
    Story story(seed, false);
    story.ExpectWhole();
    if (!testing::Test::HasFailure()) story.rig().ExpectFilled(4, Rig::kKeys, "new");
  }
}

TEST(DamageEverywhere, ThatLeavesNothingToMendFromKeepsNoNewReplicaOut) {
  Rig rig;
  rig.Change([](catalog::Database& record) { record.settings.interval = 24h; });
  rig.Fill(0, 20, "value");
  rig.Must(rig.admin().Call("host-0", host::Scour{Rig::kDb}, 1min));
  rig.world().RunFor(1s);
  for (std::size_t host = 0; host < 3; ++host) {
    sim::Disk& disk = rig.machine(host).disk();
    for (const std::string& path : disk.Paths()) {
      if (!path.starts_with("files/")) continue;
      for (std::size_t at = 0; at < disk.Contents(path).size(); ++at) disk.FlipBit(path, at);
    }
  }
  rig.Change([](catalog::Database& record) { record.wanted.back() = "host-3"; });
  EXPECT_TRUE(rig.Settle());
}

TEST(DamageEverywhere, ThatCannotBeMendedKeepsNoReplicaOutOfSync) {
  for (std::uint64_t seed = 1; seed <= Seeds(); ++seed) {
    SCOPED_TRACE(seed);
    Story story(seed, true);
    EXPECT_TRUE(story.rig().Settle());
    const Result<> salvaged = story.Salvage();
    EXPECT_TRUE(salvaged) << salvaged.error().message;
    story.ExpectWhole();
  }
}

}  // namespace
}  // namespace neap::admin
