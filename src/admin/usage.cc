#include "admin/usage.h"

#include <fmt/ranges.h>

#include <numeric>

#include "admin/survey.h"
#include "admin/upgrade.h"
#include "base/version.h"
#include "catalog/partitions.h"
#include "host/reports/lineage.h"
#include "host/reports/sheet_index.h"
#include "host/reports/sheet_ring.h"
#include "host/reports/traffic.h"

namespace neap::admin {
namespace {

using host::SheetId;

// A sheet comes from the host's disk.
constexpr Duration kSheetCall = 10s;
constexpr Duration kHandOverCall = 1min;
constexpr Duration kLineageCall = 500ms;
constexpr std::size_t kSheetsAtOnce = 32;
// A tenant that is spread over many hosts may be the busiest of none.
constexpr std::uint32_t kSpareTenants = 100;

// A busy host may have watched for longer than it was asked to.
tenancy::Traffic Scaled(tenancy::Traffic traffic, double factor) {
  for (std::uint64_t* const count : {&traffic.requests, &traffic.received_bytes,
                                     &traffic.sent_bytes, &traffic.refusals, &traffic.work_ns})
    *count = std::llround(static_cast<double>(*count) * factor);
  return traffic;
}

// Of one sheet, the latest first.
using Copies = std::multimap<SheetId, NodeName, std::greater<>>;

std::string NameOf(host::Day day) {
  if (day == host::kLineageDay) return "the note of a rewind or a site's restore";
  return "some of the usage of the day from " + FormatTime(Instant{} + std::chrono::days(day));
}

// `silent` has the hosts that have already kept it waiting, which it tries last.
Task<Result<host::Sheet>> ReadLatest(Cluster& cluster, const Copies& copies,
                                     std::set<NodeName>& silent) {
  const SheetId latest = copies.begin()->first;
  std::vector<NodeName> hosts;
  for (const auto& [id, host] : copies)
    hosts.insert(silent.contains(host) ? hosts.end() : hosts.begin(), host);
  std::string reason;
  // One that listed an earlier version may have been sent the latest since.
  for (const NodeName& host : hosts) {
    Result<host::Sheet> sheet = co_await cluster.Call(host, host::ReadSheet{latest}, kSheetCall);
    if (sheet && sheet->id >= latest) co_return sheet;
    if (!sheet) reason = sheet.error().message;
    if (!sheet && sheet.error().kind == ErrorKind::kUnknown) silent.insert(host);
  }
  co_return NotYet("{} can't be read: {}", NameOf(latest.day), reason);
}

// The database that each copy carries on.
using Lineage = std::map<DbId, host::UsageRow>;

// Gives each copy, finished or not, the row of the database that it began from.
void JoinCopies(const Lineage& lineage, std::map<DbId, host::UsageRow>& sums) {
  for (const auto& [copy, earlier] : lineage) {
    auto row = sums.extract(copy);
    if (!row) continue;
    const host::UsageRow* first = &earlier;
    for (std::size_t left = lineage.size(); left > 0 && lineage.contains(first->id); --left)
      first = &lineage.at(first->id);
    sums.try_emplace(first->id, *first).first->second.usage.Add(row.mapped().usage);
  }
}

// Each sheet is on three hosts, so it is absent once all but two have said that they lack it.
Task<Result<std::optional<DbId>>> ReadLineage(Cluster& cluster, DbId copy) {
  const std::vector<NodeName> hosts = cluster.Names(catalog::Role::kHost);
  std::size_t silent = 0;
  for (const Result<host::Sheet>& sheet :
       co_await cluster.CallAll(hosts, host::ReadSheet{host::LineageOf(copy)}, kLineageCall)) {
    if (sheet)
      co_return Decode<host::UsageRow>(sheet->rows).map([](const host::UsageRow& row) {
        return std::optional(row.id);
      });
    silent += sheet.error().kind != ErrorKind::kNotFound ? 1 : 0;
  }
  if (silent >= std::min(host::kSheetCopies, hosts.size()))
    co_return NotYet("{} hosts do not answer", silent);
  co_return std::nullopt;
}

}  // namespace

Task<Result<>> MeetHosts(Cluster& cluster) {
  const Survey survey = co_await SurveyNodes(cluster);
  io::Runtime& runtime = cluster.runtime();
  for (const auto& host : survey.hosts) {
    if (host.report)
      runtime.set_format(std::max(runtime.format(), std::min(host.report->format, kNewestFormat)));
  }
  co_return CheckAnyAnswer(survey);
}

Task<Result<Top>> WatchTop(Cluster& cluster, Duration time, std::uint32_t most_databases) {
  NEAP_CO_TRY(RequireFormat(cluster, Format::kV6, "neap top"));
  const std::vector<NodeName> hosts = cluster.Names(catalog::Role::kHost);
  auto reports = co_await cluster.CallAll(
      hosts, host::WatchTraffic{time, most_databases + kSpareTenants}, time + kQuickCall);
  Top top{time};
  std::map<std::string, host::NamedTraffic> by_name;
  std::string reason = "the cluster has none";
  for (std::size_t i = 0; i < hosts.size(); ++i) {
    if (!reports[i]) {
      top.missing_hosts.push_back(hosts[i]);
      reason = reports[i].error().message;
      continue;
    }
    const auto& [elapsed, all, busiest] = *reports[i];
    const double factor = ToSeconds(time) / ToSeconds(std::max(elapsed, time));
    top.hosts.push_back({hosts[i], all.connections, Scaled(all.traffic, factor)});
    for (const host::NamedTraffic& tenant : busiest) {
      const std::string name(host::TenantName(tenant.name));
      host::NamedTraffic& sum = by_name.try_emplace(name, name).first->second;
      sum.connections += tenant.connections;
      sum.traffic.Add(Scaled(tenant.traffic, factor));
    }
  }
  if (top.hosts.empty()) co_return NotYet("no host answers: {}", reason);
  for (auto& [name, sum] : by_name) top.databases.push_back(std::move(sum));
  host::KeepBusiest(top.databases, most_databases);
  host::KeepBusiest(top.hosts, SIZE_MAX);
  co_return top;
}

std::optional<Duration> Percentile(const Histogram& times, double share) {
  double left = share * static_cast<double>(std::reduce(times.counts.begin(), times.counts.end()));
  if (left == 0) return std::nullopt;
  Duration lower{};
  for (std::size_t i = 0; i < Histogram::kBounds.size(); lower = Histogram::kBounds.at(i++)) {
    const auto count = static_cast<double>(times.counts.at(i));
    if (left <= count) return lower + Scale(Histogram::kBounds.at(i) - lower, left / count);
    left -= count;
  }
  return lower;
}

Task<Result<>> StoreSheet(Cluster& cluster, host::Sheet sheet) {
  std::vector<NodeName> hosts = cluster.Names(catalog::Role::kHost);
  const auto keepers = host::SheetRing(cluster.nodes()).KeepersOf(sheet.id.author);
  std::ranges::partition(
      hosts, [&](const NodeName& host) { return std::ranges::count(keepers, host) > 0; });
  std::size_t copies = 0;
  for (std::size_t i = 0; i < hosts.size() && copies < host::kSheetCopies; ++i)
    copies += co_await cluster.Call(hosts[i], host::KeepSheet{sheet}) ? 1 : 0;
  if (copies == 0) co_return NotYet("no host answers");
  co_return {};
}

Task<Result<>> NoteLineage(Cluster& cluster, DbId copy, const catalog::Database& earlier) {
  const host::Sheet sheet = host::Sheet::Of(
      host::LineageOf(copy), Bytes(Encode(host::UsageRow{earlier.id, earlier.name})));
  co_return co_await cluster.Persevere([&] { return StoreSheet(cluster, sheet); });
}

Task<Result<DbId>> TenantId(Cluster& cluster, catalog::Database record) {
  if (catalog::PartitionNumber(record) > 0) {
    NEAP_CO_LET(record, co_await cluster.catalog().Get(catalog::WholeId(record)));
  }
  while (!record.predecessors.empty()) {
    Result<catalog::Database> earlier = co_await cluster.catalog().Get(record.predecessors.front());
    if (!earlier && earlier.error().kind != ErrorKind::kNotFound)
      co_return Failure(earlier.error());
    if (!earlier || earlier->archiving.replaced_by != record.id) break;
    record = *std::move(earlier);
  }
  // The catalog's word will do, unless it has forgotten, or the first came from another site.
  NEAP_CO_LET(const bool rebuilt, co_await cluster.catalog().WasRebuilt());
  NEAP_CO_LET(const auto source, co_await cluster.catalog().SourceOf(record.id));
  DbId id = record.id;
  if ((!rebuilt && !source) || cluster.runtime().format() < Format::kV6) co_return id;
  for (std::set<DbId> seen; seen.insert(id).second;) {
    NEAP_CO_LET(const std::optional<DbId> earlier, co_await ReadLineage(cluster, id));
    id = earlier.value_or(id);
  }
  co_return id;
}

Task<Result<>> CheckUsageHasLeft(Cluster& cluster, NodeName host, std::string version) {
  if (NewestFormatOf(version).value_or(kNewestFormat) < Format::kV7) co_return {};
  const Result<rpc::Done> done = co_await cluster.Call(host, host::HandOverSheets{}, kHandOverCall);
  if (done) co_return {};
  co_return NotYet("usage has yet to leave {}: {}", host, done.error().message);
}

Task<Result<FleetUsage>> SumUsage(Cluster& cluster, host::Day first, host::Day end,
                                  bool accept_loss) {
  NEAP_CO_TRY(RequireFormat(cluster, Format::kV6, "neap usage"));
  FleetUsage usage;
  // First, so that the hosts have at least what it lists.
  Result<std::vector<SheetId>> index;
  if (cluster.directory().ready()) {
    index = co_await io::WithTimeout(cluster.runtime(), kSheetCall,
                                     host::ReadSheetIndex(cluster.catalog().consensus()));
    usage.checked = index && cluster.runtime().format() >= Format::kV7;
  }
  const std::vector<NodeName> hosts = cluster.Names(catalog::Role::kHost);
  const auto listings = co_await cluster.CallAll(hosts, host::ListSheets{true}, kSheetCall);
  const auto wanted = [=](SheetId id) {
    return (id.day >= first && id.day < end) || id.day == host::kLineageDay;
  };
  std::map<SheetId, Copies> sheets;
  for (std::size_t i = 0; i < hosts.size(); ++i) {
    if (!listings[i]) usage.missing_hosts.push_back(hosts[i]);
    for (const SheetId id : listings[i].value_or(std::vector<SheetId>())) {
      if (wanted(id)) sheets[id.Unversioned()].emplace(id, hosts[i]);
    }
  }
  const auto maybe_elsewhere = [&](std::string_view what) {
    return NotYet("{} may be known only to hosts that do not answer: {}", what,
                  fmt::join(usage.missing_hosts, ", "));
  };
  if (usage.missing_hosts.size() >= std::min(host::kSheetCopies, hosts.size()))
    co_return maybe_elsewhere("some usage");
  for (const SheetId id : index.value_or(std::vector<SheetId>())) {
    const auto found = sheets.find(id.Unversioned());
    if (!wanted(id) || (found != sheets.end() && found->second.begin()->first >= id)) continue;
    if (!usage.missing_hosts.empty()) co_return maybe_elsewhere(NameOf(id.day));
    if (!accept_loss) {
      co_return Fail(ErrorKind::kNotFound,
                     "{} is lost: no host has it. Add --accept-loss for what is left",
                     NameOf(id.day));
    }
    if (id.day != host::kLineageDay &&
        (usage.lost_days.empty() || usage.lost_days.back() != id.day))
      usage.lost_days.push_back(id.day);
  }

  std::map<DbId, host::UsageRow> sums;
  Lineage lineage;
  std::set<NodeName> silent;
  auto next = sheets.begin();
  NEAP_CO_TRY(co_await ForEach(sheets.size(), kSheetsAtOnce, [&](std::size_t) -> Task<Result<>> {
    NEAP_CO_LET(const host::Sheet sheet, co_await ReadLatest(cluster, (next++)->second, silent));
    for (Decoder decoder(sheet.rows); !decoder.rest().empty();) {
      const auto row = decoder.Take<host::UsageRow>();
      if (decoder.failed())
        co_return Fail(ErrorKind::kTooNew, "some usage was recorded by a later version of Neap");
      if (sheet.id.day == host::kLineageDay) {
        lineage.emplace(DbId{sheet.id.author}, row);
      } else {
        sums.try_emplace(row.id, row.id, row.name).first->second.usage.Add(row.usage);
      }
    }
    co_return {};
  }));
  JoinCopies(lineage, sums);
  for (auto& [id, row] : sums) usage.rows.push_back(std::move(row));
  std::ranges::sort(usage.rows, {}, [](const auto& row) { return std::tie(row.name, row.id); });
  co_return usage;
}

}  // namespace neap::admin
