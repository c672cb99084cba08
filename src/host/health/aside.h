// host/health/aside.h: whether a host that limps steps aside, for how long, and when it is given
// up.
//
// Stepping aside costs each of its databases a copy, and a handover each way. That is worth it only
// for a host that stands out from the fleet, and only if it does not come straight back.
#pragma once

#include <functional>

#include "catalog/common_drag.h"
#include "catalog/sidelines.h"
#include "replication/context.h"

namespace neap::host {

class Aside {
 public:
  // `changed` is called when aside() has.
  Aside(replication::Context& context, std::function<void()> changed)
      : context_(context), changed_(std::move(changed)) {}

  // Call one of these several times a second while it is slow(). In doubt, it is taken to be as
  // slow as it last was.
  void OnLimp(Duration drag);
  void OnDoubt() { OnLimp(last_drag_); }
  void OnWell(bool has_replicas);

  // From a limp until it has served its probation.
  [[nodiscard]] bool slow() const { return slow_; }
  [[nodiscard]] bool aside() const { return aside_; }
  // It is slow, and not only as much of the fleet is.
  [[nodiscard]] bool stands_out() const { return slow_ && (aside_ || ClearsBar()); }
  // The drag that it takes to stand out, as lately heard. Over kLeastDrag if much of the fleet
  // limps.
  [[nodiscard]] Duration bar() const;
  // It has been aside for as long as a host may be away, in all.
  [[nodiscard]] bool hopeless() const;

 private:
  [[nodiscard]] Uptime Now() const { return context_.runtime.Now(); }
  [[nodiscard]] Duration DragLately() const;
  [[nodiscard]] bool ClearsBar() const;
  [[nodiscard]] std::size_t PlacesOpenToIt(std::size_t hosts) const;

  void ChargeBout();
  Task<> KeepPlace();
  void Update();

  replication::Context& context_;
  const std::function<void()> changed_;
  catalog::Sidelines sidelines_{context_.runtime, context_.catalog.consensus(), context_.self};
  catalog::CommonDrag drags_{context_.runtime, context_.catalog.consensus(), context_.self};

  bool slow_ = false;
  bool placed_ = false;
  bool aside_ = false;
  Uptime aside_since_{};

  // A bout is a stretch of limping with no long gap. Only one that it is aside for is held against
  // it.
  Uptime bout_began_{};
  bool bout_charged_ = false;
  Uptime limped_last_{};
  Uptime charged_last_{};  // The last limp of a bout that was.
  Duration probation_{};
  Duration time_lost_{};  // Before aside_since_.

  Duration last_drag_{};
  // The worst in this period, and in the one before.
  Uptime period_began_{};
  Duration worst_{};
  Duration worst_before_{};

  Duration common_{};
  Uptime common_heard_{};
  Signal news_;
  Scope keeping_place_;
};

}  // namespace neap::host
