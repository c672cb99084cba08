// archive/write_hold.h: keeps a primary from logging writes for a short while. Reads go on.
#pragma once

#include <map>

#include "replication/replica.h"

namespace neap::archive {

class WriteHold {
 public:
  explicit WriteHold(replication::Replica& replica)
      : replica_(replica), runtime_(replica.context().runtime) {}

  // It lapses after `length`, or when the primary steps down. Each caller has a number of its own.
  void Ask(std::uint64_t caller, Duration length);
  // Whether writes are held, as they have been ever since this was first true for that caller.
  [[nodiscard]] bool Holds(std::uint64_t caller) const { return held_ && until_.contains(caller); }
  void Release(std::uint64_t caller);

 private:
  Task<> Run();
  Task<Result<>> HoldWhileWanted(engine::Engine& engine);

  replication::Replica& replica_;
  io::Runtime& runtime_;
  std::map<std::uint64_t, Uptime> until_;
  bool held_ = false;
  Signal released_;
  Scope scope_;
};

}  // namespace neap::archive
