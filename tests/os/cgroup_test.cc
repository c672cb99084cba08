#include "os/cgroup.h"

#include "os/files.h"
#include "tests/os/fixture.h"

namespace neap::os {
namespace {

class CgroupTest : public OsTest {
 protected:
  void Put(const fs::path& file, std::string_view text) {
    fs::create_directories((folder() / file).parent_path());
    Must(WritePrivateFile(folder() / file, text));
  }
};

TEST_F(CgroupTest, AParentsLimitsCount) {
  Put("proc/self/cgroup", "0::/a.slice/b.service\n");
  Put("sys/fs/cgroup/a.slice/b.service/memory.max", "max\n");
  Put("sys/fs/cgroup/a.slice/b.service/cpu.max", "max 100000\n");
  EXPECT_EQ(ReadCgroupLimits(folder()).memory_bytes, UINT64_MAX);
  EXPECT_EQ(ReadCgroupLimits(folder()).cores, UINT64_MAX);
  Put("sys/fs/cgroup/a.slice/memory.max", "4096\n");
  Put("sys/fs/cgroup/a.slice/cpu.max", "250000 100000\n");
  EXPECT_EQ(ReadCgroupLimits(folder()).memory_bytes, 4096);
  EXPECT_EQ(ReadCgroupLimits(folder()).cores, 3);
}

TEST_F(CgroupTest, AContainerOfVersionOneSeesItsGroupAsTheTop) {
  Put("proc/self/cgroup", "5:memory:/docker/1f\n4:cpu,cpuacct:/docker/1f\n0::/\n");
  Put("sys/fs/cgroup/memory/memory.limit_in_bytes", "8192\n");
  Put("sys/fs/cgroup/cpu,cpuacct/cpu.cfs_period_us", "100000\n");
  Put("sys/fs/cgroup/cpu,cpuacct/cpu.cfs_quota_us", "-1\n");
  EXPECT_EQ(ReadCgroupLimits(folder()).memory_bytes, 8192);
  EXPECT_EQ(ReadCgroupLimits(folder()).cores, UINT64_MAX);
  Put("sys/fs/cgroup/cpu,cpuacct/cpu.cfs_quota_us", "50000\n");
  EXPECT_EQ(ReadCgroupLimits(folder()).cores, 1);
}

}  // namespace
}  // namespace neap::os
