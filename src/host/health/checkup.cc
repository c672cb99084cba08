#include "host/health/checkup.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <numeric>
#include <set>

#include "base/rare.h"
#include "files/common.h"
#include "host/custody/files_folder.h"
#include "log/log_format.h"
#include "replication/timing.h"

namespace neap::host {
namespace {

constexpr Duration kPause = 1s;
// A disk counts as failing after this, and has its copies replaced after the next.
constexpr Duration kLastingFailure = 2s;
constexpr Duration kHopelessFailure = 20s;
// To count as sound again it must work for as long as it failed, up to this.
constexpr Duration kLongestProof = 10s;

// A disk that fails one call in five passes most single probes, and can finish no rewrite.
constexpr int kProbesAtOnce = 8;
// One that was given up costs a restart of the whole host to take back.
constexpr int kProbesToReturn = 5;

// A whole page, which can then bypass the page cache, so that reading it back reaches the device.
constexpr std::size_t kProbeBytes = 4 * kKiB;

void NoteStripped(replication::Replicas& shard, replication::Context& folder) {
  for (const auto& [id, replica] : shard.In(folder)) {
    replica->store().holdings().DropSpares();
    replica->store().SetStripped(true);
  }
  shard.Reconsider();
}

Task<Result<>> ReportVanishedFiles(replication::Replicas& shard, replication::Context& folder,
                                   io::Disk& disk) {
  std::set<files::Numbers<2>> expected;
  for (const auto& [id, replica] : shard.In(folder)) {
    for (const FileInfo& file : replica->store().NeededFiles()) {
      if (!folder.files.Find(id, file.id)) continue;
      expected.insert({static_cast<std::uint64_t>(id), static_cast<std::uint64_t>(file.id)});
    }
  }
  NEAP_CO_LET(const std::vector<io::FolderEntry> entries, co_await disk.List(kFilesFolder));
  for (const io::FolderEntry& entry : entries) {
    if (const auto name = files::ParseName<2>(entry.name)) expected.erase(*name);
  }
  for (const auto& [db, file] : expected) folder.files.ReportDamage(DbId{db}, FileId{file});
  co_return {};
}

void NoteRefurnished(replication::Replicas& shard, replication::Context& folder) {
  for (const auto& [id, replica] : shard.In(folder)) {
    if (replica->store().holdings().missing_files() == 0) replica->store().SetStripped(false);
  }
}

}  // namespace

template <class Work>
auto Checkup::OnEachShard(Work work) const {
  return replicas_.shards().AskAll([work, folder = context_.folder](replication::Replicas& shard) {
    return work(shard, shard.contexts()[folder]);
  });
}

Task<> Checkup::Run() {
  while (true) {
    co_await io::Sleep(context_.runtime, kPause);
    if (context_.failure) co_return;
    Judge(co_await Examine());
    co_await LookForReplacedFiles();
  }
}

Task<> Checkup::LookForReplacedFiles() {
  for (const WatchedFolder& folder : kWatchedFolders) {
    const auto note = co_await disk_.Open(folder.replaced);
    if (note) files_replaced_ = true;
    if (note || note.error().kind != ErrorKind::kNotFound) co_return;
  }
  files_replaced_ = false;
}

// A replica that takes no part is evicted at once, unless too few others are left. One that has
// been evicted is needed again if those that were left have no primary with a second copy.
static Task<bool> Waits(replication::Context& folder, catalog::Database record) {
  const std::vector<NodeName>& in_sync = record.config.in_sync;
  if (!catalog::IsMember(record, folder.self)) co_return false;
  if (std::ranges::count(in_sync, folder.self) > 0) co_return true;
  if (in_sync.size() > 2) co_return false;
  for (const NodeName& host : in_sync) {
    const Result<replication::Vote> vote =
        co_await folder.links.Call(host, replication::Poll{record}, replication::kPollLimit);
    if (!vote || vote->standing != replication::Standing::kCurrent) continue;
    co_return !vote->led || in_sync.size() == 1;
  }
  co_return false;
}

// It takes the catalog's word, since a host that restarted without the catalog would serve nothing.
static Task<bool> AnyDatabaseWaits(replication::Replicas& replicas, replication::Context& folder) {
  for (const DbId id : replicas.ids()) {
    const replication::Replica* const replica = replicas.Find(id);
    if (replica == nullptr || &replica->context() != &folder) continue;
    if (!co_await Waits(folder, replica->record())) continue;
    const Result<catalog::Database> record = co_await folder.catalog.Get(id);
    if (!record || !folder.commons.wound_back.empty()) co_return false;
    if (co_await Waits(folder, *record)) co_return true;
  }
  co_return false;
}

Task<> Checkup::AwaitMended(bool stranger) {
  for (int passed = 0; passed < kProbesToReturn;) {
    co_await io::Sleep(context_.runtime, kPause);
    const std::vector<bool> waits = co_await OnEachShard(AnyDatabaseWaits);
    const bool works = std::ranges::count(waits, true) > 0 &&
                       co_await WouldOpen(stranger, passed + 1 == kProbesToReturn);
    passed = works ? passed + 1 : 0;
  }
}

// A start that failed in the same way would only be followed by another. So this does all that one
// does to the disk. A folder that has newly taken this one's place can be tried only by starting.
Task<bool> Checkup::WouldOpen(bool stranger, bool thorough) {
  if (const Result<> in_place = co_await disk_.CheckInPlace(); !in_place) {
    co_return in_place.error().kind == ErrorKind::kNotFound;
  }
  if (stranger || !(co_await folder_.Check()).value_or(false)) co_return false;
  for (const char* folder : {kFilesFolder, log::kLogFolder, log::kCheckpointFolder}) {
    if (!co_await disk_.CreateFolder(folder) || !co_await Probe(folder)) co_return false;
  }
  co_return !thorough || (co_await disk_.List(kFilesFolder) && co_await ReadAll(log::kLogFolder) &&
                          co_await ReadAll(log::kCheckpointFolder));
}

Task<Result<>> Checkup::ReadAll(std::string folder) {
  NEAP_CO_LET(const std::vector<io::FolderEntry> entries, co_await disk_.List(folder));
  for (const io::FolderEntry& entry : entries) {
    NEAP_CO_LET(const auto file, co_await disk_.Open(folder + "/" + entry.name));
    for (std::uint64_t offset = 0; offset < entry.size_bytes; offset += kMiB) {
      NEAP_CO_TRY(co_await file->Read(offset, kMiB, io::Lane::kBulk));
    }
  }
  co_return {};
}

Task<Result<>> Checkup::Examine() {
  NEAP_CO_LET(const bool intact, co_await context_.log.whole().Intact());
  if (!intact || vanished_) NEAP_CO_TRY(co_await Refurnish());
  co_await OnEachShard(NoteRefurnished);
  // A full disk refuses writes too, and has remedies of its own.
  if (context_.condition.disk_low) co_return {};
  NEAP_CO_TRY(context_.log.whole().freeing());
  NEAP_CO_TRY(folder_.writing());
  const bool suspicious = co_await Suspicious();
  if (!suspicious && !failing_since_ && !probe_failed_) co_return {};
  Result<> probed;
  for (int i = 0; i < kProbesAtOnce && probed; ++i) probed = co_await Probe(kFilesFolder);
  probe_failed_ = !probed;
  vanished_ = !probed && probed.error().kind == ErrorKind::kNotFound;
  co_return probed;
}

// Whether something has gone wrong with a file since the last call. It may be no fault of the disk.
Task<bool> Checkup::Suspicious() {
  const std::vector<std::uint64_t> each = co_await OnEachShard(
      [](replication::Replicas&, replication::Context& folder) { return folder.files.mishaps(); });
  const std::uint64_t mishaps = std::reduce(each.begin(), each.end());
  co_return std::exchange(mishaps_, mishaps) != mishaps;
}

// All that happens to a file in its life.
Task<Result<>> Checkup::Probe(std::string folder) {
  const std::string draft = fmt::format("{}/probe-0{}", folder, files::kPartSuffix);
  const std::string path = fmt::format("{}/probe-1{}", folder, files::kPartSuffix);
  NEAP_CO_LET(auto file, co_await disk_.Create(draft));
  NEAP_CO_TRY(
      co_await file->WriteAndSync(0, Bytes(std::string(kProbeBytes, '\0')), io::Lane::kCold));
  NEAP_CO_TRY(co_await disk_.Rename(draft, path));
  NEAP_CO_LET(file, co_await disk_.Open(path));
  NEAP_CO_TRY(co_await file->Read(0, kProbeBytes, io::Lane::kDevice));
  NEAP_CO_TRY(co_await disk_.Remove(path));
  co_return co_await disk_.SyncFolder(folder);
}

void Checkup::Judge(const Result<>& examined) {
  const Uptime now = context_.runtime.Now();
  bool failing = context_.condition.failing;
  if (!examined) {
    error_ = examined.error().message;
    failed_last_ = now;
    failing_since_ = failing_since_.value_or(now);
    if (failing || now - *failing_since_ < kLastingFailure) return;
    Rare<"host: its disk kept failing">();
    spdlog::error("giving way to other hosts, since the disk keeps failing: {}", error_);
    failing = true;
  } else if (failing_since_ &&
             now - failed_last_ >= std::min(failed_last_ - *failing_since_, kLongestProof)) {
    failing_since_.reset();
    if (std::exchange(failing, false)) spdlog::info("the disk works again");
  }
  replicas_.SetCondition(&replication::Condition::failing, failing, &context_);
}

Result<> Checkup::CheckWorthKeeping() const {
  if (!failing_since_ || failed_last_ - *failing_since_ < kHopelessFailure) return {};
  return Fail(ErrorKind::kSystem, "its disk keeps failing: {}", error_);
}

Task<Result<>> Checkup::Refurnish() {
  NEAP_CO_TRY(co_await folder_.Check());  // Another's folder lacks them too.
  Rare<"host: files vanished from its folder">();
  if (!std::exchange(vanished_, true)) {
    spdlog::error("files have vanished from this host's folder; putting them back");
  }
  co_await OnEachShard(NoteStripped);
  NEAP_CO_TRY(co_await disk_.CreateFolder(kFilesFolder));
  const auto report = [&disk = disk_](replication::Replicas& shard, replication::Context& folder) {
    return ReportVanishedFiles(shard, folder, disk);
  };
  for (const Result<>& reported : co_await OnEachShard(report)) NEAP_CO_TRY(reported);
  NEAP_CO_TRY(co_await context_.log.whole().Mend());
  co_await rewrites_.Reopen();
  vanished_ = false;
  co_return {};
}

}  // namespace neap::host
