// host/custody/room_keeper.h: tells a data folder what reserve its replicas need, and acts when it
// is low.
#pragma once

#include <cstdint>

#include "control/messages.h"
#include "host/custody/ballast.h"
#include "replication/replicas.h"

namespace neap::host {

class RoomKeeper {
 public:
  RoomKeeper(replication::Replicas& replicas, replication::Context& context)
      : replicas_(replicas), context_(context) {}

  // Before the replicas are opened.
  Task<> MakeRoomToStart() { return ballast_.MakeRoomToStart(); }
  // Once they are open.
  void Start();

  // Whether the folder should be given no more replicas.
  [[nodiscard]] bool NearlyFull() const;
  // How long it has been refusing writes that grow.
  [[nodiscard]] Duration LowFor() const;
  [[nodiscard]] control::Usage Usage() const;

 private:
  struct Largest {
    std::uint64_t slice_bytes = 0;
    std::uint64_t database_bytes = 0;
  };

  [[nodiscard]] Largest FindLargest();
  void OnChanged();
  Task<> FlushWhileLow();

  replication::Replicas& replicas_;
  replication::Context& context_;
  Largest largest_;
  std::optional<std::uint64_t> surveyed_bytes_;  // Of all files, when that was found.
  Uptime low_since_{};
  Ballast ballast_{context_.runtime, context_.files.errands()};
  Scope flushing_;
  Scope scope_;
};

}  // namespace neap::host
