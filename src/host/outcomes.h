// host/outcomes.h: what became of a forwarded write whose primary did not say.
//
// A worker that is told "outcome unknown" for a pop, or for the write that files the job, loses the
// job. So its host asks whoever leads now, which has kept the latest results. The write's fence
// must have closed: see host/forwarding.h.
//
// A write is logged only after its forwarder has answered a call back, which says where the log
// stood when the write came. So a result that is missing since then shows that it was not done,
// whatever was forgotten earlier.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <cstdint>

#include "host/call_backs.h"
#include "replication/replicas.h"

namespace neap::host {

struct Outcome {
  enum class Kind : std::uint8_t { kUnknown, kNotDone, kDone };

  Kind kind = Kind::kUnknown;
  Bytes result;
};

class OutcomeFinder {
 public:
  // A write that this host forwards, for as long as it waits for the outcome.
  class Sent {
   public:
    explicit Sent(OutcomeFinder& finder);
    Sent(const Sent&) = delete;
    Sent& operator=(const Sent&) = delete;
    ~Sent() { finder_.sent_.erase(tag_.request); }

    [[nodiscard]] const WriteTag& tag() const { return tag_; }

   private:
    OutcomeFinder& finder_;
    WriteTag tag_;
  };

  OutcomeFinder(replication::Replicas& replicas, CallBacks& call_backs)
      : replicas_(replicas), call_backs_(call_backs) {}

  void Serve(rpc::Handlers& handlers);
  // Goes on asking until that host, which may be this one, answers as the primary.
  Task<Outcome> Ask(NodeName host, DbId db, WriteTag tag);

 private:
  Task<Result<Outcome>> FindHere(DbId db, WriteTag tag);

  replication::Replicas& replicas_;
  CallBacks& call_backs_;
  boost::unordered_flat_map<std::uint64_t, WriteTag*> sent_;
};

}  // namespace neap::host
