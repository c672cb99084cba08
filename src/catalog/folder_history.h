// catalog/folder_history.h: every data folder that a host has run on, by id and place.
//
// A folder stays here until an operator gives it up, or its host is removed just after it has read
// it. Purges go by this to name those that nobody has read: see purge/former_holders.h.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <vector>

#include "catalog/folders.h"

namespace neap::catalog {

// Stands for all the folders of one host that a list has no room for.
inline constexpr FolderId kFurtherFolders{UINT64_MAX};

struct Seat {
  FolderId folder{};        // A copy has the same.
  std::uint64_t place = 0;  // A copy has another. Zero is unknown. See os/presence.h.
};

// One number for a folder in one place, so a copy has another.
[[nodiscard]] std::uint64_t HashOf(const Seat& seat);

struct KnownFolder {
  enum class State : std::uint8_t {
    kInUse,
    kLeft,
    kCopied,  // It was left, and the host has since run on a copy of it.
  };

  [[nodiscard]] std::uint64_t seat() const { return HashOf({id, place}); }
  // What reports call it, and what it is given up by. A copy keeps the id in the label.
  [[nodiscard]] FolderId name() const { return state == State::kCopied ? FolderId{seat()} : id; }

  FolderId id{};
  std::uint64_t place = 0;
  State state = State::kInUse;

  bool operator==(const KnownFolder&) const = default;
};

struct FolderHistory {
  static constexpr std::size_t kMostLeft = 16;

  std::vector<KnownFolder> folders;  // Oldest first.
  bool removed_unread = false;       // The host was removed when it could not say what it has.

  bool operator==(const FolderHistory&) const = default;
};

// What one start of a host has found.
struct FoundFolders {
  std::vector<Seat> present;
  std::vector<Seat> labelled;     // Where their labels say that they lay before.
  std::vector<FolderId> missing;  // The host still answers for these, as folders that are away.
  std::vector<FolderId> given_up;
};

// Adds those that it has found, and marks the others as left. It forgets those that were given up.
[[nodiscard]] FolderHistory AfterStart(FolderHistory history, const FoundFolders& found);
// Has kFurtherFolders stand for the oldest, if over kMostLeft were left.
[[nodiscard]] FolderHistory Bounded(FolderHistory history);

Task<Result<std::optional<FolderHistory>>> ReadFolderHistory(io::Consensus& consensus,
                                                             NodeName host);
Task<Result<std::map<NodeName, FolderHistory>>> ListFolderHistories(io::Consensus& consensus);
// Fails unless `current` is what was stored.
Task<Result<>> ReplaceFolderHistory(io::Consensus& consensus, NodeName host,
                                    std::optional<FolderHistory> current, FolderHistory next);

}  // namespace neap::catalog
