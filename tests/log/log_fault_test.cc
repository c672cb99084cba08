// Seeded runs of the log through crashes and damage, checked against what it acknowledged.
#include <gmock/gmock.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "tests/log/logged_host.h"

namespace neap::log {
namespace {

constexpr std::uint64_t kDatabases = 5;

bool IsPrefix(const Records& part, const Records& whole) {
  return part.size() <= whole.size() && std::equal(part.begin(), part.end(), whole.begin());
}

// Appends, scours and erases at random, and knows what each database may hold after a crash.
class Workload {
 public:
  explicit Workload(std::uint64_t seed) : host(seed, {.max_bytes = 100 * kKiB}) {
    spdlog::set_level(spdlog::level::off);
    if (seed % 4 == 0) host.machine.runtime().set_format(kOldestLiveFormat);
  }

  Task<> Run(int steps) {
    host.Start();
    if (!co_await host.log->Open()) co_return;
    CheckReplay();
    for (int step = 0; step < steps; ++step) {
      const DbId db{random_.Below(kDatabases)};
      if (random_.Chance(0.002)) host.machine.runtime().set_format(kNewestFormat);
      if (random_.Chance(0.03)) {
        host.machine.Spawn(Scour(db));
      } else if (!model_[db].erasing) {
        host.machine.Spawn(random_.Chance(0.03) ? Erase(db) : Append(db));
      }
      co_await io::Sleep(host.machine.runtime(), random_.Between(1us, 2ms));
    }
  }

  void Crash() { random_.Chance(0.5) ? host.machine.Kill() : host.machine.LosePower(); }

  void CheckReplay() {
    ASSERT_FALSE(host.lost_any);
    ASSERT_THAT(host.lost, testing::IsEmpty());
    for (auto& [db, model] : model_) {
      const Records& replayed = host.records[db];
      ASSERT_TRUE(IsPrefix(replayed, model.appended));
      if (!model.erasing || !replayed.empty()) ASSERT_GE(replayed.size(), model.durable);
      model = {replayed, replayed.size()};  // Whatever was replayed must now stay.
    }
  }

  LoggedHost host;

 private:
  struct Model {
    Records appended;
    std::size_t durable = 0;
    bool erasing = false;
  };

  Task<> Append(DbId db) {
    Records& appended = model_[db].appended;
    const std::size_t padding = random_.Below(random_.Chance(0.1) ? 20 * kKiB : 200);
    appended.push_back(fmt::format("<{}>{}", random_.Next(), std::string(padding, '.')));
    const std::size_t count = appended.size();
    co_await host.log->WaitDurable(host.Append(db, appended.back(), random_.Between(20ms, 2s)));
    model_[db].durable = count;
  }

  Task<> Scour(DbId db) { std::ignore = co_await host.log->Scour(db); }

  Task<> Erase(DbId db) {
    model_[db].erasing = true;
    while (!co_await host.log->Erase(db)) {
    }
    for (const std::string& record : model_[db].appended) {
      EXPECT_THAT(host.disk.Search(record.substr(0, record.find('>'))), testing::IsEmpty());
    }
    host.records.erase(db);
    model_[db] = {};
  }

  Random& random_ = host.world.random();
  std::map<DbId, Model> model_;
};

TEST(LogFaults, ACrashAfterAnyChangeToTheDiskLosesNothing) {
  for (std::uint64_t seed = 1; seed <= 4; ++seed) {
    for (std::uint64_t changes = 1;; ++changes) {
      SCOPED_TRACE(fmt::format("seed {}, after {} changes", seed, changes));
      Workload workload(seed);
      LoggedHost& host = workload.host;
      host.machine.Spawn(workload.Run(60));
      if (!host.world.RunUntil([&] { return host.disk.changes() >= changes; })) break;
      workload.Crash();
      ASSERT_TRUE(host.Open());
      workload.CheckReplay();
      ASSERT_TRUE(host.Reboot());
      workload.CheckReplay();
      ASSERT_FALSE(HasFailure());
    }
  }
}

TEST(LogFaults, RepeatedCrashesOnAFailingDiskLoseNothing) {
  for (std::uint64_t seed = 1; seed <= 300; ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    Workload workload(seed);
    LoggedHost& host = workload.host;
    Random& random = host.world.random();
    for (int boot = 0; boot < 20; ++boot) {
      const bool failing = random.Chance(0.5);
      host.disk.conditions().sync_error_chance = failing ? 0.03 : 0;
      host.disk.conditions().write_error_chance = failing ? 0.01 : 0;
      host.disk.conditions().name_error_chance = failing ? 0.01 : 0;
      host.disk.conditions().late_error_chance = failing ? 0.01 : 0;
      host.machine.Spawn(workload.Run(200));
      host.world.RunFor(random.Between(0ms, random.Chance(0.3) ? 15ms : 150ms));
      if (random.Chance(0.2)) host.world.RunFor(3s);
      workload.Crash();
    }
    host.disk.conditions() = {};
    ASSERT_TRUE(host.Open());
    workload.CheckReplay();
    ASSERT_FALSE(HasFailure());
  }
}

void Damage(std::map<std::string, std::string>& files, Random& random) {
  const auto file = std::next(files.begin(), random.Below(files.size()));
  std::string& bytes = file->second;
  const std::size_t used = bytes.find_last_not_of('\0') + 1;
  if (used == 0 || random.Chance(0.25)) {
    files.erase(file);
  } else if (random.Chance(0.5)) {
    bytes[random.Below(used)] ^= 1 << random.Below(8);
  } else {
    for (std::size_t at = random.Below(used), left = 100; at < used && left > 0; ++at, --left) {
      bytes[at] = static_cast<char>(random.Next());
    }
  }
}

TEST(LogFaults, DamageIsReportedOnceAndNeverReplayed) {
  int reported = 0;
  for (std::uint64_t seed = 1; seed <= 1000; ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    Workload workload(seed);
    LoggedHost& host = workload.host;
    host.machine.Spawn(workload.Run(80));
    host.world.RunFor(10s);
    for (int i = 0; i < 40; ++i) host.Commit(DbId{i % kDatabases}, std::string(1000, 'x'));
    const std::map<DbId, Records> before = host.records;
    // Damage that reaches the last batch is a torn write, for all that anybody can tell.
    for (int i = 0; i < 2; ++i) host.Commit(DbId{kDatabases}, std::string(100, 'x'));

    host.machine.LosePower();
    sim::Disk::Image image = host.disk.TakeImage();
    Damage(image.files, host.world.random());
    host.disk.Restore(image);
    ASSERT_TRUE(host.Open());
    for (const auto& [db, records] : before) {
      ASSERT_TRUE(IsPrefix(host.records[db], records));
      if (!host.lost_any && !host.lost.contains(db)) ASSERT_EQ(host.records[db], records);
    }
    reported += host.lost_any || !host.lost.empty() ? 1 : 0;

    for (const auto& [db, records] : before) host.Commit(db, "after");
    const std::map<DbId, Records> after = host.records;
    ASSERT_TRUE(host.Reboot());
    ASSERT_FALSE(host.lost_any || !host.lost.empty());
    ASSERT_EQ(host.records, after);
  }
  EXPECT_GT(reported, 500);
}

}  // namespace
}  // namespace neap::log
