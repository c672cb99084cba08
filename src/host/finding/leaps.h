// host/finding/leaps.h: keeps the steps forward of an only clock in a file, so that they count for
// the whole boot. After a reboot no earlier time is believed anyway: see clock/database_time.h.
#pragma once

#include "io/disk.h"
#include "replication/replicas.h"

namespace neap::host {

// Before the host reports on any replica.
Task<> RecallLeaps(replication::Replicas& replicas, io::Disk& disk);
// Never returns.
Task<> StoreLeaps(const replication::Context& context, io::Disk& disk);
// For each other data folder, which an earlier start may have used.
Task<> RemoveLeapsDraft(io::Runtime& runtime, io::Disk& disk);

}  // namespace neap::host
