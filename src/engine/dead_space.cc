#include "engine/dead_space.h"

#include <algorithm>
#include <utility>

#include "base/rare.h"
#include "engine/lapsed.h"
#include "engine/merge_policy.h"

namespace neap::engine {
namespace {

struct Policy {
  double database_share;  // No slice is looked at unless this much of the database is dead.
  double slice_share;     // A slice is rewritten once this much of it is.
  std::size_t samples;
  Duration delay;  // From a write to the look that follows it.
};

// Files stay under twice the live data, and a rewrite writes 1.5 bytes for each that it frees.
constexpr Policy kUsual{kDeadShareToSearch, kDeadShareToReclaim, 128, 10s};
// When writes are being refused, a little space is worth a lot of work.
constexpr Policy kPressed{0.02, 0.05, 256, 1s};

// Most looks end after this many samples, having found at most two that will ever die. A database
// that is half dead passes that once in five hundred million times.
constexpr std::size_t kGlanceSamples = 40;
constexpr std::size_t kGlanceMortals = 2;

// A database that has been emptied must not take over the pool.
constexpr std::size_t kMostMarked = 4;
constexpr std::size_t kMostSlicesJudged = 2 * kMostMarked;

// When 30% of a run has expired at an even rate, the rest takes under five times the median's age.
constexpr int kPatience = 5;

constexpr Duration kChangeDelay = 250ms;

// Once a flood has overwritten this share of a database, that is cut into so many slices, unless
// they would be too small.
constexpr double kDeadShareToCut = 0.06;
constexpr double kSlicesInFlood = 20;
constexpr std::size_t kMostSlicesPerMemtable = 6;
// In a flood, jobs' outputs come to at most the first share of the live data, unless they and the
// files together are under the second.
constexpr double kOutputShare = 0.22;
constexpr double kRoomShare = 1.75;
// A flood holds the loop for milliseconds at a time, and each sample needs a few turns of it.
constexpr std::size_t kSamplesAtOnceInFlood = 16;
constexpr Duration kFreeingInFlood = 100ms;

// The dead keys that scans meet are charged to the slice where each batch of so many ends.
constexpr std::uint64_t kDeadKeysAtOnce = 128 * kKiB;
constexpr std::size_t kMostSlicesCharged = 256;
// Writing an entry again takes as long as passing so many dead keys, and these bytes as passing
// one.
constexpr std::uint64_t kDeadKeysPerEntry = 4;
constexpr std::uint64_t kBytesPerDeadKey = 32;

bool IsMarked(const LiveSlice& slice) {
  return !slice.gone && (slice.wasteful || slice.runs.back()->wasteful);
}

double ShareDeadBy(const std::vector<Fate>& fates, Expiry time) {
  const auto dead =
      std::ranges::count_if(fates, [&](const Fate& fate) { return fate.dies <= time; });
  return static_cast<double>(dead) / static_cast<double>(std::max<std::size_t>(fates.size(), 1));
}

// When that share will be dead, if it ever will.
Expiry TimeOfShare(std::vector<Fate> fates, double share) {
  if (fates.empty()) return Expiry::max();
  const auto nth =
      fates.begin() + static_cast<std::ptrdiff_t>(share * static_cast<double>(fates.size()));
  std::ranges::nth_element(fates, nth, {}, &Fate::dies);
  return nth->dies;
}

// The more dead bytes a slice has, the more of the dead samples fell in it.
std::vector<SliceRef> WorstFirst(const std::vector<Fate>& dead) {
  std::vector<std::pair<std::size_t, SliceRef>> suspects;
  for (const Fate& fate : dead) {
    if (suspects.empty() || suspects.back().second != fate.slice)
      suspects.emplace_back(0, fate.slice);
    ++suspects.back().first;
  }
  std::ranges::sort(suspects, std::greater(), [](const auto& each) { return each.first; });
  std::vector<SliceRef> slices;
  slices.reserve(suspects.size());
  for (auto& [samples, slice] : suspects) slices.push_back(std::move(slice));
  return slices;
}

}  // namespace

DeadSpace::DeadSpace(Context& context, const Memtables& memtables, Tree& tree, Editor& editor,
                     Drainer& drainer, Flusher& flusher, Orphans& orphans, Tree::Observer marked)
    : context_(context),
      memtables_(memtables),
      tree_(tree),
      editor_(editor),
      drainer_(drainer),
      flusher_(flusher),
      marked_(std::move(marked)),
      sampler_(context, memtables, tree, orphans),
      pace_(context.shared.memory.limits().flush_bytes),
      timer_(context.shared.runtime) {}

// After a power loss every database starts at once.
void DeadSpace::Start() {
  started_ = true;
  pace_.OnFiles(tree_.size_bytes(), context_.shared.runtime.Now());
  if (WorthLooking()) LookWithin(context_.shared.runtime.random().Between(0s, kUsual.delay));
}

void DeadSpace::OnWrite() {
  if (!WorthLooking()) return;
  written_ = context_.shared.runtime.Now();
  LookWithin((Pressed() ? kPressed : kUsual).delay);
}

void DeadSpace::OnRefusal() {
  if (WorthLooking()) LookWithin(kUsual.delay);
}

void DeadSpace::OnDeadKeys(FamilyIndex family, std::string_view key, std::size_t count) {
  uncharged_dead_keys_ += count;
  if (uncharged_dead_keys_ < kDeadKeysAtOnce || !charging_.empty()) return;
  uncharged_dead_keys_ = 0;
  charging_.Spawn(ChargeForDeadKeys(family, std::string(key)));
}

Task<> DeadSpace::ChargeForDeadKeys(FamilyIndex family, std::string key) {
  const Result<Place> place = co_await tree_.Locate(family, key);
  if (!place) co_return;
  const SliceRef slice = place->slice;
  if (slice && (slice->gone || IsMarked(*slice))) co_return;
  std::uint64_t price = memtables_.memory_bytes() / kBytesPerDeadKey;
  for (const RunRef& run : slice ? slice->runs : Runs{}) {
    price +=
        (kDeadKeysPerEntry * run->record().counts.entries) + (run->size_bytes() / kBytesPerDeadKey);
  }
  const FileId oldest = slice ? slice->runs.back()->id() : FileId{};
  if (dead_keys_.size() == kMostSlicesCharged) dead_keys_.clear();
  dead_keys_[oldest] += kDeadKeysAtOnce;
  if (dead_keys_[oldest] < price) co_return;

  dead_keys_.erase(oldest);
  Rare<"engine: scans keep meeting dead keys">();
  if (!co_await flusher_.Flush()) co_return;
  if (!slice || slice->gone || IsMarked(*slice) || slice->reserved() || !HasRoomToMark()) co_return;
  slice->wasteful = true;
  Mark(slice, 0);
}

bool DeadSpace::HasRoomToMark() {
  CountMarks();
  return wasteful_.size() < kMostMarked;
}

void DeadSpace::Mark(const SliceRef& slice, double dead_share) {
  wasteful_.push_back({slice, (1 - dead_share) * static_cast<double>(SizeBytes(slice->runs))});
  CountMarks();
  marked_(slice);
}

void DeadSpace::CountMarks() {
  std::erase_if(wasteful_, [](const Marked& each) { return !IsMarked(*each.slice); });
  double dead_bytes = 0;
  for (const auto& [slice, live_bytes] : wasteful_)
    dead_bytes += std::max(static_cast<double>(SizeBytes(slice->runs)) - live_bytes, 0.0);
  pace_.OnMarked(dead_bytes, context_.shared.runtime.Now());
}

void DeadSpace::OnChange() {
  if (!started_) return;
  pace_.OnFiles(tree_.size_bytes(), context_.shared.runtime.Now());
  CountMarks();
  if (WorthLooking()) {
    LookWithin(kChangeDelay);
  } else {
    dead_bytes_ = 0;
    context_.flood_cut_bytes = UINT64_MAX;
  }
}

bool DeadSpace::Pressed() const {
  const std::uint64_t quota = context_.settings.max_bytes;
  return (quota > 0 && tree_.own_bytes() >= quota) || context_.journal.ShortOfSpace();
}

bool DeadSpace::WorthLooking() const {
  const std::size_t least_bytes = LeastBytesToSearch(context_);
  return started_ && (tree_.size_bytes() >= least_bytes || (tree_.size_bytes() > 0 && Pressed()));
}

void DeadSpace::LookWithin(Duration delay) {
  const Uptime due = context_.shared.runtime.Now() + delay;
  if (timer_.pending() && due_ <= due) return;
  due_ = due;
  timer_.Set(delay, [this] {
    wanted_ = true;
    if (scope_.empty()) scope_.Spawn(LookWhileWanted());
  });
}

void DeadSpace::LookAt(Expiry time, Duration least) {
  if (time == Expiry::max()) return;
  const Expiry now = ToExpiry(context_.Horizon());
  LookWithin(std::max<Duration>(least, std::clamp(time, now, now + std::chrono::days(1)) - now));
}

Task<> DeadSpace::LookWhileWanted() {
  while (std::exchange(wanted_, false) && WorthLooking()) co_await Look();
}

Task<> DeadSpace::Look() {
  LookAt(co_await DropLapsedRuns(context_, tree_, editor_), kChangeDelay);
  const bool pressed = Pressed();
  sampler_.set_foreign_keys_count(pressed);
  // Only slices are sampled and rewritten, so dead bytes in the top must come down to them.
  if (pressed) drainer_.DrainAll();
  const io::Runtime& runtime = context_.shared.runtime;
  sampler_.set_at_once(pace_.Flooded(runtime.Now()) ? kSamplesAtOnceInFlood : 1);
  const Policy& policy = pressed ? kPressed : kUsual;
  std::vector<Fate> fates = co_await sampler_.Draw(AllSlices(), kGlanceSamples);
  const auto mortal = [](const Fate& fate) { return fate.dies < Expiry::max(); };
  if (pressed || std::cmp_greater(std::ranges::count_if(fates, mortal), kGlanceMortals)) {
    fates = co_await sampler_.Draw(AllSlices(), policy.samples);
  }
  const Expiry now = ToExpiry(context_.Horizon());
  const double share = ShareDeadBy(fates, now);
  dead_bytes_ = static_cast<std::uint64_t>(share * static_cast<double>(tree_.size_bytes()));
  const double replaced_share = ShareDeadBy(fates, Expiry::min());
  pace_.OnSample(replaced_share);
  const bool flooded = pace_.Flooded(runtime.Now());
  const bool overwritten = flooded && !pressed && replaced_share >= kDeadShareToCut;
  context_.flood_cut_bytes = flooded ? FloodCutBytes(overwritten) : UINT64_MAX;
  if (overwritten) co_await MarkInFlood(fates);
  if (pace_.Fierce(runtime.Now())) KeepUpWithFlood();
  if (context_.flood_cut_bytes < UINT64_MAX) LookWithin(kUsual.delay);

  // It looks again when more has expired, and soon if enough is dead: the slices' samples may err.
  LookAt(TimeOfShare(fates, policy.slice_share), policy.delay);
  if (share < policy.database_share) co_return;
  if (overwritten && replaced_share >= kDeadShareToSearch && !wasteful_.empty()) co_return;

  const auto drawn = static_cast<double>(fates.size());
  std::erase_if(fates, [now](const Fate& fate) { return fate.dies > now; });
  if (!pressed) SpareWhatWillLapse(fates, now);
  if (static_cast<double>(fates.size()) / drawn < policy.database_share) co_return;
  // A flush drops the runs that ranges cover, with no job, and lets the log go of the deletes.
  if (std::ranges::any_of(fates, &Fate::by_unflushed)) std::ignore = co_await flusher_.Flush();
  co_await MarkWorst(std::move(fates), policy.slice_share);
}

// In a stream of values that expire, a run that is partly dead soon leaves whole, at no cost. It is
// worth waiting for a few times as long as the values have already lain dead, which is no time at
// all if they died together.
void DeadSpace::SpareWhatWillLapse(std::vector<Fate>& dead, Expiry now) const {
  const Expiry median = TimeOfShare(dead, 0.5);
  if (median == Expiry::min() || !written_) return;
  const Duration lain = now - median;
  if (context_.shared.runtime.Now() - *written_ > std::max(lain, kUsual.delay)) return;
  const Expiry soon = ToExpiry(now + std::min(kPatience * lain, context_.settings.interval));
  std::erase_if(dead, [soon](const Fate& fate) {
    return fate.in_oldest && !fate.slice->gone &&
           fate.slice->runs.back()->record().gone_by.value_or(Expiry::max()) <= soon;
  });
}

std::uint64_t DeadSpace::FloodCutBytes(bool overwritten) const {
  const auto part_bytes = static_cast<std::uint64_t>(pace_.live_bytes() / kSlicesInFlood);
  if (!overwritten && tree_.size_bytes() < kLeastSplitInLoad) return UINT64_MAX;
  return std::max(part_bytes, context_.shared.memory.limits().flush_bytes / kMostSlicesPerMemtable);
}

// At the host's easy pace, inputs would wait to be freed in ever greater numbers. And all that is
// written while a slice is being cut has to be cut again.
void DeadSpace::KeepUpWithFlood() {
  files::Errands& errands = context_.shared.store.errands();
  errands.shredder().Hasten(context_.db, kFreeingInFlood);
  const double large_bytes = kLeastPartsToCut * static_cast<double>(context_.flood_cut_bytes);
  const auto being_cut = [large_bytes](const SliceRef& slice) {
    return slice->reserved() && static_cast<double>(SizeBytes(slice->runs)) >= large_bytes;
  };
  if (!wasteful_.empty() || std::ranges::any_of(AllSlices(), being_cut))
    errands.Hurry(context_.db, files::Purpose::kJob);
}

bool DeadSpace::HasRoomForOutput(const LiveSlice& slice) const {
  const auto file_bytes = static_cast<double>(tree_.size_bytes());
  const double live_bytes = pace_.live_bytes();
  double bytes = live_bytes * static_cast<double>(SizeBytes(slice.runs)) / file_bytes;
  for (const Marked& each : wasteful_) bytes += each.live_bytes;
  return wasteful_.empty() ||
         bytes <= std::max(kOutputShare * live_bytes, (kRoomShare * live_bytes) - file_bytes);
}

// Even keys make all slices alike at first. If each waited to be worth its own rewrite, they would
// all come due at once. So the worst go as soon as the database as a whole is dead enough.
Task<> DeadSpace::MarkInFlood(std::vector<Fate> fates) {
  const auto cut_bytes = static_cast<double>(context_.flood_cut_bytes);
  const bool due = ShareDeadBy(fates, Expiry::min()) >= kDeadShareToSearch || pace_.Pressure() > 0;
  std::erase_if(fates, [](const Fate& fate) { return fate.dies > Expiry::min(); });

  std::size_t judged = 0;
  for (const SliceRef& slice : WorstFirst(fates)) {
    if (!HasRoomToMark() || judged == kMostSlicesJudged) break;
    if (slice->gone || IsMarked(*slice) || slice->reserved()) continue;
    const double parts = static_cast<double>(SizeBytes(slice->runs)) / cut_bytes;
    // A cut would keep runs that expire from leaving by themselves.
    if ((!due && (parts < kLeastPartsToCut || GoneBy(slice->runs))) || !HasRoomForOutput(*slice) ||
        !EndsBeforeDeadline(context_, slice->state, SizeBytes(slice->runs))) {
      continue;
    }
    ++judged;
    const FileId judged_file = slice->runs.back()->id();
    const std::vector<Fate> own = co_await sampler_.Draw({slice}, kUsual.samples);
    if (slice->gone || slice->runs.back()->id() != judged_file || slice->reserved()) continue;
    const double share = ShareDeadBy(own, Expiry::min());
    const bool large = share >= kDeadShareToCut && (1 - share) * parts >= kLeastPartsToCut;
    if (!large && (!due || share < kDeadShareToSearch)) continue;
    if (large) Rare<"engine: a slice was cut for a flood of overwrites">();
    slice->wasteful = true;
    Mark(slice, share);
  }
}

Task<> DeadSpace::MarkWorst(std::vector<Fate> fates, double least_share) {
  std::size_t judged = 0;
  for (const SliceRef& slice : WorstFirst(fates)) {
    if (!HasRoomToMark() || judged == kMostSlicesJudged) break;
    if (slice->gone || IsMarked(*slice) || slice->reserved()) continue;
    ++judged;
    const FileId judged_file = slice->runs.back()->id();
    std::vector<Fate> own = co_await sampler_.Draw({slice}, kUsual.samples);
    const Expiry now = ToExpiry(context_.Horizon());
    const double share = ShareDeadBy(own, now);
    if (slice->gone || share < least_share) continue;
    const RunRef oldest = slice->runs.back();
    if (oldest->id() != judged_file || oldest->reserved) continue;
    Rare<"engine: a slice is mostly dead">();
    for (Fate& fate : own) fate.dies = fate.in_oldest ? fate.dies : Expiry::max();
    // Rewriting it all would tie new values to old ones, and so never let a run expire whole.
    const bool alone = oldest->size_bytes() < SizeBytes(slice->runs) * 3 / 4 &&
                       ShareDeadBy(own, now) >= share * 3 / 4;
    (alone ? oldest->wasteful : slice->wasteful) = true;
    Mark(slice, share);
  }
}

std::vector<SliceRef> DeadSpace::AllSlices() const {
  std::vector<SliceRef> slices;
  for (FamilyIndex family = 0; family < tree_.families(); ++family) {
    slices.insert(slices.end(), tree_.slices(family).begin(), tree_.slices(family).end());
  }
  return slices;
}

}  // namespace neap::engine
