#include "admin/missed_orders.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>

#include "admin/sight.h"
#include "admin/storing.h"
#include "catalog/forerunners.h"
#include "catalog/layout.h"
#include "catalog/overruling.h"
#include "catalog/partitions.h"
#include "purge/holders.h"

namespace neap::admin {
namespace {

constexpr std::array kOrders = {Order::kDropped, Order::kOverrideBegun, Order::kOverruled};
constexpr std::array kPrefixes = {"dropped", "overruling", "overruled", "unrewound"};

NodeName NoteOf(Order order, DbId id) {
  return fmt::format("{}/{:016x}", kPrefixes.at(static_cast<std::size_t>(order)),
                     static_cast<std::uint64_t>(id));
}

Task<Result<>> Note(Cluster& cluster, Order order, DbId id, std::uint64_t version) {
  const catalog::Node note{.name = NoteOf(order, id), .version = version, .removed = true};
  co_return co_await cluster.Persevere([&] { return cluster.catalog().PutBack(note); });
}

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

// Every host keeps every note for good, so the usual rebuild, which does without one host, leaves
// none. Whatever record that host has, a second one is in sync there.
bool MayBeUndone(const Survey& survey, const DatabaseView& lost) {
  std::set<NodeName> silent(lost.away.begin(), lost.away.end());
  for (NodeName& host : UnheardHosts(survey)) silent.insert(std::move(host));
  const bool alone = lost.record.wanted.size() == 1 || lost.record.config.in_sync.size() == 1 ||
                     HasMissed(survey, lost.record.id, Order::kOverrideBegun);
  return silent.size() != 1 || alone;
}

// A record that is later than the note was put back since.
void Apply(Order order, const catalog::Node& note, const DatabaseView& view, Survey& survey) {
  const std::optional<catalog::NameClaim>& claim = view.record.archiving.claim;
  const bool of_claim = order == Order::kRewindUndone && claim;
  if ((of_claim ? ClaimedVersion(*claim) : view.record.version) >= note.version) return;
  std::uint64_t& version = survey.missed[{view.record.id, order}];
  version = std::max(version, note.version);
}

// The original's hosts may have forgotten it, so its notes go with the claim of a rewind's copy.
// Either kind shows that it went on from a later record than the one that was claimed.
constexpr std::array kOrdersOfOriginal = {Order::kOverruled, Order::kRewindUndone};

std::vector<std::pair<Order, NodeName>> NotesOn(const DatabaseView& view, bool own) {
  std::vector<std::pair<Order, NodeName>> notes;
  if (own) {
    for (const Order order : kOrders) notes.emplace_back(order, NoteOf(order, view.record.id));
  }
  if (const catalog::Archiving& copy = view.record.archiving; copy.claim && copy.replaces) {
    for (const Order order : kOrdersOfOriginal)
      notes.emplace_back(Order::kRewindUndone, NoteOf(order, *copy.replaces));
  }
  return notes;
}

}  // namespace

Task<Result<>> NoteIfMissed(Cluster& cluster, catalog::Database dropped) {
  if (!MayBeMissed(dropped)) co_return {};
  NEAP_CO_TRY(co_await Note(cluster, Order::kDropped, dropped.id, dropped.version));
  co_return co_await AwaitNodeStored(cluster, NoteOf(Order::kDropped, dropped.id));
}

Task<Result<>> NoteOverrideBegun(Cluster& cluster, DbId id, std::uint64_t version) {
  return Note(cluster, Order::kOverrideBegun, id, version);
}

Task<Result<>> NoteOverruled(Cluster& cluster, DbId id, std::uint64_t version) {
  return Note(cluster, Order::kOverruled, id, version);
}

Task<Result<catalog::Database>> PutBackAndNote(Cluster& cluster, const Survey& survey,
                                               const DatabaseView& lost, catalog::Database record,
                                               std::string life) {
  const bool noted =
      !record.dropped && catalog::Overrules(record, lost.record) && MayBeUndone(survey, lost);
  if (noted) NEAP_CO_TRY(co_await NoteOverrideBegun(cluster, record.id, record.version));
  // A rewind had stopped its writes, so hosts that are out of sight may know that it was replaced.
  if (!record.dropped && PartitionNumber(record) == 0 && !record.archiving.stopped_by.empty())
    NEAP_CO_TRY(co_await Note(cluster, Order::kRewindUndone, record.id, record.version));
  NEAP_CO_LET(auto outcome,
              co_await cluster.Persevere([&] { return cluster.catalog().Create(record, life); }));
  // Another rebuild may have come first.
  if (noted && outcome.record.id == record.id && outcome.record.version >= record.version)
    NEAP_CO_TRY(co_await NoteOverruled(cluster, record.id, record.version));
  co_return std::move(outcome.record);
}

Task<Result<>> ReadMissedOrders(Cluster& cluster, Survey& survey) {
  for (const DatabaseView& view : survey.databases) {
    for (const auto& [order, name] : NotesOn(view, /*own=*/!view.in_catalog)) {
      if (!cluster.directory().Removed(name)) continue;
      const std::string key = catalog::layout::NodeKey(name);
      NEAP_CO_LET(const auto value, co_await cluster.catalog().consensus().Get(key));
      if (!value) continue;
      NEAP_CO_LET(const auto note,
                  catalog::layout::FromValue<std::optional<catalog::Node>>(key, *value));
      if (note) Apply(order, *note, view, survey);
    }
  }
  co_return {};
}

void RecallMissedOrders(std::span<const catalog::Node> recalled, Survey& survey) {
  std::map<NodeName, const catalog::Node*> removed;
  for (const catalog::Node& node : recalled) {
    if (node.removed) removed[node.name] = &node;
  }
  for (const DatabaseView& view : survey.databases) {
    for (const auto& [order, name] : NotesOn(view, /*own=*/true)) {
      const auto note = removed.find(name);
      if (note != removed.end()) Apply(order, *note->second, view, survey);
    }
  }
}

bool HasMissed(const Survey& survey, DbId id, Order order) {
  return survey.missed.contains({id, order});
}

std::uint64_t VersionPastNotes(const Survey& survey, const catalog::Database& record) {
  std::uint64_t version = record.version;
  for (const Order order : kOrders) {
    const auto note = survey.missed.find({record.id, order});
    if (note != survey.missed.end()) version = std::max(version, note->second);
  }
  return version;
}

}  // namespace neap::admin
