// replication/store.h: all that one replica keeps on disk: its record, its log and its files.
//
// A change shows in memory at once, and is written to the host's shared log.
#pragma once

#include <algorithm>
#include <deque>
#include <functional>
#include <memory>
#include <optional>
#include <variant>
#include <vector>

#include "engine/lines_copy.h"
#include "purge/places.h"
#include "replication/context.h"
#include "replication/history.h"
#include "replication/holdings.h"
#include "replication/kept_results.h"
#include "replication/recent_log.h"

namespace neap::replication {

class Store {
 public:
  // `progressed` is called from the loop when held() or sound() may have changed.
  Store(Context& context, DbId id, std::function<void()> progressed);

  // While the host opens its log, in this order.
  [[nodiscard]] Result<> Replay(const Bytes& bytes);
  void OnRecordsLost();
  void OnOpened(std::vector<files::FileRef> files);

  [[nodiscard]] log::Summary Summarize() const;
  void OnDurable();

  [[nodiscard]] DbId id() const { return record_.id; }
  [[nodiscard]] const catalog::Database& record() const { return record_; }
  [[nodiscard]] std::uint64_t stored_version() const { return stored_version_; }
  [[nodiscard]] const History& history() const { return history_; }
  [[nodiscard]] KeptResults& results() { return results_; }
  [[nodiscard]] const KeptResults& results() const { return results_; }
  [[nodiscard]] engine::LinesCopy& lines() { return lines_; }
  [[nodiscard]] const engine::LinesCopy& lines() const { return lines_; }
  [[nodiscard]] RecentLog& recent() { return recent_; }
  [[nodiscard]] Holdings& holdings() { return holdings_; }
  [[nodiscard]] const Holdings& holdings() const { return holdings_; }
  [[nodiscard]] Standing standing() const { return standing_; }
  [[nodiscard]] bool member() const { return member_; }
  [[nodiscard]] bool stripped() const { return stripped_; }
  // Those of its manifest, and those that its uncommitted edits add.
  [[nodiscard]] std::vector<FileInfo> NeededFiles() const;

  // No uncommitted edit up to here adds a file that is absent.
  [[nodiscard]] LogIndex furnished() const { return Before(FirstEditAdding(&Holdings::absent)); }
  // Nor one that is known to be wrong.
  [[nodiscard]] LogIndex intact() const { return Before(FirstEditAdding(&Holdings::gone)); }
  // The first uncommitted edit that adds a file which this replica could not give to another.
  [[nodiscard]] std::optional<LogIndex> FirstLostEdit() const {
    return FirstEditAdding(&Holdings::missing);
  }
  [[nodiscard]] LogIndex persisted() const { return persisted_; }
  // The entries up to here are durable, and so are the files that they add.
  [[nodiscard]] LogIndex held() const { return std::min(durable_, furnished()); }
  // It has every file that it needs, but for those that it may do without.
  [[nodiscard]] bool complete() const;
  // It is current, has all of its files, and would come back from a crash as a witness.
  [[nodiscard]] bool sound() const;
  // The log that was set aside may have entries of its that are nowhere else.
  [[nodiscard]] bool awaits_replacement() const;
  // Where this host has any of the tenant's bytes, and how far each place is purged.
  [[nodiscard]] purge::Places Places() const;
  // Whatever was deleted before this time is in nothing that this host has on disk. Absent if it
  // has none of the tenant's data.
  [[nodiscard]] std::optional<Instant> PurgedThrough() const { return purge::Least(Places()); }
  // The same for lateness: what is of unknown age counts with the time that this disk had noted.
  [[nodiscard]] std::optional<Instant> VouchedThrough() const;
  // The two above go by the database's time. A claim must allow for this.
  [[nodiscard]] clock::Setback setback() const {
    return std::max(setback_, history_.manifest().schedule.setback);
  }
  // The time of the first write that no file has yet.
  [[nodiscard]] std::optional<Instant> OldestUnflushed() const;
  // Keeps what `next` says of its holders' purging true. See purge/holders.h.
  void NoteHolders(catalog::Database& next) const;

  void SetRecord(catalog::Database record);
  // It is in memory only, until the primary has put it into the manifest.
  void NoteSetback(clock::Setback setback) { setback_ = setback; }
  // These two are written by the next Persist, so that many entries make one record.
  void Append(Entry entry);
  void TruncateAfter(LogIndex index);
  void Persist() { Persist(history_.last().index); }
  // Leaves the entries after `through` for later.
  void Persist(LogIndex through);
  // Calls `applied` after each edit. The entries must have been persisted.
  void Commit(LogIndex index, const std::function<void(const engine::Edit&)>& applied = nullptr);
  void Restore(Snapshot snapshot);
  // Notes that this replica has every committed entry.
  void MarkCurrent();
  // It is no witness until it has caught up.
  void Disqualify();
  void DoWithout(std::vector<FileId> lost) { lost_ = std::move(lost); }
  // For one whose data may all go.
  void ForgoSetAside() { forgoes_set_aside_ = true; }
  // Its files or its log have vanished from the disk. What it has in memory is still right.
  void SetStripped(bool stripped);

  // Waits until all that has been written is durable.
  Task<> Synced() { return context_.log.WaitDurable(last_lsn_); }
  // Removes everything but the record, which stays in memory only. After a failure, call it again.
  Task<Result<>> Erase();
  // The same for a double, whose record goes too.
  Task<Result<>> Discard();
  // Its places count as this one's for as long as it lives. See doubles.cc.
  void AnswerFor(const std::shared_ptr<const Store>& other) { doubles_.push_back(other); }

 private:
  // The records in the shared log. docs/formats/replica.md describes them.
  struct Whole {
    catalog::Database record;
    bool witness = false;
    Snapshot snapshot;
  };
  struct Suffix {
    LogIndex after = 0;
    LogIndex committed = 0;
    std::vector<Entry> entries;
  };
  struct Witness {};
  using Record = std::variant<Whole, Suffix, catalog::Database, Witness>;

  // What may happen once a record is durable.
  struct Unsynced {
    log::Lsn lsn = 0;
    LogIndex last = 0;
    std::vector<files::FileRef> obsolete;
    std::uint64_t version = 0;
  };

  [[nodiscard]] static std::string Serialize(const Record& record, std::size_t entry_bytes = 0);
  void Write(std::string_view record, std::optional<Instant> data_from = std::nullopt);
  void WriteWhole();
  [[nodiscard]] purge::Places KnownPlaces() const;
  void Replace(History history);
  [[nodiscard]] std::optional<LogIndex> FirstEditAdding(bool (Holdings::*such)(FileId) const) const;
  [[nodiscard]] LogIndex Before(std::optional<LogIndex> entry) const {
    return entry ? *entry - 1 : history_.last().index;
  }
  void Retire(std::vector<files::FileRef> files);
  void CountMemory();

  Context& context_;
  std::function<void()> progressed_;
  catalog::Database record_;
  bool member_ = false;
  bool erasing_ = false;
  bool opened_beside_set_aside_ = false;
  bool forgoes_set_aside_ = false;
  bool stripped_ = false;
  Standing standing_ = Standing::kUnsound;
  History history_;
  KeptResults results_{context_.runtime, context_.commons.results_budget};
  engine::LinesCopy lines_;
  RecentLog recent_{history_, context_.reclaimer};
  Holdings holdings_;
  std::vector<FileId> lost_;
  std::vector<std::weak_ptr<const Store>> doubles_;
  Instant noted_on_disk_{};  // This host's figure in the record that it found at the start.
  clock::Setback setback_;

  LogIndex persisted_ = 0;  // The log has, or will have, these entries and no others.
  bool changed_ = false;    // In another way that the next Persist must record.
  LogIndex durable_ = 0;
  std::uint64_t stored_version_ = 0;  // Of the record, as it would be after a crash.
  log::Lsn last_lsn_ = 0;
  log::Lsn witness_lsn_ = 0;
  std::deque<Unsynced> unsynced_;
  std::vector<files::FileRef> obsolete_;  // Until the next Write.
  std::size_t counted_bytes_ = 0;
};

}  // namespace neap::replication
