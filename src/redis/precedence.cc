#include "redis/precedence.h"

#include "base/rare.h"

namespace neap::redis {
namespace {

constexpr std::size_t kMostKeys = 256;
// These take nothing away from a list or a sorted set.
constexpr std::array<std::string_view, 7> kAdders{"lpush",   "rpush", "lpushx", "rpushx",
                                                  "linsert", "zadd",  "zincrby"};

// Where the signature can't tell, any argument may be one.
std::vector<std::string_view> KeysOf(const Signature& signature, Args args) {
  const auto [first, last, step] =
      signature.keys == Keys::kNone ? KeyPositions{1, -1, 1} : signature.key_positions();
  const std::size_t end = (last < 0 ? args.size() : 0) + last + 1;
  std::vector<std::string_view> keys;
  for (std::size_t i = first; i < end && keys.size() < kMostKeys; i += step) {
    if (args[i].size() <= engine::kMaxKeyBytes) keys.push_back(args[i]);
  }
  return keys;
}

}  // namespace

Task<bool> GiveWayToBlocked(Call& call, const Signature& signature) {
  if (signature.access < Access::kShrink || std::ranges::count(kAdders, signature.name) > 0) {
    co_return true;
  }
  for (const std::string_view key : KeysOf(signature, call.args)) {
    call.meter.Spend(key.size());
    if (!call.transaction.Awaited(call.family, key)) continue;
    if (call.may_be_left && call.transaction.written_bytes() > 0) {
      Rare<"redis: a pipeline is cut for a blocked client">();
      co_return false;
    }
    co_await call.transaction.GiveWay(call.family, key);
  }
  co_return true;
}

void EndPrecedence(Call& call, const Signature& signature) {
  for (const std::string_view key : KeysOf(signature, call.args)) {
    call.transaction.EndPrecedence(call.family, key);
  }
}

}  // namespace neap::redis
