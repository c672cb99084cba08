#include "replication/detours.h"

#include "base/rare.h"
#include "io/patience.h"
#include "replication/timing.h"

namespace neap::replication {
namespace {

// A host is dialled again after this, even if nothing has shown that it can be.
constexpr Duration kBarredFor = 1min;
constexpr Duration kLongestLookPause = 10s;

}  // namespace

Task<Result<>> Detours::Run(NodeName primary, rpc::Channel& link, Fetch fetch) {
  Route& route = routes_[primary];
  const auto barred = [&] { return context_.runtime.Now() < route.barred_until; };
  if (!barred()) {
    const Result<> direct = co_await WhenEither(fetch(nullptr), FailOnceBarred(primary));
    if (direct || direct.error().kind != ErrorKind::kUnavailable) co_return direct;
    if (!barred() && co_await Answers(primary)) co_return direct;
  } else if (!std::exchange(route.trying, true)) {
    scope_.Spawn(TryAgain(primary));
  }
  Rare<"replication: a backup fetched over its primary's link">();
  const auto read = [&](files::ReadChunk request, Duration limit) -> Task<Result<Bytes>> {
    const Semaphore::Permit turn = co_await route.chunks.Acquire();
    co_return co_await link.Call(request, limit);
  };
  co_return co_await fetch(read);
}

// That it has no such file is an answer too, and one that every version gives.
Task<bool> Detours::Answers(NodeName primary) {
  const Result<Bytes> reply = co_await context_.Call(primary, files::ReadChunk{}, kSilence);
  const bool answered = reply || WasAnswered(reply.error());
  routes_[primary].barred_until = answered ? Uptime{} : context_.runtime.Now() + kBarredFor;
  co_return answered;
}

Task<Result<>> Detours::FailOnceBarred(NodeName primary) {
  io::Patience patience(context_.runtime, kSilence, kLongestLookPause);
  // The first call may go over a connection that has died unnoticed.
  do {
    co_await patience.Pause();
  } while (co_await Answers(primary) || co_await Answers(primary));
  co_return Fail(ErrorKind::kUnavailable, "{} cannot dial {}", context_.self, primary);
}

Task<> Detours::TryAgain(NodeName primary) {
  std::ignore = co_await Answers(primary);
  routes_[primary].trying = false;
}

}  // namespace neap::replication
