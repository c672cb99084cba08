// log/context.h: what the parts of one log share.
#pragma once

#include <unordered_map>

#include "files/errand.h"
#include "log/database.h"
#include "log/owner.h"
#include "log/segment_writer.h"

namespace neap::log {

// How long work on the log may take that has no earlier deadline. It goes at the routine pace.
inline constexpr Duration kUnhurried = 20s;

struct Context {
  Context(io::Runtime& loop, files::Errands& folder, Owner& of)
      : runtime(loop), errands(folder), disk(folder.disk()), owner(of), segments(loop, folder) {}

  Database& Track(DbId db) { return databases.try_emplace(db, db).first->second; }
  [[nodiscard]] Database* Find(DbId db) {
    const auto found = databases.find(db);
    return found == databases.end() ? nullptr : &found->second;
  }
  // Never returns after a commit has failed.
  Task<> WaitDurable(Lsn lsn) {
    while (segments.durable() < lsn) co_await segments.progress().Wait();
  }

  io::Runtime& runtime;
  files::Errands& errands;
  io::Disk& disk;
  Owner& owner;
  SegmentWriter segments;

  // After Open, one is removed only by the holder of `files`.
  std::unordered_map<DbId, Database> databases;
  // Held to read, replace or remove a checkpoint or an old segment. A file that is open is not
  // gone, even if it has been removed.
  Semaphore files{1};
  std::uint64_t read_at_open = 0;  // Checkpoints, segments and batches.
  bool has_stray_bytes = false;    // Of a torn write, found by Open. They may be any tenant's.
};

}  // namespace neap::log
