// The ways in which a database ends or is erased, whether or not their commands stay.
#include "admin/archive_proof.h"
#include "admin/recovery.h"
#include "admin/rewinding.h"
#include "admin/set_aside.h"
#include "catalog/replacing.h"
#include "tests/archive/rig.h"

namespace neap::archive {
namespace {

using admin::InArchive;
using testing::HasSubstr;
using testing::IsEmpty;

constexpr const char* kSecret = "a value that must be erased";

struct Endings : Rig {
  Endings() {
    RewriteSeldom();
    NEAP_CHECK(TurnOn());
    Must(admin::SetArchive(admin(), {.keep = 100h}));
  }

  // Its keys are in every partition.
  void Create(std::uint32_t partitions) {
    std::vector<admin::Created> created;
    Must(admin::CreateDatabases(admin(),
                                {.names = {"shop"},
                                 .password = "secret",
                                 .settings = {.interval = 1000h, .compression = Compression::kNone},
                                 .partitions = partitions},
                                created));
    world().RunFor(3s);
    Use("shop");
    Fill(3, 20, kSecret);
    world().RunFor(3 * kEvery);
    ASSERT_TRUE(Archived(kSecret));
  }
  admin::Partitions Records() { return Must(admin::FindLatestPartitions(admin(), "shop")); }

  template <class T>
  void Begin(Task<T> command) {
    desk().Spawn([](Task<T> task) -> Task<> { std::ignore = co_await task; }(std::move(command)));
  }
  void KillCommand() {
    desk().LosePower();
    Reconnect();
  }
  Task<Result<admin::Rewound>> RewindTo(Instant time) {
    return admin::Rewind(admin(), StoresOf(desk()), "shop", time,
                         [](std::string_view) { return Result<>(); });
  }
};

// Bug 30.43. The number of partitions, and the round trips to the catalog that the command gets.
struct KilledErasure : testing::TestWithParam<std::tuple<std::uint32_t, int>>, Endings {
  KilledErasure() { Create(std::get<0>(GetParam())); }

  template <class T>
  void Kill(Task<T> command) {
    auto& latency = desk().consensus().conditions().latency;
    const auto usual = std::exchange(latency, {50ms, 50ms});
    Begin(std::move(command));
    world().RunFor(std::get<1>(GetParam()) * 100ms);
    latency = usual;
    KillCommand();
    world().RunFor(30s);
  }
  [[nodiscard]] static bool late() { return std::get<1>(GetParam()) == kLast; }

  static constexpr int kLast = 10;
};

TEST_P(KilledErasure, OfADropIsDoneWholeOrNotAtAll) {
  Kill(admin::DropPartitions(admin(), Records(), InArchive::kErased));
  const bool dropped = Records().front().dropped;
  EXPECT_TRUE(dropped || !late());
  EXPECT_EQ(Archived(kSecret), !dropped);
  EXPECT_EQ(Search(kSecret).empty(), dropped);
}

TEST_P(KilledErasure, OfADatabaseThatWasDroppedBeforeIsToo) {
  Must(admin::DropPartitions(admin(), Records()));
  Kill(admin::DropPartitions(admin(), Records(), InArchive::kErased));
  const bool asked = std::ranges::any_of(
      Records(), [](const auto& one) { return one.archiving.erase_before == Instant::max(); });
  EXPECT_TRUE(asked || !late());
  EXPECT_EQ(Archived(kSecret), !asked);
}

TEST_P(KilledErasure, OfAPurgeIsToo) {
  Fill(3, 20, "kept");
  Kill(admin::PurgeDatabase(admin(), "shop", true, InArchive::kErased));
  const bool asked = std::ranges::any_of(
      Records(), [](const auto& one) { return one.settings.purge_before > Instant{}; });
  EXPECT_TRUE(asked || !late());
  EXPECT_EQ(Archived(kSecret), !asked);
  EXPECT_TRUE(Search(kSecret).empty() || !asked);
  Must(admin::RestoreFromArchive(admin(), StoresOf(desk()), {"back", "shop"}));
  Use("back");
  ExpectFilled(3, 20, "kept");
}

INSTANTIATE_TEST_SUITE_P(AtEachStep, KilledErasure,
                         testing::Combine(testing::Values(1U, 3U),
                                          testing::Range(1, KilledErasure::kLast + 1)));

struct Ended : testing::Test, Endings {};

TEST_F(Ended, ByAPurgeThatNoPrimaryCouldDate) {
  Create(1);
  Fill(3, 20, "kept");
  const std::size_t primary = Records().front().config.primary.back() - '0';
  sim::World::Cut(machine(primary), desk());
  Begin(admin::PurgeDatabase(admin(), "shop", true, InArchive::kErased));
  world().RunFor(15s);
  KillCommand();
  world().RunFor(30s);
  EXPECT_FALSE(Archived(kSecret));
  EXPECT_TRUE(Archived("kept"));
  EXPECT_LT(Records().front().archiving.erase_before, world().WallTime());
}

// Bug 32.160.
TEST_F(Ended, ByAPurgeThatWaitsForNoOrdinaryMark) {
  Create(3);
  Must(admin::SetArchive(admin(), {.every = 1h}));
  Fill(3, 20, "kept");
  Must(admin::PurgeDatabase(admin(), "shop", false, InArchive::kErased));
  world().RunFor(30s);
  EXPECT_FALSE(Archived(kSecret));
}

TEST_F(Ended, NorForTheJanitorIfItIsLeftOut) {
  Create(1);
  Must(admin::ChangeDatabase(admin(), "shop", {.archived = false}));
  world().RunFor(10s);
  Fill(3, 20, "kept");
  Must(admin::PurgeDatabase(admin(), "shop", false, InArchive::kErased));
  world().RunFor(30s);
  EXPECT_FALSE(Archived(kSecret));
}

// The purge of a large database takes hours.
struct ErasureThatWaitsForThePool : Ended {
  ErasureThatWaitsForThePool() {
    Create(3);
    Must(admin::PurgeDatabase(admin(), "shop", true));
    Fill(3, 20, "kept");
    worker().Kill();
    Must(admin::PurgeDatabase(admin(), "shop", false, InArchive::kErased));
    world().RunFor(10s);
  }
};

TEST_F(ErasureThatWaitsForThePool, HoldsUpNoMark) {
  Fill(3, 20, "later");
  world().RunFor(3 * kEvery);
  ASSERT_TRUE(Records().front().archiving.awaits_purge());
  Must(admin::RestoreFromArchive(admin(), StoresOf(desk()), {"back", "shop"}));
  Use("back");
  ExpectFilled(3, 20, "later");
}

TEST_F(ErasureThatWaitsForThePool, OutlastsADropWhichSaysThatItCannotBeUndone) {
  const Result<> saved = world().Run(admin::DropOnceArchived(admin(), Records()));
  ASSERT_FALSE(saved);
  EXPECT_THAT(saved.error().message, HasSubstr("has yet to finish"));
  Must(admin::DropPartitions(admin(), Records()));
  world().RunFor(10s);
  EXPECT_FALSE(Archived(kSecret));
}

TEST_F(Ended, ByADropThatIsKilledTakesTheCopyOfARewind) {
  Create(1);
  const DbId id = Records().front().id;
  Begin(RewindTo(world().WallTime() - 1s));
  const auto copy_serves = [&] {
    for (std::size_t host = 0; host < kHosts; ++host) {
      for (const auto& [unused, one] : replicas(host).all()) {
        if (one->record().archiving.replaces && !one->record().config.in_sync.empty()) return true;
      }
    }
    return false;
  };
  ASSERT_TRUE(world().RunUntil(copy_serves));
  KillCommand();
  world().RunFor(10s);
  const admin::Ending ending = world().Run(admin::Ending::Prepare(admin(), InArchive::kErased));
  Must(admin().Update(id, [&](catalog::Database& record) {
    ending.Apply(record);
    return Result<>();
  }));
  world().RunFor(20s);
  EXPECT_THAT(Search(kSecret), IsEmpty());
  EXPECT_FALSE(Archived(kSecret));
}

// Bug 31.26.
TEST_F(Ended, WhileTheStoreIsDownIsNotedSoonThoughItsPrimaryRestarts) {
  FillAndArchive("first");
  const std::size_t controller = admin().directory().controller().back() - '0';
  const std::size_t primary = controller == 1 ? 2 : 1;
  Must(admin::MoveDatabase(admin(), "acme", fmt::format("host-{}", primary)));
  world().RunFor(10s);
  bucket.down = true;
  Must(admin::DropDatabase(admin(), kDb));
  machine(primary).Kill();
  Restart(primary);
  world().RunFor(10s);
  bucket.down = false;
  world().RunFor(1min);
  EXPECT_THAT(Objects("dropped"), testing::SizeIs(1));
}

struct EndedBeforeARebuild : Ended {
  void Rebuild() {
    world().consensus().Wipe();
    world().RunFor(5s);
    for (std::size_t host = 0; host < kHosts; ++host) {
      if (!machine(host).running()) Restart(host);
    }
    world().RunFor(5s);
    Reconnect();
    Must(admin::RebuildCatalog(admin(), false));
    Reconnect();
  }
};

// Bug 30.50.
TEST_F(EndedBeforeARebuild, LeavesTheArchiveThoughEachControllerLastsLessThanTheWindow) {
  Create(1);
  Must(admin::SetArchive(admin(), {.keep = kKeep}));
  Must(admin::DropPartitions(admin(), Records()));
  world().RunFor(2s);
  Rebuild();
  world().RunFor(kKeep / 2);
  ASSERT_TRUE(Archived(kSecret));
  for (int round = 0; round < 3; ++round) {
    for (std::size_t host = 0; host < kHosts; ++host) machine(host).Kill();
    for (std::size_t host = 0; host < kHosts; ++host) Restart(host);
    world().RunFor(kKeep / 2);
  }
  EXPECT_FALSE(Archived(kSecret));
}

// Bug 30.172.
TEST_F(EndedBeforeARebuild, AndSetAsideLeavesItOnRequest) {
  Create(1);
  machine(Records().front().wanted.back().back() - '0').Kill();
  Must(admin::DropPartitions(admin(), Records()));
  Rebuild();
  ASSERT_TRUE(Archived(kSecret));
  const auto found = Must(admin::FindSetAside(admin(), "shop"));
  Must(admin::DropSetAside(admin(), found.at(0).record, InArchive::kErased));
  world().RunFor(10s);
  EXPECT_FALSE(Archived(kSecret));
}

// Bug 30.129.
TEST_F(Ended, ByAnErasureThatTheStoreRefusesGivesUp) {
  Create(1);
  Fill(3, 20, "kept");
  bucket.full = true;
  Reconnect({.patience = 10s});
  admin::Purge purge = Must(admin::PurgeDatabase(admin(), "shop", true, InArchive::kErased));
  const Duration began = world().elapsed();
  EXPECT_FALSE(world().Run(admin::PurgeArchive(admin(), purge)));
  EXPECT_LT(world().elapsed() - began, 30s);
  bucket.full = false;
  world().RunFor(1min);
  EXPECT_FALSE(Archived(kSecret));
}

}  // namespace
}  // namespace neap::archive
