#include "replication/follower.h"

#include <algorithm>

#include "base/rare.h"
#include "io/patience.h"
#include "replication/timing.h"

namespace neap::replication {
namespace {

// Heartbeats and other tenants' entries queue behind whatever has been handed to the link.
constexpr std::size_t kAppendBytes = 256 * kKiB;
constexpr std::size_t kLinkBytes = kMiB;
constexpr Duration kLinkFullPause = 1ms;
constexpr Duration kArrearsPause = 250ms;

// A snapshot goes over a connection that may have died unnoticed while idle, and the database may
// be down meanwhile. So it gets little time at first, and more if it is large or has timed out.
constexpr double kRestoreBytesPerSecond = 10 * kMiB;
constexpr Duration kLongestRestore = 1min;
// The wait ends sooner if the link fails, or the follower is evicted.
constexpr Duration kStockLimit = 1h;

}  // namespace

Follower::Follower(Context& context, const Store& store, Leader& leader, NodeName name)
    : context_(context),
      store_(store),
      leader_(leader),
      name_(std::move(name)),
      link_(context.links.To(name_, store.id())),
      since_(context.runtime.Now()),
      resume_(context.runtime),
      reminder_(context.runtime) {
  link_->Watch(*this);
  scope_.Spawn(Run());
}

bool Follower::failing() const {
  if (sound()) return false;
  // An idle database can afford to see whether it comes back, and so keep a witness.
  if (link_->gone() && leader_.Awaited()) return true;
  const Uptime now = context_.runtime.Now();
  if (link_->channel() == nullptr && now - link_->down_since() >= kSilence) return true;
  return now - since_ >= kCatchUp;
}

Duration Follower::KeptUpFor() const {
  return caught_up_ ? context_.runtime.Now() - *caught_up_ : Duration::zero();
}

void Follower::CompareWith(LogIndex ahead) {
  if (!attached_) return;
  arrears_.Note(context_.runtime.Now(), held(), ahead);
  WatchArrears();
}

// Once writes wait for it, there are no more acknowledgements to prompt a look.
void Follower::WatchArrears() {
  if (!arrears_.owing() || reminder_.pending()) return;
  reminder_.Set(kArrearsPause, [this] {
    WatchArrears();
    if (!late()) return;
    if (caught_up_) caught_up_ = context_.runtime.Now();
    leader_.OnFollowerChanged();
  });
}

Task<> Follower::Run() {
  while (true) {
    io::Patience patience(context_.runtime, 10ms, 500ms);
    while (!attached_) {
      for (FollowShard(); link_->channel() == nullptr; FollowShard()) co_await changed_.Wait();
      if (!co_await Attach()) co_await patience.Pause();
    }
    while (attached_) co_await changed_.Wait();
  }
}

// Only while it is not attached, so what another shard has answered never counts for it.
void Follower::FollowShard() {
  NEAP_CHECK(!attached_);
  std::shared_ptr<Link> link = context_.links.To(name_, store_.id());
  if (link == link_) return;
  Rare<"replication: a follower turned out to be on another shard">();
  Watcher::unlink();
  link_ = std::move(link);
  link_->Watch(*this);
  leader_.OnFollowerChanged();
}

Task<Result<>> Follower::Attach() {
  const History& history = store_.history();
  Result<Attached> answer = co_await link_->channel()->Call(
      replication::Attach{store_.record(), history.last().index}, kCatchUp);
  if (!answer && answer.error().kind == ErrorKind::kSystem) {
    since_ = std::min(since_, context_.runtime.Now() - kCatchUp);  // There is nothing to wait for.
    leader_.OnFollowerChanged();
  }
  NEAP_CO_LET(Attached reply, std::move(answer));
  folder_ = reply.folder;
  if (reply.deposed_by) {
    leader_.OnRecordHeard(std::move(*reply.deposed_by));
    co_return Fail(ErrorKind::kUnavailable, "deposed");
  }
  const std::optional<LogIndex> match = history.Match(reply.outline);
  // Files travel in the background, but a long log would hold up every tenant of both hosts.
  if (match.value_or(0) <= history.base() && !leader_.Lighten()) {
    co_return Fail(ErrorKind::kUnavailable, "flushing");
  }
  if (!match) co_return co_await SendSnapshot();
  sent_ = *match;
  Update(true, {});
  Send();
  co_return {};
}

Task<Result<>> Follower::SendSnapshot() {
  Rare<"replication: a replica caught up by files">();
  ++context_.counters.snapshots_sent;
  const History& history = store_.history();
  const Duration limit =
      restore_patience_ + Scale(1s, history.memory_bytes() / kRestoreBytesPerSecond);
  const Result<rpc::Done> restored =
      co_await context_.Call(name_, Restore{store_.record(), history.ToSnapshot()}, limit);
  const bool unanswered = !restored && restored.error().kind == ErrorKind::kUnknown;
  restore_patience_ = unanswered ? std::min(2 * restore_patience_, kLongestRestore) : kSilence;
  NEAP_CO_TRY(restored);
  co_return {};
}

void Follower::Send(std::vector<FileId> lost) {
  rpc::Channel* const to = channel();
  if (to == nullptr) return;
  const History& history = store_.history();
  if (sent_ < history.base()) {
    Rare<"replication: a follower fell behind a flush">();
    return Update(false, {});
  }
  do {
    if (to->unsent_bytes() > kLinkBytes) return resume_.Set(kLinkFullPause, [this] { Send(); });
    Append append{store_.id(), sent_, history.committed(),
                  history.After(sent_, kAppendBytes, store_.persisted()), std::exchange(lost, {})};
    if (!append.entries.empty()) {
      append.results = store_.results().Between(sent_, sent_ + append.entries.size());
    }
    sent_ += append.entries.size();
    append.lines = lines_.Take(/*log_sent=*/sent_ == history.last().index);
    to->Send(append);
  } while (sent_ < store_.persisted());
}

// Unless this turn's entries take them along.
void Follower::SendLinesSoon() {
  if (lines_due_.pending()) return;
  lines_due_.Set(Duration::zero(), [this] {
    if (!lines_.empty()) Send();
  });
}

void Follower::OnAck(const Ack& ack) {
  if (!attached_) return;
  Update(true, ack);
  leader_.OnAck();
}

void Follower::OnDetach() {
  if (attached_) Update(false, {});
}

void Follower::OnLinkChanged() {
  if (link_->channel() == nullptr) OnDetach();
  changed_.NotifyAll();
  leader_.OnFollowerChanged();
}

void Follower::Update(bool attached, const Ack& ack) {
  const bool was_sound = sound();
  const bool was_attached = std::exchange(attached_, attached);
  ack_ = ack;
  if (sound() != was_sound) since_ = context_.runtime.Now();
  if (!attached) caught_up_.reset();
  if (!attached) lines_.Stop();
  if (sound() && !caught_up_) caught_up_ = since_;
  if (sound() == was_sound && attached == was_attached) return;
  changed_.NotifyAll();
  leader_.OnFollowerChanged();
}

Task<Result<Stocked>> Follower::Supply(Stock stock) const {
  const Duration limit = stock.within + kStockLimit;
  return channel()->Call(stock, limit);
}

void Follower::Expel() {
  Rare<"replication: a follower could not store a file">();
  Update(false, {});
  since_ = context_.runtime.Now() - kCatchUp;
  expelled_ = true;
}

bool Follower::short_of_space() const {
  return condition().disk_low && (required || (expelled_ && link_->channel() != nullptr));
}

}  // namespace neap::replication
