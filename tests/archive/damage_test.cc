// A store that loses and damages objects, while the hosts are sound.
#include <absl/strings/numbers.h>
#include <gtest/gtest-spi.h>

#include "admin/archive_proof.h"
#include "admin/rewinding.h"
#include "admin/site_restore.h"
#include "admin/splitting.h"
#include "redis/client.h"
#include "tests/archive/rig.h"

namespace neap::archive {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

struct Harm {
  std::string kind;  // Of object.
  bool lost = false;
};

void PrintTo(const Harm& harm, std::ostream* out) {
  *out << (harm.lost ? "lost_" : "damaged_") << harm.kind;
}

// The present of acme is a snapshot, its files, and three segments.
struct Chain : Rig {
  explicit Chain(std::uint32_t partitions = 1) {
    RewriteSeldom();
    if (partitions > 1) Must(admin::ChangePartitions(admin(), "acme", {.count = partitions}));
    Fill(3, kKeys, "first");
    NEAP_CHECK(TurnOn());
    Must(admin::SetArchive(admin(), {.keep = 1000h}));
    world().RunFor(2 * kEvery);
    first = world().WallTime();
    Must(admin::ArchivePresent(admin(), kDb));
    Must(admin::PurgeDatabase(admin(), "acme", true));
    world().RunFor(2 * kEvery);
    for (int i = 0; i < 3; ++i) times.push_back(Increment());
    world().RunFor(5min);  // No sweep is due any more.
  }

  Instant Increment() {
    EXPECT_FALSE(Do(3, {"INCR", "count"}).starts_with("-"));
    world().RunFor(2 * kEvery);
    return world().WallTime();
  }
  // The newest of that kind, but for segments the one before it.
  std::string Inflict(const Harm& harm) {
    std::vector<std::string> names = Objects(harm.kind);
    std::ranges::sort(names, {}, [](const std::string& name) {
      const Contents one = Parse({{name.substr(name.rfind('/') + 1)}});
      if (!one.parts.empty()) return one.parts.front().stamp;
      return one.segments.empty() ? one.snapshots.front().stamp : one.segments.front().stamp;
    });
    if (harm.kind == "log") names.pop_back();
    harm.lost ? bucket.Lose(names.back()) : bucket.Damage(names.back());
    return names.back();
  }
  std::string CountAt(std::optional<Instant> at) {
    const Result<admin::Restored> restored = Restore(at);
    if (!restored) return restored.error().message;
    Use(restored->copy.record.name);
    ExpectFilled(3, kKeys, "first");
    std::string count = Do(3, {"GET", "count"});
    Use("acme");
    return count;
  }
  Task<Result<admin::Rewound>> RewindTo(Instant time) {
    return admin::Rewind(admin(), StoresOf(desk()), "acme", time,
                         [](std::string_view) { return Result<>(); });
  }
  std::string Trouble() {
    return world()
        .Run(admin::AskArchive(admin(), *admin().directory().settings().archive, {Record()},
                               admin::Evidence::kPrimariesWord))[kDb]
        .trouble;
  }

  Instant first;
  std::vector<Instant> times;
};

struct HarmedArchive : testing::TestWithParam<Harm>, Chain {};

INSTANTIATE_TEST_SUITE_P(, HarmedArchive,
                         testing::Values(Harm{"file"}, Harm{"file", true}, Harm{"log"},
                                         Harm{"log", true}, Harm{"snapshot"},
                                         Harm{"snapshot", true}),
                         testing::PrintToStringParamName());

// Bug 30.120.
TEST_P(HarmedArchive, IsMendedBeforeARewindDestroysThePresent) {
  Inflict(GetParam());
  const admin::Rewound rewound = Must(RewindTo(first));
  EXPECT_EQ(Do(3, {"GET", "count"}), "(nil)");
  Must(RewindTo(rewound.undo_to));
  EXPECT_EQ(Do(3, {"GET", "count"}), "3");
}

TEST_P(HarmedArchive, IsMendedBeforeADrop) {
  Inflict(GetParam());
  Must(admin::DropOnceArchived(admin(), {Record()}));
  Must(admin::DropDatabase(admin(), kDb));
  EXPECT_EQ(CountAt(std::nullopt), "3");
}

TEST_P(HarmedArchive, IsNamedAndMendedByAVerification) {
  EXPECT_THAT(Must(admin::VerifyArchived(admin(), "acme")), IsEmpty());
  Inflict(GetParam());
  EXPECT_THAT(Must(admin::VerifyArchived(admin(), "acme")),
              ElementsAre(HasSubstr("lost or damaged")));
  EXPECT_THAT(Must(admin::VerifyArchived(admin(), "acme")), IsEmpty());
  EXPECT_EQ(CountAt(std::nullopt), "3");
}

struct Chained : testing::Test, Chain {};

TEST_F(Chained, ARewindIsRefusedIfTheStoreDamagesAllThatItGets) {
  std::set<std::string> sound;
  for (const auto& [name, bytes] : bucket.objects) sound.insert(name);
  Increment();
  desk().Spawn([](Rig& rig, std::set<std::string> spared) -> Task<> {
    for (;; co_await io::Sleep(rig.desk().runtime(), 1ms)) {
      for (const char* kind : {"log", "snapshot"}) {
        for (const std::string& name : rig.Objects(kind)) {
          if (spared.insert(name).second) rig.bucket.Damage(name);
        }
      }
    }
  }(*this, sound));
  EXPECT_FALSE(world().Run(RewindTo(first)));
  EXPECT_EQ(Do(3, {"GET", "count"}), "4");
  EXPECT_FALSE(world().Run(admin().catalog().Find("rewind-0000000000000001")));
}

// Bug 30.122.
TEST_F(Chained, AFileOfAnIdleDatabaseIsMendedAndReportedWithinAnInterval) {
  Inflict({"file"});
  Must(admin::ChangeDatabase(admin(), "acme", {{.interval = 30min}}));
  for (int i = 0; i < 31 && Trouble().empty(); ++i) world().RunFor(1min);
  EXPECT_THAT(Trouble(), HasSubstr("lost or damaged"));
  world().RunFor(10s);
  EXPECT_EQ(CountAt(std::nullopt), "3");
  world().RunFor(2h);
  EXPECT_EQ(Trouble(), "");
}

// Bug 30.122. The primary has yet to flush those writes, so their moments come back too.
TEST_F(Chained, ALostSegmentIsMissedAfterAFewMore) {
  Inflict({"log", true});
  for (int i = 0; i < 10; ++i) Increment();
  EXPECT_EQ(CountAt(std::nullopt), "13");
  EXPECT_EQ(CountAt(times[1]), "2");
}

// Bug 30.122.
TEST_F(Chained, SnapshotsDoNotGoOnSharingADamagedFile) {
  Inflict({"file"});
  for (int i = 0; i < 4; ++i) {
    Increment();
    Must(replica(0).primary()->engine()->Flush());
  }
  world().RunFor(5s);
  EXPECT_EQ(CountAt(times[1]), "2");
  // Nor does the next primary go back to it.
  Must(admin::MoveDatabase(admin(), "acme", "host-1"));
  Increment();
  Must(replica(1).primary()->engine()->Flush());
  world().RunFor(5s);
  for (const std::string& name : bucket.harmed) bucket.objects.erase(name);
  EXPECT_EQ(CountAt(std::nullopt), "8");
}

// Bug 30.123. The erasure would take every moment, since no clean snapshot has come.
TEST_F(Chained, ADropIsToldThatAnErasureLeavesNothingToRestore) {
  bucket.full = true;
  Must(admin::PurgeDatabase(admin(), "acme", true));
  Change([now = world().WallTime()](auto& record) { record.archiving.erase_before = now; });
  const Duration began = world().elapsed();
  EXPECT_THAT(world().Run(admin::DropOnceArchived(admin(), {Record()})).error().message,
              HasSubstr("is full"));
  EXPECT_LT(world().elapsed() - began, 15s);
}

// Bug 31.20.
TEST_F(Chained, ADropWaitsForANewPrimaryAndLetsNoLaterWriteIn) {
  Must(admin::SetArchive(admin(), {.every = 1h}));
  int acknowledged = 3;
  sim::Machine& tenant = world().AddMachine("tenant");
  tenant.Spawn([](Rig& rig, io::Runtime& runtime, int& count) -> Task<> {
    for (;; co_await io::Sleep(runtime, 5ms)) {
      std::vector<std::string> increment{"INCR", "count"};
      const std::string reply = co_await rig.Send(3, std::move(increment));
      if (int value = 0; absl::SimpleAtoi(reply, &value)) count = value;
    }
  }(*this, tenant.runtime(), acknowledged));
  world().RunFor(3s);
  Must(admin::MoveDatabase(admin(), "acme", "host-1"));
  Must(admin::DropOnceArchived(admin(), {Record()}));
  world().RunFor(20s);  // Bug 31.160: longer than any hold.
  const int last = acknowledged;
  Must(admin::DropDatabase(admin(), kDb));
  tenant.Kill();
  EXPECT_GT(last, 100);
  EXPECT_EQ(CountAt(std::nullopt), std::to_string(last));
}

TEST_F(Chained, PartitionsAndTheirMarkAreMendedToo) {
  Must(admin::ChangePartitions(admin(), "acme", {.count = 3}));
  Increment();
  world().RunFor(10min);
  std::vector<std::string> names;
  for (const auto& [name, bytes] : bucket.objects) {
    if (name.find("/file-") != std::string::npos || name.find("/mark-") != std::string::npos)
      names.push_back(name);
  }
  for (const std::string& name : names) bucket.Damage(name);
  const admin::Partitions all = Must(admin::FindPartitions(admin(), "acme"));
  Must(admin::DropOnceArchived(admin(), all));
  Must(admin::DropPartitions(admin(), all));
  EXPECT_EQ(CountAt(std::nullopt), "4");
}

// Bug 31.161. It may be one read that is wrong, or someone may have a copy to put back.
TEST_F(Chained, ADamagedSnapshotKeepsItsFilesUntilItIsDue) {
  const std::string name = Objects("snapshot").front();
  const Bytes sound = bucket.objects.at(name);
  bucket.Damage(name);
  EXPECT_THAT(Unreached(), HasSubstr("is damaged"));
  bucket.objects[name] = sound;
  EXPECT_EQ(CountAt(first), "(nil)");
}

TEST_F(Chained, ButShouldNotKeepThoseOfEarlierOnes) {
  const std::string earlier = Objects("file").front();
  bucket.Damage(Objects("snapshot").back());
  Must(admin::SetArchive(admin(), {.keep = 1min}));
  Unreached();  // It sweeps.
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(bucket.objects.contains(earlier)) << "bug 31.60",
                          "bug 31.60");
}

// Bug 31.167.
TEST_F(Chained, ReadingBackIsSaidToNeedTheNewFormat) {
  EXPECT_TRUE(admin::CheckHostsCanReadBack(admin(), Record()));
  desk().runtime().set_format(Format::kV6);
  EXPECT_FALSE(admin::CheckHostsCanReadBack(admin(), Record()));
}

// Bug 31.164.
TEST_F(Chained, AnObjectThatTheStoreCannotReadIsReplaced) {
  for (const char* kind : {"snapshot", "file"}) {
    for (const std::string& name : Objects(kind)) bucket.unreadable.insert(name);
  }
  std::ignore = world().Run(admin::VerifyArchived(admin(), "acme"));
  world().RunFor(1min);
  EXPECT_THAT(Must(admin::VerifyArchived(admin(), "acme")), IsEmpty());
  EXPECT_EQ(CountAt(std::nullopt), "3");
}

// Bug 31.60.
TEST_F(Chained, DamagedMarksHoldUpNoErasure) {
  Must(admin::ChangePartitions(admin(), "acme", {.count = 2}));
  Fill(3, kKeys, "secret");
  Increment();
  Fill(3, kKeys, "first");
  Increment();
  for (const std::string& name : Objects("marks/")) bucket.Damage(name);
  admin::Purge purge = Must(admin::PurgeDatabase(admin(), "acme", true));
  Must(admin::PurgeArchive(admin(), purge));
  EXPECT_EQ(CountAt(std::nullopt), "5");
  for (const std::string& name : bucket.harmed) bucket.objects.erase(name);
  EXPECT_FALSE(Archived("secret"));
}

// Bug 30.45.
TEST_F(Chained, AnArchiveThatWasEmptiedIsFilledAgain) {
  bucket.objects.clear();
  Must(admin::SetArchive(
      admin(), {.store = catalog::ArchiveStore{"s3://bucket"}, .key = kKey, .emptied = true}));
  world().RunFor(2 * kEvery);
  EXPECT_EQ(CountAt(std::nullopt), "3");
}

// Bug 30.41.
TEST_F(Chained, WritesThatLeftNoFileAreAGapAfterARestart) {
  Must(admin::ChangeDatabase(admin(), "acme", {.add_families = {"other"}}));
  Must(admin::PurgeDatabase(admin(), "acme", true));
  world().RunFor(5min);
  bucket.down = true;
  sim::Machine& tenant = world().AddMachine("tenant");
  redis::Client client(tenant.runtime(), tenant.network(), OptionsOf(0).self.client);
  Must(client.LogIn("acme", "secret", 5s));
  const auto send = [&](const std::vector<std::string_view>& command) {
    client.Send(command);
    return Must(client.Receive(5s)).text;
  };
  ASSERT_EQ(send({"SELECT", "1"}), "OK");
  ASSERT_EQ(send({"SET", "brief", "x"}), "OK");
  world().RunFor(1s);
  const Instant between = world().WallTime();
  world().RunFor(1s);
  ASSERT_EQ(send({"FLUSHDB"}), "OK");
  world().RunFor(5s);
  for (std::size_t host = 0; host < kHosts; ++host) machine(host).LosePower();
  for (std::size_t host = 0; host < kHosts; ++host) Restart(host);
  bucket.down = false;
  world().RunFor(30s);
  EXPECT_THAT(WhyNotRestored(between), HasSubstr("has a gap"));
}

TEST_F(Chained, ButAFlushOfNothingIsNone) {
  Must(admin::PurgeDatabase(admin(), "acme", true));
  world().RunFor(1min);
  const Instant idle = world().WallTime();
  Must(replica(0).primary()->engine()->Flush());
  world().RunFor(1min);
  for (std::size_t host = 0; host < kHosts; ++host) machine(host).LosePower();
  for (std::size_t host = 0; host < kHosts; ++host) Restart(host);
  world().RunFor(30s);
  EXPECT_EQ(CountAt(idle), "3");
}

// Bug 30.122. The site is lost before anything has read the store.
struct HarmedArchiveOfALostSite : testing::TestWithParam<Harm> {};

INSTANTIATE_TEST_SUITE_P(, HarmedArchiveOfALostSite,
                         testing::Values(Harm{"file"}, Harm{"log"}, Harm{"log", true},
                                         Harm{"snapshot"}));

TEST_P(HarmedArchiveOfALostSite, GivesTheLatestMomentThatIsWholeOnlyByConsent) {
  std::map<std::string, Bytes> objects;
  {
    Chain lost;
    lost.Inflict(GetParam());
    objects = lost.bucket.objects;
  }
  Rig rig;
  rig.bucket.objects = objects;
  rig.Must(admin::DropDatabase(rig.admin(), Rig::kDb));
  const auto restore = [&](bool accept_loss) {
    const admin::SiteRestore request{
        .store = {"s3://bucket"}, .key = Rig::kKey, .accept_loss = accept_loss};
    return rig.Must(admin::RestoreSite(rig.admin(), rig.StoresOf(rig.desk()), request))
        .databases.at("acme");
  };
  const auto refused = restore(false);
  ASSERT_FALSE(refused.moment);
  EXPECT_THAT(refused.moment.error().message, HasSubstr("--accept-loss"));
  const auto accepted = restore(true);
  ASSERT_TRUE(accepted.moment) << accepted.moment.error().message;
  EXPECT_THAT(accepted.caution, HasSubstr(GetParam().lost ? "is missing" : "is damaged"));
  rig.ExpectFilled(3, Rig::kKeys, "first");
  // Bugs 31.162 and 32.1: the log leads past a damaged snapshot, and past a damaged file of one.
  const std::map<std::string, std::string> left{{"file", "3"}, {"log", "1"}, {"snapshot", "3"}};
  EXPECT_EQ(rig.Do(3, {"GET", "count"}), left.at(GetParam().kind));
}

// Bugs 31.230 and 32.1.
TEST_P(HarmedArchiveOfALostSite, LeadsPastAPartitionsSnapshotToo) {
  if (GetParam().kind == "log") return;
  std::map<std::string, Bytes> objects;
  {
    Chain lost(/*partitions=*/2);
    lost.Inflict(GetParam());
    objects = lost.bucket.objects;
  }
  Rig rig;
  rig.bucket.objects = objects;
  rig.Must(admin::DropDatabase(rig.admin(), Rig::kDb));
  const admin::SiteRestore request{.store = {"s3://bucket"}, .key = Rig::kKey, .accept_loss = true};
  rig.Must(admin::RestoreSite(rig.admin(), rig.StoresOf(rig.desk()), request));
  rig.ExpectFilled(3, Rig::kKeys, "first");
  EXPECT_EQ(rig.Do(3, {"GET", "count"}), "3");
}

// Bug 32.162. All of that kind that the first partition has uploaded since a split is harmed.
struct HarmedSplitOfALostSite : testing::TestWithParam<std::tuple<Harm, std::uint32_t>> {};

INSTANTIATE_TEST_SUITE_P(, HarmedSplitOfALostSite,
                         testing::Combine(testing::Values(Harm{"file"}, Harm{"file", true},
                                                          Harm{"snapshot"}, Harm{"snapshot", true}),
                                          testing::Values(1U, 2U)));

TEST_P(HarmedSplitOfALostSite, GivesTheLastMomentBeforeIt) {
  const auto& [harm, partitions] = GetParam();
  std::map<std::string, Bytes> objects;
  {
    Chain lost(partitions);
    lost.Fill(3, Rig::kKeys, "second");
    lost.Increment();
    const std::vector<std::string> spared = lost.Objects(harm.kind);
    lost.Must(admin::ChangePartitions(lost.admin(), "acme", {.count = 2 * partitions}));
    lost.Increment();
    lost.world().RunFor(5min);
    for (const std::string& name : lost.Objects(harm.kind)) {
      if (std::ranges::count(spared, name) == 0)
        harm.lost ? lost.bucket.Lose(name) : lost.bucket.Damage(name);
    }
    objects = lost.bucket.objects;
  }
  Rig rig;
  rig.bucket.objects = objects;
  rig.Must(admin::DropDatabase(rig.admin(), Rig::kDb));
  const admin::SiteRestore request{.store = {"s3://bucket"}, .key = Rig::kKey, .accept_loss = true};
  const auto restored = rig.Must(admin::RestoreSite(rig.admin(), rig.StoresOf(rig.desk()), request))
                            .databases.at("acme");
  ASSERT_TRUE(restored.moment) << restored.moment.error().message;
  EXPECT_THAT(restored.caution, HasSubstr(harm.kind));
  EXPECT_THAT(restored.caution, HasSubstr(harm.lost ? "is missing" : "is damaged"));
  rig.ExpectFilled(3, Rig::kKeys, "second");
  EXPECT_EQ(rig.Do(3, {"GET", "count"}), "4");
}

}  // namespace
}  // namespace neap::archive
