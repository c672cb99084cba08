// retention MEMTABLES SEED [LIFE]: what series that live for LIFE intervals (0.15) cost the pool
// and the host, when that many memtables of them are alive. It runs in a simulated world, at an
// eighth of the default sizes, which changes how long things take but not how many bytes are
// written for each.
#include <fmt/core.h>

#include <string>

#include "tests/engine/rig.h"

namespace neap::engine {
namespace {

constexpr std::size_t kFlushBytes = 8 * kMiB;
constexpr Duration kInterval = 6min;
constexpr std::size_t kSeries = 200;
constexpr std::size_t kValueBytes = 1000;

void Measure(std::size_t memtables, std::uint64_t seed, Duration life) {
  Rig rig({.seed = seed, .memory = {.flush_bytes = kFlushBytes}});
  const Stored& db = rig.Create(
      {.interval = kInterval, .slice_bytes = 16 * kFlushBytes, .compression = Compression::kNone});
  const std::size_t live_bytes = memtables * kFlushBytes;
  const Duration step = life * kSeries * kValueBytes / live_bytes;
  const std::string value = Noise(rig.world.random(), kValueBytes);
  const auto key = [](std::size_t series, std::size_t tick) {
    return fmt::format("{:04}:{:09}", series, tick);
  };

  // The first two lifetimes only fill it.
  const std::size_t first = 2 * life / step;
  const std::size_t ticks = kInterval / step;
  double runs = 0;
  double stored = 0;
  for (std::size_t tick = 0; tick < first + ticks; ++tick) {
    const Instant began = rig.world.WallTime();
    NEAP_CHECK(rig.Write(db, [&](Transaction& transaction) {
      const Expiry expiry = std::chrono::ceil<Expiry::duration>(began + life);
      for (std::size_t series = 0; series < kSeries; ++series) {
        transaction.Put(0, key(series, tick), value, expiry);
      }
    }));
    rig.world.RunFor(std::max<Duration>(began + step - rig.world.WallTime(), 0s));
    if (tick == first) rig.shared().counters = {};
    if (tick < first) continue;
    NEAP_CHECK(rig.Get(db, key(tick % kSeries, tick - first / 4)).value() == value);
    NEAP_CHECK(!rig.Get(db, key(tick % kSeries, tick - first * 3 / 4)).value());
    const FamilyReport family = rig.engine(db).Report().families.at(0);
    runs += static_cast<double>(family.runs) / static_cast<double>(family.slices);
    stored += static_cast<double>(family.bytes);
  }

  const Counters& counters = rig.shared().counters;
  const auto per_byte = [ticks](std::uint64_t bytes) {
    return static_cast<double>(bytes) / static_cast<double>(ticks * kSeries * kValueBytes);
  };
  fmt::print(R"({{"pool": {:.3f}, "written": {:.3f}, "runs": {:.2f}, "space": {:.3f}}})"
             "\n",
             per_byte(counters.merge_input_bytes + counters.rewrite_input_bytes),
             per_byte(counters.flush_output_bytes + counters.merge_output_bytes +
                      counters.rewrite_output_bytes),
             runs / static_cast<double>(ticks), stored / static_cast<double>(ticks * live_bytes));
}

}  // namespace
}  // namespace neap::engine

int main(int argc, char** argv) {
  NEAP_CHECK(argc == 3 || argc == 4);
  neap::engine::Measure(
      std::stoul(argv[1]), std::stoul(argv[2]),
      neap::Scale(neap::engine::kInterval, argc == 4 ? std::stod(argv[3]) : 0.15));
}
