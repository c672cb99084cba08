#include "host/common_time.h"

#include <algorithm>
#include <functional>
#include <set>

#include "replication/witnesses.h"

namespace neap::host {
namespace {

constexpr std::size_t kEnoughClocks = 3;
constexpr std::size_t kMostDialled = 5;
constexpr Duration kDialLimit = 300ms;
constexpr Duration kDialPause = 10s;
constexpr Duration kLookPause = 5ms;
// The time since boot drifts by far less than a second in this long.
constexpr Duration kAgreementLife = 10min;

}  // namespace

std::vector<Instant> CommonTime::Clocks() const {
  replication::Witnesses witnesses(context_.links, context_.runtime.Now());
  witnesses.Complete();
  std::vector<Instant> clocks{context_.runtime.WallTime()};
  for (const clock::Reading& clock : witnesses.clocks()) clocks.push_back(clock.earliest);
  std::ranges::sort(clocks);
  return clocks;
}

Instant CommonTime::Now() const {
  const std::vector<Instant> clocks = Clocks();
  if (clocks.size() == kEnoughClocks || !agreed_) return clocks[clocks.size() / 2];
  return agreed_->time + (context_.runtime.Now() - agreed_->at);
}

bool CommonTime::Agree() {
  const std::vector<Instant> clocks = Clocks();
  const Uptime now = context_.runtime.Now();
  if (clocks.size() == kEnoughClocks) agreed_ = {clocks[1], now};
  return agreed_ && now - agreed_->at < kAgreementLife;
}

Task<> CommonTime::Consult(std::vector<NodeName> hosts) {
  io::Runtime& runtime = context_.runtime;
  const Semaphore::Permit turn = co_await consulting_.Acquire();
  if (Agree() || runtime.Now() < dial_after_) co_return;
  const catalog::Directory& directory = context_.directory;
  const bool one_machine = catalog::OnOneMachine(directory.nodes());
  std::set<std::string> clocks;
  const auto is_new = [&](const NodeName& host) {
    const catalog::Node* node = directory.Find(host);
    return node != nullptr && node->role == catalog::Role::kHost &&
           clocks.insert(one_machine ? host : MachineOf(*node)).second;
  };
  is_new(context_.self);
  std::erase_if(hosts, std::not_fn(is_new));
  for (const auto& [host, node] : directory.nodes()) {
    if (hosts.size() >= kMostDialled) break;
    if (is_new(host)) hosts.push_back(host);
  }
  for (const NodeName& host : hosts) std::ignore = context_.links.To(host);
  const Uptime deadline = runtime.Now() + kDialLimit;
  while (!Agree() && Clocks().size() <= hosts.size() && runtime.Now() < deadline) {
    co_await io::Sleep(runtime, kLookPause);
  }
  dial_after_ = runtime.Now() + kDialPause;
}

}  // namespace neap::host
