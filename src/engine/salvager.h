// engine/salvager.h: gives up a file that is damaged on every replica, at an operator's word.
//
// Every key that can be read keeps its value, and every key that cannot becomes absent. No older
// value comes back to light: whatever the lost part may have hidden stays hidden.
//
// Each step needs only what earlier steps have made readable. First come the runs of slices that
// can be opened, oldest first, which move no bound. Then the top runs, oldest first. Last come the
// blind slices, whose neighbours must take in the top.
#pragma once

#include <cstdint>
#include <set>
#include <span>
#include <utility>
#include <vector>

#include "engine/context.h"
#include "engine/editor.h"
#include "engine/engine.h"
#include "engine/report.h"
#include "engine/run_builder.h"
#include "engine/tree.h"

namespace neap::engine {

class Salvager {
 public:
  Salvager(const Context& context, Tree& tree, Editor& editor)
      : context_(context), tree_(tree), editor_(editor) {}

  // Replaces one of the files, or a few that must go together, if any is still in the manifest and
  // still damaged once `mend` has had it.
  Task<Result<Salvaged>> SalvageOne(std::span<const FileId> files, const Mend& mend);
  [[nodiscard]] bool busy() const { return steps_ > 0; }

 private:
  using Lost = std::set<RunRef>;

  Task<Result<Salvaged>> Step(std::span<const FileId> files, const Mend& mend);
  Task<Result<Lost>> FindLost(FamilyIndex family, std::span<const FileId> files, const Mend& mend);
  Task<> EndRewrites(const Runs& lost);
  Task<Result<Salvaged>> SalvageInSlice(SliceRef slice, RunRef run, const Lost& lost);
  Task<Result<Salvaged>> SalvageInTop(FamilyIndex family, LiveTopRun top, const Lost& lost);
  Task<Result<Salvaged>> SalvageBlind(std::vector<SliceRef> blind, const Lost& lost);
  Task<Result<>> Forsake(std::vector<SliceRef> slices);

  // One run, as it is being replaced.
  struct Copying {
    FamilyIndex family = 0;
    RunRef run;
    SliceRef slice;  // Null for a top run.
    const Lost& lost;
    Salvaged salvaged{.files = 1};
  };
  // A copy of its sound blocks. Null if that would hold nothing.
  Task<Result<RunRef>> Copy(Copying& copying, Instant floor);
  // Adds a tombstone for each older key in the span that a read cannot get past the run to.
  // `filtered` is whether the span's index page is sound.
  Task<Result<>> HideOlder(Copying& copying, table::KeyRange span, bool filtered,
                           RunBuilder& builder);
  // The runs beneath it that speak for the first keys of the span, and where those keys end.
  Task<Result<std::pair<Runs, table::KeyRange>>> Beneath(const Copying& copying,
                                                         table::KeyRange span);

  const Context& context_;
  Tree& tree_;
  Editor& editor_;
  std::size_t steps_ = 0;            // Under way.
  std::set<FileId> mended_;          // By this salvage, as far as they could be.
  std::vector<SliceRef> condemned_;  // By this step.
};

}  // namespace neap::engine
