// host/outcomes.h: what became of a forwarded write whose primary stopped answering.
//
// A worker that is told "outcome unknown" for a pop, or for the write that files the job, loses the
// job. So its host asks whoever leads now, which has the receipts. The write's fence must
// have closed: see host/forwarding.h.
#pragma once

#include <cstdint>

#include "host/call_backs.h"
#include "replication/replicas.h"

namespace neap::host {

// What a forwarded write is known by, from format 5.
struct WriteTag {
  std::uint64_t request = 0;  // Zero if it has none.
  LogIndex after = 0;         // A primary logs it after this entry, or not at all.
};

struct Outcome {
  enum class Kind : std::uint8_t { kUnknown, kNotDone, kDone };

  Kind kind = Kind::kUnknown;
  Bytes result;
};

class OutcomeFinder {
 public:
  OutcomeFinder(replication::Replicas& replicas, CallBacks& call_backs)
      : replicas_(replicas), call_backs_(call_backs) {}

  void Serve(rpc::Handlers& handlers);
  // Goes on asking until that host, which may be this one, answers as the primary.
  Task<Outcome> Ask(NodeName host, DbId db, WriteTag tag);

 private:
  Task<Result<Outcome>> FindHere(DbId db, WriteTag tag);

  replication::Replicas& replicas_;
  CallBacks& call_backs_;
};

}  // namespace neap::host
