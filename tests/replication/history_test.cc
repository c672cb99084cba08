#include "replication/history.h"

#include <gtest/gtest.h>

#include "base/codec.h"
#include "engine/writes.h"

namespace neap::replication {
namespace {

Bytes Logged(FamilyIndex family, const auto& write) {
  std::string writes;
  engine::AppendWrite(writes, family, write);
  return Bytes(std::move(writes));
}

const Bytes kWrite = Logged(0, table::Entry{"k", "v"});

catalog::Database RecordOf(std::uint64_t epoch) {
  return {.settings = {.families = {"only"}}, .config = {.epoch = epoch}};
}

// One write for each digit, in that epoch.
History LogOf(std::string_view epochs, LogIndex committed = 0) {
  History history;
  for (const char epoch : epochs) {
    history.Append({static_cast<std::uint64_t>(epoch - '0'), {}, false, kWrite});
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
    return history.CheckFit(index, entries, RecordOf(4)).has_value();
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

TEST(History, OnlyWritesThatATransactionCouldMakeFit) {
  const auto fits = [](Bytes writes) {
    return LogOf("1").CheckFit(1, {{.epoch = 1, .body = std::move(writes)}}, RecordOf(1));
  };
  const std::string whole(kWrite.view());
  const std::string huge(table::kMaxValueBytes + 1, 'x');
  EXPECT_TRUE(fits(Bytes(whole + whole)));
  EXPECT_TRUE(fits(Logged(0, table::KeyRange{"a", "b"})));
  EXPECT_FALSE(fits(Bytes("no such kind")));
  EXPECT_FALSE(fits(Bytes(whole + whole.substr(0, whole.size() - 1))));
  EXPECT_TRUE(fits(Logged(1, table::Entry{"k", "v"}))) << "the hidden family";
  EXPECT_FALSE(fits(Logged(2, table::Entry{"k", "v"})));
  EXPECT_FALSE(fits(Logged(0, table::Entry{huge, "v"})));
  EXPECT_FALSE(fits(Logged(0, table::Entry{"k", huge})));
  EXPECT_FALSE(fits(Logged(0, table::KeyRange{"b", "a"})));
}

TEST(History, OnlyEditsThatAnEngineCouldMakeFit) {
  const auto fits = [](const engine::Edit& edit) {
    return LogOf("1").CheckFit(1, {{1, {}, true, Bytes(Encode(edit))}}, RecordOf(1));
  };
  EXPECT_TRUE(fits({.splices = {{.family = 0}}, .flushed_index = 1}));
  EXPECT_FALSE(fits({.splices = {{.family = 2}}}));
  EXPECT_FALSE(fits({.flushed_index = 2}));
}

TEST(History, ASnapshotMustHaveAManifestThatAnEngineCouldMake) {
  const auto fits = [](engine::Manifest manifest) {
    Snapshot snapshot = LogOf("11", 2).ToSnapshot();
    snapshot.manifest = std::move(manifest);
    return CheckSnapshot(snapshot, RecordOf(1));
  };
  EXPECT_TRUE(fits({.families = {{}}, .flushed_index = 1}));
  EXPECT_FALSE(fits({.families = {{}, {}, {}}}));
  EXPECT_FALSE(fits({.families = {{.slices = {{}}}}}));
  EXPECT_FALSE(fits({.flushed_index = 3}));
}

TEST(History, ASnapshotMustHaveWhatItCommits) {
  Snapshot snapshot = LogOf("113", 3).ToSnapshot();
  EXPECT_TRUE(CheckSnapshot(snapshot, RecordOf(3)));
  EXPECT_FALSE(CheckSnapshot(snapshot, RecordOf(2)));
  ++snapshot.committed;
  EXPECT_FALSE(CheckSnapshot(snapshot, RecordOf(3)));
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
