// engine/waitlist.h: the slices, of all of a host's databases, that wait for a turn in a catch-up.
//
// Turns are spread for a pool of twice the average load. A larger one says that it is idle, and
// each such reply calls some of them forward. A small database gets too few replies of its own.
#pragma once

#include <functional>
#include <map>
#include <utility>

#include "base/time.h"

namespace neap::engine {

class Waitlist {
  using Turns = std::multimap<Instant, std::function<void()>>;

 public:
  // `call` must destroy it.
  class Place {
   public:
    Place(Waitlist& list, Instant turn, std::function<void()> call)
        : list_(list), at_(list.turns_.emplace(turn, std::move(call))) {}
    Place(const Place&) = delete;
    Place& operator=(const Place&) = delete;
    ~Place() { list_.turns_.erase(at_); }

   private:
    Waitlist& list_;
    Turns::iterator at_;
  };

  // The latest turns go first, so the catch-up shrinks from its end.
  void CallForward(int calls) {
    for (int left = calls; left > 0 && !turns_.empty(); --left) {
      const std::function<void()> call = turns_.rbegin()->second;
      call();
    }
  }

 private:
  Turns turns_;
};

}  // namespace neap::engine
