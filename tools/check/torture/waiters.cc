#include "torture/waiters.h"

#include <fmt/format.h>

#include "base/rare.h"

namespace neap::torture {
namespace {

using redis::Reply;

constexpr std::size_t kQueues = 16;
constexpr std::size_t kWorkers = 3;
constexpr Duration kPatience = 6s;
// By then a client's first try has reached its primary.
constexpr Duration kToArrive = 1s;

Result<Reply> Accepted(Result<Reply> reply) {
  if (reply && reply->kind == Reply::Kind::kError)
    return Fail(ErrorKind::kUnavailable, "{}", reply->text);
  return reply;
}

}  // namespace

Task<Result<>> Waiters::Block() {
  while (queues_.size() < kQueues) queues_.push_back({fmt::format("queue:{}", queues_.size())});
  co_return co_await ForEach(kQueues, kQueues, [this](std::size_t i) { return Block(queues_[i]); });
}

Task<Result<>> Waiters::Block(Queue& queue) {
  while (queue.clients.size() <= kWorkers) {
    const Node* host = &cluster_.AnyHost();
    while (host->destroyed) host = &cluster_.AnyHost();
    redis::Client& client =
        queue.clients.emplace_back(runtime_, cluster_.outside().network(), host->record.client);
    NEAP_CO_TRY(co_await client.LogIn(database_, password_, kPatience));
    // Its host then knows the way.
    NEAP_CO_TRY(Accepted(co_await client.Call({"DEL", queue.key}, kPatience)));
    if (queue.clients.size() == 1) continue;
    client.Send({"BLPOP", queue.key, "0"});
    co_await io::Sleep(runtime_, kToArrive);
  }
  co_return {};
}

Task<Result<>> Waiters::Push() {
  Rare<"torture: jobs were pushed to blocked clients in a split">();
  co_return co_await ForEach(kQueues, kQueues, [this](std::size_t i) { return Push(queues_[i]); });
}

Task<Result<>> Waiters::Push(Queue& queue) {
  redis::Client& producer = queue.clients.front();
  for (std::size_t worker = 1; worker <= kWorkers; ++worker) {
    producer.Send({"RPUSH", queue.key, std::to_string(worker)});
    producer.Send({"DEL", queue.key});
    NEAP_CO_TRY(Accepted(co_await producer.Receive(kPatience)));
    NEAP_CO_LET(const Reply deleted, Accepted(co_await producer.Receive(kPatience)));
    if (deleted.integer != 0)
      co_return Fail(ErrorKind::kDamaged, "a command passed a blocked client in a split\n{}",
                     queue.key);
  }
  for (std::size_t worker = 1; worker <= kWorkers; ++worker) {
    NEAP_CO_LET(const Reply job, Accepted(co_await queue.clients[worker].Receive(kPatience)));
    if (job.items.size() != 2 || job.items[1].text != std::to_string(worker))
      co_return Fail(ErrorKind::kDamaged, "a split served blocked clients out of order\n{}",
                     queue.key);
  }
  co_return {};
}

}  // namespace neap::torture
