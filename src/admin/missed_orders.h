// admin/missed_orders.h: notes of the drops and overrides that a rebuild could not infer.
//
// A rebuild takes a record for the last if its in-sync hosts have no later one. But hosts that were
// overruled, or all removed, may come back with a record that names only themselves. So what they
// have missed is noted in the directory, which every host keeps and a rebuild puts back. A note is
// a removed node, with a record's version and a name that no node can have.
#pragma once

#include <span>

#include "admin/survey.h"

namespace neap::admin {

// Notes the drop if it needs that, and waits for a host to store the note.
Task<Result<>> NoteIfMissed(Cluster& cluster, catalog::Database dropped);

// These are of the records before `version`. The first must come before the catalog has the
// override, since the command may be killed at any time.
Task<Result<>> NoteOverrideBegun(Cluster& cluster, DbId id, std::uint64_t version);
Task<Result<>> NoteOverruled(Cluster& cluster, DbId id, std::uint64_t version);

// Adds a rebuild's record of `lost` to the catalog of that life, with the notes that it needs.
Task<Result<catalog::Database>> PutBackAndNote(Cluster& cluster, const Survey& survey,
                                               const DatabaseView& lost, catalog::Database record,
                                               std::string life);

// These fill in the survey's `missed`, from the catalog and from what hosts recall.
Task<Result<>> ReadMissedOrders(Cluster& cluster, Survey& survey);
void RecallMissedOrders(std::span<const catalog::Node> recalled, Survey& survey);

[[nodiscard]] bool HasMissed(const Survey& survey, DbId id, Order order);
// The least version at which that record would have missed nothing.
[[nodiscard]] std::uint64_t VersionPastNotes(const Survey& survey, const catalog::Database& record);

}  // namespace neap::admin
