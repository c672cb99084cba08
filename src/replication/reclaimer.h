// replication/reclaimer.h: frees the writes that a flush has covered, a few in each turn of the
// loop.
//
// Freeing a full memtable's at once takes milliseconds. Another thread is no help, because the
// allocator hands the memory back to the thread that took it, which then does the work in one go.
#pragma once

#include <vector>

#include "base/bytes.h"
#include "io/runtime.h"

namespace neap::replication {

class Reclaimer {
 public:
  explicit Reclaimer(io::Runtime& runtime) : runtime_(runtime) {}

  void Free(std::vector<Bytes> writes);

 private:
  Task<> FreeByTurns(std::vector<Bytes> writes);

  io::Runtime& runtime_;
  Scope scope_;
};

}  // namespace neap::replication
