#include "redis/fan_out.h"

#include <algorithm>
#include <deque>

#include "base/rare.h"
#include "redis/session.h"

namespace neap::redis {
namespace {

constexpr std::size_t kMostAtOnce = 64;
// What a request takes while it is under way, beside its bytes, and to send it and read its reply.
constexpr std::size_t kOverheadBytes = 16 * kKiB;
constexpr std::size_t kCost = 8 * kOperationCost;
// For all of a tenant's commands. Its neighbours' requests wait behind these on the links.
constexpr std::size_t kWindowBytes = 8 * kMiB;

Task<Result<Semaphore::Permit>> AwaitOpen(tenancy::Window& window) {
  co_return co_await window.AwaitOpen(kWindowBytes);
}

}  // namespace

Task<Result<>> FanOut(Session& session, Fan fan, std::function<Task<Result<>>(std::size_t)> ask) {
  Presence& presence = session.seat.presence();
  tenancy::Share& share = *presence.share;
  Result<Semaphore::Permit> first;
  if (!presence.fanned_out.open(kWindowBytes)) {
    Rare<"redis: a command for all partitions waits for its tenant's others">();
    first = co_await (fan.begun ? AwaitOpen(presence.fanned_out)
                                : io::WithTimeout(session.commons.runtime, tenancy::kMemoryPatience,
                                                  AwaitOpen(presence.fanned_out)));
  }
  if (!first) {
    share.account->NoteRefusal(tenancy::Want::kTime);
    co_return Fail(ErrorKind::kUnavailable, "too many of its commands are for all partitions");
  }

  // One request is what any command may have under way. The others are claimed.
  const std::size_t each_bytes = fan.request_bytes + kOverheadBytes;
  tenancy::Claim claim(tenancy::Use::kRequests, share.account);
  std::size_t width = std::min(
      {fan.count, kMostAtOnce, 1 + (std::min(kWindowBytes, claim.most_bytes() / 2) / each_bytes)});
  while (width > 1 && !claim.TryResize((width - 1) * each_bytes)) width /= 2;
  std::deque<tenancy::Window::Place> places;
  while (places.size() < width) places.emplace_back(presence.fanned_out, each_bytes);
  first = Semaphore::Permit();

  std::size_t left = fan.count;
  co_return co_await ForEach(fan.count, width, [&](std::size_t i) -> Task<Result<>> {
    tenancy::Pace pace(share.line);
    co_await pace.Breathe(kCost);
    Result<> asked = co_await ask(i);
    // A silent partition keeps only its own place.
    if (--left < places.size()) {
      places.pop_back();
      claim.Resize(std::min(claim.bytes(), places.size() * each_bytes));
    }
    co_return asked;
  });
}

}  // namespace neap::redis
