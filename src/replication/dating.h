// replication/dating.h: keeps a primary from dating an entry earlier than its request was sent.
//
// After a standstill the database's time lags by the length of the pause, until the peers' clocks
// have been heard and no longer doubt their leaps. A restore goes by the entries' dates alone, so
// the wait comes before the log, and a successor need know nothing of it. See bug 27.3.
#pragma once

#include "replication/confirmations.h"
#include "replication/primary_clock.h"

namespace neap::replication {

// It lasts for one request, of a primary that has started.
struct Dating {
  // Whether the database's writes can be restored by their dates.
  [[nodiscard]] bool Archived() const;
  // Whether this host's clock is further ahead of the database's time than a right one may be.
  [[nodiscard]] bool MayLag() const;
  // Returns once the time has caught up, or that clock has been found to differ from the others.
  [[nodiscard]] Task<> Await() const;

  Context& context;
  const Store& store;
  const Followers& followers;
  Confirmations& confirmations;
  PrimaryClock& clock;
};

}  // namespace neap::replication
