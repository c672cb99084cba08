#include "audit/queues.h"

#include <algorithm>
#include <set>

#include "base/rare.h"

namespace neap::audit {
namespace {

using redis::Reply;

constexpr std::string_view kDone = "Done";
constexpr Duration kLongestPause = 300ms;
constexpr std::size_t kJobBytes = 100;

Outcome OutcomeOf(const Result<Reply>& reply) {
  if (!reply || reply->outcome_unknown()) return Outcome::kUnknown;
  return reply->kind == Reply::Kind::kError ? Outcome::kRefused : Outcome::kOk;
}

Failure Broken(std::string_view what, std::string_view job) {
  return Fail(ErrorKind::kDamaged, "a queue {}: {}", what, job);
}

}  // namespace

Queues::Queues(io::Runtime& runtime, io::Network& network, std::vector<Address> hosts,
               Tenant tenant, Duration patience)
    : runtime_(runtime),
      network_(network),
      hosts_(std::move(hosts)),
      tenant_(std::move(tenant)),
      patience_(patience) {}

void Queues::Start(Scope& scope) {
  for (const Kind kind : {kPopped, kMoved}) {
    for (const bool produces : {true, false, false}) scope.Spawn(RunClient(kind, produces));
  }
}

const Address& Queues::AnyHost() { return hosts_[runtime_.random().Below(hosts_.size())]; }

Task<> Queues::RunClient(Kind kind, bool produces) {
  for (;; co_await io::Sleep(runtime_, kLongestPause)) {
    redis::Client client(runtime_, network_, AnyHost());
    Result<> going = co_await client.LogIn(tenant_.name, tenant_.password, patience_);
    while (going)
      going = co_await (produces ? Produce(client, queues_[kind]) : Consume(client, kind));
  }
}

Task<Result<>> Queues::Produce(redis::Client& client, Queue& queue) {
  co_await io::Sleep(runtime_, runtime_.random().Between(0s, kLongestPause));
  auto& [job, outcome] =
      *queue.pushed.try_emplace(fmt::format("{:.<{}}", queue.pushed.size(), kJobBytes)).first;
  outcome = OutcomeOf(co_await client.Call({"LPUSH", queue.key, job}, patience_));
  if (outcome != Outcome::kOk) co_return Fail(ErrorKind::kUnavailable, "a push failed");
  co_return {};
}

Task<Result<>> Queues::Consume(redis::Client& client, Kind kind) {
  Queue& queue = queues_[kind];
  ++queue.unknown_takes;
  kind == kPopped ? client.Send({"BRPOP", queue.key, "3"})
                  : client.Send({"BLMOVE", queue.key, kDone, "RIGHT", "LEFT", "3"});
  const Result<Reply> reply = co_await client.Receive(3s + patience_);
  if (OutcomeOf(reply) != Outcome::kUnknown) --queue.unknown_takes;
  if (OutcomeOf(reply) != Outcome::kOk) co_return Fail(ErrorKind::kUnavailable, "a pop failed");
  if (reply->kind != Reply::Kind::kNull)
    queue.taken.push_back(kind == kPopped ? reply->items.at(1).text : reply->text);
  co_return {};
}

Task<Result<>> Queues::Check() {
  // Each host in turn, since some may be gone for good.
  redis::Client client(runtime_, network_, hosts_[checks_++ % hosts_.size()]);
  NEAP_CO_TRY(co_await client.LogIn(tenant_.name, tenant_.password, patience_));
  constexpr std::string_view kReadAll =
      "for i, key in ipairs(KEYS) do KEYS[i] = redis.call('LRANGE', key, 0, -1) end return KEYS";
  NEAP_CO_LET(
      const Reply lists,
      co_await client.Call(
          {"EVAL_RO", kReadAll, "3", queues_[kPopped].key, queues_[kMoved].key, kDone}, patience_));
  if (lists.items.size() != 3) co_return Fail(ErrorKind::kUnavailable, "{}", lists.text);

  for (const Kind kind : {kPopped, kMoved}) {
    const Queue& queue = queues_[kind];
    std::multiset<std::string> found(queue.taken.begin(), queue.taken.end());
    if (kind == kMoved) {
      std::multiset<std::string> done;
      for (const Reply& job : lists.items[2].items) done.insert(job.text);
      if (!std::ranges::includes(done, found))
        co_return Broken("gave a job twice, or did not move it", queue.key);
      found = std::move(done);
    }
    for (const Reply& job : lists.items[kind].items) found.insert(job.text);
    // A job that BRPOP took is gone if its client never heard.
    std::size_t excused = kind == kPopped ? queue.unknown_takes : 0;
    for (const auto& [job, outcome] : queue.pushed) {
      const std::size_t copies = found.erase(job);
      if (copies > (outcome == Outcome::kRefused ? 0 : 1))
        co_return Broken("has a job too often", job);
      if (copies == 0 && outcome == Outcome::kOk && excused-- == 0)
        co_return Broken("lost a job", job);
    }
    if (!found.empty()) co_return Broken("made up a job", *found.begin());
    if (!queue.taken.empty()) Rare<"audit: a queue's jobs were accounted for">();
  }
  co_return {};
}

}  // namespace neap::audit
