// admin/missed_drops.h: notes of drops that a rebuild could not infer.
//
// A rebuild takes a database for dropped if a host that must know of it has no record. But hosts
// that were overruled, or all removed, may come back with a record that names only themselves. So
// the drop of such a database is noted in the directory, which every host keeps and a rebuild puts
// back. The note is a removed node, with the dropped record's version and a name that no node can
// have.
#pragma once

#include <span>

#include "admin/survey.h"

namespace neap::admin {

// Notes the drop if it needs that, and waits for a host to store the note.
Task<Result<>> NoteIfMissed(Cluster& cluster, catalog::Database dropped);

// These fill in the survey's `missed_drops`, from the catalog and from what hosts recall.
Task<Result<>> ReadMissedDrops(Cluster& cluster, Survey& survey);
void RecallMissedDrops(std::span<const catalog::Node> recalled, Survey& survey);

}  // namespace neap::admin
