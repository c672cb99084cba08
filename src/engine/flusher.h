// engine/flusher.h: moves the memtable into files: when it is large, when it is old, and on
// request.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "base/sync.h"
#include "engine/context.h"
#include "engine/drainer.h"
#include "engine/editor.h"
#include "engine/engine.h"
#include "engine/intake.h"
#include "engine/memory_budget.h"
#include "engine/memtable.h"
#include "engine/tree.h"
#include "io/runtime.h"

namespace neap::engine {

class Flusher {
 public:
  Flusher(const Context& context, Memtables& memtables, Tree& tree, Editor& editor,
          Drainer& drainer);

  void Start();
  // Call after each change to the memtables.
  void OnMemory();
  void OnSettings();

  // Flushes soon.
  void Request();
  Task<Result<>> Flush();
  Task<Result<Snapshot>> TakeSnapshot();
  // No other edit comes between `first` and the flush.
  Task<Result<Snapshot>> TakeSnapshotAfter(Editor::Step first);

  [[nodiscard]] const MemoryBudget::Account& account() const { return account_; }
  [[nodiscard]] MemoryBudget::Account& account() { return account_; }
  // In memtables: the unflushed writes, less as much of the running flush as it should have done by
  // now. It does not jump when a flush ends. Zero if there is no flush to judge by.
  [[nodiscard]] double Backlog() const;
  // Why the last flush failed. Empty if it did not.
  [[nodiscard]] const std::string& failure() const { return failure_; }

 private:
  void SetAgeTimer();
  Task<> FlushWhileWanted();
  Task<Result<>> Step();
  Task<Result<>> StepAfter(Editor::Step first, Promise<Result<Snapshot>> snapshot);
  Task<> Thaw();
  Task<Result<>> Write(LogIndex through);
  // Shares out one family's writes between its slices and its top. Returns how many slices' parts
  // it left in the top.
  Task<Result<std::size_t>> Distribute(FamilyIndex family, std::shared_ptr<const Excerpt> all,
                                       Intake& intake);
  Task<std::shared_ptr<const Excerpt>> Sort(FamilyIndex family);
  [[nodiscard]] Snapshot Capture() const;

  const Context& context_;
  Memtables& memtables_;
  Tree& tree_;
  Editor& editor_;
  Drainer& drainer_;
  MemoryBudget::Account account_;
  io::Timer timer_;
  bool started_ = false;
  bool wanted_ = false;
  bool hurried_ = false;  // The timer is set for a cleared family.
  std::string failure_;
  Uptime began_;
  double bytes_per_s_ = 0;  // Of memtable, in the last few full flushes.
  std::vector<Promise<Result<>>> flush_waiters_;
  std::vector<Promise<Result<Snapshot>>> snapshot_waiters_;
  Scope scope_;
};

}  // namespace neap::engine
