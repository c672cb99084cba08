// engine/shared.h: what all of a host's engines have in common.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <string_view>

#include "base/ids.h"
#include "engine/heavy_jobs.h"
#include "engine/memory_budget.h"
#include "engine/waitlist.h"
#include "files/file_store.h"
#include "io/runtime.h"
#include "pool/client.h"
#include "schedule/measures.h"
#include "schedule/pool_clock.h"
#include "table/cache.h"

namespace neap::engine {

// Totals since the host started.
struct Counters {
  std::uint64_t logged_bytes = 0;
  std::uint64_t transactions_rerun = 0;
  std::uint64_t writes_slowed = 0;
  std::uint64_t writes_refused = 0;

  std::uint64_t flushes = 0;
  std::uint64_t flush_failures = 0;
  std::uint64_t flush_output_bytes = 0;  // All the runs written on the host, so folds too.

  // Work caused by writes: merges, and rewrites of slices that outgrew their limit.
  std::uint64_t merges = 0;
  std::uint64_t merge_input_bytes = 0;
  std::uint64_t merge_output_bytes = 0;

  // Periodic rewrites and erasures.
  std::uint64_t rewrites = 0;
  std::uint64_t rewrite_input_bytes = 0;
  std::uint64_t rewrite_output_bytes = 0;

  std::uint64_t jobs_refused = 0;
  std::uint64_t jobs_failed = 0;

  double wasted_bytes = 0;  // Of periodic rewrites: see schedule::Waste.
};

// It must outlive the engines.
struct Shared {
  io::Runtime& runtime;
  files::FileStore& store;
  table::Cache& cache;
  pool::Client& pool;
  MemoryBudget memory{{}};
  // Holds back periodic rewrites. After changing it, call each engine's OnSettings.
  bool pool_paused = false;
  Instant pool_resumed{};  // When it was last unpaused.
  // Null without office hours. After changing it, call each engine's OnSettings too.
  std::shared_ptr<const schedule::PoolClock> pool_clock;
  std::uint64_t worker_bytes_per_s = 0;  // The cap, or zero. Likewise.
  schedule::SecondOpinion opinion;
  Waitlist waitlist;
  // Told of each periodic rewrite once it has committed. May be empty.
  std::function<void(DbId, std::string_view family, const schedule::Rewrite&)> on_rewrite;
  // Told of each job that the pool has finished. May be empty.
  std::function<void(DbId, std::uint64_t input_bytes)> on_job;
  // Asked to mend a database's collections after a salvage. It does not wait. May be empty.
  std::function<void(DbId)> mend;
  // Told of a partition whose outbox may have messages: as it starts, and as one is logged. It must
  // not use the engine from inside. May be empty.
  std::function<void(DbId)> on_outbox;
  Counters counters;
  std::size_t keys_warming = 0;  // See engine/warming.cc.
  // One for all of a host's folders.
  std::shared_ptr<HeavyJobs> heavy_jobs = std::make_shared<HeavyJobs>();
};

}  // namespace neap::engine
