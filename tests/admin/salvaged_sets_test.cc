// A salvage that loses a part of a sorted set's index makes it again from the set's pages.
#include <gmock/gmock.h>

#include "admin/salvage.h"
#include "tests/admin/rig.h"

namespace neap::admin {
namespace {

constexpr int kMembers = 3000;

std::string Member(int number) { return fmt::format("member-{:04}", number); }

class SalvagedSet : public testing::Test {
 protected:
  SalvagedSet() {
    rig_.Change([](catalog::Database& record) {
      record.settings.interval = 24h;
      record.settings.slice_bytes = kGiB;
      record.settings.compression = Compression::kNone;
    });
    EXPECT_EQ(AddAll(0), std::to_string(kMembers));
    rig_.Must(rig_.admin().Call("host-0", host::Scour{Rig::kDb}, 1min));
    rig_.world().RunFor(1s);
  }

  std::string AddAll(int score) {
    std::vector<std::string> command = {"ZADD", "ranks"};
    for (int i = 0; i < kMembers; ++i)
      command.insert(command.end(), {std::to_string(score), Member(i)});
    return rig_.Do(0, command);
  }

  // The index comes first in the members' file, and then the pages.
  std::vector<FileId> Damage(std::initializer_list<double> places) {
    for (std::size_t host = 0; host < 3; ++host) {
      sim::Disk& disk = rig_.machine(host).disk();
      for (const std::string& path : disk.Paths()) {
        const auto size = static_cast<double>(disk.Contents(path).size());
        if (!path.starts_with("files/") || size < 10 * kKiB) continue;
        for (const double place : places)
          disk.FlipBit(path, static_cast<std::size_t>(size * place));
      }
    }
    rig_.RestartEverything();
    EXPECT_TRUE(rig_.Settle());
    rig_.Reconnect();
    return rig_.Must(FindLostFiles(rig_.admin(), "acme"));
  }

  Rig rig_;
};

TEST_F(SalvagedSet, ListsNoMemberTwice) {
  EXPECT_EQ(rig_.Must(SalvageFiles(rig_.admin(), "acme", Damage({0.2}))).files, 1);
  EXPECT_EQ(AddAll(1), "0");
  EXPECT_EQ(rig_.Do(0, {"ZCARD", "ranks"}), std::to_string(kMembers));
}

TEST_F(SalvagedSet, EvenIfTheCommandWasCutOffAndIsRepeated) {
  const std::vector<FileId> lost = Damage({0.2});
  rig_.Must(rig_.admin().Call("host-0", host::Salvage{Rig::kDb, lost}, 1min));
  ASSERT_NE(AddAll(1), "0");
  rig_.Must(SalvageFiles(rig_.admin(), "acme", {}));
  EXPECT_EQ(rig_.Do(0, {"ZCOUNT", "ranks", "1", "1"}), std::to_string(kMembers));
  EXPECT_EQ(rig_.Do(0, {"ZCARD", "ranks"}), std::to_string(kMembers));
}

TEST_F(SalvagedSet, FindsTheMembersBeyondALostPage) {
  rig_.Must(SalvageFiles(rig_.admin(), "acme", Damage({0.2, 0.7})));
  int unfound = 0;
  for (int rank = kMembers - 300; rank < kMembers; ++rank) {
    unfound += rig_.Do(0, {"ZSCORE", "ranks", Member(rank)}) == "0" ? 0 : 1;
  }
  EXPECT_EQ(unfound, 0);
}

}  // namespace
}  // namespace neap::admin
