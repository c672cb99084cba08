#include "torture/archives.h"

#include <algorithm>

#include "admin/archive_proof.h"
#include "admin/archive_restore.h"
#include "admin/archiving.h"
#include "admin/erasing.h"
#include "archive/cipher.h"
#include "base/rare.h"
#include "catalog/partitions.h"

namespace neap::torture {
namespace {

constexpr double kShare = 0.4;         // Of the trials.
constexpr double kHarmfulShare = 0.3;  // Of those.
constexpr Duration kKeep = 10s;
constexpr int kMostCopies = 2;
// What docs/promises.md allows a restore's moment, and a time of erasure.
constexpr Duration kTimeError = 200ms;
constexpr Duration kCatchUpLimit = 30s;
constexpr std::string_view kKey = "thirty-two bytes that are no key";

bool IsDamaged(const sim::Bucket& bucket, const std::pair<const std::string, Bytes>& object) {
  return bucket.harmed.contains(object.first) &&
         !archive::Decrypt(kKey, object.first, object.second.view());
}

// One database's, by their whole names, but for reservations and what the store has spoilt.
std::map<std::string, Bytes> ObjectsOf(const sim::Bucket& bucket, DbId id) {
  const std::string folder = fmt::format("/{:016x}/", static_cast<std::uint64_t>(id));
  std::map<std::string, Bytes> objects;
  for (const auto& object : bucket.objects) {
    if (object.first.find(folder) != std::string::npos && !IsDamaged(bucket, object) &&
        object.second.size() != io::ObjectStore::kReservationBytes)
      objects.insert(object);
  }
  return objects;
}

}  // namespace

Archives::Archives(Cluster& cluster, audit::Workload& workload, Markers& markers,
                   Operator& colleague)
    : cluster_(cluster),
      workload_(workload),
      markers_(markers),
      runtime_(cluster.outside().runtime()),
      random_(cluster.world().random()),
      rewinds_(cluster, colleague),
      wanted_(random_.Chance(kShare)) {}

void Archives::Start() {
  if (!wanted_) return;
  const auto perhaps = [this](double chance) { return random_.Chance(0.4) ? chance : 0; };
  cluster_.store_conditions = {.latency = {1ms, random_.Chance(0.2) ? 100ms : 10ms},
                               .slow_down_chance = perhaps(0.1),
                               .lost_reply_chance = perhaps(0.005),
                               .late_request_chance = perhaps(0.005)};
  scope_.Spawn(Work());
  scope_.Spawn(DisturbStore());
  harms_ = random_.Chance(kHarmfulShare);
  harms_ ? scope_.Spawn(HarmObjects()) : watching_.Spawn(WatchBucket());
}

void Archives::Stop() {
  scope_.Cancel();
  rewinds_.Stop();
  sim::Bucket& bucket = cluster_.bucket;
  bucket.down = bucket.full = bucket.refuses_credentials = false;
  cluster_.MendStores();
}

void Archives::Note(Result<> result) {
  if (verdict_) verdict_ = std::move(result);
}

Task<> Archives::Work() {
  const admin::ArchiveChange change{catalog::ArchiveStore{"s3://bucket"}, std::string(kKey), kKeep,
                                    random_.Chance(0.5) ? 1s : 4s};
  const auto set = [&](Session& session) { return admin::SetArchive(session, change); };
  while (!co_await desk_.Run("archive set", set)) co_await io::Sleep(runtime_, 1s);
  rewinds_.Start([this] {
    if (harms_) HarmPresentOfRewound();
  });
  for (on_ = true;;) {
    co_await io::Sleep(runtime_, random_.Between(0s, cluster_.setup().storm / 4));
    const Tenant& tenant = cluster_.tenants()[random_.Below(cluster_.tenants().size())];
    if (copies_ < kMostCopies && random_.Chance(0.5)) {
      const Instant at = cluster_.world().WallTime() - random_.Between(0s, kKeep / 2);
      std::ignore = co_await Restore(tenant, at, false);
    } else {
      std::ignore = co_await (random_.Chance(0.2) ? Erase(tenant) : CheckClaim(tenant));
    }
  }
}

Task<> Archives::DisturbStore() {
  constexpr std::array kFaults = {&sim::Bucket::down, &sim::Bucket::full,
                                  &sim::Bucket::refuses_credentials};
  while (true) {
    co_await io::Sleep(runtime_, random_.Between(1s, 20s));
    bool& fault = cluster_.bucket.*kFaults[random_.Below(kFaults.size())];
    spdlog::warn("FAULT the object store fails");
    fault = true;
    co_await io::Sleep(runtime_, random_.Between(0s, 5s));
    fault = false;
  }
}

void Archives::Harm(const std::string& name) {
  spdlog::warn("FAULT the object store loses or damages {}", name);
  random_.Chance(0.5) ? cluster_.bucket.Lose(name) : cluster_.bucket.Damage(name);
}

// It spares what a rewind may have read back already, since nothing could then mend that.
Task<> Archives::HarmObjects() {
  while (true) {
    co_await io::Sleep(runtime_, random_.Between(0s, 3s));
    std::vector<std::string> names;
    for (const catalog::Database& record : cluster_.Records()) {
      if (record.dropped || (record.name.starts_with(Rewinds::kName) && rewinds_.rewinding()))
        continue;
      for (const auto& [name, bytes] : ObjectsOf(cluster_.bucket, record.id)) names.push_back(name);
    }
    if (!names.empty()) Harm(names[random_.Below(names.size())]);
  }
}

// Few objects are needed by a rewind's undo and not by its moment, so chance seldom hits one.
void Archives::HarmPresentOfRewound() {
  for (const catalog::Database& record : cluster_.Records()) {
    if (record.dropped || catalog::WholeName(record.name) != Rewinds::kName) continue;
    std::map<archive::SegmentName, std::string> segments;
    for (const auto& [name, bytes] : ObjectsOf(cluster_.bucket, record.id)) {
      const archive::Contents parsed = archive::Parse({{name.substr(name.rfind('/') + 1)}});
      if (!parsed.segments.empty()) segments[parsed.segments.front()] = name;
    }
    if (!segments.empty()) Harm(segments.rbegin()->second);
  }
}

Task<> Archives::WatchBucket() {
  while (true) {
    co_await io::Sleep(runtime_, 1s);
    for (const Tenant& tenant : cluster_.tenants()) Note(CheckNewestIsWhole(tenant));
  }
}

Result<> Archives::CheckNewestIsWhole(const Tenant& tenant) const {
  const std::map<std::string, Bytes> objects = ObjectsOf(cluster_.bucket, tenant.id);
  // A lost catalog may have had the operator begin a second archive.
  std::map<std::string, std::vector<io::ObjectStore::Object>> folders;
  for (const auto& [name, bytes] : objects) {
    const std::size_t start = name.rfind('/') + 1;
    folders[name.substr(0, start)].push_back({name.substr(start)});
  }
  for (const auto& [folder, listing] : folders) {
    const archive::Contents contents = archive::Parse(listing);
    if (contents.snapshots.empty()) continue;
    const std::string name = folder + ToString(contents.snapshots.back());
    NEAP_LET(const Bytes bytes, archive::Decrypt(kKey, name, objects.at(name).view()));
    NEAP_LET(const auto newest, Decode<archive::Snapshot>(bytes));
    const std::vector<FileInfo> files = engine::Files(newest.image.manifest);
    for (std::size_t i = 0; i < files.size(); ++i) {
      if (!objects.contains(folder + ToString(archive::PartName{newest.stamps[i], files[i].id})))
        return Fail(ErrorKind::kDamaged, "the newest snapshot lacks a file\n{}", name);
    }
  }
  return {};
}

Result<> Archives::CheckGone(const Tenant& tenant, Instant before, std::string_view claim) const {
  const std::vector<std::string> markers = markers_.DeletedBefore(tenant.id, before);
  // What is still on its way counts as there, unless its reservation has gone, which is for good.
  sim::Bucket bucket{.objects = cluster_.bucket.objects, .harmed = cluster_.bucket.harmed};
  for (const auto& [name, put] : cluster_.bucket.on_their_way) {
    if (cluster_.bucket.Takes(name, put)) bucket.objects[name] = put.bytes;
  }
  for (const auto& [name, object] : ObjectsOf(bucket, tenant.id)) {
    NEAP_LET(const Bytes bytes, archive::Decrypt(kKey, name, object.view()));
    for (const std::string& marker : markers) {
      if (bytes.view().find(marker) != std::string_view::npos)
        return Fail(ErrorKind::kDamaged, "{}\n{} has {}", claim, name, marker);
    }
  }
  if (!markers.empty()) Rare<"torture: markers had left the archive">();
  return {};
}

Task<Result<>> Archives::Restore(const Tenant& tenant, std::optional<Instant> at, bool is_present) {
  const admin::ArchiveRestore request{fmt::format("past{}", copies_++), tenant.name, at,
                                      tenant.password};
  const Uptime began = runtime_.Now();
  markers_.OnRestoreOfThePast(request.name);
  NEAP_CO_LET(const admin::Restored restored,
              co_await desk_.Run("db restore --from-archive " + tenant.name, [&](Session& session) {
                return admin::RestoreFromArchive(session, cluster_.StoresOf(cluster_.outside()),
                                                 request);
              }));
  Rare<"torture: a snapshot was restored from the archive">();
  if (at && (restored.moment > *at ||
             (!cluster_.clock_has_stepped && restored.moment < *at - kTimeError)))
    Note(Fail(ErrorKind::kDamaged, "a restore is not of the moment that was asked for"));
  const Uptime moment = runtime_.Now() - (cluster_.world().WallTime() - restored.moment);
  audit::Workload::Copy copy{request.name, moment - kTimeError, moment + kTimeError};
  if (cluster_.clock_has_stepped)
    copy = {request.name, runtime_.Now() - cluster_.world().elapsed(), runtime_.Now()};
  if (is_present) copy = {request.name, began, runtime_.Now()};
  NEAP_CO_TRY(co_await workload_.ReadCopy(tenant, copy, Desk::kPatience));
  NEAP_CO_TRY(co_await desk_.Run("db drop " + request.name, [&](Session& session) {
    return admin::DropDatabase(session, restored.copy.record.id);
  }));
  co_return {};
}

Task<Result<>> Archives::Erase(const Tenant& tenant) {
  const Instant asked = cluster_.world().WallTime();
  const auto erase = [&](Session& session) -> Task<Result<admin::Purge>> {
    NEAP_CO_LET(admin::Purge purge, co_await admin::PurgeDatabase(session, tenant.name, true,
                                                                  admin::InArchive::kErased));
    NEAP_CO_TRY(co_await admin::PurgeArchive(session, purge));
    co_return purge;
  };
  NEAP_CO_LET(const auto purge, co_await desk_.Run("db purge --archive " + tenant.name, erase));
  if (purge.elsewhere.unknown.empty())
    Note(CheckGone(tenant, asked, "db purge --archive returned too soon"));
  co_return {};
}

Task<Result<>> Archives::CheckClaim(const Tenant& tenant) {
  NEAP_CO_LET(const catalog::Database record, cluster_.Record(tenant.id));
  NEAP_CO_LET(const purge::Elsewhere elsewhere, co_await desk_.Run("purges", [&](Session& session) {
    return admin::LookElsewhere(session, record);
  }));
  for (const purge::Archived& archived : elsewhere.archived) {
    if (archived.id == tenant.id && elsewhere.unknown.empty())
      Note(CheckGone(tenant, archived.through - kTimeError, "too much is claimed of the archive"));
  }
  co_return {};
}

// The first run may find losses, and must mend them.
Task<Result<>> Archives::Verify(const Tenant& tenant) {
  const auto verify = [&](Session& session) { return admin::VerifyArchived(session, tenant.name); };
  NEAP_CO_TRY(co_await desk_.Run("db verify " + tenant.name, verify));
  NEAP_CO_LET(const auto problems, co_await desk_.Run("db verify " + tenant.name, verify));
  if (!problems.empty()) co_return admin::NotYet("the archive is not mended\n{}", problems.front());
  // Marks follow a mended partition by themselves, but not at once.
  NEAP_CO_TRY(co_await desk_.Run("catch up", [&](Session& session) -> Task<Result<Instant>> {
    co_return co_await session.Persevere([&] { return admin::ArchivePresent(session, tenant.id); });
  }));
  co_return {};
}

Task<Result<>> Archives::AwaitCaughtUp(const Tenant& tenant) {
  const Uptime began = runtime_.Now();
  NEAP_CO_LET(const catalog::Database record, cluster_.Record(tenant.id));
  co_return co_await desk_.Run("archive show", [&](Session& session) -> Task<Result<>> {
    NEAP_CO_LET(const auto settings, admin::RequireArchive(session.directory().settings()));
    for (;; co_await io::Sleep(runtime_, 500ms)) {
      const Duration waited = runtime_.Now() - began;
      const archive::Holding holding = (co_await admin::AskArchive(
          session, settings, {1, record}, admin::Evidence::kPrimariesWord))[tenant.id];
      if (holding.behind.value_or(Duration::max()) <= waited) co_return {};
      if (waited > kCatchUpLimit)
        co_return admin::NotYet("the archive does not catch up\n{}", holding.trouble);
    }
  });
}

Task<Result<>> Archives::Conclude() {
  if (!std::exchange(on_, false)) co_return {};
  const Tenant& tenant = cluster_.tenants()[random_.Below(cluster_.tenants().size())];
  NEAP_CO_TRY(co_await AwaitCaughtUp(tenant));
  // Before the erasure, which would replace every object.
  if (harms_ && runtime_.format() >= Format::kV7) {
    NEAP_CO_TRY(co_await Verify(tenant));
    NEAP_CO_TRY(co_await Restore(tenant, std::nullopt, true));
  }
  NEAP_CO_TRY(co_await CheckClaim(tenant));
  NEAP_CO_TRY(co_await Erase(tenant));
  co_return co_await Restore(tenant, std::nullopt, true);
}

}  // namespace neap::torture
