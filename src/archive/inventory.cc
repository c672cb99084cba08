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
constexpr std::size_t kTried = 3;  // Of each kind of object, to learn a folder's name.
constexpr Duration kClockAllowance = 1min;

struct Folder {
  std::optional<Database> record;  // After a failure it may be an older one.
  Result<> read;
  bool listed = false;
  bool only_damaged = false;  // Only snapshots or segments are wrong.
  Instant newest{};
  std::optional<Drop> drop;
  bool left = false;
  bool excluded = false;
};

Task<Result<>> Read(const Vault& vault, DbId id, Folder& folder) {
  NEAP_CO_LET(const Contents contents, co_await vault.List(id));
  folder.listed = true;
  if (contents.empty()) co_return {};
  Result<> read;
  if (contents.dropped()) {
    const Result<Drop> drop = co_await vault.GetDrop(id);
    if (drop) folder.drop = *drop;
    read = drop.map([](Drop) {});
  }
  if (contents.snapshots.empty()) {
    read = Fail(ErrorKind::kNotFound, "its first snapshot is missing, or was never finished");
  } else {
    folder.newest = NewestMoment(contents);
    folder.excluded = HasLeft(contents, /*excluded=*/true);
    folder.left = HasLeft(contents);
  }
  folder.only_damaged = read.has_value();
  const auto take = [&](auto object) {
    if (!object && object.error().kind != ErrorKind::kDamaged) folder.only_damaged = false;
    if (object) folder.record = std::move(object->record);
    if (!object && read) read = Failure(object.error());
    return object.has_value();
  };
  for (const SnapshotName& name :
       std::views::reverse(contents.snapshots) | std::views::take(kTried)) {
    if (take(co_await vault.GetSnapshot(id, name))) break;
  }
  // The log may have a later password, even if it can't be reached.
  for (const SegmentName& name :
       std::views::reverse(contents.segments) | std::views::take(kTried)) {
    if (folder.record && name.stamp.position < contents.snapshots.back().stamp.position) break;
    if (take(co_await vault.GetSegment(id, name))) break;
  }
  co_return read;
}

// Whether a folder whose name is unknown may be that of a later database than `known`.
bool MaySucceed(const Folder& unread, const Bearer& known) {
  if (!unread.listed) return true;
  // One that never got a snapshot is common, and there is no sign that the other has ended.
  if (unread.newest == Instant{}) return known.dropped;
  return unread.newest >= known.newest - kClockAllowance;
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
  std::vector<DbId> unread;
  for (const auto& [id, folder] : folders) {
    if (!folder.record) {
      if (!folder.read) unread.push_back(id);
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
    Bearer found{folder.read.map([&] { return record; }), folder.newest, folder.drop.has_value(),
                 folder.left, folder.excluded};
    if (!folder.read && folder.only_damaged) found.readable = record;
    // It is not the last, whatever has become of its replacement.
    if (const std::optional<DbId> heir = folder.drop.value_or(Drop{}).replaced_by) {
      found = {Fail(ErrorKind::kDamaged,
                    "a rewind has replaced it with {}, which is missing or can't be read",
                    vault.UrlOf(*heir)),
               folder.newest};
    }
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
  for (auto& [name, bearer] : inventory) {
    const auto later = std::ranges::find_if(
        unread, [&, &known = bearer](DbId id) { return MaySucceed(folders[id], known); });
    if ((!bearer.record && !bearer.readable) || later == unread.end()) continue;
    bearer.readable.reset();
    const Error& why = folders[*later].read.error();
    bearer.record = Fail(why.kind,
                         "{} may be a later database of that name, and can't be read: {}. If it is "
                         "lost for good, move that folder out of the archive",
                         vault.UrlOf(*later), why.message);
  }
  co_return inventory;
}

}  // namespace neap::archive
