// control/registrar.h: the controller's care of what the catalog says about purging.
//
// It strikes off holders that have been removed from the cluster, whenever and however they came to
// be holders, and takes them back if they rejoin. And about once an interval it notes how far each
// database's holders have come, since the lateness of one that can't be asked goes by that.
#pragma once

#include <map>

#include "catalog/catalog.h"
#include "catalog/directory.h"
#include "control/fleet_map.h"

namespace neap::control {

// Waits out any lease that `host` may have, and strikes it off the database unless it has become a
// member again.
Task<Result<>> StrikeOff(io::Runtime& runtime, catalog::Catalog& catalog, catalog::Database record,
                         NodeName host);

class Registrar {
 public:
  Registrar(io::Runtime& runtime, catalog::Catalog& catalog, const catalog::Directory& directory,
            FleetMap& map);

  void OnDatabase(DbId id, const catalog::Database* record);

 private:
  Task<> MendHolders();
  Task<Result<>> Mend(catalog::Database record);
  Task<> NoteFigures();
  Task<> NoteFigure(DbId id);

  io::Runtime& runtime_;
  catalog::Catalog& catalog_;
  const catalog::Directory& directory_;
  FleetMap& map_;

  // Those with a holder that is no member, or a host that was struck off.
  std::map<DbId, catalog::Database> watched_;
  // Each one's figure is worth noting once it has passed this.
  std::map<DbId, Instant> notable_;
  Scope scope_;
};

}  // namespace neap::control
