// redis/types/common.h: what the commands of several types share.
#pragma once

#include <optional>

#include "collections/sorted_set.h"
#include "collections/table.h"
#include "redis/data_commands.h"
#include "redis/glob.h"

namespace neap::redis {

using collections::Direction;
using collections::Item;
using collections::Ranks;
using collections::Scored;
using collections::SortedSet;
using collections::Table;
using collections::Tree;
using collections::Type;
using engine::Contents;

// It is empty if the key is absent.
template <class Kind>
Task<Result<Kind>> Open(Call& call, std::string_view key, Type type) {
  NEAP_CO_LET(Found value, co_await call.Get(key));
  Kind collection(call.transaction, {call.family, key}, type);
  NEAP_CO_TRY(collection.Load(std::move(value)));
  co_return collection;
}

// What a command means to do with what it waits for.
enum class Purpose : std::uint8_t { kRead, kReadInGroup, kTake, kMove };

// The indexes of the keys. For a command that has waited, those that became ready first come first.
[[nodiscard]] std::vector<std::size_t> ServingOrder(const Call& call, Args keys);

// For a command that has waited. Another type at the key is then as good as none, and what came
// meanwhile is there for it even if that has expired. If that can't be served, it fails.
Task<Result<Found>> GetAwaited(Call& call, std::string_view key, Type type, Purpose purpose);

// For a key that a command may wait for.
template <class Kind>
Task<Result<Kind>> OpenAwaited(Call& call, std::string_view key, Type type, Purpose purpose) {
  NEAP_CO_LET(Found value,
              co_await (call.resumed ? GetAwaited(call, key, type, purpose) : call.Get(key)));
  Kind collection(call.transaction, {call.family, key}, type);
  NEAP_CO_TRY(collection.Load(std::move(value)));
  co_return collection;
}

inline auto OpenHash(Call& call) { return Open<Table>(call, call.key(), Type::kHash); }
inline auto OpenSet(Call& call, std::string_view key) { return Open<Table>(call, key, Type::kSet); }
inline auto OpenList(Call& call, std::string_view key) {
  return Open<Tree>(call, key, Type::kList);
}
inline auto OpenSortedSet(Call& call, std::string_view key) {
  return Open<SortedSet>(call, key, Type::kSortedSet);
}

// Deletes whatever the key holds, and begins an empty collection there.
template <class Kind>
Task<Result<Kind>> Replace(Call& call, std::string_view key, Type type) {
  NEAP_CO_LET(const Found old, co_await call.Get(key));
  if (old) call.Delete(key, *old);
  co_return Kind(call.transaction, {call.family, key}, type);
}

// Two indexes as a client gives them: both are included, and count from the end if negative.
struct Indexes {
  [[nodiscard]] static Result<Indexes> Parse(std::string_view first, std::string_view last);
  [[nodiscard]] Ranks Within(std::uint64_t size) const;

  std::int64_t first = 0;
  std::int64_t last = 0;
};

// Up to `count` at the end that a reader going that way comes to first.
[[nodiscard]] Ranks Leading(Ranks ranks, Direction direction, std::uint64_t count);

// The arguments of LMPOP and ZMPOP, from the number of keys on.
struct MultiplePop {
  [[nodiscard]] static Result<MultiplePop> Parse(Args words, std::string_view up,
                                                 std::string_view down);

  Args keys;
  Direction direction = Direction::kUp;
  std::uint64_t count = 1;
};

// The arguments of HRANDFIELD, SRANDMEMBER and ZRANDMEMBER.
struct Draw {
  // `with` is the option that asks for values, if there is one.
  [[nodiscard]] static Result<Draw> Parse(Args args, std::string_view with);
  // How many different members to choose from.
  [[nodiscard]] std::uint64_t Pool(std::uint64_t size) const;
  // Replies from a pool in random order, out of `size` members. `write` writes one, and returns
  // whether it fitted.
  Task<Result<>> Reply(Call& call, std::uint64_t pool, std::uint64_t size,
                       absl::FunctionRef<bool(std::uint64_t)> write) const;

  std::optional<std::uint64_t> count;  // Without one, the reply is no array.
  bool repeats = false;
  bool with_values = false;
};

// Replies to HSCAN, SSCAN or ZSCAN.
class MemberScan {
 public:
  explicit MemberScan(Call& call) : call_(call) {}

  [[nodiscard]] Result<> ParseCursor();
  // Redis looks at the options only if the key exists.
  [[nodiscard]] Result<> ParseOptions(bool exists, bool takes_novalues = false);
  // Returns whether it fitted.
  bool Add(std::string_view member, std::optional<std::string_view> value = {});
  Result<> Finish(std::uint64_t next);

  std::uint64_t cursor = 0;
  std::uint64_t count = 1;

 private:
  Call& call_;
  std::optional<Glob> glob_;
  bool with_values_ = true;
  std::size_t items_ = 0;
};

// A member, and perhaps its score, as one of several. Returns whether it fitted.
bool ReplyScored(Call& call, const Scored& scored, bool with_score);
// What comes before that many of those.
void BeginScored(Call& call, std::uint64_t count, bool with_scores);

}  // namespace neap::redis
