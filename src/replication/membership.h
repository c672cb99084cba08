// replication/membership.h: a primary's changes to its database's configuration. It evicts
// followers that fail, admits those that have caught up, and hands over to the primary that is
// wanted.
//
// It makes one change at a time, and always learns the outcome before the next. A follower is
// required from before its addition is proposed until its removal is on disk.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "replication/followers.h"

namespace neap::replication {

class Membership {
 public:
  class Leader : public Follower::Leader {
   public:
    virtual void OnRequiredChanged() = 0;
    // Holds new requests back until Resume, and waits for those in flight. False if they take long.
    virtual Task<bool> Pause() = 0;
    // False while jobs in the pool are worth waiting for. A handover would throw them away.
    virtual bool FinishJobs() = 0;
    // False while a flush is worth waiting for. The heir would have to replay those writes.
    virtual bool FinishFlushes() = 0;
    virtual void Resume() = 0;
    // Its disk is full, and it can't flush or rewrite. So nothing is purged from any replica.
    [[nodiscard]] virtual bool Cramped() const = 0;

   protected:
    ~Leader() = default;
  };

  // An earlier primary may hold a lease until `lease_over`.
  Membership(Context& context, Store& store, Followers& followers, Leader& leader,
             const Uptime& lease_over);

  // Call when the record, a follower or this host's condition has changed.
  void Wake() { changed_.NotifyAll(); }
  // Call on each acknowledgement.
  void OnAck();
  // Why the last change could not be made. Empty if it was.
  [[nodiscard]] const std::string& obstacle() const { return obstacle_; }

 private:
  Task<> Run();
  Task<> Step();

  [[nodiscard]] bool InSync(const NodeName& host) const;
  [[nodiscard]] bool Wanted(const NodeName& host) const;
  [[nodiscard]] bool Settled(const Follower& follower) const;
  [[nodiscard]] bool Blocked() const;
  [[nodiscard]] bool Urgent() const;
  [[nodiscard]] bool WorthWaitingFor(const Follower& joiner) const;
  [[nodiscard]] bool Admissible(const Follower& follower) const;
  [[nodiscard]] bool Steady() const;
  [[nodiscard]] std::vector<NodeName> NextInSync() const;
  [[nodiscard]] std::optional<NodeName> Heir() const;

  template <class T>
  Task<Result<T>> FailOnceUrgent();
  Task<> AwaitTurn();
  Task<> Enlist();
  Task<> ChangeInSync(std::vector<NodeName> in_sync);
  void PutOnProbation(const NodeName& host);
  void AskHeirToDepose();
  Task<> HandOver();
  Task<> Reopen();
  Task<> PassTo(NodeName heir, std::optional<catalog::Start> start);
  Task<> ServeOn();
  Task<bool> CatalogAnswers();
  Task<Result<std::optional<catalog::Start>>> StartOf(NodeName heir);
  Task<> DoWithoutCatalog(Error why);
  Task<bool> Sounded(NodeName heir);
  Task<> Propose(catalog::Database next, std::vector<io::Consensus::Item> conditions = {});
  [[nodiscard]] std::optional<LogIndex> LostEdit() const;
  Task<> BeginAnew();
  [[nodiscard]] bool LastCopyIsIncomplete() const;
  void ExcuseLostFiles();
  void OnCatalogSilent();
  void AskForTakeOver();

  Context& context_;
  Store& store_;
  Followers& followers_;
  Leader& leader_;
  const Uptime& lease_over_;
  const std::size_t families_;  // That this epoch's engine has.

  // Required but not yet in sync, each with the last entry that was logged without it.
  std::map<NodeName, LogIndex> joining_;
  // How long a follower must keep up to be admitted. It grows if the follower keeps failing.
  struct Probation {
    Duration length{};
    Uptime evicted{};
  };
  std::map<NodeName, Probation> probation_;
  // Heirs that could not dial this host are asked less and less often.
  struct Rebuff {
    Duration length{};
    Uptime until{};
  };
  std::map<NodeName, Rebuff> rebuffs_;
  std::optional<Uptime> edit_lost_since_;
  std::string obstacle_;
  Semaphore::Permit turn_;  // For the next step.

  Signal changed_;
  Scope scope_;
};

}  // namespace neap::replication
