// redis/desks.h: the loop's side of a host's desks. It opens and closes them, and decides which
// connections are lent to which.
//
// A tenant that is quiet beside the others keeps its connections on the loop. There it is served
// before the busy ones (tenancy/turns.h), where at a desk it would queue among them.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>

#include "io/annex.h"
#include "redis/lendable.h"
#include "redis/server.h"
#include "redis/staffing.h"
#include "redis/statistics.h"

namespace neap::redis {

class Desk;

// It must outlive its Lendables.
class Desks {
 public:
  Desks(io::Runtime& runtime, Backend& backend, Counters& counters, tenancy::Shares& shares,
        std::map<DbId, Statistics>& statistics, const Server::Options& options);

  // It opens none before this.
  void Start(io::Network& network) { network_ = &network; }
  // Takes every connection back, for good. Returns once they are here, or after `limit`.
  Task<> Stop(Duration limit);

  [[nodiscard]] DeskCounters counters() const { return {open_, loans_.size(), answered_}; }

 private:
  friend class Lendable;

  struct Post {
    Post(Desks& desks, std::unique_ptr<io::Annex> opened);

    std::unique_ptr<io::Annex> annex;
    Desk* desk = nullptr;  // The annex owns it.
    Outbox<ToDesk> outbox;
    std::size_t loans = 0;
    double cores = 0;                       // By its last report.
    Duration queued{};                      // As of the last period.
    std::optional<std::uint64_t> asked_in;  // The period, until it reports.
  };

  // For Lendable.
  void Count(Lendable& connection, std::uint64_t commands);
  [[nodiscard]] bool WouldTake(DbId db) const;
  void BeginLoan(Lendable& connection);
  void EndLoan(const Lendable& connection);
  void Tell(const Lendable& connection, ToDesk note) {
    posts_[connection.desk_].outbox.Add(std::move(note));
  }

  void PrefetchAhead(std::span<const FromDesk> notes) const;
  void On(Post& post, Input& note);
  void On(Post& post, AskForRecall& note);
  void On(Post& post, Return& note);
  void On(Post& post, AskToConfirm& note);
  void On(Post& post, Report& note);

  void Tally(Lendable& connection, std::uint64_t commands);
  void Review();
  [[nodiscard]] Workload EndPeriod();
  void Open(std::size_t count);
  void RecallSome();
  [[nodiscard]] bool Stuck(const Post& post) const;
  [[nodiscard]] std::optional<std::size_t> Emptiest() const;
  [[nodiscard]] Lendable* Find(LoanId id) const;

  io::Runtime& runtime_;
  Backend& backend_;
  Counters& counters_;
  tenancy::Shares& shares_;
  std::map<DbId, Statistics>& statistics_;
  io::Network* network_ = nullptr;
  std::size_t most_;
  bool restless_;

  Staffing staffing_{most_};
  std::size_t open_ = 0;  // The first so many posts take loans.
  std::deque<Post> posts_;
  boost::unordered_flat_map<LoanId, Lendable*> loans_;
  LoanId last_loan_ = 0;
  Signal loan_ended_;
  std::uint64_t answered_ = 0;

  std::uint64_t period_ = 1;
  Uptime period_began_ = runtime_.Now();
  Duration worked_ = runtime_.Worked();
  std::size_t active_connections_ = 0;
  boost::unordered_flat_map<DbId, std::uint64_t> commands_;
  boost::unordered_flat_map<DbId, std::uint64_t>
      busy_in_;  // The last period in which each was not quiet.
  io::Timer review_;
  std::shared_ptr<void> alive_ = std::make_shared<bool>();
};

}  // namespace neap::redis
