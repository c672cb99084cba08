#include "host/routing/backlogs.h"

#include "base/rare.h"
#include "host/health/drag.h"

namespace neap::host {
namespace {

// A link with less on its way is slow for another cause, which round trips show.
constexpr double kLeastQueuedBytes = 16 * kKiB;
// A loop takes at least this much from a connection in each turn.
constexpr double kBytesPerTurn = 256 * kKiB;
constexpr Duration kRateWindow = 2s;
constexpr Duration kTellPause = 200ms;

// A trial is of as much as this host's links carry in this time.
constexpr Duration kTrialLength = 250ms;
constexpr std::uint64_t kMostTrialBytes = 2 * kMiB;
constexpr Duration kTrialPause = 5s;
constexpr int kSlowStartTrips = 8;
// As long as the stalls and losses that came of a queue are held against a host.
constexpr Duration kExcusedFor = 15s;

}  // namespace

void Backlogs::Sample(Duration lateness, bool ailing) {
  const auto& links = context_.links.all();
  std::erase_if(queues_, [&](const auto& queue) {
    const auto link = links.find(queue.first);
    return link == links.end() || link->second->channel() == nullptr;
  });
  for (const auto& [peer, link] : links) {
    if (link->channel() != nullptr) Measure(queues_[peer], *link);
  }

  const Uptime now = context_.runtime.Now();
  common_ = {};
  for (auto& [peer, queue] : queues_) {
    const Duration drag = DragOf(queue, lateness);
    queue.blame = {};
    if (drag < kLeastDrag) {
      if (queue.wait.worst() < kLeastDrag) queue.lateness.reset();
      continue;
    }
    const Queue* quickest = nullptr;
    NodeName quickest_peer;
    for (const auto& [name, other] : queues_) {
      if (&other == &queue || 2 * other.bytes_per_s < queue.bytes_per_s) continue;
      if (quickest == nullptr || other.wait.worst() < quickest->wait.worst()) {
        quickest = &other;
        quickest_peer = name;
      }
    }
    if (quickest != nullptr && queue.lateness) {
      if (quickest->lateness) {
        common_ = std::max(common_, std::min(drag, DragOf(*quickest, lateness)));
        if (common_ >= kLeastDrag && trying_.empty()) trying_.Spawn(TryPeers(peer, quickest_peer));
      }
      if (!ailing && 4 * quickest->wait.recent() < drag) {
        // The quick one may only have won the larger share of a narrow way out.
        if (trying_.empty()) trying_.Spawn(TryPeers(quickest_peer, context_.self));
        if (now < peers_wider_until_) queue.blame = drag;
      }
    }
    if (queue.telling.empty()) queue.telling.Spawn(Tell(peer, queue));
  }
  if (common_ >= kLeastDrag && now >= peers_wider_until_) excused_until_ = now + kExcusedFor;
}

void Backlogs::Measure(Queue& queue, const replication::Link& link) const {
  const Uptime now = context_.runtime.Now();
  const Duration passed = now - std::exchange(queue.sampled, now);
  const std::uint64_t before = std::exchange(queue.carried_bytes, link.carried_bytes());
  if (before == 0 || before > queue.carried_bytes) return;
  // As if the bytes since then had been added to a window's worth at the old rate.
  queue.bytes_per_s = ((queue.bytes_per_s * ToSeconds(kRateWindow)) +
                       static_cast<double>(queue.carried_bytes - before)) /
                      ToSeconds(kRateWindow + passed);
  queue.wait.Add(now, link.Trip(now) - link.least_trip(), false);
}

Duration Backlogs::DragOf(const Queue& queue, Duration lateness) const {
  const Duration wait = queue.wait.Level(context_.runtime.Now()).value_or(0us);
  const double queued_bytes = queue.bytes_per_s * ToSeconds(wait);
  if (queued_bytes < kLeastQueuedBytes) return {};
  const Duration turns =
      Scale(lateness + queue.lateness.value_or(0us), kTurnsWaited + (queued_bytes / kBytesPerTurn));
  return Beyond(wait, TimeToCarry(queued_bytes) + turns);
}

Task<> Backlogs::Tell(NodeName peer, Queue& queue) {
  if (queue.blame > 0us) Rare<"host: it told a peer that the way to it was narrow">();
  // Not over the link, where it would wait in that very queue.
  const Result<AskDrag::Reply> reply =
      co_await context_.Call(peer, AskDrag{.busy = true, .backlog = queue.blame}, kWordLasts);
  if (reply) queue.lateness = reply->lateness;
  co_await io::Sleep(context_.runtime, kTellPause);
}

// Both ways, so that one hiccup excuses nothing. `other` may be this host.
Task<> Backlogs::TryPeers(NodeName one, NodeName other) {
  if (co_await TooNarrow(one, other) && co_await TooNarrow(other, one)) {
    peers_wider_until_ = {};
  } else {
    peers_wider_until_ = context_.runtime.Now() + (2 * kTrialPause);
    excused_until_ = {};
  }
  co_await io::Sleep(context_.runtime, kTrialPause);
}

Task<bool> Backlogs::TooNarrow(NodeName from, NodeName to) {
  double bytes = kLeastQueuedBytes;
  for (const auto& [peer, queue] : queues_) bytes += queue.bytes_per_s * ToSeconds(kTrialLength);
  const AskDrag ask{.trial_bytes = static_cast<std::uint64_t>(bytes), .trial_with = std::move(to)};
  const Result<AskDrag::Reply> reply = co_await context_.Call(from, ask, 2 * kWordLasts);
  co_return reply.has_value() && reply->drag >= kLeastDrag;
}

Task<Duration> Backlogs::TimeSending(NodeName peer, std::uint64_t bytes) {
  if (context_.directory.Find(peer) == nullptr) co_return 0us;
  const AskDrag ask{.padding = Bytes(std::string(std::min(bytes, kMostTrialBytes), '\0'))};
  const Uptime began = context_.runtime.Now();
  std::ignore = co_await context_.Call(peer, ask, kWordLasts);
  const auto link = context_.links.all().find(peer);
  if (link == context_.links.all().end() || link->second->channel() == nullptr) co_return 0us;
  co_return Beyond(context_.runtime.Now() - began,
                   TimeToCarry(static_cast<double>(ask.padding.size())) +
                       (kSlowStartTrips * link->second->least_trip()));
}

void Backlogs::OnBlamed(Duration wait) {
  if (wait <= 0us) return;
  blamed_ = std::min(wait, AskDrag::kLimit);
  blamed_until_ = context_.runtime.Now() + replication::kSilence - kTellPause;
}

Duration Backlogs::blamed() const { return context_.runtime.Now() < blamed_until_ ? blamed_ : 0us; }

}  // namespace neap::host
