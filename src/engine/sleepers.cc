#include "engine/sleepers.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <utility>

#include "base/rare.h"

namespace neap::engine {
namespace {

// The first in line may have gone, or may take from another key. So after this long the second is
// woken too. Whoever takes something and leaves more puts the key again, and so wakes the next.
constexpr Duration kStandby = 10ms;

// What was of no use to one taker is seldom of use to the next, so this many then look at once.
constexpr std::size_t kTakersAtOnce = 16;

constexpr std::size_t kSpreadConsumers = 8;
// After this long all consumers are woken. That is far more than their tries take, or one slow
// entry would make the next slow.
constexpr Duration kConsumersStandby = 200ms;

// Clients that a handover has turned away are asking for the next primary before it serves.
constexpr Duration kReturnAfterHandover = 150ms;

constexpr Duration kSweepPause = kPrecedence / 10;
// A sweep that has taken away this many places lets the host's other work in.
constexpr std::size_t kPlacesSweptAtOnce = 4096;

// An older host would not say in time that the client of a try that stays has gone.
bool MayStay(const io::Runtime& runtime) { return runtime.format() >= Format::kV6; }

bool MayWaitIn(const SlotSet& slots, const Lines::Client& client) {
  return !client.slot || slots.Contains(*client.slot);
}

// It stands for all of a client's places.
Lines::Place AnyPlaceOf(Instant since) { return {.since = since}; }

// Those from `first` to `last`.
void Wake(auto& places, Lines::Place first, Lines::Place last) {
  for (auto at = places.lower_bound(first); at != places.end() && at->first <= last;
       at = places.lower_bound(first)) {
    at->second->Wake();
  }
}
void Wake(auto& places, Lines::Place place) { Wake(places, place, place); }
void WakeAll(auto& places, KeyHash key) { Wake(places, {key, Instant::min()}, {key}); }

}  // namespace

struct Sleepers::Sleeper {
  Sleeper(io::Runtime& runtime, Places& all) : places(all), timer(runtime) {}
  Sleeper(const Sleeper&) = delete;
  Sleeper& operator=(const Sleeper&) = delete;
  ~Sleeper() { Leave(); }

  void Take(Lines::Place place) { taken.push_back(places.emplace(place, this)); }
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
  bool stays = false;  // It is a try, and not a vigil.
  Signal woken;
  io::Timer timer;
};

Sleepers::Stay::~Stay() {
  if (untold_) sleepers_.OnVisit({*untold_});
}

void Sleepers::Stay::OnVisit(const Visit& visit, bool wrote) {
  const Uptime now = sleepers_.runtime_.Now();
  if (!until_) until_ = now + kLongestStay;
  const bool stays = !wrote && visit.waits_on && now < *until_ && MayStay(sleepers_.runtime_) &&
                     sleepers_.demand_.Wants(visit.since, *visit.waits_on);
  const bool untold = stays && (untold_ || sleepers_.lines_.Find(visit.since) == nullptr);
  client_ = stays ? std::optional(visit.since) : std::nullopt;
  untold_ = untold ? client_ : std::nullopt;
  sleepers_.TakeVisit(visit, /*copied=*/!untold);
}

Task<> Sleepers::Stay::AwaitRun() {
  Rare<"engine: a blocked client's try stays at the primary">();
  const Instant since = std::exchange(client_, std::nullopt).value();
  return sleepers_.Sleep(since, until_.value() - sleepers_.runtime_.Now(), /*stays=*/true);
}

Instant Sleepers::NewWait(Instant now) {
  if (last_wait_ > now + 1s && lines_.empty()) last_wait_ = {};
  return last_wait_ = std::max(now, last_wait_ + 1us);
}

void Sleepers::TakeUp(LinesCopy& copy) {
  if (std::exchange(copy_, &copy) != nullptr) return;
  lines_.set_copy(copy_);
  for (const auto& [since, client] : std::map(copy.clients())) {
    if (since != Lines::kAbsentees) last_wait_ = std::max(last_wait_, since);
    // Their host has died, or has been silent for longer than a turn is kept.
    if (client.at_primary && !copy.resigned()) {
      copy.SetClient(since, nullptr);
      continue;
    }
    if (lines_.Find(since) == nullptr) {
      lines_.Join(since, client);
      taken_up_.insert(since);
    }
    ExpectBack(since);
  }
  if (!copy.complete() && copy.resigned()) {
    awake_[Lines::kAbsentees] = runtime_.Now() - (kPrecedence - kReturnAfterHandover);
  }
  const std::map<KeyHash, Lines::Turn> ready = copy.ready();
  for (const auto& [key, turn] : ready) lines_.InheritReady(key, turn);
  if (const std::optional<Parting> parting = copy.TakeParting()) GoOnFrom(*parting);
  for (const auto& [key, turn] : ready) WakeAt(key);
}

void Sleepers::GoOnFrom(const Parting& parting) {
  const auto malformed = [](const Bytes& put) {
    return put.empty() || !CheckWrites(put.view(), SIZE_MAX);
  };
  if (std::ranges::any_of(parting.unseen, malformed)) return;
  for (const Instant since : parting.kept) {
    if (lines_.Find(since) != nullptr) recalled_.insert(since);
  }
  for (const Bytes& put : parting.unseen) {
    std::string_view rest = put.view();
    const Write write = TakeWrite(rest);
    const KeyHash key = HashOf(write.family, write.entry.key);
    if (lines_.IsReady(key)) unseen_[key] = put;
  }
}

Parting Sleepers::PartingFrom(const SlotSet& slots) const {
  Parting parting;
  for (const auto& [since, client] : copy_->clients()) {
    if (MayWaitIn(slots, client) && HasKeptPlaces(since)) parting.kept.push_back(since);
  }
  for (const auto& [key, put] : unseen_) {
    const table::Entry entry = EntryOf(put.view());
    if (entry.typed && slots.Contains(SlotOf(entry.key))) parting.unseen.push_back(put);
  }
  return parting;
}

std::optional<LinesUpdate> Sleepers::LinesIn(const SlotSet& slots) const {
  if (copy_ == nullptr) return std::nullopt;
  LinesUpdate lines{.whole = true, .parting = PartingFrom(slots)};
  for (const auto& [since, client] : copy_->clients()) {
    if (!MayWaitIn(slots, client)) continue;
    lines.joined.push_back({since, client});
    lines.joined.back().client.at_primary = false;
  }
  // The child forgets those at which none of its clients stands.
  for (const auto& [key, turn] : copy_->ready()) lines.readied.push_back({key, turn});
  return lines;
}

void Sleepers::PutDown(bool all_writes_seen) {
  if (copy_ == nullptr) return;
  copy_->OnResigned();
  if (all_writes_seen && !lines_.empty() && runtime_.format() >= Format::kV7)
    copy_->SetParting(PartingFrom(SlotSet::All()));
  copy_ = nullptr;
  lines_.set_copy(nullptr);
}

void Sleepers::Inherit(std::string_view writes) {
  if (lines_.Find(Lines::kAbsentees) == nullptr) lines_.Join(Lines::kAbsentees, {});
  lines_.BeginEntry(std::nullopt, Uptime::min());
  while (!writes.empty()) {
    const Write write = TakeWrite(writes);
    const KeyHash key = HashOf(write.family, write.entry.key);
    lines_.OnWrite(write, key);
    lines_.EndWrites(key);
  }
}

Task<> Sleepers::Await(const Vigil& vigil) {
  const Instant since = vigil.since;
  const Lines::Client* const client = lines_.Find(since);
  if (client == nullptr || client->keys != HashesOf(vigil.family, vigil.keys)) co_return;
  if (recalled_.contains(since)) co_return ExpectBack(since);
  const std::vector<std::size_t> ready = lines_.ReadyFor(since, client->keys);
  const auto has_turn = [&](std::size_t index) {
    return client->role != Role::kTaker ||
           lines_.YetToLook(client->keys[index], Role::kTaker, 1).front() == since;
  };
  if (ready.empty() ? taken_up_.contains(since) : std::ranges::any_of(ready, has_turn)) {
    co_return ExpectBack(since);
  }

  Wake(vigils_, AnyPlaceOf(since));  // Its host has given that one up.
  co_await Sleep(since, vigil.most, /*stays=*/false);
}

Task<> Sleepers::Sleep(Instant since, Duration most, bool stays) {
  awake_.erase(since);
  Sleeper sleeper(runtime_, vigils_);
  sleeper.stays = stays;
  const absl::Cleanup ending = [&] {
    const bool cancelled = !sleeper.taken.empty();
    cancelled ? OnVisit({since}) : ExpectBack(since);
  };
  sleeper.Take(AnyPlaceOf(since));
  sleeper.WakeIn(most);
  co_await sleeper.woken.Wait();
}

Task<> Sleepers::Listen(const Vigil& vigil) {
  Sleeper sleeper(runtime_, listeners_);
  for (const KeyHash key : HashesOf(vigil.family, vigil.keys)) sleeper.Take({key});
  sleeper.WakeIn(vigil.most);
  co_await sleeper.woken.Wait();
}

Task<> Sleepers::GiveWay(Obstacle obstacle, Uptime until, std::optional<Instant> client) {
  Sleeper sleeper(runtime_, giving_way_);
  while (runtime_.Now() < until) {
    const std::optional<Lines::Place> place = obstacle();
    if (!place) break;
    sleeper.Take(*place);
    if (client) sleeper.Take(AnyPlaceOf(*client));
    if (!sleeper.timer.pending()) sleeper.WakeIn(until - runtime_.Now());
    co_await sleeper.woken.Wait();
  }
}

Task<Semaphore::Permit> Sleepers::Queue(KeyHash key, Uptime until) {
  const auto acquire = [&]() -> Task<Result<Semaphore::Permit>> {
    SweepSoon();
    co_return co_await queues_.try_emplace(key, 1).first->second.Acquire();
  };
  demand_.OnQueued(key);
  const absl::Cleanup leaving = [&] { demand_.OnLeftQueue(key); };
  if (!summons_.pending()) summons_.Set(Duration::zero(), [this] { Summon(); });
  auto permit = co_await io::WithTimeout(runtime_, until - runtime_.Now(), acquire());
  co_return std::move(permit).value_or(nullptr);
}

bool Sleepers::HasQueue(KeyHash key) const {
  const auto queue = queues_.find(key);
  return queue != queues_.end() && !queue->second.idle();
}

void Sleepers::Summon() {
  for (const Instant since : demand_.Review(lines_)) {
    if (!MayStay(runtime_)) break;
    const auto vigil = vigils_.find(AnyPlaceOf(since));
    if (vigil != vigils_.end() && !vigil->second->stays) vigil->second->Wake();
  }
  if (!demand_.empty()) summons_.Set(Demand::kPeriod, [this] { Summon(); });
}

void Sleepers::BeginEntry(const Entry& entry) {
  entry_ = entry;
  lines_.BeginEntry(entry.served, runtime_.Now());
  if (!entry.next_push) return;
  expected_pushes_[*entry.next_push] = runtime_.Now();
  SweepSoon();
}

void Sleepers::OnWrites(const Bytes& logged, const Memtable& memtable) {
  if (!has_waiters() && listeners_.empty()) return;
  std::set<KeyHash> awaited;
  for (std::string_view writes = logged.view(); !writes.empty();) {
    const std::string_view from = writes;
    const Write write = TakeWrite(writes);
    const KeyHash key = HashOf(write.family, write.entry.key);
    if (!write.entry.tombstone) WakeAll(listeners_, key);
    ForgetUnseen(write, key);
    if (!entry_.served && key != entry_.next_push) StopExpectingPush(key);
    if (write.deletes_range) {
      for (const KeyHash stream : lines_.StreamsIn(write)) {
        awaited.insert(stream);
        lines_.OnWrite(write, stream);
      }
    }
    if (!lines_.Awaited(key)) continue;
    awaited.insert(key);
    if (entry_.news) lines_.OnWrite(write, key);
    if (write.entry.expiry) {
      Bytes put = write.patches ? memtable.Patched(write.family, write.entry.key)
                                : logged.Share(from.substr(0, from.size() - writes.size()));
      if (!put.empty()) unseen_[key] = std::move(put);
    }
  }
  for (const KeyHash key : awaited) {
    lines_.EndWrites(key);
    entry_.news ? WakeAt(key) : Review(key, 1);
  }
}

void Sleepers::RecallAll() {
  for (const auto& [since, woken] : awake_) {
    if (!taken_up_.contains(since)) recalled_.insert(since);
  }
  for (Places* places : {&vigils_, &listeners_}) {
    while (!places->empty()) places->begin()->second->Wake();
  }
}

void Sleepers::WakeAt(KeyHash key) {
  WakeConsumers(key);
  for (const Instant since : lines_.YetToLook(key, Role::kReader, SIZE_MAX)) {
    Wake(vigils_, AnyPlaceOf(since));
  }
  Review(key, 1);
}

void Sleepers::WakeConsumers(KeyHash key) {
  const std::vector<Instant> first = lines_.YetToLook(key, Role::kConsumer, 1);
  if (first.empty()) return;
  const auto vigil = vigils_.find(AnyPlaceOf(first.front()));
  if (vigil != vigils_.end() && vigil->second->stays) return vigil->second->Wake();
  for (const Instant since : lines_.FirstOfEachGroup(key, kTakersAtOnce)) {
    Wake(vigils_, AnyPlaceOf(since));
  }
  // The first may all be at a host that has gone, so a few from the rest of the line go too.
  const std::vector<Instant> all = lines_.YetToLook(key, Role::kConsumer, SIZE_MAX);
  const std::size_t step = 1 + (all.size() / kSpreadConsumers);
  for (std::size_t from_end = 1; from_end <= all.size(); from_end += step) {
    Wake(vigils_, AnyPlaceOf(all[all.size() - from_end]));
  }
  consumers_left_.insert(key);
  if (!standby_.pending()) standby_.Set(kConsumersStandby, [this] { WakeOtherConsumers(); });
}

void Sleepers::WakeOtherConsumers() {
  std::erase_if(consumers_left_, [this](KeyHash key) {
    if (lines_.ReadySince(key) + kConsumersStandby > runtime_.Now()) return false;
    for (const Instant since : lines_.YetToLook(key, Role::kConsumer, SIZE_MAX)) {
      Wake(vigils_, AnyPlaceOf(since));
    }
    return true;
  });
  if (!consumers_left_.empty())
    standby_.Set(kConsumersStandby / 2, [this] { WakeOtherConsumers(); });
}

void Sleepers::ForgetUnseen(const Write& write, KeyHash key) {
  unseen_.erase(key);
  if (!write.deletes_range) return;
  std::erase_if(unseen_, [&write](const auto& each) {
    return FamilyOf(each.first) == write.family && Deletes(write, EntryOf(each.second.view()).key);
  });
}

std::optional<Value> Sleepers::Unseen(FamilyIndex family, std::string_view key) const {
  const auto found = unseen_.find(HashOf(family, key));
  if (found == unseen_.end()) return std::nullopt;
  const table::Entry entry = EntryOf(found->second.view());
  if (entry.key != key) return std::nullopt;
  return Value{found->second.Share(entry.value), entry.expiry, entry.typed};
}

void Sleepers::TakeVisit(const Visit& visit, bool copied) {
  std::vector<KeyHash> ready;
  if (const Lines::Client* const client = lines_.Find(visit.since)) {
    for (const std::size_t index : lines_.ReadyFor(visit.since, client->keys)) {
      ready.push_back(client->keys[index]);
    }
  }
  lines_.Leave(visit.since);
  awake_.erase(visit.since);
  taken_up_.erase(visit.since);
  recalled_.erase(visit.since);
  if (copy_ != nullptr && copied) {
    if (visit.answer && runtime_.format() >= Format::kV6) copy_->AddAnswer(*visit.answer);
    copy_->SetClient(visit.since, visit.waits_on ? &*visit.waits_on : nullptr);
  }
  // A forwarded vigil goes on though its client has hung up.
  Wake(vigils_, AnyPlaceOf(visit.since));
  if (visit.waits_on) lines_.Join(visit.since, *visit.waits_on, visit.consumer);
  ExpectBack(visit.since);
  for (const KeyHash key : ready) {
    if (visit.consumer) lines_.OnGroupLooked(key, visit.consumer->group);
    Review(key, visit.waits_on ? kTakersAtOnce : 1);
  }
}

void Sleepers::OnLooked(Lines::Place place) {
  lines_.OnLooked(place);
  Review(place.key, kTakersAtOnce);
}

void Sleepers::Review(KeyHash key, std::size_t takers) {
  bool may_change = false;
  for (const Role role : {Role::kTaker, Role::kConsumer}) {
    for (const Instant first : lines_.YetToLook(key, role, 1)) {
      Wake(giving_way_, AnyPlaceOf(first));
      if (role == Role::kConsumer && vigils_.contains(AnyPlaceOf(first))) WakeConsumers(key);
      may_change = true;
    }
  }
  if (!may_change) WakeAll(giving_way_, key);
  if (!lines_.IsReady(key)) unseen_.erase(key);

  const std::vector<Instant> next = lines_.YetToLook(key, Role::kTaker, takers + 1);
  for (std::size_t i = 0; i < next.size(); ++i) {
    const auto vigil = vigils_.find(AnyPlaceOf(next[i]));
    if (vigil == vigils_.end()) continue;
    if (i < takers) {
      vigil->second->Wake();
    } else if (!std::exchange(vigil->second->standing_by, true)) {
      vigil->second->WakeIn(kStandby);
    }
  }
}

void Sleepers::ExpectBack(Instant since) {
  if (lines_.Find(since) == nullptr || vigils_.contains(AnyPlaceOf(since))) return;
  awake_[since] = runtime_.Now();
  SweepSoon();
}

void Sleepers::StopExpectingPush(KeyHash key) {
  if (expected_pushes_.erase(key) > 0) WakeAll(giving_way_, key);
}

void Sleepers::SweepSoon() {
  if (!sweep_.pending()) sweep_.Set(kSweepPause, [this] { Sweep(); });
}

void Sleepers::Sweep() {
  std::vector<Instant> lapsed;
  std::size_t places = 0;
  for (const auto& [since, woken] : awake_) {
    if (runtime_.Now() - woken < kPrecedence) continue;
    if (places >= kPlacesSweptAtOnce) {
      sweep_.Set(Duration::zero(), [this] { Sweep(); });
      break;
    }
    lapsed.push_back(since);
    places += lines_.Find(since)->keys.size();
  }
  for (const Instant since : lapsed) OnVisit({since});
  for (const auto& [key, since] : std::map(expected_pushes_)) {
    if (runtime_.Now() - since >= kSweepPause) StopExpectingPush(key);
  }
  std::erase_if(queues_, [](const auto& each) { return each.second.idle(); });
  if (!awake_.empty() || !expected_pushes_.empty() || !queues_.empty()) SweepSoon();
}

}  // namespace neap::engine
