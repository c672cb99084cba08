#include "torture/upgrader.h"

#include <spdlog/spdlog.h>

#include "base/rare.h"

namespace neap::torture {
namespace {

static_assert(kOldestLiveFormat == Format::kV5 && kNewestFormat == Format::kV7);

// How often a field has been encoded that `format` does not have.
std::uint64_t CountFieldsAfter(Format format) {
  return rare_count<"codec: a field of format 7"> +
         (format < Format::kV6 ? rare_count<"codec: a field of format 6">.load() : 0);
}

}  // namespace

Upgrader::Upgrader(Cluster& cluster)
    : cluster_(cluster), later_fields_(CountFieldsAfter(cluster.setup().first_format)) {
  if (const std::optional<Duration> delay = cluster.setup().upgrade_after) {
    scope_.Spawn(FinishAfter(*delay));
  }
}

Result<> Upgrader::Check() const {
  if (cluster_.format == kNewestFormat || CountFieldsAfter(cluster_.format) == later_fields_)
    return {};
  return Fail(ErrorKind::kInvalid, "a field that format {} lacks was written before the upgrade",
              NumberOf(cluster_.format));
}

Task<> Upgrader::FinishAfter(Duration delay) {
  sim::Machine& machine = cluster_.outside();
  co_await io::Sleep(machine.runtime(), delay);
  catalog::Catalog catalog(machine.runtime(), machine.consensus());
  spdlog::info("OPERATOR upgrade --finish");
  cluster_.format = kNewestFormat;
  while (!co_await catalog.RaiseFormat(kNewestFormat)) co_await io::Sleep(machine.runtime(), 1s);
}

}  // namespace neap::torture
