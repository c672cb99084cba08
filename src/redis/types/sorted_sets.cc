// The commands for a sorted set's members, one by one and at its ends.
#include <cmath>
#include <map>

#include "base/random.h"
#include "redis/blocking.h"
#include "redis/types/common.h"

namespace neap::redis {
namespace {

struct AddOptions {
  bool only_new = false;
  bool only_existing = false;
  bool only_greater = false;
  bool only_less = false;
  bool counts_changes = false;
  bool increments = false;
};

// Leaves the scores and members in `words`.
Result<AddOptions> ParseAddOptions(Args& words, bool increments) {
  constexpr std::array<std::pair<std::string_view, bool AddOptions::*>, 6> kFlags{{
      {"nx", &AddOptions::only_new},
      {"xx", &AddOptions::only_existing},
      {"gt", &AddOptions::only_greater},
      {"lt", &AddOptions::only_less},
      {"ch", &AddOptions::counts_changes},
      {"incr", &AddOptions::increments},
  }};
  AddOptions options{.increments = increments};
  for (; !words.empty(); words = words.subspan(1)) {
    const auto* const flag = std::ranges::find_if(
        kFlags, [&](const auto& each) { return IsWord(words[0], each.first); });
    if (flag == kFlags.end()) break;
    options.*flag->second = true;
  }
  if (words.empty() || words.size() % 2 != 0) return SyntaxError();
  if (options.only_new && options.only_existing) {
    return Refusal("ERR XX and NX options at the same time are not compatible");
  }
  if (std::ranges::count(std::array{options.only_new, options.only_greater, options.only_less},
                         true) > 1) {
    return Refusal("ERR GT, LT, and/or NX options at the same time are not compatible");
  }
  if (options.increments && words.size() > 2) {
    return Refusal("ERR INCR option supports a single increment-element pair");
  }
  return options;
}

template <bool Increments>
Task<Result<>> Add(Call& call) {
  Args words = call.args.subspan(2);
  NEAP_CO_LET(const AddOptions options, ParseAddOptions(words, Increments));
  for (std::size_t i = 0; i < words.size(); i += 2) NEAP_CO_TRY(ToDouble(words[i]));
  NEAP_CO_LET(SortedSet set, co_await OpenSortedSet(call, call.key()));

  std::size_t counted = 0;
  std::optional<double> last;
  for (; !words.empty(); words = words.subspan(2)) {
    NEAP_CO_LET(double score, ToDouble(words[0]));
    NEAP_CO_LET(const auto old, co_await (options.only_existing ? set.ScoreOf(words[1])
                                                                : set.ScoreToReplace(words[1])));
    if (old) set.Touch();
    if (old ? options.only_new : options.only_existing) continue;
    if (old && options.increments) score += *old;
    if (std::isnan(score)) co_return Refusal("ERR resulting score is not a number (NaN)");
    if (old && ((options.only_greater && score <= *old) || (options.only_less && score >= *old))) {
      continue;
    }
    last = score;
    if (score == old) continue;
    NEAP_CO_TRY(co_await set.Put({words[1], score}, old));
    if (!old || options.counts_changes) ++counted;
  }
  if (!options.increments) {
    call.reply.Integer(counted);
  } else {
    last ? call.reply.Double(*last) : call.reply.Null();
  }
  co_return co_await set.Save();
}

struct Ranked {
  std::uint64_t rank = 0;
  double score = 0;
};

// Absent if it is no member.
Task<Result<std::optional<Ranked>>> RankOf(SortedSet& set, std::string_view member) {
  NEAP_CO_LET(const auto score, co_await set.ScoreOf(member));
  if (!score) co_return std::nullopt;
  NEAP_CO_LET(const std::uint64_t rank, co_await set.RankOfMember({member, *score}));
  co_return Ranked{rank, *score};
}

Task<Result<>> Remove(Call& call) {
  NEAP_CO_LET(SortedSet set, co_await OpenSortedSet(call, call.key()));
  const std::uint64_t before = set.size();
  for (const std::string_view member : call.args.subspan(2)) {
    NEAP_CO_LET(const auto found, co_await RankOf(set, member));
    if (found) NEAP_CO_TRY(co_await set.Erase({found->rank, found->rank + 1}));
  }
  call.reply.Integer(before - set.size());
  co_return co_await set.Save();
}

Task<Result<>> Size(Call& call) {
  NEAP_CO_LET(SortedSet set, co_await OpenSortedSet(call, call.key()));
  NEAP_CO_TRY(co_await set.CheckMended());
  co_return call.Answer(set.size());
}

template <bool Several>
Task<Result<>> Score(Call& call) {
  NEAP_CO_LET(SortedSet set, co_await OpenSortedSet(call, call.key()));
  if (Several) call.reply.Array(call.args.size() - 2);
  for (const std::string_view member : call.args.subspan(2)) {
    NEAP_CO_LET(const auto score, co_await set.ScoreOf(member));
    if (!call.Fits(sizeof(DoubleText))) break;
    score ? call.reply.Double(*score) : call.reply.Null();
  }
  co_return {};
}

template <Direction Way>
Task<Result<>> Rank(Call& call) {
  const bool with_score = call.args.size() == 4 && IsWord(call.args[3], "withscore");
  if (call.args.size() > 3 && !with_score) co_return WrongArity(call.args[0]);
  NEAP_CO_LET(SortedSet set, co_await OpenSortedSet(call, call.key()));
  NEAP_CO_LET(const auto found, co_await RankOf(set, call.args[2]));
  NEAP_CO_TRY(co_await set.CheckMended());
  if (!found) {
    with_score ? call.reply.NullArray() : call.reply.Null();
    co_return {};
  }
  if (with_score) call.reply.Array(2);
  call.reply.Integer(Way == Direction::kUp ? found->rank : set.size() - 1 - found->rank);
  if (with_score) call.reply.Double(found->score);
  co_return {};
}

// Replies with each member and its score, in an array of their own if `nested`.
Task<Result<>> PopFrom(Call& call, SortedSet& set, Ranks ranks, Direction direction, bool nested) {
  NEAP_CO_TRY(co_await set.ForEach(ranks, direction, [&](const Scored& scored) {
    if (nested) call.reply.Array(2);
    if (!call.ReplyBytes(scored.member)) return false;
    call.reply.Double(scored.score);
    return true;
  }));
  if (call.out_of_room) co_return {};
  NEAP_CO_TRY(co_await set.Erase(ranks));
  co_return co_await set.Save();
}

template <Direction Way>
Task<Result<>> Pop(Call& call) {
  if (call.args.size() > 3) co_return SyntaxError();
  const bool counted = call.args.size() == 3;
  NEAP_CO_LET(const std::uint64_t count, counted ? ToCount(call.args[2]) : 1);
  NEAP_CO_LET(SortedSet set, co_await OpenSortedSet(call, call.key()));
  const Ranks ranks = Leading({0, set.size()}, Way, count);
  const bool nested = counted && call.reply.protocol() == Protocol::kResp3;
  call.reply.Array(ranks.size() * (nested ? 1 : 2));
  co_return co_await PopFrom(call, set, ranks, Way, nested);
}

Task<Result<>> PopFromFirst(Call& call, Args keys, Direction direction,
                            std::optional<std::uint64_t> count, Duration timeout) {
  for (const std::size_t index : ServingOrder(call, keys)) {
    const std::string_view key = keys[index];
    NEAP_CO_LET(SortedSet set,
                co_await OpenAwaited<SortedSet>(call, key, Type::kSortedSet, Purpose::kTake));
    if (!set.existed()) continue;
    const Ranks ranks = Leading({0, set.size()}, direction, count.value_or(1));
    call.reply.Array(count ? 2 : 3);
    call.ReplyBytes(key);
    if (count) call.reply.Array(ranks.size());
    co_return co_await PopFrom(call, set, ranks, direction, count.has_value());
  }
  call.reply.NullArray();
  co_return co_await WaitFor(call, keys, timeout);
}

template <Direction Way>
Task<Result<>> PopOrWait(Call& call) {
  NEAP_CO_LET(const Duration timeout, ToTimeout(call.args.back()));
  const Args keys = call.args.subspan(1, call.args.size() - 2);
  co_return co_await PopFromFirst(call, keys, Way, std::nullopt, timeout);
}

template <bool Waits>
Task<Result<>> PopSeveral(Call& call) {
  NEAP_CO_LET(const auto pop, MultiplePop::Parse(call.args.subspan(Waits ? 2 : 1), "min", "max"));
  NEAP_CO_LET(const Duration timeout, Waits ? ToTimeout(call.args[1]) : Duration());
  co_return co_await PopFromFirst(call, pop.keys, pop.direction, pop.count, timeout);
}

Task<Result<>> RandomMembers(Call& call) {
  NEAP_CO_LET(const Draw draw, Draw::Parse(call.args, "withscores"));
  NEAP_CO_LET(SortedSet set, co_await OpenSortedSet(call, call.key()));
  const std::uint64_t size = set.size();
  Random random(call.transaction.Draw());
  // The start of a shuffle of all the ranks, which keeps only those that it has moved.
  std::map<std::uint64_t, std::uint64_t> moved;
  std::vector<Scored> pool;
  collections::Arena memory(call.meter);
  for (std::uint64_t at = 0; at < draw.Pool(size); ++at) {
    constexpr std::size_t kBytesEach = 128;
    memory.Pay(kBytesEach);
    const std::uint64_t other = at + random.Below(size - at);
    std::uint64_t& rank = moved.try_emplace(at, at).first->second;
    std::swap(rank, moved.try_emplace(other, other).first->second);
    NEAP_CO_LET(pool.emplace_back(), co_await set.At(rank));
  }
  co_return co_await draw.Reply(call, pool.size(), size, [&](std::uint64_t at) {
    return ReplyScored(call, pool[at], draw.with_values);
  });
}

Task<Result<>> Scan(Call& call) {
  MemberScan scan(call);
  NEAP_CO_TRY(scan.ParseCursor());
  NEAP_CO_LET(SortedSet set, co_await OpenSortedSet(call, call.key()));
  NEAP_CO_TRY(scan.ParseOptions(set.existed()));
  const auto add = [&scan](const Scored& scored) {
    return scan.Add(scored.member, DoubleText(scored.score).view());
  };
  NEAP_CO_LET(const std::uint64_t next, co_await set.Scan(scan.cursor, scan.count, add));
  co_return scan.Finish(next);
}

}  // namespace

std::span<const DataCommand> SortedSetCommands() {
  using enum Access;
  using enum Direction;
  constexpr Keys kOne = Keys::kFirst;
  constexpr unsigned kWaits = DataCommand::kWaits;
  static constexpr auto kCommands = std::to_array<DataCommand>({
      {{"zadd", -4, kGrow, kOne}, Add<false>},
      {{"zincrby", 4, kGrow, kOne}, Add<true>},
      {{"zrem", -3, kRestate, kOne}, Remove},
      {{"zcard", 2, kRead, kOne}, Size},
      {{"zscore", 3, kRead, kOne}, Score<false>},
      {{"zmscore", -3, kRead, kOne}, Score<true>},
      {{"zrank", -3, kRead, kOne}, Rank<kUp>},
      {{"zrevrank", -3, kRead, kOne}, Rank<kDown>},
      {{"zpopmin", -2, kRestate, kOne}, Pop<kUp>},
      {{"zpopmax", -2, kRestate, kOne}, Pop<kDown>},
      {{"bzpopmin", -3, kRestate, Keys::kAllButLast}, PopOrWait<kUp>, kWaits},
      {{"bzpopmax", -3, kRestate, Keys::kAllButLast}, PopOrWait<kDown>, kWaits},
      {{"zmpop", -4, kRestate}, PopSeveral<false>},
      {{"bzmpop", -5, kRestate}, PopSeveral<true>, kWaits},
      {{"zrandmember", -2, kRead, kOne}, RandomMembers},
      {{"zscan", -3, kRead, kOne}, Scan},
  });
  return kCommands;
}

}  // namespace neap::redis
