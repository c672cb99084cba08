// host/reports/sheet_index.h: the catalog's list of the sheets of usage that there are. By it a
// bill can tell a sheet that was lost from one that never was. It is from format 7.
#pragma once

#include <vector>

#include "host/reports/usage_api.h"
#include "io/consensus.h"

namespace neap::host {

// They are of one author, and each is on another host's disk too.
Task<Result<>> AddToSheetIndex(io::Consensus& catalog, std::vector<SheetId> ids);
// Each has reached at least that version. It leaves out days that hosts may have forgotten.
Task<Result<std::vector<SheetId>>> ReadSheetIndex(io::Consensus& catalog);

}  // namespace neap::host
