// engine/dead_space.h: finds the slices that are worth rewriting because so much of them is dead,
// and marks them for the Agenda.
//
// It looks when something was written, when the files changed, and when enough may have expired.
// So an idle database has no timer, unless its keys have times to live.
//
// A database that is written flat out is cut into many slices. Each rewrite then takes
// little room, and they free bytes evenly enough to pace writers by.
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <vector>

#include "base/sync.h"
#include "engine/context.h"
#include "engine/flusher.h"
#include "engine/reclaim_pace.h"
#include "engine/sampler.h"
#include "engine/tree.h"
#include "io/runtime.h"

namespace neap::engine {

class DeadSpace {
 public:
  // `marked` is told of each slice that it marks as wasteful.
  DeadSpace(Context& context, const Memtables& memtables, Tree& tree, Editor& editor,
            Drainer& drainer, Flusher& flusher, Orphans& orphans, Tree::Observer marked);

  void Start();
  void OnLogged(std::size_t bytes) { pace_.OnWrite(bytes); }
  void OnWrite();
  // A sample may err, so it looks again and again while a tenant is waiting for space.
  void OnRefusal();
  // A scan from `key` has gone past so many. Once scans have lost about the time that it takes to
  // be rid of them, the memtable is flushed and the slice rewritten, however little space that
  // frees.
  void OnDeadKeys(FamilyIndex family, std::string_view key, std::size_t count);
  // The files changed, or the quota did, or a disk filled up.
  void OnChange();

  // In the files, as of the last look. Zero for a database that is too small to look at.
  [[nodiscard]] std::uint64_t dead_bytes() const { return dead_bytes_; }
  [[nodiscard]] const ReclaimPace& pace() const { return pace_; }

 private:
  struct Marked {
    SliceRef slice;
    double live_bytes = 0;
  };

  // Whether writes are refused, or soon will be, for want of space.
  [[nodiscard]] bool Pressed() const;
  [[nodiscard]] bool WorthLooking() const;
  void LookWithin(Duration delay);
  // Not before `least`, and within a day, since the clock may step.
  void LookAt(Expiry time, Duration least);
  Task<> LookWhileWanted();
  Task<> Look();
  Task<> ChargeForDeadKeys(FamilyIndex family, std::string key);
  void SpareWhatWillLapse(std::vector<Fate>& dead, Expiry now) const;
  Task<> MarkWorst(std::vector<Fate> fates, double least_share);
  Task<> MarkInFlood(std::vector<Fate> fates);
  void KeepUpWithFlood();
  [[nodiscard]] std::uint64_t FloodCutBytes(bool overwritten) const;
  [[nodiscard]] bool HasRoomToMark();
  [[nodiscard]] bool HasRoomForOutput(const LiveSlice& slice) const;
  void Mark(const SliceRef& slice, double dead_share);
  // Forgets the marks that have been dealt with, and tells the pace of the rest.
  void CountMarks();
  [[nodiscard]] std::vector<SliceRef> AllSlices() const;

  Context& context_;
  const Memtables& memtables_;
  Tree& tree_;
  Editor& editor_;
  Drainer& drainer_;
  Flusher& flusher_;
  Tree::Observer marked_;
  Sampler sampler_;
  std::vector<Marked> wasteful_;  // Marked, and perhaps not yet rewritten.
  std::uint64_t dead_bytes_ = 0;
  ReclaimPace pace_;
  bool started_ = false;
  bool wanted_ = false;
  Uptime due_{};
  std::optional<Uptime> written_;
  std::uint64_t uncharged_dead_keys_ = 0;
  std::map<FileId, std::uint64_t> dead_keys_;  // That scans have met, by their slice's oldest run.
  io::Timer timer_;
  Scope scope_;
  Scope charging_;
};

}  // namespace neap::engine
