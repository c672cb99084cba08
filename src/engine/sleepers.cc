#include "engine/sleepers.h"

#include <algorithm>
#include <ranges>
#include <vector>

#include "base/checksum.h"
#include "engine/writes.h"

namespace neap::engine {
namespace {

// The first in line may have gone, or may take from another key. Then the second has this long to
// wait. Whoever takes something and leaves more puts the key again, and so wakes the next.
constexpr Duration kStandby = 10ms;
// For a commit and a round trip to a client's host. All of it passes only if the client has gone.
constexpr Duration kPrecedence = 500ms;

std::uint64_t Hash(FamilyIndex family, std::string_view key) { return Checksum(key, family); }

// Those at one key.
auto At(auto& places, std::uint64_t hash) {
  return std::ranges::subrange(places.lower_bound({hash, Instant::min()}),
                               places.upper_bound({hash, Instant::max()}));
}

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
  bool ahead = false;
  Signal woken;
  io::Timer timer;
};

Task<> Sleepers::Await(const Vigil& vigil, bool precedes) {
  Places& readers = precedes ? readers_ : listeners_;
  Sleeper sleeper(runtime_, vigil.takes ? takers_ : readers);
  for (const std::string& key : vigil.keys) {
    EndPrecedence(vigil.family, key, vigil.since, false);
    sleeper.taken.push_back(
        sleeper.places.emplace(std::pair(Hash(vigil.family, key), vigil.since), &sleeper));
  }
  sleeper.WakeIn(vigil.most);
  co_await sleeper.woken.Wait();
  const bool returns = sleeper.standing_by || vigil.most >= kWholeVigil;
  if (!precedes || sleeper.ahead || !returns || runtime_.format() < Format::kV3) co_return;
  for (const std::string& key : vigil.keys) {
    Expect({Hash(vigil.family, key), vigil.since}, {runtime_.Now()});
  }
}

void Sleepers::OnWrites(std::string_view writes) {
  while ((has_waiters() || !listeners_.empty()) && !writes.empty()) {
    const Write write = TakeWrite(writes);
    if (write.entry.tombstone) continue;
    const std::uint64_t hash = Hash(write.family, write.entry.key);
    for (auto& [place, precedence] : At(woken_, hash)) {
      if (precedence.puts++ == 0) precedence.woken = runtime_.Now();
    }
    while (const auto listeners = At(listeners_, hash)) listeners.front().second->Wake();
    while (const auto readers = At(readers_, hash)) WakeAhead(readers.begin(), false);
    if (const auto takers = At(takers_, hash)) WakeAhead(takers.begin(), true);
    const auto others = At(takers_, hash);
    Sleeper* const next = others ? others.front().second : nullptr;
    if (next != nullptr && !std::exchange(next->standing_by, true)) next->WakeIn(kStandby);
  }
}

void Sleepers::Expect(Place place, Precedence precedence) {
  woken_.emplace(place, precedence);
  if (!sweep_.pending()) sweep_.Set(kPrecedence, [this] { Sweep(); });
}

void Sleepers::WakeAhead(Places::iterator place, bool takes) {
  Expect(place->first, {runtime_.Now(), takes, 1});
  place->second->ahead = true;
  place->second->Wake();
}

std::size_t Sleepers::UnseenPuts(FamilyIndex family, std::string_view key) const {
  std::size_t most = 0;
  for (const auto& each : At(woken_, Hash(family, key))) most = std::max(most, each.second.puts);
  return most;
}

bool Sleepers::Awaited(FamilyIndex family, std::string_view key) const {
  const std::uint64_t hash = Hash(family, key);
  return At(woken_, hash) || At(takers_, hash) || At(readers_, hash);
}

// Takers wake each other in turn, for one push. Readers are woken all at once, so one that was
// woken later is no reason to wait on: at a busy stream there would always be one.
bool Sleepers::Precedes(std::uint64_t hash, Uptime since) const {
  return std::ranges::any_of(At(woken_, hash), [since](const auto& each) {
    return each.second.puts > 0 && (each.second.takes || each.second.woken <= since);
  });
}

Task<> Sleepers::GiveWay(FamilyIndex family, std::string_view key, Uptime since) {
  return GiveWay(Hash(family, key), since);
}

Task<> Sleepers::GiveWay(std::uint64_t hash, Uptime since) {
  while (Precedes(hash, since) && runtime_.Now() < since + kPrecedence) {
    co_await io::WaitAtMost(runtime_, since + kPrecedence - runtime_.Now(), precedence_ended_);
  }
}

Task<> Sleepers::GiveWayEverywhere(Uptime since) {
  for (auto next = woken_.begin(); next != woken_.end() && runtime_.Now() < since + kPrecedence;) {
    const std::uint64_t hash = next->first.first;
    co_await GiveWay(hash, since);
    next = woken_.upper_bound({hash, Instant::max()});
  }
}

void Sleepers::EndPrecedence(FamilyIndex family, std::string_view key, std::optional<Instant> since,
                             bool waits_on) {
  const std::uint64_t hash = Hash(family, key);
  const auto own = woken_.lower_bound({hash, since.value_or(Instant::min())});
  if (own == woken_.end() || own->first != Place(hash, since.value_or(own->first.second))) return;
  if (since && waits_on) {
    own->second = {runtime_.Now()};
  } else {
    woken_.erase(own);
  }
  precedence_ended_.NotifyAll();
}

void Sleepers::Sweep() {
  const Uptime now = runtime_.Now();
  std::erase_if(woken_, [now](const auto& each) { return now - each.second.woken >= kPrecedence; });
  precedence_ended_.NotifyAll();
  if (!woken_.empty()) sweep_.Set(kPrecedence / 4, [this] { Sweep(); });
}

}  // namespace neap::engine
