// admin/settings.h: changing a database's settings and password.
#pragma once

#include <optional>
#include <string>

#include "admin/cluster.h"

namespace neap::admin {

inline constexpr std::uint64_t kSmallestSlice = 4 * kKiB;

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
[[nodiscard]] Result<> Apply(const SettingsChange& change, engine::Settings& settings);

struct Password {
  std::string generated;  // Empty if it was chosen. This is the only time that it can be told.
  catalog::PasswordHash hash;
};

// Generates one if none is chosen.
[[nodiscard]] Result<Password> MakePassword(const std::optional<std::string>& chosen,
                                            Random& random);

struct DatabaseChange {
  SettingsChange settings;
  std::optional<catalog::PasswordHash> password;
  Duration overlap{};  // For which the old password still works.
  bool unpin = false;
};

// Returns once the hosts that can be reached have heard.
Task<Result<catalog::Database>> ChangeDatabase(Cluster& cluster, std::string name,
                                               DatabaseChange change);

}  // namespace neap::admin
