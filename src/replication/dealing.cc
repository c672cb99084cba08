// What the main loop deals out to a host's shards, and what they must all know of each other.
#include "base/check.h"
#include "catalog/namesakes.h"
#include "replication/replicas.h"

namespace neap::replication {
namespace {

// What the main loop decides about a folder.
struct Told {
  std::optional<catalog::FolderId> id;
  std::uint64_t seat = 0;
  Condition condition;
  bool takes_replicas = false;
};

// Returns whether that changed it.
bool Include(std::set<DbId>& ids, DbId id, bool included) {
  return included ? ids.insert(id).second : ids.erase(id) > 0;
}

// Through the main loop, so that all hear of the changes to one id in one order.
void SpreadWoundBack(Replicas& main, DbId id, bool found, std::uint32_t origin) {
  Include(main.context().commons.wound_back, id, found);
  for (std::uint32_t index = 0; index < main.shards().count(); ++index) {
    if (index == origin) continue;
    main.shards().Tell(index, [id, found](Replicas& shard) {
      Include(shard.context().commons.wound_back, id, found);
    });
  }
}

}  // namespace

void Commons::SetWoundBack(DbId id, bool found) {
  if (!Include(wound_back, id, found) || !shards.several()) return;
  shards.Tell(shards.main(), [id, found, origin = shards.own()](Replicas& main) {
    SpreadWoundBack(main, id, found, origin);
  });
}

void Commons::NoteRecord(const catalog::Database& record) {
  if (!shards.several()) return;
  const bool led = record.partition && !record.dropped && record.config.primary == services.self;
  if (partitions_led.contains(record.id) == led) return;
  shards.TellAll([id = record.id, led](Replicas& shard) {
    Include(shard.context().commons.partitions_led, id, led);
  });
}

void Replicas::Join(std::vector<Shards::Member> members, std::uint32_t own) {
  NEAP_CHECK(replicas_.empty());
  commons_.shards.Join(std::move(members), own);
  commons_.links.set_stretch(shards().stretch());
  sessions_.set_shards(shards().count());
}

void Replicas::ShareFolders() {
  if (!shards().several() || !shards().on_main()) return;
  std::vector<Told> all;
  for (const Context& folder : contexts())
    all.push_back({folder.id, folder.seat, folder.condition, folder.takes_replicas});
  shards().TellAll([all, roll_called = commons_.roll_called](Replicas& shard) {
    bool changed = false;
    for (Context& folder : shard.contexts()) {
      Told told = all[folder.folder];
      told.condition.stranded = folder.condition.stranded;  // Each finds that out for itself.
      changed |= std::exchange(folder.condition, told.condition) != told.condition;
      folder.id = told.id;
      folder.seat = told.seat;
      folder.takes_replicas = told.takes_replicas;
    }
    shard.commons_.roll_called = roll_called;
    if (changed) shard.Reconsider();
  });
}

void Replicas::FollowCatalog() {
  NEAP_CHECK(shards().on_main());
  ShareFolders();
  const auto listed = [this] {
    OnListed();
    shards().TellIfMain([](Replicas& shard) { shard.OnListed(); });
    if (shards().several()) scope_.Spawn(AwaitComparison(listings_));
  };
  scope_.Spawn(context_.catalog.Follow(
      context_.self, [this](DbId id, const catalog::Database* record) { Deal(id, record); }, listed,
      [this] { return PrepareShardsForListing(); }));
}

Task<> Replicas::PrepareShardsForListing() {
  co_await PrepareForListing();
  if (!shards().several()) co_return;
  ShareFolders();
  co_await shards().AskAll([](Replicas& shard) { return shard.PrepareForListing(); });
  ++listings_;
  commons_.comparing = true;
}

// One shard may find that the catalog was wound back after another has asked to change it.
Task<> Replicas::AwaitComparison(std::uint64_t listing) {
  co_await shards().AskAll([](Replicas&) {});
  if (listing != listings_) co_return;
  commons_.comparing = false;
  commons_.compared.NotifyAll();
}

void Replicas::Deal(DbId id, const catalog::Database* record) {
  if (!shards().several()) return OnRecord(id, record);
  std::optional<catalog::Database> copy;
  if (record != nullptr) copy = *record;
  if (copy && !copy->dropped) {
    by_name_[copy->name] = id;
  } else if (copy && IdOf(copy->name) == id) {
    by_name_.erase(copy->name);
  }
  shards().Tell(shards().Of(id), [id, copy = std::move(copy)](Replicas& shard) {
    shard.OnRecord(id, copy ? &*copy : nullptr);
  });
}

std::optional<DbId> Replicas::IdOf(const std::string& name) const {
  const auto named = by_name_.find(name);
  return named == by_name_.end() ? std::nullopt : std::optional(named->second);
}

Task<std::optional<catalog::Database>> Replicas::FindOnHost(std::string name) {
  if (const Replica* const own = Find(name)) co_return own->record();
  if (!shards().several()) co_return std::nullopt;
  auto find = [name = std::move(name)](Replicas& shard) {
    const Replica* const replica = shard.Find(name);
    return replica != nullptr ? std::optional(replica->record()) : std::nullopt;
  };
  std::optional<catalog::Database> newest;
  for (std::optional<catalog::Database>& found : co_await shards().AskAll(std::move(find))) {
    if (found && (!newest || Newer(*found, *newest))) newest = std::move(found);
  }
  co_return newest;
}

bool Replicas::HostLeads(DbId partition) const {
  if (!shards().Owns(partition)) return commons_.partitions_led.contains(partition);
  const Replica* const own = Find(partition);
  return own != nullptr && own->record().config.primary == context_.self;
}

}  // namespace neap::replication
