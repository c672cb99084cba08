// Backups, restores and exports of a database that has partitions.
#include "admin/backup_folder.h"
#include "admin/backup_loss.h"
#include "admin/barrier.h"
#include "admin/rdb_export.h"
#include "admin/verify.h"
#include "catalog/layout.h"
#include "tests/admin/partitioned.h"
#include "tests/rdb/snapshot.h"

namespace neap::admin {
namespace {

using catalog::Database;
using testing::ElementsAre;
using testing::Field;
using testing::HasSubstr;
using testing::IsEmpty;

class PartitionBackupTest : public PartitionedTest {
 protected:
  void SetUp() override {
    CreateRequest request = Big();
    request.families = {"default", "more"};
    request.settings.max_bytes = kGiB;
    ASSERT_EQ(Create(request), "");
    Fill("first-value");
  }

  Task<Result<BackupSummary>> BackUpBig() { return BackUp(Operator(), "big", disk); }
  Task<Result<Restored>> RestoreAs(std::string name) {
    return Restore(Operator(), std::move(name), disk, {});
  }
  bool IsListed(const std::string& name) {
    return world.consensus().Get(catalog::layout::NameKey(name)).has_value();
  }
  BackupIndex Index() { return rig.Must(folder.ReadIndex()).value_or(BackupIndex{}); }

  // As a split leaves it: both halves have all of the files.
  static BackupIndex WithFirstSplit(BackupIndex index) {
    const SlotRange all = index.SlotsOf(0).ranges.front();
    const auto middle = static_cast<HashSlot>(all.last / 2);
    archive::Index child = index.first();
    child.image.manifest.slots = {{{static_cast<HashSlot>(middle + 1), all.last}}};
    index.partitions.front().image.manifest.slots = {{{all.first, middle}}};
    index.partitions.push_back(std::move(child));
    std::vector<SlotSet> slots;
    while (slots.size() < index.partitions.size()) slots.push_back(index.SlotsOf(slots.size()));
    index.partitioning = MapOfCopy({}, std::move(slots));
    return index;
  }

  sim::Disk& disk = rig.desk().disk();
  BackupFolder folder{disk};
};

TEST_F(PartitionBackupTest, ARestoreHasTheDataPhasesAndLimitsOfTheLastRepeat) {
  EXPECT_EQ(rig.Must(BackUpBig()).copied_files, kPartitions);
  ASSERT_EQ(Do(3, {"SET", KeyIn(3, 1), "later"}), "OK");
  const BackupSummary repeat = rig.Must(BackUpBig());
  EXPECT_EQ(repeat.files, kPartitions);
  EXPECT_EQ(repeat.copied_files, 1);
  Fill("too-late");

  EXPECT_FALSE(rig.Must(RestoreAs("back")).copy.existed);
  ExpectFilled("first-value", "back");
  EXPECT_EQ(Do(3, {"GET", KeyIn(3, 1)}, "back"), "later");
  const Partitions originals = Records();
  const Partitions copies = Records("back");
  ASSERT_EQ(copies.size(), kPartitions);
  EXPECT_EQ(copies.front().partitioning, originals.front().partitioning);
  for (const Database& copy : copies) {
    EXPECT_EQ(copy.settings.identity, originals[PartitionNumber(copy)].settings.identity);
    EXPECT_EQ(WholeSettings(copy).max_bytes, kGiB);
    EXPECT_FALSE(copy.origin);
  }
  EXPECT_THAT(rig.Must(VerifyDatabase(Operator(), "back")).problems, IsEmpty());
  EXPECT_TRUE(rig.Must(RestoreAs("back")).copy.existed);
  EXPECT_THAT(Refusal(RestoreAs("big")), HasSubstr("there is already"));
  EXPECT_THAT(Refusal(BackUp(Operator(), "big:1", disk)), HasSubstr("a whole database"));
  EXPECT_THAT(Refusal(BackUp(Operator(), "back", disk)), HasSubstr("another database"));
}

TEST_F(PartitionBackupTest, PurgesNameItOnceUntilItIsForgotten) {
  rig.Must(BackUpBig());
  EXPECT_THAT(rig.Must(PurgeDatabase(Operator(), "big", true)).elsewhere.backups,
              ElementsAre(Field(&catalog::Backup::database, "big")));
  const Partitions records = Records();
  rig.Must(DropPartitions(Operator(), records));
  EXPECT_EQ(rig.Must(LookElsewhere(Operator(), records)).backups.size(), 1);
  rig.Must(ForgetBackup(Operator(), "big", "a folder"));
  const purge::Elsewhere elsewhere = rig.Must(LookElsewhere(Operator(), records));
  EXPECT_THAT(elsewhere.backups, IsEmpty());
  EXPECT_THAT(elsewhere.destroyed_backups, ElementsAre("a folder"));
}

TEST_F(PartitionBackupTest, ARepeatThatIsCutOffLeavesTheLastOneWhole) {
  rig.Must(BackUpBig());
  Fill("other-value");
  CutOff(BackUpBig(), [&] { return disk.Search("other-value").size() == kPartitions; });
  rig.Must(RestoreAs("back"));
  ExpectFilled("first-value", "back");
}

TEST_F(PartitionBackupTest, ARestoreThatIsCutOffGoesOnInThePlaceOfTheDroppedOriginal) {
  rig.Must(BackUpBig());
  const Partitions originals = Records();
  rig.Must(DropPartitions(Operator(), originals));
  const auto second = [&] { return world.consensus().Get(catalog::layout::NameKey("big:1")); };
  CutOff(RestoreAs("big"), [&, dropped = second()] { return second() != dropped; });
  world.RunFor(5s);
  const Database begun = Records().front();
  EXPECT_THAT(begun.passwords, IsEmpty());
  EXPECT_THAT(Refusal(BackUpBig()), HasSubstr("is incomplete"));

  const Restored restored = rig.Must(RestoreAs("big"));
  EXPECT_EQ(restored.copy.record.id, begun.id);
  EXPECT_FALSE(restored.copy.existed);
  EXPECT_EQ(restored.password_from, PasswordFrom::kDropped);
  ExpectFilled("first-value");
  EXPECT_EQ(rig.Must(BackUpBig()).copied_files, 0);
}

// Each host is to lead one partition.
TEST_F(PartitionBackupTest, ARestoreDoesNotWaitForAHostThatMayNotLeadYet) {
  rig.Must(BackUpBig());
  for (int deaths = 0; deaths < 8; ++deaths, world.RunFor(1s)) {
    Kill({4});
    rig.Start(4);
  }
  ASSERT_EQ(Refusal(RestoreAs("back")), "");
  const Partitions copies = Records("back");
  const auto its = std::ranges::find(copies, "host-4", [](auto& copy) { return copy.wanted[0]; });
  ASSERT_NE(its, copies.end());
  EXPECT_NE(its->config.primary, "host-4");
  EXPECT_EQ(its->config.in_sync.size(), 3);
  const std::string name = catalog::PartitionName("back", PartitionNumber(*its));
  EXPECT_THAT(Refusal(MoveDatabase(Operator(), name, "host-4")), HasSubstr("must stay up"));
}

TEST_F(PartitionBackupTest, DamageToAnyPartitionIsRefusedAndMendedByARepeat) {
  rig.Must(BackUpBig());
  const FileId last = engine::Files(Index().partitions.back().image.manifest).front().id;
  disk.FlipBit(fmt::format("files/{:016x}", static_cast<std::uint64_t>(last)), 5);
  EXPECT_THAT(Refusal(RestoreAs("back")), HasSubstr("does not match its checksum"));
  EXPECT_EQ(rig.Must(BackUpBig()).copied_files, 1);

  BackupIndex index = Index();
  index.partitions.pop_back();
  rig.Must(folder.Commit(index));
  EXPECT_THAT(Refusal(RestoreAs("back")), HasSubstr("each slot once"));
  EXPECT_FALSE(IsListed("back"));
}

TEST_F(PartitionBackupTest, ARepeatAsksByWhatTheWholeHasLost) {
  rig.Must(BackUpBig());
  ASSERT_EQ(Do(0, {"DEL", KeyIn(0)}), "1");
  rig.Must(BackUpBig());
  for (const std::uint32_t i : {2, 3, 4}) ASSERT_EQ(Do(i, {"DEL", KeyIn(i)}), "1");
  EXPECT_THAT(Refusal(BackUpBig()), HasSubstr("3 of 4 entries"));
}

TEST_F(PartitionBackupTest, KeysThatTwoHalvesShareCountOnce) {
  constexpr int kMore = 20;
  for (int nth = 1; nth <= kMore; ++nth) ASSERT_EQ(Do(0, {"SET", KeyIn(0, nth), "v"}), "OK");
  rig.Must(BackUpBig());
  const BackupIndex whole = Index();
  const BackupIndex split = WithFirstSplit(whole);
  ASSERT_TRUE(CheckRestorable(split));
  EXPECT_EQ(split.Files(), whole.Files());
  for (const BackupLoss& loss : {rig.Must(MeasureLoss(Operator(), folder, whole, split)).front(),
                                 rig.Must(MeasureLoss(Operator(), folder, split, whole)).front()}) {
    EXPECT_EQ(loss.held.entries, kPartitions + kMore);
    EXPECT_EQ(loss.lost.entries, 0);
  }
  // What the new half has lost is lost, though the other's files still have it.
  BackupIndex emptied = split;
  emptied.partitions.back().image.manifest.families.clear();
  EXPECT_GT(rig.Must(MeasureLoss(Operator(), folder, whole, emptied)).front().lost.entries, 0);
}

TEST_F(PartitionBackupTest, AnExportHasEveryFamilyOfEveryPartition) {
  std::vector<std::string> expected;
  for (std::uint32_t i = 0; i < kPartitions; ++i) {
    ASSERT_EQ(Do(i, {"RPUSH", KeyIn(i, 1), "a", "b"}), "2");
    ASSERT_EQ(Do(i, {"MOVE", KeyIn(i, 1), "1"}), "1");
    expected.push_back(fmt::format("0 {} string -1: first-value", KeyIn(i)));
    expected.push_back(fmt::format("1 {} list -1: a, b", KeyIn(i, 1)));
  }
  std::string file;
  transfer::MemoryScratch scratch;
  const auto append = [&](std::string_view bytes) {
    file += bytes;
    return Result<>();
  };
  EXPECT_EQ(rig.Must(ExportRdb(Operator(), "big", {"a file", append}, scratch)).keys,
            expected.size());
  EXPECT_THAT(rdb::Snapshot::Of(file).value().Lines(),
              testing::UnorderedElementsAreArray(expected));
  EXPECT_THAT(rig.Must(PurgeDatabase(Operator(), "big", true)).elsewhere.backups,
              ElementsAre(Field(&catalog::Backup::place, "a file")));
}

}  // namespace
}  // namespace neap::admin
