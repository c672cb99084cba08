// A copy has as many replicas as its original, whatever the cluster's default.
#include "admin/backup.h"
#include "admin/splitting.h"
#include "tests/archive/rig.h"

namespace neap::archive {
namespace {

// The parameter is the number of partitions.
struct ReplicasOfACopy : testing::TestWithParam<std::uint32_t>, Rig {
  ReplicasOfACopy() {
    EXPECT_TRUE(TurnOn());
    Must(admin::ChangeDatabase(admin(), "acme", {.replicas = 4}));
    if (GetParam() > 1) Must(admin::ChangePartitions(admin(), "acme", {.count = GetParam()}));
    FillAndArchive("first");
  }
  void ExpectReplicas(const std::string& name, std::size_t count) {
    for (const catalog::Database& one : Must(admin::FindPartitions(admin(), name)))
      EXPECT_EQ(one.wanted.size(), count) << one.name;
  }
};
INSTANTIATE_TEST_SUITE_P(, ReplicasOfACopy, testing::Values(1, 2));

TEST_P(ReplicasOfACopy, AreAsManyInACloneAndInEitherRestore) {
  Must(admin::CloneDatabase(admin(), "acme", "clone"));
  ExpectReplicas("clone", 4);
  ASSERT_TRUE(Restore());
  ExpectReplicas("copy1", 4);
  Must(admin::BackUp(admin(), "acme", desk().disk()));
  Must(admin::DropPartitions(admin(), Must(admin::FindPartitions(admin(), "acme"))));
  Must(admin::Restore(admin(), "acme", desk().disk(), "secret"));
  ExpectReplicas("acme", 4);
}

}  // namespace
}  // namespace neap::archive
