// engine/manifest.h: which files make up a database. Every replica holds the same manifest, and
// changes it by the same edits. Neither names a key (docs/formats/manifest.md).
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <vector>

#include "base/ids.h"
#include "base/result.h"
#include "base/slots.h"
#include "base/time.h"
#include "clock/record.h"
#include "schedule/steering.h"
#include "table/summary.h"

namespace neap::engine {

struct Run {
  static constexpr std::size_t kFieldsInV1 = 2;
  static constexpr std::size_t kFieldsInV2 = 3;
  static constexpr std::size_t kFieldsInV4 = 5;

  FileInfo file;
  table::Counts counts;
  std::optional<table::Expiry> gone_by;  // If set, none of its values outlives this.
  // From format 3: a rewrite at this slice size left it larger, for the sake of a large value.
  std::uint64_t uncut_at_bytes = 0;
  Instant clean_from{};    // From format 3, if it has `gone_by`: see RunFile.
  Instant oldest_write{};  // From format 5, unless it is its slice's oldest: see RunFile.

  bool operator==(const Run&) const = default;
};

// A key belongs to the last slice whose least key is not after it, or else to the first.
struct Slice {
  static constexpr std::size_t kFieldsInV1 = 3;
  static constexpr std::size_t kFieldsInV2 = 4;
  static constexpr std::size_t kFieldsInV5 = 5;

  schedule::SliceState state;
  std::vector<Run> runs;  // Newest first. The oldest has at least one entry.
  // Before a rewrite, a slice takes in its unflushed writes. Until the next flush, this is the last
  // log entry that its runs account for.
  LogIndex ahead_index = 0;
  // It has taken in its part of the top runs up to this one. Later ones shadow its own.
  LogIndex top_index = 0;
  // From format 3: it is known to hold no key that belongs to the next slice. See engine/tree.h.
  bool apart = false;
  // From format 6: an estimate of what it holds of other partitions' keys, until it is rewritten.
  std::uint64_t foreign_bytes = 0;

  bool operator==(const Slice&) const = default;
};

// The writes of one flush that were too scattered to give each slice a file. It deletes no range.
struct TopRun {
  Run run;
  LogIndex index = 0;  // The flush's `flushed_index`.
  Instant floor{};     // It holds no write from before this.

  bool operator==(const TopRun&) const = default;
};

struct Family {
  static constexpr std::size_t kFieldsInV1 = 1;

  std::vector<Slice> slices;  // In key order.
  std::vector<TopRun> top;    // Newest first.

  bool operator==(const Family&) const = default;
};

// Slots that a partition has given to a new one. See docs/splitting.md.
struct Cession {
  DbId child{};
  SlotSet slots;

  bool operator==(const Cession&) const = default;
};

// The default is an empty database. Without the log entries after `flushed_index`, a manifest is
// one moment of its database only right after a flush; see Engine::TakeSnapshot.
struct Manifest {
  static constexpr std::size_t kFieldsInV3 = 4;
  static constexpr std::size_t kFieldsInV5 = 5;

  std::vector<Family> families;  // Those that never had a file may be missing from the end.
  LogIndex flushed_index = 0;
  schedule::DatabaseState schedule;
  std::uint64_t edits = 0;  // How many have changed it, other than by a ClockChange.
  clock::Record clock;      // From format 4.
  // From format 6: a partition's slots. Until an edit sets them, they are Settings::first_slots.
  std::optional<SlotSet> slots;
  // From format 6. It no longer owns these slots, but keeps their keys until the child is safe.
  std::optional<Cession> cession;
  // From format 6, once it has been part of a split: files that are clean only through this time,
  // or an earlier one, may hold keys of other partitions.
  std::optional<Instant> shared_through;

  bool operator==(const Manifest&) const = default;
};

// Replaces adjacent slices of one family. With none to replace, the family must be empty.
struct Splice {
  FamilyIndex family = 0;
  std::uint32_t position = 0;
  std::vector<std::vector<FileId>> before;  // The runs of each slice that goes.
  std::vector<Slice> after;

  bool operator==(const Splice&) const = default;
};

// Replaces all of one family's top runs.
struct TopChange {
  FamilyIndex family = 0;
  std::vector<FileId> before;
  std::vector<TopRun> after;

  bool operator==(const TopChange&) const = default;
};

// The primary logs it by itself, at any moment, and the engine takes no part.
struct ClockChange {
  clock::Record record;
  clock::Setback setback;

  bool operator==(const ClockChange&) const = default;
};

struct Edit {
  static constexpr std::size_t kFieldsInV1 = 3;
  static constexpr std::size_t kFieldsInV3 = 4;
  static constexpr std::size_t kFieldsInV5 = 5;

  // In order of family and position, which are those before the edit. No two overlap.
  std::vector<Splice> splices;
  std::optional<LogIndex> flushed_index;
  std::optional<schedule::DatabaseState> schedule;
  std::vector<TopChange> tops;            // In order of family.
  std::optional<ClockChange> clock;       // From format 4. An edit that has this has nothing else.
  std::optional<SlotSet> slots;           // From format 6. They replace the manifest's.
  std::optional<Cession> cession;         // From format 6. `slots` has those that remain.
  std::optional<Instant> shared_through;  // From format 6. It ends the cession.

  bool operator==(const Edit&) const = default;
};

// Whether an engine with that many families could run on it, in a log whose last entry is `last`.
[[nodiscard]] Result<> CheckManifest(const Manifest& manifest, std::size_t families, LogIndex last);
// Whether it leaves such a manifest as sound as it was, if it is the entry after `last`.
[[nodiscard]] Result<> CheckEdit(const Edit& edit, std::size_t families, LogIndex last);

// Returns the files that left. An edit that does not fit the manifest, because it is late, repeated
// or malformed, changes nothing.
std::vector<FileId> Apply(Manifest& manifest, const Edit& edit);

[[nodiscard]] std::vector<FileInfo> Files(const Manifest& manifest);
// Nothing deleted before `floor` is in the file, so it must leave the disk an interval after that.
struct AgedFile {
  FileInfo file;
  Instant floor{};
};
[[nodiscard]] std::vector<AgedFile> OldestFirst(const Manifest& manifest);
[[nodiscard]] std::vector<FileInfo> NewFiles(const Edit& edit);

// Nothing deleted before this is in any of the files. Absent if there are none.
[[nodiscard]] std::optional<Instant> PurgedThrough(const Manifest& manifest);

[[nodiscard]] std::vector<FileId> Ids(const std::vector<Run>& runs);
[[nodiscard]] std::vector<FileId> Ids(const std::vector<TopRun>& top);
[[nodiscard]] std::uint64_t SizeBytes(const Slice& slice);
[[nodiscard]] std::uint64_t SizeBytes(const Family& family);
[[nodiscard]] std::uint64_t ForeignBytes(const Manifest& manifest);

// The first manifest of the child that `parent` has ceded slots to. `time` is the snapshot's.
[[nodiscard]] Manifest ManifestOfChild(Manifest parent, Instant time);

}  // namespace neap::engine
