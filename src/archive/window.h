// archive/window.h: which of a database's objects are due, as pure rules.
//
// A file that has left a manifest never comes back. So a file that was uploaded for some snapshot
// or an earlier one, and is not in it, is in no later one either. That stays true whoever leads, so
// any host may delete at any time, by however old a listing, and its requests may arrive however
// late.
#pragma once

#include <optional>
#include <set>
#include <string>
#include <vector>

#include "archive/names.h"
#include "catalog/records.h"

namespace neap::archive {

struct Terms {
  Duration keep{};
  // No moment is archived after this. Only then does the newest snapshot come due.
  std::optional<Instant> ended;
  // It rises when archiving is turned on again. A series uses no file of an earlier one, since a
  // host that has yet to hear of it may be deleting all of those.
  std::uint64_t series = 0;
  Instant erase_before{};  // See catalog::Archiving.
  bool dropped = false;
  std::optional<DbId> replaced_by;
  std::optional<DbId> first_partition;  // If it is a partition.
  bool excluded = false;                // Its own switch is off.

  bool operator==(const Terms&) const = default;
};

[[nodiscard]] Terms TermsOf(const catalog::Archive& archive, const catalog::Database& record);
// Why the database's new moments are not archived. Empty if they are.
[[nodiscard]] std::string_view WhyLeftOut(const catalog::Archive& archive,
                                          const catalog::Database& record);

// Of the note that a series has ended while its database lived on.
[[nodiscard]] std::string EndNoteName(std::uint64_t series, bool excluded);
// Whether the series of the newest snapshot has such a note: of either kind, or just of that one.
[[nodiscard]] bool HasLeft(const Contents& contents, std::optional<bool> excluded = {});

// How many snapshots are due at that time of day, from the oldest on.
[[nodiscard]] std::size_t CountDue(const Contents& contents, const Terms& terms, Instant now);
// Whether all objects are, up to the terms' series.
[[nodiscard]] bool AllDue(const Contents& contents, const Terms& terms, Instant now);
// Likewise for a folder of marks. `over` says that all of a partition's objects are due.
[[nodiscard]] std::size_t CountDueMarks(const Contents& contents, const Terms& terms, bool over,
                                        Instant now);
// When more will be, unless something changes.
[[nodiscard]] std::optional<Instant> NextDue(const Contents& contents, const Terms& terms);

// Each of these takes objects out of `contents`, and returns their names.
using Names = std::vector<std::string>;
[[nodiscard]] Names TakeOldestSnapshots(Contents& contents, std::size_t count);
[[nodiscard]] Names TakeOldestMarks(Contents& contents, std::size_t count);
// The parts and the log that no snapshot needs, given the files of the oldest.
[[nodiscard]] Names TakeUnneededParts(Contents& contents, const std::set<FileId>& of_oldest);
[[nodiscard]] Names TakeSnapshotsThrough(Contents& contents, std::uint64_t series);
[[nodiscard]] Names TakePartsThrough(Contents& contents, std::uint64_t series);

// Nothing deleted before this is in any object, once the unneeded parts have gone. It is by the
// database's time, and Instant::max() if no object has any data.
[[nodiscard]] Instant Floor(const Contents& contents);

// How long ago the archive should have been purged through more than that time of day. Zero within
// the promised lateness.
[[nodiscard]] Duration Lateness(Instant through, const catalog::Database& record,
                                const Terms& terms, Instant now);

}  // namespace neap::archive
