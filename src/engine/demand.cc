#include "engine/demand.h"

#include <algorithm>

namespace neap::engine {
namespace {

// As many clients are wanted as there were writes in about half of a stay, and one for each
// that waits. More would use up their stays, and be on their way home when their turns came.
constexpr double kDecay = 1 - (2.0 * Demand::kPeriod / kLongestStay);
// With fewer, a write seldom meets the last one's round trips.
constexpr std::size_t kBusyWrites = 4;
// What is left of one write after a stay or so.
constexpr double kFaint = 0.1;
constexpr std::size_t kMostWanted = 1024;

}  // namespace

void Demand::OnWrite(KeyHash key, bool waits) {
  const auto found = waits ? keys_.try_emplace(key).first : keys_.find(key);
  if (found == keys_.end()) return;
  ++found->second.writes;
  found->second.written = true;
}

std::vector<Instant> Demand::Review(const Lines& lines) {
  std::vector<Instant> summoned;
  for (auto& [hash, key] : keys_) {
    key.wanted_through.reset();
    const bool written = std::exchange(key.written, false);
    const auto wanted = std::min(static_cast<std::size_t>(key.writes) + key.queued, kMostWanted);
    if (wanted >= kBusyWrites && key.writes >= kFaint) {
      std::vector<Instant> first = lines.FirstInLine(hash, Role::kConsumer, wanted);
      if (first.empty()) first = lines.FirstInLine(hash, Role::kTaker, wanted);
      key.wanted_through = first.size() < wanted ? Instant::max() : first.back();
      if (written) summoned.insert(summoned.end(), first.begin(), first.end());
    }
    key.writes *= kDecay;
  }
  std::erase_if(keys_, [](const auto& each) {
    return each.second.writes < kFaint && each.second.queued == 0;
  });
  return summoned;
}

bool Demand::Wants(Instant since, const Lines::Client& client) const {
  return !keys_.empty() && std::ranges::any_of(client.keys, [&](KeyHash hash) {
    const auto key = keys_.find(hash);
    return key != keys_.end() && key->second.wanted_through && since <= *key->second.wanted_through;
  });
}

}  // namespace neap::engine
