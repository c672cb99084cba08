#include "rpc/dialer.h"

#include <algorithm>

#include "base/rare.h"

namespace neap::rpc {
namespace {

constexpr Duration kIdleLimit = 30s;
// TCP sends a lost first packet again after a second.
constexpr Duration kDetourAfter = 1500ms;
// The peer's own channel may have yet to come.
constexpr Duration kDetourPause = 250ms;

}  // namespace

bool Dialer::IsOpen(const Peer& peer) const {
  const auto found = lines_.find(peer);
  return found != lines_.end() && !found->second.channel->closed() &&
         found->second.channel->received_bytes() > 0;
}

Task<Result<Dialer::Way>> Dialer::Reach(const Peer& peer, Duration limit) {
  const Uptime deadline = runtime_.Now() + limit;
  Line& line = lines_[peer];
  line.used = true;
  if (!line.channel || line.channel->closed() ||
      (line.channel->received_bytes() == 0 && runtime_.Now() - line.dialled >= kDialPatience)) {
    line.dialled = runtime_.Now();
    if (!line.channel || line.channel->received_bytes() > 0) line.first_dialled = line.dialled;
    line.channel = Channel::Dial(runtime_, network_, peer, nullptr);
  }
  if (!sweep_.pending()) sweep_.Set(kIdleLimit, [this] { Sweep(); });

  std::shared_ptr<Channel> channel = line.channel;
  for (Uptime look = detour_ ? line.first_dialled + kDetourAfter : deadline;;
       look = runtime_.Now() + kDetourPause) {
    const Result<> greeted = co_await channel->Greeted(std::min(look, deadline) - runtime_.Now());
    if (greeted) co_return Way{std::move(channel)};
    if (detour_ && (channel->closed() || runtime_.Now() >= look)) {
      if (std::shared_ptr<Channel> theirs = detour_(peer)) {
        Rare<"rpc: a call went back over its peer's own channel">();
        co_return Way{std::move(theirs), true};
      }
    }
    if (channel->closed()) {
      co_return Fail(ErrorKind::kUnavailable, "cannot reach {}: {}", peer.address,
                     greeted.error().message);
    }
    if (runtime_.Now() >= deadline) {
      co_return Fail(ErrorKind::kUnavailable, "cannot reach {}: no answer in {:.3g} s",
                     peer.address, ToSeconds(limit));
    }
  }
}

void Dialer::Forget(const Peer& peer, const Channel& channel) {
  const auto found = lines_.find(peer);
  if (found != lines_.end() && found->second.channel.get() == &channel) lines_.erase(found);
}

void Dialer::Sweep() {
  for (auto line = lines_.begin(); line != lines_.end();) {
    line = std::exchange(line->second.used, false) ? std::next(line) : lines_.erase(line);
  }
  if (!lines_.empty()) sweep_.Set(kIdleLimit, [this] { Sweep(); });
}

}  // namespace neap::rpc
