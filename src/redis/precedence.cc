#include "redis/precedence.h"

#include "base/checksum.h"
#include "base/codec.h"
#include "base/rare.h"
#include "redis/limits.h"
#include "redis/queue_work.h"
#include "redis/used_keys.h"

namespace neap::redis {
namespace {

// These use keys that they don't name.
constexpr auto kSweeping = std::to_array<std::string_view>(
    {"flushdb", "flushall", "delrange", "keys", "randomkey", "scan", "dbsize", kScanStep,
     kCountStep, kKeyspaceStep, kCountFamiliesStep});
// These reach past the client's own family.
constexpr auto kCrossing = std::to_array<std::string_view>(
    {"flushall", "move", "copy", kKeyspaceStep, kCountFamiliesStep});
constexpr auto kPushes = std::to_array<std::string_view>({"lpush", "rpush", "zadd", "xadd"});
// These change a stream, but give its readers nothing new.
constexpr auto kBringNoNews = std::to_array<std::string_view>(
    {"xack", "xclaim", "xautoclaim", "xreadgroup", "xdel", "xtrim"});

bool IsAmong(std::span<const std::string_view> names, const Signature& signature) {
  return std::ranges::find(names, signature.name) != names.end();
}

// Where the signature can't tell, any argument may be one.
KeyPositions PossibleKeys(const Signature& signature) {
  const bool unknown = signature.keys == Keys::kNone || signature.name == "sort" ||
                       signature.name.ends_with("store") || signature.name.starts_with("georadius");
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
    if (MustBeLeft(call, family, key)) {
      if (IsAmong(kPushes, signature)) call.transaction.ExpectPush(family, key);
      co_return false;
    }
    co_await call.transaction.GiveWay(family, key, use);
  }
  co_return true;
}

std::uint64_t HashKey(std::string_view key) { return Checksum(key.substr(0, kKiB), key.size()); }

// False if the steps may write any key. `steps` counts those that have been gone through.
bool AddWrittenKeys(Decoder& decoder, WrittenKeys& keys, std::size_t& steps,
                    bool in_block = false) {
  constexpr std::size_t kMostKeys = 2 * kTurnCommands;
  Step step;
  while (!decoder.rest().empty()) {
    decoder.Get(step);
    if (decoder.failed() || step.args.empty() || steps++ == kMostKeys) return false;
    if (step.args[0] == kBlockStep) {
      const Bytes block(nullptr, step.args.back());
      Decoder inner(block);
      if (in_block || !AddWrittenKeys(inner, keys, steps, /*in_block=*/true)) return false;
      continue;
    }
    const DataCommand* const command = DataCommands().Find(step.args[0]);
    if (command == nullptr || command->signature.access <= Access::kRead) continue;
    const Signature& signature = command->signature;
    if (!signature.Accepts(step.args) || IsAmong(kSweeping, signature)) return false;
    KeyPositions at = PossibleKeys(signature);
    if (signature.name.starts_with("eval")) {
      const std::int64_t declared = ParseInteger(step.args[2]).value_or(0);
      if (declared <= 0 || declared > std::ssize(step.args) - 3) return false;
      at = {3, static_cast<int>(2 + declared), 1};
      keys.script = true;
    }
    const std::size_t end = (at.last < 0 ? step.args.size() : 0) + at.last + 1;
    for (std::size_t i = at.first; i < end; i += at.step) {
      if (keys.hashes.size() == kMostKeys) return false;
      keys.hashes.push_back(HashKey(step.args[i]));
    }
  }
  return true;
}

}  // namespace

Task<bool> GiveWayToBlocked(Call& call, const Signature& signature) {
  engine::KeyUse use{.writes = signature.access > Access::kRead, .may_block = call.may_wait};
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

WrittenKeys KeysOf(const Batch& batch) {
  WrittenKeys keys;
  Decoder decoder(batch.commands);
  if (decoder.Take<Header>().resumed) return keys;
  std::size_t steps = 0;
  return AddWrittenKeys(decoder, keys, steps) ? keys : WrittenKeys{.any = true};
}

void NoteUsedKeys(const Call& call, const Signature& signature) {
  constexpr std::size_t kMostKeys = 128 * kKiB;
  UsedKeys* const used = call.venue.used;
  const bool writes = signature.access > Access::kRead;
  if (used == nullptr || signature.access == Access::kNone) return;
  // A short block's steps have been here already.
  if (!call.in_script && signature.name != kBlockStep)
    used->tells_data = used->tells_data || HasDataInReply(call);
  if (!writes && !call.in_script) return;
  used->removes = used->removes || (writes && signature.access != Access::kGrow &&
                                    call.transaction.written_bytes() > call.written_before);
  used->resumed = used->resumed || call.resumed;
  used->script = used->script || call.in_script;
  // A script is judged by the commands that it calls, and the host's own steps name no key.
  if (signature.name.starts_with("eval")) return;
  if (signature.keys == Keys::kNone && DataCommands().Find(signature.name) == nullptr) return;
  UsedKeys::Set& keys = writes ? used->written : used->read;
  const auto [first, last, step] = PossibleKeys(signature);
  const std::size_t end = (last < 0 ? call.args.size() : 0) + last + 1;
  keys.any = keys.any || keys.hashes.size() + end > kMostKeys || IsAmong(kSweeping, signature);
  const auto add = [&](FamilyIndex family) {
    for (std::size_t i = first; i < end && !keys.any; i += step) {
      const std::uint64_t hash = HashKey(call.args[i]) + family;
      if (keys.hashes.empty() || keys.hashes.back() != hash) keys.hashes.push_back(hash);
    }
  };
  if (!IsAmong(kCrossing, signature)) return add(call.family);
  for (std::int64_t number = 0; const auto family = call.FamilyNumbered(number); ++number)
    add(*family);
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
                       moves ? std::optional(call.args[2]) : call.group);
  } else if (call.resumed) {
    transaction.EndWait(*call.resumed);
  }
}

}  // namespace neap::redis
