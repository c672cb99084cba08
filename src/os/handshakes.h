// os/handshakes.h: works through tenants' TLS handshakes, off the loop, in the order that lets the
// most of a crowd in.
//
// A first step costs about a millisecond, and is wasted if its client gives up before the last. So
// handshakes that have begun go first. And once a queue has built up, the newest client goes next:
// the oldest is the one that is about to give up.
#pragma once

#include <algorithm>
#include <deque>
#include <functional>
#include <memory>
#include <string>

#include "os/guard.h"
#include "os/runtime.h"

namespace neap::os {

class Handshakes {
 public:
  struct Outcome {
    std::string reply;  // To be sent, even on failure.
    Result<std::string> plain;
  };
  // Its owner must leave the guard alone until `done` is called. Destroying it withdraws it, and
  // the guard is then of no further use.
  struct Step {
    std::shared_ptr<Guard> guard;
    std::string wire;
    bool first = false;
    std::function<void(Outcome)> done;
  };

  // Half of the cores at most, so that tenants who are in already keep the rest.
  explicit Handshakes(Runtime& runtime,
                      std::size_t threads = std::clamp<std::size_t>(CoreCount() / 2, 1, 8));

  // `done` is never called before this returns.
  void Add(const std::shared_ptr<Step>& step);

 private:
  struct Waiting {
    std::weak_ptr<Step> step;
    Uptime since;
  };

  // Empty if none is waiting.
  std::weak_ptr<Step> TakeNext();
  Task<> Work();

  Runtime& runtime_;
  const std::size_t thread_count_;
  ThreadPool& threads_;
  std::deque<Waiting> begun_;
  std::deque<Waiting> fresh_;
  std::size_t working_ = 0;
  Scope scope_;
};

}  // namespace neap::os
