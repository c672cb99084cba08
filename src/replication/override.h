// replication/override.h: how far an operator's acceptance of loss goes.
//
// It covers what the operator was shown, and lasts a few seconds. The command renews it for as long
// as it runs and finds the same, so that it ends with the command even if that is killed.
#pragma once

#include <map>

#include "catalog/records.h"
#include "replication/history.h"

namespace neap::replication {

inline constexpr Duration kOverrideLife = 5s;

// Where the log ends, on each replica that answered.
using LogEnds = std::map<NodeName, Position>;

// Whether making `survivor` the primary now would erase no more than the operator agreed to.
[[nodiscard]] bool Covers(const catalog::LossTerms& terms, const NodeName& survivor,
                          std::uint64_t missing_files, const LogEnds& logs);

}  // namespace neap::replication
