#include "torture/bystanders.h"

#include <deque>
#include <map>
#include <set>

#include "base/rare.h"
#include "torture/twin_counters.h"

namespace neap::torture {
namespace {

using Kind = redis::Reply::Kind;

constexpr Duration kPatience = 5s;
constexpr Duration kGivesUpAfter = 2s;
// A write that was forwarded just before its client went may be logged until then.
constexpr Duration kOnItsWay = 6s;
constexpr Duration kFamilyTtl = 4s;
constexpr Duration kMostEarly = 200ms;  // As docs/promises.md says.
constexpr double kQuotaShare = 0.25;    // Of the trials.
constexpr std::string_view kAddedFamily = "queues";

Task<Result<redis::Reply>> Accepted(Task<Result<redis::Reply>> call) {
  NEAP_CO_LET(redis::Reply reply, co_await call);
  if (reply.kind != Kind::kError) co_return reply;
  co_return Fail(ErrorKind::kUnavailable, "{}", reply.text);
}

// What a number of steps make of a string and a sorted set.
struct Tinkered {
  static constexpr std::size_t kFirstBytes = 2000;
  static constexpr std::size_t kMembers = 150;
  // It takes the step only if that is the next, so it may be sent again. It returns both values.
  static constexpr std::string_view kScript = R"(
      local step, first, members = tonumber(ARGV[1]), tonumber(ARGV[2]), tonumber(ARGV[3])
      if redis.call('STRLEN', KEYS[1]) == (step == 0 and 0 or first + step) then
        if step == 0 then redis.call('SET', KEYS[1], string.rep('.', first)) end
        redis.call('APPEND', KEYS[1], '+')
        redis.call('SETRANGE', KEYS[1], step * 37 % first, step % 10)
        for n = 5 * step, 5 * step + 4 do
          redis.call('ZADD', KEYS[2], n * 7919 % 1000, 'member-' .. n % members)
        end
      end
      return redis.call('GET', KEYS[1]) .. table.concat(redis.call('ZRANGE', KEYS[2], 0, -1)))";

  std::string Take(std::size_t step) {
    text += '+';
    text[step * 37 % kFirstBytes] = static_cast<char>('0' + (step % 10));
    for (std::size_t n = 5 * step; n < 5 * (step + 1); ++n) {
      scores[fmt::format("member-{}", n % kMembers)] = n * 7919 % 1000;
    }
    std::set<std::pair<std::size_t, std::string>> sorted;
    for (const auto& [member, score] : scores) sorted.emplace(score, member);
    std::string both = text;
    for (const auto& [score, member] : sorted) both += member;
    return both;
  }

  std::string text = std::string(kFirstBytes, '.');
  std::map<std::string, std::size_t> scores;
};

}  // namespace

void Bystanders::Start() {
  for (const Story story :
       {&Bystanders::Listen, &Bystanders::GiveUp, &Bystanders::GiveUp, &Bystanders::KeepAQueue,
        &Bystanders::Tinker, &Bystanders::CountTogether}) {
    scope_.Spawn(Repeat(story));
  }
  if (runtime_.random().Chance(kQuotaShare)) scope_.Spawn(Repeat(&Bystanders::Squeeze));
}

Task<Result<>> Bystanders::TidyUp() {
  for (const Tenant& tenant : cluster_.tenants()) {
    if (squeezed_.erase(tenant.id) == 0) continue;
    // A swap whose outcome was unknown may yet apply, until the record has changed.
    NEAP_CO_TRY(co_await SetQuota(tenant, UINT32_MAX));
    NEAP_CO_TRY(co_await SetQuota(tenant, 0));
  }
  co_return {};
}

Task<> Bystanders::Repeat(Story story) {
  const std::vector<Tenant>& tenants = cluster_.tenants();
  for (Random& random = runtime_.random(); verdict_;) {
    co_await io::Sleep(runtime_, random.Between(100ms, 2s));
    std::ignore = co_await (this->*story)(tenants[random.Below(tenants.size())]);
  }
}

Task<Result<std::unique_ptr<redis::Client>>> Bystanders::Connect(const Tenant& tenant) {
  auto client = std::make_unique<redis::Client>(runtime_, cluster_.outside().network(),
                                                cluster_.AnyHost().record.client);
  NEAP_CO_TRY(co_await client->LogIn(tenant.name, tenant.password, kPatience));
  co_return client;
}

Task<Result<>> Bystanders::Listen(const Tenant& tenant) {
  const std::string channel = fmt::format("channel-{}", ++names_);
  NEAP_CO_LET(const auto subscriber, co_await Connect(tenant));
  NEAP_CO_TRY(co_await Accepted(subscriber->Call({"SUBSCRIBE", channel}, kPatience)));
  std::set<int> owed;
  std::set<int> refused;
  std::unique_ptr<redis::Client> publisher;
  for (int number = 0; number < 20; ++number) {
    co_await io::Sleep(runtime_, runtime_.random().Between(0ms, 400ms));
    if (!publisher || publisher->closed()) {
      NEAP_CO_LET(publisher, co_await Connect(tenant));
    }
    const Result<redis::Reply> count =
        co_await publisher->Call({"PUBLISH", channel, std::to_string(number)}, kPatience);
    if (!count) break;  // It may still come, after later ones.
    if (count->kind == Kind::kInteger) owed.insert(number);
    if (count->kind == Kind::kError && !count->outcome_unknown()) refused.insert(number);
  }

  subscriber->Send({"UNSUBSCRIBE", channel});
  for (int last = -1; last != INT_MAX;) {
    NEAP_CO_LET(const redis::Reply heard, co_await Accepted(subscriber->Receive(kPatience)));
    const int number =
        heard.items.at(0).text == "message" ? std::stoi(heard.items.at(2).text) : INT_MAX;
    const auto next = owed.upper_bound(last);
    if (number <= last || refused.contains(number) || (next != owed.end() && *next < number)) {
      verdict_ = Fail(ErrorKind::kDamaged,
                      "a subscriber heard the wrong messages\n{} after {} on {} of {}", number,
                      last, channel, tenant.name);
      co_return {};
    }
    last = number;
  }
  if (!owed.empty()) Rare<"torture: a subscriber heard every message">();
  co_return {};
}

Task<Result<>> Bystanders::GiveUp(const Tenant& tenant) {
  const std::string key = fmt::format("!abandoned {}", ++names_);
  {
    NEAP_CO_LET(const auto impatient, co_await Connect(tenant));
    do {
      co_await io::Sleep(runtime_, 300ms);
    } while (co_await impatient->Call({"DEL", key}, kGivesUpAfter));
    // A network that holds up both a write and its connection's end leaves a host nothing to tell
    // by.
    const auto cut_off = [this](Node* host) {
      return cluster_.outside().network().cut_from(host->machine.network());
    };
    if (std::ranges::any_of(cluster_.hosts(), cut_off)) co_return {};
  }
  co_await io::Sleep(runtime_, kOnItsWay);
  NEAP_CO_LET(const auto client, co_await Connect(tenant));
  NEAP_CO_TRY(co_await Accepted(client->Call({"SET", key, "v"}, kPatience)));
  co_await io::Sleep(runtime_, kPatience);
  NEAP_CO_LET(const redis::Reply deleted, co_await Accepted(client->Call({"DEL", key}, kPatience)));
  Rare<"torture: a client gave up, and its key was written later">();
  if (deleted.integer == 0) {
    verdict_ = Fail(ErrorKind::kDamaged, "a write was run long after its client had gone\n{} in {}",
                    key, tenant.name);
  }
  co_return {};
}

Task<Result<>> Bystanders::CountTogether(const Tenant& tenant) {
  constexpr std::size_t kConnections = 6;
  const Address host = cluster_.AnyHost().record.client;
  std::deque<redis::Client> clients;
  while (clients.size() < kConnections) {
    redis::Client& client = clients.emplace_back(runtime_, cluster_.outside().network(), host);
    NEAP_CO_TRY(co_await client.LogIn(tenant.name, tenant.password, kPatience));
  }
  TwinCounters counters(fmt::format("counter {}", ++names_));
  Random& random = runtime_.random();
  for (int volley = 0; volley < 10 && counters.verdict(); ++volley) {
    co_await io::Sleep(runtime_, random.Between(0ms, 500ms));
    const Result<> answered = co_await ForEach(kConnections, kConnections, [&](std::size_t each) {
      return counters.Ask(clients[each], random);
    });
    if (!answered) break;
  }
  if (!counters.verdict()) verdict_ = counters.verdict();
  co_return {};
}

Task<Result<>> Bystanders::KeepAQueue(const Tenant& tenant) {
  const auto add_family = [](catalog::Database& record) -> Result<> {
    engine::Settings& settings = record.settings;
    if (settings.added_families > 0) return Fail(ErrorKind::kInvalid, "it has it");
    settings.retention.resize(settings.families.size());
    settings.retention.push_back({.default_ttl = kFamilyTtl});
    settings.families.emplace_back(kAddedFamily);
    ++settings.added_families;
    return {};
  };
  std::ignore = co_await cluster_.catalog().Update(tenant.id, add_family);

  const std::string key = fmt::format("queue-{}", ++names_);
  sim::World& world = cluster_.world();
  NEAP_CO_LET(const auto client, co_await Connect(tenant));
  NEAP_CO_TRY(
      co_await Accepted(client->Call({"SELECT", std::to_string(tenant.families + 1)}, kPatience)));
  Duration ends{};
  for (std::int64_t jobs = 1; jobs <= 8; ++jobs) {
    const Duration sent = world.elapsed();
    NEAP_CO_LET(const redis::Reply length,
                co_await Accepted(client->Call({"RPUSH", key, "job"}, kPatience)));
    if (length.integer != jobs) {
      if (world.elapsed() >= ends - kMostEarly) co_return {};
      verdict_ = Fail(ErrorKind::kDamaged, "a queue vanished while it was in use\n{} in {}", key,
                      tenant.name);
      co_return {};
    }
    ends = sent + kFamilyTtl;
    co_await io::Sleep(runtime_, kFamilyTtl / 4);
  }
  Rare<"torture: a queue outlived its family's TTL">();
  co_return {};
}

Task<Result<>> Bystanders::Tinker(const Tenant& tenant) {
  const std::string text = fmt::format("{{tinkered-{}}}", ++names_);
  const std::string scores = text + "scores";
  Tinkered model;
  std::string expected = model.Take(0);
  std::unique_ptr<redis::Client> client;
  for (std::size_t step = 0, tries = 0; step < 60 && tries < 150; ++tries) {
    co_await io::Sleep(runtime_, runtime_.random().Between(0ms, 500ms));
    if (!client || client->closed()) client = (co_await Connect(tenant)).value_or(nullptr);
    if (!client) continue;
    const Result<redis::Reply> both = co_await Accepted(
        client->Call({"EVAL", Tinkered::kScript, "2", text, scores, std::to_string(step),
                      std::to_string(Tinkered::kFirstBytes), std::to_string(Tinkered::kMembers)},
                     kPatience));
    if (!both) continue;
    if (both->text != expected) {
      verdict_ = Fail(ErrorKind::kDamaged, "small changes added up wrongly\n{} in {}, at step {}",
                      text, tenant.name, step);
      co_return {};
    }
    expected = model.Take(++step);
  }
  co_return {};
}

Task<Result<>> Bystanders::Squeeze(const Tenant& tenant) {
  co_await io::Sleep(runtime_, runtime_.random().Between(2s, 8s));
  squeezed_.insert(tenant.id);
  std::ignore = co_await SetQuota(tenant, kKiB);
  co_await io::Sleep(runtime_, runtime_.random().Between(500ms, 3s));
  while (!co_await SetQuota(tenant, 0)) co_await io::Sleep(runtime_, 500ms);
  co_return {};
}

Task<Result<>> Bystanders::SetQuota(const Tenant& tenant, std::uint64_t bytes) {
  NEAP_CO_TRY(co_await cluster_.catalog().Update(tenant.id, [bytes](catalog::Database& record) {
    record.settings.max_bytes = bytes;
    return Result<>();
  }));
  co_return {};
}

}  // namespace neap::torture
