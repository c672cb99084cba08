#include "model/hosts.h"

#include <algorithm>
#include <functional>
#include <numeric>

namespace neap::model {

// A host that is further behind than this has no room for more.
constexpr Duration kShortBacklog = 30s;

std::vector<std::uint32_t> PlaceOnHosts(const Scenario& scenario) {
  std::vector<std::uint32_t> hosts(scenario.databases.size());
  std::vector<std::pair<double, std::uint32_t>> sizes(hosts.size());
  for (std::uint32_t db = 0; db < hosts.size(); ++db) sizes[db].second = db;
  for (const Family& family : scenario.families)
    sizes[family.db].first += static_cast<double>(family.bytes);
  std::ranges::sort(sizes, std::greater{});
  std::priority_queue<std::pair<double, std::uint32_t>> room;
  for (std::uint32_t host = 0; host < scenario.Hosts(); ++host) room.emplace(0, host);
  for (const auto& [bytes, db] : sizes) {
    const auto [left, host] = room.top();
    room.pop();
    room.emplace(left - bytes, hosts[db] = host);
  }
  return hosts;
}

bool Host::Enter(std::uint32_t slice) {
  if (jobs_ == limits_.jobs) {
    blocked_.push_back(slice);
    return false;
  }
  ++jobs_;
  return true;
}

std::optional<std::uint32_t> Host::Leave() {
  if (blocked_.empty()) {
    --jobs_;
    return std::nullopt;
  }
  const std::uint32_t next = blocked_.front();
  blocked_.pop_front();
  return next;
}

Instant Host::Pace(Instant started, Instant latest, double bytes) {
  if (limits_.bytes_per_s == 0) return started;
  const double seconds = std::min(bytes / limits_.bytes_per_s, ToSeconds(latest - started));
  written_ = std::min(std::max(written_, started) + Scale(1s, seconds), std::max(written_, latest));
  return std::min(written_, latest);
}

bool Host::HasRoom(Instant now) const { return written_ - now < kShortBacklog; }

}  // namespace neap::model
