#include "engine/census.h"

#include <algorithm>
#include <tuple>
#include <utility>

#include "base/codec.h"
#include "base/rare.h"
#include "engine/key_expiry.h"
#include "engine/view.h"

namespace neap::engine {
namespace {

constexpr std::size_t kPageVisits = 8192;
constexpr std::size_t kVisitsPerSlice = 128;  // What it is worth to begin one.
constexpr std::size_t kVisitCost = 48;
// For a page that reads values, among which may be large strings.
constexpr std::size_t kPageValueBytes = 256 * kKiB;
constexpr std::size_t kBytesPerVisit = 1024;

constexpr Duration kPatrolPause = 100ms;
// Twice the time that a request may last.
constexpr Duration kAbandonedAfter = 8s;
constexpr int kMostDrops = 4;

// Hosts of version 0.5 make and expect this too.
constexpr std::string_view kTicketMark{"\0\0\0\0\0\0\0\0", 8};

Task<> Breathe(Meter& meter) {
  meter.Spend(100 * kOperationCost);
  if (meter.ShouldRest()) co_await meter.Rest();
}

LogIndex NewestIndex(const std::shared_ptr<Memtable>& memtable, FamilyIndex family) {
  const FamilyKeys* keys = memtable ? memtable->keys(family) : nullptr;
  return keys != nullptr ? keys->newest_index() : 0;
}

}  // namespace

Result<Census::Ticket> Census::Parse(std::string_view text) const {
  const Ticket fresh{context_.journal.last().epoch, next_number_};
  if (text.empty()) return fresh;
  const Failure foreign = Fail(ErrorKind::kUnavailable, "its primary changed during the count");
  if (!text.starts_with(kTicketMark)) return foreign;
  const Result<Ticket> ticket = Decode<Ticket>(Bytes(nullptr, text.substr(kTicketMark.size())));
  if (!ticket) return foreign;
  return ticket->epoch == fresh.epoch && ticket->view <= fresh.view ? *ticket : fresh;
}

std::string Census::TextOf(Ticket ticket) { return std::string(kTicketMark) + Encode(ticket); }

std::optional<Census::Total> Census::Find(const Families& families, Ticket ticket) const {
  const auto found = finished_.find(families);
  if (found == finished_.end() || found->second.number < ticket.view) return std::nullopt;
  return found->second.total;
}

Task<Result<std::optional<Census::Total>>> Census::Advance(Families families, Ticket ticket,
                                                           Meter& meter) {
  const Semaphore::Permit turn = co_await counting_.Acquire();
  if (const std::optional<Total> total = Find(families, ticket)) co_return total;
  if (drops_ >= kMostDrops) {
    drops_ = 0;
    co_return Fail(ErrorKind::kUnavailable, "its files are purged faster than they can be counted");
  }
  asked_ = context_.shared.runtime.Now();
  if (!pinned_) NEAP_CO_TRY(co_await Pin(families, meter));
  const Families counted = pinned_->families;
  // A request for each of many small slices would take so long that a purge might always come
  // between.
  for (std::size_t visits = 0; pinned_ && visits < kPageVisits && !meter.starved();) {
    const Result<std::size_t> visited = co_await CountPage(meter);
    visits += kVisitsPerSlice + visited.value_or(0);
    if (visited || meter.starved()) continue;
    pinned_.reset();
    // The damage in one family is no reason not to count another.
    if (counted == families) co_return Failure(visited.error());
  }
  co_return Find(families, ticket);
}

Task<Result<>> Census::Pin(const Families& families, Meter& meter) {
  Journal& journal = context_.journal;
  Pinned view{.families = families};
  for (;;) {
    // It opens the files, so that the second listing need not wait.
    NEAP_CO_TRY(co_await ListParts(families));
    // A key that has expired by now may be alive for one that holds writers off.
    Semaphore::Permit turn;
    if (context_.exclusive_since) turn = co_await writers_.Acquire();
    const std::shared_ptr<Memtable> active = view.active = memtables_.active();
    if (must_copy_) {
      view.active = memtables_.NewMemtable();
      co_await view.active->AddAll(*active, [&meter] { return Breathe(meter); });
    }
    const auto place = [&] { return std::pair(journal.last().index, context_.manifest.edits); };
    const auto before = place();
    NEAP_CO_LET(view.parts, co_await ListParts(families));
    if (place() == before && active == memtables_.active() && !memtables_.behind() &&
        !context_.exclusive_since) {
      break;
    }
    while (memtables_.behind()) co_await memtables_.CaughtUp();
  }
  view.number = next_number_++;
  view.frozen = memtables_.frozen();
  view.total = {.families = std::vector<Tally>(families.size()),
                .time = journal.KeyNow(),
                .lag = journal.Lag(),
                .index = journal.last().index};
  // A write that is under way must not go on to renew a key that this will find expired.
  if (accesses_.has_writers()) journal.Append({});
  for (const FamilyIndex family : families) {
    if (accesses_.wanted()) accesses_.NoteFamily(family);
  }
  pinned_ = std::move(view);
  patrol_.Set(kPatrolPause, [this] { Patrol(); });
  co_return {};
}

Task<Result<std::vector<Census::Part>>> Census::ListParts(const Families& families) {
  std::vector<Part> parts;
  for (std::size_t of = 0; of < families.size(); ++of) {
    for (std::optional<std::string> start = ""; start;) {
      NEAP_CO_LET(const Place place, co_await tree_.Locate(families[of], *start));
      Part& part = parts.emplace_back(of, KeyRange{*start, place.bounds.end});
      if (place.slice) {
        part.runs = tree_.Layers(*place.slice);
        part.purged_through = place.slice->state.purged_through;
      }
      start = place.bounds.end;
    }
  }
  // Those that will be rewritten soonest are counted first.
  std::ranges::sort(parts, [](const Part& left, const Part& right) {
    return std::tie(left.purged_through, left.of, left.keys.start) >
           std::tie(right.purged_through, right.of, right.keys.start);
  });
  co_return parts;
}

Task<Result<std::size_t>> Census::CountPage(Meter& meter) {
  // The view may be dropped during any wait, and no other is taken meanwhile.
  const std::size_t of = pinned_->parts.back().of;
  const FamilyIndex family = pinned_->families[of];
  const std::shared_ptr<Memtable> active = pinned_->active;
  const std::shared_ptr<Memtable> frozen = pinned_->frozen;
  for (const auto& memtable : {active, frozen}) {
    if (memtable) co_await memtable->Order(family, [&meter] { return Breathe(meter); });
  }
  if (!pinned_) co_return 0;
  if (std::max(NewestIndex(active, family), NewestIndex(frozen, family)) > pinned_->total.index) {
    Rare<"engine: a count started again on a copy of the memtable">();
    must_copy_ = true;
    pinned_.reset();
    co_return 0;
  }

  const Part& part = pinned_->parts.back();
  View view(family, part.keys, part.runs, part.purged_through, {}, {active, frozen},
            {.visits = kPageVisits}, context_.VisibleSlots(family));
  Total total = pinned_->total;
  std::optional<Expiry> last_expired = pinned_->last_expired;
  const Expiry now = ToExpiry(total.time);
  std::optional<std::string> next = view.Beyond();
  Tally& tally = total.families[of];
  const bool with_values = part.needs_values;
  std::size_t value_bytes = 0;
  std::optional<std::string> put_off;  // A key that only a page with values can count.
  // A run's summary does not say how many of its keys expire.
  if (const table::Counts* counts = view.WholeRun(context_); counts && !counts->first_expiry) {
    tally.keys += counts->entries - counts->tombstones;
    tally.lasting += counts->entries - counts->tombstones;
  } else {
    const auto visit = [&](const table::Entry& entry) {
      if (with_values) value_bytes += entry.value.size();
      if (entry.GoneAt(now)) {
        last_expired = std::max(last_expired, entry.expiry);
      } else if (!with_values && MayHideKeyExpiry(entry)) {
        put_off = entry.key;
      } else {
        ++tally.keys;
        if (entry.expiry) total.first_to_expire = std::min(total.first_to_expire, *entry.expiry);
        const std::optional<Expiry> own = KeyExpiryOf(entry);
        ++(own ? tally.expiring : tally.lasting);
        if (own) tally.ttl_sum_ms += static_cast<double>((*own - now).count());
      }
      return !put_off && value_bytes < kPageValueBytes;
    };
    NEAP_CO_LET(next, co_await view.Walk(with_values ? Contents::kKeysAndValues : Contents::kKeys,
                                         meter, visit));
    if (put_off) next = put_off;
  }
  const std::size_t visits = kPageVisits - view.visits_left() + (value_bytes / kBytesPerVisit);
  meter.Spend(kOperationCost + view.memory_bytes() + (visits * kVisitCost));
  meter.NoteRead(visits, 0);
  if (!pinned_ || meter.starved()) co_return visits;

  pinned_->total = total;
  pinned_->last_expired = last_expired;
  if (next) {
    pinned_->parts.back().keys.start = *std::move(next);
    pinned_->parts.back().needs_values = put_off.has_value();
  } else {
    pinned_->parts.pop_back();
  }
  if (pinned_->parts.empty()) Finish();
  co_return visits;
}

void Census::Finish() {
  Journal& journal = context_.journal;
  Total& total = pinned_->total;
  // A later primary, whose clock may be behind, must not find those keys alive again.
  if (pinned_->last_expired > ToExpiry(journal.logged_key_time())) journal.Append({});
  if (pinned_->last_expired) total.index = journal.last().index;
  finished_[pinned_->families] = {pinned_->number, total};
  pinned_.reset();
  patrol_.Clear();
  must_copy_ = false;
  drops_ = 0;
}

bool Census::HoldsUpPurge() const {
  const Settings& settings = context_.settings;
  const bool needs_space = context_.journal.ShortOfSpace().has_value();
  const Instant due =
      std::max(settings.purge_before, context_.journal.Now() + kPatrolPause - settings.interval);
  const auto overstays = [&](const RunRef& run) {
    if (!run->left || !run->file()) return false;
    return needs_space || run->file()->floor().value_or(Instant::max()) < due;
  };
  return std::ranges::any_of(
      pinned_->parts, [&](const Part& part) { return std::ranges::any_of(part.runs, overstays); });
}

void Census::YieldToPurge() {
  if (!pinned_ || !HoldsUpPurge()) return;
  Rare<"engine: a count let go of its view for a purge">();
  pinned_.reset();
  ++drops_;
}

void Census::OnSlotsChanged() {
  pinned_.reset();
  finished_.clear();
}

void Census::Patrol() {
  YieldToPurge();
  if (context_.shared.runtime.Now() - asked_ > kAbandonedAfter) pinned_.reset();
  if (pinned_) patrol_.Set(kPatrolPause, [this] { Patrol(); });
}

}  // namespace neap::engine
