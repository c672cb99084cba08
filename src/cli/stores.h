// cli/stores.h: the way to a real object store.
#pragma once

#include <cstdlib>

#include "archive/vault.h"
#include "cli/command.h"
#include "objects/folder_store.h"
#include "objects/s3_store.h"

namespace neap::cli {

// The first that is set.
[[nodiscard]] inline std::string Variable(std::initializer_list<const char*> names,
                                          std::string otherwise = "") {
  for (const char* name : names) {
    const char* const value = secure_getenv(name);
    if (value != nullptr && *value != '\0') return value;
  }
  return otherwise;
}

// From the environment. False, and no change, if that has none.
[[nodiscard]] inline bool TakeCredentials(catalog::ArchiveStore& store) {
  std::string key_id = Variable({"AWS_ACCESS_KEY_ID"});
  std::string secret_key = Variable({"AWS_SECRET_ACCESS_KEY"});
  if (key_id.empty() || secret_key.empty()) return false;
  store.key_id = std::move(key_id);
  store.secret_key = std::move(secret_key);
  store.session_token = Variable({"AWS_SESSION_TOKEN"});
  return true;
}

// A bucket that comes with no credentials gets those of the environment.
[[nodiscard]] inline archive::OpenStore RealStores(os::Runtime& runtime) {
  return [&runtime](catalog::ArchiveStore to) -> Result<std::shared_ptr<io::ObjectStore>> {
    if (to.url.starts_with('/')) return objects::OpenFolderStore(runtime, to.url);
    if (to.key_id.empty() && !TakeCredentials(to))
      return Fail(ErrorKind::kInvalid, "there are no credentials for {}", to.url);
    // It is a path, so each machine has its own.
    return objects::OpenS3Store(runtime, to.url,
                                {to.endpoint, to.region, to.key_id, to.secret_key, to.session_token,
                                 Variable({"AWS_CA_BUNDLE"})});
  };
}

[[nodiscard]] inline bool IsBucket(std::string_view place) { return place.starts_with("s3://"); }

// A bucket, or a path.
[[nodiscard]] inline Result<std::string> ParsePlace(std::string_view text) {
  return IsBucket(text) ? std::string(text) : ParsePath(text);
}

}  // namespace neap::cli
