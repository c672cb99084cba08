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
#include "host/write_order.h"
#include "redis/backend.h"
#include "replication/replicas.h"

namespace neap::host {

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

// On a primary: keeps a write in order, and has it logged with its result, as that is by then.
class KeepingFence : public engine::Fence {
 public:
  // Without a tag it is kept only if it is a worker's, since all would cost too much.
  KeepingFence(replication::Replicas& replicas, WriteOrder::Place& place, const std::string& result,
               WriteTag tag = {})
      : replicas_(replicas), place_(place), result_(result), tag_(tag) {}
  KeepingFence(const KeepingFence&) = delete;
  KeepingFence& operator=(const KeepingFence&) = delete;
  virtual ~KeepingFence() = default;

  // Before each run of the write, which then appends its result.
  void OnRun(engine::Transaction& transaction) {
    work_ = transaction.queue_work();
    start_ = result_.size();
  }
  [[nodiscard]] Signal* Obstacle() override { return place_.Obstacle(); }
  void OnLogging() override;
  void OnOrdered() override { place_.OnOrdered(); }
  void OnStay(Instant since) override { stayed_ = since; }
  [[nodiscard]] const std::optional<Instant>& stayed() const { return stayed_; }
  [[nodiscard]] const WriteTag& tag() const { return tag_; }

 protected:
  [[nodiscard]] const WriteOrder::Place& place() const { return place_; }
  // It has waited, and would do harm if its client has gone meanwhile.
  [[nodiscard]] bool MustHaveClient() const {
    return stayed_ || ((work_->needs_client || place_.passed()) && place_.late());
  }

 private:
  [[nodiscard]] virtual bool from_worker() const { return false; }

  replication::Replicas& replicas_;
  WriteOrder::Place& place_;
  const std::string& result_;
  std::optional<Instant> stayed_;
  WriteTag tag_;
  std::size_t start_ = 0;
  const engine::QueueWork* work_ = nullptr;
};

class OutcomeFinder {
 public:
  // A write that this host forwards, for as long as it waits for the outcome.
  class Sent final : redis::EndWatcher {
   public:
    // `caller` may be null.
    Sent(OutcomeFinder& finder, rpc::Channel& channel, redis::Caller* caller);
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

    // Returns whether its client may have gone.
    [[nodiscard]] bool OnCalledBack(WriteTag tag);
    void OnClientsEnd() override;

    OutcomeFinder& finder_;
    rpc::Channel& channel_;
    redis::Caller* caller_;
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
  Task<Result<StillWaiting::Reply>> Answer(StillWaiting call);
  Task<Result<Outcome>> FindHere(DbId db, WriteTag tag);

  replication::Replicas& replicas_;
  CallBacks& call_backs_;
  boost::unordered_flat_map<std::uint64_t, Sent*> sent_;
};

}  // namespace neap::host
