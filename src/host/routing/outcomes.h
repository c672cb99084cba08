// host/routing/outcomes.h: what became of a write whose primary did not say.
//
// A worker that is told "outcome unknown" for a pop, or for the write that files the job, loses the
// job. So its host asks whoever leads now, which has kept the latest results. The write's fence
// must have closed: see host/routing/forwarding.h.
//
// A write is logged only after its forwarder has answered a call back, which says where the log
// stood when the write came. So a result that is missing since then shows that it was not done,
// whatever was forgotten earlier.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <cstdint>

#include "host/routing/call_backs.h"
#include "redis/backend.h"
#include "replication/replicas.h"

namespace neap::host {

// Version 0.5 sends it before a write that may be slow.
struct WatchWrites {
  static constexpr rpc::Type kType = 112;

  DbId db{};
  std::uint64_t request = 0;
};

struct Outcome {
  enum class Kind : std::uint8_t { kUnknown, kNotDone, kDone };

  Kind kind = Kind::kUnknown;
  Bytes result;
};

struct FindOutcome {
  static constexpr rpc::Type kType = 111;
  using Reply = Outcome;

  DbId db{};
  WriteTag tag;
};

class OutcomeFinder {
 public:
  // A write that this host forwards, for as long as it waits for the outcome.
  class Sent final : redis::EndWatcher {
   public:
    // `caller` may be null. The primary is told that it has waited since then.
    Sent(OutcomeFinder& finder, rpc::Channel& channel, redis::Caller* caller, Uptime waiting_since);
    Sent(const Sent&) = delete;
    Sent& operator=(const Sent&) = delete;
    ~Sent();

    [[nodiscard]] const WriteTag& tag() const { return tag_; }
    // Until then its outcome must not be called unknown, unless a primary says so.
    [[nodiscard]] Uptime stand_by_until() const { return stand_by_until_; }
    // The primary was told not to log it, since its client may have given up.
    [[nodiscard]] bool withdrawn() const { return withdrawn_; }

   private:
    friend class OutcomeFinder;

    [[nodiscard]] bool called_back() const { return stand_by_until_ != Uptime{}; }
    // Adds what the primary must know of its client. `clocks_heard` is AwaitClocks's answer.
    void OnCalledBack(WriteTag tag, bool clocks_heard, StillWaiting::Reply& reply);
    void OnClientsEnd() override;

    OutcomeFinder& finder_;
    rpc::Channel& channel_;
    redis::Caller* caller_;
    Uptime waiting_since_;
    Uptime left_;
    WriteTag tag_;
    Uptime stand_by_until_{};
    bool ended_ = false;  // Its client, before the first call back was answered.
    bool taken_for_present_ = false;
    bool withdrawn_ = false;
  };

  OutcomeFinder(replication::Replicas& replicas, CallBacks& call_backs)
      : replicas_(replicas), call_backs_(call_backs) {}

  void Serve(rpc::Handlers& handlers);
  // Goes on asking until that host, which may be this one, answers as the primary.
  Task<Outcome> Ask(NodeName host, DbId db, WriteTag tag);

 private:
  Task<Result<StillWaiting::Reply>> Answer(StillWaiting call);
  Task<Result<Outcome>> FindHere(DbId db, WriteTag tag);

  replication::Replicas& replicas_;
  CallBacks& call_backs_;
  boost::unordered_flat_map<std::uint64_t, Sent*> sent_;
};

}  // namespace neap::host
