#include "catalog/registration.h"

#include <spdlog/spdlog.h>

namespace neap::catalog {

Task<> Registration::Keep(Directory& directory) {
  // The last process's withdrawal may land after this one has registered.
  const auto withdrawn = [&] {
    const Node* const listed = directory.Find(self_.name);
    return listed != nullptr && listed->draining;
  };
  co_await directory.WaitReady();
  while (true) {
    const std::uint64_t listings = directory.listings();
    for (bool warned = false;; warned = true) {
      const Result<> registered = co_await catalog_.Register(self_);
      if (registered) break;
      if (!warned) spdlog::warn("cannot register yet: {}", registered.error().message);
      co_await io::Sleep(runtime_, runtime_.random().Between(200ms, 1s));
    }
    done_ = true;
    if (withdrawn()) co_await io::WaitAtMost(runtime_, 1s, directory.changed());
    while (!withdrawn() && (directory.listings() == listings || directory.Removed(self_.name))) {
      co_await directory.changed().Wait();
    }
  }
}

Task<> Registration::Withdraw() {
  scope_.Cancel();
  std::ignore = co_await io::WithTimeout(runtime_, 1s, catalog_.SetDraining(self_.name, true));
}

}  // namespace neap::catalog
