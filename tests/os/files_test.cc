#include "os/files.h"

#include <unistd.h>

#include "tests/os/fixture.h"

namespace neap::os {
namespace {

TEST(Files, AFolderMayLieUnderOneThatCanOnlyBePassedThrough) {
  constexpr uid_t kNobody = 65534;
  // Not under $TMPDIR, which another user may have no way into.
  std::string parent = "/tmp/neap-test-XXXXXX";
  ASSERT_NE(mkdtemp(parent.data()), nullptr);
  const fs::path data = fs::path(parent) / "data";
  fs::create_directory(data);
  fs::permissions(data, fs::perms::all);
  fs::permissions(parent, fs::perms::owner_exec | fs::perms::others_exec);
  const auto prepare = [&] {
    // Root may read anything.
    if (getuid() == 0 && (setgid(kNobody) != 0 || setuid(kNobody) != 0)) _exit(2);
    _exit(PrepareDataFolder(data) ? 0 : 1);
  };
  EXPECT_EXIT(prepare(), testing::ExitedWithCode(0), "");
  fs::permissions(parent, fs::perms::owner_all);
  fs::remove_all(parent);
}

}  // namespace
}  // namespace neap::os
