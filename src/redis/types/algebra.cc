// Unions, intersections and differences. A set counts as a sorted set whose scores are all 1.
#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/strings/ascii.h>

#include <cmath>
#include <deque>
#include <variant>

#include "redis/types/common.h"

namespace neap::redis {
namespace {

enum class Operation : std::uint8_t { kUnion, kIntersection, kDifference };
enum class Aggregate : std::uint8_t { kSum, kMin, kMax };
enum class Output : std::uint8_t { kReply, kStore, kCount };

// In each of the containers that a member passes through.
constexpr std::size_t kMemberBytes = 64;
constexpr std::size_t kMemberCost = kOperationCost / 4;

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

  std::variant<Table, SortedSet> members;
  double weight = 1;
};

double OrZero(double number) { return std::isnan(number) ? 0 : number; }

class Calculation {
 public:
  Calculation(Call& call, Operation operation) : call_(call), operation_(operation) {}

  Task<Result<>> Open(Args keys, bool takes_sorted);
  // ZUNION's options, as far as this operation and output have them.
  Result<> ParseOptions(Args words, Output output, bool sorted);
  Task<Result<>> Run();
  Task<Result<>> OutputSet(Output output);
  Task<Result<>> OutputSorted(Output output);

 private:
  Task<Result<>> Pace();
  [[nodiscard]] double Combine(double so_far, double score) const;
  Task<Result<>> Include(Operand& operand);
  // Keeps those that are in the operand, or those that are not.
  Task<Result<>> Filter(Operand& operand, bool is_last);

  Call& call_;
  Operation operation_;
  collections::Arena arena_{call_.meter};
  std::deque<Operand> operands_;
  Aggregate aggregate_ = Aggregate::kSum;
  bool with_scores_ = false;
  std::uint64_t limit_ = UINT64_MAX;
  absl::btree_map<std::string_view, double> result_;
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

Task<Result<>> Calculation::Pace() {
  call_.meter.Spend(kMemberCost);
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
    call_.meter.Spend(kMemberCost);
    if (const auto found = result_.find(scored.member); found != result_.end()) {
      found->second = Combine(found->second, score);
      return true;
    }
    result_.emplace(arena_.Keep(scored.member), score);
    return arena_.Pay(2 * kMemberBytes);
  }));
  co_return co_await Pace();
}

Task<Result<>> Calculation::Filter(Operand& operand, bool is_last) {
  std::uint64_t kept = 0;
  for (auto at = result_.begin(); at != result_.end() && !(is_last && kept == limit_);) {
    NEAP_CO_LET(const auto score, co_await operand.ScoreOf(at->first));
    if (score.has_value() == (operation_ == Operation::kDifference)) {
      at = result_.erase(at);
      continue;
    }
    if (score) at->second = Combine(at->second, *score * operand.weight);
    ++at;
    ++kept;
  }
  co_return {};
}

Task<Result<>> Calculation::Run() {
  // An intersection costs what its smallest operand does. Scores are added in Redis's order.
  std::vector<std::pair<std::uint64_t, std::size_t>> order;
  order.reserve(operands_.size());
  for (const Operand& operand : operands_) {
    order.emplace_back(operation_ == Operation::kDifference ? 0 : operand.size(), order.size());
  }
  std::ranges::sort(order);
  for (std::size_t i = 0; i < order.size(); ++i) {
    Operand& operand = operands_[order[i].second];
    const bool adds = i == 0 || operation_ == Operation::kUnion;
    NEAP_CO_TRY(co_await (adds ? Include(operand) : Filter(operand, i + 1 == order.size())));
  }
  co_return {};
}

Task<Result<>> Calculation::OutputSet(Output output) {
  if (output == Output::kCount) co_return call_.Answer(std::min(result_.size(), limit_));
  if (output == Output::kReply) {
    call_.reply.Set(result_.size());
    for (const auto& [member, score] : result_) {
      if (!call_.ReplyBytes(member)) break;
      NEAP_CO_TRY(co_await Pace());
    }
    co_return {};
  }
  NEAP_CO_LET(Table set, co_await Replace<Table>(call_, call_.key(), Type::kSet));
  for (const auto& [member, score] : result_) NEAP_CO_TRY(co_await set.Put({member}));
  call_.reply.Integer(set.size());
  co_return set.Save();
}

Task<Result<>> Calculation::OutputSorted(Output output) {
  if (output == Output::kCount) co_return co_await OutputSet(output);
  absl::btree_set<std::pair<double, std::string_view>> sorted;
  for (const auto& [member, score] : result_) {
    sorted.emplace(score, member);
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
  NEAP_CO_TRY(co_await calculation.Run());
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
  NEAP_CO_TRY(co_await calculation.Run());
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
