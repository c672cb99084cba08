// host/custody/old_folder.h: keeps a host from touching a data folder of a format that no longer
// runs, until the catalog shows that the cluster has been migrated. None of this changes anything.
#pragma once

#include <optional>

#include "base/format.h"
#include "io/consensus.h"
#include "io/disk.h"
#include "io/runtime.h"

namespace neap::host {

// For a folder with no label. Absent if it has no segment of a log whose header is sound.
Task<Result<std::optional<Format>>> ReadLogFormat(io::Disk& disk);

// For a folder that has yet to join any cluster. Fails with kInvalid, naming the command, if the
// catalog has not been migrated. It waits only a moment, since a host starts even without etcd.
Task<Result<>> RefuseOldCatalog(io::Runtime& runtime, io::Consensus& consensus);

// Returns the format that a folder which is at the old one, `found`, must be raised to. Fails with
// kInvalid, naming the command, if the cluster has not been migrated.
Task<Result<Format>> AdmitOldFolder(io::Consensus& consensus, Format found);

}  // namespace neap::host
