// The commands that read a value, or change a part of it.
#include <fmt/format.h>

#include <cmath>

#include "redis/data_commands.h"
#include "redis/large_values.h"

namespace neap::redis {
namespace {

constexpr std::string_view kTooLong =
    "ERR string exceeds maximum allowed size (proto-max-bulk-len)";

std::string_view TextOf(const Found& value) { return value ? value->bytes.view() : ""; }

void PutKeepingExpiry(Call& call, const Found& old, std::string_view text) {
  call.Put(call.key(), text, KeptExpiry(old));
}

Task<Result<>> Get(Call& call) {
  NEAP_CO_LET(const Found value, AsString(co_await call.Get(call.key())));
  IsLarge(TextOf(value)) ? co_await ReplyGradually(call, TextOf(value)) : call.ReplyValue(value);
  co_return {};
}

Task<Result<>> GetDel(Call& call) {
  NEAP_CO_LET(const Found value, AsString(co_await call.Get(call.key())));
  if (call.ReplyValue(value) && value) call.Delete(call.key(), *value);
  co_return {};
}

Task<Result<>> DeleteIfEqual(Call& call) {
  NEAP_CO_LET(const Found value, AsString(co_await call.Get(call.key())));
  if (!value || TextOf(value) != call.args[2]) co_return call.Answer(0);
  call.Delete(call.key(), *value);
  co_return call.Answer(1);
}

Task<Result<>> MGet(Call& call) {
  call.reply.Array(call.args.size() - 1);
  for (const std::string_view key : call.args.subspan(1)) {
    NEAP_CO_LET(Found value, co_await call.Get(key));
    if (value && value->typed) value.reset();
    const std::string_view text = TextOf(value);
    if (!(IsLarge(text) ? co_await ReplyGradually(call, text) : call.ReplyValue(value))) break;
  }
  co_return {};
}

Task<Result<>> StrLen(Call& call) {
  NEAP_CO_LET(const Found value, AsString(co_await call.Get(call.key())));
  co_return call.Answer(TextOf(value).size());
}

// Both ends are included, and count from the end if negative.
std::string_view Substring(std::string_view text, std::int64_t first, std::int64_t last) {
  if (first < 0 && last < 0 && first > last) return "";
  const std::int64_t size = std::ssize(text);
  const auto from_start = [size](std::int64_t index) {
    return index < 0 ? std::max<std::int64_t>(index + size, 0) : index;
  };
  first = from_start(first);
  last = std::min(from_start(last), size - 1);
  return first > last ? "" : text.substr(first, last - first + 1);
}

Task<Result<>> GetRange(Call& call) {
  const auto first = ParseInteger(call.args[2]);
  const auto last = ParseInteger(call.args[3]);
  if (!first || !last) co_return call.Refuse(kNotAnInteger);
  NEAP_CO_LET(const Found value, AsString(co_await call.Get(call.key())));
  const std::string_view text = Substring(TextOf(value), *first, *last);
  IsLarge(text) ? co_await ReplyGradually(call, text) : call.ReplyBytes(text);
  co_return {};
}

Task<Result<>> WritePart(Call& call, const Found& old, std::size_t offset, std::string_view part) {
  if (const std::size_t end = offset + part.size(); end > engine::kMaxValueBytes) {
    co_return call.TooLong(kTooLong, end);
  }
  co_await Overlay(call, call.key(), old, offset, part);
  co_return call.Answer(std::max(offset + part.size(), TextOf(old).size()));
}

Task<Result<>> SetRange(Call& call) {
  const auto offset = ParseInteger(call.args[2]);
  if (!offset) co_return call.Refuse(kNotAnInteger);
  if (*offset < 0) co_return call.Refuse("ERR offset is out of range");
  NEAP_CO_LET(const Found old, AsString(co_await call.Get(call.key())));
  if (call.args[3].empty()) co_return call.Answer(TextOf(old).size());
  co_return co_await WritePart(call, old, *offset, call.args[3]);
}

Task<Result<>> Append(Call& call) {
  NEAP_CO_LET(const Found old, AsString(co_await call.Get(call.key())));
  co_return co_await WritePart(call, old, TextOf(old).size(), call.args[2]);
}

template <int Sign>
Task<Result<>> Increment(Call& call) {
  const auto amount = call.args.size() > 2 ? ParseInteger(call.args[2]) : 1;
  if (!amount) co_return call.Refuse(kNotAnInteger);
  if (Sign < 0 && *amount == INT64_MIN) co_return call.Refuse("ERR decrement would overflow");
  NEAP_CO_LET(const Found old, AsString(co_await call.Get(call.key())));
  const auto before = old ? ParseInteger(TextOf(old)) : 0;
  if (!before) co_return call.Refuse(kNotAnInteger);
  std::int64_t sum = 0;
  if (__builtin_add_overflow(*before, Sign * *amount, &sum)) {
    co_return call.Refuse("ERR increment or decrement would overflow");
  }
  const fmt::format_int text(sum);
  PutKeepingExpiry(call, old, {text.data(), text.size()});
  co_return call.Answer(sum);
}

Task<Result<>> IncrByFloat(Call& call) {
  NEAP_CO_LET(const Found old, AsString(co_await call.Get(call.key())));
  const auto before = old ? ParseFloat(TextOf(old)) : 0;
  const auto amount = ParseFloat(call.args[2]);
  if (!before || !amount) co_return call.Refuse("ERR value is not a valid float");
  const long double sum = *before + *amount;
  if (!std::isfinite(sum)) co_return call.Refuse("ERR increment would produce NaN or Infinity");
  const std::string text = FormatFloat(sum);
  if (call.ReplyBytes(text)) PutKeepingExpiry(call, old, text);
  co_return {};
}

}  // namespace

std::span<const DataCommand> StringCommands() {
  static constexpr auto kCommands = std::to_array<DataCommand>({
      {{"get", 2, Access::kRead, Keys::kFirst}, Get},
      {{"getdel", 2, Access::kShrink, Keys::kFirst}, GetDel},
      {{"delifeq", 3, Access::kShrink, Keys::kFirst}, DeleteIfEqual},
      {{"mget", -2, Access::kRead, Keys::kAll}, MGet},
      {{"strlen", 2, Access::kRead, Keys::kFirst}, StrLen},
      {{"getrange", 4, Access::kRead, Keys::kFirst}, GetRange},
      {{"setrange", 4, Access::kGrow, Keys::kFirst}, SetRange},
      {{"append", 3, Access::kGrow, Keys::kFirst}, Append},
      {{"incr", 2, Access::kGrow, Keys::kFirst}, Increment<1>},
      {{"decr", 2, Access::kGrow, Keys::kFirst}, Increment<-1>},
      {{"incrby", 3, Access::kGrow, Keys::kFirst}, Increment<1>},
      {{"decrby", 3, Access::kGrow, Keys::kFirst}, Increment<-1>},
      {{"incrbyfloat", 3, Access::kGrow, Keys::kFirst}, IncrByFloat},
  });
  return kCommands;
}

}  // namespace neap::redis
