#include "admin/missed_drops.h"

#include <fmt/format.h>

#include <algorithm>

#include "admin/storing.h"
#include "catalog/layout.h"
#include "catalog/overruling.h"
#include "purge/holders.h"

namespace neap::admin {
namespace {

NodeName NoteOf(DbId id) { return fmt::format("dropped/{:016x}", static_cast<std::uint64_t>(id)); }

// Otherwise each earlier record names a host that has a later one, or has erased itself.
bool MayBeMissed(const catalog::Database& record) {
  if (record.holders.empty() && record.removed.empty()) return false;
  const auto erased = [&](const NodeName& host) {
    return !Holds(record, host) && !purge::LeftBehindBy(record, host);
  };
  const catalog::Config& config = record.config;
  return catalog::WasOverruled(record) ||
         std::ranges::none_of(config.in_sync.empty() ? record.wanted : config.in_sync, erased);
}

// A record that is later than the note was put back since.
void Apply(const catalog::Node& note, const DatabaseView& view, Survey& survey) {
  if (view.record.version < note.version) survey.missed_drops[view.record.id] = note.version;
}

}  // namespace

Task<Result<>> NoteIfMissed(Cluster& cluster, catalog::Database dropped) {
  if (!MayBeMissed(dropped)) co_return {};
  const catalog::Node note{.name = NoteOf(dropped.id), .version = dropped.version, .removed = true};
  NEAP_CO_TRY(co_await cluster.Persevere([&] { return cluster.catalog().PutBack(note); }));
  co_return co_await AwaitNodeStored(cluster, note.name);
}

Task<Result<>> ReadMissedDrops(Cluster& cluster, Survey& survey) {
  for (const DatabaseView& view : survey.databases) {
    if (view.in_catalog || !cluster.directory().Removed(NoteOf(view.record.id))) continue;
    const std::string key = catalog::layout::NodeKey(NoteOf(view.record.id));
    NEAP_CO_LET(const auto value, co_await cluster.catalog().consensus().Get(key));
    if (!value) continue;
    NEAP_CO_LET(const auto note,
                catalog::layout::FromValue<std::optional<catalog::Node>>(key, *value));
    if (note) Apply(*note, view, survey);
  }
  co_return {};
}

void RecallMissedDrops(std::span<const catalog::Node> recalled, Survey& survey) {
  std::map<NodeName, const catalog::Node*> removed;
  for (const catalog::Node& node : recalled) {
    if (node.removed) removed[node.name] = &node;
  }
  for (const DatabaseView& view : survey.databases) {
    const auto note = removed.find(NoteOf(view.record.id));
    if (note != removed.end()) Apply(*note->second, view, survey);
  }
}

}  // namespace neap::admin
