#include "host/finding/relay.h"

#include <algorithm>

#include "base/rare.h"

namespace neap::host {
namespace {

// A host may make this many fruitless reads by itself, and one more for each period.
constexpr int kFreeReads = 2;
constexpr Duration kForgivenessPeriod = 5s;

constexpr std::size_t kGroupHosts = 256;
constexpr Duration kRelayLimit = 500ms;
constexpr Duration kRelayRest = 2s;
constexpr Duration kRegroupAfter = 1min;

}  // namespace

void Relay::Serve(rpc::Handlers& handlers) {
  handlers.On<ReadKey>(
      [this](rpc::Channel&, ReadKey read) { return own_.Get(std::move(read.key)); });
}

void Relay::NoteFruitless() {
  const Uptime now = context_.runtime.Now();
  forgiven_at_ = std::min(std::max(forgiven_at_, now) + kForgivenessPeriod,
                          now + (kFreeReads + 1) * kForgivenessPeriod);
}

Task<Result<Relay::Value>> Relay::Get(std::string key) {
  const Uptime now = context_.runtime.Now();
  if (forgiven_at_ <= now + kFreeReads * kForgivenessPeriod) co_return co_await store_.Get(key);
  if (now >= choose_at_) ChooseGatherer(0);
  if (gatherer_ != context_.self && now >= relay_after_) {
    const NodeName asked = gatherer_;
    Result<Value> value = co_await context_.Call(asked, ReadKey{key}, kRelayLimit);
    if (value) co_return value;
    if (gatherer_ == asked) {
      Rare<"host: a relay to the catalog failed">();
      ChooseGatherer(skipped_ + 1);
      relay_after_ = context_.runtime.Now() + kRelayRest;
    }
  }
  co_return co_await own_.Get(std::move(key));
}

// Groups go by order of name. Their members move on from a gatherer that has failed, and go back to
// the first now and then, so that they stay together.
void Relay::ChooseGatherer(std::size_t skipped) {
  skipped_ = skipped;
  choose_at_ = context_.runtime.Now() + kRegroupAfter;
  std::vector<const NodeName*> hosts;
  std::size_t place = 0;
  for (const auto& [name, node] : context_.directory.nodes()) {
    if (name == context_.self) place = hosts.size();
    if (node.role == catalog::Role::kHost) hosts.push_back(&name);
  }
  const std::size_t first = place - place % kGroupHosts;
  gatherer_ = hosts.empty() ? context_.self : *hosts[(first + skipped) % hosts.size()];
}

}  // namespace neap::host
