#include "engine/editor.h"

#include <algorithm>
#include <set>
#include <utility>

#include "base/check.h"
#include "base/rare.h"
#include "engine/intake.h"
#include "engine/stacking.h"

namespace neap::engine {

Reservation::Reservation(const std::vector<SliceRef>& slices, Moment at) : moment(at) {
  for (const SliceRef& slice : slices) {
    if (slice->gone) continue;
    NEAP_CHECK(!slice->reserved());
    slice->readied = moment;
    held.push_back({slice, slice->state, slice->runs});
  }
  for (const RunRef& run : inputs()) run->reserved = true;
}

Reservation::~Reservation() {
  for (const RunRef& run : inputs()) run->reserved = false;
}

void Reservation::Extend(const Runs& runs) {
  for (const RunRef& run : runs) run->reserved = true;
  later_.insert(later_.begin(), runs.begin(), runs.end());
}

Runs Reservation::inputs() const {
  Runs runs = later_;
  for (const Held& each : held) runs.insert(runs.end(), each.runs.begin(), each.runs.end());
  return runs;
}

Task<Result<>> Editor::Install(Finished result) {
  Wake();
  return installing_.emplace_back(std::move(result)).done.Get();
}

Task<Result<std::unique_ptr<Reservation>>> Editor::Reserve(std::vector<SliceRef> slices,
                                                           std::size_t most_keys, Instant recent,
                                                           Instant latest) {
  Wake();
  return reserving_.emplace_back(std::move(slices), most_keys, recent, latest).done.Get();
}

Task<Result<>> Editor::Run(Step step) {
  Wake();
  return steps_.emplace_back(std::move(step)).done.Get();
}

void Editor::Wake() {
  if (scope_.empty()) scope_.Spawn(Work());
}

Task<> Editor::Work() {
  while (!installing_.empty() || !reserving_.empty() || !steps_.empty()) {
    if (!installing_.empty()) co_await InstallReady();
    if (!reserving_.empty()) co_await ReserveAll(std::exchange(reserving_, {}));
    if (!installing_.empty() && context_.Pressed()) co_await InstallReady();
    if (!steps_.empty()) {
      const Running running = std::move(steps_.front());
      steps_.pop_front();
      running.done.Set(co_await running.step());
    }
  }
}

Task<> Editor::InstallReady() {
  const std::vector<Installing> batch = TakeResults();
  const Result<> installed = co_await InstallAll(batch);
  for (const Installing& each : batch) each.done.Set(installed);
}

std::vector<Editor::Installing> Editor::TakeResults() {
  std::vector<Installing> batch;
  std::set<SliceRef> taken;
  for (Installing& each : std::exchange(installing_, {})) {
    const std::span<const SliceRef> slices = SlicesOf(each.result);
    const bool clashes =
        std::ranges::any_of(slices, [&](const SliceRef& slice) { return taken.contains(slice); });
    taken.insert(slices.begin(), slices.end());
    (clashes ? installing_ : batch).push_back(std::move(each));
  }
  return batch;
}

Task<Result<>> Editor::InstallAll(const std::vector<Installing>& batch) {
  // Keys may pass only between slices that have taken in as much of the top as each other.
  Intake intake(context_, tree_, {});
  std::set<SliceRef> levelled;
  for (const Installing& each : batch) {
    for (const SliceRef& slice : SlicesThatTradeKeys(tree_, each.result)) {
      if (!levelled.insert(slice).second) continue;
      NEAP_CO_LET(const bool must, co_await tree_.MustSettle(slice));
      if (must) NEAP_CO_TRY(co_await intake.Add(slice));
    }
  }
  NEAP_CO_TRY(co_await intake.Commit());

  Installer installer(context_, tree_);
  Draft draft;
  const auto plan = [&](const Installing& each) -> Task<Result<>> {
    if (Result<Change> change = co_await installer.Plan(each.result)) {
      draft.changes.push_back(std::move(*change));
    } else {
      each.done.Set(Failure(std::move(change.error())));
    }
    co_return {};
  };
  std::vector<Task<Result<>>> planning;
  planning.reserve(batch.size());
  for (const Installing& each : batch) planning.push_back(plan(each));
  NEAP_CO_TRY(co_await RunSideBySide(planning));
  co_return co_await tree_.Commit(std::move(draft));
}

Task<> Editor::ReserveAll(std::vector<Reserving> batch) {
  std::vector<SliceRef> wanted;
  for (const Reserving& request : batch)
    wanted.insert(wanted.end(), request.slices.begin(), request.slices.end());
  co_await tree_.OpenAhead(std::move(wanted));

  std::vector<Reserving> ready;
  for (Reserving& request : batch) {
    const std::optional<Moment> earlier = request.slices.front()->readied;
    if (request.slices.size() == 1 && earlier && earlier->time >= request.recent) {
      request.done.Set(std::make_unique<Reservation>(request.slices, *earlier));
    } else if (Result<> readied = co_await Ready(request)) {
      ready.push_back(std::move(request));
    } else {
      request.done.Set(Failure(std::move(readied.error())));
    }
  }

  // A very large entry may have been logged meanwhile.
  for (;;) {
    const auto unordered = std::ranges::find_if(ready, [this](const Reserving& request) {
      const FamilyKeys* keys = request.slices.empty()
                                   ? nullptr
                                   : memtables_.active()->keys(request.slices.front()->family);
      return keys != nullptr && keys->unordered_keys() > 4 * kWritesAtOnce;
    });
    if (memtables_.behind()) {
      co_await memtables_.CaughtUp();
    } else if (unordered != ready.end()) {
      co_await memtables_.active()->Order(unordered->slices.front()->family,
                                          [this] { return io::Yield(context_.shared.runtime); });
    } else {
      break;
    }
  }

  // Nothing suspends until every excerpt is cut, so they are all of this moment. So are the bounds:
  // a read that opens a repaired file moves one, and a key would then go to two slices or to none.
  const Moment moment{context_.LogHorizon(), context_.journal.last().index};
  std::vector<std::pair<SliceRef, Excerpt>> parts;
  std::erase_if(ready, [&](const Reserving& request) {
    std::optional<std::vector<Excerpt>> excerpts = Unflushed(request);
    if (!excerpts) request.done.Set(nullptr);
    for (std::size_t i = 0; excerpts && i < excerpts->size(); ++i) {
      parts.emplace_back(request.slices[i], std::move((*excerpts)[i]));
    }
    return !excerpts;
  });

  Intake intake(context_, tree_,
                {.fold = true, .oldest_write = memtables_.active()->oldest_time()});
  Result<> taken;
  for (auto& [slice, excerpt] : parts) {
    const LogIndex ahead_index = excerpt.empty() ? 0 : moment.index;
    if (taken) taken = co_await intake.Add(slice, std::move(excerpt), ahead_index);
  }
  if (taken) taken = co_await intake.Commit();
  for (const Reserving& request : ready) {
    const Moment at{std::min(moment.time, request.latest), moment.index};
    // A rewrite would keep them, and claim to have purged them.
    const auto has_strays = [this](auto& slice) { return !slice->gone && tree_.HasStrays(*slice); };
    if (taken && std::ranges::any_of(request.slices, has_strays)) {
      request.done.Set(Fail(ErrorKind::kUnavailable, "overlapping slices await a repair"));
      continue;
    }
    request.done.Set(taken.map([&] { return std::make_unique<Reservation>(request.slices, at); }));
  }
}

Task<Result<>> Editor::Ready(Reserving& request) {
  std::vector<SliceRef>& slices = request.slices;
  std::erase_if(slices, [](const SliceRef& slice) { return slice->gone; });
  if (slices.empty()) co_return {};
  if (slices.back()->position - slices.front()->position >= slices.size()) {
    Rare<"engine: slice begun during a join">();
    co_return Fail(ErrorKind::kUnavailable, "a flush began a slice between those being joined");
  }
  for (const SliceRef& slice : slices) NEAP_CO_TRY(co_await tree_.Locate(slice));
  co_await memtables_.active()->Order(slices.front()->family,
                                      [this] { return io::Yield(context_.shared.runtime); });
  co_return {};
}

std::optional<std::vector<Excerpt>> Editor::Unflushed(const Reserving& request) const {
  std::vector<Excerpt> excerpts;
  for (const SliceRef& slice : request.slices) {
    const Place place = tree_.PlaceOf(slice);
    FamilyKeys* keys = memtables_.active()->keys(slice->family);
    Excerpt& excerpt = excerpts.emplace_back();
    if (keys != nullptr) {
      excerpt = keys->Cut(place.bounds, {.visits = request.most_keys}, memtables_.active());
    }
    if (excerpt.stop) return std::nullopt;
  }
  return excerpts;
}

}  // namespace neap::engine
