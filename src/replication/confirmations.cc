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

void Confirmations::Ask(Beat mark, std::function<void(bool)> told) {
  Ask(mark);
  if (Answered(mark)) return told(Confirmed(mark));
  askers_.push_back({mark, context_.runtime.Now() + kConfirmPatience, std::move(told)});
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
    void_ = std::max(void_, confirmer.unaware_beat());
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
    TellFirst(Confirmed(askers_.front().mark));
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
