// Patches: their encoding, and that each is applied once, whatever comes between it and its base.
#include "engine/patch.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "engine/changes.h"
#include "engine/memtable.h"
#include "engine/writes.h"
#include "tests/engine/rig.h"

namespace neap::engine {
namespace {

TEST(Patch, ItMakesWhatItsReplacementsWould) {
  Random random(1);
  for (int round = 0; round < 20'000; ++round) {
    const auto text = [&random](std::size_t most) {
      std::string letters(random.Below(most), '\0');
      for (char& letter : letters) letter = static_cast<char>(random.Below(3));
      return letters;
    };
    const std::string base = text(40);
    const std::string padded = base + std::string(200, '\0');
    std::string patch;
    PatchBuilder builder(base, patch);
    std::string expected;
    std::size_t reached = 0;
    for (std::uint64_t left = random.Below(5); left > 0; --left) {
      const std::size_t offset = reached + random.Below(15);
      const std::size_t size = random.Below(6);
      const std::string with = text(6);
      builder.Replace(offset, size, with);
      expected += padded.substr(reached, offset - reached) + with;
      reached = offset + size;
    }
    expected += base.substr(std::min(reached, base.size()));
    ASSERT_EQ(Patched(base, patch), expected);
    ASSERT_EQ(Patched(base + "x", patch), std::nullopt);
  }
}

TEST(Patch, AFollowerRefusesOneThatNoPrimaryCouldMake) {
  const auto sound = [](const std::string& patch) {
    std::string writes;
    AppendPatch(writes, 0, {"key", patch});
    return CheckWrites(writes, 1).has_value();
  };
  const std::string base(kMiB, 'b');
  std::string patch;
  PatchBuilder(base, patch).Replace(7, 1, "new");
  EXPECT_TRUE(sound(patch));
  EXPECT_FALSE(sound(patch.substr(0, patch.size() - 1)));
  EXPECT_FALSE(sound(""));
  PatchBuilder(base, patch).Replace(kMaxValueBytes, 0, "x");
  EXPECT_FALSE(sound(patch));
  PatchBuilder slow(base, patch);
  for (std::size_t offset = 0; offset < 100; ++offset) slow.Replace(offset, 0, "x");
  EXPECT_FALSE(sound(patch));
}

class PatchTest : public testing::Test {
 protected:
  static constexpr std::size_t kBaseBytes = 5000;

  static Task<Result<>> Append(Transaction& transaction, std::string key, std::string part) {
    NEAP_CO_LET(const std::optional<Value> old, co_await transaction.Get(0, key));
    const std::string_view base = old ? old->bytes.view() : "";
    std::string patch;
    PatchBuilder(base, patch).Replace(base.size(), 0, part);
    if (!transaction.Patch(0, {key, patch}, base)) {
      transaction.Put(0, key, std::string(base) + part, std::nullopt);
    }
    co_return {};
  }
  // Changes the first byte, and so leaves the value where it is if it can.
  Task<Result<>> Stamp(std::string key, char stamp) {
    const auto body = [&](Transaction& transaction) -> Task<Result<>> {
      NEAP_CO_LET(const std::optional<Value> old, co_await transaction.Get(0, key));
      std::string patch;
      PatchBuilder(old.value().bytes.view(), patch).Replace(0, 1, {&stamp, 1});
      EXPECT_TRUE(transaction.Patch(0, {key, patch}, old.value().bytes.view()));
      co_return {};
    };
    co_return co_await rig_.Serve(db_, {.writes = true}, body);
  }
  // These return how much was logged.
  std::uint64_t Run(Engine::Body body) {
    const std::uint64_t before = rig_.shared().counters.logged_bytes;
    EXPECT_TRUE(rig_.world.Run(rig_.Serve(db_, {.writes = true}, body)));
    return rig_.shared().counters.logged_bytes - before;
  }
  std::uint64_t Append(const std::string& part) {
    return Run([&](Transaction& transaction) { return Append(transaction, "k", part); });
  }
  std::string Tail() { return rig_.Get(db_, "k").value().value().substr(kBaseBytes); }
  void Restart() {
    rig_.StopHost();
    rig_.StartHost();
  }
  void SetUp() override { Append(std::string(kBaseBytes, '.')); }

  Rig rig_{{}};
  Stored& db_ = rig_.Create({.interval = 20s});
};

TEST_F(PatchTest, OnlyTheFirstChangeAfterAFlushIsLoggedWhole) {
  EXPECT_LT(Append("a"), 16);
  rig_.Flush(db_);
  EXPECT_GT(Append("b"), kBaseBytes);
  EXPECT_LT(Append("c"), 16);
  Restart();
  EXPECT_LT(Append("d"), 16);
  EXPECT_EQ(Tail(), "abcd");
}

// Bugs 30.3, 30.4 and 30.81.
TEST_F(PatchTest, TheLogHasEveryByteThatAValueGains) {
  std::string expected = rig_.Get(db_, "k").value().value();
  for (const std::size_t gap : {std::size_t{1000}, 2 * kMiB, 600 * kKiB}) {
    const std::size_t logged = Run([&](Transaction& transaction) -> Task<Result<>> {
      NEAP_CO_LET(const std::optional<Value> old, co_await transaction.Get(0, "k"));
      std::string patch;
      PatchBuilder(old->bytes.view(), patch).Replace(expected.size() + gap, 1, "x");
      if (!transaction.Patch(0, {"k", patch}, old->bytes.view()))
        transaction.Put(0, "k", Patched(old->bytes.view(), patch).value(), std::nullopt);
      co_return {};
    });
    // A short gap does not cost the whole value.
    EXPECT_THAT(logged, testing::AllOf(testing::Gt(gap), testing::Lt(gap + gap / 10)));
    expected.append(gap, '\0').append("x");
  }
  Restart();
  EXPECT_TRUE(rig_.Get(db_, "k").value() == expected);
}

TEST_F(PatchTest, NoneIsLoggedBeforeFormat6) {
  rig_.host().runtime().set_format(Format::kV5);
  EXPECT_GT(Append("a"), kBaseBytes);
}

TEST_F(PatchTest, OneWhoseBaseIsFlushedMeanwhileIsLoggedWhole) {
  const auto body = [this](Transaction& transaction) -> Task<Result<>> {
    NEAP_CO_TRY(co_await Append(transaction, "k", "a"));
    const auto flush = rig_.engine(db_).Flush().RunAtOnce();
    EXPECT_FALSE(flush);
    co_await io::Yield(rig_.host().runtime());
    co_return co_await Append(transaction, "k", "b");
  };
  EXPECT_THAT(Run(body), testing::AllOf(testing::Gt(kBaseBytes), testing::Lt(2 * kBaseBytes)));
  EXPECT_EQ(rig_.shared().counters.transactions_rerun, 0);
  rig_.world.RunFor(200ms);
  ASSERT_GT(db_.manifest.flushed_index, 0);
  Restart();
  EXPECT_EQ(Tail(), "ab");
}

TEST_F(PatchTest, DroppingSupersededWritesKeepsEachBaseAndFindsEachPatchAgain) {
  const std::string base(kBaseBytes, '.');
  Run([&](Transaction& transaction) -> Task<Result<>> {
    for (int i = 0; i < 3; ++i) transaction.Put(0, "own", base, std::nullopt);
    NEAP_CO_TRY(co_await Append(transaction, "own", std::string(200, 'o')));
    NEAP_CO_TRY(co_await Append(transaction, "k", "borrowed"));
    co_await transaction.DropSuperseded(0);
    EXPECT_LT(transaction.written_bytes(), 2 * kBaseBytes);
    EXPECT_FALSE(rig_.engine(db_).Flush().RunAtOnce());
    co_await io::Yield(rig_.host().runtime());
    co_return {};
  });
  rig_.world.RunFor(200ms);
  Restart();
  EXPECT_EQ(Tail(), "borrowed");
  EXPECT_EQ(rig_.Get(db_, "own").value(), base + std::string(200, 'o'));
}

TEST_F(PatchTest, WhatIsUndoneOrFailsLeavesNoTrace) {
  Append("a");
  Run([](Transaction& transaction) -> Task<Result<>> {
    NEAP_CO_TRY(co_await Append(transaction, "k", "b"));
    const std::size_t mark = transaction.written_bytes();
    NEAP_CO_TRY(co_await Append(transaction, "k", "undone"));
    NEAP_CO_TRY(co_await Append(transaction, "k", "too"));
    transaction.Undo(mark);
    co_return co_await Append(transaction, "k", "c");
  });
  const auto fails = [](Transaction& transaction) -> Task<Result<>> {
    NEAP_CO_TRY(co_await Append(transaction, "k", "failed"));
    NEAP_CO_TRY(co_await Append(transaction, "k", "too"));
    co_return Fail(ErrorKind::kInvalid, "no");
  };
  EXPECT_FALSE(rig_.world.Run(rig_.Serve(db_, {.writes = true}, fails)));
  EXPECT_EQ(Tail(), "abc");
  Restart();
  EXPECT_EQ(Tail(), "abc");
}

TEST_F(PatchTest, AValueThatIsHeldDoesNotChange) {
  ASSERT_TRUE(rig_.world.Run(Stamp("k", '1')));
  std::optional<Value> held;
  Run([&held](Transaction& transaction) -> Task<Result<>> {
    NEAP_CO_LET(held, co_await transaction.Get(0, "k"));
    co_return {};
  });
  ASSERT_TRUE(rig_.world.Run(Stamp("k", '2')));
  EXPECT_EQ(held.value().bytes.view().front(), '1');
  EXPECT_EQ(rig_.Get(db_, "k").value().value().front(), '2');
}

// Rewrites take in unflushed writes, which a replay then comes to again.
TEST_F(PatchTest, EachIsAppliedOnceAmongRewritesFailedFlushesAndRestarts) {
  Random random(2);
  std::string expected;
  int restarts_ahead = 0;
  for (int round = 0; round < 1500; ++round) {
    rig_.copy(db_).commit_failure_chance = 0.3;
    expected += std::to_string(round);
    Append(std::to_string(round));
    rig_.world.RunFor(random.Between(0ms, 400ms));
    const std::vector<Family>& families = db_.manifest.families;
    const bool ahead = !families.empty() && families[0].slices.at(0).ahead_index > 0;
    if (random.Chance(ahead ? 0.3 : 0.02)) {
      restarts_ahead += ahead ? 1 : 0;
      Restart();
    }
    ASSERT_EQ(Tail(), expected);
  }
  EXPECT_GT(restarts_ahead, 5);
}

class PatchedMemtable : public testing::Test {
 protected:
  Bytes Stamp(char stamp) {
    std::string patch;
    PatchBuilder(base_, patch).Replace(0, 1, {&stamp, 1});
    std::string writes;
    if (index_ == 0) AppendWrite(writes, 0, table::Entry{"k", base_});
    AppendPatch(writes, 0, {"k", patch});
    Bytes logged(std::move(writes));
    memtable_->Add(++index_, {}, logged);
    return logged;
  }

  const std::string base_ = std::string(100, '.');
  const std::shared_ptr<Memtable> memtable_ = std::make_shared<Memtable>(KeyHasher(1));
  LogIndex index_ = 0;
};

TEST_F(PatchedMemtable, AnExcerptKeepsItsMoment) {
  Stamp('1');
  const Excerpt cut = memtable_->keys(0)->Cut({}, {}, memtable_);
  Stamp('2');
  const Excerpt sorted = memtable_->keys(0)->Sorted(memtable_);
  Stamp('3');
  EXPECT_EQ(EntryOf(cut.items.at(0).write).value.front(), '1');
  EXPECT_EQ(EntryOf(sorted.items.at(0).write).value.front(), '2');
}

TEST_F(PatchedMemtable, AListingCatchesUpWithWholeValues) {
  Stamp('1');
  const Query query{.contents = Contents::kKeysAndValues};
  Changes changes(0, query, Meter::Unlimited());
  changes.OnWrites(Stamp('2'), *memtable_);
  changes.OnWrites(Stamp('3'), *memtable_);
  sim::World world;
  ASSERT_TRUE(world.Run(changes.Absorb(std::nullopt)));
  Stamp('4');
  const auto alive = [](const std::optional<Expiry>&) { return true; };
  const Listing listing = world.Run(changes.Apply({}, alive)).value();
  std::vector<std::string> values;
  for (const Listing::Piece& piece : listing.pieces) {
    piece.ForEach([&](const table::Entry& entry) { values.emplace_back(entry.value); });
  }
  EXPECT_THAT(values, testing::ElementsAre('3' + base_.substr(1)));
}

}  // namespace
}  // namespace neap::engine
