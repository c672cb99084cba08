// replication/setback_watch.h: has a primary notice that its database's time was ahead, and store
// that. See schedule/setback.h.
#pragma once

#include <functional>
#include <optional>

#include "engine/engine.h"
#include "replication/store.h"
#include "replication/wary_clock.h"

namespace neap::replication {

class SetbackWatch {
 public:
  // `look` must lead to a call of OnTime. `noticed` is called when the store's setback has grown.
  SetbackWatch(io::Runtime& runtime, Store& store, std::function<void()> look,
               std::function<void()> noticed)
      : runtime_(runtime),
        store_(store),
        look_(std::move(look)),
        noticed_(std::move(noticed)),
        timer_(runtime) {}

  // Once the engine has started. It must outlive this.
  void Start(engine::Engine& engine);
  // Whenever the database's time is worked out, with what the clocks say.
  void OnTime(Instant time, const Reading& clocks, bool on_one_machine);
  // Whether a step is in doubt, or being stored. That lasts a few seconds at most.
  [[nodiscard]] bool Unsettled() const;

 private:
  void Notice(schedule::Setback setback);
  void Keep();
  Task<> StoreSetback();

  io::Runtime& runtime_;
  Store& store_;
  std::function<void()> look_;
  std::function<void()> noticed_;
  engine::Engine* engine_ = nullptr;
  std::optional<Instant> boot_time_;  // By the only clock, as the database's time has followed it.
  Instant noticed_until_{};
  Uptime noticed_at_;
  io::Timer timer_;
  Scope storing_;
};

}  // namespace neap::replication
