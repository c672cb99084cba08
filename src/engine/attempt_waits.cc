// How an Attempt waits as a blocked client, and gives way to those that do.
#include <utility>

#include "engine/attempt.h"
#include "engine/writes.h"

namespace neap::engine {
namespace {

Duration PrecedenceOver(const KeyUse& use) {
  return use.writes ? kPrecedence : kPrecedenceOverReads;
}

}  // namespace

Task<> Attempt::AwaitPut(const Vigil& vigil) {
  // It may be the one that is holding writers off.
  if (!Outdated() && !context_.exclusive_since) {
    // A subscriber takes no turn.
    const bool precedes = vigil.takes || vigil.family != hidden_family();
    co_await (precedes ? sleepers_.Await(vigil) : sleepers_.Listen(vigil));
  }
  // What it read decides nothing that anyone is told, so it need not be run again.
  key_reads_.clear();
  keys_read_.clear();
  lapses_ = memtables_.lapses();
  first_to_expire_ = Expiry::max();
}

void Attempt::WaitOn(const Vigil& vigil, Role role, std::optional<std::string_view> target) {
  Lines::Client client{HashesOf(vigil.family, vigil.keys), role};
  if (!vigil.keys.empty()) client.slot = SlotOf(vigil.keys.front());
  std::optional<Lines::Consumer> consumer;
  if (target && role == Role::kTaker) client.destination = HashOf(vigil.family, *target);
  if (target && role == Role::kConsumer) consumer = {vigil.keys, HashOf(vigil.family, *target)};
  visit_ = Sleepers::Visit{vigil.since, std::move(client), std::move(consumer)};
}

bool Attempt::MakesReady(FamilyIndex family, std::optional<std::string_view> key) {
  if (!has_news()) return false;
  const Lines& lines = sleepers_.lines();
  for (std::string_view rest = writes().substr(counted_bytes_); !rest.empty();) {
    const Write write = TakeWrite(rest);
    const KeyHash written = HashOf(write.family, write.entry.key);
    if (lines.WouldMakeReady(write, written)) made_ready_.insert(written);
    if (!write.deletes_range) continue;
    for (const KeyHash stream : lines.StreamsIn(write)) made_ready_.insert(stream);
  }
  counted_bytes_ = writes_.size();
  if (!key || lines.has_movers()) return !made_ready_.empty();
  return made_ready_.contains(HashOf(family, *key));
}

Uptime Attempt::GivingWaySince() {
  if (!series_.giving_way_since) series_.giving_way_since = context_.shared.runtime.Now();
  return *series_.giving_way_since;
}

bool Attempt::MustGiveWay(Sleepers::Obstacle obstacle, Duration most) {
  return context_.shared.runtime.Now() < GivingWaySince() + most && obstacle();
}

Task<> Attempt::AwaitWay(Sleepers::Obstacle obstacle, Duration most, bool afresh) {
  if (!MustGiveWay(obstacle, most)) co_return;
  const Uptime began = context_.shared.runtime.Now();
  series_.has_given_way = true;
  if (series_.hold != Hold::kNobody) {
    // A slow one has kept them waiting for all of their time already.
    barged_ = barged_ || began - began_ < kPrecedence;
    co_return;
  }
  co_await sleepers_.GiveWay(obstacle, GivingWaySince() + most,
                             looking_at_ ? std::optional(looking_at_->since) : std::nullopt);
  NoteGaveWay(began, afresh);
}

void Attempt::NoteGaveWay(Uptime began, bool afresh) {
  series_.has_given_way = true;
  gave_way_for_ += context_.shared.runtime.Now() - began;
  barged_ = barged_ || afresh;
}

Task<> Attempt::GiveWay(FamilyIndex family, std::string_view key, KeyUse use) {
  // It may write the key unread, and a push that comes before it is logged changes who goes first.
  if (meter_.Take(sizeof(KeyRead))) NoteRead(family, memtables_.Hash(key));
  const KeyHash hash = HashOf(family, key);
  const Duration most = PrecedenceOver(use);
  const bool afresh = !series_.writes;
  const auto push = [&] {
    return sleepers_.ExpectsPush(hash) ? std::optional(Lines::Place{hash}) : std::nullopt;
  };
  if (use.may_block && push()) {
    series_.queued_at.reset();
    series_.head_of_queue.reset();
    co_await AwaitWay(push, most, afresh);
  }
  const auto obstacle = [&] { return sleepers_.lines().AheadAt(hash, use, GivingWaySince()); };
  if (use.writes && !use.may_block && std::exchange(series_.demanded, hash) != hash) {
    sleepers_.OnDemand(hash, /*waits=*/obstacle().has_value());
  }
  if (series_.hold == Hold::kNobody && series_.queued_at != hash &&
      ((use.writes && sleepers_.HasQueue(hash)) || obstacle())) {
    const Uptime began = context_.shared.runtime.Now();
    if (began >= GivingWaySince() + most) co_return;
    series_.queued_at = hash;
    series_.head_of_queue.reset();
    series_.head_of_queue = co_await sleepers_.Queue(hash, GivingWaySince() + most);
    NoteGaveWay(began, afresh);
  }
  co_await AwaitWay(obstacle, most, afresh);
}

Task<> Attempt::GiveWayEverywhere(KeyUse use) {
  const auto obstacle = [&] { return sleepers_.lines().AheadAnywhere(use, GivingWaySince()); };
  co_await AwaitWay(obstacle, PrecedenceOver(use), /*afresh=*/!series_.writes);
  if (!use.writes) co_return;
  if (sweep_ && use.only_family != sweep_->only_family) use.only_family.reset();
  sweep_ = use;
}

// Meanwhile its keys may have become ready in another order.
Task<> Attempt::AwaitTurn(FamilyIndex family, std::string_view key, Instant since) {
  const Lines::Place place{HashOf(family, key), since};
  const auto obstacle = [&] { return sleepers_.lines().AheadOf(place); };
  const Lines::Client* const client = sleepers_.lines().Find(since);
  if (barged_ || client == nullptr || !sleepers_.lines().IsReady(place.key)) co_return;
  const Duration for_each_turn = sleepers_.PrecedenceAmong(client->role);
  // It must not keep others waiting at one key while it waits for them at the next.
  if (const auto last = std::exchange(looking_at_, place)) {
    if (Outdated()) co_return;
    sleepers_.OnLooked(*last);
  }
  // Those before it get their time whenever the key becomes ready, however long it has waited.
  for (Duration given{};;) {
    const Uptime turn = std::max(GivingWaySince(), sleepers_.lines().ReadySince(place.key));
    const Duration most = std::min(kPrecedence, turn - GivingWaySince() + for_each_turn);
    if (most <= std::exchange(given, most)) co_return;
    co_await AwaitWay(obstacle, most, /*afresh=*/true);
  }
}

bool Attempt::MustGiveWayAgain() {
  const auto obstacle = [&] { return sleepers_.lines().AheadAnywhere(*sweep_, GivingWaySince()); };
  if (!sweep_ || !overtaken() || !MustGiveWay(obstacle, kPrecedence)) return false;
  return series_.has_given_way = true;
}

}  // namespace neap::engine
