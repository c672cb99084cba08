#include "redis/precedence.h"

#include <utility>

#include "base/rare.h"
#include "redis/limits.h"

namespace neap::redis {
namespace {

static_assert(kLongestVigil == engine::kWholeVigil);

constexpr std::size_t kMostKeys = 256;
constexpr std::size_t kMostXaddOptions = 8;  // With the words before them.
// These take nothing away from a list, a sorted set or a stream.
constexpr auto kHarmless =
    std::to_array<std::string_view>({"lpush", "rpush", "lpushx", "rpushx", "linsert", "zadd",
                                     "zincrby", "xack", "xclaim", "xautoclaim"});
// These change keys that their signatures don't show.
constexpr auto kSweeping =
    std::to_array<std::string_view>({"flushdb", "flushall", "delrange", "copy", "sort"});

// A cap that is above the number of entries that anyone has yet to see removes only older ones.
bool TrimsUnseen(Call& call) {
  const Args options = call.args.first(std::min(call.args.size(), kMostXaddOptions)).subspan(2);
  for (std::size_t i = 0; i + 1 < options.size(); ++i) {
    if (IsWord(options[i], "minid")) return true;
    if (!IsWord(options[i], "maxlen")) continue;
    const bool marked = i + 2 < options.size() && (options[i + 1] == "~" || options[i + 1] == "=");
    return std::cmp_less_equal(ParseInteger(options[i + (marked ? 2 : 1)]).value_or(0),
                               call.transaction.UnseenPuts(call.family, call.key()));
  }
  return false;
}

bool MayTake(Call& call, const Signature& signature) {
  if (signature.name == "xadd" || signature.name == "xtrim") return TrimsUnseen(call);
  return signature.access >= Access::kShrink && std::ranges::count(kHarmless, signature.name) == 0;
}

// Before format 3 a further try looks like a first.
bool WasBlocked(const Call& call) {
  return call.resumed || (call.may_wait && call.transaction.format() < Format::kV3);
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
  if (WasBlocked(call) || !MayTake(call, signature)) co_return true;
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
  if (sweeps) {
    co_await transaction.GiveWayEverywhere();
    co_return true;
  }
  for (const std::string_view key : keys) {
    if (awaited(key)) co_await transaction.GiveWay(call.family, key);
  }
  co_return true;
}

void EndPrecedence(Call& call, const Signature& signature) {
  if (!WasBlocked(call)) return;
  for (const std::string_view key : KeysOf(signature, call.args, SIZE_MAX)) {
    call.transaction.EndPrecedence(call.family, key, call.resumed, call.footer.blocked.has_value());
  }
}

}  // namespace neap::redis
