// Many hosts on virtual machines whose speed comes and goes, while every tenant keeps writing.
#include <gmock/gmock.h>

#include "redis/client.h"
#include "tests/host/cluster.h"

namespace neap::host {
namespace {

// Each host leads one database, and follows two.
class NoisyFleet {
 public:
  explicit NoisyFleet(std::size_t hosts, std::uint64_t seed = 1, std::size_t zones = 0)
      : hosts_(hosts), cluster_(hosts, seed), steady_(hosts) {
    cluster_.Change([](catalog::Database& record) { record.settings.interval = 168h; });
    for (std::size_t host = 0; zones > 0 && host < hosts; ++host) {
      Options options = cluster_.OptionsOf(host);
      options.self.zone = std::to_string(host % zones);
      cluster_.machine(host).Kill();
      cluster_.Start(host, std::move(options));
    }
    const catalog::Database model = cluster_.Record();
    for (std::size_t host = 0; host < hosts; ++host) {
      const auto name = [&](std::size_t on) {
        return cluster_.machine((host + on) % hosts).name();
      };
      EXPECT_TRUE(world_.Run(catalog_.Create({.id = IdOf(host),
                                              .name = fmt::format("tenant-{}", host),
                                              .settings = model.settings,
                                              .passwords = model.passwords,
                                              .wanted = {name(0), name(1), name(5)},
                                              .pinned = true})));
    }
    world_.RunFor(5s);
    for (std::size_t host = 0; host < hosts; ++host) tasks_.Spawn(KeepWriting(host));
    world_.RunFor(5s);
  }

  // A fifth of them are held up for 35 to 63% of the time, and the others for up to 25%.
  void MakeNoisy() {
    for (std::size_t host = 0; host < hosts_; ++host) {
      const auto percent = static_cast<double>(host % 5 == 3 ? 35 + world_.random().Below(29)
                                                             : world_.random().Below(26));
      tasks_.Spawn(Disturb(host, percent / 100));
    }
  }

  // From now on, only by this.
  void SlowDisk(std::size_t host, Duration sync) {
    steady_[host] = true;
    cluster_.machine(host).network().conditions() = {};
    cluster_.machine(host).disk().conditions().sync_latency = {sync, sync};
  }

  // Whether no write waits for it.
  bool IsLeft(std::size_t host) {
    return std::ranges::none_of(Records(), [&](const catalog::Database& record) {
      return std::ranges::count(record.config.in_sync, cluster_.machine(host).name()) > 0;
    });
  }

  struct Churn {
    double share_short = 0;  // The mean of a look each second.
    std::uint64_t handovers = 0;
  };
  Churn Watch(Duration length) {
    const std::uint64_t before = Epochs();
    Churn churn;
    for (Duration passed{}; passed < length; passed += 1s) {
      world_.RunFor(1s);
      const auto lacking = std::ranges::count_if(
          Records(), [](const auto& record) { return record.config.in_sync.size() < 3; });
      churn.share_short += static_cast<double>(lacking);
    }
    churn.share_short /= static_cast<double>(hosts_) * ToSeconds(length);
    churn.handovers = Epochs() - before;
    return churn;
  }

 private:
  static DbId IdOf(std::size_t host) { return DbId{host + 2}; }

  std::vector<catalog::Database> Records() {
    std::vector<Task<Result<catalog::Database>>> reads;
    reads.reserve(hosts_);
    for (std::size_t host = 0; host < hosts_; ++host) reads.push_back(catalog_.Get(IdOf(host)));
    std::vector<catalog::Database> records;
    for (auto& read : world_.Run(WhenAll(std::move(reads)))) records.push_back(read.value());
    return records;
  }

  std::uint64_t Epochs() {
    std::uint64_t sum = 0;
    for (const catalog::Database& record : Records()) sum += record.config.epoch;
    return sum;
  }

  Task<> KeepWriting(std::size_t host) {
    const std::vector<std::string_view> command{"SET", "k", "v"};
    for (;; co_await io::Sleep(outside_.runtime(), 1s)) {
      redis::Client client(outside_.runtime(), outside_.network(), fmt::format("host-{}:1", host));
      if (!co_await client.LogIn(fmt::format("tenant-{}", host), "secret", 15s)) continue;
      do {
        co_await io::Sleep(outside_.runtime(), world_.random().Between(200ms, 600ms));
        client.Send(command);
      } while (co_await client.Receive(15s));
    }
  }

  // In spells of 2 to 20 s, its network or its disk takes up to 50 to 250 ms.
  Task<> Disturb(std::size_t host, double share) {
    Random& random = world_.random();
    sim::Machine& machine = cluster_.machine(host);
    while (!steady_[host]) {
      sim::Latency& network = machine.network().conditions().latency = {500us, 1500us, 0.01, 10ms};
      sim::Latency& disk = machine.disk().conditions().sync_latency = {200us, 2ms, 0.01, 10ms};
      if (random.Chance(share)) {
        sim::Latency& slowed = random.Chance(0.75) ? network : disk;
        slowed.spike_chance = 0.7;
        slowed.spike = random.Between(50ms, 250ms);
      }
      co_await io::Sleep(outside_.runtime(), random.Between(2s, 20s));
    }
  }

  const std::size_t hosts_;
  Cluster cluster_;
  sim::World& world_ = cluster_.world();
  sim::Machine& outside_ = world_.AddMachine("tenants");
  catalog::Catalog catalog_{outside_.runtime(), outside_.consensus()};
  std::vector<bool> steady_;
  Scope tasks_;
};

void ExpectItCalmsDown(std::size_t hosts, Duration length, std::size_t zones = 0) {
  NoisyFleet fleet(hosts, /*seed=*/1, zones);
  fleet.MakeNoisy();
  const NoisyFleet::Churn first = fleet.Watch(1min);
  const NoisyFleet::Churn later = fleet.Watch(length - 1min);
  fmt::print("short: {:.2f}% in the first minute, then {:.2f}%. Handovers: {}, then {}\n",
             100 * first.share_short, 100 * later.share_short, first.handovers, later.handovers);
  EXPECT_LT(later.share_short, 0.03);
  // One a minute for every ten hosts. Each that steps aside makes two.
  EXPECT_LE(later.handovers, hosts * ((length - 1min) / 1min) / 10);

  fleet.SlowDisk(7, 900ms);
  fleet.Watch(5s);
  EXPECT_TRUE(fleet.IsLeft(7));
}

TEST(NoisyFleet, KeepsItsCopiesAndStillLeavesAHostThatIsFarSlower) { ExpectItCalmsDown(40, 4min); }

TEST(NoisyFleet, AlsoInThreeZones) { ExpectItCalmsDown(42, 3min, 3); }

TEST(NoisyFleet, DoesNotTakeBackAHostThatWasSlowBeforeTheNoiseBegan) {
  NoisyFleet fleet(30);
  fleet.SlowDisk(7, 300ms);
  fleet.Watch(70s);
  fleet.MakeNoisy();
  fleet.Watch(2min);
  EXPECT_TRUE(fleet.IsLeft(7));
}

// It takes minutes.
TEST(NoisyFleet, DISABLED_AlsoWithAHundredHostsForHalfAnHour) { ExpectItCalmsDown(100, 30min); }

// They are a third of the hosts, and yet no sign of noise.
TEST(CalmFleet, LeavesEveryHostOfASlowZone) {
  NoisyFleet fleet(42, /*seed=*/1, /*zones=*/3);
  for (std::size_t host = 0; host < 42; host += 3) fleet.SlowDisk(host, 100ms);
  fleet.Watch(6s);
  for (const Duration more : {0s, 20s}) {
    if (more > 0s) fleet.Watch(more);
    for (std::size_t host = 0; host < 42; host += 3) EXPECT_TRUE(fleet.IsLeft(host)) << host;
  }
}

}  // namespace
}  // namespace neap::host
