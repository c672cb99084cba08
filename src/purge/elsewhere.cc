#include "purge/elsewhere.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/units.h"

namespace neap::purge {
namespace {

void AddHosts(std::vector<NodeName>& hosts, const std::vector<catalog::Holder>& holders) {
  for (const catalog::Holder& holder : holders) {
    if (std::ranges::count(hosts, holder.host) == 0) hosts.push_back(holder.host);
  }
}

}  // namespace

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
  for (const NodeName& host : namesake_hosts) {
    clauses.push_back(fmt::format("{} has yet to erase an earlier database of this name", host));
  }
  for (const catalog::Backup& backup : backups) {
    clauses.push_back(fmt::format("{} was backed up to {}, last at {}", backup.database,
                                  backup.place, FormatTime(backup.begun)));
  }
  return clauses;
}

bool Lingers(const catalog::Database& record) {
  return !record.holders.empty() || !record.removed.empty();
}

void Kinship::Add(const catalog::Database& record) {
  if (!Lingers(record)) return;
  by_seed_[record.settings.identity.phase_seed].push_back(&record);
  for (const std::uint64_t seed : record.templates) {
    if (seed != record.settings.identity.phase_seed) by_seed_[seed].push_back(&record);
  }
  if (record.dropped) dropped_by_name_[record.name].push_back(&record);
}

Elsewhere Kinship::Of(const catalog::Database& record, std::size_t most_copies) const {
  Elsewhere elsewhere;
  if (const auto made = backups_.find(record.settings.identity.phase_seed);
      made != backups_.end()) {
    elsewhere.backups = made->second;
  }
  AddHosts(elsewhere.removed_hosts, record.removed);
  if (const auto named = dropped_by_name_.find(record.name); named != dropped_by_name_.end()) {
    for (const catalog::Database* namesake : named->second) {
      if (namesake->id == record.id) continue;
      AddHosts(elsewhere.namesake_hosts, namesake->holders);
      AddHosts(elsewhere.removed_hosts, namesake->removed);
    }
  }
  const auto kin = by_seed_.find(record.settings.identity.phase_seed);
  if (kin == by_seed_.end()) return elsewhere;
  for (const catalog::Database* copy : kin->second) {
    if (elsewhere.copies.size() == most_copies) {
      elsewhere.more_copies += static_cast<std::size_t>(copy->id != record.id);
    } else if (copy->name != record.name) {
      elsewhere.copies.push_back(copy->name);
    }
  }
  return elsewhere;
}

}  // namespace neap::purge
