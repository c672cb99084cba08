#include "purge/holders.h"

#include <algorithm>

#include "purge/former_folders.h"

namespace neap::purge {
namespace {

using catalog::Holder;

bool InSync(const catalog::Database& record, const NodeName& host) {
  return !record.dropped && std::ranges::count(record.config.in_sync, host) > 0;
}

std::optional<Holder> Take(std::vector<Holder>& holders, const NodeName& host) {
  const auto found = std::ranges::find(holders, host, &Holder::host);
  if (found == holders.end()) return std::nullopt;
  Holder holder = std::move(*found);
  holders.erase(found);
  return holder;
}

void Put(std::vector<Holder>& holders, Holder holder) {
  const auto found = std::ranges::find(holders, holder.host, &Holder::host);
  if (found == holders.end()) return holders.push_back(std::move(holder));
  found->purged_through = std::min(found->purged_through, holder.purged_through);
}

bool IsOf(const Holder& entry, const NodeName& host) {
  return FormerFolder::Of(entry).value_or(FormerFolder{entry.host}).host == host;
}

}  // namespace

void NoteBeginning(catalog::Database& record, Instant now) {
  for (Holder& holder : record.holders)
    holder.purged_through = std::min(holder.purged_through, now);
}

void NoteReached(catalog::Database& record, Instant reached) {
  for (Holder& holder : record.holders) {
    holder.purged_through = std::max(holder.purged_through, reached);
  }
}

void NoteFound(catalog::Database& record, const NodeName& host, Instant reached) {
  Reinstate(record, host);
  Put(record.holders, {host, reached});
}

void NoteDepartures(const catalog::Database& current, catalog::Database& next, Instant at_most) {
  for (Holder& holder : next.holders) {
    if (InSync(next, holder.host)) {
      holder.purged_at_most.reset();
    } else if (InSync(current, holder.host)) {
      holder.purged_at_most = at_most;
    }
  }
}

void StrikeOff(catalog::Database& record, const NodeName& host) {
  std::optional<Holder> holder = Take(record.holders, host);
  if (holder) Put(record.removed, std::move(*holder));
}

void Reinstate(catalog::Database& record, const NodeName& host) {
  if (std::optional<Holder> holder = Take(record.removed, host)) {
    Put(record.holders, std::move(*holder));
  }
}

bool LeftBehindBy(const catalog::Database& record, const NodeName& host) {
  return std::ranges::any_of(record.removed,
                             [&](const Holder& entry) { return IsOf(entry, host); });
}

void NoteWiped(catalog::Database& record, const NodeName& host) {
  std::erase_if(record.removed, [&](const Holder& entry) { return IsOf(entry, host); });
}

}  // namespace neap::purge
