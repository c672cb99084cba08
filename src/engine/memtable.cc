#include "engine/memtable.h"

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "engine/writes.h"

namespace neap::engine {
namespace {

// Bookkeeping, here and in the log, besides the bytes themselves.
constexpr std::size_t kEntryOverheadBytes = 128;
constexpr std::size_t kKeyOverheadBytes = 56;
// That a flush makes, all at once.
constexpr std::size_t kCopiesOfRange = 3;

// About a tenth of a millisecond of work.
constexpr std::size_t kKeysOrderedAtOnce = 512;

}  // namespace

void Memtable::Add(LogIndex index, Instant time, Bytes writes, const Memtable* below) {
  for (std::string_view rest = writes.view(); !rest.empty();) {
    const char* const start = rest.data();
    const Write write = TakeWrite(rest);
    if (write.family >= families_.size()) families_.resize(write.family + 1);
    std::unique_ptr<FamilyKeys>& family = families_[write.family];
    if (!family) family = std::make_unique<FamilyKeys>();

    if (write.deletes_range) {
      family->Delete(write.entry.key, write.end, index);
      clears_family_ |= write.entry.key.empty() && !write.end;
      memory_bytes_ += kCopiesOfRange * (sizeof(table::KeyRange) + (rest.data() - start));
    } else {
      const std::size_t before = family->keys();
      const HashedKey key = hasher_(write.entry.key);
      memory_bytes_ -= family->buffer_bytes();
      if (write.patches) {
        std::optional<FamilyKeys::Hit> base = family->Find(key);
        if (!base && below != nullptr) base = below->Find(write.family, key);
        if (!base || !family->Patch(key, write, *base, index)) ++misfits_;
      } else {
        family->Add(key, {start, rest.data()}, index);
      }
      memory_bytes_ += family->buffer_bytes();
      memory_bytes_ += (family->keys() - before) * kKeyOverheadBytes;
    }
  }
  memory_bytes_ += writes.size() + kEntryOverheadBytes;
  entries_.push_back({index, time, std::move(writes)});
}

Bytes Memtable::Patched(FamilyIndex family, std::string_view key) const {
  const std::optional<FamilyKeys::Hit> hit = Find(family, hasher_(key));
  return hit && hit->buffer != nullptr ? Bytes(*hit->buffer, hit->write) : Bytes();
}

Task<> Memtable::AddAll(const Memtable& later, std::function<Task<>()> pause) {
  // A count of bytes needs no parsing. It stands for at most half as many writes.
  constexpr std::size_t kBytesAtOnce = 32 * kKiB;
  std::size_t next = 0;
  for (std::size_t arrived = 0; next < later.entries_.size();) {
    // The backlog shrinks at each step, however fast new entries arrive.
    for (std::size_t bytes = 0; next < later.entries_.size() && bytes < kBytesAtOnce + arrived;) {
      const Entry& entry = later.entries_[next++];
      AddInOrder(entry);
      bytes += entry.writes.size() + kEntryOverheadBytes;
    }
    const std::size_t before = later.memory_bytes();
    if (next < later.entries_.size()) co_await pause();
    arrived = later.memory_bytes() - before;
  }
}

// A scan that has put the keys in order must not find a heap of new ones when it comes to cut them.
void Memtable::AddInOrder(const Entry& entry) {
  std::vector<std::size_t> unordered(families_.size());
  for (std::size_t family = 0; family < unordered.size(); ++family) {
    if (families_[family]) unordered[family] = families_[family]->unordered_keys();
  }
  Add(entry.index, entry.time, entry.writes);
  unordered.resize(families_.size());
  for (std::size_t family = 0; family < unordered.size(); ++family) {
    FamilyKeys* const grown = families_[family].get();
    if (grown != nullptr && grown->unordered_keys() > unordered[family]) {
      grown->Order(grown->unordered_keys() - unordered[family]);
    }
  }
}

Task<> Memtable::Order(FamilyIndex family, std::function<Task<>()> pause) const {
  FamilyKeys* const ordered = keys(family);
  if (ordered == nullptr) co_return;
  // The backlog shrinks at each step, however fast new keys arrive.
  for (std::size_t backlog = ordered->unordered_keys(); backlog > kKeysOrderedAtOnce;) {
    backlog -= kKeysOrderedAtOnce;
    ordered->Order(ordered->unordered_keys() - backlog);
    co_await pause();
    backlog = std::min(backlog, ordered->unordered_keys());
  }
}

Memtables::Memtables(KeyHasher hasher) : hasher_(hasher), active_(NewMemtable()) {}

std::shared_ptr<Memtable> Memtables::NewMemtable() const {
  return std::make_shared<Memtable>(hasher_);
}

std::size_t Memtables::memory_bytes() const {
  return active_->memory_bytes() + (frozen_ ? frozen_bytes_ : 0);
}

KeyHistory Memtables::HistoryOf(FamilyIndex family, std::string_view key) const {
  KeyHistory history{.known_after = forgotten_index_};
  for (const Memtable* memtable : {active_.get(), frozen_.get()}) {
    const FamilyKeys* keys = memtable != nullptr ? memtable->keys(family) : nullptr;
    if (keys == nullptr) continue;
    const KeyHistory part = keys->HistoryOf(Hash(key));
    history = {std::max(history.known_after, part.known_after),
               std::max(history.written, part.written)};
  }
  return history;
}

void Memtables::FallBehind() {
  behind_ = true;
  ++lapses_;
}

void Memtables::CatchUp() {
  behind_ = false;
  caught_up_.NotifyAll();
}

Task<> Memtables::CaughtUp() const {
  while (behind_) co_await caught_up_.Wait();
}

void Memtables::Freeze() {
  NEAP_CHECK(!frozen_ && !behind_);
  frozen_ = std::exchange(active_, NewMemtable());
  frozen_bytes_ = frozen_->memory_bytes();
}

Task<std::shared_ptr<Memtable>> Memtables::Thaw(std::function<Task<>()> pause) {
  co_await frozen_->AddAll(*active_, std::move(pause));
  co_return std::exchange(active_, std::exchange(frozen_, nullptr));
}

void Memtables::ForgetFrozen() {
  if (frozen_ && !frozen_->empty()) forgotten_index_ = frozen_->newest_index();
  frozen_.reset();
}

}  // namespace neap::engine
