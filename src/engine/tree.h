// engine/tree.h: the manifest as the primary uses it: open runs, and the way from a key to a slice.
//
// No bound is stored anywhere. A slice's is the least key of its runs, read from their files when a
// search first passes it. Bounds only ever move up, except the first slice's, which means nothing.
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string_view>
#include <vector>

#include "engine/context.h"
#include "engine/manifest.h"
#include "engine/run_file.h"
#include "table/run.h"

namespace neap::engine {

struct Stack {
  schedule::SliceState state;
  Runs runs;
  LogIndex ahead_index = 0;  // See Slice.
};

// A rewrite's hold on a slice. Reserved runs are the slice's oldest, and nothing else replaces
// them.
struct Reservation {
  std::set<FileId> runs;
  // The slice's unflushed writes up to `index`, as a run in memory. Empty if there were none.
  Bytes unflushed;
  LogIndex index = 0;
};

// It stays the same object through edits for as long as its number is in use.
struct LiveSlice : Stack {
  [[nodiscard]] bool Reserves(const RunFile& run) const {
    return reservation && reservation->runs.contains(run.id());
  }
  // The sizes of the newest in `stack`, as far as the first that a job has taken.
  [[nodiscard]] std::vector<std::uint64_t> FreeSizes(const Runs& stack) const;

  FamilyIndex family = 0;
  std::uint32_t position = 0;
  bool gone = false;
  bool wasteful = false;  // So much of it is dead that it is due. Until it is next rewritten.
  std::optional<std::string_view> bound;  // Known once all its runs are open.
  std::unique_ptr<Reservation> reservation;
};

using SliceRef = std::shared_ptr<LiveSlice>;

// Where a key belongs. It holds until the next edit.
struct Place {
  SliceRef slice;          // With all its runs open. Null in an empty family.
  table::KeyRange bounds;  // Of all the keys that belong there.
};

// A Splice, before it is committed. Runs without entries at the bottom of a stack are left out, and
// then so are empty stacks.
struct Change {
  FamilyIndex family = 0;
  std::vector<SliceRef> before;
  std::vector<Stack> after;
};

class Tree {
 public:
  // Told of each slice that an edit removed, and then of each that it made or changed.
  using Observer = std::function<void(const SliceRef&)>;

  explicit Tree(const Context& context);

  [[nodiscard]] const std::vector<SliceRef>& slices(FamilyIndex family) const {
    return families_[family];
  }
  [[nodiscard]] FamilyIndex families() const { return static_cast<FamilyIndex>(families_.size()); }
  [[nodiscard]] std::size_t slice_count() const;
  [[nodiscard]] std::uint64_t size_bytes() const { return size_bytes_; }

  // What the files say about a key, if that can be had without waiting.
  [[nodiscard]] std::optional<table::Found> GetCached(FamilyIndex family,
                                                      const table::Probe& probe);
  Task<Result<table::Found>> Get(FamilyIndex family, table::Probe probe);

  // `key` must stay valid until the task ends.
  Task<Result<Place>> Locate(FamilyIndex family, std::string_view key);
  // These two are for the holder of the manifest's lock.
  Task<Result<Place>> Locate(SliceRef slice);
  Task<Result<>> Commit(std::vector<Change> changes, Edit edit);

  // Follows the manifest. Returns false if the edit did not change that.
  bool Apply(const Edit& edit, const Observer& observer);

 private:
  using RunsById = std::map<FileId, std::shared_ptr<RunFile>>;

  // The key's slice in a family that has some, or else one on the way there that is not open.
  struct Route {
    const SliceRef& slice;
    bool arrived;
  };

  [[nodiscard]] Route Search(FamilyIndex family, std::string_view key) const;
  [[nodiscard]] SliceRef After(const LiveSlice& slice) const;
  void Apply(const Splice& splice, std::vector<SliceRef>& removed, std::vector<SliceRef>& changed);

  const Context& context_;
  std::vector<std::vector<SliceRef>> families_;
  std::uint64_t edits_;
  std::uint64_t size_bytes_ = 0;
  RunsById committing_;  // Already open, so that no read has to wait for a new run.
};

}  // namespace neap::engine
