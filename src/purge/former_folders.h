// purge/former_folders.h: data folders that their hosts no longer find, in databases' records.
//
// A folder that is unmounted or misspelled looks just like one that was wiped. Its host is refilled
// either way. But the folder is listed in the record's `removed`, as a host is that was removed
// while down, under a name that no node can have. So purges name it.
//
// It is still a witness to the database's writes, should it return, until its host takes part from
// another folder. It is then superseded, which its entry shows by having a `purged_at_most`.
#pragma once

#include <optional>
#include <span>
#include <string_view>

#include "catalog/folder_history.h"
#include "catalog/records.h"

namespace neap::purge {

struct FormerFolder {
  // Absent for an entry that is a removed host's.
  static std::optional<FormerFolder> Of(const catalog::Holder& entry);
  [[nodiscard]] NodeName Name() const;

  NodeName host;
  catalog::FolderId id{};

  auto operator<=>(const FormerFolder&) const = default;
};

// Null unless the record lists it.
[[nodiscard]] const catalog::Holder* EntryOf(const catalog::Database& record,
                                             const FormerFolder& folder);
[[nodiscard]] bool Superseded(const catalog::Database& record, const FormerFolder& folder);
// Whether any of these folders of the host's is.
[[nodiscard]] bool AnySuperseded(const catalog::Database& record, const NodeName& host,
                                 std::span<const catalog::FolderId> folders);

// `host` has started without these. They are listed if they may have some of the database.
void NoteLeft(catalog::Database& record, const NodeName& host,
              std::span<const catalog::FolderId> left, Instant now);
// `host` has started on a copy of `original`. That is listed if it may have some of the database.
// It is never a witness, since the copy has taken its vote.
void NoteCopied(catalog::Database& record, const NodeName& host,
                const catalog::KnownFolder& original, Instant now);
// `host` has started on a folder that may be listed as an original, and answers for it again.
void NoteBackOnOriginal(catalog::Database& record, const NodeName& host, std::uint64_t seat);
// Whether NoteLeft would list the folder if it were taken off now, and left again.
[[nodiscard]] bool WouldBeListedAgain(const catalog::Database& record, const FormerFolder& folder);
// `host` is about to take part from the folder `home`.
void NoteSuperseded(catalog::Database& record, const NodeName& host,
                    std::optional<catalog::FolderId> home, Instant now);
// The folder that was listed as unnamed has turned out to be this one.
void NoteIdentified(catalog::Database& record, const FormerFolder& folder);
// The folder has been wiped, or its host answers for it again.
void Unlist(catalog::Database& record, const FormerFolder& folder);

}  // namespace neap::purge
