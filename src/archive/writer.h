// archive/writer.h: keeps one database's archive up to date, for one epoch of its primary.
//
// It stores nothing itself. It begins from a listing, and sends no request until the database has
// changed, or an object or a scrub has come due. Writes go as log. A snapshot follows once the
// files change, or the store has lost what the last one needs.
#pragma once

#include "archive/marker.h"
#include "archive/scrubber.h"
#include "archive/shipper.h"
#include "archive/sweep.h"
#include "archive/write_hold.h"

namespace neap::archive {

// What a host's writers share.
struct Writers {
  static constexpr std::size_t kAtOnce = 32;

  ImageOf image_of;
  TellTime tell_time;
  Uplink uplink;
  ScrubTurns scrubs;
  Semaphore snapshots{kAtOnce};
  Semaphore sweeps{kAtOnce};
  std::optional<Uptime> label_renewed;
};

class Writer {
 public:
  // The replica leads, and has served.
  Writer(Writers& shared, std::shared_ptr<replication::Replica> replica,
         const catalog::Archive& archive);

  // If not, destroy it. Only the next three may then be called.
  [[nodiscard]] bool Fits(const catalog::Archive& archive) const;
  [[nodiscard]] const catalog::Database& record() const { return replica_->record(); }
  [[nodiscard]] Holding Report() const;
  [[nodiscard]] bool late() const { return late_; }

  // Begins whatever is due. Call it about every second.
  void Review(const Vault& vault);
  // The replica need keep no write up to here.
  [[nodiscard]] LogIndex shipped() const;
  // Of the log that it has yet to ship. Zero while it has no chain to go on with.
  [[nodiscard]] std::size_t UnshippedBytes() const;
  // Whether the store is refusing that, or leaving it unanswered.
  [[nodiscard]] bool Stalled() const;
  // The next review ships that, unless the store has just failed.
  void ShipSoon() { hurried_ = runtime_.Now(); }

  // See archive/api.h for these. CatchUp hurries, and is absent until it has caught up with
  // `asked`.
  [[nodiscard]] std::optional<Result<Instant>> CatchUp(const Vault& vault, Uptime asked,
                                                       std::optional<replication::Position> to);
  // What keeps it from catching up. Empty if it only waits for the store to take its log or a mark.
  [[nodiscard]] std::string Obstacle() const;
  [[nodiscard]] Scrubbed Scrub(const Vault& vault, std::uint64_t epoch, Uptime asked);
  [[nodiscard]] Result<bool> CompareMark(std::optional<replication::Position> marked);
  [[nodiscard]] WriteHold& hold() { return hold_; }
  [[nodiscard]] Result<Held> Release(std::uint64_t caller);

 private:
  // Each runs beside the others, so that a long upload holds up neither the log nor the marks.
  struct Duty {
    std::optional<Uptime> done;  // When the last one that succeeded began.
    Uptime rest_until;
    Duration rest{};
    std::string trouble;
    Scope scope;
  };
  // The first stored snapshot of the shipper's chain that has the database's present slots.
  struct Base {
    std::uint64_t chain = 0;
    replication::Position position;
    std::size_t slots = 0;
  };

  [[nodiscard]] const replication::History& history() const { return replica_->store().history(); }
  [[nodiscard]] Instant TimeOfDay() const;
  // Whether what has been shipped leads on from a snapshot that was stored.
  [[nodiscard]] bool Chained() const;
  // Whether it can be restored: that, and no flaw is waiting for a sweep.
  [[nodiscard]] bool Based() const { return Chained() && flaws_swept_ == flaws_; }
  // The position of a stored snapshot from which on no erasure that has been asked for takes any
  // moment. Absent until there is one.
  [[nodiscard]] std::optional<replication::Position> CleanFrom();
  [[nodiscard]] std::string WhyFailing() const;
  // When that time of day was.
  [[nodiscard]] Uptime UptimeAt(Instant time) const;
  // When the first write after that entry was made. Absent if it has none, or has let that go.
  [[nodiscard]] std::optional<Uptime> FirstWriteAfter(LogIndex index) const;
  void NoteChanges();
  void NoteFlaws();
  void LetFilesGo(Instant database_time);
  [[nodiscard]] bool Ready(const Duty& duty) const;
  [[nodiscard]] bool Elapsed(const Duty& duty, Duration gap) const;
  [[nodiscard]] bool SweepIsDue(const Terms& terms, Instant now) const;
  [[nodiscard]] bool SnapshotIsDue(Duration every, Instant database_time) const;
  [[nodiscard]] bool LogIsDue(Duration every) const;
  void Conclude(Duty& duty, const Result<>& done, Duration every);
  Task<> Work(Vault vault, std::optional<Instant> sweep_at, bool snapshot);
  Task<> ShipLog(Vault vault);
  Task<> UpdateMark(Vault vault);
  Task<Result<>> ShipPresent(const Vault& vault);
  Task<Result<>> SweepAndAdopt(const Vault& vault, Instant now);
  Task<Result<>> ShipAgain(const Vault& vault, const Contents& contents);
  void Resume(const Contents& contents, const Snapshot& newest);
  Task<Result<>> WriteSnapshot(const Vault& vault);
  Task<Result<>> Take(engine::Snapshot& taken, Snapshot& snapshot, SnapshotName& name);

  Writers& shared_;
  std::shared_ptr<replication::Replica> replica_;
  io::Runtime& runtime_;
  std::uint64_t epoch_;
  std::uint64_t archive_id_;
  Terms terms_;  // Of the last sweep.
  Holding holding_;
  bool listed_ = false;
  bool late_ = false;

  // Of the newest snapshot. Absent if there is none, or if it needs a successor anyway.
  std::optional<std::uint64_t> archived_digest_;
  Stamp archived_{.floor = Instant::max()};
  Instant archived_at_ = Instant::max();
  // Of the database, as of that many edits and that version of its record.
  std::uint64_t digest_ = 0;
  Instant floor_{};
  std::optional<std::pair<std::uint64_t, std::uint64_t>> digested_;
  std::optional<Uptime> changed_;  // Since when it has needed a snapshot.

  std::optional<Base> base_;
  Stamp clean_;  // Of the snapshot that CleanFrom last gave.
  std::vector<catalog::PasswordHash> shipped_passwords_;
  std::optional<Uptime> unshipped_;  // Since when it has had such a write. Likewise the next.
  std::optional<Uptime> unmarked_;
  std::optional<Uptime> unrecorded_;  // Since when the store has had an older record.
  std::uint64_t record_digest_ = 0;
  std::uint64_t stored_record_digest_ = 0;
  std::optional<replication::Position> marked_;
  std::optional<std::pair<replication::Position, Uptime>> cut_;  // For the last mark.
  std::optional<Uptime> hurried_;  // When it was last asked to catch up. Likewise the next.
  std::optional<Uptime> mark_hurried_;
  std::optional<Uptime> label_asked_;  // Before shipping, while that is unanswered.

  std::uint64_t flaws_ = 0;  // That the scrubber has found.
  std::uint64_t flaws_swept_ = 0;
  std::uint64_t last_useful_part_ = 0;  // As the uploader counts, for the last Scrub.
  std::uint64_t segments_swept_ = 0;
  Uptime last_sweep_;
  std::optional<replication::Position> marked_at_sweep_;
  Uptime all_arrived_;  // Most puts so far will have by then, and so will its predecessor's.
  std::optional<Uptime> sweep_again_;
  Duration doubt_{};  // Until the next sweep, after one that proved nothing.

  Uploader uploader_;
  Shipper shipper_;
  Marker marker_;
  Scrubber scrubber_;
  WriteHold hold_;
  Duty snapshots_;  // And sweeps.
  Duty shipping_;
  Duty marking_;
};

}  // namespace neap::archive
