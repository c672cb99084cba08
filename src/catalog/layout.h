// catalog/layout.h: the catalog's keys, and the form of its values. See docs/formats/catalog.md.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "base/codec.h"
#include "base/ids.h"
#include "base/result.h"

namespace neap::catalog::layout {

inline constexpr const char* kClusterIds = "neap/cluster/";
inline constexpr const char* kDatabases = "neap/db/";
inline constexpr const char* kNames = "neap/name/";
inline constexpr const char* kDirectory = "neap/directory/";
inline constexpr const char* kNodes = "neap/directory/node/";
inline constexpr const char* kSettings = "neap/directory/settings";
inline constexpr const char* kEdition = "neap/directory/edition";
inline constexpr const char* kFormat = "neap/directory/format";
inline constexpr const char* kPoolResumed = "neap/directory/pool-resumed";
inline constexpr const char* kController = "neap/directory/controller";
inline constexpr const char* kBackups = "neap/backup/";
inline constexpr const char* kClones = "neap/clones/";
inline constexpr const char* kSidelines = "neap/sidelines";
inline constexpr const char* kDrags = "neap/drags";
inline constexpr const char* kFolders = "neap/folders/";
inline constexpr const char* kFolderHistories = "neap/folder-history/";
inline constexpr const char* kStarts = "neap/start/";
inline constexpr const char* kTenures = "neap/tenures/";   // Written by versions 0.3 to 0.5.
inline constexpr const char* kLogEnds = "neap/log-ends/";  // By version 0.5.
inline constexpr const char* kReserved = "neap/reserved/";
inline constexpr const char* kLife = "neap/life";
inline constexpr const char* kUnheard = "neap/unheard/";
inline constexpr const char* kUpgraded = "neap/upgraded";

[[nodiscard]] std::string DatabaseKey(DbId id);
[[nodiscard]] std::string SourceKey(DbId id);
[[nodiscard]] std::string CreationKey(DbId first_partition);
[[nodiscard]] std::string NameKey(std::string_view name);
[[nodiscard]] std::string NodeKey(const NodeName& name);
[[nodiscard]] std::string HostPrefix(const NodeName& host);
[[nodiscard]] std::string CopyKey(const NodeName& host, DbId id);

// The database that a DatabaseKey or a CopyKey names.
[[nodiscard]] std::optional<DbId> IdInKey(std::string_view key);

inline constexpr std::string_view kMagicAndVersion = "NC\x01";

template <class T>
[[nodiscard]] std::string ToValue(const T& record) {
  std::string value(kMagicAndVersion);
  Encoder(value).Put(record);
  return value;
}

template <class T>
[[nodiscard]] Result<T> FromValue(std::string_view key, std::string_view value) {
  if (value.starts_with(kMagicAndVersion)) {
    Result<T> record = DecodeSound<T>(Bytes(std::string(value.substr(kMagicAndVersion.size()))));
    if (record) return record;
    if (record.error().kind == ErrorKind::kTooNew) {
      return Fail(ErrorKind::kTooNew, "catalog key {} is from a later version of Neap", key);
    }
  }
  return Fail(ErrorKind::kDamaged, "catalog key {} is malformed", key);
}

}  // namespace neap::catalog::layout
