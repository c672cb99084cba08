// io/annex.h: a further loop of a node, on a thread of its own.
//
// The node's state belongs to its main loop, and has no locks. An annex works on what it is sent,
// and may read the rest during a visit, when the main loop stands still between two of its turns.
// Tasks, signals and timers never pass from one loop to another.
#pragma once

#include <functional>
#include <memory>

#include "io/runtime.h"

namespace neap::io {

// The main loop makes it and destroys it. Callbacks that have yet to run then never do.
class Annex {
 public:
  using Callback = std::function<void()>;

  virtual ~Annex() = default;

  // Only the annex may call its methods.
  [[nodiscard]] virtual Runtime& runtime() = 0;
  // `resident` is destroyed on the annex, as the last thing that it does.
  virtual void House(std::shared_ptr<void> resident) = 0;

  // From the main loop to the annex, and back. Each way, callbacks run in the order of posting.
  virtual void Post(Callback callback) = 0;
  virtual void PostBack(Callback callback) = 0;

  // For the annex. Waits for the main loop's turn to end, and holds off the next until `look` has
  // returned. Other annexes visit at the same time, so `look` must change nothing of the node's.
  virtual void Visit(const Callback& look) = 0;
  // During a visit: whether the main loop is waiting for it to end.
  [[nodiscard]] virtual bool awaited() const = 0;
};

}  // namespace neap::io
