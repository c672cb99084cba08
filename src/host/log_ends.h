// host/log_ends.h: keeps the catalog told how far a host's only replicas have got.
//
// A clone of a whole machine looks like its reboot, except that it lacks what the original has
// taken since. If it lacks any write it lacks the latest, so a few logs stand for all.
#pragma once

#include <vector>

#include "io/consensus.h"
#include "replication/history.h"

namespace neap::replication {
class Replicas;
}

namespace neap::host {

struct LogEnd {
  DbId db{};
  replication::Position committed;

  bool operator==(const LogEnd&) const = default;
};

using LogEnds = std::vector<LogEnd>;

// As any start of the host last noted them.
Task<Result<LogEnds>> ReadLogEnds(io::Consensus& consensus, NodeName host);
// Does nothing if they are as `noted`, and otherwise updates that. It takes format 5, and the
// host's latest start.
Task<Result<>> NoteLogEnds(replication::Replicas& replicas, LogEnds& noted);
// Never returns.
Task<> KeepLogEndsNoted(replication::Replicas& replicas);

}  // namespace neap::host
