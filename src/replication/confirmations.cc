#include "replication/confirmations.h"

#include <algorithm>

#include "base/check.h"
#include "replication/timing.h"

namespace neap::replication {

Confirmations::Confirmations(Context& context, const Followers& followers)
    : context_(context),
      followers_(followers),
      void_(++context.commons.last_beat),
      impatience_(context.runtime) {}

Confirmations::~Confirmations() {
  while (!askers_.empty()) TellFirst(false);
}

std::optional<Beat> Confirmations::Mark() const {
  if (context_.reads_by_lease && followers_.Leased(context_.runtime.Now())) return std::nullopt;
  return context_.commons.last_beat + 1;
}

void Confirmations::Ask(Beat mark) {
  if (mark <= wanted_) return;
  wanted_ = mark;
  Review();
}

Confirmations::Votes Confirmations::Poll(Beat mark, const clock::Premise& premise,
                                         bool patient) const {
  if (premise.until == Instant::max() || followers_.by_own_clock()) return {};
  const clock::Moment now = ReadClocks(context_.runtime);
  const Witnesses others = followers_.OtherClocks(now.uptime);
  Votes votes{.lacking = others.links().empty() ? 1 : 2};
  if (premise.came.wall <= premise.until) --votes.lacking;
  for (Link* const link : others.links()) {
    std::optional<clock::Evidence> evidence;
    if (link->answered_beat() >= mark) evidence = Weigh(premise, link->sample(), now);
    if (evidence == clock::Evidence::kFor) --votes.lacking;
    if (!evidence || (patient && evidence == clock::Evidence::kVague))
      votes.undecided.push_back(link);
  }
  return votes;
}

bool Confirmations::BorneOut(Beat mark, const clock::Premise& premise) const {
  return Poll(mark, premise, /*patient=*/false).lacking <= 0;
}

Task<bool> Confirmations::AskClocks(Beat mark, clock::Premise premise, bool patient) {
  const Uptime deadline = context_.runtime.Now() + kClockPatience;
  for (Duration pause = kBeatGap;; pause = std::min(2 * pause, kLeasePause)) {
    const Votes votes = Poll(mark, premise, patient);
    if (votes.lacking <= 0) co_return true;
    if (votes.lacking > std::ssize(votes.undecided) || context_.runtime.Now() >= deadline) {
      co_return false;
    }
    for (Link* const link : votes.undecided) link->Resample();
    co_await io::Sleep(context_.runtime, pause);
  }
}

void Confirmations::Ask(Beat mark, Instant right_until, std::function<void(bool)> told) {
  const clock::Premise premise{ReadClocks(context_.runtime), right_until};
  Ask(mark);
  if (Answered(mark)) return told(Confirmed(mark, premise));
  askers_.push_back({mark, premise, premise.came.uptime + kConfirmPatience, std::move(told)});
  if (!impatience_.pending()) impatience_.Set(kConfirmPatience, [this] { TellOverdue(); });
}

// A backup says on its link when it stops following, ahead of its next answer. So if it is attached
// now, it was in this epoch when it answered, or has said that it is since then.
void Confirmations::Review() {
  unlink();
  if (!awaited() || !followers_.Present()) return;
  Beat answered = wanted_;
  Confirmer* slowest = nullptr;
  const auto need = [&](Confirmer& confirmer) {
    confirmer.Want(wanted_);
    if (confirmer.answered_beat() >= answered) return;
    answered = confirmer.answered_beat();
    slowest = &confirmer;
  };
  for (const Follower& follower : followers_) {
    if (follower.required) need(*follower.shared_link());
  }
  if (followers_.Alone()) need(context_.commons.catalog_confirmer);
  NEAP_CHECK(answered <= context_.commons.last_beat);
  if (slowest != nullptr) slowest->Listen(*this);
  if (Answered(answered)) return;
  answered_ = answered;
  advanced_.NotifyAll();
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
