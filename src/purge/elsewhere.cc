#include "purge/elsewhere.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/units.h"
#include "catalog/partitions.h"
#include "purge/kept_by_import.h"

namespace neap::purge {
namespace {

// Partitions answer for each other's namesakes, and are named as their whole.
std::string_view NameOf(const catalog::Database& record) { return catalog::WholeName(record.name); }

template <class T, class Key = std::identity>
void AddMissing(std::vector<T>& to, const std::vector<T>& from, Key key = {}) {
  for (const T& each : from) {
    if (std::ranges::find(to, key(each), key) == to.end()) to.push_back(each);
  }
}

void AddHosts(std::vector<NodeName>& hosts, const std::vector<catalog::Holder>& holders) {
  for (const catalog::Holder& holder : holders) {
    if (std::ranges::count(hosts, holder.host) == 0) hosts.push_back(holder.host);
  }
}

void AddRemoved(Elsewhere& elsewhere, const catalog::Database& record) {
  for (const catalog::Holder& entry : record.removed) {
    if (const std::optional<FormerFolder> folder = FormerFolder::Of(entry)) {
      elsewhere.former_folders.insert(*folder);
    } else {
      AddHosts(elsewhere.removed_hosts, {entry});
    }
  }
}

}  // namespace

void Elsewhere::Add(const Elsewhere& other) {
  AddMissing(copies, other.copies);
  more_copies = std::max(more_copies, other.more_copies);
  AddMissing(removed_hosts, other.removed_hosts);
  AddMissing(namesake_hosts, other.namesake_hosts);
  AddMissing(backups, other.backups,
             [](const catalog::Backup& backup) { return std::tie(backup.database, backup.place); });
  former_folders.insert(other.former_folders.begin(), other.former_folders.end());
  AddMissing(archived, other.archived, [](const Archived& one) { return one.id; });
  destroyed_backups.insert(other.destroyed_backups.begin(), other.destroyed_backups.end());
  AddMissing(strays, other.strays);
  AddMissing(unknown, other.unknown);
  unread.insert(other.unread.begin(), other.unread.end());
  more_unread = more_unread || other.more_unread;
}

std::vector<std::string> Elsewhere::Clauses() const {
  std::vector<std::string> clauses;
  if (!copies.empty()) {
    clauses.push_back(fmt::format("related databases keep their own data: {}{}",
                                  fmt::join(copies, ", "),
                                  more_copies > 0 ? fmt::format(" and {} more", more_copies) : ""));
  }
  for (const NodeName& host : removed_hosts) {
    clauses.push_back(
        fmt::format("{} was removed while down, and holds old data until it is wiped", host));
  }
  for (const auto& [host, id] : former_folders) {
    clauses.push_back(
        fmt::format("{} no longer finds its data folder {}, which holds old data until it is wiped",
                    host, ToString(id)));
  }
  for (const Unread& folders : unread) clauses.push_back(folders.Clause());
  if (more_unread)
    clauses.emplace_back("further data folders that may once have held it are unread");
  for (const NodeName& host : namesake_hosts) {
    clauses.push_back(fmt::format("{} has yet to erase an earlier database of this name", host));
  }
  for (const catalog::Backup& backup : backups) {
    clauses.push_back(fmt::format("{} was backed up to {}, last at {}", backup.database,
                                  backup.place, FormatTime(backup.begun)));
  }
  for (const Archived& one : archived) clauses.push_back(one.Clause());
  clauses.insert(clauses.end(), strays.begin(), strays.end());
  clauses.insert(clauses.end(), unknown.begin(), unknown.end());
  return clauses;
}

std::string Elsewhere::OperatorsWord() const {
  if (destroyed_backups.empty()) return "";
  return fmt::format("On an operator's word, these backups have been destroyed: {}.\n",
                     fmt::join(destroyed_backups, ", "));
}

bool Lingers(const catalog::Database& record) {
  return !record.holders.empty() || !record.removed.empty();
}

void Kinship::Add(const catalog::Database& record, bool in_catalog) {
  const std::uint64_t own = record.settings.identity.phase_seed;
  if ((gaps_.lost && record.version > catalog::kLeap) || !in_catalog) before_rebuild_.insert(own);
  if (gaps_.upgraded && record.created <= *gaps_.upgraded) before_upgrade_.insert(own);
  for (const std::uint64_t seed : record.templates) {
    if (seed != own) offspring_[seed].insert(own);
  }
  if (!Lingers(record)) {
    erased_by_seed_[own].push_back(&record);
    for (const std::uint64_t seed : record.templates) erased_by_seed_[seed].push_back(&record);
    return erased_by_name_[NameOf(record)].push_back(&record);
  }
  if (!in_catalog) return strays_.push_back(&record);
  by_seed_[record.settings.identity.phase_seed].push_back(&record);
  for (const std::uint64_t seed : record.templates) {
    if (seed != record.settings.identity.phase_seed) by_seed_[seed].push_back(&record);
  }
  if (record.dropped) dropped_by_name_[NameOf(record)].push_back(&record);
}

void Kinship::AddDroppedChild(const catalog::Database& child, const catalog::Database& first) {
  (Lingers(child) ? by_seed_ : erased_by_seed_)[first.settings.identity.phase_seed].push_back(
      &child);
}

void Kinship::Add(catalog::Backup backup) {
  if (backup.place == catalog::kUnknownPlaces) {
    from_strangers_.insert(backup.phase_seed);
  } else {
    backups_[backup.phase_seed].push_back(std::move(backup));
  }
}

void Kinship::Add(Unread unread) { unread_.push_back(std::move(unread)); }

void Kinship::Add(Archived archived) { archived_.emplace(archived.id, std::move(archived)); }

void Kinship::AddUncounted(DbId id, NodeName host) { uncounted_.emplace(id, std::move(host)); }

bool Kinship::Concerns(const Unread& unread, const catalog::Database& record) const {
  const auto any_in = [&](const auto& index, const auto& key) {
    const auto found = index.find(key);
    return found != index.end() && std::ranges::any_of(found->second, [&](const auto* other) {
             return unread.Concerns(*other);
           });
  };
  return unread.Concerns(record) || any_in(erased_by_seed_, record.settings.identity.phase_seed) ||
         any_in(erased_by_name_, NameOf(record)) || any_in(dropped_by_name_, NameOf(record));
}

bool Kinship::MayHaveHeld(const catalog::Database& record, const NodeName& host) const {
  return Concerns({host}, record);
}

void Kinship::AddUnread(const catalog::Database& record, Elsewhere& elsewhere,
                        std::size_t most) const {
  using enum Unread::Why;
  for (auto [found, end] = uncounted_.equal_range(record.id); found != end; ++found) {
    elsewhere.unread.insert({found->second, kUncounted});
  }
  // As a holder that is away, a host that was removed, or a former folder.
  const auto named_already = [&](const Unread& unread) {
    if (unread.why == kSilent) return Holds(record, unread.host);
    if (unread.why == kUntold) return elsewhere.unread.contains({unread.host, kSilent});
    if (unread.why == kRemoved) return std::ranges::count(elsewhere.removed_hosts, unread.host) > 0;
    return unread.why == kLeft && elsewhere.former_folders.contains({unread.host, unread.folder});
  };
  for (const Unread& unread : unread_) {
    if (!Concerns(unread, record) || named_already(unread)) continue;
    elsewhere.more_unread = elsewhere.unread.size() >= most;
    if (elsewhere.more_unread) return;
    elsewhere.unread.insert(unread);
  }
}

std::vector<const catalog::Database*> Kinship::WithNamesakes(
    const catalog::Database& record) const {
  std::vector<const catalog::Database*> all = {&record};
  for (const auto* by_name : {&erased_by_name_, &dropped_by_name_}) {
    const auto named = by_name->find(NameOf(record));
    if (named != by_name->end()) std::ranges::copy(named->second, std::back_inserter(all));
  }
  return all;
}

std::set<std::uint64_t> Kinship::SeedsOf(const catalog::Database& record) const {
  std::set<std::uint64_t> seeds;
  for (const catalog::Database* each : WithNamesakes(record))
    seeds.insert(each->settings.identity.phase_seed);
  return seeds;
}

void Kinship::AddCopies(const catalog::Database& record, Elsewhere& elsewhere,
                        std::size_t most) const {
  const std::set<std::uint64_t> seeds = SeedsOf(record);
  std::set<DbId> seen;         // One may descend from several.
  std::set<DbId> partitioned;  // Each partition of one that was made from a template is listed.
  for (const std::uint64_t seed : seeds) {
    const auto kin = by_seed_.find(seed);
    if (kin == by_seed_.end()) continue;
    for (const catalog::Database* copy : kin->second) {
      if (seeds.size() > 1 && !seen.insert(copy->id).second) continue;
      // A host may have listed a former folder since the caller read the record.
      if (copy->id == record.id) AddRemoved(elsewhere, *copy);
      if (WholeId(*copy) == WholeId(record)) continue;
      if (copy->partition && !partitioned.insert(WholeId(*copy)).second) continue;
      if (elsewhere.copies.size() == most) {
        ++elsewhere.more_copies;
      } else if (!copy->dropped || NameOf(*copy) != NameOf(record)) {
        if (!copy->partition || std::ranges::count(elsewhere.copies, NameOf(*copy)) == 0)
          elsewhere.copies.emplace_back(NameOf(*copy));
      }
    }
  }
}

void Kinship::AddStrays(const catalog::Database& record, Elsewhere& elsewhere) const {
  const std::set<std::uint64_t> seeds = SeedsOf(record);
  const auto ours = [&](std::uint64_t seed) { return seeds.contains(seed); };
  for (const catalog::Database* stray : strays_) {
    const bool related = NameOf(*stray) == NameOf(record) ||
                         ours(stray->settings.identity.phase_seed) ||
                         std::ranges::any_of(stray->templates, ours);
    if (!related || stray->id == record.id) continue;
    std::vector<NodeName> hosts;
    AddHosts(hosts, stray->holders);
    elsewhere.strays.push_back(
        fmt::format("a database named {} that the catalog lacks may be on {}", stray->name,
                    fmt::join(hosts, ", ")));
  }
}

void Kinship::AddArchived(const catalog::Database& record, Elsewhere& elsewhere,
                          std::size_t most) const {
  AddMissing(elsewhere.unknown, unknown_of_all_);
  std::set<DbId> named;
  const auto add = [&](const catalog::Database* one) {
    const auto found = archived_.find(one->id);
    if (found != archived_.end() && named.size() <= most && named.insert(one->id).second)
      elsewhere.archived.push_back(found->second);
  };
  const auto add_all = [&](const auto& index, const auto& key) {
    if (const auto found = index.find(key); found != index.end() && !archived_.empty())
      std::ranges::for_each(found->second, add);
  };
  add(&record);
  for (const std::uint64_t seed : SeedsOf(record)) add_all(erased_by_seed_, seed);
  add_all(erased_by_name_, NameOf(record));
  add_all(dropped_by_name_, NameOf(record));
}

void Kinship::AddUnknown(const catalog::Database& record, Elsewhere& elsewhere) const {
  std::vector<std::string>& unknown = elsewhere.unknown;
  std::set<std::uint64_t> lines = SeedsOf(record);
  bool from_template = false;
  for (const catalog::Database* each : WithNamesakes(record)) {
    lines.insert(each->templates.begin(), each->templates.end());
    from_template |= !each->templates.empty();
  }
  const auto descends_from = [&](const std::set<std::uint64_t>& seeds) {
    return std::ranges::any_of(lines, [&](auto seed) { return seeds.contains(seed); });
  };
  if (record.live_import) unknown.emplace_back(kKeptByImport);
  // Its kin by a template may be thousands of other tenants, who are not for it to name.
  if (from_template)
    unknown.emplace_back("what it began with may be in the template that it was made from");
  constexpr std::string_view kUnnoted = "backups that were made, and hosts that were removed,";
  const std::size_t before = unknown.size();
  if (!gaps_.catalog_read) {
    unknown.emplace_back("its backups are unknown while the catalog can't be read");
  } else if (descends_from(before_rebuild_)) {
    unknown.push_back(
        fmt::format("{} before the catalog was {} are unknown", kUnnoted,
                    gaps_.rebuilt ? "rebuilt at " + FormatTime(*gaps_.rebuilt) : "lost"));
  } else if (gaps_.upgraded && descends_from(before_upgrade_)) {
    unknown.push_back(fmt::format("{} before the upgrade at {} may be unknown", kUnnoted,
                                  FormatTime(*gaps_.upgraded)));
  }
  // A backup names no templates, and in each of those cases it may have lived under format 1, where
  // a record names none either.
  if (unknown.size() > before) {
    unknown.back() +=
        ", and any databases that share its data through such a backup, or through a `db create "
        "--from` before an upgrade from 0.1, may be unknown too";
  }
  if (descends_from(from_strangers_)) {
    unknown.emplace_back(
        "it descends from the backup of a database that the catalog has no record of, whose "
        "other backups and copies are unknown");
  }
  for (const std::string& clause : gaps_.blindness) {
    if (!clause.empty()) unknown.push_back(clause);
  }
}

Elsewhere Kinship::UnreadOf(const catalog::Database& record) const {
  Elsewhere elsewhere;
  AddRemoved(elsewhere, record);
  AddUnread(record, elsewhere, kMostCopiesNamed);
  return elsewhere;
}

Elsewhere Kinship::Of(const catalog::Database& record, std::size_t most_copies) const {
  Elsewhere elsewhere;
  AddStrays(record, elsewhere);
  AddUnknown(record, elsewhere);
  AddArchived(record, elsewhere, most_copies);
  std::set<std::uint64_t> backed_up;
  const auto add_backups = [&](std::uint64_t seed) {
    const auto made = backups_.find(seed);
    if (made == backups_.end() || !backed_up.insert(seed).second) return;
    for (const catalog::Backup& backup : made->second) {
      if (backup.destroyed) {
        elsewhere.destroyed_backups.insert(backup.place);
      } else {
        elsewhere.backups.push_back(backup);
      }
    }
  };
  for (const std::uint64_t seed : SeedsOf(record)) {
    add_backups(seed);
    if (const auto made = offspring_.find(seed); made != offspring_.end())
      std::ranges::for_each(made->second, add_backups);
  }
  AddRemoved(elsewhere, record);
  if (const auto named = dropped_by_name_.find(NameOf(record)); named != dropped_by_name_.end()) {
    for (const catalog::Database* namesake : named->second) {
      if (WholeId(*namesake) == WholeId(record)) continue;
      AddHosts(elsewhere.namesake_hosts, namesake->holders);
      AddRemoved(elsewhere, *namesake);
    }
  }
  AddUnread(record, elsewhere, most_copies);
  AddCopies(record, elsewhere, most_copies);
  return elsewhere;
}

}  // namespace neap::purge
