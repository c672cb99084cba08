// purge/elsewhere.h: where a database's deleted data may lie that its own purge does not reach.
#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <string_view>
#include <vector>

#include "catalog/backups.h"
#include "catalog/records.h"

namespace neap::purge {

struct Elsewhere {
  // Databases that once had the same data: its clones and restores, its source if it is one of
  // those, and what was created from it. A template may have thousands, so not all are named.
  std::vector<std::string> copies;
  std::size_t more_copies = 0;
  // Hosts that were removed from the cluster before they had erased it.
  std::vector<NodeName> removed_hosts;
  // Hosts that have yet to erase a database that had its name, and was dropped.
  std::vector<NodeName> namesake_hosts;
  // Of it, or of a database that it shares its phases with.
  std::vector<catalog::Backup> backups;

  [[nodiscard]] bool empty() const {
    return copies.empty() && removed_hosts.empty() && namesake_hosts.empty() && backups.empty();
  }
  // One clause for each kind of place.
  [[nodiscard]] std::vector<std::string> Clauses() const;
};

inline constexpr std::size_t kMostCopiesNamed = 20;

// Whether any disk may still have some of it.
[[nodiscard]] bool Lingers(const catalog::Database& record);

// Which databases share data. The records must outlive it.
class Kinship {
 public:
  void Add(const catalog::Database& record);
  void Add(catalog::Backup backup) { backups_[backup.phase_seed].push_back(std::move(backup)); }
  [[nodiscard]] Elsewhere Of(const catalog::Database& record,
                             std::size_t most_copies = kMostCopiesNamed) const;

 private:
  using Records = std::vector<const catalog::Database*>;

  // A clone and a restore keep their source's phase seed, so that names a line of descent.
  std::map<std::uint64_t, Records> by_seed_;
  std::map<std::string_view, Records> dropped_by_name_;
  std::map<std::uint64_t, std::vector<catalog::Backup>> backups_;
};

}  // namespace neap::purge
