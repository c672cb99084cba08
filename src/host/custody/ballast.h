// host/custody/ballast.h: two files that only hold room, for when another program takes a disk's
// reserve.
//
// The larger goes as soon as that happens, so that deletes can be logged and flushed. The smaller
// goes only at a start, which must make a log segment before it can do anything else.
#pragma once

#include <cstdint>
#include <functional>

#include "files/errand.h"

namespace neap::host {

class Ballast {
 public:
  Ballast(io::Runtime& runtime, files::Errands& errands) : runtime_(runtime), errands_(errands) {}

  // Before anything is written to the folder.
  Task<> MakeRoomToStart();
  // Never returns. A host that holds little data keeps little ballast.
  Task<> Keep(std::function<std::uint64_t()> held_bytes);
  // Call when the disk has become low.
  void Review() { review_.NotifyAll(); }

 private:
  struct Weight {
    const char* path = nullptr;
    std::uint64_t size_bytes = 0;
  };

  Task<> Drop(Weight& weight);
  Task<Result<>> Lay(Weight& weight, std::uint64_t size_bytes, files::Purpose purpose);

  io::Runtime& runtime_;
  files::Errands& errands_;
  Weight for_start_{"ballast-to-start"};
  Weight for_work_{"ballast"};
  Signal review_;
};

}  // namespace neap::host
