// A collection's members leave the disk in one interval, however its key went.
#include <gmock/gmock.h>

#include "base/codec.h"
#include "engine/context.h"
#include "engine/members.h"
#include "tests/engine/rig.h"

namespace neap::engine {
namespace {

constexpr Duration kInterval = 100s;
constexpr std::size_t kMembers = 1000;

using Ending = void (*)(Transaction&, const std::string& key);

void PutHead(Transaction& transaction, const std::string& key, CollectionId id,
             std::optional<Expiry> expiry = {}) {
  const std::string head = Encode(Head{.id = id});
  transaction.Put(0, {.key = key, .value = head, .expiry = expiry, .typed = true});
}

const std::array<Ending, 5> kEndings{
    [](Transaction& each, const std::string& key) { each.Delete(0, key); },
    [](Transaction& each, const std::string& key) { each.Put(0, key, "a string", {}); },
    [](Transaction& each, const std::string& key) { each.DeleteRange(0, {key, key + "!"}); },
    [](Transaction& each, const std::string& key) { PutHead(each, key, CollectionId{99}); },
    [](Transaction& each, const std::string& key) {
      PutHead(each, key, CollectionId{2}, ToExpiry(each.now()) + 1ms);
    },
};

class OrphansTest : public testing::TestWithParam<Ending> {
 protected:
  // It spans several slices.
  void Create(const std::string& key, CollectionId id, const std::string& marker) {
    ASSERT_TRUE(rig_.Write(db_, [&](Transaction& transaction) {
      const FamilyIndex hidden = transaction.hidden_family();
      PutHead(transaction, key, id);
      transaction.Put(hidden, PrefixOf(id), Encode(Owner{0, key}), {});
      for (std::size_t member = 0; member < kMembers; ++member) {
        transaction.Put(hidden, PrefixOf(id) + std::to_string(member),
                        marker + Noise(rig_.world.random(), 500), {});
      }
    }));
  }
  [[nodiscard]] bool InManifest(std::string_view marker) {
    const std::vector<std::string> paths = rig_.host().disk().Search(marker);
    return std::ranges::any_of(Files(db_.manifest), [&](const FileInfo& file) {
      return std::ranges::count(paths, rig_.PathOf(file.id)) > 0;
    });
  }
  [[nodiscard]] std::size_t CountMembers(CollectionId id) {
    std::size_t count = 0;
    const auto list = [&](Transaction& transaction) -> Task<Result<>> {
      NEAP_CO_LET(const Listing listing,
                  co_await transaction.List(transaction.hidden_family(), {MembersOf(id)}));
      count = listing.size;
      co_return {};
    };
    NEAP_CHECK(rig_.world.Run(rig_.Serve(db_, {}, list)));
    return count;
  }
  void CreateThree() {
    Create("before", CollectionId{1}, "kept-before");
    Create("doomed", CollectionId{2}, "secret-member");
    Create("later", CollectionId{3}, "kept-later");
  }
  Instant End() {
    NEAP_CHECK(
        rig_.Write(db_, [](Transaction& transaction) { GetParam()(transaction, "doomed"); }));
    return db_.time + 1ms;
  }

  Rig rig_{{.memory = {.flush_bytes = kMiB}}};
  Stored& db_ = rig_.Create(
      {.interval = kInterval, .slice_bytes = 32 * kKiB, .compression = Compression::kNone});
};

TEST_P(OrphansTest, ArePurgedInOneIntervalAndNoSoonerClaimIsMade) {
  for (const Duration age : {0s, 30s, 170s}) {
    CreateThree();
    rig_.world.RunFor(age);
    const Instant ended = End();
    db_.on_edit = [&] {
      if (PurgedThrough(db_.manifest) > ended) EXPECT_FALSE(InManifest("secret-member"));
    };
    rig_.world.RunFor(kInterval + kInterval / 20);
    db_.on_edit = nullptr;
    EXPECT_GT(PurgedThrough(db_.manifest), ended);
    EXPECT_THAT(rig_.host().disk().Search("secret-member"), testing::IsEmpty());
    EXPECT_EQ(CountMembers(CollectionId{1}), 1 + kMembers);
    EXPECT_EQ(CountMembers(CollectionId{3}), 1 + kMembers);
  }
}

TEST_P(OrphansTest, GiveTheirSpaceBackLongBeforeTheInterval) {
  db_.settings.interval = 24h;
  rig_.engine(db_).OnSettings();
  Create("doomed", CollectionId{2}, "secret-member");
  rig_.Flush(db_);
  rig_.world.RunFor(30s);
  ASSERT_TRUE(InManifest("secret-member"));
  End();
  rig_.world.RunFor(30s);
  EXPECT_FALSE(InManifest("secret-member"));
}

TEST_P(OrphansTest, ArePurgedBesideACollectionThatHasExpiredByOneClockOfTwo) {
  CreateThree();
  ASSERT_TRUE(rig_.Write(db_, [](Transaction& transaction) {
    PutHead(transaction, "before", CollectionId{1}, ToExpiry(transaction.now()) + 30min);
  }));
  rig_.Flush(db_);
  End();
  rig_.copy(db_).lag = 1h;
  rig_.world.RunFor(kInterval + kInterval / 20);
  EXPECT_THAT(rig_.host().disk().Search("secret-member"), testing::IsEmpty());
  EXPECT_FALSE(rig_.Get(db_, "before")) << "a tenant is still told that nobody knows";
  rig_.copy(db_).lag = 0s;
  EXPECT_EQ(CountMembers(CollectionId{1}), 1 + kMembers);
}

INSTANTIATE_TEST_SUITE_P(Engine, OrphansTest, testing::ValuesIn(kEndings));

// Ids grow, so new collections lie ahead of the search. More come in each turn than it can judge.
TEST(SearchForOrphans, DoesNotRunAfterNewCollections) {
  constexpr std::uint64_t kAtOnce = 1000;
  constexpr std::uint64_t kMost = 60 * kAtOnce;
  Rig rig({});
  Stored& db = rig.Create({.interval = 24h});
  rig.host().disk().conditions().cache_hit_chance = 1;
  std::uint64_t made = 0;
  // The first of them is an orphan.
  const auto make = [&](Transaction& transaction) {
    for (std::uint64_t id = made; id < made + kAtOnce; ++id) {
      const std::string key = std::to_string(id);
      if (id > made) PutHead(transaction, key, CollectionId{id});
      transaction.Put(1, PrefixOf(CollectionId{id}), Encode(Owner{0, key}), {});
    }
    made += kAtOnce;
  };
  ASSERT_TRUE(rig.Write(db, make));
  rig.Flush(db);
  ASSERT_TRUE(rig.Write(db, make));

  // It begins with what is unflushed.
  db.settings.purge_before = rig.world.WallTime();
  rig.engine(db).OnSettings();
  ASSERT_TRUE(rig.world.RunUntil([&db, last = db.last.index] {
    return db.last.index > last && !db.entries.empty() && !db.entries.back().writes.empty();
  }));
  bool stored_orphan_is_left = true;
  const auto look_and_make = [&](Transaction& transaction) -> Task<Result<>> {
    const std::string first = PrefixOf(CollectionId{0});
    NEAP_CO_LET(const auto entry, co_await transaction.Get(1, first));
    stored_orphan_is_left = entry.has_value();
    make(transaction);
    co_return {};
  };
  const auto race = [&]() -> Task<Result<>> {
    while (stored_orphan_is_left && made < kMost) {
      NEAP_CO_TRY(co_await rig.engine(db).Transact({}, look_and_make));
      co_await io::Yield(rig.shared().runtime);
    }
    co_return {};
  };
  ASSERT_TRUE(rig.world.Run(race()));
  EXPECT_FALSE(stored_orphan_is_left);
  EXPECT_GT(made, 4 * kAtOnce) << "there was no race";
}

// Bug 22.114. A salvage took an id's first entry, and its head lies behind keys that keep coming.
TEST(SearchForOrphans, DoesNotRunAfterNewKeysForAHead) {
  constexpr std::uint64_t kAtOnce = 4000;
  constexpr std::uint64_t kMost = 100 * kAtOnce;
  Rig rig({});
  Stored& db = rig.Create({.interval = 24h});
  rig.host().disk().conditions().cache_hit_chance = 1;
  const std::string first = PrefixOf(CollectionId{1});
  std::uint64_t made = 0;
  const auto make = [&](Transaction& transaction) {
    for (const std::uint64_t end = made + kAtOnce; made < end; ++made)
      transaction.Put(0, fmt::format("a{:09}", made), "", {});
  };
  ASSERT_TRUE(rig.Write(db, [&](Transaction& transaction) {
    PutHead(transaction, "z", CollectionId{1});
    transaction.Put(1, first + "member", "", {});
    transaction.Put(1, PrefixOf(CollectionId{0}), Encode(Owner{0, "gone"}), {});
    for (int i = 0; i < 4; ++i) make(transaction);
  }));
  rig.Flush(db);

  // It begins once the orphan has been deleted.
  db.settings.purge_before = rig.world.WallTime();
  rig.engine(db).OnSettings();
  ASSERT_TRUE(rig.world.RunUntil([&db, last = db.last.index] {
    return db.last.index > last && !db.entries.empty() && !db.entries.back().writes.empty();
  }));
  bool reunited = false;
  const auto look_and_make = [&](Transaction& transaction) -> Task<Result<>> {
    NEAP_CO_LET(const auto entry, co_await transaction.Get(1, first));
    reunited = entry.has_value();
    make(transaction);
    co_return {};
  };
  const auto race = [&]() -> Task<Result<>> {
    while (!reunited && made < kMost) {
      NEAP_CO_TRY(co_await rig.engine(db).Transact({}, look_and_make));
      co_await io::Yield(rig.shared().runtime);
    }
    co_return {};
  };
  ASSERT_TRUE(rig.world.Run(race()));
  EXPECT_TRUE(reunited) << made;
  EXPECT_GT(made, 6 * kAtOnce) << "there was no race";
}

// The search reads block by block, where the pool reads a slice in a few strides.
TEST(SearchForOrphans, IsKeptShortEnoughForTheDeadline) {
  constexpr Duration kShortInterval = 20s;
  Rig rig({.cache_bytes = kMiB});
  Stored& db = rig.Create({.interval = kShortInterval, .compression = Compression::kNone});
  ASSERT_TRUE(rig.Write(db, [&](Transaction& transaction) {
    for (std::uint64_t id = 0; id < 800; ++id) {
      const std::string key = std::to_string(id);
      const std::string prefix = PrefixOf(CollectionId{id});
      PutHead(transaction, key, CollectionId{id});
      transaction.Put(1, prefix, Encode(Owner{0, key}), {});
      for (int member = 0; member < 40; ++member) {
        transaction.Put(1, prefix + std::to_string(member), Noise(rig.world.random(), 400), {});
      }
    }
  }));
  rig.Flush(db);
  rig.host().disk().conditions().cache_hit_chance = 0;
  rig.host().disk().conditions().latency = {12ms, 12ms};
  rig.world.RunFor(4 * kShortInterval);
  Duration oldest{};
  for (Duration time{}; time < 3 * kShortInterval; time += 100ms) {
    rig.world.RunFor(100ms);
    const Instant now = rig.copy(db).Now();
    oldest = std::max(oldest, now - PurgedThrough(db.manifest).value_or(now));
  }
  EXPECT_THAT(oldest, testing::AllOf(testing::Gt(kShortInterval / 2),
                                     testing::Lt(kShortInterval + kShortInterval / 20 + 5s)));
}

// Each of its transactions is slow, and is run again since the others have changed its key.
Task<> Contend(Rig& rig, const Stored& db) {
  const auto body = [&](Transaction& transaction) -> Task<Result<>> {
    NEAP_CO_TRY(co_await transaction.Get(0, "hot"));
    co_await io::Sleep(rig.host().runtime(), 150ms);
    transaction.Put(0, "hot", "value", {});
    co_return {};
  };
  while (true) EXPECT_TRUE(co_await rig.Serve(db, {.writes = true}, body));
}

TEST(ManyOrphans, ArePurgedOnTimeBesideTransactionsThatTakeTurns) {
  Rig rig{{.memory = {.flush_bytes = 16 * kMiB}}};
  Stored& db = rig.Create({.interval = kInterval, .compression = Compression::kNone});
  ASSERT_TRUE(rig.Write(db, [&](Transaction& transaction) {
    for (std::uint64_t number = 1; number <= 10'000; ++number) {
      const CollectionId id{number};
      const FamilyIndex hidden = transaction.hidden_family();
      transaction.Put(hidden, PrefixOf(id), Encode(Owner{0, std::to_string(number)}), {});
      transaction.Put(hidden, PrefixOf(id) + "m", "secret-member", {});
    }
  }));
  Scope tenants;
  for (int i = 0; i < 12; ++i) tenants.Spawn(Contend(rig, db));
  rig.world.RunFor(kInterval + kInterval / 20 + 5s);
  EXPECT_THAT(rig.host().disk().Search("secret-member"), testing::IsEmpty());
}

}  // namespace
}  // namespace neap::engine
