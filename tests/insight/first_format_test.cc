// While an upgrade from version 0.1 is unfinished, a host's report has no room for its troubles.
#include <gmock/gmock.h>

#include "insight/doctor.h"
#include "tests/admin/rig.h"
#include "tests/insight/fleet.h"

namespace neap::insight {
namespace {

using testing::AllOf;
using testing::Contains;
using testing::Field;

class FirstFormat : public testing::Test {
 protected:
  FirstFormat() {
    rig_.Fill(0, 20, "value");
    for (sim::Machine& machine : rig_.world().machines()) machine.runtime().set_format(Format::kV1);
  }

  void ExpectBlamed(const std::string& topic, const std::string& name) {
    rig_.world().RunFor(host::Cluster::kPurgeBound + 10s);
    const admin::Survey survey = rig_.world().Run(admin::SurveyFleet(rig_.admin()));
    ASSERT_EQ(survey.hosts.at(2).report->format, Format::kV1);
    EXPECT_THAT(
        Diagnose(survey, Assess(survey)),
        Contains(AllOf(Field(&Finding::topic, topic), Field(&Finding::names, Contains(name)))));
  }

  admin::Rig rig_;
};

TEST_F(FirstFormat, DoctorNamesADiskThatKeepsFailing) {
  rig_.machine(2).disk().conditions().read_error_chance = 1;
  ExpectBlamed("disk errors", "host-2");
}

TEST_F(FirstFormat, DoctorTellsOfADatabaseThatDoesNotFlush) {
  for (const std::size_t host : {0, 1, 2}) {
    rig_.machine(host).disk().conditions() = {.write_error_chance = 1, .failing_paths = "files"};
  }
  ExpectBlamed("unflushed", "acme");
}

TEST(FirstFormatPool, IsNoFasterThanItsCap) {
  admin::Survey survey = WellFleet(3, 1, 1);
  survey.workers[0].stats->rate_bytes_per_s = kKiB;
  EXPECT_EQ(AssessPool(survey).job_speed, kKiB);
}

TEST_F(FirstFormat, DoctorTellsInodesFromSpace) {
  rig_.machine(4).disk().conditions().inodes = rig_.machine(4).disk().Paths().size() + 4;
  ExpectBlamed("inodes", "host-4");
}

TEST_F(FirstFormat, DoctorNamesAHostThatIsCutOffFromItsPeers) {
  for (const std::size_t host : {0, 1}) sim::World::Cut(rig_.machine(host), rig_.machine(2));
  ExpectBlamed("network", "host-2");
}

}  // namespace
}  // namespace neap::insight
