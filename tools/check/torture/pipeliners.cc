#include "torture/pipeliners.h"

#include <fmt/format.h>

#include <algorithm>

#include "audit/checker.h"
#include "base/rare.h"
#include "redis/script/job.h"

namespace neap::torture {
namespace {

using audit::Outcome;
using audit::Verb;
using redis::Reply;

constexpr std::size_t kCounters = 24;
constexpr std::size_t kLongestPipeline = 8;
constexpr Duration kPatience = 6s;
constexpr Duration kLongestPause = 400ms;

constexpr std::string_view kAdd = "return redis.call('INCR', KEYS[1] or ARGV[1])";
constexpr std::string_view kPublish = "redis.call(unpack(ARGV)) return redis.call('GET', KEYS[1])";
constexpr std::string_view kCount = "redis.call('PUBLISH', KEYS[1], redis.call('INCR', KEYS[1]))";

std::string Counter(std::size_t number) { return fmt::format("piped:{:02}", number); }

bool IsError(const Reply& reply) { return reply.kind == Reply::Kind::kError; }

Result<Reply> Accepted(Result<Reply> reply) {
  if (reply && IsError(*reply)) return Fail(ErrorKind::kUnavailable, "{}", reply->text);
  return reply;
}

}  // namespace

void Pipeliners::Start() {
  for (const auto visit :
       {&Pipeliners::SendPipelines, &Pipeliners::SendPipelines, &Pipeliners::Scan,
        &Pipeliners::PublishAndListen, &Pipeliners::CountAndListen}) {
    scope_.Spawn(Repeat(visit));
  }
}

Result<> Pipeliners::Check() const {
  NEAP_TRY(verdict_);
  return audit::Check(history_);
}

Task<> Pipeliners::Repeat(Task<Result<>> (Pipeliners::*visit)()) {
  for (;; co_await io::Sleep(runtime_, kLongestPause)) std::ignore = co_await (this->*visit)();
}

Task<Result<>> Pipeliners::SendPipelines() {
  Random& random = runtime_.random();
  NEAP_CO_LET(const auto client, co_await Connect(random.Chance(0.3) ? "/cluster" : ""));
  for (const std::uint64_t connection = ++connections_; !random.Chance(0.05);) {
    std::vector<Request> requests(1 + random.Below(kLongestPipeline));
    for (Request& request : requests) request = SendAny(*client, connection);
    for (const Request& request : requests) {
      Reply reply;
      for (std::size_t i = 0; i < request.replies; ++i) {
        NEAP_CO_LET(reply, co_await client->Receive(kPatience));
      }
      Record(request, reply);
    }
    co_await io::Sleep(runtime_, random.Between(0s, kLongestPause));
  }
  co_return {};
}

Pipeliners::Request Pipeliners::SendAny(redis::Client& client, std::uint64_t connection) {
  Request request{.first = history_.size()};
  const auto note = [&](Verb verb, std::string key) {
    const Duration now = runtime_.Now() - began_;
    history_.push_back({connection, now, now, Outcome::kUnknown, {{verb, std::move(key)}}});
  };
  const std::string key = Counter(runtime_.random().Below(kCounters));
  const std::uint64_t form = runtime_.random().Below(16);
  if (form == 0) {
    client.Send({"RANGE", Counter(0), Counter(kCounters)});
    for (std::size_t number = 0; number < kCounters; ++number) note(Verb::kGet, Counter(number));
    request.reads_all = true;
    return request;
  }
  note(form <= 4 ? Verb::kGet : Verb::kIncr, key);
  if (form <= 4) {
    client.Send({"GET", key});
  } else if (form == 5) {
    client.Send({"EVAL", kAdd, "0", key});
  } else if (form == 6) {
    const redis::script::Sha sha = redis::script::ShaOf(kAdd);
    client.Send({"EVALSHA", {sha.data(), sha.size()}, "1", key});
  } else if (form <= 8) {
    client.Send({"MULTI"});
    client.Send({"INCR", key});
    client.Send({"EXEC"});
    request.replies = 3;
  } else {
    client.Send({"INCR", key});
  }
  return request;
}

void Pipeliners::Record(const Request& request, const Reply& reply) {
  for (audit::Operation& operation :
       std::span(history_).subspan(request.first, request.reads_all ? kCounters : 1)) {
    operation.returned = runtime_.Now() - began_;
    if (IsError(reply)) {
      operation.outcome = reply.outcome_unknown() ? Outcome::kLapsed : Outcome::kRefused;
      continue;
    }
    operation.outcome = Outcome::kOk;
    audit::Step& step = operation.steps.front();
    if (step.verb == Verb::kIncr) {
      created_.insert(step.key);
      step.result = std::to_string(reply.items.empty() ? reply.integer : reply.items[0].integer);
      continue;
    }
    step.result = reply.text;
    for (std::size_t i = 0; i + 1 < reply.items.size(); i += 2) {
      if (reply.items[i].text == step.key) step.result = reply.items[i + 1].text;
    }
  }
}

Task<Result<>> Pipeliners::Scan() {
  const std::set<std::string> expected = created_;
  std::vector<std::string> seen;
  std::string cursor = "0";
  do {
    NEAP_CO_LET(const auto client, co_await Connect());
    client->Send({"SCAN", cursor, "MATCH", "piped:*", "COUNT", "3"});
    NEAP_CO_LET(const Reply page, Accepted(co_await client->Receive(kPatience)));
    cursor = page.items[0].text;
    for (const Reply& key : page.items[1].items) seen.push_back(key.text);
    co_await io::Sleep(runtime_, runtime_.random().Between(0s, kLongestPause));
  } while (cursor != "0");
  Rare<"torture: a scan went from host to host">();
  if (std::ranges::adjacent_find(seen, std::greater_equal()) == seen.end() &&
      std::ranges::includes(seen, expected)) {
    co_return {};
  }
  co_return Broken(fmt::format("a scan missed a key, or gave one twice\n{}", fmt::join(seen, " ")));
}

// It has a channel of its own, and ends at the first doubt.
Task<Result<>> Pipeliners::PublishAndListen() {
  Random& random = runtime_.random();
  const bool sharded = random.Chance(0.5);
  const std::string channel = fmt::format("piped:{}", ++connections_);
  NEAP_CO_LET(const auto listener, co_await Connect());
  NEAP_CO_LET(const auto publisher, co_await Connect());
  listener->Send({sharded ? "SSUBSCRIBE" : "SUBSCRIBE", channel});
  NEAP_CO_TRY(Accepted(co_await listener->Receive(kPatience)));
  for (int number = 0;; ++number) {
    publisher->Send({"EVAL", kPublish, "1", Counter(random.Below(kCounters)),
                     sharded ? "SPUBLISH" : "PUBLISH", channel, std::to_string(number)});
    NEAP_CO_TRY(Accepted(co_await publisher->Receive(kPatience)));
    // It listens one behind, so that a loss shows as more than silence.
    if (number == 0) continue;
    NEAP_CO_LET(const Reply heard, co_await listener->Receive(kPatience));
    if (heard.items.size() != 3 || heard.items[2].text != std::to_string(number - 1))
      co_return Broken("a script's message was lost or heard twice\n" + channel);
    co_await io::Sleep(runtime_, random.Between(0s, kLongestPause));
  }
}

// Whatever becomes of the publishers and their hosts, it must hear each count until it is closed.
Task<Result<>> Pipeliners::CountAndListen() {
  if (cluster_.setup().first_format < Format::kV7) co_return {};
  const std::string key = fmt::format("counted:{}", ++connections_);
  NEAP_CO_LET(const auto listener, co_await Connect());
  NEAP_CO_TRY(Accepted(co_await listener->Call({"SUBSCRIBE", key}, kPatience)));
  Scope publishers;
  for (int i = 0; i < 3; ++i) publishers.Spawn(KeepCounting(key));
  for (int number = 1;; ++number) {
    NEAP_CO_LET(const Reply heard, co_await listener->Receive(4 * kPatience));
    if (heard.items.size() != 3 || heard.items[2].text != std::to_string(number))
      co_return Broken("one key's messages have a gap, or are out of order\n" + key);
  }
}

Task<> Pipeliners::KeepCounting(std::string key) {
  for (;; co_await io::Sleep(runtime_, kLongestPause)) {
    const auto client = co_await Connect();
    while (client && co_await (*client)->Call({"EVAL", kCount, "1", key}, kPatience)) {
      // They keep step, so that their scripts meet.
      co_await io::Sleep(runtime_, kLongestPause - ((runtime_.Now() - began_) % kLongestPause));
    }
  }
}

Task<Result<std::unique_ptr<redis::Client>>> Pipeliners::Connect(std::string user_suffix) {
  const Node* host = &cluster_.AnyHost();
  while (host->destroyed) host = &cluster_.AnyHost();
  auto client =
      std::make_unique<redis::Client>(runtime_, cluster_.outside().network(), host->record.client);
  NEAP_CO_TRY(co_await client->LogIn(database_ + user_suffix, password_, kPatience));
  co_return client;
}

Failure Pipeliners::Broken(std::string what) {
  Failure failure(Error{ErrorKind::kDamaged, std::move(what)});
  if (verdict_) verdict_ = failure;
  return failure;
}

}  // namespace neap::torture
