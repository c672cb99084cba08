// archive/names.h: the names of the archive's objects. See docs/formats/archive.md.
//
// A name says all that decides when its object is due, so a listing needs no further requests.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "base/ids.h"
#include "base/time.h"
#include "io/object_store.h"
#include "replication/history.h"

namespace neap::archive {

inline constexpr std::uint64_t kPartBytes = 4 * kMiB;

// Of the snapshot that an object was uploaded for, or of the entry that a segment follows.
struct Stamp {
  replication::Position position;
  std::uint64_t series = 0;  // See Terms.
  Instant floor{};           // Nothing deleted before this, by the database's time, is in it.

  auto operator<=>(const Stamp&) const = default;
};

struct SnapshotName {
  Stamp stamp;
  Instant moment{};  // A time of day.

  auto operator<=>(const SnapshotName&) const = default;
};

struct PartName {
  Stamp stamp;
  FileId file{};
  std::uint64_t number = 0;

  auto operator<=>(const PartName&) const = default;
};

struct SegmentName {
  Stamp stamp;
  replication::Position end;
  Instant moment{};  // The log up to its end has all that was acknowledged by this time of day.

  auto operator<=>(const SegmentName&) const = default;
};

// Its position is that of the first partition.
struct MarkName {
  Stamp stamp;
  Instant moment{};

  auto operator<=>(const MarkName&) const = default;
};

inline constexpr std::string_view kDropName = "dropped";

// A reservation, or what a put left when it was cut off. It may have been filled since.
struct Draft {
  Stamp stamp;
  std::string name;
  std::optional<FileId> file;  // If it is for a part.
  bool of_log = false;
};

// One database's objects.
struct Contents {
  std::vector<SnapshotName> snapshots;  // In order.
  std::vector<PartName> parts;          // In order.
  std::vector<SegmentName> segments;    // In order.
  std::vector<MarkName> marks;          // In order. They have a folder of their own.
  std::vector<Draft> drafts;
  std::vector<std::string> drop_notes;  // With their drafts. They don't count for empty().
  std::vector<std::string> strangers;   // Names that this version does not write.

  [[nodiscard]] bool dropped() const;
  [[nodiscard]] bool empty() const {
    return snapshots.empty() && parts.empty() && segments.empty() && drafts.empty() &&
           strangers.empty();
  }
};

[[nodiscard]] std::string ToString(const SnapshotName& name);
[[nodiscard]] std::string ToString(const PartName& name);
[[nodiscard]] std::string ToString(const SegmentName& name);
[[nodiscard]] std::string ToString(const MarkName& name);
// With all of its digits, so that it can be given back.
[[nodiscard]] std::string FormatMoment(Instant moment);
[[nodiscard]] Contents Parse(const std::vector<io::ObjectStore::Object>& objects);
[[nodiscard]] std::optional<std::uint64_t> ParseNumber(std::string_view hexadecimal);

[[nodiscard]] inline std::uint64_t CountParts(const FileInfo& file) {
  return (file.size_bytes + kPartBytes - 1) / kPartBytes;
}

}  // namespace neap::archive
