// admin/inheritance.h: what a copy of a past moment takes from the present.
//
// Only the data comes from the past. Every erasure that has been asked of the source holds for the
// copy too, whenever it was asked. A copy that carries on its source's tenant also keeps that one's
// settings and replicas, and one that replaces it keeps its deadlines.
#pragma once

#include "admin/partitions.h"

namespace neap::admin {

// Gives the draft of a copy what it keeps of `model`, apart from settings and passwords.
void DraftHeir(catalog::Database& draft, const catalog::Database& model);
// How many hosts could take a replica.
[[nodiscard]] std::size_t MostReplicas(const Cluster& cluster);
// Gives any copy as many replicas as its original, or else as many as there can be.
void KeepReplicas(const Cluster& cluster, catalog::Database& draft,
                  const catalog::Database& original);
// Whether the copy has all that a tenant or an operator has chosen for the original.
[[nodiscard]] bool HasInherited(const catalog::Database& copy, const catalog::Database& original);

// Has a copy that serves purge what `source`, or a database that has replaced that, was asked to.
// A replacement also purges what is past its deadline, and counts as archived only once it has.
Task<Result<>> InheritErasures(Cluster& cluster, catalog::Database copy, DbId source);

}  // namespace neap::admin
