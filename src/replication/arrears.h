// replication/arrears.h: how long after the other copies a follower comes to hold each entry.
//
// All of a database's followers are sent the same entries. So whatever keeps one of them behind is
// its own, be that its disk, its processor or the way to it, and whatever it says of itself.
#pragma once

#include <optional>

#include "base/ids.h"
#include "base/time.h"

namespace neap::replication {

class Arrears {
 public:
  // The follower holds entries up to `held`, and the others up to `ahead`.
  void Note(Uptime now, LogIndex held, LogIndex ahead);
  // It is being sent nothing for now.
  void Suspend(Uptime now);

  // Whether it lacks an entry that is being timed, so that waiting may make it late.
  [[nodiscard]] bool owing() const { return debt_.has_value(); }
  // Writes should not begin to wait for it.
  [[nodiscard]] bool Late(Uptime now) const;
  // Writes should stop waiting for it.
  [[nodiscard]] bool LateForLong(Uptime now) const;

 private:
  struct Debt {
    LogIndex index = 0;
    Uptime since;
  };

  // The age of the debt, if that is enough to count.
  [[nodiscard]] Duration Overdue(Uptime now) const;

  LogIndex timed_ = 0;
  std::optional<Debt> debt_;
  Duration late_for_{};  // The sum of the debts since the last that was paid promptly.
  Uptime late_until_{};
};

}  // namespace neap::replication
