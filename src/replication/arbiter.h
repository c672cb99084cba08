// replication/arbiter.h: finds out which clock is fast while three can be heard, and remembers it
// for when only two can. Where hosts are too few, it asks workers and the members of etcd.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "clock/outvoted.h"
#include "clock/premise.h"
#include "replication/links.h"

namespace neap::replication {

struct Commons;

class Arbiter {
 public:
  explicit Arbiter(Commons& commons);

  // These change nothing, so a desk may call them.
  // What was found of this host's clock, if that still holds.
  [[nodiscard]] const clock::Outvoted* own() const;
  // Whether it has been outvoted, or set forward since another last agreed with it.
  [[nodiscard]] bool OwnMayBeFast() const;
  // A reading of that, or of a peer's, less any error that is known.
  [[nodiscard]] clock::Reading CorrectOwn(const clock::Reading& reading) const;
  [[nodiscard]] clock::Reading Correct(const Link& link, const clock::Reading& reading) const;
  // These three are for a lone replica that hears no other host, so that a worker stands in for
  // one. How far this host's clock may be slow, if the worker's was ahead of it. Otherwise zero.
  [[nodiscard]] Duration WorkersLead() const;
  // Whether one is likely to answer, and none has been asked since that time.
  [[nodiscard]] bool AwaitsWorker(Uptime since) const;

  // Returns when the next has answered, or none will. Callers share their calls.
  Task<> AskWorker();
  // A clock that was fast before this host started makes no step that would call for one.
  Task<> AwaitFirstHearing();

 private:
  struct Finding {
    std::shared_ptr<Link> link;  // Null for this host.
    clock::Outvoted clock;
  };

  [[nodiscard]] const clock::Outvoted* Find(const Link* link) const;
  [[nodiscard]] bool InDispute() const;
  Task<> Run();
  Task<> Review();
  [[nodiscard]] std::vector<catalog::Node> WorkersElsewhere() const;
  Task<> SampleWorker();

  Commons& commons_;
  std::map<const Link*, Finding> findings_;
  std::optional<clock::Sample> worker_sample_;
  bool worker_outvoted_ = false;
  bool workers_silent_ = false;
  std::size_t worker_turn_ = 0;
  Signal worker_sampled_;
  bool first_hearing_begun_ = false;
  Scope first_hearing_;
  Scope sampling_;
  Scope scope_;
};

}  // namespace neap::replication
