// A host whose file system can take no more files.
#include <gmock/gmock.h>

#include "tests/admin/rig.h"

namespace neap::admin {
namespace {

TEST(Inodes, ABackupThatCannotStoreAFileIsNotAdmittedOverAndOver) {
  Rig rig;
  rig.Fill(0, 20, "value");
  rig.machine(0).consensus().conditions().latency = {10ms, 20ms};
  sim::Disk& disk = rig.machine(2).disk();
  disk.conditions().inodes = disk.Paths().size();
  const std::uint64_t version = rig.Record().version;
  for (int write = 0; write < 200; ++write) {
    rig.Do(0, {"DEL", fmt::format("key-{}", write % 20)});
    rig.Do(0, {"SET", fmt::format("key-{}", write % 20), "again"});
    rig.world().RunFor(100ms);
  }
  EXPECT_LT(rig.Record().version - version, 0);
}

}  // namespace
}  // namespace neap::admin
