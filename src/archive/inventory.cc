#include "archive/inventory.h"

#include <algorithm>
#include <ranges>

#include "archive/chain.h"
#include "archive/window.h"
#include "catalog/partitions.h"

namespace neap::archive {
namespace {

using catalog::Database;

constexpr std::size_t kFoldersAtOnce = 16;

struct Folder {
  std::optional<Database> record;  // After a failure it may be an older one.
  Result<> read;
  Instant newest{};
  std::optional<Drop> drop;
  bool left = false;
  bool excluded = false;
};

Task<Result<>> Read(const Vault& vault, DbId id, Folder& folder) {
  NEAP_CO_LET(const Contents contents, co_await vault.List(id));
  if (contents.dropped()) folder.drop.emplace();
  if (contents.empty()) co_return {};
  if (contents.snapshots.empty())
    co_return Fail(ErrorKind::kNotFound, "its first snapshot is missing, or was never finished");
  folder.newest = NewestMoment(contents);
  const auto ended = [&](bool excluded) {
    const std::string note = EndNoteName(contents.snapshots.back().stamp.series, excluded);
    return std::ranges::count(contents.drop_notes, note) > 0;
  };
  folder.excluded = ended(true);
  folder.left = folder.excluded || ended(false);
  Result<> read;
  for (const SnapshotName& name : std::views::reverse(contents.snapshots) | std::views::take(3)) {
    Result<Snapshot> snapshot = co_await vault.GetSnapshot(id, name);
    if (snapshot) {
      folder.record = std::move(snapshot->record);
      break;
    }
    if (read) read = Failure(snapshot.error());
  }
  // It may have a later password, even if it can't be reached.
  if (!contents.segments.empty() &&
      contents.segments.back().stamp.position >= contents.snapshots.back().stamp.position) {
    NEAP_CO_LET(Segment last, co_await vault.GetSegment(id, contents.segments.back()));
    folder.record = std::move(last.record);
  }
  if (folder.drop) {
    NEAP_CO_LET(folder.drop, co_await vault.GetDrop(id));
  }
  co_return read;
}

bool Succeeds(const Database& later, const Database& earlier) {
  if (std::ranges::count(earlier.predecessors, later.id) > 0) return false;
  return std::ranges::count(later.predecessors, earlier.id) > 0 ||
         later.archiving.replaces == earlier.id || later.created > earlier.created;
}

// Empty for the copy of a rewind that was never decided.
std::string NameOf(const Database& record, const std::map<DbId, Folder>& folders) {
  const auto original = folders.find(record.archiving.replaces.value_or(record.id));
  if (!record.archiving.replaces || original == folders.end()) return record.name;
  const auto& replaced = original->second.record;
  const auto& drop = original->second.drop;
  if (!drop || drop->replaced_by != record.id) return "";
  return replaced ? replaced->name : record.name;
}

}  // namespace

Task<Result<Inventory>> TakeInventory(const Vault& vault, std::function<void()> on_folder) {
  NEAP_CO_LET(const std::set<DbId> listed, co_await vault.ListDatabases());
  const std::vector<DbId> ids(listed.begin(), listed.end());
  std::map<DbId, Folder> folders;
  NEAP_CO_TRY(co_await ForEach(ids.size(), kFoldersAtOnce, [&](std::size_t i) -> Task<Result<>> {
    Folder& folder = folders[ids[i]];
    folder.read = co_await Read(vault, ids[i], folder);
    on_folder();
    co_return {};
  }));

  Inventory inventory;
  std::map<std::string, const Database*> bearers;
  for (const auto& [id, folder] : folders) {
    if (!folder.record) {
      if (!folder.read && !folder.drop) inventory[vault.UrlOf(id)] = {Failure(folder.read.error())};
      continue;
    }
    const Database& record = *folder.record;
    if (PartitionNumber(record) > 0) {
      const auto first = folders.find(WholeId(record));
      if (!folder.drop &&
          (first == folders.end() || (first->second.read && !first->second.record))) {
        inventory.try_emplace(std::string(catalog::WholeName(record.name)),
                              Fail(ErrorKind::kDamaged, "its first partition is missing from {}",
                                   vault.UrlOf(WholeId(record))));
      }
      continue;
    }
    const std::string name = NameOf(record, folders);
    const Database*& bearer = bearers[name];
    if (name.empty()) continue;
    const Bearer found{folder.read.map([&] { return record; }), folder.newest,
                       folder.drop.has_value(), folder.left, folder.excluded};
    if (bearer == nullptr || Succeeds(record, *bearer)) {
      bearer = &record;
      inventory[name] = found;
    }
    if (name != record.name) inventory[record.name] = found;
  }
  // The copy of a rewind keeps its own name only if another has taken its original's.
  for (const auto& [name, bearer] : bearers) {
    if (bearer != nullptr && bearer->name != name) inventory.erase(bearer->name);
  }
  co_return inventory;
}

}  // namespace neap::archive
