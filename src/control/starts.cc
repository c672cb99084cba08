#include "control/starts.h"

namespace neap::control {
namespace {

constexpr Duration kLimit = 1s;

}  // namespace

Task<std::optional<catalog::Start>> ReadStart(io::Runtime& runtime, catalog::Catalog& catalog,
                                              NodeName host) {
  const auto latest =
      co_await io::WithTimeout(runtime, kLimit, catalog.LatestStart(std::move(host)));
  if (!latest) co_return std::nullopt;
  catalog::Start start = latest->value_or(catalog::Start{});
  start.peer = {};  // A stop in order takes it out.
  co_return start;
}

}  // namespace neap::control
