// engine/jobs.h: one attempt at a merge or a rewrite: take the inputs, ask the pool, install the
// result. When to try, and to try again, is up to the Agenda.
#pragma once

#include <cstdint>
#include <vector>

#include "engine/context.h"
#include "engine/flusher.h"
#include "engine/installer.h"
#include "engine/memtable.h"
#include "engine/tree.h"
#include "pool/job.h"
#include "schedule/steering.h"

namespace neap::engine {

// The same for all of one job's attempts.
struct Ask {
  Instant first{};
  std::uint32_t refusals = 0;  // Failed attempts too.
};

class Jobs {
 public:
  Jobs(const Context& context, Memtables& memtables, Tree& tree, Flusher& flusher);

  // Merges whichever runs the policy picks, if any, and calls `on_taken` once it has marked them.
  Task<Result<>> Merge(SliceRef slice, Ask ask, std::function<void()> on_taken);
  // Rewrites adjacent slices, which no other rewrite may have, into as many as their keys need. It
  // leaves out any that have gone since.
  Task<Result<>> Rewrite(std::vector<SliceRef> slices, schedule::Cause cause, Ask ask);

 private:
  // A slice as a rewrite found it.
  struct Before {
    schedule::SliceState state;
    std::uint64_t bytes = 0;
  };
  struct Taken {
    pool::Job job;
    std::vector<Before> before;
    Instant time{};
    LogIndex index = 0;
  };
  struct Done {
    Runs outputs;
    schedule::Load load;
  };

  Task<Result<>> MergeInPool(SliceRef slice, Runs inputs, Ask ask);
  Task<Result<Taken>> Reserve(std::vector<SliceRef>& slices);
  // Returns nothing if the slices have more than `most_keys` unflushed.
  Task<Result<std::optional<Taken>>> ReserveLocked(std::vector<SliceRef>& slices,
                                                   std::size_t most_keys);
  Task<Result<>> RewriteReserved(std::vector<SliceRef>& slices, schedule::Cause cause, Ask ask);
  [[nodiscard]] schedule::Claim ClaimFor(schedule::Share share, Instant due) const;
  Task<Result<Done>> RunInPool(pool::Job job);
  void Tell(FamilyIndex family, const Taken& taken, Ask ask) const;

  const Context& context_;
  Memtables& memtables_;
  Tree& tree_;
  Flusher& flusher_;
  Installer installer_;
};

}  // namespace neap::engine
