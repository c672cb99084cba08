// The doctor names the host or the database that is in trouble.
#include <gmock/gmock.h>

#include "insight/doctor.h"
#include "tests/admin/rig.h"
#include "tests/insight/fleet.h"

namespace neap::insight {
namespace {

using testing::AllOf;
using testing::Contains;
using testing::Field;

class Blame : public testing::Test {
 protected:
  Blame() { rig_.Fill(0, 20, "value"); }

  void ExpectBlamed(const std::string& topic, const std::string& name) {
    rig_.world().RunFor(host::Cluster::kPurgeBound + 10s);
    const admin::Survey survey = rig_.world().Run(admin::SurveyFleet(rig_.admin()));
    EXPECT_THAT(
        Diagnose(survey, Assess(survey)),
        Contains(AllOf(Field(&Finding::topic, topic), Field(&Finding::names, Contains(name)))));
  }

  admin::Rig rig_;
};

TEST_F(Blame, DoctorNamesADiskThatKeepsFailing) {
  rig_.machine(2).disk().conditions().read_error_chance = 1;
  ExpectBlamed("disk errors", "host-2");
}

// If a spare host's disk worked, the database would move there and flush.
TEST_F(Blame, DoctorTellsOfADatabaseThatDoesNotFlush) {
  for (std::size_t host = 0; host < admin::Rig::kHosts; ++host) {
    rig_.machine(host).disk().conditions() = {.write_error_chance = 1, .failing_paths = "files"};
  }
  ExpectBlamed("unflushed", "acme");
}

TEST_F(Blame, DoctorTellsInodesFromSpace) {
  rig_.machine(4).disk().conditions().inodes = rig_.machine(4).disk().Paths().size() + 4;
  ExpectBlamed("inodes", "host-4");
}

TEST_F(Blame, DoctorNamesAHostThatIsCutOffFromItsPeers) {
  for (const std::size_t host : {0, 1}) sim::World::Cut(rig_.machine(host), rig_.machine(2));
  ExpectBlamed("network", "host-2");
}

}  // namespace
}  // namespace neap::insight
