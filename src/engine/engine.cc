#include "engine/engine.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "base/rare.h"
#include "engine/accesses.h"
#include "engine/agenda.h"
#include "engine/attempt.h"
#include "engine/census.h"
#include "engine/cessions.h"
#include "engine/chore_meter.h"
#include "engine/context.h"
#include "engine/dead_space.h"
#include "engine/flusher.h"
#include "engine/glance.h"
#include "engine/jobs.h"
#include "engine/memtable.h"
#include "engine/old_top.h"
#include "engine/orphans.h"
#include "engine/outbox_mark.h"
#include "engine/owned_slots.h"
#include "engine/quota.h"
#include "engine/range_load.h"
#include "engine/salvager.h"
#include "engine/throttle.h"
#include "engine/tree.h"
#include "engine/verdict.h"
#include "engine/watchlist.h"
#include "engine/writes.h"

namespace neap::engine {
namespace {

constexpr std::size_t kLargeWriteBytes = 16 * kKiB;
// A new primary may need this long to find out that it is pressed. If its top is due sooner, it
// takes that for granted.
constexpr Duration kTimeToFindOut = 1min;

// The latest transactions that must hold readers off, and are too slow to be run twice. One that is
// soon sent again does so from its start. Another write of its size only takes a needless turn.
class Loners {
 public:
  explicit Loners(const io::Runtime& runtime) : runtime_(runtime) {}

  void Add(const Intent& intent) {
    std::erase_if(until_, [this](const auto& each) { return each.second <= runtime_.Now(); });
    until_[intent.size_bytes] = runtime_.Now() + 1min;
  }
  [[nodiscard]] bool Has(const Intent& intent) const {
    const auto found = until_.find(intent.size_bytes);
    return intent.writes && found != until_.end() && runtime_.Now() < found->second;
  }

 private:
  const io::Runtime& runtime_;
  std::map<std::size_t, Uptime> until_;  // By size.
};

void ToTimesOfDay(EngineReport& report, const clock::Setback& setback) {
  const auto shift = [&](std::optional<Instant>& time) {
    if (time) *time -= setback.offset;
  };
  shift(report.catch_up_until);
  for (FamilyReport& family : report.families) {
    shift(family.next_rewrite);
    shift(family.next_deadline);
  }
}

// A transaction's hold on Parts::writers. Upkeep goes first, since a purge may be waiting for it.
class Turn {
 public:
  Turn(Context& context, bool upkeep)
      : context_(context), due_(upkeep ? Uptime::min() : Uptime::max()) {}
  Turn(const Turn&) = delete;
  Turn& operator=(const Turn&) = delete;
  ~Turn() { Give(); }

  [[nodiscard]] bool held() const { return permit_ != nullptr; }
  Task<> Take(Semaphore& writers) { permit_ = co_await writers.Acquire(due_); }
  // For a run at that time.
  void HoldOff(Hold hold, Instant time) {
    NEAP_CHECK(held() == (hold != Hold::kNobody));
    if (!held()) return;
    context_.exclusive_since = time;
    context_.readers_held_off = hold == Hold::kEveryone;
  }
  void Give() {
    if (!held()) return;
    context_.exclusive_since.reset();
    context_.readers_held_off = false;
    permit_.reset();
  }

 private:
  Context& context_;
  Uptime due_;
  Semaphore::Permit permit_;
};

}  // namespace

// Each part's tasks use only the parts before it, so they can be destroyed in reverse at any time.
struct Engine::Parts {
  Parts(Shared& shared, DbId db, const Settings& settings, const Manifest& manifest,
        Journal& journal)
      : chores(shared.runtime), context{shared, db, settings, manifest, journal, chores} {}

  Task<Result<LogIndex>> Try(Intent intent, Body body, std::optional<Uptime>* began = nullptr,
                             Sleepers::Stay* stay = nullptr);
  void Examine(Attempt& attempt, const Turn& turn, RunFacts& run) const;
  [[nodiscard]] bool MustVet(Intent intent, const Attempt& attempt);
  Task<Result<>> Vet(Intent intent, Attempt& attempt);
  [[nodiscard]] bool MustWaitToWrite(Intent intent) const;
  Task<Result<>> AwaitWrite(Intent intent, std::size_t bytes = 0);
  [[nodiscard]] bool MustWaitForTurn(const Attempt& attempt) const;
  Result<LogIndex> Log(Attempt& attempt, const Intent& intent, Sleepers::Stay* stay);
  LogIndex Append(Attempt& attempt);
  LogIndex LastToAwait(const Attempt& attempt);
  void Absorb(LogIndex index, Instant time, const Bytes& writes);
  Task<> AbsorbGradually(LogIndex index, Instant time, Bytes writes);

  ChoreMeter chores;
  Context context;
  Memtables memtables{KeyHasher(context.shared.runtime.random().Next())};
  Watchlist watchlist{context.shared.runtime.random().Next()};
  Gaps gaps;
  Accesses accesses{context.shared.runtime, memtables};
  Tree tree{context};
  // Held by a transaction that is being run again. Writers pass it by while nobody wants it.
  Semaphore writers{1};
  Loners loners{context.shared.runtime};
  // Its transactions are never slowed, so they wait in none of the later parts.
  Orphans orphans{context, memtables, tree,
                  [this](Body body) { return Try({.meter = &chores, .upkeep = true}, body); }};
  Editor editor{context, memtables, tree};
  Salvager salvager{context, tree, editor};
  Drainer drainer{context, tree, editor};
  Flusher flusher{context, memtables, tree, editor, drainer};
  Cessions cessions{context, tree, editor, flusher, writers};
  Jobs jobs{context, memtables, tree, editor, flusher, orphans};
  Agenda agenda{context, tree, editor, jobs};
  Tree::Observer marked = [this](const SliceRef& slice) { agenda.OnSlice(slice); };
  DeadSpace dead_space{context, memtables, tree, editor, drainer, flusher, orphans, marked};
  RangeLoad range_load;
  Quota quota{context, memtables, tree, flusher};
  Throttle throttle{context, flusher, agenda, dead_space};
  Changes::List listings;
  Census census{context, memtables, tree, accesses, writers};
  internal::LinkedList<Attempt> attempts;
  Sleepers sleepers{context.shared.runtime};
  std::optional<LinesUpdate> ceded_lines;
  Scope absorbing;
};

Engine::Engine(Shared& shared, DbId db, const Settings& settings, const Manifest& manifest,
               Journal& journal)
    : parts_(std::make_unique<Parts>(shared, db, settings, manifest, journal)) {}

Engine::~Engine() = default;

void Engine::InheritTurns(std::string_view writes) { parts_->sleepers.Inherit(writes); }

void Engine::TakeUpLines(LinesCopy& copy) {
  Parts& parts = *parts_;
  parts.sleepers.TakeUp(copy);
  const std::optional<Cession>& cession = parts.context.manifest.cession;
  if (!cession || parts.ceded_lines || parts.memtables.behind()) return;
  // Some of the child's clients may have been sent away since, and have left the lines.
  parts.ceded_lines = parts.sleepers.LinesIn(cession->slots);
  if (parts.ceded_lines) parts.ceded_lines->joined.push_back({Lines::kAbsentees});
}

void Engine::PutDownLines() { parts_->sleepers.PutDown(!parts_->memtables.behind()); }

std::shared_ptr<Memtable> Engine::NewMemtable() const { return parts_->memtables.NewMemtable(); }

void Engine::Adopt(Memtable&& replayed) {
  NEAP_CHECK(parts_->memtables.active()->empty());
  *parts_->memtables.active() = std::move(replayed);
  parts_->flusher.OnMemory();
}

void Engine::Start() {
  Context& context = parts_->context;
  context.in_service = context.journal.Now();
  if (context.slots() != nullptr && parts_->tree.size_bytes() == 0 &&
      parts_->memtables.active()->empty())
    context.unstored_slots = context.SlotCount();
  if (const std::size_t misfits = parts_->memtables.active()->misfits()) {
    spdlog::error("database {:016x}: its log has {} patches that no primary could have logged",
                  static_cast<std::uint64_t>(context.db), misfits);
  }
  parts_->memtables.Inherit(context.manifest.flushed_index);
  const Duration interval = context.settings.interval;
  if (TopIsFrom(context.manifest, context.in_service + kTimeToFindOut - interval)) {
    Rare<"engine: a new primary began pressed">();
    context.pressed_until = context.shared.runtime.Now() + std::min(2 * interval, kTimeToFindOut);
  }
  parts_->flusher.Start();
  // No periodic rewrite begins until the agenda has had the editor, so it goes before any drain.
  parts_->agenda.Start();
  parts_->drainer.Wake();
  parts_->dead_space.Start();
  parts_->cessions.OnSettings();
  context.on_dead_keys = std::bind_front(&DeadSpace::OnDeadKeys, &parts_->dead_space);
  if (context.slots() != nullptr && context.shared.on_outbox) context.shared.on_outbox(context.db);
}

void Engine::StartFlushing() { parts_->flusher.Start(); }

void Engine::OnEdit(const Edit& edit) {
  Parts& parts = *parts_;
  const auto changed = [&parts](const SliceRef& slice) {
    parts.range_load.OnSlice(slice);
    parts.agenda.OnSlice(slice);
  };
  if (!parts.tree.Apply(edit, changed)) return;
  parts.dead_space.OnChange();
  parts.census.YieldToPurge();
  if (edit.cession || edit.shared_through) {
    parts.census.OnSlotsChanged();
    // The lines have yet to hear of an entry that the memtable is still taking in.
    const bool known = edit.cession && !parts.memtables.behind();
    parts.ceded_lines = known ? parts.sleepers.LinesIn(edit.cession->slots) : std::nullopt;
    parts.sleepers.RecallAll();
  }
  if (edit.schedule) parts.agenda.OnSchedule();
  if (edit.flushed_index) {
    if (const std::shared_ptr<Memtable>& flushed = parts.memtables.frozen()) {
      for (Attempt& attempt : parts.attempts) attempt.OnFlushed(*flushed);
    }
    parts.memtables.ForgetFrozen();
    parts.flusher.OnMemory();
  }
}

void Engine::OnSettings() {
  parts_->census.YieldToPurge();
  parts_->flusher.OnSettings();
  parts_->cessions.OnSettings();
  parts_->drainer.Wake();
  parts_->agenda.OnSettings();
  parts_->dead_space.OnChange();
}

void Engine::OnShortOfSpace() { parts_->dead_space.OnChange(); }

bool Engine::failing() const {
  return !parts_->flusher.failure().empty() || !parts_->agenda.rewrite_failure().empty();
}

Task<Result<LogIndex>> Engine::Transact(Intent intent, Body body) {
  Meter& meter = *intent.meter;
  Fence* const fence = intent.writes ? intent.fence : nullptr;
  while (Signal* const obstacle = fence != nullptr ? fence->Obstacle() : nullptr) {
    co_await obstacle->Wait();
  }
  std::optional<Uptime> began;
  for (Sleepers::Stay stay(parts_->sleepers);;) {
    Result<LogIndex> awaited =
        co_await parts_->Try(intent, body, &began, fence != nullptr ? &stay : nullptr);
    meter.End();
    if (!awaited && meter.starved()) {
      NEAP_CO_TRY(co_await meter.AwaitMemory());
      continue;
    }
    if (const std::optional<Instant> client = stay.client()) {
      fence->OnOrdered();
      fence->OnStay(*client);
      co_await stay.AwaitRun();
      continue;
    }
    // Any other outcome may be followed by another run.
    const bool final = (awaited || awaited.error().kind == ErrorKind::kInvalid) &&
                       (intent.time_check == nullptr || intent.time_check->BorneOut());
    if (fence != nullptr && final) fence->OnOrdered();
    co_return awaited;
  }
}

Task<Result<LogIndex>> Engine::Parts::Try(Intent intent, Body body, std::optional<Uptime>* began,
                                          Sleepers::Stay* stay) {
  Meter& meter = *intent.meter;
  if (meter.MustRest()) co_await meter.Rest();
  if (MustWaitToWrite(intent)) NEAP_CO_TRY(co_await AwaitWrite(intent));

  using enum Verdict::Step;
  Turn turn(context, intent.upkeep);
  Duration doubted{};
  Attempt::Series series{.writes = intent.writes,
                         .upkeep = intent.upkeep,
                         .began = began != nullptr ? *began : std::nullopt,
                         .hold = loners.Has(intent) ? Hold::kEveryone : Hold::kNobody};
  for (bool first = true;; first = false) {
    if (series.hold == Hold::kNobody) turn.Give();
    if (series.hold != Hold::kNobody && !turn.held()) co_await turn.Take(writers);
    while (!turn.held() && context.readers_held_off) co_await writers.Acquire();
    while (memtables.behind()) co_await memtables.CaughtUp();
    Attempt attempt(context, memtables, tree, watchlist, gaps, listings, sleepers, accesses, census,
                    meter, series);
    attempts.push_back(attempt);
    if (intent.upkeep && context.journal.KeepsExpired()) attempt.SeeExpired();
    if (began != nullptr) *began = series.began;
    turn.HoldOff(series.hold, attempt.key_time());

    const Result<> ran = co_await body(attempt);
    RunFacts run{.hold = series.hold, .first = first};
    if (attempt.has_writes()) run.worked = attempt.Age() - attempt.gave_way_for();
    // A refusal may rest on reads from two moments, such as a list's head and its vanished page.
    const bool misled = !ran && ran.error().kind == ErrorKind::kInvalid &&
                        series.hold == Hold::kNobody && attempt.overtaken() && attempt.Outdated();
    if (meter.starved() || !(misled || attempt.torn() || attempt.barged())) {
      NEAP_CO_TRY(ran);
      NEAP_CO_TRY(attempt.CheckSizes());
      if (TimeCheck* const check = intent.time_check) {
        check->Assume(attempt.RightUntil());
        run.awaited_clocks = attempt.has_writes() && !check->BorneOut();
        if (run.awaited_clocks) NEAP_CO_TRY(co_await attempt.AwaitClocks(*check));
      }
      if (MustVet(intent, attempt)) NEAP_CO_TRY(co_await Vet(intent, attempt));
      if (meter.starved()) co_return Meter::Starved();
    }

    Verdict verdict;
    for (bool large = attempt.writes().size() >= kLargeWriteBytes;;) {
      // Any number of others may have been let in with it, and have logged while it waited.
      // Other databases' writes may have filled the host since, too.
      const std::size_t growth_bytes = attempt.growth_bytes();
      const bool lacks_room = growth_bytes >= kLargeWriteBytes && throttle.LacksRoom(growth_bytes);
      run.needs_room = lacks_room || (large && (turn.held() || attempt.overtaken()));
      Examine(attempt, turn, run);
      run.torn |= misled;
      verdict = Decide(run);
      if (verdict.step == kAwaitTurn) {
        co_await turn.Take(writers);
        // That wait was no time given to blocked clients.
        if (run.worked <= kOneMoment && !series.has_given_way) series.giving_way_since.reset();
      } else if (verdict.step == kAwaitRoom) {
        large = false;
        if (lacks_room || MustWaitToWrite(intent))
          NEAP_CO_TRY(co_await AwaitWrite(intent, lacks_room ? growth_bytes : 0));
        if (intent.grows && MustVet(intent, attempt)) NEAP_CO_TRY(co_await Vet(intent, attempt));
      } else {
        break;
      }
    }

    const bool alone = series.hold == Hold::kEveryone || verdict.step == kRefuse;
    if (alone && run.dated && run.worked > kLongestToRunTwice) loners.Add(intent);
    if (verdict.step == kRefuse) {
      co_return Fail(ErrorKind::kUnavailable,
                     "it is slow, uses the time and shares its keys, so it must be run alone");
    }
    const std::optional<Duration> doubt = attempt.DoubtEndsIn();
    if (doubt) doubted += *doubt + attempt.Age();
    if (verdict.step == kLog && doubt && doubted <= kLongestToRunTwice) {
      Rare<"engine: a transaction waits for a key to have surely expired">();
      turn.Give();
      series.hold = Hold::kNobody;
      co_await io::Sleep(context.shared.runtime, *doubt);
      continue;
    }
    if (verdict.step == kLog) co_return Log(attempt, intent, stay);
    if (attempt.torn()) Rare<"engine: a very large entry came during a transaction">();
    if (attempt.barged()) Rare<"engine: a transaction gives up its turn for a blocked client">();
    Rare<"engine: transaction run again">();
    ++context.shared.counters.transactions_rerun;
    series.hold = verdict.hold;
  }
}

// Fills in the facts that change while a run waits.
void Engine::Parts::Examine(Attempt& attempt, const Turn& turn, RunFacts& run) const {
  const bool waited = (turn.held() || run.awaited_clocks) && run.hold == Hold::kNobody;
  run.torn = attempt.torn();
  run.must_give_way = attempt.barged() || (waited && attempt.MustGiveWayAgain());
  run.needs_turn = !turn.held() && MustWaitForTurn(attempt);
  run.outdated = attempt.Outdated();
  run.dated = attempt.Dated();
  run.passed = run.dated && attempt.Passed();
  run.waited = waited ? attempt.Age() - run.worked : attempt.gave_way_for();
}

bool Engine::Parts::MustVet(Intent intent, const Attempt& attempt) {
  return attempt.has_writes() && !intent.upkeep &&
         quota.Limits(intent.grows && attempt.may_grow(), attempt.writes().size());
}

Task<Result<>> Engine::Parts::Vet(Intent intent, Attempt& attempt) {
  const Result<> vetted = co_await quota.Vet(attempt, intent.grows && attempt.may_grow());
  if (!vetted) dead_space.OnRefusal();
  co_return vetted;
}

bool Engine::Parts::MustWaitToWrite(Intent intent) const {
  return intent.writes && (throttle.engaged() || intent.meter->backlogged());
}

Task<Result<>> Engine::Parts::AwaitWrite(Intent intent, std::size_t bytes) {
  if (intent.meter->backlogged()) co_await intent.meter->AwaitCommits();
  if (throttle.engaged() || throttle.LacksRoom(bytes)) co_return co_await throttle.Wait(bytes);
  co_return {};
}

bool Engine::Parts::MustWaitForTurn(const Attempt& attempt) const {
  if (writers.idle()) return false;
  // A key that this attempt found expired may be alive for the one that holds the turn.
  return attempt.has_writes() ||
         (context.exclusive_since && attempt.last_expired() > ToExpiry(*context.exclusive_since));
}

Result<LogIndex> Engine::Parts::Log(Attempt& attempt, const Intent& intent, Sleepers::Stay* stay) {
  Fence* const fence = intent.fence;
  NEAP_TRY(attempt.CheckAlive());
  if (attempt.meter().starved()) return Meter::Starved();
  if (attempt.has_writes()) {
    NEAP_TRY(range_load.Check(attempt.writes(), attempt.hidden_family()));
    if (context.slots() != nullptr) NEAP_TRY(CheckOwned(context, attempt.writes()));
    if (fence != nullptr) NEAP_TRY(fence->Pass());
    if (fence != nullptr) fence->OnLogging();
  }
  attempt.TakeEffect();
  const bool wrote = attempt.has_writes();
  const LogIndex awaited = wrote ? Append(attempt) : LastToAwait(attempt);
  if (std::optional<Sleepers::Visit> visit = attempt.visit()) {
    if (visit->waits_on) visit->waits_on->at_primary = !intent.forwarded;
    stay != nullptr ? stay->OnVisit(*visit, wrote) : sleepers.OnVisit(*visit);
  }
  return awaited;
}

LogIndex Engine::Parts::Append(Attempt& attempt) {
  Journal& journal = context.journal;
  const Bytes leftover = attempt.TakeLeftover();
  Bytes writes = attempt.TakeWrites();
  context.shared.counters.logged_bytes += writes.size();
  throttle.Charge(writes.size());
  quota.OnLogged(*attempt.queue_work());
  dead_space.OnLogged(writes.size());
  const LogIndex index = journal.Append(writes);
  if (attempt.Backdated()) context.backdated_index = index;
  attempt.meter().Logged(writes.size());
  if (context.slots() != nullptr && context.shared.on_outbox &&
      AddsToOutbox(writes.view(), attempt.hidden_family())) {
    context.shared.on_outbox(context.db);
  }
  std::string_view rest = writes.view();
  std::ignore = TakeWrites(rest);
  if (rest.empty()) {
    Absorb(index, journal.logged_time(), writes);
  } else {
    memtables.FallBehind();
    absorbing.Spawn(AbsorbGradually(index, journal.logged_time(), std::move(writes)));
  }
  if (!leftover.empty()) sleepers.OnWrites(leftover, *memtables.active());
  return index;
}

// For a transaction that has written nothing.
LogIndex Engine::Parts::LastToAwait(const Attempt& attempt) {
  Journal& journal = context.journal;
  if (!attempt.last_expired()) return attempt.observed_index();
  // A later primary, whose clock may be behind, must not find the key alive again.
  if (attempt.last_expired() > ToExpiry(journal.logged_key_time())) return journal.Append({});
  return journal.last().index;
}

void Engine::Parts::Absorb(LogIndex index, Instant time, const Bytes& writes) {
  Memtable& memtable = *memtables.active();
  const std::size_t misfits = memtable.misfits();
  memtable.Add(index, time, writes);
  NEAP_CHECK(memtable.misfits() == misfits);
  for (Changes& changes : listings) changes.OnWrites(writes, memtable);
  watchlist.OnWrites(writes.view(), index);
  gaps.OnWrites(writes.view());
  sleepers.OnWrites(writes, memtable);
  flusher.OnMemory();
  dead_space.OnWrite();
}

Task<> Engine::Parts::AbsorbGradually(LogIndex index, Instant time, Bytes writes) {
  for (std::string_view rest = writes.view(); !rest.empty();) {
    Absorb(index, time, writes.Share(TakeWrites(rest, kWritesAtOnce / 8)));
    co_await io::Yield(context.shared.runtime);
  }
  memtables.CatchUp();
}

std::optional<LogIndex> Engine::Glance(GlanceDepth depth, engine::Glance::Clock clock,
                                       Body body) const {
  if (parts_->memtables.behind() || parts_->context.readers_held_off) return std::nullopt;
  // A glance can't note what it reads.
  if (parts_->accesses.wanted()) return std::nullopt;
  engine::Glance glance(parts_->context, parts_->memtables, parts_->tree, parts_->sleepers.lines(),
                        depth, clock);
  const std::optional<Result<>> ran = body(glance).RunAtOnce();
  if (!ran || !*ran || glance.gave_up()) return std::nullopt;
  return glance.observed_index();
}

Task<Result<>> Engine::Flush() { co_return co_await parts_->flusher.Flush(); }

Task<Result<Snapshot>> Engine::TakeSnapshot() {
  NEAP_CO_LET(Snapshot snapshot, co_await parts_->flusher.TakeSnapshot());
  // It may have the entry that announced a loss, and lack the loss. Later writes would not fit it.
  if (parts_->salvager.busy()) co_return Fail(ErrorKind::kUnavailable, "it is being salvaged");
  co_return snapshot;
}

Task<Result<Snapshot>> Engine::Cede(Cession cession) {
  co_return co_await parts_->cessions.Cede(std::move(cession));
}

bool Engine::ceding() const { return parts_->context.manifest.cession.has_value(); }

std::optional<LinesUpdate> Engine::ceded_lines() const { return parts_->ceded_lines; }

Task<Semaphore::Permit> Engine::HoldWrites() { co_return co_await parts_->writers.Acquire(); }

Task<Result<Salvaged>> Engine::Salvage(std::vector<FileId> files, Mend mend) {
  co_return co_await parts_->salvager.SalvageOne(files, mend);
}

std::size_t Engine::memory_bytes() const { return parts_->memtables.memory_bytes(); }

bool Engine::throttled() const { return parts_->throttle.engaged(); }

EngineReport Engine::Report() const {
  const Context& context = parts_->context;
  const Instant now = context.journal.Now();
  EngineReport report{.unflushed_bytes = memory_bytes()};
  // A catch-up lasts until its last old files have been freed.
  if (const std::optional<Instant> caught_up = parts_->jobs.caught_up();
      caught_up && now - *caught_up < schedule::Allowance(context.settings.interval)) {
    report.catch_up_until = caught_up;
  }
  for (FamilyIndex index = 0; index < parts_->tree.families(); ++index) {
    if (index == context.settings.hidden_family() && parts_->tree.slices(index).empty() &&
        parts_->tree.top(index).empty())
      continue;
    const std::string name(context.settings.FamilyName(index));
    FamilyReport family{name, schedule::Phase(context.settings.identity, name)};
    const schedule::Steering steering = SteeringOf(context, index);
    for (const SliceRef& slice : parts_->tree.slices(index)) {
      const Instant next = parts_->agenda.NextRewrite(*slice);
      const Instant purged = slice->state.purged_through;
      family.bytes += SizeBytes(slice->runs);
      report.largest_slice_bytes = std::max(report.largest_slice_bytes, SizeBytes(slice->runs));
      family.runs += slice->runs.size();
      ++family.slices;
      family.purged_through = std::min(family.purged_through.value_or(purged), purged);
      const Instant deadline = steering.Deadline(slice->state);
      if (!family.next_rewrite || next < *family.next_rewrite) {
        family.next_rewrite = next;
        family.next_deadline = deadline;
      }
      report.lateness = std::max(report.lateness, now - std::max(deadline, context.in_service));
      report.held_up = std::max(report.held_up, steering.HeldUp(slice->state, now));
      if (next > deadline) {
        report.catch_up_bytes += SizeBytes(slice->runs);
        report.catch_up_until = std::max(report.catch_up_until.value_or(next), next);
      }
      if (next > now) continue;
      ++report.due_slices;
      report.due_bytes += SizeBytes(slice->runs);
    }
    for (const LiveTopRun& top : parts_->tree.top(index)) {
      family.bytes += top.run->size_bytes();
      ++family.runs;
      family.purged_through = std::min(family.purged_through.value_or(top.floor), top.floor);
    }
    report.families.push_back(std::move(family));
  }
  // The others are then in SELECT's order.
  const auto hidden = std::ranges::find(report.families, kHiddenFamilyName, &FamilyReport::name);
  if (hidden != report.families.end()) std::rotate(hidden, hidden + 1, report.families.end());
  report.dead_bytes = parts_->dead_space.dead_bytes();
  // Until its plan is stored, what an outage kept waiting looks as if the pool had.
  if (parts_->agenda.resuming()) {
    report.held_up = std::min(report.held_up, now - context.in_service);
    report.catch_up_until = std::max(report.catch_up_until.value_or(now), now);
  }
  parts_->agenda.Describe(report);
  ToTimesOfDay(report, context.manifest.schedule.setback);
  report.exempt_bytes = parts_->quota.exempt_bytes();
  if (parts_->throttle.engaged()) report.why_slowed = parts_->throttle.Cause();
  if (const std::optional<NodeName> full = parts_->quota.FullDisk()) {
    report.why_slowed = fmt::format("{} is short of disk space", *full);
  }
  return report;
}

std::vector<Upcoming> Engine::Forecast(Duration ahead) const {
  const Instant now = parts_->context.journal.Now();
  std::vector<Upcoming> upcoming;
  for (FamilyIndex family = 0; family < parts_->tree.families(); ++family) {
    const schedule::Steering steering = SteeringOf(parts_->context, family);
    for (const SliceRef& slice : parts_->tree.slices(family)) {
      schedule::SliceState state = slice->state;
      std::vector<Instant> asks = {std::max(parts_->agenda.NextRewrite(*slice), now)};
      while (true) {
        state = steering.Rewritten({&state, 1}, asks.back(), schedule::Cause::kPeriodic, {});
        const Instant next = steering.Trigger(state);
        if (next >= now + ahead) break;
        asks.push_back(next);
      }
      for (Instant& ask : asks) ask -= parts_->context.manifest.schedule.setback.offset;
      upcoming.push_back({SizeBytes(slice->runs), steering.SlicePhase(state), std::move(asks)});
    }
  }
  return upcoming;
}

}  // namespace neap::engine
