// engine/memtable.h: unflushed writes. It shares the log's bytes, and adds an index for each
// family.
#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string_view>
#include <vector>

#include "base/bytes.h"
#include "base/checksum.h"
#include "base/ids.h"
#include "base/task.h"
#include "base/time.h"
#include "engine/family_keys.h"
#include "io/runtime.h"

namespace neap::engine {

// The seed is secret, so that a tenant cannot choose keys that collide.
class KeyHasher {
 public:
  explicit KeyHasher(std::uint64_t seed) : seed_(seed) {}
  HashedKey operator()(std::string_view key) const {
    return {key, static_cast<std::uint32_t>(Checksum(key, seed_))};
  }

 private:
  std::uint64_t seed_;
};

class Memtable {
 public:
  explicit Memtable(KeyHasher hasher) : hasher_(hasher) {}

  // Entries come in the order of the log. A patch's base is an earlier write here, or else in
  // `below`, which only a transaction's own writes have.
  void Add(LogIndex index, Instant time, Bytes writes, const Memtable* below = nullptr);
  // Adds the entries of `later`, which may gain more meanwhile. It has them all as it returns.
  // It calls `pause` after every few thousand writes.
  Task<> AddAll(const Memtable& later, std::function<Task<>()> pause);

  // Null if the family has no writes here.
  [[nodiscard]] FamilyKeys* keys(FamilyIndex family) const {
    return family < families_.size() ? families_[family].get() : nullptr;
  }
  [[nodiscard]] std::optional<FamilyKeys::Hit> Find(FamilyIndex family,
                                                    const HashedKey& key) const {
    return keys(family) != nullptr ? keys(family)->Find(key) : std::nullopt;
  }
  // A part of what was found there. It stays as it is for as long as it is held.
  [[nodiscard]] static Bytes Share(const std::shared_ptr<Memtable>& memtable,
                                   const FamilyKeys::Hit& hit, std::string_view part) {
    return hit.buffer != nullptr ? Bytes(*hit.buffer, part) : Bytes(memtable, part);
  }
  // What patches have made of the key, as an encoded put. Empty if its last write was no patch.
  [[nodiscard]] Bytes Patched(FamilyIndex family, std::string_view key) const;
  // Patches that were left out, since they did not fit. No primary logs one.
  [[nodiscard]] std::size_t misfits() const { return misfits_; }
  // Orders the family's keys, a few at a time, so that FamilyKeys::Cut has little left to do.
  // It calls `pause` after each tenth of a millisecond or so.
  Task<> Order(FamilyIndex family, std::function<Task<>()> pause) const;

  [[nodiscard]] Instant oldest_time() const { return empty() ? Instant{} : entries_.front().time; }
  [[nodiscard]] Instant newest_time() const { return empty() ? Instant{} : entries_.back().time; }
  // It needs an entry.
  [[nodiscard]] LogIndex newest_index() const { return entries_.back().index; }

  [[nodiscard]] bool empty() const { return entries_.empty(); }
  [[nodiscard]] std::size_t memory_bytes() const { return memory_bytes_; }
  // Whether some write deletes the whole of a family.
  [[nodiscard]] bool clears_family() const { return clears_family_; }

 private:
  struct Entry {
    LogIndex index;
    Instant time;
    Bytes writes;
  };

  void AddInOrder(const Entry& entry);

  KeyHasher hasher_;
  std::vector<Entry> entries_;
  std::vector<std::unique_ptr<FamilyKeys>> families_;
  std::size_t memory_bytes_ = 0;
  std::size_t misfits_ = 0;
  bool clears_family_ = false;
};

// The memtable that takes writes, and during a flush the one before it.
class Memtables {
 public:
  explicit Memtables(KeyHasher hasher);

  [[nodiscard]] HashedKey Hash(std::string_view key) const { return hasher_(key); }
  [[nodiscard]] std::shared_ptr<Memtable> NewMemtable() const;

  [[nodiscard]] const std::shared_ptr<Memtable>& active() const { return active_; }
  [[nodiscard]] const std::shared_ptr<Memtable>& frozen() const { return frozen_; }  // Or null.
  [[nodiscard]] std::size_t memory_bytes() const;
  // No write after this has been flushed.
  [[nodiscard]] LogIndex forgotten_index() const { return forgotten_index_; }

  [[nodiscard]] KeyHistory HistoryOf(FamilyIndex family, std::string_view key) const;

  // An entry with very many writes is added over several turns of the loop. Meanwhile the memtables
  // are behind the log: nothing else is written, and what is read from them is of no one moment.
  void FallBehind();
  void CatchUp();
  [[nodiscard]] bool behind() const { return behind_; }
  // How often they have fallen behind.
  [[nodiscard]] std::uint64_t lapses() const { return lapses_; }
  Task<> CaughtUp() const;

  // The writes up to here were flushed by an earlier engine.
  void Inherit(LogIndex flushed_index) { forgotten_index_ = flushed_index; }
  void Freeze();
  // The flush failed: the frozen memtable takes writes again. Reads and writes go on meanwhile,
  // since all that it gains is shadowed by the active one. Returns that, to be freed.
  Task<std::shared_ptr<Memtable>> Thaw(std::function<Task<>()> pause);
  // A flush has committed.
  void ForgetFrozen();

 private:
  KeyHasher hasher_;
  std::shared_ptr<Memtable> active_;
  std::shared_ptr<Memtable> frozen_;
  std::size_t frozen_bytes_ = 0;  // What it gains in a thaw is counted already.
  LogIndex forgotten_index_ = 0;
  bool behind_ = false;
  std::uint64_t lapses_ = 0;
  mutable Signal caught_up_;
};

}  // namespace neap::engine
