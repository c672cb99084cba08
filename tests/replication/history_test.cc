#include "replication/history.h"

#include <gtest/gtest.h>

#include "base/codec.h"

namespace neap::replication {
namespace {

// One write for each digit, in that epoch.
History LogOf(std::string_view epochs, LogIndex committed = 0) {
  History history;
  for (const char epoch : epochs) {
    history.Append({static_cast<std::uint64_t>(epoch - '0'), {}, false, Bytes("write")});
  }
  history.Commit(committed);
  return history;
}

void Flush(History& history, LogIndex through) {
  history.Append(
      {history.last().epoch, {}, true, Bytes(Encode(engine::Edit{.flushed_index = through}))});
  history.Commit(history.last().index);
}

TEST(History, MatchesAsFarAsTwoLogsAgree) {
  const History primary = LogOf("11133");
  EXPECT_EQ(primary.Match(LogOf("").ToOutline()), 0);
  EXPECT_EQ(primary.Match(LogOf("11").ToOutline()), 2);
  EXPECT_EQ(primary.Match(LogOf("111111").ToOutline()), 3);
  EXPECT_EQ(primary.Match(LogOf("1122").ToOutline()), 2);
  EXPECT_EQ(primary.Match(LogOf("222").ToOutline()), 0);
  EXPECT_EQ(primary.Match(LogOf("1113").ToOutline()), 4);
}

TEST(History, NeverMatchesBeforeTheOtherLogsCommit) {
  EXPECT_EQ(LogOf("1133").Match(LogOf("111", 3).ToOutline()), std::nullopt);
}

TEST(History, KeepsWritesUntilAFlushCoversThem) {
  History history = LogOf("1111", 4);
  EXPECT_EQ(history.base(), 0);
  Flush(history, 3);
  EXPECT_EQ(history.base(), 3);
  EXPECT_EQ(history.Match(LogOf("111").ToOutline()), 3);
  EXPECT_EQ(history.Match(LogOf("11").ToOutline()), std::nullopt);

  Flush(history, 5);
  EXPECT_EQ(history.base(), 6);
  EXPECT_EQ(history.memory_bytes(), 0);
  EXPECT_EQ(history.last(), (Position{1, 6}));
}

TEST(History, OnlyEntriesThatFollowOnFit) {
  const History history = LogOf("1133", 2);
  const auto fits = [&](LogIndex index, const std::vector<Entry>& entries) {
    return history.CheckFit(index, entries, 4).has_value();
  };
  EXPECT_TRUE(fits(2, {{.epoch = 2}, {.epoch = 4}}));
  EXPECT_TRUE(fits(4, {}));
  EXPECT_FALSE(fits(1, {}));
  EXPECT_FALSE(fits(5, {}));
  EXPECT_FALSE(fits(3, {{.epoch = 2}}));
  EXPECT_FALSE(fits(4, {{.epoch = 5}}));
  EXPECT_FALSE(fits(4, {{.epoch = 4, .time = Instant(2s)}, {.epoch = 4, .time = Instant(1s)}}));
  EXPECT_FALSE(fits(4, {{.epoch = 4, .is_edit = true, .body = Bytes("\xff")}}));
}

TEST(History, ASnapshotMustHaveWhatItCommits) {
  Snapshot snapshot = LogOf("113", 3).ToSnapshot();
  EXPECT_TRUE(CheckSnapshot(snapshot, 3));
  EXPECT_FALSE(CheckSnapshot(snapshot, 2));
  ++snapshot.committed;
  EXPECT_FALSE(CheckSnapshot(snapshot, 3));
}

TEST(History, ASnapshotDoesNotApplyACommittedEditAgain) {
  History original = LogOf("111");
  Flush(original, 1);
  History copy(Decode<Snapshot>(Bytes(Encode(original.ToSnapshot()))).value());
  int applied = 0;
  copy.Commit(4, [&](const engine::Edit&, const std::vector<FileId>&) { ++applied; });
  EXPECT_EQ(applied, 0);
  EXPECT_EQ(Encode(copy.ToSnapshot()), Encode(original.ToSnapshot()));
}

}  // namespace
}  // namespace neap::replication
