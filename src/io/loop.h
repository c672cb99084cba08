// io/loop.h: the further loops of a node, and the queues between them.
//
// Each piece of state belongs to one loop, and has no locks. Only plain values and Bytes cross.
// Tasks, signals, promises, scopes and timers never do, and fail a check if they are made to.
// A Disk and its files are the exception: any loop may use them, and is answered on its own thread.
#pragma once

#include <absl/functional/any_invocable.h>

#include <cstddef>
#include <memory>

#include "base/task.h"
#include "io/runtime.h"

namespace neap::io {

class Loops;
class Network;

// Only code that runs on a loop may call its methods. Others just name it as a destination.
class Loop {
 public:
  using Callback = absl::AnyInvocable<void()>;

  virtual ~Loop() = default;

  // Its format begins as the main loop's. Whoever raises that must tell the other loops.
  [[nodiscard]] virtual Runtime& runtime() = 0;
  // It dials as the node does, and can listen and open annexes.
  [[nodiscard]] virtual Network& network() = 0;
  [[nodiscard]] virtual Loops& loops() = 0;

  // Has `there`, which may be this loop, run `callback` and destroy it. What one loop posts to
  // another runs in that order, and all that it posts in a turn leaves as one bundle. Nothing
  // orders the posts of different loops.
  virtual void Post(Loop& there, Callback callback) = 0;

  // `resident` is destroyed on this loop when the loops end, the last to come first.
  virtual void House(std::shared_ptr<void> resident) = 0;
  // For tasks that serve other loops. They are cancelled before any resident is destroyed.
  [[nodiscard]] virtual Scope& guests() = 0;
};

// The main loop makes it and destroys it, once nothing is left that posts or awaits a call.
class Loops {
 public:
  virtual ~Loops() = default;

  // For the main loop, outside any callback that was posted, and before it destroys what guests and
  // residents use. Those end, and from now on nothing that has been or will be posted runs.
  virtual void Stop() = 0;

  // Any loop may call the rest.
  [[nodiscard]] virtual Loop& main() = 0;
  // The others, from zero.
  [[nodiscard]] virtual Loop& at(std::size_t index) = 0;
  [[nodiscard]] virtual std::size_t size() const = 0;
};

// So many further loops that are all the calling one, with the same queues. See also
// Network::OpenLoops, which gives each a thread.
[[nodiscard]] std::unique_ptr<Loops> LoopsOnThisThread(Runtime& runtime, Network& network,
                                                       std::size_t count);

}  // namespace neap::io
