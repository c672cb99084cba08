// admin/proof.h: the `purged_through` that reports show, and the note of it in the catalog.
//
// The figure is proved or unknown. It rests only on folders that have just been read: all that hold
// the database or once did, but for those that an operator has given up. A disk that nobody reads
// may have gone back in time, so no earlier answer stands in for it.
//
// Hosts answer at different moments, and an old file can pass from one that has yet to answer to
// one that has. So the holders are asked twice, and the lesser figure counts. A host has a file in
// its account before it asks for the first byte, so the second round finds what the first missed.
//
// Each figure that is proved is noted in the record, as `last_proved`. Reports show that only as it
// is stored, so it does not fall when a host or etcd goes away.
#pragma once

#include "admin/survey.h"

namespace neap::admin {

// The view is the first round. Returns the second, with its figure or `why_unknown`.
Task<DatabaseView> Prove(Cluster& cluster, DatabaseView first);
// The same for a database's partitions. Files pass between them too, so give it all at once.
Task<std::vector<DatabaseView>> Prove(Cluster& cluster, std::vector<DatabaseView> first);
// The same for every database of a survey of the fleet.
Task<Survey> Prove(Cluster& cluster, Survey first);

}  // namespace neap::admin
