// engine/drainer.h: brings the top runs down into the slices, oldest first and a few slices at a
// time, so that each slice gets one file for many flushes.
#pragma once

#include <cstddef>
#include <map>
#include <string>
#include <vector>

#include "base/sync.h"
#include "engine/context.h"
#include "engine/editor.h"
#include "engine/intake.h"
#include "engine/tree.h"
#include "io/runtime.h"

namespace neap::engine {

class Drainer {
 public:
  Drainer(const Context& context, Tree& tree, Editor& editor);

  // Whether a flush may add to the family's top.
  [[nodiscard]] bool HasRoom(FamilyIndex family) const;
  // A flush left the writes to this many of the family's slices in the top.
  void Owe(FamilyIndex family, std::size_t slices);
  // Call at the start, after each flush, and when the settings change.
  void Wake();

  // Makes all that is in the top now overdue.
  void DrainAll();
  // Why the last step failed. Empty if it did not.
  [[nodiscard]] const std::string& failure() const { return failure_; }

 private:
  // Whether the run must go now, when the top has `height` runs.
  [[nodiscard]] bool Overdue(const LiveTopRun& run, std::size_t height) const;
  [[nodiscard]] bool AnyOverdue() const;
  void SetAgeTimer();
  Task<> DrainWhileWanted();
  Task<Result<>> Step();
  Task<Result<>> Drain(FamilyIndex family, Intake& intake);
  // Adds the slices that have yet to take in a part of the run to `chosen`, until it has `most`.
  // Returns whether that was all of them.
  Task<Result<bool>> Choose(FamilyIndex family, const LiveTopRun& top, std::size_t most,
                            std::map<std::uint32_t, SliceRef>& chosen);

  const Context& context_;
  Tree& tree_;
  Editor& editor_;
  std::vector<std::size_t> owed_;  // For each family: slices to bring down in the next step.
  Instant aged_ = Instant::min();  // Runs with a floor up to this are overdue.
  bool wanted_ = false;
  std::string failure_;
  io::Timer timer_;
  Scope scope_;
};

}  // namespace neap::engine
