// catalog/inherited_ttls.h: tells the TTLs that a copy has from its source from those it was given.
//
// Until a copy has its data, the first kind follow the source. A command of version 0.4 may have
// given it the second. The note is a key of its own, since that version could read no new field.
#pragma once

#include "catalog/records.h"
#include "io/consensus.h"

namespace neap::catalog {

// Call it before the catalog has this record.
Task<Result<>> NoteTtlsInherited(io::Consensus& consensus, const Database& copy);
Task<Result<bool>> AreTtlsInherited(io::Consensus& consensus, const Database& copy);

}  // namespace neap::catalog
