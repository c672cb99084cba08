#include "catalog/layout.h"

#include <charconv>

namespace neap::catalog::layout {
namespace {

std::string WithId(std::string_view prefix, DbId id) {
  return fmt::format("{}{:016x}", prefix, static_cast<std::uint64_t>(id));
}

}  // namespace

std::string DatabaseKey(DbId id) { return WithId(kDatabases, id); }
std::string SourceKey(DbId id) { return WithId("neap/source/", id); }
std::string CreationKey(DbId first_partition) { return WithId("neap/creating/", first_partition); }
std::string NameKey(std::string_view name) { return fmt::format("{}{}", kNames, name); }
std::string NodeKey(const NodeName& name) { return kNodes + name; }
std::string HostPrefix(const NodeName& host) { return fmt::format("neap/host/{}/", host); }
std::string CopyKey(const NodeName& host, DbId id) { return WithId(HostPrefix(host), id); }

std::optional<DbId> IdInKey(std::string_view key) {
  key.remove_prefix(key.rfind('/') + 1);
  std::uint64_t id = 0;
  if (std::from_chars(key.begin(), key.end(), id, 16).ec != std::errc()) return std::nullopt;
  return DbId{id};
}

}  // namespace neap::catalog::layout
