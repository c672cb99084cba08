// What records and hosts remember of folders stays bounded, and never by forgetting one.
#include "purge/former_holders.h"

#include <gmock/gmock.h>

#include "purge/former_folders.h"

namespace neap::purge {
namespace {

using catalog::FolderHistory;
using catalog::FolderId;

TEST(FormerHolders, ARecordThatHasHadTooManyCountsEveryHost) {
  catalog::Database record;
  record.former_holders.emplace();
  for (std::uint64_t seat = 1; seat <= kMostFormerHolders; ++seat) {
    for (int again = 0; again < 2; ++again) NoteFormerHolder(record, {"host-0", seat});
  }
  const Unread stranger{"host-1"};
  EXPECT_FALSE(stranger.Concerns(record));
  NoteFormerHolder(record, {"host-2", 1});
  EXPECT_FALSE(record.former_holders);
  EXPECT_TRUE(stranger.Concerns(record));
}

TEST(FormerHolders, AHostWhoseFolderMovesAtEachStartFillsNeitherItsHistoryNorItsRecords) {
  constexpr FolderId kId{7};
  catalog::Database held{.config = {.epoch = 1}, .holders = {{"host-0"}}};
  FolderHistory history;
  for (std::uint64_t place = 1; place <= 100; ++place) {
    history = Bounded(AfterStart(history, {.present = {{kId, place}}}));
    NoteCopied(held, "host-0", {kId, place, catalog::KnownFolder::State::kCopied}, {});
  }
  EXPECT_EQ(history.folders.size(), FolderHistory::kMostLeft + 2);
  EXPECT_EQ(held.removed.size(), 5);
  EXPECT_NE(EntryOf(held, {"host-0", catalog::kFurtherFolders}), nullptr);

  catalog::Database left;
  left.former_holders.emplace().push_back({"host-0", catalog::HashOf({kId, 1})});
  const auto named = [&] {
    return std::ranges::any_of(UnreadOf("host-0", history, true),
                               [&](const Unread& unread) { return unread.Concerns(left); });
  };
  EXPECT_TRUE(named());
  history = AfterStart(history, {.present = {{kId, 100}}, .given_up = {catalog::kFurtherFolders}});
  EXPECT_FALSE(named());
}

}  // namespace
}  // namespace neap::purge
