// admin/settings.h: changing a database's settings and password.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "admin/cluster.h"

namespace neap::admin {

inline constexpr std::uint64_t kSmallestSlice = 4 * kKiB;
inline constexpr std::size_t kMostFamilies = 64;

// What is absent stays as it is.
struct SettingsChange {
  std::optional<Duration> interval;
  std::optional<std::uint64_t> slice_bytes;
  std::optional<Compression> compression;
  std::optional<std::uint64_t> max_bytes;
  std::optional<std::uint64_t> max_operations_per_s;

  bool operator==(const SettingsChange&) const = default;
};

// Fails, naming the setting, if one is out of range.
[[nodiscard]] Result<> CheckChange(const SettingsChange& change);
[[nodiscard]] Result<> Apply(const SettingsChange& change, engine::Settings& settings);

[[nodiscard]] Result<> CheckReplicas(std::optional<std::uint32_t> replicas);

struct Password {
  std::string generated;  // Empty if it was chosen. This is the only time that it can be told.
  catalog::PasswordHash hash;
};

[[nodiscard]] Result<> CheckPassword(const std::optional<std::string>& chosen);
// Generates one if none is chosen.
[[nodiscard]] Result<Password> MakePassword(const std::optional<std::string>& chosen,
                                            Random& random);

struct DatabaseChange {
  SettingsChange settings;
  std::optional<catalog::PasswordHash> password;
  Duration overlap{};  // For which the old password still works.
  bool unpin = false;
  std::vector<std::string> add_families;  // One that it has already is left as it is.
  // For this family, or else for all that it has. Zero is none.
  std::optional<std::string> family;
  std::optional<Duration> default_ttl;
  std::optional<Duration> max_ttl;
  std::optional<bool> archived;
  std::optional<std::uint32_t> replicas;
};

// These fail if the change could suit no database: of any cluster, and of this one.
[[nodiscard]] Result<> CheckChange(const DatabaseChange& change);
[[nodiscard]] Result<> CheckChange(Cluster& cluster, const DatabaseChange& change);

// Returns once the primary has heard, any new families serve, and any new replicas are in sync.
Task<Result<catalog::Database>> ChangeDatabase(Cluster& cluster, std::string name,
                                               DatabaseChange change);

struct ChangedAll {
  std::size_t changed = 0;
  std::vector<std::string> lacking;     // Databases without `change.family`.
  std::map<std::string, Error> failed;  // By name.
};

// One that fails does not stop the others, and it can be repeated.
Task<Result<ChangedAll>> ChangeAllDatabases(Cluster& cluster, DatabaseChange change);

}  // namespace neap::admin
