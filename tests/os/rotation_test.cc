#include "os/rotation.h"

#include "os/files.h"
#include "tests/os/fixture.h"

namespace neap::os {
namespace {

struct RotationTest : OsTest {
  RotationTest() { Must(CreateAuthority(authority)); }

  void Step() {
    Must(PrepareNextStep(authority, next));
    Must(TakeNextStep(authority, next));
  }

  fs::path authority = folder() / "authority";
  fs::path next = folder() / "next";
};

TEST_F(RotationTest, RepeatsAStepWithTheSameNewAuthority) {
  for (int step = 0; step < 3; ++step) {
    Must(PrepareNextStep(authority, next));
    const std::vector<std::string> secrets = Must(ReadSecrets(next));
    Step();
    EXPECT_EQ(Must(ReadSecrets(authority)), secrets);
  }
}

// Each step ends by removing the former authority, a file at a time, in no particular order.
TEST_F(RotationTest, TakesNothingFromWhatIsLeftOfAFormerAuthority) {
  const fs::path former = folder() / "former";
  const fs::path present = folder() / "present";
  const auto copy = [](const fs::path& from, const fs::path& to) {
    fs::remove_all(to);
    fs::copy(from, to, fs::copy_options::recursive);
  };
  const std::string leaked = Must(ReadSecrets(authority)).front();
  const std::string leaked_key = Must(ReadFile(authority / kAuthorityKeyFile));
  Step();
  copy(authority, former);
  Step();
  copy(authority, present);
  for (const char* gone : {"new", "old", "secret", "ca.pem"}) {
    copy(present, authority);
    copy(former, next);
    fs::remove_all(next / gone);
    Step();
    EXPECT_THAT(Must(ReadSecrets(authority)), testing::Not(testing::Contains(leaked))) << gone;
    EXPECT_NE(Must(ReadFile(authority / kAuthorityKeyFile)), leaked_key) << gone;
  }
  // Nor does the next rotation begin from it.
  copy(former, next);
  Step();
  EXPECT_THAT(Must(ReadSecrets(authority)), testing::Not(testing::Contains(leaked)));
}

}  // namespace
}  // namespace neap::os
