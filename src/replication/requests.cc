#include "replication/requests.h"

#include <algorithm>

#include "base/prefetch.h"
#include "base/rare.h"

namespace neap::replication {

Task<Result<Served>> Requests::Request::Run(Task<Result<>> work) {
  scope_.Spawn(Finish(std::move(work)));
  while (!outcome_) co_await ended_.Wait();
  co_return std::move(*outcome_);
}

Task<> Requests::Request::Finish(Task<Result<>> work) {
  PrefetchOnWaking(this, sizeof(*this));
  outcome_ = (co_await work).map([] { return Served::kDone; });
  unlink();
  ended_.NotifyAll();
}

void Requests::Request::End(Result<Served> outcome) {
  scope_.Cancel();
  outcome_ = std::move(outcome);
  unlink();
  ended_.NotifyAll();
}

Requests::~Requests() {
  while (!requests_.empty()) {
    Request& request = requests_.front();
    if (request.logged) {
      Rare<"replication: a primary stepped down with a write in flight">();
      request.End(Fail(ErrorKind::kUnknown, "the primary changed"));
    } else {
      request.End(Served::kMoved);
    }
  }
}

bool Requests::AnyLogged() const { return std::ranges::any_of(requests_, &Request::logged); }

void Requests::Add(Request& request) {
  request.deadline_ = runtime_.Now() + limit_;
  requests_.push_back(request);
  if (!timer_.pending()) timer_.Set(limit_, [this] { ExpireLate(); });
}

void Requests::TurnAway() {
  for (auto next = requests_.begin(); next != requests_.end();) {
    Request& request = *next++;
    if (!request.executed) request.End(Served::kMoved);
  }
}

void Requests::ExpireLate() {
  const Uptime now = runtime_.Now();
  while (!requests_.empty() && requests_.front().deadline_ <= now) {
    Request& request = requests_.front();
    const ErrorKind kind = request.logged ? ErrorKind::kUnknown : ErrorKind::kUnavailable;
    request.End(Fail(kind, "{}", request.begun && !request.executed ? kTooLong : obstacle_()));
  }
  if (!requests_.empty()) timer_.Set(requests_.front().deadline_ - now, [this] { ExpireLate(); });
}

}  // namespace neap::replication
