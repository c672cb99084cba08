// pool/job.h: what a host asks of the pool, and what it gets back.
#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "base/ids.h"
#include "base/time.h"
#include "files/file_store.h"
#include "pool/ledger.h"
#include "schedule/admission.h"
#include "schedule/job_size.h"
#include "table/compaction.h"

namespace neap::pool {

// An engine's is always a StoredSource, of a file that every replica has.
using Input = table::Input;

struct Job {
  [[nodiscard]] std::uint64_t InputBytes() const {
    std::uint64_t bytes = 0;
    for (const auto& inputs : slices) {
      for (const Input& input : inputs) bytes += input.source->size_bytes();
    }
    return bytes;
  }

  schedule::Claim claim;  // Its tenant owns the outputs.
  table::Plan plan;
  // Each slice's runs, newest first. Only a rewrite may have several slices, in key order.
  std::vector<std::vector<Input>> slices;
  Instant floor{};  // For the outputs; see files::FileStore.
  Reason reason;
  // When a rewrite's lateness began to count, or will. From then on it is paced less and less.
  std::optional<Uptime> behind;
};

struct Output {
  files::FileRef file;  // Durable on this host.
  FileInfo info;
  table::Counts counts;
  // While this is held, other replicas that fetch the file make it from their own inputs.
  std::shared_ptr<const files::Recipe> recipe;
};

struct Outcome {
  bool refused = false;
  schedule::Load load;  // Of the worker that did the job, or the least of those that refused.
  std::vector<Output> outputs;       // In key order.
  std::shared_ptr<Ledger::Tab> tab;  // Unless it was refused. Keep it once the output is in use.
  // See Offer::Reply.
  double occupancy = 0;
  std::optional<double> bytes_per_s;
  schedule::Timing timing;
};

}  // namespace neap::pool
