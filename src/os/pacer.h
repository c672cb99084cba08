// os/pacer.h: lets a disk's background work through in single file, for as long as that keeps up.
//
// A commit waits for whatever the device has been given before it. With one small operation at a
// time, and a rest after each, that wait is short however much work there is. But work must also
// get done on time, on any disk. So while some of it is nearly always waiting, the rests shrink to
// nothing, and then the number at once doubles every second, until there is no limit. With no
// commits, nothing waits.
#pragma once

#include <cstddef>
#include <memory>

#include "io/runtime.h"

namespace neap::os {

class Pacer {
 public:
  explicit Pacer(io::Runtime& runtime) : runtime_(runtime), widen_(runtime) {}

  void OnCommit();

  // Starts `operation` once it is its turn, first come first served.
  template <class T>
  static Task<T> Run(std::shared_ptr<Pacer> pacer, Task<T> operation) {
    const Semaphore::Permit permit = co_await pacer->Enter();
    const Resting resting(*pacer);
    co_return co_await operation;
  }

 private:
  class Waiting;
  // Makes the next operation wait for a share of the time that this one took.
  class Resting {
   public:
    explicit Resting(Pacer& pacer) : pacer_(pacer), began_(pacer.runtime_.Now()) {}
    Resting(const Resting&) = delete;
    Resting& operator=(const Resting&) = delete;
    ~Resting();

   private:
    Pacer& pacer_;
    Uptime began_;
  };

  Task<Semaphore::Permit> Enter();
  void Adjust();

  io::Runtime& runtime_;
  Semaphore running_{1};
  std::size_t waiting_ = 0;
  Duration strain_{};  // Grows while anything waits, and shrinks while nothing does.
  Uptime adjusted_;
  Uptime pace_until_;
  Uptime rest_until_;
  io::Timer widen_;
};

}  // namespace neap::os
