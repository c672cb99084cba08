// pool/worker.h: admits or refuses jobs, and runs them. It keeps nothing on disk.
#pragma once

#include <cstdint>
#include <map>

#include "base/ids.h"
#include "io/network.h"
#include "io/runtime.h"
#include "pool/memory.h"
#include "pool/pacer.h"
#include "pool/protocol.h"
#include "pool/speed.h"
#include "pool/stats.h"
#include "rpc/server.h"
#include "schedule/admission.h"

namespace neap::pool {

// It may be destroyed at any moment.
class Worker {
 public:
  struct Options {
    Address address;
    // A running job keeps up to one core busy, so give it as many slots as Runtime::Compute has
    // threads.
    schedule::Admission::Limits limits;
    std::uint64_t rate_bytes_per_s = 0;
    std::size_t memory_bytes = kGiB;
    std::function<io::CredentialsReport()> credentials;
  };

  Worker(io::Runtime& runtime, io::Network& network, Options options);

  // Serves. Returns only if it cannot listen.
  Task<Result<>> Run();
  // Refuses queued and new jobs, and waits for the running ones. Any that are left after `limit`
  // are returned to their hosts as failed.
  Task<> Drain(Duration limit);

  // Caps the input bytes taken in each second, running jobs' too. Zero means no cap. Until it has
  // been given a rate, it goes by the cap that hosts pass on.
  void SetRate(std::uint64_t bytes_per_s);
  [[nodiscard]] WorkerStats stats() const;

 private:
  class Job;

  Task<Result<Offer::Reply>> Serve(rpc::Channel& channel, Offer offer);
  [[nodiscard]] std::optional<double> KnownSpeed() const;
  void Cap(std::uint64_t bytes_per_s);
  void StartJobs();

  io::Runtime& runtime_;
  io::Network& network_;
  Options options_;
  Memory memory_{options_.memory_bytes};
  schedule::Admission admission_;
  schedule::Adviser adviser_;
  Ledger ledger_{runtime_};
  Pacer pacer_;
  bool rate_given_ = options_.rate_bytes_per_s > 0;
  Speed speed_;
  Uptime measured_{};
  WorkerStats stats_;

  schedule::Ticket last_ticket_ = 0;
  std::map<schedule::Ticket, Job*> jobs_;
  Signal job_ended_;

  rpc::Handlers handlers_;
  rpc::Server server_;
};

}  // namespace neap::pool
