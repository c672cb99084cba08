#include "host/health/scrub.h"

#include <spdlog/spdlog.h>

#include "host/office.h"
#include "replication/timing.h"

namespace neap::host {
namespace {

constexpr Duration kLongestScrubPause = 10s;

// To end a wait on one folder that would hold up work on the others.
template <class T>
Task<T> OnceStalled(const replication::Context& folder) {
  while (!folder.stalled()) co_await io::Sleep(folder.runtime, replication::kSilence);
  co_return T{};
}

// It reports and mends what it finds.
Task<> VerifyLogs(replication::Replicas& main) {
  for (replication::Context& folder : main.contexts()) {
    if (folder.stalled()) continue;
    (void)co_await WhenEither(folder.log.VerifySegments(), OnceStalled<Result<>>(folder));
  }
}

}  // namespace

Task<> Scrub(replication::Replicas& replicas) {
  io::Runtime& runtime = replicas.context().runtime;
  const replication::Shards& shards = replicas.shards();
  std::uint32_t passes = shards.own();
  const replication::Replicas::Map& all = replicas.all();
  DbId last{runtime.random().Next()};
  for (Uptime rested_since = runtime.Now();;) {
    auto next = all.upper_bound(last);
    if (next == all.end()) next = all.begin();
    Duration wait = kLongestScrubPause;
    Duration share{};
    if (next != all.end()) {
      share = next->second->record().settings.interval / std::ssize(all);
      wait = std::min(wait, rested_since + share - runtime.Now());
    }
    if (wait > Duration::zero()) {
      co_await io::Sleep(runtime, wait);
      continue;
    }
    last = next->first;
    rested_since = runtime.Now();
    if (const replication::Context& folder = next->second->context(); !folder.stalled()) {
      const double size = static_cast<double>(FileBytes(*next->second)) /
                          static_cast<double>(replicas.load().bytes + 1);
      const Duration within =
          (share + Scale(next->second->record().settings.interval, std::min(size, 1.0))) / 2;
      const Verified verified = co_await WhenEither(
          VerifyFiles(next->second, FilesToScrub(*next->second), Awaited::kSkip, within),
          OnceStalled<Verified>(folder));
      for (const std::string& problem : verified.problems) spdlog::warn("scrub: {}", problem);
    }
    // Once in each pass of the whole host.
    if (all.upper_bound(last) == all.end() && ++passes % shards.count() == 0)
      co_await shards.Ask(shards.main(), VerifyLogs);
  }
}

}  // namespace neap::host
