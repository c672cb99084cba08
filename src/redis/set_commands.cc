// SET and its relatives: the commands that replace a whole value, and GETEX, which shares options.
#include "collections/field_expiry.h"
#include "redis/data_commands.h"
#include "redis/expiry_options.h"
#include "redis/large_values.h"

namespace neap::redis {
namespace {

struct Options {
  bool only_new = false;
  bool only_existing = false;
  std::optional<std::string_view> only_if;  // The value that it must have.
  bool reply_old = false;
  bool keep_expiry = false;
  bool persist = false;
  std::optional<TimeUnit> unit;
  std::string_view time;
};

// The options of both SET and GETEX. Absent if one is unknown or two conflict; they may repeat.
std::optional<Options> ParseOptions(Args words) {
  Options options;
  for (std::size_t i = 0; i < words.size(); ++i) {
    if (const auto unit = UnitNamed(words[i])) {
      if (++i == words.size() || options.unit.value_or(*unit) != *unit) return std::nullopt;
      options.unit = unit;
      options.time = words[i];
    } else if (IsWord(words[i], "nx")) {
      options.only_new = true;
    } else if (IsWord(words[i], "xx")) {
      options.only_existing = true;
    } else if (IsWord(words[i], "ifeq") && !options.only_if && i + 1 < words.size()) {
      options.only_if = words[++i];
    } else if (IsWord(words[i], "get")) {
      options.reply_old = true;
    } else if (IsWord(words[i], "keepttl")) {
      options.keep_expiry = true;
    } else if (IsWord(words[i], "persist")) {
      options.persist = true;
    } else {
      return std::nullopt;
    }
  }
  if (options.only_new && options.only_existing) return std::nullopt;
  if (options.only_if && (options.only_new || options.only_existing)) return std::nullopt;
  if (options.unit && (options.keep_expiry || options.persist)) return std::nullopt;
  return options;
}

Result<engine::Expiry> LifeStart(const Call& call, const Options& options) {
  return options.unit && options.unit->from_now ? call.MovableLifeStart() : call.PeekTime();
}

// The error is a reply for the client.
Result<std::optional<engine::Expiry>> ParseExpiry(const Call& call, const Options& options,
                                                  engine::Expiry start) {
  if (!options.unit) return std::nullopt;
  const auto amount = ParseInteger(options.time);
  if (!amount) return Fail(ErrorKind::kInvalid, "{}", kNotAnInteger);
  const auto expiry = options.unit->ToExpiry(*amount, start);
  if (*amount <= 0 || !expiry) return Fail(ErrorKind::kInvalid, "{}", InvalidExpiry(call));
  call.transaction.NoteExpiry(*expiry, options.unit->from_now);
  return expiry;
}

Task<Result<>> Store(Call& call, std::string_view value, std::optional<Options> options) {
  if (!options || options->persist) co_return call.Refuse(kSyntaxError);
  NEAP_CO_LET(const engine::Expiry start, LifeStart(call, *options));
  auto expiry = ParseExpiry(call, *options, start);
  if (!expiry) co_return call.Refuse(expiry.error().message);

  bool allowed = true;
  const bool reads_string = options->reply_old || options->only_if;
  if (options->only_new || options->only_existing || reads_string || options->keep_expiry) {
    NEAP_CO_LET(const auto old, co_await call.Get(call.key()));
    if (reads_string && old && old->typed) co_return collections::WrongType();
    if (options->reply_old && !call.ReplyValue(old)) co_return {};
    if (options->keep_expiry && old) expiry = collections::WithKeysExpiry(*old).own_expiry();
    allowed = old ? !options->only_new : !options->only_existing;
    if (options->only_if) allowed = old && old->bytes.view() == options->only_if;
  }
  if (allowed && IsLarge(value)) {
    co_await PutGradually(call, call.key(), {value}, *expiry);
  } else if (allowed) {
    call.Put(call.key(), value, *expiry);
  }
  if (!options->reply_old) allowed ? call.reply.Ok() : call.reply.Null();
  co_return {};
}

Task<Result<>> Set(Call& call) {
  return Store(call, call.args[2], ParseOptions(call.args.subspan(3)));
}

template <const TimeUnit& Unit>
Task<Result<>> SetExpiring(Call& call) {
  return Store(call, call.args[3], Options{.unit = Unit, .time = call.args[2]});
}

Task<Result<>> GetSet(Call& call) { return Store(call, call.args[2], Options{.reply_old = true}); }

Task<Result<>> GetEx(Call& call) {
  const auto options = ParseOptions(call.args.subspan(2));
  if (!options || options->only_new || options->only_existing || options->reply_old ||
      options->keep_expiry || options->only_if) {
    co_return call.Refuse(kSyntaxError);
  }
  NEAP_CO_LET(const auto value, AsString(co_await call.Get(call.key())));
  NEAP_CO_LET(const engine::Expiry start, LifeStart(call, *options));
  const auto expiry = ParseExpiry(call, *options, start);
  if (value && !expiry) co_return call.Refuse(expiry.error().message);
  if (!call.ReplyValue(value) || !value) co_return {};
  if (options->unit ||
      (options->persist && (value->expiry || call.transaction.HasTtl(call.family)))) {
    co_await SetExpiryGradually(call, call.key(), *value, *expiry);
  }
  co_return {};
}

bool HasPairs(Call& call, std::string_view name) {
  if (call.args.size() % 2 == 0) call.reply.WrongArity(name);
  return call.args.size() % 2 != 0;
}

Task<> PutPairs(Call& call) {
  for (std::size_t i = 1; i < call.args.size(); i += 2) {
    if (call.meter.MustRest()) co_await call.meter.Rest();
    if (IsLarge(call.args[i + 1])) {
      co_await PutGradually(call, call.args[i], {call.args[i + 1]}, std::nullopt);
    } else {
      call.Put(call.args[i], call.args[i + 1], std::nullopt);
    }
  }
}

Task<Result<>> MSet(Call& call) {
  if (!HasPairs(call, "mset")) co_return {};
  co_await PutPairs(call);
  call.reply.Ok();
  co_return {};
}

Task<Result<>> SetIfAllNew(Call& call) {
  if (!HasPairs(call, "msetnx")) co_return {};
  for (std::size_t i = 1; i < call.args.size(); i += 2) {
    NEAP_CO_LET(const auto old, co_await call.Get(call.args[i]));
    if (old) co_return call.Answer(0);
  }
  co_await PutPairs(call);
  co_return call.Answer(1);
}

}  // namespace

std::span<const DataCommand> SetCommands() {
  static constexpr auto kCommands = std::to_array<DataCommand>({
      {{"set", -3, Access::kGrow, Keys::kFirst}, Set},
      {{"setex", 4, Access::kGrow, Keys::kFirst}, SetExpiring<kSeconds>},
      {{"psetex", 4, Access::kGrow, Keys::kFirst}, SetExpiring<kMilliseconds>},
      {{"setnx", 3, Access::kGrow, Keys::kFirst}, SetIfAllNew},
      {{"getset", 3, Access::kGrow, Keys::kFirst}, GetSet},
      {{"getex", -2, Access::kRestate, Keys::kFirst}, GetEx},
      {{"mset", -3, Access::kGrow, Keys::kPairs}, MSet},
      {{"msetnx", -3, Access::kGrow, Keys::kPairs}, SetIfAllNew},
  });
  return kCommands;
}

}  // namespace neap::redis
