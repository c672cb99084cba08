#include "purge/former_holders.h"

#include <fmt/format.h>

#include <algorithm>

namespace neap::purge {

void NoteFormerHolder(catalog::Database& record, catalog::FormerHolder former) {
  auto& known = record.former_holders;
  if (!known || std::ranges::count(*known, former) > 0) return;
  known->push_back(std::move(former));
  if (known->size() > kMostFormerHolders) known.reset();
}

bool Unread::Concerns(const catalog::Database& record) const {
  if (why == Why::kFilesReplaced && Holds(record, host)) return true;
  return !record.former_holders ||
         std::ranges::any_of(*record.former_holders, [this](const catalog::FormerHolder& former) {
           return former.host == host && (former.seat == seat || former.seat == 0 || seat == 0);
         });
}

std::string Unread::Clause() const {
  switch (why) {
    case Why::kSilent:
      return fmt::format("{} may once have held it, and does not answer", host);
    case Why::kUnreadable:
      return fmt::format("{} may once have held it, and has yet to read a data folder", host);
    case Why::kRemoved:
      return fmt::format(
          "{} may once have held it, was removed with its folders unread, and is not known to be "
          "wiped",
          host);
    case Why::kLeft:
      return fmt::format("{} no longer finds its data folder {}, which may once have held it", host,
                         ToString(folder));
    case Why::kFilesReplaced:
      return fmt::format(
          "{} has had its folder `files` replaced, or `log` or `checkpoints`. Put the old one "
          "back, or wipe it and delete the note beside it, such as `files-was-replaced`",
          host);
    case Why::kUntold:
      return fmt::format("{} has yet to tell the catalog which folders it has had", host);
    case Why::kUncounted:
      break;
  }
  return fmt::format("{} has a replica that is not yet counted", host);
}

std::vector<Unread> UnreadOf(const NodeName& host, const catalog::FolderHistory& history,
                             bool listed) {
  std::vector<Unread> unread;
  if (history.removed_unread && !listed) unread.push_back({host, Unread::Why::kRemoved});
  for (const catalog::KnownFolder& folder : history.folders) {
    if (folder.state == catalog::KnownFolder::State::kInUse) continue;
    unread.push_back({host, Unread::Why::kLeft, folder.name(),
                      folder.id == catalog::kFurtherFolders ? 0 : folder.seat()});
  }
  return unread;
}

}  // namespace neap::purge
