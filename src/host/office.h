// host/office.h: answers operators' calls about this host's replicas (host/api.h).
#pragma once

#include <map>
#include <set>

#include "host/api.h"
#include "host/copies/barrier.h"
#include "host/copies/loans.h"
#include "replication/replicas.h"

namespace neap::host {

class Office {
 public:
  explicit Office(replication::Replicas& replicas)
      : replicas_(replicas), context_(replicas.context()), loans_(replicas) {}

  void Serve(rpc::Handlers& handlers);
  // Has the database's collections mended, in case the salvage that would do so was cut off.
  void MendSoon(DbId id);

 private:
  Task<Result<std::vector<ReplicaReport>>> Answer(DescribeReplicas request);
  Task<Result<Outlook>> Answer(Forecast request);
  Task<Result<catalog::Database>> Answer(FindDatabase request);
  Task<Result<ReplicaReport>> Answer(Scour request);
  Task<Result<Verified>> Answer(Verify request);
  Task<Result<engine::Salvaged>> Answer(Salvage request);
  Task<Result<rpc::Done>> Answer(PrepareForFormat request);
  Task<Result<Format>> Answer(DescribePreparation request);
  // Fails unless the host leads the database throughout.
  Task<Result<>> UseEngine(DbId id, std::function<Task<Result<>>(engine::Engine&)> work);
  Task<> MendLater(DbId id);
  Task<Semaphore::Permit> AwaitTurnToSalvage(DbId id);
  Task<Result<Image>> Lend(rpc::Channel& channel, Export request, bool at_barrier);
  Task<Result<rpc::Done>> Answer(ImportFrom request);
  Task<Result<rpc::Done>> Receive(rpc::Channel& channel, Import request, std::size_t segments = 0);

  template <class... Request>
  void AnswerEach(rpc::Handlers& handlers);

  replication::Replicas& replicas_;
  replication::Context& context_;
  Loans loans_;
  // Mending must not end an announcement that was made for a file that has yet to be given up.
  std::map<DbId, Semaphore> salvaging_;
  std::set<DbId> to_mend_;
  Scope mending_;
};

[[nodiscard]] std::uint64_t FileBytes(const replication::Replica& replica);
// Those of them in runs whose values will all have expired by `time`.
[[nodiscard]] std::uint64_t BytesGoneBy(const replication::Replica& replica, Instant time);

// Whether a file that the replica knows it lacks, and is fetching, counts as a problem.
enum class Awaited : std::uint8_t { kReport, kSkip };

// All but those that were made here within an interval, which their next rewrite will read. A file
// that was fetched may be replaced by another that is fetched, so nothing else would ever read it.
[[nodiscard]] std::vector<FileInfo> FilesToScrub(const replication::Replica& replica);
// Reads them and the replica's checkpoint, and has what is damaged fetched from a peer.
Task<Verified> VerifyFiles(std::shared_ptr<replication::Replica> replica,
                           std::vector<FileInfo> files, Awaited awaited, Duration within);

}  // namespace neap::host
