#include "archive/archivist.h"

#include <algorithm>

#include "archive/newest.h"
#include "catalog/forerunners.h"
#include "catalog/partition_records.h"
#include "catalog/partitions.h"
#include "catalog/replacing.h"
#include "control/replacement.h"
#include "replication/timing.h"

namespace neap::archive {
namespace {

constexpr Duration kShortestTick = 250ms;
constexpr Duration kLongestTick = 1s;
constexpr int kTicksPerSnapshot = 20;
// A change waits for its turn, and then for its upload. Past that and this, it is behind.
constexpr Duration kSlack = 10s;
constexpr std::size_t kSweepsAtOnce = 16;
constexpr Duration kCatchUpPause = 10ms;
constexpr Duration kHoldPause = 500us;
// A follower can't tell what has been shipped, but its primary ships what is flushed at once.
constexpr Duration kFollowersKeep = 1min;
constexpr Duration kRewindPause = 3s;
// A review comes early once a part of the bound on kept log has been written.
constexpr Duration kLookPause = 20ms;
constexpr std::size_t kReviewsPerBound = 8;
// Past another part of it, log is shipped ahead of its time. The rest is for the store's delay.
constexpr std::size_t kUnshippedShare = 4;
constexpr std::size_t kLeastEarlyBytes = 64 * kKiB;
// A command that has stayed has asked by then.
constexpr Duration kMarkPause = 2s;

bool IsErasing(const Writer& writer) {
  const Instant before = writer.record().archiving.erase_before;
  return before > Instant{} && writer.Report().purged_through < before;
}

// What unflushed entries leave of their memory, of which they are flushed from half.
std::size_t SpareBytes(replication::Replicas& replicas) {
  std::size_t spare_bytes = 2 * replicas.limits().memory_bytes;
  for (const replication::Context& folder : replicas.contexts())
    spare_bytes -= std::min(spare_bytes, folder.memory_bytes);
  return spare_bytes;
}

bool IsReadyToErase(replication::Replica& replica) {
  const catalog::Archiving& archiving = replica.record().archiving;
  return archiving.awaits_purge() && archiving.erase_wanted != catalog::Archiving::kUndated &&
         replica.primary() != nullptr && replica.primary()->serving() &&
         replica.store().PurgedThrough().value_or(Instant::max()) >= archiving.erase_wanted;
}

// If it fails, a later tick tries again.
Task<Result<catalog::Database>> BeginErasure(catalog::Catalog& catalog, DbId id, Instant wanted) {
  co_return co_await catalog.Update(id, [wanted](catalog::Database& record) -> Result<> {
    record.archiving.erase_before = std::max(record.archiving.erase_before, wanted);
    return {};
  });
}

// A partition's old snapshots stay until a mark has passed a clean one, which may be hours away.
Task<> AskForMark(replication::Context& context, DbId first) {
  co_await io::Sleep(context.runtime, kMarkPause);
  if (const Result<catalog::Database> record = co_await context.catalog.Get(first))
    std::ignore = co_await context.Call(record->config.primary, CatchUp{first}, CatchUp::kLongest);
}

}  // namespace

Archivist::Archivist(replication::Replicas& replicas, Hooks hooks)
    : replicas_(replicas),
      context_(replicas.context()),
      hooks_(std::move(hooks)),
      shared_{hooks_.image_of, hooks_.tell_time} {}

void Archivist::Start(rpc::Handlers& handlers) {
  handlers.On<DescribeArchived>(
      [this](rpc::Channel&, DescribeArchived) -> Task<Result<std::vector<Holding>>> {
        std::vector<Holding> holdings;
        holdings.reserve(writers_.size());
        for (const auto& [id, writer] : writers_) holdings.push_back(writer.Report());
        co_return holdings;
      });
  const auto answer = [this](rpc::Channel&, auto request) { return Answer(std::move(request)); };
  handlers.On<SweepArchive>(answer);
  handlers.On<FindStrays>(answer);
  handlers.On<TryArchive>(answer);
  handlers.On<CatchUp>(answer);
  handlers.On<Scrub>(answer);
  handlers.On<CompareMark>(answer);
  handlers.On<HoldWrites>(answer);
  handlers.On<ReleaseWrites>(answer);
  scope_.Spawn(Run());
  scope_.Spawn(EndAbandonedStops());
}

Lag Archivist::lag() const {
  Lag lag{
      .trouble = trouble_, .uploaded_bytes = shared_.uplink.uploaded_bytes, .requests = requests_};
  if (!settings_) return lag;
  for (const auto& [id, writer] : writers_) {
    Holding holding = writer.Report();
    const Duration age = holding.behind.value_or(0s);
    lag.oldest_change = std::max(lag.oldest_change, age);
    const bool stuck_unsure = holding.unsure && !holding.trouble.empty();
    lag.behind += age > (2 * settings_->every) + kSlack || stuck_unsure ? 1 : 0;
    lag.late += writer.late() ? 1 : 0;
    if (lag.trouble.empty()) lag.trouble = std::move(holding.trouble);
  }
  if (janitor_) janitor_->AddTo(lag);
  return lag;
}

Result<Vault> Archivist::Open(const catalog::Archive& archive) {
  for (const auto& [place, store] : stores_) {
    if (place == archive.store) return Vault(context_.runtime, store, archive, &requests_);
  }
  if (!hooks_.open_store) return Fail(ErrorKind::kInvalid, "it has no way to an object store");
  NEAP_LET(const auto store, hooks_.open_store(archive.store));
  stores_.emplace_back(archive.store, store);
  return Vault(context_.runtime, store, archive, &requests_);
}

Result<Vault> Archivist::OpenVault() {
  if (!settings_) return Fail(ErrorKind::kNotFound, "the cluster has no archive");
  return Open(*settings_);
}

void Archivist::OnDropped(const catalog::Database& record) {
  if (janitor_) janitor_->OnDropped(record);
}

Task<> Archivist::Run() {
  for (Duration tick = kLongestTick;; co_await AwaitReview(tick)) {
    if (settings_ != context_.directory.settings().archive) {
      settings_ = context_.directory.settings().archive;
      janitor_.reset();
    }
    if (settings_ || !stores_.empty()) ReviewReplicas();
    if (!settings_) {
      writers_.clear();
      continue;
    }
    tick = std::clamp(settings_->every / kTicksPerSnapshot, kShortestTick, kLongestTick);
    const Result<Vault> vault = Open(*settings_);
    trouble_ = vault ? "" : vault.error().message;
    vault ? Review(*vault) : writers_.clear();
    // An erasure has several steps, each of which waits for a tick, and a command waits for all.
    if (std::ranges::any_of(writers_, [](const auto& entry) { return IsErasing(entry.second); }))
      tick = kShortestTick;
  }
}

Task<> Archivist::AwaitReview(Duration tick) {
  if (!settings_) co_return co_await io::Sleep(context_.runtime, tick);
  const auto logged_bytes = [this] {
    std::uint64_t bytes = 0;
    for (const replication::Context& folder : replicas_.contexts()) bytes += folder.logged_bytes;
    return bytes;
  };
  const std::uint64_t enough = logged_bytes() + (replicas_.limits().kept_bytes / kReviewsPerBound);
  for (const Uptime until = context_.runtime.Now() + tick;
       context_.runtime.Now() < until && logged_bytes() <= enough;) {
    co_await io::Sleep(context_.runtime, std::min(kLookPause, until - context_.runtime.Now()));
  }
}

// Flushes may hand over all that is unshipped at any moment, and it must then fit in the bound.
void Archivist::ShipLargest() {
  std::multimap<std::size_t, Writer*, std::greater<>> owing;
  std::size_t left_bytes = 0;
  for (auto& [id, writer] : writers_) {
    const std::size_t bytes = writer.UnshippedBytes();
    if (bytes > 0) owing.emplace(bytes, &writer);
    left_bytes += bytes;
  }
  for (const auto& [bytes, writer] : owing) {
    if (left_bytes <= std::max(replicas_.limits().kept_bytes / kUnshippedShare, kLeastEarlyBytes))
      break;
    writer->ShipSoon();
    left_bytes -= bytes;
  }
}

void Archivist::Review(const Vault& vault) {
  const catalog::Archive& archive = vault.settings();
  for (const auto& [id, writer] : writers_) {
    if (!WhyLeftOut(archive, writer.record()).empty())
      scope_.Spawn(NoteEnd(vault, writer.record()));
  }
  std::erase_if(writers_, [&](const auto& entry) { return !entry.second.Fits(archive); });
  for (const auto& [id, replica] : replicas_.all()) {
    const replication::Primary* const primary = replica->primary();
    if (primary != nullptr && primary->serving() && WhyLeftOut(archive, replica->record()).empty())
      writers_.try_emplace(id, shared_, replica, archive);
  }
  ShipLargest();
  for (auto& [id, writer] : writers_) writer.Review(vault);
  if (erasing_.empty()) {
    std::set<DbId> unmarked;
    for (const auto& [id, writer] : writers_) {
      if (writer.record().partition && IsErasing(writer) && writer.Report().snapshots > 1)
        unmarked.insert(WholeId(writer.record()));
    }
    for (const DbId first : unmarked) erasing_.Spawn(AskForMark(context_, first));
  }
  if (context_.directory.controller() != context_.self || !replicas_.shards().on_main())
    return janitor_.reset();
  if (!janitor_) janitor_.emplace(context_, hooks_.tell_time);
  janitor_->Review(vault);
}

void Archivist::ReviewReplicas() {
  const Uptime now = context_.runtime.Now();
  const bool looks = rewinding_.empty() && now >= next_look_at_rewinds_;
  if (looks) next_look_at_rewinds_ = now + kRewindPause;
  const bool may_erase = erasing_.empty();
  const auto erase = [](Archivist* self, catalog::Database record) -> Task<> {
    const auto stored =
        co_await BeginErasure(self->context_.catalog, record.id, record.archiving.erase_wanted);
    const Result<Vault> vault = self->OpenVault();
    // One that is left out has no writer to sweep it.
    if (stored && vault && !WhyLeftOut(vault->settings(), *stored).empty())
      self->scope_.Spawn(self->NoteEnd(*vault, *stored));
  };
  for (const auto& [id, replica] : replicas_.all()) {
    const catalog::Database& record = replica->record();
    if (const std::optional<DbId> original = record.archiving.replaces;
        looks && original && replica->primary() != nullptr && PartitionNumber(record) == 0) {
      rewinding_.Spawn(
          [](auto task) -> Task<> { std::ignore = co_await task; }(FinishRewind(*original)));
    }
    if (may_erase && IsReadyToErase(*replica)) erasing_.Spawn(erase(this, record));
    replication::RecentLog& log = replica->store().recent();
    if (log.oldest() == nullptr) continue;
    const Result<Writer*> writer = WriterOf(id);
    const auto needless = [&](const replication::RecentLog::Kept& kept) {
      return kept.oldest < record.archiving.erase_before ||
             now - kept.since >= record.settings.interval / 2 ||
             (writer ? kept.last_write <= (*writer)->shipped()
                     : now - kept.since >= kFollowersKeep);
    };
    while (log.oldest() != nullptr && needless(*log.oldest())) log.LetOldestGo();
  }
  BoundKeptLog();
}

// What has been shipped goes first. Then what followers keep, of which the oldest is the likeliest
// to have been. Only then is a gap made, in the databases that keep most.
void Archivist::BoundKeptLog() {
  using replication::RecentLog;
  std::size_t kept_bytes = 0;
  for (const auto& [id, replica] : replicas_.all())
    kept_bytes += replica->store().recent().memory_bytes();
  const auto over = [&](std::size_t lent_bytes = 0) {
    return kept_bytes > replicas_.limits().kept_bytes + lent_bytes;
  };
  if (!over()) return;
  const auto let_go = [&](RecentLog& log, LogIndex through) {
    kept_bytes -= log.memory_bytes();
    log.LetGoThrough(through);
    kept_bytes += log.memory_bytes();
  };

  std::multimap<Uptime, RecentLog*> followers;
  std::multimap<std::size_t, DbId, std::greater<>> primaries;
  for (const auto& [id, replica] : replicas_.all()) {
    RecentLog& log = replica->store().recent();
    if (const Result<Writer*> writer = WriterOf(id)) let_go(log, (*writer)->shipped());
    if (log.oldest() == nullptr) continue;
    // A new primary has yet to get its writer.
    if (replica->primary() != nullptr) {
      primaries.emplace(log.memory_bytes(), id);
    } else {
      followers.emplace(log.oldest()->since, &log);
    }
  }
  while (over() && !followers.empty()) {
    RecentLog& log = *followers.extract(followers.begin()).mapped();
    let_go(log, log.oldest()->last_write);
    if (log.oldest() != nullptr) followers.emplace(log.oldest()->since, &log);
  }
  // A snapshot keeps even a quick store waiting for a flush or two.
  const std::size_t lent_bytes = SpareBytes(replicas_);
  for (const auto& [bytes, id] : primaries) {
    const Result<Writer*> writer = WriterOf(id);
    const bool stalled = writer && (*writer)->Stalled();
    RecentLog& log = replicas_.Find(id)->store().recent();
    while (over(stalled ? 0 : lent_bytes) && log.oldest() != nullptr)
      let_go(log, log.oldest()->last_write);
  }
}

// The controller would get to it only in its next round.
Task<> Archivist::NoteEnd(Vault vault, catalog::Database record) {
  const auto of_newest = [](std::string_view note) {
    return IsNoteOfNewest(note.substr(0, note.find('.')));
  };
  io::Patience patience(context_.runtime, 1s, 30s);
  for (; settings_ == vault.settings(); co_await patience.Pause()) {
    const Semaphore::Permit turn = co_await shared_.sweeps.Acquire();
    const Instant now = co_await hooks_.tell_time();
    const Result<Swept> swept =
        co_await Sweep(vault, record.id, TermsOf(vault.settings(), record), now);
    if (swept && (swept->holding.trouble.empty() || swept->contents.empty() ||
                  !std::ranges::all_of(swept->contents.drop_notes, of_newest)))
      co_return;
  }
}

// By then the command has given up on that try, or has been cut off.
Task<> Archivist::EndAbandonedStops() {
  while (true) {
    co_await io::Sleep(context_.runtime, kRewindPause);
    std::vector<catalog::Database> stopped;
    for (const auto& [id, replica] : replicas_.all()) {
      if (replica->primary() != nullptr && !replica->record().archiving.stopped_by.empty())
        stopped.push_back(replica->record());
    }
    if (stopped.empty()) continue;
    co_await io::Sleep(context_.runtime, HoldWrites::kLongest * 4 / 5);
    std::ignore = co_await ForEach(
        stopped.size(), catalog::kPartitionsAtOnce, [&](std::size_t i) -> Task<Result<>> {
          for (const std::uint64_t rewind : stopped[i].archiving.stopped_by)
            std::ignore = co_await ResumeWrites(context_.catalog, stopped[i], rewind);
          co_return {};
        });
  }
}

// In case its command was cut off. A database can't serve once an in-sync replica has erased it.
Task<Result<>> Archivist::FinishRewind(DbId original) {
  NEAP_CO_LET(catalog::Database first, co_await context_.catalog.Get(original));
  // A record that a rebuild has put back may not tell of the switch.
  if (first.dropped && !first.archiving.replaced_by && first.version < catalog::kLeap) {
    NEAP_CO_LET(const catalog::Database copy,
                co_await context_.catalog.Find(catalog::NameOfReplacement(original)));
    if (copy.version < catalog::kLeap)
      NEAP_CO_TRY(co_await control::DropReplacement(context_.runtime, context_.catalog, first));
  }
  if (!first.archiving.replaced_by) co_return co_await WithdrawClaim(context_.catalog, first);
  NEAP_CO_LET(const auto partitions, co_await ReadPartitions(context_.catalog, std::move(first)));
  for (const catalog::Database& one : partitions) {
    const auto may_serve = [&](const NodeName& host) {
      return Holds(one, host) || context_.directory.Removed(host);
    };
    if (!one.holders.empty() && std::ranges::all_of(one.config.in_sync, may_serve)) co_return {};
  }
  co_await io::Sleep(context_.runtime, replication::kGrant);
  NEAP_CO_TRY(co_await PassNameOn(context_.catalog, original));
  co_return {};
}

Result<Writer*> Archivist::WriterOf(DbId id) {
  const auto found = writers_.find(id);
  if (settings_ && found != writers_.end() && found->second.Fits(*settings_)) return &found->second;
  return Fail(ErrorKind::kUnavailable, "no primary is archiving it");
}

Task<Result<Instant>> Archivist::Answer(CatchUp request) {
  for (const Uptime asked = context_.runtime.Now();;) {
    NEAP_CO_LET(Writer* const writer, WriterOf(request.id));
    NEAP_CO_LET(const Vault vault, Open(settings_.value_or(catalog::Archive{})));
    if (auto outcome = writer->CatchUp(vault, asked, request.to)) co_return *std::move(outcome);
    if (const Duration over = context_.runtime.Now() - asked - CatchUp::kLongest; over >= 0s) {
      const std::string obstacle = writer->Obstacle();
      if (!obstacle.empty() || over >= request.longer) {
        co_return Fail(ErrorKind::kUnavailable, "{}",
                       obstacle.empty() ? "the store is slow to take its log" : obstacle);
      }
    }
    co_await io::Sleep(context_.runtime, kCatchUpPause);
  }
}

Task<Result<Scrubbed>> Archivist::Answer(Scrub request) {
  for (const Uptime until = context_.runtime.Now() + Scrub::kLongest;;) {
    NEAP_CO_LET(Writer* const writer, WriterOf(request.id));
    NEAP_CO_LET(const Vault vault, OpenVault());
    Scrubbed scrubbed = writer->Scrub(vault, request.epoch, request.asked);
    if (scrubbed.whole || context_.runtime.Now() >= until) co_return scrubbed;
    request = {request.id, scrubbed.epoch, scrubbed.asked};
    co_await io::Sleep(context_.runtime, kCatchUpPause);
  }
}

Task<Result<bool>> Archivist::Answer(CompareMark request) {
  NEAP_CO_LET(Writer* const writer, WriterOf(request.id));
  co_return writer->CompareMark(request.marked);
}

Task<Result<rpc::Done>> Archivist::Answer(HoldWrites request) {
  const Duration length = std::clamp(request.length, Duration::zero(), HoldWrites::kLongest);
  const Uptime until = context_.runtime.Now() + length;
  NEAP_CO_LET(Writer * writer, WriterOf(request.id));
  for (writer->hold().Ask(request.caller, length);
       !writer->hold().Holds(request.caller) || writer->record().version < request.version;) {
    if (context_.runtime.Now() >= until)
      co_return Fail(ErrorKind::kUnavailable, "it is slow to hold its writes");
    co_await io::Sleep(context_.runtime, kHoldPause);
    NEAP_CO_LET(writer, WriterOf(request.id));
  }
  co_return rpc::Done{};
}

Task<Result<Held>> Archivist::Answer(ReleaseWrites request) {
  NEAP_CO_LET(Writer* const writer, WriterOf(request.id));
  co_return writer->Release(request.caller);
}

Task<Result<std::vector<Holding>>> Archivist::Answer(SweepArchive request) {
  NEAP_CO_LET(const Vault vault, Open(request.archive));
  const std::vector<catalog::Database>& records = request.records;
  // Most databases that were ever dropped have nothing left.
  std::optional<std::set<DbId>> present;
  if (records.size() > kSweepsAtOnce) {
    NEAP_CO_LET(present, co_await vault.ListDatabases());
  }
  if (present || records.empty()) NEAP_CO_TRY(co_await vault.CheckErases());
  const Instant now = co_await hooks_.tell_time();
  std::vector<Holding> holdings(records.size());
  NEAP_CO_TRY(co_await ForEach(records.size(), kSweepsAtOnce, [&](std::size_t i) -> Task<Result<>> {
    const DbId id = records[i].id;
    holdings[i] = {id, Instant::max()};
    if (present && !present->contains(id)) co_return {};
    NEAP_CO_LET(Swept swept, co_await Sweep(vault, id, TermsOf(request.archive, records[i]), now));
    holdings[i] = std::move(swept.holding);
    co_return {};
  }));
  co_return holdings;
}

Task<Result<std::vector<DbId>>> Archivist::Answer(FindStrays request) {
  NEAP_CO_LET(const Vault vault, Open(request.archive));
  NEAP_CO_LET(std::set<DbId> ids, co_await vault.ListDatabases());
  for (const DbId id : request.known) ids.erase(id);
  std::vector<DbId> strays;
  for (const DbId id : ids) {
    NEAP_CO_LET(const Contents contents, co_await vault.List(id));
    if (!contents.empty()) strays.push_back(id);
  }
  co_return strays;
}

Task<Result<rpc::Done>> Archivist::Answer(TryArchive request) {
  NEAP_CO_LET(const Vault vault, Open(request.archive));
  if (request.put_label) NEAP_CO_TRY(co_await vault.PutLabel());
  NEAP_CO_TRY(co_await vault.CheckErases());
  if (request.write) NEAP_CO_TRY(co_await vault.CheckReserves());
  co_return rpc::Done{};
}

}  // namespace neap::archive
