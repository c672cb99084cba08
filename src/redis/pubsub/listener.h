// redis/pubsub/listener.h: one host's subscribers to one database. See board.h.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <set>

#include "base/sync.h"
#include "io/runtime.h"
#include "redis/backend.h"
#include "redis/pubsub/board.h"

namespace neap::redis::pubsub {

class Listener {
 public:
  // It must not subscribe or unsubscribe.
  using Subscriber = std::function<void(const Topic&, const Delivery::Message&)>;

  Listener(io::Runtime& runtime, std::shared_ptr<Tenant> tenant)
      : runtime_(runtime), tenant_(std::move(tenant)), id_(runtime.random().Next()) {}

  // `connection` tells subscribers apart.
  void Subscribe(const Topic& topic, std::uint64_t connection, Subscriber subscriber);
  void Unsubscribe(const Topic& topic, std::uint64_t connection);
  // Once this succeeds, the primary knows of all that came before it.
  Task<Result<>> AwaitRegistered();

  // Ends when it has no subscriber left, and has tried to tell the primary so.
  Task<> Serve();

 private:
  Task<Result<>> RegisterSome(std::set<Topic>& topics);
  Task<> Listen(std::uint64_t after);
  Task<> Deliver(const Delivery& delivery);

  io::Runtime& runtime_;
  std::shared_ptr<Tenant> tenant_;
  std::uint64_t id_;
  std::map<Topic, std::map<std::uint64_t, Subscriber>> subscribers_;
  std::set<Topic> changed_;
  std::vector<Promise<Result<>>> waiters_;
  Signal wake_;
  Scope listening_;
};

class Listeners {
 public:
  explicit Listeners(io::Runtime& runtime) : runtime_(runtime) {}

  // It lasts while it has a subscriber, which it must get before the caller waits.
  [[nodiscard]] Listener& Of(const std::shared_ptr<Tenant>& tenant);

 private:
  Task<> Keep(DbId db);

  io::Runtime& runtime_;
  // Not by name: a database may take the name of one that was dropped.
  std::map<DbId, Listener> listeners_;
  Scope scope_;
};

}  // namespace neap::redis::pubsub
