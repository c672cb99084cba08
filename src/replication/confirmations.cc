#include "replication/confirmations.h"

#include <algorithm>

#include "base/check.h"
#include "replication/timing.h"

namespace neap::replication {

Confirmations::Confirmations(Context& context, const Followers& followers)
    : context_(context),
      followers_(followers),
      void_(++context.commons.last_beat),
      impatience_(context.runtime),
      next_poll_(context.runtime) {}

Confirmations::~Confirmations() {
  while (!askers_.empty()) TellFirst(false);
}

std::optional<Beat> Confirmations::Mark() const {
  if (context_.reads_by_lease && followers_.Leased(context_.runtime.Now()) &&
      context_.links.HearsAnotherClock()) {
    return std::nullopt;
  }
  return context_.commons.last_beat + 1;
}

void Confirmations::Ask(Beat mark) {
  if (mark <= wanted_) return;
  wanted_ = mark;
  Review();
}

Confirmations::Votes Confirmations::Poll(Beat mark, const clock::Premise& premise) const {
  if (premise.until == Instant::max()) return {};
  const clock::Moment now = ReadClocks(context_.runtime);
  const Witnesses others = followers_.OtherClocks(now.uptime);
  if (others.links().empty()) {
    return {.lacking = 1,
            .link_awaited =
                !Answered(mark) || !followers_.Present() || context_.links.ExpectsAnotherClock()};
  }
  const Arbiter& arbiter = context_.commons.arbiter;
  Votes votes{.lacking = 2};
  const Instant came = premise.came.wall;
  if (arbiter.CorrectOwn({came, came}).latest <= premise.until) --votes.lacking;
  for (Link* const link : others.links()) {
    clock::Sample sample = link->sample();
    sample.clock = arbiter.Correct(*link, sample.clock);
    if (const bool fresh = link->answered_beat() >= mark; !fresh) {
      votes.undecided.push_back(link);
    } else if (BearsOut(sample, premise, now)) {
      --votes.lacking;
    }
  }
  return votes;
}

bool Confirmations::BorneOut(Beat mark, const clock::Premise& premise) const {
  return Poll(mark, premise).lacking <= 0;
}

Task<bool> Confirmations::AskClocks(Beat mark, clock::Premise premise) {
  while (true) {
    const Votes votes = Poll(mark, premise);
    if (votes.lacking <= 0) co_return true;
    for (Link* const link : votes.undecided) link->Want(mark);
    if (!votes.link_awaited && votes.lacking > std::ssize(votes.undecided)) co_return false;
    ListenToClocks();
    co_await clock_heard_.Wait();
  }
}

void Confirmations::ListenToClocks() {
  const Witnesses others = followers_.OtherClocks(context_.runtime.Now());
  while (clock_listeners_.size() < others.links().size()) {
    clock_listeners_.emplace_back(clock_heard_);
  }
  auto listener = clock_listeners_.begin();
  for (Link* const link : others.links()) {
    listener->unlink();
    link->Listen(*listener++);
  }
  // A link may come up or go down instead.
  if (!next_poll_.pending()) next_poll_.Set(kLeasePause, [this] { clock_heard_.NotifyAll(); });
}

void Confirmations::Ask(Beat mark, Instant right_until, std::function<void(bool)> told) {
  const clock::Premise premise{ReadClocks(context_.runtime), right_until};
  Ask(mark);
  if (Answered(mark)) return told(Confirmed(mark, premise));
  askers_.push_back({mark, premise, premise.came.uptime + kConfirmPatience, std::move(told)});
  if (!impatience_.pending()) impatience_.Set(kConfirmPatience, [this] { TellOverdue(); });
}

// A follower says on its link when it stops following, ahead of its next answer. So if it is
// attached now, it was in this epoch when it answered, or has said that it is since then.
void Confirmations::Review() {
  unlink();
  if (!awaited() || !followers_.Present()) return;
  Beat answered = wanted_;
  Link* slowest = nullptr;
  for (const Follower& follower : followers_) {
    if (!follower.required) continue;
    Link& link = *follower.shared_link();
    link.Want(wanted_);
    if (link.answered_beat() >= answered) continue;
    answered = link.answered_beat();
    slowest = &link;
  }
  NEAP_CHECK(answered <= context_.commons.last_beat);
  if (slowest != nullptr) slowest->Listen(*this);
  if (Answered(answered)) return;
  answered_ = answered;
  advanced_.NotifyAll();
  clock_heard_.NotifyAll();
  while (!askers_.empty() && Answered(askers_.front().mark)) {
    TellFirst(Confirmed(askers_.front().mark, askers_.front().premise));
  }
}

void Confirmations::TellFirst(bool confirmed) {
  const auto told = std::move(askers_.front().told);
  askers_.pop_front();
  told(confirmed);
}

void Confirmations::TellOverdue() {
  const Uptime now = context_.runtime.Now();
  while (!askers_.empty() && askers_.front().deadline <= now) TellFirst(false);
  if (!askers_.empty()) impatience_.Set(askers_.front().deadline - now, [this] { TellOverdue(); });
}

}  // namespace neap::replication
