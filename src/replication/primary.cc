#include "replication/primary.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/check.h"
#include "base/codec.h"
#include "base/rare.h"
#include "replication/dating.h"
#include "replication/fitness.h"
#include "replication/replay.h"
#include "replication/replicas.h"
#include "replication/timing.h"

namespace neap::replication {
namespace {

constexpr Duration kChoreLimit = 1min;
constexpr Duration kConfirmedPause = 1ms;

// Whether it keeps flushed writes of an earlier primary for the archive. An heir that has just
// restarted lacks them, and would leave a gap. A store that is down is waited for only so long.
bool OwesArchive(Store& store, Uptime now) {
  constexpr Duration kShippingLimit = 20s;
  const RecentLog::Kept* const kept = store.recent().oldest();
  return kept != nullptr && now - kept->since < kShippingLimit &&
         kept->entries[0].epoch < store.history().last().epoch;
}

// Whether the primaries that serve on this loop have logged more than that, and held it back.
bool HasUnsent(const Context& context, std::size_t bytes) {
  std::size_t held_bytes = 0;
  for (const Context* folder : context.commons.folders) held_bytes += folder->memory_bytes;
  if (held_bytes <= bytes) return false;
  std::size_t unsent_bytes = 0;
  for (const auto& [id, replica] : context.commons.shards.own_replicas().all()) {
    if (replica->primary() == nullptr || !replica->primary()->serving()) continue;
    const History& history = replica->store().history();
    unsent_bytes += history.entries().BytesFrom(replica->store().persisted() - history.base());
  }
  return unsent_bytes > bytes;
}

// Before a catch-up, a memtable is flushed if it is this much of a full one.
constexpr std::size_t kLightShare = 16;
constexpr Duration kLightenLimit = 1s;
constexpr Duration kLightenAgain = 10s;
constexpr Duration kSplitLimit = 2s;
constexpr Duration kCalledOff = 1min;  // A handover that has not asked again for this long.

// New jobs are held back meanwhile, so it is only a part of the lateness that is allowed. But it is
// always longer than a paced job takes.
Duration FinishLimit(Duration interval) {
  return std::clamp<Duration>(schedule::Allowance(interval) / 2, 100s, 15min);
}

}  // namespace

Primary::Primary(Context& context, Store& store, const Uptime& lease_over,
                 std::function<void(catalog::Database)> heard, std::function<void()> review_record)
    : context_(context),
      store_(store),
      heard_(std::move(heard)),
      epoch_(store.record().config.epoch),
      first_index_(store.history().last().index + 1),
      abandoned_(context.runtime.Now()),
      cutter_(context.files.errands().pace().piece_bytes()),
      dispatch_(context.runtime),
      followers_(context, store, *this),
      membership_(context, store, followers_, *this, lease_over),
      engine_(context.engines, store.id(), store.record().settings, store.history().manifest(),
              *this),
      clock_(context, store, followers_, *this, std::move(review_record)),
      requests_(context.runtime, kRequestLimit, [this] { return Obstacle(); }),
      chores_(context.runtime, kChoreLimit, [this] { return Obstacle(); }) {
  NEAP_CHECK(store.record().config.primary == context.self);
  // It keeps the inherited time, by which the scheduler tells how long the database was away.
  // Otherwise a primary that never came to serve would hide an outage from the next.
  Log({epoch_, logged_time()});
  scope_.Spawn(Start(lease_over));
}

Task<> Primary::Start(const Uptime& lease_over) {
  co_await Committed(first_index_);
  store_.results().Recall(store_.history());
  const bool had_parts = co_await Replay(context_, store_, engine_);
  while (context_.runtime.Now() < lease_over) {
    co_await io::WaitAtMost(context_.runtime, lease_over - context_.runtime.Now(), readiness_);
  }
  started_ = true;
  clock_.Start();
  engine_.Start();
  engine_.TakeUpLines(store_.lines());
  readiness_.NotifyAll();
  // Joined parts are in memory twice, and no flush is due for unfinished ones to be purged by.
  if (had_parts) std::ignore = co_await engine_.Flush();
}

Task<Result<Served>> Primary::Serve(engine::Intent intent, engine::Engine::Body body) {
  context_.files.errands().pace().OnTenant(0, store_.id());
  loop_crowded_ = intent.meter->crowded();
  Requests::Request request;
  requests_.Add(request);
  co_return co_await request.Run(Perform(request, intent, body));
}

Task<Result<>> Primary::Perform(Requests::Request& request, engine::Intent intent,
                                engine::Engine::Body body) {
  // What could not commit is not logged, so that the client can be told that it was not done.
  if (!serving()) membership_.Wake();
  RequestTime time(context_.runtime, *this, confirmations_, request);
  intent.time_check = &time;
  const Dating dating{context_, store_, followers_, confirmations_, clock_};
  for (bool dated = !intent.writes || !dating.Archived();; request.executed = false) {
    while (paused_ || !serving() || clock_.Unsettled() ||
           (intent.writes && !store_.record().archiving.stopped_by.empty())) {
      if (!paused_ && serving()) {
        co_await io::Sleep(context_.runtime, kLeasePause);
      } else {
        co_await readiness_.Wait();
      }
    }
    if (!std::exchange(dated, true) && dating.MayLag()) {
      co_await dating.Await();
      continue;
    }
    // The heartbeats travel during the lookups and the commit.
    if (context_.reads_by_lease) followers_.Renew(context_.runtime.Now());
    const std::optional<Beat> mark = time.Begin();
    const LogIndex before = last().index;
    const std::uint64_t told_ahead = clock_.times_told_ahead();
    request.begun = true;
    const Result<LogIndex> ran = co_await engine_.Transact(intent, body);
    // Any other refusal may rest on data that a later primary has changed, or will not have.
    if (!ran && ran.error().kind == ErrorKind::kUnavailable && !time.refuted()) {
      co_return Failure(ran.error());
    }
    const LogIndex awaited = ran.value_or(last().index);
    request.executed = true;
    bool timely = time.BorneOut();  // Or else it has written nothing.
    request.logged = ran && intent.writes && awaited > before && timely;
    std::optional<Instant> postdated = time.Postdated();
    if (clock_.times_told_ahead() > told_ahead) postdated = std::max(postdated, {clock_.told()});

    if (!timely) timely = co_await time.AskClocks();
    // The commit first: the confirmation has nearly always come by then, so it is woken only once.
    while (timely && store_.history().committed() < awaited) co_await committed_.Wait();
    while (mark && !confirmations_.Answered(*mark)) co_await confirmations_.advanced().Wait();
    if (!timely && !context_.links.ExpectsAnotherClock()) {
      co_return Fail(ErrorKind::kUnavailable,
                     "it needs the time, and its primary, {}, hears no host on another machine",
                     context_.self);
    }
    if (!timely) {
      // It may have met a key that had expired, or begun a life too early.
      Rare<"replication: the clocks did not bear out a request's time">();
      continue;
    }
    if (postdated) co_await io::Sleep(context_.runtime, clock_.WaitFor(*postdated));
    co_return ran.map([](LogIndex /*awaited*/) {});
  }
}

std::optional<Instant> Primary::Glance(engine::GlanceDepth depth, engine::Engine::Body body) const {
  if (paused_ || !serving()) return std::nullopt;
  std::optional<Instant> time;
  const auto clock = [&] { return time = clock_.PeekKeyTime(); };
  const std::optional<LogIndex> observed = engine_.Glance(depth, clock, body);
  if (!observed || *observed > committed()) return std::nullopt;
  return time ? *time + clock::kLeeway : Instant::max();
}

void Primary::OnGlanced() {
  context_.files.errands().pace().OnTenant();
  if (context_.reads_by_lease) followers_.Renew(context_.runtime.Now());
}

Task<Result<Served>> Primary::Use(std::function<Task<Result<>>(engine::Engine&)> work) {
  Requests::Request request;
  chores_.Add(request);
  co_return co_await request.Run(WhenStarted(std::move(work)));
}

Task<Result<>> Primary::WhenStarted(std::function<Task<Result<>>(engine::Engine&)> work) {
  while (!started_) co_await readiness_.Wait();
  // The entry dates a backup, or a snapshot in the archive.
  const Dating dating{context_, store_, followers_, confirmations_, clock_};
  if (dating.MayLag()) co_await dating.Await();
  co_await Committed(Log(false, {}));  // A deposed primary gets no further.
  co_return co_await work(engine_);
}

void Primary::LogEdit(Instant time, const engine::Edit& edit) {
  Log({epoch_, time, true, Bytes(Encode(edit))});
}

engine::Mark Primary::last() const { return {epoch_, store_.history().last().index}; }

LogIndex Primary::Append(Bytes writes) {
  if (cutter_.MayCut(writes.size())) {
    cutter_.set_crowded(loop_crowded_ ||
                        context_.crowd.Beside(store_.id(), context_.runtime.Now()));
  }
  const std::size_t part_bytes = cutter_.PartBytes(writes.size());
  if (part_bytes == writes.size()) return Log(false, std::move(writes));
  const Instant now = Now();
  std::string_view rest = writes.view();
  for (; rest.size() > part_bytes; rest.remove_prefix(part_bytes)) {
    Log({epoch_, now, false, writes.Share(rest.substr(0, part_bytes)), Part::kLeading});
  }
  return Log({epoch_, now, false, writes.Share(rest), Part::kLast});
}

LogIndex Primary::Log(bool is_edit, Bytes body) {
  return Log({epoch_, Now(), is_edit, std::move(body)});
}

LogIndex Primary::Log(Entry entry) {
  store_.Append(std::move(entry));
  if (!dispatch_.pending()) dispatch_.SetLast([this] { Dispatch(); });
  return last().index;
}

// All the entries of one turn of the loop go to the disk and to the followers together.
void Primary::Dispatch() {
  store_.Persist(cutter_.Release(store_.history(), StoredBySlowest(), store_.persisted(),
                                 context_.runtime.Now()));
  for (Follower& follower : followers_) follower.Send();
  DispatchRest();
}

void Primary::DispatchRest() {
  if (dispatch_.pending() || store_.persisted() == last().index ||
      !cutter_.HasNext(store_.history(), StoredBySlowest(), store_.persisted())) {
    return;
  }
  dispatch_.Set(cutter_.Pause(context_.runtime.Now()), [this] { Dispatch(); });
}

// Not the commit: that may wait for a follower that is catching up, which needs every entry.
LogIndex Primary::StoredBySlowest() const {
  LogIndex stored = store_.held();
  for (const Follower& follower : followers_) {
    if (follower.required && follower.sound()) stored = std::min(stored, follower.held());
  }
  return stored;
}

void Primary::Advance() {
  DispatchRest();
  const LogIndex held = std::min(store_.held(), followers_.Held());
  // An inherited entry could still lose to a later epoch's, until one of this epoch follows it.
  if (held < first_index_ || held <= store_.history().committed()) return;
  bool edited = false;
  store_.Commit(held, [&](const engine::Edit& edit) {
    engine_.OnEdit(edit);
    edited = true;
  });
  // Followers have nothing to do when a write commits, but an edit frees their files and memory.
  if (edited) Dispatch();
  committed_.NotifyAll();
}

Task<> Primary::Committed(LogIndex index) {
  while (store_.history().committed() < index) co_await committed_.Wait();
}

Task<> Primary::Ship(std::vector<FileInfo> files) {
  (void)co_await followers_.Supply(std::move(files),
                                   files::Purpose::kJob);  // Commit tries again, and reports.
}

Task<Result<>> Primary::Commit(engine::Edit edit) {
  // First, so that any in-sync follower that logs the edit could go on to commit it alone.
  NEAP_CO_TRY(co_await followers_.Supply(engine::NewFiles(edit), files::Purpose::kFlush));
  co_await Committed(Log(true, Bytes(Encode(edit))));
  co_return {};
}

void Primary::OnRecord() {
  membership_.Wake();
  if (started_) engine_.OnSettings();
}

void Primary::OnAck(const rpc::Channel& channel, const Ack& ack) {
  if (Follower* const follower = followers_.Find(channel)) follower->OnAck(ack);
}

void Primary::OnDetach(const rpc::Channel& channel) {
  if (Follower* const follower = followers_.Find(channel)) follower->OnDetach();
}

void Primary::OnAck() {
  Advance();
  membership_.OnAck();
}

void Primary::OnFollowerChanged() {
  const bool followed = std::ranges::any_of(followers_, [](const Follower& follower) {
    return follower.required && follower.channel() != nullptr;
  });
  abandoned_ = followed ? Uptime::max() : std::min(abandoned_, context_.runtime.Now());
  if (started_ && ShortOfSpace()) engine_.OnShortOfSpace();
  DispatchRest();
  membership_.Wake();
  followers_.Wake();
  confirmations_.Review();
  readiness_.NotifyAll();
}

void Primary::OnRequiredChanged() {
  Advance();
  OnFollowerChanged();
}

bool Primary::Lighten() {
  const std::size_t light_bytes = context_.engines.memory.limits().flush_bytes / kLightShare;
  if (!serving() || engine_.memory_bytes() < light_bytes) return true;
  const Uptime now = context_.runtime.Now();
  if (!lightened_ || now - *lightened_ > kLightenAgain) {
    Rare<"replication: a primary flushed to lighten its log">();
    lightened_ = now;
    FlushSoon();
  }
  context_.files.errands().Hurry(store_.id(), files::Purpose::kFlush);
  return scope_.empty() || now - *lightened_ >= kLightenLimit;
}

bool Primary::FinishFlushes() {
  const Condition& own = context_.condition;
  return !serving() ||
         handover_flush_.Finish(own.failing || own.slow || store_.stripped() || Cramped());
}

bool Primary::FinishJobs() {
  const Condition& own = context_.condition;
  const bool suffering = own.leaving || own.failing || own.slow || own.last_resort() ||
                         store_.stripped() || !serving() || engine_.throttled() || Cramped();
  const Uptime now = context_.runtime.Now();
  const bool can_wait =
      serving() && !Cramped() && !store_.stripped() && Judge(own).lead == MayLead::kYes;
  if (can_wait && OwesArchive(store_, now)) return false;
  if (now - std::exchange(asked_to_finish_, now) > kCalledOff) finishing_.reset();
  // Only this primary has all the lines that a split's child is about to ask for.
  if (can_wait && engine_.ceding() && now - finishing_.value_or(now) < kSplitLimit) {
    finishing_ = finishing_.value_or(now);
    return false;
  }
  if (suffering || now - finishing_.value_or(now) >= FinishLimit(store_.record().settings.interval))
    return true;
  clock_
      .Review();  // An heir on another machine can't check this one's clock, but may vouch for it.
  if (context_.engines.pool.WindDown(store_.id(), now - finishing_.value_or(now))) {
    finishing_.reset();
    return true;
  }
  Rare<"replication: a handover waited for a job">();
  finishing_ = finishing_.value_or(now);
  return false;
}

Task<bool> Primary::Pause() {
  paused_ = true;
  cutter_.set_crowded(false);
  DispatchRest();
  engine_.PutDownLines();
  requests_.TurnAway();
  // Its commit shows that the heir has the last word on the lines. The catalog's may be quicker.
  if (serving() && !store_.lines().clients().empty() && context_.runtime.format() >= Format::kV7)
    Log(false, {});
  const LogIndex in_flight = last().index;
  const Uptime deadline = context_.runtime.Now() + kDrainLimit;
  while (store_.history().committed() < in_flight) {
    const Duration left = deadline - context_.runtime.Now();
    // The change that unblocks them can't be made until this returns.
    if (left <= Duration::zero() || !serving()) co_return false;
    co_await io::WaitAtMost(context_.runtime, std::min(left, kTick), committed_);
  }
  // One that has yet to be confirmed would get "outcome unknown".
  while (requests_.AnyLogged() && serving() && context_.runtime.Now() < deadline) {
    co_await io::Sleep(context_.runtime, kConfirmedPause);
  }
  co_return true;
}

void Primary::Resume() {
  paused_ = false;
  if (started_) engine_.TakeUpLines(store_.lines());
  readiness_.NotifyAll();
}

void Primary::FlushSoon() {
  if (!started_ || !scope_.empty()) return;
  scope_.Spawn([](engine::Engine& engine) -> Task<> { (void)co_await engine.Flush(); }(engine_));
}

void Primary::Resign(const catalog::Database& record) {
  engine_.PutDownLines();
  // With no epoch between its own two, nobody else can have committed what it did not.
  if (record.config.epoch == epoch_ + 1 && record.config.primary == context_.self) {
    store_.TruncateAfter(std::max(store_.history().committed(), first_index_ - 1));
  }
  store_.Persist();
  const Detach detach{record, started_ ? std::optional(epoch_) : std::nullopt};
  // An heir that heard of its epoch first has detached already, and is waiting out the lease.
  for (const Follower& follower : followers_) {
    if (rpc::Channel* const channel = follower.link().channel()) channel->Send(detach);
  }
}

bool Primary::Accompanied() const {
  return std::ranges::none_of(followers_, &Follower::required) ||
         context_.runtime.Now() - 2 * kSilence < abandoned_;
}

std::optional<std::uint64_t> Primary::WholeMaxBytes() const {
  const std::optional<catalog::Partition>& partition = store_.record().partition;
  return partition ? std::optional(partition->max_bytes) : std::nullopt;
}

std::optional<NodeName> Primary::ShortOfSpace() const {
  if (context_.condition.disk_low) return context_.self;
  for (const Follower& follower : followers_) {
    if (follower.short_of_space()) return follower.name();
  }
  return std::nullopt;
}

bool Primary::OutOfSlack() const {
  for (const Follower& follower : followers_) {
    if (follower.short_of_space() && follower.condition().disk_spent) return true;
  }
  return context_.condition.disk_spent;
}

double Primary::CopiesPressure(std::size_t more_bytes) const {
  const Pushback& pushback = context_.commons.pushback;
  if (pushback.empty()) return 0;
  const std::size_t bytes = store_.history().memory_bytes() + more_bytes;
  const Uptime now = context_.runtime.Now();
  double most = pushback.PressureOn(nullptr, bytes, now);
  std::size_t least_limit_bytes = SIZE_MAX;
  for (const Follower& follower : followers_) {
    if (const rpc::Channel* const channel = follower.channel()) {
      most = std::max(most, pushback.PressureOn(channel, bytes, now));
      least_limit_bytes = std::min(least_limit_bytes, pushback.LimitOf(channel));
    }
  }
  // A follower can't tell of what it has yet to be sent, and many such writes may come at once.
  constexpr std::size_t kLargeBytes = kMiB;
  if (most < 1 && more_bytes >= kLargeBytes && HasUnsent(context_, least_limit_bytes / 2)) return 1;
  return most;
}

std::uint64_t Primary::CeilingBytes() const {
  std::uint64_t least = context_.condition.disk_low ? context_.condition.ceiling_bytes : UINT64_MAX;
  for (const Follower& follower : followers_) {
    if (follower.short_of_space()) least = std::min(least, follower.condition().ceiling_bytes);
  }
  return least;
}

std::string Primary::Obstacle() const {
  if (followers_.begin() == followers_.end()) {
    return fmt::format(
        "its only replica is on {}, and it needs a second host, with room for a copy",
        context_.self);
  }
  std::vector<NodeName> awaited;
  for (const Follower& follower : followers_) {
    if (!follower.sound() && (follower.required || !followers_.Present())) {
      awaited.push_back(follower.name());
    }
  }
  if (awaited.empty()) {
    if (!store_.record().archiving.stopped_by.empty()) return "a rewind has stopped its writes";
    return serving() ? "its disks are slow to answer" : "its new primary is starting";
  }
  std::string waiting = fmt::format("its primary, {}, needs a second copy and is waiting for {}",
                                    context_.self, fmt::join(awaited, " or "));
  if (membership_.obstacle().empty()) return waiting;
  return fmt::format("its primary, {}, is waiting for {} or for the catalog: {}", context_.self,
                     fmt::join(awaited, " and "), membership_.obstacle());
}

}  // namespace neap::replication
