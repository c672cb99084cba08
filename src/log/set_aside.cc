#include "log/set_aside.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>

#include "base/rare.h"
#include "files/common.h"
#include "log/bar.h"
#include "log/log_format.h"

namespace neap::log {
namespace {

using Entries = std::vector<io::FolderEntry>;

constexpr std::array<std::string_view, 2> kFolders = {kLogFolder, kCheckpointFolder};

std::string AsideOf(std::string_view folder) { return fmt::format("{}-set-aside", folder); }

Task<Result<Entries>> ListIfThere(io::Disk& disk, std::string folder) {
  Result<Entries> entries = co_await disk.List(std::move(folder));
  if (!entries && entries.error().kind == ErrorKind::kNotFound) co_return Entries();
  co_return entries;
}

// What an earlier start set aside is nearer to the original, and keeps its name.
std::string FreeName(const Entries& taken, const std::string& name) {
  std::string free = name;
  for (int n = 2; std::ranges::binary_search(taken, free, {}, &io::FolderEntry::name); ++n) {
    free = fmt::format("{}.{}", name, n);
  }
  return free;
}

Task<Result<>> SyncIfThere(io::Disk& disk, std::string folder) {
  Result<> synced = co_await disk.SyncFolder(std::move(folder));
  co_return !synced && synced.error().kind == ErrorKind::kNotFound ? Result<>() : synced;
}

Task<Result<>> PutBar(io::Disk& disk) {
  const Bytes bar(EncodeCheckpoint(Format::kV4, {kBar}, ""));
  NEAP_CO_TRY(co_await files::ReplaceFile(disk, CheckpointPath(kBar), bar, io::Lane::kCold));
  co_return co_await disk.SyncFolder(kCheckpointFolder);
}

// One that a crash brings back is removed by the next start.
Task<Result<>> RemoveBar(io::Disk& disk) {
  return files::RemoveIfThere(disk, CheckpointPath(kBar));
}

// Some file systems have no hard links.
Task<Result<>> LinkOrCopy(io::Disk& disk, std::string from, std::string to) {
  if (co_await disk.Link(from, to)) co_return {};
  std::vector<Result<std::string>> read = co_await disk.ReadFiles(std::vector(1, from));
  NEAP_CO_LET(std::string bytes, std::move(read.front()));
  co_return co_await files::ReplaceFile(disk, to, Bytes(std::move(bytes)), io::Lane::kCold);
}

}  // namespace

Task<Result<std::size_t>> SetAside::Count() {
  std::size_t count = 0;
  for (const std::string_view folder : kFolders) {
    NEAP_CO_LET(const Entries entries, co_await ListIfThere(disk_, AsideOf(folder)));
    count += entries.size();
  }
  co_return count;
}

// The last process may have been killed before it synced their removal.
Task<Result<>> SetAside::Open() {
  for (const std::string_view folder : kFolders) {
    Result<Entries> entries = co_await disk_.List(AsideOf(folder));
    if (!entries && entries.error().kind == ErrorKind::kNotFound) continue;
    NEAP_CO_TRY(entries);
    NEAP_CO_TRY(co_await disk_.SyncFolder(AsideOf(folder)));
    any_ = any_ || !entries->empty();
  }
  co_return {};
}

Task<Result<>> SetAside::AddAll() {
  Rare<"log: incomplete files were set aside">();
  NEAP_CO_TRY(co_await PutBar(disk_));
  any_ = true;
  for (const std::string_view folder : kFolders) {
    const std::string aside = AsideOf(folder);
    NEAP_CO_LET(const Entries found, co_await ListIfThere(disk_, std::string(folder)));
    if (found.empty()) continue;
    NEAP_CO_TRY(co_await disk_.CreateFolder(aside));
    NEAP_CO_LET(const Entries taken, co_await disk_.List(aside));
    for (const io::FolderEntry& file : found) {
      const std::string path = fmt::format("{}/{}", folder, file.name);
      if (path == CheckpointPath(kBar)) continue;
      const std::string to = fmt::format("{}/{}", aside, FreeName(taken, file.name));
      NEAP_CO_TRY(co_await LinkOrCopy(disk_, path, to));
    }
    NEAP_CO_TRY(co_await disk_.SyncFolder(aside));
    spdlog::warn("the files in {} are kept in {}, until every replica has been made whole", folder,
                 aside);
  }
  co_return {};
}

Task<bool> SetAside::Vanished() { co_return (co_await Count()).value_or(1) == 0; }

Task<Result<>> SetAside::Remove() {
  for (const std::string_view folder : kFolders) {
    const std::string aside = AsideOf(folder);
    NEAP_CO_LET(const Entries entries, co_await ListIfThere(disk_, aside));
    for (const io::FolderEntry& file : entries) {
      NEAP_CO_TRY(co_await files::RemoveIfThere(disk_, fmt::format("{}/{}", aside, file.name)));
    }
    NEAP_CO_TRY(co_await SyncIfThere(disk_, aside));
  }
  NEAP_CO_TRY(co_await RemoveBar(disk_));
  any_ = false;
  co_return {};
}

}  // namespace neap::log
