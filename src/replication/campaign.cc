// A replica while it is seeking: how it polls the others, stands for primary and takes office.
#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/rare.h"
#include "catalog/overruling.h"
#include "catalog/splits.h"
#include "io/patience.h"
#include "replication/replica.h"
#include "replication/timing.h"

namespace neap::replication {
namespace {

// Passes a link's changes on to whoever waits for a signal.
class Nudge final : Link::Watcher {
 public:
  Nudge(Link& link, Signal& signal) : signal_(signal) { link.Watch(*this); }

 private:
  void OnLinkChanged() override { signal_.NotifyAll(); }

  Signal& signal_;
};

bool HasWritesAfter(const History& history, LogIndex index) {
  while (index < history.last().index) {
    if (history.at(++index).has_writes()) return true;
  }
  return false;
}

}  // namespace

// Whether the record gives this replica an epoch to lead.
bool Replica::Named() const {
  return record().config.primary == context_.self && record().config.epoch > spent_epoch_ &&
         !Claimed();
}

// Whether it took the epoch without asking anyone, and so has yet to win it.
bool Replica::Claimed() const {
  return record().config.primary == context_.self && record().config.epoch == claimed_epoch_ &&
         record().config.epoch > spent_epoch_;
}

bool Replica::Unvetted() const {
  return record().config.primary == context_.self &&
         record().config.epoch > std::max(spent_epoch_, vetted_epoch_);
}

// A restarted primary deposes nobody by raising the epoch, and will most likely lead again.
bool Replica::MayClaim() const {
  return Orphaned() && !claimed_epoch_ && !Named() && store_.standing() == Standing::kRestarted &&
         record().config.primary == context_.self && record().wanted.front() == context_.self &&
         !record().accept_loss_on && OwnVote().willing;
}

// Whether another has just won an epoch. It is alive, though the link from it may not be up yet.
bool Replica::ExpectsWinner() const {
  return record().config.primary != context_.self && context_.runtime.Now() < expected_until_;
}

bool Replica::NeedsSeed() const { return record().origin && record().config.in_sync.empty(); }

// A log may end in an edit whose files never came, and which only the old primary had. A replica
// that stayed up knows that it never acknowledged that edit, and drops it. Another must get the
// files, or hear that a second witness lacks them too.
bool Replica::CanCommitItsLog() const {
  return store_.standing() == Standing::kCurrent || record().config.in_sync.empty() ||
         store_.furnished() == store_.history().last().index;
}

Vote Replica::OwnVote() const {
  const bool has_data = !NeedsSeed() || seed_ || record().origin->source;
  const bool able = !primary_ && has_data && !context_.condition.leaving && !context_.stalled();
  return {.record = record(),
          .standing = store_.standing(),
          .last = store_.history().last(),
          .led = primary_ ? primary_->Accompanied() : following_ || Named(),
          .willing = able && CanCommitItsLog(),
          .furnished = store_.furnished(),
          .willing_with_less = able,
          .intact = store_.intact()};
}

// A winner that has restarted takes the votes after its fence to mean that no lease is left. The
// old primary's own vote can't show that, since a copy of its folder may have cast it.
Task<Result<Vote>> Replica::OnPoll(Poll poll) {
  Learn(std::move(poll.record));
  while (granted_epoch_ < record().config.epoch && context_.runtime.Now() < surely_granted_until_) {
    Rare<"replication: a vote waited for a lease to end">();
    co_await io::Sleep(context_.runtime,
                       std::min(surely_granted_until_ - context_.runtime.Now(), kLeasePause));
  }
  NEAP_CO_TRY(CheckTakesPart());
  co_return OwnVote();
}

Task<> Replica::Campaign() {
  io::Runtime& runtime = context_.runtime;
  obstacle_.clear();
  const bool brand_new = record().config.epoch == 0;
  if (brand_new && record().wanted.front() == context_.self && OwnVote().willing) {
    (void)co_await Stand({{context_.self, OwnVote()}});
  } else if (MayClaim()) {
    co_await Claim();
  } else if (primary_hung_up_) {
    co_await AwaitReturn();
  } else if (record().config.primary != context_.self && !primary_fell_silent_) {
    // The call tells a primary that started first to dial again.
    if (store_.standing() == Standing::kRestarted)
      (void)context_.links.To(record().config.primary, record().id);
    co_await io::WaitAtMost(runtime, brand_new ? kSilence : kFirstWait, changed_);
  }

  io::Patience patience(runtime, kTick / 2, kSilence);
  for (Uptime unled_since = runtime.Now(); Orphaned();) {
    if (Unvetted()) {
      co_await Vet();
    } else if (Named()) {
      co_await TakeOffice();
    } else if (ExpectsWinner()) {
      co_await io::WaitAtMost(runtime, expected_until_ - runtime.Now(), changed_);
      unled_since = runtime.Now();
    } else {
      const bool defers = co_await Contest(unled_since);
      if (Undecided())
        co_await io::WaitAtMost(runtime, defers ? kDeference : patience.Next(), changed_);
    }
  }
  shunned_since_.reset();
  primary_fell_silent_.reset();
  primary_hung_up_ = false;
  asked_ = false;
}

void Replica::OnAsked() {
  if (!Orphaned()) return;
  asked_ = true;
  asking_.NotifyAll();
}

Task<std::pair<Semaphore::Permit, Semaphore::Permit>> Replica::AwaitTurn() {
  Commons& commons = context_.commons;
  Semaphore::Permit idle;
  if (!asked_) idle = co_await WhenEither(commons.idle_elections.Acquire(), OnceAsked());
  Semaphore::Permit turn = co_await commons.elections.Acquire();
  co_return std::pair(std::move(idle), std::move(turn));
}

Task<Semaphore::Permit> Replica::OnceAsked() {
  while (!asked_) co_await asking_.Wait();
  co_return nullptr;
}

// A primary that is alive dials again at once. If its host refuses calls too, it is probably dead.
// That only starts the election sooner: whoever wins still waits out the lease.
Task<> Replica::AwaitReturn() {
  io::Runtime& runtime = context_.runtime;
  const std::shared_ptr<Link> link = context_.links.To(record().config.primary);
  const Nudge nudge(*link, changed_);
  for (const Uptime until = runtime.Now() + kFirstWait;
       Undecided() && !link->refused() && runtime.Now() < until;) {
    co_await io::WaitAtMost(runtime, until - runtime.Now(), changed_);
  }
}

// The catalog then works while the other hosts start, and one poll does for two.
Task<> Replica::Claim() {
  const auto turn = co_await AwaitTurn();
  if (!MayClaim()) co_return;
  claimed_epoch_ = record().config.epoch + 1;
  (void)co_await Stand({{context_.self, OwnVote()}});
}

// Polls the other members, and stands if their votes allow. Returns whether another had better.
Task<bool> Replica::Contest(Uptime& unled_since) {
  io::Runtime& runtime = context_.runtime;
  const Uptime queued = runtime.Now();
  auto turn = co_await AwaitTurn();
  unled_since += runtime.Now() - queued;  // A better candidate has probably been queueing too.
  if (!Undecided()) co_return false;

  // Asking a primary that has just been silent for a second would only delay the answer.
  const bool skip = primary_fell_silent_ && queued - *primary_fell_silent_ < kSilence;
  const catalog::Config asked = record().config;
  Votes votes = co_await Canvass(skip ? asked.primary : "");
  if (!Orphaned() || Named()) co_return false;
  const bool led = Led(asked, votes);
  shunned_since_ = led ? std::optional(shunned_since_.value_or(runtime.Now())) : std::nullopt;
  if (record().config != asked || led) unled_since = runtime.Now();
  if (record().config != asked) co_return false;

  if (record().accept_loss_on == context_.self && !OverrideHolds(votes)) {
    co_await DeclineOverride();
    co_return false;
  }
  Result<> stood = MayStand(record(), votes, context_.self, runtime.Now() - unled_since);
  if (stood && runtime.Now() - unled_since < kCrowdedHeadStart && LeavesItToPreferred(votes))
    co_return true;
  const bool defers = !stood && !led && Outranked(record(), votes, context_.self);
  if (stood) stood = CheckTakesPart();
  if (stood && Claimed() && !record().accept_loss_on) {
    Rare<"replication: a restarted primary led the epoch that it had claimed">();
    if (AllFenced(record(), votes)) granted_until_ = surely_granted_until_;
    SpendEpoch(votes);
    co_return false;
  }
  if (NeedsSeed()) turn = {};  // Copying it may take long.
  if (stood) stood = co_await Stand(std::move(votes));
  if (!stood) obstacle_ = std::move(stood.error().message);
  co_return defers;
}

// After a restart or a creation, a preferred primary that is there is most likely queueing for the
// catalog, with all the others. To stand would add two changes to that queue: its own, and the
// handover. An operator waits for a copy, and learns that it has failed only once all have tried.
bool Replica::LeavesItToPreferred(const Votes& votes) {
  if (NeedsSeed()) return false;
  const NodeName& preferred = record().wanted.front();
  const bool beginning = store_.standing() == Standing::kRestarted || record().config.epoch == 0;
  if (!beginning || asked_ || record().accept_loss_on || preferred == context_.self) return false;
  return votes.contains(preferred) ? Outranked(record(), votes, context_.self)
                                   : context_.links.To(preferred)->channel() != nullptr;
}

Task<Votes> Replica::Canvass(const NodeName& skipped) {
  std::vector<NodeName> voters = catalog::Members(record());
  std::erase(voters, context_.self);
  std::erase(voters, skipped);
  std::vector<Task<Result<Vote>>> polls;
  polls.reserve(voters.size());
  for (const NodeName& voter : voters) {
    polls.push_back(context_.links.Call(voter, Poll{record()}, kPollLimit));
  }
  std::vector<Result<Vote>> replies = co_await WhenAll(std::move(polls));

  Votes votes;
  for (std::size_t i = 0; i < voters.size(); ++i) {
    if (!replies[i]) continue;
    Learn(replies[i]->record);
    votes[voters[i]] = std::move(*replies[i]);
  }
  votes[context_.self] = OwnVote();
  co_return votes;
}

// If the outcome is unknown, the watch on the catalog or the next try tells.
Task<Result<>> Replica::Stand(Votes votes) {
  const catalog::Database current = record();
  if (NeedsSeed() && !seed_) NEAP_CO_TRY(co_await Plant(context_.copy_source(record())));
  catalog::Database next = Elected(current, votes, context_.self);
  store_.NoteHolders(next);
  if (current.accept_loss_on == context_.self) {
    if (!HasEverything(current.config, votes, context_.self))
      catalog::Overrule(next, context_.runtime.WallTime());
    excused_epoch_ = next.config.epoch;
  }
  // Appointing itself saves the read that would vet it. That fails if the catalog shows any other
  // start, even an earlier one, and the read then tells which it is.
  if (const std::optional<catalog::Start>& start = context_.incarnation.own()) {
    catalog::Database appointed = next;
    std::vector<io::Consensus::Item> latest{catalog::Appoint(appointed.config, *start)};
    NEAP_CO_LET(catalog::Database outcome,
                co_await context_.Swap(current, std::move(appointed), std::move(latest)));
    if (outcome != current) {
      Learn(std::move(outcome));
      co_return {};
    }
    Rare<"replication: a candidate could not appoint itself">();
  }
  NEAP_CO_LET(catalog::Database outcome, co_await context_.Swap(current, std::move(next)));
  Learn(std::move(outcome));
  co_return {};
}

// A copy may take long, or hang. Meanwhile another member may finish first and hand over to this
// one, or the database may be dropped.
Task<Result<>> Replica::Plant(Task<Result<Seed>> copy) {
  const catalog::Database asked = record();
  std::optional<Result<Seed>> copied;
  Scope copying;
  copying.Spawn([](auto task, std::optional<Result<Seed>>& out, Signal& changed) -> Task<> {
    out = co_await task;
    changed.NotifyAll();
  }(std::move(copy), copied, changed_));
  while (!copied && store_.member() && NeedsSeed()) co_await changed_.Wait();
  if (!copied || (record().partition && catalog::Overrules(record(), asked))) {
    Rare<"replication: a copy of the source was abandoned">();
    co_return Fail(ErrorKind::kUnavailable, "it is choosing a primary");
  }
  NEAP_CO_LET(Seed seed, std::move(*copied));
  NEAP_CO_TRY(engine::CheckManifest(seed.manifest, record().settings.all_families(), kMaxIndex));
  if (store_.member() && NeedsSeed() && !primary_) seed_ = std::move(seed);
  changed_.NotifyAll();
  co_return {};
}

// The record names a host, of which two starts may be running. One that is the latest once the
// epoch has begun has missed nothing that was acknowledged under its name, and any later one will
// find the epoch in its first record, and count it as spent.
Task<> Replica::Vet() {
  const std::uint64_t epoch = record().config.epoch;
  catalog::Incarnation& start = context_.incarnation;
  bool latest = start.AppointedIn(record().config);
  if (!latest) latest = co_await start.Confirm();
  (latest ? vetted_epoch_ : spent_epoch_) = epoch;
}

Task<> Replica::TakeOffice() {
  const catalog::Config config = record().config;
  Votes votes = {{context_.self, OwnVote()}};
  if (!Excused() && (!HasEverything(config, votes, context_.self) || HasDamagedEdit())) {
    // The first poll came before the fence, so the old primary may have committed more since.
    Rare<"replication: a primary recovered from restarted replicas">();
    votes = co_await Canvass("");
    if (!Orphaned() || record().config != config) co_return;
    if (AllFenced(record(), votes)) granted_until_ = surely_granted_until_;
  }
  SpendEpoch(votes);
}

bool Replica::Excused() const {
  const catalog::Config& config = record().config;
  return excused_epoch_ == config.epoch && config.in_sync == std::vector{context_.self};
}

// Leads the epoch if the votes allow. Any that others cast must have come after the fence.
void Replica::SpendEpoch(const Votes& votes) {
  const catalog::Config& config = record().config;
  spent_epoch_ = config.epoch;
  if ((NeedsSeed() && !seed_) || context_.failure) return;
  if (!CanCommitItsLog() && excused_epoch_ != config.epoch) {
    if (!MayDropUnfurnished(config, votes, context_.self)) return;
    Rare<"replication: restarted replicas dropped an edit that had no files">();
  }
  if (Excused()) {
    Rare<"replication: an operator accepted loss">();
    spdlog::warn("{}: leading by an operator's override; writes may have been lost", record().name);
  }
  if (!Excused() && !HasEverything(config, votes, context_.self)) return;
  if (HasDamagedEdit()) DropDamagedEdit(votes);
  Lead();
}

bool Replica::HasDamagedEdit() const {
  return store_.FirstLostEdit().value_or(kMaxIndex) <= store_.furnished();
}

// If it is kept, it commits once some member has given a sound copy of its file.
void Replica::DropDamagedEdit(const Votes& votes) {
  const catalog::Config& config = record().config;
  if (const LogIndex before = *store_.FirstLostEdit() - 1;
      UncommittedAfter(config, votes, before)) {
    Rare<"replication: an inherited edit was dropped for a damaged file">();
    store_.TruncateAfter(before);
  } else if (LastCopy(record())) {
    // Version 0.5 acknowledged whatever an only replica had logged, and noted the commit later.
    const bool loss_accepted = excused_epoch_ == config.epoch || catalog::WasOverruled(record());
    if (!loss_accepted && HasWritesAfter(store_.history(), store_.intact())) {
      return store_.Commit(store_.furnished());
    }
    store_.TruncateAfter(store_.intact());
  }
}

void Replica::Lead() {
  const catalog::Config& config = record().config;
  if (NeedsSeed()) {
    const Position base{config.epoch, seed_->manifest.flushed_index + 1};
    store_.Restore({seed_->manifest, base, seed_->time, base.index});
  }
  if (NeedsSeed() && seed_->lines) {
    store_.lines().Apply(*seed_->lines);
  } else if (config.epoch == 1 && !IsSplittingOff(record())) {
    store_.lines().Apply({.whole = true});  // Nobody can be waiting.
  }
  if (config.epoch > 1) {
    Rare<"replication: a new primary took over">();
    ++context_.counters.elections;
    spdlog::debug("{}: leading epoch {}", record().name, config.epoch);
  }
  // This host's last start may still be serving, on leases that the poll has only just cut off.
  if (context_.incarnation.moved() && store_.standing() != Standing::kCurrent) {
    granted_until_ = context_.runtime.Now() + kGrant;
  }
  store_.TruncateAfter(store_.furnished());
  store_.MarkCurrent();
  // Nobody has served a database that has no in-sync set.
  if (config.in_sync.empty()) granted_until_ = {};
  const auto learn = [this](auto heard) {
    scope_.Spawn([](Replica& self, catalog::Database newer) -> Task<> {
      co_return self.Learn(std::move(newer));
    }(*this, std::move(heard)));
  };
  primary_ = std::make_unique<Primary>(context_, store_, granted_until_, learn,
                                       [this] { ReviewRecord(); });
  Enter(State::kLeading);
  if (record().undated_purges > 0) ReviewRecord();
  led_.NotifyAll();
}

void Replica::OnTakeOver(const rpc::Channel& channel) {
  const Votes votes = {{context_.self, OwnVote()}};
  if (!BacksOver(channel) || !takeover_.empty() ||
      !HasEverything(record().config, votes, context_.self)) {
    return;
  }
  Rare<"replication: a primary asked a follower to take over">();
  takeover_.Spawn([](Task<Result<>> stand) -> Task<> { (void)co_await stand; }(Stand(votes)));
}

}  // namespace neap::replication
