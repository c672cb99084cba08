#include "catalog/mirror.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/rare.h"

namespace neap::catalog {
namespace {

constexpr Duration kFirstPause = 100ms;
constexpr Duration kLongestPause = 2s;
constexpr std::size_t kItemsPerTurn = 512;

}  // namespace

Task<> Mirror(io::Runtime& runtime, io::Consensus& consensus, std::string prefix,
              MirrorReader reader) {
  bool warned = false;
  for (Duration pause = kFirstPause;; pause = std::min(2 * pause, kLongestPause)) {
    if (auto listing = co_await (reader.list ? reader.list() : consensus.List(prefix))) {
      warned = false;
      if (reader.ready) co_await reader.ready();
      if (reader.listing) reader.listing();
      std::size_t reported = 0;
      for (const auto& item : std::exchange(listing->items, {})) {
        reader.changed(item);
        if (++reported % kItemsPerTurn == 0) co_await io::Yield(runtime);
      }
      reader.listed();
      const Error why = co_await consensus.Watch(prefix, listing->moment(), reader.changed);
      Rare<"catalog: watch lost">();
      spdlog::info("listing {} again: {}", prefix, why.message);
      // Every host loses its watch at the same moment, so spread their listings out.
      pause = kLongestPause;
    } else if (!std::exchange(warned, true)) {
      spdlog::warn("cannot read the catalog's {} yet: {}", prefix, listing.error().message);
    }
    co_await io::Sleep(runtime, runtime.random().Between(Duration::zero(), pause));
  }
}

}  // namespace neap::catalog
