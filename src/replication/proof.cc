// What a replica must know before it gives up its data, or has the others give up theirs.
#include <spdlog/spdlog.h>

#include <algorithm>
#include <set>

#include "base/rare.h"
#include "io/patience.h"
#include "replication/override.h"
#include "replication/replica.h"
#include "replication/timing.h"

namespace neap::replication {
namespace {

constexpr Duration kLongestWait = 2s;
constexpr int kMostDoublings = 8;

bool BeginsWith(const engine::Settings& settings, const engine::Settings& start) {
  return std::ranges::mismatch(start.families, settings.families).in1 == start.families.end();
}

// Gives `settings` the families that `longer` has after its own.
void Extend(engine::Settings& settings, const engine::Settings& longer) {
  for (std::size_t i = settings.families.size(); i < longer.families.size(); ++i) {
    if (i < longer.retention.size()) {
      settings.retention.resize(i);
      settings.retention.push_back(longer.retention[i]);
    }
    settings.families.push_back(longer.families[i]);
    ++settings.added_families;
  }
}

}  // namespace

// A record says where replicas should be, and nothing of what their disks still have.
Task<bool> Replica::Dispensable(catalog::Database record) {
  const bool blank = store_.standing() == Standing::kUnsound && !store_.PurgedThrough();
  if (record.dropped || blank) co_return true;
  if (record.config.in_sync.empty()) co_return store_.history().last().index == 0;
  if (!co_await FindBetterCopy(record)) co_return false;
  // The erasure would wait for a disk that is stuck, and the proof would be old by then.
  Duration stalled_for = context_.stalled_for();
  if (stalled_for < kLogStall) co_return true;
  while (context_.stalled_for() >= stalled_for) {
    stalled_for = context_.stalled_for();
    co_await io::Sleep(context_.runtime, kTick);
  }
  co_return co_await FindBetterCopy(std::move(record));
}

// One member is asked at a time, until one is slow. The next is then asked too, but the first is
// still heard out: it may be this host's own network that is slow.
Task<bool> Replica::FindBetterCopy(catalog::Database record) {
  io::Runtime& runtime = context_.runtime;
  const Duration slow = 2 * files::Unhurried(record.settings.interval).copy + kSilence;
  // If none of them finishes, they all get longer.
  const Duration limit = (slow + kCatchUp) * (1 << reading_overruns_);
  std::vector<NodeName> members = record.config.in_sync;
  std::erase(members, context_.self);
  std::set<NodeName> unheard(members.begin(), members.end());
  std::set<NodeName> busy;
  bool shown = false;
  bool overran = false;
  Signal ended;
  const auto ask = [&](NodeName member) -> Task<> {
    const Uptime began = runtime.Now();
    const Stake stake{record, store_.history().last(), store_.holdings().OnDisk(), limit};
    if (co_await WhenEither(context_.has_better_copy(member, stake), FailOnceMoot(member)))
      shown = true;
    overran |= runtime.Now() - began >= limit;
    unheard.erase(member);
    busy.erase(member);
    ended.NotifyAll();
  };
  const auto undecided = [&] { return !shown && !unheard.empty(); };
  Scope asking;
  for (io::Patience patience(runtime, kTick, kLongestWait); undecided();) {
    for (const NodeName& member : members) {
      if (!undecided() || !busy.insert(member).second) continue;
      asking.Spawn(ask(member));
      for (const Uptime until = runtime.Now() + slow;
           !shown && busy.contains(member) && runtime.Now() < until;) {
        co_await io::WaitAtMost(runtime, until - runtime.Now(), ended);
      }
    }
    if (undecided()) co_await io::WaitAtMost(runtime, patience.Next(), ended);
  }
  reading_overruns_ = shown ? 0 : std::min(reading_overruns_ + (overran ? 1 : 0), kMostDoublings);
  co_return shown;
}

// The reading may take hours. Neither a drop nor a recall waits for it, and a member that has been
// evicted may never finish it. If this host is frozen meanwhile, the answer may be of any age.
Task<bool> Replica::FailOnceMoot(NodeName member) {
  for (Uptime looked = context_.runtime.Now(); context_.runtime.Now() - looked < kLogStall;) {
    const catalog::Database& latest = estranged_ ? *estranged_ : record();
    const bool leaving = estranged_ || state_ == State::kDismissed;
    if (!leaving || latest.dropped || std::ranges::count(latest.config.in_sync, member) == 0) break;
    looked = context_.runtime.Now();
    co_await io::WaitAtMost(context_.runtime, kSilence, changed_);
  }
  co_return false;
}

// The watch tells nothing to a host that has been struck off the record.
Task<> Replica::AwaitNews(io::Patience& patience) {
  co_await io::WaitAtMost(context_.runtime, patience.Next(), changed_);
  if (Result<catalog::Database> latest = co_await context_.catalog.Get(store_.id())) {
    Learn(std::move(*latest));
  }
}

Task<> Replica::Leave() {
  const auto dismissed = [this] {
    return state_ == State::kDismissed && !estranged_ && !context_.failure;
  };
  for (io::Patience patience(context_.runtime, kTick, kLongestWait); dismissed();) {
    if (co_await Dispensable(record()) && dismissed()) co_return co_await Erase();
    Rare<"replication: a dismissed replica found no better copy">();
    if (dismissed()) co_await AwaitNews(patience);
  }
}

// Families are only ever added, so such a record was put back by a rebuild from an older one.
bool Replica::Misreads(const catalog::Database& newer) const {
  return !newer.dropped && store_.history().last().index > 0 &&
         !BeginsWith(newer.settings, record().settings);
}

// It gives the record back its families. If others have taken their numbers since, this log means
// nothing under that record, and the replica starts again from a peer.
Task<> Replica::Reconcile() {
  spdlog::warn("{}: its record in the catalog lacks a column family that it has here",
               record().name);
  io::Patience patience(context_.runtime, kTick, kLongestWait);
  while (estranged_ && !context_.failure) {
    const catalog::Database current = *estranged_;
    if (BeginsWith(record().settings, current.settings)) {
      Rare<"replication: a replica put back a family that a rebuild had lost">();
      catalog::Database next = current;
      Extend(next.settings, record().settings);
      if (auto outcome = co_await context_.Swap(current, std::move(next)))
        Learn(std::move(*outcome));
    } else if (co_await Dispensable(current) && estranged_) {
      Rare<"replication: a replica whose families a rebuild had renumbered began again">();
      while (!co_await store_.Erase()) co_await patience.Pause();
      if (estranged_) Learn(*std::exchange(estranged_, std::nullopt));
    }
    if (estranged_) co_await AwaitNews(patience);
  }
}

// One that it did not see being given, as after a restart, may be of any age and for another disk.
bool Replica::OverrideHolds(const Votes& votes) const {
  if (context_.runtime.Now() >= override_until_) return false;
  const std::optional<catalog::LossTerms>& terms = record().loss_terms;
  if (!terms) return true;
  LogEnds logs;
  for (const auto& [host, vote] : votes) logs[host] = vote.last;
  return context_.runtime.WallTime() < terms->until &&
         Covers(*terms, context_.self, store_.holdings().missing_files(), logs);
}

Task<> Replica::DeclineOverride() {
  Rare<"replication: an override had lapsed">();
  catalog::Database next = record();
  EndOverride(next);
  if (auto outcome = co_await context_.Swap(record(), std::move(next))) Learn(std::move(*outcome));
}

}  // namespace neap::replication
