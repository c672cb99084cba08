// A file that is damaged on every replica is put together from what is left of the copies.
#include <gmock/gmock.h>

#include "admin/salvage.h"
#include "admin/verify.h"
#include "tests/admin/rig.h"

namespace neap::admin {
namespace {

constexpr std::size_t kKeys = 1200;  // Enough for two sections.

class Mending : public testing::Test {
 protected:
  Mending() {
    rig_.Change([](catalog::Database& record) {
      record.settings.interval = 24h;
      record.settings.slice_bytes = kGiB;
      record.settings.compression = Compression::kNone;
    });
    std::vector<std::string> command = {"MSET"};
    for (std::size_t key = 0; key < kKeys; ++key)
      command.insert(command.end(), {Key(key), Value(key)});
    EXPECT_EQ(rig_.Do(0, command), "OK");
    rig_.Must(rig_.admin().Call("host-0", host::Scour{Rig::kDb}, 1min));
    rig_.world().RunFor(1s);
    for (const std::string& path : disk(0).Paths()) {
      if (path.starts_with("files/")) path_ = path;
    }
    size_ = disk(0).Contents(path_).size();
  }

  static std::string Key(std::size_t key) { return fmt::format("key-{:04}", key); }
  static std::string Value(std::size_t key) { return Key(key) + std::string(300, 'v'); }
  sim::Disk& disk(std::size_t host) { return rig_.machine(host).disk(); }

  void Spoil(std::size_t host, std::size_t first, std::size_t bytes = 4) {
    for (std::size_t at = first; at < first + bytes; ++at) disk(host).FlipBit(path_, at, at % 8);
  }
  void SpoilAll(std::size_t first, std::size_t bytes) {
    for (std::size_t host = 0; host < 3; ++host) Spoil(host, first, bytes);
  }
  // So that no cache answers.
  void Restart() {
    rig_.RestartEverything();
    ASSERT_TRUE(rig_.Settle());
    rig_.Reconnect();
  }

  std::size_t CountKept() {
    std::size_t kept = 0;
    for (std::size_t key = 0; key < kKeys; key += 10) {
      kept += rig_.Do(0, {"GET", Key(key)}) == Value(key) ? 10 : 0;
    }
    return kept;
  }
  void ExpectMendsItself() {
    Restart();
    rig_.Must(VerifyDatabase(rig_.admin(), "acme"));
    rig_.world().RunFor(20s);
    EXPECT_THAT(rig_.Must(VerifyDatabase(rig_.admin(), "acme")).problems, testing::IsEmpty());
    EXPECT_EQ(CountKept(), kKeys);
  }

  Rig rig_;
  std::string path_;
  std::size_t size_ = 0;
};

TEST_F(Mending, TakesEachPartFromACopyThatHasIt) {
  Spoil(0, size_ - 60, 60);
  Spoil(1, 100);
  Spoil(2, size_ / 2);
  ExpectMendsItself();
}

TEST_F(Mending, CombinesVersionsOfOneBlock) {
  Spoil(0, 100);
  Spoil(1, 200);
  disk(2).RemoveAll(path_);
  ExpectMendsItself();
}

TEST_F(Mending, RebuildsAnEndThatNoCopyHas) {
  SpoilAll(size_ - 110, 110);
  ExpectMendsItself();
}

TEST_F(Mending, CorrectsOneBitOfAnIndexPage) {
  SpoilAll(size_ - 300, 1);
  ExpectMendsItself();
}

class MendingBeforeASalvage : public Mending {
 protected:
  void ExpectOneBlockIsLost() {
    const std::vector<FileId> lost = rig_.Must(FindLostFiles(rig_.admin(), "acme"));
    EXPECT_LT(rig_.Must(SalvageFiles(rig_.admin(), "acme", lost)).lost_bytes, 20 * kKiB);
    EXPECT_THAT(CountKept(), testing::AllOf(testing::Gt(kKeys - 100), testing::Lt(kKeys)));
    EXPECT_THAT(rig_.Must(VerifyDatabase(rig_.admin(), "acme")).problems, testing::IsEmpty());
  }
};

TEST_F(MendingBeforeASalvage, LosesOnlyTheBlockThatNoCopyHas) {
  SpoilAll(100, 4);
  Spoil(0, size_ / 2, size_ / 2);
  Spoil(1, size_ / 4);
  Restart();
  ExpectOneBlockIsLost();
}

TEST_F(MendingBeforeASalvage, DoesWithoutThePrimarysCopy) {
  SpoilAll(100, 4);
  Restart();
  disk(0).RemoveAll(path_);
  ExpectOneBlockIsLost();
}

TEST_F(MendingBeforeASalvage, TakesNoPassingErrorForALoss) {
  SpoilAll(100, 4);
  Restart();
  const std::vector<FileId> lost = rig_.Must(FindLostFiles(rig_.admin(), "acme"));
  for (const double chance : {1.0, 0.4, 0.4, 0.4, 0.0}) {
    for (std::size_t host = 0; host < 3; ++host) {
      disk(host).conditions().failing_paths = path_;
      disk(host).conditions().read_error_chance = chance;
    }
    std::ignore = rig_.world().Run(SalvageFiles(rig_.admin(), "acme", lost));
  }
  rig_.world().RunFor(20s);
  ExpectOneBlockIsLost();
}

TEST_F(MendingBeforeASalvage, GivesNothingUpWhileAReplicaIsSilent) {
  SpoilAll(100, 4);
  Restart();
  const std::vector<FileId> lost = rig_.Must(FindLostFiles(rig_.admin(), "acme"));
  rig_.machine(2).LosePower();
  const auto salvaged = rig_.world().Run(SalvageFiles(rig_.admin(), "acme", lost));
  ASSERT_FALSE(salvaged);
  EXPECT_THAT(salvaged.error().message, testing::HasSubstr("may have a sound part"));
}

// host-2 was replaced while it was away, and has the only sound copy.
class MendingFromAFormerReplica : public Mending {
 protected:
  MendingFromAFormerReplica() {
    rig_.machine(2).LosePower();
    rig_.Change([](catalog::Database& record) { record.wanted.back() = "host-3"; });
    rig_.world().RunFor(20s);
    for (const std::size_t host : {0, 1, 3}) {
      Spoil(host, 100, 2000);
      rig_.machine(host).LosePower();
      rig_.Start(host);
    }
    rig_.world().RunFor(20s);
    rig_.Reconnect();
    EXPECT_THAT(rig_.Must(VerifyDatabase(rig_.admin(), "acme")).problems, testing::SizeIs(3));
  }
};

TEST_F(MendingFromAFormerReplica, NeedsNoOperator) {
  rig_.Start(2);
  rig_.world().RunFor(1min);
  EXPECT_THAT(rig_.Must(VerifyDatabase(rig_.admin(), "acme")).problems, testing::IsEmpty());
  EXPECT_EQ(CountKept(), kKeys);
  EXPECT_THAT(disk(2).Search("key-"), testing::IsEmpty());
}

TEST_F(MendingFromAFormerReplica, EvenIfTheMembersHaveForgottenTheirDamageInAPowerLoss) {
  Restart();
  rig_.world().RunFor(1min);
  EXPECT_THAT(rig_.Must(VerifyDatabase(rig_.admin(), "acme")).problems, testing::IsEmpty());
  EXPECT_EQ(CountKept(), kKeys);
  EXPECT_THAT(disk(2).Search("key-"), testing::IsEmpty());
}

TEST_F(MendingFromAFormerReplica, ASalvageWaitsForIt) {
  const auto lost = rig_.world().Run(FindLostFiles(rig_.admin(), "acme"));
  ASSERT_FALSE(lost);
  EXPECT_THAT(lost.error().message, testing::HasSubstr("host-2 did not answer"));

  rig_.Must(RemoveNode(rig_.admin(), "host-2", Wiped::kYes));
  EXPECT_THAT(rig_.Must(FindLostFiles(rig_.admin(), "acme")), testing::SizeIs(1));
}

TEST_F(MendingFromAFormerReplica, ASalvageTakesAFileThatNoMemberHas) {
  for (const std::size_t host : {0, 1, 3}) disk(host).RemoveAll(path_);
  rig_.Start(2);
  rig_.world().RunFor(2s);
  const std::vector<FileId> lost = rig_.Must(FindLostFiles(rig_.admin(), "acme"));
  EXPECT_EQ(rig_.Must(SalvageFiles(rig_.admin(), "acme", lost)).lost_bytes, 0);
  EXPECT_EQ(CountKept(), kKeys);
}

TEST_F(MendingFromAFormerReplica, ItHidesNoDamageFromReports) {
  Spoil(2, 100, 2000);
  rig_.Start(2);
  rig_.world().RunFor(1s);
  const DatabaseView view = rig_.Show("acme");
  ASSERT_TRUE(view.replicas.contains("host-2"));
  EXPECT_TRUE(view.Damaged());
}

// The same, but host-2 stayed up, and no member has met its damage.
class MendingFromAReplicaThatStayedUp : public Mending {
 protected:
  void ReplaceItAndSpoilTheRest() {
    rig_.Change([](catalog::Database& record) { record.wanted.back() = "host-3"; });
    rig_.world().RunFor(20s);
    for (const std::size_t host : {0, 1, 3}) {
      Spoil(host, 100, 2000);
      rig_.machine(host).LosePower();
      rig_.Start(host);
    }
    rig_.world().RunFor(20s);
    rig_.Reconnect();
    EXPECT_THAT(rig_.InSync(), testing::ElementsAre("host-0", "host-1", "host-3"));
    EXPECT_EQ(disk(2).Contents(path_).size(), size_);
  }

  std::size_t CountKeptOnceItIsBack() {
    rig_.world().Heal();
    rig_.world().RunFor(1min);
    rig_.Must(VerifyDatabase(rig_.admin(), "acme"));
    rig_.world().RunFor(1min);
    return CountKept();
  }
};

class MendingFromACutOffReplica : public MendingFromAReplicaThatStayedUp {
 protected:
  MendingFromACutOffReplica() {
    rig_.CutOff(2);
    ReplaceItAndSpoilTheRest();
  }
};

TEST_F(MendingFromACutOffReplica, WorksIfTheMembersHaveMetTheirDamage) {
  EXPECT_THAT(rig_.Must(VerifyDatabase(rig_.admin(), "acme")).problems, testing::SizeIs(3));
  EXPECT_EQ(CountKeptOnceItIsBack(), kKeys);
}

TEST_F(MendingFromACutOffReplica, AndIfTheyHaveNot) { EXPECT_EQ(CountKeptOnceItIsBack(), kKeys); }

TEST_F(MendingFromAReplicaThatStayedUp, WorksIfItWasFrozen) {
  rig_.machine(2).runtime().Pause();
  ReplaceItAndSpoilTheRest();
  rig_.machine(2).runtime().Resume();
  EXPECT_EQ(CountKeptOnceItIsBack(), kKeys);
}

TEST_F(MendingFromAReplicaThatStayedUp, WorksIfItsDiskStalled) {
  disk(2).Stall(1min);
  EXPECT_EQ(rig_.Do(0, {"SET", "x", "y"}), "OK");
  ReplaceItAndSpoilTheRest();
  EXPECT_EQ(CountKeptOnceItIsBack(), kKeys);
}

// host-2 was never away.
class MendingBeforeALeave : public Mending {
 protected:
  void Want(std::vector<NodeName> hosts) {
    rig_.Change([&](catalog::Database& record) {
      record.wanted = hosts;
      record.pinned = true;
    });
  }
  bool Has(std::size_t host) { return std::ranges::count(disk(host).Paths(), path_) > 0; }
  void RunUntil(const std::function<bool()>& done) { ASSERT_TRUE(rig_.world().RunUntil(done)); }
  // Returns the member that has begun to read its file for it, slowly.
  std::size_t DismissHost2() {
    for (const std::size_t host : {0, 1}) disk(host).conditions().latency = {400ms, 400ms};
    const auto reads = [&](std::size_t host) {
      return rig_.replica(host).context().files.errands().BytesToGo(Rig::kDb) > 0;
    };
    Want({"host-0", "host-1"});
    RunUntil([&] { return reads(0) || reads(1); });
    for (const std::size_t host : {0, 1}) disk(host).conditions() = {};
    return reads(0) ? 0 : 1;
  }
  void ExpectAllKeptAndHost2Erased() {
    rig_.world().RunFor(1min);
    EXPECT_FALSE(Has(2));
    Restart();
    EXPECT_THAT(rig_.Must(VerifyDatabase(rig_.admin(), "acme")).problems, testing::IsEmpty());
    EXPECT_EQ(CountKept(), kKeys);
  }
};

TEST_F(MendingBeforeALeave, ForFewerReplicas) {
  for (const std::size_t host : {0, 1}) Spoil(host, 100, 2000);
  Want({"host-0", "host-1"});
  ExpectAllKeptAndHost2Erased();
}

TEST_F(MendingBeforeALeave, ForAMoveWhoseNewCopyIsDamagedAsItLands) {
  for (const std::size_t host : {0, 1}) Spoil(host, 100, 2000);
  Want({"host-0", "host-1", "host-3"});
  // The fetch makes the others look at their copies, and fetch sound ones.
  RunUntil([&] { return Has(3) && rig_.replica(0).store().holdings().missing_files() == 0; });
  RunUntil([&] { return rig_.replica(3).store().sound(); });
  // One that was still on its way would replace the damage, and be the proof before host-3 is
  // asked.
  RunUntil([&] {
    return rig_.replica(0).store().holdings().missing_files() +
               rig_.replica(1).store().holdings().missing_files() ==
           0;
  });
  for (const std::size_t host : {0, 1, 3}) Spoil(host, 3000, 2000);
  ExpectAllKeptAndHost2Erased();
}

TEST_F(MendingBeforeALeave, AReadingThatIsCutOffProvesNothing) {
  for (const std::size_t host : {0, 1}) Spoil(host, 100, 2000);
  const std::size_t reader = DismissHost2();
  rig_.machine(reader).LosePower();
  rig_.Start(reader);
  ExpectAllKeptAndHost2Erased();
}

TEST_F(MendingBeforeALeave, NorDoesOneThatEndedWhileItWasFrozen) {
  DismissHost2();
  rig_.machine(2).runtime().Pause();
  rig_.world().RunFor(1min);
  for (const std::size_t host : {0, 1}) Spoil(host, 100, 2000);
  rig_.machine(2).runtime().Resume();
  ExpectAllKeptAndHost2Erased();
}

TEST_F(MendingBeforeALeave, ADropDoesNotWaitForTheReading) {
  disk(DismissHost2()).Stall(10min);
  rig_.Change([](catalog::Database& record) { record.dropped = true; });
  rig_.world().RunFor(3s);
  EXPECT_FALSE(Has(2));
}

TEST_F(MendingBeforeALeave, NorIsAReaderWaitedForOnceItIsEvicted) {
  const std::size_t reader = DismissHost2();
  disk(reader).Stall(10min);
  Want({rig_.machine(1 - reader).name(), "host-3"});
  rig_.world().RunFor(30s);
  EXPECT_FALSE(Has(2));
}

TEST_F(MendingBeforeALeave, AReaderThatNeedsLongerThanUsualGetsIt) {
  rig_.worker().LosePower();  // So that the file stays.
  rig_.Change([](catalog::Database& record) { record.settings.interval = 10s; });
  for (const std::size_t host : {0, 1}) disk(host).conditions().latency = {900ms, 900ms};
  Want({"host-0", "host-1"});
  rig_.world().RunFor(1min);
  EXPECT_TRUE(Has(0));
  EXPECT_FALSE(Has(2));
}

TEST_F(MendingBeforeALeave, ADrainReadsTheFilesOnceAndEndsPromptly) {
  const Uptime began = rig_.desk().runtime().Now();
  rig_.Must(Drain(rig_.admin(), "host-2"));
  EXPECT_LT(rig_.desk().runtime().Now() - began, 10s);
  std::uint64_t read_bytes = 0;
  for (std::size_t host = 0; host < Rig::kHosts; ++host) {
    read_bytes += rig_.Report(host).verified_bytes.value_or(0);
  }
  EXPECT_EQ(read_bytes, size_);
}

TEST_F(MendingBeforeALeave, ALeaverHasNoMemberReadItsWholeLog) {
  for (const std::size_t host : {0, 1}) {
    disk(host).conditions().failing_paths = "log/";
    disk(host).conditions().read_error_chance = 1;
  }
  Want({"host-0", "host-1"});
  rig_.world().RunFor(3s);
  EXPECT_FALSE(Has(2));
}

TEST_F(MendingBeforeALeave, ItKeepsTheLastSoundCopyUntilTheOthersHaveMendedFromIt) {
  const std::string sound = disk(0).Contents(path_);
  for (const std::size_t host : {0, 1}) Spoil(host, 100, 2000);
  Want({"host-0", "host-1"});
  ASSERT_TRUE(rig_.world().RunUntil([&] { return !Has(2); }, 1min));
  EXPECT_TRUE(disk(0).Contents(path_) == sound || disk(1).Contents(path_) == sound);
  ExpectAllKeptAndHost2Erased();
}

TEST_F(MendingBeforeALeave, AFileIsPutTogetherAsItWasWritten) {
  const std::string sound = disk(0).Contents(path_);
  for (std::size_t host = 0; host < 3; ++host) Spoil(host, 100 + (host * size_ / 4));
  EXPECT_THAT(rig_.Must(VerifyDatabase(rig_.admin(), "acme")).problems, testing::SizeIs(3));
  rig_.world().RunFor(20s);
  EXPECT_EQ(CountKept(), kKeys);
  for (std::size_t host = 0; host < 3; ++host) EXPECT_TRUE(disk(host).Contents(path_) == sound);
}

}  // namespace
}  // namespace neap::admin
