// admin/lost_folders.h: data folders that hosts left behind while the catalog was lost.
//
// A host that starts without its folder has the records list that (host/custody/roll_call.h). In a
// lost catalog it finds neither the folder's id nor any record, so the rebuild does it.
#pragma once

#include <map>

#include "admin/survey.h"

namespace neap::admin {

// What shows that a host may not be on the folder that it had.
enum class Displacement : std::uint8_t { kCameEmpty, kOnAnEarlierFolder };
using Displaced = std::map<NodeName, Displacement>;

Task<Result<Displaced>> FindDisplacedHosts(Cluster& cluster, const Survey& survey);

// Lists, with no id, the folders that those hosts had. `lost` is the record as the survey found it.
void NoteLostFolders(catalog::Database& record, const DatabaseView& lost, const Displaced& hosts,
                     Instant now);

}  // namespace neap::admin
