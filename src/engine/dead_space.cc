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

// Writers are slowed between these shares of deleted and overwritten bytes, which leaves room for a
// sample's error before a half. But only if the files have grown: a mass delete is no cause.
constexpr double kSlowAtShare = 0.36;
constexpr double kSlowestAtShare = 0.44;
constexpr std::uint64_t kGrowthShare = 16;
constexpr std::uint64_t kLeastGrowthMemtables = 2;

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

}  // namespace

DeadSpace::DeadSpace(const Context& context, const Memtables& memtables, Tree& tree, Editor& editor,
                     Drainer& drainer, Flusher& flusher, Orphans& orphans, Tree::Observer marked)
    : context_(context),
      tree_(tree),
      editor_(editor),
      drainer_(drainer),
      flusher_(flusher),
      marked_(std::move(marked)),
      sampler_(context, memtables, tree, orphans),
      timer_(context.shared.runtime) {}

// After a power loss every database starts at once.
void DeadSpace::Start() {
  started_ = true;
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

void DeadSpace::OnChange() {
  if (WorthLooking()) {
    LookWithin(kChangeDelay);
  } else {
    dead_bytes_ = 0;
    replaced_share_ = 0;
  }
}

double DeadSpace::Pressure() const {
  if (replaced_share_ <= kSlowAtShare || tree_.size_bytes() <= least_bytes_ ||
      std::ranges::none_of(wasteful_, [](const SliceRef& slice) { return IsMarked(*slice); })) {
    return 0;
  }
  const std::uint64_t step =
      std::max(least_bytes_ / kGrowthShare,
               kLeastGrowthMemtables * context_.shared.memory.limits().flush_bytes);
  return std::min(
      (replaced_share_ - kSlowAtShare) / (kSlowestAtShare - kSlowAtShare),
      (static_cast<double>(tree_.size_bytes() - least_bytes_) / static_cast<double>(step)) - 1);
}

bool DeadSpace::Pressed() const {
  const std::uint64_t quota = context_.settings.max_bytes;
  return (quota > 0 && tree_.size_bytes() >= quota) || context_.journal.ShortOfSpace();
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
  // Only slices are sampled and rewritten, so dead bytes in the top must come down to them.
  if (pressed) drainer_.DrainAll();
  const Policy& policy = pressed ? kPressed : kUsual;
  std::vector<Fate> fates = co_await sampler_.Draw(AllSlices(), kGlanceSamples);
  const auto mortal = [](const Fate& fate) { return fate.dies < Expiry::max(); };
  if (pressed || std::cmp_greater(std::ranges::count_if(fates, mortal), kGlanceMortals)) {
    fates = co_await sampler_.Draw(AllSlices(), policy.samples);
  }
  const Expiry now = ToExpiry(context_.Horizon());
  const double share = ShareDeadBy(fates, now);
  dead_bytes_ = static_cast<std::uint64_t>(share * static_cast<double>(tree_.size_bytes()));
  replaced_share_ = ShareDeadBy(fates, Expiry::min());
  if (replaced_share_ < kDeadShareToSearch || tree_.size_bytes() < least_bytes_) {
    least_bytes_ = tree_.size_bytes();
  }

  // It looks again when more has expired, and soon if enough is dead: the slices' samples may err.
  LookAt(TimeOfShare(fates, policy.slice_share), policy.delay);
  if (share < policy.database_share) co_return;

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

// The more dead bytes a slice has, the more of the dead samples fell in it.
Task<> DeadSpace::MarkWorst(std::vector<Fate> fates, double least_share) {
  std::vector<std::pair<std::size_t, SliceRef>> suspects;
  for (const Fate& fate : fates) {
    if (suspects.empty() || suspects.back().second != fate.slice)
      suspects.emplace_back(0, fate.slice);
    ++suspects.back().first;
  }
  std::ranges::sort(suspects, std::greater(), [](const auto& each) { return each.first; });

  std::size_t judged = 0;
  for (const auto& [samples, slice] : suspects) {
    std::erase_if(wasteful_, [](const SliceRef& each) { return !IsMarked(*each); });
    if (wasteful_.size() == kMostMarked || judged == kMostSlicesJudged) break;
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
    wasteful_.push_back(slice);
    marked_(slice);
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
