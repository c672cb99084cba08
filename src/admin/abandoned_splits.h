// admin/abandoned_splits.h: the children of splits that a rebuild did without.
//
// Their parents have gone on with the slots, so such a child must never be put back. Nor can it get
// a tombstone, since the next child of that number needs its id. Only that child replaces it.
#pragma once

#include "admin/survey.h"

namespace neap::admin {

enum class Abandoned : std::uint8_t {
  kNo,
  kPerhaps,  // The partition that may have its slots is not serving.
  kYes,
};

// Of any database that the catalog lacks.
[[nodiscard]] Abandoned WasAbandoned(const Survey& survey, const catalog::Database& stray);

// Fails if hosts have a child of `first` that the catalog lacks, and that may alone have its keys.
Task<Result<>> CheckNoChildIsMissed(Cluster& cluster, catalog::Database first);

// Has the database split until a new child has replaced each of these.
Task<Result<>> RepeatSplits(Cluster& cluster, std::vector<catalog::Database> abandoned);

// Whether the host has data of a child of `first` that the catalog lacks.
Task<Result<bool>> HasStrayChild(Cluster& cluster, NodeName host, catalog::Database first);

}  // namespace neap::admin
