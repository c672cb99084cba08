// The commands for lists. A list is a tree whose items have no keys. Going up is from the left.
#include "redis/blocking.h"
#include "redis/types/common.h"

namespace neap::redis {
namespace {

constexpr Direction kLeft = Direction::kUp;
constexpr Direction kRight = Direction::kDown;

Result<Direction> ToSide(std::string_view word) {
  if (IsWord(word, "left")) return kLeft;
  if (IsWord(word, "right")) return kRight;
  return SyntaxError();
}

Task<Result<>> PushOne(Tree& list, Direction side, std::string_view element) {
  return list.Insert(side == kLeft ? 0 : list.size(), {{}, element});
}

Task<Result<>> ReplyElements(Call& call, Tree& list, Ranks ranks, Direction direction) {
  co_return co_await list.ForEach(
      ranks, direction, [&call](const Item& item) { return call.ReplyBytes(item.value); });
}

// Replies with what it pops: an array if there is a count, and otherwise one element.
Task<Result<>> PopFrom(Call& call, Tree& list, Direction side, std::optional<std::uint64_t> count) {
  const Ranks ranks = Leading({0, list.size()}, side, count.value_or(1));
  if (count) call.reply.Array(ranks.size());
  NEAP_CO_TRY(co_await ReplyElements(call, list, ranks, side));
  if (call.out_of_room) co_return {};
  NEAP_CO_TRY(co_await list.Erase(ranks));
  co_return co_await list.Save();
}

template <Direction Side, bool Creates>
Task<Result<>> Push(Call& call) {
  NEAP_CO_LET(Tree list, co_await OpenList(call, call.key()));
  if (!Creates && !list.existed()) co_return call.Answer(0);
  NEAP_CO_TRY(co_await list.CheckMended());
  for (const std::string_view element : call.args.subspan(2)) {
    NEAP_CO_TRY(co_await PushOne(list, Side, element));
  }
  call.reply.Integer(list.size());
  co_return co_await list.Save();
}

template <Direction Side>
Task<Result<>> Pop(Call& call) {
  if (call.args.size() > 3) co_return WrongArity(call.args[0]);
  std::optional<std::uint64_t> count;
  if (call.args.size() == 3) {
    NEAP_CO_LET(count, ToCount(call.args[2]));
  }
  NEAP_CO_LET(Tree list, co_await OpenList(call, call.key()));
  if (list.existed()) co_return co_await PopFrom(call, list, Side, count);
  count ? call.reply.NullArray() : call.reply.Null();
  co_return {};
}

Task<Result<>> PopFromFirst(Call& call, Args keys, Direction side,
                            std::optional<std::uint64_t> count, Duration timeout) {
  for (const std::size_t index : ServingOrder(call, keys)) {
    const std::string_view key = keys[index];
    NEAP_CO_LET(Tree list, co_await OpenAwaited<Tree>(call, key, Type::kList, Purpose::kTake));
    if (!list.existed()) continue;
    call.reply.Array(2);
    call.ReplyBytes(key);
    co_return co_await PopFrom(call, list, side, count);
  }
  call.reply.NullArray();
  co_return co_await WaitFor(call, keys, timeout);
}

template <Direction Side>
Task<Result<>> PopOrWait(Call& call) {
  NEAP_CO_LET(const Duration timeout, ToTimeout(call.args.back()));
  const Args keys = call.args.subspan(1, call.args.size() - 2);
  co_return co_await PopFromFirst(call, keys, Side, std::nullopt, timeout);
}

template <bool Waits>
Task<Result<>> PopSeveral(Call& call) {
  NEAP_CO_LET(const auto pop,
              MultiplePop::Parse(call.args.subspan(Waits ? 2 : 1), "left", "right"));
  NEAP_CO_LET(const Duration timeout, Waits ? ToTimeout(call.args[1]) : Duration());
  co_return co_await PopFromFirst(call, pop.keys, pop.direction, pop.count, timeout);
}

template <bool HasSides, bool Waits>
Task<Result<>> Move(Call& call) {
  NEAP_CO_LET(const Direction from_side, HasSides ? ToSide(call.args[3]) : kRight);
  NEAP_CO_LET(const Direction to_side, HasSides ? ToSide(call.args[4]) : kLeft);
  NEAP_CO_LET(const Duration timeout, Waits ? ToTimeout(call.args.back()) : Duration());
  NEAP_CO_LET(Tree from,
              co_await OpenAwaited<Tree>(call, call.args[1], Type::kList, Purpose::kMove));
  if (!from.existed()) {
    call.reply.Null();
    co_return co_await WaitFor(call, call.args.subspan(1, 1), timeout);
  }
  NEAP_CO_LET(Tree other, co_await OpenList(call, call.args[2]));
  Tree& to = call.args[1] == call.args[2] ? from : other;
  const Ranks ranks = Leading({0, from.size()}, from_side, 1);
  NEAP_CO_LET(const Item item, co_await from.At(ranks.first));
  if (!call.ReplyBytes(item.value)) co_return {};
  NEAP_CO_TRY(co_await from.Erase(ranks));
  NEAP_CO_TRY(co_await PushOne(to, to_side, item.value));
  NEAP_CO_TRY(co_await from.Save());
  co_return co_await to.Save();
}

Task<Result<>> Length(Call& call) {
  NEAP_CO_LET(Tree list, co_await OpenList(call, call.key()));
  NEAP_CO_TRY(co_await list.CheckMended());
  co_return call.Answer(list.size());
}

// Empty if the index is out of range.
Result<Ranks> RankOf(const Tree& list, std::string_view text) {
  NEAP_LET(const std::int64_t index, ToInteger(text));
  return Indexes{index, index}.Within(list.size());
}

Task<Result<>> Index(Call& call) {
  NEAP_CO_LET(Tree list, co_await OpenList(call, call.key()));
  NEAP_CO_LET(const Ranks ranks, list.existed() ? RankOf(list, call.args[2]) : Ranks());
  if (ranks.size() == 0) call.reply.Null();
  co_return co_await ReplyElements(call, list, ranks, kLeft);
}

Task<Result<>> Set(Call& call) {
  NEAP_CO_LET(Tree list, co_await OpenList(call, call.key()));
  if (!list.existed()) co_return Refusal("ERR no such key");
  NEAP_CO_LET(const Ranks ranks, RankOf(list, call.args[2]));
  if (ranks.size() == 0) co_return Refusal("ERR index out of range");
  NEAP_CO_TRY(co_await list.Replace(ranks.first, call.args[3]));
  call.reply.Ok();
  co_return co_await list.Save();
}

Task<Result<>> Range(Call& call) {
  NEAP_CO_LET(const Indexes indexes, Indexes::Parse(call.args[2], call.args[3]));
  NEAP_CO_LET(Tree list, co_await OpenList(call, call.key()));
  const Ranks ranks = indexes.Within(list.size());
  call.reply.Array(ranks.size());
  co_return co_await ReplyElements(call, list, ranks, kLeft);
}

Task<Result<>> Trim(Call& call) {
  NEAP_CO_LET(const Indexes indexes, Indexes::Parse(call.args[2], call.args[3]));
  NEAP_CO_LET(Tree list, co_await OpenList(call, call.key()));
  const Ranks kept = indexes.Within(list.size());
  NEAP_CO_TRY(co_await list.Erase({kept.end, list.size()}));
  NEAP_CO_TRY(co_await list.Erase({0, kept.first}));
  call.reply.Ok();
  co_return co_await list.Save();
}

struct Search {
  Direction side = kLeft;
  std::uint64_t skipped = 0;  // Matches.
  std::uint64_t most_matches = UINT64_MAX;
  std::uint64_t most_visits = UINT64_MAX;
};

// The ranks where the element is, in the order that they were found.
Task<Result<std::vector<std::uint64_t>>> Find(Call& call, Tree& list, std::string_view element,
                                              Search search) {
  const Ranks ranks = Leading({0, list.size()}, search.side, search.most_visits);
  std::vector<std::uint64_t> found;
  std::uint64_t visits = 0;
  std::uint64_t matches = 0;
  NEAP_CO_TRY(co_await list.ForEach(ranks, search.side, [&](const Item& item) {
    ++visits;
    if (item.value != element) return true;
    if (++matches <= search.skipped) return true;
    found.push_back(search.side == kLeft ? visits - 1 : ranks.end - visits);
    return call.meter.Take(2 * sizeof(std::uint64_t)) && found.size() < search.most_matches;
  }));
  co_return found;
}

Task<Result<>> Insert(Call& call) {
  const bool after = IsWord(call.args[2], "after");
  if (!after && !IsWord(call.args[2], "before")) co_return SyntaxError();
  NEAP_CO_LET(Tree list, co_await OpenList(call, call.key()));
  NEAP_CO_LET(const auto found, co_await Find(call, list, call.args[3], {.most_matches = 1}));
  if (found.empty()) co_return call.Answer(list.existed() ? -1 : 0);
  NEAP_CO_TRY(co_await list.CheckMended());
  NEAP_CO_TRY(co_await list.Insert(found.front() + (after ? 1 : 0), {{}, call.args[4]}));
  call.reply.Integer(list.size());
  co_return co_await list.Save();
}

Task<Result<>> Remove(Call& call) {
  NEAP_CO_LET(const std::int64_t count, ToInteger(call.args[2]));
  NEAP_CO_LET(Tree list, co_await OpenList(call, call.key()));
  Search search{.side = count < 0 ? kRight : kLeft};
  if (count != 0 && count != INT64_MIN) search.most_matches = std::abs(count);
  NEAP_CO_LET(auto found, co_await Find(call, list, call.args[3], search));
  if (search.side == kLeft) std::ranges::reverse(found);
  for (const std::uint64_t rank : found) NEAP_CO_TRY(co_await list.Erase({rank, rank + 1}));
  call.reply.Integer(found.size());
  co_return co_await list.Save();
}

Task<Result<>> Position(Call& call) {
  Search search{.most_matches = 1};
  bool counted = false;
  const auto or_all = [](std::uint64_t most) { return most == 0 ? UINT64_MAX : most; };
  for (Args words = call.args.subspan(3); !words.empty(); words = words.subspan(2)) {
    if (words.size() < 2) co_return SyntaxError();
    if (IsWord(words[0], "rank")) {
      NEAP_CO_LET(const std::int64_t rank, ToAtLeast(-INT64_MAX, words[1]));
      if (rank == 0) {
        co_return Refusal(
            "ERR RANK can't be zero: use 1 to start from the first match, 2 from the second ... "
            "or use negative to start from the end of the list");
      }
      search.side = rank < 0 ? kRight : kLeft;
      search.skipped = std::abs(rank) - 1;
    } else if (IsWord(words[0], "count")) {
      NEAP_CO_LET(search.most_matches,
                  ToAtLeast(0, words[1], "ERR COUNT can't be negative").map(or_all));
      counted = true;
    } else if (IsWord(words[0], "maxlen")) {
      NEAP_CO_LET(search.most_visits,
                  ToAtLeast(0, words[1], "ERR MAXLEN can't be negative").map(or_all));
    } else {
      co_return SyntaxError();
    }
  }
  NEAP_CO_LET(Tree list, co_await OpenList(call, call.key()));
  NEAP_CO_LET(const auto found, co_await Find(call, list, call.args[2], search));
  if (counted) call.reply.Array(found.size());
  if (!counted && found.empty()) call.reply.Null();
  for (const std::uint64_t rank : found) {
    if (!call.Fits(sizeof rank)) break;
    call.reply.Integer(rank);
  }
  co_return {};
}

}  // namespace

std::span<const DataCommand> ListCommands() {
  using enum Access;
  constexpr Keys kOne = Keys::kFirst;
  constexpr unsigned kWaits = DataCommand::kWaits;
  static constexpr auto kCommands = std::to_array<DataCommand>({
      {{"lpush", -3, kGrow, kOne}, Push<kLeft, true>},
      {{"rpush", -3, kGrow, kOne}, Push<kRight, true>},
      {{"lpushx", -3, kGrow, kOne}, Push<kLeft, false>},
      {{"rpushx", -3, kGrow, kOne}, Push<kRight, false>},
      {{"lpop", -2, kRestate, kOne}, Pop<kLeft>},
      {{"rpop", -2, kRestate, kOne}, Pop<kRight>},
      {{"blpop", -3, kRestate, Keys::kAllButLast}, PopOrWait<kLeft>, kWaits},
      {{"brpop", -3, kRestate, Keys::kAllButLast}, PopOrWait<kRight>, kWaits},
      {{"lmpop", -4, kRestate}, PopSeveral<false>},
      {{"blmpop", -5, kRestate}, PopSeveral<true>, kWaits},
      {{"rpoplpush", 3, kRestate, Keys::kFirstTwo}, Move<false, false>},
      {{"brpoplpush", 4, kRestate, Keys::kFirstTwo}, Move<false, true>, kWaits},
      {{"lmove", 5, kRestate, Keys::kFirstTwo}, Move<true, false>},
      {{"blmove", 6, kRestate, Keys::kFirstTwo}, Move<true, true>, kWaits},
      {{"llen", 2, kRead, kOne}, Length},
      {{"lindex", 3, kRead, kOne}, Index},
      {{"lset", 4, kGrow, kOne}, Set},
      {{"lrange", 4, kRead, kOne}, Range},
      {{"ltrim", 4, kRestate, kOne}, Trim},
      {{"linsert", 5, kGrow, kOne}, Insert},
      {{"lrem", 4, kRestate, kOne}, Remove},
      {{"lpos", -3, kRead, kOne}, Position},
  });
  return kCommands;
}

}  // namespace neap::redis
