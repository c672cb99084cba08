#include "torture/lifetimes.h"

#include "redis/client.h"

namespace neap::torture {
namespace {

constexpr Duration kPatience = 5s;
constexpr Duration kLookGap = 200ms;
constexpr Duration kMostError = 200ms;  // As docs/promises.md says.
constexpr Duration kStandstill = 1s;

}  // namespace

Task<> Lifetimes::Run() {
  const std::vector<Tenant>& tenants = cluster_.tenants();
  for (Random& random = cluster_.world().random(); verdict_;) {
    std::ignore = co_await WatchOne(tenants[random.Below(tenants.size())]);
    co_await io::Sleep(cluster_.outside().runtime(), kLookGap);
  }
}

std::optional<std::uint64_t> Lifetimes::Epoch(DbId id) const {
  const Result<catalog::Database> record = cluster_.Record(id);
  return record ? std::optional(record->config.epoch) : std::nullopt;
}

// It gives a key up if its host fails it.
Task<Result<>> Lifetimes::WatchOne(Tenant tenant) {
  sim::World& world = cluster_.world();
  io::Runtime& runtime = cluster_.outside().runtime();
  redis::Client client(runtime, cluster_.outside().network(), cluster_.AnyHost().record.client);
  NEAP_CO_TRY(co_await client.LogIn(tenant.name, tenant.password, kPatience));

  const std::string key = fmt::format("mortal-{}", ++keys_);
  const Duration life = world.random().Between(1s, 5s) / 1ms * 1ms;
  const Duration ends = world.elapsed() + life;
  const std::string life_ms = std::to_string(life / 1ms);
  NEAP_CO_LET(const redis::Reply set,
              co_await client.Call({"SET", key, "v", "PX", life_ms}, kPatience));
  NEAP_CO_LET(const redis::Reply stored, co_await client.Call({"PEXPIRETIME", key}, kPatience));
  const bool dated = stored.kind == redis::Reply::Kind::kInteger && stored.integer > 0;
  // If its outcome is unknown, it has a whole life or none.
  if (set.kind == redis::Reply::Kind::kError && !dated) co_return {};
  const Instant stored_end = dated ? Instant(stored.integer * 1ms) : Instant::max();

  struct Sighting {
    std::optional<std::uint64_t> epoch;
    Duration at{};
    Duration left{};
  } last;
  for (; world.elapsed() < ends + kPatience; co_await io::Sleep(runtime, kLookGap)) {
    const Duration asked = world.elapsed();
    const Duration past_its_end = world.WallTime() - stored_end;
    const std::optional<std::uint64_t> epoch = Epoch(tenant.id);
    NEAP_CO_LET(const redis::Reply reply, co_await client.Call({"PTTL", key}, kPatience));
    if (reply.kind != redis::Reply::Kind::kInteger) continue;
    const Duration left = std::max<std::int64_t>(reply.integer, 0) * 1ms;
    if (world.elapsed() + left < ends - kMostError) {
      verdict_ =
          Fail(ErrorKind::kDamaged, "a time to live was cut short\n{} of {} ends {:.3f} s early",
               key, tenant.name, ToSeconds(ends - world.elapsed() - left));
    }
    if (reply.integer >= 0 && past_its_end > kMostError) {
      verdict_ = Fail(ErrorKind::kDamaged, "a key was served after its end\n{} of {}, by {:.3f} s",
                      key, tenant.name, ToSeconds(past_its_end));
    }
    if (left == 0s || !verdict_) break;
    if (!epoch || last.epoch != Epoch(tenant.id) || left != last.left) {
      last = {epoch, world.elapsed(), left};
    } else if (asked - last.at > kStandstill) {
      verdict_ = Fail(ErrorKind::kDamaged,
                      "a time to live stood still\n{} of {} has had {:.3f} s left since {:.3f} s",
                      key, tenant.name, ToSeconds(left), ToSeconds(last.at));
    }
  }
  co_return {};
}

}  // namespace neap::torture
