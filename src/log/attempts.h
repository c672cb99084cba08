// log/attempts.h: lets callers share work that is tried again until it succeeds.
#pragma once

#include <cstdint>

#include "base/result.h"
#include "base/task.h"

namespace neap::log {

class Attempts {
 public:
  // The work takes in all that has been asked of it so far.
  void Begin() { ++begun_; }
  void End(Result<> outcome) {
    outcome_ = std::move(outcome);
    cured_ = false;
    if (outcome_) succeeded_ = begun_;
    ended_.NotifyAll();
  }

  // Until work that begins after this call has succeeded, or any attempt fails.
  Task<Result<>> AwaitNext() { return Await(begun_ + 1); }
  // Likewise for the work that has begun.
  Task<Result<>> AwaitCurrent() { return Await(begun_); }
  // Of the latest attempt.
  [[nodiscard]] const Result<>& outcome() const { return outcome_; }
  // The same, unless its cause has been cured since. The next attempt may take long to show that.
  [[nodiscard]] Result<> trouble() const { return cured_ ? Result<>() : outcome_; }
  // No attempt needs a file any more that has vanished.
  void OnMended() { cured_ = !outcome_ && outcome_.error().kind == ErrorKind::kNotFound; }

 private:
  Task<Result<>> Await(std::uint64_t number) {
    while (succeeded_ < number) {
      co_await ended_.Wait();
      NEAP_CO_TRY(outcome_);
    }
    co_return {};
  }

  std::uint64_t begun_ = 0;
  std::uint64_t succeeded_ = 0;
  Result<> outcome_;
  bool cured_ = false;
  Signal ended_;
};

}  // namespace neap::log
