#include "cli/serve/etcd_left.h"

#include <gtest/gtest.h>

namespace neap::cli {
namespace {

// Bug 31.130.
TEST(EtcdLeft, AMemberGivesUpNoAddressThatAnotherHasTakenSince) {
  const std::map<NodeName, Address> peers{{"etcd-3", "b:1"}, {"etcd-4", "a:1"}};
  EXPECT_FALSE(MayHaveLeft("a:1", "etcd-3", peers));
  EXPECT_TRUE(MayHaveLeft("b:1", "etcd-3", peers));  // This config is the older.
  EXPECT_TRUE(MayHaveLeft("c:1", "etcd-3", peers));
}

}  // namespace
}  // namespace neap::cli
