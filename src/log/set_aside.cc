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

Task<Result<>> RemoveBar(io::Disk& disk) {
  NEAP_CO_TRY(co_await files::RemoveIfThere(disk, CheckpointPath(kBar)));
  co_return co_await SyncIfThere(disk, kCheckpointFolder);
}

// Some file systems have no hard links.
Task<Result<>> LinkOrCopy(io::Disk& disk, std::string from, std::string to) {
  if (co_await disk.Link(from, to)) co_return {};
  std::vector<Result<std::string>> read = co_await disk.ReadFiles(std::vector(1, from));
  NEAP_CO_LET(std::string bytes, std::move(read.front()));
  co_return co_await files::ReplaceFile(disk, to, Bytes(std::move(bytes)), io::Lane::kCold);
}

// A segment, with the records of some databases overwritten by zeros.
struct Divided {
  std::optional<Bytes> bytes;  // Absent if there was nothing to overwrite.
  std::set<DbId> wiped;
  std::set<DbId> kept;
  bool undivided = false;
};

bool AllZeros(std::string_view bytes) { return bytes.find_first_not_of('\0') == bytes.npos; }

Divided Divide(std::string file, const std::set<DbId>& leaving) {
  if (AllZeros(file)) return {};
  const Result<SegmentContents> segment = ParseSegment(Bytes(std::string(file)));
  if (!segment || segment->format == Format::kV1) return {.undivided = true};
  Divided divided{.undivided = segment->has_stray_bytes};
  for (const Batch& batch : segment->batches) {
    for (std::size_t i = 0; i < batch.records.size(); ++i) {
      const DbId db = batch.records[i].db;
      const auto [offset, size_bytes] = batch.extents[i];
      if (batch.records[i].wiped_before) continue;
      if (AllZeros(std::string_view(file).substr(offset, size_bytes))) continue;
      (leaving.contains(db) ? divided.wiped : divided.kept).insert(db);
      if (leaving.contains(db)) std::fill_n(&file[offset], size_bytes, '\0');
    }
  }
  if (!divided.wiped.empty()) divided.bytes = Bytes(std::move(file));
  return divided;
}

}  // namespace

// Each file is replaced by a rename, never edited, since it may still be a live file too.
class SetAside::Ridding {
 public:
  Ridding(io::Runtime& runtime, io::Disk& disk, std::set<DbId> leaving)
      : runtime_(runtime), disk_(disk), leaving_(std::move(leaving)) {}

  Task<Result<Contents>> Run() {
    NEAP_CO_LET(const Entries checkpoints, co_await files::OpenFolder(disk_, checkpoints_));
    for (const io::FolderEntry& file : checkpoints) NEAP_CO_TRY(co_await RidCheckpoint(file));
    NEAP_CO_TRY(co_await disk_.SyncFolder(checkpoints_));

    NEAP_CO_LET(const Entries segments, co_await files::OpenFolder(disk_, segments_));
    Result<> all;  // One that the disk fails to read must not keep the rest from being wiped.
    for (const io::FolderEntry& file : segments) {
      Result<> one = co_await RidSegment(fmt::format("{}/{}", segments_, file.name));
      if (!one) all = std::move(one);
    }
    NEAP_CO_TRY(co_await disk_.SyncFolder(segments_));
    NEAP_CO_TRY(all);
    co_return std::move(left_);
  }

 private:
  Task<Result<>> RidCheckpoint(const io::FolderEntry& file) {
    if (file.size_bytes == 0) co_return {};
    const auto number = files::ParseName<1>(file.name.substr(0, file.name.find('.')));
    if (!number) {
      left_.undivided = true;
    } else if (const DbId db{number->front()}; !leaving_.contains(db)) {
      left_.databases.insert(db);
    } else {
      NEAP_CO_TRY(co_await EmptyCheckpoint(db));
      if (file.name.find('.') != std::string::npos) {
        co_return co_await disk_.Remove(fmt::format("{}/{}", checkpoints_, file.name));
      }
    }
    co_return {};
  }

  // If the files are put back, this tells the start that the database has lost its records. Without
  // it, a wiped one would make the last batch look torn, and the others' writes would go with that.
  Task<Result<>> EmptyCheckpoint(DbId db) {
    if (emptied_.contains(db)) co_return {};
    const std::string name = files::NameOf<1>({static_cast<std::uint64_t>(db)});
    NEAP_CO_TRY(co_await files::ReplaceFile(disk_, fmt::format("{}/{}", checkpoints_, name),
                                            Bytes(), io::Lane::kCold));
    emptied_.insert(db);
    co_return {};
  }

  Task<Result<>> RidSegment(std::string path) {
    std::vector<Result<std::string>> read = co_await disk_.ReadFiles(std::vector(1, path));
    NEAP_CO_LET(std::string bytes, std::move(read.front()));
    auto divide = [file = std::move(bytes), leaving = leaving_]() mutable {
      return Divide(std::move(file), leaving);
    };
    const Divided divided = co_await io::Offload(runtime_, std::move(divide));
    left_.databases.insert(divided.kept.begin(), divided.kept.end());
    left_.undivided |= divided.undivided;
    if (divided.undivided) spdlog::warn("not all of {} can be divided by database", path);
    if (!divided.bytes) co_return {};
    for (const DbId db : divided.wiped) NEAP_CO_TRY(co_await EmptyCheckpoint(db));
    NEAP_CO_TRY(co_await disk_.SyncFolder(checkpoints_));
    co_return co_await files::ReplaceFile(disk_, path, *divided.bytes, io::Lane::kCold);
  }

  io::Runtime& runtime_;
  io::Disk& disk_;
  const std::set<DbId> leaving_;
  const std::string checkpoints_ = AsideOf(kCheckpointFolder);
  const std::string segments_ = AsideOf(kLogFolder);
  std::set<DbId> emptied_;
  Contents left_;
};

bool SetAsideContents::MayHold(DbId db) const {
  return any_ && (!contents_ || contents_->undivided || contents_->databases.contains(db));
}

Task<Result<>> SetAside::RidOf(io::Runtime& runtime, std::set<DbId> leaving) {
  const auto there = [&](DbId db) { return !contents_ || contents_->databases.contains(db); };
  if (std::ranges::none_of(leaving, there)) co_return {};
  Ridding ridding(runtime, disk_, std::move(leaving));
  NEAP_CO_LET(Contents left, co_await ridding.Run());
  contents_ = std::move(left);
  co_return {};
}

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
  std::optional<Instant> date;
  if (any_) date = co_await DateOfBar(disk_);
  NEAP_CO_TRY(co_await PutBar(disk_, date));
  any_ = true;
  contents_.reset();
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
