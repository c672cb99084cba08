// Disks fail, lose files and flip bits, and nothing is erased that had no better copy.
#include <gmock/gmock.h>

#include "admin/recovery.h"
#include "admin/survivor.h"
#include "admin/verify.h"
#include "tests/admin/rig.h"

namespace neap::admin {
namespace {

using testing::Contains;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::Not;

class BadDiskTest : public testing::Test {
 protected:
  // Some keys are in files, and some only in the log.
  void SetUp() override {
    rig.Fill(0, Rig::kKeys, "old");
    world.RunFor(Rig::kInterval / 2);
    rig.Change([](catalog::Database& record) { record.settings.interval = 24h; });
    world.RunFor(Rig::kInterval);
    for (const char* key : {"logged-0", "logged-1", "logged-2"}) {
      ASSERT_EQ(rig.Do(0, {"SET", key, "v"}), "OK");
    }
  }

  sim::Disk& disk(std::size_t host) { return rig.machine(host).disk(); }
  std::vector<std::string> Problems() {
    return rig.Must(VerifyDatabase(rig.admin(), "acme")).problems;
  }

  void Flip(std::size_t host, const std::string& bytes) {
    const std::string path = disk(host).Search(bytes).at(0);
    disk(host).FlipBit(path, disk(host).Contents(path).find(bytes));
  }

  void ExpectEverything() {
    ASSERT_TRUE(rig.Settle());
    rig.ExpectFilled(0, Rig::kKeys, "old");
    EXPECT_EQ(rig.Do(0, {"EXISTS", "logged-0", "logged-1", "logged-2"}), "3");
  }

  Rig rig;
  sim::World& world = rig.world();
};

TEST_F(BadDiskTest, ReadErrorsOnEveryHostAfterARestartLoseNothing) {
  for (std::size_t host = 0; host < 3; ++host) disk(host).conditions().read_error_chance = 1;
  rig.RestartEverything();
  world.RunFor(8s);
  for (std::size_t host = 0; host < 3; ++host) disk(host).conditions().read_error_chance = 0;
  ExpectEverything();
}

TEST_F(BadDiskTest, VerifyMendsEachHostsLog) {
  for (std::size_t host = 0; host < 3; ++host) {
    Flip(host, fmt::format("logged-{}", host));
    EXPECT_THAT(Problems(), Contains(HasSubstr("of the log is damaged")));
    EXPECT_THAT(Problems(), IsEmpty());
  }
  rig.RestartEverything();
  ExpectEverything();
}

TEST_F(BadDiskTest, TheScrubMendsEachHostsLog) {
  rig.Change([](catalog::Database& record) { record.settings.interval = 10min; });
  world.RunFor(11min);
  for (std::size_t host = 0; host < 3; ++host) {
    disk(host).FlipBit(log::CheckpointPath(Rig::kDb), 40);
  }
  rig.worker().Kill();  // Or a rewrite would bring a new checkpoint.
  world.RunFor(11min);
  rig.RestartEverything();
  ExpectEverything();
}

TEST_F(BadDiskTest, AFolderThatIsEmptiedUnderItsHostIsFilledAgain) {
  for (std::size_t host = 0; host < 3; ++host) {
    disk(host).RemoveAll();
    ASSERT_EQ(rig.Do(0, {"SET", "meanwhile", "v"}), "OK");
    world.RunFor(5s);
    ASSERT_TRUE(rig.Settle());
    EXPECT_THAT(rig.StrayAndMissingFiles(host), IsEmpty());
    EXPECT_THAT(Problems(), IsEmpty());
  }
  rig.RestartEverything();
  ExpectEverything();
}

TEST_F(BadDiskTest, AnEmptiedReplicaIsOutOfSyncUntilItIsFilledAgain) {
  disk(0).RemoveAll();
  disk(0).conditions().failing_paths = "files/0";
  disk(0).conditions().write_error_chance = 1;
  world.RunFor(10s);
  EXPECT_THAT(rig.InSync(), Not(Contains("host-0")));
  rig.ExpectFilled(0, Rig::kKeys, "old");
  disk(0).conditions() = {};
  ExpectEverything();
}

TEST_F(BadDiskTest, APrimaryThatCannotReadItsFilesGivesWayAndIsReplaced) {
  rig.machine(0).Kill();
  // Too small for its data, which it may read as it takes the lead.
  host::Options options = rig.OptionsOf(0);
  options.cache_bytes = kKiB;
  rig.Start(0, options);
  ASSERT_TRUE(rig.Settle());
  disk(0).conditions().failing_paths = "files/";
  disk(0).conditions().read_error_chance = 1;
  std::ignore = rig.Do(1, {"GET", "key-0"});
  world.RunFor(5s);
  rig.ExpectFilled(1, Rig::kKeys, "old");
  EXPECT_THAT(rig.Report(0).disk_trouble, HasSubstr("Input/output error"));

  world.RunFor(30s);
  EXPECT_THAT(rig.Record().wanted, Not(Contains("host-0")));
  EXPECT_EQ(rig.InSync().size(), 3);
}

TEST_F(BadDiskTest, APrimaryThatCannotWriteItsFilesDoesNotStopThePurge) {
  disk(0).conditions().failing_paths = "files/";
  disk(0).conditions().write_error_chance = 1;
  ASSERT_EQ(rig.Do(0, {"DEL", "key-199"}), "1");
  rig.Change([](catalog::Database& record) { record.settings.interval = Rig::kInterval; });
  world.RunFor(2 * Rig::kInterval);
  EXPECT_THAT(rig.Search("key-199"), IsEmpty());
  EXPECT_THAT(rig.InSync(), Not(Contains("host-0")));
  EXPECT_EQ(rig.InSync().size(), 3);

  disk(0).conditions() = {};
  world.RunFor(15s);
  EXPECT_EQ(rig.Report(0).disk_trouble, "");
}

TEST_F(BadDiskTest, AHostThatKeepsDyingSoonStopsLeading) {
  int led = 0;
  for (int death = 0; death < 6; ++death) {
    led += rig.Record().config.primary == "host-0" ? 1 : 0;
    rig.machine(0).Kill();
    world.RunFor(death % 2 == 0 ? 2s : 10ms);
    rig.Start(0);
    world.RunFor(3s);
  }
  EXPECT_EQ(led, 2);
  EXPECT_EQ(rig.Report(0).deaths, 6);
  ExpectEverything();
  world.RunFor(5min);
  EXPECT_EQ(rig.Report(0).deaths, 0);
}

TEST_F(BadDiskTest, ALaterVersionsRecordStopsTheHostAndNothingIsWrittenOverIt) {
  log::Port& log = rig.replicas(1).context().log;
  world.Run(log.WaitDurable(log.Append(Rig::kDb, "\x01\x7f", std::nullopt, 1h, false)));
  rig.machine(1).Kill();
  const sim::Disk::Image before = disk(1).TakeImage();
  sim::Machine& on = rig.machine(1);
  auto& host = on.Start<host::Host>(on.runtime(), on.disk(), on.network(), on.consensus(),
                                    host::Options{.self = {.name = "host-1"}});
  EXPECT_EQ(world.Run(host.Run()).error().kind, ErrorKind::kTooNew);
  world.RunFor(1min);
  EXPECT_EQ(disk(1).TakeImage().files, before.files);
}

// Two disks are lost, and the third host has restarted without one of its files.
class LastCopyTest : public BadDiskTest {
 protected:
  void SetUp() override {
    BadDiskTest::SetUp();
    for (std::size_t host = 0; host < 3; ++host) rig.machine(host).LosePower();
    disk(0).Restore({});
    disk(1).Restore({});
    disk(2).RemoveAll(disk(2).Search("key-0").at(0));
    for (std::size_t host = 0; host < 3; ++host) rig.Start(host);
    world.RunFor(5s);
  }
};

TEST_F(LastCopyTest, AcceptingLossKeepsTheReplicaThatHasTheData) {
  const DatabaseView view = rig.Show("acme");
  ASSERT_EQ(ChooseSurvivor(view, std::nullopt).value(), "host-2");
  EXPECT_THAT(DescribeLoss(view, "host-2"), HasSubstr("1 of them missing or damaged. It is kept"));
  EXPECT_THAT(DescribeLoss(view, "host-0"), HasSubstr("ALL OF THAT IS ERASED"));

  const std::size_t files = disk(2).Search("old-").size();
  EXPECT_EQ(rig.Must(AcceptLoss(rig.admin(), view, "host-2")).record.config.primary, "host-2");
  EXPECT_EQ(disk(2).Search("old-").size(), files);
  ASSERT_TRUE(rig.Settle());
  EXPECT_EQ(rig.Do(0, {"GET", "logged-0"}), "v");
}

TEST_F(LastCopyTest, NoChoiceIsMadeBetweenALaterLogAndMoreFiles) {
  DatabaseView view = rig.Show("acme");
  view.replicas.at("host-1").last = {1, 1};
  EXPECT_THAT(ChooseSurvivor(view, std::nullopt).error().message, HasSubstr("--on"));
  EXPECT_EQ(ChooseSurvivor(view, "host-1").value(), "host-1");
}

}  // namespace
}  // namespace neap::admin
