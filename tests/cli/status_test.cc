#include <absl/strings/str_split.h>
#include <gmock/gmock.h>

#include "cli/operate/insight_output.h"
#include "tests/insight/fleet.h"

namespace neap::cli {
namespace {

TEST(Status, FitsOneScreenWhenEverythingIsWrongInItsOwnWay) {
  admin::Survey survey = insight::WellFleet(1200, 300, 24000);
  survey.hosts[0].report->version = "0.9";
  for (std::size_t i = 600; i < survey.hosts.size(); ++i) {
    survey.hosts[i].report = Fail(ErrorKind::kUnavailable, "host-{0}: cannot reach {0}", i);
  }
  for (std::size_t i = 0; i < survey.databases.size(); ++i) {
    admin::DatabaseView& view = survey.databases[i];
    insight::MakeOverdue(view);
    insight::EngineOf(view).why_slowed = fmt::format("{} runs wait", i);
    insight::EngineOf(view).catch_up_bytes = i % 3;
    view.replicas[view.record.config.primary].serving = i % 2 == 0;
    view.replicas[view.record.config.primary].obstacle = fmt::format("obstacle {}", i % 100);
  }

  const Outcome status = StatusOf(survey).value();
  const std::vector<std::string> lines = absl::StrSplit(status.text, '\n');
  EXPECT_LE(lines.size(), 23) << status.text;
  EXPECT_THAT(lines[0], testing::HasSubstr("12000 of 24000 serving"));
  EXPECT_EQ(status.json["databases"]["unavailable"].size(), 12000);
  EXPECT_EQ(status.json["hosts"]["down"][0]["why"], "cannot reach 600");
}

}  // namespace
}  // namespace neap::cli
