#include "base/sync.h"

#include <algorithm>

namespace neap {

// A place in the queue. Leaving it, by getting in or by being cancelled, calls the next task.
struct Semaphore::Turn : Queued {
  Turn(Semaphore& owner, Uptime by) : semaphore(owner) {
    due = by;
    auto place = owner.queue_.end();
    while (place != owner.queue_.begin() && std::prev(place)->due > due) --place;
    owner.queue_.insert(place, *this);
  }
  Turn(const Turn&) = delete;
  Turn& operator=(const Turn&) = delete;
  ~Turn() {
    unlink();
    semaphore.CallNext();
  }

  Semaphore& semaphore;
};

Task<Semaphore::Permit> Semaphore::Acquire(Uptime due) {
  Turn turn(*this, due);
  while (held_ >= permits_ || &queue_.front() != &turn) co_await turn.called.Wait();
  ++held_;
  co_return Permit(this);
}

void Semaphore::SetPermits(std::size_t permits) {
  permits_ = permits;
  CallNext();
}

void Semaphore::Release::operator()(Semaphore* semaphore) const {
  --semaphore->held_;
  semaphore->CallNext();
}

void Semaphore::CallNext() {
  if (held_ < permits_ && !queue_.empty()) queue_.front().called.NotifyAll();
}

Task<Result<>> AllSucceed(std::vector<Task<Result<>>> tasks) {
  for (Result<>& result : co_await WhenAll(std::move(tasks))) NEAP_CO_TRY(std::move(result));
  co_return {};
}

Task<Result<>> ForEach(std::size_t count, std::size_t width,
                       std::function<Task<Result<>>(std::size_t)> step,
                       AfterFailure after_failure) {
  std::size_t next = 0;
  const auto take_steps = [&]() -> Task<Result<>> {
    Result<> outcome;
    while (next < count) {
      Result<> done = co_await step(next++);
      if (!done && after_failure == AfterFailure::kStartNoMore) next = count;
      if (outcome) outcome = std::move(done);
    }
    co_return outcome;
  };
  std::vector<Task<Result<>>> takers;
  while (takers.size() < std::min(width, count)) takers.push_back(take_steps());
  co_return co_await AllSucceed(std::move(takers));
}

}  // namespace neap
