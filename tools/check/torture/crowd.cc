#include "torture/crowd.h"

#include <algorithm>

#include "base/rare.h"

namespace neap::torture {
namespace {

using Kind = redis::Reply::Kind;

constexpr double kCrowdShare = 0.1;  // Of the trials.
constexpr std::size_t kConnections = 4;
constexpr Duration kLength = 1200ms;
constexpr Duration kPatience = 10s;

bool IsTransaction(std::size_t step) { return step % 3 == 0; }

// It ends the batch, so each step takes a commit, and few are needed to fall behind.
std::string EchoOf(std::size_t step) { return fmt::format("{:300}", step); }

}  // namespace

void Crowd::Start() {
  if (runtime_.random().Chance(kCrowdShare)) scope_.Spawn(Gather());
}

Task<> Crowd::Gather() {
  Random& random = runtime_.random();
  co_await io::Sleep(runtime_, random.Between(1s, cluster_.setup().storm));
  const Tenant& tenant = cluster_.tenants()[random.Below(cluster_.tenants().size())];
  const Address host = cluster_.AnyHost().record.client;
  std::ignore = co_await ForEach(kConnections, kConnections, [&](std::size_t each) {
    return Press(tenant, host, fmt::format("crowd {}", each));
  });
}

Task<Result<>> Crowd::Press(const Tenant& tenant, Address host, std::string key) {
  redis::Client client(runtime_, cluster_.outside().network(), host);
  NEAP_CO_TRY(co_await client.LogIn(tenant.name, tenant.password, kPatience));
  const Uptime began = runtime_.Now();
  NEAP_CO_LET(const redis::Reply set, co_await client.Call({"SET", key, "0"}, kPatience));
  if (set.kind == Kind::kError) co_return {};
  const Duration gap = std::clamp<Duration>((runtime_.Now() - began) / 4, 500us, 2ms);
  Scope sending;
  sending.Spawn(Send(client, key, gap, kLength / gap));
  co_return co_await Check(client, kLength / gap);
}

Task<> Crowd::Send(redis::Client& client, std::string key, Duration gap, std::size_t steps) {
  for (std::size_t step = 0; step < steps; ++step) {
    if (IsTransaction(step)) client.Send({"MULTI"});
    client.Send({"INCR", key});
    if (IsTransaction(step)) client.Send({"EXEC"});
    client.Send({"ECHO", EchoOf(step)});
    co_await io::Sleep(runtime_, gap);
  }
}

Task<Result<>> Crowd::Check(redis::Client& client, std::size_t steps) {
  for (std::int64_t step = 0, count = 0; std::cmp_less(step, steps); ++step) {
    redis::Reply counted;
    for (int replies = IsTransaction(step) ? 3 : 1; replies > 0; --replies) {
      NEAP_CO_LET(counted, co_await client.Receive(kPatience));
    }
    if (counted.kind == Kind::kArray) counted = redis::Reply(counted.items.at(0));
    if (counted.outcome_unknown()) break;
    if (counted.text == "TRYAGAIN overloaded") Rare<"torture: a crowd's command was refused">();
    NEAP_CO_LET(const redis::Reply echo, co_await client.Receive(kPatience));
    if ((counted.kind != Kind::kError && counted.integer != ++count) || echo.text != EchoOf(step)) {
      co_return verdict_ =
          Fail(ErrorKind::kDamaged, "a crowd got a wrong answer\n{}, not {}, at step {}",
               counted.integer, count, step);
    }
  }
  co_return {};
}

}  // namespace neap::torture
