#include "engine/jobs.h"

#include <algorithm>
#include <limits>
#include <utility>

#include "base/checksum.h"
#include "base/rare.h"
#include "engine/merge_policy.h"
#include "engine/stacking.h"

namespace neap::engine {
namespace {

// A rewrite takes its slice's unflushed writes along in memory, because flushing a database before
// each of its thousands of rewrites would make a file in every slice each time. Past either of
// these it flushes first after all.
constexpr std::size_t kMostUnflushedKeys = 32 * 1024;
constexpr std::size_t kMostUnflushedBytesPerSlice = 4 * kMiB;

// A size limit that no merge reaches.
constexpr std::uint64_t kUnsplitBytes = std::uint64_t{1} << 60;

std::vector<pool::Input> Inputs(const Runs& runs) {
  std::vector<pool::Input> inputs;
  for (const auto& run : runs) inputs.push_back(run->AsInput());
  return inputs;
}

}  // namespace

Jobs::Jobs(const Context& context, Memtables& memtables, Tree& tree, Flusher& flusher)
    : context_(context),
      memtables_(memtables),
      tree_(tree),
      flusher_(flusher),
      installer_(context, tree) {}

Task<Result<>> Jobs::Merge(SliceRef slice, Ask ask, std::function<void()> on_taken) {
  Runs inputs;
  {
    const Semaphore::Permit lock = co_await context_.journal.LockManifest();
    inputs = slice->runs;
    inputs.resize(RunsToMerge(slice->FreeSizes(inputs), context_.settings.slice_bytes));
    for (const auto& run : inputs) run->merging = true;
  }
  on_taken();
  if (inputs.empty()) co_return {};
  Result<> merged = co_await MergeInPool(std::move(slice), inputs, ask);
  for (const auto& run : inputs) run->merging = false;
  co_return merged;
}

Task<Result<>> Jobs::MergeInPool(SliceRef slice, Runs inputs, Ask ask) {
  // With nothing below them, tombstones can go. That is no purge: newer runs may lie above by now.
  const bool oldest = inputs.back() == slice->runs.back();
  pool::Job job{
      .claim = ClaimFor(schedule::Share::kMerge, ask.first),
      .plan = {oldest ? table::Plan::Kind::kRewrite : table::Plan::Kind::kMerge,
               ToExpiry(context_.Horizon()), context_.settings.compression, kUnsplitBytes},
      .floor = slice->state.purged_through};
  NEAP_CO_TRY(co_await AwaitRepairs(inputs));
  job.slices = {Inputs(inputs)};
  NEAP_CO_LET(const Done done, co_await RunInPool(std::move(job)));
  NEAP_CO_TRY(co_await installer_.Install(Merged{std::move(slice), inputs, done.outputs}));

  Counters& counters = context_.shared.counters;
  ++counters.merges;
  counters.merge_input_bytes += SizeBytes(inputs);
  counters.merge_output_bytes += SizeBytes(done.outputs);
  co_return {};
}

Task<Result<>> Jobs::Rewrite(std::vector<SliceRef> slices, schedule::Cause cause, Ask ask) {
  Result<> rewritten = co_await RewriteReserved(slices, cause, ask);
  for (const SliceRef& slice : slices) slice->reservation.reset();
  co_return rewritten;
}

Task<Result<>> Jobs::RewriteReserved(std::vector<SliceRef>& slices, schedule::Cause cause,
                                     Ask ask) {
  NEAP_CO_LET(Taken taken, co_await Reserve(slices));
  if (slices.empty()) co_return {};
  const FamilyIndex family = slices.front()->family;
  std::vector<schedule::SliceState> states;
  std::uint64_t input_bytes = 0;
  Instant due = Instant::max();
  for (const Before& before : taken.before) {
    states.push_back(before.state);
    input_bytes += before.bytes;
    due = std::min(due, SteeringOf(context_, family).Due(before.state));
  }

  // No merge can touch reserved runs, so with a pile of them this rewrite is the urgent merge.
  const bool urgent = cause == schedule::Cause::kWrites ||
                      std::any_of(slices.begin(), slices.end(), [](const SliceRef& slice) {
                        return slice->runs.size() > kMostRuns + kMostRuns / 2;
                      });
  taken.job.claim = urgent ? ClaimFor(schedule::Share::kMerge, ask.first)
                           : ClaimFor(schedule::Share::kRewrite, due);
  NEAP_CO_LET(const Done done, co_await RunInPool(std::move(taken.job)));
  for (const auto& run : done.outputs) run->rewritten = true;
  const schedule::SliceState state =
      SteeringOf(context_, family).Rewritten(states, taken.time, cause, done.load);
  NEAP_CO_TRY(co_await installer_.Install(Rewritten{slices, done.outputs, state, taken.index}));

  Counters& counters = context_.shared.counters;
  const bool by_writes = cause == schedule::Cause::kWrites;
  ++(by_writes ? counters.merges : counters.rewrites);
  (by_writes ? counters.merge_input_bytes : counters.rewrite_input_bytes) += input_bytes;
  (by_writes ? counters.merge_output_bytes : counters.rewrite_output_bytes) +=
      SizeBytes(done.outputs);
  if (cause == schedule::Cause::kPeriodic) Tell(family, taken, ask);
  co_return {};
}

Task<Result<Jobs::Taken>> Jobs::Reserve(std::vector<SliceRef>& slices) {
  if (memtables_.memory_bytes() <= kMostUnflushedBytesPerSlice * tree_.slice_count()) {
    NEAP_CO_LET(std::optional<Taken> taken, co_await ReserveLocked(slices, kMostUnflushedKeys));
    if (taken) co_return std::move(*taken);
  }
  Rare<"engine: flushed before a rewrite">();
  // If this fails the disk may be full, which is just what a rewrite can cure.
  std::ignore = co_await flusher_.Flush();
  NEAP_CO_LET(std::optional<Taken> taken,
              co_await ReserveLocked(slices, std::numeric_limits<std::size_t>::max()));
  co_return std::move(taken).value_or(Taken{});
}

Task<Result<std::optional<Jobs::Taken>>> Jobs::ReserveLocked(std::vector<SliceRef>& slices,
                                                             std::size_t most_keys) {
  const FamilyIndex family = slices.front()->family;
  for (const SliceRef& slice : slices) NEAP_CO_TRY(co_await AwaitRepairs(slice->runs));
  const Semaphore::Permit lock = co_await context_.journal.LockManifest();
  std::erase_if(slices, [](const SliceRef& slice) { return slice->gone; });
  if (!slices.empty() && slices.back()->position - slices.front()->position >= slices.size()) {
    Rare<"engine: slice begun during a join">();
    co_return Fail(ErrorKind::kUnavailable, "a flush began a slice between those being joined");
  }
  const std::shared_ptr<Memtable> memtable = memtables_.active();
  std::vector<Place> places;
  if (memtable->keys(family) != nullptr) {
    for (const SliceRef& slice : slices) {
      NEAP_CO_LET(places.emplace_back(), co_await tree_.Locate(slice));
    }
    co_await memtable->Order(context_.shared.runtime, family);
  }

  // Nothing suspends from here until every excerpt is cut, so they are all of this moment.
  Taken taken{.time = context_.Horizon(), .index = context_.journal.last().index};
  std::vector<Excerpt> excerpts(slices.size());
  for (std::size_t i = 0; i < places.size(); ++i) {
    excerpts[i] = memtable->keys(family)->Cut(places[i].bounds, {.visits = most_keys});
    if (excerpts[i].stop) co_return std::nullopt;
    excerpts[i].owner = memtable;
    ForgetRewritten(excerpts[i], *slices[i]);
  }

  taken.job.plan = {table::Plan::Kind::kRewrite, ToExpiry(taken.time),
                    context_.settings.compression, context_.settings.slice_bytes};
  taken.job.floor = taken.time;
  for (std::size_t i = 0; i < slices.size(); ++i) {
    LiveSlice& slice = *slices[i];
    Reservation reservation{.index = taken.index};
    for (const auto& run : slice.runs) reservation.runs.insert(run->id());
    if (!excerpts[i].empty()) {
      NEAP_CO_LET(reservation.unflushed,
                  co_await EncodeRun(context_, {std::move(excerpts[i])}, slice.runs));
    }
    NEAP_CO_TRY(co_await AwaitRepairs(slice.runs));
    std::vector<pool::Input>& inputs = taken.job.slices.emplace_back(Inputs(slice.runs));
    if (const Bytes& unflushed = reservation.unflushed; !unflushed.empty()) {
      inputs.insert(inputs.begin(),
                    {std::make_shared<table::MemorySource>(unflushed), Checksum(unflushed.view())});
    }
    taken.before.push_back({slice.state, SizeBytes(slice.runs)});
    slice.reservation = std::make_unique<Reservation>(std::move(reservation));
  }
  co_return taken;
}

schedule::Claim Jobs::ClaimFor(schedule::Share share, Instant due) const {
  return {context_.db, share, due - context_.journal.Now(), context_.settings.interval};
}

Task<Result<Jobs::Done>> Jobs::RunInPool(pool::Job job) {
  Counters& counters = context_.shared.counters;
  const Result<pool::Outcome> outcome = co_await context_.shared.pool.Run(std::move(job));
  if (!outcome) {
    Rare<"engine: job failed">();
    ++counters.jobs_failed;
    co_return Failure(outcome.error());
  }
  if (outcome->refused) {
    ++counters.jobs_refused;
    co_return Fail(ErrorKind::kUnavailable, "the pool is full");
  }

  Done done{.load = outcome->load};
  std::vector<FileInfo> files;
  for (const pool::Output& output : outcome->outputs) {
    done.outputs.push_back(std::make_shared<RunFile>(context_, Run{output.info, output.counts}));
    files.push_back(output.info);
  }
  NEAP_CO_TRY(co_await OpenAll(done.outputs));
  if (!files.empty()) co_await context_.journal.Ship(std::move(files));
  co_return done;
}

// One event for each slice, so that a neighbour that joined early shows as waste.
void Jobs::Tell(FamilyIndex family, const Taken& taken, Ask ask) const {
  if (!context_.shared.on_rewrite) return;
  for (const Before& before : taken.before) {
    context_.shared.on_rewrite(context_.db, context_.settings.families[family],
                               {.slice = before.state.number,
                                .bytes = before.bytes,
                                .purged_through = before.state.purged_through,
                                .asked = ask.first,
                                .started = taken.time,
                                .finished = context_.journal.Now(),
                                .refusals = ask.refusals,
                                .interval = context_.settings.interval,
                                .in_service = context_.in_service});
  }
}

}  // namespace neap::engine
