#include "replication/arrears.h"

#include "replication/timing.h"

namespace neap::replication {
namespace {

// No distance explains this much. Smaller delays are for hosts to judge: see host/health/gait.h.
constexpr Duration kLate = kSilence;
// Longer than a hiccup, and soon enough for the write that waits to succeed.
constexpr Duration kLong = 3s;
static_assert(kLong < kRequestLimit);

}  // namespace

void Arrears::Note(Uptime now, LogIndex held, LogIndex ahead) {
  if (debt_ && held >= debt_->index) {
    if (Overdue(now) == Duration::zero()) {
      late_for_ = {};
      late_until_ = {};
    }
    Suspend(now);
  }
  if (debt_ || ahead <= timed_) return;
  timed_ = ahead;
  debt_ = {ahead, now};
  if (held >= ahead) Note(now, held, ahead);
}

void Arrears::Suspend(Uptime now) {
  // By then the next debt is overdue too, if there is one.
  if (Overdue(now) > Duration::zero()) late_until_ = now + (2 * kLate);
  late_for_ += Overdue(now);
  debt_.reset();
}

Duration Arrears::Overdue(Uptime now) const {
  return debt_ && now - debt_->since >= kLate ? now - debt_->since : Duration::zero();
}

bool Arrears::Late(Uptime now) const {
  return now < late_until_ || Overdue(now) > Duration::zero();
}

bool Arrears::LateForLong(Uptime now) const {
  return Late(now) && late_for_ + Overdue(now) >= kLong;
}

}  // namespace neap::replication
