// engine/view.h: the start of a key range at one moment: excerpts of the memtables over the runs of
// one slice. Later writes and edits do not change it.
#pragma once

#include <absl/functional/function_ref.h>

#include <cstddef>
#include <initializer_list>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "engine/excerpt.h"
#include "engine/memtable.h"
#include "engine/transaction.h"
#include "engine/tree.h"

namespace neap::engine {

class View {
 public:
  // Returns whether to go on.
  using Visitor = absl::FunctionRef<bool(const table::Entry&)>;

  // `place` is where the range starts. The memtables come newest first, and may be null. Unless
  // `visible` is null, it hides the keys of all other slots.
  View(FamilyIndex family, KeyRange range, const Tree& tree, const Place& place,
       std::initializer_list<std::shared_ptr<Memtable>> memtables, FamilyKeys::Limits limits,
       const SlotSet* visible);
  // The runs speak for the keys before `end`, and their slice is purged through that time.
  View(FamilyIndex family, KeyRange range, Runs runs, Instant purged_through,
       const std::optional<std::string>& end,
       std::initializer_list<std::shared_ptr<Memtable>> memtables, FamilyKeys::Limits limits,
       const SlotSet* visible);

  [[nodiscard]] FamilyIndex family() const { return family_; }
  [[nodiscard]] const std::string& start() const { return start_; }
  // Just after the last key that it has visited.
  [[nodiscard]] const std::string& position() const { return rest_.start; }
  [[nodiscard]] LogIndex newest_index() const;
  [[nodiscard]] std::size_t visits_left() const { return visits_left_; }
  // Of what it has copied from the memtables.
  [[nodiscard]] std::size_t memory_bytes() const;

  // Visits its values in order, expired ones too. Returns where to go on, unless that was all of
  // the range.
  Task<Result<std::optional<std::string>>> Walk(Contents contents, Meter& meter, Visitor visit);
  // The counts of its one run, if it is exactly that. Otherwise null.
  [[nodiscard]] const table::Counts* WholeRun(const Context& context) const;
  // Where to go on after all of it.
  [[nodiscard]] std::optional<std::string> Beyond() const;

 private:
  struct Unflushed {
    Excerpt excerpt;
    table::RangeSet deleted;
  };

  void StopAt(const std::optional<std::string>& key);
  // Moves the start of `rest_` along as it goes. Returns whether it reached the end.
  Task<Result<bool>> Advance(Contents contents, Meter& meter, Visitor visit);

  FamilyIndex family_;
  std::string start_;
  KeyRange rest_;
  bool cut_short_ = false;  // Whether `rest_` ends before the range that was asked for.
  std::size_t visits_left_;
  std::size_t wanted_values_;
  std::vector<Unflushed> unflushed_;
  Runs runs_;
  Instant purged_through_;
  const SlotSet* visible_;
};

}  // namespace neap::engine
