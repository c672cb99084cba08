#include "torture/expiring_fields.h"

#include <map>

#include "base/rare.h"
#include "redis/client.h"

namespace neap::torture {
namespace {

using Kind = redis::Reply::Kind;

constexpr Duration kPatience = 5s;
constexpr Duration kMostPause = 300ms;
constexpr std::int64_t kSlackMs = 200;  // As docs/promises.md says.
constexpr std::int64_t kNever = -1;
constexpr int kStepsForAKey = 30;
constexpr std::uint64_t kFields = 4;

// HLEN, EXISTS and PTTL, and then each field's name, value and expiry.
constexpr std::string_view kLook = R"(
  local key = KEYS[1]
  local all = redis.call('HGETALL', key)
  local seen = {redis.call('HLEN', key), redis.call('EXISTS', key), redis.call('PTTL', key)}
  for i = 1, #all, 2 do
    table.insert(seen, {all[i], all[i + 1], redis.call('HPEXPIRETIME', key, 'FIELDS', 1, all[i])[1]})
  end
  return seen)";
constexpr std::string_view kCopyBack = R"(
  if redis.call('COPY', KEYS[1], KEYS[2]) == 1 then redis.call('RENAME', KEYS[2], KEYS[1]) end)";
constexpr std::string_view kDumpBack = R"(
  local payload = redis.call('DUMP', KEYS[1])
  if payload then redis.call('RESTORE', KEYS[1], 0, payload, 'REPLACE') end)";

// A key's only writer. A wrong answer is kDamaged. After any other failure the key is left, since a
// write with an unknown outcome may land later.
class Writer {
 public:
  Writer(Cluster& cluster, std::string key)
      : cluster_(cluster),
        world_(cluster.world()),
        runtime_(cluster.outside().runtime()),
        client_(runtime_, cluster.outside().network(), cluster.AnyHost().record.client),
        key_(std::move(key)) {}

  Task<Result<>> Run(Tenant tenant) {
    NEAP_CO_TRY(co_await client_.LogIn(tenant.name, tenant.password, kPatience));
    database_ = tenant.name;
    for (int step = 0; step < kStepsForAKey; ++step) {
      NEAP_CO_TRY(co_await Write(std::to_string(step)));
      co_await io::Sleep(runtime_, runtime_.random().Between(0ms, kMostPause));
      const std::int64_t asked_ms = NowMs();
      NEAP_CO_LET(const redis::Reply seen, co_await Call({"EVAL_RO", kLook, "1", key_}));
      if (seen.kind == Kind::kArray) NEAP_CO_TRY(Compare(seen.items, asked_ms));
    }
    co_return {};
  }

 private:
  struct Field {
    std::string value;
    std::int64_t ends_ms = kNever;

    bool operator==(const Field&) const = default;
  };

  [[nodiscard]] std::int64_t NowMs() const { return world_.WallTime().time_since_epoch() / 1ms; }
  [[nodiscard]] Failure Wrong(std::string_view what, std::string_view detail) const {
    return Fail(ErrorKind::kDamaged, "a hash whose fields expire {}\n{}: {}", what, key_, detail);
  }

  Task<Result<redis::Reply>> Call(std::initializer_list<std::string_view> command) {
    client_.Send(command);
    return Receive();
  }

  Task<Result<redis::Reply>> Receive() {
    const Duration asked = world_.elapsed();
    NEAP_CO_LET(redis::Reply reply, co_await client_.Receive(kPatience));
    if (reply.outcome_unknown()) co_return Fail(ErrorKind::kUnknown, "{}", reply.text);
    if (reply.text.find("members may have been given up") == std::string::npos) co_return reply;
    // A salvage that has yet to finish has that said on purpose.
    const auto salvage = cluster_.salvaged_until.find(database_);
    if (salvage == cluster_.salvaged_until.end() || salvage->second < asked)
      co_return Wrong("seems to have lost some", reply.text);
    co_return reply;
  }

  Task<Result<>> Write(std::string value) {
    Random& random = runtime_.random();
    const std::string name = std::to_string(random.Below(kFields));
    const std::int64_t ends_ms =
        random.Chance(0.1) ? kNever : NowMs() + (random.Between(0s, 2s) / 1ms);
    if (random.Chance(0.4)) co_return co_await Set(name, {std::move(value), ends_ms});
    if (random.Chance(0.6)) co_return co_await Expire(name, ends_ms);
    if (random.Chance(0.5)) {
      NEAP_CO_LET(const redis::Reply reply, co_await Call({"HDEL", key_, name}));
      if (reply.kind != Kind::kError) fields_.erase(name);
    } else {
      const std::string_view script = random.Chance(0.5) ? kCopyBack : kDumpBack;
      NEAP_CO_TRY(co_await Call({"EVAL", script, "2", key_, key_ + "!"}));
    }
    co_return {};
  }

  Task<Result<>> Set(std::string name, Field field) {
    const std::string ends = std::to_string(field.ends_ms);
    auto call = field.ends_ms == kNever
                    ? Call({"HSET", key_, name, field.value})
                    : Call({"HSETEX", key_, "PXAT", ends, "FIELDS", "1", name, field.value});
    NEAP_CO_LET(const redis::Reply reply, co_await std::move(call));
    if (reply.kind != Kind::kError) fields_[name] = std::move(field);
    co_return {};
  }

  Task<Result<>> Expire(std::string name, std::int64_t ends_ms) {
    auto call = ends_ms == kNever
                    ? Call({"HPERSIST", key_, "FIELDS", "1", name})
                    : Call({"HPEXPIREAT", key_, std::to_string(ends_ms), "FIELDS", "1", name});
    NEAP_CO_LET(const redis::Reply reply, co_await std::move(call));
    if (reply.kind == Kind::kError || reply.items.at(0).integer < 0) co_return {};
    if (!fields_.contains(name)) co_return Wrong("renewed one that had gone", name);
    fields_[name].ends_ms = ends_ms;
    co_return {};
  }

  Result<> Compare(std::span<const redis::Reply> reply, std::int64_t asked_ms) {
    std::map<std::string, Field> seen;
    for (const redis::Reply& each : reply.subspan(3))
      seen[each.items.at(0).text] = {each.items.at(1).text, each.items.at(2).integer};
    const std::array told{reply[0].integer, reply[1].integer, reply[2].integer};
    if (told != std::array<std::int64_t, 3>{std::ssize(seen), seen.empty() ? 0 : 1,
                                            seen.empty() ? -2 : -1}) {
      return Wrong("disagrees with itself",
                   fmt::format("{} fields, but HLEN {}, EXISTS {} and PTTL {}", seen.size(),
                               told[0], told[1], told[2]));
    }
    for (const auto& [name, field] : seen) {
      if (!fields_.contains(name) || fields_[name] != field) return Wrong("has a wrong one", name);
      if (field.ends_ms != kNever && field.ends_ms + kSlackMs < asked_ms)
        return Wrong("served one after its end", name);
    }
    for (const auto& [name, field] : fields_) {
      if (seen.contains(name)) continue;
      if (field.ends_ms == kNever || field.ends_ms - kSlackMs > NowMs())
        return Wrong("lost one early", name);
      Rare<"torture: a hash's field was seen to expire">();
      if (seen.empty()) Rare<"torture: a hash ended with its last field">();
    }
    fields_ = std::move(seen);
    return {};
  }

  Cluster& cluster_;
  sim::World& world_;
  io::Runtime& runtime_;
  redis::Client client_;
  std::string key_;
  std::string database_;
  std::map<std::string, Field> fields_;  // Those that it may still have.
};

}  // namespace

Task<> ExpiringFields::Run() {
  const std::vector<Tenant>& tenants = cluster_.tenants();
  for (io::Runtime& runtime = cluster_.outside().runtime(); verdict_;) {
    Writer writer(cluster_, fmt::format("mortal-fields-{}", ++keys_));
    const Result<> ran = co_await writer.Run(tenants[runtime.random().Below(tenants.size())]);
    if (!ran && ran.error().kind == ErrorKind::kDamaged) verdict_ = ran;
    co_await io::Sleep(runtime, kMostPause);
  }
}

}  // namespace neap::torture
