// host/custody/roll_call.h: compares the data folders that a host has with those that it last ran
// on.
//
// Labels can tell that one of several folders is missing, but not that all are. So the catalog has
// each host's ids. A folder that is not found is listed in the records of the databases that may
// lie there (purge/former_folders.h), and only then forgotten here. What becomes of those entries
// is each replica's business (replication/bookkeeping.cc).
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "host/custody/folder_historian.h"
#include "host/custody/volumes.h"

namespace neap::host {

class RollCall {
 public:
  RollCall(Volumes& volumes, replication::Replicas& replicas, catalog::Directory& directory)
      : volumes_(volumes),
        replicas_(replicas),
        directory_(directory),
        context_(replicas.context()) {}

  // Call it once this start is in the catalog, before any replica hears from there. It waits for
  // the catalog for as long as that takes, and if anything has changed, for `opened`.
  Task<> Call(Promise<bool> opened);
  // Calls again when a folder is added, or the catalog may have been lost.
  Task<> Keep();

 private:
  using Ids = std::vector<FolderId>;
  // What matters here of a replica.
  struct Held {
    std::uint32_t folder = 0;
    bool has_record = false;
    bool knows_unnamed_left = false;
  };
  using Holdings = std::map<DbId, Held>;

  [[nodiscard]] catalog::Folders Wanted() const;
  Task<Result<>> TryToCall(Promise<bool> opened);
  Task<> AwaitIds();
  // Those that the catalog has, so that their folders may be given replicas.
  void PassOnIds();
  Task<Result<>> Note(std::optional<catalog::Folders> known, bool starting);
  // Whether a record shows that it has taken part from another folder since it was on these.
  Task<Result<bool>> HasRunElsewhere(Ids used);
  Task<Result<>> TellRecords(const catalog::Folders& known, const Ids& left);
  Task<Holdings> ListHeld();
  void Amend(catalog::Database& record, const Holdings& held, const Ids& left,
             const Ids& strangers) const;

  Volumes& volumes_;
  replication::Replicas& replicas_;
  catalog::Directory& directory_;
  replication::Context& context_;
  FolderHistorian historian_{volumes_, context_};
  catalog::Folders noted_;
};

}  // namespace neap::host
