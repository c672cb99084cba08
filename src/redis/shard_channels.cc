#include "redis/shard_channels.h"

#include "redis/session.h"

namespace neap::redis {
namespace {

constexpr Duration kLookPause = 100ms;
// For CLUSTER SLOTS, a host goes by what a primary said up to 100 ms ago.
constexpr Duration kMapLag = 150ms;
// A subscriber that has missed a message, and has not been told where to go by then, is cut off.
constexpr Duration kLongestWithheld = 5s;
constexpr std::size_t kPartitionsAtOnce = 64;

PartitionIndex OwnerOf(Tenant& tenant, std::string_view channel) {
  return tenant.map()->OwnerOf(SlotOf(channel));
}

}  // namespace

void Departures::Forget(const std::string& channel) {
  withheld.erase(channel);
  gone.erase(channel);
}

void ShardChannels::Update(Session& session) {
  const Subscriptions& subscriptions = session.subscriptions;
  if (subscriptions.sharded > 0 &&
      (session.cluster_client || !subscriptions.departures.withheld.empty())) {
    subscribers_[session.seat.id()] = &session;
    unsettled_ = true;
    if (watching_.empty()) watching_.Spawn(Watch(session.commons.runtime));
  } else if (subscribers_.erase(session.seat.id()) > 0 && subscribers_.empty()) {
    watching_.Cancel();
    led_.clear();
    placed_.clear();
  }
}

bool ShardChannels::Withholds(Session& session, const std::string& channel) {
  std::map<std::string, Uptime>& withheld = session.subscriptions.departures.withheld;
  if (withheld.contains(channel)) return true;
  if (!session.cluster_client) return false;
  const PartitionIndex partition = OwnerOf(*session.tenant, channel);
  if (session.tenant->LeadsHere(partition) || !placed_.contains(partition)) return false;
  withheld.emplace(channel, session.commons.runtime.Now());
  unsettled_ = true;
  return true;
}

Task<> ShardChannels::Watch(io::Runtime& runtime) {
  for (;; co_await io::Sleep(runtime, kLookPause)) {
    const std::shared_ptr<Tenant> tenant = subscribers_.begin()->second->tenant;
    if (!NoteLed(*tenant) && !unsettled_) continue;
    Partitions strays = Strays(*tenant);
    unsettled_ = !strays.empty();
    Partitions gone = co_await LedElsewhere(*tenant, std::move(strays));
    if (!gone.empty()) {
      co_await io::Sleep(runtime, kMapLag);
      gone = co_await LedElsewhere(*tenant, std::move(gone));
    }
    for (const auto& [id, session] : subscribers_) Dismiss(*session, gone);
  }
}

bool ShardChannels::NoteLed(Tenant& tenant) {
  const bool remapped = std::exchange(map_, tenant.map()) != tenant.map();
  std::vector<bool> led(map_->slots().size());
  for (PartitionIndex partition = 0; partition < led.size(); ++partition)
    led[partition] = tenant.LeadsHere(partition);
  if (!remapped && led == led_) return false;
  led_ = std::move(led);
  for (PartitionIndex partition = 0; partition < led_.size(); ++partition) {
    if (led_[partition]) placed_.insert(partition);
  }
  return true;
}

ShardChannels::Partitions ShardChannels::Strays(Tenant& tenant) const {
  Partitions strays;
  for (const auto& [id, session] : subscribers_) {
    for (const pubsub::Topic& topic : session->subscriptions.topics) {
      if (!topic.sharded) continue;
      const PartitionIndex partition = map_->OwnerOf(SlotOf(topic.name));
      if (!tenant.LeadsHere(partition)) strays.insert(partition);
    }
  }
  return strays;
}

Task<ShardChannels::Partitions> ShardChannels::LedElsewhere(Tenant& tenant, Partitions partitions) {
  const std::vector<PartitionIndex> asked(partitions.begin(), partitions.end());
  Partitions elsewhere;
  const auto ask = [&](std::size_t i) -> Task<Result<>> {
    const Result<Leader> leader = co_await tenant.FindLeader(asked[i]);
    if (!leader || !leader->confirmed) co_return {};
    if (!leader->here) {
      elsewhere.insert(asked[i]);
      placed_.insert(asked[i]);
    } else if (!tenant.partitioned() && !tenant.LeadsHere(asked[i])) {
      placed_.erase(asked[i]);  // An ordinary database that another of this host's loops has.
    }
    co_return {};
  };
  std::ignore = co_await ForEach(asked.size(), kPartitionsAtOnce, ask);
  co_return elsewhere;
}

void ShardChannels::Dismiss(Session& session, const Partitions& gone) {
  Departures& departures = session.subscriptions.departures;
  const Uptime now = session.commons.runtime.Now();
  if (!gone.empty() && session.cluster_client) {
    for (const pubsub::Topic& topic : session.subscriptions.topics) {
      if (!topic.sharded || !gone.contains(OwnerOf(*session.tenant, topic.name))) continue;
      departures.withheld.try_emplace(topic.name, now);
      departures.gone.insert(topic.name);
    }
  }
  for (const auto& [channel, since] : departures.withheld) {
    const bool back = session.tenant->LeadsHere(OwnerOf(*session.tenant, channel));
    if (back || now - since > kLongestWithheld) session.quitting = true;
    unsettled_ = true;
  }
  if (!departures.withheld.empty()) session.wake.NotifyAll();
}

Task<bool> RedirectSubscriber(Session& session, std::string_view channel) {
  if (!session.cluster_client) co_return false;
  const std::optional<Address> address =
      co_await FindRedirect(session, OwnerOf(*session.tenant, channel));
  if (address) session.out.text() += MovedError(SlotOf(channel), *address);
  co_return address.has_value();
}

}  // namespace neap::redis
