#include "replication/holdings.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/rare.h"
#include "io/patience.h"

namespace neap::replication {
namespace {

constexpr std::size_t kFetchesAtOnce = 16;
// The edit follows its files at once. If it is late, they are only fetched again.
constexpr Duration kLongestSpare = 30s;

}  // namespace

std::uint64_t LargestSliceBytes(const engine::Manifest& manifest) {
  std::uint64_t largest = 0;
  for (const engine::Family& family : manifest.families) {
    for (const engine::Slice& slice : family.slices) {
      largest = std::max(largest, engine::SizeBytes(slice));
    }
  }
  return largest;
}

void Holdings::Need(const std::vector<FileInfo>& files) {
  for (const FileInfo& info : files) {
    const auto [entry, added] = needed_.try_emplace(info.id, Needed{info});
    if (added) context_.load.bytes += info.size_bytes;
    Needed& needed = entry->second;
    if (needed.file) continue;
    if (files::FileRef file = context_.files.Find(record_.id, info.id)) {
      Adopt(needed, std::move(file));
    } else {
      absent_.insert(info.id);
    }
  }
  // A spare reference would keep a file on disk after its time in the manifest.
  for (Spares& spares : spares_) {
    std::erase_if(spares.files, [this](const auto& file) { return needed_.contains(file->id()); });
  }
  StartMending();
}

void Holdings::Adopt(Needed& needed, files::FileRef file) {
  file->set_floor(std::nullopt);  // The manifest speaks for it now.
  file->Settle();
  needed.file = std::move(file);
  absent_.erase(needed.info.id);
}

std::vector<files::FileRef> Holdings::Release(const std::vector<FileId>& ids, Instant floor) {
  std::vector<files::FileRef> released;
  for (const FileId id : ids) {
    absent_.erase(id);
    damaged_.erase(id);
    auto needed = needed_.extract(id);
    if (!needed) continue;
    context_.load.bytes -= needed.mapped().info.size_bytes;
    if (!needed.mapped().file) continue;
    needed.mapped().file->set_floor(floor);
    needed.mapped().file->Retire(files::Unhurried(record_.settings.interval).free);
    released.push_back(std::move(needed.mapped().file));
  }
  released_.NotifyAll();
  return released;
}

std::vector<files::FileRef> Holdings::NeedOnly(const std::vector<FileInfo>& files, Instant floor) {
  std::set<FileId> kept;
  for (const FileInfo& info : files) kept.insert(info.id);
  std::vector<FileId> others;
  for (const auto& [id, needed] : needed_) {
    if (!kept.contains(id)) others.push_back(id);
  }
  std::vector<files::FileRef> released = Release(others, floor);
  Need(files);
  return released;
}

void Holdings::OnDamage(FileId id) {
  if (!needed_.contains(id) || absent(id)) return;
  damaged_.insert(id);
  StartMending();
}

void Holdings::Clear() {
  mending_.Cancel();
  (void)NeedOnly({}, Instant{});
  found_ = {};
  spares_ = {};
}

std::vector<Address> Holdings::Peers() const {
  std::vector<NodeName> members = catalog::Members(record_);
  std::ranges::partition(
      members, [this](const NodeName& member) { return member == record_.config.primary; });
  std::vector<Address> peers;
  for (const NodeName& member : members) {
    const catalog::Node* node = context_.directory.Find(member);
    if (node != nullptr && member != context_.self) peers.push_back(node->peer);
  }
  return peers;
}

void Holdings::StartMending() {
  if (missing_files() > 0 && mending_.empty()) mending_.Spawn(Mend());
}

Task<> Holdings::Mend() {
  io::Patience patience(context_.runtime, 20ms, 1s);
  while (missing_files() > 0) {
    std::vector<FileId> ids(damaged_.begin(), damaged_.end());
    ids.insert(ids.end(), absent_.begin(), absent_.end());
    bool all_came = true;
    for (auto id = ids.begin(); id != ids.end();) {
      std::vector<Task<Result<>>> fetches;
      for (; id != ids.end() && fetches.size() < kFetchesAtOnce; ++id) {
        const auto needed = needed_.find(*id);
        if (needed == needed_.end()) continue;
        fetches.push_back(WhenEither(Fetch(needed->second.info), AwaitRelease(*id)));
      }
      if (!co_await AllSucceed(std::move(fetches))) all_came = false;
    }
    if (!all_came) co_await patience.Pause();
  }
}

// A fetch keeps a damaged copy on disk, and may wait long for a dead member. That must not put off
// a purge.
Task<Result<>> Holdings::AwaitRelease(FileId id) {
  while (needs(id)) co_await released_.Wait();
  co_return {};
}

Task<Result<>> Holdings::Fetch(FileInfo info) {
  NEAP_CO_LET(files::FileRef file,
              co_await context_.files.Fetch(record_.id, info, Peers(), Instant{}));
  if (damaged_.erase(info.id) > 0) {
    Rare<"replication: a damaged file was fetched from a peer">();
    ++context_.counters.files_repaired;
    spdlog::info("{}: repaired file {:016x}", record_.name, static_cast<std::uint64_t>(info.id));
  }
  if (absent(info.id)) {
    Adopt(needed_.at(info.id), std::move(file));
    fetched_();
  }
  co_return {};
}

// Only from the primary, which holds up its flushes and jobs meanwhile. If it can't read a new file
// it had better make another, than wait while a dead member is asked for it again and again.
Task<Result<>> Holdings::Stock(std::vector<FileInfo> files, Instant floor) {
  const catalog::Node* const primary = context_.directory.Find(record_.config.primary);
  if (primary == nullptr) {
    co_return Fail(ErrorKind::kUnavailable, "{} has no address for its primary", context_.self);
  }
  std::vector<Task<Result<files::FileRef>>> fetches;
  fetches.reserve(files.size());
  for (const FileInfo& info : files) {
    fetches.push_back(context_.files.Fetch(record_.id, info, {primary->peer}, floor));
  }
  Spares spares;
  for (Result<files::FileRef>& fetched : co_await WhenAll(std::move(fetches))) {
    NEAP_CO_LET(files::FileRef file, std::move(fetched));
    if (!needed_.contains(file->id())) spares.files.push_back(std::move(file));
  }
  spares.until = context_.runtime.Now() + std::min(record_.settings.interval / 4, kLongestSpare);
  spares_.push_back(std::move(spares));
  ExpireSpares();
  fetched_();
  co_return {};
}

void Holdings::ExpireSpares() {
  const Uptime now = context_.runtime.Now();
  std::erase_if(
      spares_, [now](const Spares& spares) { return spares.files.empty() || spares.until <= now; });
  if (spares_.empty()) return;
  const Uptime next = std::ranges::min(spares_, {}, &Spares::until).until;
  expiry_.Set(next - now, [this] { ExpireSpares(); });
}

}  // namespace neap::replication
