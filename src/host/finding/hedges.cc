#include "host/finding/hedges.h"

#include <algorithm>

#include "host/api.h"
#include "replication/timing.h"

namespace neap::host {
namespace {

using replication::Context;

// No link is closed sooner.
constexpr Duration kLately = replication::kUnusedTicks * replication::kTick;
constexpr std::ptrdiff_t kManyLinks = 12;

// Links that have gone down don't count, so that a lost zone leaves its failovers their hedges.
bool OpenedManyLately(const Context& context) {
  const Uptime now = context.runtime.Now();
  const auto fresh = [now](const auto& named) {
    const replication::Link& link = *named.second;
    const bool lost = link.channel() == nullptr && link.answered_beat() > 0;
    return !lost && now - link.down_since() < kLately;
  };
  return std::ranges::count_if(context.links.all(), fresh) >= kManyLinks;
}

bool IsDialled(const Context& context, const NodeName& host) {
  const catalog::Node* const node = context.directory.Find(host);
  return node != nullptr && context.commons.dialer.IsOpen({node->peer, host});
}

// Null unless a link to it is up.
rpc::Channel* LinkTo(const Context& context, const NodeName& host) {
  const auto link = context.links.all().find(host);
  return link == context.links.all().end() ? nullptr : link->second->channel();
}

}  // namespace

bool MayLink(const Context& context, const NodeName& host) {
  return host == context.self || context.links.all().contains(host) || !OpenedManyLately(context);
}

bool MayAsk(const Context& context, const NodeName& host) {
  return host == context.self || IsDialled(context, host) || LinkTo(context, host) != nullptr ||
         !OpenedManyLately(context);
}

// It does not keep a link up, since those have heartbeats.
Task<Result<catalog::Database>> AskForRecord(Context& context, NodeName host, std::string name,
                                             Duration limit) {
  const FindDatabase question{std::move(name)};
  if (rpc::Channel* const link = LinkTo(context, host); link && !IsDialled(context, host))
    co_return co_await link->Call(question, limit);
  co_return co_await context.Call(std::move(host), question, limit);
}

}  // namespace neap::host
