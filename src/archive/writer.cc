#include "archive/writer.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "archive/listed.h"
#include "archive/newest.h"
#include "archive/unreadable.h"
#include "base/checksum.h"
#include "base/codec.h"

namespace neap::archive {
namespace {

constexpr Duration kLeastGap = 1s;
constexpr Duration kLongestRest = 30s;
constexpr Duration kLongestAnswer = 3s;  // Of a store that works.
// By then it is time to sweep, and to free the files that merges have replaced. The next snapshot
// goes on with what has been uploaded.
constexpr Duration kLongestUpload = 30min;
// A listing takes a request for each 1,000 objects, so objects that are due wait for one another.
constexpr int kSweepsPerWindow = 100;
constexpr int kLabelsPerWindow = 4;
// The rest of `every` is for the upload.
constexpr double kShareOfEvery = 0.75;
// A restore fetches each segment since the last snapshot.
constexpr std::size_t kMostSegments = 512;
// One that the store has lost spoils all that follow. So a sweep looks for them after this many,
// and after one more for each so many objects that it must list.
constexpr std::uint64_t kSegmentsPerSweep = 8;
constexpr std::uint64_t kObjectsPerSegment = 200;
// For so long a loss is reported, though it has been mended.
constexpr Duration kLossIsNews = 1h;

Instant FloorOf(const engine::Manifest& manifest) {
  return engine::PurgedThrough(manifest).value_or(Instant::max());
}

// These two are of all that a restore would bring back.
std::uint64_t Digest(const catalog::Database& record) {
  return Checksum(record.name + Encode(record.settings) + Encode(record.passwords) +
                  Encode(record.wanted.size()) + Encode(record.live_import.has_value()));
}

std::uint64_t Digest(const engine::Manifest& manifest, const catalog::Database& record) {
  return Checksum(Encode(engine::Files(manifest)) + Encode(FloorOf(manifest)) +
                  Encode(Digest(record)) + Encode(CountSlots(manifest, record)));
}

std::uint64_t Digest(const Snapshot& snapshot) {
  return Digest(snapshot.image.manifest, snapshot.record);
}

void Note(std::optional<Uptime>& since, bool is_so, Uptime now) {
  since = is_so ? std::optional(since.value_or(now)) : std::nullopt;
}

}  // namespace

Writer::Writer(Writers& shared, std::shared_ptr<replication::Replica> replica,
               const catalog::Archive& archive)
    : shared_(shared),
      replica_(std::move(replica)),
      runtime_(replica_->context().runtime),
      epoch_(replica_->primary()->epoch()),
      archive_id_(archive.id),
      terms_(TermsOf(archive, record())),
      holding_{record().id},
      shipped_passwords_(record().passwords),
      all_arrived_(runtime_.Now() + kLatestArrival),
      uploader_(shared.uplink, replica_->context().files, holding_.id,
                [this] { return shipper_.Confirm(); }),
      shipper_(shared.uplink, shared.image_of, *replica_, terms_.series),
      marker_(*replica_, terms_.series),
      scrubber_(runtime_, shared.scrubs, holding_.id, epoch_),
      hold_(*replica_) {}

bool Writer::Fits(const catalog::Archive& archive) const {
  return replica_->primary() != nullptr && replica_->primary()->epoch() == epoch_ &&
         archive.id == archive_id_ && WhyLeftOut(archive, record()).empty() &&
         TermsOf(archive, record()).series == terms_.series;
}

Instant Writer::TimeOfDay() const {
  const Instant database_time = replica_->primary()->Now();
  return replica_->store().setback().TimeOfDay(database_time);
}

bool Writer::Chained() const {
  return base_ && shipper_.end() != nullptr && base_->chain == shipper_.chain() &&
         base_->slots == CountSlots(history().manifest(), record());
}

std::optional<replication::Position> Writer::CleanFrom() {
  const Instant before = record().archiving.erase_before;
  if (clean_.floor >= before) return clean_.position;
  if (!Based() || !archived_digest_ || std::min(archived_.floor, shipper_.tally().floor) < before)
    return std::nullopt;
  clean_ = {archived_.position, terms_.series, before};
  return clean_.position;
}

LogIndex Writer::shipped() const { return shipper_.end() != nullptr ? shipper_.end()->index : 0; }

std::size_t Writer::UnshippedBytes() const {
  const replication::RecentLog& log = replica_->store().recent();
  return shipper_.end() != nullptr && log.LastWrite() > shipped() ? log.BytesAfter(shipped()) : 0;
}

bool Writer::Stalled() const {
  const std::optional<Uptime> asked = label_asked_ ? label_asked_ : shipper_.offered();
  return !shipping_.trouble.empty() || (asked && runtime_.Now() - *asked > kLongestAnswer);
}

Holding Writer::Report() const {
  Holding report = holding_;
  // What is kept in memory may yet be shipped, though it has left the hosts' disks.
  if (const auto* const kept = replica_->store().recent().oldest())
    report.purged_through = std::min(report.purged_through, kept->oldest);
  report.purged_through = std::min(report.purged_through, shipper_.tally().floor);
  Duration behind{};
  for (const std::optional<Uptime>& since :
       {Based() ? unshipped_ : changed_, unmarked_, unrecorded_}) {
    if (since) behind = std::max(behind, runtime_.Now() - *since + 1us);
  }
  report.behind = behind;
  report.unsure = !listed_ || (record().partition && holding_.marked && !marked_);
  if (std::string failure = WhyFailing(); !failure.empty()) report.trouble = std::move(failure);
  if (report.trouble.empty()) report.trouble = scrubber_.trouble();
  if (report.trouble.empty()) report.trouble = scrubber_.LossSince(runtime_.Now() - kLossIsNews);
  return report;
}

std::string Writer::WhyFailing() const {
  for (const Duty* duty : {&snapshots_, &shipping_, &marking_}) {
    if (!duty->trouble.empty()) return duty->trouble;
  }
  return "";
}

std::string Writer::Obstacle() const {
  if (std::string failure = WhyFailing(); !failure.empty()) return failure;
  if (Based() && clean_.floor >= record().archiving.erase_before) return "";
  return fmt::format("it is uploading, and has sent {} parts of files", uploader_.parts_uploaded());
}

void Writer::Review(const Vault& vault) {
  replication::Primary& primary = *replica_->primary();
  NoteFlaws();
  NoteChanges();
  if (!primary.serving()) return uploader_.LetGo();
  const Instant database_time = primary.Now();
  const clock::Setback setback = replica_->store().setback();
  const Instant now = setback.TimeOfDay(database_time);
  const Terms terms = TermsOf(vault.settings(), record());
  const Instant through = std::min(holding_.purged_through, shipper_.tally().floor);
  late_ =
      through != purge::kUnknown && Lateness(setback.TimeOfDay(through), record(), terms, now) > 0s;
  // An empty database has no rewrites. A bucket's rule for expiry must not find its snapshot old.
  if (archived_at_ < now - record().settings.interval - (terms.keep / 2) &&
      snapshots_.scope.empty())
    archived_digest_.reset();
  if (!snapshots_.scope.empty()) LetFilesGo(database_time);

  const Duration every = vault.settings().every;
  if (shipper_.end() == nullptr) shipping_.trouble.clear();
  if (Ready(shipping_) && LogIsDue(every)) shipping_.scope.Spawn(ShipLog(vault));
  // An old snapshot stays until a mark has passed the next, which must add little to the window.
  const Duration between_marks =
      std::min(every, std::max(kLeastGap, terms.keep / kSweepsPerWindow));
  if (record().partitioning && record().partitioning->created && Based() && Ready(marking_) &&
      (Elapsed(marking_, between_marks / 2) || mark_hurried_ > marking_.done))
    marking_.scope.Spawn(UpdateMark(vault));
  if (Based()) {
    scrubber_.Review(vault, record().settings.interval,
                     {archived_.position, shipper_.end()->position, marker_.newest()});
  }
  if (!Ready(snapshots_)) return;
  const bool sweep = SweepIsDue(terms, now);
  const bool snapshot = listed_ && SnapshotIsDue(every, database_time);
  if (sweep || snapshot)
    snapshots_.scope.Spawn(Work(vault, sweep ? std::optional(now) : std::nullopt, snapshot));
}

Uptime Writer::UptimeAt(Instant time) const {
  return runtime_.Now() - std::max(TimeOfDay() - time, Duration::zero());
}

std::optional<Uptime> Writer::FirstWriteAfter(LogIndex index) const {
  const replication::RecentLog& log = replica_->store().recent();
  if (!log.Reaches(index) || index > history().last().index) return std::nullopt;
  std::vector<replication::LoggedWrite> first;
  log.Read(index, history().last().index, 1, first);
  if (first.empty()) return std::nullopt;
  return UptimeAt(replica_->store().setback().TimeOfDay(first.front().entry.time));
}

void Writer::NoteChanges() {
  const engine::Manifest& manifest = history().manifest();
  if (const std::pair version(manifest.edits, record().version); digested_ != version) {
    digested_ = version;
    digest_ = Digest(manifest, record());
    record_digest_ = Digest(record());
    floor_ = FloorOf(manifest);
  }
  const Uptime now = runtime_.Now();
  const LogIndex last_write = replica_->store().recent().LastWrite();
  const std::optional<Instant> unflushed = replica_->store().OldestUnflushed();
  // Writes that a flush has left no trace of must leave the archive too.
  const bool flushed = shipper_.tally().floor < unflushed.value_or(Instant::max());
  Note(changed_,
       digest_ != archived_digest_ || !Based() || flushed ||
           shipper_.tally().segments >= kMostSegments,
       now);
  if (!Based() && unshipped_) changed_ = std::min(changed_, unshipped_);
  Note(unshipped_, shipper_.end() != nullptr && last_write > shipped(), now);
  Note(unrecorded_, record_digest_ != stored_record_digest_, now);
  Note(unmarked_, record().partition && (!marked_ || last_write > marked_->index), now);
}

void Writer::NoteFlaws() {
  const Scrubber::Flaw flaw = scrubber_.TakeFlaw();
  if (flaw == Scrubber::Flaw::kInChain) ++flaws_;
  if (flaw != Scrubber::Flaw::kInMark) return;
  marker_.ForgetNewest();
  mark_hurried_ = runtime_.Now();
}

// No purge and no write may wait for the store.
void Writer::LetFilesGo(Instant database_time) {
  if (replica_->context().condition.disk_low) return uploader_.LetGo();
  const engine::Settings& settings = record().settings;
  uploader_.LetGo(std::max(settings.purge_before, database_time + kLeastGap - settings.interval));
}

bool Writer::Ready(const Duty& duty) const {
  return duty.scope.empty() && runtime_.Now() >= duty.rest_until;
}

bool Writer::Elapsed(const Duty& duty, Duration gap) const {
  return !duty.done || runtime_.Now() - *duty.done >= gap;
}

bool Writer::SweepIsDue(const Terms& terms, Instant now) const {
  if (!listed_ || terms != terms_ || (sweep_again_ && *sweep_again_ <= runtime_.Now())) return true;
  if (flaws_swept_ != flaws_ || shipper_.segments_shipped() - segments_swept_ >=
                                    kSegmentsPerSweep + (holding_.objects / kObjectsPerSegment))
    return true;
  // What is to be erased stays until a mark has passed a clean snapshot.
  if (marked_ != marked_at_sweep_ && holding_.purged_through < terms.erase_before &&
      archived_.floor >= terms.erase_before)
    return true;
  return holding_.next_due && *holding_.next_due <= now &&
         runtime_.Now() - last_sweep_ >= std::max(kLeastGap, terms.keep / kSweepsPerWindow);
}

bool Writer::SnapshotIsDue(Duration every, Instant database_time) const {
  if (!changed_) return false;
  // The window of what a rewrite has purged begins only with the next snapshot.
  const Instant archived = std::min(archived_.floor, shipper_.tally().floor);
  const bool purged = archived < std::min(floor_, database_time - record().settings.interval);
  const Instant left =
      holding_.trouble.empty() ? std::min(holding_.purged_through, archived) : archived;
  const bool erasing = floor_ >= terms_.erase_before && left < terms_.erase_before;
  return Elapsed(snapshots_, purged || erasing || !Based() ? kLeastGap : every);
}

bool Writer::LogIsDue(Duration every) const {
  if (shipper_.end() == nullptr) return false;
  if (hurried_ > shipping_.done || shipped_passwords_ != record().passwords) return true;
  // After a restart, only the log can show that a flush which changed no file had no writes.
  // And a record that was changed back needs no snapshot, though the last segment has the other.
  if (!changed_ && (history().manifest().flushed_index > shipped() || unrecorded_) &&
      Elapsed(shipping_, every))
    return true;
  // Writes that have been flushed take memory only for this.
  const auto* const kept = replica_->store().recent().oldest();
  return unshipped_ && (Elapsed(shipping_, Scale(every, kShareOfEvery)) ||
                        (kept != nullptr && kept->last_write > shipped()));
}

void Writer::Conclude(Duty& duty, const Result<>& done, Duration every) {
  if (done) {
    duty.rest = {};
    return duty.trouble.clear();
  }
  Rare<"archive: a primary's work failed">();
  if (std::exchange(duty.trouble, done.error().message).empty())
    spdlog::warn("{}: archiving failed and will be retried: {}", record().name, duty.trouble);
  duty.rest = std::min({(2 * duty.rest) + kLeastGap, every, kLongestRest});
  duty.rest_until = runtime_.Now() + runtime_.random().Between(duty.rest / 2, duty.rest);
}

// ---- The log and the marks

Task<> Writer::ShipLog(Vault vault) {
  const Result<> done = co_await ShipPresent(vault);
  all_arrived_ = runtime_.Now() + kLatestArrival;
  // A store that has lost its label may have lost anything.
  if (!done && done.error().kind == ErrorKind::kDamaged) sweep_again_ = runtime_.Now();
  Conclude(shipping_, done, vault.settings().every);
}

Task<Result<>> Writer::ShipPresent(const Vault& vault) {
  label_asked_ = runtime_.Now();
  const Result<> labelled = co_await vault.CheckLabel();
  label_asked_.reset();
  NEAP_CO_TRY(labelled);
  const Semaphore::Permit turn = co_await shipper_.AwaitTurn();
  // A segment that only says that nothing has happened needs an entry too.
  if (Fits(vault.settings()) && history().last().index == shipped()) {
    const auto nothing = [](engine::Engine&) -> Task<Result<>> { co_return {}; };
    NEAP_CO_TRY(co_await replica_->primary()->Use(nothing));
  }
  if (!Fits(vault.settings())) co_return Deposed();
  const Uptime began = runtime_.Now();
  const Instant moment = TimeOfDay();
  const LogIndex last = history().last().index;
  if (last == shipped()) co_return Deposed();
  auto passwords = record().passwords;
  const std::uint64_t record_digest = Digest(record());
  NEAP_CO_TRY(co_await shipper_.Ship(vault, last, moment));
  if (shipped() != last) co_return {};
  shipping_.done = unshipped_ = began;
  shipped_passwords_ = std::move(passwords);
  stored_record_digest_ = record_digest;
  if (Based()) holding_.newest = moment;
  NoteChanges();
  co_return {};
}

Task<> Writer::UpdateMark(Vault vault) {
  const Uptime began = runtime_.Now();
  const Result<Instant> moment = co_await marker_.Update(vault, mark_hurried_ > marking_.done);
  if (moment) {
    marking_.done = began;
    holding_.marked = *moment;
    if (!holding_.first_marked) holding_.first_marked = *moment;
  }
  // Someone is waiting, and the partition that was not ready may be so by the next try.
  if (mark_hurried_ > runtime_.Now() - CatchUp::kLongest) marking_.rest = {};
  Conclude(marking_, moment.map([](Instant) {}), vault.settings().every);
}

std::optional<Result<Instant>> Writer::CatchUp(const Vault& vault, Uptime asked,
                                               std::optional<replication::Position> to) {
  if (to && (!base_ || !Based() || to->epoch != epoch_ || *to < base_->position))
    return Fail(ErrorKind::kUnavailable, "its log has a gap");
  // A moment that is about to be erased must not pass for archived.
  const std::optional<replication::Position> clean = CleanFrom();
  if (to && clean && *to < *clean) return Fail(ErrorKind::kUnavailable, "that is being erased");
  const bool whole = !to && record().partitioning;
  if (clean && whole && marking_.done >= asked && holding_.marked) return *holding_.marked;
  if (clean && !whole && Based() && holding_.newest &&
      (to ? shipped() >= to->index : shipping_.done >= asked))
    return *holding_.newest;
  std::optional<Uptime>& hurried = whole ? mark_hurried_ : hurried_;
  if (hurried < asked) {
    hurried = asked;
    snapshots_.rest_until = shipping_.rest_until = marking_.rest_until = {};
  }
  Review(vault);
  return std::nullopt;
}

Scrubbed Writer::Scrub(const Vault& vault, std::uint64_t epoch, Uptime asked) {
  if (epoch != epoch_ || asked > runtime_.Now()) {
    asked = runtime_.Now();
    snapshots_.rest_until = {};
    // A store that is slower than the rewrites takes parts for ever, and gets no nearer.
    last_useful_part_ = uploader_.parts_uploaded();
    for (const FileInfo& file : engine::Files(history().manifest()))
      last_useful_part_ += CountParts(file);
  }
  scrubber_.Hurry(asked);
  Review(vault);
  return {.epoch = epoch_,
          .asked = asked,
          .whole = Based() && scrubber_.PassedSince(asked),
          .progress = scrubber_.objects_read() +
                      (Based() ? 0 : std::min(uploader_.parts_uploaded(), last_useful_part_)),
          .flaws = scrubber_.flaws(),
          .loss = scrubber_.LossSince(asked),
          .trouble = Report().trouble};
}

Result<bool> Writer::CompareMark(std::optional<replication::Position> marked) {
  // A mark is stored long after it is cut, if the store is slow.
  if (std::exchange(marked_, marked) != marked && marked) {
    if (const std::optional<Uptime> first = FirstWriteAfter(marked->index)) {
      unmarked_ = first;
    } else if (cut_ && cut_->first == marked) {
      unmarked_ = cut_->second;
    } else if (holding_.marked) {
      unmarked_ = UptimeAt(*holding_.marked);
    }
  }
  NoteChanges();
  if (!Based()) return Fail(ErrorKind::kUnavailable, "it has yet to upload a snapshot");
  if (!replica_->primary()->serving()) return Deposed();
  return unmarked_ || marked < archived_.position;
}

Result<Held> Writer::Release(std::uint64_t caller) {
  const bool held = hold_.Holds(caller);
  hold_.Release(caller);
  if (!held) return Fail(ErrorKind::kUnavailable, "it could not hold its writes for long enough");
  cut_ = {history().last(), runtime_.Now()};
  return Held{TimeOfDay(), history().last(), CountSlots(history().manifest(), record())};
}

// ---- Sweeps and snapshots

Task<> Writer::Work(Vault vault, std::optional<Instant> sweep_at, bool snapshot) {
  Result<> done;
  if (sweep_at) done = co_await SweepAndAdopt(vault, *sweep_at);
  if (done && snapshot) {
    const Semaphore::Permit turn = co_await shared_.snapshots.Acquire();
    done = co_await io::WithTimeout(runtime_, kLongestUpload, WriteSnapshot(vault));
    uploader_.LetGo();
    all_arrived_ = runtime_.Now() + kLatestArrival;
  }
  Conclude(snapshots_, done, vault.settings().every);
}

Task<Result<>> Writer::SweepAndAdopt(const Vault& vault, Instant now) {
  const Semaphore::Permit turn = co_await shared_.sweeps.Acquire();
  // Nothing checks the clock of a lone replica, and a fast one must not end its window.
  now = std::min(now, co_await shared_.tell_time() + kLeastGap);
  if (!Fits(vault.settings())) co_return {};
  const Terms terms = TermsOf(vault.settings(), record());
  const Uptime began = runtime_.Now();
  const std::optional<replication::Position> marked = marked_;
  const replication::Position stored =
      Chained() ? shipper_.end()->position : replication::Position{};
  const Stamp known = archived_;
  const std::uint64_t flaws = flaws_;
  const std::uint64_t segments = shipper_.segments_shipped();
  NEAP_CO_LET(Swept swept, co_await Sweep(vault, holding_.id, terms, now));
  Contents& contents = swept.contents;
  std::optional<Snapshot> newest;
  if (!contents.snapshots.empty()) {
    archived_ = contents.snapshots.back().stamp;
    archived_at_ = contents.snapshots.back().moment;
    if (EndOf(contents).position.epoch > epoch_)
      co_return Fail(ErrorKind::kUnavailable, "the archive has a later primary's objects");
    Result<Snapshot> got = co_await GetOrBlame(
        vault, [&] { return vault.GetSnapshot(holding_.id, contents.snapshots.back()); });
    if (!got && got.error().kind != ErrorKind::kDamaged) co_return Failure(got.error());
    if (got && archived_.series == terms.series) newest = *std::move(got);
    shipper_.tally().floor = std::min(shipper_.tally().floor, LogFloor(contents));
  }
  scrubber_.Strike(contents);
  const std::string_view lost = WhatIsLost(contents, newest, terms.series, known, stored);
  if (newest && EndOf(contents).position < stored) NEAP_CO_TRY(co_await ShipAgain(vault, contents));
  bool resumes = newest && !listed_;
  if (resumes && replica_->store().recent().Has(EndOf(contents).position)) {
    NEAP_CO_LET(resumes, co_await MayGoOn(vault, holding_.id, contents));
  }
  if (!Fits(vault.settings())) co_return {};
  archived_digest_.reset();
  if (newest && lost.empty() && EndOf(contents).position >= stored) {
    if (!HasUnfinishedSnapshot(contents)) archived_digest_ = Digest(*newest);
    if (resumes) Resume(contents, *newest);
  } else {
    base_.reset();
  }
  // What an earlier primary left unarchived is as old as it was then.
  if (!listed_ && newest) {
    stored_record_digest_ = Digest(newest->record);
    if (Chained()) {
      unshipped_ = FirstWriteAfter(shipped());
    } else if (swept.holding.newest) {
      changed_ = UptimeAt(*swept.holding.newest);
    }
  }
  if (!lost.empty()) {
    // The scrubber may have named the object.
    if (flaws == flaws_swept_ || scrubber_.LossSince(last_sweep_).empty())
      scrubber_.NoteLoss(fmt::format("{} in {}", lost, vault.UrlOf(holding_.id)));
    swept.holding.newest.reset();
  }
  flaws_swept_ = flaws;
  segments_swept_ = segments;
  uploader_.Adopt(contents, terms.series,
                  newest ? engine::Files(newest->image.manifest) : std::vector<FileInfo>{});
  // The log and the marks have gone on meanwhile.
  if (Based()) swept.holding.newest = std::max(swept.holding.newest, holding_.newest);
  swept.holding.marked = std::max(swept.holding.marked, holding_.marked);
  holding_ = std::move(swept.holding);
  terms_ = terms;
  listed_ = true;
  NoteChanges();
  last_sweep_ = began;
  marked_at_sweep_ = marked;
  doubt_ = holding_.trouble.empty() ? 0s : std::min((2 * doubt_) + kLeastGap, kLatestArrival);
  sweep_again_.reset();
  if (began < all_arrived_) sweep_again_ = all_arrived_;
  if (doubt_ > 0s) sweep_again_ = began + doubt_;
  co_return {};
}

// Bridges a hole in the store's log, if this replica still has every write since.
Task<Result<>> Writer::ShipAgain(const Vault& vault, const Contents& contents) {
  NEAP_CO_LET(const bool may, co_await MayGoOn(vault, holding_.id, contents));
  const Semaphore::Permit turn = co_await shipper_.AwaitTurn();
  const replication::RecentLog& log = replica_->store().recent();
  Shipper::End end = EndOf(contents);
  if (may && Fits(vault.settings()) && log.Has(end.position) && log.Reaches(end.index))
    shipper_.Begin(std::move(end));
  co_return {};
}

// Goes on with the store's chain, if this replica has every write since its end.
void Writer::Resume(const Contents& contents, const Snapshot& newest) {
  const replication::RecentLog& log = replica_->store().recent();
  const engine::Manifest& manifest = history().manifest();
  const engine::Manifest& archived = newest.image.manifest;
  Shipper::End end = EndOf(contents);
  if (!log.Has(end.position) || !log.Reaches(end.index)) {
    // A restart has made it forget. Unchanged files show that this is the same log, but not that
    // nothing was written: what is deleted before its flush leaves no file.
    const std::vector<FileInfo> files = engine::Files(manifest);
    if (LogFloor(contents) != Instant::max() || files != engine::Files(archived) ||
        manifest.flushed_index > end.index ||
        (files.empty() && manifest.flushed_index != archived.flushed_index))
      return;
    end.index = manifest.flushed_index;
  }
  shipper_.Begin(std::move(end));
  base_ = {shipper_.chain(), archived_.position, CountSlots(archived, newest.record)};
}

Task<Result<>> Writer::Take(engine::Snapshot& taken, Snapshot& snapshot, SnapshotName& name) {
  const auto take = [&](engine::Engine& engine) -> Task<Result<>> {
    NEAP_CO_LET(taken, co_await engine.TakeSnapshot());
    snapshot = {record(), shared_.image_of(*replica_, taken.manifest), runtime_.format()};
    // The log now begins with the first write that the snapshot lacks.
    name = {{{epoch_, taken.manifest.flushed_index}, terms_.series, FloorOf(taken.manifest)},
            replica_->store().setback().TimeOfDay(history().base_time())};
    co_return {};
  };
  NEAP_CO_LET(const replication::Served served, co_await replica_->primary()->Use(take));
  if (served != replication::Served::kDone) co_return Deposed();
  co_return {};
}

Task<Result<>> Writer::WriteSnapshot(const Vault& vault) {
  const Uptime began = runtime_.Now();
  // Each database has a snapshot in each interval, so the label is never older than all its data.
  const bool renews =
      !shared_.label_renewed || began - *shared_.label_renewed >= terms_.keep / kLabelsPerWindow;
  if (renews) shared_.label_renewed = began;
  NEAP_CO_TRY(co_await (renews ? vault.RenewLabel() : vault.CheckLabel()));
  Semaphore::Permit turn = co_await shipper_.AwaitTurn();
  if (!Fits(vault.settings()) || !replica_->primary()->serving()) co_return Deposed();
  engine::Snapshot taken;
  Snapshot snapshot;
  SnapshotName name;
  NEAP_CO_TRY(co_await Take(taken, snapshot, name));
  const Uptime taken_at = runtime_.Now();
  const replication::Position position = name.stamp.position;
  holding_.purged_through = std::min(holding_.purged_through, name.stamp.floor);

  // No earlier write is shipped once the snapshot is stored.
  Shipper::Tally earlier;
  std::uint64_t chain = 0;
  const auto finish_log = [&]() -> Task<Result<>> {
    const Semaphore::Permit own = std::move(turn);
    NEAP_CO_TRY(co_await shipper_.Ship(vault, position.index, name.moment));
    if (shipper_.end() == nullptr) shipper_.Begin({position, position.index});
    if (shipper_.end() != nullptr) snapshot.previous = shipper_.end()->object;
    chain = shipper_.chain();
    earlier = std::exchange(shipper_.tally(), {});
    holding_.purged_through = std::min(holding_.purged_through, earlier.floor);
    co_return {};
  };
  absl::Cleanup unless_stored = [&] {
    shipper_.tally().floor = std::min(shipper_.tally().floor, earlier.floor);
    archived_digest_.reset();  // A put that failed may yet make it the newest.
  };
  const auto upload = [&]() -> Task<Result<>> {
    NEAP_CO_LET(snapshot.stamps, co_await uploader_.Upload(vault, std::move(taken), name.stamp,
                                                           snapshot.record.settings.interval));
    co_return {};
  };
  NEAP_CO_TRY(co_await ForEach(
      2, 2, [&](std::size_t i) { return i == 0 ? upload() : finish_log(); }, AfterFailure::kGoOn));
  // It shares files with earlier ones, so one lost part would spoil all that follow.
  if (!std::ranges::all_of(snapshot.stamps, [&](const Stamp& one) { return one == name.stamp; })) {
    NEAP_CO_LET(const Contents contents, co_await vault.List(holding_.id));
    if (!HasItsParts(snapshot, contents)) {
      sweep_again_ = began;  // Which tells the uploader.
      co_return Fail(ErrorKind::kDamaged, "the store has lost a file, which is uploaded again");
    }
  }
  const auto encode = [&]() -> Task<Result<Bytes>> {
    // A successor that had not seen it would go on from the last, and this would hide its log.
    NEAP_CO_TRY(co_await shipper_.Confirm());
    if (record().dropped) co_return Fail(ErrorKind::kNotFound, "it was dropped");
    co_return Bytes(Encode(snapshot));
  };
  NEAP_CO_TRY(co_await vault.Put(holding_.id, ToString(name), encode));
  NEAP_CO_TRY(co_await NoteNewest(vault, holding_.id, ToString(name)));
  std::move(unless_stored).Cancel();

  if (holding_.purged_through < terms_.erase_before) sweep_again_ = began;
  scrubber_.SampleShared(snapshot, name.stamp);
  if (!Chained()) base_ = {chain, position, CountSlots(snapshot.image.manifest, snapshot.record)};
  archived_digest_ = Digest(snapshot);
  if (shipping_.done < taken_at) stored_record_digest_ = Digest(snapshot.record);
  archived_ = name.stamp;
  archived_at_ = name.moment;
  changed_ = snapshots_.done = began;
  if (unshipped_) unshipped_ = std::max(*unshipped_, began);
  NoteChanges();
  holding_.newest = Based() && shipped() > position.index ? shipper_.end()->moment : name.moment;
  if (holding_.snapshots++ == 0) {
    holding_.oldest = name.moment;
  } else if (!holding_.next_due) {
    holding_.next_due = name.moment + terms_.keep;
  }
  co_return {};
}

}  // namespace neap::archive
