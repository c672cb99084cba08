// What an Attempt does with ranges of keys: it scans, lists and counts them.
#include <algorithm>
#include <utility>
#include <vector>

#include "base/check.h"
#include "base/rare.h"
#include "engine/attempt.h"
#include "engine/attempt_costs.h"
#include "engine/members.h"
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
constexpr std::size_t kLookCost = 2 * kOperationCost;
constexpr std::size_t kVisitCost = 48;

}  // namespace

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
            {.values = limit, .visits = kVisitsPerCall, .dead_keys = dead_keys},
            context_.VisibleSlots(family));
  observed_index_ = std::max(observed_index_, view.newest_index());
  meter_.Spend(kLookCost + view.memory_bytes());
  co_return view;
}

Task<Result<std::optional<std::string>>> Attempt::Walk(View& view, Contents contents,
                                                       View::Visitor visit) {
  Meter::Loan loan(meter_);
  NEAP_CO_TRY(loan.Resize(view.memory_bytes()));
  std::size_t live_keys = 0;
  const auto visit_alive = [&](const table::Entry& entry) {
    if (!Alive(entry.expiry)) return true;
    if (live_keys++ == 0 && kVisitsPerCall - view.visits_left() > kLeastGapKeys) {
      NoteGap(view, std::string(entry.key));
    }
    meter_.NoteRead(1, entry.key.size() + (contents == Contents::kKeys ? 0 : entry.value.size()));
    return visit(contents == Contents::kKeys ? table::Entry{entry.key, {}, entry.expiry} : entry);
  };
  Result<std::optional<std::string>> next = co_await view.Walk(contents, meter_, visit_alive);
  meter_.Spend((kVisitsPerCall - view.visits_left()) * kVisitCost);
  if (meter_.starved()) co_return Meter::Starved();
  const std::size_t dead_keys = kVisitsPerCall - view.visits_left() - live_keys;
  if (dead_keys > kLeastGapKeys + (2 * live_keys)) {
    context_.on_dead_keys(view.family(), view.start(), dead_keys);
  }
  if (live_keys == 0 && next && (*next || kVisitsPerCall - view.visits_left() >= kLeastGapKeys)) {
    NoteGap(view, next->value_or(view.position()));
  }
  co_return next;
}

std::string Attempt::SkipGap(FamilyIndex family, const KeyRange& range) {
  const Gap* gap = gaps_.Find(family, range.start);
  if (gap == nullptr || gap->last_expired > ToExpiry(now_)) return range.start;
  if (gap->last_expired && sees_expired()) return range.start;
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
  UseRange(family);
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
  UseRange(family);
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
  UseRange(family);
  NEAP_CO_LET(View view, co_await Look(family, {std::move(start), {}}, kVisitsPerCall));
  if (const table::Counts* counts = view.WholeRun(context_);
      counts && Alive(counts->first_expiry)) {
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
  if (tallies.next) co_return Tally{.next = std::move(tallies.next)};
  if (format() < Format::kV6) co_return Tally{tallies.families.front().keys};
  co_return tallies.families.front();
}

Task<Result<Tallies>> Attempt::CountFamilies(std::vector<FamilyIndex> families,
                                             std::string ticket) {
  for (const FamilyIndex family : families) UseRange(family);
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
  co_return Tallies{std::move(total->families)};
}

}  // namespace neap::engine
