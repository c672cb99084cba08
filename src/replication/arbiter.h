// replication/arbiter.h: finds out which clock is fast while three can be heard, and remembers it
// for when only two can. Where hosts are too few, it asks workers and the members of etcd.
#pragma once

#include <map>
#include <memory>

#include "clock/outvoted.h"
#include "replication/links.h"

namespace neap::replication {

struct Commons;

class Arbiter {
 public:
  explicit Arbiter(Commons& commons);

  // These change nothing, so a desk may call them.
  // What was found of this host's clock, if that still holds.
  [[nodiscard]] const clock::Outvoted* own() const;
  // A reading of that, or of a peer's, less any error that is known.
  [[nodiscard]] clock::Reading CorrectOwn(const clock::Reading& reading) const;
  [[nodiscard]] clock::Reading Correct(const Link& link, const clock::Reading& reading) const;
  // While no host on another machine is heard: a time that this clock has passed, and a worker's or
  // etcd's on another. It keeps rewrites on time, but is too stale to answer a request by.
  [[nodiscard]] Instant passed() const { return passed_; }

 private:
  struct Finding {
    std::shared_ptr<Link> link;  // Null for this host.
    clock::Outvoted clock;
  };

  [[nodiscard]] const clock::Outvoted* Find(const Link* link) const;
  [[nodiscard]] bool Unheard() const;
  [[nodiscard]] bool InDispute() const;
  Task<> Run();
  Task<> Review();

  Commons& commons_;
  std::map<const Link*, Finding> findings_;
  Instant passed_{};
  Scope scope_;
};

}  // namespace neap::replication
