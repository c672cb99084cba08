#include "replication/request_time.h"

namespace neap::replication {

// A second try goes by the readings that refuted the first, so those can bear it out at once.
std::optional<Beat> RequestTime::Begin() {
  if (tries_++ % 2 == 0) {
    mark_ = confirmations_.Mark();
    if (mark_) confirmations_.Ask(*mark_);
    premise_.came = ReadClocks(runtime_);
  }
  premise_.until = Instant::max();
  postdated_.reset();
  refuted_ = false;
  return mark_;
}

void RequestTime::Assume(Instant right_until) {
  premise_.until = right_until;
  postdated_.reset();
  postdated_ = Postdated();
}

std::optional<Instant> RequestTime::Postdated() const {
  if (journal_.Lag() <= clock::kTolerance) return postdated_;
  const Instant now = journal_.KeyNow();
  const Instant assumed = now + journal_.Lag();
  if (premise_.until > assumed + clock::kLeeway) return postdated_;
  return std::max(postdated_.value_or(assumed), assumed);
}

bool RequestTime::BorneOut() {
  if (!mark_ || came_by_ <= premise_.until) return true;
  if (refuted_ || !confirmations_.BorneOut(*mark_, premise_)) return false;
  came_by_ = premise_.until;
  return true;
}

Task<bool> RequestTime::AskClocks() {
  if (!mark_) co_return true;
  if (refuted_) co_return false;
  request_.begun = false;  // If it runs out of time here, that is not by its own work.
  refuted_ = !co_await confirmations_.AskClocks(*mark_, premise_);
  request_.begun = !refuted_;
  if (!refuted_) came_by_ = premise_.until;
  co_return !refuted_;
}

}  // namespace neap::replication
