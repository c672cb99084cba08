#include "base/checksum.h"

#include <xxhash.h>

// It makes the library's functions pick SSE2, AVX2 or AVX-512 at run time.
#ifdef __x86_64__
#include <xxh_x86dispatch.h>
#endif

namespace neap {
namespace {

std::uint64_t LongChecksum(std::string_view bytes, std::uint64_t seed) {
  return XXH3_64bits_withSeed(bytes.data(), bytes.size(), seed);
}

}  // namespace

RunningChecksum::RunningChecksum() : state_(XXH3_createState(), XXH3_freeState) {
  XXH3_64bits_reset(state_.get());
}

void RunningChecksum::Add(std::string_view bytes) {
  XXH3_64bits_update(state_.get(), bytes.data(), bytes.size());
}

std::uint64_t RunningChecksum::value() const { return XXH3_64bits_digest(state_.get()); }

}  // namespace neap

// From here on its functions are compiled in. A key takes less time to hash than to hand over.
#define XXH_INLINE_ALL
#include <xxhash.h>  // NOLINT(readability-duplicate-include)

std::uint64_t neap::Checksum(std::string_view bytes, std::uint64_t seed) {
  if (bytes.size() > XXH3_MIDSIZE_MAX) return LongChecksum(bytes, seed);
  return XXH3_64bits_withSeed(bytes.data(), bytes.size(), seed);
}
