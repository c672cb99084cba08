// replication/fitness.h: what a host may do for the databases in one folder, as a pure rule.
//
// Sensors each set one flag of a Condition: host/checkup, gait, probation, room_keeper and
// stranding, and an orderly stop. Whoever chooses a primary, a follower or a folder goes by this
// verdict, for its own host and for peers alike.
#pragma once

#include <cstdint>

#include "replication/messages.h"

namespace neap::replication {

enum class MayLead : std::uint8_t {
  kNo,            // It hands over to any follower that is fit to follow.
  kAsLastResort,  // It hands over to one that is fit to lead.
  kYes,
};

struct Fitness {
  MayLead lead = MayLead::kYes;
  bool may_follow = true;  // Or else it is in sync only where a write needs its copy.
  bool may_take_replicas = true;
  bool hurts_writes = false;  // For as long as it takes part, so giving way can't wait.

  bool operator==(const Fitness&) const = default;
};

[[nodiscard]] inline Fitness Judge(const Condition& condition) {
  const bool ailing = condition.failing || condition.slow;
  Fitness fitness{.may_follow = !ailing && !condition.leaving,
                  .may_take_replicas = !ailing && !condition.disk_low,
                  .hurts_writes = ailing};
  if (condition.last_resort()) fitness.lead = MayLead::kAsLastResort;
  if (!fitness.may_follow) fitness.lead = MayLead::kNo;
  return fitness;
}

}  // namespace neap::replication
