// host/health/wardens.h: watches each data folder's room and health, and speaks for them all.
//
// The controller and operators' commands deal with hosts. What one folder of several can't keep is
// told to them replica by replica, so that the others' stay where they are.
#pragma once

#include <deque>

#include "host/api.h"
#include "host/custody/room_keeper.h"
#include "host/custody/volumes.h"
#include "host/health/checkup.h"
#include "host/health/gait.h"

namespace neap::host {

class Wardens {
 public:
  Wardens(Volumes& volumes, RewriteLog& rewrites, replication::Replicas& replicas,
          const Gait& gait);

  // Before the replicas are opened.
  Task<> MakeRoomToStart();
  // Once they are open.
  void Start();
  // Returns the path of a folder that was given up, once it works again and a database waits for
  // it. Only a new start can tell what its log has.
  Task<std::string> AwaitMended() { return mended_.Get(); }

  // Whether the host should be given no more replicas.
  [[nodiscard]] bool NearlyFull() const;
  Task<control::Usage> Usage() const;
  // Fails with kSystem if other hosts should take all of its copies.
  [[nodiscard]] Result<> CheckWorthKeeping() const;
  // Fills in what concerns the disks, but for their replicas. Where there is one figure, it is the
  // worst folder's.
  void Describe(HostReport& report) const;

 private:
  struct Warden {
    Warden(Volume& volume, RewriteLog& rewrites, replication::Replicas& replicas,
           replication::Context& its_context)
        : context(its_context),
          room(replicas, context),
          checkup(volume.disk, volume.folder, rewrites, replicas, context) {}

    replication::Context& context;
    RoomKeeper room;
    Checkup checkup;
  };

  Task<> Watch(Warden& warden);
  [[nodiscard]] Result<> CheckWorthKeeping(const Warden& warden) const;
  [[nodiscard]] FolderReport Describe(const Warden& warden) const;

  Volumes& volumes_;
  replication::Replicas& replicas_;
  const Gait& gait_;
  std::deque<Warden> wardens_;
  Promise<std::string> mended_;
  Scope scope_;
};

}  // namespace neap::host
