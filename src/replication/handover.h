// replication/handover.h: what a primary gets done before it hands its database over, so that its
// heir has little to replay and no job to do again. Membership makes the change itself.
#pragma once

#include <optional>

#include "replication/primary_clock.h"
#include "replication/store.h"

namespace neap::replication {

class Handover {
 public:
  Handover(Context& context, const Store& store, engine::Engine& engine, PrimaryClock& clock)
      : context_(context), store_(store), engine_(engine), clock_(clock) {}

  // False while a flush is worth waiting for: before a follower is sent the log, and before a
  // handover. Call them only while the primary serves.
  bool Lighten();
  bool FinishFlushes();
  // False while jobs in the pool are. None is if the primary is `hindered` from serving or
  // flushing.
  bool FinishJobs(bool hindered);
  // The engine must have started.
  void FlushSoon();

 private:
  Context& context_;
  const Store& store_;
  engine::Engine& engine_;
  PrimaryClock& clock_;
  std::optional<Uptime> lightened_;  // When Lighten last began a flush.
  std::optional<Uptime> finishing_;  // Since when a handover has waited for jobs.
  Uptime asked_to_finish_;
  Uptime asked_to_flush_;
  std::optional<Uptime> flushing_;  // Since when a handover has waited for flushes.
  int flushes_ = 0;                 // That it has begun since then.
  Scope scope_;
};

}  // namespace neap::replication
