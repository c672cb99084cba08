// engine/flusher.h: moves the memtable into files: when it is large, when it is old, and on
// request.
#pragma once

#include <functional>
#include <string>
#include <vector>

#include "base/sync.h"
#include "engine/context.h"
#include "engine/engine.h"
#include "engine/memory_budget.h"
#include "engine/memtable.h"
#include "engine/tree.h"
#include "io/runtime.h"

namespace neap::engine {

// Removes from a slice's part of the memtable what its last rewrite has already taken in. Writing
// that again would bring back the names of deleted keys. The slice's runs must be open.
void ForgetRewritten(Excerpt& excerpt, const Stack& slice);

// A flush holds the manifest's lock from start to end. So no slice changes under it, and whoever
// else holds the lock finds no frozen memtable.
class Flusher {
 public:
  // `jobs_behind` tells whether due jobs are waiting for earlier ones to finish.
  Flusher(const Context& context, Memtables& memtables, Tree& tree,
          std::function<bool()> jobs_behind);

  void Start();
  // Call after each change to the memtables.
  void OnMemory();
  void OnSettings();

  // Flushes soon.
  void Request();
  Task<Result<>> Flush();
  Task<Result<Snapshot>> TakeSnapshot();

  [[nodiscard]] const MemoryBudget::Account& account() const { return account_; }
  // Why the last flush failed. Empty if it did not.
  [[nodiscard]] const std::string& failure() const { return failure_; }

 private:
  void SetAgeTimer();
  Task<> FlushWhileWanted();
  Task<> LetJobsCatchUp();
  Task<Result<>> FlushLocked();
  Task<Result<>> Write(LogIndex through);
  Task<Result<>> WriteAndShip(std::vector<Task<Result<>>> tasks,
                              const std::vector<Change>& changes);
  // Gives each slice that the frozen memtable touches in this family a task that adds its change.
  Task<Result<>> Distribute(FamilyIndex family, std::vector<Task<Result<>>>& tasks,
                            std::vector<Change>& changes);
  Task<Result<>> FlushSlice(FamilyIndex family, Place place, Excerpt excerpt,
                            std::vector<Change>& changes);
  // Makes the excerpt a slice of its own, after `previous`.
  Task<Result<>> AddSlice(SliceRef previous, Excerpt excerpt, std::vector<Change>& changes);
  Task<Result<>> StoreReserved(LiveSlice& slice, Runs& runs, Excerpt& excerpt);
  [[nodiscard]] Snapshot Capture() const;

  const Context& context_;
  Memtables& memtables_;
  Tree& tree_;
  std::function<bool()> jobs_behind_;
  MemoryBudget::Account account_;
  io::Timer timer_;
  bool started_ = false;
  bool wanted_ = false;
  bool hurried_ = false;  // The timer is set for a cleared family.
  Uptime jobs_turn_until_{};
  std::string failure_;
  std::vector<Promise<Result<>>> flush_waiters_;
  std::vector<Promise<Result<Snapshot>>> snapshot_waiters_;
  Scope scope_;
};

}  // namespace neap::engine
