#include "engine/attempt.h"

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "base/rare.h"
#include "clock/reading.h"
#include "engine/attempt_costs.h"
#include "engine/members.h"
#include "engine/patch.h"
#include "engine/superseded.h"
#include "engine/writes.h"

namespace neap::engine {
namespace {

// Beside the bytes that they move.
constexpr std::size_t kGetCost = kOperationCost / 2;
constexpr std::size_t kWriteCost = kOperationCost / 4;
constexpr std::size_t kDeleteRangeCost = 2 * kOperationCost;  // To put it in order, once logged.

// What it takes to find one of its own writes again.
constexpr std::size_t kWriteIndexBytes = 64;
// About a tenth of a millisecond of work.
constexpr std::size_t kWritesIndexedAtOnce = 1024;

// Values may have to be copied when patches are applied. Beyond this much, they are put whole, and
// so count toward the limits on what a transaction writes.
constexpr std::size_t kMostPatchedBytes = kMaxValueBytes + kMaxValueBytes / 4;

// Of the keys that it has read. Without one it can't tell whether a deleted range held that key.
constexpr std::size_t kKeptKeyBytes = 16 * kKiB;

constexpr std::size_t kKeysReadTogether = 128;

// With the leeway that a lag leaves out, and a right clock's error, no key is served 0.2 s after
// its end.
constexpr Duration kUnnoticedLag = 100ms;

Duration MostLag(const Journal& journal) {
  return journal.time_contested() ? kUnnoticedLag : kMostLag;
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
  if (!series.began) series.began = began_;
  if (series.writes) writer_.emplace(accesses, began_);
}

Task<Result<std::optional<Value>>> Attempt::Read(FamilyIndex family, std::string_view key,
                                                 Expiry expired_after) {
  NEAP_CHECK(family < tree_.families());
  UseKey(family, key);
  // A command is refused instead, by the slots that it has used.
  if (slot_use() == nullptr && context_.Hides(family, key)) co_return std::nullopt;
  const auto gone = [&](const std::optional<Expiry>& expiry) {
    return !Alive(expiry) && expiry <= expired_after;
  };
  if (meter_.MustRest()) co_await meter_.Rest();
  meter_.Spend(kGetCost + key.size());
  meter_.NoteRead(1, key.size());
  if (!meter_.Take(sizeof(KeyRead))) co_return Meter::Starved();
  const HashedKey hashed = memtables_.Hash(key);
  const std::shared_ptr<Memtable>* holder = &own_;
  if (writes_.size() - own_bytes_ > kUnindexedBytes &&
      maybe_unindexed_[hashed.hash % maybe_unindexed_.size()]) {
    co_await IndexGradually();
  }
  std::optional<FamilyKeys::Hit> hit = FindOwn(family, hashed);
  if (!hit) hit = FindLogged(family, hashed, holder);
  if (hit) {
    if (hit->entry.tombstone || gone(hit->entry.expiry)) co_return std::nullopt;
    if (!PayForValue(hit->entry.value.size())) co_return Meter::Starved();
    if (writer_ && hit->entry.expiry && holder != &own_) time_use_.NoteFixed(*hit->entry.expiry);
    co_return Value{
        Memtable::Share(*holder, *hit, hit->entry.value), hit->entry.expiry, hit->entry.typed,
        hit->entry.expiry && context_.settings.IsFamilys(family, hit->entry.expiry_owner)};
  }

  const table::Probe probe(key, meter_);
  std::optional<table::Found> found = tree_.GetCached(family, probe);
  if (!found) {
    NEAP_CO_LET(found, co_await ReadFromDisk(family, probe));
  }
  meter_.Spend(found->value.size());
  if (found->kind != table::Found::Kind::kValue || gone(found->expiry)) co_return std::nullopt;
  meter_.NoteRead(0, found->value.size());  // One in a memtable is only pointed to.
  if (!PayForValue(found->value.size())) co_return Meter::Starved();
  if (writer_ && found->expiry) time_use_.NoteFixed(*found->expiry);
  co_return Value{std::move(found->value), found->expiry, found->typed,
                  found->expiry && context_.settings.IsFamilys(family, found->expiry_owner)};
}

Task<Result<table::Found>> Attempt::ReadFromDisk(FamilyIndex family, table::Probe probe) {
  if (family == hidden_family()) {
    trail_.prefix_bytes = PagesPrefixBytes(probe.key);
    if (trail_.prefix_bytes > 0) probe.trail = &trail_;
  } else if (forecast_ != nullptr) {
    std::vector<Forecast::Key> keys = forecast_->From(probe.key, kKeysReadTogether);
    std::erase_if(keys, [this](const Forecast::Key& each) {
      const FamilyKeys* unflushed = memtables_.active()->keys(each.family);
      return unflushed != nullptr && unflushed->Find(memtables_.Hash(each.key));
    });
    if (keys.size() > 1) {
      meter_.Spend(keys.size() * kGetCost);
      co_await tree_.WarmTogether(keys);
    }
  }
  co_return co_await tree_.Get(family, probe);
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
  return value_bytes < kGradualBytes || held_value_.Resize(value_bytes).has_value();
}

bool Attempt::Alive(const std::optional<Expiry>& expiry) {
  if (!expiry || sees_expired()) return true;
  if (*expiry > ToExpiry(now_)) {
    first_to_expire_ = std::min(first_to_expire_, *expiry);
    return true;
  }
  last_expired_ = std::max(last_expired_, expiry);
  return false;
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
  UseKey(family, key);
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

bool Attempt::Patch(FamilyIndex family, const table::Entry& entry, std::string_view base) {
  if (!AdmitPatch(family, entry, base)) return false;
  const table::Entry retained = Retained(family, entry);
  traces_.NotePut(family, retained, now_);
  AddPatch(family, retained);
  return true;
}

bool Attempt::PatchBack(FamilyIndex family, const table::Entry& entry, std::string_view base) {
  if (!AdmitPatch(family, entry, base)) return false;
  AddPatch(family, entry);
  return true;
}

bool Attempt::AdmitPatch(FamilyIndex family, const table::Entry& entry, std::string_view base) {
  NEAP_CHECK(family < tree_.families() && !entry.tombstone);
  if (format() < Format::kV6 || got_expired_ || entry.value.size() >= MostPatchBytes(base.size()))
    return false;
  const std::optional<PatchSizes> sizes = Measure(entry.value);
  if (!sizes || entry.value.size() >= sizes->result_bytes) return false;
  NEAP_CHECK(sizes->base_bytes == base.size());
  // Flushes, handovers and replays all take the log's bytes for the work and memory that it needs.
  if (sizes->peak_bytes > base.size() + entry.value.size()) return false;

  // A replay reads no file, so the base must have been logged since the last flush began.
  const HashedKey key = memtables_.Hash(entry.key);
  std::optional<FamilyKeys::Hit> hit = FindOwn(family, key);
  const bool borrows = !hit;
  if (borrows && (!lender_ || lender_ == memtables_.active())) {
    hit = memtables_.active()->Find(family, key);
  }
  // Bytes that are held neither change nor give up their place.
  if (!hit || hit->entry.value.data() != base.data() || hit->entry.value.size() != base.size() ||
      hit->entry.tombstone) {
    return false;
  }
  const std::size_t more_bytes = sizes->peak_bytes - (borrows ? 0 : base.size());
  if (patched_bytes_ + more_bytes > kMostPatchedBytes) return false;
  patched_bytes_ += more_bytes;

  // If the meter starves, so does the put that takes its place.
  if (!meter_.Take(more_bytes) || !Pay(entry.key.size() + entry.value.size())) return false;
  if (borrows) {
    if (!lender_) lender_ = memtables_.active();
    borrowers_.push_back(writes_.size());
  }
  return true;
}

void Attempt::AddPatch(FamilyIndex family, const table::Entry& entry) {
  UseKey(family, entry.key);
  AppendPatch(writes_, family, entry);
  maybe_unindexed_[memtables_.Hash(entry.key).hash % maybe_unindexed_.size()] = true;
}

void Attempt::PutBorrowedWhole() {
  Rare<"engine: a flush began under a patch">();
  std::string whole;
  std::size_t copied = 0;
  for (const std::size_t start : std::exchange(borrowers_, {})) {
    whole.append(writes_, copied, start - copied);
    std::string_view rest = writes().substr(start);
    Write write = TakeWrite(rest);
    copied = writes_.size() - rest.size();
    // It is not outdated, so that is still what it read.
    const auto base = lender_->Find(write.family, memtables_.Hash(write.entry.key));
    NEAP_CHECK(base.has_value());
    const std::optional<std::string> value = Patched(base->entry.value, write.entry.value);
    NEAP_CHECK(value.has_value());
    write.entry.value = *value;
    AppendWrite(whole, write.family, write.entry);
  }
  writes_ = std::move(whole.append(writes_, copied));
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
  UseKey(family, key);
  const std::uint32_t hash = memtables_.Hash(key).hash;
  maybe_unindexed_[hash % maybe_unindexed_.size()] = true;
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
  UseRange(family);
  if (range.empty() || !Pay(range.start.size() + (range.end ? range.end->size() : 0))) return;
  meter_.Spend(kDeleteRangeCost);
  AppendWrite(writes_, family, range);
  maybe_unindexed_.set();
}

void Attempt::Undo(std::size_t written_bytes) {
  NEAP_CHECK(written_bytes <= writes_.size());
  writes_.resize(written_bytes);
  while (!borrowers_.empty() && borrowers_.back() >= written_bytes) borrowers_.pop_back();
  ForgetWritesFrom(written_bytes);
}

Task<> Attempt::DropSuperseded(std::size_t written_bytes) {
  const bool had_news = has_news();
  const std::size_t had_bytes = writes_.size();
  ForgetWritesFrom(written_bytes);
  co_await engine::DropSuperseded(writes_, written_bytes, borrowers_, meter_);
  meter_.Give(had_bytes - writes_.size());
  no_news_bytes_ = had_news ? 0 : writes_.size();
}

void Attempt::ForgetWritesFrom(std::size_t written_bytes) {
  counted_bytes_ = std::min(counted_bytes_, written_bytes);
  if (own_bytes_ <= written_bytes) return;
  maybe_unindexed_.set();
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

std::optional<FamilyKeys::Hit> Attempt::FindOwn(FamilyIndex family, const HashedKey& key) {
  if (maybe_unindexed_[key.hash % maybe_unindexed_.size()]) Own();
  return own_ ? own_->Find(family, key) : std::nullopt;
}

Task<> Attempt::IndexGradually() {
  while (IndexSome() && own_bytes_ < writes_.size()) co_await PayForOrdering(meter_);
}

bool Attempt::IndexSome() {
  if (!own_) own_ = memtables_.NewMemtable();
  std::string_view rest = std::string_view(writes_).substr(own_bytes_);
  const std::string_view some = engine::TakeWrites(rest, kWritesIndexedAtOnce);
  if (some.empty() || !meter_.Take(some.size())) return false;
  own_->Add(0, now_, Bytes(std::string(some)), lender_.get());
  own_bytes_ += some.size();
  if (rest.empty()) maybe_unindexed_.reset();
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
  if (!borrowers_.empty() && lender_ != memtables_.active()) PutBorrowedWhole();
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
  own_.reset();
  own_bytes_ = 0;
  borrowers_.clear();
  lender_.reset();
  std::string writes = std::exchange(writes_, {});
  // They stay in memory until the flush, and so would any spare capacity.
  if (writes.size() > kKiB && writes.capacity() <= writes.size() + (writes.size() / 4))
    return Bytes(std::move(writes));
  // In one block with their count of holders, since both are cold when they are freed.
  auto block = std::make_shared_for_overwrite<char[]>(writes.size() + 1);  // NOLINT(*-c-arrays)
  const std::string_view copy(block.get(), writes.copy(block.get(), writes.size()));
  return {std::move(block), copy};
}

}  // namespace neap::engine
