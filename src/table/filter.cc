#include "table/filter.h"

// A call into the shared library costs more than hashing a key does.
#define XXH_INLINE_ALL
#include <xxhash.h>

#include "table/keys.h"

namespace neap::table {
namespace {

constexpr std::size_t kBitsPerKey = 10;

// Each half of a hash sets three bits of one word.
struct Mark {
  Mark(std::uint32_t half, std::size_t words)
      : offset(8 * (((half >> 18) * words) >> 14)),
        bits(Bit(half) | Bit(half >> 6) | Bit(half >> 12)) {}

  static std::uint64_t Bit(std::uint32_t number) { return std::uint64_t{1} << (number % 64); }

  void Set(char* filter) const {
    boost::endian::store_little_u64(reinterpret_cast<unsigned char*>(filter + offset),
                                    LoadWord(filter + offset) | bits);
  }
  [[nodiscard]] bool IsSet(const char* filter) const {
    return (LoadWord(filter + offset) & bits) == bits;
  }

  std::size_t offset;
  std::uint64_t bits;
};

}  // namespace

std::uint64_t HashKey(std::string_view key) { return XXH3_64bits(key.data(), key.size()); }

void BuildFilter(std::span<const std::uint64_t> hashes, std::string& filter) {
  // A quarter of a word is not rounded up, or a block of eight keys would have 16 bits for each.
  const std::size_t words = std::max<std::size_t>(((hashes.size() * kBitsPerKey) + 47) / 64, 1);
  filter.assign(8 * words, '\0');
  char* bytes = filter.data();
  for (const std::uint64_t hash : hashes) {
    Mark(hash, words).Set(bytes);
    Mark(hash >> 32, words).Set(bytes);
  }
}

bool MayContain(std::string_view filter, std::uint64_t hash) {
  const std::size_t words = filter.size() / 8;
  return words == 0 ||
         (Mark(hash, words).IsSet(filter.data()) && Mark(hash >> 32, words).IsSet(filter.data()));
}

}  // namespace neap::table
