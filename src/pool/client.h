// pool/client.h: a host's side of the pool. It makes one attempt at one job; retrying is up to the
// caller.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <vector>

#include "base/ids.h"
#include "base/result.h"
#include "base/task.h"
#include "files/file_store.h"
#include "io/network.h"
#include "io/runtime.h"
#include "pool/job.h"

namespace neap::pool {

struct Line;

// It must outlive its jobs.
class Client {
 public:
  // The pool's addresses now.
  using Workers = std::function<const std::vector<Address>&()>;

  Client(io::Runtime& runtime, io::Network& network, files::FileStore& store, Workers workers);
  ~Client();

  // Offers the job to a couple of workers picked at random, one after the other. Fails with
  // - kUnavailable if no worker could be reached, or the one that took the job died, stalled or
  //   was cut off;
  // - kDamaged if an input is, which its source has then been told;
  // - this host's own error if it could not read an input or store an output.
  // After a failure, a refusal or cancellation, no output is left.
  Task<Result<Outcome>> Run(Job job);

 private:
  [[nodiscard]] std::vector<Address> PickWorkers();
  Task<Result<std::unique_ptr<Line>>> TakeLine(Address wanted, Address avoided);
  [[nodiscard]] std::unique_ptr<Line> TakeIdle(const Address& address);
  [[nodiscard]] std::optional<Address> AnyIdle(const Address& avoided);
  [[nodiscard]] bool SpendHandshake();
  Task<> Dial(Address address, std::shared_ptr<Result<>> outcome);
  void KeepLine(std::unique_ptr<Line> line);
  void DropIdleLines();

  io::Runtime& runtime_;
  io::Network& network_;
  files::FileStore& store_;
  Workers workers_;
  std::multimap<Address, std::unique_ptr<Line>> idle_lines_;
  // One dial to a worker at a time. More would only slow a worker that is slow to answer.
  std::map<Address, std::shared_ptr<Result<>>> dials_;
  Uptime handshakes_earned_{};  // When those made so far will have been earned.
  Signal lines_changed_;
  // However many jobs are due, these bound the connections and the offers in memory.
  Semaphore merges_;
  Semaphore rewrites_;
  Uptime crowded_until_{};
  io::Timer sweep_;
  Scope scope_;
};

}  // namespace neap::pool
