#include "replication/holdings.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/rare.h"
#include "catalog/splits.h"
#include "engine/old_top.h"
#include "io/patience.h"
#include "purge/places.h"
#include "replication/followers.h"
#include "replication/parent.h"
#include "replication/timing.h"
#include "schedule/measures.h"
#include "table/mending.h"

namespace neap::replication {
namespace {

// Of memory: in the manifest, here, and in the file store.
constexpr std::size_t kBytesPerFile = 640;
constexpr std::size_t kFetchesAtOnce = 16;
// The edit follows its files at once. If it is late, they are only fetched again.
constexpr Duration kLongestSpare = 30s;
constexpr Duration kSpareReview = 5s;
// What is left after a round of fetches that took less is not worth hurrying for.
constexpr Duration kShortRound = 10s;
// Between attempts to put a file together from damaged copies, which read all of them.
constexpr Duration kRemainsRest = 2s;
constexpr int kRestPerReading = 10;

// For a file whose end is lost, so that nothing says which of its parts are sound.
Task<Result<>> CopyAsItIs(std::vector<files::Remains> copies, files::FileWriter& writer) {
  if (copies.size() < 2) co_return {};  // The first is this host's.
  for (std::uint64_t offset = 0;;) {
    NEAP_CO_LET(const Bytes chunk, co_await copies[1](offset, files::kChunkBytes));
    if (chunk.empty()) co_return {};
    offset += chunk.size();
    NEAP_CO_TRY(co_await writer.Append(chunk));
  }
}

}  // namespace

std::uint64_t LargestSliceBytes(const engine::Manifest& manifest) {
  std::uint64_t largest = 0;
  for (const engine::Family& family : manifest.families) {
    // Any slice may be about to take in all of the top tier.
    std::uint64_t top_bytes = engine::SizeBytes(family);
    std::uint64_t most_bytes = 0;
    for (const engine::Slice& slice : family.slices) {
      top_bytes -= engine::SizeBytes(slice);
      most_bytes = std::max(most_bytes, engine::SizeBytes(slice));
    }
    largest = std::max(largest, most_bytes + top_bytes);
  }
  return largest;
}

void Holdings::Need(const std::vector<FileInfo>& files) {
  for (const FileInfo& info : files) {
    const auto [entry, added] = needed_.try_emplace(info.id, Needed{info});
    Needed& needed = entry->second;
    if (added) {
      context_.load.bytes += info.size_bytes;
      needed.charge = std::make_unique<table::Cache::Charge>(context_.engines.cache, kBytesPerFile);
    }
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

Instant Holdings::ManifestFloor() const {
  return engine::PurgedThrough(history_.manifest()).value_or(purge::kUnknown);
}

std::uint64_t Holdings::absent_bytes() const {
  std::uint64_t bytes = 0;
  for (const FileId id : absent_) bytes += needed_.at(id).info.size_bytes;
  return bytes;
}

std::vector<FileId> Holdings::OnDisk() const {
  std::set<FileId> ids;
  for (const auto& [id, needed] : needed_) {
    if (needed.file) ids.insert(id);
  }
  for (const files::FileRef& file : found_) ids.insert(file->id());
  for (const Spares& spares : spares_) {
    for (const files::FileRef& file : spares.files) ids.insert(file->id());
  }
  return {ids.begin(), ids.end()};
}

void Holdings::KeepFound(std::vector<files::FileRef> files) {
  new_here_ = files.empty();
  found_ = std::move(files);
  // Those that prove to be left over are freed as any old file is.
  for (const files::FileRef& file : found_) {
    if (!needs(file->id())) file->Retire(files::Unhurried(record_.settings.interval).free);
  }
}

bool Holdings::has_leftovers() const {
  return std::ranges::any_of(found_, [this](const files::FileRef& file) {
    return !needs(file->id()) && file->floor() == purge::kUnknown;
  });
}

void Holdings::OnSound() {
  new_here_ = false;
  DropFound();
}

void Holdings::OnDamage(FileId id) {
  if (!needed_.contains(id) || absent(id)) return;
  damaged_.insert(id);
  StartMending();
}

void Holdings::Clear() {
  mending_.Cancel();
  new_here_ = true;
  lack_of_room_.clear();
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

// Only the primary is sure to have the files that a commit is waiting for.
std::vector<Address> Holdings::NextSources() {
  std::vector<Address> sources = Peers();
  if (Awaited() || sources.empty()) return sources;
  const auto in_sync = [this](const Address& address) {
    return std::ranges::any_of(record_.config.in_sync, [&](const NodeName& host) {
      const catalog::Node* node = context_.directory.Find(host);
      return node != nullptr && node->peer == address;
    });
  };
  const auto best = std::ranges::min_element(sources, {}, [&](const Address& source) {
    return std::pair(!in_sync(source), asked_bytes_[source]);
  });
  std::rotate(sources.begin(), best, std::next(best));
  return sources;
}

std::vector<Address> Holdings::Keepers() const {
  std::vector<Address> keepers = Peers();
  for (const catalog::Holder& holder : record_.holders) {
    if (holder.host == context_.self || IsMember(record_, holder.host)) continue;
    if (const catalog::Node* node = context_.directory.Find(holder.host))
      keepers.push_back(node->peer);
  }
  return keepers;
}

bool Holdings::Committed(FileId id) const {
  return std::ranges::count(engine::Files(history_.manifest()), id, &FileInfo::id) > 0;
}

void Holdings::StartMending() {
  if (missing_files() > 0 && mending_.empty()) mending_.Spawn(Mend());
}

Task<> Holdings::Mend() {
  io::Patience patience(context_.runtime, 20ms, 1s);
  Duration within = files::Unhurried(record_.settings.interval).copy;
  while (missing_files() > 0) {
    if (const std::optional<DbId> parent = ParentOf(record_)) co_await LinkFromParent(*parent);
    if (missing_files() == 0) break;
    std::vector<FileId> ids(damaged_.begin(), damaged_.end());
    ids.insert(ids.end(), absent_.begin(), absent_.end());
    files::Terms terms{.purpose = new_here_ ? files::Purpose::kCopy : files::Purpose::kJob,
                       .within = within,
                       .db = record_.id,
                       .priority = FetchPriority()};
    if (Awaited()) terms.within = {};
    if (Awaited() && !new_here_) terms.purpose = files::Purpose::kFlush;
    for (const FileId id : ids) terms.write_bytes += needed_.at(id).info.size_bytes;
    const files::ErrandRef errand = context_.files.errands().Begin(terms);
    const Uptime began = context_.runtime.Now();
    if (!co_await WhenEither(FetchAll(std::move(ids), errand), HurryOnceAwaited(errand))) {
      co_await patience.Pause();
    } else {
      // It must gain on the rewrites that make new files meanwhile.
      within = std::min(within, std::max(context_.runtime.Now() - began, kShortRound) / 2);
    }
  }
  lack_of_room_.clear();
  asked_bytes_.clear();
}

// A child shares its files with its parent until either has rewritten them.
Task<> Holdings::LinkFromParent(DbId parent) {
  std::vector<FileInfo> wanted;
  wanted.reserve(absent_.size());
  for (const FileId id : absent_) wanted.push_back(needed_.at(id).info);
  const Parent here(context_.commons, parent);
  std::vector<Parent::Kept> kept = co_await here.Keep(std::move(wanted));
  std::vector<files::FileRef> linked =
      co_await Parent::Link(std::move(kept), context_, record_.id, Instant{});
  for (const files::FileRef& file : linked) {
    if (absent(file->id())) Adopt(needed_.at(file->id()), file);
  }
  if (!linked.empty()) fetched_();
}

// Whether tenants are waiting for its files: for a primary to read, a commit or a second copy.
bool Holdings::Awaited() const {
  const catalog::Config& config = record_.config;
  const bool in_sync = std::ranges::count(config.in_sync, context_.self) > 0;
  // A clone has no in-sync set until it has two copies, and no tenants either.
  const bool blocked = LastCopy(record_);
  return config.primary == context_.self || (in_sync && !complete()) || blocked;
}

// A replica that is being moved stays in sync until its successor is.
files::Priority Holdings::FetchPriority() const {
  const std::size_t copies = record_.config.in_sync.size();
  const bool copy_short = !damaged_.empty() || (copies > 0 && copies < record_.wanted.size());
  return copy_short ? files::Priority::kRepair : files::Priority::kCopy;
}

Task<Result<>> Holdings::HurryOnceAwaited(files::ErrandRef errand) {
  for (;; co_await io::Sleep(context_.runtime, kTick)) {
    errand->set_priority(FetchPriority());
    if (Awaited()) errand->Hurry();
  }
}

Task<Result<>> Holdings::FetchAll(std::vector<FileId> ids, files::ErrandRef errand) {
  // A new replica is begun only if all of it fits. Another takes what room there is, file by file.
  if (new_here_) {
    const Result<> reserved = co_await errand->Reserve();
    lack_of_room_ = reserved ? "" : reserved.error().message;
    NEAP_CO_TRY(reserved);
  }
  co_return co_await ForEach(
      ids.size(), kFetchesAtOnce,
      [&](std::size_t i) -> Task<Result<>> {
        if (!missing(ids[i])) co_return {};
        co_return co_await WhenEither(Fetch(needed_.at(ids[i]).info, errand), AwaitRelease(ids[i]));
      },
      AfterFailure::kGoOn);
}

// A fetch keeps a damaged copy on disk, and may wait long for a dead member. That must not put off
// a purge. Nor must a draft, so its floor follows the manifest for as long as that names it.
Task<Result<>> Holdings::AwaitRelease(FileId id) {
  while (needs(id)) {
    context_.files.RaiseFloor(record_.id, id, ManifestFloor());
    co_await released_.Wait();
  }
  co_return {};
}

Task<Result<>> Holdings::Fetch(FileInfo info, files::ErrandRef errand) {
  const std::vector<Address> sources = NextSources();
  if (!sources.empty()) asked_bytes_[sources.front()] += info.size_bytes;
  Result<files::FileRef> fetched =
      co_await context_.files.Fetch(record_.id, info, sources, ManifestFloor(), errand);
  if (!fetched && fetched.error().kind == ErrorKind::kUnavailable && absent(info.id)) {
    NEAP_CO_TRY(co_await FetchRemains(info, errand));
  }
  if (!fetched && damaged_.contains(info.id)) {
    NEAP_CO_TRY(co_await table::Mend(context_.runtime, context_.files, record_.id, info, Keepers(),
                                     files::Mending::kWhole, std::move(errand)));
    if (files::FileRef mended = context_.files.Find(record_.id, info.id)) fetched = mended;
  }
  NEAP_CO_LET(files::FileRef file, std::move(fetched));
  if (damaged_.erase(info.id) > 0) {
    Rare<"replication: a damaged file was fetched from a peer">();
    ++context_.counters.files_repaired;
    spdlog::info("{}: repaired file {:016x}", record_.name, static_cast<std::uint64_t>(info.id));
  }
  if (needs(info.id)) file->Settle();
  if (absent(info.id)) {
    Adopt(needed_.at(info.id), std::move(file));
    fetched_();
  }
  co_return {};
}

// For a file that is damaged on every in-sync replica. This one takes all that they have of it, or
// it could never be admitted, and the next failure would stop the database. An edit that has not
// committed is better dropped than given such a file.
Task<Result<>> Holdings::FetchRemains(FileInfo info, files::ErrandRef errand) {
  const Uptime began = context_.runtime.Now();
  if (began < needed_.at(info.id).remains_after) co_return {};
  needed_.at(info.id).remains_after = began + kRemainsRest;
  std::vector<Address> peers;
  for (const NodeName& host : std::vector(record_.config.in_sync)) {
    if (host == context_.self) continue;
    // The wait for a silent one would be long, and would hold up ordinary fetches.
    NEAP_CO_TRY(co_await context_.links.Call(host, Poll{record_}, kPollLimit));
    const catalog::Node* const node = context_.directory.Find(host);
    if (node == nullptr) co_return {};
    peers.push_back(node->peer);
  }
  if (!Committed(info.id)) co_return {};
  NEAP_CO_LET(files::FileRef file,
              co_await table::Mend(context_.runtime, context_.files, record_.id, info, peers,
                                   files::Mending::kBest, errand));
  if (!file) {
    NEAP_CO_LET(file,
                co_await context_.files.Mend(record_.id, info, std::move(peers),
                                             files::Mending::kBest, CopyAsItIs, std::move(errand)));
  }
  if (!absent(info.id)) co_return {};
  const Uptime now = context_.runtime.Now();
  needed_.at(info.id).remains_after = now + kRemainsRest + (kRestPerReading * (now - began));
  if (!file) co_return {};
  Rare<"replication: a replica took what was left of a file">();
  Adopt(needed_.at(info.id), std::move(file));
  if (!context_.files.Find(record_.id, info.id)) damaged_.insert(info.id);
  fetched_();
  co_return {};
}

// Only from the primary, which holds up its flushes and jobs meanwhile. If it can't read a new file
// it had better make another, than wait while a dead member is asked for it again and again.
Task<Result<>> Holdings::Stock(replication::Stock stock) {
  const catalog::Node* const primary = context_.directory.Find(record_.config.primary);
  if (primary == nullptr) {
    co_return Fail(ErrorKind::kUnavailable, "{} has no address for its primary", context_.self);
  }
  files::Terms terms{.purpose = stock.of_job ? files::Purpose::kJob : files::Purpose::kFlush,
                     .within = stock.within,
                     .db = record_.id};
  for (const FileInfo& info : stock.files) {
    if (!context_.files.Find(record_.id, info.id)) terms.write_bytes += info.size_bytes;
  }
  if (engine::TopIsLate(history_.manifest(), record_.settings.interval,
                        context_.runtime.WallTime() + history_.manifest().schedule.setback.offset))
    context_.files.errands().pace().OnLateJob();
  const files::Supply supply{
      .db = record_.id, .peers = {primary->peer}, .try_recipe = stock.of_job};
  const files::ErrandRef errand = context_.files.errands().Begin(terms);
  if (terms.write_bytes > 0) {
    const Result<> reserved = co_await errand->Reserve();
    // What each failed try of a rewrite left here would otherwise keep the next from fitting.
    if (!reserved && stock.of_job) DropSpares();
    NEAP_CO_TRY(reserved);
  }
  std::vector<Task<Result<files::FileRef>>> fetches;
  fetches.reserve(stock.files.size());
  for (const FileInfo& info : stock.files) {
    fetches.push_back(context_.files.FetchFrom(record_.id, info, supply, stock.floor, errand));
  }
  // A replica that has left would keep them past its erasure, which waits for them.
  using Fetched = std::vector<Result<files::FileRef>>;
  const auto left = [](Holdings& self) -> Task<Fetched> {
    while (IsMember(self.record_, self.context_.self)) co_await self.released_.Wait();
    co_return Fetched();
  };
  Fetched all = co_await WhenEither(WhenAll(std::move(fetches)), left(*this));
  if (!IsMember(record_, context_.self) || all.size() != stock.files.size()) {
    co_return Fail(ErrorKind::kUnavailable, "{} does not keep a replica of it", context_.self);
  }
  Spares spares;
  for (Result<files::FileRef>& fetched : all) {
    NEAP_CO_LET(files::FileRef file, std::move(fetched));
    if (!needed_.contains(file->id())) spares.files.push_back(std::move(file));
  }
  // Another follower may take all of the time that was allowed. If the edit never comes, what they
  // hold may already be due to go.
  const Duration interval = record_.settings.interval;
  spares.at_least_until =
      context_.runtime.Now() +
      std::min({interval / 4, schedule::Allowance(interval) / 2, kLongestSpare});
  spares.until = spares.at_least_until + errand->time_left();
  spares.refusals = context_.files.errands().space().refusals();
  spares_.push_back(std::move(spares));
  ExpireSpares();
  fetched_();
  co_return {};
}

void Holdings::ExpireSpares() {
  const Uptime now = context_.runtime.Now();
  // The output of a job that was given up may have the room that the next needs. If the job is
  // still alive, its files are stocked again before their edit is logged.
  const std::uint64_t refusals = context_.files.errands().space().refusals();
  std::erase_if(spares_, [&](const Spares& spares) {
    return spares.files.empty() ||
           now >= (refusals > spares.refusals ? spares.at_least_until : spares.until);
  });
  if (spares_.empty()) return;
  const Uptime next = std::ranges::min(spares_, {}, &Spares::until).until;
  expiry_.Set(std::min(next - now, kSpareReview), [this] { ExpireSpares(); });
}

}  // namespace neap::replication
