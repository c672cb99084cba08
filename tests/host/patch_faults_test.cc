// A paced rewrite of text, which every replica makes from a patch, is struck at each of its steps.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <map>
#include <set>

#include "base/rare.h"
#include "tests/host/cluster.h"
#include "tests/table/runs.h"

namespace neap::host {
namespace {

using ::testing::IsEmpty;

// So many values have it that it is learnt as symbols. Any of those holds one of its quarters.
constexpr std::string_view kSecret = "Zq7Xw2Kp9Lm4Vb8NRt5Yc3Hj6Gf1Ds0A";
constexpr std::size_t kRows = 1500;
constexpr std::size_t kHosts = 3;

std::uint64_t RecipeSteps() { return rare_count<"files: a step of a recipe was followed">; }
std::uint64_t SpeltFlushes() { return rare_count<"engine: a flush was spelt in symbols">; }

// One slice, of which a third has just been deleted and a tenth overwritten.
class Scene {
 public:
  Scene() {
    cluster.Change([](auto& record) {
      record.settings.interval = 1h;
      record.settings.slice_bytes = 128 * kKiB;
      record.settings.compression = Compression::kLz4;
    });
    for (std::size_t host = 0; host < kHosts; ++host) {
      cluster.machine(host).Kill();
      Start(host);
    }
    NEAP_CHECK(cluster.Settle());
    Write(1, [](std::size_t row) { return row % 3 == 0 ? kSecret : ""; });
    BeginPurge();
    NEAP_CHECK(AwaitPurge());

    std::vector<std::string> command{"DEL"};
    for (std::size_t row = 0; row < kRows; row += 3) command.push_back(table::Key(row));
    NEAP_CHECK(cluster.Do(0, command) == std::to_string(kRows / 3));
    std::erase_if(rows_, [](const auto& row) { return row.second.ends_with(kSecret); });
    Write(10, [](std::size_t /*row*/) { return ""; });
    tenant_.Spawn(KeepWriting());
  }

  void Start(std::size_t host) {
    Options options = cluster.OptionsOf(host);
    options.memory_bytes = 8 * kMiB;
    options.piece_bytes = kKiB;
    cluster.Start(host, std::move(options));
  }

  void BeginPurge() {
    purge_before_ = world().WallTime();
    cluster.Change([this](auto& record) { record.settings.purge_before = purge_before_; });
  }
  // Each host that is running and `reachable` must be rid of the secret by when it says so.
  [[nodiscard]] bool AwaitPurge(const std::function<bool(std::size_t)>& reachable = nullptr) {
    std::set<std::size_t> left;
    for (std::size_t host = 0; host < kHosts; ++host) {
      if (cluster.machine(host).running() && (!reachable || reachable(host))) left.insert(host);
    }
    const auto done = [this](std::size_t host) {
      if (!Purged(host)) return false;
      EXPECT_TRUE(tenant_.empty() || !HasSecret(host)) << "host " << host;
      return true;
    };
    return world().RunUntil([&] { return std::erase_if(left, done), left.empty(); }, 5min);
  }

  // Runs until a file comes or goes anywhere, or a follower makes a piece. Returns false at the
  // purge's end.
  bool Step() {
    const auto state = [this] { return std::tuple(Files(0), Files(1), Files(2), RecipeSteps()); };
    const auto over = [this] { return Purged(0) && Purged(1) && Purged(2); };
    const auto before = state();
    NEAP_CHECK(world().RunUntil([&] { return over() || state() != before; }, 5min));
    return !over();
  }

  [[nodiscard]] std::vector<std::string> Files(std::size_t host) {
    std::vector<std::string> paths = cluster.machine(host).disk().Paths();
    std::erase_if(paths, [](const std::string& path) { return !path.starts_with("files/"); });
    return paths;
  }

  [[nodiscard]] bool HasSecret(std::size_t host) {
    constexpr std::size_t kQuarter = kSecret.size() / 4;
    for (std::size_t at = 0; at < kSecret.size(); at += kQuarter) {
      if (!cluster.machine(host).disk().Search(kSecret.substr(at, kQuarter)).empty()) return true;
    }
    return false;
  }

  // The hosts end with the same files and no others, and those hold every live row.
  void ExpectSound() {
    tenant_.Cancel();
    ASSERT_TRUE(cluster.Settle());
    world().RunFor(1min);
    for (std::size_t host = 0; host < kHosts; ++host) {
      ASSERT_THAT(cluster.StrayAndMissingFiles(host), IsEmpty());
      ASSERT_EQ(Files(host), Files(0));
      for (const std::string& path : Files(host)) {
        ASSERT_TRUE(Contents(host, path) == Contents(0, path));
      }
    }
    table::Bench reader;
    std::map<std::string, std::string> stored;
    for (const std::string& path : Files(0)) {
      for (auto& [key, cell] : reader.Read(Bytes(std::string(Contents(0, path)))).cells) {
        if (key != "tenant") stored[key] = std::move(cell.value);
      }
    }
    ASSERT_TRUE(stored == rows_);
  }

  [[nodiscard]] sim::World& world() { return cluster.world(); }

  Cluster cluster;

 private:
  template <class Ending>
  void Write(std::size_t every, Ending ending) {
    std::vector<std::string> command{"MSET"};
    for (std::size_t row = 0; row < kRows; row += every) {
      const std::string key = table::Key(row);
      rows_[key] = table::Record(random_) + std::string(ending(row));
      command.insert(command.end(), {key, rows_[key]});
    }
    NEAP_CHECK(cluster.Do(0, std::move(command)) == "OK");
  }

  // It keeps the hosts to their easy pace.
  Task<> KeepWriting() {
    for (std::size_t turn = 0;; ++turn) {
      co_await cluster.Send(turn % kHosts, {"SET", "tenant", "busy"});
      co_await io::Sleep(cluster.worker().runtime(), 200ms);
    }
  }

  [[nodiscard]] bool Purged(std::size_t host) {
    replication::Replica* const replica = cluster.replicas(host).Find(Cluster::kDb);
    return replica != nullptr && replica->store().PurgedThrough() >= purge_before_;
  }
  [[nodiscard]] const std::string& Contents(std::size_t host, const std::string& path) {
    return cluster.machine(host).disk().Contents(path);
  }

  Random random_{1};
  std::map<std::string, std::string> rows_;
  Instant purge_before_;
  Scope tenant_;
};

TEST(PatchFaults, WithNoFaultTheSecretIsASymbolAndFollowersFollowARecipe) {
  Scene scene;
  const std::string file = scene.cluster.machine(0).disk().Contents(scene.Files(0).at(0));
  const auto symbols = table::Bench().StyleOf(Bytes(std::string(file))).symbols;
  ASSERT_NE(symbols, nullptr);
  EXPECT_TRUE(std::ranges::any_of(symbols->Texts(symbols->all()), [](std::string_view text) {
    return text.size() == table::Symbols::kMaxSymbolBytes && kSecret.find(text) != kSecret.npos;
  }));
  ASSERT_TRUE(scene.HasSecret(0));

  const std::uint64_t steps = RecipeSteps();
  const std::uint64_t flushes = SpeltFlushes();
  scene.BeginPurge();
  ASSERT_TRUE(scene.AwaitPurge());
  EXPECT_GE(RecipeSteps(), steps + 4);
  EXPECT_GT(SpeltFlushes(), flushes);
  scene.ExpectSound();
}

enum class Fault : std::uint8_t { kPowerLoss, kDeath, kCutOff, kDamagedInput, kMissingInput };

// Host 0 is the primary.
class PatchFaultTest : public testing::TestWithParam<std::tuple<Fault, std::size_t>> {
 protected:
  static void Strike(Scene& scene, const std::string& input) {
    const auto [fault, victim] = GetParam();
    sim::Machine& machine = scene.cluster.machine(victim);
    const bool has_input = std::ranges::count(scene.Files(victim), input) > 0;
    switch (fault) {
      case Fault::kPowerLoss:
        machine.LosePower();
        return scene.Start(victim);
      case Fault::kDeath:
        machine.Kill();
        EXPECT_TRUE(scene.AwaitPurge());
        return scene.Start(victim);
      case Fault::kCutOff:
        scene.cluster.CutOff(victim);
        EXPECT_TRUE(scene.AwaitPurge([victim](std::size_t host) { return host != victim; }));
        machine.consensus().conditions().reachable = true;
        return scene.world().Heal();
      case Fault::kDamagedInput:
        if (!has_input) return;
        // In every block, since many of its bytes are of rows that no patch copies.
        for (std::size_t at = 0; at < machine.disk().Contents(input).size(); at += 500) {
          machine.disk().FlipBit(input, at);
        }
        return;
      case Fault::kMissingInput:
        return machine.disk().RemoveAll(input);
    }
  }
};

TEST_P(PatchFaultTest, AtAnyStepNoRowIsLostAndTheSecretGoes) {
  for (int steps = 0;; ++steps) {
    SCOPED_TRACE(steps);
    Scene scene;
    const std::string input = scene.Files(0).at(0);
    scene.BeginPurge();
    for (int step = 0; step < steps; ++step) {
      if (scene.Step()) continue;
      EXPECT_GT(steps, 20);
      return;
    }
    Strike(scene, input);
    ASSERT_TRUE(scene.AwaitPurge());
    ASSERT_NO_FATAL_FAILURE(scene.ExpectSound());
  }
}

INSTANTIATE_TEST_SUITE_P(Faults, PatchFaultTest,
                         testing::Combine(testing::Values(Fault::kPowerLoss, Fault::kDeath,
                                                          Fault::kCutOff, Fault::kDamagedInput,
                                                          Fault::kMissingInput),
                                          testing::Range<std::size_t>(0, kHosts)));

}  // namespace
}  // namespace neap::host
