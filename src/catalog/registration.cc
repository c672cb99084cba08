#include "catalog/registration.h"

#include <spdlog/spdlog.h>

namespace neap::catalog {

Task<> Registration::Keep(io::Runtime& runtime, Catalog& catalog, Directory& directory, Node self) {
  co_await directory.WaitReady();
  while (true) {
    const std::uint64_t listings = directory.listings();
    for (bool warned = false;; warned = true) {
      const Result<> registered = co_await catalog.Register(self);
      if (registered) break;
      if (!warned) spdlog::warn("cannot register yet: {}", registered.error().message);
      co_await io::Sleep(runtime, runtime.random().Between(200ms, 1s));
    }
    done_ = true;
    while (directory.listings() == listings || directory.Removed(self.name)) {
      co_await directory.changed().Wait();
    }
  }
}

}  // namespace neap::catalog
