#include "os/rotation.h"

#include <fcntl.h>

#include <cstdio>

#include "os/credentials.h"
#include "os/files.h"

namespace neap::os {
namespace {

namespace fs = std::filesystem;

// In mid-rotation these subfolders hold each authority by itself.
constexpr const char* kOld = "old";
constexpr const char* kNew = "new";

Result<> Copy(const fs::path& from, const fs::path& to) {
  NEAP_LET(const std::string text, ReadFile(from));
  return WritePrivateFile(to, text);
}

// The first signs and proves, and all are accepted. The last file marks the folder as whole.
Result<> Combine(const std::vector<fs::path>& authorities, const fs::path& folder) {
  NEAP_TRY(CreatePrivateFolder(folder));
  NEAP_TRY(Copy(authorities.front() / kAuthorityKeyFile, folder / kAuthorityKeyFile));
  for (const char* name : {kSecretFile, kAuthorityFile}) {
    std::string all;
    for (const fs::path& authority : authorities) {
      NEAP_LET(const std::string text, ReadFile(authority / name));
      all += text.ends_with('\n') ? text : text + '\n';
    }
    NEAP_TRY(WritePrivateFile(folder / name, all));
  }
  return {};
}

Result<> Remove(const fs::path& folder) {
  std::error_code error;
  fs::remove_all(folder, error);
  if (!error) return SyncFolder(fs::absolute(folder).parent_path());
  return Fail(ErrorKind::kSystem, "cannot remove {}: {}", folder.native(), error.message());
}

// Its shape is no proof: it may be what is left of a former authority.
bool IsFirstStepFrom(const fs::path& authority, const fs::path& next) {
  const Result<std::string> key = ReadFile(authority / kAuthorityKeyFile);
  const Result<std::string> its_key = ReadFile(next / kAuthorityKeyFile);
  return key && its_key && *key == *its_key && RotationOf(next) == Rotation::kNewAccepted;
}

}  // namespace

Result<Rotation> RotationOf(const fs::path& authority) {
  NEAP_TRY(ReadFile(authority / kAuthorityFile));
  NEAP_LET(const std::string key, ReadFile(authority / kAuthorityKeyFile));
  if (!fs::exists(authority / kNew)) return Rotation::kNone;
  NEAP_LET(const std::string new_key, ReadFile(authority / kNew / kAuthorityKeyFile));
  return key == new_key ? Rotation::kOldAccepted : Rotation::kNewAccepted;
}

Result<> PrepareNextStep(const fs::path& authority, const fs::path& next) {
  NEAP_LET(const Rotation step, RotationOf(authority));
  // Some machines may have been given that one already. The later steps come out the same each
  // time.
  if (step == Rotation::kNone && IsFirstStepFrom(authority, next)) return {};
  NEAP_TRY(Remove(next));
  NEAP_TRY(CreatePrivateFolder(next));
  NEAP_LET(const std::uint64_t id, ReadClusterId(authority));
  NEAP_TRY(WritePrivateFile(next / kClusterIdFile, fmt::format("{}\n", id)));
  if (step == Rotation::kOldAccepted) return Combine({authority / kNew}, next);
  if (step == Rotation::kNone) {
    NEAP_TRY(Combine({authority}, next / kOld));
    NEAP_TRY(CreateAuthority(next / kNew));
    return Combine({next / kOld, next / kNew}, next);
  }
  NEAP_TRY(Combine({authority / kNew}, next / kNew));
  return Combine({authority / kNew, authority / kOld}, next);
}

Result<> TakeNextStep(const fs::path& authority, const fs::path& next) {
  if (renameat2(AT_FDCWD, next.c_str(), AT_FDCWD, authority.c_str(), RENAME_EXCHANGE) != 0) {
    return Refused("replace", authority.native());
  }
  NEAP_TRY(SyncFolder(fs::absolute(authority).parent_path()));
  return Remove(next);
}

}  // namespace neap::os
