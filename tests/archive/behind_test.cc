// How far behind the archive says that it is.
#include "admin/splitting.h"
#include "insight/archive.h"
#include "tests/archive/rig.h"

namespace neap::archive {
namespace {

struct Behind : testing::Test, Rig {
  Behind() {
    RewriteSeldom();
    NEAP_CHECK(TurnOn());
    Must(admin::SetArchive(admin(), {.keep = 100h}));
    FillAndArchive("first");
    world().RunFor(5min);
  }

  Holding Said() {
    const catalog::Archive archive = admin::RequireArchive(admin().directory().settings()).value();
    return world().Run(
        admin::AskArchive(admin(), archive, {Record()}, admin::Evidence::kPrimariesWord))[kDb];
  }
  double Seconds() { return ToSeconds(Said().behind.value_or(0s)); }
};

// Bug 30.42.
TEST_F(Behind, DoesNotStartAgainWithANewPrimary) {
  bucket.refuses_credentials = true;
  Do(3, {"SET", "k", "v"});
  world().RunFor(1min);
  Must(admin::MoveDatabase(admin(), "acme", "host-1"));
  world().RunFor(3s);
  EXPECT_TRUE(Said().unsure);
  EXPECT_EQ(TotalLag().behind, 1);
  bucket.refuses_credentials = false;
  bucket.full = true;
  world().RunFor(7s);
  EXPECT_FALSE(Said().unsure);
  EXPECT_NEAR(Seconds(), 70, 2);
  bucket.full = false;
  world().RunFor(10s);
  EXPECT_EQ(Seconds(), 0);
}

// Bug 30.176.
TEST_F(Behind, CountsAChangeOfTheRecord) {
  for (const admin::DatabaseChange& change :
       {admin::DatabaseChange{.password = catalog::PasswordHash{"salt", "digest"}},
        admin::DatabaseChange{{.max_bytes = kGiB}}}) {
    bucket.full = true;
    Must(admin::ChangeDatabase(admin(), "acme", change));
    world().RunFor(15s);
    EXPECT_NEAR(Seconds(), 15, 2);
    bucket.full = false;
    world().RunFor(10s);
    EXPECT_EQ(Seconds(), 0);
  }
}

// Bug 31.163.
TEST_F(Behind, EndsThoughASettingWasChangedBack) {
  Must(admin::SetArchive(admin(), {.every = 1min}));
  Must(admin::ChangeDatabase(admin(), "acme", {{.max_bytes = kGiB}}));
  world().RunFor(5s);
  Must(admin::ChangeDatabase(admin(), "acme", {{.max_bytes = 2 * kGiB}}));
  Must(admin::ArchivePresent(admin(), kDb));
  Must(admin::ChangeDatabase(admin(), "acme", {{.max_bytes = kGiB}}));
  world().RunFor(2min);
  EXPECT_EQ(Seconds(), 0);
}

// Bug 30.156.
TEST_F(Behind, IsUnknownWithNoPrimary) {
  EXPECT_EQ(insight::CountUnreported(world().Run(admin::SurveyFleet(admin()))), 0);
  for (std::size_t host = 0; host < 3; ++host) machine(host).Kill();
  EXPECT_EQ(insight::CountUnreported(world().Run(admin::SurveyFleet(admin()))), 1);
}

// Bug 31.24.
TEST(BehindWithPartitions, CountsFromWhenTheLastMarkWasCut) {
  Rig rig;
  rig.RewriteSeldom();
  rig.Must(admin::ChangePartitions(rig.admin(), "acme", {.count = 2}));
  rig.conditions.latency = {740ms, 750ms};
  ASSERT_TRUE(rig.TurnOn());
  rig.Must(admin::SetArchive(rig.admin(), {.keep = 100h}));
  rig.world().RunFor(2min);
  const catalog::Archive archive =
      rig.admin().directory().settings().archive.value_or(catalog::Archive{});
  for (int i = 0; i < 300; ++i, rig.world().RunFor(200ms)) {
    rig.Fill(3, 4, "any");
    admin::Holdings all = rig.world().Run(
        admin::AskArchive(rig.admin(), archive, {rig.Record()}, admin::Evidence::kPrimariesWord));
    const Holding& said = all[Rig::kDb];
    if (i < 150) continue;
    ASSERT_NEAR(ToSeconds(said.behind.value_or(0s)),
                ToSeconds(rig.world().WallTime() - said.marked.value_or(Instant{})), 1);
  }
}

}  // namespace
}  // namespace neap::archive
