// With pieces this small, a slice of a MiB is paced as one of 1 GiB is on a real host.
#include <gmock/gmock.h>

#include "tests/host/cluster.h"

namespace neap::host {
namespace {

constexpr std::size_t kKeys = 4000;

class Pacing : public testing::Test {
 protected:
  Pacing() {
    cluster_.Change([](catalog::Database& record) {
      record.settings.interval = 168h;
      record.settings.slice_bytes = kGiB;
    });
    for (std::size_t host = 0; host < 3; ++host) {
      cluster_.machine(host).Kill();
      Options options = cluster_.OptionsOf(host);
      options.memory_bytes = 64 * kMiB;
      options.piece_bytes = 128;
      cluster_.Start(host, options);
    }
    EXPECT_TRUE(cluster_.Settle());
    cluster_.Fill(0, kKeys, "kept");
    cluster_.replica(0).primary()->FlushSoon();
    cluster_.world().RunFor(30s);
  }

  void StartTenant() {
    tenant_.Spawn([](Cluster& cluster) -> Task<> {
      for (;; co_await io::Sleep(cluster.worker().runtime(), 200ms)) {
        EXPECT_EQ(co_await cluster.Send(0, {"SET", "busy", "tenant"}), "OK");
      }
    }(cluster_));
  }

  static std::string Secret() { return fmt::format("kept-{:0200}", 0); }

  void AskForPurge() {
    EXPECT_EQ(cluster_.Do(0, {"SET", "key-0", "overwritten"}), "OK");
    cluster_.world().RunFor(100ms);
    asked_ = cluster_.world().WallTime();
    cluster_.Change([this](catalog::Database& record) { record.settings.purge_before = asked_; });
  }

  // Returns how long it has taken.
  Duration AwaitPurge() {
    const auto purged = [this](std::size_t host) {
      return cluster_.replica(host).store().PurgedThrough() >= asked_;
    };
    EXPECT_TRUE(cluster_.world().RunUntil([&] { return purged(0) && purged(1) && purged(2); }));
    EXPECT_THAT(cluster_.Search(Secret()), testing::IsEmpty());
    return cluster_.world().WallTime() - asked_;
  }

  Cluster cluster_;
  Instant asked_;
  Scope tenant_;
};

TEST_F(Pacing, AnIdleHostRewritesFlatOut) {
  AskForPurge();
  EXPECT_LT(AwaitPurge(), 3s);
}

TEST_F(Pacing, ABusyOneTakesItsTimeAndItsFlushesGoOn) {
  StartTenant();
  AskForPurge();
  const replication::Store& store = cluster_.replica(0).store();
  int flushes = 0;
  for (; store.PurgedThrough() < asked_; ++flushes) {
    cluster_.world().RunFor(2s);
    const LogIndex last = store.history().last().index;
    cluster_.replica(0).primary()->FlushSoon();
    // That is the time that it has to be written and shipped.
    ASSERT_TRUE(cluster_.world().RunUntil(
        [&] { return store.history().manifest().flushed_index >= last; }, 7s));
  }
  EXPECT_GE(flushes, 5);
  EXPECT_LT(AwaitPurge(), 150s);
}

// The pace alone takes over 8 s here, though it quickens while the tenant feels nothing.
TEST_F(Pacing, ItTakesNoMoreThanAHundredthOfTheInterval) {
  cluster_.Change([](catalog::Database& record) { record.settings.interval = 10min; });
  StartTenant();
  AskForPurge();
  const auto in_files = [this] {
    return std::ranges::any_of(cluster_.Search(Secret()), [](const std::string& place) {
      return place.find("files/") != std::string::npos;
    });
  };
  cluster_.world().RunFor(3s);
  EXPECT_TRUE(in_files());
  cluster_.world().RunFor(3s);
  EXPECT_FALSE(in_files());
}

}  // namespace
}  // namespace neap::host
