// A purge names the folders that once held its database, unless their hosts have just read them.
#include "admin/sight.h"
#include "catalog/layout.h"
#include "host/custody/files_folder.h"
#include "tests/admin/lost_catalog.h"

namespace neap::admin {
namespace {

using catalog::FolderId;
using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::Not;
using testing::SizeIs;
using testing::StartsWith;

class UnreadTest : public LostCatalogTest {
 protected:
  UnreadTest() { rig.Fill(0, Rig::kKeys, "secret"); }

  void StartOn(std::vector<std::size_t> disks, std::vector<FolderId> given_up = {}) {
    machine.LosePower();
    host::Options options = rig.OptionsOf(2);
    options.given_up = std::move(given_up);
    rig.Start(2, std::move(options), disks);
    world.RunFor(10s);
  }
  void StartOnACopy(std::size_t from, std::size_t to) {
    machine.LosePower();
    machine.disk(to).Restore(machine.disk(from).TakeImage());
    StartOn({to});
  }
  void MoveOff() {
    rig.Change([](catalog::Database& record) { record.wanted.back() = "host-4"; });
    ASSERT_TRUE(world.RunUntil([&] { return !Holds(rig.Record(), "host-2"); }, 1min));
  }
  // Host 2 erases its replica, and stops. Its disk then goes back to when it had that.
  void MoveOffAndGoBack() {
    const sim::Disk::Image old = machine.disk().TakeImage();
    MoveOff();
    rig.Fill(0, Rig::kKeys, "later");
    machine.LosePower();
    machine.disk().Restore(old);
    ASSERT_THAT(machine.disk().Search("secret-"), Not(IsEmpty()));
  }
  void ForgetFormerHolders() {
    rig.Change([](catalog::Database& record) { record.former_holders.reset(); });
  }
  static std::string HistoryKey() {
    return std::string(catalog::layout::kFolderHistories) + "host-2";
  }
  // As if it had last run version 0.3.
  void RemoveWithNoHistory() {
    ForgetFormerHolders();
    MoveOffAndGoBack();
    const std::string key = HistoryKey();
    ASSERT_TRUE(world.consensus().Swap({key, world.consensus().Get(key)}, {{key, {}}}).applied);
    rig.Must(RemoveNode(Operator(), "host-2", Wiped::kNo));
  }
  purge::Elsewhere Purge(const std::string& name = "acme") {
    return rig.Must(PurgeDatabase(Operator(), name, true)).elsewhere;
  }
  std::vector<std::string> Named(const std::string& name = "acme") { return Purge(name).Clauses(); }
  // By `neap purges`.
  std::vector<std::string> Reported() {
    const Survey survey = world.Run(SurveyFleet(Operator()));
    return rig.Must(TraceKinship(rig.admin(), survey)).Of(rig.Record()).Clauses();
  }

  sim::Machine& machine = rig.machine(2);
};

TEST_F(UnreadTest, AHealthyClusterGetsACleanReceipt) {
  MoveOff();
  StartOn({0});
  EXPECT_THAT(Named(), IsEmpty());
  EXPECT_THAT(Reported(), IsEmpty());
  rig.Must(RemoveNode(Operator(), "host-2", Wiped::kNo));
  machine.LosePower();
  rig.Must(RemoveNode(Operator(), "host-2", Wiped::kNo));
  EXPECT_THAT(Named(), IsEmpty());
  ForgetFormerHolders();
  EXPECT_THAT(Named(), IsEmpty());
  const DatabaseView dropped = rig.Must(DropDatabase(Operator(), Rig::kDb));
  EXPECT_THAT(rig.Must(LookElsewhere(rig.admin(), dropped.record)).Clauses(), IsEmpty());
}

TEST_F(UnreadTest, ASilentFormerHolderIsNamedAndAHostThatNeverHeldItIsNot) {
  MoveOffAndGoBack();
  Kill({3});
  const auto named = ElementsAre("host-2 may once have held it, and does not answer");
  EXPECT_THAT(Named(), named);
  EXPECT_THAT(Reported(), named);
  StartOn({0});
  EXPECT_THAT(Named(), IsEmpty());
  EXPECT_THAT(rig.Search("secret-"), IsEmpty());
}

class AnUnreadFolder : public UnreadTest {
 protected:
  // The secrets have been overwritten by now.
  bool ClaimIsTrue() {
    const Instant overwritten = world.WallTime();
    world.RunFor(1s);
    EXPECT_THAT(Named(), Not(IsEmpty()));
    EXPECT_THAT(machine.disk().Search("secret-"), Not(IsEmpty()));
    const Survey fleet = world.Run(Prove(rig.admin(), world.Run(SurveyFleet(rig.admin()))));
    for (const DatabaseView& view : {rig.Show("acme"), fleet.databases.at(0)}) {
      EXPECT_THAT(view.why_unknown, StartsWith("host-2"));
      if (view.PurgedThrough() > overwritten) return false;
    }
    return rig.LastProved("acme") <= overwritten;
  }
};

TEST_F(AnUnreadFolder, CountsIfItWentBackAndItsHostIsSilent) {
  MoveOffAndGoBack();
  const Instant overwritten = world.WallTime();
  EXPECT_TRUE(ClaimIsTrue());
  EXPECT_EQ(rig.Show("acme").Overdue(), 0s);
  StartOn({0});
  EXPECT_GT(rig.Show("acme").PurgedThrough(), overwritten);
}

TEST_F(AnUnreadFolder, CountsThoughItsHostWasRemovedUntilItIsWiped) {
  MoveOffAndGoBack();
  const Instant overwritten = world.WallTime();
  rig.Must(RemoveNode(Operator(), "host-2", Wiped::kNo));
  EXPECT_TRUE(ClaimIsTrue());
  rig.Must(RemoveNode(Operator(), "host-2", Wiped::kYes));
  EXPECT_GT(rig.Show("acme").PurgedThrough(), overwritten);
}

TEST_F(AnUnreadFolder, SoDoesThatOfAHolderThatWasRemoved) {
  machine.LosePower();
  rig.Must(RemoveNode(Operator(), "host-2", Wiped::kNo));
  rig.Fill(0, Rig::kKeys, "later");
  EXPECT_TRUE(ClaimIsTrue());
}

TEST_F(AnUnreadFolder, CountsIfItsHostNoLongerFindsIt) {
  MoveOffAndGoBack();
  StartOn({1});
  EXPECT_TRUE(ClaimIsTrue());
  rig.desk().consensus().conditions().reachable = false;
  EXPECT_EQ(rig.Show("acme").PurgedThrough(), purge::kUnknown);
}

TEST_F(AnUnreadFolder, CountsIfItsHostHasMovedToACopyAndCannotSaySo) {
  machine.consensus().conditions().reachable = false;
  StartOnACopy(0, 1);
  ASSERT_THAT(rig.Record().removed, IsEmpty());
  EXPECT_THAT(rig.Show("acme").why_unknown, HasSubstr("host-2 has yet to tell the catalog"));
}

// Bug 26.90.
TEST_F(AnUnreadFolder, CountsFromTheMomentThatTheCatalogIsRebuilt) {
  MoveOffAndGoBack();
  StartOn({1});
  LoseTheCatalog();
  Rebuild();
  EXPECT_THAT(rig.Show("acme").why_unknown, HasSubstr("host-2 no longer finds"));
  // As it is until the host has noticed the rebuild.
  const std::string key = HistoryKey();
  ASSERT_TRUE(world.consensus().Swap({key, world.consensus().Get(key)}, {{key, {}}}).applied);
  EXPECT_THAT(rig.Show("acme").why_unknown, HasSubstr("host-2 has yet to tell"));
}

// Bug 26.92.
TEST_F(AnUnreadFolder, CountsThoughItsHostRestartedWhileTheCatalogWasLost) {
  const std::string id = rig.Report(2).folders[0].id;
  MoveOffAndGoBack();
  StartOn({1});
  machine.LosePower();
  LoseTheCatalog();
  StartOn({1});
  Rebuild();
  EXPECT_TRUE(ClaimIsTrue());
  StartOn({1}, {host::ParseFolderId(id).value()});
  EXPECT_EQ(rig.Show("acme").why_unknown, "");
  EXPECT_THAT(machine.disk(1).Paths(), Not(Contains("folders-left")));
}

// Bug 29.193.
class AListOfFormerFolders : public AnUnreadFolder {
 protected:
  static constexpr const char* kList = "folders-left";

  void FailList(double sim::Disk::Conditions::* chance) {
    machine.disk(1).conditions().failing_paths = kList;
    machine.disk(1).conditions().*chance = 1;
  }
  void RestartWithoutTheCatalog() {
    machine.LosePower();
    LoseTheCatalog();
    StartOn({1});
    Rebuild();
  }
};

TEST_F(AListOfFormerFolders, OutlastsAStartThatCannotWriteIt) {
  MoveOffAndGoBack();
  StartOn({1});
  const std::vector<std::string> named = Named();
  FailList(&sim::Disk::Conditions::late_error_chance);
  StartOn({1});
  machine.Kill();
  machine.disk(1).conditions() = {};
  RestartWithoutTheCatalog();
  EXPECT_TRUE(ClaimIsTrue());
  EXPECT_THAT(Named(), testing::IsSupersetOf(named));
}

TEST_F(AListOfFormerFolders, IsWrittenOnceTheDiskTakesIt) {
  MoveOffAndGoBack();
  FailList(&sim::Disk::Conditions::write_error_chance);
  StartOn({1});
  machine.disk(1).conditions() = {};
  world.RunFor(5s);
  RestartWithoutTheCatalog();
  EXPECT_TRUE(ClaimIsTrue());
}

TEST_F(AListOfFormerFolders, ThatIsEmptyStandsForUnknownOnesUntilTheyAreGivenUp) {
  MoveOffAndGoBack();
  StartOn({1});
  machine.LosePower();
  sim::Disk::Image image = machine.disk(1).TakeImage();
  image.files.at(kList).clear();
  machine.disk(1).Restore(image);
  RestartWithoutTheCatalog();
  EXPECT_TRUE(ClaimIsTrue());
  EXPECT_THAT(Named(), Contains(HasSubstr("ffffffffffffffff")));
  StartOn({1}, {catalog::kFurtherFolders});
  EXPECT_EQ(rig.Show("acme").why_unknown, "");
}

TEST_F(AListOfFormerFolders, ThatCannotBeReadDoesToo) {
  MoveOffAndGoBack();
  StartOn({1});
  machine.disk(1).conditions().cache_hit_chance = 0;
  FailList(&sim::Disk::Conditions::read_error_chance);
  machine.LosePower();
  LoseTheCatalog();
  StartOn({1});
  world.RunFor(30s);
  Rebuild();
  world.RunFor(30s);
  EXPECT_TRUE(ClaimIsTrue());
}

TEST_F(AnUnreadFolder, AndSoDoesOneOfARemovedHostThroughEveryRebuildUntilItIsWiped) {
  MoveOffAndGoBack();
  rig.Must(RemoveNode(Operator(), "host-2", Wiped::kNo));
  rig.Must(RemoveNode(Operator(), "host-3", Wiped::kNo));  // It has read its folder.
  Kill({3});
  for (int losses = 0; losses < 2; ++losses) {
    LoseTheCatalog();
    Rebuild();
    EXPECT_TRUE(ClaimIsTrue());
  }
  rig.Must(RemoveNode(Operator(), "host-2", Wiped::kYes));
  EXPECT_EQ(rig.Show("acme").why_unknown, "");
  LoseTheCatalog();
  Rebuild();
  EXPECT_EQ(rig.Show("acme").why_unknown, "");
}

// Bug 26.91. The simulated disks leave no such note by themselves.
TEST_F(AnUnreadFolder, CountsIfItIsAFolderOfFilesThatWasReplaced) {
  rig.Must(machine.disk().Create(host::kFilesReplaced));
  world.RunFor(2s);
  EXPECT_THAT(Named(), ElementsAre(HasSubstr("host-2 has had its folder `files` replaced")));
  EXPECT_EQ(Reported(), Named());
  EXPECT_EQ(rig.Show("acme").PurgedThrough(), purge::kUnknown);
  rig.Must(machine.disk().Remove(host::kFilesReplaced));
  world.RunFor(2s);
  EXPECT_NE(rig.Show("acme").PurgedThrough(), purge::kUnknown);
}

TEST_F(AnUnreadFolder, ButNotIfItNeverHeldTheDatabase) {
  MoveOff();
  Kill({3});
  const auto purge = rig.Must(PurgeDatabase(Operator(), "acme", true));
  EXPECT_GE(purge.view.PurgedThrough(), purge.requested);
}

TEST_F(AnUnreadFolder, CountsIfItWentBackAndCannotBeRead) {
  StartOn({0, 1});
  MoveOffAndGoBack();
  machine.disk().conditions().read_error_chance = 1;
  StartOn({0, 1});
  EXPECT_TRUE(ClaimIsTrue());
}

TEST_F(AnUnreadFolder, CountsIfItsHostHasMovedToACopyUntilItIsGivenUp) {
  StartOnACopy(0, 1);
  rig.Fill(0, Rig::kKeys, "later");
  const Instant overwritten = world.WallTime();
  EXPECT_TRUE(ClaimIsTrue());
  EXPECT_EQ(rig.Show("acme").Overdue(), 0s);
  const std::set<purge::FormerFolder> named = Purge().former_folders;
  ASSERT_THAT(named, SizeIs(1));
  StartOn({1}, {named.begin()->id});
  EXPECT_GT(rig.Show("acme").PurgedThrough(), overwritten);
}

TEST_F(UnreadTest, SoIsOneThatRunsWithoutTheCatalog) {
  MoveOffAndGoBack();
  machine.consensus().conditions().reachable = false;
  StartOn({0});
  EXPECT_THAT(Named(), Contains(StartsWith("host-2")));
}

TEST_F(UnreadTest, AndOneThatHasReadItsFolderButIsNoHolderYet) {
  MoveOffAndGoBack();
  const catalog::Database record = rig.Record();
  machine.disk().conditions().name_error_chance = 1;
  machine.disk().conditions().failing_paths = "files/";
  StartOn({0});
  EXPECT_THAT(rig.Must(LookElsewhere(Operator(), record)).Clauses(),
              ElementsAre("host-2 has a replica that is not yet counted"));
}

TEST_F(UnreadTest, ARecordThatRemembersNothingNamesEverySilentHost) {
  ForgetFormerHolders();
  MoveOffAndGoBack();
  Kill({3});
  EXPECT_THAT(Named(), ElementsAre(StartsWith("host-2"), StartsWith("host-3")));
  Start({2, 3});
  EXPECT_THAT(Named(), IsEmpty());
}

TEST_F(UnreadTest, ARecordFromARebuildIsOneOfThose) {
  EXPECT_TRUE(rig.Record().former_holders);
  LoseTheCatalog();
  Rebuild();
  EXPECT_FALSE(rig.Record().former_holders);
}

TEST_F(UnreadTest, AFormerHolderThatIsRemovedWhileSilentIsNamedUntilItIsWiped) {
  MoveOffAndGoBack();
  rig.Must(RemoveNode(Operator(), "host-2", Wiped::kNo));
  EXPECT_THAT(Named(), ElementsAre(HasSubstr("host-2 may once have held it, was removed")));
  rig.Must(RemoveNode(Operator(), "host-2", Wiped::kYes));
  EXPECT_THAT(Named(), IsEmpty());
}

TEST_F(UnreadTest, ARemovalForgetsNoFolderWhileItsHostIsListed) {
  MoveOff();
  rig.Must(Drain(Operator(), "host-2"));
  const std::string key = HistoryKey();
  const auto history = world.consensus().Get(key);
  rig.desk().Spawn([](auto removal) -> Task<> {
    (void)co_await removal;
  }(RemoveNode(rig.admin(), "host-2", Wiped::kNo)));
  ASSERT_TRUE(world.RunUntil([&] { return world.consensus().Get(key) != history; }));
  rig.desk().LosePower();
  world.RunFor(1s);
  EXPECT_TRUE(Operator().directory().Removed("host-2"));
}

TEST_F(UnreadTest, AReplacementDoesNotClearTheNameOfAHostThatHadNoHistory) {
  const std::string id = rig.Report(2).folders[0].id;
  RemoveWithNoHistory();
  StartOn({1});
  EXPECT_THAT(Named(), ElementsAre(HasSubstr("host-2 no longer finds its data folder " + id)));
  StartOn({1}, {host::ParseFolderId(id).value()});
  EXPECT_THAT(Named(), IsEmpty());
}

TEST_F(UnreadTest, ButItsOwnFolderDoes) {
  RemoveWithNoHistory();
  StartOn({0});
  EXPECT_THAT(Named(), IsEmpty());
  EXPECT_THAT(rig.Search("secret-"), IsEmpty());
}

TEST_F(UnreadTest, AFolderThatAFormerHolderNoLongerFindsIsNamedUntilItIsGivenUp) {
  const std::string id = rig.Report(2).folders[0].id;
  MoveOffAndGoBack();
  StartOn({1});
  EXPECT_THAT(Named(), ElementsAre(HasSubstr("host-2 no longer finds its data folder " + id)));
  StartOn({2});  // The folder before this one never held it.
  EXPECT_THAT(Named(), SizeIs(1));
  StartOn({2}, {host::ParseFolderId(id).value()});
  EXPECT_THAT(Named(), IsEmpty());
}

TEST_F(UnreadTest, ADropAndThePurgeOfACloneOrANamesakeNameThemToo) {
  rig.Must(CloneDatabase(Operator(), "acme", "twin"));
  const DbId twin = rig.Show("twin").record.id;
  const DatabaseView dropped = rig.Must(DropDatabase(Operator(), twin));
  ASSERT_FALSE(Holds(rig.Record(), "host-3"));
  ASSERT_THAT(*dropped.record.former_holders,
              Contains(testing::Field(&catalog::FormerHolder::host, "host-3")));
  Kill({3});
  const auto named = Contains(StartsWith("host-3 may once have held it"));
  EXPECT_THAT(rig.Must(LookElsewhere(Operator(), dropped.record)).Clauses(), named);
  EXPECT_THAT(Named(), named);
  catalog::Database namesake{
      .id = DbId{7}, .name = "twin", .former_holders = std::vector<catalog::FormerHolder>()};
  namesake.settings.identity.phase_seed = 7;
  EXPECT_THAT(rig.Must(LookElsewhere(Operator(), namesake)).Clauses(), named);
}

TEST_F(UnreadTest, TheOriginalOfACopiedFolderIsNamedUntilItIsGivenUp) {
  StartOnACopy(0, 1);
  rig.Fill(0, Rig::kKeys, "later");
  const std::set<purge::FormerFolder> named = Purge().former_folders;
  ASSERT_THAT(machine.disk(0).Search("secret-"), Not(IsEmpty()));
  ASSERT_THAT(named, SizeIs(1));
  StartOn({1});
  EXPECT_THAT(Named(), ElementsAre(HasSubstr(ToString(named.begin()->id))));
  ASSERT_EQ(Create({.names = {"fresh"}}), "");
  EXPECT_THAT(Named("fresh"), IsEmpty());

  StartOn({1}, {named.begin()->id});
  EXPECT_THAT(Named(), IsEmpty());
  StartOn({0}, {named.begin()->id});
  EXPECT_THAT(rig.exit(2), HasSubstr("which was given up"));
}

TEST_F(UnreadTest, IfItsHostGoesBackToItTheCopyIsNamedInItsStead) {
  StartOnACopy(0, 1);
  const std::set<purge::FormerFolder> original = Purge().former_folders;
  rig.Fill(0, Rig::kKeys, "later");
  StartOn({0});
  EXPECT_THAT(Purge().former_folders, testing::AllOf(SizeIs(1), Not(original)));
  EXPECT_THAT(Named(), SizeIs(1));
  EXPECT_THAT(machine.disk(0).Search("secret-"), IsEmpty());
}

TEST_F(UnreadTest, ItIsNamedThoughAnEmptyFolderCameBetween) {
  StartOn({2});
  MoveOff();
  StartOnACopy(0, 1);
  EXPECT_THAT(Purge().former_folders, SizeIs(1));
}

TEST_F(UnreadTest, ItIsNamedThoughTheCatalogWasLost) {
  LoseTheCatalog();
  StartOnACopy(0, 1);
  Rebuild();
  EXPECT_THAT(Named(), Contains(StartsWith("host-2 no longer finds its data folder")));
}

TEST(Unread, AnOriginalIsNamedWhereverItsHostDiesOnTheWay) {
  for (Duration lasts = 0ms; lasts < 60ms; lasts += 4ms) {
    Rig rig;
    rig.Fill(0, 10, "secret");
    sim::Machine& machine = rig.machine(2);
    machine.LosePower();
    machine.disk(1).Restore(machine.disk().TakeImage());
    for (const Duration run : {lasts, Duration(5s)}) {
      machine.LosePower();
      rig.Start(2, rig.OptionsOf(2), {1});
      rig.world().RunFor(run);
    }
    EXPECT_THAT(rig.Record().removed, SizeIs(1)) << ToSeconds(lasts);
  }
}

}  // namespace
}  // namespace neap::admin
