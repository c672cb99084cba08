#include "engine/flusher.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <memory>
#include <utility>

#include "base/rare.h"
#include "io/crunch.h"
#include "schedule/backoff.h"

namespace neap::engine {
namespace {

// Shares of the interval. A write is flushed at a random age between the first two, in good time
// for the log to free its segment at a quarter. Writes already older than that, after a restart,
// are spread over the third.
constexpr double kLeastAge = 0.10;
constexpr double kGreatestAge = 0.20;
constexpr double kOverdueSpread = 0.025;

// Clearing a family frees its files at the next flush. The wait lets a burst of them share it.
constexpr Duration kClearDelay = 100ms;

// A slice's part of a flush is small below this, or below a quarter of a very small memtable. If
// enough small parts to fill half a memtable are written at once, they share one run in the top.
constexpr std::size_t kSmallPartBytes = 512 * kKiB;
constexpr std::size_t kManyWhenPressed = 4;

}  // namespace

Flusher::Flusher(const Context& context, Memtables& memtables, Tree& tree, Editor& editor,
                 Drainer& drainer)
    : context_(context),
      memtables_(memtables),
      tree_(tree),
      editor_(editor),
      drainer_(drainer),
      account_(context.shared.memory, [this] { Request(); }),
      timer_(context.shared.runtime) {}

void Flusher::Start() {
  started_ = true;
  if (wanted_) Request();
  OnMemory();
}

void Flusher::OnMemory() {
  const Memtable& active = *memtables_.active();
  account_.Set(active.memory_bytes(), memtables_.memory_bytes() - active.memory_bytes());
  if (!started_ || active.empty()) return;
  if (active.clears_family() && !std::exchange(hurried_, true)) {
    timer_.Set(kClearDelay, [this] { Request(); });
  } else if (!timer_.pending() && !wanted_) {
    SetAgeTimer();
  }
}

double Flusher::Backlog() const {
  const auto full_bytes = static_cast<double>(context_.shared.memory.limits().flush_bytes);
  if (bytes_per_s_ == 0) return 0;
  const auto active_bytes = static_cast<double>(memtables_.active()->memory_bytes());
  const double frozen_bytes = static_cast<double>(account_.bytes()) - active_bytes;
  if (frozen_bytes <= 0) return active_bytes / full_bytes;
  const double done_bytes = bytes_per_s_ * ToSeconds(context_.shared.runtime.Now() - began_);
  return (active_bytes + std::max(frozen_bytes - done_bytes, 0.0)) / full_bytes;
}

void Flusher::OnSettings() {
  if (started_ && !hurried_ && !memtables_.active()->empty()) SetAgeTimer();
}

void Flusher::SetAgeTimer() {
  const Instant oldest = memtables_.active()->oldest_time();
  if (oldest < context_.settings.purge_before) return Request();
  Random& random = context_.shared.runtime.random();
  const Duration interval = context_.settings.interval;
  const Duration age = random.Between(Scale(interval, kLeastAge), Scale(interval, kGreatestAge));
  timer_.Set(std::max(oldest + age - context_.journal.Now(),
                      random.Between({}, Scale(interval, kOverdueSpread))),
             [this] { Request(); });
}

void Flusher::Request() {
  wanted_ = true;
  if (started_ && scope_.empty()) scope_.Spawn(FlushWhileWanted());
}

Task<Result<>> Flusher::Flush() {
  Request();
  return flush_waiters_.emplace_back().Get();
}

Task<Result<Snapshot>> Flusher::TakeSnapshot() {
  Request();
  return snapshot_waiters_.emplace_back().Get();
}

Task<Result<Snapshot>> Flusher::TakeSnapshotAfter(Editor::Step first) {
  const Promise<Result<Snapshot>> snapshot;
  Editor::Step both = [this, first, snapshot] { return StepAfter(first, snapshot); };
  NEAP_CO_TRY(co_await editor_.Run(std::move(both)));
  co_return co_await snapshot.Get();
}

Task<Result<>> Flusher::StepAfter(Editor::Step first, Promise<Result<Snapshot>> snapshot) {
  NEAP_CO_TRY(co_await first());
  snapshot_waiters_.push_back(std::move(snapshot));
  const Result<> flushed = co_await Step();
  if (!flushed) Request();
  co_return flushed;
}

Task<> Flusher::FlushWhileWanted() {
  io::Runtime& runtime = context_.shared.runtime;
  auto backoff = schedule::Backoff::Urgent(context_.settings.identity, runtime.random().Next());
  while (wanted_) {
    const Result<> flushed = co_await editor_.Run([this] { return Step(); });
    if (flushed) {
      failure_.clear();
      continue;
    }
    Rare<"engine: flush failed">();
    ++context_.shared.counters.flush_failures;
    if (std::exchange(failure_, flushed.error().message).empty()) {
      spdlog::warn("database {:016x}: a flush failed and will be retried: {}",
                   static_cast<std::uint64_t>(context_.db), failure_);
    }
    wanted_ = true;
    co_await io::Sleep(runtime, backoff.Next());
  }
}

Task<Result<>> Flusher::Step() {
  while (memtables_.behind()) co_await memtables_.CaughtUp();
  wanted_ = hurried_ = false;
  timer_.Clear();
  const auto flush_waiters = std::exchange(flush_waiters_, {});
  const auto snapshot_waiters = std::exchange(snapshot_waiters_, {});

  Result<> flushed;
  const LogIndex through = context_.journal.last().index;
  if (through > context_.manifest.flushed_index) {
    memtables_.Freeze();
    OnMemory();
    began_ = context_.shared.runtime.Now();
    const std::size_t bytes = memtables_.memory_bytes();
    flushed = co_await Write(through);
    if (flushed && bytes >= context_.shared.memory.limits().flush_bytes) {
      const double rate =
          static_cast<double>(bytes) / ToSeconds(context_.shared.runtime.Now() - began_ + 1us);
      bytes_per_s_ = bytes_per_s_ == 0 ? rate : (bytes_per_s_ + rate) / 2;
    }
    if (!flushed) co_await Thaw();
    OnMemory();
  }
  for (const auto& waiter : flush_waiters) waiter.Set(flushed);
  for (const auto& waiter : snapshot_waiters) waiter.Set(flushed.map([this] { return Capture(); }));
  co_return flushed;
}

Task<> Flusher::Thaw() {
  io::Runtime& runtime = context_.shared.runtime;
  std::shared_ptr<Memtable> spare = co_await memtables_.Thaw([&] { return io::Yield(runtime); });
  const std::size_t bytes = spare->memory_bytes();
  io::Discard(runtime, bytes / 8, std::move(spare));
}

Task<Result<>> Flusher::Write(LogIndex through) {
  std::shared_ptr<Memtable> flushed = memtables_.frozen();
  std::vector<std::shared_ptr<const Excerpt>> sorted(tree_.families());
  const auto part = [&sorted](const Place& place) {
    const std::shared_ptr<const Excerpt>& all = sorted[place.slice->family];
    return all ? all->Within(place.bounds) : Excerpt{};
  };
  std::vector<std::size_t> left_in_top(tree_.families());
  {
    // After a failure, which may have been a damaged run, the flush does without folding. So it
    // does while ceded slots are waiting for it.
    Intake intake(context_, tree_,
                  {.fold = failure_.empty() && !context_.manifest.cession,
                   .oldest_write = flushed->oldest_time(),
                   .flushed_index = through,
                   .through = std::min(flushed->newest_time(), context_.LogHorizon()),
                   .part = part});
    for (FamilyIndex family = 0; family < tree_.families(); ++family) {
      if (flushed->keys(family) == nullptr) continue;
      sorted[family] = co_await Sort(family);
      NEAP_CO_LET(left_in_top[family], co_await Distribute(family, sorted[family], intake));
    }
    NEAP_CO_TRY(co_await intake.Commit());
  }
  for (FamilyIndex family = 0; family < tree_.families(); ++family) {
    drainer_.Owe(family, left_in_top[family]);
  }
  drainer_.Wake();
  ++context_.shared.counters.flushes;
  // Freeing a few hundred thousand writes would hold up the loop.
  const std::size_t bytes = flushed->memory_bytes();
  io::Discard(context_.shared.runtime, bytes / 8, std::pair(std::move(flushed), std::move(sorted)));
  co_return {};
}

Task<std::shared_ptr<const Excerpt>> Flusher::Sort(FamilyIndex family) {
  // Sorting fewer keys than this is quicker than handing them to another thread.
  constexpr std::size_t kInlineKeys = 256;
  const FamilyKeys* keys = memtables_.frozen()->keys(family);
  const auto sort = [owner = memtables_.frozen(), keys] { return keys->Sorted(owner); };
  const auto all =
      std::make_shared<Excerpt>(keys->keys() + keys->ranges() < kInlineKeys
                                    ? sort()
                                    : co_await io::Offload(context_.shared.runtime, sort));
  co_return all;
}

Task<Result<std::size_t>> Flusher::Distribute(FamilyIndex family,
                                              std::shared_ptr<const Excerpt> all, Intake& intake) {
  // Copying a part of fewer keys than this is quicker than handing it to another thread.
  constexpr std::size_t kInlineKeys = 8192;
  io::Runtime& runtime = context_.shared.runtime;
  const std::size_t flush_bytes = context_.shared.memory.limits().flush_bytes;
  const std::size_t small_bytes = std::min(kSmallPartBytes, flush_bytes / 4);

  bool use_top = drainer_.HasRoom(family);
  std::vector<std::pair<SliceRef, Excerpt>> small;
  std::size_t parts = 0;
  for (std::optional<std::string> key = all->FirstKeyFrom(""); key;) {
    if (++parts % 64 == 0) co_await io::Yield(runtime);
    co_await tree_.OpenAheadAfter(family, parts);
    NEAP_CO_LET(const Place place, co_await tree_.Locate(family, *key));
    key = place.bounds.end ? all->FirstKeyFrom(*place.bounds.end) : std::nullopt;
    const auto cut = [all, bounds = place.bounds] { return all->Within(bounds); };
    Excerpt part =
        all->CountWithin(place.bounds) < kInlineKeys ? cut() : co_await io::Offload(runtime, cut);
    if (!place.slice) {
      intake.AddFirst(family, std::move(part));
      break;
    }
    const LiveSlice& slice = *place.slice;
    const SliceRef next = tree_.After(slice);
    use_top = use_top && !IsBlind(slice) && !(next && IsBlind(*next));
    ForgetTaken(part, slice, ToExpiry(context_.Horizon()));
    if (part.empty()) continue;
    if (part.deleted.empty() && !part.Holds(small_bytes)) {
      small.emplace_back(place.slice, std::move(part));
    } else {
      NEAP_CO_TRY(co_await intake.Add(place.slice, std::move(part)));
    }
  }

  const bool many =
      small.size() * small_bytes >= flush_bytes / 2 ||
      ((context_.Pressed() || context_.manifest.cession) && small.size() >= kManyWhenPressed);
  if (!use_top || !many) {
    for (auto& [slice, part] : small) NEAP_CO_TRY(co_await intake.Add(slice, std::move(part)));
    co_return 0;
  }
  Excerpt top{.owner = all->owner};
  for (const auto& [slice, part] : small) {
    top.items.insert(top.items.end(), part.items.begin(), part.items.end());
  }
  intake.AddTop(family, std::move(top));
  co_return small.size();
}

Snapshot Flusher::Capture() const {
  Snapshot snapshot{.manifest = context_.manifest};
  for (FamilyIndex family = 0; family < tree_.families(); ++family) {
    for (const LiveTopRun& top : tree_.top(family)) snapshot.files.push_back(top.run->file());
    for (const SliceRef& slice : tree_.slices(family)) {
      for (const RunRef& run : slice->runs) snapshot.files.push_back(run->file());
    }
  }
  std::erase(snapshot.files, nullptr);
  return snapshot;
}

}  // namespace neap::engine
