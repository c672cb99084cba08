#include "engine/flusher.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <memory>
#include <utility>

#include "base/rare.h"
#include "engine/merge_policy.h"
#include "engine/stacking.h"
#include "engine/writes.h"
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

// Jobs that commit nothing for this long are waiting for the pool, not for the manifest.
constexpr Duration kJobPatience = 1s;
constexpr Duration kJobPoll = 20ms;

// A flush smaller than this share of a slice is no sign of a load, and begins no slice.
constexpr std::uint64_t kFlushesToFillSlice = 64;

void ForgetIn(Excerpt& excerpt, const RunFile& run, LogIndex index) {
  const table::Summary& summary = run.summary();
  if (summary.counts.entries > 0) excerpt.ForgetItems(index, summary.first_key, summary.last_key);
  excerpt.ForgetRanges(index);
}

// Keys that come in order would be merged in their slice and then split off it, so written three
// times. Once the slice is large enough never to be joined again, they begin the next one instead.
bool BeginsSlice(const Excerpt& excerpt, const LiveSlice& slice, std::uint64_t slice_bytes) {
  if (excerpt.items.empty() || !excerpt.deleted.empty() || slice.reservation ||
      SizeBytes(slice.runs) <= slice_bytes / 2) {
    return false;
  }
  const std::string_view first = EntryOf(excerpt.items.front().write).key;
  const auto ends_before = [first](const auto& run) { return run->summary().last_key < first; };
  if (!std::ranges::all_of(slice.runs, ends_before)) return false;
  std::uint64_t bytes = 0;
  return std::ranges::any_of(excerpt.items, [&](const Excerpt::Item& item) {
    bytes += item.write.size();
    return bytes >= slice_bytes / kFlushesToFillSlice;
  });
}

}  // namespace

void ForgetRewritten(Excerpt& excerpt, const Stack& slice) {
  if (slice.ahead_index > 0) ForgetIn(excerpt, *slice.runs.back(), slice.ahead_index);
}

Flusher::Flusher(const Context& context, Memtables& memtables, Tree& tree,
                 std::function<bool()> jobs_behind)
    : context_(context),
      memtables_(memtables),
      tree_(tree),
      jobs_behind_(std::move(jobs_behind)),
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

Task<> Flusher::FlushWhileWanted() {
  io::Runtime& runtime = context_.shared.runtime;
  auto backoff = schedule::Backoff::Urgent(context_.settings.identity, runtime.random().Next());
  while (wanted_) {
    co_await LetJobsCatchUp();
    const Result<> flushed = co_await FlushLocked();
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

// No job begins or ends during a flush. So that one flush after another cannot make rewrites late,
// jobs that are behind get as much time as the last flush took, for as long as they make use of it.
Task<> Flusher::LetJobsCatchUp() {
  io::Runtime& runtime = context_.shared.runtime;
  std::uint64_t edits = context_.manifest.edits;
  Uptime progressed = runtime.Now();
  while (runtime.Now() < std::min(jobs_turn_until_, progressed + kJobPatience) && jobs_behind_()) {
    Rare<"engine: flush waited for jobs">();
    co_await io::Sleep(runtime, kJobPoll);
    if (std::exchange(edits, context_.manifest.edits) < context_.manifest.edits) {
      progressed = runtime.Now();
    }
  }
}

Task<Result<>> Flusher::FlushLocked() {
  const Semaphore::Permit lock = co_await context_.journal.LockManifest();
  wanted_ = hurried_ = false;
  timer_.Clear();
  const auto flush_waiters = std::exchange(flush_waiters_, {});
  const auto snapshot_waiters = std::exchange(snapshot_waiters_, {});

  Result<> flushed;
  const LogIndex through = context_.journal.last().index;
  if (through > context_.manifest.flushed_index) {
    memtables_.Freeze();
    OnMemory();
    const Uptime began = context_.shared.runtime.Now();
    flushed = co_await Write(through);
    const Uptime ended = context_.shared.runtime.Now();
    jobs_turn_until_ = ended + (ended - began);
    if (!flushed) memtables_.Thaw();
    OnMemory();
  }
  for (const auto& waiter : flush_waiters) waiter.Set(flushed);
  for (const auto& waiter : snapshot_waiters) waiter.Set(flushed.map([this] { return Capture(); }));
  co_return flushed;
}

Task<Result<>> Flusher::Write(LogIndex through) {
  std::vector<Change> changes;
  std::vector<Task<Result<>>> tasks;
  for (FamilyIndex family = 0; family < tree_.families(); ++family) {
    NEAP_CO_TRY(co_await Distribute(family, tasks, changes));
  }
  NEAP_CO_TRY(co_await WriteAndShip(std::move(tasks), changes));
  std::shared_ptr<Memtable> flushed = memtables_.frozen();
  NEAP_CO_TRY(co_await tree_.Commit(std::move(changes), {.flushed_index = through}));
  ++context_.shared.counters.flushes;
  // Freeing a few hundred thousand writes would hold up the loop.
  if (flushed->memory_bytes() > kMiB) {
    context_.shared.runtime.Compute([last = std::move(flushed)]() mutable { last.reset(); }, [] {});
  }
  co_return {};
}

// The backups copy one group's files while the next is being written. The commit ships the last.
Task<Result<>> Flusher::WriteAndShip(std::vector<Task<Result<>>> tasks,
                                     const std::vector<Change>& changes) {
  constexpr std::size_t kGroupSlices = 256;
  const auto ship = [](Journal& journal, std::vector<FileInfo> files) -> Task<Result<>> {
    if (!files.empty()) co_await journal.Ship(std::move(files));
    co_return {};
  };
  std::size_t shipped = 0;
  for (std::span rest = tasks; !rest.empty();) {
    const std::span group = rest.first(std::min(kGroupSlices, rest.size()));
    rest = rest.subspan(group.size());
    std::vector<FileInfo> files;
    for (; shipped < changes.size(); ++shipped) {
      const Runs& runs = changes[shipped].after.back().runs;
      if (!runs.empty()) files.push_back(runs.front()->record().file);
    }
    std::vector<Task<Result<>>> both;
    both.push_back(RunSideBySide(group));
    both.push_back(ship(context_.journal, std::move(files)));
    NEAP_CO_TRY(co_await AllSucceed(std::move(both)));
  }
  co_return {};
}

Task<Result<>> Flusher::Distribute(FamilyIndex family, std::vector<Task<Result<>>>& tasks,
                                   std::vector<Change>& changes) {
  // Sorting fewer keys than this is quicker than handing them to another thread.
  constexpr std::size_t kInlineKeys = 256;
  // And so is copying a slice's part of fewer than this.
  constexpr std::size_t kInlineCopiedKeys = 8192;

  const FamilyKeys* keys = memtables_.frozen()->keys(family);
  if (keys == nullptr) co_return {};
  const auto sort = [owner = memtables_.frozen(), keys] { return keys->Sorted(); };
  io::Runtime& runtime = context_.shared.runtime;
  const auto all = std::make_shared<Excerpt>(
      keys->keys() < kInlineKeys ? sort() : co_await io::Offload(runtime, sort));
  all->owner = memtables_.frozen();

  for (std::optional<std::string> key = all->FirstKeyFrom(""); key;) {
    NEAP_CO_LET(Place place, co_await tree_.Locate(family, *key));
    key = place.bounds.end ? all->FirstKeyFrom(*place.bounds.end) : std::nullopt;
    const auto cut = [all, bounds = place.bounds] { return all->Within(bounds); };
    Excerpt part = keys->keys() < kInlineCopiedKeys ? cut() : co_await io::Offload(runtime, cut);
    tasks.push_back(place.slice && BeginsSlice(part, *place.slice, context_.settings.slice_bytes)
                        ? AddSlice(std::move(place.slice), std::move(part), changes)
                        : FlushSlice(family, std::move(place), std::move(part), changes));
    if (tasks.size() % 64 == 0) co_await io::Yield(runtime);
  }
  co_return {};
}

Task<Result<>> Flusher::FlushSlice(FamilyIndex family, Place place, Excerpt excerpt,
                                   std::vector<Change>& changes) {
  Change change{.family = family};
  Stack stack{.state = schedule::FirstSlice(memtables_.frozen()->oldest_time())};
  Runs folded;
  if (place.slice) {
    LiveSlice& slice = *place.slice;
    change.before = {place.slice};
    stack = static_cast<const Stack&>(slice);
    ForgetRewritten(excerpt, slice);
    NEAP_CO_TRY(co_await StoreReserved(slice, stack.runs, excerpt));
    const auto reserved = std::count_if(stack.runs.begin(), stack.runs.end(),
                                        [&](const auto& run) { return slice.Reserves(*run); });
    DropCovered(stack.runs, excerpt.DeletedRanges(), reserved);

    // After a failure, which may have been a damaged run, the flush does without folding.
    if (!excerpt.empty() && failure_.empty()) {
      const auto end =
          stack.runs.begin() + static_cast<std::ptrdiff_t>(RunsToFold(
                                   slice.FreeSizes(stack.runs), context_.settings.slice_bytes));
      folded.assign(stack.runs.begin(), end);
      stack.runs.erase(stack.runs.begin(), end);
    }
  }
  NEAP_CO_LET(stack.runs, co_await StackRun(context_, {std::move(excerpt), std::move(folded)},
                                            std::move(stack.runs), stack.state.purged_through));
  if (place.slice && stack.runs == place.slice->runs) co_return {};
  change.after.push_back(std::move(stack));
  changes.push_back(std::move(change));
  co_return {};
}

Task<Result<>> Flusher::AddSlice(SliceRef previous, Excerpt excerpt, std::vector<Change>& changes) {
  // It is scheduled like the output of the split that it saves.
  const FamilyIndex family = previous->family;
  const Instant fresh =
      std::max(memtables_.frozen()->oldest_time(), previous->state.purged_through);
  const schedule::SliceState state =
      SteeringOf(context_, family)
          .Rewritten({&previous->state, 1}, fresh, schedule::Cause::kWrites, {});
  NEAP_CO_LET(Runs runs,
              co_await StackRun(context_, {std::move(excerpt)}, {}, state.purged_through));
  if (runs.empty()) co_return {};

  Rare<"engine: a flush began a slice">();
  std::vector<std::uint32_t> taken;
  for (const SliceRef& slice : tree_.slices(family)) taken.push_back(slice->state.number);
  for (const Change& change : changes) {
    if (change.family == family) taken.push_back(change.after.back().state.number);
  }
  Stack added{schedule::SplitOff(state, 1, taken).front(), std::move(runs)};
  changes.push_back({family, {previous}, {static_cast<const Stack&>(*previous), std::move(added)}});
  co_return {};
}

// A rewrite in the pool took the slice's earlier unflushed writes as a run in memory. They must be
// flushed in case it fails, yet leave with its other inputs if it succeeds. So that very run goes
// on the stack, reserved like them.
Task<Result<>> Flusher::StoreReserved(LiveSlice& slice, Runs& runs, Excerpt& excerpt) {
  if (!slice.reservation || slice.reservation->unflushed.empty()) co_return {};
  const LogIndex index = slice.reservation->index;
  if (index <= context_.manifest.flushed_index) co_return {};
  Rare<"engine: flush during a rewrite">();
  NEAP_CO_LET(auto run, co_await StoreRun(context_, slice.reservation->unflushed,
                                          slice.state.purged_through));
  if (slice.reservation) slice.reservation->runs.insert(run->id());
  ForgetIn(excerpt, *run, index);
  runs.insert(runs.begin(), std::move(run));
  co_return {};
}

Snapshot Flusher::Capture() const {
  Snapshot snapshot{.manifest = context_.manifest};
  for (FamilyIndex family = 0; family < tree_.families(); ++family) {
    for (const SliceRef& slice : tree_.slices(family)) {
      for (const auto& run : slice->runs) {
        if (run->file()) snapshot.files.push_back(run->file());
      }
    }
  }
  return snapshot;
}

}  // namespace neap::engine
