// host/custody/files_folder.h: the folder of run files in a data folder, and the note on its
// identity.
//
// If it is a disk of its own that is not mounted, or has been moved aside, the label shows nothing.
// The host fills the new one from its peers, but the old one may have a file's only sound copy.
#pragma once

namespace neap::host {

inline constexpr const char* kFilesFolder = "files";
// One file, which has the second name while the folder is another than it says: see os/subfolder.h.
inline constexpr const char* kFilesPlace = "files-place";
inline constexpr const char* kFilesReplaced = "files-was-replaced";
// Begins the problem that a Verified then has, if it has damage. A field would need format 5.
inline constexpr const char* kNotItsFiles = "its folder `files` is not the one that it had";

}  // namespace neap::host
