#include "host/routing/router.h"

#include <algorithm>

#include "base/rare.h"
#include "catalog/partitions.h"
#include "catalog/replacing.h"
#include "engine/demand.h"
#include "host/api.h"
#include "host/finding/hedges.h"
#include "host/routing/forwarding.h"
#include "host/routing/looks.h"
#include "host/routing/stored_bytes.h"
#include "redis/batch_format.h"
#include "redis/limits.h"
#include "redis/pending_batch.h"
#include "redis/queue_work.h"
#include "replication/hopeless.h"
#include "replication/timing.h"

namespace neap::host {
namespace {

using replication::FinalIfHopeless;
using replication::kRequestLimit;

constexpr Duration kForwardLimit = kRequestLimit + 2 * tenancy::Rations::kWindow;
// A new primary may be able to serve this host's tenants, and yet not attach its replica.
constexpr Duration kElectionWait = 250ms;
constexpr Duration kSuccessorPause = replication::kTick / 2;
constexpr Duration kLastLook = 500ms;

// Batches above the first size take turns, so that a tenant has about the second on a link.
constexpr std::size_t kLargeBatchBytes = 256 * kKiB;
constexpr std::size_t kForwardedBytes = 16 * kMiB;

constexpr std::size_t kFreeReplyBytes = 4 * kKiB;

// A reply on its way to another host, and the memory that it was granted.
struct ClaimedReply {
  std::string text;
  tenancy::Claim claim;
  std::shared_ptr<void> answering;
};

redis::Batch EmptyRead(redis::Login login) {
  redis::PendingBatch steps;
  steps.Add(redis::Access::kRead, 0, std::array<std::string_view, 2>{redis::kReplyStep, "+OK\r\n"});
  redis::Batch batch = steps.Seal({.room_bytes = redis::kGuaranteedBytes});
  batch.operations = 0;
  batch.login = login;
  return batch;
}

Task<Result<Semaphore::Permit>> AwaitOpen(tenancy::Window& window) {
  co_return co_await window.AwaitOpen(kForwardedBytes);
}

// Among the tenant's large batches.
Task<Result<>> TakePlace(io::Runtime& runtime, tenancy::Share& share, std::size_t bytes,
                         NodeName host, std::optional<tenancy::Window::Place>& place) {
  Result<Semaphore::Permit> first;
  if (!share.forwarded.open(kForwardedBytes)) {
    first = co_await io::WithTimeout(runtime, tenancy::kMemoryPatience, AwaitOpen(share.forwarded));
  }
  if (!first) {
    share.account->NoteRefusal(tenancy::Want::kTime);
    co_return Fail(ErrorKind::kUnavailable, "too many of its large requests are on their way to {}",
                   host);
  }
  place.emplace(share.forwarded, bytes);
  co_return {};
}

template <class T>
Task<bool> Await(Task<T> task, T& result) {
  result = co_await std::move(task);
  co_return true;
}

// Whether a slow try failed for want of a primary, and not for anything that its tenant did.
bool LackedPrimary(const Error& error, Duration waited) {
  if (error.kind == ErrorKind::kUnknown) return true;
  return error.kind == ErrorKind::kUnavailable && waited >= replication::AtLeast(kRequestLimit) &&
         error.message != replication::kTooLong;
}

// When a batch stops waiting for a primary, or for one that knows its outcome.
Uptime DeadlineOf(const redis::Batch& batch, const redis::Caller* caller, Uptime started) {
  const bool patient = caller != nullptr && redis::IsWorkers(batch, caller->is_worker());
  return started + (patient ? replication::KeptResults::kLife : kRequestLimit);
}

// The client, if its batch has a pop. To give that up could only lose what it has taken.
const redis::Caller* Popper(const redis::Batch& batch, const redis::Caller* caller) {
  return caller != nullptr && redis::HasPop(batch) ? caller : nullptr;
}

Uptime WaitingSince(const redis::Batch& batch, redis::Caller* caller, Uptime started) {
  return batch.writes && caller != nullptr ? caller->waiting_since() : started;
}

bool WasPassed(std::string_view obstacle) {
  return obstacle == kPassed || obstacle == kPassedUndeclared || obstacle == kPassedUnseen;
}

// A long pipeline's write can't be sent back, since no look would show its client's end. So nothing
// may pass one that could be late as it is logged, and a script may write any key.
bool MustHoldEveryKey(const redis::Batch& batch, redis::Caller* caller, Duration age) {
  return batch.writes && caller != nullptr && (batch.operations > 1 || caller->backlogged()) &&
         age >= redis::kHeldUp / 2 && redis::HasScript(batch);
}

// If a write that was sent back counted again, it could be refused for its own first try.
redis::Batch Counted(redis::Batch batch, bool counts) {
  if (!counts) batch.operations = 0;
  return batch;
}

Result<> CheckMaySendAgain(std::string_view obstacle, redis::Caller& caller, Format format) {
  // Until then a primary can't tell a client's own writes from others'.
  if (obstacle == kClientEnded && format >= Format::kV7) return caller.Dismiss();
  // An end that is behind unread input would not show.
  if (WasPassed(obstacle) && caller.backlogged() && !caller.ended())
    return Fail(ErrorKind::kUnavailable, "{}", obstacle);
  return {};
}

// The script may be what stopped that host, and would then stop the next.
Failure DiedWithScript(const NodeName& host) {
  return Fail(ErrorKind::kUnavailable, "{} stopped answering while it had a script", host);
}

Failure Stalled(const NodeName& host) {
  return Fail(ErrorKind::kUnavailable, "the way to {} stalled", host);
}

// A database has one, however many partitions.
std::shared_ptr<tenancy::Share> ShareOf(tenancy::Shares& shares, const catalog::Database& record) {
  if (!record.partition) return shares.Of(record.name, record.id);
  return shares.Of(std::string(catalog::WholeName(record.name)), record.partition->first);
}

// Whether the link is up, and may have come up while the caller's write waited.
bool MayBeNew(const replication::Link& link, bool tried_before, Uptime started,
              redis::Caller& caller) {
  return link.channel() != nullptr &&
         (tried_before || (link.down_since() + redis::kHeldUp > started &&
                           link.down_since() >= caller.waiting_since()));
}

}  // namespace

// What one database's connections to this host share. Each partition has one.
class Router::Way {
 public:
  Way(Router& router, std::shared_ptr<Route> to)
      : route(std::move(to)), share(ShareOf(router.shares_, route->record)), router_(router) {}
  Way(const Way&) = delete;
  Way& operator=(const Way&) = delete;
  ~Way() {
    router_.ways_.erase(route.get());
    if (partitions_) router_.mapped_.erase(route->record.id);
  }

  // Only the first partition's has these, and `others`.
  [[nodiscard]] PartitionRoutes& partitions() {
    if (!partitions_) {
      partitions_ = std::make_unique<PartitionRoutes>(router_.replicas_, router_.locator_,
                                                      router_.logins_, route);
      router_.mapped_[route->record.id] = partitions_.get();
    }
    return *partitions_;
  }

  const std::shared_ptr<Route> route;
  const std::shared_ptr<tenancy::Share> share;
  std::vector<std::shared_ptr<Way>> others;  // By number. Null until they are needed.

 private:
  Router& router_;
  std::unique_ptr<PartitionRoutes> partitions_;
};

class Router::Tenant final : public redis::Tenant {
 public:
  Tenant(Router& router, std::shared_ptr<Route> route, redis::Login login)
      : router_(router),
        route_(std::move(route)),
        login_(login),
        login_for_others_(LoginForOthers(login, route_->record)),
        following_(router.logins_.Follow(route_)),
        way_(router.WayOf(route_)) {}

  [[nodiscard]] DbId id() const override { return route_->record.id; }
  [[nodiscard]] const std::string& name() const override { return route_->record.name; }
  [[nodiscard]] std::size_t families() const override {
    return route_->record.settings.families.size();
  }
  [[nodiscard]] std::uint64_t max_bytes() const override {
    return catalog::WholeSettings(route_->record).max_bytes;
  }
  Task<Result<std::uint64_t>> Measure() override {
    constexpr std::size_t kAtOnce = 64;
    std::uint64_t sum = 0;
    NEAP_CO_TRY(
        co_await ForEach(map()->slots().size(), kAtOnce, [&](std::size_t i) -> Task<Result<>> {
          std::shared_ptr<Route> route = route_;
          if (i > 0) {
            NEAP_CO_LET(route, co_await way_->partitions().Find(i));
          }
          const auto bytes =
              co_await StoredBytes(router_.replicas_, router_.context_, route->record);
          if (!bytes) router_.locator_.RefreshSoon(route);
          co_return bytes.map([&sum](std::uint64_t more) { sum += more; });
        }));
    co_return sum;
  }
  [[nodiscard]] redis::Login login() const override { return login_; }
  [[nodiscard]] bool revoked() const override { return router_.logins_.MustClose(login_, *route_); }
  [[nodiscard]] bool dropped() const override { return route_->record.dropped || route_->shut; }
  Task<Result<>> Refresh() override { return router_.Refresh(*way_, login_); }
  Task<Result<std::size_t>> CountFollowers() override {
    constexpr std::size_t kAtOnce = 64;
    std::vector<redis::PartitionIndex> partitions(written_.begin(), written_.end());
    if (partitions.empty()) partitions.push_back(0);
    std::size_t fewest = SIZE_MAX;
    const auto count = [&](std::size_t i) -> Task<Result<>> {
      const bool first = partitions[i] == 0;
      Way& way = first ? *way_ : *way_->others[partitions[i]];
      NEAP_CO_TRY(co_await router_.Refresh(way, first ? login_ : login_for_others_));
      fewest =
          std::min(fewest, std::max<std::size_t>(way.route->record.config.in_sync.size(), 1) - 1);
      co_return {};
    };
    NEAP_CO_TRY(co_await ForEach(partitions.size(), kAtOnce, count));
    co_return fewest;
  }
  Task<Result<>> Run(const redis::Batch& batch, std::string& out, redis::Caller* caller) override {
    if (batch.writes && caller != nullptr) written_.insert(0);
    return router_.Run(*way_, batch, out, caller);
  }
  Task<Result<>> RunIn(redis::PartitionIndex partition, const redis::Batch& batch, std::string& out,
                       redis::Caller* caller) override {
    if (partition == 0 && batch.login == redis::Login{} && !batch.writes && caller == nullptr)
      return ReadWithoutLogin(batch, out);
    return partition == 0 ? Run(batch, out, caller) : RunInOther(partition, batch, out, caller);
  }
  [[nodiscard]] bool partitioned() const override {
    return route_->record.partitioning.has_value();
  }
  [[nodiscard]] std::shared_ptr<const redis::SlotMap> map() override {
    return way_->partitions().map();
  }
  Task<> RefreshMap() override { return way_->partitions().RefreshMap(); }
  [[nodiscard]] bool LeadsHere(redis::PartitionIndex partition) const override {
    return way_->partitions().LeadsHere(partition);
  }
  Task<Result<redis::Leader>> FindLeader(redis::PartitionIndex partition) override {
    return way_->partitions().FindLeader(partition);
  }

 private:
  // The primary has checked no password, so `revoked` must be up to date before anyone is told.
  Task<Result<>> ReadWithoutLogin(const redis::Batch& batch, std::string& out) {
    NodeName primary;
    NEAP_CO_TRY(co_await router_.Run(*way_, batch, out, nullptr, &primary));
    co_return co_await router_.logins_.Vouch(*route_, std::move(primary));
  }

  Task<Result<>> RunInOther(redis::PartitionIndex partition, redis::Batch batch, std::string& out,
                            redis::Caller* caller) {
    std::vector<std::shared_ptr<Way>>& others = way_->others;
    if (others.size() <= partition) others.resize(partition + 1);
    if (!others[partition]) {
      NEAP_CO_LET(const std::shared_ptr<Route> route, co_await way_->partitions().Find(partition));
      others[partition] = router_.WayOf(route);
    }
    if (batch.writes && caller != nullptr) written_.insert(partition);
    if (dropped()) co_return Fail(ErrorKind::kNotFound, "the database was dropped");
    if (batch.login != redis::Login{}) batch.login = login_for_others_;
    const Route& other = *others[partition]->route;
    Result<> ran = co_await router_.Run(*others[partition], batch, out, caller);
    if (!ran && WasReplaced(other.record)) route_->shut = true;
    co_return ran;
  }

  Router& router_;
  std::shared_ptr<Route> route_;
  redis::Login login_;
  redis::Login login_for_others_;
  std::shared_ptr<void> following_;
  std::shared_ptr<Way> way_;
  std::set<redis::PartitionIndex> written_;
};

std::shared_ptr<Router::Way> Router::WayOf(const std::shared_ptr<Route>& route) {
  std::weak_ptr<Way>& known = ways_[route.get()];
  std::shared_ptr<Way> way = known.lock();
  if (!way) known = way = std::make_shared<Way>(*this, route);
  return way;
}

// For a batch that no connection has sent.
Task<Result<>> Router::RunOwn(std::shared_ptr<Route> route, const redis::Batch& batch,
                              std::string& out) {
  const std::shared_ptr<Way> way = WayOf(route);
  co_return co_await Run(*way, batch, out, nullptr);
}

void Router::Serve(rpc::Handlers& handlers) {
  locator_.Serve(handlers);
  outcomes_.Serve(handlers);
  ServeCursors(handlers, cursors_);
  slot_samples_.Serve(handlers);
  limit_shares_.Serve(handlers);
  handlers.On<Forward>([this](rpc::Channel& channel, Forward forward) {
    return Answer(channel, std::move(forward));
  });
}

Task<> Router::Drain() {
  const std::weak_ptr<void> earlier = std::exchange(answering_, std::make_shared<bool>());
  const Uptime deadline = context_.runtime.Now() + 2 * tenancy::Rations::kWindow;
  while (!earlier.expired() && context_.runtime.Now() < deadline) {
    co_await io::Sleep(context_.runtime, replication::kTick);
  }
}

Task<Result<Router::Forwarded>> Router::Answer(rpc::Channel& channel, Forward forward) {
  if (forward.batch.writes && !forward.heard) {
    co_return Fail(ErrorKind::kUnavailable, "a forwarded write came with no time to fence it by");
  }
  if (replicas_.PrimaryOf(forward.id) == nullptr) co_return Forwarded{TurnAway(forward.id).value()};
  std::string out;
  std::optional<WriteOrder::Place> place;
  std::optional<ForwardFence> fence;
  if (forward.batch.writes && forward.heard) {
    const LogIndex committed = replicas_.Find(forward.id)->store().history().committed();
    const Uptime sent_after = *forward.heard - replication::AtMost(std::max(-forward.began, 0us));
    place.emplace(
        write_order_, forward.id, forward.batch,
        WriteOrder::Client{forward.client, ForwardedSince(context_, *forward.heard, forward.began),
                           sent_after},
        forward.holds_every_key ? WriteOrder::Hold::kEveryKey : WriteOrder::Hold::kOnceLate);
    fence.emplace(replicas_, call_backs_, *place, channel, *forward.heard,
                  forward.window.value_or(replication::kLease),
                  WriteTag{forward.request, committed}, out);
  }
  // The batch is here already, so it can't wait for memory. Its sender has claimed its own.
  const auto share = ShareOf(shares_, replicas_.Find(forward.id)->record());
  const std::size_t size = forward.batch.commands.size();
  tenancy::Claim request(tenancy::Use::kReplies, share->account);
  if (size > redis::kGuaranteedBytes && !request.TryResize(size)) co_return request.Refusal(size);

  std::shared_ptr<void> answering = answering_;
  tenancy::Tab tab(share);
  Attempt attempt = co_await RunHere(forward.id, forward.batch, out, tab, fence ? &*fence : nullptr,
                                     fence ? fence->unlogged() : nullptr, /*forwarded=*/true);
  if (!attempt && fence && fence->lapsed()) attempt = Redirect{attempt.error().message};
  NEAP_CO_LET(auto redirect, std::move(attempt));
  const std::size_t reply_bytes = out.size();
  const auto reply =
      std::make_shared<ClaimedReply>(std::move(out), tab.Keep(reply_bytes), std::move(answering));
  co_return Forwarded{std::move(redirect), Bytes(reply, reply->text)};
}

Task<Result<std::unique_ptr<redis::Tenant>>> Router::LogIn(std::string database,
                                                           std::string password) {
  const Failure wrong =
      Fail(ErrorKind::kInvalid, "there is no such database, or the password is wrong");
  if (!catalog::CheckName("database", database)) co_return wrong;
  // The password may have been set a moment ago, or the name may have gone to another database.
  const auto admit = [&](std::shared_ptr<Route> route) -> Task<std::unique_ptr<redis::Tenant>> {
    const catalog::Database& record = route->record;
    // No change of the database's password reaches the copy of a rewind.
    if (record.archiving.replaces) co_return nullptr;
    const Instant now = co_await logins_.TimeFor(record);
    const auto given = co_await passwords_.Accepts(record.passwords, password, now);
    if (!given) co_return nullptr;
    route->used = true;
    co_return std::make_unique<Tenant>(*this, route, LoginWith(*given, record));
  };
  std::shared_ptr<Route> last;
  for (Effort effort = locator_.FirstEffort(database);;
       effort = effort == Effort::kMember ? Effort::kUsual : Effort::kNamesake) {
    Result<std::shared_ptr<Route>> route = co_await locator_.Find(database, effort);
    if (!route && route.error().kind != ErrorKind::kNotFound) co_return Failure(route.error());
    const bool final = !route || (*route)->from_catalog;
    if (route) {
      last = *route;
      if (auto tenant = co_await admit(last)) co_return tenant;
    }
    if (route && WasReplaced(last->record)) co_return catalog::AwaitsItsName(database);
    if (effort == Effort::kNamesake) break;
    if (final && effort == Effort::kUsual) co_return wrong;
  }
  // A client that is told that its password is wrong does not try again.
  if (!last->record.dropped && !co_await logins_.AskPrimary(*last)) {
    co_return Fail(
        ErrorKind::kUnavailable,
        "the password is wrong or new, and neither the catalog nor the primary can be reached");
  }
  if (WasReplaced(last->record)) co_return catalog::AwaitsItsName(database);
  if (last->record.dropped) co_return wrong;
  if (auto tenant = co_await admit(last)) co_return tenant;
  co_return wrong;
}

Task<Result<redis::Whereabouts>> Router::Locate(std::string database, DbId id) {
  NEAP_CO_LET(const std::shared_ptr<Route> route, co_await locator_.FindRecent(database));
  if (route->record.id != id) co_return Fail(ErrorKind::kNotFound, "the database was dropped");
  const catalog::Config& config = route->record.config;
  const catalog::Node* const primary = context_.directory.Find(config.primary);
  if (primary == nullptr) co_return Fail(ErrorKind::kUnavailable, "it has no primary yet");
  redis::Whereabouts whereabouts{primary->client};
  for (const NodeName& host : config.in_sync) {
    const catalog::Node* const node = context_.directory.Find(host);
    if (node != nullptr && node != primary) whereabouts.followers.push_back(node->client);
  }
  co_return whereabouts;
}

std::optional<redis::Glanced> Router::Glance(DbId db, const redis::Batch& batch,
                                             engine::GlanceDepth depth, std::string& out) const {
  redis::Login login = batch.login;
  if (const auto mapped = mapped_.find(db); mapped != mapped_.end()) {
    db = catalog::PartitionId(db, mapped->second->last_map().OwnerOf(redis::FirstSlot(batch)));
    login.version = 0;  // If the partition has yet to hear of the password, the loop will decide.
  }
  replication::Replica* const replica = replicas_.Find(db);
  if (replica == nullptr || replica->primary() == nullptr) return std::nullopt;
  const catalog::Database& record = replica->record();
  // Rations can be spent only on the loop.
  if (record.dropped || record.settings.max_operations_per_s > 0) return std::nullopt;
  if (logins_.Revoked(login, record) || call_backs_.Needed(db)) return std::nullopt;
  replication::Primary& primary = *replica->primary();
  const auto slot_counts = slot_samples_.Find(db);
  const auto body = [&](engine::Transaction& transaction) {
    return redis::Execute(batch, transaction, out, {.slot_counts = slot_counts.get()});
  };
  const std::optional<Instant> right_until = primary.Glance(depth, body);
  if (!right_until) return std::nullopt;
  return redis::Glanced{primary.confirmations().Mark(), db, *right_until};
}

void Router::Confirm(DbId db, std::uint64_t mark, Instant right_until,
                     std::function<void(bool)> told) {
  replication::Primary* const primary = replicas_.PrimaryOf(db);
  if (primary == nullptr) return told(false);
  primary->confirmations().Ask(mark, right_until, std::move(told));
}

void Router::OnGlanced(DbId db) {
  if (replication::Primary* const primary = replicas_.PrimaryOf(db)) primary->OnGlanced();
  // They may have been of any of its partitions.
  if (mapped_.contains(db)) context_.files.errands().pace().OnTenant();
}

// Only a batch shows who leads: a host that is cut off may think that it does.
Task<Result<>> Router::Refresh(Way& way, redis::Login login) {
  Route& route = *way.route;
  redis::Batch nothing = redis::PendingBatch().Seal({});
  nothing.login = login;
  std::string out;
  NodeName primary;
  NEAP_CO_TRY(co_await Run(way, nothing, out, nullptr, &primary));
  if (const replication::Replica* const own = replicas_.Find(route.record.id);
      own != nullptr && primary == context_.self) {
    route.Learn(own->record());
    co_return {};
  }
  const Result<catalog::Database> record =
      co_await context_.links.Call(primary, FindDatabase{route.record.name}, kRequestLimit);
  if (!record) co_return Fail(ErrorKind::kUnavailable, "{} cannot be reached", primary);
  route.Learn(*record);
  co_return {};
}

Task<Result<>> Router::Run(Way& way, const redis::Batch& batch, std::string& out,
                           redis::Caller* caller, NodeName* served_by) {
  const std::shared_ptr<Route>& route = way.route;
  const DbId id = route->record.id;
  const Uptime started = context_.runtime.Now();
  io::Patience patience(context_.runtime, 1ms, 50ms);
  std::string obstacle;
  Try which = Try::kFirst;
  for (std::size_t misses = 0;;) {
    const replication::Replica* const replica = replicas_.Find(id);
    if (replica != nullptr) route->Learn(replica->record());
    if (route->record.dropped) co_return Fail(ErrorKind::kNotFound, "the database was dropped");
    if (caller != nullptr &&
        (batch.writes ||
         (which != Try::kFirst && context_.runtime.Now() - started >= kRequestLimit))) {
      NoteStandstill(context_, *caller);
      NEAP_CO_TRY(caller->CheckPresent());
    }

    const std::uint64_t epoch = route->record.config.epoch;
    const NodeName host = WhomToTry(route->record, replica, misses);
    Attempt attempt = co_await (replicas_.IsHere(host, id)
                                    ? RunHere(way, batch, out, started, caller)
                                    : RunAt(host, way, batch, out, which, started, caller));
    // One try may take all of the time, as at a primary whose followers have erased the database.
    if (!attempt && attempt.error().kind == ErrorKind::kUnavailable &&
        LackedPrimary(attempt.error(), context_.runtime.Now() - started)) {
      locator_.RefreshSoon(route);
      if (DeadlineOf(batch, caller, started) > started + kRequestLimit) {
        attempt = Redirect{attempt.error().message};
      }
    }
    NEAP_CO_LET(std::optional<Redirect> redirect, std::move(attempt));
    if (!redirect && served_by != nullptr) *served_by = host;
    if (!redirect) co_return {};
    which = std::max(which, WasPassed(redirect->obstacle) ? Try::kSentBack : Try::kLater);
    if (redirect->obstacle == kPassedUndeclared) which = Try::kHoldingEveryKey;
    // That came from the primary, so there is none to look for.
    if (WasPassed(redirect->obstacle) && context_.runtime.Now() - started < kRequestLimit) continue;

    // A replica's own account says more than that a host cannot be reached.
    if (!redirect->obstacle.empty() && (!redirect->record.empty() || obstacle.empty())) {
      obstacle = std::move(redirect->obstacle);
    }
    const bool told = !redirect->record.empty() && route->Learn(redirect->record.front());
    if (told || route->record.config.epoch > epoch) {
      misses = 0;
      continue;
    }
    const Duration waited = context_.runtime.Now() - started;
    if (waited >= kRequestLimit && started + waited >= DeadlineOf(batch, caller, started))
      co_return Fail(ErrorKind::kUnavailable, "{}",
                     obstacle.empty() ? "its primary was not ready" : obstacle);
    if (++misses % 2 == 0) co_await AwaitNews(id, patience);
    // A member is told of changes, and in a failover the catalog has enough to do.
    const bool member = replicas_.Find(route->record.name) != nullptr;
    if (waited >= (member ? 2 * replication::kSilence : replication::kTick)) {
      co_await locator_.Refresh(route);
    }
  }
}

// Every other try goes to some member, which may know of a new primary, or be it.
NodeName Router::WhomToTry(const catalog::Database& record, const replication::Replica* replica,
                           std::size_t misses) const {
  const NodeName& primary = record.config.primary;
  if (misses % 2 == 0 && !primary.empty()) return primary;
  if (replica != nullptr && replica->campaigning()) return context_.self;  // It asks the others.
  const std::vector<NodeName> members = catalog::Members(record);
  const NodeName& member = members[misses / 2 % members.size()];
  if (primary.empty() || member == context_.self || context_.links.all().contains(member))
    return member;
  const bool awaited = JustDialled(primary) && !context_.links.all().at(primary)->refused();
  return !awaited && MayLink(context_, member) ? member : primary;
}

// Thousands of requests that kept asking for their primaries would hold up the elections.
Task<> Router::AwaitNews(DbId id, io::Patience& patience) {
  const Result<std::shared_ptr<replication::Replica>> replica = replicas_.Require(id);
  if (replica && (*replica)->campaigning() && !JustDialled((*replica)->record().config.primary)) {
    co_await io::WaitAtMost(context_.runtime, kElectionWait, (*replica)->led());
  } else {
    co_await patience.Pause();
  }
}

// Then all that is wrong may be that the link has yet to come up.
bool Router::JustDialled(const NodeName& host) const {
  const auto link = context_.links.all().find(host);
  return link != context_.links.all().end() &&
         context_.runtime.Now() - link->second->down_since() < replication::kTick;
}

Task<Router::Attempt> Router::RunHere(const Way& way, const redis::Batch& batch, std::string& out,
                                      Uptime started, redis::Caller* caller) {
  const DbId id = way.route->record.id;
  for (;;) {
    tenancy::Tab tab(way.share);
    // One whose client has ended holds its keys as a late one does, since it may turn out to be.
    const bool ended = batch.writes && caller != nullptr && caller->ended();
    const auto hold = ended ? WriteOrder::Hold::kAtOnce : WriteOrder::Hold::kOnceLate;
    const Uptime since = WaitingSince(batch, caller, started);
    WriteOrder::Place place(write_order_, id, batch,
                            {caller != nullptr ? caller->id() : 0, since, since},
                            MustHoldEveryKey(batch, caller, context_.runtime.Now() - since)
                                ? WriteOrder::Hold::kEveryKey
                                : hold);
    LocalFence fence(replicas_, place, out, caller);
    if (ended) {
      // A late one is judged by this host's own order of events, which no standstill changes.
      if (!caller->late())
        co_await AwaitClocks(context_.commons, context_.runtime.Now(), YoungUntil(*caller));
      NoteStandstill(context_, *caller);
      NEAP_CO_TRY(caller->CheckPresent());
      fence.set_look({.ended = true, .late = caller->late(), .dated = caller->dated()});
    }
    const std::uint64_t epoch = way.route->record.config.epoch;
    Attempt attempt = co_await RunHere(id, batch, out, tab, &fence, nullptr, /*forwarded=*/false);
    place.Leave();
    if (!attempt && fence.lapsed()) continue;
    if (!attempt && attempt.error().kind == ErrorKind::kUnknown && fence.tag().request != 0) {
      co_await Recover(*way.route, epoch, fence.tag(), DeadlineOf(batch, caller, started),
                       Popper(batch, caller), attempt, out);
    }
    co_return attempt;
  }
}

// For a write that this host logged as the primary of that epoch.
Task<> Router::Recover(Route& route, std::uint64_t epoch, WriteTag tag, Uptime deadline,
                       const redis::Caller* popper, Attempt& attempt, std::string& out) {
  // This host may have been paused for all of the request's time, and its client be waiting still.
  deadline = std::max(deadline, context_.runtime.Now() + kLastLook);
  Result<Forwarded> found = co_await AwaitReply(route, context_.self, epoch, tag, deadline, popper);
  if (!found) co_return;
  out.append(found->result.view());
  attempt = std::move(found->redirect);
}

Task<Router::Attempt> Router::RunHere(DbId id, const redis::Batch& batch, std::string& out,
                                      tenancy::Tab& tab, KeepingFence* fence,
                                      const CallBacks::Unlogged* unlogged, bool forwarded) {
  // A write's place says nothing of what another primary has done meanwhile.
  const auto epoch = [&] {
    return replicas_.PrimaryOf(id) != nullptr ? replicas_.Find(id)->record().config.epoch : 0;
  };
  const std::uint64_t came_in = batch.writes ? epoch() : 0;
  if (call_backs_.Needed(id)) co_await call_backs_.Await(id, unlogged);
  // A primary with no followers may have heard no other clock.
  if (const auto* own = replicas_.Find(id);
      own != nullptr && Logins::Overlaps(batch.login, own->record())) {
    co_await logins_.TimeFor(own->record());
  }
  DbId whole = id;
  if (replicas_.PrimaryOf(id) != nullptr) {
    const catalog::Database& record = replicas_.Find(id)->record();
    whole = catalog::WholeId(record);
    if (batch.login != redis::Login{} && logins_.Revoked(batch.login, record)) {
      co_return Fail(ErrorKind::kInvalid,
                     "the password that this connection gave has been changed");
    }
    if (record.partition) tab.set_partition(id);
    const std::uint64_t per_s = record.settings.max_operations_per_s;
    const bool needs_room = record.partition && record.settings.max_bytes > 0 && batch.writes;
    Result<Duration> wait;
    if (record.partition && per_s > 0) {
      wait = co_await limit_shares_.Spend(record, batch.operations);
    } else {
      wait = rations_.Spend(id, per_s, batch.operations, context_.runtime.Now());
    }
    if (!wait) {
      tab.account().NoteRefusal(tenancy::Want::kOperations);
      co_return Failure(wait.error());
    }
    if (*wait > Duration::zero()) {
      tab.account().NoteWait(tenancy::Want::kOperations);
      co_await io::Sleep(context_.runtime, *wait);
    }
    if (needs_room) co_await limit_shares_.MakeRoom(id);
  }
  for (redis::Culprit culprit; replication::Primary* const primary = replicas_.PrimaryOf(id);) {
    if (batch.writes && epoch() != came_in) break;
    const std::size_t start = out.size();
    const auto slot_counts = slot_samples_.Find(id);
    const auto body = [&](engine::Transaction& transaction) {
      out.resize(start);
      redis::UsedKeys* const used = fence != nullptr ? fence->OnRun(transaction) : nullptr;
      Task<Result<>> run = redis::Execute(
          batch, transaction, out,
          {&sandboxes_, id, &culprit,
           /*importing=*/primary->KeepsExpired(), &cursors_, whole, slot_counts.get(),
           fence != nullptr ? fence->stayed() : std::nullopt, used});
      return used != nullptr ? fence->Watch(std::move(run), transaction) : std::move(run);
    };
    const engine::Intent intent{.writes = batch.writes,
                                .grows = batch.grows,
                                .fence = fence,
                                .meter = &tab,
                                .size_bytes = batch.commands.size(),
                                .forwarded = forwarded};
    const Result<replication::Served> served = co_await primary->Serve(intent, body);
    const std::size_t replied_bytes = served == replication::Served::kDone
                                          ? redis::RepliesBytes(std::string_view(out).substr(start))
                                          : 0;
    // What a host sends for a client that waits is free, unless it brings that client a lot.
    if (batch.operations > 0 || replied_bytes > kFreeReplyBytes) {
      tenancy::Usage usage = tab.usage();
      usage.read_bytes = std::max(usage.read_bytes, replied_bytes);
      if (const std::size_t more = rations_.Settle(id, batch.operations, usage); more > 0)
        limit_shares_.NoteDemand(id, more);
    }
    if (served == replication::Served::kDone) co_return std::nullopt;
    out.resize(start);
    if (served) break;
    // A step that ran out of time or memory has logged nothing, and the others may still work.
    const ErrorKind kind = served.error().kind;
    if (!culprit.step || culprit.error || kind == ErrorKind::kInvalid ||
        kind == ErrorKind::kUnknown) {
      co_return Failure(culprit.error ? served.error() : FinalIfHopeless(served.error(), tab));
    }
    culprit.error = FinalIfHopeless(served.error(), tab);
  }
  co_return TurnAway(id);
}

Router::Attempt Router::TurnAway(DbId id) {
  replication::Replica* const replica = replicas_.Find(id);
  if (replica == nullptr) return Redirect{fmt::format("{} has no replica of it", context_.self)};
  replica->OnAsked();
  return Redirect{replica->Obstacle(), {replica->record()}};
}

Task<Router::Attempt> Router::RunAt(NodeName host, const Way& way, const redis::Batch& batch,
                                    std::string& out, Try which, Uptime started,
                                    redis::Caller* caller) {
  Attempt attempt;
  if (Result<> sent =
          co_await SendTo(std::move(host), way, batch, out, which, started, caller, *attempt);
      !sent) {
    attempt = Failure(std::move(sent.error()));
  }
  co_return attempt;
}

// It returns no Attempt, since each way out would add one to the memory of every request in flight.
Task<Result<>> Router::SendTo(NodeName host, const Way& way, const redis::Batch& batch,
                              std::string& out, Try which, Uptime started, redis::Caller* caller,
                              std::optional<Redirect>& redirect) {
  std::optional<tenancy::Window::Place> place;
  if (const std::size_t bytes = batch.commands.size() + batch.room_bytes;
      bytes > kLargeBatchBytes) {
    NEAP_CO_TRY(co_await TakePlace(context_.runtime, *way.share, bytes, host, place));
  }
  // Over a link, so that a frozen primary is given up as soon as its followers give it up.
  const std::shared_ptr<replication::Link> link = context_.links.To(host, way.route->record.id);
  const auto unreachable = [&] {
    redirect = Redirect{fmt::format("{} cannot be reached", host)};
    return Result<>();
  };
  if (batch.writes && caller != nullptr && MayBeNew(*link, which == Try::kLater, started, *caller))
    co_await DateByOlderLinks(context_, *caller);
  // A write or a script that met its exit would fail. A plain read can be sent again, and if that
  // finds it still leading, it has yet to hand over, and so will be there for this. Nor is a write
  // risked on a member that most likely does not lead.
  Route& route = *way.route;
  const bool guessed = batch.writes && host != route.record.config.primary;
  if (link->channel() != nullptr &&
      (guessed || (link->condition(0).leaving && (batch.writes || redis::HasScript(batch))))) {
    std::string nothing;
    NEAP_CO_TRY(co_await SendTo(host, way, EmptyRead(batch.login), nothing, which, started, nullptr,
                                redirect));
    if (redirect) co_return {};
  }
  if (link->channel() == nullptr || link->channel()->closed()) co_return unreachable();

  io::Runtime& runtime = context_.runtime;
  const std::shared_ptr<rpc::Channel> channel = link->channel()->shared_from_this();
  const Uptime sent = runtime.Now();
  const Uptime last_pong = link->last_pong();
  // A try that stays at its primary would lose its place in line if it had to be sent again.
  const Duration stay = caller != nullptr && caller->blocking() ? engine::kLongestStay : 0us;
  const Duration window = std::min(ChooseWindow(*link, sent, which == Try::kFirst && !place) + stay,
                                   replication::kLease);
  if (batch.writes) link->Renew(sent);
  std::optional<OutcomeFinder::Sent> write;
  const Uptime since = WaitingSince(batch, caller, started);
  const std::uint64_t request =
      batch.writes ? write.emplace(outcomes_, *channel, caller, since).tag().request : 0;
  const std::uint64_t epoch = route.record.config.epoch;
  Task<Result<Forwarded>> call = channel->Call(
      Forward{route.record.id, Counted(batch, which < Try::kSentBack), link->answered(), window,
              request, batch.writes ? since - last_pong : 0us,
              batch.writes && caller != nullptr ? caller->id() : 0,
              which == Try::kHoldingEveryKey || MustHoldEveryKey(batch, caller, sent - since)},
      kForwardLimit);
  // A link that falls silent winds down. If only the way was held up, the reply may yet come.
  std::optional<Uptime> fenced;
  const auto deposed = [&]() -> Task<bool> {
    co_await channel->Closed();
    fenced = FenceClosed(*link, last_pong, window);
    std::ignore =
        co_await io::WithTimeout(runtime, std::max(started + kRequestLimit - runtime.Now(), 0us),
                                 AwaitSuccessor(route, host, epoch));
    co_return false;
  };
  // A reply is large, and a race keeps several of its result for each write in flight.
  Result<Forwarded> reply;
  Task<bool> answered = Await(std::move(call), reply);
  if (batch.writes) answered = WhenEither(std::move(answered), deposed());
  if (!co_await std::move(answered))
    reply = Fail(ErrorKind::kUnknown, "{} stopped answering", host);
  if (!reply && reply.error().kind == ErrorKind::kUnknown) {
    if (!batch.writes && redis::HasScript(batch)) co_return DiedWithScript(host);
    if (!batch.writes) {
      Rare<"host: a forwarded read was sent again">();
      co_return unreachable();
    }
    // Otherwise the primary itself said so, and is done with it.
    if (channel->closed() || runtime.Now() - sent >= kForwardLimit) {
      channel->WindDown({ErrorKind::kUnknown, "a write was given up"});
      const Uptime closed = fenced.value_or(FenceClosed(*link, last_pong, window));
      co_await io::Sleep(runtime, std::max(closed - runtime.Now(), 0us));
    }
    const Uptime deadline = DeadlineOf(batch, caller, started);
    if (const redis::Caller* const popper = Popper(batch, caller);
        write && (deadline > runtime.Now() || popper != nullptr)) {
      auto found = co_await AwaitReply(route, host, epoch, write->tag(), deadline, popper);
      if (found) reply = std::move(found);
      if (reply && reply->redirect && redis::HasScript(batch)) co_return DiedWithScript(host);
    }
    if (!reply && write && channel->closed()) {
      co_await io::Sleep(runtime, std::max(write->stand_by_until() - runtime.Now(), 0us));
    }
  }
  if (reply && channel->closed() && batch.writes && caller != nullptr) {
    Rare<"host: a forwarded write outlasted its link">();
    // Only an answer would show whether such a client has gone.
    if (reply->redirect && caller->backlogged()) co_return Stalled(host);
  }
  if (!reply) co_return Failure(std::move(reply.error()));
  if (reply->redirect && write && write->withdrawn()) co_return Stalled(host);
  if (reply->redirect && caller != nullptr)
    NEAP_CO_TRY(CheckMaySendAgain(reply->redirect->obstacle, *caller, runtime.format()));
  out.append(reply->result.view());
  redirect = std::move(reply->redirect);
  co_return {};
}

// As FindReply. After the deadline it goes on for as long as `popper`, if any, is connected.
Task<Result<Router::Forwarded>> Router::AwaitReply(Route& route, NodeName host, std::uint64_t epoch,
                                                   WriteTag tag, Uptime deadline,
                                                   const redis::Caller* popper) {
  io::Runtime& runtime = context_.runtime;
  const auto give_up = [&]() -> Task<bool> {
    co_await io::Sleep(runtime, std::max(deadline - runtime.Now(), 0us));
    while (popper != nullptr && !popper->ended() && !route.record.dropped) {
      Rare<"host: a pop waits on for its outcome">();
      co_await io::Sleep(runtime, redis::kPatrolPause);
    }
    co_return false;
  };
  Result<Forwarded> found = Fail(ErrorKind::kUnknown, "nobody has said");
  co_await WhenEither(Await(FindReply(route, std::move(host), epoch, tag), found), give_up());
  co_return found;
}

// Gives the reply that `host` owes.
Task<Result<Router::Forwarded>> Router::FindReply(Route& route, NodeName host, std::uint64_t epoch,
                                                  WriteTag tag) {
  Outcome outcome;
  const auto succeeded = [&]() -> Task<bool> {
    std::ignore = co_await AwaitSuccessor(route, host, epoch);
    co_return false;
  };
  while (!co_await WhenEither(Await(outcomes_.Ask(host, route.record.id, tag), outcome),
                              succeeded())) {
    host = route.record.config.primary;
    epoch = route.record.config.epoch;
  }
  if (outcome.kind == Outcome::Kind::kDone) {
    Rare<"host: a kept result gave the reply to a write">();
    co_return Forwarded{std::nullopt, outcome.result};
  }
  if (outcome.kind != Outcome::Kind::kNotDone) co_return Fail(ErrorKind::kUnknown, "nobody knows");
  Rare<"host: the kept results showed that a write was not done">();
  co_return Forwarded{Redirect{"its primary stopped answering"}};
}

// Returns once another than `host` has won an epoch after that one.
Task<Result<>> Router::AwaitSuccessor(Route& route, NodeName host, std::uint64_t epoch) {
  for (std::size_t asked = 0;; ++asked) {
    co_await io::Sleep(context_.runtime, kSuccessorPause);
    std::vector<NodeName> others = catalog::Members(route.record);
    std::erase(others, host);
    if (const replication::Replica* const own = replicas_.Find(route.record.id);
        own != nullptr && own->store().member()) {
      route.Learn(own->record());
    } else if (!others.empty()) {
      const Result<catalog::Database> record = co_await context_.links.Call(
          others[asked % others.size()], FindDatabase{route.record.name}, replication::kFirstWait);
      if (record && record->id == route.record.id) route.Learn(*record);
    }
    if (route.record.config.epoch > epoch && route.record.config.primary != host) co_return {};
  }
}

}  // namespace neap::host
