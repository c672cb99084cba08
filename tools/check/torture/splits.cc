#include "torture/splits.h"

#include <algorithm>
#include <array>

#include "admin/backup.h"
#include "admin/erasing.h"
#include "admin/proof.h"
#include "admin/splitting.h"
#include "admin/whole_view.h"
#include "base/rare.h"
#include "catalog/splits.h"
#include "torture/waiters.h"

namespace neap::torture {
namespace {

constexpr double kShare = 0.4;  // Of the trials.
constexpr std::size_t kMostPartitions = 7;
constexpr const char* kCopy = "growing-copy";
constexpr Duration kPatience = 6s;
constexpr Duration kPause = 500ms;
constexpr Duration kFinishWithin = 60s;

// Every third is a hash that is too large for its head.
constexpr int kKeepsakes = 24;
constexpr std::size_t kFillerBytes = 3200;

std::string Keepsake(int number) { return fmt::format("keepsake{:02}", number); }

Task<Result<redis::Reply>> Call(redis::Client& client, std::vector<std::string> command) {
  client.Send(std::vector<std::string_view>(command.begin(), command.end()));
  NEAP_CO_LET(redis::Reply reply, co_await client.Receive(kPatience));
  if (reply.kind == redis::Reply::Kind::kError) co_return admin::NotYet("{}", reply.text);
  co_return reply;
}

template <class... Words>
Task<Result<redis::Reply>> Call(redis::Client& client, const char* name, Words... words) {
  return Call(client, std::vector<std::string>{name, std::move(words)...});
}

Task<Result<std::vector<admin::DatabaseView>>> ShowProved(admin::Cluster& cluster) {
  NEAP_CO_LET(auto views, co_await admin::SurveyPartitions(cluster, Splits::kName));
  co_return co_await admin::Prove(cluster, std::move(views));
}

}  // namespace

Splits::Splits(Cluster& cluster, Operator& colleague, Markers& markers)
    : cluster_(cluster),
      colleague_(colleague),
      markers_(markers),
      workload_(runtime_, cluster.outside().network(),
                {.hosts = cluster.ClientAddresses(),
                 .tenants = {static_cast<const audit::Tenant&>(tenant_)},
                 .clients = 4,
                 .chasers = 6,
                 .collectors = 0,
                 .keys = 60,
                 .think = cluster.setup().storm / 150}) {}

void Splits::Start() {
  chosen_ = runtime_.random().Chance(kShare);
  if (chosen_) scope_.Spawn(Live());
}

void Splits::Stop() {
  scope_.Cancel();
  workload_.Stop();
  pipeliners_.Stop();
}

Task<> Splits::Live() {
  while (!co_await Create()) co_await io::Sleep(runtime_, kPause);
  while (!co_await Fill()) co_await io::Sleep(runtime_, kPause);
  filled_ = true;
  workload_.Start();
  pipeliners_.Start();
  for (int planters = 0; planters < 3; ++planters) markers_.Start(tenant_);
  using Chore = Task<Result<>> (Splits::*)();
  constexpr std::array<Chore, 5> kChores = {&Splits::Inspect, &Splits::Inspect, &Splits::Inspect,
                                            &Splits::Purge, &Splits::Copy};
  for (Random& random = runtime_.random();;) {
    co_await io::Sleep(runtime_, random.Between(0s, 3s));
    std::ignore = co_await (this->*kChores[random.Below(kChores.size())])();
  }
}

Task<Result<>> Splits::Create() {
  const admin::CreateRequest request{.names = {kName},
                                     .families = {"first", "second", "flushed", "keepsakes"},
                                     .password = tenant_.password,
                                     .if_not_exists = true};
  std::vector<admin::Created> created;
  NEAP_CO_TRY(co_await desk_.Insist("db create growing", [&](Session& session) {
    return admin::CreateDatabases(session, request, created);
  }));
  tenant_.id = created.back().record.id;
  colleague_.Keep(kName, true);
  for (std::uint32_t number = 0; number < kMostPartitions; ++number)
    markers_.NotePartition(catalog::PartitionId(tenant_.id, number), tenant_.id);
  co_return {};
}

Task<Result<>> Splits::Fill() {
  redis::Client client(runtime_, cluster_.outside().network(), AnyHost());
  NEAP_CO_TRY(co_await LogIn(client, kName));
  const std::string filler(kFillerBytes, '.');
  for (int number = 0; number < kKeepsakes; ++number) {
    const std::string key = Keepsake(number);
    if (number % 3 == 0) {
      NEAP_CO_TRY(co_await Call(client, "HSET", key, "name", key, "filler", filler));
    } else {
      NEAP_CO_TRY(co_await Call(client, "SET", key, key));
    }
  }
  co_return {};
}

void Splits::BeginOne() {
  Random& random = runtime_.random();
  const std::size_t before = Count();
  if (!filled_ || before >= kMostPartitions || cluster_.format < Format::kV6 || random.Chance(0.4))
    return;
  scope_.Spawn(Split());
  sim::World& world = cluster_.world();
  auto seen = world.consensus().revision();
  const auto begun = [&] {
    const auto revision = world.consensus().revision();
    return std::exchange(seen, revision) != revision && Count() > before;
  };
  if (!world.RunUntil(begun, kPause)) return;
  Rare<"torture: a fault was aimed at a split">();
  scope_.Spawn([](Task<Result<>> look) -> Task<> { std::ignore = co_await look; }(Inspect()));
  world.RunFor(random.Between(0ms, 150ms));
}

Task<> Splits::Split() {
  const admin::PartitionsChange change{
      .count = std::min(Count() + 1 + runtime_.random().Below(2), kMostPartitions)};
  std::ignore = co_await desk_.Run("db set growing --partitions", [&](Session& session) {
    return admin::ChangePartitions(session, kName, change);
  });
}

Task<Result<>> Splits::SplitBesideWaiters() {
  if (Count() >= kMostPartitions || cluster_.setup().first_format < Format::kV7) co_return {};
  Waiters waiters(cluster_, kName, tenant_.password);
  if (!co_await waiters.Block()) co_return {};
  const auto push = [&]() -> Task<> {
    for (const Uptime end = runtime_.Now() + kPatience; !IsCeding() && runtime_.Now() < end;)
      co_await io::Sleep(runtime_, 2ms);
    if (const Result<> pushed = co_await waiters.Push();
        !pushed && pushed.error().kind == ErrorKind::kDamaged)
      Note(pushed);
  };
  Scope pushing;
  pushing.Spawn(push());
  co_await Split();
  while (!pushing.empty()) co_await io::Sleep(runtime_, kPause);
  co_return co_await AwaitRecords();
}

Task<Result<>> Splits::Purge() {
  const Instant asked = cluster_.world().WallTime();
  NEAP_CO_LET(const auto views, co_await desk_.Run("db show growing", ShowProved));
  catalog::Database all = views.front().record;
  const auto excuse = [&all](const catalog::Database& record) {
    all.removed.insert(all.removed.end(), record.removed.begin(), record.removed.end());
  };
  for (const admin::DatabaseView& view : views) excuse(view.record);
  Note(markers_.CheckClaim(all, Wholes(views).front().PurgedThrough(),
                           "a split database's purged_through claims too much", asked));
  if (runtime_.random().Chance(0.5)) co_return {};

  NEAP_CO_LET(const admin::Purge purge,
              co_await desk_.Run("db purge --wait growing", [](Session& session) {
                return admin::PurgeDatabase(session, kName, true);
              }));
  for (const catalog::Database& record : purge.Records()) excuse(record);
  Note(markers_.CheckClaim(all, asked, "db purge --wait left a half of a split", asked));
  Note(markers_.CheckEveryCopy(tenant_.id, purge.elsewhere, asked));
  co_return {};
}

Task<Result<>> Splits::MakeCopy() {
  if (runtime_.random().Chance(0.5)) {
    NEAP_CO_TRY(co_await desk_.Insist("db clone growing", [](Session& session) {
      return admin::CloneDatabase(session, kName, kCopy);
    }));
    co_return {};
  }
  auto& folder = colleague_.NewFolder();
  const auto agree = [](std::string_view) { return Result<>(); };
  NEAP_CO_TRY(co_await desk_.Insist("db backup growing", [&](Session& session) {
    return admin::BackUp(session, kName, folder, "a folder", agree);
  }));
  NEAP_CO_TRY(co_await desk_.Insist("db restore growing-copy", [&](Session& session) {
    return admin::Restore(session, kCopy, folder, tenant_.password);
  }));
  co_return {};
}

Task<Result<>> Splits::Copy() {
  if (Count() < 2 || std::exchange(cloned_, true)) co_return {};
  markers_.OnCopyBegun();
  // It has its source's files, with whatever those have yet to purge.
  markers_.OnRestoreOfThePast(kCopy);
  for (std::uint32_t number = 1; number < kMostPartitions; ++number)
    markers_.OnRestoreOfThePast(catalog::PartitionName(kCopy, number));
  const Uptime began = runtime_.Now();
  NEAP_CO_TRY(co_await MakeCopy());
  colleague_.Keep(kCopy, true);
  const audit::Workload::Copy copy{kCopy, began, runtime_.Now()};
  NEAP_CO_TRY(co_await workload_.ReadCopy(tenant_, copy, kFinishWithin));
  Rare<"torture: a split database was copied">();
  NEAP_CO_TRY(co_await Inspect(kCopy));
  co_return co_await Drop(kCopy);
}

Task<Result<>> Splits::Inspect(std::string name) {
  redis::Client client(runtime_, cluster_.outside().network(), AnyHost());
  NEAP_CO_TRY(co_await LogIn(client, name));
  const auto expect = [&](bool holds, std::string_view what) {
    if (!holds) Note(Fail(ErrorKind::kDamaged, "{} is wrong after a split\nin {}", what, name));
  };
  NEAP_CO_LET(const redis::Reply size, co_await Call(client, "DBSIZE"));
  expect(size.integer == kKeepsakes, "DBSIZE");
  NEAP_CO_LET(const redis::Reply info, co_await Call(client, "INFO", "all"));
  const auto has = [&](const std::string& text) {
    return info.text.find(text) != std::string::npos;
  };
  const std::string line = fmt::format("db3:keys={}", kKeepsakes);
  // A primary that has not heard of format 6 tells no expiries.
  expect(has(line + ",expires=0,") || has(line + "\r"), "INFO keyspace");
  expect(has("cmdstat_dbsize:"), "INFO commandstats");
  NEAP_CO_LET(const redis::Reply keys, co_await Call(client, "KEYS", "*"));
  expect(keys.items.size() == kKeepsakes, "KEYS");
  std::set<std::string> scanned;
  for (std::string cursor; cursor != "0";) {
    if (cursor.empty()) cursor = "0";
    NEAP_CO_LET(const redis::Reply page, co_await Call(client, "SCAN", cursor, "COUNT", "3"));
    cursor = page.items[0].text;
    for (const redis::Reply& key : page.items[1].items) scanned.insert(key.text);
  }
  expect(scanned.size() == kKeepsakes, "SCAN");
  for (int number = 0; number < kKeepsakes; ++number) {
    const std::string key = Keepsake(number);
    Task<Result<redis::Reply>> read =
        number % 3 == 0 ? Call(client, "HGET", key, "name") : Call(client, "GET", key);
    NEAP_CO_LET(const redis::Reply value, co_await std::move(read));
    expect(value.text == key, "a value");
  }
  co_return {};
}

Result<> Splits::CheckRecords() const {
  NEAP_LET(const catalog::Database first, cluster_.Record(tenant_.id));
  const catalog::Partitioning map = first.partitioning.value_or(catalog::Partitioning{});
  if (map.slots.size() < map.wanted)
    return Fail(ErrorKind::kDamaged, "a split never began\n{} of {}", map.slots.size(), map.wanted);
  for (std::uint32_t number = 0; number < map.slots.size(); ++number) {
    NEAP_LET(const catalog::Database record,
             cluster_.Record(catalog::PartitionId(tenant_.id, number)));
    if (IsSplittingOff(record) || record.settings.first_slots != map.slots[number])
      return Fail(ErrorKind::kDamaged, "a split never ended\n{}", record.name);
    for (const NodeName& host : record.config.in_sync) {
      const replication::Replica* const replica = cluster_.Host(host).Find(record.id);
      if (replica != nullptr && replica->store().history().manifest().cession)
        return Fail(ErrorKind::kDamaged, "a cession never ended\n{} on {}", record.name, host);
    }
  }
  return {};
}

Task<Result<>> Splits::AwaitRecords() {
  const Uptime deadline = runtime_.Now() + kFinishWithin;
  while (!CheckRecords() && runtime_.Now() < deadline) co_await io::Sleep(runtime_, kPause);
  co_return CheckRecords();
}

bool Splits::IsCeding() const {
  for (std::uint32_t number = 0; number < kMostPartitions; ++number) {
    for (const Node* host : cluster_.hosts()) {
      const replication::Replica* const replica =
          host->Find(catalog::PartitionId(tenant_.id, number));
      if (replica != nullptr && replica->primary() != nullptr &&
          replica->store().history().manifest().cession)
        return true;
    }
  }
  return false;
}

Task<Result<>> Splits::CheckFinished() {
  NEAP_CO_TRY(pipeliners_.Check());
  if (cloned_) NEAP_CO_TRY(co_await Drop(kCopy));
  if (!filled_) co_return co_await Drop();
  const Uptime deadline = runtime_.Now() + kFinishWithin;
  NEAP_CO_TRY(co_await AwaitRecords());
  NEAP_CO_TRY(co_await workload_.ReadBack(kFinishWithin));
  while (!co_await Inspect() && runtime_.Now() < deadline) co_await io::Sleep(runtime_, kPause);
  NEAP_CO_TRY(co_await Inspect());
  co_return co_await SplitBesideWaiters();
}

Task<Result<>> Splits::Drop() {
  if (!std::exchange(chosen_, false)) co_return {};
  cloned_ = false;
  // Every slice has been rewritten by now.
  if (std::exchange(filled_, false)) {
    NEAP_CO_TRY(co_await workload_.ReadBack(kFinishWithin));
    NEAP_CO_TRY(co_await Inspect());
  }
  co_return co_await Drop(kName);
}

Task<Result<>> Splits::Drop(std::string name) {
  colleague_.Keep(name, false);
  const auto live = [&](const catalog::Database& record) {
    return !record.dropped && catalog::WholeName(record.name) == name;
  };
  if (std::ranges::none_of(cluster_.Records(), live)) co_return {};
  co_return co_await desk_.Insist("db drop " + name, [&](Session& session) -> Task<Result<>> {
    NEAP_CO_LET(admin::Partitions all, co_await admin::FindLatestPartitions(session, name));
    NEAP_CO_TRY(co_await admin::DropPartitions(session, std::move(all)));
    co_return {};
  });
}

std::size_t Splits::Count() const {
  const Result<catalog::Database> first = cluster_.Record(tenant_.id);
  return first && first->partitioning ? first->partitioning->slots.size() : 1;
}

Task<Result<>> Splits::LogIn(redis::Client& client, std::string name) const {
  NEAP_CO_TRY(co_await client.LogIn(name, tenant_.password, kPatience));
  NEAP_CO_TRY(co_await Call(client, "SELECT", "3"));
  co_return {};
}

Address Splits::AnyHost() const {
  const Node* host = &cluster_.AnyHost();
  while (host->destroyed) host = &cluster_.AnyHost();
  return host->record.client;
}

void Splits::Note(Result<> result) {
  if (verdict_) verdict_ = std::move(result);
}

}  // namespace neap::torture
