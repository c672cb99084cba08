#include "redis/precedence.h"

#include "base/rare.h"
#include "redis/types/streams.h"

namespace neap::redis {
namespace {

constexpr std::size_t kMostKeys = 256;
// These take nothing away from a list, a sorted set or a stream.
constexpr auto kHarmless =
    std::to_array<std::string_view>({"lpush", "rpush", "lpushx", "rpushx", "linsert", "zadd",
                                     "zincrby", "xack", "xclaim", "xautoclaim"});
// These change keys that their signatures don't show.
constexpr auto kSweeping =
    std::to_array<std::string_view>({"flushdb", "flushall", "delrange", "copy", "sort"});
// These remove even an entry that came after they were sent.
constexpr auto kErasing =
    std::to_array<std::string_view>({"del", "unlink", "rename", "flushdb", "flushall"});

// Whether a put that someone has yet to see has expired. A push would start a new collection in its
// place.
Task<bool> ExpiredUnseen(Call& call, std::string_view key) {
  if (call.transaction.UnseenPuts(call.family, key) == 0) co_return false;
  const Result<std::optional<engine::Value>> value = co_await call.Get(key);
  co_return value.has_value() && !value->has_value();
}

// Absent if it can take nothing that anyone has yet to see.
Task<std::optional<engine::Removal>> RemovalOf(Call& call, const Signature& signature) {
  const bool harmless = std::ranges::count(kHarmless, signature.name) > 0;
  if ((harmless || signature.name == "xadd") && co_await ExpiredUnseen(call, call.key())) {
    co_return engine::Removal{};
  }
  if (signature.name == "xadd" || signature.name == "xtrim") {
    const std::size_t unseen = call.transaction.UnseenPuts(call.family, call.key());
    if (unseen == 0) co_return std::nullopt;
    // The command itself will tell what is wrong.
    const Result<std::uint64_t> spared = co_await CountSpared(call, signature.name == "xadd");
    if (!spared || *spared >= unseen) co_return std::nullopt;
    co_return engine::Removal{.spared_puts = *spared, .later_puts = true};
  }
  if (signature.access < Access::kShrink || harmless) co_return std::nullopt;
  co_return engine::Removal{.later_puts = std::ranges::count(kErasing, signature.name) > 0};
}

// Where the signature can't tell, any argument may be one.
std::vector<std::string_view> KeysOf(const Signature& signature, Args args, std::size_t most) {
  const auto [first, last, step] =
      signature.keys == Keys::kNone ? KeyPositions{1, -1, 1} : signature.key_positions();
  const std::size_t end = (last < 0 ? args.size() : 0) + last + 1;
  std::vector<std::string_view> keys;
  for (std::size_t i = first; i < end && keys.size() < most; i += step) {
    if (args[i].size() <= engine::kMaxKeyBytes) keys.push_back(args[i]);
  }
  return keys;
}

}  // namespace

Task<bool> GiveWayToBlocked(Call& call, const Signature& signature) {
  if (call.resumed) {
    const bool moves = signature.name == "blmove" || signature.name == "brpoplpush";
    if (moves && call.args[1] != call.args[2] && co_await ExpiredUnseen(call, call.args[2])) {
      co_await call.transaction.GiveWay(call.family, call.args[2], {});
    }
    co_return true;
  }
  std::optional<engine::Removal> removal = co_await RemovalOf(call, signature);
  if (!removal) co_return true;
  engine::Transaction& transaction = call.transaction;
  const std::vector<std::string_view> keys = KeysOf(signature, call.args, kMostKeys);
  const bool sweeps = keys.size() == kMostKeys || std::ranges::count(kSweeping, signature.name) > 0;
  const auto awaited = [&](std::string_view key) {
    call.meter.Spend(key.size());
    return transaction.Awaited(call.family, key);
  };
  // A script need not name its keys. It gives way as it comes to them, but can't be left then.
  if (call.may_be_left &&
      (sweeps || signature.name.starts_with("eval") || std::ranges::any_of(keys, awaited)) &&
      transaction.HasPutAwaited()) {
    Rare<"redis: a pipeline is cut for a blocked client">();
    co_return false;
  }
  // A busy stream holds these up for all of their time, so they wait only at keys that they remove.
  if (signature.name == "del" || signature.name == "unlink") {
    for (const std::string_view key : call.args.subspan(1)) {
      if (call.meter.MustRest()) co_await call.meter.Rest();
      if (awaited(key)) co_await transaction.GiveWay(call.family, key, *removal);
    }
    co_return true;
  }
  if (signature.name == "flushdb") removal->only_family = call.family;
  if (sweeps) {
    co_await transaction.GiveWayEverywhere(*removal);
    co_return true;
  }
  for (const std::string_view key : keys) {
    if (awaited(key)) co_await transaction.GiveWay(call.family, key, *removal);
  }
  co_return true;
}

void EndPrecedence(Call& call, const Signature& signature) {
  if (call.footer.blocked) {
    const engine::Vigil& vigil = call.footer.blocked->vigil;
    const std::vector<std::string_view> keys(vigil.keys.begin(), vigil.keys.end());
    call.transaction.EndPrecedence(call.family, keys, {vigil.since, true, vigil.takes});
  } else if (call.resumed && call.transaction.has_waiters()) {
    call.transaction.EndPrecedence(call.family, KeysOf(signature, call.args, SIZE_MAX),
                                   {call.resumed});
  }
}

}  // namespace neap::redis
