// DBSIZE and INFO give a count that the database had, and keep no file from being purged.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <regex>

#include "tests/host/tenant.h"

namespace neap::host {
namespace {

class Counting : public testing::Test {
 protected:
  // Several pages, with "a" before them all and "z" after.
  static constexpr int kKeys = 30'000;

  explicit Counting(void (*set_up)(catalog::Database&) = nullptr) {
    if (set_up != nullptr) {
      cluster_.Change(set_up);
      world_.RunFor(1s);
    }
    const char* const fill = "for i = 1, 5000 do redis.call('SET', 'm' .. ARGV[1] + i, 1) end";
    for (int first = 0; first < kKeys; first += 5000) {
      client_.Do({"EVAL", fill, "0", std::to_string(first)});
    }
    client_.Do({"SET", "a", "the-secret"});
  }

  void Flush() {
    const auto flush = [](engine::Engine& engine) { return engine.Flush(); };
    ASSERT_TRUE(world_.Run(cluster_.replica(0).primary()->Use(flush)));
  }

  // One of the requests that a count is made of.
  engine::Tally Step(std::string ticket) {
    engine::Tally tally;
    const auto body = [&](engine::Transaction& transaction) -> Task<Result<>> {
      NEAP_CO_LET(tally, co_await transaction.CountAll(0, ticket));
      co_return {};
    };
    EXPECT_TRUE(world_.Run(cluster_.replica(0).primary()->Serve({}, body)));
    return tally;
  }
  std::uint64_t Finish(engine::Tally tally) {
    while (tally.next) tally = Step(*tally.next);
    return tally.keys;
  }

  Task<> KeepRenaming() {
    for (std::string from = "a", to = "z";; std::swap(from, to)) {
      const auto body = [&](engine::Transaction& transaction) -> Task<Result<>> {
        transaction.Delete(0, from);
        transaction.Put(0, to, "v", std::nullopt);
        co_return {};
      };
      EXPECT_TRUE(co_await cluster_.replica(0).primary()->Serve({.writes = true}, body));
    }
  }

  Cluster cluster_{4};
  sim::World& world_ = cluster_.world();
  Tenant client_{cluster_, world_.AddMachine("laptop"), 3};
};

TEST_F(Counting, RenamesDoNotChangeTheCount) {
  Scope renaming;
  renaming.Spawn(KeepRenaming());
  for (int round = 0; round < 10; ++round) {
    if (round == 2) Flush();
    EXPECT_EQ(client_.Do({"DBSIZE"}), std::to_string(kKeys + 1));
    EXPECT_THAT(client_.Do({"INFO", "keyspace"}),
                testing::HasSubstr(fmt::format("db0:keys={},expires=0,avg_ttl=0\r", kKeys + 1)));
  }
}

TEST_F(Counting, KeysThatExpireAreToldApartOnEveryPageAndInAWholeRun) {
  client_.Do({"EXPIRE", "a", "1099"});
  client_.Do({"HSET", "z", "field", "value"});
  client_.Do({"EXPIRE", "z", "3099"});
  for (int round = 0; round < 2; ++round) {
    EXPECT_EQ(client_.Do({"DBSIZE"}), "30002");
    EXPECT_THAT(client_.Do({"INFO"}),
                testing::ContainsRegex("db0:keys=30002,expires=2,avg_ttl=20[0-9]{5}\r"));
    Flush();
  }
  client_.Do({"PEXPIRE", "a", "500"});
  world_.RunFor(1s);
  EXPECT_THAT(client_.Do({"INFO", "keyspace"}),
              testing::ContainsRegex("db0:keys=30001,expires=1,avg_ttl=30[0-9]{5}\r"));
}

// Bug 30.30.
TEST_F(Counting, AHashWhoseFieldsExpireCountsByItsOwnExpiry) {
  for (const char* key : {"b", "m", "z"})
    ASSERT_EQ(client_.Do({"HSETEX", key, "EX", "500", "FIELDS", "1", "field", "value"}), "1");
  client_.Do({"EXPIRE", "m", "3099"});
  client_.Do({"SET", "c", std::string(kMiB, 'v')});
  for (int round = 0; round < 2; ++round) {
    EXPECT_THAT(client_.Do({"INFO", "keyspace"}),
                testing::ContainsRegex("db0:keys=30005,expires=1,avg_ttl=30[0-9]{5}\r"));
    Flush();
  }
}

class CountingFamilies : public Counting {
 protected:
  CountingFamilies() {
    cluster_.Change([](catalog::Database& record) {
      record.settings.families.push_back(fmt::format("added-{}", ++record.settings.added_families));
    });
    world_.RunFor(2s);
  }

  Task<> KeepMoving() {
    for (FamilyIndex from = 0, to = 1;; std::swap(from, to)) {
      const auto body = [&](engine::Transaction& transaction) -> Task<Result<>> {
        transaction.Delete(transaction.Selected(from).value(), "a");
        transaction.Put(transaction.Selected(to).value(), "a", "v", std::nullopt);
        co_return {};
      };
      EXPECT_TRUE(co_await cluster_.replica(0).primary()->Serve({.writes = true}, body));
    }
  }

  // With only the numbers of keys.
  std::string Keyspace() {
    const std::string text = client_.Do({"INFO", "keyspace"});
    return std::regex_replace(text, std::regex(",expires=0,avg_ttl=0|\r\n# Neap\r\n.*\r\n"), "");
  }

  std::string before_move_ = fmt::format("# Keyspace\r\ndb0:keys={}\r\n", kKeys + 1);
  std::string after_move_ = fmt::format("# Keyspace\r\ndb0:keys={}\r\ndb1:keys=1\r\n", kKeys);
};

TEST_F(CountingFamilies, AKeyThatIsBeingMovedCountsOnce) {
  Scope moving;
  moving.Spawn(KeepMoving());
  for (int round = 0; round < 40; ++round) {
    if (round == 20) Flush();
    cluster_.machine(3).runtime().set_format(round % 2 == 0 ? Format::kV6 : Format::kV5);
    EXPECT_THAT(Keyspace(), testing::AnyOf(before_move_, after_move_));
  }
}

TEST_F(CountingFamilies, InABlockEachCountSeesTheWritesBeforeIt) {
  ASSERT_EQ(client_.Do({"MULTI"}), "OK");
  ASSERT_EQ(client_.Do({"INFO", "keyspace"}), "QUEUED");
  ASSERT_EQ(client_.Do({"MOVE", "a", "1"}), "QUEUED");
  ASSERT_EQ(client_.Do({"INFO", "keyspace"}), "QUEUED");
  EXPECT_EQ(client_.Do({"EXEC"}), fmt::format("[{} 1 {}]", before_move_, after_move_));
}

TEST_F(Counting, ManySmallSlicesAreCountedThoughOneIsAlwaysBeingPurged) {
  cluster_.Change([](catalog::Database& record) {
    record.settings.interval = 5s;
    record.settings.slice_bytes = 4 * kKiB;
  });
  world_.RunFor(1min);
  ASSERT_GT(cluster_.replica(0).store().history().manifest().families[0].slices.size(), 20);
  Scope renaming;
  renaming.Spawn(KeepRenaming());
  for (int round = 0; round < 50; ++round) {
    EXPECT_EQ(client_.Do({"DBSIZE"}), std::to_string(kKeys + 1));
    world_.RunFor(100ms);
  }
}

TEST_F(Counting, ACountThatBeginsLaterSeesWhatWasWrittenBeforeIt) {
  const engine::Tally earlier = Step("");
  Flush();
  ASSERT_EQ(client_.Do({"DEL", "m1", "m9999"}), "2");
  EXPECT_EQ(client_.Do({"DBSIZE"}), std::to_string(kKeys - 1));
  EXPECT_THAT(Finish(earlier), testing::AnyOf(kKeys + 1, kKeys - 1));
}

TEST_F(Counting, KeysThatExpireTogetherAreCountedTogether) {
  client_.Do(
      {"EVAL", "for _, k in ipairs{'m1', 'm9999'} do redis.call('PEXPIRE', k, 500) end", "0"});
  const engine::Tally begun = Step("");
  world_.RunFor(1s);
  EXPECT_EQ(Finish(begun), kKeys + 1);
  EXPECT_EQ(client_.Do({"DBSIZE"}), std::to_string(kKeys - 1));
}

class CountingOneSlice : public Counting {
 protected:
  CountingOneSlice()
      : Counting([](catalog::Database& record) {
          record.settings.compression = Compression::kNone;
          record.settings.interval = 1h;
          record.settings.slice_bytes = kGiB;
        }) {}
};

TEST_F(CountingOneSlice, ASlowCountKeepsNoFileFromAPurge) {
  Flush();
  // In every slice, or its run's summary would have the count.
  for (int key = 1; key < kKeys; key += 500) {
    ASSERT_EQ(client_.Do({"SET", fmt::format("m{}", key), "2"}), "OK");
  }
  const engine::Tally begun = Step("");
  ASSERT_TRUE(begun.next);
  ASSERT_EQ(client_.Do({"DEL", "a"}), "1");
  ASSERT_THAT(cluster_.Search("the-secret"), testing::Not(testing::IsEmpty()));
  cluster_.Change(
      [this](catalog::Database& record) { record.settings.purge_before = world_.WallTime(); });
  world_.RunFor(5s);
  EXPECT_THAT(cluster_.Search("the-secret"), testing::IsEmpty());
  EXPECT_EQ(Finish(begun), kKeys);
}

}  // namespace
}  // namespace neap::host
