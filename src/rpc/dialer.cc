#include "rpc/dialer.h"

namespace neap::rpc {
namespace {

constexpr Duration kIdleLimit = 30s;

}  // namespace

bool Dialer::IsOpen(const Peer& peer) const {
  const auto found = lines_.find(peer);
  return found != lines_.end() && !found->second.channel->closed() &&
         found->second.channel->received_bytes() > 0;
}

Task<Result<std::shared_ptr<Channel>>> Dialer::Reach(const Peer& peer, Duration limit) {
  Line& line = lines_[peer];
  line.used = true;
  if (!line.channel || line.channel->closed() ||
      (line.channel->received_bytes() == 0 && runtime_.Now() - line.dialled >= kDialPatience)) {
    line.dialled = runtime_.Now();
    line.channel = Channel::Dial(runtime_, network_, peer, nullptr);
  }
  if (!sweep_.pending()) sweep_.Set(kIdleLimit, [this] { Sweep(); });

  std::shared_ptr<Channel> channel = line.channel;
  if (const Result<> greeted = co_await channel->Greeted(limit); !greeted) {
    co_return Fail(ErrorKind::kUnavailable, "cannot reach {}: {}", peer.address,
                   greeted.error().message);
  }
  co_return channel;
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
