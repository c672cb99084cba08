// A cluster is wholly on one machine, or has hosts on several.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "admin/survey.h"
#include "catalog/registration.h"
#include "tests/admin/one_wrong_clock.h"

namespace neap::admin {
namespace {

using ::testing::HasSubstr;

class Machines : public OneWrongClock {
 protected:
  void GiveHost4ItsOwn() {
    rig.machine(4).Kill();
    rig.Start(4);
    rig.world().RunFor(5s);
  }
  // What a worker on a machine of that name does as it starts.
  catalog::Registration& StartWorkerOn(const std::string& machine) {
    sim::Machine& on = rig.world().AddMachine("beside-" + machine);
    auto& catalog = on.Start<catalog::Catalog>(on.runtime(), on.consensus());
    auto& directory = on.Start<catalog::Directory>(on.runtime(), on.consensus(), on.name());
    const catalog::Node node{
        .name = on.name(), .role = catalog::Role::kWorker, .peer = machine + ":8"};
    return on.Start<catalog::Registration>(on.runtime(), catalog, directory, node);
  }
  std::string SetALock() { return rig.Do(0, {"SET", "lock", "v", "EX", "5"}); }
};

TEST_F(Machines, AWorkerOnASecondWaitsUntilAHostIsOnOne) {
  PutAllOnOneMachine();
  const catalog::Registration& here = StartWorkerOn("host-0");
  const catalog::Registration& there = StartWorkerOn("elsewhere");
  rig.world().RunFor(10s);
  EXPECT_TRUE(here.done());
  EXPECT_FALSE(there.done());
  EXPECT_EQ(SetALock(), "OK");
  GiveHost4ItsOwn();
  EXPECT_TRUE(there.done());
  EXPECT_EQ(SetALock(), "OK");
}

TEST_F(Machines, AWorkerThatHasStoppedDoesNotCount) {
  PutHostsBesideThePrimary(4);
  rig.world().consensus().SetOwnClock(false);
  EXPECT_THAT(SetALock(), HasSubstr("TRYAGAIN"));
  EXPECT_FALSE(rig.world().Run(SurveyNodes(rig.admin())).on_one_machine);
  rig.Must(rig.admin().catalog().SetDraining("worker", true));
  rig.world().RunFor(1s);
  EXPECT_EQ(SetALock(), "OK");
  EXPECT_TRUE(rig.world().Run(SurveyNodes(rig.admin())).on_one_machine);
}

TEST_F(Machines, EtcdDoes) {
  PutAllOnOneMachine();
  rig.world().consensus().SetOwnClock(true);
  rig.world().RunFor(1s);
  EXPECT_THAT(SetALock(), HasSubstr("TRYAGAIN"));
}

TEST_F(Machines, TheLastHostOnASecondIsNotDrained) {
  PutHostsBesideThePrimary(3);
  const Result<> drained = rig.world().Run(DrainAll(rig.admin(), {"host-4"}));
  ASSERT_FALSE(drained);
  EXPECT_THAT(drained.error().message, HasSubstr("without host-4, all hosts are on one machine"));
  rig.Must(DrainAll(rig.admin(), {"host-3"}));
}

}  // namespace
}  // namespace neap::admin
