#include "engine/attempt.h"

#include <algorithm>
#include <utility>
#include <vector>

#include "base/check.h"
#include "base/rare.h"
#include "clock/reading.h"
#include "engine/members.h"
#include "engine/superseded.h"
#include "engine/writes.h"

namespace neap::engine {
namespace {

// One call's work.
constexpr std::size_t kPageBytes = 256 * kKiB;
constexpr std::size_t kPageKeys = 1024;
constexpr std::size_t kVisitsPerCall = 8192;
// Fewer dead keys are quicker to pass again than to remember.
constexpr std::size_t kLeastGapKeys = 16;

// Beside the bytes that they move.
constexpr std::size_t kGetCost = kOperationCost / 2;
constexpr std::size_t kWriteCost = kOperationCost / 4;
constexpr std::size_t kDeleteRangeCost = 2 * kOperationCost;  // To put it in order, once logged.
constexpr std::size_t kLookCost = 2 * kOperationCost;
constexpr std::size_t kVisitCost = 48;

// What it takes to find one of its own writes again.
constexpr std::size_t kWriteIndexBytes = 64;
// About a tenth of a millisecond of work, and what that many of the smallest take up.
constexpr std::size_t kWritesIndexedAtOnce = 1024;
constexpr std::size_t kUnindexedBytes = 8 * kKiB;

// Of the keys that it has read. Without one it can't tell whether a deleted range held that key.
constexpr std::size_t kKeptKeyBytes = 16 * kKiB;

// With the leeway that a lag leaves out, and a right clock's error, no key is served 0.2 s after
// its end.
constexpr Duration kUnnoticedLag = 100ms;

Duration MostLag(const Journal& journal) {
  return journal.time_contested() ? kUnnoticedLag : kMostLag;
}

Duration PrecedenceOver(const KeyUse& use) {
  return use.writes ? kPrecedence : kPrecedenceOverReads;
}

Task<> PayForOrdering(Meter& meter) {
  meter.Spend(100 * kOperationCost);
  if (meter.ShouldRest()) co_await meter.Rest();
}

}  // namespace

Attempt::Attempt(const Context& context, const Memtables& memtables, Tree& tree,
                 Watchlist& watchlist, Gaps& gaps, Changes::List& listings, Sleepers& sleepers,
                 Accesses& accesses, Census& census, Meter& meter, Series& series)
    : context_(context),
      memtables_(memtables),
      tree_(tree),
      watchlist_(watchlist),
      gaps_(gaps),
      listings_(listings),
      sleepers_(sleepers),
      accesses_(accesses),
      census_(census),
      meter_(meter),
      series_(series),
      log_time_(context.journal.Now()),
      now_(context.journal.KeyTime(log_time_)),
      lag_(context.journal.Lag()),
      most_lag_(MostLag(context.journal)),
      began_(context.shared.runtime.Now()),
      start_(context.journal.last()) {
  meter_.Begin();
  if (series.writes) writer_.emplace(accesses, began_);
}

Task<Result<std::optional<Value>>> Attempt::Read(FamilyIndex family, std::string_view key,
                                                 Expiry expired_after) {
  NEAP_CHECK(family < tree_.families());
  const auto gone = [&](const std::optional<Expiry>& expiry) {
    return !Alive(expiry) && expiry <= expired_after;
  };
  if (meter_.MustRest()) co_await meter_.Rest();
  meter_.Spend(kGetCost + key.size());
  meter_.NoteRead(1, key.size());
  if (!meter_.Take(sizeof(KeyRead))) co_return Meter::Starved();
  const HashedKey hashed = memtables_.Hash(key);
  const std::shared_ptr<Memtable>* holder = &own_;
  std::optional<FamilyKeys::Hit> hit;
  if (maybe_written_[hashed.hash % maybe_written_.size()]) {
    if (writes_.size() - own_bytes_ > kUnindexedBytes) co_await IndexGradually();
    if (const FamilyKeys* keys = Own()->keys(family)) hit = keys->Find(hashed);
  }
  if (!hit) hit = FindLogged(family, hashed, holder);
  if (hit) {
    if (hit->entry.tombstone || gone(hit->entry.expiry)) co_return std::nullopt;
    if (!PayForValue(hit->entry.value.size())) co_return Meter::Starved();
    if (writer_ && hit->entry.expiry && holder != &own_) time_use_.NoteFixed(*hit->entry.expiry);
    co_return Value{
        Bytes(*holder, hit->entry.value), hit->entry.expiry, hit->entry.typed,
        hit->entry.expiry && context_.settings.IsFamilys(family, hit->entry.expiry_owner)};
  }

  const table::Probe probe(key, meter_);
  std::optional<table::Found> found = tree_.GetCached(family, probe);
  if (!found) {
    NEAP_CO_LET(found, co_await tree_.Get(family, probe));
  }
  meter_.Spend(found->value.size());
  if (found->kind != table::Found::Kind::kValue || gone(found->expiry)) co_return std::nullopt;
  if (!PayForValue(found->value.size())) co_return Meter::Starved();
  if (writer_ && found->expiry) time_use_.NoteFixed(*found->expiry);
  co_return Value{std::move(found->value), found->expiry, found->typed,
                  found->expiry && context_.settings.IsFamilys(family, found->expiry_owner)};
}

Task<Result<std::optional<Value>>> Attempt::GetExpired(FamilyIndex family, std::string_view key,
                                                       Instant since) {
  // A flush drops what has expired, and a leftover was never logged.
  std::optional<Value> value = sleepers_.Unseen(family, key);
  // A wait that began before the clock was set back is older than that put, whatever its date.
  if (value && since > now_ + clock::kSlack) since = {};
  if (!value) {
    NEAP_CO_LET(value, co_await Read(family, key, ToExpiry(since)));
  }
  if (!value || !value->typed || Alive(value->expiry) || value->expiry <= ToExpiry(since)) {
    co_return std::nullopt;
  }
  Rare<"engine: a blocked client is shown what has expired">();
  got_expired_ = true;
  value->by_family = false;  // Or putting it back would start its family's TTL again.
  co_return value;
}

Task<Result<bool>> Attempt::MayHaveMissed(FamilyIndex family, std::string_view key, Instant since) {
  if (sleepers_.HasKeptPlaces(since)) co_return false;
  NEAP_CO_LET(const std::optional<Value> value, co_await Get(family, key));
  co_return !value;
}

void Attempt::NoteRead(FamilyIndex family, const HashedKey& key) {
  KeyRead& read = key_reads_.emplace_back(KeyRead{.family = family, .hash = key.hash});
  if (key.key.size() > UINT8_MAX || keys_read_.size() + key.key.size() > kKeptKeyBytes) return;
  read.kept_bytes = static_cast<std::uint8_t>(key.key.size());
  keys_read_.insert(keys_read_.end(), key.key.begin(), key.key.end());
}

std::optional<FamilyKeys::Hit> Attempt::FindLogged(FamilyIndex family, const HashedKey& key,
                                                   const std::shared_ptr<Memtable>*& holder) {
  NoteRead(family, key);
  for (const auto* memtable : {&memtables_.active(), &memtables_.frozen()}) {
    const FamilyKeys* keys = *memtable ? (*memtable)->keys(family) : nullptr;
    if (keys == nullptr) continue;
    if (std::optional<FamilyKeys::Hit> hit = keys->Find(key)) {
      observed_index_ = std::max(observed_index_, hit->index);
      holder = memtable;
      return hit;
    }
  }
  return std::nullopt;
}

// A flush or the cache may let go of a large value while the command that read it is resting.
bool Attempt::PayForValue(std::size_t value_bytes) {
  meter_.NoteRead(0, value_bytes);
  return value_bytes < kGradualBytes || held_value_.Resize(value_bytes).has_value();
}

bool Attempt::Alive(const std::optional<Expiry>& expiry) {
  if (!expiry) return true;
  if (*expiry > ToExpiry(now_)) {
    first_to_expire_ = std::min(first_to_expire_, *expiry);
    return true;
  }
  last_expired_ = std::max(last_expired_, expiry);
  return false;
}

Task<Result<View>> Attempt::Look(FamilyIndex family, KeyRange range, std::size_t limit) {
  NEAP_CHECK(family < tree_.families());
  // A first look is short. Resting before it would only give writers time to outdate the attempt.
  if (scans_++ == 0 ? meter_.MustRest() : meter_.ShouldRest()) co_await meter_.Rest();
  // Members change only with their collection's head, which their reader has read.
  const bool members = family == hidden_family() && IdOfMember(range.start);
  if (!members && std::find(scanned_.begin(), scanned_.end(), family) == scanned_.end()) {
    scanned_.push_back(family);
  }
  if (writes_.size() - own_bytes_ > kUnindexedBytes) co_await IndexGradually();
  for (const auto& memtable :
       {has_writes() ? Own() : nullptr, memtables_.active(), memtables_.frozen()}) {
    if (memtable) co_await memtable->Order(family, [this] { return PayForOrdering(meter_); });
  }
  // A put may end the gap while the slice is being found.
  Place place;
  std::string start = SkipGap(family, range);
  for (std::optional<std::string> located; located != start; start = SkipGap(family, range)) {
    located = start;
    NEAP_CO_LET(place, co_await tree_.Locate(family, start));
  }
  if (torn()) co_return Fail(ErrorKind::kUnavailable, "a very large write came between");
  range.start = std::move(start);
  looked_at_ = context_.journal.last().index;
  if (!members && accesses_.wanted()) accesses_.NoteFamily(family);
  // A reader of members looks again and again, and the files may soon give it all that it wants.
  const std::size_t dead_keys =
      members ? 2 * (std::min(limit, kVisitsPerCall) + kLeastGapKeys) : SIZE_MAX;
  View view(family, std::move(range), tree_, place,
            {has_writes() ? Own() : nullptr, memtables_.active(), memtables_.frozen()},
            {.values = limit, .visits = kVisitsPerCall, .dead_keys = dead_keys});
  observed_index_ = std::max(observed_index_, view.newest_index());
  meter_.Spend(kLookCost + view.memory_bytes());
  co_return view;
}

Task<Result<std::optional<std::string>>> Attempt::Walk(View& view, Contents contents,
                                                       View::Visitor visit) {
  Meter::Loan loan(meter_);
  NEAP_CO_TRY(loan.Resize(view.memory_bytes()));
  bool all_dead = true;
  const auto visit_alive = [&](const table::Entry& entry) {
    if (!Alive(entry.expiry)) return true;
    if (std::exchange(all_dead, false) && kVisitsPerCall - view.visits_left() > kLeastGapKeys) {
      NoteGap(view, std::string(entry.key));
    }
    meter_.NoteRead(1, entry.key.size() + (contents == Contents::kKeys ? 0 : entry.value.size()));
    return visit(contents == Contents::kKeys ? table::Entry{entry.key, {}, entry.expiry} : entry);
  };
  Result<std::optional<std::string>> next = co_await view.Walk(contents, meter_, visit_alive);
  meter_.Spend((kVisitsPerCall - view.visits_left()) * kVisitCost);
  if (meter_.starved()) co_return Meter::Starved();
  if (all_dead && next && (*next || kVisitsPerCall - view.visits_left() >= kLeastGapKeys)) {
    NoteGap(view, next->value_or(view.position()));
  }
  co_return next;
}

std::string Attempt::SkipGap(FamilyIndex family, const KeyRange& range) {
  const Gap* gap = gaps_.Find(family, range.start);
  if (gap == nullptr || gap->last_expired > ToExpiry(now_)) return range.start;
  Rare<"engine: a scan stepped over dead keys">();
  observed_index_ = std::max(observed_index_, gap->index);
  last_expired_ = std::max(last_expired_, gap->last_expired);
  return std::min({gap->end, range.end.value_or(gap->end),
                   FirstOwnKey(family, range.start).value_or(gap->end)});
}

void Attempt::NoteGap(const View& view, std::string end) {
  const FamilyIndex family = view.family();
  end = std::min(end, FirstOwnKey(family, view.start()).value_or(end));
  // The view is of a moment that may have passed.
  if (memtables_.forgotten_index() > looked_at_ || meter_.starved() || torn()) return;
  for (const auto& memtable : {memtables_.active(), memtables_.frozen()}) {
    FamilyKeys* keys = memtable ? memtable->keys(family) : nullptr;
    if (keys == nullptr || keys->newest_index() <= looked_at_) continue;
    const Excerpt since = keys->Cut({view.start(), end}, {.visits = kVisitsPerCall});
    const auto put = std::ranges::find_if(since.items, [this](const Excerpt::Item& item) {
      return item.index > looked_at_ && !EntryOf(item.write).tombstone;
    });
    end =
        put != since.items.end() ? std::string(EntryOf(put->write).key) : since.stop.value_or(end);
  }
  gaps_.Add(family, view.start(), {std::move(end), context_.journal.last().index, last_expired_});
}

std::optional<std::string> Attempt::FirstOwnKey(FamilyIndex family, const std::string& start) {
  FamilyKeys* keys = has_writes() ? Own()->keys(family) : nullptr;
  if (keys == nullptr) return std::nullopt;
  const Excerpt first = keys->Cut({start}, {.visits = 1});
  const std::optional<std::string> key = first.FirstKeyFrom(start);
  return key && first.stop ? std::min(key, first.stop) : key ? key : first.stop;
}

Task<Result<Page>> Attempt::Scan(FamilyIndex family, KeyRange range, std::size_t limit,
                                 Contents contents) {
  if (range.empty()) co_return Page{};
  if (limit == 0) co_return Page{.next = std::move(range.start)};
  NEAP_CO_LET(View view, co_await Look(family, std::move(range), limit));

  Meter::Loan loan(meter_);
  std::string copied;
  std::vector<std::pair<std::size_t, std::size_t>> sizes;
  const auto visit = [&](const table::Entry& entry) {
    copied.append(entry.key).append(entry.value);
    sizes.emplace_back(entry.key.size(), entry.value.size());
    return loan.Resize(copied.size()) && sizes.size() < limit && copied.size() < kPageBytes;
  };
  Page page;
  NEAP_CO_LET(page.next, co_await Walk(view, contents, visit));
  meter_.Spend(copied.size());
  page.dead_keys = kVisitsPerCall - view.visits_left() - sizes.size();

  const Bytes all(std::move(copied));
  page.items.reserve(sizes.size());
  std::string_view rest = all.view();
  for (const auto& [key_size, value_size] : sizes) {
    page.items.push_back(
        {all.Share(rest.substr(0, key_size)), all.Share(rest.substr(key_size, value_size))});
    rest.remove_prefix(key_size + value_size);
  }
  co_return page;
}

Task<Result<Listing>> Attempt::List(FamilyIndex family, Query query) {
  const bool first = key_reads_.empty() && scans_ == 0 && !has_writes();
  Changes changes(family, query, meter_);
  if (first) listings_.push_back(changes);

  Listing listing;
  std::size_t visits = 0;
  std::optional<std::string> next = query.range.start;
  Mark mark = start_;
  Instant now = now_;
  Duration lag = lag_;
  while (next && query.range.EndsAfter(*next) && listing.size < query.limit) {
    const std::size_t limit = std::min(query.limit - listing.size, kPageKeys);
    NEAP_CO_LET(View view, co_await Look(family, {*std::move(next), query.range.end}, limit));
    Listing::Piece piece;
    std::size_t page_bytes = 0;
    const std::size_t until = visits + limit;
    Meter::Loan loan(meter_);
    const auto visit = [&](const table::Entry& entry) {
      if (query.Lists(entry)) piece.Add(entry);
      page_bytes += entry.key.size() + entry.value.size();
      return ++visits < until && page_bytes < kPageBytes;
    };
    NEAP_CO_TRY(loan.Resize(limit * kVisitCost));
    NEAP_CO_LET(next, co_await Walk(view, query.contents, visit));
    meter_.Spend(page_bytes);
    if (!meter_.Take(piece.memory_bytes())) co_return Meter::Starved();
    listing.Add(std::move(piece));
    if (visits > query.most_visits) listing.outcome = Listing::Outcome::kTooManyVisits;
    if (listing.size_bytes > query.most_bytes) listing.outcome = Listing::Outcome::kTooManyBytes;
    // What it has found does not reach the client, so there is no moment to hold it to.
    if (listing.outcome != Listing::Outcome::kWhole) break;
    if (!changes.any()) continue;
    mark = context_.journal.last();
    now = context_.journal.KeyNow();
    lag = context_.journal.Lag();
    NEAP_CO_TRY(co_await changes.Absorb(next));
  }
  changes.unlink();
  // One look sees one moment by itself.
  if (!first || (scans_ <= 1 && listing.outcome == Listing::Outcome::kWhole)) co_return listing;

  if (mark.index > start_.index && listing.outcome == Listing::Outcome::kWhole) {
    Rare<"engine: a listing caught up with writes">();
    start_ = mark;
    now_ = now;
    lag_ = lag;
    observed_index_ = std::max(observed_index_, mark.index);
    first_to_expire_ = Expiry::max();
    const auto alive = [this](const std::optional<Expiry>& expiry) { return Alive(expiry); };
    NEAP_CO_LET(listing, co_await changes.Apply(std::move(listing), alive));
    cut_short_ = next && query.range.EndsAfter(*next) && listing.size < query.limit;
  }
  listed_scans_ = scans_;
  co_return listing;
}

Task<Result<Tally>> Attempt::Count(FamilyIndex family, std::string start) {
  NEAP_CO_LET(View view, co_await Look(family, {std::move(start), {}}, kVisitsPerCall));
  if (const table::Counts* counts = view.WholeRun(); counts && Alive(counts->first_expiry)) {
    co_return Tally{counts->entries - counts->tombstones, view.Beyond()};
  }
  Tally tally;
  const auto visit = [&](const table::Entry& /*entry*/) {
    ++tally.keys;
    return true;
  };
  NEAP_CO_LET(tally.next, co_await Walk(view, Contents::kKeys, visit));
  co_return tally;
}

Task<Result<Tally>> Attempt::CountAll(FamilyIndex family, std::string ticket) {
  NEAP_CO_LET(Tallies tallies, co_await CountFamilies({family}, std::move(ticket)));
  co_return Tally{tallies.next ? 0 : tallies.keys.front(), std::move(tallies.next)};
}

Task<Result<Tallies>> Attempt::CountFamilies(std::vector<FamilyIndex> families,
                                             std::string ticket) {
  NEAP_CO_LET(const Census::Ticket parsed, census_.Parse(ticket));
  time_use_.NoteCount(ticket.empty());
  std::optional<Census::Total> total;
  // The census may need the writers' turn.
  if (series_.hold == Hold::kNobody) {
    NEAP_CO_LET(total, co_await census_.Advance(std::move(families), parsed, meter_));
  }
  lapses_ = memtables_.lapses();
  if (!total) co_return Tallies{.next = Census::TextOf(parsed)};
  now_ = total->time;
  lag_ = total->lag;
  first_to_expire_ = total->first_to_expire;
  observed_index_ = total->index;
  co_return Tallies{std::move(total->keys)};
}

// The mark has committed by the time it is told, so every later primary's log has it too.
Mark Attempt::Watch(FamilyIndex family, std::string_view key) {
  const KeyHistory history = HistoryOf(family, key);
  watchlist_.Add(family, key, history);
  observed_index_ = std::max(observed_index_, history.known_after);
  return {start_.epoch,
          std::max({context_.journal.committed(), history.known_after, history.written})};
}

std::optional<bool> Attempt::WrittenSince(FamilyIndex family, std::string_view key, Mark mark) {
  // An operator has accepted the loss of that part of the log.
  if (mark.index > start_.index) return std::nullopt;
  return HistoryOf(family, key).WrittenSince(mark.index);
}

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

void Attempt::WaitOn(const Vigil& vigil, Role role, std::optional<std::string_view> destination) {
  Lines::Client client{HashesOf(vigil.family, vigil.keys), role};
  if (destination) client.destination = HashOf(vigil.family, *destination);
  visit_ = Sleepers::Visit{vigil.since, std::move(client)};
}

bool Attempt::MakesReady(FamilyIndex family, std::optional<std::string_view> key) {
  if (!has_news()) return false;
  const Lines& lines = sleepers_.lines();
  for (std::string_view rest = writes().substr(counted_bytes_); !rest.empty();) {
    const Write write = TakeWrite(rest);
    const KeyHash written = HashOf(write.family, write.entry.key);
    if (lines.WouldMakeReady(write, written)) made_ready_.insert(written);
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
  const Duration most = sleepers_.PrecedenceAmong(client->role);
  // It must not keep others waiting at one key while it waits for them at the next.
  if (const auto last = std::exchange(looking_at_, place)) {
    if (Outdated()) co_return;
    sleepers_.OnLooked(*last);
  }
  co_await AwaitWay(obstacle, most, /*afresh=*/true);
}

bool Attempt::MustGiveWayAgain() {
  const auto obstacle = [&] { return sleepers_.lines().AheadAnywhere(*sweep_, GivingWaySince()); };
  if (!sweep_ || !overtaken() || !MustGiveWay(obstacle, kPrecedence)) return false;
  return series_.has_given_way = true;
}

KeyHistory Attempt::HistoryOf(FamilyIndex family, std::string_view key) {
  NoteRead(family, memtables_.Hash(key));
  const KeyHistory history =
      watchlist_.Find(family, key).value_or(memtables_.HistoryOf(family, key));
  observed_index_ = std::max(observed_index_, history.written);
  return history;
}

void Attempt::Put(FamilyIndex family, const table::Entry& entry) {
  if (!Admit(entry.key.size(), entry.value.size())) return;
  const table::Entry retained = Retained(family, entry);
  traces_.NotePut(family, retained, now_);
  Add(family, retained);
}

bool Attempt::Admit(std::size_t key_bytes, std::size_t value_bytes) {
  oversized_ = oversized_ || key_bytes > kMaxKeyBytes || value_bytes > kMaxValueBytes;
  return !oversized_;
}

Result<> Attempt::CheckSizes() const {
  if (!oversized_) return {};
  return Fail(ErrorKind::kInvalid, "a key or a value is too long: the limits are {} KiB and {} MiB",
              kMaxKeyBytes / kKiB, kMaxValueBytes / kMiB);
}

Retention Attempt::RetentionOf(FamilyIndex family) const {
  const Settings& settings = context_.settings;
  return settings.retention.empty() ? Retention{}
                                    : settings.RetentionOf(settings.FamilyName(family));
}

table::Entry Attempt::Retained(FamilyIndex family, table::Entry entry) {
  const Retention retention = RetentionOf(family);
  first_put_to_expire_ = std::min(first_put_to_expire_, entry.expiry.value_or(Expiry::max()));
  if (entry.expiry && entry.expiry_owner == table::ExpiryOwner::kUnsaid &&
      retention.old_expiries == table::ExpiryOwner::kFamily) {
    entry.expiry_owner = table::ExpiryOwner::kTenant;
  }
  if (!retention.has_ttl()) return entry;
  if (!life_start_) life_start_ = MovableLifeStart();
  const std::optional<Expiry> bound =
      retention.Bound(entry.expiry, life_start_->value_or(ToExpiry(now_)));
  if (bound != entry.expiry) {
    bounded_ = true;
    if (bound) time_use_.NoteLife(*bound);
  }
  if (!entry.expiry) entry.expiry_owner = table::ExpiryOwner::kFamily;
  entry.expiry = bound;
  first_put_to_expire_ = std::min(first_put_to_expire_, bound.value_or(Expiry::max()));
  return entry;
}

Task<> Attempt::PutGradually(FamilyIndex family, table::Entry entry,
                             std::span<const std::string_view> pieces) {
  const std::size_t value_bytes = neap::SizeBytes(pieces);
  NEAP_CHECK(family < tree_.families());
  if (!Admit(entry.key.size(), value_bytes)) co_return;
  if (!Pay(entry.key.size()) || !meter_.Take(value_bytes)) co_return;
  co_await AppendWriteGradually(writes_, family, Retained(family, entry), pieces,
                                meter_.breather());
  NoteWritten(family, entry.key);
}

void Attempt::Delete(FamilyIndex family, std::string_view key) {
  if (key.size() <= kMaxKeyBytes) Add(family, table::Entry::Tombstone(key));
}

void Attempt::Add(FamilyIndex family, const table::Entry& entry) {
  NEAP_CHECK(family < tree_.families());
  if (!Pay(entry.key.size() + entry.value.size())) return;
  AppendWrite(writes_, family, entry);
  NoteWritten(family, entry.key);
}

void Attempt::NoteWritten(FamilyIndex family, std::string_view key) {
  const std::uint32_t hash = memtables_.Hash(key).hash;
  maybe_written_[hash % maybe_written_.size()] = true;
  const FamilyKeys* keys = memtables_.active()->keys(family);
  if (keys == nullptr) return;
  // Overwriting a key misses the CPU's cache three times in a row. A pipeline's misses can overlap.
  keys->Prefetch(hash);
  keys->PrefetchSlot(recent_hashes_[1]);
  keys->PrefetchWrite(recent_hashes_[3]);
  recent_hashes_ = {hash, recent_hashes_[0], recent_hashes_[1], recent_hashes_[2]};
}

void Attempt::DeleteRange(FamilyIndex family, KeyRange range) {
  NEAP_CHECK(family < tree_.families());
  if (range.empty() || !Pay(range.start.size() + (range.end ? range.end->size() : 0))) return;
  meter_.Spend(kDeleteRangeCost);
  AppendWrite(writes_, family, range);
  maybe_written_.set();
}

void Attempt::Undo(std::size_t written_bytes) {
  NEAP_CHECK(written_bytes <= writes_.size());
  writes_.resize(written_bytes);
  ForgetWritesFrom(written_bytes);
}

Task<> Attempt::DropSuperseded(std::size_t written_bytes) {
  const bool had_news = has_news();
  const std::size_t had_bytes = writes_.size();
  ForgetWritesFrom(written_bytes);
  co_await engine::DropSuperseded(writes_, written_bytes, meter_);
  meter_.Give(had_bytes - writes_.size());
  no_news_bytes_ = had_news ? 0 : writes_.size();
}

void Attempt::ForgetWritesFrom(std::size_t written_bytes) {
  counted_bytes_ = std::min(counted_bytes_, written_bytes);
  if (own_bytes_ <= written_bytes) return;
  own_.reset();
  meter_.Give(std::exchange(own_bytes_, 0));
  meter_.Spend(written_bytes);  // To index them again.
}

bool Attempt::Pay(std::size_t written_bytes) {
  meter_.Spend(kWriteCost + written_bytes);
  return meter_.Take(written_bytes + kWriteIndexBytes);
}

const std::shared_ptr<Memtable>& Attempt::Own() {
  while (IndexSome()) {
  }
  return own_;
}

Task<> Attempt::IndexGradually() {
  while (IndexSome() && own_bytes_ < writes_.size()) co_await PayForOrdering(meter_);
}

bool Attempt::IndexSome() {
  if (!own_) own_ = memtables_.NewMemtable();
  std::string_view rest = std::string_view(writes_).substr(own_bytes_);
  const std::string_view some = engine::TakeWrites(rest, kWritesIndexedAtOnce);
  if (some.empty() || !meter_.Take(some.size())) return false;
  own_->Add(0, now_, Bytes(std::string(some)));
  own_bytes_ += some.size();
  return true;
}

Result<> Attempt::CheckAlive() const {
  if (bounded_ && life_start_) NEAP_TRY(*life_start_);
  Journal& journal = context_.journal;
  // It would be taken for one of the keys that expired while the clock was fast.
  if ((lag_ < 0s && first_put_to_expire_ <= ToExpiry(now_)) ||
      (journal.Lag() < 0s && first_put_to_expire_ <= ToExpiry(journal.logged_key_time()))) {
    Rare<"engine: a short life is refused after a step back">();
    return Fail(
        ErrorKind::kUnavailable,
        "cannot set an expiry within the next {:.0f} s yet: the clock has been set back that "
        "far, and keys that had expired by then are still to be removed",
        ToSeconds(-std::min(lag_, journal.Lag())));
  }
  if (lag_ < 0s && last_expired_ > ToExpiry(journal.KeyNow())) {
    return Fail(ErrorKind::kUnavailable, "the database went back to its clock during the command");
  }
  if (!MayHaveMetAnExpiredKey()) return {};
  Rare<"engine: a key may have expired while clocks disagree">();
  return ClocksDiffer("tell whether a key has expired", lag_);
}

bool Attempt::MayHaveMetAnExpiredKey() const {
  return !series_.upkeep && lag_ > kUnnoticedLag &&
         first_to_expire_ <= ToExpiry(now_ + lag_ - kUnnoticedLag);
}

std::optional<Duration> Attempt::DoubtEndsIn() const {
  if (lag_ > clock::kSlack || !MayHaveMetAnExpiredKey() || time_use_.continues_count()) {
    return std::nullopt;
  }
  return clock::AtMost(first_to_expire_ - now_);
}

Instant Attempt::RightUntil() const {
  const Instant assumed = now_ + lag_ + clock::kLeeway;
  if (time_use_.needs_true_time()) return assumed;
  if (time_use_.continues_count() || first_to_expire_ >= ToExpiry(Instant::max() - 1s)) {
    return Instant::max();
  }
  return std::max<Instant>(assumed, first_to_expire_ + kUnnoticedLag + clock::kLeeway);
}

Task<Result<>> Attempt::AwaitClocks(TimeCheck& check) {
  const bool quick = Age() <= kOneMoment;
  if (!co_await check.AskClocks()) {
    co_return Fail(ErrorKind::kUnavailable, "no two clocks bore out the time that it went by");
  }
  // That wait was no time given to blocked clients.
  if (quick && !series_.has_given_way) series_.giving_way_since.reset();
  co_return {};
}

bool Attempt::Backdated() const {
  return first_to_expire_ != Expiry::max() &&
         first_to_expire_ <= ToExpiry(context_.journal.logged_key_time());
}

void Attempt::TakeEffect() {
  writer_.reset();
  RestartLives();
  if (has_writes() && !traces_.empty()) {
    const std::size_t own_bytes = writes_.size();
    traces_.AppendTo(writes_, hidden_family(), context_.journal.KeyNow());
    NoteNoNews(writes_.size() - own_bytes);
  }
  if (has_writes()) {
    sleepers_.BeginEntry(
        {visit_ ? std::optional(visit_->since) : std::nullopt, has_news(), next_push_});
  }
  if (!accesses_.wanted()) return;
  for (const KeyRead& read : key_reads_) accesses_.NoteKey(read.family, read.hash);
  accesses_.NoteWrites(writes_, hidden_family());
}

// Readers have not seen those keys yet.
void Attempt::RestartLives() {
  if (!time_use_.has_lives() || Age() <= kOneMoment || time_use_.Dated()) return;
  const Instant now = context_.journal.KeyNow();
  const Duration delay =
      now + std::min(context_.journal.Lag(), MostLag(context_.journal)) - (now_ + lag_);
  if (delay <= 0s) return;
  Rare<"engine: times to live were started again">();
  time_use_.PutOffLives(writes_, std::chrono::ceil<std::chrono::milliseconds>(delay));
}

bool Attempt::Outdated() const {
  if (cut_short_ || torn()) return true;
  if (!overtaken()) return false;
  // That write belongs before the expiry, so even one scan's moment may be one that never was.
  if (last_expired_ && context_.backdated_index > start_.index) return true;
  if (key_reads_.empty() && scans_ == listed_scans_ && (scans_ == 0 || !has_writes())) return false;
  if (Backdated()) return true;
  // One scan sees one moment.
  if (key_reads_.empty() && scans_ == 1 && !has_writes()) return false;
  if (memtables_.forgotten_index() > start_.index) {
    // It may have read writes that are later than its own time. That is harmless only if it does no
    // more than report the values of keys.
    if (outflushed_ || time_use_.told() || scans_ > 0 || has_writes()) return true;
    Rare<"engine: a read outlasted a flush">();
  }
  return OutdatedBy(*memtables_.active()) ||
         (memtables_.frozen() && OutdatedBy(*memtables_.frozen()));
}

bool Attempt::OutdatedBy(const Memtable& memtable) const {
  std::string_view kept(keys_read_.data(), keys_read_.size());
  for (const KeyRead& read : key_reads_) {
    std::optional<std::string_view> key;
    if (read.kept_bytes) key = kept.substr(0, *read.kept_bytes);
    kept.remove_prefix(read.kept_bytes.value_or(0));
    const FamilyKeys* keys = memtable.keys(read.family);
    if (keys != nullptr && keys->MayHaveChanged(read.hash, key, start_.index)) return true;
  }
  const auto family_changed = [&](FamilyIndex family) {
    const FamilyKeys* keys = memtable.keys(family);
    return keys != nullptr && keys->newest_index() > start_.index;
  };
  return std::any_of(scanned_.begin(), scanned_.end(), family_changed);
}

Bytes Attempt::TakeLeftover() {
  if (!got_expired_) return {};
  std::string_view rest = writes_;
  const table::Entry first = TakeWrite(rest).entry;
  // It may have had no use for that value, and have taken from a live key.
  if (!rest.empty() || first.tombstone || !first.GoneAt(ToExpiry(now_))) return {};
  Bytes leftover = TakeWrites();
  rest = leftover.view();
  const Write write = TakeWrite(rest);
  AppendWrite(writes_, write.family, table::Entry::Tombstone(write.entry.key));
  return leftover;
}

Bytes Attempt::TakeWrites() {
  // They stay in memory until the flush, and so would any spare capacity.
  if (writes_.capacity() > writes_.size() + writes_.size() / 4 + 32) writes_.shrink_to_fit();
  own_.reset();
  own_bytes_ = 0;
  return Bytes(std::exchange(writes_, {}));
}

}  // namespace neap::engine
