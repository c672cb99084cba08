#include "cli/output.h"

#include <gtest/gtest.h>

namespace neap::cli {
namespace {

TEST(Table, AlignsColumnsWithNoTrailingSpace) {
  Table table({"NAME", "STATE", "WHY"});
  table.Add({"a", "on time", ""});
  table.Add({"longer"});
  EXPECT_EQ(table.Text(), "NAME    STATE    WHY\na       on time\nlonger\n");
}

TEST(Table, CsvKeepsEveryCellAsText) {
  Table table({"=1+1", "a,b", "say \"so\"", "", "2.5"});
  EXPECT_EQ(table.Csv(), "'=1+1,\"a,b\",\"say \"\"so\"\"\",,2.5\n");
}

}  // namespace
}  // namespace neap::cli
