#include "purge/former_folders.h"

#include <algorithm>

#include "purge/former_holders.h"

namespace neap::purge {
namespace {

using catalog::Database;
using catalog::FolderId;
using catalog::Holder;

constexpr char kSeparator = '/';
// A host whose folder seems to move at each start must not fill its records.
constexpr std::ptrdiff_t kMostListed = 4;

const Holder* Find(const std::vector<Holder>& holders, const NodeName& name) {
  const auto found = std::ranges::find(holders, name, &Holder::host);
  return found == holders.end() ? nullptr : &*found;
}

// The folder, if the entry is for one of that host's that is still a witness.
std::optional<FormerFolder> Witness(const Holder& entry, const NodeName& host) {
  std::optional<FormerFolder> folder = FormerFolder::Of(entry);
  return folder && folder->host == host && !entry.purged_at_most ? folder : std::nullopt;
}

bool NeverWritten(const Database& record) { return record.config.epoch == 0 && !record.origin; }

}  // namespace

std::optional<FormerFolder> FormerFolder::Of(const Holder& entry) {
  const std::size_t end = entry.host.find(kSeparator);
  if (end == NodeName::npos) return std::nullopt;
  const Result<FolderId> id = catalog::ParseFolderId(entry.host.substr(end + 1));
  return id ? std::optional(FormerFolder{entry.host.substr(0, end), *id}) : std::nullopt;
}

NodeName FormerFolder::Name() const { return host + kSeparator + ToString(id); }

const Holder* EntryOf(const Database& record, const FormerFolder& folder) {
  return record.removed.empty() ? nullptr : Find(record.removed, folder.Name());
}

bool Superseded(const Database& record, const FormerFolder& folder) {
  const Holder* const entry = EntryOf(record, folder);
  return entry != nullptr && entry->purged_at_most;
}

bool AnySuperseded(const Database& record, const NodeName& host,
                   std::span<const FolderId> folders) {
  return std::ranges::any_of(folders, [&](FolderId id) { return Superseded(record, {host, id}); });
}

void NoteLeft(Database& record, const NodeName& host, std::span<const FolderId> left, Instant now) {
  const Holder* holder = Find(record.holders, host);
  if (holder == nullptr) holder = Find(record.removed, host);
  if (holder == nullptr) return;
  // While an earlier folder is still the witness, the host has been given nothing in a later one.
  const auto witness = [&](const Holder& entry) { return Witness(entry, host).has_value(); };
  if (NeverWritten(record) || std::ranges::any_of(record.removed, witness)) return;
  Holder entry{.purged_through = holder->purged_through};
  // A copy's first files come with no primary to ask for them, and there is nothing to witness yet.
  if (record.config.in_sync.empty()) entry.purged_at_most = now;
  for (const FolderId id : left) {
    entry.host = FormerFolder{host, id}.Name();
    if (Find(record.removed, entry.host) == nullptr) record.removed.push_back(entry);
  }
}

void NoteCopied(Database& record, const NodeName& host, const catalog::KnownFolder& original,
                Instant now) {
  const bool held = Holds(record, host) || Find(record.removed, host) != nullptr ||
                    EntryOf(record, {host, original.id}) != nullptr;
  FormerFolder folder{host, original.name()};
  if (!held || NeverWritten(record) || EntryOf(record, folder) != nullptr) return;
  const auto listed = std::ranges::count_if(record.removed, [&](const Holder& entry) {
    return entry.host.starts_with(host + kSeparator);
  });
  if (listed >= kMostListed) folder.id = catalog::kFurtherFolders;
  // The copy may be the older of the two, so nothing shows how far the original is purged.
  if (EntryOf(record, folder) == nullptr) record.removed.push_back({folder.Name(), {}, now});
}

void NoteBackOnOriginal(Database& record, const NodeName& host, std::uint64_t seat) {
  const FormerFolder original{host, FolderId{seat}};
  if (EntryOf(record, original) == nullptr) return;
  Unlist(record, original);
  NoteFormerHolder(record, {host, seat});
}

bool WouldBeListedAgain(const Database& record, const FormerFolder& folder) {
  return Holds(record, folder.host) &&
         std::ranges::all_of(record.removed, [&](const Holder& entry) {
           return Witness(entry, folder.host).value_or(folder) == folder;
         });
}

void NoteSuperseded(Database& record, const NodeName& host, std::optional<FolderId> home,
                    Instant now) {
  for (Holder& entry : record.removed) {
    const std::optional<FormerFolder> folder = Witness(entry, host);
    if (folder && folder->id != home) entry.purged_at_most = now;
  }
}

void NoteIdentified(Database& record, const FormerFolder& folder) {
  const NodeName unnamed = FormerFolder{folder.host, catalog::kUnnamedFolder}.Name();
  const auto entry = std::ranges::find(record.removed, unnamed, &Holder::host);
  if (entry != record.removed.end()) entry->host = folder.Name();
}

void Unlist(Database& record, const FormerFolder& folder) {
  std::erase_if(record.removed,
                [&](const Holder& entry) { return FormerFolder::Of(entry) == folder; });
}

}  // namespace neap::purge
