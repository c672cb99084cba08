// admin/erasing.h: getting deleted data, or a whole database, off every disk now.
#pragma once

#include <string>

#include "admin/survey.h"

namespace neap::admin {

// Returns once the holders that can be reached have erased it; any others are left in the view.
// For a database that was dropped already, it only waits.
Task<Result<DatabaseView>> DropDatabase(Cluster& cluster, DbId id);

// Notes the view's purged_through in the catalog, if it can. Then a figure that someone has been
// told still stands when a holder can no longer be asked.
Task<> RecordPurgedThrough(Cluster& cluster, const DatabaseView& view);

struct Purge {
  Instant requested{};  // It concerns whatever was deleted, overwritten or expired before this.
  DatabaseView view;
};

// Makes every slice due. With `wait`, returns once every holder, away or not, has purged its files
// and its log. It takes the name of a dropped database too.
Task<Result<Purge>> PurgeDatabase(Cluster& cluster, std::string name, bool wait);

}  // namespace neap::admin
