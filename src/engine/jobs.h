// engine/jobs.h: one attempt at a merge or a rewrite: take the inputs, ask the pool, install the
// result. When to try, and to try again, is up to the Agenda.
#pragma once

#include <cstdint>
#include <vector>

#include "engine/context.h"
#include "engine/editor.h"
#include "engine/flusher.h"
#include "engine/memtable.h"
#include "engine/orphans.h"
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
  Jobs(Context& context, const Memtables& memtables, Tree& tree, Editor& editor, Flusher& flusher,
       Orphans& orphans);

  // The runs that should be merged now, if any.
  [[nodiscard]] Runs MergeInputs(const LiveSlice& slice) const;
  // Merges whichever runs the policy picks, if any, and calls `on_taken` once it has marked them.
  Task<Result<>> Merge(SliceRef slice, Ask ask, std::function<void()> on_taken);
  // Rewrites adjacent slices, which no other rewrite may have, into as many as their keys need. It
  // leaves out any that have gone since.
  Task<Result<>> Rewrite(std::vector<SliceRef> slices, schedule::Cause cause, Ask ask);

  // When a slice that had been put off past its deadline was last rewritten.
  [[nodiscard]] std::optional<Instant> caught_up() const { return caught_up_; }
  // Whether the last rewrite spent longer waiting for the editor than in the pool, or any lately
  // spent too long.
  [[nodiscard]] bool slowed_by_edits() const { return slowed_by_edits_ || context_.Pressed(); }

 private:
  struct Done {
    Runs outputs;
    schedule::Load load;
    std::shared_ptr<pool::Ledger::Tab> tab;  // Unless the inputs lapsed.
  };

  Task<Result<>> MergeInPool(SliceRef slice, Runs inputs, Ask ask);
  // A burst of writes may have made a rewrite too long for its deadline. If one of only the older
  // runs would be in time, this is how many of the newest it leaves out.
  [[nodiscard]] std::optional<std::size_t> RunsToLeaveOut(const Reservation& reservation) const;
  // Purges the slice through the time when the burst began.
  Task<Result<>> PurgeOlderRuns(Reservation& reservation, std::size_t newer);
  // `searched` is how long it looked for orphans in them. That counts as a part of their job.
  Task<Result<std::unique_ptr<Reservation>>> Reserve(const std::vector<SliceRef>& slices,
                                                     schedule::Cause cause, Duration& searched);
  Task<Result<std::unique_ptr<Reservation>>> ReserveNow(const std::vector<SliceRef>& slices,
                                                        schedule::Cause cause, Duration& searched);
  [[nodiscard]] schedule::Advice Heed(const schedule::Advice& given,
                                      const schedule::Adviser::Job& job) const;
  [[nodiscard]] schedule::Claim ClaimFor(schedule::Share share, Instant due) const;
  // It gives the job up as soon as one of its inputs has left the manifest.
  Task<Result<Done>> RunInPool(pool::Job job, const Runs& inputs, SliceRef last,
                               Duration searched = {});
  Task<Result<Done>> AwaitLoss(Runs inputs);
  // Ends with no outputs once all of the inputs have expired, and the last is its slice's oldest.
  Task<Result<Done>> AwaitLapse(Runs inputs, SliceRef last);
  void Tell(FamilyIndex family, const Reservation& reservation, Ask ask, bool lapsed);
  Task<Result<Done>> AwaitOutputs(pool::Job job, Runs inputs, Duration searched);
  void Measure(std::uint64_t bytes, schedule::Timing timing);

  Context& context_;
  const Memtables& memtables_;
  Tree& tree_;
  Editor& editor_;
  Flusher& flusher_;
  Orphans& orphans_;
  std::optional<Instant> caught_up_;
  std::uint64_t bytes_per_s_ = context_.job_bytes_per_s;  // The context's follows it in steps.
  bool slowed_by_edits_ = false;
};

}  // namespace neap::engine
