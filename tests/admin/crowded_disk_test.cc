// Many tenants share a full disk. All that each may still write must fit the reserve together.
#include <gmock/gmock.h>

#include "tests/admin/rig.h"

namespace neap::admin {
namespace {

constexpr std::uint64_t kDiskBytes = 32 * kMiB;
constexpr int kTenants = 40;

// Whether values are stored again by EXPIRE, or else by SET.
class CrowdedDisk : public testing::TestWithParam<bool> {
 protected:
  std::string Noise() {
    std::string noise(16 * kKiB, '\0');
    for (char& byte : noise) byte = static_cast<char>(rig_.world().random().Next());
    return noise;
  }
  std::string Do(int tenant, std::vector<std::string> command) {
    rig_.Use(fmt::format("tenant-{}", tenant));
    return rig_.Do(0, std::move(command));
  }
  Rig rig_;
};

TEST_P(CrowdedDisk, ValuesThatAreStoredAgainLeaveRoomToDeleteAndReclaim) {
  for (std::size_t host = 0; host < Rig::kHosts; ++host) {
    rig_.machine(host).Kill();
    if (host >= 3) continue;
    rig_.machine(host).disk().conditions().capacity_bytes = kDiskBytes;
    host::Options options = rig_.OptionsOf(host);
    options.memory_bytes = 64 * kMiB;
    rig_.Start(host, options);
  }
  ASSERT_TRUE(rig_.Settle());
  const catalog::Database acme = rig_.Record();
  for (int tenant = 0; tenant < kTenants; ++tenant) {
    catalog::Database draft{.id = DbId{100U + tenant},
                            .name = fmt::format("tenant-{}", tenant),
                            .created = rig_.world().WallTime(),
                            .settings = acme.settings,
                            .passwords = acme.passwords};
    draft.wanted = acme.wanted;
    std::ranges::rotate(draft.wanted, draft.wanted.begin() + (tenant % 3));
    draft.settings.interval = 168h;
    draft.settings.slice_bytes = kGiB;
    rig_.Must(rig_.admin().catalog().Create(draft));
  }
  rig_.world().RunFor(5s);
  int keys = 0;
  for (int refused = 0; refused < 5; rig_.world().RunFor(1s)) {
    bool all = true;
    for (int tenant = 0; tenant < kTenants; ++tenant) {
      all &= Do(tenant, {"SET", std::to_string(keys), Noise()}) == "OK";
    }
    keys += all ? 1 : 0;
    refused = all ? 0 : refused + 1;
  }

  for (int key = 0; key < 20; ++key) {
    for (int tenant = 0; tenant < kTenants; ++tenant) {
      ASSERT_THAT(GetParam() ? Do(tenant, {"EXPIRE", std::to_string(key), "9999"})
                             : Do(tenant, {"SET", std::to_string(key), Noise()}),
                  testing::AnyOf("OK", "1", testing::HasSubstr("short of disk space")));
    }
  }
  for (int tenant = 0; tenant < kTenants; ++tenant) {
    for (int key = 0; key < keys; key += 2)
      ASSERT_EQ(Do(tenant, {"DEL", std::to_string(key)}), "1");
  }
  rig_.world().RunFor(30s);
  EXPECT_EQ(Do(0, {"SET", "new", Noise()}), "OK");
}

INSTANTIATE_TEST_SUITE_P(ExpireOrSet, CrowdedDisk, testing::Bool());

}  // namespace
}  // namespace neap::admin
