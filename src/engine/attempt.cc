#include "engine/attempt.h"

#include <algorithm>
#include <utility>
#include <vector>

#include "base/check.h"
#include "base/rare.h"
#include "engine/writes.h"

namespace neap::engine {
namespace {

// One call's work: about a millisecond.
constexpr std::size_t kPageBytes = kMiB;
constexpr std::size_t kVisitsPerCall = 8192;

// A transaction may read a great deal, and compute between its reads. It lets heartbeats and other
// tenants in after this much of either. A scan counts as many gets.
constexpr std::size_t kGetsPerTurn = 512;
constexpr Duration kTurn = 2ms;
constexpr std::size_t kGetsPerScan = 128;
constexpr std::size_t kGetsPerGlance = 32;  // At the clock. A usual pipeline never pays for one.

}  // namespace

Attempt::Attempt(const Context& context, const Memtables& memtables, Tree& tree,
                 Watchlist& watchlist)
    : context_(context),
      memtables_(memtables),
      tree_(tree),
      watchlist_(watchlist),
      now_(context.journal.Now()),
      start_(context.journal.last()) {}

Task<Result<std::optional<Value>>> Attempt::Get(FamilyIndex family, std::string_view key) {
  NEAP_CHECK(family < tree_.families());
  if (TurnIsOver(1)) co_await io::Yield(context_.shared.runtime);
  const HashedKey hashed = memtables_.Hash(key);
  const std::shared_ptr<Memtable>* holder = &own_;
  std::optional<FamilyKeys::Hit> hit;
  if (maybe_written_[hashed.hash % maybe_written_.size()]) {
    if (const FamilyKeys* keys = Own()->keys(family)) hit = keys->Find(hashed);
  }
  if (!hit) hit = FindLogged(family, hashed, holder);
  if (hit) {
    if (hit->entry.tombstone || !Alive(hit->entry.expiry)) co_return std::nullopt;
    co_return Value{Bytes(*holder, hit->entry.value), hit->entry.expiry};
  }

  const table::Probe probe(key);
  std::optional<table::Found> found = tree_.GetCached(family, probe);
  if (!found) {
    NEAP_CO_LET(found, co_await tree_.Get(family, probe));
  }
  if (found->kind != table::Found::Kind::kValue || !Alive(found->expiry)) co_return std::nullopt;
  co_return Value{std::move(found->value), found->expiry};
}

std::optional<FamilyKeys::Hit> Attempt::FindLogged(FamilyIndex family, const HashedKey& key,
                                                   const std::shared_ptr<Memtable>*& holder) {
  key_reads_.push_back({family, key.hash});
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

bool Attempt::TurnIsOver(std::size_t gets) {
  const std::size_t before = std::exchange(turn_gets_, turn_gets_ + gets);
  if (before / kGetsPerGlance == turn_gets_ / kGetsPerGlance) return false;
  const Uptime now = context_.shared.runtime.Now();
  if (before < kGetsPerGlance) turn_ends_ = now + kTurn;
  if (turn_gets_ < kGetsPerTurn && now < turn_ends_) return false;
  turn_gets_ = 0;
  return true;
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
  ++scans_;
  if (std::find(scanned_.begin(), scanned_.end(), family) == scanned_.end()) {
    scanned_.push_back(family);
  }
  for (const auto& memtable : {memtables_.active(), memtables_.frozen()}) {
    if (memtable) co_await memtable->Order(context_.shared.runtime, family);
  }
  NEAP_CO_LET(const Place place, co_await tree_.Locate(family, range.start));
  View view(family, std::move(range), tree_, place,
            {has_writes() ? Own() : nullptr, memtables_.active(), memtables_.frozen()},
            {.values = limit, .visits = kVisitsPerCall});
  observed_index_ = std::max(observed_index_, view.newest_index());
  co_return view;
}

Task<Result<Page>> Attempt::Scan(FamilyIndex family, KeyRange range, std::size_t limit,
                                 Contents contents) {
  if (TurnIsOver(kGetsPerScan)) co_await io::Yield(context_.shared.runtime);
  if (range.empty()) co_return Page{};
  if (limit == 0) co_return Page{.next = std::move(range.start)};
  NEAP_CO_LET(View view, co_await Look(family, std::move(range), limit));

  std::string copied;
  std::vector<std::pair<std::size_t, std::size_t>> sizes;
  const auto visit = [&](const table::Entry& entry) {
    if (!Alive(entry.expiry)) return true;
    const std::string_view value = contents == Contents::kKeys ? "" : entry.value;
    copied.append(entry.key).append(value);
    sizes.emplace_back(entry.key.size(), value.size());
    return sizes.size() < limit && copied.size() < kPageBytes;
  };
  Page page;
  NEAP_CO_LET(page.next, co_await view.Walk(contents, visit));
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

Task<Result<Tally>> Attempt::Count(FamilyIndex family, std::string start) {
  if (TurnIsOver(kGetsPerScan)) co_await io::Yield(context_.shared.runtime);
  NEAP_CO_LET(View view, co_await Look(family, {std::move(start), {}}, kVisitsPerCall));
  if (const table::Counts* counts = view.WholeRun(); counts && Alive(counts->first_expiry)) {
    co_return Tally{counts->entries - counts->tombstones, view.Beyond()};
  }
  Tally tally;
  const auto visit = [&](const table::Entry& entry) {
    if (Alive(entry.expiry)) ++tally.keys;
    return true;
  };
  NEAP_CO_LET(tally.next, co_await view.Walk(Contents::kKeys, visit));
  co_return tally;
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

KeyHistory Attempt::HistoryOf(FamilyIndex family, std::string_view key) {
  key_reads_.push_back({family, memtables_.Hash(key).hash});
  const KeyHistory history =
      watchlist_.Find(family, key).value_or(memtables_.HistoryOf(family, key));
  observed_index_ = std::max(observed_index_, history.written);
  return history;
}

void Attempt::Put(FamilyIndex family, std::string_view key, std::string_view value,
                  std::optional<Expiry> expiry) {
  NEAP_CHECK(key.size() <= kMaxKeyBytes && value.size() <= kMaxValueBytes);
  Add(family, {key, value, expiry});
}

void Attempt::Delete(FamilyIndex family, std::string_view key) {
  if (key.size() <= kMaxKeyBytes) Add(family, table::Entry::Tombstone(key));
}

void Attempt::Add(FamilyIndex family, const table::Entry& entry) {
  NEAP_CHECK(family < tree_.families());
  AppendWrite(writes_, family, entry);
  const std::uint32_t hash = memtables_.Hash(entry.key).hash;
  maybe_written_[hash % maybe_written_.size()] = true;
  if (const FamilyKeys* keys = memtables_.active()->keys(family)) keys->Prefetch(hash);
}

void Attempt::DeleteRange(FamilyIndex family, KeyRange range) {
  NEAP_CHECK(family < tree_.families());
  if (range.empty()) return;
  AppendWrite(writes_, family, range);
  maybe_written_.set();
}

const std::shared_ptr<Memtable>& Attempt::Own() {
  if (!own_) own_ = memtables_.NewMemtable();
  if (own_bytes_ < writes_.size()) {
    own_->Add(0, now_, Bytes(writes_.substr(own_bytes_)));
    own_bytes_ = writes_.size();
  }
  return own_;
}

Result<> Attempt::CheckAlive() const {
  if (first_to_expire_ == Expiry::max()) return {};
  const Duration lag = Lag();
  if (first_to_expire_ > ToExpiry(now_ + lag - kMostLag)) return {};
  Rare<"engine: a key may have expired while clocks disagree">();
  return ClocksDiffer("tell whether a key has expired", lag);
}

bool Attempt::Outdated() const {
  if (context_.journal.last().index == start_.index) return false;
  if (key_reads_.empty() && scans_ == 0) return false;
  if (first_to_expire_ <= ToExpiry(context_.journal.logged_time())) return true;
  // One scan sees one moment.
  if (key_reads_.empty() && scans_ == 1 && !has_writes()) return false;
  if (memtables_.forgotten_index() > start_.index) return true;
  return OutdatedBy(*memtables_.active()) ||
         (memtables_.frozen() && OutdatedBy(*memtables_.frozen()));
}

bool Attempt::OutdatedBy(const Memtable& memtable) const {
  const auto key_changed = [&](const KeyRead& read) {
    const FamilyKeys* keys = memtable.keys(read.family);
    return keys != nullptr && keys->MayHaveChanged(read.hash, start_.index);
  };
  const auto family_changed = [&](FamilyIndex family) {
    const FamilyKeys* keys = memtable.keys(family);
    return keys != nullptr && keys->newest_index() > start_.index;
  };
  return std::any_of(key_reads_.begin(), key_reads_.end(), key_changed) ||
         std::any_of(scanned_.begin(), scanned_.end(), family_changed);
}

Bytes Attempt::TakeWrites() {
  // They stay in memory until the flush, and so would any spare capacity.
  if (writes_.capacity() > writes_.size() + writes_.size() / 4 + 32) writes_.shrink_to_fit();
  own_.reset();
  own_bytes_ = 0;
  return Bytes(std::exchange(writes_, {}));
}

}  // namespace neap::engine
