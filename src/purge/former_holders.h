// purge/former_holders.h: data folders that have erased a database, and might have it again.
//
// A disk can go back in time, and only a host that reads it can tell. So a record remembers each
// folder that has let go of it, and a purge names those that their hosts have not read in their
// present starts. A record that can't be sure to remember them all counts every folder as one.
#pragma once

#include <compare>
#include <cstdint>
#include <string>
#include <vector>

#include "catalog/folder_history.h"
#include "catalog/records.h"

namespace neap::purge {

inline constexpr std::size_t kMostFormerHolders = 16;

// It is part of the swap by which a holder leaves, so it costs etcd no write of its own.
void NoteFormerHolder(catalog::Database& record, catalog::FormerHolder former);

// Some or all of one host's folders, of which nobody can say that they are clean.
struct Unread {
  enum class Why : std::uint8_t {
    kSilent,
    kUnreadable,
    kRemoved,
    kLeft,
    kUncounted,      // It has found a replica, and the record has yet to list it as a holder again.
    kFilesReplaced,  // Its folder of run files is not the one that it had. See
                     // host/custody/files_folder.h.
    kUntold,  // The catalog has lost the history of its folders, and it has yet to put that back.
  };

  // Whether the record may have lain there.
  [[nodiscard]] bool Concerns(const catalog::Database& record) const;
  [[nodiscard]] std::string Clause() const;

  NodeName host;
  Why why{};
  // These two are of one that was left. A seat of zero stands for any.
  catalog::FolderId folder{};
  std::uint64_t seat = 0;

  auto operator<=>(const Unread&) const = default;
};

// What the catalog alone shows. A host that is `listed` there speaks for the folders that it uses.
[[nodiscard]] std::vector<Unread> UnreadOf(const NodeName& host,
                                           const catalog::FolderHistory& history, bool listed);

}  // namespace neap::purge
