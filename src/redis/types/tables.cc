// The commands for one hash or one set.
#include <fmt/format.h>

#include <cmath>

#include "redis/types/common.h"

namespace neap::redis {
namespace {

Task<Result<>> PutField(Call& call, Table& hash, std::string_view value) {
  NEAP_CO_TRY(co_await hash.Update({call.args[2], value}));
  co_return hash.Save();
}

template <bool RepliesOk>
Task<Result<>> Set(Call& call) {
  if (call.args.size() % 2 != 0) co_return WrongArity(call.args[0]);
  NEAP_CO_LET(Table hash, co_await OpenHash(call));
  std::size_t added = 0;
  for (std::size_t i = 2; i < call.args.size(); i += 2) {
    NEAP_CO_LET(const bool is_new, co_await hash.Put({call.args[i], call.args[i + 1]}));
    added += is_new ? 1 : 0;
  }
  RepliesOk ? call.reply.Ok() : call.reply.Integer(added);
  co_return hash.Save();
}

Task<Result<>> SetIfNew(Call& call) {
  NEAP_CO_LET(Table hash, co_await OpenHash(call));
  NEAP_CO_LET(const auto old, co_await hash.Find(call.args[2]));
  if (old) {
    hash.Touch();
    NEAP_CO_TRY(hash.Save());
    co_return call.Answer(0);
  }
  NEAP_CO_TRY(co_await PutField(call, hash, call.args[3]));
  co_return call.Answer(1);
}

template <bool Several>
Task<Result<>> Get(Call& call) {
  NEAP_CO_LET(Table hash, co_await OpenHash(call));
  if (Several) call.reply.Array(call.args.size() - 2);
  for (const std::string_view field : call.args.subspan(2)) {
    NEAP_CO_LET(const auto value, co_await hash.Find(field));
    if (!call.ReplyText(value ? std::optional(value->view()) : std::nullopt)) break;
  }
  co_return {};
}

// HGETDEL key FIELDS count field...
Task<Result<>> GetAndDelete(Call& call) {
  if (!IsWord(call.args[2], "fields")) co_return SyntaxError();
  const Args fields = call.args.subspan(4);
  NEAP_CO_LET(const std::int64_t count, ToInteger(call.args[3]));
  if (count != std::ssize(fields)) {
    co_return Refusal(
        "ERR numfields should be greater than 0 and match the provided number of fields");
  }
  NEAP_CO_LET(Table hash, co_await OpenHash(call));
  call.reply.Array(fields.size());
  for (const std::string_view field : fields) {
    NEAP_CO_LET(const auto value, co_await hash.Find(field));
    if (!call.ReplyText(value ? std::optional(value->view()) : std::nullopt)) co_return {};
    NEAP_CO_TRY(co_await hash.Erase(field));
  }
  co_return hash.Save();
}

Task<Result<>> StrLen(Call& call) {
  NEAP_CO_LET(Table hash, co_await OpenHash(call));
  NEAP_CO_LET(const auto value, co_await hash.Find(call.args[2]));
  co_return call.Answer(value ? value->size() : 0);
}

Task<Result<>> Increment(Call& call) {
  NEAP_CO_LET(const std::int64_t amount, ToInteger(call.args[3]));
  NEAP_CO_LET(Table hash, co_await OpenHash(call));
  NEAP_CO_LET(const auto old, co_await hash.Find(call.args[2]));
  const auto before = old ? ParseInteger(old->view()) : 0;
  if (!before) co_return Refusal("ERR hash value is not an integer");
  std::int64_t sum = 0;
  if (__builtin_add_overflow(*before, amount, &sum)) {
    co_return Refusal("ERR increment or decrement would overflow");
  }
  const fmt::format_int text(sum);
  NEAP_CO_TRY(co_await PutField(call, hash, {text.data(), text.size()}));
  co_return call.Answer(sum);
}

Task<Result<>> IncrementByFloat(Call& call) {
  const auto amount = ParseFloat(call.args[3]);
  if (!amount) co_return Refusal("ERR value is not a valid float");
  if (!std::isfinite(*amount)) co_return Refusal("ERR value is NaN or Infinity");
  NEAP_CO_LET(Table hash, co_await OpenHash(call));
  NEAP_CO_LET(const auto old, co_await hash.Find(call.args[2]));
  const auto before = old ? ParseFloat(old->view()) : 0;
  if (!before) co_return Refusal("ERR hash value is not a float");
  const long double sum = *before + *amount;
  if (!std::isfinite(sum)) co_return Refusal("ERR increment would produce NaN or Infinity");
  const std::string text = FormatFloat(sum);
  call.ReplyBytes(text);
  co_return co_await PutField(call, hash, text);
}

template <bool Fields, bool Values>
Task<Result<>> List(Call& call) {
  NEAP_CO_LET(Table hash, co_await OpenHash(call));
  if (!hash.counted()) NEAP_CO_TRY(co_await hash.Count());
  (Fields && Values) ? call.reply.Map(hash.size()) : call.reply.Array(hash.size());
  co_return co_await hash.ForEach(
      Values ? Contents::kKeysAndValues : Contents::kKeys, [&call](const Item& item) {
        return (!Fields || call.ReplyBytes(item.key)) && (!Values || call.ReplyBytes(item.value));
      });
}

// These are the same for a hash and a set.

template <Type Kind>
Task<Result<>> Size(Call& call) {
  NEAP_CO_LET(Table table, co_await Open<Table>(call, call.key(), Kind));
  NEAP_CO_TRY(co_await table.CheckMended());
  if (!table.counted()) NEAP_CO_TRY(co_await table.Count());
  co_return call.Answer(table.size());
}

template <Type Kind, bool Several>
Task<Result<>> Has(Call& call) {
  NEAP_CO_LET(Table table, co_await Open<Table>(call, call.key(), Kind));
  if (Several) call.reply.Array(call.args.size() - 2);
  for (const std::string_view member : call.args.subspan(2)) {
    NEAP_CO_LET(const auto value, co_await table.Find(member));
    call.reply.Integer(value ? 1 : 0);
  }
  co_return {};
}

template <Type Kind>
Task<Result<>> Remove(Call& call) {
  NEAP_CO_LET(Table table, co_await Open<Table>(call, call.key(), Kind));
  std::size_t removed = 0;
  for (const std::string_view member : call.args.subspan(2)) {
    NEAP_CO_LET(const bool was_there, co_await table.Erase(member));
    removed += was_there ? 1 : 0;
  }
  call.reply.Integer(removed);
  co_return table.Save();
}

template <Type Kind>
Task<Result<>> RandomMembers(Call& call) {
  NEAP_CO_LET(const Draw draw, Draw::Parse(call.args, Kind == Type::kHash ? "withvalues" : ""));
  NEAP_CO_LET(Table table, co_await Open<Table>(call, call.key(), Kind));
  if (!table.counted()) NEAP_CO_TRY(co_await table.Count());
  const Contents contents = draw.with_values ? Contents::kKeysAndValues : Contents::kKeys;
  NEAP_CO_LET(const auto pool, co_await table.Sample(draw.Pool(table.size()), contents));
  co_return co_await draw.Reply(call, pool.size(), table.size(), [&](std::uint64_t at) {
    if (draw.with_values) call.reply.Pair();
    return call.ReplyBytes(pool[at].key) && (!draw.with_values || call.ReplyBytes(pool[at].value));
  });
}

template <Type Kind>
Task<Result<>> Scan(Call& call) {
  MemberScan scan(call);
  NEAP_CO_TRY(scan.ParseCursor());
  NEAP_CO_LET(Table table, co_await Open<Table>(call, call.key(), Kind));
  NEAP_CO_TRY(scan.ParseOptions(table.existed(), /*takes_novalues=*/Kind == Type::kHash));
  const auto add = [&scan](const Item& item) {
    return Kind == Type::kHash ? scan.Add(item.key, item.value) : scan.Add(item.key);
  };
  NEAP_CO_LET(const std::uint64_t next, co_await table.Scan(scan.cursor, scan.count, add));
  co_return scan.Finish(next);
}

// These are for sets.

Task<Result<>> Add(Call& call) {
  NEAP_CO_LET(Table set, co_await OpenSet(call, call.key()));
  const std::uint64_t before = set.size();
  for (const std::string_view member : call.args.subspan(2)) {
    NEAP_CO_TRY(co_await set.Put({member}));
  }
  call.reply.Integer(set.size() - before);
  co_return set.Save();
}

Task<Result<>> Members(Call& call) {
  NEAP_CO_LET(Table set, co_await OpenSet(call, call.key()));
  call.reply.Set(set.size());
  co_return co_await set.ForEach(Contents::kKeys,
                                 [&call](const Item& item) { return call.ReplyBytes(item.key); });
}

Task<Result<>> Pop(Call& call) {
  if (call.args.size() > 3) co_return SyntaxError();
  const bool counted = call.args.size() == 3;
  NEAP_CO_LET(const std::uint64_t count, counted ? ToCount(call.args[2]) : 1);
  NEAP_CO_LET(Table set, co_await OpenSet(call, call.key()));
  NEAP_CO_LET(const auto chosen, co_await set.Sample(count, Contents::kKeys));
  if (counted) call.reply.Set(chosen.size());
  if (!counted && chosen.empty()) call.reply.Null();
  for (const Item& item : chosen) {
    if (!call.ReplyBytes(item.key)) co_return {};
    NEAP_CO_TRY(co_await set.Erase(item.key));
  }
  co_return set.Save();
}

Task<Result<>> Move(Call& call) {
  const std::string_view member = call.args[3];
  NEAP_CO_LET(Table from, co_await OpenSet(call, call.args[1]));
  if (!from.existed()) co_return call.Answer(0);
  NEAP_CO_LET(Table to, co_await OpenSet(call, call.args[2]));
  NEAP_CO_LET(const auto there, co_await from.Find(member));
  call.reply.Integer(there ? 1 : 0);
  if (!there || call.args[1] == call.args[2]) co_return {};
  NEAP_CO_TRY(co_await from.Erase(member));
  NEAP_CO_TRY(from.Save());
  NEAP_CO_TRY(co_await to.Put({member}));
  co_return to.Save();
}

}  // namespace

std::span<const DataCommand> TableCommands() {
  using enum Access;
  constexpr Keys kOne = Keys::kFirst;
  static constexpr auto kCommands = std::to_array<DataCommand>({
      {{"hset", -4, kGrow, kOne}, Set<false>},
      {{"hmset", -4, kGrow, kOne}, Set<true>},
      {{"hsetnx", 4, kGrow, kOne}, SetIfNew},
      {{"hget", 3, kRead, kOne}, Get<false>},
      {{"hmget", -3, kRead, kOne}, Get<true>},
      {{"hstrlen", 3, kRead, kOne}, StrLen},
      {{"hincrby", 4, kGrow, kOne}, Increment},
      {{"hincrbyfloat", 4, kGrow, kOne}, IncrementByFloat},
      {{"hgetall", 2, kRead, kOne}, List<true, true>},
      {{"hkeys", 2, kRead, kOne}, List<true, false>},
      {{"hvals", 2, kRead, kOne}, List<false, true>},
      {{"hlen", 2, kRead, kOne}, Size<Type::kHash>},
      {{"hexists", 3, kRead, kOne}, Has<Type::kHash, false>},
      {{"hdel", -3, kRestate, kOne}, Remove<Type::kHash>},
      {{"hgetdel", -5, kRestate, kOne}, GetAndDelete},
      {{"hrandfield", -2, kRead, kOne}, RandomMembers<Type::kHash>},
      {{"hscan", -3, kRead, kOne}, Scan<Type::kHash>},

      {{"sadd", -3, kGrow, kOne}, Add},
      {{"smembers", 2, kRead, kOne}, Members},
      {{"spop", -2, kRestate, kOne}, Pop},
      {{"smove", 4, kRestate, Keys::kFirstTwo}, Move},
      {{"scard", 2, kRead, kOne}, Size<Type::kSet>},
      {{"sismember", 3, kRead, kOne}, Has<Type::kSet, false>},
      {{"smismember", -3, kRead, kOne}, Has<Type::kSet, true>},
      {{"srem", -3, kRestate, kOne}, Remove<Type::kSet>},
      {{"srandmember", -2, kRead, kOne}, RandomMembers<Type::kSet>},
      {{"sscan", -3, kRead, kOne}, Scan<Type::kSet>},
  });
  return kCommands;
}

}  // namespace neap::redis
