#include "catalog/folder_history.h"

#include <algorithm>

#include "base/checksum.h"
#include "catalog/layout.h"

namespace neap::catalog {
namespace {

using enum KnownFolder::State;

KnownFolder::State StateOf(const KnownFolder& folder, const FoundFolders& found) {
  const auto present = std::ranges::find(found.present, folder.id, &Seat::folder);
  if (present != found.present.end()) {
    if (present->place == folder.place) return kInUse;
    // A place that is unknown shows neither a copy nor a return.
    if (present->place != 0 && folder.place != 0) return kCopied;
    return folder.state == kCopied ? kCopied : kInUse;
  }
  const bool away = std::ranges::count(found.missing, folder.id) > 0;
  return folder.state == kInUse && !away ? kLeft : folder.state;
}

}  // namespace

std::uint64_t HashOf(const Seat& seat) { return Checksum(ToString(seat.folder), seat.place); }

FolderHistory AfterStart(FolderHistory history, const FoundFolders& found) {
  std::vector<KnownFolder>& folders = history.folders;
  const auto add = [&](const Seat& seat) {
    if (std::ranges::count(folders, HashOf(seat), &KnownFolder::seat) == 0)
      folders.push_back({seat.folder, seat.place});
  };
  for (const Seat& seat : found.labelled) {
    if (seat.place != 0) add(seat);
  }
  std::ranges::for_each(found.present, add);
  for (KnownFolder& folder : folders) folder.state = StateOf(folder, found);
  std::erase_if(folders, [&](const KnownFolder& folder) {
    return std::ranges::count(found.given_up, folder.name()) > 0;
  });
  history.removed_unread = false;
  return history;
}

FolderHistory Bounded(FolderHistory history) {
  std::vector<KnownFolder>& folders = history.folders;
  const auto left = [](const KnownFolder& folder) {
    return folder.state != kInUse && folder.id != kFurtherFolders;
  };
  while (std::cmp_greater(std::ranges::count_if(folders, left), FolderHistory::kMostLeft)) {
    folders.erase(std::ranges::find_if(folders, left));
    if (std::ranges::count(folders, kFurtherFolders, &KnownFolder::id) == 0)
      folders.insert(folders.begin(), {.id = kFurtherFolders, .state = kLeft});
  }
  return history;
}

Task<Result<std::optional<FolderHistory>>> ReadFolderHistory(io::Consensus& consensus,
                                                             NodeName host) {
  const std::string key = layout::kFolderHistories + host;
  NEAP_CO_LET(const auto value, co_await consensus.Get(key));
  if (!value) co_return std::nullopt;
  co_return layout::FromValue<FolderHistory>(key, *value);
}

Task<Result<std::map<NodeName, FolderHistory>>> ListFolderHistories(io::Consensus& consensus) {
  const std::string prefix = layout::kFolderHistories;
  NEAP_CO_LET(const auto listing, co_await consensus.List(prefix));
  std::map<NodeName, FolderHistory> histories;
  for (const auto& [key, value] : listing.items) {
    NEAP_CO_LET(histories[key.substr(prefix.size())],
                layout::FromValue<FolderHistory>(key, value.value_or("")));
  }
  co_return histories;
}

Task<Result<>> ReplaceFolderHistory(io::Consensus& consensus, NodeName host,
                                    std::optional<FolderHistory> current, FolderHistory next) {
  io::Consensus::Item guard{layout::kFolderHistories + host, {}};
  if (current) guard.value = layout::ToValue(*current);
  std::vector<io::Consensus::Item> writes{{guard.key, layout::ToValue(next)}};
  NEAP_CO_LET(const auto swapped, co_await consensus.Swap(std::move(guard), std::move(writes)));
  if (swapped.applied) co_return {};
  co_return Fail(ErrorKind::kUnavailable, "the folders of {} were noted twice at once", host);
}

}  // namespace neap::catalog
