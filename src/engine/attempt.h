// engine/attempt.h: one try at a transaction. It buffers the writes, and remembers enough of the
// reads to tell whether they still hold when it ends.
#pragma once

#include <absl/container/inlined_vector.h>
#include <absl/functional/function_ref.h>

#include <array>
#include <bitset>
#include <cstdint>
#include <memory>
#include <optional>
#include <set>
#include <string>

#include "engine/accesses.h"
#include "engine/census.h"
#include "engine/changes.h"
#include "engine/context.h"
#include "engine/gaps.h"
#include "engine/memtable.h"
#include "engine/sleepers.h"
#include "engine/time_check.h"
#include "engine/time_use.h"
#include "engine/traces.h"
#include "engine/transaction.h"
#include "engine/tree.h"
#include "engine/verdict.h"
#include "engine/view.h"
#include "engine/watchlist.h"

namespace neap::engine {

class Attempt final : public Transaction, public internal::Linked {
 public:
  // What all the attempts at one transaction share.
  struct Series {
    bool writes = false;
    bool upkeep = false;  // It answers no client, so a key that may have expired counts as alive.
    std::optional<Uptime> giving_way_since;
    std::optional<KeyHash> demanded;  // The last key at which it was counted: see Demand.
    std::optional<KeyHash> queued_at;
    Semaphore::Permit head_of_queue;  // See Sleepers::Queue.
    std::optional<Uptime> began;
    bool has_given_way = false;
    Hold hold = Hold::kNobody;  // Of the present one.
  };

  Attempt(const Context& context, const Memtables& memtables, Tree& tree, Watchlist& watchlist,
          Gaps& gaps, Changes::List& listings, Sleepers& sleepers, Accesses& accesses,
          Census& census, Meter& meter, Series& series);

  [[nodiscard]] Instant now() const override {
    time_use_.NoteTimeOfDay();
    return PeekTime();
  }
  [[nodiscard]] Instant PeekTime() const override { return now_ + std::min(lag_, Duration{}); }
  [[nodiscard]] Instant log_time() const override {
    time_use_.NoteTold();
    return log_time_;
  }
  // Keys that end by this have expired. After a step back it is later than now().
  [[nodiscard]] Instant key_time() const { return now_; }
  void NoteExpiry(Expiry expiry, bool from_life_start) override {
    from_life_start ? time_use_.NoteLife(expiry) : time_use_.NoteFixed(expiry);
  }
  [[nodiscard]] Duration Lag() const override { return std::max(lag_, Duration{}); }
  [[nodiscard]] bool LagsTooFar() const override { return lag_ > most_lag_; }
  [[nodiscard]] Instant TellTime() const override {
    const Instant time = std::max(Transaction::TellTime(), told_before_);
    context_.journal.NoteToldTime(time);
    return time;
  }
  [[nodiscard]] bool HasTtl(FamilyIndex family) const override {
    return RetentionOf(family).has_ttl();
  }
  [[nodiscard]] std::optional<Expiry> BoundByFamily(FamilyIndex family,
                                                    std::optional<Expiry> expiry) override {
    return Retained(family, {.expiry = expiry}).expiry;
  }
  [[nodiscard]] DbId db() const override { return context_.db; }
  [[nodiscard]] Meter& meter() const override { return meter_; }
  [[nodiscard]] Format format() const override { return context_.shared.runtime.format(); }
  [[nodiscard]] std::size_t all_families() const override { return tree_.families(); }
  [[nodiscard]] FamilyIndex hidden_family() const override {
    return context_.settings.hidden_family();
  }
  [[nodiscard]] const SlotSet* slots() const override { return context_.slots(); }
  void set_forecast(Forecast* forecast) override { forecast_ = forecast; }
  std::uint64_t Draw() override { return context_.shared.runtime.random().Next(); }

  Task<Result<std::optional<Value>>> Get(FamilyIndex family, std::string_view key) override {
    return Read(family, key, Expiry::max());
  }
  Task<Result<Page>> Scan(FamilyIndex family, KeyRange range, std::size_t limit,
                          Contents contents) override;
  Task<Result<Listing>> List(FamilyIndex family, Query query) override;
  Task<Result<Tally>> Count(FamilyIndex family, std::string start) override;
  Task<Result<Tally>> CountAll(FamilyIndex family, std::string ticket) override;
  Task<Result<Tallies>> CountFamilies(std::vector<FamilyIndex> families,
                                      std::string ticket) override;
  Mark Watch(FamilyIndex family, std::string_view key) override;
  std::optional<bool> WrittenSince(FamilyIndex family, std::string_view key, Mark mark) override;
  Task<> AwaitPut(const Vigil& vigil) override;
  [[nodiscard]] bool has_waiters() const override { return sleepers_.has_waiters(); }
  [[nodiscard]] bool has_ready_keys() const override { return sleepers_.lines().has_ready_keys(); }
  [[nodiscard]] bool Awaited(FamilyIndex family, std::string_view key) const override {
    const KeyHash hash = HashOf(family, key);
    return sleepers_.lines().Awaited(hash) || sleepers_.ExpectsPush(hash);
  }
  [[nodiscard]] bool MakesReady(FamilyIndex family, std::optional<std::string_view> key) override;
  void ExpectPush(FamilyIndex family, std::string_view key) override {
    next_push_ = HashOf(family, key);
  }
  void NoteNoNews(std::size_t written_bytes) override { no_news_bytes_ += written_bytes; }
  Task<> GiveWay(FamilyIndex family, std::string_view key, KeyUse use) override;
  Task<> GiveWayEverywhere(KeyUse use) override;
  [[nodiscard]] std::vector<std::size_t> ReadyKeys(FamilyIndex family,
                                                   std::span<const std::string_view> keys,
                                                   Instant since) const override {
    return sleepers_.lines().ReadyFor(since, HashesOf(family, keys));
  }
  Task<> AwaitTurn(FamilyIndex family, std::string_view key, Instant since) override;
  Task<Result<std::optional<Value>>> GetExpired(FamilyIndex family, std::string_view key,
                                                Instant since) override;
  Task<Result<bool>> MayHaveMissed(FamilyIndex family, std::string_view key,
                                   Instant since) override;
  Instant NewWait() override { return sleepers_.NewWait(now_); }
  void WaitOn(const Vigil& vigil, Role role, std::optional<std::string_view> target) override;
  void EndWait(Instant since) override { visit_ = {.since = since, .answer = answer_}; }
  void KeepAnswer(const ReadersAnswer& answer) override { answer_ = answer; }
  [[nodiscard]] std::optional<ReadersAnswer> EarlierAnswer(Instant since) const override {
    return sleepers_.EarlierAnswer(since);
  }

  void Put(FamilyIndex family, const table::Entry& entry) override;
  [[nodiscard]] bool Patch(FamilyIndex family, const table::Entry& entry,
                           std::string_view base) override;
  Task<> PutGradually(FamilyIndex family, table::Entry entry,
                      std::span<const std::string_view> pieces) override;
  void Delete(FamilyIndex family, std::string_view key) override;
  void DeleteRange(FamilyIndex family, KeyRange range) override;
  [[nodiscard]] std::size_t written_bytes() const override { return writes_.size(); }
  void Undo(std::size_t written_bytes) override;
  Task<> DropSuperseded(std::size_t written_bytes) override;
  void AskForMending() override {
    if (context_.shared.mend) context_.shared.mend(context_.db);
  }
  void NoteStep(bool grows) override { grows_ = grows_.value_or(false) || grows; }
  [[nodiscard]] Duration Elapsed() const override {
    return context_.shared.runtime.Now() - series_.began.value_or(began_);
  }
  [[nodiscard]] QueueWork* queue_work() override { return &queue_work_; }

  // Call it before a flushed memtable is forgotten.
  void OnFlushed(const Memtable& memtable) { outflushed_ = outflushed_ || OutdatedBy(memtable); }

  // Whether anything has been logged since it began.
  [[nodiscard]] bool overtaken() const { return context_.journal.last().index != start_.index; }
  // Whether the memtables have fallen behind since it began, or the database's slots have changed.
  // Then even its errors mean nothing.
  [[nodiscard]] bool torn() const {
    return memtables_.lapses() != lapses_ || context_.SlotCount() != slot_count_;
  }
  // Whether anything logged since it began may have changed what it read.
  [[nodiscard]] bool Outdated() const;
  // Whether the log's time has passed the expiry of a key that it found alive.
  [[nodiscard]] bool Backdated() const;
  // These two are explained in engine/verdict.h.
  [[nodiscard]] bool Dated() const { return has_writes() && time_use_.Dated(); }
  [[nodiscard]] bool Passed() const { return accesses_.Passed(writes_, hidden_family(), began_); }
  [[nodiscard]] Duration Age() const { return context_.shared.runtime.Now() - began_; }
  [[nodiscard]] Duration gave_way_for() const { return gave_way_for_; }
  // Whether it must start again for a blocked client. None can be served while writers are held
  // off.
  [[nodiscard]] bool barged() const { return barged_; }
  // Whether a blocked client has been woken since it gave way everywhere. Then it must start again.
  [[nodiscard]] bool MustGiveWayAgain();
  [[nodiscard]] const std::optional<Sleepers::Visit>& visit() const { return visit_; }
  // Call it as it is logged. Unless it is dated, each time to live that it has set then starts.
  void TakeEffect();
  // Fails if the clocks leave in doubt whether a key that it read has expired, or if an expiry that
  // it stores could not be kept.
  [[nodiscard]] Result<> CheckAlive() const;
  // If that doubt is slight, as between distant hosts: how long until the key has surely expired.
  [[nodiscard]] std::optional<Duration> DoubtEndsIn() const;
  // Its result is right if its request came by this time of day. Instant::max() if by any.
  [[nodiscard]] Instant RightUntil() const;
  // Fails unless they bear that out.
  Task<Result<>> AwaitClocks(TimeCheck& check);
  // Fails if it was given more to put than can be stored. A command should have refused that.
  [[nodiscard]] Result<> CheckSizes() const;

  [[nodiscard]] bool may_grow() const { return grows_.value_or(true); }
  [[nodiscard]] bool has_writes() const { return !writes_.empty(); }
  [[nodiscard]] std::string_view writes() const { return writes_; }
  // The most that they add to the memtable, but for its bookkeeping.
  [[nodiscard]] std::size_t growth_bytes() const { return writes_.size() + patched_bytes_; }
  [[nodiscard]] Bytes TakeWrites();
  // For one of those. Its family's TTL has been applied, and must not be taken for its own.
  void PutBack(FamilyIndex family, const table::Entry& entry) { Add(family, entry); }
  // Likewise, on the terms of Patch.
  [[nodiscard]] bool PatchBack(FamilyIndex family, const table::Entry& entry,
                               std::string_view base);
  // What it has put back of a value from GetExpired, as an encoded write. A delete takes its place,
  // since a purge may count on the log to gain nothing that has expired.
  [[nodiscard]] Bytes TakeLeftover();
  // The newest log entry that it read.
  [[nodiscard]] LogIndex observed_index() const { return observed_index_; }
  // The latest expiry among the keys that it found expired.
  [[nodiscard]] std::optional<Expiry> last_expired() const { return last_expired_; }

 private:
  // A pipeline of this many commands allocates nothing to remember its reads.
  static constexpr std::size_t kUsualReads = 16;

  struct KeyRead {
    FamilyIndex family;
    std::optional<std::uint8_t> kept_bytes;  // The size of its key, if that is in `keys_read_`.
    std::uint32_t hash;
  };

  // As Get, but it also gives a value that has expired later than `expired_after`.
  Task<Result<std::optional<Value>>> Read(FamilyIndex family, std::string_view key,
                                          Expiry expired_after);
  // For a key that is in no memtable, and not cached. It reads those that may follow too.
  Task<Result<table::Found>> ReadFromDisk(FamilyIndex family, table::Probe probe);
  void RestartLives();
  [[nodiscard]] bool MayHaveMetAnExpiredKey() const;
  [[nodiscard]] Retention RetentionOf(FamilyIndex family) const;
  // With the expiry that its family allows.
  [[nodiscard]] table::Entry Retained(FamilyIndex family, table::Entry entry);
  [[nodiscard]] bool has_news() const { return writes_.size() > no_news_bytes_; }
  [[nodiscard]] Uptime GivingWaySince();
  [[nodiscard]] bool MustGiveWay(Sleepers::Obstacle obstacle, Duration most);
  // With `afresh`, the transaction starts again if it has had to wait.
  Task<> AwaitWay(Sleepers::Obstacle obstacle, Duration most, bool afresh);
  void NoteGaveWay(Uptime began, bool afresh);
  bool Admit(std::size_t key_bytes, std::size_t value_bytes);
  void Add(FamilyIndex family, const table::Entry& entry);
  void NoteWritten(FamilyIndex family, std::string_view key);
  void NoteRead(FamilyIndex family, const HashedKey& key);
  void ForgetWritesFrom(std::size_t written_bytes);
  // Its own writes so far.
  const std::shared_ptr<Memtable>& Own();
  std::optional<FamilyKeys::Hit> FindOwn(FamilyIndex family, const HashedKey& key);
  // Whether it may be logged as a patch. If so it has been paid for, and AddPatch must follow.
  [[nodiscard]] bool AdmitPatch(FamilyIndex family, const table::Entry& entry,
                                std::string_view base);
  void AddPatch(FamilyIndex family, const table::Entry& entry);
  // A flush has begun since it patched what was in the memtable. A replay may start from there.
  void PutBorrowedWhole();
  // Leaves Own little to do.
  Task<> IndexGradually();
  // Whether there were any, and it could pay for them.
  bool IndexSome();
  // Looks in memory. `holder` is set to the memtable that has the answer.
  std::optional<FamilyKeys::Hit> FindLogged(FamilyIndex family, const HashedKey& key,
                                            const std::shared_ptr<Memtable>*& holder);
  KeyHistory HistoryOf(FamilyIndex family, std::string_view key);
  // For a write. If it can't, the write is dropped, since nothing will be logged.
  bool Pay(std::size_t written_bytes);
  // Pays for a value that it has read, in place of the last.
  bool PayForValue(std::size_t value_bytes);
  // Whether a value with this expiry is still there.
  bool Alive(const std::optional<Expiry>& expiry);
  Task<Result<View>> Look(FamilyIndex family, KeyRange range, std::size_t limit);
  // Visits the view's live keys, as View::Walk does.
  Task<Result<std::optional<std::string>>> Walk(View& view, Contents contents, View::Visitor visit);
  // Where a scan of the range may begin, having stepped over a gap.
  std::string SkipGap(FamilyIndex family, const KeyRange& range);
  // The view showed no live key from where it began up to `end`.
  void NoteGap(const View& view, std::string end);
  // The first key from `start` on that it has written or deleted itself.
  std::optional<std::string> FirstOwnKey(FamilyIndex family, const std::string& start);
  [[nodiscard]] bool OutdatedBy(const Memtable& memtable) const;

  const Context& context_;
  const Memtables& memtables_;
  Tree& tree_;
  Watchlist& watchlist_;
  Gaps& gaps_;
  Changes::List& listings_;
  Sleepers& sleepers_;
  Accesses& accesses_;
  Census& census_;
  Meter& meter_;
  Series& series_;
  Meter::Loan held_value_{meter_};
  Forecast* forecast_ = nullptr;
  table::Trail trail_;
  Instant log_time_;
  Instant now_;   // The keys' time.
  Duration lag_;  // Of `now_`. The database's time may have made it up since.
  Duration most_lag_;
  Instant told_before_ = context_.journal.told_time();
  Expiry first_put_to_expire_ = Expiry::max();
  Uptime began_;
  std::optional<Accesses::Writer> writer_;
  mutable TimeUse time_use_;
  Mark start_;
  Duration gave_way_for_{};
  bool barged_ = false;
  bool got_expired_ = false;
  Traces traces_;
  std::optional<KeyUse> sweep_;  // Covers all writes for which it has given way everywhere.
  std::optional<Sleepers::Visit> visit_;
  std::optional<ReadersAnswer> answer_;
  std::optional<KeyHash> next_push_;
  std::optional<Lines::Place> looking_at_;  // If it is a blocked client's try.
  std::size_t counted_bytes_ = 0;           // Of its writes.
  std::set<KeyHash> made_ready_;            // By those, even if they were undone.
  std::size_t no_news_bytes_ = 0;
  std::optional<Result<Expiry>> life_start_;  // Once a family's TTL has needed it.
  bool bounded_ = false;                      // A family's TTL has changed some expiry.
  std::uint64_t lapses_ = memtables_.lapses();
  std::size_t slot_count_ = context_.SlotCount();

  std::string writes_;
  bool oversized_ = false;
  std::optional<bool> grows_;
  QueueWork queue_work_;
  std::shared_ptr<Memtable> own_;  // The first `own_bytes_` of them, indexed.
  std::size_t own_bytes_ = 0;
  std::bitset<2048> maybe_unindexed_;  // By hash. It spares most reads from indexing the writes.
  // The patches whose bases are not among its own writes: where they start, and where those are.
  absl::InlinedVector<std::size_t, kUsualReads> borrowers_;
  std::shared_ptr<Memtable> lender_;
  std::size_t patched_bytes_ = 0;  // What its patches may take in memory, even if they were undone.
  std::array<std::uint32_t, 4> recent_hashes_{};  // Of its latest writes, newest first.

  absl::InlinedVector<KeyRead, kUsualReads> key_reads_;
  absl::InlinedVector<char, 16 * kUsualReads> keys_read_;  // One after another.
  absl::InlinedVector<FamilyIndex, 2> scanned_;
  std::size_t scans_ = 0;
  std::size_t listed_scans_ = 0;  // The first so many are one listing, all of the moment `start_`.
  bool cut_short_ = false;   // Deletes left that listing with fewer keys than there are to give.
  bool outflushed_ = false;  // What it had read was changed by writes that have been flushed.
  LogIndex looked_at_ = 0;   // The end of the log, when the last view was taken.
  LogIndex observed_index_ = 0;
  std::optional<Expiry> last_expired_;
  Expiry first_to_expire_ = Expiry::max();  // Among the keys that it found alive.
};

}  // namespace neap::engine
