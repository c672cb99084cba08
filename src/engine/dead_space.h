// engine/dead_space.h: finds the slices that are worth rewriting because so much of them is dead,
// and marks them for the Agenda.
//
// It looks when something was written, when the files changed, and when enough may have expired.
// So an idle database has no timer, unless its keys have times to live.
#pragma once

#include <cstdint>
#include <functional>
#include <vector>

#include "base/sync.h"
#include "engine/context.h"
#include "engine/flusher.h"
#include "engine/sampler.h"
#include "engine/tree.h"
#include "io/runtime.h"

namespace neap::engine {

class DeadSpace {
 public:
  // `marked` is told of each slice that it marks as wasteful.
  DeadSpace(const Context& context, const Memtables& memtables, Tree& tree, Editor& editor,
            Drainer& drainer, Flusher& flusher, Orphans& orphans, Tree::Observer marked);

  void Start();
  void OnWrite();
  // A sample may err, so it looks again and again while a tenant is waiting for space.
  void OnRefusal();
  // The files changed, or the quota did, or a disk filled up.
  void OnChange();

  // In the files, as of the last look. Zero for a database that is too small to look at.
  [[nodiscard]] std::uint64_t dead_bytes() const { return dead_bytes_; }
  // Above zero while overwrites outrun the pool's reclaiming. See Throttle.
  [[nodiscard]] double Pressure() const;

 private:
  // Whether writes are refused, or soon will be, for want of space.
  [[nodiscard]] bool Pressed() const;
  [[nodiscard]] bool WorthLooking() const;
  void LookWithin(Duration delay);
  // Not before `least`, and within a day, since the clock may step.
  void LookAt(Expiry time, Duration least);
  Task<> LookWhileWanted();
  Task<> Look();
  void SpareWhatWillLapse(std::vector<Fate>& dead, Expiry now) const;
  Task<> MarkWorst(std::vector<Fate> fates, double least_share);
  [[nodiscard]] std::vector<SliceRef> AllSlices() const;

  const Context& context_;
  Tree& tree_;
  Editor& editor_;
  Drainer& drainer_;
  Flusher& flusher_;
  Tree::Observer marked_;
  Sampler sampler_;
  std::vector<SliceRef> wasteful_;  // Marked, and perhaps not yet rewritten.
  std::uint64_t dead_bytes_ = 0;
  double replaced_share_ = 0;  // Of the files, deleted or overwritten, as of the last look.
  std::uint64_t least_bytes_ = UINT64_MAX;  // That they have held since little was.
  bool started_ = false;
  bool wanted_ = false;
  Uptime due_{};
  std::optional<Uptime> written_;
  io::Timer timer_;
  Scope scope_;
};

}  // namespace neap::engine
