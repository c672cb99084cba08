// engine/intake.h: one edit by which slices take in newer writes: all their part of the top, and
// perhaps their part of a memtable. Flushes, draining the top and readying a rewrite are all this.
//
// When a slice's bound moves up, the keys that it leaves pass to its neighbour. So that none of
// them is then taken from the top twice, or never, the neighbour takes in the top in the same edit.
// A slice that is added also loses its strays; see engine/tree.h.
#pragma once

#include <functional>
#include <map>
#include <set>
#include <vector>

#include "engine/context.h"
#include "engine/excerpt.h"
#include "engine/tree.h"

namespace neap::engine {

// Removes from a slice's part of the memtable what it has already taken in. Writing that again
// could bring back the names of purged keys.
void ForgetTaken(Excerpt& excerpt, const LiveSlice& slice, Expiry now);

// Use it within one of the Editor's steps.
class Intake {
 public:
  struct Options {
    bool fold = false;       // Small runs may be folded into the new ones.
    Instant oldest_write{};  // Of the memtable that the excerpts are from.
    // If it is a flush: its last entry, a time that no later entry is before, and any slice's part
    // of its writes.
    std::optional<LogIndex> flushed_index;
    Instant through{};
    std::function<Excerpt(const Place&)> part;
  };

  Intake(const Context& context, Tree& tree, Options options)
      : context_(context), tree_(tree), options_(std::move(options)) {}

  // A slice is added at most once. If its excerpt is no part of a flush, `ahead_index` is the last
  // entry that it accounts for.
  Task<Result<>> Add(SliceRef slice, Excerpt excerpt = {}, LogIndex ahead_index = 0);
  // Of a flush, to a family without slices.
  void AddFirst(FamilyIndex family, Excerpt excerpt);
  // Of a flush, for the slices that are not added.
  void AddTop(FamilyIndex family, Excerpt excerpt);
  // Every slice with a part of the oldest `count` top runs has taken it in, or has been added.
  void RetireTop(FamilyIndex family, std::size_t count);

  Task<Result<>> Commit();

 private:
  [[nodiscard]] LogIndex TopIndex(FamilyIndex family) const;
  [[nodiscard]] bool BeginsSlice(const Excerpt& excerpt, const LiveSlice& slice) const;
  [[nodiscard]] std::size_t CountFolded(const LiveSlice& slice, const Runs& runs) const;
  Task<Result<>> Settle(Place place, Excerpt excerpt, LogIndex ahead_index);
  // With no `previous` it is the family's first.
  Task<Result<>> Begin(FamilyIndex family, SliceRef previous, Excerpt excerpt);
  Task<Result<>> WriteTop(FamilyIndex family, Excerpt excerpt);

  const Context& context_;
  Tree& tree_;
  Options options_;
  std::set<const LiveSlice*> added_;
  std::set<FamilyIndex> topped_;
  std::vector<Task<Result<>>> tasks_;
  std::vector<SliceRef> heirs_;  // Those that may get keys from a neighbour.
  Draft draft_;
};

}  // namespace neap::engine
