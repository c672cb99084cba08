#include "host/call_backs.h"

#include <algorithm>
#include <vector>

#include "base/rare.h"

namespace neap::host {

class CallBacks::Forwarder {
 public:
  struct Call {
    bool over = false;
    Signal ended;
  };

  Forwarder(CallBacks& all, rpc::Channel& channel)
      : all_(all), key_(&channel), channel_(channel.weak_from_this()) {}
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
  void Announce(WriteTag tag) { arrived_.push_back(tag); }

  // One that has yet to be made.
  std::shared_ptr<Call> NextCall() {
    if (!next_) {
      next_ = std::make_shared<Call>();
      scope_.Spawn(Make());
    }
    return next_;
  }

 private:
  Task<> Make() {
    co_await io::Yield(all_.runtime_);
    const std::shared_ptr<Call> call = std::exchange(next_, nullptr);
    if (!failed()) {
      Task<Result<rpc::Done>> answer =
          channel_.lock()->Call(StillWaiting{std::exchange(arrived_, {})}, patience_);
      if (!co_await std::move(answer)) {
        Rare<"host: a forwarder did not answer a call back">();
        failed_ = true;
      }
    }
    call->over = true;
    call->ended.NotifyAll();
  }

  CallBacks& all_;
  const rpc::Channel* key_;
  std::weak_ptr<rpc::Channel> channel_;
  Duration patience_{};
  bool failed_ = false;
  std::shared_ptr<Call> next_;
  std::vector<WriteTag> arrived_;
  Scope scope_;
};

CallBacks::Unlogged::Unlogged(CallBacks& all, DbId db, rpc::Channel& channel, Duration patience,
                              WriteTag tag)
    : all_(all), db_(db), forwarder_(all.forwarders_[&channel].lock()) {
  if (!forwarder_ || forwarder_->failed()) {
    forwarder_ = std::make_shared<Forwarder>(all, channel);
    all.forwarders_[&channel] = forwarder_;
  }
  forwarder_->Allow(patience);
  if (tag.request != 0) forwarder_->Announce(tag);
  Counts& counts = all.unlogged_[db];
  const auto count = std::ranges::find(counts, forwarder_, &Counts::value_type::first);
  ++(count != counts.end() ? *count : counts.emplace_back(forwarder_, 0)).second;
}

CallBacks::Unlogged::~Unlogged() {
  Counts& counts = all_.unlogged_.at(db_);
  const auto count = std::ranges::find(counts, forwarder_, &Counts::value_type::first);
  if (--count->second == 0) counts.erase(count);
  if (counts.empty()) all_.unlogged_.erase(db_);
}

bool CallBacks::Unlogged::refused() const { return forwarder_->failed(); }

Task<> CallBacks::Await(DbId db) {
  std::vector<std::pair<std::shared_ptr<Forwarder>, std::shared_ptr<Forwarder::Call>>> calls;
  for (const auto& [forwarder, writes] : unlogged_.at(db)) {
    if (!forwarder->failed()) calls.emplace_back(forwarder, forwarder->NextCall());
  }
  for (const auto& [forwarder, call] : calls) {
    while (!call->over) co_await call->ended.Wait();
  }
}

}  // namespace neap::host
