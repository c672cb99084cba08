#include "replication/pushback.h"

#include "replication/timing.h"

namespace neap::replication {

void Pushback::Hear(const rpc::Channel* from, const engine::Fullness& fullness, Uptime now) {
  std::erase_if(heard_,
                [&](const auto& each) { return each.first == from || each.second.until <= now; });
  if (fullness.bytes > fullness.limit_bytes) heard_[from] = {fullness, now + kSilence};
}

double Pushback::PressureOn(const rpc::Channel* from, std::size_t bytes, Uptime now) const {
  const auto found = heard_.find(from);
  if (found == heard_.end() || found->second.until <= now) return 0;
  return found->second.fullness.PressureOn(bytes);
}

}  // namespace neap::replication
