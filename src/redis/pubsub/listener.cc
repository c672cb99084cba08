#include "redis/pubsub/listener.h"

#include "base/codec.h"
#include "base/rare.h"
#include "redis/blocking.h"

namespace neap::redis::pubsub {
namespace {

constexpr std::size_t kTopicsAtOnce = 128;
constexpr Duration kPause = 200ms;

// It lets others in after copying about this much.
constexpr std::size_t kTurnCost = 128 * kKiB;
constexpr std::size_t kDeliveryCost = 8 * kOperationCost;

}  // namespace

void Listener::Subscribe(const Topic& topic, std::uint64_t connection, Subscriber subscriber) {
  subscribers_[topic].emplace(connection, std::move(subscriber));
  changed_.insert(topic);
  wake_.NotifyAll();
}

void Listener::Unsubscribe(const Topic& topic, std::uint64_t connection) {
  const auto found = subscribers_.find(topic);
  if (found == subscribers_.end()) return;
  found->second.erase(connection);
  if (found->second.empty()) subscribers_.erase(found);
  changed_.insert(topic);
  wake_.NotifyAll();
}

Task<Result<>> Listener::AwaitRegistered() {
  wake_.NotifyAll();
  return waiters_.emplace_back().Get();
}

Task<> Listener::Serve() {
  for (Uptime renewal = runtime_.Now() + kRenewalPeriod;;) {
    if (runtime_.Now() >= renewal) {
      renewal = runtime_.Now() + kRenewalPeriod;
      for (const auto& [topic, subscribers] : subscribers_) changed_.insert(topic);
    }
    const auto waiters = std::exchange(waiters_, {});
    std::set<Topic> topics = std::exchange(changed_, {});
    Result<> registered;
    while (registered && !topics.empty()) registered = co_await RegisterSome(topics);
    for (const auto& waiter : waiters) waiter.Set(registered);
    // What it could not take back will expire.
    std::erase_if(topics, [this](const Topic& topic) { return !subscribers_.contains(topic); });
    changed_.merge(topics);
    if (!registered) {
      Rare<"redis: subscriptions could not be registered">();
      co_await io::Sleep(runtime_, kPause);
    }
    if (!changed_.empty() || !waiters_.empty()) continue;
    if (subscribers_.empty()) co_return;
    co_await io::WaitAtMost(runtime_, std::max(renewal - runtime_.Now(), Duration::zero()), wake_);
  }
}

Task<Result<>> Listener::RegisterSome(std::set<Topic>& topics) {
  Registration registration{id_};
  auto end = topics.begin();
  for (; end != topics.end() && registration.counts.size() < kTopicsAtOnce; ++end) {
    const auto found = subscribers_.find(*end);
    registration.counts.push_back({*end, found == subscribers_.end() ? 0 : found->second.size()});
  }
  NEAP_CO_LET(const Aside answer,
              co_await RunAside(*tenant_, Access::kRestate, kRegisterStep, Encode(registration)));
  NEAP_CO_LET(const std::uint64_t last, Decode<std::uint64_t>(answer.reply));
  topics.erase(topics.begin(), end);
  if (listening_.empty()) listening_.Spawn(Listen(last));
  co_return {};
}

Task<> Listener::Listen(std::uint64_t after) {
  const auto fetch = [&]() -> Task<Result<>> {
    NEAP_CO_LET(Aside answer,
                co_await RunAside(*tenant_, Access::kRead, kFetchStep, Encode(Fetch{id_, after})));
    NEAP_CO_LET(const Delivery delivery, Decode<Delivery>(answer.reply));
    co_await Deliver(delivery);
    after = delivery.through;
    answer.reply = {};
    if (answer.footer.blocked) co_return co_await AwaitChange(*tenant_, *answer.footer.blocked);
    co_return {};
  };
  for (;;) {
    if (!co_await fetch()) co_await io::Sleep(runtime_, kPause);
  }
}

Task<> Listener::Deliver(const Delivery& delivery) {
  std::size_t cost = 0;
  for (const Delivery::Message& message : delivery.messages) {
    for (const Topic& topic : message.topics) {
      // Subscribers come and go at each rest, so each is looked up anew.
      for (std::uint64_t next = 0; subscribers_.contains(topic);) {
        const auto& subscribers = subscribers_.at(topic);
        const auto found = subscribers.lower_bound(next);
        if (found == subscribers.end()) break;
        next = found->first + 1;
        found->second(topic, message);
        cost += kDeliveryCost + message.text.size();
        if (cost < kTurnCost) continue;
        cost = 0;
        co_await io::Yield(runtime_);
      }
    }
  }
}

Listener& Listeners::Of(const std::shared_ptr<Tenant>& tenant) {
  const auto [found, fresh] = listeners_.try_emplace(tenant->id(), runtime_, tenant);
  if (fresh) scope_.Spawn(Keep(tenant->id()));
  return found->second;
}

Task<> Listeners::Keep(DbId db) {
  co_await listeners_.at(db).Serve();
  listeners_.erase(db);
}

}  // namespace neap::redis::pubsub
