// host/turns.h: shares a host among the databases that it leads.
//
// A tenant with many deep pipelines would fill each turn of the loop, and each commit of the log,
// and its neighbours' requests take several of both. So while other tenants are active, its batches
// wait in line and run a slice at a time. Between slices the loop serves everything else, and lets
// the neighbours' small writes finish. Otherwise it does not idle while there is a line.
#pragma once

#include <cstddef>
#include <map>
#include <optional>

#include "base/ids.h"
#include "io/runtime.h"

namespace neap::host {

// It must outlive the tasks that use it.
class Turns {
 public:
  struct Work {
    DbId db{};
    std::size_t operations = 0;
    std::size_t size_bytes = 0;
  };

  // While it lasts, other tenants' slices wait for it, up to a limit.
  class RightOfWay {
   public:
    RightOfWay(Turns& turns, DbId db);
    RightOfWay(const RightOfWay&) = delete;
    RightOfWay& operator=(const RightOfWay&) = delete;
    ~RightOfWay();

   private:
    Turns& turns_;
    DbId db_;
  };

  explicit Turns(io::Runtime& runtime) : runtime_(runtime) {}

  // Whether the work may run now. If not, it may once Wait has returned.
  [[nodiscard]] bool Admit(const Work& work);
  Task<> Wait(Work work);
  // Whether admitted work is small, and has neighbours.
  [[nodiscard]] bool Light(const Work& work) const;

 private:
  struct Slice {
    std::size_t spent = 0;  // Counted in operations.
    Semaphore line{1};
    Signal next;
  };

  Task<> Oversee(DbId db);
  Task<> GiveWay(DbId db, Duration limit);

  io::Runtime& runtime_;
  std::optional<DbId> last_;
  Uptime shared_until_{};
  std::map<DbId, Slice> slices_;
  std::map<DbId, std::size_t> rights_of_way_;
  Signal way_cleared_;
  Scope scope_;
};

}  // namespace neap::host
