// model/hosts.h: what the databases on one simulated host share: a limit on jobs, a disk that paces
// them, the last advice, and the list of slices that an idle pool may call forward.
#pragma once

#include <cstdint>
#include <deque>
#include <optional>
#include <queue>
#include <utility>
#include <vector>

#include "model/scenario.h"
#include "schedule/advice.h"

namespace neap::model {

// Each database's host. They are balanced by bytes, as far as the largest allow.
[[nodiscard]] std::vector<std::uint32_t> PlaceOnHosts(const Scenario& scenario);

class Host {
 public:
  explicit Host(const std::optional<HostLimits>& limits) : limits_(limits.value_or(HostLimits{})) {}

  // False if the slice's job has to wait for another to end.
  [[nodiscard]] bool Enter(std::uint32_t slice);
  // Returns the slice that takes the place over, if any waits.
  [[nodiscard]] std::optional<std::uint32_t> Leave();
  void Withdraw(std::uint32_t slice) { std::erase(blocked_, slice); }

  // When the host will have written a job's output. It goes at its own pace, but no job is held
  // beyond `latest`.
  [[nodiscard]] Instant Pace(Instant started, Instant latest, double bytes);
  [[nodiscard]] bool HasRoom(Instant now) const;

  schedule::SecondOpinion opinion;
  // Slices with their turns in a catch-up, the latest on top. Some may be stale.
  std::priority_queue<std::pair<Instant, std::uint32_t>> waiting;

 private:
  HostLimits limits_;
  std::uint32_t jobs_ = 0;
  std::deque<std::uint32_t> blocked_;
  Instant written_{};  // When its disk will have caught up.
};

}  // namespace neap::model
