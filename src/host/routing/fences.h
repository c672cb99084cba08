// host/routing/fences.h: a primary's last word on a tenant's write. That on a forwarded one is in
// host/routing/forwarding.h.
#pragma once

#include <string_view>

#include "host/routing/call_backs.h"
#include "host/routing/looks.h"
#include "host/write_order.h"
#include "replication/replicas.h"

namespace neap::host {

// Why a forwarded write was sent back. The first is worded as version 0.6 knows it.
inline constexpr std::string_view kPassedUnseen = "it was passed while its primary stood still";
inline constexpr std::string_view kPassed = "another write of its keys went first while it waited";
inline constexpr std::string_view kPassedUndeclared =
    "another write went first, at a key that its script does not declare";
inline constexpr std::string_view kClientEnded = "its client has ended";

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

  // Before each run of the write, which then appends its result, and fills in what this returns.
  [[nodiscard]] redis::UsedKeys* OnRun(engine::Transaction& transaction) {
    work_ = transaction.queue_work();
    start_ = result_.size();
    return place_.OnRun(look());
  }
  [[nodiscard]] Signal* Obstacle() override { return place_.Obstacle(); }
  void OnLogging() override;
  void OnOrdered() override { place_.OnOrdered(); }
  void OnStay(Instant since) override { stayed_ = since; }
  [[nodiscard]] const std::optional<Instant>& stayed() const { return stayed_; }
  [[nodiscard]] const WriteTag& tag() const { return tag_; }

 protected:
  enum class Verdict : std::uint8_t { kLog, kLookAgain, kDrop };

  // The rule of host/write_order.h.
  [[nodiscard]] Verdict Judge();
  [[nodiscard]] const WriteOrder::Place& place() const { return place_; }
  [[nodiscard]] const Arrival& arrival() const { return arrival_; }

 private:
  [[nodiscard]] virtual Look look() const = 0;
  // Whether its client is known to have ended by now. Nothing is asked of another host for that.
  [[nodiscard]] virtual bool ended() const = 0;
  [[nodiscard]] virtual bool late() const = 0;
  [[nodiscard]] virtual bool from_worker() const { return false; }

  replication::Replicas& replicas_;
  WriteOrder::Place& place_;
  Arrival arrival_{replicas_.context()};
  const std::string& result_;
  std::optional<Instant> stayed_;
  WriteTag tag_;
  std::size_t start_ = 0;
  const engine::QueueWork* work_ = nullptr;
};

// For a client of the primary's own host.
class LocalFence final : public KeepingFence {
 public:
  // `caller` may be null.
  LocalFence(replication::Replicas& replicas, WriteOrder::Place& place, const std::string& result,
             redis::Caller* caller)
      : KeepingFence(replicas, place, result), caller_(caller) {}

  void set_look(const Look& look) { look_ = look; }
  [[nodiscard]] Result<> Pass() override;
  // Whether it has refused the write until its client has been looked for again.
  [[nodiscard]] bool lapsed() const { return lapsed_; }

 private:
  [[nodiscard]] Look look() const override { return look_; }
  [[nodiscard]] bool ended() const override { return caller_->ended(); }
  [[nodiscard]] bool late() const override { return caller_->late(); }
  [[nodiscard]] bool from_worker() const override {
    return caller_ != nullptr && caller_->is_worker();
  }

  redis::Caller* caller_;
  Look look_;
  bool lapsed_ = false;
};

}  // namespace neap::host
