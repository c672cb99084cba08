#include "host/enlistment.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <set>

#include "base/rare.h"
#include "catalog/whereabouts.h"
#include "host/api.h"
#include "io/patience.h"
#include "replication/timing.h"

namespace neap::host {
namespace {

constexpr Duration kFirstPause = 100ms;
constexpr Duration kLongestPause = 2s;
constexpr Duration kWarningGap = 10s;

}  // namespace

bool MayLeadAlone(const catalog::Database& record, const NodeName& host) {
  return !record.dropped && record.config.primary == host &&
         (record.wanted.size() == 1 || record.config.in_sync.size() == 1);
}

Enlistment::Enlistment(io::Runtime& runtime, io::Network& network, catalog::Catalog& catalog,
                       catalog::Directory& directory, catalog::Node self,
                       catalog::ClusterId cluster)
    : runtime_(runtime),
      network_(network),
      catalog_(catalog),
      directory_(directory),
      self_(std::move(self)),
      cluster_(cluster),
      incarnation_(runtime, catalog, self_.name),
      dialer_(runtime, network) {}

Task<Result<>> Enlistment::Begin(catalog::Successor self, Holdings holdings) {
  bool vouched = false;  // By an operator. A try whose answer is lost changes the word for that.
  for (io::Patience patience(runtime_, kFirstPause, kLongestPause);; co_await patience.Pause()) {
    const Result<std::optional<catalog::Start>> last = co_await catalog_.LatestStart(self_.name);
    if (!last) continue;
    const Address before = last->has_value() ? (*last)->peer : self_.peer;
    // Without this, two that are both restarted would take turns.
    if (!before.empty() && before != self_.peer && co_await ServesAt(before)) {
      Rare<"host: it was already running elsewhere">();
      co_return Fail(ErrorKind::kInvalid, "{} is already running, at {}. Stop that one first",
                     self_.name, before);
    }
    auto earlier = co_await catalog::ReadTenures(catalog_.consensus(), self_.name, *last);
    if (!earlier) continue;
    if (earlier->empty()) earlier->push_back({{.peer = self_.peer}, {}, holdings.labelled});
    ClearIfVacated(earlier->back());
    const catalog::Tenures rivals = self.Rivals(*earlier);
    vouched = vouched || std::ranges::any_of(*earlier, [&](const catalog::Tenure& other) {
                return self.stopped_at == self.WordFor(other);
              });
    if (!vouched) {
      const auto outdated = co_await FindOutdated(holdings);
      if (!outdated) continue;
      if (*outdated) {
        Warn(
            fmt::format("has the only replica of '{}', but this copy of its data folder is an old "
                        "one, as on a clone of its machine. Waiting, lest later writes be lost. If "
                        "the newer copy has gone for good",
                        (*outdated)->name),
            self.WordFor(rivals.empty() ? earlier->back() : rivals.back()));
        continue;
      }
    }
    // Other replicas have whatever an earlier start has acknowledged.
    bool contested = false;
    if (!rivals.empty()) {
      const auto alone = co_await ListOnlyReplicas(holdings);
      if (!alone) continue;
      const auto ours = std::ranges::find_if(*alone, holdings.could_lead, &catalog::Database::id);
      if (ours != alone->end()) {
        Rare<"host: a copy of an only replica waited for the original">();
        Warn(
            fmt::format("may still be running on another copy of this data folder, and it has the "
                        "only replica of '{}'. Waiting, lest both take writes. If that process has "
                        "stopped for good",
                        ours->name),
            self.WordFor(rivals.back()));
        continue;
      }
      contested = !alone->empty();
    }
    if (co_await incarnation_.Begin(*last, self.own, self.Bequest(*earlier, contested))) {
      co_return {};
    }
  }
}

// The address may be another spelling of this process's own, which has yet to list the catalog.
Task<bool> Enlistment::ServesAt(Address address) {
  const Result<HostReport> report =
      co_await dialer_.Call(address, DescribeHost{}, replication::kSilence);
  co_return report && report->name == self_.name && report->listed;
}

// Version 0.2 left only its address to go by. One that can be listened on is this machine's, and
// free.
void Enlistment::ClearIfVacated(catalog::Tenure& last) {
  Address& peer = last.start.peer;
  if (!last.seats.empty() || peer.empty() || peer == self_.peer) return;
  if (network_.Listen(peer, io::Audience::kMembers, [](auto /*caller*/) {})) peer.clear();
}

// A record that the catalog lacks may yet be put back.
Task<Result<std::vector<catalog::Database>>> Enlistment::ListOnlyReplicas(
    const Holdings& holdings) {
  std::vector<catalog::Database> stored = co_await holdings.records();
  NEAP_CO_LET(std::vector<catalog::Database> records, co_await catalog_.ListHeldBy(self_.name));
  std::set<DbId> listed;
  for (const catalog::Database& record : records) listed.insert(record.id);
  for (catalog::Database& record : stored) {
    if (listed.contains(record.id) || !MayLeadAlone(record, self_.name)) continue;
    const Result<catalog::Database> known = co_await catalog_.Get(record.id);
    if (!known && known.error().kind != ErrorKind::kNotFound) co_return Failure(known.error());
    if (!known) records.push_back(std::move(record));
  }
  std::erase_if(records, [this](const auto& record) { return !MayLeadAlone(record, self_.name); });
  co_return records;
}

// An only replica that it could lead, though its log ends sooner than it once did.
Task<Result<std::optional<catalog::Database>>> Enlistment::FindOutdated(const Holdings& holdings) {
  NEAP_CO_LET(const LogEnds ends, co_await ReadLogEnds(catalog_.consensus(), self_.name));
  if (!ends.empty()) std::ignore = co_await holdings.records();
  for (const LogEnd& end : ends) {
    if (!holdings.could_lead(end.db) || !holdings.falls_short_of(end)) continue;
    Result<catalog::Database> record = co_await catalog_.Get(end.db);
    if (!record && record.error().kind != ErrorKind::kNotFound) co_return Failure(record.error());
    if (record && MayLeadAlone(*record, self_.name)) co_return *std::move(record);
  }
  co_return std::nullopt;
}

void Enlistment::Warn(std::string_view why, std::string_view word) {
  if (runtime_.Now() < warn_at_) return;
  warn_at_ = runtime_.Now() + kWarningGap;
  spdlog::warn("{} {}, start this one with --stopped-at {}", self_.name, why, word);
}

Task<> Enlistment::Register(std::optional<catalog::Node> recalled) {
  io::Patience patience(runtime_, kFirstPause, kLongestPause);
  catalog::Node node = self_;
  if (recalled) {
    node.draining = recalled->draining && !recalled->removed;
    node.version = recalled->version + (recalled->removed ? 1 : 0);
  }
  while (!co_await catalog_.Register(node)) co_await patience.Pause();
}

Task<Error> Enlistment::Keep() {
  Scope chores;
  chores.Spawn(GuardAddress());
  chores.Spawn(OutlastCatalog());
  co_return co_await incarnation_.Superseded();
}

// Another address under this name is a later start's, or was written late by an earlier one.
Task<> Enlistment::GuardAddress() {
  while (true) {
    const catalog::Node* const listed = directory_.Find(self_.name);
    if (listed == nullptr || listed->peer == self_.peer) {
      co_await directory_.changed().Wait();
      continue;
    }
    if (co_await incarnation_.Confirm()) (void)co_await catalog_.Register(self_);
    co_await io::Sleep(runtime_, kLongestPause);
  }
}

// A catalog that was lost is listed again, and takes changes once it has been rebuilt.
Task<> Enlistment::OutlastCatalog() {
  for (std::uint64_t seen = 0;;) {
    while (directory_.listings() == seen) co_await directory_.changed().Wait();
    seen = directory_.listings();
    io::Patience patience(runtime_, kFirstPause, kLongestPause);
    // At the first listing it has only just registered.
    while (seen > 1 && !co_await catalog::NoteWhereabouts(catalog_.consensus(), self_)) {
      co_await patience.Pause();
    }
    while (!co_await catalog_.NoteId(cluster_) || !co_await incarnation_.PutBack()) {
      co_await patience.Pause();
    }
  }
}

}  // namespace neap::host
