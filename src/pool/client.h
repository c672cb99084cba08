// pool/client.h: a host's side of the pool. It makes one attempt at one job, and one more for whole
// files if a patch was wrong. Any other retrying is up to the caller.
#pragma once

#include <map>
#include <tuple>

#include "pool/placement.h"

namespace neap::pool {

// It must outlive its jobs.
class Client {
 public:
  Client(io::Runtime& runtime, io::Network& network, files::FileStore& store, Workers workers);

  // Offers the job to workers picked at random: see schedule/search.h. Fails with
  // - kUnavailable if no worker could be reached, or the one that took the job died, stalled or
  //   was cut off;
  // - kDamaged if an input is, which its source has then been told;
  // - this host's own error if it could not read an input or store an output.
  // After a failure, a refusal or cancellation, no output is left.
  Task<Result<Outcome>> Run(Job job);

  // Whether the database has no job that has started. While it has, each call holds back its new
  // jobs for a moment, so repeat it until it says yes. Those with deadlines are held back only once
  // it has `waited` in vain for a gap between them, and not so long that they would be late.
  [[nodiscard]] bool WindDown(DbId db, Duration waited);

  // Each worker's cap, which offers pass on. Zero means none.
  void set_cap(std::uint64_t bytes_per_s) { commons_.cap = bytes_per_s; }

  [[nodiscard]] Spending spending() const { return commons_.ledger.Report(); }

 private:
  [[nodiscard]] bool HeldBack(const Job& job) const;

  Commons commons_;
  // However many jobs are due, these bound the connections and the offers in memory. There is one
  // for each share, for erasures, and for each order of size and of interval, so that no job waits
  // for one that may take far longer. Within one, jobs go by deadline.
  std::map<std::tuple<schedule::Share, bool, int, int>, Semaphore> gates_;
  std::map<std::pair<DbId, bool>, Uptime> held_until_;  // For jobs with deadlines, and the rest.
};

}  // namespace neap::pool
