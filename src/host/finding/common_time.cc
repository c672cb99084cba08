#include "host/finding/common_time.h"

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
// Several times as long as a connection goes between consultations.
constexpr Duration kHoldTime = 15s;
// Links that are held come back by themselves, and in this long no time since boot drifts by a
// second.
constexpr Duration kRechoosePause = 10min;

// The peer's time since boot, as far as is known.
std::optional<Uptime> CountOf(const replication::Link& link, Uptime now) {
  const std::optional<Uptime> answered = link.answered();
  if (link.channel() == nullptr || !answered) return std::nullopt;
  return *answered + (now - link.last_pong());
}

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
  const Instant latest = clocks.size() > 1 ? clocks.back() : Instant::max();
  return std::clamp(Reckon(*agreed_), clocks.front(), latest);
}

// A time since boot may stand still with its machine, or begin again, but it never leaps. So the
// one that has counted most is right.
Instant CommonTime::Reckon(const Agreed& agreed) const {
  const Uptime now = context_.runtime.Now();
  Duration passed = now - agreed.at;
  for (const auto& [host, at] : agreed.peers_at) {
    const auto link = context_.links.all().find(host);
    if (link == context_.links.all().end()) continue;
    passed = std::max(passed, CountOf(*link->second, now).value_or(at) - at);
  }
  return agreed.time + passed;
}

bool CommonTime::Agree() {
  const std::vector<Instant> clocks = Clocks();
  if (clocks.size() < kEnoughClocks) return false;
  const Uptime now = context_.runtime.Now();
  agreed_ = {clocks[1], now};
  for (const auto& [host, link] : held_) {
    if (const std::optional<Uptime> count = CountOf(*link, now)) agreed_->peers_at[host] = *count;
  }
  return true;
}

Task<> CommonTime::Consult(std::vector<NodeName> hosts) {
  io::Runtime& runtime = context_.runtime;
  const Semaphore::Permit turn = co_await consulting_.Acquire();
  hold_until_ = runtime.Now() + kHoldTime;
  if (releasing_.empty()) releasing_.Spawn(Release());
  if (!held_.empty() && (Agree() || runtime.Now() < dial_after_)) co_return;
  held_.clear();
  for (const NodeName& host : Choose(std::move(hosts))) held_[host] = context_.links.To(host);
  const Uptime deadline = runtime.Now() + kDialLimit;
  while (!Agree() && Clocks().size() <= held_.size() && runtime.Now() < deadline) {
    co_await io::Sleep(runtime, kLookPause);
  }
  dial_after_ = runtime.Now() + (agreed_ ? kRechoosePause : kDialPause);
}

Task<> CommonTime::Release() {
  io::Runtime& runtime = context_.runtime;
  while (runtime.Now() < hold_until_) co_await io::Sleep(runtime, hold_until_ - runtime.Now());
  held_.clear();
}

// One for each other machine, up to a few.
std::vector<NodeName> CommonTime::Choose(std::vector<NodeName> hosts) const {
  const catalog::Directory& directory = context_.directory;
  const bool one_machine = directory.on_one_machine();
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
  return hosts;
}

}  // namespace neap::host
