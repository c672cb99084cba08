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

// No node takes it, and every node says so at once.
struct Knock {
  static constexpr Type kType = 117;
  using Reply = Done;
};

// Waits for the channel to have received more than `silent_at` bytes.
Task<Result<>> AwaitWord(Channel& channel, std::uint64_t silent_at, Duration limit) {
  if (silent_at == 0) co_return co_await channel.Greeted(limit);
  if (channel.received_bytes() == silent_at) (void)co_await channel.Call(Knock{}, limit);
  if (channel.received_bytes() > silent_at && !channel.closed()) co_return {};
  co_return Fail(ErrorKind::kUnavailable, "no answer");
}

}  // namespace

bool Dialer::IsOpen(const Peer& peer) const {
  const auto found = lines_.find(peer);
  return found != lines_.end() && !found->second.channel->closed() && found->second.heard();
}

Task<Result<Dialer::Way>> Dialer::Reach(const Peer& peer, Duration limit) {
  const Uptime deadline = runtime_.Now() + limit;
  Line& line = lines_[peer];
  line.used = true;
  if (!line.channel || line.channel->closed() ||
      (!line.heard() && runtime_.Now() - line.dialled >= kDialPatience)) {
    line.dialled = runtime_.Now();
    if (!line.channel || line.heard()) line.first_dialled = line.dialled;
    line.silent_at = 0;
    line.channel = Channel::Dial(runtime_, network_, peer, nullptr);
  }
  if (!sweep_.pending()) sweep_.Set(kIdleLimit, [this] { Sweep(); });

  std::shared_ptr<Channel> channel = line.channel;
  const std::uint64_t silent_at = line.heard() ? 0 : line.silent_at;
  for (Uptime look = detour_ ? line.first_dialled + kDetourAfter : deadline;;
       look = runtime_.Now() + kDetourPause) {
    const Result<> greeted =
        co_await AwaitWord(*channel, silent_at, std::min(look, deadline) - runtime_.Now());
    if (greeted) co_return Way{std::move(channel)};
    if (silent_at > 0 && channel->closed())
      co_return co_await Reach(peer, deadline - runtime_.Now());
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

// A connection that died without a word shows in its packets, which are lost or can't be sent.
void Dialer::OnSilence(const Peer& peer, const Channel& channel, io::Stream::Packets before) {
  const auto found = lines_.find(peer);
  if (found == lines_.end() || found->second.channel.get() != &channel) return;
  Line& line = found->second;
  const io::Stream::Packets after = channel.packets();
  const bool stuck = after.sent <= before.sent && channel.unsent_bytes() == 0;
  if (channel.closed() || stuck || after.lost > before.lost) {
    lines_.erase(found);
  } else if (line.heard()) {
    line.silent_at = channel.received_bytes();
    line.dialled = line.first_dialled = runtime_.Now();
  }
}

void Dialer::Sweep() {
  for (auto line = lines_.begin(); line != lines_.end();) {
    line = std::exchange(line->second.used, false) ? std::next(line) : lines_.erase(line);
  }
  if (!lines_.empty()) sweep_.Set(kIdleLimit, [this] { Sweep(); });
}

}  // namespace neap::rpc
