// engine/transaction.h: a database as commands see it.
//
// A transaction reads its own writes, and they take effect together or not at all. Its caller may
// run it again if another write came between two of its reads, so it must have no other effect.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/bytes.h"
#include "base/format.h"
#include "base/ids.h"
#include "base/meter.h"
#include "base/result.h"
#include "base/task.h"
#include "base/time.h"
#include "engine/forecast.h"
#include "engine/listing.h"
#include "engine/queue_work.h"
#include "engine/slot_use.h"
#include "table/cursor.h"
#include "table/entry.h"
#include "table/lookup.h"
#include "table/range_set.h"

namespace neap::engine {

using table::Contents;
using table::Expiry;
using table::GlanceDepth;
using table::KeyRange;
using table::kMaxKeyBytes;
using table::kMaxValueBytes;

struct Value {
  // What a write that keeps the key's TTL passes on. A family's TTL starts again with each write.
  [[nodiscard]] std::optional<Expiry> own_expiry() const {
    return by_family ? std::nullopt : expiry;
  }

  Bytes bytes;
  std::optional<Expiry> expiry;  // The key is gone once the database's time reaches this.
  bool typed = false;            // It is a collection's head: see engine/members.h.
  bool by_family = false;        // The expiry came from its family's TTL.
};

struct Page {
  struct Item {
    Bytes key;
    Bytes value;
  };
  std::vector<Item> items;
  // Where to go on, unless the range is exhausted. A page may be short, or empty, and have this.
  std::optional<std::string> next;
  std::size_t dead_keys = 0;  // Deleted or expired ones that it went past.
};

struct Tally {
  static constexpr std::size_t kFieldsInV5 = 2;

  // It takes on the `next` of `more`.
  void Add(const Tally& more) {
    keys += more.keys;
    next = more.next;
    lasting += more.lasting;
    expiring += more.expiring;
    ttl_sum_ms += more.ttl_sum_ms;
  }
  [[nodiscard]] bool knows_expiries() const { return lasting + expiring == keys; }

  std::uint64_t keys = 0;
  std::optional<std::string> next;  // As in Page.
  // Only CountAll gives the rest, from format 6.
  std::uint64_t lasting = 0;
  std::uint64_t expiring = 0;
  double ttl_sum_ms = 0;
};

// The same, of several families.
struct Tallies {
  std::vector<Tally> families;  // Empty while there is a `next`.
  std::optional<std::string> next;
};

// A moment in one database's history. It means nothing to another database.
struct Mark {
  std::uint64_t epoch = 0;
  LogIndex index = 0;
};

// A wait for any of some keys to be put.
struct Vigil {
  FamilyIndex family = 0;
  std::vector<std::string> keys;
  Duration most{};
  // It means to take what comes. Of those that do, a put wakes the one whose `since` is earliest.
  bool takes = true;
  Instant since{};
};

// What a blocked client does with what comes.
enum class Role : std::uint8_t {
  kTaker,     // Pops it.
  kConsumer,  // Reads it for a stream's group, which then gives it to no other.
  kReader,    // Changes nothing.
};

// What a blocked reader of streams was given. A read logs nothing, so if its reply is lost with the
// primary, this lets the next one give the same, whatever has been added since.
struct ReadersAnswer {
  Instant since;
  std::uint64_t stream = 0;  // Among the command's keys.
  std::uint64_t entries = 0;
};

// What a command may do to the keys at which it gives way to blocked clients.
struct KeyUse {
  bool writes = true;
  bool may_block = false;
  std::optional<FamilyIndex> only_family;  // For one that gives way everywhere.
};

// While clocks disagree, a time to live may start this late. Beyond that, commands fail.
inline constexpr Duration kMostLag = 1min;

inline Failure ClocksDiffer(std::string_view cannot, Duration lag) {
  return Fail(
      ErrorKind::kUnavailable,
      "cannot {}: the clocks of the database's hosts differ by {:.0f} s, and no third clock "
      "decides between them",
      cannot, ToSeconds(lag));
}

class Transaction {
 public:
  // The database's time, fixed for the transaction. A write that asks takes effect at that time,
  // and may have to be run again for it: see engine/verdict.h.
  [[nodiscard]] virtual Instant now() const = 0;
  // The same, for a use that stays right if the transaction takes effect later.
  [[nodiscard]] virtual Instant PeekTime() const { return now(); }
  // A time that never falls, even if the clock is set back, for numbers that must rise.
  [[nodiscard]] virtual Instant log_time() const { return now(); }
  // How far now() may be behind the truth. Zero unless the replicas' clocks disagree.
  [[nodiscard]] virtual Duration Lag() const { return {}; }
  [[nodiscard]] virtual bool LagsTooFar() const { return Lag() > kMostLag; }
  // The time of day, for a client. It is before none that was told before this began, unless a
  // clock has been set back.
  [[nodiscard]] virtual Instant TellTime() const { return now() + Lag(); }
  // From now on it finds keys that have expired, as long as Journal::KeepsExpired keeps them.
  void SeeExpired() { sees_expired_ = true; }
  [[nodiscard]] bool sees_expired() const { return sees_expired_; }
  // Whether a key that is given this expiry may as well be deleted.
  [[nodiscard]] bool HasPassed(std::optional<Expiry> expiry) const {
    return expiry && !sees_expired_ &&
           *expiry <= std::chrono::floor<std::chrono::milliseconds>(PeekTime());
  }
  // When a time to live starts, so that it never ends early. Fails if it might end far too late.
  [[nodiscard]] Result<Expiry> LifeStart() const { return LifeStartAt(now()); }
  // The same for an expiry that is given to NoteExpiry, and used for nothing else.
  [[nodiscard]] Result<Expiry> MovableLifeStart() const { return LifeStartAt(PeekTime()); }
  // An expiry that counts from MovableLifeStart is put off if the transaction is logged late.
  virtual void NoteExpiry(Expiry /*expiry*/, bool /*from_life_start*/) {}
  [[nodiscard]] virtual bool HasTtl(FamilyIndex /*family*/) const { return false; }
  // The expiry that the family's TTL leaves to a key that is put with this one.
  [[nodiscard]] virtual std::optional<Expiry> BoundByFamily(FamilyIndex /*family*/,
                                                            std::optional<Expiry> expiry) {
    return expiry;
  }
  // Whether a write that leaves this value as it is must store it all the same, for its expiry.
  [[nodiscard]] bool Renews(FamilyIndex family, const Value& value) const {
    return value.by_family || HasTtl(family);
  }
  [[nodiscard]] virtual DbId db() const { return {}; }
  // Its own reads and writes are charged to this. Once that has starved, nothing is logged.
  [[nodiscard]] virtual Meter& meter() const { return Meter::Unlimited(); }
  // What it may write: see base/format.h.
  [[nodiscard]] virtual Format format() const = 0;
  // It comes after the tenant's first families, and before those that were added.
  [[nodiscard]] virtual FamilyIndex hidden_family() const = 0;
  [[nodiscard]] virtual std::size_t all_families() const { return hidden_family() + 1; }
  // The family that SELECT gives this number. One that was just added may not have arrived here.
  [[nodiscard]] Result<FamilyIndex> Selected(FamilyIndex number) const {
    if (number < hidden_family()) return number;
    if (number < all_families() - 1) return static_cast<FamilyIndex>(number + 1);
    return Fail(ErrorKind::kUnavailable, "column family {} is not ready yet", number);
  }
  // The slots whose keys it may write. Null unless the database is a partition.
  [[nodiscard]] virtual const SlotSet* slots() const { return nullptr; }
  // From now on, slot_use() takes in every key and range of the tenant's that is read or written.
  void RestartSlotUse() { slot_use_.emplace(); }
  // Null until then.
  [[nodiscard]] SlotUse* slot_use() { return slot_use_ ? &*slot_use_ : nullptr; }
  // It may be null, and must be taken back before it is destroyed.
  virtual void set_forecast(Forecast* /*forecast*/) {}
  // A random number.
  virtual std::uint64_t Draw() = 0;

  // `key` must stay valid until the task ends.
  virtual Task<Result<std::optional<Value>>> Get(FamilyIndex family, std::string_view key) = 0;
  // Up to `limit` live keys, in order. Each call does a bounded amount of work.
  virtual Task<Result<Page>> Scan(FamilyIndex family, KeyRange range, std::size_t limit,
                                  Contents contents) = 0;
  // If it is the first thing that the transaction does, the transaction moves to the listing's
  // moment, and writes that came meanwhile do not make it run again. The listing's memory_bytes()
  // have been taken from the meter.
  virtual Task<Result<Listing>> List(FamilyIndex family, Query query) = 0;
  // Counts live keys from `start`. Each call does a bounded amount of work.
  virtual Task<Result<Tally>> Count(FamilyIndex family, std::string start) = 0;
  // Counts all of a family's keys at one moment, which is not the transaction's, so it must do
  // nothing else. The first is given no ticket, and each further one the last one's `next`.
  virtual Task<Result<Tally>> CountAll(FamilyIndex family, std::string ticket) {
    return Count(family, std::move(ticket));
  }
  // The same for several families, all at one moment.
  virtual Task<Result<Tallies>> CountFamilies(std::vector<FamilyIndex> families,
                                              std::string ticket) = 0;
  // A mark for asking WrittenSince about this key later, of this primary or another.
  virtual Mark Watch(FamilyIndex family, std::string_view key) = 0;
  // Whether `key` was put or deleted after `mark`, other than by a range. Absent if that is no
  // longer known.
  virtual std::optional<bool> WrittenSince(FamilyIndex family, std::string_view key, Mark mark) = 0;
  // For a transaction that has only read those keys, and that does nothing afterwards. It may
  // return early.
  virtual Task<> AwaitPut(const Vigil& vigil) = 0;
  // Blocked clients are served before later commands: see engine/lines.h.
  [[nodiscard]] virtual bool has_waiters() const { return false; }
  [[nodiscard]] virtual bool has_ready_keys() const { return false; }
  // Whether some client waits for the key, or would move an element there.
  [[nodiscard]] virtual bool Awaited(FamilyIndex /*family*/, std::string_view /*key*/) const {
    return false;
  }
  // Whether its own writes so far will have a blocked client served at that key, or else at any.
  [[nodiscard]] virtual bool MakesReady(FamilyIndex /*family*/,
                                        std::optional<std::string_view> /*key*/) {
    return false;
  }
  // Its client's next transaction will begin with a push to that key: see Sleepers.
  virtual void ExpectPush(FamilyIndex /*family*/, std::string_view /*key*/) {}
  // That many bytes of what it has written have nothing for any blocked client.
  virtual void NoteNoNews(std::size_t /*written_bytes*/) {}
  // These wait until the blocked clients have been served there, or a moment has passed.
  virtual Task<> GiveWay(FamilyIndex /*family*/, std::string_view /*key*/, KeyUse /*use*/) {
    co_return;
  }
  virtual Task<> GiveWayEverywhere(KeyUse /*use*/) { co_return; }
  // For a blocked client: the indexes of its keys that are ready, in the order that they are
  // served.
  [[nodiscard]] virtual std::vector<std::size_t> ReadyKeys(
      FamilyIndex /*family*/, std::span<const std::string_view> /*keys*/, Instant /*since*/) const {
    return {};
  }
  // For one that is about to look at a key. Those whose turn comes first get a moment to.
  virtual Task<> AwaitTurn(FamilyIndex /*family*/, std::string_view /*key*/, Instant /*since*/) {
    co_return;
  }
  // For a blocked client that has just found the key absent: a collection that was put there, and
  // has expired since the client began to wait. Putting back what is left of it shows that to other
  // such clients alone. It must write nothing else, since it takes effect before that expiry.
  virtual Task<Result<std::optional<Value>>> GetExpired(FamilyIndex /*family*/,
                                                        std::string_view /*key*/,
                                                        Instant /*since*/) {
    co_return std::nullopt;
  }
  // For a blocked client that has found nothing: whether a push to the key may have come and
  // expired while it had no place there. See engine/traces.h.
  virtual Task<Result<bool>> MayHaveMissed(FamilyIndex /*family*/, std::string_view /*key*/,
                                           Instant /*since*/) {
    co_return false;
  }
  // A Vigil::since that no other client has.
  virtual Instant NewWait() { return {}; }
  // A blocked client's try ends with one of these, which counts once the transaction takes effect.
  // One that waits on keeps its places until its next vigil. `target` is its destination or group.
  virtual void WaitOn(const Vigil& /*vigil*/, Role /*role*/,
                      std::optional<std::string_view> /*target*/) {}
  virtual void EndWait(Instant /*since*/) {}
  // Before EndWait.
  virtual void KeepAnswer(const ReadersAnswer& /*answer*/) {}
  [[nodiscard]] virtual std::optional<ReadersAnswer> EarlierAnswer(Instant /*since*/) const {
    return std::nullopt;
  }

  // It has been refused because a salvage has yet to mend the collections.
  virtual void AskForMending() {}

  // A body that was begun as one that may grow can say, before each such part, whether it really
  // can. If it says so of none, a quota takes it for one that can't.
  virtual void NoteStep(bool /*grows*/) {}
  // For its commands to fill in. Null if it has no quota to meet.
  [[nodiscard]] virtual QueueWork* queue_work() { return nullptr; }
  // Since its first run began.
  [[nodiscard]] virtual Duration Elapsed() const { return {}; }

  void Put(FamilyIndex family, std::string_view key, std::string_view value,
           std::optional<Expiry> expiry) {
    Put(family, {key, value, expiry});
  }
  virtual void Put(FamilyIndex family, const table::Entry& entry) = 0;
  // As Put, but the entry's value is a patch (engine/patch.h). `base` is what Get gave, and is
  // still held. If it returns false it has done nothing, and the whole value must be put.
  [[nodiscard]] virtual bool Patch(FamilyIndex /*family*/, const table::Entry& /*entry*/,
                                   std::string_view /*base*/) {
    return false;
  }
  // For a large value, which is the pieces end to end. It rests as it copies them.
  virtual Task<> PutGradually(FamilyIndex family, table::Entry entry,
                              std::span<const std::string_view> pieces) {
    std::string value;
    for (const std::string_view piece : pieces) value.append(piece);
    entry.value = value;
    co_return Put(family, entry);
  }
  virtual void Delete(FamilyIndex family, std::string_view key) = 0;
  virtual void DeleteRange(FamilyIndex family, KeyRange range) = 0;

  // About how much it has written. Undo takes back all that was written since it gave that figure.
  [[nodiscard]] virtual std::size_t written_bytes() const = 0;
  virtual void Undo(std::size_t written_bytes) = 0;
  // Of those writes it may drop the ones that it has since overwritten. Later figures are then
  // void.
  virtual Task<> DropSuperseded(std::size_t /*written_bytes*/) { co_return; }

 protected:
  ~Transaction() = default;

  // Whatever reads or writes calls one of these first.
  void UseKey(FamilyIndex family, std::string_view key) {
    if (slot_use_ && family != hidden_family()) [[unlikely]]
      slot_use_->AddKey(key);
  }
  void UseRange(FamilyIndex family) {
    if (slot_use_ && family != hidden_family()) [[unlikely]]
      slot_use_->ranged = true;
  }

 private:
  [[nodiscard]] Result<Expiry> LifeStartAt(Instant time) const {
    const Duration lag = Lag();
    if (LagsTooFar()) return ClocksDiffer("set a time to live", lag);
    return std::chrono::floor<std::chrono::milliseconds>(time) +
           std::chrono::ceil<std::chrono::milliseconds>(lag);
  }

  std::optional<SlotUse> slot_use_;
  bool sees_expired_ = false;
};

}  // namespace neap::engine
