// Each long operation, with any one process losing power at a random moment during it.
#include <gmock/gmock.h>

#include <cmath>

#include "tests/admin/rig.h"

namespace neap::admin {
namespace {

using testing::IsEmpty;

class InterruptionTest : public testing::TestWithParam<int> {
 protected:
  InterruptionTest() {
    rig.Change([](catalog::Database& record) { record.settings.interval = 24h; });
    rig.Fill(0, Rig::kKeys, "first");
  }

  // If the victim is the operator's own machine, the operation is run again.
  template <class Operation>
  void Interrupt(Operation operation) {
    std::optional<Result<>> outcome;
    rig.desk().Spawn(Record(operation(), outcome));
    Random& random = rig.world().random();
    rig.world().RunFor(Scale(1s, std::pow(1000, -random.Fraction())));
    if (!outcome) Harm(random.Below(Rig::kHosts + 3), random.Between(0s, 5s));
    if (!rig.desk().running()) {
      rig.Reconnect();
      rig.desk().Spawn(Record(operation(), outcome));
    }
    ASSERT_TRUE(rig.world().RunUntil([&] { return outcome.has_value(); }));
    ASSERT_TRUE(*outcome) << outcome->error().message;
  }

  void ExpectFilled(const std::string& name, std::string_view tag) {
    rig.world().RunFor(5s);
    rig.Use(name);
    rig.ExpectFilled(0, Rig::kKeys, tag);
  }

  Rig rig{static_cast<std::uint64_t>(GetParam())};

 private:
  template <class T>
  static Task<> Record(Task<Result<T>> task, std::optional<Result<>>& outcome) {
    const Result<T> result = co_await task;
    outcome = result ? Result<>() : Failure(result.error());
  }

  void Harm(std::size_t victim, Duration outage) {
    if (victim < Rig::kHosts) {
      rig.machine(victim).LosePower();
      rig.world().RunFor(outage);
      rig.Start(victim);
    } else if (victim == Rig::kHosts) {
      rig.world().consensus().SetDown(true);
      rig.world().RunFor(outage);
      rig.world().consensus().SetDown(false);
    } else {
      rig.desk().LosePower();
    }
  }
};

TEST_P(InterruptionTest, Clone) {
  Interrupt([&] { return CloneDatabase(rig.admin(), "acme", "copy"); });
  ExpectFilled("copy", "first");
}

TEST_P(InterruptionTest, Move) {
  Interrupt([&] { return MoveDatabase(rig.admin(), "acme", "host-4"); });
  EXPECT_EQ(rig.Record().config.primary, "host-4");
  ExpectFilled("acme", "first");
}

TEST_P(InterruptionTest, Drain) {
  Interrupt([&] { return Drain(rig.admin(), "host-0"); });
  EXPECT_THAT(Members(rig.Record()), testing::Not(testing::Contains("host-0")));
  ExpectFilled("acme", "first");
}

TEST_P(InterruptionTest, BackupAndRestore) {
  rig.Must(BackUp(rig.admin(), "acme", rig.desk().disk()));
  rig.Fill(0, Rig::kKeys, "second");
  Interrupt([&] { return BackUp(rig.admin(), "acme", rig.desk().disk()); });
  Interrupt([&] { return Restore(rig.admin(), "back", rig.desk().disk(), std::nullopt); });
  ExpectFilled("back", "second");
}

TEST_P(InterruptionTest, ABackupThatIsCutOffLeavesAWholeOne) {
  rig.Must(BackUp(rig.admin(), "acme", rig.desk().disk()));
  rig.Fill(0, Rig::kKeys, "second");
  rig.Must(PurgeDatabase(rig.admin(), "acme", true));
  rig.desk().Spawn([](auto backup) -> Task<> {
    (void)co_await backup;
  }(BackUp(rig.admin(), "acme", rig.desk().disk())));
  rig.world().RunFor(rig.world().random().Between(0s, 50ms));
  rig.desk().LosePower();
  rig.Reconnect();
  rig.Must(Restore(rig.admin(), "back", rig.desk().disk(), std::nullopt));
  rig.Use("back");
  const std::string value = rig.Do(0, {"GET", "key-0"});
  ExpectFilled("back", value.substr(0, value.find('-')));
}

TEST_P(InterruptionTest, PurgeReturnsOnlyWhenTheOldValuesAreOnNoDisk) {
  rig.Fill(0, Rig::kKeys, "second");
  ASSERT_THAT(rig.Search("first-"), testing::Not(IsEmpty()));
  Interrupt([&] { return PurgeDatabase(rig.admin(), "acme", true); });
  EXPECT_THAT(rig.Search("first-"), IsEmpty());
  rig.RestartEverything();
  EXPECT_THAT(rig.Search("first-"), IsEmpty());
  ExpectFilled("acme", "second");
}

TEST_P(InterruptionTest, Drop) {
  Interrupt([&] { return DropDatabase(rig.admin(), Rig::kDb); });
  rig.world().RunFor(10s);
  EXPECT_THAT(rig.Search("first-"), IsEmpty());
  EXPECT_THAT(rig.Record().holders, IsEmpty());
}

INSTANTIATE_TEST_SUITE_P(Seeds, InterruptionTest, testing::Range(1, 25));

}  // namespace
}  // namespace neap::admin
