// os/doorstep.h: bounds the connections to a peer port that have yet to prove that they are
// members.
//
// Anyone can open them, and each takes one of the files that a node keeps for its own work. When a
// fleet restarts there are also very many honest ones, which must not push each other out. So at
// the limit callers wait in the kernel's backlog, and only those that have fallen silent make way.
#pragma once

#include <memory>

#include "io/runtime.h"
#include "os/guard.h"

namespace neap::os {

class Doorstep {
 public:
  Doorstep(io::Runtime& runtime, std::size_t most) : runtime_(runtime), most_(most) {}

  // Whether another may be accepted. If not, it hangs up on the silent, and there may soon be room.
  [[nodiscard]] bool MakeRoom();
  // The socket counts until the guard that is returned has been established or destroyed. It must
  // stay open for as long.
  [[nodiscard]] std::unique_ptr<Guard> Admit(int socket, std::unique_ptr<Guard> guard);

 private:
  class Caller;

  io::Runtime& runtime_;
  std::size_t most_;
  internal::LinkedList<internal::Linked> callers_;
};

}  // namespace neap::os
