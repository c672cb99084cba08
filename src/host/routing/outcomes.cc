#include "host/routing/outcomes.h"

#include "host/routing/looks.h"
#include "io/patience.h"
#include "replication/timing.h"

namespace neap::host {
namespace {

// Version 0.5 sends it before a write that may be slow.
struct WatchWrites {
  static constexpr rpc::Type kType = 112;

  DbId db{};
  std::uint64_t request = 0;
};

// Never zero.
std::uint64_t NumberRequest(io::Runtime& runtime) { return runtime.random().Next() | 1; }

}  // namespace

void KeepingFence::OnLogging() {
  if (tag_.request == 0 && (from_worker() || (work_ != nullptr && work_->may_hold_job()))) {
    tag_.request = NumberRequest(replicas_.context().runtime);
  }
  if (tag_.request == 0) return;
  replication::Store& store = replicas_.Find(place_.db())->store();
  tag_.after = store.history().committed();
  replication::WriteResult result{tag_.request};
  if (result_.size() - start_ <= replication::KeptResults::kMostReplyBytes) {
    result.reply = Bytes(result_.substr(start_));
  }
  store.results().Expect(std::move(result));
}

OutcomeFinder::Sent::Sent(OutcomeFinder& finder, rpc::Channel& channel, redis::Caller* caller)
    : finder_(finder),
      channel_(channel),
      caller_(caller),
      left_(finder.replicas_.context().runtime.Now()),
      tag_{NumberRequest(finder.replicas_.context().runtime)} {
  finder.sent_.emplace(tag_.request, this);
  if (caller != nullptr) caller->WatchEnd(*this);
}

OutcomeFinder::Sent::~Sent() { finder_.sent_.erase(tag_.request); }

bool OutcomeFinder::Sent::OnCalledBack(WriteTag tag) {
  const Uptime now = finder_.replicas_.context().runtime.Now();
  tag_ = tag;
  const bool again =
      std::exchange(stand_by_until_, now + replication::AtMost(kStandBy)) != Uptime{};
  if (caller_ == nullptr) return false;
  NoteStandstill(finder_.replicas_.context(), *caller_);
  if (again) return caller_->MayHaveGone();
  if (caller_->blocking() && caller_->ended()) OnClientsEnd();
  // Newer writes pass a large one on its way, and an end that is behind unread input doesn't show.
  const bool gone =
      !caller_->CheckPresent() || (caller_->backlogged() && now - left_ >= replication::kLease);
  withdrawn_ = withdrawn_ || gone;
  return gone;
}

// A blocked client's try may stay at its primary, so there any end counts.
void OutcomeFinder::Sent::OnClientsEnd() {
  replication::Context& context = finder_.replicas_.context();
  // So that the first call back has no answer to wait for.
  if (stand_by_until_ == Uptime{}) {
    if (context.runtime.Now() < YoungUntil(*caller_)) AskClocks(context.commons);
    return;
  }
  if (context.runtime.format() < Format::kV6) return;
  NoteStandstill(context, *caller_);
  withdrawn_ = withdrawn_ || caller_->blocking();
  if (caller_->blocking() || caller_->MayHaveGone()) channel_.Send(Deserted{tag_.request});
}

void OutcomeFinder::Serve(rpc::Handlers& handlers) {
  replicas_.context().links.handlers().On<StillWaiting>(
      [this](rpc::Channel& /*channel*/, StillWaiting call) { return Answer(std::move(call)); });
  handlers.On<Deserted>([this](rpc::Channel& channel, Deserted deserted) {
    call_backs_.OnDeserted(channel, deserted);
  });
  handlers.On<WatchWrites>([](rpc::Channel& /*channel*/, WatchWrites /*watch*/) {});
  handlers.On<FindOutcome>(
      [this](rpc::Channel& /*channel*/, FindOutcome find) { return FindHere(find.db, find.tag); });
}

Task<Result<StillWaiting::Reply>> OutcomeFinder::Answer(StillWaiting call) {
  replication::Context& context = replicas_.context();
  StillWaiting::Reply reply;
  // Of the writes that have just arrived, and whose clients have ended.
  Uptime left = Uptime::min();
  Uptime young_until = Uptime::min();
  for (const WriteTag& tag : call.arrived) {
    const auto found = sent_.find(tag.request);
    if (found == sent_.end()) continue;
    const Sent& sent = *found->second;
    if (sent.stand_by_until_ != Uptime{} || sent.caller_ == nullptr) continue;
    if (!sent.caller_->ended()) continue;
    if (context.runtime.format() >= Format::kV6 && IsOnTrust(*sent.caller_)) {
      reply.on_trust.push_back(tag.request);
    }
    left = std::max(left, sent.left_);
    young_until = std::max(young_until, YoungUntil(*sent.caller_));
  }
  if (young_until > context.runtime.Now()) co_await AwaitClocks(context.commons, left, young_until);

  for (const WriteTag& tag : call.arrived) {
    const auto sent = sent_.find(tag.request);
    if (sent == sent_.end() || sent->second->OnCalledBack(tag)) {
      reply.withdrawn.push_back(tag.request);
    }
  }
  co_return reply;
}

Task<Outcome> OutcomeFinder::Ask(NodeName host, DbId db, WriteTag tag) {
  replication::Context& context = replicas_.context();
  for (io::Patience patience(context.runtime, 10ms, replication::kTick);;
       co_await patience.Pause()) {
    const Result<Outcome> outcome =
        co_await (replicas_.IsHere(host, db)
                      ? FindHere(db, tag)
                      : context.links.Call(host, FindOutcome{db, tag}, replication::kRequestLimit));
    if (outcome) co_return *outcome;
  }
}

Task<Result<Outcome>> OutcomeFinder::FindHere(DbId db, WriteTag tag) {
  using enum Outcome::Kind;
  // If only the link broke, the write may still be here. After this it can't be logged.
  if (call_backs_.Needed(db)) co_await call_backs_.AwaitAnswers(db);
  const Failure moved = Fail(ErrorKind::kUnavailable, "it is not the primary");
  replication::Primary* primary = replicas_.PrimaryOf(db);
  if (primary == nullptr) co_return moved;
  // As a read, so that its log is the one that counts, and all that it inherited has committed.
  const replication::Store& store = replicas_.Find(db)->store();
  std::optional<replication::KeptResults::Kept> kept;
  bool complete = false;
  const auto look = [&](engine::Transaction& /*transaction*/) -> Task<Result<>> {
    complete = store.results().CompleteAfter(tag.after);
    if (const auto* const found = store.results().Find(tag.request, tag.after)) kept = *found;
    if (kept && kept->result.index > store.history().committed()) {
      co_return Fail(ErrorKind::kUnavailable, "the write has yet to commit");
    }
    co_return {};
  };
  NEAP_CO_LET(const replication::Served served, co_await primary->Serve({}, look));
  primary = replicas_.PrimaryOf(db);
  if (served != replication::Served::kDone || primary == nullptr) co_return moved;
  if (!kept) co_return Outcome{complete ? kNotDone : kUnknown};
  if (kept->result.reply.empty()) co_return Outcome{};
  co_return Outcome{kDone, kept->result.reply};
}

}  // namespace neap::host
