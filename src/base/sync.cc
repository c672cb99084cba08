#include "base/sync.h"

namespace neap {

// A place in the queue. Leaving it, by getting in or by being cancelled, calls the next task.
struct Semaphore::Turn : Queued {
  explicit Turn(Semaphore& owner) : semaphore(owner) { semaphore.queue_.push_back(*this); }
  Turn(const Turn&) = delete;
  Turn& operator=(const Turn&) = delete;
  ~Turn() {
    unlink();
    semaphore.CallNext();
  }

  Semaphore& semaphore;
};

Task<Semaphore::Permit> Semaphore::Acquire() {
  Turn turn(*this);
  while (held_ == permits_ || &queue_.front() != &turn) co_await turn.called.Wait();
  ++held_;
  co_return Permit(this);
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

}  // namespace neap
