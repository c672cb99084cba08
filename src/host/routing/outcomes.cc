#include "host/routing/outcomes.h"

#include "host/routing/looks.h"
#include "io/patience.h"
#include "redis/attendance.h"
#include "replication/timing.h"

namespace neap::host {

OutcomeFinder::Sent::Sent(OutcomeFinder& finder, rpc::Channel& channel, redis::Caller* caller,
                          Uptime waiting_since)
    : finder_(finder),
      channel_(channel),
      caller_(caller),
      waiting_since_(waiting_since),
      left_(finder.replicas_.context().runtime.Now()),
      tag_{NumberRequest(finder.replicas_.context().runtime)} {
  finder.sent_.emplace(tag_.request, this);
  if (caller != nullptr) caller->WatchEnd(*this);
}

OutcomeFinder::Sent::~Sent() { finder_.sent_.erase(tag_.request); }

void OutcomeFinder::Sent::OnCalledBack(WriteTag tag, bool clocks_heard,
                                       StillWaiting::Reply& reply) {
  replication::Context& context = finder_.replicas_.context();
  const Uptime now = context.runtime.Now();
  const bool again = called_back();
  tag_ = tag;
  stand_by_until_ = now + replication::AtMost(kStandBy);
  if (caller_ == nullptr) return;
  NoteStandstill(context, *caller_);
  if (again) {
    if (caller_->ended() && !taken_for_present_) reply.withdrawn.push_back(tag.request);
    return;
  }
  const bool judges = context.runtime.format() >= Format::kV7;  // The primary surely can.
  const bool late = ended_ && caller_->late();
  const bool dated = !late || (clocks_heard && IsDated(context, *caller_));
  // One that can't would refuse every bulk load. So it runs, unless its host has stood still.
  if (!judges && !dated) std::ignore = caller_->Dismiss();
  taken_for_present_ = !judges && late;
  // Newer writes pass a large one on its way, and an end that is behind unread input doesn't show.
  if (!caller_->CheckPresent() ||
      (!ended_ && caller_->backlogged() && now - left_ >= replication::kLease)) {
    withdrawn_ = true;
    reply.withdrawn.push_back(tag.request);
  } else if (ended_ && judges) {
    reply.ended.push_back({tag.request, late, dated,
                           std::max(waiting_since_ - caller_->waiting_since(), Duration::zero())});
  } else if (ended_ && caller_->blocking()) {
    OnClientsEnd();
  } else if (ended_ && !late && context.runtime.format() >= Format::kV6) {
    reply.on_trust.push_back(tag.request);
  }
}

// Every end comes here, whichever side has closed.
void OutcomeFinder::Sent::OnClientsEnd() {
  replication::Context& context = finder_.replicas_.context();
  if (!called_back()) {
    ended_ = true;
    // So that the first call back has no answer to wait for.
    if (caller_->CheckPresent()) AskClocks(context.commons);
    return;
  }
  // The primary knows already, and one of version 0.6 would take the news for a second end.
  if (context.runtime.format() < Format::kV6 || (ended_ && !caller_->blocking())) return;
  NoteStandstill(context, *caller_);
  withdrawn_ = withdrawn_ || caller_->blocking();
  channel_.Send(Deserted{tag_.request});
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
  Uptime limit = Uptime::min();
  for (const WriteTag& tag : call.arrived) {
    const auto found = sent_.find(tag.request);
    if (found == sent_.end()) continue;
    Sent& sent = *found->second;
    if (sent.called_back() || sent.caller_ == nullptr || !sent.caller_->ended()) continue;
    sent.ended_ = true;
    if (!sent.caller_->CheckPresent()) continue;
    left = std::max(left, sent.left_);
    limit = std::max({limit, YoungUntil(*sent.caller_), sent.left_ + redis::kLeastStall});
  }
  const bool heard = limit > Uptime::min() && co_await AwaitClocks(context.commons, left, limit);

  for (const WriteTag& tag : call.arrived) {
    if (const auto sent = sent_.find(tag.request); sent != sent_.end()) {
      sent->second->OnCalledBack(tag, heard, reply);
    } else {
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
  std::optional<replication::WriteResult> kept;
  bool complete = false;
  const auto look = [&](engine::Transaction& /*transaction*/) -> Task<Result<>> {
    complete = store.results().CompleteAfter(tag.after);
    if (const auto* const found = store.results().Find(tag.request, tag.after)) {
      kept = found->result;
    } else if (!complete) {
      kept = replication::KeptResults::FindLogged(store.history(), tag.request, tag.after);
    }
    if (kept && kept->index > store.history().committed()) {
      co_return Fail(ErrorKind::kUnavailable, "the write has yet to commit");
    }
    co_return {};
  };
  NEAP_CO_LET(const replication::Served served, co_await primary->Serve({}, look));
  primary = replicas_.PrimaryOf(db);
  if (served != replication::Served::kDone || primary == nullptr) co_return moved;
  if (!kept) co_return Outcome{complete ? kNotDone : kUnknown};
  if (kept->reply.empty()) co_return Outcome{};
  co_return Outcome{kDone, kept->reply};
}

}  // namespace neap::host
