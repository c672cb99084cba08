#include "replication/membership.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <set>

#include "base/check.h"
#include "base/rare.h"
#include "catalog/splits.h"
#include "io/patience.h"
#include "replication/fitness.h"
#include "replication/timing.h"

namespace neap::replication {
namespace {

// An idle database's eviction queues for no longer. If its host has lost the catalog, the queue
// stands still, and only trying shows that a follower should take over.
constexpr Duration kIdleEviction = 2s;

// With this much on its way, a slow link may be only full.
constexpr std::size_t kLoadBytes = 16 * kKiB;

bool Loaded(const History& history) {
  std::size_t bytes = 0;
  for (LogIndex index = history.last().index; index > history.committed(); --index) {
    bytes += history.at(index).body.size();
    if (bytes >= kLoadBytes) return true;
  }
  return false;
}

// Whether it should leave the in-sync set, if that can spare it.
bool BetterGone(const Follower& follower, Uptime now) {
  if (follower.sound()) return follower.condition().leaving || follower.late_for_long();
  // One that has just handed over may take seconds to catch up, or even to say which of its host's
  // folders it is in.
  const Link& link = follower.link();
  return link.channel() != nullptr && follower.condition().slow &&
         (follower.channel() != nullptr || link.Trip(now) >= kSilence);
}

}  // namespace

Membership::Membership(Context& context, Store& store, Followers& followers, Leader& leader,
                       const Uptime& lease_over)
    : context_(context),
      store_(store),
      followers_(followers),
      leader_(leader),
      lease_over_(lease_over),
      families_(store.record().settings.all_families()) {
  scope_.Spawn(Run());
}

void Membership::OnAck() {
  LogIndex ahead = store_.history().committed();
  for (const Follower& follower : followers_) ahead = std::max(ahead, follower.held());
  for (Follower& follower : followers_) follower.CompareWith(ahead);
  if (!joining_.empty()) Wake();
}

Task<> Membership::Run() {
  for (std::uint64_t adopted = 0;;) {
    if (adopted != store_.record().version) {
      const catalog::Database record = store_.record();
      co_await store_.Synced();
      followers_.Adopt(record);
      adopted = record.version;
      leader_.OnRequiredChanged();
    } else {
      co_await Step();
    }
  }
}

Task<> Membership::Step() {
  Semaphore::Permit turn = std::move(turn_);
  std::erase_if(joining_, [this](const auto& joiner) {
    Follower* const follower = followers_.Find(joiner.first);
    if (follower == nullptr || InSync(joiner.first)) return true;
    follower->required = WorthWaitingFor(*follower);
    if (!follower->required && follower->late()) PutOnProbation(joiner.first);
    return !follower->required;
  });
  leader_.OnRequiredChanged();
  if (context_.condition.slow) AskHeirToDepose();

  const catalog::Database& record = store_.record();
  // An entry can be taken back only in a later epoch, by a replica that knows it to be uncommitted.
  // A primary knows that of its own entries, and a follower that stayed up of those it never held.
  // Failing those, the votes for a new epoch may show it.
  if (const std::optional<LogIndex> lost = LostEdit()) {
    const Uptime now = context_.runtime.Now();
    edit_lost_since_ = edit_lost_since_.value_or(now);
    if (store_.history().at(*lost).epoch == record.config.epoch ||
        now - *edit_lost_since_ >= kHeadStart) {
      co_return co_await BeginAnew();
    }
    AskForTakeOver();
  } else {
    edit_lost_since_.reset();
  }
  if (std::vector<NodeName> next = NextInSync();
      !std::ranges::is_permutation(next, record.config.in_sync)) {
    co_await (turn || Urgent() ? ChangeInSync(std::move(next)) : AwaitTurn());
  } else if (std::ranges::any_of(followers_, [this](auto& each) { return Admissible(each); })) {
    co_await Enlist();
  } else if (record.accept_loss_on && !Blocked()) {
    co_await ChangeInSync(record.config.in_sync);  // So that the override cannot act much later.
  } else if (Heir() && leader_.FinishJobs() && leader_.FinishFlushes()) {
    co_await (turn ? HandOver() : AwaitTurn());
  } else if (!Heir() && families_ != record.settings.all_families() && !Blocked()) {
    co_await (turn ? Reopen() : AwaitTurn());
  } else {
    turn.reset();
    if (LastCopyIsIncomplete()) ExcuseLostFiles();
    if (Steady() && !Heir()) {
      co_await changed_.Wait();
    } else {
      co_await io::WaitAtMost(context_.runtime, kTick, changed_);
    }
  }
}

bool Membership::InSync(const NodeName& host) const {
  return std::ranges::count(store_.record().config.in_sync, host) > 0;
}

bool Membership::Wanted(const NodeName& host) const {
  return std::ranges::count(store_.record().wanted, host) > 0;
}

// For long enough to be given back a database that it prefers to lead. One with a full disk may
// have just had to give it up.
bool Membership::Settled(const Follower& follower) const {
  const auto rebuff = rebuffs_.find(follower.name());
  if (rebuff != rebuffs_.end() && context_.runtime.Now() < rebuff->second.until) return false;
  const bool fuller = follower.condition().disk_low && !context_.condition.disk_low;
  // A host that is slow to answer may be about to step aside.
  const Uptime now = context_.runtime.Now();
  const Duration wait = follower.link().Trip(now) >= kTick ? kCatchUp : kHeirSettled;
  return now - follower.since() >= (fuller ? kLongestProbation : wait);
}

bool Membership::Blocked() const {
  const auto staying = std::ranges::count_if(followers_, [this](const Follower& follower) {
    return InSync(follower.name()) && !follower.failing();
  });
  return static_cast<std::size_t>(staying) + (InSync(context_.self) ? 1 : 0) <
         catalog::kLeastReplicas;
}

// Whether writes are waiting for a change. An idle database first lets those in use go ahead.
bool Membership::Urgent() const {
  const auto lost = std::ranges::find_if(
      followers_, [](const Follower& follower) { return follower.required && !follower.sound(); });
  if (lost == followers_.end()) return !followers_.Present();
  return leader_.Awaited() || store_.record().config.in_sync.empty() ||
         context_.runtime.Now() - lost->since() >= kIdleEviction;
}

bool Membership::WorthWaitingFor(const Follower& joiner) const {
  return joiner.sound() && ((!joiner.condition().leaving && !joiner.late()) || Blocked());
}

bool Membership::Admissible(const Follower& follower) const {
  const Uptime now = context_.runtime.Now();
  // A joiner has granted no lease, so as primary it would not wait for an earlier one to end.
  if (follower.required || !WorthWaitingFor(follower) || now < lease_over_) return false;
  if (Blocked()) return true;
  const auto probation = probation_.find(follower.name());
  return probation == probation_.end() || follower.KeptUpFor() >= probation->second.length;
}

// Whether nothing will need doing until something changes.
bool Membership::Steady() const {
  // Nothing tells of a file that is found damaged, or of a flush that fails.
  if (LastCopy(store_.record()) || context_.condition.disk_low) return false;
  return std::ranges::all_of(followers_, [this](const Follower& follower) {
    if (!follower.sound()) return !InSync(follower.name()) && (follower.failing() || !Blocked());
    const bool preferred = follower.name() == store_.record().wanted.front();
    return InSync(follower.name()) && (!preferred || Settled(follower));
  });
}

std::vector<NodeName> Membership::NextInSync() const {
  const catalog::Database& record = store_.record();
  std::vector<NodeName> next = {context_.self};
  std::size_t heard = 1;
  bool undecided = false;
  for (const Follower& follower : followers_) {
    const auto joiner = joining_.find(follower.name());
    const bool joined = joiner != joining_.end() && follower.held() >= joiner->second;
    if (InSync(follower.name()) ? !follower.failing() : joined) {
      next.push_back(follower.name());
      const Link& link = follower.link();
      if (link.channel() != nullptr && context_.runtime.Now() - link.last_pong() < kLease) ++heard;
    } else if (!follower.failing()) {
      undecided = true;
    }
  }
  // A new database waits for all of its replicas, to be set up in one change. But tenants are
  // waiting for a split's child.
  if (record.config.in_sync.empty() && undecided && !IsSplittingOff(record)) return {};
  // A primary that hears nobody is the one cut off, and evicting would only cost a witness.
  if (heard < catalog::kLeastReplicas) return record.config.in_sync;

  const bool all_wanted = std::ranges::all_of(
      record.wanted, [&](const NodeName& host) { return std::ranges::count(next, host) > 0; });
  for (const Follower& follower : followers_) {
    const bool spare =
        BetterGone(follower, context_.runtime.Now()) || (all_wanted && !Wanted(follower.name()));
    if (spare && next.size() > catalog::kLeastReplicas) std::erase(next, follower.name());
  }
  return next;
}

std::optional<NodeName> Membership::Heir() const {
  const MayLead own = Judge(context_.condition).lead;
  const bool must_go = own == MayLead::kNo || store_.stripped() || !Wanted(context_.self);
  const bool cramped = leader_.Cramped();
  // One that has refused is asked again only after the others.
  const auto refused = [this](const NodeName& host) {
    const auto rebuff = rebuffs_.find(host);
    return rebuff == rebuffs_.end() ? Uptime{} : rebuff->second.until;
  };
  std::optional<NodeName> heir;
  for (const NodeName& host : store_.record().wanted) {
    const Follower* const follower = followers_.Find(host);
    if (follower != nullptr && InSync(host) && follower->sound()) {
      const MayLead theirs = Judge(follower->condition()).lead;
      const bool better = cramped ? !follower->condition().disk_low
                                  : theirs == MayLead::kYes && (own < theirs || Settled(*follower));
      if (theirs != MayLead::kNo && (must_go || better) &&
          (!heir || refused(host) < refused(*heir))) {
        heir = host;
      }
    }
    if (!must_go && own == MayLead::kYes && !cramped) break;
  }
  return heir;
}

template <class T>
Task<Result<T>> Membership::FailOnceUrgent() {
  do co_await changed_.Wait();
  while (!Urgent());
  co_return Fail(ErrorKind::kUnavailable, "another change must come first");
}

// Not for long at a time, since meanwhile another change may have become due.
Task<> Membership::AwaitTurn() {
  const auto acquire = [](Semaphore& changes) -> Task<Result<Semaphore::Permit>> {
    co_return co_await changes.Acquire();
  };
  Result<Semaphore::Permit> permit = co_await io::WithTimeout(
      context_.runtime, kCatalogPause,
      WhenEither(acquire(context_.commons.changes), FailOnceUrgent<Semaphore::Permit>()));
  if (permit) turn_ = std::move(*permit);
}

Task<> Membership::Enlist() {
  // With the catalog down an addition would stay in doubt, and writes would depend on one more
  // host.
  if (!store_.record().config.in_sync.empty() && !co_await CatalogAnswers()) co_return;
  for (Follower& follower : followers_) {
    if (!Admissible(follower)) continue;
    follower.required = true;
    joining_[follower.name()] = store_.history().last().index;
  }
}

Task<> Membership::ChangeInSync(std::vector<NodeName> in_sync) {
  const catalog::Config before = store_.record().config;
  NEAP_CHECK(before.primary == context_.self && std::ranges::count(in_sync, context_.self) == 1);
  catalog::Database next = store_.record();
  next.config.in_sync = std::move(in_sync);
  EndOverride(next);
  store_.NoteHolders(next);
  // One that could not store a file is back, and looks sound, before the catalog has answered.
  std::set<NodeName> failed;
  for (const Follower& follower : followers_) {
    if (follower.failing() || follower.late()) failed.insert(follower.name());
  }
  co_await Propose(std::move(next));
  if (before.in_sync.empty() || before == store_.record().config) co_return;

  spdlog::info("{}: in sync are {}", store_.record().name,
               fmt::join(store_.record().config.in_sync, ", "));
  for (const Follower& follower : followers_) {
    const bool was_in_sync = std::ranges::count(before.in_sync, follower.name()) > 0;
    if (!was_in_sync && InSync(follower.name())) {
      Rare<"replication: a replica was admitted">();
      ++context_.counters.admissions;
    } else if (was_in_sync && !InSync(follower.name()) &&
               (failed.contains(follower.name()) || !follower.sound())) {
      Rare<"replication: a follower was evicted">();
      ++context_.counters.evictions;
      PutOnProbation(follower.name());
    }
  }
}

void Membership::PutOnProbation(const NodeName& host) {
  const Uptime now = context_.runtime.Now();
  Probation& probation = probation_[host];
  if (now - probation.evicted > kForgiveness) probation.length = {};
  probation = {std::clamp(2 * probation.length, kFirstProbation, kLongestProbation), now};
}

// If each step of a handover would take a second or more, while requests fail. A queue is no cause
// while its writes commit in time, since a handover empties it.
void Membership::AskHeirToDepose() {
  const std::optional<NodeName> name = Heir();
  if (!name) return;
  const Follower& heir = *followers_.Find(*name);
  const Duration limit = Loaded(store_.history()) ? kRequestLimit : kSilence;
  if (heir.link().Trip(context_.runtime.Now()) >= limit || context_.log.stalled_for() >= kSilence) {
    heir.channel()->Send(TakeOver{store_.id()});
  }
}

Task<> Membership::HandOver() {
  const std::optional<NodeName> asked = Heir();
  if (!asked) co_return;
  const Result<std::optional<catalog::Start>> start = co_await StartOf(*asked);
  if (!start || !co_await Sounded(*asked)) co_return;
  bool quiet = co_await leader_.Pause();
  // On a slow host the writes in flight may never be done. They get as long as their clients wait.
  static_assert(2 * kDrainLimit >= kRequestLimit);
  if (!quiet && context_.condition.slow) quiet = co_await leader_.Pause() || followers_.Present();
  if (const std::optional<NodeName> heir = Heir(); quiet && heir == asked) {
    Rare<"replication: a primary handed over">();
    ++context_.counters.handovers;
    co_await PassTo(*heir, *start);
  }
  co_await ServeOn();
}

// A family that was added comes into use with a new epoch. That makes a new engine, and gives each
// follower the record before any write to the family.
Task<> Membership::Reopen() {
  const Result<std::optional<catalog::Start>> start = co_await StartOf(context_.self);
  if (!start) co_return;
  if (co_await leader_.Pause()) co_await PassTo(context_.self, *start);
  co_await ServeOn();
}

Task<> Membership::PassTo(NodeName heir, std::optional<catalog::Start> start) {
  catalog::Database next = store_.record();
  ++next.config.epoch;
  next.config.primary = std::move(heir);
  std::vector<io::Consensus::Item> conditions;
  if (start) conditions.push_back(catalog::Appoint(next.config, *start));
  // Serving on is safe: to the heir, that is no different from deposing a live primary.
  io::Timer resume(context_.runtime);
  resume.Set(kLongestPause, [this] { leader_.Resume(); });
  co_await Propose(std::move(next), std::move(conditions));
}

// Had the change applied, this task would have ended with the primary.
Task<> Membership::ServeOn() {
  leader_.Resume();
  co_await io::WaitAtMost(context_.runtime, kCatalogPause, changed_);
}

Task<bool> Membership::CatalogAnswers() {
  const Result<catalog::Database> record = co_await context_.catalog.Get(store_.id());
  if (!record) co_await DoWithoutCatalog(record.error());
  co_return record.has_value();
}

// Absent if none can be appointed, though the catalog answers.
Task<Result<std::optional<catalog::Start>>> Membership::StartOf(NodeName heir) {
  const Result<std::optional<catalog::Start>> start = co_await context_.catalog.LatestStart(heir);
  if (!start) co_await DoWithoutCatalog(start.error());
  if (!start || *start) co_return start;
  if (co_await CatalogAnswers()) co_return std::nullopt;
  co_return Fail(ErrorKind::kUnavailable, "{}", obstacle_);
}

Task<> Membership::DoWithoutCatalog(Error why) {
  obstacle_ = std::move(why.message);
  OnCatalogSilent();
  co_await io::Sleep(context_.runtime, kCatalogPause);
}

Task<bool> Membership::Sounded(NodeName heir) {
  io::Runtime& runtime = context_.runtime;
  const Duration rebuff = std::clamp(2 * rebuffs_[heir].length, kFirstProbation, kLongestProbation);
  const auto fail_once_passed_over = [](Membership& self,
                                        NodeName asked) -> Task<Result<rpc::Done>> {
    do co_await self.changed_.Wait();
    while (self.Heir().value_or(asked) == asked);
    co_return Fail(ErrorKind::kUnavailable, "{} has not said that it could lead", asked);
  };
  // Its dial begins with the first question, and from a distant host may take a while.
  for (const Uptime until = runtime.Now() + kSilence;; co_await io::Sleep(runtime, kTick)) {
    // At first another heir may be quicker. Then the catalog may be slow for all of them.
    const Duration limit = (rebuff > kFirstProbation ? kRequestLimit : kSilence) +
                           (2 * context_.links.To(heir)->Trip(runtime.Now()));
    const Result<rpc::Done> able = co_await WhenEither(
        context_.links.Call(heir, CouldLead{}, limit),
        WhenEither(FailOnceUrgent<rpc::Done>(), fail_once_passed_over(*this, heir)));
    if (able) {
      rebuffs_.erase(heir);
      co_return true;
    }
    if (able.error().kind != ErrorKind::kSystem) {
      obstacle_ = able.error().message;
      const bool passed_over = Heir().value_or(heir) != heir;
      const bool first = rebuffs_[heir].length == Duration::zero();
      rebuffs_[heir] = {rebuff, runtime.Now() + rebuff};
      if (!passed_over && (!first || Heir() == heir))
        co_await io::WaitAtMost(runtime, kCatalogPause, changed_);
      co_return false;
    }
    // It might reach no follower, lose the database within seconds, and be given it again.
    Rare<"replication: an heir could not dial its primary">();
    rebuffs_[heir] = {rebuff, runtime.Now() + rebuff};
    if (Heir()) {  // There still is one, if this host has to give the database up.
      rebuffs_[heir].until = {};
      co_return true;
    }
    if (runtime.Now() >= until || Urgent()) co_return false;
  }
}

Task<> Membership::Propose(catalog::Database next, std::vector<io::Consensus::Item> conditions) {
  const catalog::Database current = store_.record();
  io::Patience patience(context_.runtime, 100ms, 2 * kCatalogPause);
  for (bool in_doubt = false;;) {
    Result<catalog::Database> outcome = co_await context_.Swap(current, next, conditions);
    if (outcome) {
      obstacle_.clear();
      leader_.OnRecordHeard(std::move(*outcome));
      co_return co_await io::Yield(context_.runtime);  // For the record to be taken in.
    }
    obstacle_ = outcome.error().message;
    in_doubt = in_doubt || outcome.error().kind == ErrorKind::kUnknown;
    OnCatalogSilent();
    co_await (in_doubt ? patience.Pause() : io::Sleep(context_.runtime, kCatalogPause));
    // Once the record has moved on, the swap has applied or never will.
    if (!in_doubt || store_.record().version != current.version) co_return;
    Rare<"replication: a change of configuration was in doubt">();
  }
}

// An edit that can never commit, because the only copy of a file that it adds is damaged.
std::optional<LogIndex> Membership::LostEdit() const {
  const std::optional<LogIndex> edit = store_.FirstLostEdit();
  const auto stuck = [&](const Follower& follower) {
    const bool awaited = InSync(follower.name()) ||
                         (LastCopy(store_.record()) && store_.intact() < store_.furnished());
    return awaited && follower.channel() != nullptr && follower.failing() &&
           follower.held() < *edit;
  };
  return edit && Blocked() && std::ranges::any_of(followers_, stuck) ? edit : std::nullopt;
}

Task<> Membership::BeginAnew() {
  Rare<"replication: a primary began a new epoch to drop an edit">();
  catalog::Database next = store_.record();
  ++next.config.epoch;
  return Propose(std::move(next));
}

bool Membership::LastCopyIsIncomplete() const {
  return LastCopy(store_.record()) && store_.holdings().missing_files() > 0;
}

// No follower could ever catch up, and for want of one file the database would serve none of its
// keys.
void Membership::ExcuseLostFiles() {
  std::vector<FileId> lost;
  for (const FileInfo& file : engine::Files(store_.history().manifest())) {
    if (store_.holdings().missing(file.id)) lost.push_back(file.id);
  }
  for (Follower& follower : followers_) {
    if (follower.failing()) follower.Send(lost);
  }
}

// If only this host is cut off from the catalog, a follower can unblock the database.
void Membership::OnCatalogSilent() {
  if (!followers_.Present() || LostEdit()) AskForTakeOver();
}

// All are asked, since any may have restarted or be cut off too. The catalog lets one win.
void Membership::AskForTakeOver() {
  for (const Follower& follower : followers_) {
    if (InSync(follower.name()) && follower.channel() != nullptr) {
      follower.channel()->Send(TakeOver{store_.id()});
    }
  }
}

}  // namespace neap::replication
