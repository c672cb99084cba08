#include "torture/operator.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "admin/backup.h"
#include "admin/creating.h"
#include "admin/erasing.h"
#include "admin/placing.h"
#include "admin/proof.h"
#include "admin/rdb_export.h"
#include "admin/rdb_import.h"
#include "admin/recovery.h"
#include "admin/replica_count.h"
#include "admin/salvage.h"
#include "admin/set_aside.h"
#include "admin/usage.h"
#include "base/rare.h"
#include "catalog/layout.h"
#include "catalog/splits.h"

namespace neap::torture {
namespace {

using replication::Standing;

constexpr int kMostCopies = 3;
constexpr int kMostAddedFamilies = 4;
constexpr std::size_t kMostReplicas = 5;

std::optional<Standing> StandingOf(const Node& node, DbId id) {
  if (node.destroyed) return Standing::kUnsound;
  const replication::Replica* replica = node.Find(id);
  if (replica == nullptr || !replica->confirmed()) return std::nullopt;
  return replica->store().standing();
}

constexpr int kRepeats = 6;
constexpr Duration kRepeatGap = 1s;

Task<Result<catalog::Database>> GiveUp(io::Runtime& runtime) {
  co_await io::Sleep(runtime, kRepeatGap);
  co_return Fail(ErrorKind::kUnknown, "the operator stopped watching");
}

// A workload may delete most of its few keys between two backups.
Result<> Agree(std::string_view /*action*/) { return {}; }

}  // namespace

Operator::Operator(Cluster& cluster, audit::Workload& workload, Markers& markers)
    : cluster_(cluster),
      workload_(workload),
      markers_(markers),
      machine_(cluster.outside()),
      random_(cluster.world().random()) {
  for (const Chore chore :
       {&Operator::Move, &Operator::Drain, &Operator::Purge, &Operator::Show,
        &Operator::ChangeSettings, &Operator::PausePool, &Operator::Clone,
        &Operator::BackUpAndRestore, &Operator::PurgeAgainAndAgain, &Operator::PassTheRoleRound,
        &Operator::AddFamily, &Operator::Salvage, &Operator::ChangeReplicas,
        &Operator::ExportAndImport, &Operator::Bill}) {
    if (random_.Chance(cluster.setup().chore_share)) repertoire_.push_back(chore);
  }
}

void Operator::Start() {
  scope_.Spawn(WatchCatalog());
  for (int i = 0; i < 2 && !repertoire_.empty(); ++i) scope_.Spawn(Work());
}

void Operator::Note(Result<> result) {
  if (verdict_) verdict_ = std::move(result);
}

Task<> Operator::Work() {
  const std::vector<Tenant>& tenants = cluster_.tenants();
  while (true) {
    co_await io::Sleep(machine_.runtime(), random_.Between(0s, cluster_.setup().storm / 4));
    const Chore chore = repertoire_[random_.Below(repertoire_.size())];
    (void)co_await std::invoke(chore, this, tenants[random_.Below(tenants.size())]);
  }
}

Task<> Operator::WatchCatalog() {
  while (true) {
    co_await io::Sleep(machine_.runtime(), random_.Between(0s, 5s));
    (void)co_await RebuildCatalog();
  }
}

Task<Result<>> Operator::RebuildCatalog() {
  if (!cluster_.catalog_lost) co_return {};
  const int losses = cluster_.catalog_losses;
  NEAP_CO_LET(const admin::Rebuilt rebuilt,
              co_await desk_.Run("catalog rebuild", [](Session& session) {
                return admin::RebuildCatalog(session, false);
              }));
  for (const Tenant& tenant : cluster_.tenants()) NEAP_CO_TRY(cluster_.Record(tenant.id));
  // This operator knows that it has not dropped what was being rewound.
  for (const admin::Rebuilt::Frozen& frozen : rebuilt.frozen) {
    if (frozen.remedy != admin::Rebuilt::Frozen::Remedy::kReviveOrDrop ||
        frozen.why.find("Reviving it finishes the rewind") == std::string::npos)
      continue;
    NEAP_CO_TRY(co_await desk_.Run("catalog rebuild --revive", [&](Session& session) {
      return admin::RebuildCatalog(session, true, {.revive = {frozen.name}});
    }));
    co_return admin::NotYet("a rewind was in doubt");
  }
  // What is still frozen may be a dropped copy that only a host that missed the drop remembers.
  for (const admin::Rebuilt::Frozen& frozen : rebuilt.frozen) {
    if (kept_.contains(std::string(catalog::WholeName(frozen.name))))
      co_return admin::NotYet("frozen: {}", frozen.why);
  }
  for (const admin::Rebuilt::Frozen& frozen : rebuilt.frozen) {
    if (losses != cluster_.catalog_losses) break;
    doomed_.insert(frozen.name);
    NEAP_CO_TRY(co_await desk_.Run("catalog rebuild --accept-loss", [](Session& session) {
      return admin::RebuildCatalog(session, true);
    }));
    NEAP_CO_TRY(co_await DropSetAside(frozen.name));
  }
  if (losses != cluster_.catalog_losses) co_return admin::NotYet("it was lost again");
  if (!rebuilt.unheard.empty()) co_return admin::NotYet("{} was not heard", rebuilt.unheard[0]);
  // It knows only of the databases on the hosts that answered.
  for (const Node* host : cluster_.hosts()) {
    if (host->host == nullptr ||
        !cluster_.world().consensus().Get(catalog::layout::NodeKey(host->name())))
      co_return admin::NotYet("{} was out of reach", host->name());
    for (const auto& [id, replica] : host->replicas()) {
      if (replica->store().member()) NEAP_CO_TRY(cluster_.Record(id));
    }
  }
  Rare<"torture: the catalog was rebuilt">();
  cluster_.catalog_lost = false;
  co_return {};
}

namespace {

Task<Result<>> DropAllSetAside(admin::Cluster& session, std::string name) {
  const auto found = co_await admin::FindSetAside(session, name);
  if (!found && found.error().kind == ErrorKind::kNotFound) co_return {};
  NEAP_CO_TRY(found);
  for (const admin::DatabaseView& view : *found) {
    NEAP_CO_TRY(co_await admin::DropSetAside(session, view.record));
    Rare<"torture: a database that was set aside was dropped">();
  }
  co_return {};
}

// One partition is refused while the others live, and the error says to drop those first.
Task<Result<>> DropAsAdvised(admin::Cluster& session, std::string name) {
  const Result<> dropped = co_await DropAllSetAside(session, name);
  if (dropped || !dropped.error().message.starts_with("other partitions")) co_return dropped;
  NEAP_CO_LET(const admin::Partitions live, co_await admin::FindLatestPartitions(session, name));
  NEAP_CO_TRY(co_await admin::DropPartitions(session, live));
  co_return co_await DropAllSetAside(session, name);
}

}  // namespace

// What even an override leaves out of the catalog is there because another has its name.
Task<Result<>> Operator::DropSetAside(std::string name) {
  co_return co_await desk_.Run("db drop --set-aside " + name,
                               [&](Session& session) { return DropAsAdvised(session, name); });
}

Task<Result<>> Operator::Move(const Tenant& tenant) {
  const NodeName& host = cluster_.AnyHost().name();
  NEAP_CO_TRY(co_await desk_.Run(
      fmt::format("db move {} --to {}", tenant.name, host),
      [&](Session& session) { return admin::MoveDatabase(session, tenant.name, host); }));
  Rare<"torture: a database was moved">();
  co_return {};
}

Task<Result<>> Operator::Drain(const Tenant&) {
  const NodeName& host = cluster_.AnyHost().name();
  if (co_await desk_.Run("host drain " + host,
                         [&](Session& session) { return admin::Drain(session, host); })) {
    Rare<"torture: a host was drained">();
  }
  co_return co_await desk_.Run("host undrain " + host,
                               [&](Session& session) { return admin::Undrain(session, host); });
}

Task<Result<>> Operator::Purge(const Tenant& tenant) {
  const Instant asked = cluster_.world().WallTime();
  NEAP_CO_LET(const admin::Purge purge,
              co_await desk_.Run("db purge --wait " + tenant.name, [&](Session& session) {
                return admin::PurgeDatabase(session, tenant.name, true);
              }));
  Rare<"torture: a database was purged">();
  Note(markers_.CheckClaim(purge.view.record, asked, "db purge --wait returned too soon", asked));
  Note(markers_.CheckEveryCopy(purge.view.record.id, purge.elsewhere, asked));
  co_return {};
}

// Each request comes before the last is done.
Task<Result<>> Operator::PurgeAgainAndAgain(const Tenant& tenant) {
  for (int i = 0; i < kRepeats; ++i) {
    NEAP_CO_TRY(co_await desk_.Run("db purge " + tenant.name, [&](Session& session) {
      return admin::PurgeDatabase(session, tenant.name, false);
    }));
    co_await io::Sleep(machine_.runtime(), random_.Between(0s, kRepeatGap));
  }
  co_return {};
}

// Likewise with handovers, so that some come in the middle of a job.
Task<Result<>> Operator::PassTheRoleRound(const Tenant& tenant) {
  for (int i = 0; i < kRepeats; ++i) {
    NEAP_CO_LET(const catalog::Database record, cluster_.Record(tenant.id));
    const NodeName heir = record.wanted.back();
    const auto move = [&](Session& session) {
      return WhenEither(admin::MoveDatabase(session, tenant.name, heir), GiveUp(session.runtime()));
    };
    (void)co_await desk_.Run(fmt::format("db move {} --to {}", tenant.name, heir), move);
  }
  co_return {};
}

Task<Result<>> Operator::Show(const Tenant& tenant) {
  const Instant asked = cluster_.world().WallTime();
  NEAP_CO_LET(admin::DatabaseView view,
              co_await desk_.Run("db show " + tenant.name, [&](Session& session) {
                return admin::SurveyDatabase(session, tenant.name);
              }));
  NEAP_CO_LET(view, co_await desk_.Run("db show, asking again",
                                       [&](Session& session) -> Task<Result<admin::DatabaseView>> {
                                         co_return co_await admin::Prove(session, view);
                                       }));
  Note(markers_.CheckFigure(view.record, view.PurgedThrough(), asked));
  co_return {};
}

Task<Result<>> Operator::Bill(const Tenant& tenant) {
  NEAP_CO_TRY(
      co_await desk_.Run("top", [](Session& session) { return admin::WatchTop(session, 1s, 5); }));
  NEAP_CO_LET(const admin::FleetUsage usage, co_await desk_.Run("usage", [](Session& session) {
    return admin::SumUsage(session, 0, UINT64_MAX);
  }));
  for (const host::UsageRow& row : usage.rows) {
    if (row.id != tenant.id) continue;
    Rare<"torture: a tenant was billed">();
    if (row.name != tenant.name)
      Note(Fail(ErrorKind::kDamaged, "{} was billed for what {} used", row.name, tenant.name));
  }
  co_return {};
}

Task<Result<>> Operator::ChangeSettings(const Tenant& tenant) {
  const engine::Settings& first = cluster_.setup().cluster.defaults;
  const admin::SettingsChange change{
      .interval = first.interval / (1 + random_.Below(3)),
      .slice_bytes = std::max(4 * kKiB, (first.slice_bytes / 4) << random_.Below(5)),
      .compression = static_cast<Compression>(random_.Below(3))};
  NEAP_CO_TRY(co_await desk_.Run("db set " + tenant.name, [&](Session& session) {
    return admin::ChangeDatabase(session, tenant.name, {change});
  }));
  co_return {};
}

// TidyUp puts the number back.
Task<Result<>> Operator::ChangeReplicas(const Tenant& tenant) {
  const std::size_t most = std::min<std::size_t>(cluster_.hosts().size(), kMostReplicas);
  const auto replicas =
      static_cast<std::uint32_t>(catalog::kLeastReplicas + random_.Below(most - 1));
  asked_for_two_ |= replicas == 2;
  NEAP_CO_TRY(co_await desk_.Run(
      fmt::format("db set {} --replicas {}", tenant.name, replicas), [&](Session& session) {
        return admin::ChangeDatabase(session, tenant.name, {.replicas = replicas});
      }));
  Rare<"torture: a database was given another number of replicas">();
  co_return {};
}

// The command would wait for any destroyed host, which can be removed only after this.
Task<Result<>> Operator::PutReplicasBack(DbId id) {
  const std::size_t usual = cluster_.setup().cluster.replicas;
  NEAP_CO_LET(const catalog::Database record, cluster_.Record(id));
  if (record.dropped || record.wanted.size() == usual) co_return {};
  co_return co_await desk_.Insist(
      "db set --replicas, without its wait", [&](Session& session) -> Task<Result<>> {
        admin::ReplicaCounter counter(session);
        co_await counter.ConsultHosts();
        NEAP_CO_TRY(co_await session.Update(
            id, [&](catalog::Database& latest) { return counter.Set(latest, usual); }));
        co_return {};
      });
}

// It may come in the middle of a clone or a backup, whose settings must then have it.
Task<Result<>> Operator::AddFamily(const Tenant& tenant) {
  const std::string name = fmt::format("added{}", random_.Below(kMostAddedFamilies));
  NEAP_CO_TRY(co_await desk_.Run(
      fmt::format("db set {} --add-family {}", tenant.name, name), [&](Session& session) {
        return admin::ChangeDatabase(session, tenant.name, {.add_families = {name}});
      }));
  Rare<"torture: a family was added">();
  co_return {};
}

// Some replica always has each file, however many reads fail. So this must give up nothing.
Task<Result<>> Operator::Salvage(const Tenant& tenant) {
  cluster_.salvaged_until[tenant.name] = Duration::max();
  NEAP_CO_LET(const engine::Salvaged salvaged,
              co_await desk_.Run("db salvage " + tenant.name,
                                 [&](Session& session) -> Task<Result<engine::Salvaged>> {
                                   NEAP_CO_LET(std::vector<FileId> lost,
                                               co_await admin::FindLostFiles(session, tenant.name));
                                   co_return co_await admin::SalvageFiles(session, tenant.name,
                                                                          lost);
                                 }));
  cluster_.salvaged_until[tenant.name] = cluster_.world().elapsed();
  Rare<"torture: a database was salvaged">();
  if (salvaged.lost_bytes > 0) {
    Note(Fail(ErrorKind::kDamaged, "db salvage gave up a part of {}", tenant.name));
  }
  co_return {};
}

Task<Result<>> Operator::PausePool(const Tenant&) {
  pausing_ = true;
  NEAP_CO_TRY(co_await SetPoolPaused(true));
  co_await io::Sleep(machine_.runtime(), random_.Between(0s, 10s));
  co_return co_await SetPoolPaused(false);
}

Task<Result<>> Operator::SetPoolPaused(bool paused) {
  if (cluster_.catalog_lost) co_return admin::NotYet("the catalog is lost");
  NEAP_CO_TRY(co_await desk_.Run(paused ? "pool pause" : "pool resume", [&](Session& session) {
    return session.catalog().SetPoolPaused(paused);
  }));
  co_return {};
}

Task<Result<>> Operator::Clone(const Tenant& tenant) {
  if (copies_ == kMostCopies) co_return {};
  const std::string name = fmt::format("copy{}", copies_++);
  markers_.OnCopyBegun();
  const Uptime first_began = machine_.runtime().Now();
  Uptime began;
  NEAP_CO_LET(admin::Created copy,
              co_await desk_.Insist(fmt::format("db clone {} {}", tenant.name, name),
                                    [&](Session& session) {
                                      began = machine_.runtime().Now();
                                      return admin::CloneDatabase(session, tenant.name, name);
                                    }));
  Rare<"torture: a database was cloned">();
  // A repeat that succeeds promises as much as a first run. Otherwise it says that the copy
  // existed.
  if (copy.existed) began = first_began;
  co_return co_await Examine(tenant, std::move(copy.record), began, machine_.runtime().Now());
}

Task<Result<>> Operator::BackUpAndRestore(const Tenant& tenant) {
  if (copies_ == kMostCopies) co_return {};
  const std::string name = fmt::format("copy{}", copies_++);
  markers_.OnCopyBegun();
  io::Disk& folder = NewFolder();
  Uptime began;
  do {
    began = machine_.runtime().Now();
    NEAP_CO_TRY(co_await desk_.Insist("db backup " + tenant.name, [&](Session& session) {
      return admin::BackUp(session, tenant.name, folder, "a folder", Agree);
    }));
  } while (random_.Chance(0.3));
  const Uptime ended = machine_.runtime().Now();
  NEAP_CO_LET(admin::Restored restored,
              co_await desk_.Insist("db restore " + name, [&](Session& session) {
                return admin::Restore(session, name, folder, tenant.password);
              }));
  Rare<"torture: a backup was restored">();
  co_return co_await Examine(tenant, std::move(restored.copy.record), began, ended);
}

Task<Result<>> Operator::ExportAndImport(const Tenant& tenant) {
  if (copies_ == kMostCopies) co_return {};
  admin::ImportRequest request{.name = fmt::format("copy{}", copies_++),
                               .password = tenant.password,
                               .sort = {.batch_bytes = 16 * kKiB}};
  markers_.OnCopyBegun();
  std::string file;
  const auto append = [&file](std::string_view bytes) {
    file += bytes;
    return Result<>();
  };
  const Uptime began = machine_.runtime().Now();
  const auto scratch = std::make_shared<transfer::MemoryScratch>();
  NEAP_CO_TRY(co_await desk_.Insist("db export " + tenant.name, [&](Session& session) {
    file.clear();
    return admin::ExportRdb(session, tenant.name, {"a file", append}, *scratch);
  }));
  const Uptime ended = machine_.runtime().Now();
  NEAP_CO_LET(const catalog::Database original, cluster_.Record(tenant.id));
  request.families = original.settings.families;
  const rdb::Source source = [bytes = Bytes(file), given = false]() mutable {
    return Result<std::string_view>(std::exchange(given, true) ? "" : bytes.view());
  };
  NEAP_CO_LET(admin::Imported imported,
              co_await desk_.Insist("db import " + request.name, [&](Session& session) {
                return admin::ImportRdb(session, request, source, scratch);
              }));
  Rare<"torture: an export was imported">();
  co_return co_await Examine(tenant, std::move(imported.copy.record), began, ended);
}

Task<Result<>> Operator::Examine(const Tenant& source, catalog::Database copy, Uptime from,
                                 Uptime to) {
  kept_.insert(copy.name);
  NEAP_CO_TRY(co_await workload_.ReadCopy(source, {copy.name, from, to}, Desk::kPatience));
  if (random_.Chance(0.5)) co_return {};
  kept_.erase(copy.name);
  NEAP_CO_TRY(co_await desk_.Run("db drop " + copy.name, [&](Session& session) {
    return admin::DropDatabase(session, copy.id);
  }));
  Rare<"torture: a database was dropped">();
  co_return {};
}

void Operator::BackUpSlowly() {
  auto& folder = NewFolder();
  folder.conditions().latency = folder.conditions().sync_latency = {0s, random_.Between(1s, 10s)};
  const Tenant& tenant = cluster_.tenants()[random_.Below(cluster_.tenants().size())];
  scope_.Spawn([](Operator& self, std::string name, io::Disk& to) -> Task<> {
    const auto back_up = [&](Session& session) {
      return admin::BackUp(session, name, to, "a folder", Agree);
    };
    for (;; co_await io::Sleep(self.machine_.runtime(), kRepeatGap)) {
      (void)co_await self.desk_.Run("db backup " + name, back_up);
    }
  }(*this, tenant.name, folder));
}

Task<Result<>> Operator::TidyUp() {
  for (int tries = 1; cluster_.catalog_lost; ++tries) {
    co_await io::Sleep(machine_.runtime(), 1s);
    const Result<> rebuilt = co_await RebuildCatalog();
    if (tries == Desk::kTries) NEAP_CO_TRY(rebuilt);
  }
  // A change that was cut off may still be on its way to the catalog.
  co_await io::Sleep(machine_.runtime(), cluster_.setup().chore_share > 0 ? 10s : 0s);
  NEAP_CO_TRY(co_await SetPoolPaused(false));
  pausing_ = false;
  for (const Node* host : cluster_.hosts()) {
    NEAP_CO_TRY(
        co_await desk_.Run("host undrain " + host->name(), [&](Session& session) -> Task<Result<>> {
          if (host->destroyed && host->removed) co_return {};
          co_return co_await admin::Undrain(session, host->name());
        }));
  }
  for (const catalog::Database& record : cluster_.Records()) {
    const bool doomed = doomed_.contains(std::string(catalog::WholeName(record.name)));
    if (record.dropped || !((record.origin && !ParentOf(record)) || doomed)) continue;
    NEAP_CO_TRY(co_await desk_.Run("db drop " + record.name, [&](Session& session) {
      return admin::DropDatabase(session, record.id);
    }));
  }
  for (const Tenant& tenant : cluster_.tenants()) NEAP_CO_TRY(co_await PutReplicasBack(tenant.id));
  // Partitions and copies have as many as their source had.
  for (const catalog::Database& record : cluster_.Records()) {
    const bool explained =
        asked_for_two_ || record.wanted.size() > cluster_.setup().cluster.replicas;
    if (!record.dropped && explained) NEAP_CO_TRY(co_await PutReplicasBack(record.id));
  }
  asked_for_two_ = false;
  for (const Node* host : cluster_.hosts()) {
    if (!host->destroyed) continue;
    NEAP_CO_TRY(co_await desk_.Insist("host remove " + host->name(),
                                      [&](Session& session) -> Task<Result<>> {
                                        if (!session.directory().Knows(host->name())) co_return {};
                                        co_return co_await admin::RemoveNode(session, host->name());
                                      }));
    Rare<"torture: a destroyed host was removed">();
  }
  co_return {};
}

void Operator::AcceptLossIfStuck(Node& victim) {
  for (const catalog::Database& record : cluster_.Records()) {
    std::vector<NodeName> others = record.config.in_sync;
    if (record.dropped || record.accept_loss_on || std::erase(others, victim.name()) == 0 ||
        others.size() != 1 ||
        StandingOf(cluster_.Host(others[0]), record.id) != Standing::kRestarted) {
      continue;
    }
    // Until an emptied folder is given up, its replicas count as away.
    const auto emptied = [](sim::Disk* disk) {
      return std::ranges::count(disk->Paths(), host::kLabelPath) == 0;
    };
    if (victim.Find(record.id) == nullptr || std::ranges::any_of(victim.disks(), emptied))
      victim.tended = true;
    if (StandingOf(victim, record.id) != Standing::kUnsound) continue;
    spdlog::info("OPERATOR db accept-loss {} --on {}", record.name, others[0]);
    catalog::Database next = record;
    next.accept_loss_on = others[0];
    (void)cluster_.world().Run(cluster_.catalog().Swap(record, next));
  }
}

}  // namespace neap::torture
