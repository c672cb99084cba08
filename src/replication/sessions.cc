#include "replication/sessions.h"

#include <algorithm>
#include <ranges>
#include "replication/fitness.h"

namespace neap::replication {
namespace {

Condition Told(const Condition* own) {
  Condition told = *own;
  told.leaving = !Judge(*own).may_follow;
  return told;
}

}  // namespace

void Sessions::OnPing(rpc::Channel& channel, const Ping& ping) {
  if (muted_()) return channel.Close({ErrorKind::kUnknown, "this host's disk is stalled"});
  Session& session = Open(channel);
  const Duration lease = std::clamp(ping.lease.value_or(kLease), kShortLease, kLease);
  session.granted_until_ = std::max(session.granted_until_, runtime_.Now() + AtMost(lease));
  session.heard_ = ping.heard;
  Pong pong{ping.sent, clock_.Read(runtime_.Now(), runtime_.WallTime()), Told(conditions_.front()),
            runtime_.Now()};
  std::ranges::transform(conditions_ | std::views::drop(1), std::back_inserter(pong.more), Told);
  pong.more_shards = shards_ - 1;
  channel.Send(pong);
  if (!timer_.pending()) timer_.Set(kTick, [this] { Tick(); });
}

Session& Sessions::Open(rpc::Channel& channel) {
  Session*& session = by_channel_[&channel];
  if (session != nullptr) return *session;
  channel.Pin();
  session = &sessions_.emplace_back(channel.shared_from_this());
  channel.OnClose([this, &channel, opened = std::prev(sessions_.end())](const Error&) {
    if (Find(channel) == nullptr) return;
    End(*opened, false);
    sessions_.erase(opened);
  });
  return *session;
}

Session* Sessions::Find(const rpc::Channel& channel) const {
  const auto found = by_channel_.find(&channel);
  return found == by_channel_.end() ? nullptr : found->second;
}

std::shared_ptr<rpc::Channel> Sessions::From(const rpc::Peer& peer,
                                             const catalog::Directory& directory) const {
  for (const Session& session : sessions_ | std::views::reverse) {
    if (session.channel_->closed() || (!peer.name.empty() && peer.name != session.peer_)) continue;
    const catalog::Node* const node = directory.Find(session.peer_);
    if (node != nullptr && node->peer == peer.address) return session.channel_;
  }
  return nullptr;
}

void Sessions::Tick() {
  for (auto session = sessions_.begin(); session != sessions_.end();) {
    const std::uint64_t received = session->channel().received_bytes();
    const bool heard = std::exchange(session->received_bytes_, received) != received;
    session->silent_ticks_ = heard ? 0 : session->silent_ticks_ + 1;
    if (session->silent_ticks_ >= kSilentTicks) {
      End(*session, true);
      session = sessions_.erase(session);
    } else {
      ++session;
    }
  }
  if (!sessions_.empty()) timer_.Set(kTick, [this] { Tick(); });
}

void Sessions::End(Session& session, bool silent) {
  session.channel().WindDown({ErrorKind::kUnknown, "the peer stopped sending heartbeats"});
  by_channel_.erase(&session.channel());
  while (!session.watchers_.empty()) {
    Session::Watcher& watcher = session.watchers_.front();
    session.watchers_.pop_front();
    watcher.OnSessionEnded(silent);
  }
}

}  // namespace neap::replication
