#include "torture/setup.h"

#include <initializer_list>

#include "base/checksum.h"

namespace neap::torture {
namespace {

// Keeps a trial to a fraction of a second, however long or short its storm.
constexpr std::size_t kRequestsInStorm = 2500;

template <class T>
T OneOf(Random& random, std::initializer_list<T> choices) {
  return choices.begin()[random.Below(choices.size())];
}

}  // namespace

Setup Setup::Draw(Random& random) {
  Setup setup;
  setup.hosts = OneOf<std::size_t>(random, {3, 3, 3, 4, 4, 5, 6});
  setup.workers = 1 + random.Below(2);
  setup.databases = 1 + random.Below(3);
  setup.families = 1 + random.Below(3);
  setup.cluster.replicas = OneOf<std::uint32_t>(random, {3, 3, 3, 3, 3, 3, 3, 3, 2, 2});
  setup.cluster.replace_after = OneOf<Duration>(random, {3s, 10s, 10min});
  engine::Settings& defaults = setup.cluster.defaults;
  defaults.interval = OneOf<Duration>(random, {8s, 15s, 30s});
  defaults.slice_bytes = OneOf(random, {4 * kKiB, 16 * kKiB, 64 * kKiB});
  defaults.compression = OneOf(
      random, {Compression::kNone, Compression::kNone, Compression::kLz4, Compression::kZstd});
  setup.memory_bytes = OneOf(random, {64 * kKiB, 256 * kKiB, 64 * kMiB});
  setup.cache_bytes = OneOf(random, {16 * kKiB, 16 * kMiB});

  setup.storm = OneOf<Duration>(random, {5s, 15s, 40s});
  setup.fault_gap = OneOf<Duration>(random, {300ms, 1s, 3s});
  setup.fault_share = OneOf(random, {0.1, 0.25, 0.25, 0.5, 1.0});
  setup.chore_share = OneOf(random, {0.0, 0.25, 0.5, 1.0});

  setup.clients = OneOf<std::size_t>(random, {3, 6, 12});
  setup.chasers = OneOf<std::size_t>(random, {0, 20, 60});
  setup.keys = OneOf<std::size_t>(random, {8, 60, 300});
  setup.value_bytes = OneOf<std::size_t>(random, {16, 200, 1000});
  setup.think = 2 * setup.storm * setup.clients / kRequestsInStorm;

  // Now and then, enough data to pile up runs, fill links, and take several chunks to copy a file.
  if (random.Chance(0.02)) {
    defaults.slice_bytes = OneOf(random, {256 * kKiB, 2 * kMiB});
    defaults.compression = Compression::kNone;
    setup.memory_bytes = OneOf(random, {kMiB, 64 * kMiB});
    setup.keys = 300;
    setup.value_bytes = 40 * kKiB;
  }
  setup.piece_bytes =
      OneOf(random, {defaults.slice_bytes / 32, defaults.slice_bytes / 8, 128 * kKiB});
  if (random.Chance(0.4)) {
    setup.first_format = kOldestLiveFormat;
    if (random.Chance(0.5)) setup.upgrade_after = random.Between(0s, setup.storm);
  }
  setup.cores = OneOf<std::size_t>(random, {1, 2, 4});
  setup.two_folder_share = OneOf(random, {0.0, 0.0, 0.5, 1.0});
  setup.tended = random.Chance(0.5);
  setup.reads_by_lease = random.Chance(0.15);
  // These take nothing from `random`, so a seed's other choices don't depend on them.
  setup.shards_seed = Checksum(setup.Describe());
  if (setup.first_format == kOldestLiveFormat && setup.shards_seed % 2 == 0)
    setup.first_format = Format::kV6;
  setup.most_shards = most_shards_in_all.value_or(1);
  return setup;
}

std::uint32_t Setup::ShardsAt(const NodeName& host, std::uint64_t start) const {
  return 1 + (Checksum(host, shards_seed + start) % most_shards);
}

std::string Setup::Describe() const {
  return fmt::format(
      "{} hosts with {} KiB, {} cores and up to {} shards, {} workers; {} databases of {} families "
      "and {} replicas, "
      "interval {} "
      "s, slices of {} KiB, replacement after {} s; {} clients on {} keys of {} bytes; faults for "
      "{} s, {} s apart; format {}",
      hosts, memory_bytes / kKiB, cores, most_shards, workers, databases, families,
      cluster.replicas, ToSeconds(cluster.defaults.interval), cluster.defaults.slice_bytes / kKiB,
      ToSeconds(cluster.replace_after), clients, keys, value_bytes, ToSeconds(storm),
      ToSeconds(fault_gap), NumberOf(first_format));
}

}  // namespace neap::torture
