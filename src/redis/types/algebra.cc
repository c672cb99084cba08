// Unions, intersections and differences. A set counts as a sorted set whose scores are all 1.
#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/strings/ascii.h>

#include <cmath>
#include <deque>
#include <variant>

#include "base/checksum.h"
#include "redis/types/common.h"

namespace neap::redis {
namespace {

enum class Operation : std::uint8_t { kUnion, kIntersection, kDifference };
enum class Aggregate : std::uint8_t { kSum, kMin, kMax };
enum class Output : std::uint8_t { kReply, kStore, kCount };

// In each of the containers that a member passes through.
constexpr std::size_t kMemberBytes = 64;
constexpr std::size_t kMemberCost = kOperationCost / 4;
// An intersection or a difference goes through a large operand in parts of so many members, in the
// order of the index, which all operands share. Another is then read in steps, up to the part's
// end.
constexpr std::uint64_t kPartMembers = 2048;
constexpr std::uint64_t kStepMembers = 255;
// So many members can be read in order for the cost of looking one up.
constexpr std::uint64_t kReadsPerLookup = 8;
// A request is cut off after 4 s, and its client told to try again. One that has spent that time on
// so many members would fare no better, so it is refused just before.
constexpr Duration kLongestCalculation = 3500ms;
constexpr std::uint64_t kManyMembers = 200'000;
constexpr std::uint64_t kStepsBetweenClocks = 1024;

struct Operand {
  [[nodiscard]] std::uint64_t size() const {
    return std::visit([](const auto& each) { return each.size(); }, members);
  }

  Task<Result<std::optional<double>>> ScoreOf(std::string_view member) {
    if (auto* const sorted = std::get_if<SortedSet>(&members)) {
      co_return co_await sorted->ScoreOf(member);
    }
    NEAP_CO_LET(const auto found, co_await std::get<Table>(members).Find(member));
    co_return found ? std::optional(1.0) : std::nullopt;
  }

  Task<Result<>> ForEach(SortedSet::Visitor visit) {
    if (auto* const sorted = std::get_if<SortedSet>(&members)) {
      co_return co_await sorted->ForEach({0, size()}, Direction::kUp, visit);
    }
    co_return co_await std::get<Table>(members).ForEach(
        Contents::kKeys, [visit](const Item& item) { return visit({item.key, 1}); });
  }

  Task<Result<std::uint64_t>> Scan(std::uint64_t cursor, std::uint64_t count,
                                   SortedSet::Visitor visit) {
    if (auto* const sorted = std::get_if<SortedSet>(&members)) {
      co_return co_await sorted->Scan(cursor, count, visit);
    }
    co_return co_await std::get<Table>(members).Scan(
        cursor, count, [visit](const Item& item) { return visit({item.key, 1}); });
  }

  std::variant<Table, SortedSet> members;
  double weight = 1;
};

// Those of the first operand's members that lie between two cursors, and are still in the running.
struct Part {
  struct Candidate {
    double score = 0;
    std::optional<double> other;  // Its score in the operand that is being read.
  };

  collections::Arena arena;
  std::uint64_t start = 0;
  std::uint64_t end = 0;
  absl::btree_map<std::string_view, Candidate> candidates;
};

double OrZero(double number) { return std::isnan(number) ? 0 : number; }

class Calculation {
 public:
  Calculation(Call& call, Operation operation) : call_(call), operation_(operation) {}

  Task<Result<>> Open(Args keys, bool takes_sorted);
  // ZUNION's options, as far as this operation and output have them.
  Result<> ParseOptions(Args words, Output output, bool sorted);
  Task<Result<>> Run(Output output);
  Task<Result<>> OutputSet(Output output);
  Task<Result<>> OutputSorted(Output output);

 private:
  Task<Result<>> Pace();
  // Counts one member's work. Returns false once there is no time for more.
  bool Step();
  // It will need at least this much more memory. To find that out bit by bit, it would have to
  // start again each time.
  Result<> Foresee(std::size_t bytes) { return Meter::Loan(call_.meter).Resize(bytes); }
  [[nodiscard]] double Combine(double so_far, double score) const;
  Task<Result<>> Include(Operand& operand);
  // An intersection or a difference.
  Task<Result<>> Sift(Operand& first, std::span<Operand* const> others, Output output);
  // Notes the scores of all candidates at once.
  Task<Result<>> Match(Part& part, Operand& operand);
  // Keeps those that are in the operand, or those that are not. It may stop once it has `enough`.
  Task<Result<>> Filter(Part& part, Operand& operand, bool matched, std::uint64_t enough);

  Call& call_;
  Operation operation_;
  collections::Arena arena_{call_.meter};
  std::deque<Operand> operands_;
  Aggregate aggregate_ = Aggregate::kSum;
  bool with_scores_ = false;
  std::uint64_t limit_ = UINT64_MAX;
  // A large union is in the order of its members' hashes, as sets give them, so that each is added
  // beside the last. Otherwise all hashes are taken to be zero.
  absl::btree_map<std::pair<std::uint64_t, std::string_view>, double> result_;
  bool by_hash_ = false;
  std::uint64_t count_ = 0;  // In its place, for Output::kCount.
  std::uint64_t steps_ = 0;
  bool too_long_ = false;
};

Task<Result<>> Calculation::Open(Args keys, bool takes_sorted) {
  for (const std::string_view key : keys) {
    NEAP_CO_LET(Found value, co_await call_.Get(key));
    if (!arena_.Pay(sizeof(Operand))) co_return Meter::Starved();
    const collections::Name name{call_.family, key};
    if (takes_sorted && value && collections::TypeOf(*value) == Type::kSortedSet) {
      operands_.push_back({SortedSet(call_.transaction, name, Type::kSortedSet)});
    } else {
      operands_.push_back({Table(call_.transaction, name, Type::kSet)});
    }
    const auto load = [&value](auto& each) { return each.Load(std::move(value)); };
    NEAP_CO_TRY(std::visit(load, operands_.back().members));
  }
  co_return {};
}

Result<> Calculation::ParseOptions(Args words, Output output, bool sorted) {
  const bool weighs = sorted && operation_ != Operation::kDifference && output != Output::kCount;
  for (std::size_t taken = 0; !words.empty(); words = words.subspan(taken)) {
    taken = 2;
    if (weighs && words.size() > operands_.size() && IsWord(words[0], "weights")) {
      taken = 1;
      for (Operand& operand : operands_) {
        NEAP_LET(operand.weight, ToDouble(words[taken++], "ERR weight value is not a float"));
      }
    } else if (weighs && words.size() >= 2 && IsWord(words[0], "aggregate")) {
      const bool least = IsWord(words[1], "min");
      const bool most = IsWord(words[1], "max");
      if (!least && !most && !IsWord(words[1], "sum")) return SyntaxError();
      aggregate_ = least ? Aggregate::kMin : most ? Aggregate::kMax : Aggregate::kSum;
    } else if (output == Output::kReply && IsWord(words[0], "withscores")) {
      with_scores_ = true;
      taken = 1;
    } else if (output == Output::kCount && words.size() >= 2 && IsWord(words[0], "limit")) {
      NEAP_LET(const std::uint64_t limit, ToAtLeast(0, words[1], "ERR LIMIT can't be negative"));
      limit_ = limit == 0 ? UINT64_MAX : limit;
    } else {
      return SyntaxError();
    }
  }
  return {};
}

bool Calculation::Step() {
  call_.meter.Spend(kMemberCost);
  if (++steps_ % kStepsBetweenClocks == 0 && call_.transaction.Elapsed() > kLongestCalculation) {
    std::uint64_t members = 0;
    for (const Operand& operand : operands_) members += operand.size();
    too_long_ = members >= kManyMembers;
  }
  return !too_long_;
}

Task<Result<>> Calculation::Pace() {
  if (!Step()) {
    co_return Fail(ErrorKind::kInvalid,
                   "ERR too many members for one command: the limit is what takes {} s; use SSCAN "
                   "or ZSCAN",
                   ToSeconds(kLongestCalculation));
  }
  if (call_.meter.starved()) co_return Meter::Starved();
  if (call_.meter.MustRest()) co_await call_.meter.Rest();
  co_return {};
}

double Calculation::Combine(double so_far, double score) const {
  if (aggregate_ == Aggregate::kSum) return OrZero(so_far + score);
  return aggregate_ == Aggregate::kMin ? std::min(so_far, score) : std::max(so_far, score);
}

Task<Result<>> Calculation::Include(Operand& operand) {
  NEAP_CO_TRY(co_await operand.ForEach([&](const Scored& scored) {
    const double score = OrZero(scored.score * operand.weight);
    if (!Step()) return false;
    const std::pair key(by_hash_ ? Checksum(scored.member) : 0, scored.member);
    const auto found = result_.lower_bound(key);
    if (found != result_.end() && found->first == key) {
      found->second = Combine(found->second, score);
      return true;
    }
    result_.emplace_hint(found, std::pair(key.first, arena_.Keep(scored.member)), score);
    return arena_.Pay(kMemberBytes);
  }));
  co_return co_await Pace();
}

Task<Result<>> Calculation::Match(Part& part, Operand& operand) {
  const auto note = [&](const Scored& scored) {
    if (!Step()) return false;
    const auto found = part.candidates.find(scored.member);
    if (found != part.candidates.end()) found->second.other = scored.score;
    return true;
  };
  std::uint64_t cursor = part.start;
  do {
    NEAP_CO_LET(cursor, co_await operand.Scan(cursor, kStepMembers, note));
  } while (cursor != 0 && (part.end == 0 || cursor < part.end));
  co_return co_await Pace();
}

Task<Result<>> Calculation::Filter(Part& part, Operand& operand, bool matched,
                                   std::uint64_t enough) {
  std::uint64_t kept = 0;
  // Only a lookup tells whether an absent member may yet come back, after a salvage.
  bool absence_checked = false;
  for (auto at = part.candidates.begin(); at != part.candidates.end() && kept < enough;) {
    std::optional<double> score = std::exchange(at->second.other, std::nullopt);
    if (!matched || (!score && !std::exchange(absence_checked, true))) {
      NEAP_CO_TRY(co_await Pace());
      NEAP_CO_LET(score, co_await operand.ScoreOf(at->first));
    }
    if (score.has_value() == (operation_ == Operation::kDifference)) {
      at = part.candidates.erase(at);
      continue;
    }
    if (score) at->second.score = Combine(at->second.score, *score * operand.weight);
    ++at;
    ++kept;
  }
  co_return {};
}

Task<Result<>> Calculation::Sift(Operand& first, std::span<Operand* const> others, Output output) {
  const bool in_parts = first.size() > kPartMembers;
  std::uint64_t cursor = 0;
  std::uint64_t seen = 0;
  do {
    Part part{.arena = collections::Arena(call_.meter), .start = cursor};
    const auto add = [&](const Scored& scored) {
      if (!Step()) return false;
      part.candidates[part.arena.Keep(scored.member)].score = OrZero(scored.score * first.weight);
      return part.arena.Pay(2 * kMemberBytes);
    };
    if (in_parts) {
      NEAP_CO_LET(part.end, co_await first.Scan(cursor, kPartMembers, add));
    } else {
      NEAP_CO_TRY(co_await first.ForEach(add));
    }
    NEAP_CO_TRY(co_await Pace());
    cursor = part.end;
    const std::uint64_t size = part.candidates.size();
    seen += size;
    if (cursor == 0 && seen < first.size()) co_return collections::Incomplete();

    for (Operand* const& other : others) {
      const bool matched = in_parts && other->size() * size / first.size() <
                                           kReadsPerLookup * part.candidates.size();
      if (matched) NEAP_CO_TRY(co_await Match(part, *other));
      const std::uint64_t enough = &other == &others.back() ? limit_ - count_ : UINT64_MAX;
      NEAP_CO_TRY(co_await Filter(part, *other, matched, enough));
    }
    if (output == Output::kCount) {
      count_ += part.candidates.size();
      continue;
    }
    for (const auto& [member, candidate] : part.candidates) {
      result_.emplace(std::pair(std::uint64_t{0}, arena_.Keep(member)), candidate.score);
      arena_.Pay(kMemberBytes);
      NEAP_CO_TRY(co_await Pace());
    }
  } while (cursor != 0 && count_ < limit_);
  co_return {};
}

Task<Result<>> Calculation::Run(Output output) {
  // An intersection costs what its smallest operand does. Scores are added in Redis's order.
  std::vector<std::pair<std::uint64_t, std::size_t>> sizes;
  sizes.reserve(operands_.size());
  for (const Operand& operand : operands_) {
    sizes.emplace_back(operation_ == Operation::kDifference ? 0 : operand.size(), sizes.size());
  }
  std::ranges::sort(sizes);
  std::vector<Operand*> order;
  order.reserve(sizes.size());
  for (const auto& [size, index] : sizes) order.push_back(&operands_[index]);
  if (operation_ != Operation::kUnion) {
    co_return co_await Sift(*order.front(), std::span(order).subspan(1), output);
  }
  NEAP_CO_TRY(Foresee(order.back()->size() * 2 * kMemberBytes));
  by_hash_ = order.back()->size() > kPartMembers;
  for (Operand* const operand : order) NEAP_CO_TRY(co_await Include(*operand));
  co_return {};
}

Task<Result<>> Calculation::OutputSet(Output output) {
  if (output == Output::kCount) co_return call_.Answer(std::min(count_, limit_));
  if (output == Output::kReply) {
    call_.reply.Set(result_.size());
    for (const auto& [key, score] : result_) {
      if (!call_.ReplyBytes(key.second)) break;
      NEAP_CO_TRY(co_await Pace());
    }
    co_return {};
  }
  NEAP_CO_TRY(Foresee(result_.size() * kMemberBytes * 5 / 4));
  NEAP_CO_LET(Table set, co_await Replace<Table>(call_, call_.key(), Type::kSet));
  for (const auto& [key, score] : result_) {
    NEAP_CO_TRY(co_await set.Add({key.second}));
    NEAP_CO_TRY(co_await Pace());
  }
  call_.reply.Integer(set.size());
  co_return set.Save();
}

Task<Result<>> Calculation::OutputSorted(Output output) {
  if (output == Output::kCount) co_return co_await OutputSet(output);
  if (!arena_.Pay(result_.size() * kMemberBytes)) co_return Meter::Starved();
  absl::btree_set<std::pair<double, std::string_view>> sorted;
  for (const auto& [key, score] : result_) {
    sorted.emplace(score, key.second);
    NEAP_CO_TRY(co_await Pace());
  }
  if (output == Output::kReply) {
    BeginScored(call_, sorted.size(), with_scores_);
    for (const auto& [score, member] : sorted) {
      if (!ReplyScored(call_, {member, score}, with_scores_)) break;
      NEAP_CO_TRY(co_await Pace());
    }
    co_return {};
  }
  NEAP_CO_LET(SortedSet set, co_await Replace<SortedSet>(call_, call_.key(), Type::kSortedSet));
  for (const auto& [score, member] : sorted) {
    NEAP_CO_TRY(co_await set.Put({member, score}, std::nullopt));
    NEAP_CO_TRY(co_await Pace());
  }
  call_.reply.Integer(set.size());
  co_return co_await set.Save();
}

template <Operation What, Output Where>
Task<Result<>> OfSets(Call& call) {
  Calculation calculation(call, What);
  Args keys = call.args.subspan(Where == Output::kReply ? 1 : 2);
  if (Where == Output::kCount) {
    NEAP_CO_LET(const std::uint64_t count,
                ToAtLeast(1, call.args[1], "ERR numkeys should be greater than 0"));
    if (count > keys.size()) {
      co_return Refusal("ERR Number of keys can't be greater than number of args");
    }
    NEAP_CO_TRY(calculation.ParseOptions(keys.subspan(count), Where, /*sorted=*/false));
    keys = keys.first(count);
  }
  NEAP_CO_TRY(co_await calculation.Open(keys, /*takes_sorted=*/false));
  NEAP_CO_TRY(co_await calculation.Run(Where));
  co_return co_await calculation.OutputSet(Where);
}

template <Operation What, Output Where>
Task<Result<>> OfSorted(Call& call) {
  const Args words = call.args.subspan(Where == Output::kStore ? 2 : 1);
  NEAP_CO_LET(const std::int64_t count, ToInteger(words[0]));
  if (count < 1) {
    co_return Fail(ErrorKind::kInvalid, "ERR at least 1 input key is needed for '{}' command",
                   absl::AsciiStrToLower(std::string(call.args[0])));
  }
  if (count >= std::ssize(words)) co_return SyntaxError();
  Calculation calculation(call, What);
  NEAP_CO_TRY(co_await calculation.Open(words.subspan(1, count), /*takes_sorted=*/true));
  NEAP_CO_TRY(calculation.ParseOptions(words.subspan(1 + count), Where, /*sorted=*/true));
  NEAP_CO_TRY(co_await calculation.Run(Where));
  co_return co_await calculation.OutputSorted(Where);
}

}  // namespace

std::span<const DataCommand> AlgebraCommands() {
  using enum Access;
  using enum Operation;
  using enum Output;
  static constexpr auto kCommands = std::to_array<DataCommand>({
      {{"sunion", -2, kRead, Keys::kAll}, OfSets<kUnion, kReply>},
      {{"sinter", -2, kRead, Keys::kAll}, OfSets<kIntersection, kReply>},
      {{"sdiff", -2, kRead, Keys::kAll}, OfSets<kDifference, kReply>},
      {{"sunionstore", -3, kGrow, Keys::kAll}, OfSets<kUnion, kStore>},
      {{"sinterstore", -3, kGrow, Keys::kAll}, OfSets<kIntersection, kStore>},
      {{"sdiffstore", -3, kGrow, Keys::kAll}, OfSets<kDifference, kStore>},
      {{"sintercard", -3, kRead}, OfSets<kIntersection, kCount>},
      {{"zunion", -3, kRead}, OfSorted<kUnion, kReply>},
      {{"zinter", -3, kRead}, OfSorted<kIntersection, kReply>},
      {{"zdiff", -3, kRead}, OfSorted<kDifference, kReply>},
      {{"zunionstore", -4, kGrow, Keys::kFirst}, OfSorted<kUnion, kStore>},
      {{"zinterstore", -4, kGrow, Keys::kFirst}, OfSorted<kIntersection, kStore>},
      {{"zdiffstore", -4, kGrow, Keys::kFirst}, OfSorted<kDifference, kStore>},
      {{"zintercard", -3, kRead}, OfSorted<kIntersection, kCount>},
  });
  return kCommands;
}

}  // namespace neap::redis
