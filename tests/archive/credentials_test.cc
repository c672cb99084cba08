// Bug 25.41: the cluster's credentials for the archive may expire.
#include "insight/archive.h"
#include "tests/archive/rig.h"

namespace neap::archive {
namespace {

struct TemporaryCredentials : testing::Test, Rig {
  TemporaryCredentials() {
    const catalog::ArchiveStore store{
        .url = "s3://bucket", .key_id = "old", .session_token = "token"};
    Must(admin::SetArchive(admin(), {store, kKey, kKeep, kEvery}));
    FillAndArchive("first");
  }
};

TEST_F(TemporaryCredentials, AreAWarningWhileTheyStillWork) {
  const auto findings = [this] { return insight::CheckArchive(world().Run(SurveyFleet(admin()))); };
  EXPECT_THAT(findings(), testing::ElementsAre(testing::Field(&insight::Finding::what,
                                                              testing::HasSubstr("temporary"))));
  ASSERT_TRUE(TurnOn());
  world().RunFor(2 * kEvery);
  EXPECT_THAT(findings(), testing::IsEmpty());
}

TEST_F(TemporaryCredentials, ARestoreUsesTheOperatorsOnceTheyAreRefused) {
  const auto open =
      [this](const catalog::ArchiveStore& to) -> Result<std::shared_ptr<io::ObjectStore>> {
    if (to.key_id == "old") return Fail(ErrorKind::kInvalid, "ExpiredToken");
    return StoresOf(desk())(to);
  };
  Must(admin::RestoreFromArchive(admin(), open, {"copy", "acme"}));
  Use("copy");
  ExpectFilled(3, kKeys, "first");
}

}  // namespace
}  // namespace neap::archive
