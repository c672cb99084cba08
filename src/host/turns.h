// host/turns.h: shares a host among the databases that it leads.
//
// A tenant with many deep pipelines would fill each turn of the loop, and each commit of the log,
// and its neighbours' requests take several of both. So while other tenants are active, one that
// uses up its turn rests for a multiple of the time that the turn took. One that is alone, or asks
// for little at once, never waits.
#pragma once

#include <cstddef>
#include <map>
#include <optional>

#include "base/ids.h"
#include "io/runtime.h"

namespace neap::host {

class Turns {
 public:
  explicit Turns(io::Runtime& runtime) : runtime_(runtime) {}

  // Whether a batch may run now. If not, Wait at once and then ask again.
  [[nodiscard]] bool Admit(DbId db, std::size_t operations, std::size_t size_bytes);
  [[nodiscard]] Signal::Waiter Wait(DbId db) { return turns_.at(db).over.Wait(); }

 private:
  struct Turn {
    std::size_t operations = 0;
    Signal over;
  };

  Task<> Oversee(DbId db, Uptime began);

  io::Runtime& runtime_;
  std::optional<DbId> last_;
  Uptime shared_until_{};
  std::map<DbId, Turn> turns_;
  Scope scope_;
};

}  // namespace neap::host
