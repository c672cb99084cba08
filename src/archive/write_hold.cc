#include "archive/write_hold.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <ranges>

namespace neap::archive {

void WriteHold::Ask(std::uint64_t caller, Duration length) {
  until_[caller] = runtime_.Now() + length;
  if (scope_.empty()) scope_.Spawn(Run());
}

void WriteHold::Release(std::uint64_t caller) {
  until_.erase(caller);
  released_.NotifyAll();
}

Task<> WriteHold::Run() {
  if (replication::Primary* const primary = replica_.primary())
    std::ignore = co_await primary->Use(std::bind_front(&WriteHold::HoldWhileWanted, this));
  until_.clear();
}

Task<Result<>> WriteHold::HoldWhileWanted(engine::Engine& engine) {
  const Semaphore::Permit hold = co_await engine.HoldWrites();
  held_ = true;
  const absl::Cleanup end = [this] { held_ = false; };
  while (true) {
    const Uptime now = runtime_.Now();
    std::erase_if(until_, [now](const auto& each) { return each.second <= now; });
    if (until_.empty()) co_return {};
    co_await io::WaitAtMost(runtime_, std::ranges::min(until_ | std::views::values) - now,
                            released_);
  }
}

}  // namespace neap::archive
