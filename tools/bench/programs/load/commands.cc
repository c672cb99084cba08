#include "commands.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <map>
#include <utility>

#include "load/fleet.h"

namespace neap::load {
namespace {

using redis::Reply;
using Kind = Reply::Kind;
using Words = std::vector<std::string>;

constexpr std::uint32_t kBitmapBits = 8192;
constexpr std::uint64_t kScores = 1'000'000'000;
// In an answer that is expected, it stands for any id, since the server chooses those.
constexpr std::string_view kAnyId = "<a stream id>";

Reply Status(std::string text) { return {.kind = Kind::kStatus, .text = std::move(text)}; }
Reply Integer(std::int64_t number) { return {.kind = Kind::kInteger, .integer = number}; }
Reply Bulk(std::string text) { return {.kind = Kind::kBulk, .text = std::move(text)}; }
Reply Array(std::vector<Reply> items) { return {.kind = Kind::kArray, .items = std::move(items)}; }
std::string Text(std::uint64_t number) { return std::to_string(number); }

bool IsStreamId(std::string_view text) {
  return std::ranges::count(text, '-') == 1 && text.size() > 2 &&
         text.find_first_not_of("0123456789-") == std::string_view::npos;
}

bool Equal(const Reply& expected, const Reply& reply) {
  if (reply.kind != expected.kind) return false;
  if (reply.kind == Kind::kArray) return std::ranges::equal(expected.items, reply.items, Equal);
  if (reply.kind == Kind::kInteger) return reply.integer == expected.integer;
  return expected.text == kAnyId ? IsStreamId(reply.text) : reply.text == expected.text;
}

std::map<std::string_view, std::string_view> Pairs(const Reply& array) {
  std::map<std::string_view, std::string_view> pairs;
  for (std::size_t i = 0; i + 1 < array.items.size(); i += 2) {
    pairs.emplace(array.items[i].text, array.items[i + 1].text);
  }
  return pairs;
}

// Servers scan in different orders, and other connections' keys come too, so only the form is
// known.
bool IsPageOfKeys(const Reply& reply) {
  if (reply.items.size() != 2 || reply.items[1].kind != Kind::kArray) return false;
  const std::vector<Reply>& keys = reply.items[1].items;
  if (keys.empty()) return reply.items[0].text != "0";
  return std::ranges::all_of(keys, [](const Reply& key) { return key.kind == Kind::kBulk; });
}

void Expect(Draft& draft, Words command, Reply answer,
            Exchange::Match match = Exchange::Match::kExactly) {
  draft.exchanges.push_back({std::move(command), std::move(answer), match});
}

// The key's n-th value or member, from 0. No two are alike.
std::string Item(const Draft& draft, const Key& key, std::uint32_t n) {
  const Dataset& dataset = draft.dataset;
  std::size_t bytes = dataset.least_bytes;
  if (dataset.most_bytes > bytes) {
    const double spread = static_cast<double>(dataset.most_bytes) / bytes;
    bytes = std::lround(bytes * std::pow(spread, Random(key.seed + n).Fraction()));
  }
  std::string item = Value({.value_bytes = std::max(bytes, kLeastValueBytes)}, key.seed, n + 1);
  item.resize(bytes);
  return item;
}

std::string NextItem(const Draft& draft, const Key& key) {
  return Item(draft, key, key.state.written++);
}

std::uint32_t Length(const Key& key) { return key.state.written - key.state.removed; }
std::uint32_t ItemsToRead(const Draft& draft, const Key& key) {
  return std::min(draft.items, Length(key));
}

// How many of the oldest items are to go now.
std::uint32_t Trim(const Draft& draft, const Key& key) {
  const std::uint32_t kept = draft.dataset.trim_to;
  const std::uint32_t excess = kept > 0 && Length(key) > kept + (kept / 4) ? Length(key) - kept : 0;
  key.state.removed += excess;
  return excess;
}

// Strings.

Reply StringOf(const Draft& draft, const Key& key) {
  return Length(key) == 0 ? Reply() : Bulk(Item(draft, key, key.state.written - 1));
}

void Get(Draft& draft) {
  const Key key = draft.pick();
  Expect(draft, {"GET", key.name}, StringOf(draft, key));
}

// The name sorts between two that exist.
void GetAbsent(Draft& draft) { Expect(draft, {"GET", draft.pick().name + "?"}, {}); }

void MGet(Draft& draft) {
  Words command{"MGET"};
  std::vector<Reply> values;
  for (std::uint32_t i = 0; i < draft.items; ++i) {
    const Key key = draft.pick();
    command.push_back(key.name);
    values.push_back(StringOf(draft, key));
  }
  Expect(draft, std::move(command), Array(std::move(values)));
}

void SetKey(Draft& draft, const Key& key) {
  Words command{"SET", key.name};
  command.push_back(NextItem(draft, key));
  if (draft.dataset.ttl_s > 0) command.insert(command.end(), {"EX", Text(draft.dataset.ttl_s)});
  Expect(draft, std::move(command), Status("OK"));
}

void Set(Draft& draft) { SetKey(draft, draft.pick()); }

void MSet(Draft& draft) {
  Words command{"MSET"};
  for (std::uint32_t i = 0; i < draft.items; ++i) {
    const Key key = draft.pick();
    command.push_back(key.name);
    command.push_back(NextItem(draft, key));
  }
  Expect(draft, std::move(command), Status("OK"));
}

void SetOrDelete(Draft& draft) {
  const Key key = draft.pick();
  if (Length(key) == 0) return SetKey(draft, key);
  key.state.removed = key.state.written;
  Expect(draft, {"DEL", key.name}, Integer(1));
}

void Exists(Draft& draft) {
  const Key key = draft.pick();
  Expect(draft, {"EXISTS", key.name}, Integer(Length(key) > 0));
}

void Expire(Draft& draft) {
  const Key key = draft.pick();
  Expect(draft, {"EXPIRE", key.name, "86400"}, Integer(Length(key) > 0));
}

void Scan(Draft& draft) {
  Expect(draft, {"SCAN", "0", "COUNT", Text(draft.items)}, {}, Exchange::Match::kPageOfKeys);
}

// Its dataset's items are all of one size.
void Append(Draft& draft) {
  const Key key = draft.pick();
  std::string tail;
  for (std::uint32_t i = 0; i < draft.items; ++i) tail += NextItem(draft, key);
  Expect(draft, {"APPEND", key.name, tail}, Integer(Length(key) * draft.dataset.least_bytes));
}

// Each pass over the bitmap flips every bit.
void SetBit(Draft& draft) {
  const Key key = draft.pick();
  const std::uint32_t n = key.state.written++;
  const std::uint32_t old_bit = n / kBitmapBits % 2;
  Expect(draft, {"SETBIT", key.name, Text(n % kBitmapBits), Text(1 - old_bit)}, Integer(old_bit));
}

// Counters.

void Increment(Draft& draft) {
  const Key key = draft.pick();
  Expect(draft, {"INCR", key.name}, Integer(++key.state.written));
}

void Multi(Draft& draft) {
  Expect(draft, {"MULTI"}, Status("OK"));
  std::vector<Reply> answers;
  for (std::uint32_t i = 0; i < draft.items; ++i) {
    Increment(draft);
    answers.push_back(std::exchange(draft.exchanges.back().answer, Status("QUEUED")));
  }
  Expect(draft, {"EXEC"}, Array(std::move(answers)));
}

void Eval(Draft& draft) {
  const Key key = draft.pick();
  Expect(draft, {"EVAL", "return redis.call('INCR', KEYS[1])", "1", key.name},
         Integer(++key.state.written));
}

// Hashes and sorted sets. The n-th write goes to this field or member.
std::uint32_t Slot(const Draft& draft, std::uint32_t n) {
  return draft.dataset.members == 0 ? n : n % draft.dataset.members;
}

// Counts one more write, which may replace the oldest. True if it adds a member instead.
bool Occupy(const Draft& draft, const Key& key) {
  const std::uint32_t n = key.state.written++;
  const bool adds = Slot(draft, n) == n;
  if (!adds) ++key.state.removed;
  return adds;
}

// One of the writes that still stand, or else the next.
std::uint32_t AnyWrite(const Draft& draft, const Key& key) {
  return key.state.removed + draft.random.Below(Length(key));
}

std::string Field(const Draft& draft, std::uint32_t n) { return "field:" + Text(Slot(draft, n)); }

void HSet(Draft& draft) {
  const Key key = draft.pick();
  Words command{"HSET", key.name};
  int added = 0;
  for (std::uint32_t i = 0; i < draft.items; ++i) {
    command.push_back(Field(draft, key.state.written));
    command.push_back(Item(draft, key, key.state.written));
    added += Occupy(draft, key);
  }
  Expect(draft, std::move(command), Integer(added));
}

void HGet(Draft& draft) {
  const Key key = draft.pick();
  const std::uint32_t n = AnyWrite(draft, key);
  Expect(draft, {"HGET", key.name, Field(draft, n)},
         Length(key) == 0 ? Reply() : Bulk(Item(draft, key, n)));
}

void HGetAll(Draft& draft) {
  const Key key = draft.pick();
  std::vector<Reply> pairs;
  for (std::uint32_t n = key.state.removed; n < key.state.written; ++n) {
    pairs.push_back(Bulk(Field(draft, n)));
    pairs.push_back(Bulk(Item(draft, key, n)));
  }
  Expect(draft, {"HGETALL", key.name}, Array(std::move(pairs)), Exchange::Match::kPairsInAnyOrder);
}

void HIncrBy(Draft& draft) {
  const Key key = draft.pick();
  const std::uint32_t n = key.state.written++;
  const std::uint32_t members = draft.dataset.members;
  Expect(draft, {"HINCRBY", key.name, Field(draft, n), "1"},
         Integer(members == 0 ? 1 : (n / members) + 1));
}

std::uint64_t RisingScore(const Key&, std::uint32_t n) { return n; }
std::uint64_t RandomScore(const Key& key, std::uint32_t n) {
  return Random(~key.seed + n).Below(kScores);
}

void ZAddTo(Draft& draft, const Key& key, std::uint64_t (*score)(const Key&, std::uint32_t)) {
  Words command{"ZADD", key.name};
  int added = 0;
  for (std::uint32_t i = 0; i < draft.items; ++i) {
    command.push_back(Text(score(key, key.state.written)));
    command.push_back(Item(draft, key, Slot(draft, key.state.written)));
    added += Occupy(draft, key);
  }
  Expect(draft, std::move(command), Integer(added));
}

void ZAdd(Draft& draft) { ZAddTo(draft, draft.pick(), RandomScore); }

void ZScore(Draft& draft) {
  const Key key = draft.pick();
  const std::uint32_t n = AnyWrite(draft, key);
  Expect(draft, {"ZSCORE", key.name, Item(draft, key, Slot(draft, n))},
         Length(key) == 0 ? Reply() : Bulk(Text(RandomScore(key, n))));
}

// A series; or a leaderboard, if the dataset has `members`.
void ZAddRising(Draft& draft) {
  const Key key = draft.pick();
  ZAddTo(draft, key, RisingScore);
  if (const std::uint32_t excess = Trim(draft, key)) {
    Expect(draft, {"ZREMRANGEBYSCORE", key.name, "-inf", Text(key.state.removed - 1)},
           Integer(excess));
  }
}

// The writes that a range reads, from the oldest that stands or from the newest.
template <bool NewestFirst>
std::vector<std::uint32_t> Range(const Draft& draft, const Key& key) {
  std::vector<std::uint32_t> writes(ItemsToRead(draft, key));
  for (std::uint32_t i = 0; i < writes.size(); ++i) {
    writes[i] = NewestFirst ? key.state.written - 1 - i : key.state.removed + i;
  }
  return writes;
}

template <bool NewestFirst>
void ZRange(Draft& draft) {
  const Key key = draft.pick();
  std::vector<Reply> pairs;
  for (const std::uint32_t n : Range<NewestFirst>(draft, key)) {
    pairs.push_back(Bulk(Item(draft, key, Slot(draft, n))));
    pairs.push_back(Bulk(Text(RisingScore(key, n))));
  }
  Expect(draft,
         {NewestFirst ? "ZREVRANGE" : "ZRANGE", key.name, "0", Text(draft.items - 1), "WITHSCORES"},
         Array(std::move(pairs)));
}

// Sets and lists.

Words WithNextItems(const Draft& draft, std::string verb, const Key& key) {
  Words command{std::move(verb), key.name};
  for (std::uint32_t i = 0; i < draft.items; ++i) command.push_back(NextItem(draft, key));
  return command;
}

void SAdd(Draft& draft) {
  Expect(draft, WithNextItems(draft, "SADD", draft.pick()), Integer(draft.items));
}

// Half of those that it asks for are members.
void SIsMember(Draft& draft) {
  const Key key = draft.pick();
  const std::uint32_t n = draft.random.Below(std::uint64_t{2} * Length(key));
  Expect(draft, {"SISMEMBER", key.name, Item(draft, key, n)}, Integer(n < Length(key)));
}

void LPushTo(Draft& draft, const Key& key) {
  Words command = WithNextItems(draft, "LPUSH", key);
  Expect(draft, std::move(command), Integer(Length(key)));
  if (Trim(draft, key) > 0) {
    Expect(draft, {"LTRIM", key.name, "0", Text(Length(key) - 1)}, Status("OK"));
  }
}

void LPush(Draft& draft) { LPushTo(draft, draft.pick()); }

// Pushes and pops take turns, so a queue stays about as long as it was.
bool IsTurnToTake(const Key& key) { return Length(key) % 2 == 1; }

void PushOrPop(Draft& draft) {
  const Key key = draft.pick();
  if (!IsTurnToTake(key)) return LPushTo(draft, key);
  Expect(draft, {"RPOP", key.name}, Bulk(Item(draft, key, key.state.removed++)));
}

void LRange(Draft& draft) {
  const Key key = draft.pick();
  std::vector<Reply> items;
  for (const std::uint32_t n : Range<true>(draft, key)) items.push_back(Bulk(Item(draft, key, n)));
  Expect(draft, {"LRANGE", key.name, "0", Text(draft.items - 1)}, Array(std::move(items)));
}

// Streams.

Reply Entry(const Draft& draft, const Key& key, std::uint32_t n) {
  return Array({Bulk(std::string(kAnyId)), Array({Bulk("v"), Bulk(Item(draft, key, n))})});
}

void XAddTo(Draft& draft, const Key& key) {
  for (std::uint32_t i = 0; i < draft.items; ++i) {
    Expect(draft, {"XADD", key.name, "*", "v", NextItem(draft, key)}, Bulk(std::string(kAnyId)));
  }
  if (const std::uint32_t excess = Trim(draft, key)) {
    Expect(draft, {"XTRIM", key.name, "MAXLEN", Text(Length(key))}, Integer(excess));
  }
}

void XAdd(Draft& draft) { XAddTo(draft, draft.pick()); }

template <bool NewestFirst>
void XRange(Draft& draft) {
  const Key key = draft.pick();
  std::vector<Reply> entries;
  for (const std::uint32_t n : Range<NewestFirst>(draft, key)) {
    entries.push_back(Entry(draft, key, n));
  }
  Expect(draft,
         NewestFirst ? Words{"XREVRANGE", key.name, "+", "-", "COUNT", Text(draft.items)}
                     : Words{"XRANGE", key.name, "-", "+", "COUNT", Text(draft.items)},
         Array(std::move(entries)));
}

// Here `removed` counts the entries that the group has been given.
void AddOrReadGroup(Draft& draft) {
  const Key key = draft.pick();
  if (key.state.written == 0) {
    Expect(draft, {"XGROUP", "CREATE", key.name, "group", "0", "MKSTREAM"}, Status("OK"));
  }
  if (!IsTurnToTake(key)) return XAddTo(draft, key);
  Expect(draft, {"XREADGROUP", "GROUP", "group", "reader", "COUNT", "1", "STREAMS", key.name, ">"},
         Array({Array({Bulk(key.name), Array({Entry(draft, key, key.state.removed++)})})}));
}

// Nobody subscribes.
void Publish(Draft& draft) {
  const Key key = draft.pick();
  Expect(draft, {"PUBLISH", key.name, Item(draft, key, 0)}, Integer(0));
}

constexpr auto kCommands = std::to_array<Command>({
    // Strings.
    {"GET", false, Get},
    {"GET absent", false, GetAbsent},
    {"MGET", false, MGet},
    {"EXISTS", false, Exists},
    {"SET", true, Set},
    {"MSET", true, MSet},
    {"SET/DEL", true, SetOrDelete},
    {"EXPIRE", true, Expire},
    // Counters.
    {"INCR", true, Increment},
    {"MULTI", true, Multi},
    {"EVAL", true, Eval},
    // Hashes.
    {"HGET", false, HGet},
    {"HGETALL", false, HGetAll},
    {"HSET", true, HSet},
    // Sets.
    {"SISMEMBER", false, SIsMember},
    {"SADD", true, SAdd},
    // Sorted sets with random scores.
    {"ZSCORE", false, ZScore},
    {"ZADD", true, ZAdd},
    // Sorted sets with rising scores.
    {"ZRANGE", false, ZRange<false>},
    {"ZREVRANGE", false, ZRange<true>},
    {"ZADD rising", true, ZAddRising},
    // Lists.
    {"LRANGE", false, LRange},
    {"LPUSH", true, LPush},
    {"LPUSH/RPOP", true, PushOrPop},
    // Streams.
    {"XRANGE", false, XRange<false>},
    {"XREVRANGE", false, XRange<true>},
    {"XADD", true, XAdd},
    // Each of these needs a dataset of its own.
    {"APPEND", true, Append},
    {"SETBIT", true, SetBit},
    {"HINCRBY", true, HIncrBy},
    {"XADD/XREADGROUP", true, AddOrReadGroup},
    // These take any.
    {"SCAN", false, Scan},
    {"PUBLISH", false, Publish},
});

}  // namespace

bool Exchange::IsAnsweredBy(const Reply& reply) const {
  if (match == Match::kExactly) return Equal(answer, reply);
  if (match == Match::kPageOfKeys) return IsPageOfKeys(reply);
  return reply.kind == Kind::kArray && reply.items.size() == answer.items.size() &&
         Pairs(reply) == Pairs(answer);
}

Result<const Command*> FindCommand(std::string_view name) {
  const auto* const command = std::ranges::find(kCommands, name, &Command::name);
  if (command == kCommands.end()) return Fail(ErrorKind::kInvalid, "no command '{}'", name);
  return command;
}

}  // namespace neap::load
