// host/custody/files_folder.h: the folders in a data folder that have tenants' data, and the notes
// on their identity.
//
// If one is a disk of its own that is not mounted, or has been moved aside, the label shows
// nothing. The host fills the new one from its peers, but no purge reaches the old one, and that of
// run files may have a file's only sound copy.
#pragma once

#include <array>

#include "log/log_format.h"

namespace neap::host {

inline constexpr const char* kFilesFolder = "files";
// One file, which has the second name while the folder is another than it says: see os/subfolder.h.
inline constexpr const char* kFilesPlace = "files-place";
inline constexpr const char* kFilesReplaced = "files-was-replaced";

struct WatchedFolder {
  const char* name;
  const char* place;
  const char* replaced;
};
inline constexpr std::array<WatchedFolder, 3> kWatchedFolders{
    {{kFilesFolder, kFilesPlace, kFilesReplaced},
     {log::kLogFolder, "log-place", "log-was-replaced"},
     {log::kCheckpointFolder, "checkpoints-place", "checkpoints-was-replaced"}}};

// Begins the problem that a Verified then has, if it has damage. A field would need format 5.
inline constexpr const char* kNotItsFiles = "its folder `files` is not the one that it had";

}  // namespace neap::host
