// engine/engine.h: one database, on its primary. docs/engine.md explains how it works.
#pragma once

#include <absl/functional/function_ref.h>

#include <cstddef>
#include <functional>
#include <memory>
#include <vector>

#include "base/bytes.h"
#include "base/ids.h"
#include "base/result.h"
#include "base/sync.h"
#include "base/task.h"
#include "engine/journal.h"
#include "engine/manifest.h"
#include "engine/report.h"
#include "engine/settings.h"
#include "engine/shared.h"
#include "engine/time_check.h"
#include "engine/transaction.h"

namespace neap::engine {

class LinesCopy;
struct LinesUpdate;
class Memtable;

// Has the first word on when a write runs, and the last on whether it is logged.
class Fence {
 public:
  // What it must wait for before it is run. Null once there is nothing.
  [[nodiscard]] virtual Signal* Obstacle() = 0;
  // At the moment that its writes would be logged.
  [[nodiscard]] virtual Result<> Pass() = 0;
  // It has passed, and its writes are the next to be logged.
  virtual void OnLogging() = 0;
  // It has its place in the order of writes, though its reply may have to wait.
  virtual void OnOrdered() = 0;
  // It is a blocked client's try that found nothing, and will be run again as the next try of the
  // wait with that Vigil::since. See engine/demand.h.
  virtual void OnStay(Instant since) = 0;

 protected:
  ~Fence() = default;
};

// What a transaction may do.
struct Intent {
  bool writes = false;
  bool grows = false;  // It may store more, so Settings::max_bytes applies.
  Fence* fence = nullptr;
  Meter* meter = &Meter::Unlimited();
  bool upkeep = false;         // It is no tenant's, and neither a quota nor a full disk refuses it.
  std::size_t size_bytes = 0;  // Of the request. It is known by this if it is sent again.
  TimeCheck* time_check = nullptr;
  bool forwarded = false;  // Its client is connected to another host.
};

// One moment of a database, all of it in files.
struct Snapshot {
  Manifest manifest;
  std::vector<files::FileRef> files;  // They stay on disk while this lives.
};

// Puts together as much of a file as any replica has. Null if none has a byte of it.
using Mend = std::function<Task<Result<files::FileRef>>(FileInfo)>;

// Cancel every task that is in one of its calls before destroying it.
class Engine {
 public:
  using Body = absl::FunctionRef<Task<Result<>>(Transaction&)>;

  // It keeps the references.
  Engine(Shared& shared, DbId db, const Settings& settings, const Manifest& manifest,
         Journal& journal);
  ~Engine();

  // Once every inherited edit has been applied, add each entry of writes after the manifest's
  // `flushed_index` to a new memtable, on any thread, and have that adopted.
  [[nodiscard]] std::shared_ptr<Memtable> NewMemtable() const;
  void Adopt(Memtable&& replayed);
  // Unless the copy of the lines is complete: for each of those entries that put a collection
  // within kPrecedence of the last, in order.
  void InheritTurns(std::string_view writes);
  // As it begins or goes on to serve, and before it turns requests away. See engine/sleepers.h.
  void TakeUpLines(LinesCopy& copy);
  void PutDownLines();
  // Comes after Adopt. The database is back in service: flushes and jobs may begin.
  void Start();
  // In place of Start, for an engine that only turns replayed writes into files.
  void StartFlushing();
  // Right after each Apply to the manifest, before Start too.
  void OnEdit(const Edit& edit);
  // The Settings changed, or Shared::pool_paused did.
  void OnSettings();
  // A follower's disk has filled up.
  void OnShortOfSpace();
  // Whether its last flush or its last rewrite failed.
  [[nodiscard]] bool failing() const;

  // Runs `body`, again if it has to, and logs its writes. Returns the entry that must commit before
  // the result is told; zero if there is none. It does not suspend after logging, and after a
  // failure nothing was logged: kUnavailable if the writer has to back off, kInvalid past
  // Settings::max_bytes, or else the body's own error.
  Task<Result<LogIndex>> Transact(Intent intent, Body body);

  // As Transact, for a body that only reads, on the terms of engine/glance.h. Absent if it gave up.
  [[nodiscard]] std::optional<LogIndex> Glance(GlanceDepth depth,
                                               absl::FunctionRef<std::optional<Instant>()> clock,
                                               Body body) const;

  // Once it succeeds, the manifest's `flushed_index` covers every entry logged before the call.
  // Concurrent calls share the work, and cancelling one does not stop it.
  Task<Result<>> Flush();
  // Flushes, and returns a moment during the call.
  Task<Result<Snapshot>> TakeSnapshot();
  // No transaction logs a write while the permit lives, which must not be longer than the engine.
  Task<Semaphore::Permit> HoldWrites();
  // Gives up the slots, unless it has already, and returns a moment after that. It keeps their keys
  // until Settings::first_slots has none of them.
  Task<Result<Snapshot>> Cede(Cession cession);
  [[nodiscard]] bool ceding() const;
  // Who waited for those slots' keys. Absent if it was another primary that gave them up.
  [[nodiscard]] std::optional<LinesUpdate> ceded_lines() const;
  // Gives up what cannot be read of one of these files, once it has been mended. Call it until it
  // finds none. With no `mend`, there is no other copy.
  Task<Result<Salvaged>> Salvage(std::vector<FileId> files, Mend mend = nullptr);

  // Of unflushed writes.
  [[nodiscard]] std::size_t memory_bytes() const;
  // Whether it is slowing writers.
  [[nodiscard]] bool throttled() const;
  // These two visit every slice.
  [[nodiscard]] EngineReport Report() const;
  // Supposes that the pool refuses nothing, and that no more is written.
  [[nodiscard]] std::vector<Upcoming> Forecast(Duration ahead) const;

 private:
  struct Parts;
  std::unique_ptr<Parts> parts_;
};

}  // namespace neap::engine
