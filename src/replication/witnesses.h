// replication/witnesses.h: the clocks that a host can hold its own against.
//
// Hosts on one machine share a clock, and a clock that counted twice would second itself.
#pragma once

#include <boost/container/small_vector.hpp>
#include <span>

#include "replication/arbiter.h"
#include "replication/links.h"

namespace neap::replication {

class Witnesses {
 public:
  // With an arbiter, clocks() are less any error that it knows of.
  Witnesses(const Links& links, Uptime now, const Arbiter* arbiter = nullptr)
      : links_(links), now_(now), arbiter_(arbiter) {}

  // It counts if it is up, and its clock is neither this host's nor one that was heard already.
  void Hear(Link& any);
  // Hears any other hosts that there are links to, until there are two clocks.
  void Complete();

  [[nodiscard]] std::span<const clock::Reading> clocks() const {
    return {clocks_.data(), clocks_.size()};
  }
  [[nodiscard]] std::span<Link* const> links() const { return {heard_.data(), heard_.size()}; }

 private:
  const Links& links_;
  Uptime now_;
  const Arbiter* arbiter_;
  boost::container::small_vector<Link*, 4> heard_;
  boost::container::small_vector<clock::Reading, 4> clocks_;
};

}  // namespace neap::replication
