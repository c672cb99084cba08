#include "torture/twin_counters.h"

#include "base/rare.h"

namespace neap::torture {
namespace {

using Kind = redis::Reply::Kind;

constexpr Duration kPatience = 5s;

std::int64_t ValueOf(const redis::Reply& reply) {
  if (reply.kind == Kind::kNull) return 0;
  return reply.kind == Kind::kInteger ? reply.integer : std::stoll(reply.text);
}

}  // namespace

Task<Result<>> TwinCounters::Ask(redis::Client& client, Random& random) {
  if (random.Chance(0.6)) co_return co_await Raise(client, random.Chance(0.5) ? 1 : 3);
  const std::int64_t least = highest_;
  NEAP_CO_LET(const redis::Reply both, co_await client.Call({"MGET", one_, other_}, kPatience));
  if (both.kind != Kind::kError) Check(both, least);
  co_return {};
}

Task<Result<>> TwinCounters::Raise(redis::Client& client, std::int64_t times) {
  for (std::int64_t sent = 0; sent < times; ++sent) {
    client.Send({"MULTI"});
    client.Send({"INCR", one_});
    client.Send({"INCR", other_});
    client.Send({"EXEC"});
  }
  most_ += times;
  for (std::int64_t last = highest_; times > 0; --times) {
    for (int queued = 0; queued < 3; ++queued) {
      NEAP_CO_LET(const redis::Reply reply, co_await client.Receive(kPatience));
      if (reply.kind == Kind::kError) co_return Fail(ErrorKind::kUnavailable, "{}", reply.text);
    }
    NEAP_CO_LET(const redis::Reply both, co_await client.Receive(kPatience));
    if (both.kind == Kind::kError) {
      if (!both.outcome_unknown()) --most_;
      continue;
    }
    last = Check(both, last + 1);
    if (!given_.insert(last).second)
      verdict_ = Fail(ErrorKind::kDamaged, "a count was given twice\n{} of {}", last, one_);
  }
  co_return {};
}

std::int64_t TwinCounters::Check(const redis::Reply& both, std::int64_t least) {
  Rare<"torture: twin counters were checked">();
  const std::int64_t one = ValueOf(both.items.at(0));
  const std::int64_t other = ValueOf(both.items.at(1));
  if (one != other || one < least || one > most_) {
    verdict_ = Fail(ErrorKind::kDamaged, "twin counters were wrong\n{} and {}, not {} to {}, at {}",
                    one, other, least, most_, one_);
  }
  highest_ = std::max(highest_, one);
  return one;
}

}  // namespace neap::torture
