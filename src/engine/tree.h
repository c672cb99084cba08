// engine/tree.h: the manifest as the primary uses it: open runs, and the way from a key to a slice.
//
// No bound is stored anywhere. A slice's is the least key of its runs, read from their files when a
// search first passes it. Bounds only ever move up, except the first slice's, which means nothing.
//
// A slice with an unreadable run is *blind*. It is taken to begin just after the last key of the
// slice before, so it gets every key that the run might hold and no key of any other run.
//
// Version 0.2 could leave a slice with *strays*: copies of keys that belong to the next. No read or
// delete reaches them, so they must go before that one's bound moves. An unreadable run may hide
// them, so beside a slice that is not known to be *apart* from the next, nothing is guessed.
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/sync.h"
#include "engine/context.h"
#include "engine/forecast.h"
#include "engine/manifest.h"
#include "engine/run_file.h"
#include "table/run.h"

namespace neap::engine {

struct Stack {
  schedule::SliceState state;
  Runs runs;
  LogIndex ahead_index = 0;  // See Slice.
  LogIndex top_index = 0;
  std::uint64_t foreign_bytes = 0;
};

// A point in the database's history, by its time and by its log.
struct Moment {
  Instant time{};
  LogIndex index = 0;
};

// It stays the same object through edits for as long as its number is in use.
struct LiveSlice : Stack {
  // The sizes of the newest in `stack`, as far as the first that is damaged or that a job has.
  [[nodiscard]] static std::vector<std::uint64_t> FreeSizes(const Runs& stack);
  // Whether a rewrite has taken its inputs.
  [[nodiscard]] bool reserved() const { return !runs.empty() && runs.back()->reserved; }

  FamilyIndex family = 0;
  std::uint32_t position = 0;
  bool gone = false;
  bool wasteful = false;   // So much of it is dead that it is due. Until it is next rewritten.
  bool forsaken = false;   // An operator is giving up all of its keys.
  bool condemned = false;  // Or its unreadable run, so that waiting would show no more.
  bool apart = false;      // See Slice.
  // A rewrite that has yet to succeed had its runs take in every write up to here.
  std::optional<Moment> readied;
  std::optional<std::string_view> bound;  // Known once all its runs are open.
};

using SliceRef = std::shared_ptr<LiveSlice>;

// See TopRun.
struct LiveTopRun {
  RunRef run;
  LogIndex index = 0;
  Instant floor{};
};

// Newest first.
using Top = std::vector<LiveTopRun>;

// Where a key belongs. It holds until the next edit.
struct Place {
  SliceRef slice;          // Each of its runs is open or unreadable. Null in an empty family.
  table::KeyRange bounds;  // Of all the keys that belong there.
};

// A Splice, before it is committed. Runs without entries at the bottom of a stack are left out, and
// then so are empty stacks.
struct Change {
  FamilyIndex family = 0;
  std::vector<SliceRef> before;
  std::vector<Stack> after;
};

// An Edit, before it is committed.
struct Draft {
  std::vector<Change> changes;
  std::map<FamilyIndex, Top> tops;
  std::optional<LogIndex> flushed_index;
  std::optional<schedule::DatabaseState> schedule;
  std::optional<Cession> cession;
  std::optional<Instant> shared_through;
};

// When a blind slice's bound is guessed. Only a salvage may guess always.
enum class Guess : std::uint8_t { kIfSafe, kAlways };

class Tree {
 public:
  // Told of each slice that an edit removed, and then of each that it made or changed.
  using Observer = std::function<void(const SliceRef&)>;

  explicit Tree(const Context& context);

  [[nodiscard]] const std::vector<SliceRef>& slices(FamilyIndex family) const {
    return families_[family].slices;
  }
  [[nodiscard]] const Top& top(FamilyIndex family) const { return families_[family].top; }
  [[nodiscard]] FamilyIndex families() const { return static_cast<FamilyIndex>(families_.size()); }
  [[nodiscard]] std::size_t slice_count() const;
  [[nodiscard]] std::uint64_t size_bytes() const { return size_bytes_; }
  // Less an estimate of other partitions' keys.
  [[nodiscard]] std::uint64_t own_bytes() const { return size_bytes_ - foreign_bytes_; }
  // Null at the family's ends.
  [[nodiscard]] SliceRef Before(const LiveSlice& slice) const;
  [[nodiscard]] SliceRef After(const LiveSlice& slice) const;

  // The top runs that the slice has yet to take in.
  [[nodiscard]] std::span<const LiveTopRun> Above(const LiveSlice& slice) const;
  // Those and then its own: all the runs that speak for its keys.
  [[nodiscard]] Runs Layers(const LiveSlice& slice) const;

  // What the files say about a key, if that can be had without waiting.
  [[nodiscard]] std::optional<table::Found> GetCached(FamilyIndex family,
                                                      const table::Probe& probe);
  // Likewise, on the terms of table::Run::Glance.
  [[nodiscard]] std::optional<table::Found> Glance(FamilyIndex family, const table::Probe& probe,
                                                   table::GlanceDepth depth) const;
  Task<Result<table::Found>> Get(FamilyIndex family, table::Probe probe);

  // Reads them into the cache side by side, unless the disk has too much of that to do.
  Task<> WarmTogether(std::span<const Forecast::Key> keys);
  // `key` must stay valid until the task ends.
  Task<Result<Place>> Locate(FamilyIndex family, std::string_view key,
                             Guess guess = Guess::kIfSafe);
  // These four are for the Editor's steps. The place's bounds are fit to take in the top by.
  Task<Result<Place>> Locate(SliceRef slice);
  // A new primary has no file open. This opens what Locate needs for these slices side by side, so
  // that a step does not wait for thousands in turn. Damage and errors are left for Locate to meet.
  Task<> OpenAhead(std::vector<SliceRef> slices);
  // For a step that finds slices by key, and has found so many. Once they are many, it opens all.
  // A pressed database does so at the first, since each search opens its files in turn.
  Task<> OpenAheadAfter(FamilyIndex family, std::size_t found);
  // Fails if the draft would make a slice reach into its neighbour, or lay strays bare.
  Task<Result<>> Commit(Draft draft);
  // Once Locate has returned for the slice, and until the next edit. A guessed bound may move up
  // during any wait, so bounds that must fit each other are taken with none between them.
  [[nodiscard]] Place PlaceOf(const SliceRef& slice) const;

  // Follows the manifest. Returns false if the edit did not change that.
  bool Apply(const Edit& edit, const Observer& observer);
  [[nodiscard]] Signal& edited() { return edited_; }

  // Whether it, or the slice before it, has top runs to take in. Its start must then be known.
  [[nodiscard]] bool OwesTopAtStart(const LiveSlice& slice) const;
  // As far as its runs and the next slice's are open.
  [[nodiscard]] bool HasStrays(const LiveSlice& slice) const;
  // Whether it must go through an Intake before keys can pass to it or from it.
  Task<Result<bool>> MustSettle(SliceRef slice) const;

 private:
  using RunsById = std::map<FileId, RunRef>;

  struct LiveFamily {
    std::vector<SliceRef> slices;
    Top top;
  };
  // The key's slice in a family that has some, or else one whose runs must be opened to find it.
  struct Route {
    const SliceRef& slice;
    bool arrived;
  };

  [[nodiscard]] Route Search(FamilyIndex family, std::string_view key) const;
  // Calls `ask` with the slice's layers until one knows of the key. Absent if one can't say at
  // once.
  std::optional<table::Found> AskLayers(const LiveSlice& slice, auto ask) const;
  // The nearest slice, from this one down, that is not blind; or else the first.
  [[nodiscard]] const SliceRef& Anchor(const LiveSlice& slice) const;
  // Whether guessing a blind slice's bound could send a key to the wrong runs.
  [[nodiscard]] bool MustNotGuess(const LiveSlice& blind) const;
  // Whether it is blind, and either it or the slice before may have strays.
  [[nodiscard]] bool MayHideStrays(const LiveSlice& slice) const;
  // The blind slice, if any, that must be opened before this one can answer for its keys.
  [[nodiscard]] SliceRef InTheWayOf(const SliceRef& slice) const;
  // It needs the anchor's runs to have been tried.
  [[nodiscard]] std::string StartOf(const LiveSlice& slice) const;
  [[nodiscard]] Result<> CheckNeighbours(const Draft& draft) const;
  [[nodiscard]] bool LeavesApart(const Change& change) const;

  [[nodiscard]] RunRef Adopt(const Run& record, RunsById& leaving);
  void Release(RunRef run, RunsById& leaving);
  void Apply(const Splice& splice, std::vector<SliceRef>& removed, std::vector<SliceRef>& changed);
  void Apply(const TopChange& change);
  void SetForeignBytes(LiveSlice& slice, std::uint64_t bytes);

  Task<Result<>> Warm(FamilyIndex family, std::string_view key, table::Warmth warmth);
  // Looks up again what was cached of the runs that have `left`.
  void RewarmSoon(FamilyIndex family, const RunsById& left);
  Task<> Rewarm(FamilyIndex family, std::shared_ptr<table::Run> old);

  const Context& context_;
  std::vector<LiveFamily> families_;
  std::uint64_t edits_;
  std::uint64_t size_bytes_ = 0;
  std::uint64_t foreign_bytes_ = 0;
  bool committing_ = false;
  RunsById arriving_;  // Already open, so that no read has to wait for a new run.
  Signal edited_;
  Scope rewarming_;
};

// Whether one of its runs is unreadable, and the others are open.
[[nodiscard]] bool IsBlind(const LiveSlice& slice);

}  // namespace neap::engine
