#include "replication/witnesses.h"

#include <algorithm>

namespace neap::replication {

void Witnesses::Hear(Link& any) {
  Link& link = any.first();
  const auto same = [&](const Link* other) { return links_.ShareAClock(link, *other); };
  if (link.channel() == nullptr || links_.SharesOurClock(link) ||
      std::ranges::any_of(heard_, same)) {
    return;
  }
  heard_.push_back(&link);
  const clock::Reading reading = link.Clock(now_);
  clocks_.push_back(arbiter_ != nullptr ? arbiter_->Correct(link, reading) : reading);
}

void Witnesses::Complete() {
  for (const auto& [host, link] : links_.all()) {
    if (clocks_.size() >= 2) break;
    Hear(*link);
  }
}

}  // namespace neap::replication
