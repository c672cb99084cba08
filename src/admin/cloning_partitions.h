// admin/cloning_partitions.h: a copy of a live database that has partitions, as of one moment.
//
// The command keeps that moment on loan while the copy's hosts fetch it from the source's. So the
// cluster can't finish such a clone by itself. If the moment is lost, or the command is run again,
// the unfinished copy is dropped and begun anew. Nobody has used it, since it has no password.
#pragma once

#include <string>

#include "admin/creating.h"

namespace neap::admin {

// `draft` has the clone's name, templates and state of archiving. Each partition has the phases of
// its original, within `band`: see schedule/identity.h.
Task<Result<Created>> ClonePartitions(Cluster& cluster, DbId source, catalog::Database draft,
                                      double band);

// As `db create --from`: the copy has phases and a password of its own, and may change settings.
Task<Result<Created>> CreateFromPartitions(Cluster& cluster, DbId source, std::string name,
                                           Password password, SettingsChange change);

}  // namespace neap::admin
