#include "host/custody/folder_historian.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/rare.h"
#include "catalog/layout.h"
#include "files/common.h"
#include "purge/former_folders.h"

namespace neap::host {
namespace {

using catalog::Database;
using catalog::FolderHistory;
using catalog::KnownFolder;
using enum KnownFolder::State;

constexpr std::size_t kUpdatesAtOnce = 32;
// A disk that is stuck must not hold up the host's others.
constexpr Duration kDiskLimit = 2s;
// Only an operator can take back what follows from a list that could not be read.
constexpr Duration kRecallLimit = 30s;
constexpr Duration kLookAgain = 100ms;
constexpr std::size_t kMostListBytes = 4 * kKiB;

FolderHistory LeftOf(FolderHistory history) {
  std::erase_if(history.folders, [](const KnownFolder& folder) { return folder.state == kInUse; });
  return {std::move(history.folders)};
}

Task<> AwaitEarlierCalls(io::Runtime& runtime, io::Disk& disk) {
  for (const Uptime began = runtime.Now();; co_await io::Sleep(runtime, kLookAgain)) {
    const Duration waited = runtime.Now() - began;
    const io::Disk::Oldest oldest = disk.OldestCalls();
    if (std::max(oldest.prompt, oldest.bulk) <= waited) co_return;
  }
}

Task<Result<>> Write(io::Runtime& runtime, io::Disk& disk, FolderHistory left) {
  // A call of a try that was given up still takes effect. It could empty this try's draft just
  // before the rename.
  co_await AwaitEarlierCalls(runtime, disk);
  if (!left.folders.empty()) {
    co_return co_await files::ReplaceFile(disk, kFoldersLeftPath,
                                          Bytes(catalog::layout::ToValue(left)), io::Lane::kBulk);
  }
  NEAP_CO_TRY(co_await files::RemoveIfThere(
      disk, fmt::format("{}{}", kFoldersLeftPath, files::kPartSuffix)));
  NEAP_CO_TRY(co_await files::RemoveIfThere(disk, kFoldersLeftPath));
  co_return co_await disk.SyncFolder("");
}

// It waits for as long as the disk fails. Only a file that is not there says that none was left.
Task<Result<FolderHistory>> Read(io::Runtime& runtime, io::Disk& disk) {
  for (;; co_await io::Sleep(runtime, files::kDiskRetryDelay)) {
    const Result<std::shared_ptr<io::File>> file = co_await disk.Open(kFoldersLeftPath);
    if (!file && file.error().kind == ErrorKind::kNotFound) co_return FolderHistory{};
    if (!file) continue;
    const Result<Bytes> stored = co_await (*file)->Read(0, kMostListBytes, io::Lane::kRead);
    if (stored)
      co_return catalog::layout::FromValue<FolderHistory>(kFoldersLeftPath, stored->view());
  }
}

bool KeepsList(const Volume& volume) { return volume.folder.id() && !volume.stranger; }

bool WasCopied(const FolderHistory& history, const KnownFolder& folder) {
  return std::ranges::count(history.folders, KnownFolder{folder.id, folder.place, kCopied}) > 0;
}

}  // namespace

std::vector<catalog::Seat> FolderHistorian::Present() const {
  std::vector<catalog::Seat> seats;
  for (const Volume& volume : volumes_.all()) {
    if (const std::optional<FolderId> id = volume.folder.id()) seats.push_back({*id, volume.place});
  }
  return seats;
}

Task<FolderHistory> FolderHistorian::Recall() const {
  io::Runtime& runtime = context_.runtime;
  FolderHistory all;
  for (const Volume& volume : volumes_.all()) {
    Result<FolderHistory> left = co_await io::WithTimeout(
        runtime, KeepsList(volume) ? kRecallLimit : kDiskLimit, Read(runtime, volume.disk));
    if (!left && KeepsList(volume)) {
      spdlog::warn(
          "the list of this host's former data folders in {} can't be read: {}. Purges will name "
          "them as {}. Once all have been wiped or destroyed, say so with --give-up-folder {}",
          volume.path, left.error().message, ToString(catalog::kFurtherFolders),
          ToString(catalog::kFurtherFolders));
      left = FolderHistory{{{.id = catalog::kFurtherFolders, .state = kLeft}}};
    }
    for (const KnownFolder& folder : left.value_or(FolderHistory{}).folders) {
      if (std::ranges::count(all.folders, folder) == 0) all.folders.push_back(folder);
    }
  }
  co_return all;
}

Task<> FolderHistorian::Store() {
  for (const Volume* volume : std::exchange(unstored_, {})) {
    if (!co_await io::WithTimeout(context_.runtime, kDiskLimit,
                                  Write(context_.runtime, volume->disk, LeftOf(noted_))))
      unstored_.push_back(volume);
  }
}

Task<Result<>> FolderHistorian::NoteChanges() {
  if (noted_present_ == Present().size()) co_return {};
  co_return co_await Note();
}

Task<Result<>> FolderHistorian::Note() {
  io::Consensus& consensus = context_.catalog.consensus();
  NEAP_CO_LET(const auto known, co_await catalog::ReadFolderHistory(consensus, context_.self));
  if (!known && !noted_present_) noted_ = co_await Recall();
  const catalog::FoundFolders found{Present(), volumes_.labelled_seats(), volumes_.missing(),
                                    volumes_.given_up()};
  const FolderHistory before = known.value_or(noted_);
  const FolderHistory after = AfterStart(before, found);
  FolderHistory next = Bounded(after);
  // What `host remove` has noted of this start stands.
  const bool removed = noted_present_ && context_.directory.Removed(context_.self);
  if (next != known.value_or(FolderHistory{}) && !removed) {
    if (!co_await context_.incarnation.Confirm()) {
      co_return Fail(ErrorKind::kUnavailable, "a later start may have noted its own");
    }
    NEAP_CO_TRY(co_await TellRecords(before, after));
    NEAP_CO_TRY(co_await catalog::ReplaceFolderHistory(consensus, context_.self, known, next));
  }
  if (!LeftOf(before).folders.empty() || !LeftOf(next).folders.empty()) {
    unstored_.clear();
    for (const Volume& volume : volumes_.all()) {
      if (KeepsList(volume)) unstored_.push_back(&volume);
    }
  }
  noted_ = std::move(next);
  noted_present_ = found.present.size();
  co_await Store();
  co_return {};
}

// Every record, since a host that was removed is a holder of none.
Task<Result<>> FolderHistorian::TellRecords(const FolderHistory& before,
                                            const FolderHistory& after) {
  std::vector<KnownFolder> changed = after.folders;
  std::erase_if(changed, [&](const KnownFolder& folder) {
    return (folder.state == kCopied) == WasCopied(before, folder);
  });
  if (changed.empty()) co_return {};
  const auto amend = [&](Database& record) -> Result<> {
    for (const KnownFolder& folder : changed) {
      if (folder.state == kInUse) purge::NoteBackOnOriginal(record, context_.self, folder.seat());
    }
    for (const KnownFolder& folder : changed) {
      if (folder.state == kCopied)
        purge::NoteCopied(record, context_.self, folder, context_.runtime.WallTime());
    }
    return {};
  };
  NEAP_CO_LET(std::vector<Database> records, co_await context_.catalog.List());
  std::erase_if(records, [&](const Database& record) {
    Database amended = record;
    return amend(amended) && amended == record;
  });
  NEAP_CO_TRY(
      co_await ForEach(records.size(), kUpdatesAtOnce, [&](std::size_t i) -> Task<Result<>> {
        NEAP_CO_TRY(co_await context_.catalog.Update(records[i].id, amend));
        co_return {};
      }));
  for (const KnownFolder& folder : changed) {
    if (folder.state != kCopied) continue;
    Rare<"host: it started on a copy of its folder">();
    spdlog::warn(
        "this host has started on a copy of its data folder {0}. No purge reaches the original, "
        "which is now called {1}. Once that has been wiped or destroyed, say so with "
        "--give-up-folder {1}",
        ToString(folder.id), ToString(folder.name()));
  }
  co_return {};
}

}  // namespace neap::host
