#include "sim/consensus.h"

#include <utility>

#include <algorithm>

#include "base/rare.h"

namespace neap::sim {
namespace {

constexpr Latency kTimeout{10ms, 2s};
constexpr Latency kLateSwap{10ms, 10s};
constexpr Duration kReconnectGap = 250ms;

}  // namespace

io::Consensus::Value ConsensusStore::Get(const std::string& key) const {
  const auto found = values_.find(key);
  return found == values_.end() ? io::Consensus::Value() : found->second;
}

io::Consensus::Listing ConsensusStore::List(const std::string& prefix) const {
  io::Consensus::Listing listing{.revision = revision_};
  for (auto at = values_.lower_bound(prefix); at != values_.end(); ++at) {
    if (!at->first.starts_with(prefix)) break;
    listing.items.push_back({at->first, at->second});
  }
  return listing;
}

io::Consensus::Swapped ConsensusStore::Swap(const Item& guard, const std::vector<Item>& changes) {
  if (auto found = Get(guard.key); found != guard.value) return {false, std::move(found)};
  std::vector<Item>& made = history_.emplace_back();
  for (const Item& change : changes) {
    if (change.value) values_[change.key] = *change.value;
    if (change.value || values_.erase(change.key) > 0) made.push_back(change);
  }
  ++revision_;
  changed_.NotifyAll();
  return {.applied = true};
}

void ConsensusStore::Compact() { history_.clear(); }

void ConsensusStore::Wipe() {
  values_.clear();
  ++wipes_;
  ++revision_;
  Compact();
  changed_.NotifyAll();
}

// Once sent, a request is served whatever becomes of its caller.
template <class Serve>
Task<Result<std::invoke_result_t<Serve>>> Consensus::Call(Serve serve) {
  ++calls_;
  if (!Connected() || random_.Chance(conditions_.lost_request_chance)) co_return co_await TimeOut();
  const Promise<std::invoke_result_t<Serve>> served;
  runtime_.timeline().After(conditions_.latency.Draw(random_),
                            [served, serve = std::move(serve)] { served.Set(serve()); });
  auto reply = co_await served.Get();
  if (!Connected() || random_.Chance(conditions_.lost_reply_chance)) {
    Rare<"sim: consensus reply lost">();
    co_return co_await TimeOut();
  }
  co_await io::Sleep(runtime_, conditions_.latency.Draw(random_));
  co_return reply;
}

Task<Failure> Consensus::TimeOut() {
  co_await io::Sleep(runtime_, kTimeout.Draw(random_));
  co_return Fail(ErrorKind::kUnknown, "etcd did not answer");
}

Task<Result<io::Consensus::Value>> Consensus::Get(std::string key) {
  return Call([this, key = std::move(key)] { return store_.Get(key); });
}

Task<Result<io::Consensus::Listing>> Consensus::List(std::string prefix) {
  return Call([this, prefix = std::move(prefix)] {
    Listing listing = store_.List(prefix);
    store_.keys_listed_ += listing.items.size();
    return listing;
  });
}

std::vector<std::string> Consensus::Addresses() const {
  if (!store_.own_clock_) return {};
  return {"etcd:1"};
}

Task<std::vector<io::Consensus::MemberClock>> Consensus::ReadClocks(Duration limit) {
  std::vector<MemberClock> clocks;
  if (!store_.own_clock_) co_return clocks;
  const Result<Instant> time = co_await io::WithTimeout(
      runtime_, limit, Call([this] { return kGenesis + runtime_.timeline().now(); }));
  if (time) clocks.push_back({"etcd:1", std::chrono::floor<std::chrono::seconds>(*time)});
  co_return clocks;
}

Task<Result<std::string>> Consensus::FirstKey(std::string prefix) {
  return Call([this, prefix = std::move(prefix)] {
    const auto first = store_.values_.lower_bound(prefix);
    return first != store_.values_.end() && first->first.starts_with(prefix) ? first->first : "";
  });
}

Task<Result<io::Consensus::Swapped>> Consensus::SwapIf(std::vector<Item> conditions, Item guard,
                                                       std::vector<Item> changes) {
  if (store_.swap_cost_ > 0us) {
    const Duration now = runtime_.timeline().now();
    store_.busy_until_ = std::max(store_.busy_until_, now) + store_.swap_cost_;
    co_await io::Sleep(runtime_, store_.busy_until_ - now);
  }
  auto swap = [this, conditions = std::move(conditions), guard = std::move(guard),
               changes = std::move(changes), wipes = store_.wipes()] {
    const auto holds = [this](const Item& item) { return store_.Get(item.key) == item.value; };
    if (store_.wipes() != wipes || !std::ranges::all_of(conditions, holds))
      return Swapped{false, store_.Get(guard.key)};
    return store_.Swap(guard, changes);
  };
  if (!Connected() || !random_.Chance(conditions_.late_swap_chance)) {
    co_return co_await Call(std::move(swap));
  }
  runtime_.timeline().After(kLateSwap.Draw(random_), [swap] {
    if (swap().applied) Rare<"sim: swap applied late">();
  });
  co_return co_await TimeOut();
}

Task<Error> Consensus::Watch(std::string prefix, Moment after,
                             std::function<void(const Item&)> changed) {
  while (true) {
    while (after.revision >= store_.revision_) co_await store_.changed_.Wait();
    co_await io::Sleep(runtime_, conditions_.watch_lag.Draw(random_));
    while (!Connected()) co_await io::Sleep(runtime_, kReconnectGap);
    for (; after.revision < store_.revision_; ++after.revision) {
      const auto behind = static_cast<std::size_t>(store_.revision_ - after.revision);
      if (behind > store_.history_.size()) {
        Rare<"sim: watch compacted">();
        co_return Error{ErrorKind::kUnavailable, "the revision to watch from has been compacted"};
      }
      const std::vector<Item> items = store_.history_[store_.history_.size() - behind];
      for (const Item& item : items) {
        if (item.key.starts_with(prefix)) changed(item);
      }
    }
  }
}

}  // namespace neap::sim
