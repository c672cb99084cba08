#include "files/common.h"

#include <gmock/gmock.h>

#include "sim/world.h"

namespace neap::files {
namespace {

TEST(ReplaceFile, AWriteThatFailsLeavesTheOldFileAndNoOther) {
  sim::World world(1);
  sim::Disk& disk = world.AddMachine("host").disk();
  const auto replace = [&](std::string text) {
    return world.Run(ReplaceFile(disk, "note", Bytes(std::move(text)), io::Lane::kBulk));
  };
  ASSERT_TRUE(replace("old"));
  disk.conditions().sync_error_chance = 1;
  EXPECT_FALSE(replace("new"));
  EXPECT_THAT(disk.Paths(), testing::ElementsAre("note"));
  EXPECT_EQ(disk.Contents("note"), "old");
}

}  // namespace
}  // namespace neap::files
