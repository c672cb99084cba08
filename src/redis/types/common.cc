#include "redis/types/common.h"

#include <charconv>
#include <cmath>

#include "base/random.h"

#include "redis/blocking.h"
#include "redis/used_keys.h"

namespace neap::redis {
namespace {

constexpr std::size_t kItemCost = 32;

}  // namespace

std::vector<std::size_t> ServingOrder(const Call& call, Args keys) {
  std::vector<std::size_t> order;
  if (call.resumed) {
    ChargeForPlaces(call, keys.size());
    order = call.transaction.ReadyKeys(call.family, keys, *call.resumed);
  }
  std::vector<bool> ready(keys.size());
  for (const std::size_t index : order) ready[index] = true;
  for (std::size_t index = 0; index < keys.size(); ++index) {
    if (!ready[index]) order.push_back(index);
  }
  return order;
}

Task<Result<Found>> GetAwaited(Call& call, std::string_view key, Type type, Purpose purpose) {
  co_await call.transaction.AwaitTurn(call.family, key, *call.resumed);
  NEAP_CO_LET(Found value, co_await call.Get(key));
  // A group goes with its stream, and its consumers are told so.
  const bool expired = !value && purpose != Purpose::kReadInGroup;
  if (expired) {
    NEAP_CO_LET(value, co_await call.transaction.GetExpired(call.family, key, WaitingSince(call)));
  }
  if (!value || collections::TypeOf(*value) != type) co_return std::nullopt;
  if (!expired) co_return value;
  if (call.venue.used != nullptr) call.venue.used->expired = true;

  // The members of a large one are soon removed, and a stream may have gained none.
  const bool large = collections::IdOf(*value).has_value();
  if (purpose == Purpose::kRead) {
    const bool ready = !call.transaction.ReadyKeys(call.family, {&key, 1}, *call.resumed).empty();
    co_return ready || !large ? value : std::nullopt;
  }
  // To move an element would bring back what others have seen expire.
  if (purpose == Purpose::kTake && !large) co_return value;
  co_return Refusal("TRYAGAIN what was pushed expired before it could be taken");
}

Result<Indexes> Indexes::Parse(std::string_view first, std::string_view last) {
  Indexes indexes;
  NEAP_LET(indexes.first, ToInteger(first));
  NEAP_LET(indexes.last, ToInteger(last));
  return indexes;
}

Ranks Indexes::Within(std::uint64_t size) const {
  const auto whole = static_cast<std::int64_t>(size);
  const std::int64_t from = first < 0 ? std::max<std::int64_t>(first + whole, 0) : first;
  const std::int64_t to = std::min(last < 0 ? last + whole : last, whole - 1);
  if (from > to) return {};
  return {static_cast<std::uint64_t>(from), static_cast<std::uint64_t>(to) + 1};
}

Ranks Leading(Ranks ranks, Direction direction, std::uint64_t count) {
  count = std::min(count, ranks.size());
  return direction == Direction::kUp ? Ranks{ranks.first, ranks.first + count}
                                     : Ranks{ranks.end - count, ranks.end};
}

Result<MultiplePop> MultiplePop::Parse(Args words, std::string_view up, std::string_view down) {
  NEAP_LET(const std::uint64_t keys,
           ToAtLeast(1, words[0], "ERR numkeys should be greater than 0"));
  if (keys >= words.size() - 1) return SyntaxError();
  MultiplePop pop{words.subspan(1, keys)};
  const Args rest = words.subspan(1 + keys);
  if (!IsWord(rest[0], up) && !IsWord(rest[0], down)) return SyntaxError();
  if (IsWord(rest[0], down)) pop.direction = Direction::kDown;
  if (rest.size() == 1) return pop;
  if (rest.size() < 3 || !IsWord(rest[1], "count")) return SyntaxError();
  NEAP_LET(pop.count, ToAtLeast(1, rest[2], "ERR count should be greater than 0"));
  if (rest.size() > 3) return SyntaxError();
  return pop;
}

Result<Draw> Draw::Parse(Args args, std::string_view with) {
  if (args.size() == 2) return Draw{};
  if (with.empty() && args.size() > 3) return SyntaxError();
  NEAP_LET(const std::int64_t count, ToAtLeast(-INT64_MAX, args[2]));
  if (args.size() > 4 || (args.size() == 4 && !IsWord(args[3], with))) return SyntaxError();
  if (args.size() == 4 && std::abs(count) > INT64_MAX / 2)
    return Refusal("ERR value is out of range");
  return Draw{std::abs(count), count < 0, args.size() == 4};
}

std::uint64_t Draw::Pool(std::uint64_t size) const { return std::min(size, count.value_or(1)); }

Task<Result<>> Draw::Reply(Call& call, std::uint64_t pool, std::uint64_t size,
                           absl::FunctionRef<bool(std::uint64_t)> write) const {
  const std::uint64_t draws = repeats && pool > 0 ? count.value_or(1) : pool;
  if (count) {
    with_values ? call.reply.Pairs(draws) : call.reply.Array(draws);
  } else if (pool == 0) {
    call.reply.Null();
  }
  Random random(call.transaction.Draw());
  for (std::uint64_t at = 0, used = 0; at < draws; ++at) {
    // It is one of those so far as often as a draw from all members would be, and else the next.
    const std::uint64_t drawn = std::min(repeats ? random.Below(size) : used, used);
    used = std::max(used, drawn + 1);
    if (!write(drawn)) break;
    call.meter.Spend(kItemCost);
    if (call.meter.MustRest()) co_await call.meter.Rest();
  }
  co_return {};
}

Result<> MemberScan::ParseCursor() {
  const std::string_view text = call_.args[2];
  const auto [end, error] = std::from_chars(text.begin(), text.end(), cursor);
  if (error == std::errc() && end == text.end()) return {};
  // That is how Lua writes one of 15 digits.
  const auto number = call_.in_script && text.ends_with("e+14") ? ParseFloat(text) : std::nullopt;
  if (!number || *number < 1e14 || *number >= 1e15) return Refusal("ERR invalid cursor");
  cursor = std::llround(*number);
  return {};
}

Result<> MemberScan::ParseOptions(bool exists, bool takes_novalues) {
  if (!exists) return {};
  NEAP_LET(const auto options,
           ParseScanOptions(call_.args.subspan(3), /*takes_type=*/false, takes_novalues));
  with_values_ = options.with_values;
  count = options.count;
  if (options.pattern == "*") return {};
  Result<Glob> glob = Glob::Compile(options.pattern);
  if (!glob) return Refusal("ERR " + glob.error().message);
  glob_ = *std::move(glob);
  return {};
}

bool MemberScan::Add(std::string_view member, std::optional<std::string_view> value) {
  if (glob_ && !glob_->Matches(member)) return true;
  if (!with_values_) value.reset();
  items_ += value ? 2 : 1;
  return call_.ReplyBytes(member) && (!value || call_.ReplyBytes(*value));
}

Result<> MemberScan::Finish(std::uint64_t next) {
  std::string start;
  Writer writer(start, Protocol::kResp2);
  writer.Array(2);
  writer.Bulk(std::to_string(next));
  writer.Array(items_);
  call_.reply.Insert(call_.reply_start, start);
  return {};
}

bool ReplyScored(Call& call, const Scored& scored, bool with_score) {
  if (with_score) call.reply.Pair();
  if (!call.ReplyBytes(scored.member)) return false;
  if (with_score) call.reply.Double(scored.score);
  return true;
}

void BeginScored(Call& call, std::uint64_t count, bool with_scores) {
  with_scores ? call.reply.Pairs(count) : call.reply.Array(count);
}

}  // namespace neap::redis
