// host/custody/folder_historian.h: keeps the catalog's history of this host's data folders.
//
// A copy of a folder has the original's id, so a roll call by ids misses nothing. Its place
// differs, though. The original is then listed as a former folder in the records of the databases
// that may lie there, and only after that does the history, and then the label, take the new place.
//
// The folders that it has left are also kept in those that it uses, so that they outlast the
// catalog. A list that can't be read then stands for folders that nobody can name.
#pragma once

#include <optional>
#include <vector>

#include "catalog/folder_history.h"
#include "host/custody/volumes.h"

namespace neap::host {

inline constexpr const char* kFoldersLeftPath = "folders-left";

class FolderHistorian {
 public:
  FolderHistorian(const Volumes& volumes, replication::Context& context)
      : volumes_(volumes), context_(context) {}

  // Does nothing unless this is the first call, or a folder has been given its id since the last.
  Task<Result<>> NoteChanges();
  // Also for when the catalog may have been lost.
  Task<Result<>> Note();
  // Writes the list of those that were left to the folders that have yet to take it.
  Task<> Store();

 private:
  [[nodiscard]] std::vector<catalog::Seat> Present() const;
  Task<catalog::FolderHistory> Recall() const;
  Task<Result<>> TellRecords(const catalog::FolderHistory& before,
                             const catalog::FolderHistory& after);

  const Volumes& volumes_;
  replication::Context& context_;
  catalog::FolderHistory noted_;
  std::optional<std::size_t> noted_present_;
  std::vector<const Volume*> unstored_;
};

}  // namespace neap::host
