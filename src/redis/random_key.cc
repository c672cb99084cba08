// RANDOMKEY. Keys have no ranks, so it descends by their bytes until few enough are left to list.
#include "base/random.h"
#include "redis/data_commands.h"

namespace neap::redis {
namespace {

using engine::KeyRange;

// Among up to so many, each is as likely as any other.
constexpr std::size_t kFewKeys = 64;

// The first key after all that begin with `prefix`.
std::optional<std::string> Beyond(std::string_view prefix) {
  const std::size_t last = prefix.find_last_not_of('\xff');
  if (last == std::string_view::npos) return std::nullopt;
  std::string end(prefix.substr(0, last + 1));
  end.back() = static_cast<char>(static_cast<std::uint8_t>(end.back()) + 1);
  return end;
}

Task<Result<std::vector<std::string>>> FirstKeys(Call& call, KeyRange range, std::size_t count) {
  Meter::Loan loan(call.meter);
  std::vector<std::string> keys;
  std::size_t bytes = 0;
  for (std::optional<std::string> next = range.start; next && keys.size() < count;) {
    range.start = *std::move(next);
    NEAP_CO_LET(engine::Page page,
                co_await call.transaction.Scan(call.family, range, count - keys.size(),
                                               engine::Contents::kKeys));
    for (const auto& item : page.items) bytes += keys.emplace_back(item.key.view()).size();
    NEAP_CO_TRY(loan.Resize(bytes));
    next = std::move(page.next);
  }
  co_return keys;
}

// The first key of the range after those that begin with `prefix`.
Task<Result<std::optional<std::string>>> NextBranch(Call& call, std::string_view prefix,
                                                    const KeyRange& range) {
  std::optional<std::string> start = Beyond(prefix);
  if (!start) co_return std::nullopt;
  NEAP_CO_LET(auto keys, co_await FirstKeys(call, {*std::move(start), range.end}, 1));
  co_return keys.empty() ? std::nullopt : std::optional(std::move(keys.front()));
}

// The keys of the range that have one byte, picked at random, where they first differ.
Task<Result<KeyRange>> PickBranch(Call& call, const KeyRange& range, std::string first,
                                  std::size_t shared, Random& random) {
  for (std::size_t most = first.size(); shared < most;) {
    const std::size_t middle = (shared + most + 1) / 2;
    NEAP_CO_LET(const auto other,
                co_await NextBranch(call, std::string_view(first).substr(0, middle), range));
    other ? most = middle - 1 : shared = middle;
  }
  KeyRange picked;
  std::optional<std::string> key = std::move(first);
  for (std::uint64_t branches = 1; key; ++branches) {
    std::string prefix = key->substr(0, shared + 1);
    // One key may be just what all share.
    const bool alone = prefix.size() <= shared;
    if (random.Below(branches) == 0) picked = {prefix, alone ? prefix + '\0' : Beyond(prefix)};
    if (alone) {
      NEAP_CO_LET(auto keys, co_await FirstKeys(call, {prefix + '\0', range.end}, 1));
      key = keys.empty() ? std::nullopt : std::optional(std::move(keys.front()));
    } else {
      NEAP_CO_LET(key, co_await NextBranch(call, prefix, range));
    }
  }
  co_return picked;
}

}  // namespace

Task<Result<>> RandomKey(Call& call) {
  Random random(call.transaction.Draw());
  for (KeyRange range;;) {
    NEAP_CO_LET(auto keys, co_await FirstKeys(call, range, kFewKeys + 1));
    if (keys.size() <= kFewKeys) {
      keys.empty() ? call.reply.Null() : void(call.ReplyBytes(keys[random.Below(keys.size())]));
      co_return {};
    }
    std::string first = std::move(keys.front());
    keys.clear();
    NEAP_CO_LET(range,
                co_await PickBranch(call, range, std::move(first), range.start.size(), random));
  }
}

}  // namespace neap::redis
