#include "replication/pushback.h"

#include "replication/timing.h"

namespace neap::replication {

void Pushback::Hear(const rpc::Channel* from, const engine::Fullness& fullness, Uptime now) {
  heard_[from] = {fullness, now + kSilence};
}

std::size_t Pushback::LimitOf(const rpc::Channel* from) const {
  const auto found = heard_.find(from);
  return found == heard_.end() ? SIZE_MAX : found->second.fullness.limit_bytes;
}

double Pushback::PressureOn(const rpc::Channel* from, std::size_t bytes, Uptime now) const {
  const auto found = heard_.find(from);
  if (found == heard_.end() || found->second.until <= now) return 0;
  return found->second.fullness.PressureOn(bytes);
}

}  // namespace neap::replication
