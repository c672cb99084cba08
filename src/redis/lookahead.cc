#include "redis/lookahead.h"

#include <algorithm>
#include <array>
#include <functional>

#include "redis/data_commands.h"

namespace neap::redis {
namespace {

// Of the later steps, to be looked through at one miss.
constexpr std::size_t kMostBytes = 64 * kKiB;

// These seldom read the keys that they write.
bool IsBlind(const Signature& signature) {
  constexpr auto kBlind = std::to_array<std::string_view>({"set", "setex", "psetex", "mset"});
  return std::ranges::count(kBlind, signature.name) > 0;
}

}  // namespace

Lookahead::Lookahead(engine::Transaction& transaction, const Step& step, const Decoder& later)
    : transaction_(transaction), step_(step), later_(later), untold_(later.rest()) {
  transaction_.set_forecast(this);
}

std::vector<Lookahead::Key> Lookahead::From(std::string_view key, std::size_t most) {
  // A script's keys, for one, lie elsewhere.
  const std::less<> before;
  if (before(key.data(), untold_.begin()) || !before(key.data(), untold_.end())) return {};
  untold_ = {key.data(), untold_.end()};
  std::vector<Key> keys;
  AddKeys(step_, most, keys);
  const Bytes some(nullptr, later_.rest().substr(0, kMostBytes));
  Decoder steps(some);
  for (Step step; keys.size() < most && !steps.rest().empty();) {
    steps.Get(step);
    if (!steps.failed()) AddKeys(step, most, keys);
  }
  return keys;
}

// A later step has yet to be checked.
void Lookahead::AddKeys(const Step& step, std::size_t most, std::vector<Key>& keys) {
  const std::vector<std::string_view>& args = step.args;
  const auto told = [this](std::string_view arg) { return arg.data() < untold_.data(); };
  if (args.empty() || told(args.back())) return;
  const DataCommand* const command = DataCommands().Find(args[0]);
  const Result<FamilyIndex> family = transaction_.Selected(step.family);
  if (command != nullptr && family && command->signature.keys != Keys::kNone &&
      command->signature.Accepts(args) && !IsBlind(command->signature)) {
    const auto [first, last, stride] = command->signature.key_positions();
    const std::size_t end = (last < 0 ? args.size() : 0) + last + 1;
    std::size_t at = std::partition_point(args.begin() + first, args.end(), told) - args.begin();
    for (at += (at - first) % stride; at < end; at += stride) {
      untold_ = {args[at].data(), untold_.end()};
      if (keys.size() == most) return;
      keys.push_back({*family, args[at]});
    }
  }
  untold_ = {args.back().end(), untold_.end()};
}

}  // namespace neap::redis
