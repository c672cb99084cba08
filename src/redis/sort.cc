// SORT and SORT_RO.
#include <absl/container/btree_set.h>

#include <cmath>

#include "redis/types/common.h"

namespace neap::redis {
namespace {

constexpr std::size_t kElementBytes = 192;  // In all of the containers that it passes through.
constexpr std::size_t kElementCost = kOperationCost / 2;

struct Options {
  bool descending = false;
  bool by_text = false;
  bool sorts = true;
  std::int64_t offset = 0;
  std::int64_t limit = -1;
  std::optional<std::string_view> by;
  std::vector<std::string_view> gets;
  std::optional<std::string_view> store;
};

Result<Options> ParseOptions(Args words, bool may_store) {
  Options options;
  for (std::size_t i = 0; i < words.size(); ++i) {
    const std::size_t left = words.size() - i - 1;
    if (IsWord(words[i], "asc") || IsWord(words[i], "desc")) {
      options.descending = IsWord(words[i], "desc");
    } else if (IsWord(words[i], "alpha")) {
      options.by_text = true;
    } else if (left >= 2 && IsWord(words[i], "limit")) {
      NEAP_LET(options.offset, ToInteger(words[++i]));
      NEAP_LET(options.limit, ToInteger(words[++i]));
    } else if (left >= 1 && may_store && IsWord(words[i], "store")) {
      options.store = words[++i];
      NEAP_TRY(collections::CheckKey(words[i]));
    } else if (left >= 1 && IsWord(words[i], "by")) {
      options.by = words[++i];
      options.sorts = options.sorts && words[i].find('*') != std::string_view::npos;
    } else if (left >= 1 && IsWord(words[i], "get")) {
      options.gets.push_back(words[++i]);
    } else {
      return SyntaxError();
    }
  }
  if (options.gets.empty()) options.gets = {"#"};
  return options;
}

class Sorting {
 public:
  Sorting(Call& call, Options options) : call_(call), options_(std::move(options)) {}

  Task<Result<>> Read();
  Task<Result<>> Order();
  Task<Result<>> Output();

 private:
  using Text = std::optional<std::string_view>;

  // "#" is the element. Otherwise the element replaces a "*", and "->" leads to a hash's field.
  Task<Result<Text>> LookUp(std::string_view pattern, std::string_view element);

  Call& call_;
  Options options_;
  collections::Arena arena_{call_.meter};
  std::vector<std::string_view> elements_;
  bool ordered_ = false;  // As they were read.
};

Task<Result<Sorting::Text>> Sorting::LookUp(std::string_view pattern, std::string_view element) {
  call_.meter.Spend(kElementCost);
  if (call_.meter.starved()) co_return Meter::Starved();
  if (call_.meter.MustRest()) co_await call_.meter.Rest();
  if (pattern == "#") co_return element;
  const std::size_t star = pattern.find('*');
  if (star == std::string_view::npos ||
      pattern.size() + element.size() > 2 * engine::kMaxKeyBytes) {
    co_return std::nullopt;
  }
  std::size_t arrow = pattern.find("->", star);
  if (arrow + 2 == pattern.size()) arrow = std::string_view::npos;
  const std::string key = std::string(pattern.substr(0, arrow)).replace(star, 1, element);
  NEAP_CO_LET(Found value, co_await call_.Get(key));
  const Type wanted = arrow == std::string_view::npos ? Type::kString : Type::kHash;
  if (!value || collections::TypeOf(*value) != wanted) co_return std::nullopt;
  if (wanted == Type::kString) co_return arena_.Keep(value->bytes.view());
  Table hash(call_.transaction, {call_.family, key}, wanted);
  NEAP_CO_TRY(hash.Load(std::move(value)));
  NEAP_CO_LET(const auto field, co_await hash.Find(pattern.substr(arrow + 2)));
  co_return field ? Text(arena_.Keep(field->view())) : std::nullopt;
}

Task<Result<>> Sorting::Read() {
  NEAP_CO_LET(const Found value, co_await call_.Get(call_.key()));
  const Type type = value ? collections::TypeOf(*value) : Type::kList;
  ordered_ = type == Type::kList;
  const Direction direction =
      options_.descending && !options_.sorts ? Direction::kDown : Direction::kUp;
  const auto add = [this](std::string_view element) {
    elements_.push_back(arena_.Keep(element));
    return arena_.Pay(kElementBytes);
  };
  if (type == Type::kSortedSet) {
    NEAP_CO_LET(SortedSet set, co_await OpenSortedSet(call_, call_.key()));
    co_return co_await set.ForEach({0, set.size()}, direction,
                                   [&](const Scored& each) { return add(each.member); });
  }
  if (type == Type::kList) {
    NEAP_CO_LET(Tree list, co_await OpenList(call_, call_.key()));
    co_return co_await list.ForEach({0, list.size()}, direction,
                                    [&](const Item& each) { return add(each.value); });
  }
  // A set has no order of its own to store, or for a script to act on.
  if (!options_.sorts && (options_.store || call_.in_script)) {
    options_.sorts = options_.by_text = true;
    options_.by.reset();
  }
  NEAP_CO_LET(Table set, co_await OpenSet(call_, call_.key()));
  co_return co_await set.ForEach(Contents::kKeys, [&](const Item& each) { return add(each.key); });
}

Task<Result<>> Sorting::Order() {
  if (!options_.sorts) co_return {};
  absl::btree_multiset<std::tuple<double, Text, std::int64_t, std::string_view>> sorted;
  // Equal texts leave a list in its order. Equal numbers go by their elements.
  const int step = options_.by_text && ordered_ ? 1 : 0;
  std::int64_t place = 0;
  for (const std::string_view element : elements_) {
    NEAP_CO_LET(const Text weight, co_await LookUp(options_.by.value_or("#"), element));
    const auto score = options_.by_text || !weight ? 0 : ParseLooseDouble(*weight);
    if (!score) co_return Refusal("ERR One or more scores can't be converted into double");
    place += options_.descending ? -step : step;
    sorted.emplace(*score, options_.by_text ? weight : std::nullopt, place, element);
  }
  std::ranges::transform(sorted, elements_.begin(),
                         [](const auto& each) { return std::get<3>(each); });
  if (options_.descending) std::ranges::reverse(elements_);
  co_return {};
}

Task<Result<>> Sorting::Output() {
  const std::uint64_t skipped = std::clamp<std::int64_t>(options_.offset, 0, std::ssize(elements_));
  const Ranks ranks = Leading({skipped, elements_.size()}, Direction::kUp, options_.limit);
  const std::size_t size = ranks.size() * options_.gets.size();
  Tree stored(call_.transaction, {call_.family, options_.store.value_or("")}, Type::kList);
  options_.store ? call_.reply.Integer(size) : call_.reply.Array(size);
  for (const std::string_view element : std::span(elements_).subspan(ranks.first, ranks.size())) {
    for (const std::string_view pattern : options_.gets) {
      NEAP_CO_LET(const Text text, co_await LookUp(pattern, element));
      if (options_.store) {
        NEAP_CO_TRY(co_await stored.Insert(stored.size(), {{}, text.value_or("")}));
      } else if (!call_.ReplyText(text)) {
        co_return {};
      }
    }
  }
  // Only now, since a pattern may have named that key.
  if (options_.store) NEAP_CO_TRY(co_await Replace<Tree>(call_, *options_.store, Type::kList));
  co_return co_await stored.Save();
}

template <bool MayStore>
Task<Result<>> Sort(Call& call) {
  NEAP_CO_LET(Options options, ParseOptions(call.args.subspan(2), MayStore));
  Sorting sorting(call, std::move(options));
  NEAP_CO_TRY(co_await sorting.Read());
  NEAP_CO_TRY(co_await sorting.Order());
  co_return co_await sorting.Output();
}

}  // namespace

std::span<const DataCommand> SortCommands() {
  static constexpr auto kCommands = std::to_array<DataCommand>({
      {{"sort", -2, Access::kGrow, Keys::kFirst}, Sort<true>},
      {{"sort_ro", -2, Access::kRead, Keys::kFirst}, Sort<false>},
  });
  return kCommands;
}

}  // namespace neap::redis
