#include "redis/blocking.h"

#include <cmath>

#include "base/codec.h"
#include "base/rare.h"
#include "base/sync.h"
#include "engine/traces.h"
#include "redis/limits.h"
#include "redis/queue_work.h"
#include "redis/session_commands.h"

namespace neap::redis {
namespace {

// Longer ones are as good as for ever.
constexpr std::chrono::milliseconds kLongestTimeout = std::chrono::years(100);
// Between tries, while the database has no primary.
constexpr Duration kPause = 100ms;
// For giving a place back. It would lapse by itself, so no answer is held up for long.
constexpr Duration kFarewellLimit = 100ms;
// Between two tries. It leaves the second time to get to the primary.
constexpr Duration kLongestAbsence = engine::kLongestTracedLife - 10s;
constexpr std::string_view kMayHaveMissed =
    "TRYAGAIN the wait was interrupted, and something may have been pushed and have expired "
    "meanwhile";

// What a wait keeps for each key, beside its name: on the client's host, and on the primary.
constexpr std::size_t kKeptForKeyBytes = 160;
constexpr std::size_t kKeptOnPrimaryBytes = 144;

// The names are kept as they came from the primary, encoded again, in a batch, and on their way.
std::size_t KeptBytes(const Blocked& blocked, Args words) {
  std::size_t bytes = words.size_bytes();
  for (const std::string& key : blocked.vigil.keys) bytes += kKeptForKeyBytes + (4 * key.size());
  return bytes;
}

Task<Result<bool>> MayHaveMissed(Call& call, std::string_view key) {
  NEAP_CO_LET(const bool unwatched,
              co_await call.transaction.MayHaveMissed(call.family, key, *call.resumed));
  if (!unwatched) co_return false;
  co_return co_await engine::Traces::MayHaveExpired(call.transaction, call.family, key,
                                                    call.looked.value_or(*call.resumed));
}

Task<Result<>> AwaitHangUp(Session& session) {
  co_await session.pipe.AwaitHangUp();
  session.quitting = true;
  co_return Fail(ErrorKind::kUnavailable, "the connection is closing");
}

// One command's wait, from its first try to its answer. It owns the client's place on the primary.
class Wait {
 public:
  explicit Wait(Session& session) : session_(session), runtime_(session.commons.runtime) {
    ++session_.seat.presence().blocked;
    session.pipe.attendance().set_blocking(true);
  }
  Wait(const Wait&) = delete;
  Wait& operator=(const Wait&) = delete;
  ~Wait() {
    --session_.seat.presence().blocked;
    session_.waiting_bytes = 0;
    session_.pipe.attendance().set_blocking(false);
  }

  Task<> Answer(Access access, Args args);
  // Needed unless a try gave the answer, for that gives the place up by itself.
  Task<> GivePlaceBack();

 private:
  // Returns false if it has answered with an error.
  Task<bool> KeepVigil();

  Session& session_;
  io::Runtime& runtime_;
  Uptime deadline_ = Uptime::max();
  std::optional<Blocked> seen_;   // By its latest try.
  PartitionIndex partition_ = 0;  // Where that was.
};

Task<> Wait::Answer(Access access, Args args) {
  // Of the first try's answer. Before that try nobody watched, so a null could not cover that time.
  std::optional<Uptime> began;
  std::vector<std::string> resolved;
  std::optional<Uptime> waited_from;
  Uptime tried = runtime_.Now();
  bool was_away = false;  // For so long that it must not be told that nothing came.
  for (std::vector<std::string_view> words(args.begin(), args.end());;) {
    session_.batch.Add(access, session_.profile.family, words);
    was_away = was_away || runtime_.Now() - tried > kLongestAbsence;
    tried = runtime_.Now();
    Header header{.may_wait = !seen_ || was_away || runtime_.Now() < deadline_};
    if (seen_) {
      header.resumed = seen_->vigil.since;
      header.looked = seen_->looked;
    }
    std::optional<Footer> footer =
        co_await RunAlone(session_, std::move(header), seen_.has_value());
    if (!footer) co_return;
    if (!footer->blocked) co_return seen_.reset();

    Blocked& blocked = seen_.emplace(*std::move(footer->blocked));
    partition_ = session_.partition;
    if (was_away && tried >= deadline_) co_return session_.reply().Error(kMayHaveMissed);
    session_.waiting_bytes = KeptBytes(blocked, words);
    if (const Result<> held = session_.TryHold(); !held) {
      co_return session_.reply().Error(held.error().message);
    }
    if (!blocked.last_words.empty() && blocked.last_words.size() < words.size()) {
      resolved = std::exchange(blocked.last_words, {});
      std::ranges::copy(resolved, words.end() - std::ssize(resolved));
    }
    if (!began) began = runtime_.Now();
    if (blocked.vigil.most > 0s) deadline_ = *began + blocked.vigil.most;
    if (waited_from && runtime_.Now() - *waited_from < kLeastWait) {
      co_await io::Sleep(runtime_, kLeastWait);
    }
    waited_from = runtime_.Now();
    if (*waited_from >= deadline_) continue;
    if (!co_await KeepVigil()) co_return;
  }
}

Task<bool> Wait::KeepVigil() {
  for (;;) {
    seen_->vigil.most = std::clamp<Duration>(deadline_ - runtime_.Now(), 1us, kLongestVigil);
    const Uptime asked = runtime_.Now();
    const Result<> changed = co_await WhenEither(AwaitChange(*session_.tenant, *seen_, partition_),
                                                 AwaitHangUp(session_));
    // A connection with much unread input is not told of its end.
    if (const Result<> present = session_.pipe.attendance().Verify(); !present) {
      session_.quitting = true;
      session_.reply().Error(NotDone(present.error()));
      co_return false;
    }
    // So old a reply may be the last from a dead connection. A try sent over that would be in
    // doubt.
    if (changed && runtime_.Now() - asked > kLongestAbsence) continue;
    if (changed) co_return true;
    const ErrorKind kind = changed.error().kind;
    if (!session_.quitting && (kind == ErrorKind::kUnavailable || kind == ErrorKind::kUnknown)) {
      Rare<"redis: a blocked client waits for a primary">();
      co_await io::Sleep(runtime_, kPause);
      if (runtime_.Now() < deadline_) continue;
    }
    // Even at the deadline, since a null would say that nothing came.
    session_.reply().Error(NotDone(changed.error()));
    co_return false;
  }
}

Task<> Wait::GivePlaceBack() {
  if (!seen_) co_return;
  seen_->vigil.most = 0s;
  std::ignore = co_await io::WithTimeout(runtime_, kFarewellLimit,
                                         AwaitChange(*session_.tenant, *seen_, partition_));
}

}  // namespace

Result<Duration> ToTimeout(std::string_view text, const TimeUnit& unit) {
  long double milliseconds = 0;
  if (unit == kSeconds) {
    const auto seconds = ParseFloat(text);
    if (!seconds) return Refusal("ERR timeout is not a float or out of range");
    milliseconds = std::ceil(*seconds * 1000);
  } else {
    NEAP_LET(milliseconds,
             ToAtLeast(INT64_MIN, text, "ERR timeout is not an integer or out of range"));
  }
  if (milliseconds < 0) return Refusal("ERR timeout is negative");
  if (milliseconds >= INT64_MAX / 2) return Refusal("ERR timeout is out of range");
  return std::min(std::chrono::milliseconds(static_cast<std::int64_t>(milliseconds)),
                  kLongestTimeout);
}

Task<Result<>> WaitFor(Call& call, Args keys, Duration timeout, bool takes) {
  for (const std::string_view key : call.resumed ? keys : Args{}) {
    NEAP_CO_LET(const bool missed, co_await MayHaveMissed(call, key));
    if (missed) co_return Refusal(kMayHaveMissed);
  }
  if (!call.may_wait) {
    // The last try of a wait whose time is up.
    if (call.resumed) {
      // Its host can't know how long it was away, if its clocks stood still.
      const Duration overdue = call.transaction.PeekTime() - WaitingSince(call) - timeout;
      if (overdue > kLongestAbsence) co_return Refusal(kMayHaveMissed);
      call.reply.Rewind(call.reply_start);
      call.reply.NullArray();
    }
    co_return {};
  }
  Blocked blocked{.vigil = {.family = call.family, .most = timeout, .takes = takes}};
  blocked.vigil.since = call.resumed ? *call.resumed : call.transaction.NewWait();
  blocked.looked = call.transaction.PeekTime();
  if (SizeBytes(keys) > kMaxAwaitedBytes || keys.size() > kMaxAwaitedKeys) {
    co_return Fail(ErrorKind::kInvalid,
                   "ERR too many keys to wait for: the limits are {} KiB and {} keys",
                   kMaxAwaitedBytes / kKiB, kMaxAwaitedKeys);
  }
  for (const std::string_view key : keys) {
    NEAP_CO_LET(const auto value, co_await call.Get(key));
    blocked.vigil.keys.emplace_back(key);
    blocked.digests.push_back(Digest(value));
  }
  call.reply.Rewind(call.reply_start);
  call.footer_bytes += SizeBytes(keys) + (keys.size() * sizeof(WatchedKey));
  if (call.Fits(0)) call.footer.blocked = std::move(blocked);
  co_return {};
}

void ChargeForPlaces(const Call& call, std::size_t places) {
  if (places > 1) call.meter.Spend((places - 1) * kOperationCost);
}

Task<Result<>> AwaitChange(Call& call) {
  NEAP_CO_LET(Blocked seen, Decode<Blocked>(Bytes(nullptr, call.args[1])));
  engine::Vigil& vigil = seen.vigil;
  if (!call.meter.Take((2 * call.args[1].size()) + (vigil.keys.size() * kKeptOnPrimaryBytes))) {
    co_return Meter::Starved();
  }
  if (vigil.family >= call.transaction.all_families() || seen.digests.size() != vigil.keys.size()) {
    co_return Fail(ErrorKind::kDamaged, "a forwarded batch is malformed");
  }
  ChargeForPlaces(call, vigil.keys.size());
  if (vigil.most == 0s) {
    call.transaction.EndWait(vigil.since);
    co_return {};
  }
  // A blocked client's places tell what it has missed, and whether that is for it. A subscriber has
  // none.
  const bool subscriber = vigil.family == call.transaction.hidden_family();
  for (std::size_t i = 0; subscriber && i < vigil.keys.size(); ++i) {
    NEAP_CO_LET(const auto value, co_await call.transaction.Get(vigil.family, vigil.keys[i]));
    if (Digest(value) != seen.digests[i]) co_return {};
  }
  vigil.most = std::clamp(vigil.most, Duration::zero(), kLongestVigil);
  co_await call.transaction.AwaitPut(vigil);
  co_return {};
}

Task<Result<Aside>> RunAside(Tenant& tenant, Batch batch, PartitionIndex partition) {
  batch.operations = batch.room_bytes = 0;
  std::string out;
  NEAP_CO_TRY(co_await tenant.RunIn(partition, batch, out, nullptr));
  NEAP_CO_LET(Footer footer, TakeFooter(out, 0));
  co_return Aside{Bytes(std::move(out)), std::move(footer)};
}

Task<Result<Aside>> RunAside(Tenant& tenant, Access access, std::string_view step,
                             std::string argument) {
  PendingBatch steps;
  steps.Add(access, 0, std::array<std::string_view, 2>{step, argument});
  co_return co_await RunAside(tenant, steps.Seal({.room_bytes = kMaxMessageBytes}));
}

Task<Result<>> AwaitChange(Tenant& tenant, const Blocked& seen, PartitionIndex partition) {
  PendingBatch steps;
  steps.Add(Access::kRead, 0, std::array<std::string_view, 2>{kAwaitStep, Encode(seen)});
  NEAP_CO_TRY(co_await RunAside(tenant, steps.Seal({.room_bytes = kMaxMessageBytes}), partition));
  co_return {};
}

Task<> RunBlocking(Session& session, Access access, Args args) {
  if (std::ranges::any_of(args, IsJobQueue)) session.pipe.attendance().OnWaitForJob();
  Wait wait(session);
  co_await wait.Answer(access, args);
  co_await wait.GivePlaceBack();
}

}  // namespace neap::redis
