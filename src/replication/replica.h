// replication/replica.h: one host's copy of one database, and the role that it plays.
// state.h has its states, campaign.cc how it finds a primary, proof.cc when it gives up data, and
// bookkeeping.cc what it tells the catalog of its disk.
#pragma once

#include <memory>
#include <optional>
#include <string>

#include "io/patience.h"
#include "replication/election.h"
#include "replication/following.h"
#include "replication/primary.h"
#include "replication/scourer.h"
#include "replication/state.h"

namespace neap::replication {

class Replica final : Session::Watcher {
 public:
  Replica(Context& context, DbId id);

  [[nodiscard]] Context& context() const { return context_; }
  [[nodiscard]] Store& store() { return store_; }
  [[nodiscard]] const Store& store() const { return store_; }
  [[nodiscard]] const catalog::Database& record() const { return store_.record(); }
  // Null unless it has that role. They last until the caller next waits.
  [[nodiscard]] Primary* primary() const { return primary_.get(); }
  [[nodiscard]] const Following* following() const { return following_ ? &*following_ : nullptr; }
  // Why it neither serves nor backs a primary. Empty if it does.
  [[nodiscard]] std::string Obstacle() const;
  // For how long its database has had a primary that does not reach it.
  [[nodiscard]] Duration shunned_for() const {
    return shunned_since_ ? context_.runtime.Now() - *shunned_since_ : Duration::zero();
  }
  [[nodiscard]] bool confirmed() const { return state_ != State::kUnconfirmed; }
  // It has no primary, and is asking the other members about that.
  [[nodiscard]] bool campaigning() const { return Orphaned() && !context_.stalled(); }
  // The catalog has yet to take in something that it found out about its disk. What has to wait for
  // a disk that is stuck does not count.
  [[nodiscard]] bool correcting() const {
    return !correcting_.empty() && (!context_.stalled() || Uncounted());
  }
  // Notified when it becomes the primary, or backs one.
  [[nodiscard]] Signal& led() { return led_; }
  [[nodiscard]] bool erased() const { return state_ == State::kWithdrawing || gone(); }
  // This host has erased its copy, and the catalog says so.
  [[nodiscard]] bool gone() const { return state_ == State::kGone; }

  // A record read from the catalog since this process started.
  void Confirm(const catalog::Database& record);
  // A record from anywhere. Only a newer one counts.
  void Learn(catalog::Database record);
  // Gives a new database its first data. The copy is abandoned once that is no longer needed.
  Task<Result<>> Plant(Task<Result<Seed>> copy);
  void OnHostChanged();
  // Its folder has stalled or failed, while the rest of its host goes on answering heartbeats.
  void StandDown();
  // Asks its primary, if it has one.
  void FlushSoon();
  // A request has found it without a primary.
  void OnAsked();

  Result<Attached> OnAttach(Session& session, Attach attach);
  Result<> OnRestore(Restore restore);
  void OnAppend(const rpc::Channel& channel, Append append);
  void OnDetach(const rpc::Channel& channel, Detach detach);
  // Keep the replica until it returns.
  Task<Result<Vote>> OnPoll(Poll poll);
  void OnTakeOver(const rpc::Channel& channel);

 private:
  void Enter(State next);
  void FollowMembership();
  Task<> Run();
  [[nodiscard]] Result<> CheckTakesPart() const;
  [[nodiscard]] bool Orphaned() const {
    return state_ == State::kSeeking && !context_.failure && !estranged_;
  }
  [[nodiscard]] bool Named() const;
  [[nodiscard]] bool Claimed() const;
  [[nodiscard]] bool Unvetted() const;
  [[nodiscard]] bool MayClaim() const;
  [[nodiscard]] bool Excused() const;
  [[nodiscard]] bool ExpectsWinner() const;
  [[nodiscard]] bool Undecided() const {
    return Orphaned() && !Named() && !Unvetted() && !ExpectsWinner();
  }
  [[nodiscard]] bool NeedsSeed() const;
  [[nodiscard]] bool CanCommitItsLog() const;
  [[nodiscard]] bool BacksOver(const rpc::Channel& channel) const;
  [[nodiscard]] Vote OwnVote() const;

  Task<> Campaign();
  Task<> AwaitReturn();
  Task<std::pair<Semaphore::Permit, Semaphore::Permit>> AwaitTurn();
  Task<Semaphore::Permit> OnceAsked();
  Task<> Claim();
  Task<bool> Contest(Uptime& unled_since);
  [[nodiscard]] bool LeavesItToPreferred(const Votes& votes);
  Task<Votes> Canvass(const NodeName& skipped);
  Task<Result<>> Stand(Votes votes);
  Task<> Vet();
  Task<> TakeOffice();
  void SpendEpoch(const Votes& votes);
  [[nodiscard]] bool HasDamagedEdit() const;
  void DropDamagedEdit(const Votes& votes);
  void Lead();

  [[nodiscard]] bool Superseded(const catalog::Database& record) const;
  void DisqualifyIfSuperseded(const catalog::Database& record);
  // Before it takes anything from a primary.
  [[nodiscard]] Result<> CheckFolderIsNoted();
  // How far its disk is purged, if that has some of the database and the record lists no such
  // holder.
  [[nodiscard]] std::optional<Instant> Uncounted() const;
  // The next step to the record as it should be, if that differs.
  [[nodiscard]] std::optional<catalog::Database> Correction() const;
  void ReviewRecord();
  Task<> CorrectRecord();

  Failure Refuse(std::string_view message, std::string_view why);
  void StopLeading(const catalog::Database& record);
  void StopBacking();
  void OnSessionEnded(bool silent) override;
  void OnStored();
  Task<> Erase();
  Task<> Withdraw();

  Task<bool> Dispensable(catalog::Database record);
  Task<bool> FindBetterCopy(catalog::Database record);
  Task<bool> FailOnceMoot(NodeName member);
  Task<> AwaitNews(io::Patience& patience);
  Task<> Leave();
  [[nodiscard]] bool Misreads(const catalog::Database& newer) const;
  Task<> Reconcile();
  [[nodiscard]] bool OverrideHolds(const Votes& votes) const;
  Task<> DeclineOverride();

  Context& context_;
  Store store_;
  Scourer scourer_{context_, store_};
  State state_ = State::kUnconfirmed;
  // A newer record that its log does not fit. It takes part in nothing meanwhile.
  std::optional<catalog::Database> estranged_;
  Uptime override_until_{};

  std::uint64_t spent_epoch_ = 0;   // It has led this epoch or a later one, or may have.
  std::uint64_t vetted_epoch_ = 0;  // No later start of this host came before it.
  std::optional<std::uint64_t> excused_epoch_;  // An operator lets it lead this one as it is.
  std::optional<std::uint64_t> claimed_epoch_;  // Once in the life of a process.
  std::optional<Seed> seed_;
  std::string obstacle_;
  bool asked_to_take_part_ = false;
  int reading_overruns_ = 0;  // How often the others took too long to prove it dispensable.

  // It has promised not to serve before then, because an earlier primary may hold a lease.
  Uptime granted_until_;
  Uptime surely_granted_until_;  // By this process. The rest is assumed of the one before.
  std::uint64_t granted_epoch_ = 0;
  std::optional<Uptime> primary_fell_silent_;
  bool primary_hung_up_ = false;
  bool asked_ = false;  // By a request, during this campaign.
  Signal asking_;
  std::optional<Uptime> shunned_since_;
  Uptime expected_until_{};  // The winner of the latest epoch has until then to attach.

  Signal changed_;
  Signal led_;
  std::optional<Following> following_;
  std::unique_ptr<Primary> primary_;
  Scope takeover_;
  Scope correcting_;
  Scope scope_;
};

}  // namespace neap::replication
