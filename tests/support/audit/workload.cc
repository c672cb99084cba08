#include "audit/workload.h"

#include <algorithm>

#include "audit/forms.h"
#include "redis/client.h"

namespace neap::audit {
namespace {

using redis::Reply;

constexpr Duration kRetryGap = 50ms;
constexpr Duration kLongestIdle = 2s;
// Enough for each role to take each form.
constexpr std::size_t kCollectedKeys = 8 * kRoles;
// Far longer than any run, so a key that expires was lost to a wrong clock.
constexpr std::string_view kThirtyDays = "2592000";

std::string ResultOf(const Step& step, const Reply& reply) {
  if (IsCollected(step)) return CollectedResult(step, reply);
  return reply.kind == Reply::Kind::kInteger ? std::to_string(reply.integer)
         : reply.kind == Reply::Kind::kBulk  ? reply.text
                                             : "";
}

bool IsError(const Reply& reply) { return reply.kind == Reply::Kind::kError; }

}  // namespace

class Workload::Connection {
 public:
  Connection(Workload& workload, std::uint64_t host, std::optional<Copy> copy = std::nullopt)
      : workload_(workload),
        copy_(std::move(copy)),
        random_(workload.runtime_.random()),
        patience_(workload.options_.patience),
        number_(++workload.connections_),
        client_(workload.runtime_, workload.network_,
                workload.options_.hosts[host % workload.options_.hosts.size()]) {}

  Task<Result<>> LogIn(const Tenant& tenant) {
    return client_.LogIn(copy_ ? copy_->name : tenant.name, tenant.password, patience_);
  }

  // Sends the operations together and records them. Fails unless all of them succeed.
  Task<Result<>> Perform(std::vector<std::vector<Step>> operations) {
    NEAP_CO_TRY(co_await Select(std::string(KeyPath::Of(operations[0][0].key).family)));
    const std::size_t first = workload_.history_.size();
    std::vector<bool> by_range;
    for (std::vector<Step>& steps : operations) {
      by_range.push_back(Send(steps));
      workload_.history_.push_back({number_, Now(), Now(), Outcome::kUnknown, std::move(steps)});
    }
    Result<> all;
    for (std::size_t i = 0; i < operations.size(); ++i) {
      if (Result<> one = co_await Receive(first + i, by_range[i]); !one) all = std::move(one);
    }
    co_return all;
  }

 private:
  [[nodiscard]] Duration Now() const { return workload_.runtime_.Now() - workload_.began_; }

  Task<Result<>> Select(std::string family) {
    if (family == family_) co_return {};
    NEAP_CO_LET(const Reply reply, co_await client_.Call({"SELECT", family}, patience_));
    if (IsError(reply)) co_return Fail(ErrorKind::kUnavailable, "{}", reply.text);
    family_ = family;
    co_return {};
  }

  // Returns whether it sent a DEL as a DELRANGE, whose reply tells nothing of the key.
  bool Send(const std::vector<Step>& steps) {
    if (steps.size() > 1) {
      client_.Send({"MULTI"});
      for (const Step& step : steps) {
        client_.Send({"SELECT", KeyPath::Of(step.key).family});
        Send(step);
      }
      client_.Send({"EXEC"});
      family_.clear();
    } else if (steps[0].verb == Verb::kDel && !IsCollected(steps[0]) && random_.Chance(0.3)) {
      const std::string key(KeyPath::Of(steps[0].key).name);
      client_.Send({"DELRANGE", key, key + '\0'});
      return true;
    } else {
      Send(steps[0]);
    }
    return false;
  }

  void Send(const Step& step) {
    if (IsCollected(step)) {
      const std::vector<std::string> command = CommandFor(step);
      return client_.Send(std::vector<std::string_view>(command.begin(), command.end()));
    }
    const std::string_view key = KeyPath::Of(step.key).name;
    switch (step.verb) {
      case Verb::kGet:
        return client_.Send({"GET", key});
      case Verb::kDel:
        return client_.Send({"DEL", key});
      case Verb::kIncr:
        return client_.Send({"INCR", key});
      case Verb::kAppend:
        return client_.Send({"APPEND", key, step.token});
      case Verb::kSet:
        if (random_.Chance(0.5)) return client_.Send({"SET", key, step.token});
        return client_.Send({"SET", key, step.token, "EX", kThirtyDays});
    }
  }

  Task<Result<>> Receive(std::size_t index, bool by_range) {
    const std::size_t steps = workload_.history_[index].steps.size();
    Result<Reply> reply;
    for (std::size_t left = steps > 1 ? 2 * steps + 2 : 1; left > 0 && reply; --left) {
      reply = co_await client_.Receive(patience_);
    }
    Operation& operation = workload_.history_[index];
    operation.returned = Now();
    if (copy_) {
      operation.invoked = copy_->from - workload_.began_;
      operation.returned = copy_->to - workload_.began_;
    }
    if (!reply) co_return Failure(reply.error());
    if (IsError(*reply)) {
      if (!reply->outcome_unknown()) {
        operation.outcome = Outcome::kRefused;
      } else {
        operation.outcome = Outcome::kLapsed;
      }
      co_return Fail(ErrorKind::kUnavailable, "{}", reply->text);
    }
    if (steps > 1 &&
        (reply->items.size() != 2 * steps || std::ranges::any_of(reply->items, IsError))) {
      co_return Fail(ErrorKind::kUnknown, "a transaction failed in part");
    }
    operation.outcome = Outcome::kOk;
    for (std::size_t i = 0; i < steps && !by_range; ++i) {
      operation.steps[i].result =
          ResultOf(operation.steps[i], steps > 1 ? reply->items[2 * i + 1] : *reply);
    }
    co_return {};
  }

  Workload& workload_;
  std::optional<Copy> copy_;
  Random& random_;
  Duration patience_;
  std::uint64_t number_;
  redis::Client client_;
  std::string family_ = "0";  // Empty if not known.
};

Workload::Workload(io::Runtime& runtime, io::Network& network, Options options)
    : runtime_(runtime),
      network_(network),
      options_(std::move(options)),
      planner_(options_.keys, options_.value_bytes),
      collected_(options_.collectors > 0 ? kCollectedKeys : 0, options_.value_bytes,
                 /*collected=*/true),
      began_(runtime.Now()) {}

void Workload::Start() {
  for (std::size_t i = 0; i < options_.clients; ++i) clients_.Spawn(RunClient(planner_));
  for (std::size_t i = 0; i < options_.chasers; ++i) clients_.Spawn(RunChaser());
  if (collected_.keys() == 0) return;
  for (std::size_t i = 0; i < options_.collectors; ++i) clients_.Spawn(RunClient(collected_));
  if (!queues_)
    queues_.emplace(runtime_, network_, options_.hosts, options_.tenants.front(),
                    options_.patience);
  queues_->Start(clients_);
}

Task<> Workload::RunChaser() {
  Random& random = runtime_.random();
  for (;; co_await io::Sleep(runtime_, random.Between(kRetryGap, kLongestIdle))) {
    const Tenant& tenant = options_.tenants[Skewed(random, options_.tenants.size())];
    Connection writer(*this, random.Next());
    Connection reader(*this, random.Next());
    Result<> going = co_await writer.LogIn(tenant);
    if (going) going = co_await reader.LogIn(tenant);
    while (going) {
      co_await io::Sleep(runtime_, random.Between(0s, kLongestIdle));
      const Step read = planner_.ReadAnyCounter(tenant, random);
      going = co_await writer.Perform({{Step{Verb::kIncr, read.key}}});
      if (going) going = co_await reader.Perform({{read}});
    }
  }
}

Task<> Workload::RunClient(Planner& planner) {
  Random& random = runtime_.random();
  while (true) {
    const Tenant& tenant = options_.tenants[Skewed(random, options_.tenants.size())];
    Connection connection(*this, random.Next());
    Result<> going = co_await connection.LogIn(tenant);
    while (going && !random.Chance(0.01)) {
      going = co_await connection.Perform(planner.Draw(tenant, random));
      if (options_.think > 0us) co_await io::Sleep(runtime_, random.Between(0us, options_.think));
    }
    if (!going) co_await io::Sleep(runtime_, kRetryGap);
  }
}

Task<Result<>> Workload::ReadBack(Duration limit) {
  std::vector<Task<Result<>>> reads;
  reads.reserve(options_.tenants.size());
  for (const Tenant& tenant : options_.tenants) {
    reads.push_back(ReadBack(tenant, std::nullopt, limit));
  }
  if (queues_) reads.push_back(CheckQueues(limit));
  co_return co_await AllSucceed(std::move(reads));
}

Task<Result<>> Workload::CheckQueues(Duration limit) {
  for (const Uptime deadline = runtime_.Now() + limit;; co_await io::Sleep(runtime_, kRetryGap)) {
    Result<> checked = co_await queues_->Check();
    if (checked || checked.error().kind == ErrorKind::kDamaged || runtime_.Now() > deadline)
      co_return checked;
  }
}

Task<Result<>> Workload::ReadBack(const Tenant& tenant, std::optional<Copy> copy, Duration limit) {
  const Uptime deadline = runtime_.Now() + limit;
  std::uint64_t host = runtime_.random().Next();
  for (std::size_t index = 0;; co_await io::Sleep(runtime_, kRetryGap)) {
    Connection connection(*this, host++, copy);
    Result<> going = co_await connection.LogIn(tenant);
    while (going) {
      const std::size_t strings = planner_.keys();
      if (index == strings + collected_.keys()) co_return {};
      going =
          co_await connection.Perform({index < strings ? planner_.Read(tenant, index)
                                                       : collected_.Read(tenant, index - strings)});
      if (going) ++index;
    }
    if (runtime_.Now() > deadline) {
      co_return Fail(ErrorKind::kUnavailable, "cannot read {} back: {}", tenant.name,
                     going.error().message);
    }
  }
}

}  // namespace neap::audit
