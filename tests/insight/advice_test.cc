// What operators are advised to do loses no data, and leads somewhere.
#include <gmock/gmock.h>

#include "insight/doctor.h"
#include "insight/why.h"
#include "tests/insight/fleet.h"

namespace neap::insight {
namespace {

using testing::HasSubstr;
using testing::Not;

class AdviceTest : public testing::Test {
 protected:
  void Silence(std::size_t host) {
    const NodeName& name = survey.hosts[host].node.name;
    survey.hosts[host].report = Fail(ErrorKind::kUnavailable, "no answer");
    view.replicas.erase(name);
    view.away.push_back(name);
  }

  static std::string Remedies(const std::vector<Finding>& findings) {
    std::string all;
    for (const Finding& finding : findings) all += finding.remedy + "\n";
    return all;
  }
  [[nodiscard]] std::string Why() const { return Remedies(Explain(view, survey).findings); }
  [[nodiscard]] std::string Doctor() const { return Remedies(Diagnose(survey, Assess(survey))); }

  admin::Survey survey = WellFleet(5, 2, 1);
  admin::DatabaseView& view = survey.databases.front();
};

TEST_F(AdviceTest, AHostIsToBeRemovedOnlyIfItsDatabasesServeWithoutIt) {
  MakeOverdue(view);
  Silence(2);
  EXPECT_THAT(Why(), HasSubstr("neap host remove"));
  EXPECT_THAT(Doctor(), HasSubstr("neap host remove"));
  Silence(1);
  Silence(0);
  EXPECT_THAT(Why(), Not(HasSubstr("neap host remove")));
  EXPECT_THAT(Doctor(), Not(HasSubstr("neap host remove")));
}

TEST_F(AdviceTest, NorIfItMayHaveTheOnlySoundCopyOfAFile) {
  MakeOverdue(view);
  Silence(2);
  for (auto& [host, replica] : view.replicas) replica.missing_files = 1;
  EXPECT_THAT(Why(), Not(HasSubstr("neap host remove")));
  EXPECT_THAT(Doctor(), Not(HasSubstr("neap host remove")));
}

TEST_F(AdviceTest, ARestoreWithNoDataIsToBeRunAgain) {
  view.record.origin.emplace();
  view.record.config = {};
  view.replicas.clear();
  EXPECT_THAT(Why(), HasSubstr("neap db restore"));
}

}  // namespace
}  // namespace neap::insight
