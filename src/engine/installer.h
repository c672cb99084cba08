// engine/installer.h: works out what the results of jobs change in the manifest.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <span>
#include <variant>
#include <vector>

#include "engine/context.h"
#include "engine/tree.h"

namespace neap::engine {

// Adjacent runs of one slice, and what takes their place.
struct Merged {
  SliceRef slice;
  Runs inputs;
  Runs outputs;  // One, or none if nothing was left.
  // If the rewrite that has reserved the slice purged these first: what that makes true of it.
  std::optional<Instant> purged_through;
};

struct Rewritten {
  std::vector<SliceRef> slices;
  Runs inputs;                 // They are reserved.
  Runs outputs;                // In key order.
  schedule::SliceState state;  // Of the first.
  LogIndex ahead_index = 0;
  // Each output, beneath its part of any later runs that have been cut already. There is always one
  // stack, if only for those.
  std::vector<Runs> stacks;
  std::size_t kept_slots = kHashSlots;  // How many the outputs have the keys of.
};

// The runs that were flushed onto a rewrite's slices while it ran, and are not among its inputs.
[[nodiscard]] Runs Latecomers(const Rewritten& rewritten);
[[nodiscard]] bool MustBeCut(const Runs& late, const Rewritten& rewritten);
// The stacks, each with its part of `late` on top as one run.
Task<Result<std::vector<Runs>>> CutOnto(const Context& context, Runs late,
                                        const Rewritten& rewritten);

using Finished = std::variant<Merged, Rewritten>;

[[nodiscard]] std::span<const SliceRef> SlicesOf(const Finished& result);
// Its slices and their neighbours, if a bound between them may move.
[[nodiscard]] std::vector<SliceRef> SlicesThatTradeKeys(const Tree& tree, const Finished& result);

// For one edit.
class Installer {
 public:
  Installer(const Context& context, const Tree& tree) : context_(context), tree_(tree) {}

  // Fails if the result has been overtaken. No two results may be of the same slice.
  Task<Result<Change>> Plan(const Finished& result);

 private:
  Task<Result<Change>> PlanRewrite(const Rewritten& rewritten);
  std::vector<Stack> NewStacks(const Rewritten& rewritten, std::vector<Runs> runs,
                               std::optional<Expiry> gone_by);

  const Context& context_;
  const Tree& tree_;
  // For each family that the edit splits, the slice numbers in use.
  std::map<FamilyIndex, std::vector<schedule::SliceState>> states_;
};

}  // namespace neap::engine
