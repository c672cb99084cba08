// pool/execution.h: one job as a worker runs it: inputs come from the host, and output goes back.
#pragma once

#include "io/runtime.h"
#include "pool/memory.h"
#include "pool/protocol.h"

namespace neap::pool {

// Keeps count of a running job.
class Meter {
 public:
  // Each byte of the inputs is counted here once, before it is used.
  virtual Task<> Pace(std::size_t input_bytes) = 0;
  virtual void OnComputed(Duration time) = 0;
  virtual void OnOutput(std::size_t bytes) = 0;

 protected:
  ~Meter() = default;
};

// It does not wait for its last writes, so the slot is free while the host syncs them.
Task<Result<>> Execute(io::Runtime& runtime, rpc::Channel& host, const Offer& offer, Meter& meter,
                       Memory& memory);

}  // namespace neap::pool
