// A snapshot of Redis is read or refused, in the same way however its bytes are cut.
#include "base/check.h"
#include "os/files.h"
#include "tests/rdb/snapshot.h"
#include "tools/check/fuzz/fuzzer.h"

namespace neap {

void Fuzz(std::string_view input) {
  const auto whole = rdb::Snapshot::Of(input, input.size(), 64 * kKiB);
  const auto cut = rdb::Snapshot::Of(input, 61, 64 * kKiB);
  NEAP_CHECK(whole.has_value() == cut.has_value());
  NEAP_CHECK(whole ? whole->Lines() == cut->Lines() : whole.error().message == cut.error().message);
}

std::vector<std::string> Seeds() {
  std::vector<std::string> seeds;
  for (const char* server : {"redis-6.2", "redis-8.8", "valkey-9.1"}) {
    const std::string sample =
        os::ReadFile(fmt::format(NEAP_RDB_SAMPLES "/{}.rdb", server)).value();
    seeds.push_back(sample.substr(0, sample.size() - 8) + std::string(8, '\0'));  // No checksum.
  }
  return seeds;
}

}  // namespace neap
