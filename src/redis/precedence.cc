#include "redis/precedence.h"

#include "base/rare.h"

namespace neap::redis {
namespace {

// These use keys that they don't name.
constexpr auto kSweeping =
    std::to_array<std::string_view>({"flushdb", "flushall", "delrange", "keys", "randomkey", "scan",
                                     "dbsize", kScanStep, kCountStep, kKeyspaceStep});
// These reach past the client's own family.
constexpr auto kCrossing =
    std::to_array<std::string_view>({"flushall", "move", "copy", kKeyspaceStep});
// These change a stream, but give its readers nothing new.
constexpr auto kBringNoNews = std::to_array<std::string_view>(
    {"xack", "xclaim", "xautoclaim", "xreadgroup", "xdel", "xtrim"});

bool IsAmong(std::span<const std::string_view> names, const Signature& signature) {
  return std::ranges::find(names, signature.name) != names.end();
}

// Where the signature can't tell, any argument may be one.
KeyPositions PossibleKeys(const Signature& signature) {
  const bool unknown = signature.keys == Keys::kNone || signature.name == "sort";
  return unknown ? KeyPositions{1, -1, 1} : signature.key_positions();
}

// The clients that its batch has woken so far can be served only once that is logged.
bool MustBeLeft(Call& call, FamilyIndex family, std::optional<std::string_view> key) {
  if (!call.may_be_left || !call.transaction.MakesReady(family, key)) return false;
  Rare<"redis: a pipeline is cut for a blocked client">();
  return true;
}

Task<bool> GiveWayAtKeys(Call& call, const Signature& signature, FamilyIndex family,
                         engine::KeyUse use) {
  const auto [first, last, step] = PossibleKeys(signature);
  const std::size_t end = (last < 0 ? call.args.size() : 0) + last + 1;
  for (std::size_t i = first; i < end; i += step) {
    const std::string_view key = call.args[i];
    if (key.size() > engine::kMaxKeyBytes) continue;
    call.meter.Spend(key.size());
    if (call.meter.MustRest()) co_await call.meter.Rest();
    if (!call.transaction.Awaited(family, key)) continue;
    if (MustBeLeft(call, family, key)) co_return false;
    co_await call.transaction.GiveWay(family, key, use);
  }
  co_return true;
}

}  // namespace

Task<bool> GiveWayToBlocked(Call& call, const Signature& signature) {
  engine::KeyUse use{.writes = signature.access > Access::kRead};
  const bool sweeps = IsAmong(kSweeping, signature);
  const bool crosses = IsAmong(kCrossing, signature);
  // A script need not name its keys. It gives way as it comes to them, but can't be left then.
  if ((sweeps || signature.name.starts_with("eval")) && MustBeLeft(call, call.family, {})) {
    co_return false;
  }
  if (sweeps) {
    if (!crosses) use.only_family = call.family;
    co_await call.transaction.GiveWayEverywhere(use);
    co_return true;
  }
  if (!crosses) co_return co_await GiveWayAtKeys(call, signature, call.family, use);
  for (std::int64_t number = 0; const auto family = call.FamilyNumbered(number); ++number) {
    if (!co_await GiveWayAtKeys(call, signature, *family, use)) co_return false;
  }
  co_return true;
}

void NoteForBlocked(Call& call, const Signature& signature) {
  engine::Transaction& transaction = call.transaction;
  if (signature.name.starts_with('x') && IsAmong(kBringNoNews, signature)) {
    transaction.NoteNoNews(transaction.written_bytes() - call.written_before);
  }
  if (call.footer.blocked) {
    using enum engine::Role;
    const engine::Vigil& vigil = call.footer.blocked->vigil;
    const engine::Role reading = signature.access == Access::kRead ? kReader : kConsumer;
    const bool moves = signature.keys == Keys::kFirstTwo;
    transaction.WaitOn(vigil, vigil.takes ? kTaker : reading,
                       moves ? std::optional(call.args[2]) : std::nullopt);
  } else if (call.resumed) {
    transaction.EndWait(*call.resumed);
  }
}

}  // namespace neap::redis
