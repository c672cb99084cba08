#include "cli/command.h"

#include <gmock/gmock.h>
#include <unistd.h>

#include <filesystem>

namespace neap::cli {
namespace {

TEST(ParsePath, RefusesWhatOnlyAShellWouldUnderstand) {
  for (const char* text :
       {"~", "~/data", "~neap/data", "/etc/neap/~/data", "$HOME/data", "/srv/${NAME}",
        "/srv/`hostname`", "/mnt/disk*/neap", "/mnt/{a,b}", "\"/srv/data\"", "/srv/my\\ data",
        "/srv/data ", " /srv/data", "/srv/data /", "/srv/data\r"}) {
    const Result<std::string> path = ParsePath(text);
    ASSERT_FALSE(path) << text;
    EXPECT_THAT(path.error().message, testing::HasSubstr("Write the path out")) << text;
  }
  for (const char* text :
       {"data", "../data/", "/srv/my data/it's", "/srv/data~", "/srv/d\u00e9j\u00e0"}) {
    EXPECT_EQ(ParsePath(text).value_or(""), text);
  }
}

TEST(ParsePath, TakesSuchANameIfItIsThere) {
  const auto folder =
      std::filesystem::temp_directory_path() / fmt::format("neap-$HOME-{}", getpid());
  std::filesystem::create_directory(folder);
  EXPECT_TRUE(ParsePath((folder / "new").native()));
  EXPECT_FALSE(ParsePath((folder / "~").native()));
  std::filesystem::remove(folder);
}

}  // namespace
}  // namespace neap::cli
