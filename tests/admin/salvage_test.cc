#include "admin/salvage.h"

#include <gmock/gmock.h>

#include "admin/splitting.h"
#include "admin/verify.h"
#include "host/custody/files_folder.h"
#include "tests/admin/rig.h"

namespace neap::admin {
namespace {

using testing::HasSubstr;

class Salvage : public testing::Test {
 protected:
  Salvage() {
    rig_.Change([](catalog::Database& record) {
      record.settings.interval = 24h;
      record.settings.slice_bytes = kGiB;
      record.settings.compression = Compression::kNone;
    });
    rig_.Fill(0, Rig::kKeys, std::string(300, 'v'));
    rig_.Must(rig_.admin().Call("host-0", host::Scour{Rig::kDb}, 1min));
  }

  void DamageCopies(std::size_t hosts) {
    for (std::size_t host = 0; host < hosts; ++host) {
      sim::Disk& disk = rig_.machine(host).disk();
      for (const std::string& path : disk.Paths()) {
        if (path.starts_with("files/")) disk.FlipBit(path, 100);
      }
    }
  }

  Rig rig_;
};

TEST_F(Salvage, GivesUpNothingThatSomeReplicaHas) {
  DamageCopies(2);
  EXPECT_THAT(rig_.Must(FindLostFiles(rig_.admin(), "acme")), testing::IsEmpty());
}

TEST_F(Salvage, WaitsForAReplicaThatMayHaveTheFile) {
  DamageCopies(2);
  rig_.machine(2).LosePower();
  const auto lost = rig_.world().Run(FindLostFiles(rig_.admin(), "acme"));
  ASSERT_FALSE(lost);
  EXPECT_THAT(lost.error().message, HasSubstr("host-2 did not answer"));
}

TEST_F(Salvage, WaitsForADiskThatIsNotMounted) {
  for (std::size_t host = 0; host < 3; ++host) rig_.machine(host).Kill();
  DamageCopies(2);
  for (std::size_t host = 0; host < 3; ++host) rig_.Start(host, rig_.OptionsOf(host), {host / 2});
  rig_.world().RunFor(20s);
  const auto lost = rig_.world().Run(FindLostFiles(rig_.admin(), "acme"));
  ASSERT_FALSE(lost);
  EXPECT_THAT(lost.error().message, HasSubstr("host-2 no longer finds its data folder"));

  rig_.machine(2).Kill();
  rig_.Start(2);
  rig_.world().RunFor(1min);
  EXPECT_THAT(rig_.Must(FindLostFiles(rig_.admin(), "acme")), testing::IsEmpty());
  rig_.ExpectFilled(0, Rig::kKeys, std::string(300, 'v'));
}

// Bug 22.61. The simulated disks leave no such note by themselves.
TEST_F(Salvage, WaitsForAReplacedFolderOfFilesOnAHostThatItHasLeft) {
  DamageCopies(3);
  rig_.Must(rig_.machine(2).disk().Create(host::kFilesReplaced));
  rig_.Must(VerifyDatabase(rig_.admin(), "acme"));
  rig_.Change([](catalog::Database& record) { record.wanted = {"host-0", "host-1", "host-3"}; });
  rig_.world().RunFor(1min);
  ASSERT_FALSE(IsMember(rig_.Record(), "host-2"));
  const auto lost = rig_.world().Run(FindLostFiles(rig_.admin(), "acme"));
  ASSERT_FALSE(lost);
  EXPECT_THAT(lost.error().message, HasSubstr("host-2: its folder `files`"));
}

TEST_F(Salvage, DoesNotWaitForAFormerFolderOfAHostThatWasRemoved) {
  rig_.machine(2).Kill();
  rig_.Start(2, rig_.OptionsOf(2), {1});
  rig_.world().RunFor(20s);
  rig_.machine(2).Kill();
  rig_.Must(RemoveNode(rig_.admin(), "host-2"));
  ASSERT_TRUE(rig_.Settle());
  DamageCopies(Rig::kHosts);
  rig_.Reconnect();
  EXPECT_THAT(rig_.Must(FindLostFiles(rig_.admin(), "acme")), testing::Not(testing::IsEmpty()));
}

TEST_F(Salvage, KeepsTheSoundBlocksOnEveryReplica) {
  DamageCopies(3);
  rig_.RestartEverything();  // Or a cache would answer for some of what is lost.
  ASSERT_TRUE(rig_.Settle());
  std::map<std::string, std::string> expected;
  std::size_t failing = 0;
  for (std::size_t i = 0; i < Rig::kKeys; ++i) {
    const std::string key = fmt::format("key-{}", i);
    expected[key] = rig_.Do(0, {"GET", key});
    if (!expected[key].starts_with('-')) continue;
    EXPECT_THAT(std::exchange(expected[key], "(nil)"), HasSubstr("damaged"));
    ++failing;
  }
  EXPECT_THAT(failing, testing::AllOf(testing::Gt(0), testing::Lt(Rig::kKeys)));

  const std::vector<FileId> lost = rig_.Must(FindLostFiles(rig_.admin(), "acme"));
  EXPECT_EQ(rig_.Must(SalvageFiles(rig_.admin(), "acme", lost)).files, lost.size());
  for (const auto& [key, value] : expected) EXPECT_EQ(rig_.Do(0, {"GET", key}), value) << key;
  EXPECT_THAT(rig_.Must(VerifyDatabase(rig_.admin(), "acme")).problems, testing::IsEmpty());
}

// Both partitions have the one large file. They have no host in common.
class SalvageAfterASplit : public Salvage {
 protected:
  static constexpr std::size_t kKeys = 1000;
  const std::string value_ = std::string(300, 'w');

  SalvageAfterASplit() {
    rig_.Fill(0, kKeys, value_);
    rig_.Must(PurgeDatabase(rig_.admin(), "acme", true));
    rig_.Must(rig_.admin().catalog().SetPoolPaused(true));
    rig_.Must(ChangePartitions(rig_.admin(), "acme", {.count = 2}));
    rig_.Must(rig_.admin().Update(catalog::PartitionId(Rig::kDb, 1), [](catalog::Database& record) {
      record.wanted = {"host-3", "host-4"};
      return Result<>();
    }));
    rig_.world().RunFor(5min);
  }

  void Damage(std::initializer_list<std::size_t> hosts, std::size_t offset) {
    for (const std::size_t host : hosts) {
      sim::Disk& disk = rig_.machine(host).disk();
      for (const std::string& path : disk.Paths()) {
        if (!path.starts_with("files/") || disk.Contents(path).size() < 250'000) continue;
        for (std::size_t at = 0; at < 64; ++at) disk.FlipBit(path, offset + at);
      }
    }
  }

  std::vector<FileId> Lost() {
    rig_.RestartEverything();
    rig_.world().RunFor(20s);
    rig_.Reconnect();
    return rig_.Must(FindLostFiles(rig_.admin(), "acme"));
  }

  std::size_t CountKept() {
    std::size_t kept = 0;
    for (std::size_t i = 0; i < kKeys; ++i)
      kept += rig_.Do(0, {"GET", fmt::format("key-{}", i)}) != "(nil)" ? 1 : 0;
    return kept;
  }
};

// Bug 30.174.
TEST_F(SalvageAfterASplit, GivesUpNothingThatTheOtherPartitionHas) {
  Damage({0, 1, 2}, 100'000);
  const std::vector<FileId> lost = Lost();
  ASSERT_FALSE(lost.empty());
  EXPECT_EQ(rig_.Must(SalvageFiles(rig_.admin(), "acme", lost)).files, 0);
  rig_.ExpectFilled(0, kKeys, value_);
  rig_.world().RunFor(1min);
  EXPECT_THAT(rig_.Must(VerifyDatabase(rig_.admin(), "acme")).problems, testing::IsEmpty());
}

TEST_F(SalvageAfterASplit, WaitsForTheOtherPartitionsHosts) {
  Damage({0, 1, 2, 3}, 100'000);
  const std::vector<FileId> lost = rig_.Must(FindLostFiles(rig_.admin(), "acme:0"));
  rig_.machine(4).LosePower();
  const auto report = rig_.world().Run(SalvageFiles(rig_.admin(), "acme:0", lost));
  ASSERT_FALSE(report);
  EXPECT_THAT(report.error().message, HasSubstr("host-4"));
}

TEST_F(SalvageAfterASplit, KeepsForTheSecondWhatOnlyTheFirstHad) {
  Damage({0, 1, 2, 3, 4}, 100'000);
  const auto count_failing = [&] {
    std::size_t failing = 0;
    for (std::size_t i = 0; i < kKeys; ++i)
      failing += rig_.Do(0, {"GET", fmt::format("key-{}", i)}).starts_with('-') ? 1 : 0;
    return failing;
  };
  std::ignore = Lost();
  const std::size_t doomed = count_failing();
  Damage({3, 4}, 200'000);
  rig_.Must(SalvageFiles(rig_.admin(), "acme", Lost()));
  EXPECT_EQ(CountKept(), kKeys - doomed);
}

TEST_F(Salvage, CountsTheMembersThatGoWithAKey) {
  const char* const fill = "for i = 1, 1000 do redis.call('HSET', KEYS[1], i, ARGV[1]) end";
  for (const char* hash : {"a-hash", "z-hash"})
    ASSERT_EQ(rig_.Do(0, {"EVAL", fill, "1", hash, std::string(1000, 'm')}), "(nil)");
  rig_.Must(PurgeDatabase(rig_.admin(), "acme", true));
  rig_.world().RunFor(1min);
  for (std::size_t host = 0; host < 3; ++host) {
    sim::Disk& disk = rig_.machine(host).disk();
    for (const std::string& path : disk.Paths()) {
      if (!path.starts_with("files/")) continue;
      const bool of_members = disk.Contents(path).size() > kMiB;
      for (std::size_t at = 4; at < 12; ++at) disk.FlipBit(path, at + (of_members ? 500'000 : 0));
    }
  }
  rig_.RestartEverything();
  ASSERT_TRUE(rig_.Settle());
  rig_.Reconnect();
  const std::vector<FileId> lost = rig_.Must(FindLostFiles(rig_.admin(), "acme"));
  const SalvageReport report = rig_.Must(SalvageFiles(rig_.admin(), "acme", lost));
  EXPECT_EQ(report.files, 2);
  EXPECT_EQ(rig_.Do(0, {"HLEN", "a-hash"}), "0");
  EXPECT_EQ(rig_.Do(0, {"HLEN", "z-hash"}), "1000");
  EXPECT_THAT(report.lost_bytes, testing::AllOf(testing::Gt(1'000'000), testing::Lt(1'100'000)));
}

TEST_F(Salvage, EndsARewriteThatHasYetToMeetTheDamage) {
  rig_.Fill(0, 400, std::string(20'000, 'w'));
  rig_.Must(rig_.admin().Call("host-0", host::Scour{Rig::kDb}, 1min));
  rig_.worker().Kill();
  rig_.world().RunFor(1s);
  rig_.StartWorker(/*rate=*/100 * kKiB);
  rig_.world().RunFor(5s);
  for (std::size_t host = 0; host < 3; ++host) {
    sim::Disk& disk = rig_.machine(host).disk();
    for (const std::string& path : disk.Paths()) {
      const std::size_t size = disk.Contents(path).size();
      if (path.starts_with("files/") && size > kMiB) disk.FlipBit(path, size * 9 / 10);
    }
  }
  rig_.Change(
      [&](catalog::Database& record) { record.settings.purge_before = rig_.world().WallTime(); });
  rig_.world().RunFor(2s);
  const std::vector<FileId> lost = rig_.Must(FindLostFiles(rig_.admin(), "acme"));
  ASSERT_FALSE(lost.empty());
  EXPECT_EQ(rig_.Must(SalvageFiles(rig_.admin(), "acme", lost)).files, lost.size());
  EXPECT_THAT(rig_.Must(VerifyDatabase(rig_.admin(), "acme")).problems, testing::IsEmpty());
}

TEST_F(Salvage, RidesOutItsPrimarysDeathAndSaysThatItsCountMayBeShort) {
  DamageCopies(3);
  const std::vector<FileId> lost = rig_.Must(FindLostFiles(rig_.admin(), "acme"));
  rig_.machine(0).disk().Stall(1s);
  std::optional<Result<SalvageReport>> report;
  rig_.desk().Spawn([](auto task, auto& result) -> Task<> {
    result = co_await task;
  }(SalvageFiles(rig_.admin(), "acme", lost), report));
  rig_.world().RunFor(100ms);
  rig_.machine(0).LosePower();
  rig_.Start(0);
  ASSERT_TRUE(rig_.world().RunUntil([&] { return report.has_value(); }));
  ASSERT_TRUE(*report) << report->error().message;
  EXPECT_TRUE((*report)->uncounted);
  EXPECT_THAT(rig_.Must(VerifyDatabase(rig_.admin(), "acme")).problems, testing::IsEmpty());
}

}  // namespace
}  // namespace neap::admin
