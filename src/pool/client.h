// pool/client.h: a host's side of the pool. It makes one attempt at one job; retrying is up to the
// caller.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <vector>

#include "base/ids.h"
#include "base/result.h"
#include "base/task.h"
#include "io/network.h"
#include "io/runtime.h"
#include "schedule/admission.h"
#include "storage/file_store.h"
#include "table/plan.h"
#include "table/source.h"
#include "table/summary.h"

namespace neap::pool {

struct Input {
  std::shared_ptr<table::Source> source;  // A StoredSource or a table::MemorySource.
  std::uint64_t checksum = 0;             // Checksum() of all its bytes.
};

struct Job {
  schedule::Claim claim;  // Its tenant owns the outputs.
  table::Plan plan;
  // Each slice's runs, newest first. Only a rewrite may have several slices, in key order.
  std::vector<std::vector<Input>> slices;
  Instant floor{};  // For the outputs; see storage::FileStore.
};

struct Output {
  storage::FileRef file;  // Durable on this host.
  FileInfo info;
  table::Counts counts;
};

struct Outcome {
  bool refused = false;
  schedule::Load load;  // Of the worker that did the job, or the least of those that refused.
  std::vector<Output> outputs;  // In key order.
};

// It must outlive its jobs.
class Client {
 public:
  // The pool's addresses now.
  using Workers = std::function<const std::vector<Address>&()>;

  Client(io::Runtime& runtime, io::Network& network, storage::FileStore& store, Workers workers);

  // Offers the job to a couple of workers picked at random, one after the other. It calls
  // `on_start`, if given, when one begins the work. Fails with
  // - kUnavailable if no worker could be reached, or the one that took the job died, stalled or
  //   was cut off;
  // - kDamaged if an input is, which its source has then been told;
  // - this host's own error if it could not read an input or store an output.
  // After a failure, a refusal or cancellation, no output is left.
  Task<Result<Outcome>> Run(Job job, std::function<void()> on_start);
};

}  // namespace neap::pool
