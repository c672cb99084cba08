// files/single_file.h: lets changes to a disk through one at a time, for as long as that keeps up.
//
// A commit waits for whatever the device has been given before it. With one small operation at a
// time, and a rest after each, that wait is short however much work there is. But work that has had
// its turn must get done, on any disk. So while some of it is nearly always waiting, the rests
// shrink to nothing, and then the number at once doubles every second, until there is no limit.
// With no tenants active, or while jobs are behind their deadlines, nothing waits.
#pragma once

#include <cstddef>

#include "files/pace.h"
#include "io/runtime.h"

namespace neap::files {

class SingleFile {
 public:
  SingleFile(io::Runtime& runtime, const Pace& pace)
      : runtime_(runtime), pace_(pace), widen_(runtime) {}

  // Starts `operation` once it is its turn, first come first served.
  template <class T>
  Task<T> Run(Task<T> operation) {
    const Semaphore::Permit permit = co_await Enter();
    const Resting resting(*this);
    co_return co_await operation;
  }

 private:
  class Waiting;
  // Makes the next operation wait for a share of the time that this one took.
  class Resting {
   public:
    explicit Resting(SingleFile& line) : line_(line), began_(line.runtime_.Now()) {}
    Resting(const Resting&) = delete;
    Resting& operator=(const Resting&) = delete;
    ~Resting();

   private:
    SingleFile& line_;
    Uptime began_;
  };

  Task<Semaphore::Permit> Enter();
  void Adjust();

  io::Runtime& runtime_;
  const Pace& pace_;
  Semaphore running_{1};
  std::size_t waiting_ = 0;
  Duration strain_{};  // Grows while anything waits, and shrinks while nothing does.
  Uptime adjusted_;
  Uptime rest_until_;
  io::Timer widen_;
};

}  // namespace neap::files
