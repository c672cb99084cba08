// catalog/record_writes.h: what the ways of storing a database's record have in common.
#pragma once

#include <vector>

#include "catalog/records.h"
#include "io/consensus.h"

namespace neap::catalog {

// The record under its own key and under each holder's, and no longer under a former holder's.
[[nodiscard]] std::vector<io::Consensus::Item> Writes(const Database& next,
                                                      const std::vector<Holder>& former);

void NotePredecessor(Database& database, const Database& dropped);

}  // namespace neap::catalog
