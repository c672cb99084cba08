// host/copies/barrier.h: a primary's part in taking one moment of all of a database's partitions.
//
// Each flushes, holds its writes, waits to hear that all the others do, and takes its snapshot. So
// each snapshot shows its partition as it was when the last of them began to hold. Reads go on, and
// a hold lapses by itself. See admin/barrier.h for the other side. All messages are from format 6.
#pragma once

#include <functional>

#include "engine/engine.h"
#include "host/api.h"
#include "rpc/channel.h"

namespace neap::host {

inline constexpr Duration kLongestHold = 1s;

// As Export. Meanwhile the primary calls back with each stage of Arrive, over the same channel.
struct ExportAtBarrier {
  static constexpr rpc::Type kType = 140;
  using Reply = Image;
  DbId id{};
};

// It is answered once every partition has reached that stage.
struct Arrive {
  static constexpr rpc::Type kType = 141;
  using Reply = rpc::Done;
  bool holding = false;  // Otherwise it has only flushed.
};

// As Import, but the host fetches the files from a primary that has lent them to the caller.
struct ImportFrom {
  static constexpr rpc::Type kType = 142;
  using Reply = rpc::Done;
  Import import;
  NodeName lender;
};

// `last_index` gives the end of the engine's log.
Task<Result<engine::Snapshot>> SnapshotAtBarrier(io::Runtime& runtime, rpc::Channel& caller,
                                                 engine::Engine& engine,
                                                 std::function<LogIndex()> last_index);

}  // namespace neap::host
