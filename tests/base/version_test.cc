#include "base/version.h"

#include <gtest/gtest.h>

namespace neap {
namespace {

TEST(Version, ThisOneReadsTheNewestFormatAndEachReleaseItsOwn) {
  EXPECT_EQ(NewestFormatOf(Version()), kNewestFormat);
  EXPECT_EQ(NewestFormatOf("0.5.0"), kOldestLiveFormat);
  EXPECT_EQ(NewestFormatOf("0.4.0"), Format::kV4);
  EXPECT_EQ(NewestFormatOf("0.3.0"), Format::kV3);
}

TEST(Version, NothingIsAssumedOfOneThatIsUnknown) {
  for (const char* version : {"", "0.10.0", "9.4.0"})
    EXPECT_EQ(NewestFormatOf(version), std::nullopt) << version;
}

}  // namespace
}  // namespace neap
