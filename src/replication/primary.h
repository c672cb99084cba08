// replication/primary.h: a replica while it leads one epoch.
//
// It starts by committing an entry of its own, which commits whatever it inherited, and by waiting
// out the last primary's lease. Then it builds the engine and serves.
#pragma once

#include <functional>
#include <optional>
#include <string>

#include "engine/engine.h"
#include "replication/confirmations.h"
#include "replication/handover_flush.h"
#include "replication/membership.h"
#include "replication/parts.h"
#include "replication/primary_clock.h"
#include "replication/request_time.h"
#include "replication/requests.h"

namespace neap::replication {

class Primary final : engine::Journal, Membership::Leader, PrimaryClock::Leader {
 public:
  // The store must have every committed entry, and a record that names this host for a new epoch.
  // An earlier primary may serve reads until `lease_over`; if that changes, call OnLeaseOver.
  // `heard` is given any record that may be newer. It must not destroy the primary from inside.
  // `review_record` is called when its clock has something for the record: see PrimaryClock.
  Primary(Context& context, Store& store, const Uptime& lease_over,
          std::function<void(catalog::Database)> heard, std::function<void()> review_record);

  // Runs a transaction, and returns when its result is safe to tell. Await it at once. After any
  // failure but kUnknown, its writes never take effect.
  Task<Result<Served>> Serve(engine::Intent intent, engine::Engine::Body body);
  // Likewise for a read from another thread: see engine/glance.h. If it returns nothing, call
  // Serve. Otherwise the result is safe to tell once the mark that it then had is confirmed, with
  // the time that it returns.
  [[nodiscard]] std::optional<Instant> Glance(engine::GlanceDepth depth,
                                              engine::Engine::Body body) const;
  [[nodiscard]] Confirmations& confirmations() { return confirmations_; }
  // Does for recent glances what Serve does for each read, beside confirming it.
  void OnGlanced();
  // As Serve, for an operator's work on the engine, once the primary has shown that it is current.
  Task<Result<Served>> Use(std::function<Task<Result<>>(engine::Engine&)> work);

  [[nodiscard]] std::uint64_t epoch() const { return epoch_; }
  // What was sent after this was logged by no earlier primary.
  [[nodiscard]] Uptime began() const { return began_; }
  // Null until it first serves.
  [[nodiscard]] engine::Engine* engine() { return started_ ? &engine_ : nullptr; }
  [[nodiscard]] bool serving() const { return started_ && followers_.Present(); }
  // Whether it could answer a read by lease now.
  [[nodiscard]] bool leased() const {
    return started_ && followers_.Leased(context_.runtime.Now());
  }
  // Why it is not serving, or not promptly.
  [[nodiscard]] std::string Obstacle() const;
  // Whether an in-sync follower follows it, or did a moment ago.
  [[nodiscard]] bool Accompanied() const;
  // A host that one of its copies is on and that is short of disk space.
  [[nodiscard]] std::optional<NodeName> ShortOfSpace() const override;
  [[nodiscard]] bool OutOfSlack() const override;
  [[nodiscard]] double CopiesPressure(std::size_t more_bytes) const override;
  [[nodiscard]] std::uint64_t CeilingBytes() const override;
  [[nodiscard]] std::optional<std::uint64_t> WholeMaxBytes() const override;

  void OnStored() { Advance(); }
  void OnRecord();
  void OnLeaseOver() { OnFollowerChanged(); }
  void OnAck(const rpc::Channel& channel, const Ack& ack);
  void OnDetach(const rpc::Channel& channel);
  void FlushSoon() override;
  // Tells the followers that it is over. Destroy it next. If this host leads the next epoch too, it
  // drops the entries that it logged and did not commit.
  void Resign(const catalog::Database& record);

  [[nodiscard]] Instant Now() override { return clock_.Now(); }
  [[nodiscard]] Instant KeyTime(Instant time) const override { return clock_.KeyTime(time); }
  [[nodiscard]] Duration Lag() override { return clock_.lag(); }
  [[nodiscard]] Instant told_time() const override { return clock_.told(); }
  void NoteToldTime(Instant time) override { clock_.NoteTold(time); }
  [[nodiscard]] bool time_contested() const override { return clock_.contested(); }
  [[nodiscard]] bool KeepsExpired() const override {
    return store_.record().live_import.has_value();
  }
  [[nodiscard]] const PrimaryClock& clock() const { return clock_; }
  [[nodiscard]] Instant logged_time() const override { return store_.history().time(); }

 private:
  // For the engine.
  [[nodiscard]] engine::Mark last() const override;
  [[nodiscard]] LogIndex committed() const override { return store_.history().committed(); }
  LogIndex Append(Bytes writes) override;
  Task<> Ship(std::vector<FileInfo> files) override;
  Task<Result<>> Commit(engine::Edit edit) override;

  // For the clock.
  void LogEdit(Instant time, const engine::Edit& edit) override;

  // For the followers and the membership.
  void OnAck() override;
  void OnFollowerChanged() override;
  void OnRecordHeard(catalog::Database record) override { heard_(std::move(record)); }
  void OnRequiredChanged() override;
  bool Lighten() override;
  [[nodiscard]] bool Awaited() const override { return !requests_.empty(); }
  bool FinishJobs() override;
  bool FinishFlushes() override;
  Task<bool> Pause() override;
  void Resume() override;
  [[nodiscard]] bool Cramped() const override {
    return context_.condition.disk_low && engine_.failing();
  }

  Task<> Start(const Uptime& lease_over);
  Task<Result<>> Perform(Requests::Request& request, engine::Intent intent,
                         engine::Engine::Body body);
  Task<Result<>> WhenStarted(std::function<Task<Result<>>(engine::Engine&)> work);
  LogIndex Log(bool is_edit, Bytes body);
  LogIndex Log(Entry entry);
  void Dispatch();
  // Has the entries that were held back go, once they may.
  void DispatchRest();
  [[nodiscard]] LogIndex StoredBySlowest() const;
  void Advance();
  Task<> Committed(LogIndex index);

  Context& context_;
  Store& store_;
  std::function<void(catalog::Database)> heard_;
  std::uint64_t epoch_;
  LogIndex first_index_;
  Uptime began_ = context_.runtime.Now();
  bool started_ = false;
  bool paused_ = false;
  bool loop_crowded_ = false;  // Other tenants were active on this host at the last request.
  Uptime abandoned_;           // When the last in-sync follower stopped following, if all have.
  std::optional<Uptime> lightened_;  // When Lighten last began a flush.
  std::optional<Uptime> finishing_;  // Since when a handover has waited for jobs.
  Uptime asked_to_finish_;

  Signal committed_;
  Signal readiness_;
  Cutter cutter_;
  io::Timer dispatch_;
  Followers followers_;
  Confirmations confirmations_{context_, followers_};
  Membership membership_;
  engine::Engine engine_;
  PrimaryClock clock_;
  HandoverFlush handover_flush_{context_, store_.id(), engine_, [this] { membership_.Wake(); }};
  Requests requests_;
  Requests chores_;
  Scope scope_;
};

}  // namespace neap::replication
