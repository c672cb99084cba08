#include "redis/destination.h"

#include "base/codec.h"
#include "redis/data_commands.h"

namespace neap::redis {
namespace {

struct Position {
  std::string_view command;
  std::size_t index = 0;
};

// Of the argument that says how many keys follow it.
constexpr auto kCounts = std::to_array<Position>({{"eval", 2},
                                                  {"evalsha", 2},
                                                  {"eval_ro", 2},
                                                  {"evalsha_ro", 2},
                                                  {"lmpop", 1},
                                                  {"blmpop", 2},
                                                  {"zmpop", 1},
                                                  {"bzmpop", 2},
                                                  {"sintercard", 1},
                                                  {"zintercard", 1},
                                                  {"zunion", 1},
                                                  {"zinter", 1},
                                                  {"zdiff", 1},
                                                  {"zunionstore", 2},
                                                  {"zinterstore", 2},
                                                  {"zdiffstore", 2}});

// Of the first option, for those that may say STORE among them.
constexpr auto kStoring =
    std::to_array<Position>({{"sort", 2}, {"georadius", 6}, {"georadiusbymember", 5}});

constexpr auto kWithKeyAfterWord =
    std::to_array<std::string_view>({"bitop", "memory", "object", "xgroup", "xinfo"});

constexpr auto kSpanning =
    std::to_array<std::string_view>({"flushall", "flushdb", "keys", "randomkey", "script",
                                     kCountStep, kCountFamiliesStep, kScanStep});

Destination ForKey(std::string_view key) { return {Destination::Kind::kSlot, SlotOf(key)}; }

// Of a command whose signature has none.
Args OtherKeys(const Signature& signature, Args args) {
  if (std::ranges::count(kWithKeyAfterWord, signature.name) > 0) return args.subspan(2);
  return MovableKeys(signature, args);
}

// The last one counts. An option's argument may look like an option.
Args StoredKey(Args options) {
  Args key;
  for (std::size_t i = 0; i + 1 < options.size(); ++i) {
    if (IsWord(options[i], "store") || IsWord(options[i], "storedist")) {
      key = options.subspan(++i, 1);
    } else if (IsWord(options[i], "by") || IsWord(options[i], "get")) {
      ++i;
    }
  }
  return key;
}

}  // namespace

Args MovableKeys(const Signature& signature, Args args) {
  const auto* const storing = std::ranges::find(kStoring, signature.name, &Position::command);
  if (storing != kStoring.end())
    return StoredKey(args.subspan(std::min(storing->index, args.size())));
  if (!signature.name.starts_with("xread")) return CountedKeys(signature, args);
  for (std::size_t i = 1; i < args.size(); i += IsWord(args[i], "group") ? 3 : 1) {
    if (IsWord(args[i], "streams")) return args.subspan(i + 1, (args.size() - i) / 2);
  }
  return {};
}

bool HasMovableKeys(const Signature& signature) {
  return signature.name.starts_with("xread") ||
         std::ranges::count(kStoring, signature.name, &Position::command) > 0 ||
         std::ranges::count(kCounts, signature.name, &Position::command) > 0;
}

KeyPositions FixedKeys(const Signature& signature) {
  if (std::ranges::count(kWithKeyAfterWord, signature.name) == 0) return signature.key_positions();
  return {2, signature.name == "bitop" ? -1 : 2, 1};
}

Args CountedKeys(const Signature& signature, Args args) {
  const auto* const count = std::ranges::find(kCounts, signature.name, &Position::command);
  if (count == kCounts.end()) return {};
  const Args rest = args.subspan(count->index + 1);
  const std::int64_t keys = ParseInteger(args[count->index]).value_or(0);
  // If it is out of range, the command will say so.
  return keys < 0 || keys > std::ssize(rest) ? Args() : rest.first(keys);
}

Destination DestinationOf(Args args) {
  const DataCommand* command = DataCommands().Find(args[0]);
  if (command == nullptr) command = InternalSteps().Find(args[0]);
  const Signature& signature = command->signature;
  // Their signatures give the ends of the range as keys.
  if (signature.name == "range" || signature.name == "delrange") return {Destination::Kind::kAll};
  if (signature.keys != Keys::kNone) return ForKey(args[1]);
  if (signature.name == kBlockStep) return DestinationOfBlock(args[2]);
  if (const Args keys = OtherKeys(signature, args); !keys.empty()) return ForKey(keys.front());
  if (std::ranges::count(kSpanning, signature.name) > 0) return {Destination::Kind::kAll};
  return {};
}

HashSlot FirstSlot(const Batch& batch) {
  Decoder decoder(batch.commands);
  std::ignore = decoder.Take<Header>();
  return DestinationOf(decoder.Take<Step>().args).slot;
}

Destination DestinationOfBlock(std::string_view steps) {
  const Bytes encoded(nullptr, steps);
  Decoder decoder(encoded);
  for (Step step; !decoder.rest().empty();) {
    decoder.Get(step);
    const Destination destination = DestinationOf(step.args);
    if (destination.kind == Destination::Kind::kSlot) return destination;
  }
  return {};
}

}  // namespace neap::redis
