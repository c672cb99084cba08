#include "host/finding/locator.h"

#include <algorithm>

#include "base/rare.h"
#include "catalog/forerunners.h"
#include "catalog/replacing.h"
#include "control/messages.h"
#include "host/api.h"
#include "host/finding/hedges.h"
#include "io/patience.h"
#include "replication/timing.h"

namespace neap::host {
namespace {

constexpr Duration kLookupLimit = 1s;
constexpr Duration kLookupPause = 500ms;
constexpr Duration kMemberLimit = 100ms;
constexpr Duration kCatalogRest = 2s;
constexpr Duration kSlownessLasts = 10s;
constexpr Duration kStartingPause = 50ms;
constexpr std::size_t kHostsAtOnce = 64;
constexpr Duration kPatiencePerNode = 10ms;
constexpr std::size_t kMostRoutes = 50'000;

bool Any(const catalog::Database& record) { return !record.dropped; }

Search::Wanted OtherThan(DbId id) {
  return [id](const catalog::Database& record) { return Any(record) && record.id != id; };
}

Failure NobodyKnows() {
  return Fail(ErrorKind::kUnavailable,
              "the catalog is out of reach or was lost, and no other host gave the name");
}

// It leads to what a rewind has replaced, or to the copy that has yet to get the name.
bool AwaitsHeir(const Result<std::shared_ptr<Route>>& route, const std::string& name) {
  return route && ((*route)->record.dropped || (*route)->record.name != name);
}

}  // namespace

bool Route::Learn(const catalog::Database& heard) {
  if (heard.id != record.id || heard.version <= record.version) return false;
  record = heard;
  return true;
}

const replication::Replica* Locator::Own(const std::string& name) const {
  const replication::Replica* const replica = replicas_.Find(name);
  return replica == nullptr || superseded_.contains(replica->record().id) ? nullptr : replica;
}

Effort Locator::FirstEffort(const std::string& name) const {
  const auto known = routes_.find(name);
  const bool used = known != routes_.end() && known->second->used;
  return used || Own(name) != nullptr ? Effort::kMember : Effort::kUsual;
}

Task<Result<std::shared_ptr<Route>>> Locator::Find(std::string name, Effort effort) {
  if (effort == Effort::kMember) {
    if (const auto record = co_await AskMember(name)) {
      Result<std::shared_ptr<Route>> route = Remember(*record);
      if (!AwaitsHeir(route, name)) co_return route;
    }
  }
  co_return co_await (effort == Effort::kNamesake ? FindNamesake(std::move(name))
                                                  : LookPastRewind(std::move(name)));
}

// Many clients give up on any error from a login, and the name passes on within a second or two.
Task<Result<std::shared_ptr<Route>>> Locator::LookPastRewind(std::string name) {
  io::Patience patience(context_.runtime, 50ms, kLookupPause);
  const Uptime deadline = context_.runtime.Now() + replication::kRequestLimit;
  for (; context_.runtime.Now() < deadline; co_await patience.Pause()) {
    Result<std::shared_ptr<Route>> route = co_await Look(name);
    if (!AwaitsHeir(route, name)) co_return route;
  }
  co_return catalog::AwaitsItsName(name);
}

// The primary that this host last knew of, over the link that forwarding will use. Even a follower
// asks, since it may have lost the catalog, and nothing else would tell it of a new password.
Task<Result<catalog::Database>> Locator::AskMember(std::string name) {
  if (const replication::Replica* const replica = Own(name)) {
    catalog::Database own = replica->record();
    if (replica->following() == nullptr) co_return own;
    Result<catalog::Database> heard =
        co_await context_.links.Call(own.config.primary, FindDatabase{name}, kMemberLimit);
    co_return heard && heard->id == own.id && heard->version > own.version ? std::move(*heard)
                                                                           : std::move(own);
  }
  const auto known = routes_.find(name);
  if (known == routes_.end() || known->second->record.dropped) co_return NobodyKnows();
  const DbId id = known->second->record.id;
  NEAP_CO_LET(catalog::Database record,
              co_await context_.links.Call(known->second->record.config.primary, FindDatabase{name},
                                           kMemberLimit));
  if (record.id != id) co_return NobodyKnows();  // Only the catalog can say which is the later.
  co_return record;
}

Result<std::shared_ptr<Route>> Locator::Remember(const catalog::Database& record,
                                                 bool from_catalog) {
  if (routes_.size() >= kMostRoutes) routes_.clear();
  std::shared_ptr<Route>& route = routes_[record.name];
  if (route && HasReplaced(record, route->record.id)) route->shut = true;
  if (!route || route->record.id != record.id) route = std::make_shared<Route>(Route{record});
  route->Learn(record);
  route->looked_up = context_.runtime.Now();
  route->from_catalog = from_catalog;
  // Only the catalog can tell that a rewind's copy was dropped too.
  if (route->record.dropped &&
      (!route->record.archiving.replaced_by || (from_catalog && record.dropped)))
    return Fail(ErrorKind::kNotFound, "it was dropped");
  return route;
}

Task<Result<std::shared_ptr<Route>>> Locator::FindRecent(std::string name) {
  const auto known = routes_.find(name);
  if (const auto* replica = Own(name)) co_return Remember(replica->record());
  if (known != routes_.end() && context_.runtime.Now() - known->second->looked_up < kLookupPause) {
    co_return known->second;
  }
  co_return co_await Find(std::move(name), Effort::kMember);
}

Task<Result<std::shared_ptr<Route>>> Locator::Look(std::string name) {
  io::Runtime& runtime = context_.runtime;
  // When a whole fleet starts, lookups would take much of the catalog's time from the elections
  // that their clients are waiting for. So until this host has its own records, it makes one at a
  // time.
  const auto starting = [&] {
    return !context_.directory.ready() ||
           (!replicas_.listed() && CatalogOnlySlow() && unanswered_since_);
  };
  for (const Uptime until = runtime.Now() + kLookupLimit; starting() && runtime.Now() < until;)
    co_await io::Sleep(runtime, kStartingPause);
  // When the catalog comes back, it will have the whole fleet to answer.
  if (!context_.directory.ready()) slow_until_ = runtime.Now() + kSlownessLasts;

  bool absent = false;
  const Promise<Result<catalog::Database>> answer;
  const Uptime deadline = runtime.Now() + replication::kRequestLimit;
  const bool asked = !starting() && (runtime.Now() >= look_after_ || !CatalogGivenUp());
  if (asked) {
    // It goes on if this stops waiting, since even a late answer shows that the catalog is there.
    const auto lacked = std::make_shared<bool>();
    scope_.Spawn(Fulfil(AskCatalog(name, lacked), answer));
    const Duration limit = std::clamp(SearchPatience(), kLookupLimit, replication::kRequestLimit);
    const Uptime until = runtime.Now() + limit;
    Result<catalog::Database> record =
        co_await io::WithTimeout(runtime, kLookupLimit, answer.Get());
    if (!record && record.error().kind != ErrorKind::kNotFound && !CatalogGivenUp()) {
      if (const auto found = co_await AskAround(name)) co_return Remember(*found);
      record = co_await io::WithTimeout(runtime, until - runtime.Now(), answer.Get());
    }
    if (*lacked) record = co_await io::WithTimeout(runtime, limit, answer.Get());
    if (record) co_return Remember(*record, true);
    absent = record.error().kind == ErrorKind::kNotFound;
    if (!absent) look_after_ = runtime.Now() + kCatalogRest;
  }

  if (const auto* replica = Own(name)) co_return Remember(replica->record(), absent);
  const auto known = [&] {
    const auto route = routes_.find(name);
    return route == routes_.end() ? std::nullopt : std::optional(route->second->record);
  }();
  Answers answers;
  if (known) answers = co_await AskHosts(catalog::Members(*known), name, Any);
  if (!answers.newest && absent) co_return Fail(ErrorKind::kNotFound, "there is no such database");
  if (!answers.newest && CatalogGivenUp()) answers.newest = co_await AskAround(name);
  if (answers.newest) co_return Remember(*answers.newest);
  if (asked && CatalogOnlySlow()) {
    // Its client would only begin again at another host.
    const Duration left = std::max(deadline - runtime.Now(), kMemberLimit);
    if (const auto late = co_await io::WithTimeout(runtime, left, answer.Get()))
      co_return Remember(*late, true);
  }
  co_return NobodyKnows();
}

// The host that gave the last record may have missed its drop.
Task<Result<std::shared_ptr<Route>>> Locator::FindNamesake(std::string name) {
  const auto known = routes_.find(name);
  if (known == routes_.end()) co_return NobodyKnows();
  const bool thorough = CatalogGivenUp();
  const auto found = co_await AskAllHosts(name, OtherThan(known->second->record.id));
  if (found) co_return Remember(*found);
  if (!thorough) co_return NobodyKnows();
  co_return Fail(ErrorKind::kNotFound, "no other database has that name");
}

Task<Result<catalog::Database>> Locator::AskCatalog(std::string name,
                                                    std::shared_ptr<bool> lacked) {
  NoteAsked();
  if (routes_.contains(name)) relay_.NoteFruitless();
  absence_.Prepare();
  Result<catalog::Database> record = co_await NoteIfLate(Resolve(catalog_, name));
  if (!record) {
    if (record.error().kind != ErrorKind::kNotFound) co_return record;
    relay_.NoteFruitless();
    *lacked = true;
    NEAP_CO_LET(const bool proved, co_await absence_.IsProved(name));
    if (!proved) co_return Fail(ErrorKind::kUnavailable, "it may be lost");
  }
  unanswered_since_.reset();
  co_return record;
}

void Locator::NoteAsked() {
  // Until the directory is ready, the catalog may be on its way back from this host's own outage.
  if (!unanswered_since_ && context_.directory.ready()) unanswered_since_ = context_.runtime.Now();
}

// How long the catalog must be silent before a host dials all those that no scout has heard. If
// each host did that whenever the catalog was slow, a busy fleet would grow busier.
Duration Locator::SearchPatience() const {
  const std::size_t nodes = std::max(context_.directory.nodes().size(), kHostsAtOnce);
  const Duration patience = static_cast<int>(nodes - kHostsAtOnce) * kPatiencePerNode;
  const bool slow = patience > 0s && context_.runtime.Now() < slow_until_;
  return slow ? std::max(patience, kSlownessLasts) : patience;
}

bool Locator::CatalogGivenUp() const {
  const Uptime now = context_.runtime.Now();
  return now - unanswered_since_.value_or(now) >= SearchPatience();
}

// A search calls every host. If each made one whenever the catalog was late, a large fleet would
// have no time for anything else.
bool Locator::CatalogOnlySlow() const {
  return context_.runtime.Now() < slow_until_ && !CatalogGivenUp();
}

Task<Result<catalog::Database>> Locator::NoteIfLate(Task<Result<catalog::Database>> lookup) {
  const Uptime asked = context_.runtime.Now();
  Result<catalog::Database> record = co_await lookup;
  const Uptime now = context_.runtime.Now();
  if (record && now - asked >= kLookupPause) slow_until_ = now + kSlownessLasts;
  co_return record;
}

Task<Locator::Answers> Locator::AskHosts(std::vector<NodeName> hosts, std::string name,
                                         Wanted wanted) {
  const Semaphore::Permit turn = co_await searches_.Acquire();
  if (!hosts.empty()) Rare<"host: a database was found without the catalog">();
  Answers answers;
  for (auto host = hosts.begin(); host != hosts.end() && !answers.newest;) {
    std::vector<Task<Result<catalog::Database>>> calls;
    for (; host != hosts.end() && calls.size() < kHostsAtOnce; ++host) {
      if (!CatalogOnlySlow() || MayAsk(context_, *host))
        calls.push_back(AskForRecord(context_, *host, name, kLookupPause));
    }
    for (Result<catalog::Database>& found : co_await WhenAll(std::move(calls))) {
      if (found || found.error().kind == ErrorKind::kNotFound) ++answers.answered;
      if (found && wanted(*found)) ++answers.holders;
      if (found && wanted(*found) && (!answers.newest || Newer(*found, *answers.newest))) {
        answers.newest = std::move(*found);
      }
    }
  }
  co_return answers;
}

// It follows every record, and keeps what it knew when the catalog went away. Unlike a search, this
// dials only one host and those that it names.
Task<std::optional<catalog::Database>> Locator::AskController(std::string name) {
  if (SearchPatience() == 0s) co_return std::nullopt;
  Semaphore::Permit turn = co_await searches_.Acquire();
  if (context_.runtime.Now() < ask_controller_after_) co_return std::nullopt;
  Result<std::vector<NodeName>> hosts =
      co_await context_.Call(context_.directory.controller(), control::WhereIs{name}, kLookupPause);
  if (!hosts) ask_controller_after_ = context_.runtime.Now() + kCatalogRest;
  turn.reset();
  if (!hosts || hosts->empty()) co_return std::nullopt;
  if (CatalogOnlySlow()) {
    // It is most likely the primary, to which the login will need a link anyway.
    Result<catalog::Database> record =
        co_await context_.links.Call(hosts->front(), FindDatabase{name}, kLookupPause);
    if (record && Any(*record)) co_return *std::move(record);
  }
  co_return (co_await AskHosts(std::move(*hosts), std::move(name), Any)).newest;
}

Task<std::optional<catalog::Database>> Locator::AskAllHosts(std::string name, Wanted wanted) {
  if (!context_.directory.ready()) co_return std::nullopt;
  Search::Outcome outcome = co_await search_.Find(name, wanted);
  if (outcome.untried.empty() || !CatalogGivenUp()) co_return outcome.newest;
  Rare<"host: every host was asked for a name">();
  co_return (co_await AskHosts(std::move(outcome.untried), name, std::move(wanted))).newest;
}

Task<std::optional<catalog::Database>> Locator::AskAround(std::string name) {
  if (auto found = co_await AskController(name)) co_return found;
  if (CatalogOnlySlow()) co_return std::nullopt;
  co_return co_await AskAllHosts(std::move(name), Any);
}

Task<> Locator::Refresh(std::shared_ptr<Route> route) {
  io::Runtime& runtime = context_.runtime;
  if (runtime.Now() < route->looked_up + kLookupPause) co_return;
  if (runtime.Now() >= refresh_after_) {
    route->looked_up = runtime.Now();
    NoteAsked();
    // A relay would be late too, and each that is given up costs a handshake with the next.
    if (!CatalogOnlySlow()) relay_.NoteFruitless();
    const Promise<Result<catalog::Database>> answer;
    scope_.Spawn(Fulfil(Reread(route), answer));
    if (co_await io::WithTimeout(runtime, kLookupPause, answer.Get())) co_return;
    refresh_after_ = runtime.Now() + kCatalogRest;
  }
  // A member is told of changes by the others, unless they have erased the database.
  const replication::Replica* const own = Own(route->record.name);
  if ((own == nullptr || !own->Obstacle().empty()) && !std::exchange(route->sought, true)) {
    scope_.Spawn(Seek(std::move(route)));
  }
}

// It goes on if its caller stops waiting, since a late answer is as good.
Task<Result<catalog::Database>> Locator::Reread(std::shared_ptr<Route> route) {
  Result<catalog::Database> record = co_await NoteIfLate(catalog_.Get(route->record.id));
  if (record || record.error().kind == ErrorKind::kNotFound) unanswered_since_.reset();
  if (record) route->Learn(*record);
  co_return record;
}

Task<> Locator::Seek(std::shared_ptr<Route> route) {
  const catalog::Database known = route->record;
  const Wanted same = [&known](const auto& record) { return record.id == known.id; };
  const std::vector<NodeName> members = catalog::Members(known);
  const Answers of_members = co_await AskHosts(members, known.name, same);
  std::optional<catalog::Database> found = of_members.newest;
  if (!found && !CatalogOnlySlow()) found = co_await AskAllHosts(known.name, same);
  std::optional<catalog::Database> namesake;
  if (found) {
    route->Learn(*found);
    // Those that still have it may have missed its drop.
    const Wanted successor = [&known](const auto& record) { return Succeeds(record, known.id); };
    if (of_members.newest && of_members.holders < of_members.answered && !CatalogOnlySlow()) {
      namesake = co_await AskAllHosts(known.name, successor);
    }
  } else if (of_members.answered == members.size() && !CatalogOnlySlow()) {
    namesake = co_await AskAllHosts(known.name, OtherThan(known.id));
  }
  if (namesake) {
    // Its name has gone to another. That ends its connections here, and erases nothing.
    if (replicas_.Find(known.id) != nullptr && found) superseded_.insert(known.id);
    route->record.dropped = true;
    route->shut = HasReplaced(*namesake, known.id);
    const auto listed = routes_.find(known.name);
    if (listed != routes_.end() && listed->second == route) routes_.erase(listed);
  }
  co_await io::Sleep(context_.runtime, kCatalogRest);
  route->sought = false;
}

}  // namespace neap::host
