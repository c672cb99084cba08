#include "archive/scrubber.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <map>

#include "archive/chain.h"
#include "archive/unreadable.h"
#include "base/checksum.h"
#include "base/codec.h"
#include "base/rare.h"

namespace neap::archive {
namespace {

constexpr Duration kLongestRestAfterFailure = 30s;
// Each flaw costs an upload, which a store that spoils all that it gets must not ask for ever more.
constexpr Duration kLongestRestAfterFlaw = 1h;
constexpr std::uint64_t kPhases = 1 << 20;

}  // namespace

// The first pass comes at any point of an interval. So a restart sets off no wave of them, and a
// database whose primary keeps changing gets as many as any other.
Scrubber::Scrubber(io::Runtime& runtime, ScrubTurns& turns, DbId db, std::uint64_t epoch)
    : runtime_(runtime),
      turns_(turns),
      db_(db),
      waiting_since_(runtime.Now()),
      share_of_interval_(static_cast<double>(Checksum(Encode(db) + Encode(epoch)) % kPhases) /
                         kPhases) {}

void Scrubber::Review(const Vault& vault, Duration interval, const Believed& believed) {
  const Uptime now = runtime_.Now();
  if (!scope_.empty() || flaw_ != Flaw::kNone || now < rest_until_) return;
  if (!pass_ && now - waiting_since_ >= Scale(interval, share_of_interval_)) pass_ = {now};
  const std::optional<PartName> sample = std::exchange(sample_, std::nullopt);
  if (pass_) {
    scope_.Spawn(Run(vault, believed));
  } else if (sample) {
    scope_.Spawn(Sample(vault, *sample));
  }
}

void Scrubber::Hurry(Uptime asked) {
  if (PassedSince(asked) || (pass_ && pass_->hurried && pass_->began >= asked)) return;
  scope_.Cancel();
  pass_ = {runtime_.Now(), true};
  rest_ = {};
  rest_until_ = {};
}

void Scrubber::SampleShared(const Snapshot& snapshot, const Stamp& own) {
  std::vector<PartName> shared = PartsOf(snapshot);
  std::erase_if(shared, [&](const PartName& part) { return part.stamp == own; });
  if (!shared.empty()) sample_ = shared[samples_++ % shared.size()];
}

void Scrubber::Strike(Contents& contents) {
  std::erase_if(damaged_parts_, [&](const PartName& one) {
    return !std::ranges::binary_search(contents.parts, one);
  });
  std::erase_if(damaged_segments_, [&](const SegmentName& one) {
    return !std::ranges::binary_search(contents.segments, one);
  });
  // An earlier copy of the file may be one that an earlier primary found damaged.
  std::map<FileId, Stamp> struck_through;
  for (const PartName& part : damaged_parts_) struck_through[part.file] = part.stamp;
  std::erase_if(contents.parts, [&](const PartName& part) {
    const auto struck = struck_through.find(part.file);
    return struck != struck_through.end() && part.stamp <= struck->second;
  });
  std::erase_if(contents.segments,
                [&](const SegmentName& one) { return damaged_segments_.contains(one); });
}

void Scrubber::NoteLoss(std::string_view what) {
  Rare<"archive: the store had lost or damaged an object">();
  lost_ = runtime_.Now();
  const std::string earlier = std::exchange(
      loss_, fmt::format("the store has lost or damaged {}. The present is uploaded again, but "
                         "earlier moments may be gone",
                         what));
  if (earlier != loss_)
    spdlog::warn("database {:016x}: {}", static_cast<std::uint64_t>(db_), loss_);
}

void Scrubber::NoteSound(std::string name) {
  if (pass_->sound.insert(std::move(name)).second) ++objects_read_;
}

// Only a pass can tell whether a part that has gone is still needed.
Task<> Scrubber::Sample(Vault vault, PartName part) {
  const Semaphore::Permit turn = co_await turns_.paced.Acquire();
  const Result<Bytes> read = co_await vault.Get(db_, ToString(part));
  if (!read && read.error().kind == ErrorKind::kDamaged) pass_ = {runtime_.Now()};
}

Task<> Scrubber::Run(Vault vault, Believed believed) {
  Result<Flaw> flaw = (co_await vault.CheckLabel()).map([] { return Flaw::kNone; });
  if (flaw) NoteSound("label");
  if (flaw && believed.mark) flaw = co_await CheckMark(vault, *believed.mark);
  if (flaw == Flaw::kNone) flaw = co_await CheckChain(vault, believed);
  trouble_ = flaw ? "" : flaw.error().message;
  if (flaw == Flaw::kNone) {
    Rare<"archive: a database was read back">();
    passed_ = waiting_since_ = pass_->began;
    share_of_interval_ = 1;
    rest_ = {};
    pass_.reset();
    co_return;
  }
  if (flaw) {
    flaw_ = *flaw;
    ++pass_->flaws;
  }
  rest_until_ = runtime_.Now() + rest_;
  rest_ = std::min((2 * rest_) + 1s, flaw ? kLongestRestAfterFlaw : kLongestRestAfterFailure);
}

Task<Result<Scrubber::Flaw>> Scrubber::CheckMark(const Vault& vault, MarkName mark) {
  const Result<Mark> read = co_await GetOrBlame(vault, [&] { return vault.GetMark(db_, mark); });
  if (read) co_return Flaw::kNone;
  if (read.error().kind != ErrorKind::kDamaged) co_return Failure(read.error());
  NEAP_CO_LET(const Contents listed, co_await vault.ListMarks(db_));
  if (!listed.marks.empty() && listed.marks.back() > mark) co_return Flaw::kNone;
  NoteLoss(fmt::format("{}/marks/{}", vault.UrlOf(db_), ToString(mark)));
  co_return Flaw::kInMark;
}

// Sweeps go on meanwhile. So an object counts only if a later listing shows that it is needed.
Task<Result<Scrubber::Flaw>> Scrubber::CheckChain(const Vault& vault, Believed believed) {
  for (Unreadable unreadable;;) {
    NEAP_CO_LET(const Contents contents, co_await vault.List(db_));
    NoteSound("listing");
    if (contents.snapshots.empty()) co_return Flaw::kInChain;
    const SnapshotName& newest = contents.snapshots.back();
    const std::vector<SegmentName> log = LogAfter(contents, newest);
    if (newest.stamp.position < believed.snapshot ||
        (log.empty() ? newest.stamp.position : log.back().end) < believed.end)
      co_return Flaw::kInChain;
    const Result<Snapshot> snapshot =
        co_await GetOrBlame(vault, [&] { return vault.GetSnapshot(db_, newest); });
    if (!snapshot && snapshot.error().kind == ErrorKind::kDamaged) co_return Flaw::kInChain;
    NEAP_CO_TRY(snapshot);
    NoteSound("snapshot");

    std::vector<std::string> unread;
    std::string lost;
    const auto sort_out = [&](const auto& objects, auto& damaged) {
      for (const auto& object : objects) {
        std::string name = ToString(object);
        if (unreadable.contains(name)) {
          damaged.insert(object);
          lost = std::move(name);
        } else if (!pass_->sound.contains(name)) {
          unread.push_back(std::move(name));
        }
      }
    };
    sort_out(PartsOf(*snapshot), damaged_parts_);
    sort_out(log, damaged_segments_);
    if (!lost.empty()) {
      NoteLoss(fmt::format("{}/{}", vault.UrlOf(db_), lost));
      co_return Flaw::kInChain;
    }
    const std::size_t known = unreadable.size();
    NEAP_CO_TRY(co_await Read(vault, std::move(unread), unreadable));
    if (unreadable.size() == known) co_return Flaw::kNone;
  }
}

Task<Result<>> Scrubber::Read(const Vault& vault, std::vector<std::string> names,
                              Unreadable& unreadable) {
  const bool hurried = pass_->hurried;
  const auto read = [&](std::size_t i) -> Task<Result<>> {
    const Semaphore::Permit turn = co_await (hurried ? turns_.hurried : turns_.paced).Acquire();
    const Result<Bytes> bytes =
        co_await GetOrBlame(vault, [&] { return vault.Get(db_, names[i]); });
    if (!bytes && bytes.error().kind != ErrorKind::kDamaged) co_return Failure(bytes.error());
    if (bytes) {
      NoteSound(names[i]);
    } else {
      unreadable.insert(names[i]);
    }
    co_return {};
  };
  co_return co_await ForEach(names.size(), hurried ? ScrubTurns::kHurriedAtOnce : 1, read);
}

}  // namespace neap::archive
