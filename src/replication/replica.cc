#include "replication/replica.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/rare.h"
#include "io/patience.h"
#include "replication/timing.h"

namespace neap::replication {
namespace {

constexpr Duration kPollLimit = 500ms;
// A primary that is alive, or was just elected, attaches within this.
constexpr Duration kFirstWait = 3 * kTick;
// A better candidate is left alone for this long. Polls would only hold its host up.
constexpr Duration kDeference = 5 * kTick;

}  // namespace

Replica::Replica(Context& context, DbId id)
    : context_(context),
      store_(context, id, [this] { OnStored(); }),
      granted_until_(context.started + kGrant) {}  // It can't know what it granted before.

void Replica::Confirm(const catalog::Database& record) {
  if (!confirmed_ && record.version < store_.record().version) {
    context_.wound_back.insert(store_.id());
    return;
  }
  if (record.version >= store_.record().version) context_.wound_back.erase(store_.id());
  if (!std::exchange(confirmed_, true)) {
    spent_epoch_ = record.config.epoch;
    scope_.Spawn(Run());
  }
  Learn(record);
}

void Replica::Learn(catalog::Database record) {
  if (!confirmed_ || record.version <= store_.record().version) return;
  const bool new_epoch = record.config.epoch != store_.record().config.epoch;
  const bool member = IsMember(record, context_.self);
  if (primary_ && (new_epoch || !member)) {
    primary_->Resign(record);
    primary_.reset();
  }
  store_.SetRecord(std::move(record));
  if (new_epoch || !member) StopBacking();
  if (new_epoch) expected_until_ = context_.runtime.Now() + kFirstWait;
  if (member) {
    erased_ = false;
    rejoined_ = true;
  }
  if (primary_) primary_->OnRecord();
  changed_.NotifyAll();
}

void Replica::OnHostChanged() {
  if (primary_) primary_->OnRecord();
}

void Replica::FlushSoon() {
  if (primary_) primary_->FlushSoon();
  if (backup_) backup_->session().channel().Send(replication::FlushSoon{store_.id()});
}

std::string Replica::Obstacle() const {
  if (const Result<> takes_part = CheckTakesPart(); !takes_part) return takes_part.error().message;
  if (primary_) return primary_->serving() ? "" : primary_->Obstacle();
  if (backup_) return "";
  return obstacle_.empty() ? "it is choosing a primary" : obstacle_;
}

Task<> Replica::Run() {
  while (true) {
    if (!store_.member()) {
      co_await Leave();
    } else if (Orphaned()) {
      co_await Campaign();
    } else {
      // Once the database has committed anything, no replica starts it from a seed again.
      if (!NeedsSeed()) seed_.reset();
      co_await changed_.Wait();
    }
  }
}

// ---- Backing a primary

Result<> Replica::CheckTakesPart() const {
  if (!confirmed_) {
    return Fail(ErrorKind::kUnavailable, "{} has restarted, and has yet to find it in the catalog",
                context_.self);
  }
  if (!store_.member() || erasing_) {
    return Fail(ErrorKind::kUnavailable, "{} does not keep a replica of it", context_.self);
  }
  if (context_.stalled())
    return Fail(ErrorKind::kUnavailable, "{}'s disk is stalled", context_.self);
  return {};
}

Result<Attached> Replica::OnAttach(Session& session, Attach attach) {
  const std::uint64_t epoch = attach.record.config.epoch;
  Learn(std::move(attach.record));
  if (epoch < record().config.epoch) return Attached{.deposed_by = record()};
  NEAP_TRY(CheckTakesPart());
  if (primary_) return Refuse("an Attach", "this replica leads that epoch");

  // The primary is starting afresh, and needs no Detach unless it comes by another way.
  if (BacksOver(session.channel())) backup_.reset();
  StopBacking();
  backup_.emplace(store_, session, attach.last);
  if (!is_linked()) session.Watch(*this);
  granted_epoch_ = epoch;
  changed_.NotifyAll();
  led_.NotifyAll();
  return Attached{.outline = store_.history().ToOutline()};
}

Result<> Replica::OnRestore(Restore restore) {
  const std::uint64_t epoch = restore.record.config.epoch;
  Learn(restore.record);
  NEAP_TRY(CheckTakesPart());
  if (const Result<> sound = CheckSnapshot(restore.snapshot, restore.record); !sound) {
    return Refuse("a Restore", sound.error().message);
  }
  // One that was delayed must not undo entries that have been acknowledged since.
  const Position last{epoch, restore.snapshot.base.index + restore.snapshot.entries.size()};
  if (epoch < record().config.epoch || last <= store_.history().last()) return {};
  if (primary_) return Refuse("a Restore", "this replica leads that epoch");
  StopBacking();
  store_.Restore(std::move(restore.snapshot));
  return {};
}

bool Replica::BacksOver(const rpc::Channel& channel) const {
  return backup_ && &backup_->session().channel() == &channel;
}

void Replica::OnAppend(const rpc::Channel& channel, Append append) {
  if (!BacksOver(channel)) return;
  if (const Result<> fits = backup_->OnAppend(std::move(append)); !fits) {
    (void)Refuse("an Append", fits.error().message);
    StopBacking();
  }
}

// Only a faulty peer sends such a message. It must not take this host's other tenants down.
Failure Replica::Refuse(std::string_view message, std::string_view why) {
  ++context_.counters.malformed_messages;
  spdlog::error("{}: refused {}: {}", record().name, message, why);
  return Fail(ErrorKind::kInvalid, "{} refused {}: {}", context_.self, message, why);
}

void Replica::OnDetach(const rpc::Channel& channel, Detach detach) {
  if (primary_) primary_->OnDetach(channel);
  if (BacksOver(channel)) StopBacking();
  Learn(std::move(detach.record));
  if (detach.resigned_epoch == granted_epoch_ && !backup_) {
    granted_until_ = {};
    if (primary_) primary_->OnLeaseOver();
  }
}

void Replica::StopBacking() {
  if (!backup_) return;
  granted_until_ = std::max(granted_until_, backup_->session().granted_until());
  // It goes ahead of the next Pong, which therefore grants nothing for this database.
  backup_->session().channel().Send(Detach{record()});
  backup_.reset();
  unlink();
  changed_.NotifyAll();
}

void Replica::OnSessionEnded(bool silent) {
  if (silent) primary_fell_silent_ = context_.runtime.Now();
  StopBacking();
}

void Replica::OnStored() {
  if (primary_) primary_->OnStored();
  if (backup_) backup_->Acknowledge();
  scourer_.Review();
}

// ---- Finding a primary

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
// files.
bool Replica::CanCommitItsLog() const {
  return store_.standing() == Standing::kCurrent || record().config.in_sync.empty() ||
         store_.furnished() == store_.history().last().index;
}

Vote Replica::OwnVote() const {
  const bool has_data = !NeedsSeed() || seed_ || record().origin->source;
  return {.record = record(),
          .standing = store_.standing(),
          .last = store_.history().last(),
          .led = primary_ ? primary_->Accompanied() : backup_ || Named(),
          .willing = !primary_ && has_data && CanCommitItsLog() && !context_.condition.leaving};
}

Result<Vote> Replica::OnPoll(Poll poll) {
  Learn(std::move(poll.record));
  NEAP_TRY(CheckTakesPart());
  return OwnVote();
}

Task<> Replica::Campaign() {
  io::Runtime& runtime = context_.runtime;
  obstacle_.clear();
  const bool brand_new = record().config.epoch == 0;
  if (brand_new && record().wanted.front() == context_.self && OwnVote().willing) {
    (void)co_await Stand({{context_.self, OwnVote()}});
  } else if (MayClaim()) {
    co_await Claim();
  } else if (record().config.primary != context_.self && !primary_fell_silent_) {
    // The call tells a primary that started first to dial again.
    if (store_.standing() == Standing::kRestarted) (void)context_.links.To(record().config.primary);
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
  primary_fell_silent_.reset();
}

// The catalog then works while the other hosts start, and one poll does for two.
Task<> Replica::Claim() {
  const Semaphore::Permit turn = co_await context_.elections.Acquire();
  if (!MayClaim()) co_return;
  claimed_epoch_ = record().config.epoch + 1;
  (void)co_await Stand({{context_.self, OwnVote()}});
}

// Polls the other members, and stands if their votes allow. Returns whether another had better.
Task<bool> Replica::Contest(Uptime& unled_since) {
  io::Runtime& runtime = context_.runtime;
  const Uptime queued = runtime.Now();
  Semaphore::Permit turn = co_await context_.elections.Acquire();
  unled_since += runtime.Now() - queued;  // A better candidate has probably been queueing too.
  if (!Undecided()) co_return false;

  // Asking a primary that has just been silent for a second would only delay the answer.
  const bool skip = primary_fell_silent_ && queued - *primary_fell_silent_ < kSilence;
  const catalog::Config asked = record().config;
  Votes votes = co_await Canvass(skip ? asked.primary : "");
  if (!Orphaned() || Named()) co_return false;
  const bool led = Led(asked, votes);
  if (record().config != asked || led) unled_since = runtime.Now();
  if (record().config != asked) co_return false;

  Result<> stood = MayStand(record(), votes, context_.self, runtime.Now() - unled_since);
  const bool defers = !stood && !led && Outranked(record(), votes, context_.self);
  if (stood) stood = CheckTakesPart();
  if (stood && Claimed() && !record().accept_loss_on) {
    Rare<"replication: a restarted primary led the epoch that it had claimed">();
    if (AllFenced(record(), votes)) granted_until_ = {};
    SpendEpoch(votes);
    co_return false;
  }
  if (NeedsSeed()) turn.reset();  // Copying it may take long.
  if (stood) stood = co_await Stand(std::move(votes));
  if (!stood) obstacle_ = std::move(stood.error().message);
  co_return defers;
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
  if (current.accept_loss_on == context_.self) excused_epoch_ = next.config.epoch;
  NEAP_CO_LET(catalog::Database outcome, co_await context_.Swap(current, std::move(next)));
  Learn(std::move(outcome));
  co_return {};
}

// A copy may take long, or hang. Meanwhile another member may finish first and hand over to this
// one, or the database may be dropped.
Task<Result<>> Replica::Plant(Task<Result<Seed>> copy) {
  std::optional<Result<Seed>> copied;
  Scope copying;
  copying.Spawn([](auto task, std::optional<Result<Seed>>& out, Signal& changed) -> Task<> {
    out = co_await task;
    changed.NotifyAll();
  }(std::move(copy), copied, changed_));
  while (!copied && store_.member() && NeedsSeed()) co_await changed_.Wait();
  if (!copied) {
    Rare<"replication: a copy of the source was abandoned">();
    co_return Fail(ErrorKind::kUnavailable, "it is choosing a primary");
  }
  NEAP_CO_LET(Seed seed, std::move(*copied));
  NEAP_CO_TRY(engine::CheckManifest(seed.manifest, record().settings.families.size(), kMaxIndex));
  if (store_.member() && NeedsSeed() && !primary_) seed_ = std::move(seed);
  changed_.NotifyAll();
  co_return {};
}

// The record names a host, of which two starts may be running. One that is the latest after the
// epoch began has missed nothing that was acknowledged under its name, and any later one will find
// the epoch in its first record, and count it as spent.
Task<> Replica::Vet() {
  const std::uint64_t epoch = record().config.epoch;
  (co_await context_.incarnation.Confirm() ? vetted_epoch_ : spent_epoch_) = epoch;
}

Task<> Replica::TakeOffice() {
  const catalog::Config config = record().config;
  Votes votes = {{context_.self, OwnVote()}};
  if (!Excused() && !HasEverything(config, votes, context_.self)) {
    // The first poll came before the fence, so the old primary may have committed more since.
    Rare<"replication: a primary recovered from restarted replicas">();
    votes = co_await Canvass("");
    if (!Orphaned() || record().config != config) co_return;
    if (AllFenced(record(), votes)) granted_until_ = {};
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
  if (NeedsSeed() && !seed_) return;
  if (!CanCommitItsLog() && excused_epoch_ != config.epoch) return;
  if (Excused()) {
    Rare<"replication: an operator accepted loss">();
    spdlog::warn("{}: leading by an operator's override; writes may have been lost", record().name);
  }
  if (Excused() || HasEverything(config, votes, context_.self)) Lead();
}

void Replica::Lead() {
  const catalog::Config& config = record().config;
  if (NeedsSeed()) {
    const Position base{config.epoch, seed_->manifest.flushed_index + 1};
    store_.Restore({seed_->manifest, base, seed_->time, base.index});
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
  primary_ = std::make_unique<Primary>(context_, store_, granted_until_, [this](auto heard) {
    scope_.Spawn([](Replica& self, catalog::Database newer) -> Task<> {
      co_return self.Learn(std::move(newer));
    }(*this, std::move(heard)));
  });
  led_.NotifyAll();
}

void Replica::OnTakeOver(const rpc::Channel& channel) {
  const Votes votes = {{context_.self, OwnVote()}};
  if (!BacksOver(channel) || !takeover_.empty() ||
      !HasEverything(record().config, votes, context_.self)) {
    return;
  }
  Rare<"replication: a primary asked a backup to take over">();
  takeover_.Spawn([](Task<Result<>> stand) -> Task<> { (void)co_await stand; }(Stand(votes)));
}

// ---- Leaving

Task<> Replica::Leave() {
  io::Patience patience(context_.runtime, kTick, 5s);
  seed_.reset();
  rejoined_ = false;
  erasing_ = true;
  while (!co_await store_.Erase()) co_await patience.Pause();
  erasing_ = false;

  // A copy for a clone or a backup may still have some of the files.
  while (!rejoined_ && catalog::Holds(record(), context_.self)) {
    if (!store_.PurgedThrough()) {
      catalog::Database next = record();
      std::erase_if(next.holders,
                    [this](const auto& holder) { return holder.host == context_.self; });
      if (Result<catalog::Database> outcome = co_await context_.Swap(record(), std::move(next))) {
        Learn(std::move(*outcome));
        continue;
      }
    }
    co_await patience.Pause();
  }
  erased_ = !rejoined_;
  while (erased_) co_await changed_.Wait();
}

}  // namespace neap::replication
