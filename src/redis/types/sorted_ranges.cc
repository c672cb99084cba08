// The commands for a stretch of a sorted set. Each first turns its bounds into ranks.
#include "redis/types/common.h"

namespace neap::redis {
namespace {

// Of members, that Redis keeps in a plain list.
constexpr std::uint64_t kSmallSet = 128;

enum class By : std::uint8_t { kRank, kScore, kMember };

// A place just before or just after a score or a member. With neither, it is at an end of the set.
struct Cut {
  // For one that has no score.
  [[nodiscard]] bool Follows(std::string_view other) const {
    return !member || other == member ? after : other < member;
  }

  bool after = false;
  std::optional<double> score;
  std::optional<std::string_view> member;
};

Result<Cut> ToScoreCut(std::string_view text, bool is_end) {
  const bool excluded = text.starts_with('(');
  text.remove_prefix(excluded ? 1 : 0);
  const std::optional<double> score = ParseLooseDouble(text);
  if (!score) return Refusal("ERR min or max is not a float");
  return Cut{.after = excluded != is_end, .score = score};
}

Result<Cut> ToMemberCut(std::string_view text, bool is_end) {
  if (text == "-" || text == "+") return Cut{.after = text == "+"};
  if (!text.starts_with('(') && !text.starts_with('[')) {
    return Refusal("ERR min or max not valid string range item");
  }
  return Cut{.after = text.starts_with('(') != is_end, .member = text.substr(1)};
}

Task<Result<std::uint64_t>> RankOf(SortedSet& set, const Cut& cut) {
  if (cut.score) {
    co_return co_await (cut.after ? set.RankAbove(*cut.score) : set.RankOf({{}, *cut.score}));
  }
  if (!cut.member || set.size() == 0) co_return cut.after ? set.size() : 0;
  std::string member(cut.member->substr(0, collections::kMaxMemberBytes + 1));
  if (cut.after) member.push_back('\0');
  co_return co_await set.RankByMember(member);
}

// Members are in order only if they rise with their scores. Otherwise Redis promises nothing, but
// its answer for a small set is always this one: it walks from the first member in the range.
Task<Result<Ranks>> WalkMembers(SortedSet& set, const Cut& start, const Cut& end,
                                Direction direction) {
  std::vector<bool> early;
  std::vector<bool> late;
  NEAP_CO_TRY(co_await set.ForEach({0, set.size()}, direction, [&](const Scored& scored) {
    early.push_back(start.Follows(scored.member));
    late.push_back(!end.Follows(scored.member));
    return true;
  }));
  if (direction == Direction::kDown) early.swap(late);
  if (early.empty() || early.back() || late.front()) co_return Ranks{};
  const auto first = static_cast<std::uint64_t>(std::ranges::find(early, false) - early.begin());
  std::uint64_t last = first;
  while (last < late.size() && !late[last]) ++last;
  co_return direction == Direction::kUp ? Ranks{first, last}
                                        : Ranks{set.size() - last, set.size() - first};
}

// Whatever order the members are in, it removes none that is outside the range.
Task<Result<>> EraseMembers(SortedSet& set, Ranks ranks, const Cut& start, const Cut& end) {
  std::vector<Ranks> inside;
  std::uint64_t rank = ranks.end;
  NEAP_CO_TRY(co_await set.ForEach(ranks, Direction::kDown, [&](const Scored& scored) {
    --rank;
    if (start.Follows(scored.member) || !end.Follows(scored.member)) return true;
    if (inside.empty() || inside.back().first != rank + 1) inside.push_back({rank, rank + 1});
    inside.back().first = rank;
    return true;
  }));
  if (inside.empty()) inside.emplace_back();  // It may be refused all the same.
  for (const Ranks each : inside) NEAP_CO_TRY(co_await set.Erase(each));
  co_return {};
}

struct Stretch {
  static Result<Stretch> Parse(By by, std::string_view least, std::string_view most) {
    Stretch stretch;
    if (by == By::kRank) {
      NEAP_LET(stretch.indexes, Indexes::Parse(least, most));
    } else {
      const auto parse = by == By::kScore ? ToScoreCut : ToMemberCut;
      NEAP_LET(stretch.start, parse(least, false));
      NEAP_LET(stretch.end, parse(most, true));
    }
    return stretch;
  }

  // Indexes count from the end that the direction starts at.
  Task<Result<Ranks>> Within(SortedSet& set, Direction direction = Direction::kUp) const {
    Ranks ranks;
    if (indexes) {
      const std::uint64_t size = set.size();
      ranks = indexes->Within(size);
      co_return direction == Direction::kUp ? ranks : Ranks{size - ranks.end, size - ranks.first};
    }
    if (!start.score && set.size() <= kSmallSet)
      co_return co_await WalkMembers(set, start, end, direction);
    NEAP_CO_LET(ranks.first, co_await RankOf(set, start));
    NEAP_CO_LET(ranks.end, co_await RankOf(set, end));
    co_return ranks.size() > 0 ? ranks : Ranks{};
  }

  std::optional<Indexes> indexes;
  Cut start;
  Cut end;
};

struct Request {
  // The older commands say these two by their names, and take no option for them.
  std::optional<By> by;
  std::optional<Direction> direction;
  bool stores = false;

  bool with_scores = false;
  std::int64_t offset = 0;
  std::int64_t limit = -1;
};

Result<> ParseOptions(Args words, Request& request) {
  for (; !words.empty(); words = words.subspan(1)) {
    if (!request.stores && IsWord(words[0], "withscores")) {
      request.with_scores = true;
    } else if (words.size() >= 3 && IsWord(words[0], "limit")) {
      NEAP_LET(request.offset, ToInteger(words[1]));
      NEAP_LET(request.limit, ToInteger(words[2]));
      words = words.subspan(2);
    } else if (!request.direction && IsWord(words[0], "rev")) {
      request.direction = Direction::kDown;
    } else if (!request.by && (IsWord(words[0], "byscore") || IsWord(words[0], "bylex"))) {
      request.by = IsWord(words[0], "bylex") ? By::kMember : By::kScore;
    } else {
      return SyntaxError();
    }
  }
  if (request.limit != -1 && request.by.value_or(By::kRank) == By::kRank) {
    return Refusal(
        "ERR syntax error, LIMIT is only supported in combination with either BYSCORE or BYLEX");
  }
  if (request.with_scores && request.by == By::kMember) {
    return Refusal("ERR syntax error, WITHSCORES not supported in combination with BYLEX");
  }
  return {};
}

Task<Result<>> Store(Call& call, SortedSet& source, Ranks ranks) {
  collections::Arena arena(call.meter);
  std::vector<Scored> members;
  NEAP_CO_TRY(co_await source.ForEach(ranks, Direction::kUp, [&](const Scored& scored) {
    members.push_back({arena.Keep(scored.member), scored.score});
    return arena.Pay(2 * sizeof(Scored));
  }));
  NEAP_CO_LET(SortedSet set, co_await Replace<SortedSet>(call, call.key(), Type::kSortedSet));
  for (const Scored& scored : members) NEAP_CO_TRY(co_await set.Put(scored, std::nullopt));
  call.reply.Integer(set.size());
  co_return co_await set.Save();
}

Task<Result<>> Serve(Call& call, Request request) {
  const Args words = call.args.subspan(request.stores ? 2 : 1);
  NEAP_CO_TRY(ParseOptions(words.subspan(3), request));
  const By by = request.by.value_or(By::kRank);
  const Direction direction = request.direction.value_or(Direction::kUp);
  const bool swapped = direction == Direction::kDown && by != By::kRank;
  NEAP_CO_LET(const Stretch stretch,
              Stretch::Parse(by, words[swapped ? 2 : 1], words[swapped ? 1 : 2]));
  NEAP_CO_LET(SortedSet set, co_await OpenSortedSet(call, words[0]));
  NEAP_CO_LET(Ranks ranks, co_await stretch.Within(set, direction));
  if (by != By::kRank) {
    // As unsigned numbers, a negative offset skips all, and a negative limit is none.
    const Ranks skipped = Leading(ranks, direction, request.offset);
    direction == Direction::kUp ? ranks.first = skipped.end : ranks.end = skipped.first;
    ranks = Leading(ranks, direction, request.limit);
  }
  if (request.stores) co_return co_await Store(call, set, ranks);
  BeginScored(call, ranks.size(), request.with_scores);
  co_return co_await set.ForEach(ranks, direction, [&](const Scored& scored) {
    return ReplyScored(call, scored, request.with_scores);
  });
}

template <bool Stores>
Task<Result<>> Range(Call& call) {
  return Serve(call, {.stores = Stores});
}

template <By Bounds, Direction Way>
Task<Result<>> RangeBy(Call& call) {
  return Serve(call, {Bounds, Way});
}

template <By Bounds, bool Removes>
Task<Result<>> Count(Call& call) {
  NEAP_CO_LET(const Stretch stretch, Stretch::Parse(Bounds, call.args[2], call.args[3]));
  NEAP_CO_LET(SortedSet set, co_await OpenSortedSet(call, call.key()));
  if (!Removes) NEAP_CO_TRY(co_await set.CheckMended());
  NEAP_CO_LET(const Ranks ranks, co_await stretch.Within(set));
  const std::uint64_t before = set.size();
  if (Removes && Bounds == By::kMember) {
    NEAP_CO_TRY(co_await EraseMembers(set, ranks, stretch.start, stretch.end));
  } else if (Removes) {
    NEAP_CO_TRY(co_await set.Erase(ranks));
  }
  call.reply.Integer(Removes ? before - set.size() : ranks.size());
  co_return co_await set.Save();
}

}  // namespace

std::span<const DataCommand> SortedRangeCommands() {
  using enum Access;
  using enum Direction;
  constexpr Keys kOne = Keys::kFirst;
  static constexpr auto kCommands = std::to_array<DataCommand>({
      {{"zrange", -4, kRead, kOne}, Range<false>},
      {{"zrangestore", -5, kGrow, Keys::kFirstTwo}, Range<true>},
      {{"zrevrange", -4, kRead, kOne}, RangeBy<By::kRank, kDown>},
      {{"zrangebyscore", -4, kRead, kOne}, RangeBy<By::kScore, kUp>},
      {{"zrevrangebyscore", -4, kRead, kOne}, RangeBy<By::kScore, kDown>},
      {{"zrangebylex", -4, kRead, kOne}, RangeBy<By::kMember, kUp>},
      {{"zrevrangebylex", -4, kRead, kOne}, RangeBy<By::kMember, kDown>},
      {{"zcount", 4, kRead, kOne}, Count<By::kScore, false>},
      {{"zlexcount", 4, kRead, kOne}, Count<By::kMember, false>},
      {{"zremrangebyrank", 4, kRestate, kOne}, Count<By::kRank, true>},
      {{"zremrangebyscore", 4, kRestate, kOne}, Count<By::kScore, true>},
      {{"zremrangebylex", 4, kRestate, kOne}, Count<By::kMember, true>},
  });
  return kCommands;
}

}  // namespace neap::redis
