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

INSTANTIATE_TEST_SUITE_P(Engine, OrphansTest, testing::ValuesIn(kEndings));

}  // namespace
}  // namespace neap::engine
