// host/outcomes.h: what became of a write whose primary did not say.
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
#include "redis/backend.h"
#include "replication/replicas.h"

namespace neap::host {

struct Outcome {
  enum class Kind : std::uint8_t { kUnknown, kNotDone, kDone };

  Kind kind = Kind::kUnknown;
  Bytes result;
};

// On a primary: has a write logged with its result, as that is by then.
class KeepingFence : public engine::Fence {
 public:
  // Without a tag it is kept only if it is a worker's, since all would cost too much. Its client
  // has waited since `sent` at the earliest.
  KeepingFence(replication::Replicas& replicas, DbId db, const std::string& result, Uptime sent,
               WriteTag tag = {});
  KeepingFence(const KeepingFence&) = delete;
  KeepingFence& operator=(const KeepingFence&) = delete;
  virtual ~KeepingFence() = default;

  // Before each run of the write, which then appends its result.
  void OnRun(engine::Transaction& transaction) {
    work_ = transaction.queue_work();
    start_ = result_.size();
  }
  [[nodiscard]] Result<> Pass() override { return {}; }
  void OnLogging() override;
  [[nodiscard]] std::optional<Late> late() const override;
  [[nodiscard]] std::uint64_t request() const override { return tag_.request; }
  [[nodiscard]] const WriteTag& tag() const { return tag_; }

 private:
  [[nodiscard]] virtual bool from_worker() const { return false; }

  replication::Replicas& replicas_;
  DbId db_;
  const std::string& result_;
  Uptime sent_;
  std::uint64_t writes_before_ = 0;
  WriteTag tag_;
  std::size_t start_ = 0;
  const engine::QueueWork* work_ = nullptr;
};

// For a client of the primary's own host.
class LocalFence final : public KeepingFence {
 public:
  // `caller` may be null.
  LocalFence(replication::Replicas& replicas, DbId db, const std::string& result, Uptime sent,
             redis::Caller* caller)
      : KeepingFence(replicas, db, result, sent), caller_(caller) {}

  Task<Result<>> LookForClient() override;

 private:
  [[nodiscard]] bool from_worker() const override {
    return caller_ != nullptr && caller_->is_worker();
  }

  redis::Caller* caller_;
};

class OutcomeFinder {
 public:
  // A write that this host forwards, for as long as it waits for the outcome.
  class Sent {
   public:
    // `caller`, which may be null, has waited for it since `started`.
    Sent(OutcomeFinder& finder, redis::Caller* caller, Uptime started);
    Sent(const Sent&) = delete;
    Sent& operator=(const Sent&) = delete;
    ~Sent() { finder_.sent_.erase(tag_.request); }

    [[nodiscard]] const WriteTag& tag() const { return tag_; }
    // Until then its outcome must not be called unknown, unless a primary says so.
    [[nodiscard]] Uptime stand_by_until() const { return stand_by_until_; }
    // The primary was told not to log it, since its client may have given up.
    [[nodiscard]] bool withdrawn() const { return withdrawn_; }
    // Just before a write that may be slow is sent. The primary then notes the keys of those that
    // pass it, and asks about its client again only if they meet its own.
    void Announce(rpc::Channel& channel, DbId db) const;

   private:
    friend class OutcomeFinder;

    void OnArrived(WriteTag tag);

    OutcomeFinder& finder_;
    redis::Caller* caller_;
    Uptime started_;
    Uptime left_;
    WriteTag tag_;
    Uptime stand_by_until_{};
    bool withdrawn_ = false;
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
  boost::unordered_flat_map<std::uint64_t, Sent*> sent_;
};

}  // namespace neap::host
