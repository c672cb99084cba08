#include "host/locator.h"

#include <algorithm>

#include "base/rare.h"
#include "host/api.h"
#include "replication/timing.h"

namespace neap::host {
namespace {

constexpr Duration kLookupLimit = 1s;
constexpr Duration kLookupPause = 500ms;
constexpr Duration kCatalogRest = 2s;
constexpr std::size_t kHostsAtOnce = 64;
constexpr Duration kPatiencePerNode = 10ms;
constexpr std::size_t kMostRoutes = 50'000;

}  // namespace

bool Route::Learn(const catalog::Database& heard) {
  if (heard.id != record.id || heard.version <= record.version) return false;
  record = heard;
  return true;
}

Task<Result<std::shared_ptr<Route>>> Locator::Find(std::string name, bool fresh) {
  if (const auto* replica = replicas_.Find(name); replica != nullptr && !fresh) {
    co_return Remember(replica->record());
  }
  NEAP_CO_LET(const catalog::Database record, co_await Look(std::move(name)));
  co_return Remember(record);
}

Result<std::shared_ptr<Route>> Locator::Remember(const catalog::Database& record) {
  if (routes_.size() >= kMostRoutes) routes_.clear();
  std::shared_ptr<Route>& route = routes_[record.name];
  if (!route || route->record.id != record.id) route = std::make_shared<Route>(Route{record});
  route->Learn(record);
  route->looked_up = context_.runtime.Now();
  if (route->record.dropped) return Fail(ErrorKind::kNotFound, "it was dropped");
  return route;
}

Task<Result<std::shared_ptr<Route>>> Locator::FindRecent(std::string name) {
  const auto known = routes_.find(name);
  if (known != routes_.end() && replicas_.Find(name) == nullptr &&
      context_.runtime.Now() - known->second->looked_up < kLookupPause) {
    co_return known->second;
  }
  co_return co_await Find(std::move(name), false);
}

Task<Result<catalog::Database>> Locator::Look(std::string name) {
  io::Runtime& runtime = context_.runtime;
  bool absent = false;
  if (runtime.Now() >= look_after_ || !CatalogGivenUp()) {
    // It goes on if this stops waiting, since even a late answer shows that the catalog is there.
    const Promise<Result<catalog::Database>> answer;
    scope_.Spawn(Fulfil(AskCatalog(name), answer));
    const Duration limit = std::clamp(SearchPatience(), kLookupLimit, replication::kRequestLimit);
    Result<catalog::Database> record = co_await io::WithTimeout(runtime, limit, answer.Get());
    if (record) co_return record;
    absent = record.error().kind == ErrorKind::kNotFound;
    if (!absent) look_after_ = runtime.Now() + kCatalogRest;
  }

  if (const auto* replica = replicas_.Find(name)) co_return replica->record();
  if (!absent) {
    if (Result<catalog::Database> record = co_await AskHosts(name)) co_return record;
  }
  if (const auto known = routes_.find(name); known != routes_.end()) {
    co_return known->second->record;
  }
  if (absent) co_return Fail(ErrorKind::kNotFound, "there is no such database");
  co_return Fail(ErrorKind::kUnavailable,
                 "the catalog is out of reach or was lost, and no other host gave the name");
}

Task<Result<catalog::Database>> Locator::AskCatalog(std::string name) {
  // Until the directory is ready, the catalog may be on its way back from this host's own outage.
  if (!unanswered_since_ && context_.directory.ready()) unanswered_since_ = context_.runtime.Now();
  Result<catalog::Database> record = co_await context_.catalog.FindLatest(name);
  if (!record) {
    if (record.error().kind != ErrorKind::kNotFound) co_return record;
    // A client that is told that its password is wrong does not try again.
    if (!co_await CatalogIsWhole()) co_return Fail(ErrorKind::kUnavailable, "it may be lost");
  }
  unanswered_since_.reset();
  co_return record;
}

// How long the catalog must be silent before all hosts are asked. That dials every one of them,
// so if each host did it whenever the catalog was slow, a busy fleet would grow busier.
Duration Locator::SearchPatience() const {
  const std::size_t nodes = std::max(context_.directory.nodes().size(), kHostsAtOnce);
  return static_cast<int>(nodes - kHostsAtOnce) * kPatiencePerNode;
}

bool Locator::CatalogGivenUp() const {
  const Uptime now = context_.runtime.Now();
  return now - unanswered_since_.value_or(now) >= SearchPatience();
}

std::vector<NodeName> Locator::WhomToAsk(const std::string& name) const {
  if (const auto known = routes_.find(name); known != routes_.end()) {
    return catalog::Members(known->second->record);
  }
  if (!CatalogGivenUp()) return {};
  std::vector<NodeName> hosts;
  for (const auto& [host, node] : context_.directory.nodes()) {
    if (node.role == catalog::Role::kHost) hosts.push_back(host);
  }
  return hosts;
}

// A record is never removed, so a catalog that lacks one of this host's databases has been lost.
Task<bool> Locator::CatalogIsWhole() {
  const std::optional<DbId> held = replicas_.AnyMember();
  if (!held) co_return true;
  co_return (co_await context_.catalog.Get(*held)).has_value();
}

Task<Result<catalog::Database>> Locator::AskHosts(std::string name) {
  const Semaphore::Permit turn = co_await searches_.Acquire();
  const std::vector<NodeName> hosts = WhomToAsk(name);
  if (!hosts.empty()) Rare<"host: a database was found without the catalog">();
  Result<catalog::Database> newest = Fail(ErrorKind::kNotFound, "no host has it");
  for (auto host = hosts.begin(); host != hosts.end() && !newest;) {
    std::vector<Task<Result<catalog::Database>>> calls;
    for (; host != hosts.end() && calls.size() < kHostsAtOnce; ++host) {
      calls.push_back(context_.Call(*host, FindDatabase{name}, kLookupPause));
    }
    for (Result<catalog::Database>& found : co_await WhenAll(std::move(calls))) {
      if (found && (!newest || found->version > newest->version)) newest = std::move(found);
    }
  }
  co_return newest;
}

Task<> Locator::Refresh(Route& route) {
  io::Runtime& runtime = context_.runtime;
  if (runtime.Now() < std::max(route.looked_up + kLookupPause, refresh_after_)) co_return;
  route.looked_up = runtime.Now();
  const Result<catalog::Database> record =
      co_await io::WithTimeout(runtime, kLookupPause, context_.catalog.Get(route.record.id));
  if (record) {
    unanswered_since_.reset();
    route.Learn(*record);
  } else {
    refresh_after_ = runtime.Now() + kCatalogRest;
  }
}

}  // namespace neap::host
