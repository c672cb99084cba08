#include "engine/jobs.h"

#include <algorithm>
#include <limits>
#include <utility>

#include "base/rare.h"
#include "engine/lapsed.h"
#include "engine/latecomers.h"
#include "engine/merge_policy.h"
#include "engine/owned_slots.h"
#include "engine/run_builder.h"
#include "engine/stacking.h"
#include "schedule/backoff.h"
#include "schedule/slowdown.h"

namespace neap::engine {
namespace {

// Before a rewrite, only its slice takes in its unflushed writes: flushing a database for each of
// its thousands of rewrites would cost far more. Past either of these it flushes after all.
constexpr std::size_t kMostUnflushedKeys = 32 * 1024;
constexpr std::size_t kMostUnflushedBytesPerSlice = 4 * kMiB;

// A retried split or erasure may purge only through its first attempt, up to this share of an
// interval ago.
constexpr int kReadiedShare = 4;

// Between looks at a job whose inputs have expired, but still hide older values.
constexpr Expiry::duration kLapseLook = 250ms;

// A refused rewrite keeps its inputs for no longer, since erasures and merges wait for them.
constexpr Duration kLongestInARush = 7s;

// A database is pressed once a rewrite has spent this share of the allowed lateness outside the
// pool. That outlasts a quiet moment, since what was put off has yet to be done.
constexpr int kPressingShare = 8;
constexpr int kPressedIntervals = 2;

// Each change in the speed that slices are cut by has all of them looked at again.
constexpr double kSpeedStep = 1.25;

// A size limit that no merge reaches.
constexpr std::uint64_t kUnsplitBytes = std::uint64_t{1} << 60;

std::vector<pool::Input> Inputs(const Runs& runs) {
  std::vector<pool::Input> inputs;
  for (const auto& run : runs) inputs.push_back(run->AsInput());
  return inputs;
}

// Of the runs that may have a large one.
Task<Result<std::uint64_t>> LargestSectionBytes(Runs runs) {
  std::uint64_t largest = 0;
  for (const RunRef& run : runs) {
    if (run->size_bytes() <= HeavyJobs::kLightBytes) continue;
    NEAP_CO_TRY(co_await run->Open());
    NEAP_CO_LET(const std::uint64_t bytes, co_await run->reader().LargestSectionBytes());
    largest = std::max(largest, bytes);
  }
  co_return largest;
}

// A round of the editor readies a rush of rewrites at one moment, far more than workers have places
// for. If those that were refused waited for another round, the pool would be idle meanwhile.
Task<Result<pool::Outcome>> Offer(const Context& context, pool::Job job, bool rush) {
  io::Runtime& runtime = context.shared.runtime;
  if (!rush) co_return co_await context.shared.pool.Run(std::move(job));
  auto backoff = schedule::Backoff::Periodic(context.settings.identity, runtime.random().Next(),
                                             context.settings.interval);
  const Uptime began = runtime.Now();
  const Duration longest =
      std::min(schedule::Allowance(context.settings.interval) / 2, kLongestInARush);
  const Duration due_in = job.claim.due_in;
  for (;;) {
    Result<pool::Outcome> outcome = co_await context.shared.pool.Run(job);
    if (!outcome || !outcome->refused) co_return outcome;
    const Duration wait = backoff.Next();
    if (runtime.Now() + wait - began > longest) co_return outcome;
    co_await io::Sleep(runtime, wait);
    if (context.shared.pool_paused) co_return outcome;
    ++context.shared.counters.jobs_refused;
    job.claim.due_in = due_in - (runtime.Now() - began);
  }
}

// Overwritten values make a slice seem larger than it will be. If it were cut for that, a database
// that is pressed by its many files would get more of them.
std::uint64_t CutBytesFor(const Context& context, schedule::Cause cause, const Runs& inputs,
                          std::uint64_t database_bytes) {
  const schedule::Slowdown slowdown{database_bytes, context.settings.interval};
  const std::uint64_t cut = std::min(JobSizeOf(context).CutBytes(), slowdown.CutBytes());
  const std::uint64_t bytes = SizeBytes(inputs);
  const bool spared = context.Pressed() && cause == schedule::Cause::kPeriodic && bytes / 2 < cut;
  if (spared) return 2 * cut;
  return bytes / kLeastPartsToCut < context.flood_cut_bytes
             ? cut
             : std::min(cut, context.flood_cut_bytes);
}

// `older`, under a run that has only the range deletes of `newer`. Those can stand for far older
// deletes: of a collection whose members have only now been reaped, or in a run that they dropped.
Task<Result<Runs>> WithRangesOf(const Context& context, Runs newer, Runs older, Instant floor) {
  if (!DeleteRanges(newer)) co_return older;
  NEAP_CO_TRY(co_await OpenAll(newer));
  NEAP_CO_TRY(co_await OpenAll(older));
  table::RangeSet deleted = co_await JoinDeleted(context.shared.runtime, {}, std::move(newer));
  RunBuilder builder(context, Reach(older), floor);
  NEAP_CO_LET(RunRef ranges, co_await builder.Finish(std::move(deleted)));
  if (ranges) older.insert(older.begin(), std::move(ranges));
  co_return older;
}

pool::Purpose PurposeOf(schedule::Cause cause, const LiveSlice& slice) {
  if (cause == schedule::Cause::kPeriodic) return pool::Purpose::kPeriodic;
  if (cause == schedule::Cause::kErasure) return pool::Purpose::kErasure;
  return slice.wasteful ? pool::Purpose::kDeadSpace : pool::Purpose::kSplit;
}

}  // namespace

Jobs::Jobs(Context& context, const Memtables& memtables, Tree& tree, Editor& editor,
           Flusher& flusher, Orphans& orphans)
    : context_(context),
      memtables_(memtables),
      tree_(tree),
      editor_(editor),
      flusher_(flusher),
      orphans_(orphans) {}

Runs Jobs::MergeInputs(const LiveSlice& slice) const {
  if (slice.gone) return {};
  const RunRef& oldest = slice.runs.back();
  if (oldest->wasteful && !oldest->merging && !oldest->reserved) return {oldest};
  // What lies above a slice that a flood is cutting will have to be cut too.
  const bool cutting =
      slice.reserved() && SizeBytes(slice.runs) / kLeastPartsToCut >= context_.flood_cut_bytes;
  if (cutting && slice.runs.size() <= 2 * kMostRuns) return {};

  const Settings& settings = context_.settings;
  const std::vector<std::uint64_t> sizes = LiveSlice::FreeSizes(slice.runs);
  const Expiry now = ToExpiry(context_.Horizon());
  Runs inputs = slice.runs;
  // Those that live much longer make so little work that it is not worth more runs.
  if (GoneBy(slice.runs).value_or(Expiry::max()) <=
      ToExpiry(now + (kLongestMortalIntervals * settings.interval))) {
    std::vector<Duration> lives;
    for (const RunRef& run : slice.runs)
      lives.emplace_back(run->record().gone_by.value_or(now) - now);
    inputs.resize(MortalRunsToMerge(sizes, lives, settings.slice_bytes));
  } else {
    inputs.resize(RunsToMerge(sizes, settings.slice_bytes));
  }
  return inputs;
}

Task<Result<>> Jobs::Merge(SliceRef slice, Ask ask, std::function<void()> on_taken) {
  const Runs inputs = MergeInputs(*slice);
  for (const RunRef& run : inputs) run->merging = true;
  on_taken();
  if (inputs.empty()) co_return {};
  Result<> merged = co_await MergeInPool(std::move(slice), inputs, ask);
  for (const auto& run : inputs) run->merging = false;
  co_return merged;
}

Task<Result<>> Jobs::MergeInPool(SliceRef slice, Runs inputs, Ask ask) {
  // With nothing below them, tombstones can go. That is no purge: newer runs may lie above by now.
  const bool oldest = inputs.back() == slice->runs.back();
  // A range delete drops the runs that it covers, and with them what they had overwritten.
  const bool may_have_gaps = DeleteRanges(slice->runs);
  pool::Job job{
      .claim = ClaimFor(schedule::Share::kMerge, ask.first),
      .plan = {oldest ? table::Plan::Kind::kRewrite : table::Plan::Kind::kMerge,
               ToExpiry(context_.Horizon()), context_.settings.compression, kUnsplitBytes},
      .floor = slice->state.purged_through};
  NEAP_CO_TRY(co_await AwaitRepairs(inputs));
  NEAP_CO_TRY(co_await OpenAll(inputs));
  // A merge makes one file, whose root must fit a message. Only a rewrite can cut it.
  std::uint64_t root_bytes = 0;
  for (const RunRef& run : inputs) root_bytes += run->reader().root_bytes();
  if (inputs.size() > 1 && root_bytes > 2 * table::kFullRootBytes) {
    slice->wasteful = true;
    co_return Fail(ErrorKind::kUnavailable, "a slice with very long keys is being split instead");
  }
  job.slices = {Inputs(inputs)};
  NEAP_CO_LET(const Done done, co_await RunInPool(std::move(job), inputs, slice));
  for (const RunRef& run : done.outputs) {
    run->oldest_write = OldestWrite(inputs);
    run->clean_from = CleanFrom(inputs);
    if (!may_have_gaps && !NamesDeletedKeys(*run) && !context_.MayHoldForeignKeys(run->clean_from))
      run->clean_from = inputs.front()->clean_from;
  }
  NEAP_CO_TRY(co_await editor_.Install(Merged{std::move(slice), inputs, done.outputs}));
  if (done.tab) done.tab->Keep();

  Counters& counters = context_.shared.counters;
  ++counters.merges;
  counters.merge_input_bytes += SizeBytes(inputs);
  counters.merge_output_bytes += SizeBytes(done.outputs);
  co_return {};
}

Task<Result<>> Jobs::Rewrite(std::vector<SliceRef> slices, schedule::Cause cause, Ask ask) {
  const io::Runtime& runtime = context_.shared.runtime;
  const Uptime began = runtime.Now();
  Duration searched{};
  NEAP_CO_LET(std::unique_ptr<Reservation> reservation, co_await Reserve(slices, cause, searched));
  if (const std::optional<std::size_t> newer = RunsToLeaveOut(*reservation)) {
    NEAP_CO_TRY(co_await PurgeOlderRuns(*reservation, *newer));
    if (cause == schedule::Cause::kPeriodic) {
      Tell(slices.front()->family, *reservation, ask, false);
      // Its deadline is now far off, and what is left to do is a split.
      cause = schedule::Cause::kWrites;
    }
    reservation.reset();
    NEAP_CO_LET(reservation, co_await Reserve(slices, cause, searched));
  }
  if (reservation->held.empty()) co_return {};
  const Runs inputs = reservation->inputs();
  NEAP_CO_TRY(co_await AwaitRepairs(inputs));
  const FamilyIndex family = slices.front()->family;
  // The outputs have their inputs' floor until their edit is logged. A later primary may have
  // committed deletes from before this moment, and this one not know that it was deposed.
  pool::Job job{
      .plan = {table::Plan::Kind::kRewrite, ToExpiry(context_.HorizonAt(reservation->moment.time)),
               context_.settings.compression,
               CutBytesFor(context_, cause, inputs, tree_.size_bytes())},
      .floor = Instant::max()};
  const SlotSet kept = KeptSlots(context_);
  slices.clear();
  std::vector<schedule::SliceState> states;
  Instant due = Instant::max();
  Duration held_up = Duration::min();
  for (const Reservation::Held& held : reservation->held) {
    slices.push_back(held.slice);
    states.push_back(held.state);
    job.floor = std::min(job.floor, held.state.purged_through);
    job.slices.push_back(Inputs(held.runs));
    if (MustDropForeignKeys(context_, family, held.state)) job.plan.slots = kept;
    const schedule::Steering steering = SteeringOf(context_, family);
    due = std::min(due, steering.Due(held.state));
    held_up = std::max(held_up, steering.HeldUp(held.state, context_.journal.Now()));
  }
  job.behind = runtime.Now() - held_up;

  // So an erasure that was refused ranks before those of later requests when it comes back.
  if (cause == schedule::Cause::kErasure) due = ask.first;
  job.reason = {PurposeOf(cause, *slices.front()),
                reservation->moment.time - states.front().purged_through};

  // No merge can touch reserved runs, so with a pile of them this rewrite is the urgent merge.
  const bool urgent = cause == schedule::Cause::kWrites ||
                      std::any_of(slices.begin(), slices.end(), [](const SliceRef& slice) {
                        return slice->runs.size() > kMostRuns + kMostRuns / 2;
                      });
  job.claim = urgent ? ClaimFor(schedule::Share::kMerge, ask.first)
                     : ClaimFor(schedule::Share::kRewrite, due);
  job.claim.drift =
      SteeringOf(context_, family).DriftOf(states.front(), reservation->moment.time, cause);
  const schedule::Adviser::Job described{*job.claim.drift, job.InputBytes(), job.claim.interval,
                                         job.claim.due_in};
  const Uptime offered = runtime.Now();
  NEAP_CO_LET(const Done done, co_await RunInPool(std::move(job), inputs, slices.back(), searched));
  const Duration in_pool = runtime.Now() - offered;
  const schedule::Advice advice = Heed(done.load.advice, described);
  std::vector<Runs> stacks(done.outputs.empty() ? 1 : 0);
  for (const RunRef& run : done.outputs) {
    run->rewritten = true;
    run->clean_from = reservation->moment.time;
    stacks.push_back({run});
  }
  const schedule::SliceState state =
      SteeringOf(context_, family).Rewritten(states, reservation->moment.time, cause, advice);
  Rewritten result{slices, inputs, done.outputs, state, reservation->moment.index, stacks};
  result.kept_slots = kept.Count();
  NEAP_CO_TRY(co_await CutLatecomers(context_, editor_, *reservation, result));
  NEAP_CO_TRY(co_await editor_.Install(std::move(result)));
  if (done.tab) done.tab->Keep();
  const Duration interval = context_.settings.interval;
  if (runtime.Now() - began - in_pool > schedule::Allowance(interval) / kPressingShare) {
    Rare<"engine: rewrites were pressed for time">();
    context_.pressed_until = runtime.Now() + kPressedIntervals * interval;
  }
  slowed_by_edits_ = runtime.Now() - began > 2 * in_pool;

  Counters& counters = context_.shared.counters;
  const bool by_writes = cause == schedule::Cause::kWrites;
  ++(by_writes ? counters.merges : counters.rewrites);
  (by_writes ? counters.merge_input_bytes : counters.rewrite_input_bytes) += SizeBytes(inputs);
  (by_writes ? counters.merge_output_bytes : counters.rewrite_output_bytes) +=
      SizeBytes(done.outputs);
  if (cause == schedule::Cause::kPeriodic) Tell(family, *reservation, ask, done.tab == nullptr);
  co_return {};
}

std::optional<std::size_t> Jobs::RunsToLeaveOut(const Reservation& reservation) const {
  if (reservation.held.size() != 1) return std::nullopt;
  const auto& [slice, state, runs] = reservation.held.front();
  const Duration interval = context_.settings.interval;
  const Instant now = context_.journal.Now();
  const Instant recent = now - (interval / 2);
  const auto older =
      std::ranges::find_if(runs, [&](const RunRef& run) { return run->oldest_write < recent; });
  if (state.purged_through >= recent || older == runs.end()) return std::nullopt;
  const std::uint64_t bytes = SizeBytes(runs);
  const std::uint64_t older_bytes = SizeBytes({older, runs.end()});
  const auto only_older_fit = [&](std::uint64_t most) {
    return older_bytes <= most && bytes > most;
  };
  const Duration left = state.purged_through + interval + schedule::Allowance(interval) - now;
  const schedule::Slowdown slowdown{tree_.size_bytes(), interval};
  const bool helps = only_older_fit(JobSizeOf(context_).BytesWithin(left)) ||
                     (slowdown.Outgrown(bytes) && only_older_fit(slowdown.BytesWithin(left)));
  if (!helps) return std::nullopt;
  return older - runs.begin();
}

Task<Result<>> Jobs::PurgeOlderRuns(Reservation& reservation, std::size_t newer) {
  Rare<"engine: a rewrite left out a burst">();
  const auto& [slice, state, runs] = reservation.held.front();
  const auto first_older = runs.begin() + static_cast<std::ptrdiff_t>(newer);
  const Runs above(runs.begin(), first_older);
  const Runs inputs(first_older, runs.end());
  const Instant moment = reservation.moment.time;
  // The older runs have every write from before those of the newer.
  const Instant through = std::min({OldestWrite(above), CleanFrom(above), moment});
  NEAP_CO_TRY(co_await AwaitRepairs(inputs));
  NEAP_CO_LET(const Runs offered,
              co_await WithRangesOf(context_, above, inputs, state.purged_through));
  pool::Job job{
      .claim = ClaimFor(schedule::Share::kRewrite, SteeringOf(context_, slice->family).Due(state)),
      .plan = {table::Plan::Kind::kRewrite, ToExpiry(context_.HorizonAt(moment)),
               context_.settings.compression, kUnsplitBytes},
      .floor = state.purged_through};
  job.slices = {Inputs(offered)};
  if (MustDropForeignKeys(context_, slice->family, state)) job.plan.slots = KeptSlots(context_);
  job.reason = {pool::Purpose::kPeriodic, through - state.purged_through};
  job.behind = context_.shared.runtime.Now();
  NEAP_CO_LET(const Done done, co_await RunInPool(std::move(job), inputs, slice));
  for (const RunRef& run : done.outputs) run->clean_from = through;
  reservation.Extend(done.outputs);
  NEAP_CO_TRY(co_await editor_.Install(Merged{slice, inputs, done.outputs, through}));
  if (done.tab) done.tab->Keep();

  Counters& counters = context_.shared.counters;
  ++counters.rewrites;
  counters.rewrite_input_bytes += SizeBytes(inputs);
  counters.rewrite_output_bytes += SizeBytes(done.outputs);
  co_return {};
}

// During a cession it would have to keep keys that the child may have deleted, and so purge
// nothing.
Task<Result<std::unique_ptr<Reservation>>> Jobs::Reserve(const std::vector<SliceRef>& slices,
                                                         schedule::Cause cause,
                                                         Duration& searched) {
  while (context_.Ceding()) co_await tree_.edited().Wait();
  NEAP_CO_LET(std::unique_ptr<Reservation> reservation,
              co_await ReserveNow(slices, cause, searched));
  while (context_.Ceding()) co_await tree_.edited().Wait();
  co_return reservation;
}

Task<Result<std::unique_ptr<Reservation>>> Jobs::ReserveNow(const std::vector<SliceRef>& slices,
                                                            schedule::Cause cause,
                                                            Duration& searched) {
  // The others are retried so often that a new run for each attempt would pile up.
  const Instant recent =
      cause == schedule::Cause::kPeriodic
          ? Instant::max()
          : std::max(context_.settings.purge_before,
                     context_.journal.Now() - context_.settings.interval / kReadiedShare);
  for (const SliceRef& slice : slices) NEAP_CO_TRY(co_await AwaitRepairs(slice->runs));
  const bool readied = slices.front()->readied && slices.front()->readied->time >= recent;
  Instant reaped = Instant::max();
  if (slices.front()->family == context_.settings.hidden_family()) {
    NEAP_CO_LET(const Orphans::Reaped search, readied
                                                  ? Orphans::Reaped{slices.front()->readied->time}
                                                  : co_await orphans_.Reap(slices));
    reaped = search.through;
    searched = search.in_slices;
  }
  if (readied || memtables_.memory_bytes() <= kMostUnflushedBytesPerSlice * tree_.slice_count()) {
    NEAP_CO_LET(auto reservation,
                co_await editor_.Reserve(slices, kMostUnflushedKeys, recent, reaped));
    if (reservation) co_return reservation;
  }
  Rare<"engine: flushed before a rewrite">();
  // If this fails the disk may be full, which is just what a rewrite can cure.
  std::ignore = co_await flusher_.Flush();
  co_return co_await editor_.Reserve(slices, std::numeric_limits<std::size_t>::max(), recent,
                                     reaped);
}

// An idle pool is no reason to hurry a host whose tenants would feel it.
schedule::Advice Jobs::Heed(const schedule::Advice& given,
                            const schedule::Adviser::Job& job) const {
  Shared& shared = context_.shared;
  const schedule::Advice advice = shared.opinion.Weigh(given, job, shared.runtime.Now());
  if (advice.calls > 0 && !shared.pool_paused && shared.store.errands().has_room()) {
    shared.waitlist.CallForward(advice.calls);
  }
  return advice;
}

schedule::Claim Jobs::ClaimFor(schedule::Share share, Instant due) const {
  return {context_.db, share, due - context_.journal.Now(), context_.settings.interval};
}

Task<Result<Jobs::Done>> Jobs::RunInPool(pool::Job job, const Runs& inputs, SliceRef last,
                                         Duration searched) {
  Task<Result<Done>> run =
      WhenEither(AwaitOutputs(std::move(job), inputs, searched), AwaitLoss(inputs));
  if (GoneBy(inputs).value_or(Expiry::min()) <= ToExpiry(context_.Horizon())) return run;
  return WhenEither(std::move(run), AwaitLapse(inputs, std::move(last)));
}

// While a job holds its inputs, neither they nor the runs above them can leave. So a slow pool
// would get ever larger jobs, of data that nobody needs.
Task<Result<Jobs::Done>> Jobs::AwaitLapse(Runs inputs, SliceRef last) {
  const Expiry gone_by = GoneBy(inputs).value_or(Expiry::max());
  for (;;) {
    const Expiry now = ToExpiry(context_.Horizon());
    if (gone_by <= now && !last->gone && last->runs.back() == inputs.back()) break;
    const Expiry look = std::clamp(gone_by, now + kLapseLook, now + std::chrono::days(1));
    co_await io::Sleep(context_.shared.runtime, look - now);
  }
  Rare<"engine: a job's inputs expired">();
  co_return Done{};
}

Task<Result<Jobs::Done>> Jobs::AwaitLoss(Runs inputs) {
  const auto salvages = [&inputs] {
    std::size_t sum = 0;
    for (const RunRef& run : inputs) sum += run->salvages;
    return sum;
  };
  for (const std::size_t before = salvages(); std::ranges::none_of(inputs, &RunFile::left);
       co_await tree_.edited().Wait()) {
    if (salvages() != before) co_return Fail(ErrorKind::kUnavailable, "a salvage took its inputs");
  }
  Rare<"engine: job given up">();
  co_return Fail(ErrorKind::kUnavailable, "a rewrite or a range delete took the job's inputs");
}

Task<Result<Jobs::Done>> Jobs::AwaitOutputs(pool::Job job, Runs inputs, Duration searched) {
  const std::optional<Expiry> gone_by = GoneBy(inputs);
  NEAP_CO_LET(const std::uint64_t section_bytes, co_await LargestSectionBytes(std::move(inputs)));
  std::optional<HeavyJobs::Claim> memory;
  if (Shared& shared = context_.shared; shared.heavy_jobs->Counts(job, section_bytes)) {
    const Uptime asked = shared.runtime.Now();
    memory.emplace(*shared.heavy_jobs, shared.runtime, shared.store.errands(), job, section_bytes);
    co_await memory->Await();
    job.claim.due_in -= shared.runtime.Now() - asked;
  }
  Counters& counters = context_.shared.counters;
  const std::uint64_t slice_bytes = context_.settings.slice_bytes;
  const bool notes_uncut = job.plan.slice_bytes <= slice_bytes;
  const bool rush = slowed_by_edits() && job.reason.purpose == pool::Purpose::kPeriodic;
  const std::uint64_t input_bytes = job.InputBytes();
  const std::uint64_t cap = context_.shared.worker_bytes_per_s;
  const Result<pool::Outcome> outcome = co_await Offer(context_, std::move(job), rush);
  memory.reset();
  if (!outcome) {
    Rare<"engine: job failed">();
    ++counters.jobs_failed;
    co_return Failure(outcome.error());
  }
  if (outcome->refused) {
    ++counters.jobs_refused;
    co_return Fail(ErrorKind::kUnavailable, "the pool is full");
  }

  if (context_.shared.on_job) context_.shared.on_job(context_.db, input_bytes);
  if (cap == context_.shared.worker_bytes_per_s) {
    Measure(input_bytes, {outcome->timing.worked, outcome->timing.held + searched});
  }

  Done done{.load = outcome->load, .tab = outcome->tab};
  std::vector<FileInfo> files;
  for (const pool::Output& output : outcome->outputs) {
    Run run{output.info, output.counts, gone_by};
    if (notes_uncut && output.info.size_bytes > slice_bytes) run.uncut_at_bytes = slice_bytes;
    done.outputs.push_back(std::make_shared<RunFile>(context_, run));
    files.push_back(output.info);
  }
  NEAP_CO_TRY(co_await OpenAll(done.outputs));
  if (!files.empty()) co_await context_.journal.Ship(std::move(files));
  co_return done;
}

void Jobs::Measure(std::uint64_t bytes, schedule::Timing timing) {
  schedule::JobSize size = JobSizeOf(context_);
  size.measured_bytes_per_s = bytes_per_s_;
  bytes_per_s_ = size.Measure(bytes, timing,
                              tree_.size_bytes() / std::max<std::size_t>(tree_.slice_count(), 1));
  const auto [less, more] = std::minmax(bytes_per_s_, context_.job_bytes_per_s);
  if (static_cast<double>(more) > kSpeedStep * static_cast<double>(less))
    context_.job_bytes_per_s = bytes_per_s_;
}

// One event for each slice, so that a neighbour that joined early shows as waste.
void Jobs::Tell(FamilyIndex family, const Reservation& reservation, Ask ask, bool lapsed) {
  if (!context_.shared.on_rewrite) return;
  const Duration offset = context_.manifest.schedule.setback.offset;
  for (const Reservation::Held& before : reservation.held) {
    const Instant deadline = before.state.purged_through + context_.settings.interval;
    if (ask.first > deadline) caught_up_ = context_.journal.Now();
    context_.shared.on_rewrite(context_.db, context_.settings.FamilyName(family),
                               {.slice = before.state.number,
                                .bytes = lapsed ? 0 : SizeBytes(before.runs),
                                .purged_through = before.state.purged_through - offset,
                                .asked = ask.first - offset,
                                .started = reservation.moment.time - offset,
                                .finished = context_.journal.Now() - offset,
                                .refusals = ask.refusals,
                                .interval = context_.settings.interval,
                                .in_service = context_.in_service - offset});
  }
}

}  // namespace neap::engine
