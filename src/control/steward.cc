#include "control/steward.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/rare.h"

namespace neap::control {
namespace {

constexpr Duration kIdlePause = 1s;
constexpr Duration kBusyPause = 50ms;
constexpr Duration kPausePerPing = 20ms;
constexpr Duration kHastyPingLimit = 300ms;
// A new controller has every host to shake hands with, and tenants of its own to serve.
constexpr std::size_t kUsagesAtOnce = 16;
// Usage is gathered as often as it can be at a negligible cost.
constexpr Duration kPausePerDatabase = 10ms;
constexpr Duration kShortestUsagePause = 5s;
// Sizes swing with flushes and merges, and replicas should not chase them.
constexpr Duration kBalanceEvery = 10min;
// A rebuild that has put nothing back for this long has ended.
constexpr Duration kRebuildPause = 10s;
// Thousands are created one primary after another, so the fleet looks uneven until the last. A
// trickle of creations holds nothing up.
constexpr Duration kPausePerCreation = 20ms;
constexpr Duration kUsageLimit = 5s;
// Long enough for a restart, which unblocks writes sooner than a copy would.
constexpr Duration kUnblockAfter = 5s;
// So many absences, with no return that lasted this long, count as one.
constexpr int kAbsencesInSpell = 4;
constexpr Duration kSteadyAfter = 1min;

// What a host may be receiving at once. A hot host's primaries don't wait for other moves.
constexpr std::size_t kSlots = 4;
constexpr std::size_t kSlotsToCool = 16;
constexpr std::size_t kSlotsToUnblock = 32;
// A move that is stuck must not hold its slot for ever.
constexpr Duration kPatience = 30s;
constexpr int kPatienceFactor = 10;

// Work for one turn of the host's loop, in hosts looked at.
constexpr std::size_t kLooksPerTurn = 100'000;
constexpr std::size_t kMostDeferred = 64;
// Repair waits while balancing calls hosts and the catalog.
constexpr Duration kLongestTurn = 500ms;

std::size_t LooksFor(const FleetMap& map, const FleetMap::Database& database) {
  const auto full = [&](HostIndex host) { return map.hosts()[host].nearly_full; };
  const std::size_t all = map.hosts().size();
  return database.wanted.size() * (std::ranges::any_of(database.wanted, full)
                                       ? all
                                       : std::min(all, HostsToTry(map, database) + kMostPeers));
}

std::size_t CountUp(const FleetMap& map, const HostList& hosts) {
  return std::ranges::count_if(hosts, [&](HostIndex host) { return map.hosts()[host].up; });
}

// The host that a change brings in or, if none, the one that it makes the primary.
HostIndex TargetOf(const HostList& before, const HostList& after) {
  return std::ranges::find(before, after.back()) == before.end() ? after.back() : after.front();
}

}  // namespace

Steward::Steward(io::Runtime& runtime, rpc::Dialer& dialer, catalog::Catalog& catalog,
                 catalog::Directory& directory, OnDropped on_dropped)
    : runtime_(runtime),
      dialer_(dialer),
      catalog_(catalog),
      directory_(directory),
      on_dropped_(std::move(on_dropped)) {
  scope_.Spawn(catalog_.FollowAll([this](DbId id, const auto* record) { OnDatabase(id, record); },
                                  [this] { listed_ = true; }));
  scope_.Spawn(FollowNodes());
  scope_.Spawn(PingHosts());
  scope_.Spawn(Work());
}

void Steward::OnDatabase(DbId id, const catalog::Database* record) {
  registrar_.OnDatabase(id, record);
  if (record == nullptr) {
    map_.Erase(id);
  } else {
    if (listed_ && !record->dropped && !map_.databases().contains(id)) {
      const Uptime now = runtime_.Now();
      const Duration pause = record->version > catalog::kLeap ? kRebuildPause : kPausePerCreation;
      rebuilt_by_ = std::min(std::max(rebuilt_by_, now) + pause, now + kRebuildPause);
    }
    map_.Set(*record);
    partitions_.OnDatabase(*record);
    if (record->dropped && on_dropped_) on_dropped_(*record);
    if (record->partition && listed_) changed_wholes_.insert(record->partition->first);
    if (record->wanted.size() == 1) singles_.insert(id);
    if (!record->dropped) {
      ids_[record->name] = id;
    } else if (const auto named = ids_.find(record->name);
               named != ids_.end() && named->second == id) {
      ids_.erase(named);
    }
  }
}

std::vector<NodeName> Steward::HostsOf(const std::string& name) const {
  const auto named = ids_.find(name);
  if (named == ids_.end() || !map_.databases().contains(named->second)) return {};
  return map_.Names(map_.databases().at(named->second).in_sync);
}

Task<> Steward::FollowNodes() {
  while (true) {
    map_.SetNodes(directory_.nodes());
    std::erase_if(away_since_, [&](const auto& away) { return !directory_.Find(away.first); });
    std::erase_if(spells_, [&](const auto& spell) { return !directory_.Find(spell.first); });
    balance_due_ = {};
    co_await directory_.changed().Wait();
  }
}

Task<> Steward::PingHosts() {
  while (true) {
    std::vector<Task<Result<>>> pings;
    for (const auto& [name, node] : directory_.nodes()) {
      if (node.role != catalog::Role::kHost) continue;
      pings.push_back(PingHost(node, std::ssize(pings) * kPausePerPing));
    }
    (void)co_await AllSucceed(std::move(pings));
    co_await io::Sleep(runtime_, kIdlePause);
  }
}

void Steward::OnTip(const NodeName& host) {
  if (const catalog::Node* node = directory_.Find(host)) scope_.Spawn(Investigate(*node));
}

void Steward::OnHot(const NodeName& host) {
  if (directory_.Find(host) != nullptr && runtime_.format() >= Format::kV6)
    hot_hosts_.OnHot(map_.Index(host));
}

// The lookout has waited already. The second ping puts right a host that was only slow.
Task<> Steward::Investigate(catalog::Node host) {
  (void)co_await PingHost(host, 0s, kHastyPingLimit);
  if (away_since_.contains(host.name)) (void)co_await PingHost(host, 0s);
}

Task<Result<>> Steward::PingHost(catalog::Node host, Duration delay, Duration limit) {
  co_await io::Sleep(runtime_, delay);
  const Result<rpc::Done> pong =
      co_await dialer_.Call(rpc::Peer{host.peer, host.name}, Ping{}, limit);
  if (directory_.Find(host.name) == nullptr) co_return {};  // It was removed meanwhile.
  const bool up = pong.has_value();
  map_.SetUp(host.name, up);
  const bool news = up ? away_since_.erase(host.name) > 0
                       : away_since_.try_emplace(host.name, runtime_.Now()).second;
  if (!up) NoteAbsence(host.name, news);
  // It says that its disk has failed, so there is no return to wait for.
  if (!up && pong.error().kind == ErrorKind::kSystem) {
    away_since_[host.name] = runtime_.Now() - directory_.settings().replace_after;
  }
  if (news) {
    spdlog::info("{} {}", host.name, up ? "answers again" : "is away: " + pong.error().message);
    balance_due_ = {};
    if (!up) scope_.Spawn(RecordLastPurges(host.name));
  }
  co_return {};
}

// A host that keeps dying is never away for long, and its replicas are never in sync for long.
void Steward::NoteAbsence(const NodeName& host, bool anew) {
  const Uptime now = runtime_.Now();
  Spell& spell = spells_[host];
  if (spell.absences == 0 || now - spell.last > kSteadyAfter) spell = {.since = now};
  spell.last = now;
  if (anew && ++spell.absences >= kAbsencesInSpell) away_since_[host] = spell.since;
}

Task<> Steward::GatherUsage() {
  usage_due_ =
      runtime_.Now() + std::clamp<Duration>(std::ssize(map_.databases()) * kPausePerDatabase,
                                            kShortestUsagePause, kBalanceEvery);
  std::vector<catalog::Node> hosts;
  for (const auto& [name, node] : directory_.nodes()) {
    if (node.role == catalog::Role::kHost && !away_since_.contains(name)) hosts.push_back(node);
  }
  std::vector<Result<Usage>> usages(hosts.size());
  (void)co_await ForEach(hosts.size(), kUsagesAtOnce, [&](std::size_t i) -> Task<Result<>> {
    usages[i] =
        co_await dialer_.Call(rpc::Peer{hosts[i].peer, hosts[i].name}, GetUsage{}, kUsageLimit);
    co_return {};
  });
  map_.BeginRound();
  for (std::size_t i = 0; i < hosts.size(); ++i) {
    if (usages[i]) {
      // What could not leave it before may be able to now.
      if (usages[i]->nearly_full && !usages[i]->replicas.empty()) {
        unrelieved_ = map_.databases().size();
      }
      NoteUnheard(hosts[i], *usages[i]);
      map_.SetUsage(hosts[i].name, *usages[i]);
    } else {
      usage_due_ = std::min(usage_due_, runtime_.Now() + kUsageLimit);
    }
    co_await io::Yield(runtime_);
  }
  partitions_.SplitLargeOnes();
  co_await partitions_.ShareQuotas();
}

// A host that has lost the catalog answers, but never hears of a replica that it is given. So those
// must go elsewhere, and it is given no more.
void Steward::NoteUnheard(const catalog::Node& host, Usage& usage) {
  const HostIndex index = map_.Index(host.name);
  std::set<DbId> unheard;
  for (const DbId id : map_.hosts()[index].databases) {
    if (std::ranges::count(map_.databases().at(id).in_sync, index) == 0) unheard.insert(id);
  }
  for (const ReplicaUsage& replica : usage.replicas) unheard.erase(replica.id);
  if (!unheard.empty() && deaf_.try_emplace(host.name).second) scope_.Spawn(WatchWhileDeaf(host));
  if (const auto deaf = deaf_.find(host.name); deaf == deaf_.end() || !deaf->second) return;
  usage.capacity_bytes = 0;
  for (const DbId id : unheard) usage.replicas.push_back({.id = id, .lacks_room = true});
}

Task<> Steward::WatchWhileDeaf(catalog::Node host) {
  const rpc::Peer peer{host.peer, host.name};
  const IsCutOff question{directory_.controller()};
  while ((co_await dialer_.Call(peer, question, IsCutOff::kLimit)).value_or(false)) {
    if (!std::exchange(deaf_[host.name], true)) usage_due_ = {};
    co_await io::Sleep(runtime_, kIdlePause);
  }
  if (deaf_[host.name]) usage_due_ = {};
  deaf_.erase(host.name);
}

// The lateness of a host that is away goes by the time in the catalog, which may be ancient.
Task<> Steward::RecordLastPurges(NodeName host) {
  // As of now: soon it may be replaced, and the others purge on without it.
  std::map<DbId, Instant> times;
  std::map<DbId, Instant> noted;
  const HostIndex index = map_.Index(host);
  for (const DbId id : map_.hosts()[index].databases) {
    times[id] = map_.databases().at(id).purged_through;
    noted[id] = map_.databases().at(id).noted_through;
  }
  // Failovers go first: they swap the same records.
  co_await io::Sleep(runtime_, kUnblockAfter);
  for (const auto& [id, reached] : times) {
    if (!away_since_.contains(host)) break;
    const auto raise = [&](catalog::Database& record) -> Result<> {
      // It may have been back meanwhile, on an older disk.
      const auto seen = map_.databases().find(id);
      if (seen == map_.databases().end() || seen->second.noted_through < noted.at(id)) return {};
      for (catalog::Holder& holder : record.holders) {
        if (holder.host == host) holder.purged_through = std::max(holder.purged_through, reached);
      }
      return {};
    };
    (void)co_await catalog_.Update(id, raise);
  }
}

Task<> Steward::Work() {
  for (bool busy = false;;) {
    co_await io::Sleep(runtime_, busy ? kBusyPause : kIdlePause);
    busy = false;
    if (!listed_ || MostHostsAreSilent()) {
      for (auto& [name, since] : away_since_) since = runtime_.Now();
      spells_.clear();
      continue;
    }
    if (balance_due_ <= runtime_.Now()) {
      balance_due_ = runtime_.Now() + kBalanceEvery;
      usage_due_ = {};
      unexamined_ = map_.databases().size();
    }
    if (usage_due_ <= runtime_.Now()) co_await GatherUsage();
    FreeSlots();
    busy = co_await Repair();
    const bool repairing = busy;
    busy |= co_await RelieveHotHosts();
    if (repairing || runtime_.Now() < rebuilt_by_) continue;
    busy |= co_await SpreadPartitions();
    busy |= co_await Balance();
  }
}

Task<bool> Steward::Repair() {
  bool busy = co_await AddSecondReplicas();
  for (HostIndex host = 0; host < map_.hosts().size(); ++host) {
    const FleetMap::Host& known = map_.hosts()[host];
    if (!known.open || AwayFor(host) || !known.misfits.empty()) busy |= co_await Evacuate(host);
  }
  co_return busy;
}

Task<bool> Steward::AddSecondReplicas() {
  std::size_t deferred = 0;
  for (const DbId id : std::vector(singles_.begin(), singles_.end())) {
    const auto database = map_.databases().find(id);
    if (database == map_.databases().end() || database->second.wanted.size() > 1) {
      singles_.erase(id);
    } else if (auto wanted = PlaceCopies(map_, id, catalog::kLeastReplicas)) {
      if (!co_await Start(id, std::move(*wanted), Need::kUnblock) && ++deferred == kMostDeferred)
        break;
    }
  }
  co_return deferred > 0;
}

Task<bool> Steward::Evacuate(HostIndex host) {
  std::vector<std::pair<Need, DbId>> needs;
  for (const DbId id : map_.hosts()[host].databases) {
    const Need need = NeedOf(id, host);
    if (need != Need::kNone) needs.emplace_back(need, id);
  }
  std::ranges::sort(needs, std::greater());

  std::size_t deferred = 0;
  for (const auto& [need, id] : needs) {
    if (!map_.hosts()[host].databases.contains(id)) continue;
    auto wanted = PlaceWithout(map_, id, host, OnTheirWay());
    if (!wanted) continue;
    if (!co_await Start(id, std::move(*wanted), need)) {
      if (++deferred == kMostDeferred) break;
    } else if (need == Need::kUnblock) {
      Rare<"control: replica replaced to unblock writes">();
    } else {
      Rare<"control: replica of a lost or draining host replaced">();
    }
  }
  co_return deferred > 0;
}

Task<bool> Steward::RelieveHotHosts() {
  for (const Uptime end = runtime_.Now() + kBusyPause; hot_hosts_.any() && runtime_.Now() < end;) {
    const Relief relief = co_await hot_hosts_.PlanNext();
    if (relief.split && partitions_.AskToSplit(*relief.split)) {
      Rare<"control: a hot partition is split">();
      hot_hosts_.OnSplit(*relief.split);
    }
    std::vector<std::uint64_t> versions;
    versions.reserve(relief.moves.size());
    for (const auto& move : relief.moves) versions.push_back(map_.databases().at(move.id).version);
    for (std::size_t i = 0; i < versions.size(); ++i) {
      const Relief::Move& move = relief.moves[i];
      if (!Unchanged(move.id, versions[i])) continue;
      if (!co_await Start(move.id, move.wanted, Need::kCool)) continue;
      Rare<"control: a primary left a hot host">();
      hot_hosts_.OnMoved(move);
    }
  }
  co_return hot_hosts_.any();
}

Task<bool> Steward::SpreadPartitions() {
  if (unspread_.empty()) {
    for (const DbId whole : std::exchange(changed_wholes_, {}))
      std::ranges::copy(map_.PartitionsOf(whole), std::back_inserter(unspread_));
  }
  const Uptime end = runtime_.Now() + kLongestTurn;
  for (std::size_t looks = 0; !unspread_.empty() && looks < kLooksPerTurn;) {
    const auto next = map_.databases().find(unspread_.back());
    unspread_.pop_back();
    if (next == map_.databases().end() || !map_.AtRest(next->second)) continue;
    const DbId whole = next->second.whole.value_or(next->first);
    looks += LooksFor(map_, next->second);
    std::optional<HostList> wanted = PlaceBetter(map_, next->first);
    if (!wanted) continue;
    if (co_await Improve(next->first, *std::move(wanted))) changed_wholes_.insert(whole);
    looks += kLooksPerTurn / kMostDeferred;
    if (runtime_.Now() >= end) break;
  }
  co_return !unspread_.empty();
}

Task<bool> Steward::Balance() {
  const auto& databases = map_.databases();
  const Uptime end = runtime_.Now() + kLongestTurn;
  std::size_t looks = 0;
  while (unexamined_ + unrelieved_ > 0 && !databases.empty() && looks < kLooksPerTurn) {
    const bool balancing = unexamined_ > 0;
    if (balancing) --unexamined_;
    if (unrelieved_ > 0) --unrelieved_;
    auto next = databases.upper_bound(examined_);
    if (next == databases.end()) next = databases.begin();
    examined_ = next->first;
    const FleetMap::Database& database = next->second;
    looks += LooksFor(map_, database);
    if (CountUp(map_, database.wanted) < database.wanted.size()) continue;
    std::optional<HostList> wanted = PlaceOffFullHost(map_, examined_);
    const bool full = wanted.has_value();
    if (!wanted && balancing && map_.AtRest(database)) wanted = PlaceBetter(map_, examined_);
    if (!wanted) continue;
    bool found = true;
    if (full) {
      co_await Start(examined_, *std::move(wanted), Need::kNone);
    } else {
      found = co_await Improve(examined_, *std::move(wanted));
    }
    if (found) unexamined_ = databases.size();
    looks += kLooksPerTurn / kMostDeferred;
    if (runtime_.Now() >= end) break;
  }
  if (databases.empty()) unexamined_ = unrelieved_ = 0;
  co_return unexamined_ + unrelieved_ > 0 || !moves_.empty();
}

Task<bool> Steward::Improve(DbId id, HostList wanted) {
  const HostIndex primary = map_.databases().at(id).wanted.front();
  if (wanted.front() != primary) {
    const std::uint64_t version = map_.databases().at(id).version;
    const bool allowed = co_await hot_hosts_.MayLead(id, primary, wanted.front());
    if (!Unchanged(id, version)) co_return true;
    if (!allowed) {
      Rare<"control: a busy primary stays, though counts would move it">();
      wanted = PlaceBetter(map_, id, Primary::kStays).value_or(HostList());
      if (wanted.empty()) co_return false;
    }
  }
  co_await Start(id, std::move(wanted), Need::kNone);
  co_return true;
}

bool Steward::Unchanged(DbId id, std::uint64_t version) const {
  return map_.databases().contains(id) && map_.databases().at(id).version == version;
}

std::optional<Duration> Steward::AwayFor(HostIndex host) const {
  const auto since = away_since_.find(map_.hosts()[host].name);
  if (since == away_since_.end()) return std::nullopt;
  return runtime_.Now() - since->second;
}

Steward::Need Steward::NeedOf(DbId id, HostIndex host) const {
  const FleetMap::Database& database = map_.databases().at(id);
  // With nobody to copy from, moving it would only send its replicas away once they return.
  const std::size_t sources = std::ranges::count_if(database.in_sync, [&](HostIndex source) {
    return map_.hosts()[source].up && !map_.hosts()[source].unsound.contains(id);
  });
  const std::size_t enough = std::min<std::size_t>(2, database.in_sync.size());
  if (sources < enough && !(sources == 1 && database.has_survivor)) return Need::kNone;

  const Duration away = AwayFor(host).value_or(Duration::min());
  const bool blocked = CountUp(map_, database.wanted) < catalog::kLeastReplicas;
  if (blocked && away >= kUnblockAfter) return Need::kUnblock;
  const bool lost = away >= directory_.settings().replace_after ||
                    (away >= kUnblockAfter && HoldsUpADrain(database));
  const FleetMap::Host& known = map_.hosts()[host];
  return lost || !known.open || known.misfits.contains(id) ? Need::kReplace : Need::kNone;
}

// A replica that is no longer wanted stays until every wanted one is in sync, so that a move never
// costs a copy. A host that is away would keep it there.
bool Steward::HoldsUpADrain(const FleetMap::Database& database) const {
  return std::ranges::any_of(database.in_sync, [&](HostIndex host) {
    return !map_.hosts()[host].open && map_.hosts()[host].up &&
           std::ranges::count(database.wanted, host) == 0;
  });
}

void Steward::FreeSlots() {
  const Uptime now = runtime_.Now();
  const std::size_t freed = std::erase_if(moves_, [&](const auto& entry) {
    const auto& [id, move] = entry;
    const auto database = map_.databases().find(id);
    if (database == map_.databases().end() || now >= move.given_up) return true;
    const HostList& in_sync = database->second.in_sync;
    const bool arrived = std::ranges::find(in_sync, move.target) != in_sync.end();
    const bool waits_for_others =
        CountUp(map_, database->second.wanted) < database->second.wanted.size();
    return now >= move.paid_for && (database->second.settled || (arrived && waits_for_others));
  });
  // What has moved may now be worth moving again, or have made room for another.
  if (freed > 0) unexamined_ = map_.databases().size();
}

Arrivals Steward::OnTheirWay() const {
  Arrivals arrivals;
  for (const auto& [id, move] : moves_) arrivals[move.target] += move.bytes;
  return arrivals;
}

Task<bool> Steward::Start(DbId id, HostList wanted, Need need) {
  const std::size_t slots = need == Need::kUnblock ? kSlotsToUnblock
                            : need == Need::kCool  ? kSlotsToCool
                                                   : kSlots;
  const FleetMap::Database before = map_.databases().at(id);
  const HostIndex target = TargetOf(before.wanted, wanted);
  const auto aimed_there = [&](const auto& entry) { return entry.second.target == target; };
  if (std::cmp_greater_equal(std::ranges::count_if(moves_, aimed_there), slots)) co_return false;

  const std::vector<NodeName> from = map_.Names(before.wanted);
  const std::vector<NodeName> to = map_.Names(wanted);
  const auto updated = co_await catalog_.Update(id, [&](catalog::Database& record) -> Result<> {
    if (record.dropped || record.wanted != from || record.pinned != before.pinned) {
      return Fail(ErrorKind::kUnavailable, "it was moved or dropped meanwhile");
    }
    record.pinned = record.pinned && to.front() == from.front();
    record.wanted = to;
    return {};
  });
  if (!updated) {
    co_await io::Sleep(runtime_, kIdlePause);
    co_return false;
  }
  spdlog::info("moving {} from {} to {}{}", updated->name, fmt::join(from, ","), fmt::join(to, ","),
               need == Need::kCool ? ", since its host is hot" : "");
  if (map_.databases().contains(id)) map_.Set(*updated);
  const std::uint64_t bytes = std::ranges::is_permutation(from, to) ? 0 : before.bytes;
  const Duration cost = TimeToCopy(bytes);
  const Uptime now = runtime_.Now();
  moves_[id] = {target, bytes, need == Need::kNone ? now + cost : now,
                now + kPatience + kPatienceFactor * cost};
  co_return true;
}

}  // namespace neap::control
