#include "catalog/catalog.h"

#include <spdlog/spdlog.h>

#include <charconv>

#include "base/check.h"
#include "base/rare.h"
#include "catalog/layout.h"
#include "catalog/mirror.h"
#include "catalog/record_writes.h"
#include "catalog/replacing.h"

namespace neap::catalog {
namespace {

using Item = io::Consensus::Item;

Instant TimeIn(std::string_view mark) {
  std::int64_t microseconds = 0;
  (void)std::from_chars(mark.begin(), mark.end(), microseconds);
  return Instant(Duration(microseconds));
}

Failure NoRecord(DbId id) {
  return Fail(ErrorKind::kNotFound, "the catalog has no record of database {:016x}",
              static_cast<std::uint64_t>(id));
}

Failure NoSuchName(const std::string& name) {
  return Fail(ErrorKind::kNotFound, "there is no database named '{}'", name);
}

Failure NoSuchNode(const NodeName& name) {
  return Fail(ErrorKind::kNotFound, "there is no node named '{}'", name);
}

// The last of a swap's writes, so that a watcher who has the edition has the change.
Item NewEdition(io::Runtime& runtime) {
  return {layout::kEdition, layout::ToValue(runtime.random().Next())};
}

bool Listed(const std::optional<Node>& stored) { return stored && !stored->removed; }

// For an operator's change. It counts even if the node is so already, since a host that no rebuild
// has heard from may recall otherwise.
void RaiseVersion(Node& node, std::uint64_t least) {
  if (least > 0) node.version = std::max(node.version + 1, least);
}

void AddMissingHolders(Database& database) {
  // All that a new member will ever be sent is as clean as the least clean of the old ones.
  Instant least = Instant::max();
  if (database.holders.empty()) least = database.origin ? Instant{} : database.created;
  for (const Holder& holder : database.holders) least = std::min(least, holder.purged_through);
  for (const NodeName& member : Members(database)) {
    if (!Holds(database, member)) database.holders.push_back({member, least});
  }
}

}  // namespace

void NotePredecessor(Database& database, const Database& dropped) {
  constexpr std::size_t kMostPredecessors = 8;
  database.predecessors = dropped.predecessors;
  database.predecessors.insert(database.predecessors.begin(), dropped.id);
  database.predecessors.resize(std::min(database.predecessors.size(), kMostPredecessors));
}

std::vector<Item> Writes(const Database& next, const std::vector<Holder>& former) {
  const std::string value = layout::ToValue(next);
  std::vector<Item> writes{{layout::DatabaseKey(next.id), value}};
  for (const Holder& holder : next.holders) {
    writes.push_back({layout::CopyKey(holder.host, next.id), value});
  }
  for (const Holder& holder : former) {
    if (!Holds(next, holder.host)) writes.push_back({layout::CopyKey(holder.host, next.id), {}});
  }
  return writes;
}

template <class Record>
Task<Result<std::optional<Record>>> Catalog::Read(std::string key) {
  NEAP_CO_LET(const auto value, co_await consensus_.Get(key));
  if (!value) co_return std::nullopt;
  co_return layout::FromValue<Record>(key, *value);
}

template <class Record>
Task<Result<>> Catalog::Edit(std::string key, Change<Record> change) {
  NEAP_CO_LET(auto value, co_await consensus_.Get(key));
  while (true) {
    Record record{};
    if (value) {
      NEAP_CO_LET(record, layout::FromValue<Record>(key, *value));
    }
    NEAP_CO_TRY(change(record));
    std::vector<Item> writes{{key, layout::ToValue(record)}};
    if (writes.front().value == value) co_return {};
    if (key.starts_with(layout::kDirectory) && key != layout::kController) {
      writes.push_back(NewEdition(runtime_));
    }
    NEAP_CO_LET(auto swapped, co_await consensus_.Swap({key, value}, std::move(writes)));
    if (swapped.applied) co_return {};
    value = std::move(swapped.found);
  }
}

Task<Result<Database>> Catalog::Get(DbId id) {
  NEAP_CO_LET(auto record, co_await Read<Database>(layout::DatabaseKey(id)));
  if (!record) co_return NoRecord(id);
  co_return std::move(*record);
}

Task<Result<Database>> Catalog::Find(std::string name) {
  NEAP_CO_LET(Database record, co_await ResolveOnceNamed(*this, name));
  if (record.dropped) co_return NoSuchName(name);
  co_return record;
}

Task<Result<Database>> Catalog::FindLatest(std::string name) {
  NEAP_CO_LET(const auto id, co_await Read<DbId>(layout::NameKey(name)));
  if (!id) co_return NoSuchName(name);
  co_return co_await Get(*id);
}

Task<Result<std::vector<Database>>> Catalog::List() { return ListUnder(layout::kDatabases); }

Task<Result<std::vector<Database>>> Catalog::ListHeldBy(NodeName host) {
  return ListUnder(layout::HostPrefix(host));
}

Task<Result<std::vector<Database>>> Catalog::ListUnder(std::string prefix) {
  NEAP_CO_LET(const auto listing, co_await consensus_.List(std::move(prefix)));
  std::vector<Database> records;
  records.reserve(listing.items.size());
  for (const Item& item : listing.items) {
    NEAP_CO_LET(records.emplace_back(),
                layout::FromValue<Database>(item.key, item.value.value_or("")));
  }
  co_return records;
}

Task<Result<std::string>> Catalog::Life() {
  std::string drawn = layout::ToValue(runtime_.random().Next());
  Item absent{layout::kLife, {}};
  std::vector<Item> writes{{layout::kLife, drawn}};
  NEAP_CO_LET(auto swapped, co_await consensus_.Swap(std::move(absent), std::move(writes)));
  co_return std::move(swapped.found).value_or(std::move(drawn));
}

Task<Result<>> Catalog::CheckLife(std::string life) {
  NEAP_CO_LET(const auto present, co_await consensus_.Get(layout::kLife));
  if (present == life) co_return {};
  co_return Fail(ErrorKind::kInvalid, "the catalog was lost again meanwhile. Run this again");
}

Task<Result<Catalog::Swapped>> Catalog::Create(Database database, io::Consensus::Value life) {
  return CreateIf(std::move(database), std::move(life), {}, {});
}

Task<Result<Catalog::Swapped>> Catalog::CreateChild(Database child, Database first,
                                                    Database parent) {
  NEAP_CHECK(child.partition && first.partitioning && !first.dropped && !parent.dropped);
  std::vector<Item> unchanged{{layout::DatabaseKey(first.id), layout::ToValue(first)},
                              {layout::DatabaseKey(parent.id), layout::ToValue(parent)}};
  std::vector<SlotSet>& map = first.partitioning->slots;
  map.resize(std::max<std::size_t>(map.size(), child.partition->number + 1));
  ++first.version;
  return CreateIf(std::move(child), {}, std::move(unchanged), Writes(first, {}));
}

Task<Result<Catalog::Swapped>> Catalog::CreateIf(Database database, io::Consensus::Value life,
                                                 std::vector<Item> unchanged,
                                                 std::vector<Item> also) {
  if (database.version == 0) database.former_holders.emplace();
  // See EndCreation, in catalog/partition_records.h.
  std::optional<Item> creating;
  if (database.version == 0 && database.partition && unchanged.empty()) {
    creating = {layout::CreationKey(database.partition->first),
                std::string(layout::kMagicAndVersion)};
  }
  ++database.version;
  AddMissingHolders(database);
  // A name outlives its database, so a delayed try can never find it free a second time.
  // A tombstone, as a rebuild adds, claims no name.
  Item guard{database.dropped ? layout::DatabaseKey(database.id) : layout::NameKey(database.name),
             {}};
  // Its name may have passed on since, or never have been put back, while its tombstone stays.
  std::vector<Item> conditions{{layout::DatabaseKey(database.id), {}}};
  conditions.insert(conditions.end(), unchanged.begin(), unchanged.end());
  if (life) conditions.push_back({layout::kLife, life});
  if (creating && !database.partitioning) conditions.push_back(*creating);
  while (true) {
    std::vector<Item> writes = Writes(database, {});
    writes.insert(writes.end(), also.begin(), also.end());
    if (creating && database.partitioning) writes.push_back(*creating);
    if (!database.dropped) writes.push_back({guard.key, layout::ToValue(database.id)});
    NEAP_CO_LET(auto swapped, co_await consensus_.SwapIf(conditions, guard, writes));
    if (swapped.applied) co_return Swapped{true, std::move(database)};
    if (life) NEAP_CO_TRY(co_await CheckLife(*life));
    NEAP_CO_LET(auto own, co_await Read<Database>(layout::DatabaseKey(database.id)));
    if (own) co_return Swapped{false, *std::move(own)};
    if (database.dropped) continue;
    if (!unchanged.empty() && swapped.found == guard.value)
      co_return Fail(ErrorKind::kUnavailable, "a record changed as {} was added", database.name);
    if (creating && !database.partitioning) {
      NEAP_CO_LET(const auto open, co_await consensus_.Get(creating->key));
      if (!open) {
        co_return Fail(ErrorKind::kInvalid,
                       "{} can't be added: its database was dropped, or the catalog was lost while "
                       "that was being created. Drop it, and begin again",
                       database.name);
      }
    }
    guard.value = std::move(swapped.found);
    if (!guard.value) continue;
    NEAP_CO_LET(const DbId id, layout::FromValue<DbId>(guard.key, *guard.value));
    NEAP_CO_LET(Database owner, co_await Get(id));
    if (id == database.id || !owner.dropped) co_return Swapped{false, std::move(owner)};
    // A rewind has promised the name to its copy.
    if (const std::optional<DbId> heir = owner.archiving.replaced_by; heir && heir != database.id) {
      NEAP_CO_LET(auto copy, co_await Read<Database>(layout::DatabaseKey(*heir)));
      if (copy && !copy->dropped) co_return Swapped{false, *std::move(copy)};
    }
    NotePredecessor(database, owner);
  }
}

Task<Result<Catalog::Swapped>> Catalog::Swap(Database current, Database next,
                                             std::vector<Item> conditions) {
  next.version = std::max(next.version, current.version + 1);
  AddMissingHolders(next);
  Item guard{layout::DatabaseKey(current.id), layout::ToValue(current)};
  while (true) {
    NEAP_CO_LET(auto swapped,
                co_await consensus_.SwapIf(conditions, guard, Writes(next, current.holders)));
    if (swapped.applied) co_return Swapped{true, std::move(next)};
    if (!swapped.found) co_return NoRecord(current.id);
    NEAP_CO_LET(Database found, layout::FromValue<Database>(guard.key, *swapped.found));
    if (found != current || (!conditions.empty() && swapped.found == guard.value))
      co_return Swapped{false, std::move(found)};
    // The same record in other bytes: an earlier version of Neap wrote it, with fewer fields.
    guard.value = std::move(swapped.found);
  }
}

Task<Result<Database>> Catalog::Update(DbId id, Change<Database> change) {
  NEAP_CO_LET(Database current, co_await Get(id));
  while (true) {
    Database next = current;
    NEAP_CO_TRY(change(next));
    if (next == current) co_return current;
    NEAP_CO_LET(Swapped swapped, co_await Swap(std::move(current), std::move(next)));
    if (swapped.applied) co_return std::move(swapped.record);
    Rare<"catalog: update lost a race">();
    current = std::move(swapped.record);
  }
}

Task<Result<std::optional<Database>>> Catalog::UpdateUnlessRestarted(DbId id, Starts starts,
                                                                     Change<Database> change) {
  while (true) {
    std::vector<Item> conditions;
    for (const auto& [host, start] : starts) {
      Item& note = conditions.emplace_back(layout::kStarts + host);
      NEAP_CO_LET(note.value, co_await consensus_.Get(note.key));
      Start latest;
      if (note.value) {
        NEAP_CO_LET(latest, layout::FromValue<Start>(note.key, *note.value));
      }
      if (latest.series != start.series || latest.number != start.number) co_return std::nullopt;
    }
    NEAP_CO_LET(Database current, co_await Get(id));
    Database next = current;
    NEAP_CO_TRY(change(next));
    if (next == current) co_return current;
    NEAP_CO_LET(Swapped swapped,
                co_await Swap(std::move(current), std::move(next), std::move(conditions)));
    if (swapped.applied) co_return std::move(swapped.record);
  }
}

Task<> Catalog::Follow(NodeName host, Changed changed, std::function<void()> listed,
                       std::function<Task<>()> ready) {
  return FollowUnder(layout::HostPrefix(host), std::move(changed), std::move(listed),
                     std::move(ready));
}

Task<> Catalog::FollowAll(Changed changed, std::function<void()> listed) {
  return FollowUnder(layout::kDatabases, std::move(changed), std::move(listed), nullptr);
}

Task<> Catalog::FollowUnder(std::string prefix, Changed changed, std::function<void()> listed,
                            std::function<Task<>()> ready) {
  auto report = [changed = std::move(changed)](const Item& item) {
    if (!item.value) {
      if (const auto id = layout::IdInKey(item.key)) changed(*id, nullptr);
    } else if (const auto record = layout::FromValue<Database>(item.key, *item.value)) {
      changed(record->id, &*record);
    } else {
      spdlog::error("{}", record.error().message);
    }
  };
  return Mirror(
      runtime_, consensus_, std::move(prefix),
      {.ready = std::move(ready), .changed = std::move(report), .listed = std::move(listed)});
}

Task<Result<>> Catalog::Register(Node node) {
  NEAP_CO_TRY(CheckName("node", node.name));
  NEAP_CO_TRY(co_await RaiseFormat(runtime_.format()));
  co_return co_await Edit<std::optional<Node>>(
      layout::NodeKey(node.name), [&](auto& stored) -> Result<> {
        Node next = node;
        if (stored && stored->version >= node.version) {
          next.version = stored->version + (stored->removed ? 1 : 0);
          if (node.role == Role::kHost) next.draining = stored->draining && !stored->removed;
        }
        stored = std::move(next);
        return {};
      });
}

Task<Result<std::map<NodeName, Node>>> Catalog::ListNodes() {
  NEAP_CO_LET(const auto listing, co_await consensus_.List(layout::kNodes));
  std::map<NodeName, Node> nodes;
  for (const auto& [key, value] : listing.items) {
    NEAP_CO_LET(const auto node, layout::FromValue<std::optional<Node>>(key, value.value_or("")));
    if (Listed(node)) nodes.emplace(node->name, *node);
  }
  co_return nodes;
}

Task<Result<>> Catalog::PutBack(Node node) {
  const std::string key = layout::NodeKey(node.name);
  co_return co_await Edit<std::optional<Node>>(key, [&](auto& stored) -> Result<> {
    if (!Listed(stored)) {
      if (!stored || stored->version < node.version) stored = node;
    } else if (stored->version < node.version) {
      stored->version = node.version;
      stored->removed = node.removed;
      stored->clean = node.removed && node.clean;
      if (stored->role == Role::kHost) stored->draining = node.draining;
    }
    return {};
  });
}

Task<Result<>> Catalog::PutBack(ClusterSettings settings) {
  co_return co_await Edit<ClusterSettings>(layout::kSettings, [&](auto& stored) -> Result<> {
    if (stored == ClusterSettings{} || stored.version < settings.version) stored = settings;
    return {};
  });
}

// A rebuild's mark is in microseconds, so no count of changes reaches it.
Task<Result<std::uint64_t>> Catalog::LeastVersion() {
  NEAP_CO_LET(const auto mark, co_await consensus_.Get(io::kRebuiltKey));
  co_return std::max<std::int64_t>(1, TimeIn(mark.value_or("")).time_since_epoch().count());
}

Task<Result<>> Catalog::SetDraining(NodeName name, bool draining) {
  NEAP_CO_LET(const std::uint64_t least, co_await LeastVersion());
  co_return co_await Edit<std::optional<Node>>(layout::NodeKey(name),
                                               [&](auto& stored) -> Result<> {
                                                 if (!Listed(stored)) return NoSuchNode(name);
                                                 stored->draining = draining;
                                                 if (stored->role == Role::kHost)
                                                   RaiseVersion(*stored, least);
                                                 return {};
                                               });
}

// The edition guards it, so it applies only to the very list that was checked, however late it is.
Task<Result<>> Catalog::BeginDrain(NodeName name, DrainCheck check) {
  NEAP_CO_LET(const std::uint64_t least, co_await LeastVersion());
  while (true) {
    Item edition{layout::kEdition, {}};
    NEAP_CO_LET(edition.value, co_await consensus_.Get(edition.key));
    NEAP_CO_LET(auto nodes, co_await ListNodes());
    std::vector<Node> hosts;
    for (auto& [each, node] : nodes) {
      if (node.role == Role::kHost) hosts.push_back(std::move(node));
    }
    const auto host = std::ranges::find(hosts, name, &Node::name);
    if (host == hosts.end()) co_return NoSuchNode(name);
    NEAP_CO_TRY(co_await check(hosts));
    if (std::exchange(host->draining, true) && host->version >= least) co_return {};
    RaiseVersion(*host, least);
    std::vector<Item> writes{{layout::NodeKey(name), layout::ToValue(std::optional(*host))},
                             NewEdition(runtime_)};
    NEAP_CO_LET(const auto swapped,
                co_await consensus_.Swap(std::move(edition), std::move(writes)));
    if (swapped.applied) co_return {};
  }
}

Task<Result<>> Catalog::Unregister(NodeName name, bool only_if_drained, bool clean) {
  NEAP_CO_LET(const std::uint64_t least, co_await LeastVersion());
  co_return co_await Edit<std::optional<Node>>(
      layout::NodeKey(name), [&](auto& stored) -> Result<> {
        if (only_if_drained && Listed(stored) && stored->role == Role::kHost && !stored->draining) {
          return Fail(ErrorKind::kInvalid, "{} was undrained meanwhile, so it was not removed",
                      name);
        }
        if (!stored) stored = Node{.name = name};
        stored->removed = true;
        stored->clean = clean && runtime_.format() >= Format::kV6;
        RaiseVersion(*stored, least);
        return {};
      });
}

Task<Result<>> Catalog::RaiseFormat(Format format) {
  return Edit<Format>(layout::kFormat, [format](Format& stored) -> Result<> {
    stored = std::max(stored, format);
    return CheckReadable(stored);
  });
}

Task<Result<std::optional<Start>>> Catalog::LatestStart(NodeName host) {
  return Read<Start>(layout::kStarts + host);
}

Task<Result<Starts>> Catalog::ListStarts() {
  const std::string prefix = layout::kStarts;
  NEAP_CO_LET(const auto listing, co_await consensus_.List(prefix));
  Starts starts;
  for (const auto& [key, value] : listing.items) {
    NEAP_CO_LET(starts[key.substr(prefix.size())],
                layout::FromValue<Start>(key, value.value_or("")));
  }
  co_return starts;
}

Task<Result<>> Catalog::ReplaceStart(NodeName host, std::optional<Start> current, Start next) {
  Item guard{layout::kStarts + host, {}};
  if (current) guard.value = layout::ToValue(*current);
  std::vector<Item> writes{{guard.key, layout::ToValue(next)}};
  NEAP_CO_LET(const auto swapped, co_await consensus_.Swap(std::move(guard), std::move(writes)));
  if (swapped.applied) co_return {};
  co_return Fail(ErrorKind::kUnavailable, "{} was started twice at once", host);
}

Task<Result<>> Catalog::NoteId(ClusterId id) {
  return Edit<ClusterId>(layout::kClusterIds + ToString(id), [id](ClusterId& stored) -> Result<> {
    stored = id;
    return {};
  });
}

Task<Result<bool>> Catalog::HasHadId(ClusterId id) {
  NEAP_CO_LET(const auto had, co_await Read<ClusterId>(layout::kClusterIds + ToString(id)));
  co_return had.has_value();
}

Task<Result<ClusterSettings>> Catalog::UpdateSettings(Change<ClusterSettings> change) {
  NEAP_CO_LET(const std::uint64_t least, co_await LeastVersion());
  ClusterSettings settings;
  NEAP_CO_TRY(co_await Edit<ClusterSettings>(layout::kSettings, [&](auto& stored) -> Result<> {
    const ClusterSettings before = stored;
    NEAP_TRY(change(stored));
    if (stored != before) stored.version = std::max(stored.version + 1, least);
    settings = stored;
    return {};
  }));
  co_return settings;
}

Task<Result<bool>> Catalog::HasSettings() {
  NEAP_CO_LET(const auto value, co_await consensus_.Get(layout::kSettings));
  co_return value.has_value();
}

// The time goes first, so that a host that sees the pool resumed also knows since when.
Task<Result<ClusterSettings>> Catalog::SetPoolPaused(bool paused) {
  NEAP_CO_LET(const auto before, co_await Read<ClusterSettings>(layout::kSettings));
  if (!paused && before && before->pool_paused) {
    NEAP_CO_TRY(co_await Edit<Instant>(layout::kPoolResumed, [this](Instant& stored) -> Result<> {
      stored = runtime_.WallTime();
      return {};
    }));
  }
  co_return co_await UpdateSettings([paused](ClusterSettings& settings) -> Result<> {
    settings.pool_paused = paused;
    return {};
  });
}

// The names come first, since a rebuild that ends meanwhile leaves its other marks before it
// releases them.
Task<Result<Marks>> Catalog::ReadMarks() {
  Marks marks;
  NEAP_CO_LET(marks.reserved, co_await ReservedNames());
  NEAP_CO_LET(const auto rebuilt, co_await consensus_.Get(io::kRebuiltKey));
  if (rebuilt) {
    marks.rebuilt = TimeIn(*rebuilt);
    NEAP_CO_LET(marks.unheard, co_await ListFlags(layout::kUnheard));
  }
  NEAP_CO_LET(marks.upgraded, co_await Read<Instant>(layout::kUpgraded));
  co_return marks;
}

Task<Result<>> Catalog::MarkUpgraded(Instant time) {
  return Edit<Instant>(layout::kUpgraded, [time](Instant& stored) -> Result<> {
    stored = std::max(stored, time);
    return {};
  });
}

Task<Result<>> Catalog::SetUnheard(NodeName host, bool unheard) {
  return SetFlag(layout::kUnheard + host, unheard);
}

// A time, so that the mark of an earlier rebuild, brought back by a snapshot, does not count.
Task<Result<>> Catalog::MarkRebuilt(Instant time) {
  NEAP_CO_LET(auto earlier, co_await consensus_.Get(io::kRebuiltKey));
  if (earlier) time = std::max(time, TimeIn(*earlier) + 1us);
  std::vector<Item> writes{{io::kRebuiltKey, std::to_string(time.time_since_epoch().count())}};
  NEAP_CO_TRY(co_await consensus_.Swap({io::kRebuiltKey, std::move(earlier)}, std::move(writes)));
  co_return {};
}

Task<Result<bool>> Catalog::WasRebuilt() {
  NEAP_CO_LET(const auto mark, co_await consensus_.Get(io::kRebuiltKey));
  co_return mark.has_value();
}

Task<Result<std::set<std::string>>> Catalog::ReservedNames() {
  return ListFlags(layout::kReserved);
}

Task<Result<>> Catalog::SetReserved(std::string name, bool reserved, io::Consensus::Value life) {
  return SetFlag(layout::kReserved + name, reserved, std::move(life));
}

Task<Result<std::set<std::string>>> Catalog::ListFlags(std::string prefix) {
  NEAP_CO_LET(const auto listing, co_await consensus_.List(prefix));
  std::set<std::string> names;
  for (const Item& item : listing.items) names.insert(item.key.substr(prefix.size()));
  co_return names;
}

Task<Result<>> Catalog::SetFlag(std::string key, bool set, io::Consensus::Value life) {
  Item before{std::move(key), {}};
  Item after = before;
  (set ? after : before).value = layout::kMagicAndVersion;
  std::vector<Item> writes{std::move(after)};
  std::vector<Item> conditions;
  if (life) conditions.push_back({layout::kLife, life});
  NEAP_CO_LET(const auto swapped, co_await consensus_.SwapIf(std::move(conditions),
                                                             std::move(before), std::move(writes)));
  if (life && !swapped.applied) co_return co_await CheckLife(*std::move(life));
  co_return {};
}

Task<Result<>> Catalog::NoteSource(DbId copy, std::uint64_t source) {
  return Edit<std::uint64_t>(layout::SourceKey(copy), [source](auto& stored) -> Result<> {
    stored = source;
    return {};
  });
}

Task<Result<std::optional<std::uint64_t>>> Catalog::SourceOf(DbId copy) {
  return Read<std::uint64_t>(layout::SourceKey(copy));
}

Task<Result<>> Catalog::ReplaceController(NodeName current, NodeName next) {
  co_return co_await Edit<NodeName>(layout::kController, [&](auto& stored) -> Result<> {
    if (stored == current) stored = next;
    return {};
  });
}

}  // namespace neap::catalog
