#include "purge/holders.h"

#include <algorithm>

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

void NoteDepartures(const catalog::Database& current, catalog::Database& next, Instant at_most,
                    Format format) {
  if (format < Format::kV2) return;
  for (Holder& holder : next.holders) {
    if (InSync(next, holder.host)) {
      holder.purged_at_most.reset();
    } else if (InSync(current, holder.host)) {
      holder.purged_at_most = at_most;
    }
  }
}

void StrikeOff(catalog::Database& record, const NodeName& host, Format format) {
  std::optional<Holder> holder = Take(record.holders, host);
  if (holder && format >= Format::kV2) Put(record.removed, std::move(*holder));
}

void Reinstate(catalog::Database& record, const NodeName& host) {
  if (std::optional<Holder> holder = Take(record.removed, host)) {
    Put(record.holders, std::move(*holder));
  }
}

void NoteWiped(catalog::Database& record, const NodeName& host) { Take(record.removed, host); }

}  // namespace neap::purge
