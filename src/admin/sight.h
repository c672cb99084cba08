// admin/sight.h: what a survey can't know. Every report and command that would say "all", "none"
// or "every copy" asks here first.
//
// A whole catalog lists every database, so then it does not matter which hosts are silent. Without
// one, any host that has not told of all its replicas may be the only one to know of a database.
#pragma once

#include <string>
#include <vector>

#include "admin/survey.h"
#include "purge/elsewhere.h"

namespace neap::admin {

// The hosts that are silent, or have a folder that they could not read.
[[nodiscard]] std::vector<NodeName> UnheardHosts(const Survey& survey);

// What is wrong with the catalog, as a clause about it. Empty if nothing is.
[[nodiscard]] std::string CatalogTrouble(const Survey& survey);

// Why there may be databases that the survey lacks, and since when. Empty if there can be none.
[[nodiscard]] std::string Blindness(const Survey& survey);

// A rebuild did without some hosts, which were then removed, and are not known to be wiped. The
// catalog no longer waits for their databases, but those may lie there still. Empty if none was.
[[nodiscard]] std::string RemovedUnheard(const Survey& survey);

// Names that a rebuild keeps for databases of which no host that answered knows.
[[nodiscard]] std::vector<std::string> FrozenOutOfSight(const Survey& survey);

// For a name that the catalog lacks.
[[nodiscard]] Failure NoSuchDatabase(const Survey& survey, const std::string& name);

// Where each database's data may lie besides, and what is unknown about that. It refers to the
// survey's records.
Task<Result<purge::Kinship>> TraceKinship(Cluster& cluster, const Survey& survey);

}  // namespace neap::admin
