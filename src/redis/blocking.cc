#include "redis/blocking.h"

#include <absl/cleanup/cleanup.h>

#include <cmath>

#include "base/codec.h"
#include "base/rare.h"
#include "base/sync.h"
#include "redis/limits.h"
#include "redis/session_commands.h"

namespace neap::redis {
namespace {

// Longer ones are as good as for ever.
constexpr std::chrono::milliseconds kLongestTimeout = std::chrono::years(100);
// Between tries, while the database has no primary.
constexpr Duration kPause = 100ms;

// What a wait keeps for each key, beside its name: on the client's host, and on the primary.
constexpr std::size_t kKeptForKeyBytes = 160;
constexpr std::size_t kKeptOnPrimaryBytes = 144;

// The names are kept as they came from the primary, encoded again, in a batch, and on their way.
std::size_t KeptBytes(const Blocked& blocked, Args words) {
  std::size_t bytes = words.size_bytes();
  for (const std::string& key : blocked.vigil.keys) bytes += kKeptForKeyBytes + (4 * key.size());
  return bytes;
}

Task<Result<>> AwaitHangUp(Session& session) {
  co_await session.pipe.AwaitHangUp();
  session.quitting = true;
  co_return Fail(ErrorKind::kUnavailable, "the connection is closing");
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
  if (!call.may_wait) co_return {};
  Blocked blocked{.vigil = {.family = call.family, .most = timeout, .takes = takes}};
  std::size_t bytes = 0;
  for (const std::string_view key : keys) {
    bytes += sizeof(WatchedKey) + key.size();
    if (bytes > kMaxAwaitedBytes) {
      co_return Fail(ErrorKind::kInvalid, "ERR too many keys to wait for: the limit is {} KiB",
                     kMaxAwaitedBytes / kKiB);
    }
    NEAP_CO_LET(const auto value, co_await call.Get(key));
    blocked.vigil.keys.emplace_back(key);
    blocked.digests.push_back(Digest(value));
  }
  call.reply.Rewind(call.reply_start);
  call.footer_bytes += bytes;
  if (call.Fits(0)) call.footer.blocked = std::move(blocked);
  co_return {};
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
  for (std::size_t i = 0; i < vigil.keys.size(); ++i) {
    NEAP_CO_LET(const auto value, co_await call.transaction.Get(vigil.family, vigil.keys[i]));
    if (Digest(value) != seen.digests[i]) co_return {};
  }
  vigil.most = std::clamp(vigil.most, Duration::zero(), kLongestVigil);
  co_await call.transaction.AwaitPut(vigil);
  co_return {};
}

Task<Result<Aside>> RunAside(Tenant& tenant, Access access, std::string_view step,
                             std::string argument) {
  PendingBatch steps;
  steps.Add(access, 0, std::array<std::string_view, 2>{step, argument});
  Batch batch = steps.Seal({.room_bytes = kMaxMessageBytes});
  batch.operations = batch.room_bytes = 0;
  std::string out;
  NEAP_CO_TRY(co_await tenant.Run(batch, out, nullptr));
  NEAP_CO_LET(Footer footer, TakeFooter(out, 0));
  co_return Aside{Bytes(std::move(out)), std::move(footer)};
}

Task<Result<>> AwaitChange(Tenant& tenant, const Blocked& seen) {
  NEAP_CO_TRY(co_await RunAside(tenant, Access::kRead, kAwaitStep, Encode(seen)));
  co_return {};
}

Task<> RunBlocking(Session& session, Access access, Args args) {
  io::Runtime& runtime = session.commons.runtime;
  const Instant since = runtime.WallTime();
  const Uptime began = runtime.Now();
  std::vector<std::string> resolved;
  std::optional<Uptime> waited_from;
  for (std::vector<std::string_view> words(args.begin(), args.end());;) {
    session.batch.Add(access, session.profile.family, words);
    const bool again = waited_from.has_value();
    Header header{.may_wait = true};
    if (again && runtime.format() >= Format::kV3) header.resumed = since;
    std::optional<Footer> footer = co_await RunAlone(session, std::move(header), again);
    if (!footer || !footer->blocked) co_return;

    Blocked& blocked = *footer->blocked;
    session.waiting_bytes = KeptBytes(blocked, words);
    const absl::Cleanup release = [&session] { session.waiting_bytes = 0; };
    if (const Result<> held = session.TryHold(); !held)
      co_return session.reply().Error(held.error().message);
    if (!blocked.last_words.empty() && blocked.last_words.size() < words.size()) {
      resolved = std::exchange(blocked.last_words, {});
      std::ranges::copy(resolved, words.end() - std::ssize(resolved));
    }
    const Uptime deadline = blocked.vigil.most > 0s ? began + blocked.vigil.most : Uptime::max();
    blocked.vigil.since = since;
    if (waited_from && runtime.Now() - *waited_from < kLeastWait) {
      co_await io::Sleep(runtime, kLeastWait);
    }
    waited_from = runtime.Now();
    if (*waited_from >= deadline) {
      // The primary keeps its place for a next vigil, and would have others give way to it.
      if (again && runtime.format() >= Format::kV3) {
        blocked.vigil.most = 1us;
        std::ignore = co_await AwaitChange(*session.tenant, blocked);
      }
      co_return session.reply().NullArray();
    }
    for (;;) {
      blocked.vigil.most = std::min(deadline - runtime.Now(), kLongestVigil);
      const Result<> changed =
          co_await WhenEither(AwaitChange(*session.tenant, blocked), AwaitHangUp(session));
      // A connection with much unread input is not told of its end.
      if (const Result<> present = session.pipe.attendance().Verify(); !present) {
        session.quitting = true;
        co_return session.reply().Error(NotDone(present.error()));
      }
      if (changed) break;
      const ErrorKind kind = changed.error().kind;
      if (session.quitting || (kind != ErrorKind::kUnavailable && kind != ErrorKind::kUnknown)) {
        co_return session.reply().Error(NotDone(changed.error()));
      }
      Rare<"redis: a blocked client waits for a primary">();
      co_await io::Sleep(runtime, kPause);
      // A null would say that nothing came.
      if (runtime.Now() >= deadline) co_return session.reply().Error(NotDone(changed.error()));
    }
  }
}

}  // namespace neap::redis
