#include "base/units.h"

#include <gmock/gmock.h>

namespace neap {
namespace {

TEST(Units, ReadsDurationsAndSizes) {
  EXPECT_EQ(ParseDuration("500ms").value(), 500ms);
  EXPECT_EQ(ParseDuration("1.5h").value(), 90min);
  EXPECT_EQ(ParseDuration("7d").value(), 168h);
  EXPECT_EQ(ParseDuration("0").value(), 0s);
  EXPECT_EQ(ParseSize("64KiB").value(), 65'536);
  EXPECT_EQ(ParseSize("2 MB").value(), 2'000'000);
  EXPECT_EQ(ParseSize("8gb").value(), 8'000'000'000);
  EXPECT_EQ(ParseSize("1kib").value(), 1024);
  EXPECT_EQ(ParseDuration("1w").value(), 168h);
  EXPECT_EQ(ParseSize("4096").value(), 4096);
}

TEST(Units, NamesWhatItCannotRead) {
  for (const char* text : {"", "20", "s", "-1s", "1M", "1e30d", "nans", "infs", "1s ", "0.4us"}) {
    const auto duration = ParseDuration(text);
    ASSERT_FALSE(duration) << text;
    EXPECT_THAT(duration.error().message, testing::HasSubstr(fmt::format("'{}'", text)));
  }
  for (const char* text : {"", "KiB", "-1", "1kbit", "9999PiB", "0.4"})
    EXPECT_FALSE(ParseSize(text)) << text;
  EXPECT_FALSE(ParseCompression("gzip"));
}

TEST(Units, WritesForPeople) {
  EXPECT_EQ(FormatDuration(20min), "20m");
  EXPECT_EQ(FormatDuration(1234ms), "1.23s");
  EXPECT_EQ(FormatSize(0), "0B");
  EXPECT_EQ(FormatSize(1023), "1023B");
  EXPECT_EQ(FormatSize(3 * kGiB / 2), "1.5GiB");
  EXPECT_EQ(FormatTime(Instant(1'799'000'000s)), "2027-01-03T18:13:20Z");
}

}  // namespace
}  // namespace neap
