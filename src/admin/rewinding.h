// admin/rewinding.h: takes a database back to a moment in the archive, under its own name.
//
// It restores a copy beside the database, which goes on serving. Once both are archived, it drops
// the database and gives the copy its name: see catalog/replacing.h. The copy is another database
// to every host, so no old replica, connection or figure of purging carries over.
#pragma once

#include "admin/archive_restore.h"

namespace neap::admin {

struct Rewound {
  catalog::Database record;
  std::optional<Instant> moment;  // Unknown only for an earlier run's, after a catalog's loss.
  Instant undo_to{};              // A rewind to this undoes it.
  // The last request for a purge, if that was after the moment.
  std::optional<Instant> undone_purge;
  bool by_earlier_run = false;  // This one has only finished that, whatever it was asked for.
};

Task<Result<Rewound>> Rewind(Cluster& cluster, archive::OpenStore open_store, std::string name,
                             Instant to, AskOperator ask);

}  // namespace neap::admin
