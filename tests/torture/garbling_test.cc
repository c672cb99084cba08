// The pool's only worker sends wrong patches, and goes on doing so.
#include <gtest/gtest.h>

#include <algorithm>

#include "base/rare.h"
#include "redis/client.h"
#include "schedule/measures.h"
#include "torture/cluster.h"
#include "torture/tracer.h"

namespace neap::torture {
namespace {

constexpr Duration kInterval = 20s;
constexpr Duration kLimit = 15s;
constexpr std::string_view kDoomed = "a-doomed-value";

class TheOnlyWorker : public testing::Test {
 protected:
  static torture::Setup OneDatabase() {
    torture::Setup setup;
    setup.hosts = setup.cluster.replicas = 3;
    setup.workers = setup.databases = 1;
    setup.memory_bytes = setup.cache_bytes = 8 * kMiB;
    setup.piece_bytes = files::kPieceBytes;
    setup.cluster.defaults.interval = kInterval;
    setup.cluster.defaults.slice_bytes = 16 * kKiB;
    setup.cluster.defaults.compression = Compression::kNone;
    return setup;
  }

  // The slice outgrows its limit, so its rewrite has many patches, and each try has a wrong one.
  void StoreAndDelete() {
    world.RunFor(5s);
    redis::Client client(cluster.outside().runtime(), cluster.outside().network(),
                         cluster.ClientAddresses().front());
    ASSERT_TRUE(world.Run(client.LogIn("db0", "secret", kLimit)));
    std::vector<std::string> command{"MSET", "doomed", std::string(kDoomed)};
    for (int key = 0; key < 1000; ++key) {
      command.push_back(fmt::format("key-{}", key));
      for (char& byte : command.emplace_back(500, '\0')) {
        byte = static_cast<char>(world.random().Next());
      }
    }
    client.Send(std::vector<std::string_view>(command.begin(), command.end()));
    ASSERT_EQ(world.Run(client.Receive(kLimit)).value().text, "OK");
    world.RunFor(kInterval / 2);
    ASSERT_FALSE(Purged());
    client.Send({"DEL", "doomed"});
    ASSERT_EQ(world.Run(client.Receive(kLimit)).value().integer, 1);
  }

  [[nodiscard]] bool Purged() const {
    return std::ranges::all_of(cluster.hosts(),
                               [](const Node* host) { return host->Search(kDoomed).empty(); });
  }

  sim::World world{1};
  Tracer tracer{world, false};
  Cluster cluster{world, OneDatabase()};
};

TEST_F(TheOnlyWorker, PurgesOnTimeWhileItsPatchesAreRight) {
  ASSERT_NO_FATAL_FAILURE(StoreAndDelete());
  world.RunFor(kInterval + schedule::Allowance(kInterval));
  EXPECT_TRUE(Purged());
}

TEST_F(TheOnlyWorker, SendsWholeFilesOnceItsPatchesAreRefused) {
  Node& worker = *cluster.workers().front();
  worker.garbling = true;
  ASSERT_NO_FATAL_FAILURE(StoreAndDelete());
  const auto refusals = []() -> std::uint64_t {
    return rare_count<"pool: a wrong patch was refused">;
  };
  const std::uint64_t before = refusals();
  world.RunFor(kInterval + schedule::Allowance(kInterval));
  EXPECT_GT(refusals(), before);
  EXPECT_TRUE(Purged());
}

}  // namespace
}  // namespace neap::torture
