#include "host/office.h"

#include <algorithm>

#include "archive/api.h"
#include "archive/replay.h"
#include "base/checksum.h"
#include "base/version.h"
#include "collections/mending.h"
#include "collections/salvaging.h"
#include "host/copies/image_clock.h"
#include "host/copies/images.h"
#include "host/copies/shared_files.h"
#include "host/custody/files_folder.h"
#include "host/health/reach.h"
#include "host/reports/figures.h"

namespace neap::host {
namespace {

using replication::Primary;
using replication::Replica;
using replication::Served;

// A report on thousands of replicas lets tenants in between.
constexpr std::size_t kReportsAtOnce = 128;

Result<std::shared_ptr<Replica>> RequireAtHand(const replication::Replicas& replicas, DbId id) {
  NEAP_LET(std::shared_ptr<Replica> replica, replicas.Require(id));
  if (replica->context().failure) return Fail(ErrorKind::kUnavailable, "{}", replica->Obstacle());
  return replica;
}

// It may lie in a folder that could not be read. To say nothing would be to call it purged.
ReplicaReport DescribeUnseen(DbId id) {
  return {.id = id,
          .purged_through = purge::kUnknown,
          .places = {{purge::Place::kFailedFolder, purge::kUnknown}}};
}

void DescribeClock(const Replica& replica, ReplicaReport& report) {
  const replication::Primary* const primary = replica.primary();
  const clock::DatabaseTime* const time = primary != nullptr ? primary->clock().time() : nullptr;
  const clock::Record& record = replica.store().history().manifest().clock;
  if (const std::optional<clock::Mark> mark = time != nullptr ? time->followed() : record.mark) {
    const clock::Mark own = replication::OwnMark(replica.context());
    const std::optional<Instant> unstepped = clock::Unstepped(*mark, own);
    report.unchecked = !unstepped;
    if (unstepped > own.time + clock::kLeastStep) report.unstepped_time = unstepped;
  } else if (time == nullptr && !record.vouched) {
    report.unchecked =
        replication::SourceOf(replica.context().directory) != clock::Source::kSeveralMachines;
  }
  const replication::Context& context = replica.context();
  if (context.links.one_machine()) report.leaps = context.links.NoteLeaps().steps;
}

ReplicaReport Describe(const Replica& replica, bool with_record) {
  const replication::Context& context = replica.context();
  const replication::Store& store = replica.store();
  ReplicaReport report{.id = store.id(),
                       .role = replica.following() != nullptr ? Role::kFollower : Role::kNone,
                       .obstacle = replica.Obstacle(),
                       .standing = store.standing(),
                       .last = store.history().last(),
                       .committed = store.history().committed(),
                       .bytes = FileBytes(replica),
                       .missing_files = store.holdings().missing_files(),
                       .purged_through = store.PurgedThrough(),
                       .stored_files = context.files.CountSound(store.id()),
                       .places = store.Places(),
                       .wall_time = context.runtime.WallTime(),
                       .oldest_unflushed = store.OldestUnflushed(),
                       .bytes_to_go = context.files.errands().BytesToGo(store.id()),
                       .lack_of_room = store.holdings().lack_of_room(),
                       .condition = context.condition,
                       .stored_version = store.stored_version(),
                       .slots = store.history().manifest().slots,
                       .foreign_bytes = ForeignBytes(store.history().manifest()),
                       .folders_untold = !context.commons.roll_called};
  if (with_record && replica.record().version > 0) report.record = replica.record();
  if (Primary* const primary = replica.primary()) {
    report.role = Role::kPrimary;
    report.serving = report.obstacle.empty();
    if (report.serving) {
      report.database_time = primary->Now();
      report.lag = std::max(primary->Lag(), Duration::zero());
    }
    if (primary->engine() != nullptr) report.engine = primary->engine()->Report();
  }
  report.setback = store.setback();  // Last, since asking the time may bring one to light.
  DescribeClock(replica, report);
  return report;
}

Task<Verified> ReadFiles(const Replica& replica, std::vector<FileInfo> files, Awaited awaited,
                         files::Terms terms) {
  const replication::Store& store = replica.store();
  files::FileStore& file_store = replica.context().files;
  Verified verified{store.history().committed(), Checksum(Encode(store.history().manifest()))};
  for (const FileInfo& file : files) terms.read_bytes += file.size_bytes;
  const files::ErrandRef errand = file_store.errands().Begin(terms);
  for (const FileInfo& file : files) {
    if (!store.holdings().needs(file.id)) continue;  // It has been rewritten meanwhile.
    if (awaited == Awaited::kSkip && store.holdings().missing(file.id)) continue;
    ++verified.files;
    verified.bytes += file.size_bytes;
    if (Result<> sound = co_await file_store.Verify(store.id(), file, errand); !sound) {
      if (sound.error().kind != ErrorKind::kSystem) verified.damaged_files.push_back(file.id);
      verified.problems.push_back(std::move(sound.error().message));
    }
  }
  co_return verified;
}

}  // namespace

std::uint64_t FileBytes(const Replica& replica) {
  std::uint64_t bytes = 0;
  for (const engine::Family& family : replica.store().history().manifest().families) {
    bytes += engine::SizeBytes(family);
  }
  return bytes;
}

std::uint64_t BytesGoneBy(const Replica& replica, Instant time) {
  const table::Expiry limit = std::chrono::floor<table::Expiry::duration>(time);
  std::uint64_t bytes = 0;
  for (const engine::Family& family : replica.store().history().manifest().families) {
    for (const engine::Slice& slice : family.slices) {
      for (const engine::Run& run : slice.runs) {
        if (run.gone_by && *run.gone_by <= limit) bytes += run.file.size_bytes;
      }
    }
  }
  return bytes;
}

std::vector<FileInfo> FilesToScrub(const Replica& replica) {
  const replication::Context& context = replica.context();
  std::vector<FileInfo> files = engine::Files(replica.store().history().manifest());
  std::erase_if(files, [&](const FileInfo& info) {
    const files::FileRef file = context.files.Find(replica.store().id(), info.id);
    const std::optional<Uptime> made = file ? file->made_at() : std::nullopt;
    return made && context.runtime.Now() - *made < replica.record().settings.interval;
  });
  return files;
}

Task<Verified> VerifyFiles(std::shared_ptr<Replica> replica, std::vector<FileInfo> files,
                           Awaited awaited, Duration within) {
  const replication::Store& store = replica->store();
  Verified verified = co_await ReadFiles(*replica, std::move(files), awaited, {.within = within});
  if (Result<> sound = co_await replica->context().log.VerifyCheckpoint(store.id()); !sound) {
    verified.problems.push_back(std::move(sound.error().message));
  }
  co_return verified;
}

template <class... Request>
void Office::AnswerEach(rpc::Handlers& handlers) {
  (handlers.On<Request>(
       [this](rpc::Channel&, Request request) { return Answer(std::move(request)); }),
   ...);
}

void Office::Serve(rpc::Handlers& handlers) {
  AnswerEach<DescribeReplicas, Forecast, FindDatabase, Scour, Verify, Salvage>(handlers);
  AnswerEach<PrepareForFormat, DescribePreparation, ImportFrom>(handlers);
  handlers.On<MendFiles>([this](rpc::Channel&, MendFiles request) -> Task<Result<rpc::Done>> {
    NEAP_CO_LET(std::shared_ptr<Replica> replica, RequireAtHand(replicas_, request.id));
    co_return co_await MendEach(std::move(replica), std::move(request.files));
  });
  handlers.On<ListSlices>([this](rpc::Channel&, ListSlices) { return ListFamilies(replicas_); });
  handlers.On<CheckReach>(
      [this](rpc::Channel&, CheckReach request) { return TryReach(context_, std::move(request)); });
  handlers.On<Export>([this](rpc::Channel& channel, Export request) {
    return Lend(channel, request, /*at_barrier=*/false);
  });
  handlers.On<ExportAtBarrier>([this](rpc::Channel& channel, ExportAtBarrier request) {
    return Lend(channel, {request.id}, /*at_barrier=*/true);
  });
  handlers.On<Borrow>([this](rpc::Channel& channel, Borrow message) {
    loans_.OnBorrow(channel, std::move(message));
  });
  handlers.On<FindSealed>(
      [this](rpc::Channel& channel, FindSealed request) -> Task<Result<FileId>> {
        co_return loans_.Find(channel, request);
      });
  handlers.On<archive::ImportWithLog>([this](rpc::Channel& channel,
                                             archive::ImportWithLog request) {
    return Receive(channel, {request.id, std::move(request.image), request.id}, request.segments);
  });
  handlers.On<Import>([this](rpc::Channel& channel, Import request) {
    return Receive(channel, std::move(request));
  });
}

Task<Result<std::vector<ReplicaReport>>> Office::Answer(DescribeReplicas request) {
  // A command asks after the databases that it has changed, until their hosts have heard.
  if (!request.ids.empty()) context_.catalog.consensus().CheckWatches();
  if (request.ids.empty()) request.ids = replicas_.ids();
  std::vector<ReplicaReport> reports;
  for (const DbId id : request.ids) {
    if (!replicas_.shards().Owns(id)) continue;  // The owner is asked too.
    const Replica* const replica = replicas_.Find(id);
    if (replica == nullptr && !replicas_.all_known()) reports.push_back(DescribeUnseen(id));
    if (replica == nullptr) continue;
    reports.push_back(Describe(*replica, request.with_records));
    if (reports.size() % kReportsAtOnce == 0) co_await io::Yield(context_.runtime);
  }
  co_return reports;
}

Task<Result<Outlook>> Office::Answer(Forecast request) { return LookAhead(replicas_, request); }

Task<Result<catalog::Database>> Office::Answer(FindDatabase request) {
  std::optional<catalog::Database> record = co_await replicas_.FindOnHost(std::move(request.name));
  if (!record) co_return Fail(ErrorKind::kNotFound, "{} has no such database", context_.self);
  co_return *std::move(record);
}

Task<Result<ReplicaReport>> Office::Answer(Scour request) {
  NEAP_CO_LET(const std::shared_ptr<Replica> replica, RequireAtHand(replicas_, request.id));
  if (Primary* const primary = replica->primary()) {
    NEAP_CO_TRY(co_await primary->Use([](engine::Engine& engine) { return engine.Flush(); }));
  }
  replica->store().holdings().DropSpares();
  if (replica->store().member()) NEAP_CO_TRY(co_await replica->context().log.Scour(request.id));
  co_await replica->context().files.WaitRemoved(request.id);
  co_return Describe(*replica, false);
}

Task<Result<Verified>> Office::Answer(Verify request) {
  NEAP_CO_LET(std::shared_ptr<Replica> replica, RequireAtHand(replicas_, request.id));
  const Duration within = files::Unhurried(replica->record().settings.interval).copy;
  if (!request.only.empty()) {
    std::ranges::sort(request.only);
    std::vector<FileInfo> files = replica->store().NeededFiles();
    std::erase_if(files, [&](const FileInfo& file) {
      return !std::ranges::binary_search(request.only, file.id);
    });
    co_return co_await ReadFiles(*replica, std::move(files), Awaited::kReport,
                                 {.within = within, .db = request.id});
  }
  const Result<> segments = co_await replica->context().log.VerifySegments();
  const replication::Context& folder = replica->context();
  Verified verified = co_await VerifyFiles(
      replica, engine::Files(replica->store().history().manifest()), Awaited::kReport, within);
  if (!segments) verified.problems.push_back(segments.error().message);
  if (!verified.damaged_files.empty()) {
    io::Disk& disk = folder.files.errands().disk();
    std::ignore = co_await disk.CheckInPlace();  // It brings the note up to date.
    if (co_await disk.Open(kFilesReplaced)) {
      verified.problems.push_back(
          fmt::format("{}. That one may have a sound copy. Stop the host and put it back or, if it "
                      "is gone, delete {}/{}",
                      kNotItsFiles, folder.path, kFilesReplaced));
    }
  }
  co_return verified;
}

Task<Result<engine::Salvaged>> Office::Answer(Salvage request) {
  NEAP_CO_LET(const std::shared_ptr<Replica> replica, RequireAtHand(replicas_, request.id));
  const auto mend = [&](FileInfo file) { return MendFromAllCopies(replica, file); };
  engine::Salvaged salvaged;
  const auto salvage = [&](engine::Engine& engine) -> Task<Result<>> {
    const Semaphore::Permit turn = co_await AwaitTurnToSalvage(request.id);
    MendSoon(request.id);
    NEAP_CO_LET(salvaged, co_await collections::SalvageStep(context_.runtime, engine,
                                                            replica->store().history().manifest(),
                                                            request.files, mend));
    co_return {};
  };
  NEAP_CO_TRY(co_await UseEngine(request.id, salvage));
  co_return salvaged;
}

Task<Semaphore::Permit> Office::AwaitTurnToSalvage(DbId id) {
  return salvaging_.try_emplace(id, 1).first->second.Acquire();
}

void Office::MendSoon(DbId id) {
  if (to_mend_.insert(id).second) mending_.Spawn(MendLater(id));
}

Task<> Office::MendLater(DbId id) {
  // A salvage that is still running has sent its next step by then.
  constexpr Duration kPause = 2s;
  // It fails for as long as a damaged file is left, and each try reads every collection.
  constexpr Duration kRestAfterFailure = 30s;
  co_await io::Sleep(context_.runtime, kPause);
  const auto mend = [&](engine::Engine& engine) -> Task<Result<>> {
    const Semaphore::Permit turn = co_await AwaitTurnToSalvage(id);
    co_return co_await collections::MendIfAnnounced(context_.runtime, engine);
  };
  if (!co_await UseEngine(id, mend)) co_await io::Sleep(context_.runtime, kRestAfterFailure);
  to_mend_.erase(id);
}

Task<Result<rpc::Done>> Office::Answer(PrepareForFormat request) {
  NEAP_CO_TRY(catalog::CheckReadable(request.format));
  for (replication::Context& folder : replicas_.contexts()) {
    if (!folder.stalled()) NEAP_CO_TRY(co_await folder.log.RaiseFormat(request.format));
  }
  co_return rpc::Done{};
}

Task<Result<Format>> Office::Answer(DescribePreparation /*request*/) {
  Format format = context_.runtime.format();
  for (const replication::Context& folder : replicas_.contexts())
    format = std::max(format, folder.log.raised_format());
  co_return format;
}

Task<Result<>> Office::UseEngine(DbId id, std::function<Task<Result<>>(engine::Engine&)> work) {
  if (Primary* const primary = replicas_.PrimaryOf(id)) {
    NEAP_CO_LET(const Served served, co_await primary->Use(std::move(work)));
    if (served == Served::kDone) co_return {};
  }
  co_return Fail(ErrorKind::kUnavailable, "{} is not its primary", context_.self);
}

Task<Result<Image>> Office::Lend(rpc::Channel& channel, Export request, bool at_barrier) {
  Image image;
  Served served = Served::kMoved;
  if (Primary* const primary = replicas_.PrimaryOf(request.id)) {
    const auto take = [&](engine::Engine& engine) -> Task<Result<>> {
      const auto last_index = [&] {
        return replicas_.Find(request.id)->store().history().last().index;
      };
      Task<Result<engine::Snapshot>> taking =
          at_barrier ? SnapshotAtBarrier(context_.runtime, channel, engine, last_index)
                     : engine.TakeSnapshot();
      NEAP_CO_LET(engine::Snapshot snapshot, co_await std::move(taking));
      loans_.Lend(channel, request.id, snapshot, primary->logged_time());
      image = ImageOf(*replicas_.Find(request.id), std::move(snapshot.manifest));
      co_return {};
    };
    NEAP_CO_LET(served, co_await primary->Use(take));
  }
  if (served == Served::kDone) co_return image;
  co_return Fail(ErrorKind::kUnavailable, "{} is not its primary", context_.self);
}

// A restore at format 3 left the question of old expiries to the upgrade. If its command has
// outlived that, nobody would ask.
static bool MissesUpgrade(const catalog::Database& record, const Import& request) {
  const bool made_at_format_3 = !record.former_holders;
  return made_at_format_3 && request.stored_as == DbId{} &&
         std::ranges::count(record.settings.retention, table::ExpiryOwner::kUnsaid,
                            &engine::Retention::old_expiries) > 0;
}

Task<Result<rpc::Done>> Office::Answer(ImportFrom request) {
  const catalog::Node* const lender = context_.directory.Find(request.lender);
  if (lender == nullptr)
    co_return Fail(ErrorKind::kUnavailable, "{} is not in the cluster", request.lender);
  const auto channel =
      rpc::Channel::Dial(context_.runtime, context_.network, {lender->peer, lender->name}, nullptr);
  NEAP_CO_TRY(co_await channel->Greeted(2s));
  co_return co_await Receive(*channel, std::move(request.import));
}

Task<Result<rpc::Done>> Office::Receive(rpc::Channel& channel, Import request,
                                        std::size_t segments) {
  NEAP_CO_LET(const std::shared_ptr<Replica> replica, RequireAtHand(replicas_, request.id));
  if (MissesUpgrade(replica->record(), request)) {
    co_return Fail(ErrorKind::kInvalid,
                   "the cluster has been upgraded, so run this again with version {}", Version());
  }
  const auto copy = [&]() -> Task<Result<replication::Seed>> {
    Image& image = request.image;
    NEAP_CO_LET(
        std::vector<files::FileRef> files,
        co_await CopyFiles(context_.runtime, replica->context().files, channel, image.manifest,
                           request.stored_as, request.id, replica->record().settings.interval));
    const auto read = [&channel](std::size_t number) {
      return channel.Call(archive::ReadSegment{number}, 5min);
    };
    NEAP_CO_TRY(co_await archive::Replay(replica->context().engines, request.id,
                                         replica->record().settings, {segments, read}, image,
                                         files));
    co_return SeedOf(std::move(image), std::move(files));
  };
  NEAP_CO_TRY(co_await replica->Plant(copy()));
  co_return rpc::Done{};
}

}  // namespace neap::host
