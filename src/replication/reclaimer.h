// replication/reclaimer.h: frees the writes that a flush has covered, a few in each turn of the
// loop.
//
// Freeing a full memtable's at once takes milliseconds. Another thread is no help, because the
// allocator hands the memory back to the thread that took it, which then does the work in one go.
#pragma once

#include "io/runtime.h"
#include "replication/entries.h"

namespace neap::replication {

class Reclaimer {
 public:
  explicit Reclaimer(io::Runtime& runtime) : runtime_(runtime) {}

  void Free(Entries::Dropped chunks);

 private:
  Task<> FreeByTurns(Entries::Dropped chunks);

  io::Runtime& runtime_;
  Scope scope_;
};

}  // namespace neap::replication
