// objects/folder_store.h: an object store in a folder, which many machines may share.
#pragma once

#include <filesystem>
#include <memory>

#include "io/object_store.h"
#include "os/runtime.h"

namespace neap::objects {

// It never makes `root`: a folder that has gone must not pass for an empty store.
[[nodiscard]] std::unique_ptr<io::ObjectStore> OpenFolderStore(os::Runtime& runtime,
                                                               std::filesystem::path root);

}  // namespace neap::objects
