#include "engine/merge_policy.h"

#include <algorithm>

#include "base/ids.h"

namespace neap::engine {
namespace {

// A merge is worth its cost once its inputs total this many times the largest of them. So each
// byte is merged about once for each such step between a flush's size and a slice's.
constexpr double kGrowth = 6;

// Runs that will expire pile up to this before any are merged.
constexpr std::size_t kMostMortalRuns = 10;

// A file takes a whole block of the disk anyway, so this much is folded for nothing.
constexpr std::uint64_t kDiskBlockBytes = 4 * kKiB;
// Most families are small and quiet. Up to this size they are kept in one file.
constexpr std::uint64_t kOneFileBytes = 32 * kKiB;

// How many of the newest runs total no more than `limit`.
std::size_t CountWithin(std::span<const std::uint64_t> sizes, std::uint64_t limit) {
  std::size_t count = 0;
  for (; count < sizes.size() && sizes[count] <= limit; ++count) limit -= sizes[count];
  return count;
}

// If `forced`, it takes the best that there is.
std::size_t RunsToJoin(std::span<const std::uint64_t> sizes, bool forced = false) {
  std::size_t worthwhile = 0;
  std::size_t best = 0;
  double best_growth = 1;
  std::uint64_t total = 0;
  std::uint64_t largest = 0;
  for (std::size_t count = 1; count <= sizes.size(); ++count) {
    total += sizes[count - 1];
    largest = std::max(largest, sizes[count - 1]);
    const double growth = static_cast<double>(total) / static_cast<double>(largest);
    if (growth >= kGrowth) worthwhile = count;
    if (growth > best_growth) {
      best = count;
      best_growth = growth;
    }
  }
  return worthwhile == 0 && (forced || sizes.size() > kMostRuns) ? best : worthwhile;
}

}  // namespace

std::uint64_t FoldLimit(std::uint64_t slice_bytes) {
  return std::min<std::uint64_t>(4 * kMiB, slice_bytes / 4);
}

std::size_t RunsToFold(std::span<const std::uint64_t> sizes, std::uint64_t slice_bytes) {
  const std::uint64_t limit = FoldLimit(slice_bytes);
  if (CountWithin(sizes, std::min(kOneFileBytes, limit)) == sizes.size()) return sizes.size();
  const std::span<const std::uint64_t> small = sizes.first(CountWithin(sizes, limit));
  const std::size_t chosen = RunsToJoin(sizes);
  return std::max(chosen <= small.size() ? chosen : RunsToJoin(small),
                  CountWithin(sizes, std::min(kDiskBlockBytes, limit / 4)));
}

std::size_t RunsToMerge(std::span<const std::uint64_t> sizes, std::uint64_t slice_bytes) {
  const std::size_t chosen = RunsToJoin(sizes);
  return chosen > CountWithin(sizes, FoldLimit(slice_bytes)) ? chosen : 0;
}

std::size_t MortalRunsToMerge(std::span<const std::uint64_t> sizes, std::span<const Duration> lives,
                              std::uint64_t slice_bytes) {
  if (lives.size() <= kMostMortalRuns) return 0;
  if (lives.size() > kMostRuns + kMostRuns / 2) return RunsToMerge(sizes, slice_bytes);
  std::size_t young = 0;
  while (young < sizes.size() && lives[young] >= lives.front() / 2) ++young;
  const std::size_t chosen = RunsToJoin(sizes.first(young), lives.size() > kMostRuns);
  return chosen > CountWithin(sizes, FoldLimit(slice_bytes)) ? chosen : 0;
}

}  // namespace neap::engine
