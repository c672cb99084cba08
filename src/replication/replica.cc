#include "replication/replica.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "base/rare.h"
#include "io/patience.h"
#include "purge/former_folders.h"
#include "purge/former_holders.h"
#include "replication/override.h"
#include "replication/relayed_swap.h"
#include "replication/timing.h"

namespace neap::replication {
namespace {

// For a follower to give a first primary another of the files that it has lost.
constexpr Duration kSeedMending = 3s;

// Whether it has lost files that nobody gives back. False once it has an in-sync set, or no longer
// leads.
Task<bool> SeedIsSpoilt(Replica& replica, Signal& changed) {
  io::Runtime& runtime = replica.context().runtime;
  std::size_t missing = 0;
  Uptime hopeful = runtime.Now();
  while (replica.primary() != nullptr && replica.record().config.in_sync.empty()) {
    const std::size_t before = std::exchange(missing, replica.store().holdings().missing_files());
    if (before == 0 || missing < before) hopeful = runtime.Now();
    if (runtime.Now() - hopeful >= kSeedMending) co_return true;
    co_await io::WaitAtMost(runtime, kSilence / 2, changed);
  }
  co_return false;
}

// Whether `heard` comes from a catalog that went back, and has taken other changes since. Only a
// rebuild may lower the epoch, and it makes the version leap.
bool HasFallen(const catalog::Database& heard, const catalog::Database& stored) {
  return heard.config.epoch < stored.config.epoch && !heard.dropped &&
         heard.version >= stored.version && heard.version - stored.version < catalog::kLeap / 2;
}

}  // namespace

Replica::Replica(Context& context, DbId id)
    : context_(context),
      store_(context, id, [this] { OnStored(); }),
      granted_until_(context.started + kGrant) {}  // It can't know what it granted before.

void Replica::Confirm(const catalog::Database& record) {
  if ((!confirmed() && record.version < store_.record().version) ||
      HasFallen(record, store_.record())) {
    context_.commons.SetWoundBack(store_.id(), true);
    return;
  }
  if (record.version >= store_.record().version) context_.commons.SetWoundBack(store_.id(), false);
  if (!confirmed()) {
    DisqualifyIfSuperseded(record);
    Enter(store_.member() ? State::kSeeking : State::kDismissed);
    spent_epoch_ = record.config.epoch;
    scope_.Spawn(Run());
    Learn(record);
    override_until_ = {};
  }
  Learn(record);
  ReviewRecord();
}

void Replica::Learn(catalog::Database record) {
  if (!confirmed() || record.version <= store_.record().version) return;
  if (HasFallen(record, store_.record())) return;
  if (estranged_ && record.version <= estranged_->version) return;
  if (Misreads(record)) {
    StopLeading(record);
    estranged_ = std::move(record);
    return StandDown();
  }
  estranged_.reset();
  if (record.accept_loss_on == context_.self && store_.record().accept_loss_on != context_.self) {
    override_until_ = context_.runtime.Now() + kOverrideLife;
  }
  const bool new_epoch = record.config.epoch != store_.record().config.epoch;
  const bool member = IsMember(record, context_.self);
  if (new_epoch || !member) StopLeading(record);
  store_.SetRecord(std::move(record));
  if (new_epoch || !member) StopBacking();
  if (new_epoch) expected_until_ = context_.runtime.Now() + kFirstWait;
  FollowMembership();
  if (primary_) primary_->OnRecord();
  if (store_.record().undated_purges > 0) ReviewRecord();
  changed_.NotifyAll();
}

void Replica::Enter(State next) {
  NEAP_CHECK(MayFollow(state_, next));
  NEAP_CHECK((next == State::kLeading) == (primary_ != nullptr));
  NEAP_CHECK((next == State::kFollowing) == following_.has_value());
  NEAP_CHECK(store_.member() || (next != State::kLeading && next != State::kFollowing));
  state_ = next;
}

void Replica::FollowMembership() {
  using enum State;
  if (!store_.member()) {
    if (state_ == kSeeking) Enter(kDismissed);
    // It has been listed again, as when its host rejoins, or it missed a whole spell as a member.
    if (state_ == kGone && Holds(record(), context_.self)) Enter(kWithdrawing);
  } else if (state_ == kErasing) {
    Enter(kRecalled);
  } else if (state_ == kDismissed || state_ == kWithdrawing || state_ == kGone) {
    Enter(kSeeking);
  }
}

void Replica::OnHostChanged() {
  if (primary_) primary_->OnRecord();
}

void Replica::StandDown() {
  if (primary_ || following_) Rare<"replication: a replica stood down for its folder">();
  StopLeading(record());
  StopBacking();
  changed_.NotifyAll();
}

void Replica::StopLeading(const catalog::Database& record) {
  if (!primary_) return;
  primary_->Resign(record);
  primary_.reset();
  Enter(State::kSeeking);
}

void Replica::FlushSoon() {
  if (primary_) primary_->FlushSoon();
  if (following_) following_->session().channel().Send(replication::FlushSoon{store_.id()});
}

std::string Replica::Obstacle() const {
  if (const Result<> takes_part = CheckTakesPart(); !takes_part) return takes_part.error().message;
  if (primary_) return primary_->serving() ? "" : primary_->Obstacle();
  if (following_) return "";
  return obstacle_.empty() ? "it is choosing a primary" : obstacle_;
}

Task<> Replica::Run() {
  while (!context_.failure) {
    if (estranged_) {
      co_await Reconcile();
    } else if (state_ == State::kDismissed) {
      co_await Leave();
    } else if (state_ == State::kWithdrawing) {
      co_await Withdraw();
    } else if (state_ == State::kSeeking) {
      co_await Campaign();
    } else if (primary_ && NeedsSeed()) {
      if (!co_await SeedIsSpoilt(*this, changed_)) continue;
      // No follower could ever catch up. It has never served, so it can begin as after a restart,
      // from a new seed. Its log keeps the sound files until then.
      Rare<"replication: a first primary gave up a damaged seed">();
      spdlog::warn("{}: some of its first files are lost, so it will be copied again",
                   record().name);
      StopLeading(record());
      seed_.reset();
    } else {
      // Once the database has committed anything, no replica starts it from a seed again.
      if (!NeedsSeed()) seed_.reset();
      co_await changed_.Wait();
    }
  }
}

// ---- Backing a primary

Result<> Replica::CheckTakesPart() const {
  if (context_.failure) {
    return Fail(ErrorKind::kSystem, "{}'s folder {} has failed", context_.self, context_.path);
  }
  if (context_.stalled()) return Fail(ErrorKind::kSystem, "{}'s disk is stalled", context_.self);
  if (!confirmed()) {
    return Fail(ErrorKind::kUnavailable, "{} has restarted, and has yet to find it in the catalog",
                context_.self);
  }
  if (estranged_ ||
      store_.history().manifest().families.size() > record().settings.all_families()) {
    return Fail(ErrorKind::kUnavailable, "{} has a column family that its rebuilt record lacks",
                context_.self);
  }
  if (!store_.member() || state_ == State::kRecalled) {
    return Fail(ErrorKind::kUnavailable, "{} does not keep a replica of it", context_.self);
  }
  return {};
}

Result<Attached> Replica::OnAttach(Session& session, Attach attach) {
  const std::uint64_t epoch = attach.record.config.epoch;
  Learn(std::move(attach.record));
  if (epoch < record().config.epoch) return Attached{.deposed_by = record()};
  NEAP_TRY(CheckTakesPart());
  NEAP_TRY(CheckFolderIsNoted());
  if (primary_) return Refuse("an Attach", "this replica leads that epoch");

  // The primary is starting afresh, and needs no Detach unless it comes by another way.
  if (!BacksOver(session.channel())) StopBacking();
  following_.emplace(store_, session, attach.last);
  if (state_ != State::kFollowing) Enter(State::kFollowing);
  if (!is_linked()) session.Watch(*this);
  granted_epoch_ = epoch;
  changed_.NotifyAll();
  led_.NotifyAll();
  return Attached{.outline = store_.history().ToOutline(), .folder = context_.folder};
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
  NEAP_TRY(CheckFolderIsNoted());
  if (primary_) return Refuse("a Restore", "this replica leads that epoch");
  StopBacking();
  store_.Restore(std::move(restore.snapshot));
  return {};
}

bool Replica::BacksOver(const rpc::Channel& channel) const {
  return following_ && &following_->session().channel() == &channel;
}

void Replica::OnAppend(const rpc::Channel& channel, Append append) {
  if (!BacksOver(channel)) return;
  if (const Result<> fits = following_->OnAppend(std::move(append)); !fits) {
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
  if (detach.resigned_epoch == granted_epoch_ && !following_) {
    granted_until_ = surely_granted_until_ = {};
    store_.lines().OnResigned();
    if (primary_) primary_->OnLeaseOver();
  }
}

void Replica::StopBacking() {
  if (!following_) return;
  surely_granted_until_ = std::max(surely_granted_until_, following_->session().granted_until());
  granted_until_ = std::max(granted_until_, surely_granted_until_);
  // It goes ahead of the next Pong, which therefore grants nothing for this database.
  following_->session().channel().Send(Detach{record()});
  following_.reset();
  Enter(State::kSeeking);
  unlink();
  changed_.NotifyAll();
}

void Replica::OnSessionEnded(bool silent) {
  if (silent) primary_fell_silent_ = context_.runtime.Now();
  primary_hung_up_ = !silent;
  StopBacking();
}

void Replica::OnStored() {
  if (primary_) primary_->OnStored();
  if (following_) following_->Acknowledge();
  scourer_.Review();
}

// ---- Leaving

Task<> Replica::Erase() {
  Enter(State::kErasing);
  seed_.reset();
  io::Patience patience(context_.runtime, kTick, 5s);
  while (!co_await store_.Erase()) co_await patience.Pause();
  if (state_ == State::kErasing) co_return Enter(State::kWithdrawing);
  // It may have taken in files meanwhile, and been dismissed again.
  Enter(store_.member() ? State::kSeeking : State::kDismissed);
}

Task<> Replica::Withdraw() {
  io::Patience patience(context_.runtime, kTick, 5s);
  const auto of_this_host = [this](const catalog::Holder& entry) {
    const std::optional<purge::FormerFolder> folder = purge::FormerFolder::Of(entry);
    return folder && folder->host == context_.self;
  };
  for (bool direct = true; state_ == State::kWithdrawing;) {
    // The record may list this very folder as one that the host has left. Only a replica can take
    // that back, and only once the roll call has given it the folder's id.
    if (!store_.PurgedThrough() && std::ranges::any_of(record().removed, of_this_host) &&
        (!context_.commons.roll_called || Correction())) {
      ReviewRecord();
      co_await patience.Pause();
      continue;
    }
    if (!catalog::Holds(record(), context_.self)) co_return Enter(State::kGone);
    // A copy for a clone or a backup may still have some of the files.
    if (!store_.PurgedThrough()) {
      catalog::Database next = record();
      std::erase_if(next.holders,
                    [this](const auto& holder) { return holder.host == context_.self; });
      purge::NoteFormerHolder(next, {context_.self, context_.seat});
      auto swap =
          direct ? context_.Swap(record(), next) : SwapThroughPeer(context_, record(), next);
      if (Result<catalog::Database> outcome = co_await swap) {
        Learn(std::move(*outcome));
        continue;
      }
      direct = !direct;
    }
    co_await patience.Pause();
  }
}

}  // namespace neap::replication
