// host/custody/room_keeper.h: tells a data folder what reserve its replicas need, and acts when it
// is low.
#pragma once

#include <cstdint>
#include <set>
#include <vector>

#include "control/messages.h"
#include "host/custody/ballast.h"
#include "host/custody/folder_load.h"
#include "replication/replicas.h"

namespace neap::host {

class RoomKeeper {
 public:
  struct Use {
    std::vector<control::ReplicaUsage> replicas;
    std::set<DbId> leaving;
    std::uint64_t bytes = 0;
    std::uint64_t absent_bytes = 0;  // Of those.
  };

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
  Task<Use> Survey() const;

 private:
  void OnChanged();
  Task<> FlushWhileLow();

  replication::Replicas& replicas_;
  replication::Context& context_;
  FolderLoad load_{replicas_, context_};
  Uptime low_since_{};
  Ballast ballast_{context_.runtime, context_.files.errands()};
  Scope flushing_;
  Scope scope_;
};

}  // namespace neap::host
