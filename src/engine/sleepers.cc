#include "engine/sleepers.h"

#include <vector>

#include "base/checksum.h"
#include "engine/writes.h"

namespace neap::engine {
namespace {

// The first in line may have gone, or may take from another key. Then the second has this long to
// wait. Whoever takes something and leaves more puts the key again, and so wakes the next.
constexpr Duration kStandby = 10ms;
// For a commit and a round trip to a taker's host. All of it passes only if the taker has gone.
constexpr Duration kPrecedence = 500ms;

std::uint64_t Hash(FamilyIndex family, std::string_view key) { return Checksum(key, family); }

}  // namespace

struct Sleepers::Sleeper {
  Sleeper(io::Runtime& runtime, Places& line) : places(line), timer(runtime) {}
  Sleeper(const Sleeper&) = delete;
  Sleeper& operator=(const Sleeper&) = delete;
  ~Sleeper() { Leave(); }

  void Leave() {
    for (const auto place : std::exchange(taken, {})) places.erase(place);
  }
  void Wake() {
    Leave();
    woken.NotifyAll();
  }
  void WakeIn(Duration delay) {
    timer.Set(delay, [this] { Wake(); });
  }

  Places& places;
  std::vector<Places::iterator> taken;
  bool standing_by = false;
  Signal woken;
  io::Timer timer;
};

Task<> Sleepers::Await(const Vigil& vigil) {
  Sleeper sleeper(runtime_, vigil.takes ? takers_ : readers_);
  for (const std::string& key : vigil.keys) {
    sleeper.taken.push_back(
        sleeper.places.emplace(std::pair(Hash(vigil.family, key), vigil.since), &sleeper));
  }
  sleeper.WakeIn(vigil.most);
  co_await sleeper.woken.Wait();
}

void Sleepers::OnWrites(std::string_view writes) {
  while (!(takers_.empty() && readers_.empty()) && !writes.empty()) {
    const Write write = TakeWrite(writes);
    if (write.entry.tombstone) continue;
    const std::uint64_t hash = Hash(write.family, write.entry.key);
    const auto first = [hash](const Places& places) {
      const auto found = places.lower_bound({hash, Instant::min()});
      return found != places.end() && found->first.first == hash ? found->second : nullptr;
    };
    while (Sleeper* const reader = first(readers_)) reader->Wake();
    if (Sleeper* const taker = first(takers_)) {
      taker->Wake();
      woken_.emplace(hash, runtime_.Now());
      if (!sweep_.pending()) sweep_.Set(kPrecedence, [this] { Sweep(); });
    }
    Sleeper* const next = first(takers_);
    if (next != nullptr && !std::exchange(next->standing_by, true)) next->WakeIn(kStandby);
  }
}

bool Sleepers::Awaited(FamilyIndex family, std::string_view key) const {
  const std::uint64_t hash = Hash(family, key);
  const auto taker = takers_.lower_bound({hash, Instant::min()});
  return woken_.contains(hash) || (taker != takers_.end() && taker->first.first == hash);
}

Task<> Sleepers::GiveWay(FamilyIndex family, std::string_view key, Uptime since) {
  const std::uint64_t hash = Hash(family, key);
  while (woken_.contains(hash) && runtime_.Now() < since + kPrecedence) {
    co_await io::WaitAtMost(runtime_, since + kPrecedence - runtime_.Now(), precedence_ended_);
  }
}

void Sleepers::EndPrecedence(FamilyIndex family, std::string_view key) {
  const auto [first, end] = woken_.equal_range(Hash(family, key));
  if (first == end) return;
  woken_.erase(first);
  precedence_ended_.NotifyAll();
}

void Sleepers::Sweep() {
  const Uptime now = runtime_.Now();
  std::erase_if(woken_, [now](const auto& each) { return now - each.second >= kPrecedence; });
  precedence_ended_.NotifyAll();
  if (!woken_.empty()) sweep_.Set(kPrecedence / 4, [this] { Sweep(); });
}

}  // namespace neap::engine
