// replication/scourer.h: rids a host of old bytes that one replica no longer needs, sooner than
// they would go by themselves.
//
// Rewrites purge the slices. But a deleted value also lies in the shared log, which is freed at its
// own pace, and in old files, which are freed slowly. That is too slow after an erasure request, a
// shortened interval, or a disk that went back. Each replica sees those for itself, in its record,
// so no command has to stay and ask.
#pragma once

#include "replication/store.h"

namespace neap::replication {

class Scourer {
 public:
  Scourer(Context& context, Store& store) : context_(context), store_(store) {}

  // Call it whenever the store has stored something.
  void Review();

 private:
  // Nothing that was deleted before this should be on the host.
  [[nodiscard]] Instant Target() const;
  [[nodiscard]] bool LogIsBehind() const;
  void ReviewSpares();
  Task<> ScourLog();
  Task<> FreeOldFiles();

  Context& context_;
  Store& store_;
  Duration interval_{};    // At the last review.
  Instant carried_out_{};  // The latest erasure request that this host has finished.
  Scope scouring_;
  Scope freeing_;
};

}  // namespace neap::replication
