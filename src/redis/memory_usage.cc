// MEMORY USAGE: the bytes of a key and its value, before compression.
#include "redis/types/common.h"

namespace neap::redis {
namespace {

constexpr std::uint64_t kUsualSamples = 5;
constexpr std::uint64_t kMostSamples = 1000;

// Both are of a large collection's members, going by that many of them.
Task<Result<std::uint64_t>> EstimateTable(Call& call, Type type, std::uint64_t samples) {
  NEAP_CO_LET(Table table, co_await Open<Table>(call, call.args[2], type));
  NEAP_CO_LET(const auto items, co_await table.Sample(samples, Contents::kKeysAndValues));
  std::uint64_t bytes = 0;
  for (const Item& item : items) bytes += item.key.size() + item.value.size();
  co_return items.empty() ? 0 : bytes* table.size() / items.size();
}

Task<Result<std::uint64_t>> EstimateTree(Call& call, Type type, std::uint64_t samples) {
  NEAP_CO_LET(Tree tree, co_await Open<Tree>(call, call.args[2], type));
  samples = std::min(samples, tree.size());
  std::uint64_t bytes = 0;
  for (std::uint64_t i = 0; i < samples; ++i) {
    NEAP_CO_LET(const Item item, co_await tree.At(((2 * i) + 1) * tree.size() / (2 * samples)));
    bytes += item.key.size() + item.value.size();
  }
  co_return samples == 0 ? 0 : bytes* tree.size() / samples;
}

}  // namespace

Task<Result<>> MemoryUsage(Call& call) {
  if (!IsWord(call.args[1], "usage") || call.args.size() < 3)
    co_return UnknownSubcommand(call.args, "MEMORY USAGE");
  std::uint64_t samples = kUsualSamples;
  if (call.args.size() > 3) {
    if (call.args.size() != 5 || !IsWord(call.args[3], "samples")) co_return SyntaxError();
    NEAP_CO_LET(const std::int64_t given, ToInteger(call.args[4]));
    if (given < 0) co_return SyntaxError();
    samples = given == 0 ? kMostSamples : std::min<std::uint64_t>(given, kMostSamples);
  }
  NEAP_CO_TRY(collections::CheckKey(call.args[2]));
  NEAP_CO_LET(const Found value, co_await call.Get(call.args[2]));
  if (!value) {
    call.reply.Null();
    co_return {};
  }
  std::uint64_t members = 0;
  if (collections::IdOf(*value)) {
    const Type type = collections::TypeOf(*value);
    const auto estimate = type == Type::kHash || type == Type::kSet ? EstimateTable : EstimateTree;
    NEAP_CO_LET(members, co_await estimate(call, type, samples));
  }
  co_return call.Answer(call.args[2].size() + value->bytes.size() + members);
}

}  // namespace neap::redis
