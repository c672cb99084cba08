// engine/agenda.h: when each of a database's merges and rewrites is tried.
//
// Nothing here is stored or can be lost: what is due follows from the slices' state, and is worked
// out again for a slice whenever that changes.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "engine/context.h"
#include "engine/editor.h"
#include "engine/jobs.h"
#include "engine/report.h"
#include "engine/tree.h"
#include "io/runtime.h"
#include "schedule/attendance.h"
#include "schedule/backoff.h"

namespace neap::engine {

class Agenda {
 public:
  Agenda(const Context& context, Tree& tree, Editor& editor, Jobs& jobs);

  void Start();
  void OnSettings();
  // A slice changed, came or went.
  void OnSlice(const SliceRef& slice);
  // What the schedule stores for the whole database changed.
  void OnSchedule();

  // The runs in the tallest slice, if that is taller than the merge policy wants. Otherwise zero.
  [[nodiscard]] std::size_t tallest_pile() const { return piles_.empty() ? 0 : *piles_.rbegin(); }
  // Why the last merge or split failed. Empty if it did not.
  [[nodiscard]] const std::string& merge_failure() const { return merge_failure_; }
  // It has yet to store how it will catch up.
  [[nodiscard]] bool resuming() const { return resuming_ > 0; }
  [[nodiscard]] const std::string& rewrite_failure() const { return rewrite_failure_; }
  // When the slice is next to be rewritten.
  [[nodiscard]] Instant NextRewrite(const LiveSlice& slice) const;
  // Fills in the jobs that are running, and `why_waiting`.
  void Describe(EngineReport& report) const;

 private:
  // Each has its own bound on jobs at once, so none starves another. The most urgent come first.
  enum Lane : std::uint8_t { kSplit, kPeriodic, kErasure, kMerge, kLanes };

  struct Retry {
    Ask ask;
    schedule::Backoff backoff;
    std::unique_ptr<io::Timer> rest;
  };
  struct Entry {
    SliceRef slice;
    std::array<std::optional<Instant>, kLanes> due;  // Its place in each queue.
    std::array<std::unique_ptr<Retry>, kLanes> retries;
    // These two are as of when it was last rewritten, or first seen.
    Duration clock_offset{};
    std::uint64_t known_bytes = 0;
    std::size_t pile = 0;
    std::unique_ptr<Waitlist::Place> place;  // While it waits for a turn in a catch-up,
    bool called = false;                     // unless it was called forward.
    bool rewriting = false;
    bool taking_merge = false;  // A merge has begun, and has yet to mark its inputs.
  };
  // A family and a slice's number in it.
  using SliceId = std::pair<FamilyIndex, std::uint32_t>;

  Task<> Resume(schedule::Absence absence);
  [[nodiscard]] schedule::DatabaseState PlanReturn(const schedule::Absence& absence) const;
  void WatchClock(Instant now);
  // Returns whether what slices are cut by has changed.
  bool Resize();
  void ReviewAll();
  void Review(Entry& entry);
  void Enlist(Entry& entry);
  [[nodiscard]] std::optional<Instant> Due(const Entry& entry, Lane lane) const;
  [[nodiscard]] Instant Trigger(const LiveSlice& slice) const;
  [[nodiscard]] bool Oversize(const LiveSlice& slice) const;
  [[nodiscard]] bool Untried(const Entry& entry) const;
  [[nodiscard]] std::optional<Instant> SplitForSlowdown(const Entry& entry) const;
  [[nodiscard]] Instant PurgedWithNoJob(const LiveSlice& slice) const;
  [[nodiscard]] bool OnlyHinders(const LiveSlice& slice, RunSpan inputs) const;
  // Null if the slice has gone.
  [[nodiscard]] Entry* Find(const LiveSlice& slice);

  [[nodiscard]] bool HeldBack(Lane lane) const;
  void Wake();
  void Dispatch();
  void Begin(Entry& entry, Lane lane, Instant now);
  [[nodiscard]] std::vector<SliceRef> WithSmallNeighbours(const SliceRef& slice, Instant now);
  Task<> Merge(SliceRef slice, Ask ask);
  Task<> Rewrite(SliceRef due, std::vector<SliceRef> slices, Lane lane, Ask ask);
  void End(const SliceRef& slice, Lane lane, Ask ask, const Result<>& result);
  Duration OnRefusal(const LiveSlice& slice);

  const Context& context_;
  Tree& tree_;
  Editor& editor_;
  Jobs& jobs_;
  bool started_ = false;
  std::optional<Settings> reviewed_;  // As of the last ReviewAll.
  schedule::Attendance attendance_;
  Instant returned_{};   // When it started, or its last absence ended.
  bool paused_ = false;  // The pool, as of the last OnSettings.
  // The database's time less this host's uptime. It falls while that time stands still.
  Duration clock_offset_{};
  schedule::JobSize size_;                                 // As of the last Resize.
  std::shared_ptr<const schedule::PoolClock> pool_clock_;  // As of the last OnSettings.
  std::size_t resuming_ = 0;
  std::map<SliceId, Entry> entries_;
  std::array<std::set<std::pair<Instant, SliceId>>, kLanes> queues_;
  std::array<std::size_t, kLanes> running_{};
  std::multiset<std::size_t> piles_;
  std::string merge_failure_;
  std::string rewrite_failure_;
  bool awake_ = false;  // The timer is set to go off at once.
  io::Timer timer_;
  Scope scope_;
};

}  // namespace neap::engine
