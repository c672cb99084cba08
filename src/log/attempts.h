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
    if (outcome_) succeeded_ = begun_;
    ended_.NotifyAll();
  }

  // Until work that begins after this call has succeeded, or any attempt fails.
  Task<Result<>> AwaitNext() { return Await(begun_ + 1); }
  // Likewise for the work that has begun.
  Task<Result<>> AwaitCurrent() { return Await(begun_); }
  // Of the latest attempt.
  [[nodiscard]] const Result<>& outcome() const { return outcome_; }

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
  Signal ended_;
};

}  // namespace neap::log
