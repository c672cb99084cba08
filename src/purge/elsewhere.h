// purge/elsewhere.h: where a database's deleted data may lie that its own purge does not reach.
#pragma once

#include <cstdint>
#include <map>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "catalog/backups.h"
#include "catalog/records.h"
#include "purge/archived.h"
#include "purge/former_folders.h"
#include "purge/former_holders.h"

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
  // Of it, of a database that it shares its phases with, or of one that was made from those.
  std::vector<catalog::Backup> backups;
  // Data folders that their hosts no longer find.
  std::set<FormerFolder> former_folders;
  // Related databases, and earlier ones of its name, that hosts have and the catalog lacks.
  std::vector<std::string> strays;
  // Why there may be more, a clause for each reason.
  std::vector<std::string> unknown;
  // Folders that have erased it, or a related database that is gone, and that nobody has read.
  std::set<Unread> unread;
  bool more_unread = false;
  // Of it, of related databases that were dropped, and of earlier ones of its name.
  std::vector<Archived> archived;
  // Such backups that an operator has said are destroyed. They count as gone.
  std::set<std::string> destroyed_backups;

  // Adds what it lacks of another partition's.
  void Add(const Elsewhere& other);

  // Only then may anything be said of "every copy".
  [[nodiscard]] bool empty() const { return Clauses().empty(); }
  // One clause for each kind of place.
  [[nodiscard]] std::vector<std::string> Clauses() const;
  // A line that goes with any claim. Empty if the claim rests on nobody's word.
  [[nodiscard]] std::string OperatorsWord() const;
};

inline constexpr std::size_t kMostCopiesNamed = 20;

// Whether any disk may still have some of it.
[[nodiscard]] bool Lingers(const catalog::Database& record);

// What the cluster has no way to know. See admin/sight.h.
struct Gaps {
  bool catalog_read = true;
  bool lost = false;  // A rebuild has at least begun.
  std::optional<Instant> rebuilt;
  std::optional<Instant> upgraded;  // To format 3.
  // Why there may be databases that nobody has told of. A clause may be empty.
  std::vector<std::string> blindness;
};

// Which databases share data. The records must outlive it.
class Kinship {
 public:
  explicit Kinship(Gaps gaps = {}) : gaps_(std::move(gaps)) {}

  // Also those that have been erased, which tell who descends from whom.
  void Add(const catalog::Database& record, bool in_catalog = true);
  // A split's child has a seed of its own. Once its first has been erased, only this makes it kin
  // to the database that they were copied from.
  void AddDroppedChild(const catalog::Database& child, const catalog::Database& first);
  void Add(catalog::Backup backup);
  void Add(Unread unread);
  void Add(Archived archived);
  void AddUnknownOfAll(std::string clause) { unknown_of_all_.push_back(std::move(clause)); }
  // `host` has some of the database, and is no holder of it.
  void AddUncounted(DbId id, NodeName host);

  [[nodiscard]] bool IsArchived(DbId id) const { return archived_.contains(id); }
  // Whether Of would name the host if it were silent, so whether it needs to be asked.
  [[nodiscard]] bool MayHaveHeld(const catalog::Database& record, const NodeName& host) const;
  [[nodiscard]] Elsewhere Of(const catalog::Database& record,
                             std::size_t most_copies = kMostCopiesNamed) const;
  // The part of that which is folders that may have the database itself.
  [[nodiscard]] Elsewhere UnreadOf(const catalog::Database& record) const;

 private:
  using Records = std::vector<const catalog::Database*>;

  // Its own, and those of the earlier databases of its name.
  [[nodiscard]] std::set<std::uint64_t> SeedsOf(const catalog::Database& record) const;
  [[nodiscard]] std::vector<const catalog::Database*> WithNamesakes(
      const catalog::Database& record) const;
  void AddCopies(const catalog::Database& record, Elsewhere& elsewhere, std::size_t most) const;
  void AddStrays(const catalog::Database& record, Elsewhere& elsewhere) const;
  void AddArchived(const catalog::Database& record, Elsewhere& elsewhere, std::size_t most) const;
  void AddUnknown(const catalog::Database& record, Elsewhere& elsewhere) const;
  void AddUnread(const catalog::Database& record, Elsewhere& elsewhere, std::size_t most) const;
  // Of the record, of its kin that have been erased, and of earlier ones of its name.
  [[nodiscard]] bool Concerns(const Unread& unread, const catalog::Database& record) const;

  Gaps gaps_;
  Records strays_;
  // The seeds of databases that are older than a rebuild, or than the upgrade to format 3.
  std::set<std::uint64_t> before_rebuild_;
  std::set<std::uint64_t> before_upgrade_;
  // And of those that were restored from the backup of a database that the catalog never had.
  std::set<std::uint64_t> from_strangers_;
  // For each seed, those of the databases that were ever made from one that has it.
  std::map<std::uint64_t, std::set<std::uint64_t>> offspring_;
  // A clone and a restore keep their source's phase seed, so that names a line of descent.
  std::map<std::uint64_t, Records> by_seed_;
  std::map<std::string_view, Records> dropped_by_name_;
  std::map<std::uint64_t, std::vector<catalog::Backup>> backups_;
  std::map<std::uint64_t, Records> erased_by_seed_;
  std::map<std::string_view, Records> erased_by_name_;
  std::vector<Unread> unread_;
  std::map<DbId, Archived> archived_;
  std::vector<std::string> unknown_of_all_;
  std::multimap<DbId, NodeName> uncounted_;
};

}  // namespace neap::purge
