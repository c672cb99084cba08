#include "host/routing/call_backs.h"

#include <algorithm>
#include <boost/unordered/unordered_flat_map.hpp>
#include <list>
#include <vector>

#include "base/rare.h"

namespace neap::host {

namespace {

// An answer that takes no longer is not worth asking the clocks for.
constexpr Duration kQuickAnswer = 5ms;
// Between two calls about the late writes.
constexpr Duration kReviewPause = 50ms;

// Null if no other machine can be heard.
std::shared_ptr<replication::Link> NearestClock(const replication::Links& links) {
  const auto trip = [](const auto& link) { return link->sample().answered - link->sample().asked; };
  std::shared_ptr<replication::Link> nearest;
  for (const auto& [peer, link] : links.all()) {
    if (link->channel() == nullptr || (nearest && trip(nearest) <= trip(link))) continue;
    if (!links.SharesOurClock(*link)) nearest = link;
  }
  return nearest;
}

}  // namespace

struct CallBacks::Call {
  Uptime made;
  Instant earliest{};    // It was surely made no sooner.
  bool excused = false;  // By the clocks, no write had been given up by then.
  bool over = false;
  std::vector<std::uint64_t> withdrawn;
  std::vector<StillWaiting::Ended> ended;
  Signal changed;
};

class CallBacks::Forwarder {
 public:
  Forwarder(CallBacks& all, replication::Commons& commons, rpc::Channel& channel)
      : all_(all), commons_(commons), key_(&channel), channel_(channel.weak_from_this()) {}
  Forwarder(const Forwarder&) = delete;
  Forwarder& operator=(const Forwarder&) = delete;
  ~Forwarder() {
    const auto listed = all_.forwarders_.find(key_);
    if (listed != all_.forwarders_.end() && listed->second.expired())
      all_.forwarders_.erase(listed);
  }

  // For good. Its next write gets another Forwarder.
  [[nodiscard]] bool failed() const { return failed_ || channel_.expired(); }
  void Allow(Duration patience) { patience_ = std::max(patience_, patience); }
  void Add(Unlogged& write) {
    writes_.emplace(write.tag_.request, &write);
    arrived_.push_back(write.tag_);
    if (!review_.pending()) review_.Set(kReviewPause, [this] { Review(); });
  }
  void Remove(const Unlogged& write) { writes_.erase(write.tag_.request); }
  void OnDeserted(std::uint64_t request) {
    if (const auto write = writes_.find(request); write != writes_.end()) {
      write->second->deserted_ = true;
    }
  }

  // One that has yet to be made.
  std::shared_ptr<Call> NextCall() {
    if (!next_) {
      next_ = std::make_shared<Call>();
      scope_.Spawn(Make());
    }
    return next_;
  }

 private:
  // This finds the ends that a forwarder does not tell of: those that are behind unread input,
  // and some before format 7.
  void Review() {
    for (const auto& [request, write] : writes_) {
      const bool late = write->call_->over && write->late_at_ <= all_.runtime_.Now();
      if (late && !write->deserted_) arrived_.push_back(write->tag_);
    }
    if (!arrived_.empty()) NextCall();
    if (!writes_.empty() && !failed()) review_.Set(kReviewPause, [this] { Review(); });
  }

  Task<> Make() {
    co_await io::Yield(all_.runtime_);
    const std::shared_ptr<Call> call = std::exchange(next_, nullptr);
    call->made = all_.runtime_.Now();
    if (const auto witness = NearestClock(commons_.links)) {
      call->earliest = std::min(all_.runtime_.WallTime(), witness->Clock(call->made).earliest);
    }
    made_.push_back(call);
    while (made_.front().expired()) made_.pop_front();
    if (!failed()) {
      Scope excusing;
      const std::weak_ptr<Call>& oldest = made_.front();
      excusing.Spawn(Excuse(*call, oldest.lock()->made, oldest.lock()->earliest));
      Task<Result<StillWaiting::Reply>> answer =
          channel_.lock()->Call(StillWaiting{std::exchange(arrived_, {})}, patience_);
      Result<StillWaiting::Reply> reply = co_await std::move(answer);
      if (reply) {
        call->withdrawn = std::move(reply->withdrawn);
        call->ended = std::move(reply->ended);
        for (const std::uint64_t request : reply->on_trust) call->ended.push_back({request});
        std::ranges::sort(call->withdrawn);
        std::ranges::sort(call->ended, {}, &StillWaiting::Ended::request);
        for (const std::uint64_t request : call->withdrawn) OnDeserted(request);
      } else {
        Rare<"host: a forwarder did not answer a call back">();
        failed_ = true;
      }
    }
    call->over = true;
    call->changed.NotifyAll();
  }

  // The times are those of the first call about any write that is still unlogged.
  Task<> Excuse(Call& call, Uptime made, Instant earliest) {
    io::Runtime& runtime = all_.runtime_;
    co_await io::Sleep(runtime, std::max(made + kQuickAnswer - runtime.Now(), 0us));
    const std::shared_ptr<replication::Link> witness = NearestClock(commons_.links);
    if (!witness) co_return;
    const replication::Beat beat = commons_.last_beat + 1;
    witness->Want(beat);
    while (witness->answered_beat() < beat) co_await witness->renewed().Wait();
    const Instant latest = std::max(runtime.WallTime(), witness->sample().clock.latest);
    if (latest >= earliest + kStandBy) co_return;
    Rare<"host: the clocks stood in for a slow forwarder's answer">();
    call.excused = true;
    call.changed.NotifyAll();
  }

  CallBacks& all_;
  replication::Commons& commons_;
  const rpc::Channel* key_;
  std::weak_ptr<rpc::Channel> channel_;
  Duration patience_{};
  bool failed_ = false;
  std::shared_ptr<Call> next_;
  std::list<std::weak_ptr<Call>> made_;  // Unlogged writes keep theirs alive.
  boost::unordered_flat_map<std::uint64_t, Unlogged*> writes_;  // By request.
  std::vector<WriteTag> arrived_;
  io::Timer review_{all_.runtime_};
  Scope scope_;
};

CallBacks::Unlogged::Unlogged(CallBacks& all, replication::Commons& commons, DbId db,
                              rpc::Channel& channel, Duration patience, WriteTag tag,
                              Uptime late_at)
    : all_(all),
      db_(db),
      tag_(tag),
      late_at_(late_at),
      forwarder_(all.forwarders_[&channel].lock()) {
  if (!forwarder_ || forwarder_->failed()) {
    forwarder_ = std::make_shared<Forwarder>(all, commons, channel);
    all.forwarders_[&channel] = forwarder_;
  }
  forwarder_->Allow(patience);
  forwarder_->Add(*this);
  call_ = forwarder_->NextCall();
  Counts& counts = all.unlogged_[db];
  const auto count = std::ranges::find(counts, forwarder_, &Counts::value_type::first);
  ++(count != counts.end() ? *count : counts.emplace_back(forwarder_, 0)).second;
}

CallBacks::Unlogged::~Unlogged() {
  forwarder_->Remove(*this);
  Counts& counts = all_.unlogged_.at(db_);
  const auto count = std::ranges::find(counts, forwarder_, &Counts::value_type::first);
  if (--count->second == 0) counts.erase(count);
  if (counts.empty()) all_.unlogged_.erase(db_);
}

bool CallBacks::Unlogged::refused() const {
  return forwarder_->failed() || std::ranges::binary_search(call_->withdrawn, tag_.request);
}

Look CallBacks::Unlogged::look() const {
  if (refused()) return {.ended = true, .late = true, .dated = false};
  const auto found =
      std::ranges::lower_bound(call_->ended, tag_.request, {}, &StillWaiting::Ended::request);
  if (found == call_->ended.end() || found->request != tag_.request) return {};
  return {.ended = true, .late = found->late, .dated = found->dated, .older = found->older};
}

void CallBacks::OnDeserted(const rpc::Channel& channel, Deserted deserted) {
  const auto listed = forwarders_.find(&channel);
  if (listed == forwarders_.end()) return;
  if (const auto forwarder = listed->second.lock()) forwarder->OnDeserted(deserted.request);
}

Task<> CallBacks::AwaitCalls(DbId db, const Unlogged* own, bool by_clocks) {
  std::vector<std::pair<std::shared_ptr<Forwarder>, std::shared_ptr<Call>>> calls;
  for (const auto& [forwarder, writes] : unlogged_.at(db)) {
    if (!forwarder->failed()) calls.emplace_back(forwarder, forwarder->NextCall());
  }
  for (const auto& [forwarder, call] : calls) {
    while (!call->over && !(by_clocks && call->excused)) co_await call->changed.Wait();
  }
  while (own != nullptr && !own->call_->over) co_await own->call_->changed.Wait();
}

}  // namespace neap::host
