#include "redis/types/hyperloglog.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <cstring>
#include <numbers>
#include <vector>

#include "redis/arguments.h"

namespace neap::redis::hyperloglog {
namespace {

using namespace std::string_view_literals;

// The last bit says that the count which Redis keeps there is out of date.
constexpr std::string_view kDenseHeader = "HYLL\0\0\0\0\0\0\0\0\0\0\0\x80"sv;
constexpr std::string_view kSparseHeader = "HYLL\1\0\0\0\0\0\0\0\0\0\0\x80"sv;
constexpr std::size_t kHeaderBytes = kDenseHeader.size();
constexpr std::size_t kKindBytes = 5;

constexpr unsigned kRankBits = 6;
constexpr unsigned kRankMask = (1U << kRankBits) - 1;
constexpr unsigned kHashBits = 64 - kIndexBits;
constexpr std::size_t kDenseBytes = kHeaderBytes + (kRegisters * kRankBits / 8);

constexpr std::size_t kMostSparseBytes = 3000;
constexpr unsigned kHighestSparseRank = 32;
constexpr std::size_t kLongestShortGap = 64;
constexpr std::size_t kLongestRun = 4;
constexpr unsigned kLongGap = 0x40;
constexpr unsigned kRun = 0x80;

// MurmurHash64A, with Redis's seed.
std::uint64_t Hash(std::string_view bytes) {
  constexpr std::uint64_t kFactor = 0xc6a4a7935bd1e995;
  const auto fold = [](std::uint64_t word) { return word ^ (word >> 47); };
  std::uint64_t hash = 0xadc83b19 ^ (bytes.size() * kFactor);
  while (!bytes.empty()) {
    std::uint64_t word = 0;
    const std::size_t size = std::min(bytes.size(), sizeof(word));
    std::memcpy(&word, bytes.data(), size);
    bytes.remove_prefix(size);
    hash = (hash ^ (size == sizeof(word) ? fold(word * kFactor) * kFactor : word)) * kFactor;
  }
  return fold(fold(hash) * kFactor);
}

Result<bool> IsDense(std::string_view stored) {
  if (stored.size() == kDenseBytes && stored.starts_with(kDenseHeader.substr(0, kKindBytes)))
    return true;
  if (stored.size() >= kHeaderBytes && stored.starts_with(kSparseHeader.substr(0, kKindBytes)))
    return false;
  return Refusal("WRONGTYPE Key is not a valid HyperLogLog string value.");
}

// Three bytes hold four registers.
constexpr std::size_t kGroupBytes = 3;
constexpr std::size_t kGroupRegisters = 4;

std::size_t GroupOffset(std::size_t index) {
  return kHeaderBytes + (index / kGroupRegisters * kGroupBytes);
}

std::uint32_t GroupAt(std::string_view dense, std::size_t index) {
  std::uint32_t group = 0;
  std::memcpy(&group, &dense[GroupOffset(index)], kGroupBytes);
  return group;
}

bool RaiseDense(std::string& dense, std::span<const Mark> marks) {
  bool rose = false;
  for (const auto [index, rank] : marks) {
    const std::size_t shift = index % kGroupRegisters * kRankBits;
    std::uint32_t group = GroupAt(dense, index);
    const unsigned old = (group >> shift) & kRankMask;
    if (old >= rank) continue;
    group += (rank - old) << shift;
    std::memcpy(&dense[GroupOffset(index)], &group, kGroupBytes);
    rose = true;
  }
  if (rose) dense.replace(0, kHeaderBytes, kDenseHeader);
  return rose;
}

// Those that are not zero, in order.
Result<std::vector<Mark>> DecodeSparse(std::string_view sparse) {
  std::vector<Mark> marks;
  std::size_t index = 0;
  std::size_t at = kHeaderBytes;
  const auto take = [&]() -> std::size_t {
    return at++ < sparse.size() ? static_cast<unsigned char>(sparse[at - 1]) : 0;
  };
  while (at < sparse.size() && index < kRegisters) {
    const std::size_t code = take();
    if (code < kRun) {
      index += 1 + (code < kLongGap ? code : ((code - kLongGap) << 8) | take());
      continue;
    }
    const auto rank = static_cast<std::uint8_t>(1 + ((code - kRun) / kLongestRun));
    for (std::size_t i = 0; i <= code % kLongestRun; ++i)
      marks.push_back({static_cast<std::uint16_t>(index++), rank});
  }
  if (at != sparse.size() || index != kRegisters)
    return Refusal("INVALIDOBJ Corrupted HLL object detected");
  return marks;
}

// Of registers that are not zero, in order.
std::string EncodeMarks(std::span<const Mark> marks) {
  std::string sparse(kSparseHeader);
  const auto put = [&sparse](std::size_t code) { sparse.push_back(static_cast<char>(code)); };
  const auto skip = [&put](std::size_t gap) {
    if (gap > kLongestShortGap) put(kLongGap | ((gap - 1) >> 8));
    if (gap > 0) put(gap - 1);
  };
  std::size_t next = 0;
  std::size_t run = 0;
  unsigned last_rank = 0;
  bool fits = true;
  for (const auto [index, rank] : marks) {
    skip(index - next);
    run = index == next && rank == last_rank ? (run + 1) % kLongestRun : 0;
    if (run > 0) sparse.pop_back();
    put(kRun + ((rank - 1U) * kLongestRun) + run);
    fits = fits && rank <= kHighestSparseRank;
    last_rank = rank;
    next = index + 1U;
  }
  skip(kRegisters - next);
  if (fits && sparse.size() <= kMostSparseBytes) return sparse;
  std::string dense(kDenseBytes, '\0');
  RaiseDense(dense, marks);
  return dense;
}

// These two series, and the estimator, are from Otmar Ertl's "New cardinality estimation algorithms
// for HyperLogLog sketches" (2017).
double Sigma(double x) {
  if (x == 1) return INFINITY;
  double sum = x;
  for (double weight = 1, before = -1; sum != before; weight *= 2) {
    x *= x;
    before = std::exchange(sum, sum + (x * weight));
  }
  return sum;
}

double Tau(double x) {
  if (x == 0 || x == 1) return 0;
  double sum = 1 - x;
  for (double weight = 0.5, before = -1; sum != before; weight /= 2) {
    x = std::sqrt(x);
    before = std::exchange(sum, sum - ((1 - x) * (1 - x) * weight));
  }
  return sum / 3;
}

}  // namespace

Mark Mark::Of(std::string_view element) {
  const std::uint64_t hash = Hash(element);
  const unsigned zeros = std::countr_zero(hash >> kIndexBits);
  return {static_cast<std::uint16_t>(hash % kRegisters),
          static_cast<std::uint8_t>(1 + std::min(zeros, kHashBits))};
}

std::string Encode(const Registers& registers) {
  std::vector<Mark> marks;
  for (std::size_t index = 0; index < kRegisters; ++index) {
    if (registers[index] > 0)
      marks.push_back({static_cast<std::uint16_t>(index), registers[index]});
  }
  return EncodeMarks(marks);
}

Result<> Merge(std::string_view stored, Registers& registers) {
  const auto raise = [&registers](std::size_t index, std::uint8_t rank) {
    registers[index] = std::max(registers[index], rank);
  };
  NEAP_LET(const bool dense, IsDense(stored));
  if (!dense) {
    NEAP_LET(const std::vector<Mark> marks, DecodeSparse(stored));
    for (const auto [index, rank] : marks) raise(index, rank);
    return {};
  }
  for (std::size_t index = 0; index < kRegisters; index += kGroupRegisters) {
    const std::uint32_t group = GroupAt(stored, index);
    for (std::size_t i = 0; i < kGroupRegisters; ++i)
      raise(index + i, (group >> (i * kRankBits)) & kRankMask);
  }
  return {};
}

Result<bool> Add(std::string& stored, std::span<const Mark> marks) {
  NEAP_LET(const bool dense, IsDense(stored));
  if (dense) return RaiseDense(stored, marks);
  NEAP_LET(const std::vector<Mark> old, DecodeSparse(stored));
  std::vector<Mark> all(old.size() + marks.size());
  std::ranges::merge(old, marks, all.begin());
  // The last of each register has its highest rank.
  const auto spare = std::ranges::unique(all.rbegin(), all.rend(), {}, &Mark::index);
  all.erase(all.begin(), spare.begin().base());
  if (all == old) return false;
  stored = EncodeMarks(all);
  return true;
}

std::int64_t Estimate(const Registers& registers) {
  constexpr double kAll = kRegisters;
  std::array<unsigned, kRankMask + 1> of_rank{};
  for (const std::uint8_t rank : registers) ++of_rank[rank];
  double sum = kAll * Tau((kAll - of_rank[kHashBits + 1]) / kAll);
  for (unsigned rank = kHashBits; rank > 0; --rank) sum = (sum + of_rank[rank]) / 2;
  sum += kAll * Sigma(of_rank[0] / kAll);
  return std::llround(std::min(0.5 / std::numbers::ln2 * kAll * kAll / sum, 0x1p62));
}

}  // namespace neap::redis::hyperloglog
