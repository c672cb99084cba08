// engine/installer.h: puts the results of jobs into the manifest. Those that are ready together
// share one commit.
#pragma once

#include <cstdint>
#include <map>
#include <variant>
#include <vector>

#include "base/sync.h"
#include "engine/context.h"
#include "engine/tree.h"

namespace neap::engine {

struct Merged {
  SliceRef slice;
  Runs inputs;
  Runs outputs;  // One, or none if nothing was left.
};

// Its inputs are what the slices' reservations hold.
struct Rewritten {
  std::vector<SliceRef> slices;
  Runs outputs;                // In key order.
  schedule::SliceState state;  // Of the first.
  LogIndex ahead_index = 0;
};

class Installer {
 public:
  Installer(const Context& context, Tree& tree) : context_(context), tree_(tree) {}

  // The outputs must be open. Returns once they have committed, and fails if they never will.
  Task<Result<>> Install(std::variant<Merged, Rewritten> result);

 private:
  struct Waiting {
    std::variant<Merged, Rewritten> result;
    Promise<Result<>> done;
  };
  // For each family that a batch splits, the slice numbers in use.
  using Numbers = std::map<FamilyIndex, std::vector<std::uint32_t>>;

  Task<> InstallWaiting();
  // Those that are waiting, except any that must see what another does to the same slice.
  std::vector<Waiting> TakeBatch();
  Task<Result<Change>> Plan(const Merged& merged, Numbers& numbers);
  Task<Result<Change>> Plan(const Rewritten& rewritten, Numbers& numbers);
  std::vector<Stack> NewStacks(const Rewritten& rewritten, Numbers& numbers) const;
  Task<Result<>> Restack(Stack& stack, Runs newer, table::KeyRange bounds);

  const Context& context_;
  Tree& tree_;
  std::vector<Waiting> waiting_;
  Scope scope_;
};

}  // namespace neap::engine
