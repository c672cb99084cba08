// engine/salvager.h: gives up a file that is damaged on every replica, at an operator's word.
//
// Every key that can be read keeps its value, and every key that cannot becomes absent. No older
// value comes back to light: whatever the lost part may have hidden stays hidden.
#pragma once

#include <cstdint>
#include <span>

#include "engine/context.h"
#include "engine/editor.h"
#include "engine/report.h"
#include "engine/run_builder.h"
#include "engine/tree.h"

namespace neap::engine {

class Salvager {
 public:
  Salvager(const Context& context, Tree& tree, Editor& editor)
      : context_(context), tree_(tree), editor_(editor) {}

  // Replaces one of the files that lies on none of the others, if any is still in the manifest.
  Task<Result<Salvaged>> SalvageOne(std::span<const FileId> files);

 private:
  Task<Result<Salvaged>> SalvageInSlice(SliceRef slice, RunRef run);
  Task<Result<Salvaged>> SalvageInTop(FamilyIndex family, LiveTopRun top);
  Task<Result<>> Forsake(SliceRef slice);
  // A copy of its sound blocks. Null if that would hold nothing.
  Task<Result<RunRef>> Copy(FamilyIndex family, RunRef run, Instant floor, Salvaged& salvaged);
  // Adds a tombstone for each older key in the span that a read cannot get past the run to.
  Task<Result<>> HideOlder(FamilyIndex family, const RunRef& run, const table::BlockSpan& lost,
                           RunBuilder& builder);

  const Context& context_;
  Tree& tree_;
  Editor& editor_;
};

}  // namespace neap::engine
