#include "replication/replicas.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/check.h"
#include "base/rare.h"
#include "catalog/doubts.h"
#include "catalog/layout.h"
#include "catalog/splits.h"
#include "files/headroom.h"
#include "io/patience.h"
#include "replication/fitness.h"
#include "replication/relayed_swap.h"

namespace neap::replication {
namespace {

// Without progress. A host with one folder waits for ever.
constexpr Duration kOpenLimit = 1min;

Task<Result<>> OnceOpeningSticks(const Context& folder) {
  std::uint64_t progress = 0;
  // It may have stuck at an earlier step of the start.
  Uptime moved = folder.runtime.Now() - folder.stalled_for();
  while (folder.runtime.Now() - moved < kOpenLimit) {
    co_await io::Sleep(folder.runtime, kSilence);
    const std::uint64_t now = folder.log.whole().opening_progress();
    if (std::exchange(progress, now) != now) moved = folder.runtime.Now();
  }
  co_return Fail(ErrorKind::kUnknown, "no answer in {:.3g} s", ToSeconds(kOpenLimit));
}

Context& Furnish(std::deque<Shelf>& shelves, Replicas& replicas, Commons& commons,
                 const std::vector<Storage>& folders, std::uint64_t log_bytes) {
  for (const Storage& folder : folders) {
    shelves.emplace_back(replicas, commons, folder, shelves.size(), log_bytes);
  }
  return shelves.front().context();
}

// Whether the requests that a few peers hold could fill it at one stroke. A limit that the largest
// values fill by themselves would only keep them waiting.
bool IsSmall(const Replicas::Limits& limits) {
  return limits.pressing_bytes >= 32 * kMiB && limits.pressing_bytes < kGiB;
}

std::vector<const Condition*> ConditionsOf(const std::deque<Shelf>& shelves) {
  std::vector<const Condition*> conditions;
  conditions.reserve(shelves.size());
  for (const Shelf& shelf : shelves) conditions.push_back(&shelf.context().condition);
  return conditions;
}

// One that was lost has no database until a rebuild begins, and reserves names until that has left
// nothing out. Meanwhile a peer may have the log that names a database's files.
Task<bool> LackedByWholeCatalog(catalog::Catalog& catalog, DbId id) {
  const auto names = co_await catalog.consensus().List(catalog::layout::kNames);
  const Result<catalog::Marks> marks = co_await catalog.ReadMarks();
  if (!names || !marks || !marks->reserved.empty()) co_return false;
  if (names->items.empty() && !marks->rebuilt) co_return false;
  const Result<catalog::Database> record = co_await catalog.Get(id);
  co_return !record && record.error().kind == ErrorKind::kNotFound;
}

}  // namespace

Replicas::Replicas(Services services, const std::vector<Storage>& folders, Limits limits)
    : limits_(limits),
      commons_(*this, std::move(services), [this] { return AllStalled(); }),
      context_(Furnish(shelves_, *this, commons_, folders, limits.log_bytes)),
      sessions_(context_.runtime, context_.links.clock(), ConditionsOf(shelves_),
                [this] { return AllStalled(); }),
      relief_(context_.runtime) {
  const rpc::Dialer::Detour detour = [this](const rpc::Peer& peer) {
    return sessions_.From(peer, context_.directory);
  };
  commons_.detouring.set_detour(detour);
  for (const Storage& folder : folders) folder.files.set_detour(detour);
}

Task<Result<>> Replicas::Open() {
  if (commons_.shards.several()) {
    for (Shelf& shelf : shelves_) co_await shelf.ConnectShards();
    for (const Context& folder : contexts()) {
      if (folder.failure) ShareFailure(folder);
    }
  }
  std::vector<Task<Result<>>> openings;
  for (Shelf& shelf : shelves_) {
    if (shelf.context().failure) continue;
    openings.push_back(Open(shelf));
  }
  NEAP_CO_TRY(co_await AllSucceed(std::move(openings)));
  if (std::ranges::none_of(shelves_, &Shelf::opened)) co_return Failure(co_await failure_.Get());
  co_await commons_.shards.AskAll([](Replicas& shard) { shard.OnOpened(); });
  co_return {};
}

void Replicas::OnOpened() {
  SettleDoubles();
  for (const auto& [id, replica] : replicas_) unlisted_.insert(id);
  unseen_ = unlisted_;
}

Task<Result<>> Replicas::Open(Shelf& shelf) {
  const bool alone = shelves_.size() == 1;
  const Result<> read = co_await (
      alone ? shelf.Read() : WhenEither(shelf.Read(), OnceOpeningSticks(shelf.context())));
  if (read) co_await shelf.Open();
  if (read || alone || !IsDisksFault(read.error())) co_return read;
  Abandon(shelf);
  GiveUp(shelf.context(), read.error());
  co_return {};
}

void Replicas::Abandon(Shelf& shelf) {
  shelf.Abandon();
  std::erase_if(replicas_,
                [&](const auto& entry) { return &entry.second->context() == &shelf.context(); });
  commons_.shards.TellIfMain([folder = shelf.context().folder](Replicas& shard) {
    shard.Abandon(shard.shelves_[folder]);
  });
}

Task<Error> Replicas::Run(rpc::Handlers& handlers) {
  HandleAsFollower(handlers);
  HandleAsPrimary(context_.links.handlers());
  if (shelves_.size() > 1) scope_.Spawn(WatchForStalls());
  running_ = true;
  began_running_.NotifyAll();
  return failure_.Get();
}

Task<> Replicas::PrepareForListing() {
  while (!running_) co_await began_running_.Wait();
  for (const auto& [id, replica] : replicas_) unseen_.insert(unseen_.end(), id);
}

Replica* Replicas::Find(DbId id) const {
  const auto found = replicas_.find(id);
  return found == replicas_.end() ? nullptr : found->second.get();
}

Replica* Replicas::Find(const std::string& name) const {
  const auto named = by_name_.find(name);
  Replica* const replica = named == by_name_.end() ? nullptr : Find(named->second);
  if (replica == nullptr || replica->record().name != name) return nullptr;  // A rewind renames.
  return replica->store().member() ? replica : nullptr;
}

std::optional<DbId> Replicas::AnyMember() const {
  const auto found =
      std::ranges::find_if(replicas_, [](auto& each) { return each.second->store().member(); });
  return found == replicas_.end() ? std::nullopt : std::optional(found->first);
}

Primary* Replicas::PrimaryOf(DbId id) const {
  Replica* const replica = Find(id);
  return replica == nullptr ? nullptr : replica->primary();
}

std::vector<DbId> Replicas::ids() const {
  std::vector<DbId> ids;
  ids.reserve(replicas_.size());
  for (const auto& [id, replica] : replicas_) ids.push_back(id);
  return ids;
}

Replica& Replicas::Ensure(DbId id, Context& folder) {
  NEAP_CHECK(shards().Owns(id));
  std::shared_ptr<Replica>& replica = replicas_[id];
  if (!replica) replica = std::make_shared<Replica>(folder, id);
  return *replica;
}

Result<std::shared_ptr<Replica>> Replicas::Require(DbId id) const {
  if (const auto found = replicas_.find(id); found != replicas_.end()) return found->second;
  if (!shards().Owns(id))
    return Fail(ErrorKind::kUnavailable, "another shard of {} would have it", context_.self);
  return Fail(ErrorKind::kUnavailable, "{} has no replica of it", context_.self);
}

void Replicas::SetCondition(bool Condition::* flag, bool value, Context* folder) {
  bool changed = false;
  for (Context& context : contexts()) {
    if (folder != nullptr && folder != &context) continue;
    changed |= std::exchange(context.condition.*flag, value) != value;
  }
  if (!changed) return;
  Reconsider();
  ShareFolders();
}

void Replicas::Reconsider() {
  for (const auto& [id, replica] : replicas_) replica->OnHostChanged();
}

// ---- Folders

bool Replicas::AllStalled() const {
  return std::ranges::all_of(shelves_,
                             [](const Shelf& shelf) { return shelf.context().stalled(); });
}

std::size_t Replicas::MemoryBytes() const {
  std::size_t bytes = 0;
  for (const Shelf& shelf : shelves_) bytes += shelf.context().memory_bytes;
  return bytes;
}

catalog::Load Replicas::load() const {
  catalog::Load sum;
  for (const Shelf& shelf : shelves_) sum.Add(shelf.context().load);
  return sum;
}

// By the room that each of its replicas would have to grow in. But one that the first listing
// names, and that no folder showed, may lie in a log that was set aside, and must answer for that.
Context& Replicas::ChooseFolder(const catalog::Database& record) {
  // Only there can it link its parent's files.
  const Replica* const parent = Find(ParentOf(record).value_or(record.id));
  const auto merit = [this, parent](const Shelf& shelf) {
    const Context& folder = shelf.context();
    const bool ailing = folder.stalled() || !Judge(folder.condition).may_take_replicas;
    const double room =
        1 + static_cast<double>(files::HeadroomBytes(folder.files.errands().space()));
    const bool may_have_it = !listed_ && folder.log.set_aside().any();
    return std::tuple(!shelf.opened(), folder.takes_replicas, may_have_it,
                      parent != nullptr && &parent->context() == &folder && !ailing, !ailing,
                      room / static_cast<double>(1 + folder.load.replicas));
  };
  return std::ranges::max_element(shelves_, {}, merit)->context();
}

void Replicas::GiveUp(Context& folder, const Error& why) {
  if (folder.failure) return;
  const auto works = [&](const Context& other) { return &other != &folder && !other.failure; };
  if (std::ranges::none_of(contexts(), works)) {
    failure_.Set(why);
    if (shelves_.size() == 1) return;
  }
  Rare<"replication: one of several folders failed">();
  if (!folder.on_shard)
    spdlog::error("doing without the data folder {}: {}", folder.path, why.message);
  folder.failure = why;
  ShareFailure(folder);
  for (const auto& [id, replica] : In(folder)) replica->StandDown();
}

void Replicas::ShareFailure(const Context& folder) {
  commons_.shards.TellIfMain(
      [number = folder.folder, why = folder.failure.value_or(Error{})](Replicas& shard) {
        shard.GiveUp(shard.shelves_[number].context(), why);
      });
}

// A host with one folder falls silent instead.
Task<> Replicas::WatchForStalls() {
  while (true) {
    co_await io::Sleep(context_.runtime, kTick);
    for (const Context& folder : contexts()) {
      if (folder.failure || !folder.stalled()) continue;
      for (const auto& [id, replica] : In(folder)) {
        if (replica->primary() != nullptr || replica->following() != nullptr) replica->StandDown();
      }
    }
  }
}

// ---- The catalog

void Replicas::OnRecord(DbId id, const catalog::Database* record) {
  if (record == nullptr) {
    if (replicas_.contains(id) && unlisted_.insert(id).second) scope_.Spawn(Trace(id));
    return;
  }
  unlisted_.erase(id);
  unseen_.erase(id);
  if (!record->dropped) by_name_[record->name] = id;
  Replica* const known = Find(id);
  if (known == nullptr && !listed_) commons_.unfound.insert(id);
  (known != nullptr ? *known : Ensure(id, ChooseFolder(*record))).Confirm(*record);
}

void Replicas::OnListed() {
  if (std::exchange(listed_, true)) return;
  for (const DbId id : unlisted_) scope_.Spawn(Trace(id));
}

// Nothing can be corrected in a catalog that has been wound back.
bool Replicas::Accounted() const {
  const auto accounted = [this](const auto& entry) {
    const Replica& replica = *entry.second;
    return replica.confirmed() ? !replica.correcting() : unrecorded_.contains(entry.first);
  };
  return listed_ && (!commons_.wound_back.empty() || std::ranges::all_of(replicas_, accounted));
}

// Being left out of the catalog is no reason to erase anything, because the catalog may have been
// lost. Only the database's own record can say that this host is no longer a member.
Task<> Replicas::Trace(DbId id) {
  io::Patience patience(context_.runtime, 1s, 30s);
  while (unlisted_.contains(id)) {
    const std::shared_ptr<Replica> replica = replicas_.at(id);
    if (replica->store().member() || !replica->confirmed()) {
      const Result<catalog::Database> record = co_await context_.catalog.Get(id);
      if (record) replica->Confirm(*record);
      if (!record && record.error().kind == ErrorKind::kNotFound) unrecorded_.insert(id);
      // Files with no log are what a crash leaves of an erasure. No manifest can name them again,
      // and the tombstone that would have them removed may have been lost with the catalog.
      if (!record && record.error().kind == ErrorKind::kNotFound &&
          replica->record().version == 0 && replica->store().PurgedThrough() &&
          co_await LackedByWholeCatalog(context_.catalog, id) && !replica->confirmed()) {
        replica->store().holdings().Clear();
        replica->store().ForgoSetAside();
      }
    }
    if (replica->gone() && unlisted_.erase(id) > 0) {
      if (const auto named = by_name_.find(replica->record().name);
          named != by_name_.end() && named->second == id) {
        by_name_.erase(named);
      }
      unseen_.erase(id);
      unrecorded_.erase(id);
      replicas_.erase(id);
    } else {
      co_await patience.Pause();
    }
  }
}

// ---- Peers

void Replicas::HandleAsFollower(rpc::Handlers& handlers) {
  handlers.On<Ping>([this](rpc::Channel& channel, Ping ping) {
    // A new caller may be a host that has just started, and that refused this one a moment ago.
    if (sessions_.Find(channel) == nullptr) context_.links.Redial();
    sessions_.OnPing(channel, ping);
  });
  handlers.On<ForShard>([](rpc::Channel&, ForShard) {});  // It has brought its channel here.
  handlers.On<Introduce>([this](rpc::Channel& channel, Introduce told) -> Task<Result<rpc::Done>> {
    if (Session* const session = sessions_.Find(channel)) session->set_peer(std::move(told.name));
    if (IsSmall(limits_) && context_.runtime.format() >= Format::kV7)
      channel.Send(ShortOfMemory{{.limit_bytes = limits_.pressing_bytes}});
    co_return rpc::Done{};
  });
  const auto doubts = std::make_shared<catalog::Doubts>(context_.runtime, context_.incarnation);
  handlers.On<Attach>(
      [this, doubts](rpc::Channel& channel, Attach attach) -> Task<Result<Attached>> {
        Session* const session = sessions_.Find(channel);
        if (session == nullptr) co_return Fail(ErrorKind::kUnavailable, "the session has ended");
        // This host may have been away, and another have had its name and address meanwhile.
        doubts->Raise();
        NEAP_CO_LET(const auto replica, Require(attach.record.id));
        co_return replica->OnAttach(*session, std::move(attach));
      });
  handlers.On<Restore>([this](rpc::Channel&, Restore restore) -> Task<Result<rpc::Done>> {
    NEAP_CO_LET(const auto replica, Require(restore.record.id));
    NEAP_CO_TRY(replica->OnRestore(std::move(restore)));
    co_return rpc::Done{};
  });
  handlers.On<Append>([this](rpc::Channel& channel, Append append) {
    if (Replica* replica = Find(append.db)) replica->OnAppend(channel, std::move(append));
    WatchMemory();
  });
  handlers.On<Stock>([this](rpc::Channel&, Stock stock) -> Task<Result<Stocked>> {
    NEAP_CO_LET(const auto replica, Require(stock.db));
    // It may have told the catalog already that it has nothing.
    if (!replica->store().member() || replica->context().failure) {
      co_return Fail(ErrorKind::kUnavailable, "{} does not keep a replica of it", context_.self);
    }
    NEAP_CO_TRY(co_await replica->store().holdings().Stock(std::move(stock)));
    co_return Stocked{};
  });
  handlers.On<Poll>([this](rpc::Channel&, Poll poll) -> Task<Result<Vote>> {
    NEAP_CO_LET(const auto replica, Require(poll.record.id));
    co_return co_await replica->OnPoll(std::move(poll));
  });
  handlers.On<CouldLead>([this](rpc::Channel& channel, CouldLead) -> Task<Result<rpc::Done>> {
    const Session* const session = sessions_.Find(channel);
    const NodeName caller = session != nullptr ? session->peer() : "";
    const std::shared_ptr<Link> link = caller.empty() ? nullptr : context_.links.To(caller);
    const Uptime until = context_.runtime.Now() + kTick;
    if (!co_await context_.incarnation.Confirm()) {
      co_return Fail(ErrorKind::kUnavailable, "{} cannot reach the catalog", context_.self);
    }
    if (!link) co_return rpc::Done{};
    if (link->channel() == nullptr && context_.runtime.Now() < until) {
      co_await io::WaitAtMost(context_.runtime, until - context_.runtime.Now(), link->renewed());
    }
    if (link->channel() != nullptr) co_return rpc::Done{};
    co_return Fail(ErrorKind::kSystem, "{} cannot dial {}", context_.self, caller);
  });
  handlers.On<RelayedSwap>(
      [this](rpc::Channel&, RelayedSwap swap) { return SwapForPeer(context_, std::move(swap)); });
  handlers.On<TakeOver>([this](rpc::Channel& channel, TakeOver asked) {
    if (Replica* replica = Find(asked.db)) replica->OnTakeOver(channel);
  });
  for (rpc::Handlers* either : {&handlers, &context_.links.handlers()}) {
    either->On<Detach>([this](rpc::Channel& channel, Detach detach) {
      if (Replica* replica = Find(detach.record.id)) replica->OnDetach(channel, std::move(detach));
    });
  }
}

void Replicas::HandleAsPrimary(rpc::Handlers& handlers) {
  handlers.On<Ack>([this](rpc::Channel& channel, Ack ack) {
    if (Primary* primary = PrimaryOf(ack.db)) primary->OnAck(channel, ack);
    WatchMemory();
  });
  handlers.On<ShortOfMemory>([this](rpc::Channel& channel, ShortOfMemory told) {
    commons_.pushback.Hear(&channel, told.fullness, context_.runtime.Now());
  });
  handlers.On<FlushSoon>([this](rpc::Channel&, FlushSoon asked) {
    if (Primary* primary = PrimaryOf(asked.db)) primary->FlushSoon();
  });
}

}  // namespace neap::replication
