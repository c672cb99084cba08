// Large batches and replies that are forwarded over links of 100 Mbit/s.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "tests/host/tenant.h"

namespace neap::host {
namespace {

// Host 0 leads "acme". Host 1 forwards to it, and leads "quiet" over the same link.
class NarrowForwarding : public testing::Test {
 protected:
  void SetUp() override {
    for (std::size_t host = 0; host < 3; ++host) {
      Options options = cluster_.OptionsOf(host);
      options.memory_bytes = kGiB;
      cluster_.machine(host).Kill();
      cluster_.Start(host, options);
    }
    cluster_.Change([](catalog::Database& record) { record.settings.interval = 168h; });
    catalog::Database quiet = cluster_.Record();
    quiet = {.id = DbId{2},
             .name = "quiet",
             .created = quiet.created,
             .settings = quiet.settings,
             .passwords = quiet.passwords,
             .wanted = {"host-1", "host-0", "host-2"}};
    catalog::Catalog catalog(laptop_.runtime(), laptop_.consensus());
    ASSERT_TRUE(world_.Run(catalog.Create(std::move(quiet))));
    world_.RunFor(20s);
    ASSERT_NE(cluster_.replica(0).primary(), nullptr);
    ASSERT_NE(cluster_.replicas(1).PrimaryOf(DbId{2}), nullptr);
  }

  void Narrow() {
    for (std::size_t host = 0; host < 3; ++host) {
      cluster_.machine(host).network().conditions().narrow_bytes_per_s = 12.5e6;
    }
  }

  // Through host 1, while the neighbour writes.
  std::string Forward(std::vector<std::string> command) {
    Tenant neighbour(cluster_, laptop_, 1, "quiet");
    std::optional<std::string> reply;
    const auto send = [&]() -> Task<> { reply = co_await cluster_.Send(1, std::move(command)); };
    Scope scope;
    scope.Spawn(send());
    for (; !reply; world_.RunFor(20ms)) {
      const Instant began = world_.WallTime();
      EXPECT_EQ(neighbour.Do({"SET", "k", "1"}), "OK");
      longest_ = std::max(longest_, world_.WallTime() - began);
    }
    return *reply;
  }

  std::string Noise(std::size_t size) {
    std::string noise(size, '\0');
    for (char& byte : noise) byte = static_cast<char>(world_.random().Next());
    return noise;
  }

  Cluster cluster_;
  sim::World& world_ = cluster_.world();
  sim::Machine& laptop_ = world_.AddMachine("laptop");
  Duration longest_{};  // Of the neighbour's writes.
};

TEST_F(NarrowForwarding, TheLargestValueIsStored) {
  const std::string value = Noise(16 * kMiB);
  Narrow();
  EXPECT_EQ(Forward({"SET", "k", value}), "OK");
  EXPECT_TRUE(cluster_.Do(0, {"GET", "k"}) == value);
}

TEST_F(NarrowForwarding, AWriteWhoseClientHasClosedUndoesNoNewerOne) {
  const std::string value = Noise(12 * kMiB);
  Narrow();
  for (const std::size_t next_host : {0, 1, 2}) {
    Tenant patient(cluster_, laptop_, 1);
    {
      Tenant hasty(cluster_, laptop_, 1);
      hasty.Send({"SET", "k", value});
      world_.RunFor(600ms);
    }
    patient.Send({"SET", "other", value.substr(0, kMiB)});
    ASSERT_EQ(cluster_.Do(next_host, {"SET", "k", "newer"}), "OK");
    EXPECT_EQ(patient.Receive(), "OK");
    world_.RunFor(6s);
    EXPECT_EQ(cluster_.Do(0, {"STRLEN", "k"}), "5") << next_host;
  }
}

TEST_F(NarrowForwarding, NorDoesOneWhoseClientsEndIsBehindMuchInput) {
  const std::string value = Noise(15 * kMiB);
  cluster_.machine(1).network().conditions().narrow_bytes_per_s = 7.5e6;
  {
    Tenant hasty(cluster_, laptop_, 1);
    for (int i = 0; i < 3; ++i) hasty.Send({"SET", "k", value});
    world_.RunFor(1200ms);
  }
  ASSERT_EQ(cluster_.Do(1, {"SET", "k", "newer"}), "OK");
  world_.RunFor(15s);
  EXPECT_EQ(cluster_.Do(0, {"STRLEN", "k"}), "5");
}

TEST_F(NarrowForwarding, ShouldTakeAPipelineOfLargeWritesFromAClientThatStays) {
  const std::string value = Noise(15 * kMiB);
  cluster_.machine(1).network().conditions().narrow_bytes_per_s = 7.5e6;
  Tenant client(cluster_, laptop_, 1);
  for (int i = 0; i < 3; ++i) client.Send({"SET", "k", value});
  std::string replies;
  for (int i = 0; i < 3; ++i) replies += client.Receive();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(replies, "OKOKOK") << "bug 22.191", "bug 22.191");
}

// It takes longer than a forwarder waits for a reply to begin.
TEST_F(NarrowForwarding, ALongReplyArrivesAndHoldsUpNoNeighbour) {
  const std::string value = Noise(16 * kMiB);
  ASSERT_EQ(cluster_.Do(0, {"SET", "k", value}), "OK");
  cluster_.machine(0).network().conditions().narrow_bytes_per_s = 2.5e6;
  EXPECT_TRUE(Forward({"GET", "k"}) == value);
  EXPECT_LT(longest_, 200ms);
}

TEST_F(NarrowForwarding, ALongRoundTripAloneDoesNotNarrowALink) {
  const std::string value = Noise(16 * kMiB);
  for (const std::size_t host : {0, 1}) {
    cluster_.machine(host).network().conditions().latency = {40ms, 40ms};
  }
  Tenant client(cluster_, laptop_, 1);
  ASSERT_EQ(cluster_.Do(0, {"SET", "k", value}), "OK");
  const auto cost_of_its_size = [&](Tenant& through) {
    const Instant began = world_.WallTime();
    EXPECT_EQ(through.Do({"GET", "absent"}), "(nil)");
    const Instant between = world_.WallTime();
    EXPECT_TRUE(through.Do({"GET", "k"}) == value);
    return (world_.WallTime() - between) - (between - began);
  };
  Tenant direct(cluster_, laptop_, 0);
  // It crosses two links, and the window must double six times.
  EXPECT_LT(cost_of_its_size(client), (2 * cost_of_its_size(direct)) + (7 * 80ms));
}

}  // namespace
}  // namespace neap::host
