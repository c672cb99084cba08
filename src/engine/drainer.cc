#include "engine/drainer.h"

#include <algorithm>
#include <utility>

#include "base/rare.h"
#include "engine/old_top.h"
#include "schedule/backoff.h"

namespace neap::engine {
namespace {

// A step writes about this many files, however many slices there are, as far as the height allows.
constexpr std::size_t kSlicesPerStep = 128;
// A read asks half of the top's runs on average. With fewer, the top would not repay its cost.
constexpr std::size_t kLeastHeight = 8;
constexpr std::size_t kMostHeight = 48;
// Only steps that keep failing let it get this far.
constexpr std::size_t kFullHeight = 2 * kMostHeight;

Duration GreatestAge(const Context& context) {
  return Scale(context.settings.interval,
               context.Pressed() ? kGreatestTopAgeWhenPressed : kGreatestTopAge);
}

}  // namespace

Drainer::Drainer(const Context& context, Tree& tree, Editor& editor)
    : context_(context),
      tree_(tree),
      editor_(editor),
      owed_(tree.families()),
      timer_(context.shared.runtime) {}

bool Drainer::HasRoom(FamilyIndex family) const { return tree_.top(family).size() < kFullHeight; }

// Each slice's turn then comes round once in `height` flushes.
void Drainer::Owe(FamilyIndex family, std::size_t slices) {
  const std::size_t height = std::clamp(slices / kSlicesPerStep, kLeastHeight, kMostHeight);
  owed_[family] += (slices + height - 1) / height;
}

void Drainer::Wake() {
  for (FamilyIndex family = 0; family < tree_.families(); ++family) {
    wanted_ = wanted_ || !tree_.top(family).empty();
  }
  if (wanted_ && scope_.empty()) scope_.Spawn(DrainWhileWanted());
}

void Drainer::DrainAll() {
  for (FamilyIndex family = 0; family < tree_.families(); ++family) {
    for (const LiveTopRun& run : tree_.top(family)) aged_ = std::max(aged_, run.floor);
  }
  Wake();
}

bool Drainer::Overdue(const LiveTopRun& run, std::size_t height) const {
  const Settings& settings = context_.settings;
  return height > kMostHeight || run.floor < settings.purge_before || run.floor <= aged_ ||
         run.floor + GreatestAge(context_) <= context_.journal.Now();
}

bool Drainer::AnyOverdue() const {
  for (FamilyIndex family = 0; family < tree_.families(); ++family) {
    const Top& top = tree_.top(family);
    if (!top.empty() && Overdue(top.back(), top.size())) return true;
  }
  return false;
}

// By this host's clock at the latest, should the database's time stand still.
void Drainer::SetAgeTimer() {
  timer_.Clear();
  Instant oldest = Instant::max();
  for (FamilyIndex family = 0; family < tree_.families(); ++family) {
    if (!tree_.top(family).empty()) oldest = std::min(oldest, tree_.top(family).back().floor);
  }
  if (oldest == Instant::max()) return;
  const Duration age = GreatestAge(context_);
  timer_.Set(oldest + age - context_.journal.Now(), [this, oldest] {
    aged_ = std::max(aged_, oldest);
    Wake();
  });
}

Task<> Drainer::DrainWhileWanted() {
  io::Runtime& runtime = context_.shared.runtime;
  auto backoff = schedule::Backoff::Urgent(context_.settings.identity, runtime.random().Next());
  while (wanted_ || AnyOverdue()) {
    const Result<> drained = co_await editor_.Run([this] { return Step(); });
    failure_ = drained ? "" : drained.error().message;
    if (drained) continue;
    Rare<"engine: draining the top failed">();
    co_await io::Sleep(runtime, backoff.Next());
  }
  SetAgeTimer();
}

Task<Result<>> Drainer::Step() {
  wanted_ = false;
  Intake intake(context_, tree_, {.fold = failure_.empty()});
  for (FamilyIndex family = 0; family < tree_.families(); ++family) {
    NEAP_CO_TRY(co_await Drain(family, intake));
  }
  co_return co_await intake.Commit();
}

Task<Result<>> Drainer::Drain(FamilyIndex family, Intake& intake) {
  const Top& top = tree_.top(family);
  if (context_.Pressed()) owed_[family] = 0;
  const std::size_t owed = std::exchange(owed_[family], 0);
  std::map<std::uint32_t, SliceRef> chosen;
  std::size_t height = top.size();
  for (; height > 0; --height) {
    // Bringing down the newest run alone would save no file.
    std::size_t most = height > 1 ? owed : 0;
    if (Overdue(top[height - 1], height)) most = std::max(owed, kSlicesPerStep);
    NEAP_CO_LET(const bool all, co_await Choose(family, top[height - 1], most, chosen));
    if (!all) break;
  }
  for (const auto& [position, slice] : chosen) NEAP_CO_TRY(co_await intake.Add(slice));
  if (height < top.size()) intake.RetireTop(family, top.size() - height);
  co_return {};
}

// It skips through the run and the slices in turn, so it costs no more than the fewer of them.
Task<Result<bool>> Drainer::Choose(FamilyIndex family, const LiveTopRun& top, std::size_t most,
                                   std::map<std::uint32_t, SliceRef>& chosen) {
  const std::vector<SliceRef>& slices = tree_.slices(family);
  const auto lacks = [&](const SliceRef& slice) {
    return slice->top_index < top.index && !chosen.contains(slice->position);
  };
  std::unique_ptr<table::Cursor> cursor;
  std::size_t found = 0;
  for (auto next = slices.begin();
       (next = std::find_if(next, slices.end(), lacks)) != slices.end();) {
    NEAP_CO_TRY(co_await top.run->Open());
    co_await tree_.OpenAheadAfter(family, ++found);
    NEAP_CO_LET(const Place from, co_await tree_.Locate(*next));
    if (!cursor) {
      cursor = top.run->reader().Scan(from.bounds.start, table::Contents::kKeysAndValues,
                                      context_.chores);
    } else if (cursor->entry().key < from.bounds.start) {
      cursor->SkipTo(from.bounds.start);
    }
    if (cursor->blocked()) NEAP_CO_TRY(co_await cursor->Load());
    if (cursor->done()) break;
    NEAP_CO_LET(const Place place, co_await tree_.Locate(family, cursor->entry().key));
    if (lacks(place.slice)) {
      if (chosen.size() >= most) co_return false;
      chosen.emplace(place.slice->position, place.slice);
    }
    next = slices.begin() + place.slice->position + 1;
  }
  co_return true;
}

}  // namespace neap::engine
