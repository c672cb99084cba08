// cli/stores.h: the way to a real object store.
#pragma once

#include <cstdlib>

#include "archive/vault.h"
#include "cli/command.h"
#include "objects/folder_store.h"
#include "objects/s3_store.h"

namespace neap::cli {

[[nodiscard]] inline archive::OpenStore RealStores(os::Runtime& runtime) {
  return [&runtime](const catalog::ArchiveStore& to) -> Result<std::shared_ptr<io::ObjectStore>> {
    if (to.url.starts_with('/')) return objects::OpenFolderStore(runtime, to.url);
    // It is a path, so each machine has its own.
    const char* const authority = secure_getenv("AWS_CA_BUNDLE");
    return objects::OpenS3Store(runtime, to.url,
                                {to.endpoint, to.region, to.key_id, to.secret_key, to.session_token,
                                 authority == nullptr ? "" : authority});
  };
}

[[nodiscard]] inline bool IsBucket(std::string_view place) { return place.starts_with("s3://"); }

// A bucket, or a path.
[[nodiscard]] inline Result<std::string> ParsePlace(std::string_view text) {
  return IsBucket(text) ? std::string(text) : ParsePath(text);
}

}  // namespace neap::cli
