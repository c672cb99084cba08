// The commands that move, copy or describe a key of any type.
#include "redis/types/common.h"

namespace neap::redis {
namespace {

using collections::Name;

constexpr std::string_view kSameObject = "ERR source and destination objects are the same";

// Makes way at `to`, and returns whether it could.
Task<Result<bool>> Clear(Call& call, Name to, bool replaces) {
  NEAP_CO_LET(const Found old, co_await call.transaction.Get(to.family, to.key));
  if (old && replaces) collections::Remove(call.transaction, to, *old);
  co_return !old || replaces;
}

template <bool Replaces>
Task<Result<>> Rename(Call& call) {
  const Name from{call.family, call.args[1]};
  const Name to{call.family, call.args[2]};
  NEAP_CO_LET(const Found value, co_await call.Get(from.key));
  if (!value) co_return Refusal("ERR no such key");
  NEAP_CO_LET(const bool clear, from != to ? co_await Clear(call, to, Replaces) : false);
  if (clear) collections::Move(call.transaction, from, *value, to);
  Replaces ? call.reply.Ok() : call.reply.Integer(clear ? 1 : 0);
  co_return {};
}

Task<Result<>> Move(Call& call) {
  NEAP_CO_LET(const FamilyIndex family, call.ToFamily(call.args[2]));
  if (family == call.family) co_return Refusal(kSameObject);
  const Name to{family, call.key()};
  NEAP_CO_LET(const Found value, co_await call.Get(call.key()));
  NEAP_CO_LET(const bool clear, value ? co_await Clear(call, to, /*replaces=*/false) : false);
  if (value && clear) collections::Move(call.transaction, {call.family, call.key()}, *value, to);
  co_return call.Answer(clear ? 1 : 0);
}

Task<Result<>> Copy(Call& call) {
  Name to{call.family, call.args[2]};
  bool replaces = false;
  for (std::size_t i = 3; i < call.args.size(); ++i) {
    if (IsWord(call.args[i], "replace")) {
      replaces = true;
    } else if (IsWord(call.args[i], "db") && i + 1 < call.args.size()) {
      NEAP_CO_LET(to.family, call.ToFamily(call.args[++i]));
    } else {
      co_return SyntaxError();
    }
  }
  if (to == Name{call.family, call.key()}) co_return Refusal(kSameObject);
  NEAP_CO_LET(const Found value, co_await call.Get(call.key()));
  NEAP_CO_LET(const bool clear, value ? co_await Clear(call, to, replaces) : false);
  if (value && clear) NEAP_CO_TRY(co_await collections::Copy(call.transaction, *value, to));
  co_return call.Answer(clear ? 1 : 0);
}

// The name that Redis would give to the nearest of its forms.
std::string_view EncodingOf(const engine::Value& value) {
  constexpr std::size_t kEmbeddedBytes = 44;
  const bool large = collections::IdOf(value).has_value();
  switch (collections::TypeOf(value)) {
    case Type::kString:
      if (ParseInteger(value.bytes.view())) return "int";
      return value.bytes.size() <= kEmbeddedBytes ? "embstr" : "raw";
    case Type::kHash:
      return large ? "hashtable" : "listpack";
    case Type::kSet:
      return "hashtable";
    case Type::kList:
      return "quicklist";
    case Type::kSortedSet:
      return large ? "skiplist" : "listpack";
    default:
      return "stream";
  }
}

Task<Result<bool>> IsSmallSetOfIntegers(Call& call, std::string_view key) {
  constexpr std::size_t kMostMembers = 512;
  NEAP_CO_LET(Table set, co_await OpenSet(call, key));
  if (set.size() > kMostMembers) co_return false;
  bool integers = true;
  NEAP_CO_TRY(co_await set.ForEach(Contents::kKeys, [&](const Item& each) {
    integers = integers && ParseInteger(each.key).has_value();
    return integers;
  }));
  co_return integers;
}

Task<Result<>> Object(Call& call) {
  if (!IsWord(call.args[1], "encoding") || call.args.size() != 3) {
    co_return UnknownSubcommand(call.args, "OBJECT ENCODING");
  }
  NEAP_CO_LET(const Found value, co_await call.Get(call.args[2]));
  const bool is_set = value && collections::TypeOf(*value) == Type::kSet;
  NEAP_CO_LET(const bool integers,
              is_set ? co_await IsSmallSetOfIntegers(call, call.args[2]) : false);
  value ? call.reply.Bulk(integers ? "intset" : EncodingOf(*value)) : call.reply.Null();
  co_return {};
}

Task<Result<>> FlushAll(Call& call) {
  if (!IsFlushMode(call.args.subspan(1))) co_return SyntaxError();
  engine::Transaction& transaction = call.transaction;
  for (std::int64_t number = 0; const auto family = call.FamilyNumbered(number); ++number) {
    transaction.DeleteRange(*family, {});
  }
  transaction.DeleteRange(transaction.hidden_family(), engine::AllMembers());
  call.reply.Ok();
  co_return {};
}

}  // namespace

std::span<const DataCommand> MovingCommands() {
  static constexpr auto kCommands = std::to_array<DataCommand>({
      {{"rename", 3, Access::kRestate, Keys::kFirstTwo}, Rename<true>},
      {{"renamenx", 3, Access::kRestate, Keys::kFirstTwo}, Rename<false>},
      {{"move", 3, Access::kRestate, Keys::kFirst}, Move},
      {{"copy", -3, Access::kGrow, Keys::kFirstTwo}, Copy},
      {{"randomkey", 1, Access::kRead}, RandomKey},
      {{"memory", -2, Access::kRead}, MemoryUsage},
      {{"object", -2, Access::kRead}, Object},
      {{"flushall", -1, Access::kShrink}, FlushAll},
  });
  return kCommands;
}

}  // namespace neap::redis
