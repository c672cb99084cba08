// PFADD, PFCOUNT and PFMERGE.
#include <memory>

#include "redis/data_commands.h"
#include "redis/large_values.h"
#include "redis/types/hyperloglog.h"

namespace neap::redis {
namespace {

using hyperloglog::Mark;
using hyperloglog::Registers;

// So many elements are added between rests.
constexpr std::size_t kElementsAtOnce = 1024;
constexpr std::size_t kElementCost = 64;

Task<Result<>> Add(Call& call) {
  static const std::string kEmpty = hyperloglog::Encode({});
  NEAP_CO_LET(const Found old, AsString(co_await call.Get(call.key())));
  std::string stored(old ? old->bytes.view().substr(0, hyperloglog::kTooManyBytes) : kEmpty);
  bool rose = !old;
  Args left = call.args.subspan(2);
  do {
    std::vector<Mark> marks;
    for (; !left.empty() && marks.size() < kElementsAtOnce; left = left.subspan(1)) {
      call.meter.Spend(kElementCost + left[0].size());
      if (call.meter.MustRest()) co_await call.meter.Rest();
      marks.push_back(Mark::Of(left[0]));
    }
    std::ranges::sort(marks);
    call.meter.Spend(stored.size());
    NEAP_CO_LET(const bool some_rose, hyperloglog::Add(stored, marks));
    rose = rose || some_rose;
  } while (!left.empty());
  if (!old || rose || call.transaction.Renews(call.family, *old))
    Revise(call, call.key(), old, stored);
  co_return call.Answer(rose ? 1 : 0);
}

// Of all of the command's keys.
Task<Result<std::unique_ptr<Registers>>> Unite(Call& call) {
  auto registers = std::make_unique<Registers>();
  for (const std::string_view key : call.args.subspan(1)) {
    NEAP_CO_LET(const Found value, AsString(co_await call.Get(key)));
    if (value) NEAP_CO_TRY(hyperloglog::Merge(value->bytes.view(), *registers));
    call.meter.Spend(registers->size());
    if (call.meter.MustRest()) co_await call.meter.Rest();
  }
  co_return registers;
}

Task<Result<>> Count(Call& call) {
  NEAP_CO_LET(const auto registers, co_await Unite(call));
  co_return call.Answer(hyperloglog::Estimate(*registers));
}

Task<Result<>> Merge(Call& call) {
  NEAP_CO_LET(const auto registers, co_await Unite(call));
  NEAP_CO_LET(const Found old, AsString(co_await call.Get(call.key())));
  Revise(call, call.key(), old, hyperloglog::Encode(*registers));
  call.reply.Ok();
  co_return {};
}

}  // namespace

std::span<const DataCommand> HyperLogLogCommands() {
  static constexpr auto kCommands = std::to_array<DataCommand>({
      {{"pfadd", -2, Access::kGrow, Keys::kFirst}, Add},
      {{"pfcount", -2, Access::kRead, Keys::kAll}, Count},
      {{"pfmerge", -2, Access::kGrow, Keys::kAll}, Merge},
  });
  return kCommands;
}

}  // namespace neap::redis
