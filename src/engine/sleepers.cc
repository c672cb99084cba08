#include "engine/sleepers.h"

#include <algorithm>
#include <ranges>
#include <vector>

#include "base/checksum.h"

namespace neap::engine {
namespace {

// The first in line may have gone, or may take from another key. Then the second has this long to
// wait. Whoever takes something and leaves more puts the key again, and so wakes the next.
constexpr Duration kStandby = 10ms;

// A key's hash begins with its family, for which 16 bits are plenty.
constexpr int kFamilyShift = 48;

std::uint64_t Hash(FamilyIndex family, std::string_view key) {
  return (std::uint64_t{family} << kFamilyShift) | (Checksum(key, family) >> (64 - kFamilyShift));
}

// Those at one key.
auto At(auto& places, std::uint64_t hash) {
  return std::ranges::subrange(places.lower_bound({hash, Instant::min()}),
                               places.upper_bound({hash, Instant::max()}));
}

}  // namespace

struct Sleepers::Sleeper {
  Sleeper(Sleepers& all, Places& line) : sleepers(all), places(line), timer(all.runtime_) {}
  Sleeper(const Sleeper&) = delete;
  Sleeper& operator=(const Sleeper&) = delete;
  ~Sleeper() { Leave(); }

  void Leave() {
    for (const auto place : std::exchange(taken, {})) places.erase(place);
  }
  void Wake() {
    if (returns) {
      const Precedence unhurried{sleepers.runtime_.Now(), &places == &sleepers.takers_};
      for (const auto place : taken) sleepers.Expect(place->first, unhurried);
    }
    Leave();
    woken.NotifyAll();
  }
  void WakeIn(Duration delay) {
    timer.Set(delay, [this] { Wake(); });
  }

  Sleepers& sleepers;
  Places& places;
  std::vector<Places::iterator> taken;
  bool standing_by = false;
  bool returns = false;  // Its host will send a try that says whose it is.
  Signal woken;
  io::Timer timer;
};

Sleepers::Visit::Visit(FamilyIndex family, std::span<const std::string_view> keys,
                       const TryOutcome& ending)
    : outcome(ending) {
  for (const std::string_view key : keys) hashes.push_back(Hash(family, key));
}

Task<> Sleepers::Await(const Vigil& vigil, bool precedes) {
  Places& readers = precedes ? readers_ : listeners_;
  Sleeper sleeper(*this, vigil.takes ? takers_ : readers);
  sleeper.returns = precedes;
  // A put may leave a large stream's head as it was, so only its place tells what it has missed.
  const auto current = [&](const std::string& key) {
    const auto own = woken_.find({Hash(vigil.family, key), vigil.since});
    return own != woken_.end() && own->second.puts == 0;
  };
  if (sleeper.returns && !std::ranges::all_of(vigil.keys, current)) co_return;
  for (const std::string& key : vigil.keys) {
    const Place place(Hash(vigil.family, key), vigil.since);
    woken_.erase(place);
    sleeper.taken.push_back(sleeper.places.emplace(place, &sleeper));
  }
  sleeper.WakeIn(vigil.most);
  co_await sleeper.woken.Wait();
}

void Sleepers::OnWrites(const Bytes& logged) {
  for (std::string_view writes = logged.view();
       (has_waiters() || !listeners_.empty() || !unseen_.empty()) && !writes.empty();) {
    const std::string_view from = writes;
    const Write write = TakeWrite(writes);
    const std::uint64_t hash = Hash(write.family, write.entry.key);
    ForgetUnseen(write, hash);
    for (auto& [place, precedence] : At(woken_, hash)) {
      if (!write.entry.tombstone) {
        if (precedence.puts++ == 0) precedence.woken = runtime_.Now();
      } else if (precedence.takes) {
        precedence.puts = 0;
      }
    }
    if (write.entry.tombstone) {
      // A group has gone with its stream, and its consumers are told.
      while (const auto readers = At(readers_, hash)) readers.front().second->Wake();
      continue;
    }
    while (const auto listeners = At(listeners_, hash)) listeners.front().second->Wake();
    while (const auto readers = At(readers_, hash)) WakeAhead(readers.begin(), false);
    WakeNextTaker(hash);
    if (write.entry.expiry && At(woken_, hash)) {
      unseen_[hash] = logged.Share(from.substr(0, from.size() - writes.size()));
    }
  }
}

void Sleepers::ForgetUnseen(const Write& write, std::uint64_t hash) {
  unseen_.erase(hash);
  if (!write.deletes_range) return;
  const std::uint64_t family = write.family;
  for (auto at = unseen_.lower_bound(family << kFamilyShift);
       at != unseen_.end() && at->first >> kFamilyShift == family;) {
    const std::string_view key = EntryOf(at->second.view()).key;
    const bool covered = key >= write.entry.key && (!write.end || key < *write.end);
    at = covered ? unseen_.erase(at) : std::next(at);
  }
}

std::optional<Value> Sleepers::Unseen(FamilyIndex family, std::string_view key) const {
  const auto found = unseen_.find(Hash(family, key));
  if (found == unseen_.end()) return std::nullopt;
  const table::Entry entry = EntryOf(found->second.view());
  if (entry.key != key) return std::nullopt;
  return Value{found->second.Share(entry.value), entry.expiry, entry.typed};
}

void Sleepers::WakeNextTaker(std::uint64_t hash) {
  if (const auto takers = At(takers_, hash)) WakeAhead(takers.begin(), true);
  const auto others = At(takers_, hash);
  Sleeper* const next = others ? others.front().second : nullptr;
  if (next != nullptr && !std::exchange(next->standing_by, true)) next->WakeIn(kStandby);
}

void Sleepers::Expect(Place place, Precedence precedence) {
  woken_.insert_or_assign(place, precedence);
  if (!sweep_.pending()) sweep_.Set(kPrecedence, [this] { Sweep(); });
}

void Sleepers::WakeAhead(Places::iterator place, bool takes) {
  const auto [at, sleeper] = *place;
  sleeper->Wake();
  Expect(at, {runtime_.Now(), takes, 1});
}

void Sleepers::OnVisit(const Visit& visit) {
  const auto& [since, waits_on, takes] = visit.outcome;
  for (const std::uint64_t hash : visit.hashes) {
    if (!since) {
      if (const auto any = At(woken_, hash)) woken_.erase(any.begin());
    } else if (waits_on) {
      Expect({hash, *since}, {runtime_.Now(), takes});
    } else {
      GiveUp({hash, *since});
    }
  }
  precedence_ended_.NotifyAll();
}

void Sleepers::GiveUp(Place place) {
  // A forwarded vigil goes on though its client has hung up.
  for (Places* line : {&takers_, &readers_}) {
    for (auto own = line->find(place); own != line->end(); own = line->find(place)) {
      own->second->returns = false;
      own->second->Wake();
    }
  }
  PassOn(place);
}

void Sleepers::PassOn(Place place) {
  const auto own = woken_.extract(place);
  if (!own || !own.mapped().takes || own.mapped().puts == 0) return;
  // It took from another key, or has gone, and so what woke it is for the next in line.
  const auto hurries = [](const auto& each) { return each.second.takes && each.second.puts > 0; };
  if (std::ranges::none_of(At(woken_, place.first), hurries)) WakeNextTaker(place.first);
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

// Takers wake each other in turn, for one push. Readers are woken all at once, and at a busy stream
// some always have been. So a later one counts only if the command could remove what woke it.
bool Sleepers::Precedes(std::uint64_t hash, Removal removal, Uptime since) const {
  if (runtime_.Now() >= since + kPrecedence) return false;
  return std::ranges::any_of(At(woken_, hash), [&](const auto& each) {
    const auto& [woken, takes, puts] = each.second;
    return puts > removal.spared_puts && (takes || removal.later_puts || woken <= since);
  });
}

std::optional<std::uint64_t> Sleepers::Ahead(FamilyIndex family, std::string_view key,
                                             Removal removal, Uptime since) const {
  const std::uint64_t hash = Hash(family, key);
  return Precedes(hash, removal, since) ? std::optional(hash) : std::nullopt;
}

std::optional<std::uint64_t> Sleepers::NextAhead(std::optional<std::uint64_t> after,
                                                 Removal removal, Uptime since) const {
  for (;;) {
    const auto next = after ? woken_.upper_bound({*after, Instant::max()}) : woken_.begin();
    if (next == woken_.end()) return std::nullopt;
    after = next->first.first;
    if (removal.only_family && *removal.only_family != *after >> kFamilyShift) continue;
    if (Precedes(*after, removal, since)) return after;
  }
}

Task<> Sleepers::GiveWay(std::uint64_t hash, Removal removal, Uptime since) {
  while (Precedes(hash, removal, since)) {
    co_await io::WaitAtMost(runtime_, since + kPrecedence - runtime_.Now(), precedence_ended_);
  }
}

// Another put ends it, since the try must then be run again anyway.
Task<> Sleepers::StandBy(FamilyIndex family, std::string_view key, Instant since) {
  const Place place(Hash(family, key), since);
  const Uptime until = runtime_.Now() + kStandby;
  for (std::optional<std::size_t> puts; runtime_.Now() < until;) {
    const auto own = woken_.find(place);
    if (own == woken_.end() || own->second.puts != puts.value_or(own->second.puts)) break;
    puts = own->second.puts;
    const auto hurries = [](const auto& each) { return each.second.puts > 0; };
    if (std::none_of(At(woken_, place.first).begin(), own, hurries)) break;
    co_await io::WaitAtMost(runtime_, until - runtime_.Now(), precedence_ended_);
  }
}

void Sleepers::Sweep() {
  const Uptime now = runtime_.Now();
  std::vector<Place> lapsed;
  for (const auto& [place, precedence] : woken_) {
    if (now - precedence.woken >= kPrecedence) lapsed.push_back(place);
  }
  for (const Place& place : lapsed) PassOn(place);
  std::erase_if(unseen_, [this](const auto& each) {
    return std::ranges::none_of(At(woken_, each.first),
                                [](const auto& place) { return place.second.puts > 0; });
  });
  precedence_ended_.NotifyAll();
  if (!woken_.empty()) sweep_.Set(kPrecedence / 4, [this] { Sweep(); });
}

}  // namespace neap::engine
