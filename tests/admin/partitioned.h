// A rig with the database "big", which has partitions.
#pragma once

#include "admin/whole_view.h"
#include "redis/client.h"
#include "tests/admin/lost_catalog.h"

namespace neap::admin {

class PartitionedTest : public LostCatalogTest {
 protected:
  static constexpr std::uint32_t kPartitions = 5;

  explicit PartitionedTest(std::uint64_t seed = 1) : LostCatalogTest(seed) {}

  static CreateRequest Big(std::uint32_t partitions = kPartitions) {
    return {.names = {"big"},
            .password = "secret",
            .settings = {.interval = 24h, .compression = Compression::kNone},
            .partitions = partitions};
  }

  // Each `nth` is in a slot of its own.
  static std::string KeyIn(std::uint32_t partition, int nth = 0) {
    const SlotSet slots = SlotSet::EvenShare(partition, kPartitions);
    for (int i = 0;; ++i) {
      std::string key = fmt::format("{{{}}}", i);
      if (slots.Contains(SlotOf(key)) && nth-- == 0) return key;
    }
  }

  std::string Do(std::uint32_t /*partition*/, std::vector<std::string> command,
                 const std::string& name = "big") {
    rig.Use(name);
    return rig.Do(0, std::move(command));
  }

  void Fill(const std::string& value) {
    for (std::uint32_t i = 0; i < kPartitions; ++i)
      ASSERT_EQ(Do(i, {"SET", KeyIn(i), value}), "OK");
  }

  void ExpectFilled(const std::string& value, const std::string& name = "big") {
    for (std::uint32_t i = 0; i < kPartitions; ++i)
      EXPECT_EQ(Do(i, {"GET", KeyIn(i)}, name), value);
  }

  Partitions Records(const std::string& name = "big") {
    return rig.Must(FindLatestPartitions(Operator(), name));
  }

  // Kills the operator's machine as soon as the condition holds.
  template <class T>
  void CutOff(Task<Result<T>> operation, const std::function<bool()>& condition) {
    rig.desk().Spawn(
        [](Task<Result<T>> task) -> Task<> { std::ignore = co_await task; }(std::move(operation)));
    ASSERT_TRUE(world.RunUntil(condition));
    rig.desk().LosePower();
  }

  static std::size_t NumberOf(const NodeName& host) { return host.back() - '0'; }
};

}  // namespace neap::admin
