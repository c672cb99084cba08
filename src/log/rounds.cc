#include "log/rounds.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <set>

#include "base/rare.h"
#include "files/common.h"

namespace neap::log {
namespace {

// A round starts after this much of the time allowed, and has the rest to finish in.
constexpr double kShareBeforeRound = 0.75;

// Of the disk: the most that the segments may take, and the least that they are cut down to.
constexpr std::uint64_t kMostDiskShare = 16;
constexpr std::uint64_t kLeastDiskShare = 256;
constexpr std::uint64_t kLeastLimitBytes = kMiB;
// Each start and each purge may add one, however little is logged.
constexpr std::size_t kMostSegments = 512;

// Segments larger than this are freed early once writes have stopped, or if that copies next to
// nothing.
constexpr std::uint64_t kSmallLogBytes = 16 * kMiB;
constexpr std::uint64_t kTrickleBytes = 64 * kKiB;
constexpr std::uint64_t kNegligibleShare = 16;
constexpr Duration kQuietTime = 10s;
constexpr Duration kReviewEvery = 1s;

// Every database has been asked to flush by the first, and those that can't are copied after the
// second. Each comes sooner if the log fills.
constexpr Duration kAskingTime = 10s;
constexpr double kPressureToCopy = 2;
// By then commits are being held back, which is kinder to a busy disk than copying is.
constexpr double kFilledToCopy = 1.5;
// Of the limit: what may be left after a flush, and be copied rather than flushed in turn.
constexpr std::uint64_t kCopiedShare = 128;
constexpr Duration kFlushPoll = 20ms;

// After this a round no longer spares the disk, and frees its segments whole. On a slow disk each
// of its steps would otherwise wait for seconds, behind files that are as late.
constexpr Duration kMostLateness = 1s;
constexpr Duration kLatenessPoll = 250ms;

}  // namespace

Rounds::Rounds(Context& context, Checkpoints& checkpoints, std::uint64_t max_bytes,
               std::uint64_t least_firm_bytes)
    : context_(context),
      checkpoints_(checkpoints),
      max_bytes_(max_bytes),
      least_firm_bytes_(least_firm_bytes),
      deadline_(context.runtime),
      grew_(context.runtime.Now()),
      last_began_(grew_),
      review_(context.runtime) {}

// ---- When

void Rounds::KeepAtMost(Uptime logged, Duration keep_at_most) {
  if (keep_at_most == kNoLimit) return;
  data_since_ = std::min(data_since_.value_or(logged), logged);
  const Uptime due = logged + Scale(keep_at_most, kShareBeforeRound);
  if (due >= next_due_) return;
  next_due_ = due;
  deadline_.Set(std::max(due - context_.runtime.Now(), Duration::zero()),
                [this, keep_at_most] { Want(Scale(keep_at_most, 1 - kShareBeforeRound)); });
}

void Rounds::ShortenKeep(Duration keep_at_most) {
  if (data_since_) KeepAtMost(*data_since_, keep_at_most);
}

std::uint64_t Rounds::CeilingBytes() const {
  const std::uint64_t disk_bytes = context_.errands.space().measured().total_bytes;
  return disk_bytes == 0 ? max_bytes_ : std::min(max_bytes_, disk_bytes / kMostDiskShare);
}

std::uint64_t Rounds::LimitBytes() const {
  const std::uint64_t disk_bytes = context_.errands.space().measured().total_bytes;
  if (disk_bytes == 0) return max_bytes_;
  const std::uint64_t least = std::min(kLeastLimitBytes, disk_bytes / kLeastDiskShare);
  return std::min(CeilingBytes(), std::max(room_bytes_, least));
}

void Rounds::OnGrowth() {
  SegmentWriter& segments = context_.segments;
  // Holding commits back would gain nothing while rounds fail.
  segments.SetLimit(attempts_.outcome() ? std::optional(std::max(CeilingBytes(), least_firm_bytes_))
                                        : std::nullopt);
  if (segments.fullness() > SegmentWriter::kCrowdedShare) checkpoints_.Hurry();
  if (segments.weight() >= LimitBytes() / 2 || segments.count() >= kMostSegments) WantRoom();
  if (segments.weight() > kTrickleBytes && !review_.pending()) {
    review_.Set(kReviewEvery, [this] { Review(); });
  }
}

void Rounds::Review() {
  const Uptime now = context_.runtime.Now();
  const std::uint64_t weight = context_.segments.weight();
  room_bytes_ = (weight + context_.errands.space().spare_bytes()) / 2;
  if (weight < weight_when_grew_ || weight > weight_when_grew_ + kTrickleBytes) {
    grew_ = now;
    weight_when_grew_ = weight;
  }
  if (weight >= LimitBytes() / 2) WantRoom();
  if (weight <= kSmallLogBytes) return;
  const bool cheap = now - last_began_ >= kQuietTime && CopyingBytes() <= weight / kNegligibleShare;
  if (cheap && !round_) Want();
  if (now - grew_ >= kQuietTime) WantRoom();
  review_.Set(kReviewEvery, [this] { Review(); });
}

std::uint64_t Rounds::CopyingBytes() const {
  std::uint64_t bytes = 0;
  for (const auto& [id, database] : context_.databases) {
    if (database.changed()) bytes += checkpoints_.CostBytes(database);
  }
  return bytes;
}

void Rounds::WantRoom() {
  if (round_ || std::exchange(room_wanted_, true)) return;
  asked_.NotifyAll();
}

void Rounds::Want(Duration within) {
  const Uptime due = context_.runtime.Now() + std::min(within, kUnhurried);
  wanted_by_ = std::min(due, wanted_by_.value_or(due));
  if (within < kUnhurried) checkpoints_.Hurry();
  asked_.NotifyAll();
}

Task<Result<>> Rounds::Await() {
  Want();
  return attempts_.AwaitNext();
}

void Rounds::DistrustEverything() {
  context_.segments.Distrust();
  distrusted_ = true;
  attempts_.OnMended();
}

// ---- How

Task<> Rounds::Run() {
  for (;;) {
    while (!wanted_by_ && !room_wanted_ && !round_) co_await asked_.Wait();
    if (const Result<> done = co_await RunOne(); !done) {
      Rare<"log: round retried">();
      spdlog::warn("cannot free the log's old segments yet: {}", done.error().message);
      co_await io::Sleep(context_.runtime, files::kDiskRetryDelay);
    }
  }
}

// Each step can be repeated, so a round that failed goes on from where it was.
Task<Result<>> Rounds::RunOne() {
  const auto advance = [this]() -> Task<Result<>> {
    if (!round_) NEAP_CO_TRY(co_await Begin());
    if (!round_->due) NEAP_CO_TRY(co_await AwaitFlushes());
    if (!round_->due && wanted_by_) NEAP_CO_TRY(co_await Begin());
    NEAP_CO_TRY(co_await checkpoints_.Write([](const Database&) { return true; }, TimeLeft() / 2));
    NEAP_CO_TRY(co_await FreeSegments());
    round_.reset();
    co_return {};
  };
  Scope pressing;
  pressing.Spawn(PressWhileLate());
  attempts_.End(co_await advance());
  OnGrowth();
  co_return attempts_.outcome();
}

Task<Result<>> Rounds::Begin() {
  NEAP_CO_LET(const SegmentWriter::Boundary boundary, co_await context_.segments.Roll());
  attempts_.Begin();
  last_began_ = context_.runtime.Now();
  round_ = Round{boundary, last_began_, std::exchange(wanted_by_, std::nullopt)};
  room_wanted_ = false;
  // A round that waits for flushes promises nothing, so it leaves the deadline standing.
  if (round_->due) {
    deadline_.Clear();
    next_due_ = Uptime::max();
    data_since_.reset();
  }
  const bool everything = std::exchange(distrusted_, false);
  for (auto& [id, database] : context_.databases) {
    if (everything) database.Touch();
    database.Owe();
  }
  // Not even a batch that the checkpoints cover may land in a segment after it is freed.
  co_await context_.WaitDurable(boundary.lsn - 1);
  co_return {};
}

Task<Result<>> Rounds::AwaitFlushes() {
  std::map<DbId, Awaited> awaited;
  for (const auto& [id, database] : context_.databases) {
    if (database.owed()) awaited[id] = {};
  }
  for (const std::size_t of_all = awaited.size(); !wanted_by_;) {
    std::set<DbId> ready;
    for (auto& [id, seen] : awaited) {
      const Database* const database = context_.Find(id);
      const bool owed = database != nullptr && database->owed() && !database->erased;
      const std::uint64_t bytes = owed ? context_.owner.UnflushedBytes(id) : 0;
      const bool flushed = bytes < std::exchange(seen.unflushed_bytes, bytes);
      const std::uint64_t small = LimitBytes() / kCopiedShare;
      if (bytes <= (flushed ? small : std::min(Checkpoints::kLightBytes, small))) ready.insert(id);
      // Much may have come during a long flush. Less will during the next, which is shorter.
      if (flushed) seen.asked = false;
    }
    for (const DbId id : ready) awaited.erase(id);
    AskForFlushes(awaited, of_all);
    if (!ready.empty()) {
      const auto chosen = [&](const Database& database) { return ready.contains(database.id); };
      NEAP_CO_TRY(co_await checkpoints_.Write(chosen, std::min<Duration>(TimeLeft(), 1s)));
    }
    if (awaited.empty()) break;
    if (Pressure() >= kPressureToCopy) {
      Rare<"log: copied what was not flushed in time">();
      break;
    }
    co_await io::WaitAtMost(context_.runtime, kFlushPoll, asked_);
  }
  co_return {};
}

// The heaviest go first, since they were the nearest to flushing anyway.
void Rounds::AskForFlushes(std::map<DbId, Awaited>& awaited, std::size_t of_all) {
  std::vector<std::pair<std::uint64_t, DbId>> unasked;
  for (const auto& [id, seen] : awaited) {
    if (!seen.asked) unasked.emplace_back(seen.unflushed_bytes, id);
  }
  std::ranges::sort(unasked);
  const double may_wait = std::max(0.0, 1 - Pressure()) * static_cast<double>(of_all);
  for (; static_cast<double>(unasked.size()) > may_wait; unasked.pop_back()) {
    Rare<"log: asked for a flush">();
    awaited.at(unasked.back().second).asked = true;
    context_.owner.WantFlush(unasked.back().second);
  }
}

// From just over 0 as the round begins, to 1 when the log is crowded and the round should be over.
double Rounds::Filled() const {
  const SegmentWriter& segments = context_.segments;
  const double since = static_cast<double>(segments.WeightAfter(round_->boundary) + 1) /
                       static_cast<double>(LimitBytes() + 1);
  return std::max(since, segments.fullness() - 0.5) / (SegmentWriter::kCrowdedShare - 0.5);
}

// From 0 as the round begins, to kPressureToCopy when the log is near its limit or time is up.
double Rounds::Pressure() const {
  return std::max(kPressureToCopy * Filled() / kFilledToCopy,
                  ToSeconds(context_.runtime.Now() - round_->began) / ToSeconds(kAskingTime));
}

Duration Rounds::TimeLeft() const {
  const Uptime now = context_.runtime.Now();
  const double filled = Filled();
  const Duration until_full =
      Scale(1s, std::min(ToSeconds(now - round_->began + 1ms) * (1 - filled) / filled,
                         ToSeconds(kUnhurried)));
  const Uptime due =
      std::min(round_->due.value_or(now + kUnhurried), wanted_by_.value_or(Uptime::max()));
  return std::max(std::min(due - now, until_full), Duration::zero());
}

bool Rounds::Late() const {
  const auto passed = [this](std::optional<Uptime> due) {
    return due && context_.runtime.Now() - *due > kMostLateness;
  };
  return passed(wanted_by_) || (round_ && passed(round_->due));
}

Task<> Rounds::PressWhileLate() {
  for (;; co_await io::Sleep(context_.runtime, kLatenessPoll)) {
    if (Late()) context_.errands.pace().OnLateJob();
  }
}

Task<Result<>> Rounds::FreeSegments() {
  SegmentWriter& segments = context_.segments;
  const SegmentWriter::Boundary boundary = round_->boundary;
  NEAP_CO_TRY(co_await segments.Disown(boundary));
  for (std::size_t left = segments.CountBefore(boundary); left > 0; --left) {
    const Semaphore::Permit permit = co_await context_.files.Acquire();
    const std::optional<Duration> within = Late() ? std::nullopt : std::optional(TimeLeft() / left);
    NEAP_CO_TRY(co_await segments.FreeOldest(within));
  }
  NEAP_CO_TRY(co_await context_.disk.SyncFolder(kLogFolder));
  for (auto& [id, database] : context_.databases) {
    if (database.stretches().empty()) continue;
    database.ForgetBefore(boundary.segment);
    context_.owner.OnOldestData(id);
  }
  if (std::exchange(context_.has_stray_bytes, false)) context_.owner.OnOldestData(std::nullopt);
  co_return {};
}

}  // namespace neap::log
