// What reports say of a database that has partitions.
#include "catalog/partitions.h"

#include <gmock/gmock.h>

#include "cli/dashboard/matches.h"
#include "cli/operate/insight_output.h"
#include "cli/operate/purges.h"
#include "insight/doctor.h"
#include "tests/insight/fleet.h"

namespace neap::cli {
namespace {

using testing::HasSubstr;

class PartitionReportTest : public testing::Test {
 protected:
  static constexpr std::uint32_t kPartitions = 4;

  PartitionReportTest() {
    for (admin::DatabaseView& view : survey.databases) {
      for (auto& [host, replica] : view.replicas)
        replica.standing = replication::Standing::kCurrent;
    }
    catalog::Database& first = survey.databases.front().record;
    first.name = "big";
    first.settings.families = {"default"};
    first.settings.max_bytes = 100 * insight::kDatabaseBytes;
    MakeFirstPartition(first, catalog::EvenPartitioning(kPartitions));
    if (first.partitioning) first.partitioning->created = true;
    for (std::uint32_t number = 1; number < kPartitions; ++number) {
      catalog::Database& record = survey.databases[number].record;
      const catalog::Database draft = DraftOfPartition(first, number);
      std::tie(record.id, record.name, record.settings, record.partition) =
          std::tie(draft.id, draft.name, draft.settings, draft.partition);
    }
  }

  // As if a second round of answers had agreed with the first.
  void Prove() {
    for (admin::DatabaseView& view : survey.databases) view.proved = view.Account().Through();
  }
  [[nodiscard]] Json Shown() const { return DatabaseJson(Wholes(survey.databases).front()); }

  admin::Survey survey = insight::WellFleet(6, 2, kPartitions);
};

TEST_F(PartitionReportTest, ShowSumsThemAndListsEach) {
  const Json shown = Shown();
  EXPECT_EQ(shown["name"], "big");
  EXPECT_EQ(shown["state"], "serving");
  EXPECT_TRUE(shown["primary"].is_null());
  EXPECT_EQ(shown["bytes"], kPartitions * insight::kDatabaseBytes);
  EXPECT_EQ(shown["families"][0]["bytes"], shown["bytes"]);
  EXPECT_EQ(shown["max_bytes"], 100 * insight::kDatabaseBytes);
  ASSERT_EQ(shown["partitions"].size(), kPartitions);
  const Json& second = shown["partitions"][1];
  EXPECT_EQ(second["slots"].dump(), "[[4096,8191]]");
  EXPECT_EQ(second["primary"], "host-1");
  EXPECT_EQ(second["in_sync"].size(), 3);
  EXPECT_EQ(second["bytes"], insight::kDatabaseBytes);
  EXPECT_EQ(WhyOf("big", survey.databases, survey).json["findings"][0]["topic"], "ok");
}

TEST_F(PartitionReportTest, TheTroubleOfAnyIsThatOfTheWhole) {
  for (const std::size_t number : {2, 3}) {
    admin::DatabaseView& view = survey.databases[number];
    insight::MakeOverdue(view);
    view.replicas[view.record.config.primary].serving = false;
    view.replicas[view.record.config.primary].obstacle = "it is stuck";
  }
  Prove();
  ASSERT_LT(survey.databases[2].PurgedThrough(), survey.databases[0].PurgedThrough());
  EXPECT_EQ(Shown()["purged_through"], TimeJson(survey.databases[2].PurgedThrough()));
  EXPECT_EQ(Shown()["why_unavailable"], "partition 2: it is stuck");
  EXPECT_THAT(StatusOf(survey).value().text, HasSubstr("0 of 1 serving"));
  EXPECT_EQ(insight::Assess(survey).late.size(), 1);
  const std::string why = WhyOf("big", survey.databases, survey).text;
  EXPECT_THAT(why, HasSubstr("big:2: It is not serving: it is stuck"));
  EXPECT_THAT(why, HasSubstr("Likewise big:3"));
  EXPECT_THAT(why, testing::Not(testing::AnyOf(HasSubstr("on time"), HasSubstr("can't be found"))));
}

// Bug 27.82. What one partition has purged may still be in the files of its other half.
TEST_F(PartitionReportTest, OnlyTheWholeSaysThatItIsPurged) {
  insight::MakeOverdue(survey.databases[0]);
  Prove();
  admin::DatabaseView& child = survey.databases[1];
  child.record.last_proved = {child.asked, child.proved};
  ASSERT_LT(survey.databases[0].PurgedThrough(), child.PurgedThrough());
  const Outcome why = WhyOf("big:1", {&child, 1}, survey);
  for (const Json& one : {Json(Shown()["partitions"][1]), DatabaseJson(child), why.json}) {
    EXPECT_EQ(one["purged_through"], Json());
    EXPECT_EQ(one["last_proved"], Json());
    EXPECT_THAT(one["why_unknown"].dump(), HasSubstr("neap db show big`"));
  }
  EXPECT_THAT(why.text, HasSubstr("purged through unknown: other partitions"));
}

TEST_F(PartitionReportTest, DoctorNamesItOnce) {
  for (admin::DatabaseView& view : survey.databases) view.record.wanted.resize(2);
  const auto findings = insight::Diagnose(survey, insight::Assess(survey));
  const auto copies = std::ranges::find(findings, "copies", &insight::Finding::topic);
  ASSERT_NE(copies, findings.end());
  EXPECT_THAT(copies->names, testing::ElementsAre("big"));
}

TEST_F(PartitionReportTest, TheDashboardListsItOnceInItsWorstState) {
  admin::DatabaseView& last = survey.databases.back();
  const auto all = dashboard::Search(survey.databases, {.host = last.record.wanted.back()});
  ASSERT_EQ(all.size(), 1);
  const Json row = RowJson(all.front());
  EXPECT_EQ(row["name"], "big");
  EXPECT_EQ(row["state"], "serving");
  EXPECT_EQ(row["primary"], "4 partitions");
  EXPECT_EQ(row["bytes"], kPartitions * insight::kDatabaseBytes);

  last.replicas[last.record.config.primary].serving = false;
  const auto troubled = dashboard::Search(survey.databases, {.state = "in trouble"});
  ASSERT_EQ(troubled.size(), 1);
  EXPECT_EQ(troubled.front().state, "unavailable");
  EXPECT_TRUE(dashboard::Search(survey.databases, {.state = "serving"}).empty());
}

TEST_F(PartitionReportTest, NothingIsClaimedWhileOneIsOutOfSight) {
  Prove();
  ASSERT_FALSE(Shown()["purged_through"].is_null());
  survey.databases.pop_back();
  EXPECT_EQ(Shown()["state"], "unavailable");
  EXPECT_TRUE(Shown()["bytes"].is_null());
  EXPECT_TRUE(Shown()["purged_through"].is_null());
  EXPECT_EQ(insight::Assess(survey).purge, insight::Purge::kAtRisk);
  EXPECT_THAT(WhyOf("big", survey.databases, survey).text, HasSubstr("partition 3 can't be found"));
}

// Bug 27.100.
class ArchivedPartitionsReport : public PartitionReportTest {
 protected:
  static constexpr Instant kOnHosts = insight::kNow - 24h;
  static constexpr Instant kInArchive = insight::kNow - 48h;

  ArchivedPartitionsReport() {
    for (admin::DatabaseView& view : survey.databases) {
      view.proved = kOnHosts;
      archived.push_back({view.record.id,
                          view.record.name,
                          "s3://bucket",
                          {purge::Place::kArchive, kInArchive},
                          kInArchive});
    }
  }

  void Drop(std::size_t still_held) {
    for (admin::DatabaseView& view : survey.databases) view.record.dropped = true;
    for (; survey.databases.size() > still_held; survey.databases.pop_back()) {
      survey.erased.push_back(survey.databases.back().record);
      survey.erased.back().holders.clear();
    }
  }

  [[nodiscard]] Json Rows(bool only_late = false) const {
    purge::Kinship kinship;
    for (const admin::DatabaseView& view : survey.databases) kinship.Add(view.record);
    for (const catalog::Database& record : survey.erased) kinship.Add(record);
    for (const purge::Archived& one : archived) kinship.Add(one);
    PurgesOptions options;
    options.json = true;
    options.only_late = only_late;
    return PurgesOf(survey, kinship, options).json;
  }

  std::vector<purge::Archived> archived;
};

TEST_F(ArchivedPartitionsReport, IsLateOrUnknownIfAnyOfThemIs) {
  EXPECT_EQ(Rows()[0]["state"], "on time");
  EXPECT_TRUE(Rows(/*only_late=*/true).empty());
  archived[1].bound.through = archived[1].through = purge::kUnknown;
  EXPECT_EQ(Rows(/*only_late=*/true)[0]["state"], "archive unknown");
  archived[2].late_by = 1h;
  EXPECT_EQ(Rows(/*only_late=*/true)[0]["state"], "archive late");
}

TEST_F(ArchivedPartitionsReport, HasLeftEveryCopyByTheLeastOfTheirFigures) {
  archived[3].through -= 1h;
  EXPECT_EQ(Rows()[0]["every_copy_through"], TimeJson(kInArchive - 1h));
}

// As just after a split.
TEST_F(ArchivedPartitionsReport, AlsoOfThoseThatTheArchiveHasNothingOf) {
  archived.resize(1);
  survey.databases[2].proved = kInArchive - 1h;
  EXPECT_EQ(Rows()[0]["every_copy_through"], TimeJson(kInArchive - 1h));
  survey.databases[2].proved = purge::kUnknown;
  EXPECT_TRUE(Rows()[0]["every_copy_through"].is_null());
}

TEST_F(ArchivedPartitionsReport, HasOneRowOnceItIsDropped) {
  for (const std::size_t still_held : {2, 0}) {
    Drop(still_held);
    ASSERT_EQ(Rows().size(), 1) << still_held;
    EXPECT_EQ(Rows()[0]["state"], "dropped");
    EXPECT_EQ(Rows()[0]["elsewhere"]["archived"].size(), kPartitions);
  }
  EXPECT_EQ(Rows()[0]["every_copy_through"], TimeJson(kInArchive));
}

}  // namespace
}  // namespace neap::cli
